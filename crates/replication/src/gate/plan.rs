//! What a replica has to recover before it takes part in Raft.

use std::sync::Arc;
use std::time::Duration;

use crate::log::LogStore;
use crate::rpc::PeerClient;
use crate::types::{Ballot, ClusterIdentity, LogId};

/// Between two attempts to make a plan.
pub(super) const RETRY_DELAY: Duration = Duration::from_millis(50);

/// The input of G3 and G4.
pub(super) struct RecoveryPlan {
    pub identity: ClusterIdentity,
    pub ballot: Option<Ballot>,
    /// The log id to reach, and the peer that holds it.
    pub target: Option<(LogId, Arc<PeerClient>)>,
    /// The target was committed after this start (G5), so no entry on this disk may follow it.
    pub is_target_new: bool,
}

impl RecoveryPlan {
    /// Panics unless G3 and G4 hold for `log`.
    pub fn assert_recovered(&self, log: &LogStore) {
        let index = log.lock_index();
        let ballot = index.metadata.vote.map(|vote| vote.ballot);
        assert!(
            ballot >= self.ballot,
            "the stored ballot is {ballot:?}, expected at least {:?}",
            self.ballot
        );
        let (last_log_id, target) = (
            index.get_last_log_id(),
            self.target.as_ref().map(|(log_id, _)| *log_id),
        );
        assert!(
            last_log_id >= target,
            "the log ends at {last_log_id:?}, expected at least {target:?}"
        );
    }
}
