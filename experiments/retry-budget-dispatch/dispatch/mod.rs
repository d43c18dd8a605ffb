//! Sends each pending request to a coordinator, and to further ones until it is finished (P2, S3).

mod coordinators;
mod fair_queue;
mod latency;
mod request;
mod results;
mod scheduler;
mod verification;

use std::{
    collections::{HashMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use frostproof_frost::SignatureVerifier;
use frostproof_protocol::{
    Name, Priority, PublicKey, RequestId,
    wire::{Dispatch, GatewayToCoordinator},
};
use frostproof_store::{RefusalCode, Request, RequestResult};

pub(crate) use self::verification::Answer;
pub use self::verification::{Verdict, Verification};
use self::{
    coordinators::Coordinators,
    latency::LatencyEstimator,
    request::{PendingRequest, Stage},
    scheduler::{QueueKind, Scheduler},
};
use crate::{context::Context, timers::Timers};

/// Requests that are ready together go to one coordinator, which then wakes each signer once for
/// all of them (journal/batching.md). It sends them serially, so a larger batch is split.
const MAX_BATCH_SIZE: usize = 64;
/// How long a case about a request delays its next dispatch (P4).
const CASE_HOLD_TIMEOUT: Duration = Duration::from_secs(1);
/// How long each coordinator is given after the deadline, before the request is refused.
const FINAL_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) struct Dispatcher {
    requests: HashMap<RequestId, PendingRequest>,
    scheduler: Scheduler,
    timers: Timers<RequestId>,
    holds: Timers<RequestId>,
    coordinators: Coordinators,
    latencies: LatencyEstimator,
    /// By group key, so at most one per group of the manifest. Reuse makes a check 3 times faster.
    verifiers: HashMap<[u8; 32], Option<Arc<SignatureVerifier>>>,
    verifications: VecDeque<Verification>,
}

impl Dispatcher {
    pub(crate) fn new() -> Self {
        Self {
            requests: HashMap::new(),
            scheduler: Scheduler::new(),
            timers: Timers::default(),
            holds: Timers::default(),
            coordinators: Coordinators::default(),
            latencies: LatencyEstimator::default(),
            verifiers: HashMap::new(),
            verifications: VecDeque::new(),
        }
    }

    pub(crate) fn add_request(&mut self, context: &mut Context, request: Arc<Request>) {
        let (id, queue) = (request.header.id, get_priority_queue(&request));
        let remaining_ms = (request.header.deadline_unix_ms).saturating_sub(context.now.unix_ms);
        self.requests.insert(id, PendingRequest::new(request));
        if !self.refuse_if_unsignable(context, id) {
            self.enqueue_request(id, queue);
            // Without any coordinator, only this timer notices the deadline.
            let delay = Duration::from_millis(remaining_ms).min(FINAL_TIMEOUT);
            self.timers.set(id, context.now.monotonic + delay);
        }
    }

    pub(crate) fn add_coordinator(&mut self, context: &Context, key: PublicKey) {
        self.coordinators.add(key, context.now.monotonic);
    }

    pub(crate) fn remove_coordinator(&mut self, key: &PublicKey) {
        for id in self.coordinators.remove(key) {
            self.fail_over_request(id);
        }
    }

    pub(crate) fn record_message(&mut self, context: &Context, key: &PublicKey) {
        self.coordinators.record_message(key, context.now.monotonic);
    }

    /// Returns the outstanding request count and the average latency of a coordinator.
    pub(crate) fn get_coordinator_load(&self, key: &PublicKey) -> (usize, Duration) {
        let state = self.coordinators.get_states().get(key);
        state
            .map(|state| (state.get_outstanding_count(), state.get_latency()))
            .unwrap_or_default()
    }

    pub(crate) fn handle_exclusion(&mut self, context: &mut Context, group: &Name) {
        let requests = self
            .requests
            .iter()
            .filter(|(_, pending)| pending.request.header.group == *group);
        let mut ids: Vec<_> = requests.map(|(id, _)| *id).collect();
        ids.sort_unstable();
        for id in ids {
            self.refuse_if_unsignable(context, id);
        }
    }

    pub(crate) fn hold_request(&mut self, context: &Context, id: RequestId) {
        if !self.holds.contains(&id) {
            self.holds
                .set(id, context.now.monotonic + CASE_HOLD_TIMEOUT);
        }
    }

    pub(crate) fn is_isolated(&self, now: Duration) -> bool {
        !self.requests.is_empty() && self.coordinators.iter_responsive(now).next().is_none()
    }

    pub(crate) fn release_hold(&mut self, id: RequestId) {
        self.holds.cancel(id);
        if self
            .requests
            .get(&id)
            .is_some_and(|pending| pending.stage == Stage::Waiting)
            && !self.timers.contains(&id)
        {
            self.fail_over_request(id);
        }
    }

    pub(crate) fn get_next_timeout(&self, now: Duration) -> Option<Duration> {
        let retry_time =
            (self.scheduler.get_retry_time()).filter(|_| self.coordinators.has_capacity(now));
        [
            self.timers.get_next_deadline(),
            self.holds.get_next_deadline(),
            self.coordinators.get_next_stall_time(),
            retry_time,
        ]
        .into_iter()
        .flatten()
        .min()
    }

    pub(crate) fn handle_timeout(&mut self, context: &mut Context) {
        let now = context.now.monotonic;
        for id in self.coordinators.take_stalled_requests(now) {
            self.fail_over_request(id);
        }
        while let Some(id) = self.holds.pop_expired(now) {
            self.release_hold(id);
        }
        while let Some(id) = self.timers.pop_expired(now) {
            self.handle_request_timeout(context, id);
        }
    }

    /// Dispatches queued requests while a coordinator has room for them.
    pub(crate) fn dispatch_requests(&mut self, context: &mut Context) {
        let now = context.now.monotonic;
        let mut batch = None;
        while self.coordinators.has_capacity(now)
            && let Some(mut turn) = self.scheduler.start_turn(now)
        {
            while self.coordinators.has_capacity(now)
                && let Some(id) = self.scheduler.pop_request(&mut turn, now)
            {
                if !self.dispatch_request(context, id, turn.queue, &mut batch) {
                    self.scheduler.get_queue(turn.queue).release(&turn.group);
                }
            }
        }
    }

    /// Returns whether the request was assigned to a coordinator. `batch` is the coordinator that
    /// takes the first dispatches of this batch, and how many it has taken.
    fn dispatch_request(
        &mut self,
        context: &mut Context,
        id: RequestId,
        queue: QueueKind,
        batch: &mut Option<(PublicKey, usize)>,
    ) -> bool {
        let now = context.now.monotonic;
        let Some(pending) = self
            .requests
            .get_mut(&id)
            .filter(|pending| pending.stage == Stage::Queued)
        else {
            return false;
        };
        pending.stage = Stage::Waiting;
        if self.holds.contains(&id) {
            self.timers.cancel(id);
            return false;
        }
        let size_bytes = pending.get_size_bytes();
        let timeout = self.latencies.get_timeout(
            &pending.request.header.group,
            size_bytes,
            pending.dispatch_count,
        );
        self.timers.set(id, now + timeout);
        let select_coordinator = || {
            let get_last_dispatch_time =
                |key: &PublicKey| pending.find_dispatch(key).map(|record| record.last_sent_at);
            (self.coordinators.select(now, get_last_dispatch_time))
                .expect("a coordinator has capacity")
        };
        let coordinator_key = if pending.dispatch_count == 0 {
            batch.take_if(|(key, size)| {
                *size == MAX_BATCH_SIZE || !self.coordinators.can_take_batch(key, now)
            });
            let (key, size) = batch.get_or_insert_with(|| (select_coordinator(), 0));
            *size += 1;
            *key
        } else {
            select_coordinator()
        };
        if !send_dispatch(context, pending, coordinator_key) {
            return false;
        }
        pending.stage = Stage::Assigned {
            coordinator_key,
            queue,
        };
        self.coordinators.assign(&coordinator_key, id, size_bytes);
        self.scheduler.record_dispatch(queue, now);
        true
    }

    fn handle_request_timeout(&mut self, context: &mut Context, id: RequestId) {
        let pending = &self.requests[&id];
        // A request that keeps failing says more about its group than about a coordinator.
        if let (
            Stage::Assigned {
                coordinator_key, ..
            },
            1,
        ) = (pending.stage, pending.dispatch_count)
        {
            self.record_result(context, &coordinator_key, true);
        }
        self.mark_overdue(id);

        let now = context.now.monotonic;
        let pending = self
            .requests
            .get_mut(&id)
            .expect("a timer belongs to a pending request");
        if context.now.unix_ms >= pending.request.header.deadline_unix_ms {
            let expired_at = *pending.expired_at.get_or_insert(now);
            let has_untried = self
                .coordinators
                .iter_responsive(now)
                .any(|key| !pending.is_tried_since(key, expired_at));
            if !has_untried {
                let refusal_time =
                    pending.last_final_dispatch_at.unwrap_or(expired_at) + FINAL_TIMEOUT;
                return self.refuse_expired_request(context, id, refusal_time);
            }
        }
        if pending.stage != Stage::Queued {
            self.enqueue_request(id, QueueKind::Retry);
        }
        self.timers.set(id, now + FINAL_TIMEOUT);
    }

    /// S3: every reachable coordinator has had the request since its deadline.
    fn refuse_expired_request(
        &mut self,
        context: &mut Context,
        id: RequestId,
        refusal_time: Duration,
    ) {
        if context.now.monotonic < refusal_time {
            return self.timers.set(id, refusal_time);
        }
        let dispatch_count = self.requests[&id].dispatch_count;
        let detail = format!(
            "the deadline passed, and no coordinator obtained a signature in {dispatch_count} dispatches"
        );
        self.finish_request(
            context,
            id,
            RequestResult::Refused {
                code: RefusalCode::DeadlineExceeded,
                detail,
            },
            None,
        );
    }

    /// Requeues a request whose coordinator is gone, ahead of its group's others and outside the retry budget.
    fn fail_over_request(&mut self, id: RequestId) {
        self.release_assignment(id);
        let pending = self
            .requests
            .get_mut(&id)
            .expect("an outstanding request is pending");
        pending.stage = Stage::Queued;
        self.scheduler
            .get_queue(get_priority_queue(&pending.request))
            .push_front(&pending.request.header.group, id);
    }

    fn enqueue_request(&mut self, id: RequestId, queue: QueueKind) {
        let pending = self
            .requests
            .get_mut(&id)
            .expect("only a pending request is queued");
        pending.stage = Stage::Queued;
        self.scheduler
            .get_queue(queue)
            .push_back(&pending.request.header.group, id);
    }

    /// Ends the assignment, but remembers that the coordinator still holds the request.
    fn mark_overdue(&mut self, id: RequestId) {
        if let Stage::Assigned {
            coordinator_key, ..
        } = self.requests[&id].stage
        {
            self.coordinators.add_overdue_request(&coordinator_key, id);
        }
        self.release_assignment(id);
    }

    fn release_assignment(&mut self, id: RequestId) {
        if let Some(pending) = self.requests.get_mut(&id)
            && let Stage::Assigned {
                coordinator_key,
                queue,
            } = pending.stage
        {
            pending.stage = Stage::Waiting;
            self.coordinators
                .unassign(&coordinator_key, &id, pending.get_size_bytes());
            self.scheduler
                .get_queue(queue)
                .release(&pending.request.header.group);
        }
    }
}

fn get_priority_queue(request: &Request) -> QueueKind {
    match request.header.priority {
        Priority::Normal => QueueKind::Normal,
        Priority::Backfill => QueueKind::Backfill,
    }
}

/// Returns false if another gateway accepted the request under a newer manifest than this one's.
fn send_dispatch(
    context: &mut Context,
    pending: &mut PendingRequest,
    coordinator_key: PublicKey,
) -> bool {
    let Request { header, statement } = &*pending.request;
    let Some(group) = context.manifest.get_group(&header.group) else {
        return false;
    };
    let dispatch = Dispatch {
        request_id: header.id,
        descriptor_hash: group.descriptor_hash,
        statement: statement.clone(),
        authorization: header.authorization,
        priority: header.priority,
    };
    context.send_to_coordinator(
        coordinator_key,
        GatewayToCoordinator::Dispatch(Box::new(dispatch)),
    );
    context.metrics.dispatches.inc();
    context
        .metrics
        .redispatches
        .inc_by(u64::from(pending.dispatch_count > 0));
    pending.record_dispatch(coordinator_key, context.now.monotonic);
    true
}
