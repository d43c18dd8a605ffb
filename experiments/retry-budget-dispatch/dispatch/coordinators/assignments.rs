//! The requests that one coordinator holds.

use std::{collections::BTreeSet, mem};

use frostproof_protocol::RequestId;

const MAX_OUTSTANDING_COUNT: usize = 2048;
/// Stays well below the send queue of a link.
const MAX_OUTSTANDING_BYTES: usize = 8 << 20;

#[derive(Default)]
pub(super) struct Assignments {
    outstanding: BTreeSet<RequestId>,
    outstanding_bytes: usize,
    /// Past their timeout or reported as failed. The coordinator may still finish them.
    overdue: BTreeSet<RequestId>,
}

impl Assignments {
    pub(super) fn assign(&mut self, id: RequestId, size_bytes: usize) {
        self.overdue.remove(&id);
        self.outstanding.insert(id);
        self.outstanding_bytes += size_bytes;
    }

    pub(super) fn unassign(&mut self, id: &RequestId, size_bytes: usize) {
        if self.outstanding.remove(id) {
            self.outstanding_bytes -= size_bytes;
        }
    }

    pub(super) fn add_overdue(&mut self, id: RequestId) {
        self.overdue.insert(id);
    }

    pub(super) fn remove_overdue(&mut self, id: &RequestId) {
        self.overdue.remove(id);
    }

    pub(super) fn take_overdue(&mut self) -> BTreeSet<RequestId> {
        mem::take(&mut self.overdue)
    }

    pub(super) fn iter_outstanding(&self) -> impl Iterator<Item = RequestId> {
        self.outstanding.iter().copied()
    }

    pub(super) fn get_outstanding_count(&self) -> usize {
        self.outstanding.len()
    }

    pub(super) fn contains(&self, id: &RequestId) -> bool {
        self.outstanding.contains(id) || self.overdue.contains(id)
    }

    pub(super) fn is_empty(&self) -> bool {
        self.outstanding.is_empty() && self.overdue.is_empty()
    }

    pub(super) fn has_capacity(&self) -> bool {
        self.outstanding.len() < MAX_OUTSTANDING_COUNT
            && self.outstanding_bytes < MAX_OUTSTANDING_BYTES
    }
}
