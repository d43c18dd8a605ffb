//! Divides the backlog among coordinators that start together (`journal/decisions/restart-backlog.md`).
//!
//! The backlog stays in the leader's queue, and each coordinator takes its part once it has signers.
//! Otherwise the first would take all of it, and the others would later get copies.

use std::time::Duration;

use frostproof_flow::MAX_RECONNECT_BACKOFF;

use super::{CoordinatorIndex, CoordinatorState, Coordinators};

impl CoordinatorState {
    /// Returns whether it will be preferred once it has signers.
    pub(in crate::dispatch) fn is_awaited(&self) -> bool {
        self.is_starting && !self.rating.is_demoted()
    }
}

impl Coordinators {
    /// Call it before `has_ready_signers` is set for a `Status` that reports signers.
    pub(in crate::dispatch) fn record_signers(&mut self, index: CoordinatorIndex, now: Duration) {
        let was_starting = std::mem::take(&mut self[index].is_starting);
        if self[index].has_ready_signers {
            return;
        }
        let is_first = (self.iter_responsive())
            .all(|(other_index, state)| other_index == index || state.is_starting);
        if was_starting && is_first {
            self.joint_start_ends_at = Some(now + MAX_RECONNECT_BACKOFF);
        }
        self.demote_returning(index);
    }

    /// Meanwhile no coordinator is better known than another, and their signing delays are mostly the
    /// queues of their handshakes.
    pub(super) fn is_in_joint_start(&self) -> bool {
        self.joint_start_ends_at.is_some()
    }

    /// Counts the coordinators for which a part of the total window is kept until they have signers.
    pub(super) fn count_awaited(&self) -> usize {
        // One that is busy with handshakes may count as silent.
        (self.states.iter())
            .filter(|state| state.is_connected && state.is_awaited())
            .count()
            * usize::from(self.is_in_joint_start())
    }
}
