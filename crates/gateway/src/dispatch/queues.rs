//! The requests that wait for a dispatch: one fair queue of groups for each traffic class.

use std::ops::{Index, IndexMut};

use frostproof_flow::{Cost, FairQueue, ROUND_COST, SizeClass, compute_cost};
use frostproof_protocol::wire::TrafficClass;

use super::{
    MAX_BATCH_SIZE, TURN_SIZE,
    groups::GroupIndex,
    request::{PendingRequest, RequestKey},
};

pub(super) type Lane = (GroupIndex, SizeClass);

/// One value for each traffic class.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct ByClass<T>(pub [T; TrafficClass::ALL.len()]);

impl<T> Index<TrafficClass> for ByClass<T> {
    type Output = T;

    fn index(&self, class: TrafficClass) -> &T {
        &self.0[class as usize]
    }
}

impl<T> IndexMut<TrafficClass> for ByClass<T> {
    fn index_mut(&mut self, class: TrafficClass) -> &mut T {
        &mut self.0[class as usize]
    }
}

/// Holds exactly the requests whose stage is `Queued`. A lane without credit is paused.
pub(super) struct Queues {
    queues: ByClass<FairQueue<Lane, RequestKey>>,
    /// Whether a paused lane may have become able to dispatch.
    has_new_credit: bool,
    /// Whether the last pass over each queue ended because no coordinator had credit.
    pub is_saturated: ByClass<bool>,
}

impl Default for Queues {
    fn default() -> Self {
        const SINGLE_QUANTUM: Cost = TURN_SIZE as Cost * ROUND_COST;
        let get_batch_quantum = |(_, size_class): &Lane| match size_class {
            SizeClass::Small => MAX_BATCH_SIZE as Cost * ROUND_COST,
            SizeClass::Large => SINGLE_QUANTUM,
        };
        Self {
            queues: ByClass(TrafficClass::ALL.map(|class| match class {
                TrafficClass::Single => FairQueue::new(|_| SINGLE_QUANTUM),
                TrafficClass::Release | TrafficClass::Backfill => FairQueue::new(get_batch_quantum),
            })),
            has_new_credit: false,
            is_saturated: ByClass::default(),
        }
    }
}

impl Queues {
    pub(super) fn push_request(&mut self, pending: &PendingRequest) {
        let cost = compute_cost(pending.get_size_bytes());
        self.queues[pending.class].push_sorted(pending.get_lane(), pending.key, cost);
        // As the new head of a paused lane, a retry may have other coordinators to go to.
        self.has_new_credit |= pending.dispatch_count > 0;
    }

    pub(super) fn remove_request(&mut self, pending: &PendingRequest) {
        self.queues[pending.class].remove_sorted(&pending.get_lane(), &pending.key);
    }

    pub(super) fn record_new_credit(&mut self) {
        self.has_new_credit = true;
    }

    /// Resumes the paused lanes if there is new credit, and returns whether there is.
    pub(super) fn take_new_credit(&mut self) -> bool {
        if self.has_new_credit {
            (self.queues.0.iter_mut()).for_each(FairQueue::resume_all_owners);
        }
        std::mem::take(&mut self.has_new_credit)
    }

    /// Returns whether a further dispatch of `pending` would displace a first one.
    pub(super) fn has_backlog(&self, pending: &PendingRequest) -> bool {
        self.is_saturated[pending.class]
            || self.queues[pending.class].count_items(&pending.get_lane()) >= TURN_SIZE
    }

    /// Returns the oldest request of each of the group's lanes.
    pub(super) fn iter_heads(&self, group_index: GroupIndex) -> impl Iterator<Item = &RequestKey> {
        self.queues.0.iter().flat_map(move |queue| {
            (SizeClass::ALL.into_iter())
                .filter_map(move |size_class| queue.get_first_item(&(group_index, size_class)))
        })
    }
}

impl Index<TrafficClass> for Queues {
    type Output = FairQueue<Lane, RequestKey>;

    fn index(&self, class: TrafficClass) -> &Self::Output {
        &self.queues[class]
    }
}

impl IndexMut<TrafficClass> for Queues {
    fn index_mut(&mut self, class: TrafficClass) -> &mut Self::Output {
        &mut self.queues[class]
    }
}
