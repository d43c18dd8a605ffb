//! Tracks which exclusions and bans are still to be fetched from the gateway leader.

use std::{collections::BTreeSet, mem, time::Duration};

use frostproof_protocol::{
    Hash,
    wire::{LeaderPart, MAX_EVIDENCE_FETCH_COUNT},
};

/// Keeps the link busy across a round trip.
const MAX_REQUESTED_COUNT: usize = 4 * MAX_EVIDENCE_FETCH_COUNT;
const MAX_REJECTED_COUNT: usize = 1 << 16;
/// A link loses no fetch, so a late bundle is nearly always still arriving. The leader closes the link
/// at the fifth fetch of each bundle, which would restart that transfer.
const RETRY_DELAYS: [Duration; 4] = [
    Duration::from_secs(5),
    Duration::from_secs(60),
    Duration::from_secs(600),
    Duration::from_secs(3600),
];

/// The consecutive parts of one announcement that have arrived, from its first on.
pub(super) struct PartialListing(LeaderPart);

impl PartialListing {
    /// Returns `None` if `part` neither starts a list nor continues `previous`.
    pub fn join_part(previous: Option<Self>, part: LeaderPart) -> Option<Self> {
        let joined = match part.start_index {
            0 => part,
            start_index => {
                let mut joined = previous?.0;
                let expected = (
                    joined.term,
                    joined.total_count,
                    joined.evidence_ids.len() as u64,
                );
                if (part.term, part.total_count, start_index) != expected {
                    return None;
                }
                joined.evidence_ids.extend(part.evidence_ids);
                joined
            }
        };
        (joined.evidence_ids.len() as u64 <= joined.total_count).then_some(Self(joined))
    }

    /// Returns the whole list, or `self` if parts are missing.
    pub fn try_into_ids(self) -> Result<Vec<Hash>, Self> {
        match self.0.evidence_ids.len() as u64 == self.0.total_count {
            true => Ok(self.0.evidence_ids),
            false => Err(self),
        }
    }
}

#[derive(Default)]
pub(super) struct EvidenceSync {
    applied: BTreeSet<Hash>,
    /// Did not verify, possibly because the manifest is stale. Fetched again after a reload.
    /// Holds only bundles that the present leader has.
    rejected: BTreeSet<Hash>,
    missing: BTreeSet<Hash>,
    requested: BTreeSet<Hash>,
    retry_deadline: Option<Duration>,
    /// Indexes `RETRY_DELAYS`. Only a new listing resets it, as it does the leader's count.
    retry_index: usize,
    has_listing: bool,
    has_synced: bool,
    /// Groups that a reload added, until the evidence that may concern them is fetched.
    unsynced_groups: BTreeSet<Hash>,
}

impl EvidenceSync {
    /// Stays true without a leader: exclusions only grow, and signing need not wait for elections.
    pub fn has_synced(&self) -> bool {
        self.has_synced
    }

    pub fn is_group_synced(&self, descriptor_hash: &Hash) -> bool {
        self.has_synced && !self.unsynced_groups.contains(descriptor_hash)
    }

    pub fn is_applied(&self, evidence_id: &Hash) -> bool {
        self.applied.contains(evidence_id)
    }

    /// Lets the bundle be fetched again if a leader lists it.
    pub fn forget_applied(&mut self, evidence_id: &Hash) {
        self.applied.remove(evidence_id);
    }

    pub fn get_retry_deadline(&self) -> Option<Duration> {
        self.retry_deadline
    }

    pub fn set_listing(&mut self, evidence_ids: Vec<Hash>) {
        self.forget_requests();
        self.retry_index = 0;
        self.has_listing = true;
        // After a restore, the leader may lack a rejected bundle, and then answers no fetch of it.
        (self.rejected, self.missing) = (evidence_ids.into_iter())
            .filter(|id| !self.applied.contains(id))
            .partition(|id| self.rejected.contains(id));
        self.update_progress();
    }

    pub fn mark_received(&mut self, evidence_id: Hash, is_applied: bool) {
        self.missing.remove(&evidence_id);
        if self.requested.remove(&evidence_id) {
            self.retry_deadline = None;
        }
        if is_applied {
            self.applied.insert(evidence_id);
        } else if self.rejected.len() < MAX_REJECTED_COUNT {
            self.rejected.insert(evidence_id);
        }
        self.update_progress();
    }

    pub fn retry_rejected(&mut self, added_groups: impl Iterator<Item = Hash>) {
        self.missing.append(&mut self.rejected);
        self.unsynced_groups.extend(added_groups);
        self.update_progress();
    }

    pub fn forget_requests(&mut self) {
        self.missing.extend(mem::take(&mut self.requested));
        self.retry_deadline = None;
        self.retry_index = (self.retry_index + 1).min(RETRY_DELAYS.len() - 1);
    }

    /// Returns the ids of the next fetch, if any are missing and the window has room.
    pub fn take_next_request(&mut self, now: Duration) -> Option<Vec<Hash>> {
        let has_room = self.requested.len() + MAX_EVIDENCE_FETCH_COUNT <= MAX_REQUESTED_COUNT;
        let count = if has_room {
            MAX_EVIDENCE_FETCH_COUNT
        } else {
            0
        };
        let evidence_ids: Vec<_> = (0..count).map_while(|_| self.missing.pop_first()).collect();
        self.requested.extend(&evidence_ids);
        if !self.requested.is_empty() {
            self.retry_deadline
                .get_or_insert(now + RETRY_DELAYS[self.retry_index]);
        }
        (!evidence_ids.is_empty()).then_some(evidence_ids)
    }

    fn update_progress(&mut self) {
        if self.has_listing && self.missing.is_empty() && self.requested.is_empty() {
            self.has_synced = true;
            self.unsynced_groups.clear();
        }
    }
}
