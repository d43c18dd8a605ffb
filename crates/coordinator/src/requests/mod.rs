//! The dispatched requests, and the one fair queue in which first attempts and retries wait.

mod policy_declines;
mod request;

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    ops::{Index, IndexMut},
    time::Duration,
};

use frostproof_flow::{Cost, FairQueue, ROUND_COST, SizeClass, Timers};
use frostproof_protocol::{
    Priority, RequestId,
    wire::{Credit, Dispatch},
};

pub use self::request::Request;
use crate::{
    attempts::{Attempts, LARGE_PACKAGE_COST},
    covering::MAX_SET_COUNT,
    signers::MAX_MEASURED_TIMEOUT,
};

/// Backfill gets this fraction of a turn.
const BACKFILL_QUANTUM: Cost = ROUND_COST / 16;
/// A group with more pending work has a backlog: its members need a timeout margin or more for it.
const BACKLOG_COST: Cost = 32 * ROUND_COST;

/// A group index, with what separates the queues of that group.
type Owner = (usize, Priority, SizeClass);

/// Requests are identified by serial number, which is also their order within a group. A request
/// that is cancelled and dispatched again gets a new one, unless it is still in `cancelled_requests`.
pub struct Requests {
    credit: Credit,
    requests: BTreeMap<u64, Box<Request>>,
    serials: HashMap<RequestId, u64>,
    /// Large requests whose attempts may still finish, by serial number. Those attempts hold their statements anyway.
    cancelled_requests: BTreeMap<u64, Box<Request>>,
    next_serial: u64,
    size_bytes: usize,
    /// By group index. No entry is zero.
    group_costs: HashMap<usize, Cost>,
    queue: FairQueue<Owner, u64>,
    /// Large requests that wait for the uplink. They hold up no small request of their group.
    deferred_serials: BTreeSet<u64>,
    backoff_timers: Timers<u64>,
}

impl Index<u64> for Requests {
    type Output = Request;

    fn index(&self, serial: u64) -> &Request {
        &self.requests[&serial]
    }
}

impl IndexMut<u64> for Requests {
    fn index_mut(&mut self, serial: u64) -> &mut Request {
        self.get_mut(serial).expect("the request is pending")
    }
}

fn get_owner(request: &Request) -> Owner {
    (
        request.group_index,
        request.dispatch.priority,
        request.get_size_class(),
    )
}

fn list_owners(group_index: usize) -> impl Iterator<Item = Owner> {
    [Priority::Normal, Priority::Backfill]
        .into_iter()
        .flat_map(move |priority| SizeClass::ALL.map(|class| (group_index, priority, class)))
}

impl Requests {
    pub fn new(credit: Credit) -> Self {
        Self {
            credit,
            requests: BTreeMap::new(),
            serials: HashMap::new(),
            cancelled_requests: BTreeMap::new(),
            next_serial: 0,
            size_bytes: 0,
            group_costs: HashMap::new(),
            queue: FairQueue::new(|(_, priority, _)| match priority {
                Priority::Normal => ROUND_COST,
                Priority::Backfill => BACKFILL_QUANTUM,
            }),
            deferred_serials: BTreeSet::new(),
            backoff_timers: Timers::default(),
        }
    }

    pub fn len(&self) -> usize {
        self.requests.len()
    }

    pub fn get(&self, serial: u64) -> Option<&Request> {
        Some(self.requests.get(&serial)?)
    }

    pub fn get_mut(&mut self, serial: u64) -> Option<&mut Request> {
        Some(self.requests.get_mut(&serial)?)
    }

    pub fn is_oldest_in_group(&self, serial: u64) -> bool {
        let group_index = self[serial].group_index;
        (self.requests.range(..serial)).all(|(_, older)| older.group_index != group_index)
    }

    pub fn find_serial(&self, request_id: &RequestId) -> Option<u64> {
        self.serials.get(request_id).copied()
    }

    pub fn list_ids(&self) -> Vec<RequestId> {
        self.requests
            .values()
            .map(|request| request.dispatch.request_id)
            .collect()
    }

    pub fn count_queued(&self, group_index: usize) -> usize {
        list_owners(group_index)
            .map(|owner| self.queue.count_items(&owner))
            .sum()
    }

    /// A burst shows in the queue first, before much of it is pending.
    pub fn has_backlog(&self, group_index: usize) -> bool {
        self.group_costs.get(&group_index) > Some(&BACKLOG_COST)
            || self.count_queued(group_index) > MAX_SET_COUNT
    }

    /// Returns whether `dispatch` repeats a pending request. Removes any other request with its id,
    /// which a restored registry may reuse.
    pub fn try_repeat(&mut self, dispatch: &Dispatch) -> bool {
        let Some(serial) = self.find_serial(&dispatch.request_id) else {
            return false;
        };
        if self[serial].dispatch.authorization != dispatch.authorization {
            self.remove(serial);
            return false;
        }
        self[serial].since_dispatch = Default::default();
        self.enqueue(serial);
        true
    }

    /// Returns false if `dispatch` exceeds the leader's credit.
    pub fn try_insert(&mut self, now: Duration, dispatch: Dispatch, group_index: usize) -> bool {
        let size_bytes = self.size_bytes + dispatch.statement.get_size_bytes();
        if self.len() >= self.credit.request_count as usize
            || size_bytes as u64 > self.credit.size_bytes
        {
            return false;
        }
        let is_same = |_: &u64, request: &mut Box<Request>| {
            (request.dispatch.request_id, request.dispatch.authorization)
                == (dispatch.request_id, dispatch.authorization)
        };
        let cancelled = self.cancelled_requests.extract_if(.., is_same).next();
        let (serial, mut request) = cancelled.unwrap_or_else(|| {
            self.next_serial += 1;
            (
                self.next_serial - 1,
                Box::new(Request::new(now, dispatch, group_index)),
            )
        });
        (
            request.since_dispatch,
            request.is_queued,
            request.backoff_ends_at,
        ) = Default::default();
        self.size_bytes = size_bytes;
        assert!(
            self.serials
                .insert(request.dispatch.request_id, serial)
                .is_none()
        );
        *self.group_costs.entry(group_index).or_default() += request.get_cost();
        self.requests.insert(serial, request);
        self.enqueue(serial);
        true
    }

    /// The request's attempts stay, so that their shares are still checked.
    pub fn remove(&mut self, serial: u64) -> Option<Box<Request>> {
        let request = self.requests.remove(&serial)?;
        assert_eq!(
            self.serials.remove(&request.dispatch.request_id),
            Some(serial)
        );
        self.size_bytes -= request.get_size_bytes();
        match self.group_costs[&request.group_index] - request.get_cost() {
            0 => self.group_costs.remove(&request.group_index),
            cost => self.group_costs.insert(request.group_index, cost),
        };
        assert_eq!(self.requests.is_empty(), self.group_costs.is_empty());
        self.deferred_serials.remove(&serial);
        self.backoff_timers.cancel(serial);
        if request.is_queued {
            self.queue.remove_sorted(&get_owner(&request), &serial);
            // The next request may not need the members that this one waited for.
            self.queue.resume_owner(&get_owner(&request));
        }
        Some(request)
    }

    /// Frees the request's credit. A large one is remembered, so that no transfer in progress is
    /// wasted when the leader's lease is shorter than it.
    pub fn cancel(&mut self, serial: u64, attempts: &Attempts) {
        if let Some(request) = self.remove(serial)
            && request.get_cost() > LARGE_PACKAGE_COST
            && attempts.has_attempt(serial)
        {
            self.cancelled_requests.insert(serial, request);
        }
    }

    pub fn remove_signed(&mut self, serial: u64) -> Option<Box<Request>> {
        self.remove(serial)
            .or_else(|| self.cancelled_requests.remove(&serial))
    }

    pub fn prune_cancelled(&mut self, attempts: &Attempts) {
        self.cancelled_requests
            .retain(|serial, _| attempts.has_attempt(*serial));
    }

    pub fn clear(&mut self) {
        while let Some((&serial, _)) = self.requests.first_key_value() {
            self.remove(serial);
        }
    }

    /// Lets the scheduler consider a request again. Does nothing if it is queued or finished.
    pub fn enqueue(&mut self, serial: u64) {
        if let Some(request) = self.requests.get_mut(&serial)
            && !std::mem::replace(&mut request.is_queued, true)
        {
            self.queue
                .push_sorted(get_owner(request), serial, request.get_cost());
        }
    }

    /// Queues the requests that wait for a backoff, in the groups for which `is_affected` holds.
    pub fn enqueue_blocked(&mut self, is_affected: impl Fn(usize) -> bool) {
        let blocked = (self.requests.iter()).filter(|(_, request)| {
            request.backoff_ends_at.is_some() && is_affected(request.group_index)
        });
        for serial in Vec::from_iter(blocked.map(|(serial, _)| *serial)) {
            self.enqueue(serial);
        }
        self.queue.resume_all_owners();
    }

    pub fn has_next(&self) -> bool {
        self.queue.is_ready()
    }

    /// Returns the request whose turn it is. Follow with [`Self::pop_next`] or [`Self::pause_group`].
    pub fn peek_next(&mut self) -> Option<u64> {
        self.queue.peek().map(|(_, serial)| *serial)
    }

    pub fn pop_next(&mut self) {
        let (_, serial) = self.queue.pop().expect("peek_next returned a request");
        assert!(std::mem::take(&mut self[serial].is_queued));
    }

    /// Takes the next request out of the queue until [`Self::enqueue_deferred`].
    pub fn defer_next(&mut self) {
        let serial = self.peek_next();
        self.deferred_serials.extend(serial);
        self.pop_next();
    }

    pub fn enqueue_deferred(&mut self) {
        while let Some(serial) = self.deferred_serials.pop_first() {
            self.enqueue(serial);
        }
    }

    /// Stops the queue of the request's group, priority and size class until [`Self::resume_group`].
    pub fn pause_group(&mut self, serial: u64) {
        self.queue.pause_owner(&get_owner(&self.requests[&serial]));
    }

    pub fn resume_group(&mut self, group_index: usize) {
        for owner in list_owners(group_index) {
            self.queue.resume_owner(&owner);
        }
    }

    /// Does nothing while an earlier backoff runs.
    pub fn start_backoff(&mut self, now: Duration, serial: u64) {
        let request = &mut self[serial];
        if request.backoff_ends_at.is_none_or(|time| time <= now) {
            request.backoff =
                (2 * request.backoff).clamp(MAX_MEASURED_TIMEOUT / 2, MAX_MEASURED_TIMEOUT);
            let deadline = *request.backoff_ends_at.insert(now + request.backoff);
            self.backoff_timers.set(serial, deadline);
        }
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.backoff_timers.get_next_deadline()
    }

    pub fn handle_timeout(&mut self, now: Duration) {
        while let Some(serial) = self.backoff_timers.pop_expired(now) {
            self.enqueue(serial);
        }
    }
}
