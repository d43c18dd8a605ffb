//! The dispatched requests, and the fair queue of each class, in which first attempts and retries wait.

mod policy_declines;
mod request;

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet, hash_map::Entry},
    ops::{Index, IndexMut},
    time::Duration,
};

use frostproof_flow::{Cost, FairQueue, ROUND_COST, SizeClass, Timers};
use frostproof_protocol::{
    RequestId,
    wire::{Credit, Dispatch, TrafficClass},
};

pub use self::request::{PermitState, Request};
use crate::{
    attempts::{Attempts, LARGE_PACKAGE_COST},
    covering::MAX_SET_COUNT,
    signers::MAX_MEASURED_TIMEOUT,
};

/// The most requests that share one selection of members. A signer's cost per round falls little
/// beyond this, and a release of a few hundred still spreads over all members.
pub const MAX_BATCH_SIZE: usize = 32;
/// A group with more pending work has a backlog: its members need a timeout margin or more for it.
const BACKLOG_SIZE: usize = 32;
/// Of this many turns, one goes to each lower class that is ready.
const CYCLE_LENGTH: usize = 16;

/// A group index, with what separates the queues of that group in one class.
type Owner = (usize, SizeClass);

/// What is pending in one group.
#[derive(Default)]
struct GroupLoad {
    cost: Cost,
    single_count: usize,
    /// By class.
    queued_counts: [usize; 3],
}

/// Requests are identified by serial number, which is also their order within a group. A request
/// that is cancelled and dispatched again gets a new one, unless it is still in `cancelled_requests`.
pub struct Requests {
    credit: Credit,
    requests: BTreeMap<u64, Box<Request>>,
    serials: HashMap<RequestId, u64>,
    /// Requests whose slow attempts may still finish, with their serial numbers. Those attempts hold their statements anyway.
    cancelled_requests: HashMap<RequestId, (u64, Box<Request>)>,
    next_serial: u64,
    size_bytes: usize,
    /// By group index. No entry is zero.
    group_loads: HashMap<usize, GroupLoad>,
    /// By class.
    queues: [FairQueue<Owner, u64>; 3],
    /// The index of the queue that goes first, if there is such a queue.
    cycle_index: usize,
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
    (request.group_index, request.get_size_class())
}

impl Requests {
    pub fn new(credit: Credit) -> Self {
        Self {
            credit,
            requests: BTreeMap::new(),
            serials: HashMap::new(),
            cancelled_requests: HashMap::new(),
            next_serial: 0,
            size_bytes: 0,
            group_loads: HashMap::new(),
            // A quantum holds a batch of the largest small requests.
            queues: TrafficClass::ALL.map(|class| match class {
                TrafficClass::Single => FairQueue::default(),
                _ => FairQueue::new(|_| 2 * ROUND_COST * MAX_BATCH_SIZE as Cost),
            }),
            cycle_index: 0,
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

    /// Returns the group's queued requests, by class.
    pub fn count_queued(&self, group_index: usize) -> [usize; 3] {
        (self.group_loads.get(&group_index)).map_or([0; 3], |load| load.queued_counts)
    }

    /// Returns whether the request is one of many. A burst shows in the queue first, before much of it
    /// is pending.
    pub fn is_in_burst(&self, request: &Request) -> bool {
        request.class != TrafficClass::Single
            || self.count_queued(request.group_index)[TrafficClass::Single as usize] > MAX_SET_COUNT
    }

    pub fn has_backlog(&self, group_index: usize) -> bool {
        (self.group_loads.get(&group_index))
            .is_some_and(|load| load.cost > BACKLOG_SIZE as Cost * ROUND_COST)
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
    pub fn try_insert(
        &mut self,
        now: Duration,
        dispatch: Dispatch,
        group_index: usize,
        class: TrafficClass,
    ) -> bool {
        let size_bytes = self.size_bytes + dispatch.statement.get_size_bytes();
        if self.len() >= self.credit.request_count as usize
            || size_bytes as u64 > self.credit.size_bytes
        {
            return false;
        }
        let cancelled = (self.cancelled_requests.remove(&dispatch.request_id))
            .filter(|(_, request)| request.dispatch.authorization == dispatch.authorization);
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
        let load = self.group_loads.entry(group_index).or_default();
        // A leader of release 0.3.0 marks no release.
        request.class = match load.single_count < BACKLOG_SIZE {
            true => class,
            false => class.max(TrafficClass::Release),
        };
        load.cost += request.get_cost();
        load.single_count += usize::from(request.class == TrafficClass::Single);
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
        let load =
            (self.group_loads.get_mut(&request.group_index)).expect("the request is counted");
        load.cost -= request.get_cost();
        load.single_count -= usize::from(request.class == TrafficClass::Single);
        load.queued_counts[request.class as usize] -= usize::from(request.is_queued);
        if load.cost == 0 {
            self.group_loads.remove(&request.group_index);
        }
        assert_eq!(self.requests.is_empty(), self.group_loads.is_empty());
        self.deferred_serials.remove(&serial);
        if request.backoff != Duration::ZERO {
            self.backoff_timers.cancel(serial);
        }
        if request.is_queued {
            let queue = &mut self.queues[request.class as usize];
            queue.remove_sorted(&get_owner(&request), &serial);
            // The next request may not need the members that this one waited for.
            queue.resume_owner(&get_owner(&request));
        }
        Some(request)
    }

    /// Frees the request's credit. It is remembered while it has a large attempt, or a slow one that can
    /// complete, so that its signature is still sent when a transfer or a member's disk outlasts the leader's lease.
    pub fn cancel(&mut self, now: Duration, serial: u64, attempts: &Attempts) {
        let Some(request) = self.remove(serial) else {
            return;
        };
        let is_remembered = match request.get_cost() > LARGE_PACKAGE_COST {
            true => attempts.has_attempt(serial),
            false => attempts.iter_round_counters(serial).any(|counter| {
                let attempt = &attempts[counter];
                attempt.can_complete() && now >= attempt.sent_at + MAX_MEASURED_TIMEOUT
            }),
        };
        if is_remembered {
            (self.cancelled_requests).insert(request.dispatch.request_id, (serial, request));
        }
    }

    pub fn remove_signed(&mut self, serial: u64, request_id: RequestId) -> Option<Box<Request>> {
        self.remove(serial)
            .or_else(|| match self.cancelled_requests.entry(request_id) {
                Entry::Occupied(entry) if entry.get().0 == serial => Some(entry.remove().1),
                _ => None,
            })
    }

    pub fn prune_cancelled(&mut self, attempts: &Attempts) {
        if !self.cancelled_requests.is_empty() {
            let serials: HashSet<_> = (attempts.iter_active_and_inactive())
                .map(|attempt| attempt.request_serial)
                .collect();
            (self.cancelled_requests).retain(|_, (serial, _)| serials.contains(serial));
        }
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
            let class_index = request.class as usize;
            self.queues[class_index].push_sorted(get_owner(request), serial, request.get_cost());
            let load = self.group_loads.get_mut(&request.group_index);
            load.expect("the request is counted").queued_counts[class_index] += 1;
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
        self.queues
            .iter_mut()
            .for_each(FairQueue::resume_all_owners);
    }

    pub fn has_next(&self, class: TrafficClass) -> bool {
        self.queues[class as usize].is_ready()
    }

    /// Returns the class whose turn it is, of those for which `is_allowed` holds.
    pub fn select_class(
        &mut self,
        is_allowed: impl Fn(TrafficClass) -> bool,
    ) -> Option<TrafficClass> {
        let class = (TrafficClass::ALL.get(self.cycle_index).into_iter())
            .chain(&TrafficClass::ALL)
            .find(|class| self.has_next(**class) && is_allowed(**class))?;
        self.cycle_index = (self.cycle_index + 1) % CYCLE_LENGTH;
        Some(*class)
    }

    /// Returns the request whose turn it is. Follow with [`Self::pop_next`] or [`Self::pause_group`].
    pub fn peek_next(&mut self, class: TrafficClass) -> Option<u64> {
        self.queues[class as usize]
            .peek()
            .map(|(_, serial)| *serial)
    }

    pub fn pop_next(&mut self, class: TrafficClass) {
        let ((group_index, _), serial) =
            (self.queues[class as usize].pop()).expect("peek_next returned a request");
        assert!(std::mem::take(&mut self[serial].is_queued));
        let load = self.group_loads.get_mut(&group_index);
        load.expect("the request is counted").queued_counts[class as usize] -= 1;
    }

    /// Takes the next request out of the queue until [`Self::enqueue_deferred`].
    pub fn defer_next(&mut self, class: TrafficClass) {
        let serial = self.peek_next(class);
        self.deferred_serials.extend(serial);
        self.pop_next(class);
    }

    pub fn enqueue_deferred(&mut self) {
        while let Some(serial) = self.deferred_serials.pop_first() {
            self.enqueue(serial);
        }
    }

    /// Stops the queue of the request's group, class and size class until [`Self::resume_group`].
    pub fn pause_group(&mut self, serial: u64) {
        let request = &self.requests[&serial];
        self.queues[request.class as usize].pause_owner(&get_owner(request));
    }

    pub fn resume_group(&mut self, group_index: usize) {
        for queue in &mut self.queues {
            for size_class in SizeClass::ALL {
                queue.resume_owner(&(group_index, size_class));
            }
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

    /// Queues a request at `time`, unless its backoff ends earlier. The backoff continues.
    pub fn schedule_recheck(&mut self, serial: u64, time: Duration) {
        self.backoff_timers.advance(serial, time);
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.backoff_timers.get_next_deadline()
    }

    pub fn handle_timeout(&mut self, now: Duration) {
        while let Some(serial) = self.backoff_timers.pop_expired(now) {
            if let Some(deadline) = self[serial].backoff_ends_at.filter(|time| *time > now) {
                self.backoff_timers.set(serial, deadline);
            }
            self.enqueue(serial);
        }
    }
}
