//! Bounds the requests that are hedged at once, since hedges feed the queues that made them late.

use foldhash::{HashMap, HashSet};
use frostproof_protocol::RequestId;

use super::GroupIndex;

/// This many may always be hedged, and further one in this many of the requests in flight.
const HEDGE_DIVISOR: usize = 32;

#[derive(Default)]
pub(super) struct Hedges {
    /// No set is empty.
    ids_by_group: HashMap<GroupIndex, HashSet<RequestId>>,
    total_count: usize,
}

impl Hedges {
    /// Returns whether the request may be hedged. A group may hold no more than remains free.
    pub(super) fn try_add(
        &mut self,
        group_index: GroupIndex,
        id: RequestId,
        in_flight_count: usize,
    ) -> bool {
        let free_count =
            (HEDGE_DIVISOR + in_flight_count / HEDGE_DIVISOR).saturating_sub(self.total_count);
        let ids = self.ids_by_group.get(&group_index);
        let is_allowed =
            ids.map_or(0, HashSet::len) < free_count || ids.is_some_and(|ids| ids.contains(&id));
        if is_allowed && self.ids_by_group.entry(group_index).or_default().insert(id) {
            self.total_count += 1;
        }
        is_allowed
    }

    pub(super) fn remove(&mut self, group_index: GroupIndex, id: &RequestId) {
        if let Some(ids) = self.ids_by_group.get_mut(&group_index) {
            self.total_count -= usize::from(ids.remove(id));
            if ids.is_empty() {
                self.ids_by_group.remove(&group_index);
            }
        }
    }
}
