//! Gives each class its own coordinators, and so its own links to the signers. Bytes in a socket's
//! buffer cannot be overtaken (`journal/decisions/what-backfill-delays.md`).

use std::time::Duration;

use frostproof_protocol::wire::TrafficClass;
use smallvec::SmallVec;

use super::Coordinators;
use crate::dispatch::{MIN_MARGIN, backfill_window::MIN_BACKFILL_COUNT};

/// At most this fraction of the coordinators, rounded up, is reserved for live requests.
const RESERVED_DIVISOR: usize = 3;
/// A coordinator whose signing delay exceeds the least by this fraction may only have a queue of backfill.
const DELAY_MARGIN_DIVISOR: u32 = 4;

impl Coordinators {
    /// `min_delay` is the signing delay of the nearest coordinators. One that is demoted for late
    /// results stays reserved, since backfill would make its shadow requests late too.
    pub(super) fn reserve_for_live_requests(&mut self, min_delay: Duration) {
        let proven = self
            .iter_responsive()
            .filter(|(_, state)| state.is_proven());
        let proven_count = proven.clone().count();
        let max_delay = min_delay + MIN_MARGIN.max(min_delay / DELAY_MARGIN_DIVISOR);
        let mut indexes: SmallVec<[_; 8]> = proven
            .filter(|(_, state)| state.distance.get_signing_delay() <= Some(max_delay))
            .map(|(index, _)| index)
            .collect();
        // Those that were reserved hold the least backfill, so the selection is stable.
        indexes
            .sort_by_key(|index| self[*index].window.active[TrafficClass::Backfill].request_count);
        let first_nearest = indexes.iter().position(|index| self[*index].is_nearest);
        let Some(position) = first_nearest.filter(|_| proven_count > 1) else {
            return;
        };
        indexes[..=position].rotate_right(1);
        // A backfill at its minimum causes no queue, and live requests may need every coordinator.
        let is_backfill_small = self.count_active(TrafficClass::Backfill) <= 2 * MIN_BACKFILL_COUNT;
        for (rank, index) in indexes.into_iter().enumerate() {
            let state = &mut self[index];
            state.is_reserved = rank < proven_count.div_ceil(RESERVED_DIVISOR);
            state.is_nearest &= state.is_reserved || is_backfill_small;
        }
    }
}
