//! The requests that wait for a dispatch: one fair queue of groups for each traffic class.
//!
//! With equal turns alone, a group's backlog would drain at the rate of one group among all that wait.
//! So half of the small single requests are taken from the group whose request is oldest. None then
//! waits much longer than the whole queue takes, and every group keeps at least half of its equal
//! share (`journal/decisions/wait-under-overload.md`).

use std::{
    collections::BTreeSet,
    ops::{Index, IndexMut},
};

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
    /// The first request of each lane of small single requests.
    single_heads: BTreeSet<(RequestKey, Lane)>,
    /// The single requests that the rotation has sent, less those that turns by age have.
    age_credit: isize,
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
            single_heads: BTreeSet::new(),
            age_credit: 0,
            has_new_credit: false,
            is_saturated: ByClass::default(),
        }
    }
}

impl Queues {
    pub(super) fn push_request(&mut self, pending: &PendingRequest) {
        let cost = compute_cost(pending.get_size_bytes());
        self.update_lane(pending, |queue| {
            queue.push_sorted(pending.get_lane(), pending.key, cost)
        });
        // As the new head of a paused lane, a retry may have other coordinators to go to.
        self.has_new_credit |= pending.dispatch_count > 0;
    }

    pub(super) fn remove_request(&mut self, pending: &PendingRequest) {
        self.update_lane(pending, |queue| {
            queue.remove_sorted(&pending.get_lane(), &pending.key)
        });
    }

    /// `pending` must be next in its queue.
    pub(super) fn pop_request(&mut self, pending: &PendingRequest) {
        self.update_lane(pending, |queue| _ = queue.pop());
    }

    fn update_lane(
        &mut self,
        pending: &PendingRequest,
        update: impl FnOnce(&mut FairQueue<Lane, RequestKey>),
    ) {
        let (queue, lane) = (&mut self.queues[pending.class], pending.get_lane());
        if (pending.class, lane.1) != (TrafficClass::Single, SizeClass::Small) {
            return update(queue);
        }
        let previous_head = queue.get_first_item(&lane).copied();
        update(queue);
        let head = queue.get_first_item(&lane).copied();
        if head != previous_head {
            if let Some(key) = previous_head {
                self.single_heads.remove(&(key, lane));
            }
            self.single_heads.extend(head.map(|key| (key, lane)));
        }
    }

    /// Returns the lane that has the turn and its first request, and whether it has the turn by age.
    pub(super) fn select_turn(&mut self, class: TrafficClass) -> Option<(Lane, RequestKey, bool)> {
        let queue = &mut self.queues[class];
        let is_by_age = class == TrafficClass::Single
            && self.age_credit > 0
            && (self.single_heads.iter()).any(|(_, lane)| queue.start_turn(lane));
        queue.peek().map(|(lane, key)| (*lane, *key, is_by_age))
    }

    /// Records a turn of single requests.
    pub(super) fn record_turn(&mut self, is_by_age: bool, sent_count: usize) {
        self.age_credit = match is_by_age {
            true => self.age_credit - sent_count as isize,
            false => (self.age_credit + sent_count as isize).min(TURN_SIZE as isize),
        };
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
