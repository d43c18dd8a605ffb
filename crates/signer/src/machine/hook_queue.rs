//! Shares the policy hook's processes among coordinators and groups (P9).

use std::{
    collections::{BTreeMap, BTreeSet},
    iter, mem,
    time::Duration,
};

use frostproof_flow::ROUND_COST;
use frostproof_protocol::{Hash, PublicKey};

use super::{
    RECENT_STATEMENT_COUNT,
    owner_queue::{Owner, OwnerQueue},
    recent_map::RecentMap,
    verification::{RoundBatch, StatementKey},
};
use crate::{PolicyHook, PolicyQuery, PolicyVerdict};

/// A coordinator may run this many processes for each free slot, and a group half as
/// many. So nobody fills all slots: the dynamic threshold of Choudhury and Hahne (1998).
const PROCESSES_PER_FREE_SLOT: usize = 4;
/// A group that runs no process preempts another's once a round has waited `timeout_ms` divided by this.
const PREEMPTION_DELAY_DIVISOR: u32 = 10;

struct RunningQuery {
    owner: Owner,
    key: StatementKey,
    started_at: Duration,
    batches: Vec<RoundBatch>,
}

impl RunningQuery {
    /// The coordinators that wait for the verdict, except the one that the process counts against.
    fn list_joined_coordinators(&self) -> BTreeSet<PublicKey> {
        (self.batches.iter().map(|batch| batch.owner.coordinator))
            .filter(|coordinator| *coordinator != self.owner.coordinator)
            .collect()
    }
}

pub(super) enum HookEvent {
    Query {
        query_id: u64,
        query: Box<PolicyQuery>,
        preempted_id: Option<u64>,
    },
    TimedOut(Box<RoundBatch>),
}

pub(super) struct HookQueue {
    allowed: RecentMap<StatementKey, ()>,
    /// Each with the time of its arrival. None has the statement of a running query.
    queue: OwnerQueue<(Duration, RoundBatch)>,
    running: BTreeMap<u64, RunningQuery>,
    /// The descriptor hashes of the groups whose last query gave no verdict.
    failing_groups: BTreeSet<Hash>,
    next_query_id: u64,
    /// When `poll_event` is due, since a waiting round may then preempt a query.
    pub poll_deadline: Option<Duration>,
}

impl HookQueue {
    pub fn new() -> Self {
        Self {
            allowed: RecentMap::new(RECENT_STATEMENT_COUNT),
            queue: OwnerQueue::default(),
            running: BTreeMap::new(),
            failing_groups: BTreeSet::new(),
            next_query_id: 0,
            poll_deadline: None,
        }
    }

    pub fn is_allowed(&self, key: &StatementKey) -> bool {
        self.allowed.get(key).is_some()
    }

    pub fn find_start_time(&self, query_id: u64) -> Option<Duration> {
        Some(self.running.get(&query_id)?.started_at)
    }

    pub fn push_batch(&mut self, now: Duration, batch: RoundBatch) {
        let key = batch.statement.get_key();
        match self.running.values_mut().find(|query| query.key == key) {
            Some(query) => query.batches.push(batch),
            None => self.queue.push_item(batch.owner, (now, batch), ROUND_COST),
        }
    }

    pub fn poll_event(&mut self, now: Duration, hook: &PolicyHook) -> Option<HookEvent> {
        let free_count = usize::from(hook.max_processes.get()) - self.running.len();
        let timeout = Duration::from_millis(hook.timeout_ms.get().into());
        let preemption_delay = timeout / PREEMPTION_DELAY_DIVISOR;
        let has_slot = |owner: Owner| {
            let owners = self.running.values().map(|query| query.owner);
            let is_failing = self.failing_groups.contains(&owner.group);
            can_start_process(owner, is_failing, owners, free_count)
        };
        let item = self.queue.pop_item(|owner, (arrived_at, _)| {
            *arrived_at + timeout <= now
                || has_slot(owner)
                || (*arrived_at + preemption_delay <= now
                    && !self.failing_groups.contains(&owner.group)
                    && select_preempted_query(&self.running, owner).is_some())
        });
        let Some((owner, (arrived_at, batch))) = item else {
            if !self.queue.is_empty() {
                self.poll_deadline.get_or_insert(now + preemption_delay);
            }
            return None;
        };
        let needs_preemption = !has_slot(owner);
        let key = batch.statement.get_key();
        if arrived_at + timeout <= now {
            return Some(HookEvent::TimedOut(Box::new(batch)));
        }
        let preempted_id = needs_preemption.then(|| self.preempt_query(now, owner));
        let query = Box::new(create_query(&batch));
        let mut batches = vec![batch];
        let repetitions = (self.queue)
            .remove_group_items(owner.group, |(_, other)| other.statement.get_key() == key);
        batches.extend(repetitions.into_iter().map(|(_, batch)| batch));
        self.next_query_id += 1;
        self.running.insert(
            self.next_query_id,
            RunningQuery {
                owner,
                key,
                started_at: now,
                batches,
            },
        );
        Some(HookEvent::Query {
            query_id: self.next_query_id,
            query,
            preempted_id,
        })
    }

    /// Returns the id of the query that gives its slot to `owner`. Its rounds wait again.
    fn preempt_query(&mut self, now: Duration, owner: Owner) -> u64 {
        let query_id =
            select_preempted_query(&self.running, owner).expect("the round was eligible");
        for batch in self
            .running
            .remove(&query_id)
            .expect("the query runs")
            .batches
        {
            self.push_batch(now, batch);
        }
        query_id
    }

    /// Returns the batches that waited for the verdict.
    pub fn finish_query(&mut self, query_id: u64, verdict: PolicyVerdict) -> Vec<RoundBatch> {
        let Some(query) = self.running.remove(&query_id) else {
            return Vec::new();
        };
        if verdict == PolicyVerdict::Allow {
            self.allowed.insert(query.key, ());
        }
        match verdict {
            PolicyVerdict::Unavailable => self.failing_groups.insert(query.owner.group),
            PolicyVerdict::Allow | PolicyVerdict::Deny => {
                self.failing_groups.remove(&query.owner.group)
            }
        };
        query.batches
    }

    /// The coordinator's processes go on counting against it, so reconnecting gains no slot.
    pub fn remove_coordinator(&mut self, coordinator: &PublicKey) {
        self.queue.remove_coordinator(coordinator);
        for query in self.running.values_mut() {
            query
                .batches
                .retain(|batch| batch.owner.coordinator != *coordinator);
        }
    }

    /// Returns the batches that were waiting. The queries run on, and a batch that returns joins its own.
    pub fn take_batches(&mut self) -> Vec<RoundBatch> {
        let running = (self.running.values_mut()).flat_map(|query| mem::take(&mut query.batches));
        let queued =
            iter::from_fn(|| self.queue.pop_item(|_, _| true)).map(|(_, (_, batch))| batch);
        running.chain(queued).collect()
    }

    /// Forgets all verdicts and queries. Call [`Self::take_batches`] first.
    pub fn forget_verdicts(&mut self) {
        self.allowed.clear();
        self.running.clear();
    }
}

fn can_start_process(
    owner: Owner,
    is_group_failing: bool,
    running_owners: impl ExactSizeIterator<Item = Owner>,
    free_count: usize,
) -> bool {
    let is_last_slot = free_count == 1 && running_owners.len() > 0;
    let (mut coordinator_count, mut group_count, mut owner_count) = (0, 0, 0);
    for other in running_owners {
        coordinator_count += usize::from(other.coordinator == owner.coordinator);
        group_count += usize::from(other.group == owner.group);
        owner_count += usize::from(other == owner);
    }
    if is_last_slot && (group_count > 0 || is_group_failing) {
        return false;
    }
    let limit = PROCESSES_PER_FREE_SLOT * free_count;
    // Each coordinator gets one process of a group, so that another's replays cannot block it.
    coordinator_count < limit && (group_count < limit / 2 || owner_count == 0)
}

/// If the group of `owner` runs no query, returns the newest one of the group that runs the most.
/// Every group keeps one, and no coordinator gains a slot from one that would then have fewer.
/// A coordinator that has joined the query keeps it, unless over an equal share of all queries serves it.
fn select_preempted_query(running: &BTreeMap<u64, RunningQuery>, owner: Owner) -> Option<u64> {
    if running
        .values()
        .any(|query| query.owner.group == owner.group)
    {
        return None;
    }
    let mut group_counts = BTreeMap::<_, usize>::new();
    let mut coordinator_counts = BTreeMap::from([(owner.coordinator, 0)]);
    let mut served_counts = coordinator_counts.clone();
    for query in running.values() {
        *group_counts.entry(query.owner.group).or_default() += 1;
        *coordinator_counts
            .entry(query.owner.coordinator)
            .or_default() += 1;
        for coordinator in
            iter::once(query.owner.coordinator).chain(query.list_joined_coordinators())
        {
            *served_counts.entry(coordinator).or_default() += 1;
        }
    }
    let equal_share = running.len() / served_counts.len();
    let can_yield = |other: Owner| {
        other.coordinator == owner.coordinator
            || coordinator_counts[&other.coordinator] > coordinator_counts[&owner.coordinator] + 1
    };
    let candidates = running.iter().filter(|(_, query)| {
        group_counts[&query.owner.group] > 1
            && can_yield(query.owner)
            && (query.list_joined_coordinators().iter())
                .all(|other| *other == owner.coordinator || served_counts[other] > equal_share)
    });
    let (query_id, _) =
        candidates.max_by_key(|(id, query)| (group_counts[&query.owner.group], **id))?;
    Some(*query_id)
}

fn create_query(
    RoundBatch {
        statement, rounds, ..
    }: &RoundBatch,
) -> PolicyQuery {
    let request = &rounds[0].request;
    PolicyQuery {
        version: 1,
        group: statement.group.get_id().clone(),
        requester: statement.requester.clone(),
        requester_key: statement.requester_key,
        claims: statement.job.as_ref().map(|job| job.summary.claims.clone()),
        request_id: request.request_id,
        statement_hash: statement.statement_hash,
        names: statement.subjects.names.clone(),
        statement: request.statement.clone(),
    }
}
