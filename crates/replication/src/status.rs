//! The status that a replica publishes, derived from the boot gate, Raft and the heartbeats.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;

/// After a longer pause, the others may have elected another leader, or declared this replica lost.
const MAX_STATUS_AGE: Duration = Duration::from_millis(500);

/// The progress of the boot gate. `peer` is a peer's name.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum GateState {
    /// Asking all peers for their votes and logs.
    #[default]
    Probing,
    /// `peer` does not answer. Without a leader, it must be started, replaced or declared lost.
    WaitingForPeer {
        peer: String,
    },
    /// Every replica is empty.
    WaitingForInitialization,
    /// `peer` belongs to another cluster. An operator has to act.
    PeerMismatch {
        peer: String,
        cause: String,
    },
    /// No peer is running, and too few witnesses have reported. `cause` names them.
    WaitingForWitnesses {
        cause: String,
    },
    /// No replica holds an entry of which a witness has a checkpoint. An operator has to act.
    RolledBack {
        cause: String,
    },
    /// Copying the log, and a snapshot if necessary, from `peer`.
    Copying {
        peer: String,
    },
    /// The copy would use the disk's reserve.
    WaitingForDiskSpace,
    /// The leader has not added this replica's key.
    WaitingForMembership,
    /// Taking part in Raft, and waiting for the first read barrier.
    WaitingForLeader,
    Open,
}

impl GateState {
    pub fn is_open(&self) -> bool {
        *self == Self::Open
    }
}

impl fmt::Display for GateState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Probing => write!(formatter, "probing peers"),
            Self::WaitingForPeer { peer } => write!(formatter, "waiting for peer {peer}"),
            Self::WaitingForInitialization => {
                write!(formatter, "waiting for one replica to be initialized")
            }
            Self::PeerMismatch { peer, cause } => {
                write!(formatter, "refusing peer {peer}: {cause}")
            }
            Self::WaitingForWitnesses { cause } => {
                write!(formatter, "waiting for witnesses: {cause}")
            }
            Self::RolledBack { cause } => write!(formatter, "rolled back: {cause}"),
            Self::Copying { peer } => write!(formatter, "copying from peer {peer}"),
            Self::WaitingForDiskSpace => write!(formatter, "waiting for free disk space"),
            Self::WaitingForMembership => {
                write!(formatter, "waiting for the leader to add this replica")
            }
            Self::WaitingForLeader => write!(formatter, "waiting for a leader"),
            Self::Open => write!(formatter, "open"),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Status {
    /// The leader's node id. `None` during an election, and while this replica is cut off from a
    /// leader or a majority.
    pub leader_index: Option<usize>,
    /// The names of the voters of the last committed membership, by node id.
    pub voter_names: Arc<BTreeMap<usize, String>>,
    /// The public keys of the voters of the last membership in the log. Empty until the replica takes part in Raft.
    pub voter_keys: Arc<Vec<[u8; 32]>>,
    /// Increases with every election, by varying steps. No two leaders share a term.
    pub term: u64,
    /// `Some(term)` while this replica leads and has applied the entries of all earlier terms.
    ///
    /// A leader that loses contact with the majority reports `None`, and the same term again if
    /// contact resumes before an election.
    pub leading_term: Option<u64>,
    /// This replica is part of a majority that has no leader, and that can elect one.
    pub is_electing: bool,
    /// While `leader_index` is `None` for a transfer that is going as planned: the next leader.
    pub successor_index: Option<usize>,
    pub gate: GateState,
    /// A write to the log or to the state machine has been outstanding for seconds, or the disk is
    /// down to its reserve.
    pub is_disk_blocked: bool,
    /// This follower's links, disk or CPU have become much slower than those of the other replicas,
    /// or it has not yet applied the entries that it missed during an outage.
    pub is_slow: bool,
    /// The leader changes that this replica has seen since its start, handovers included.
    pub election_count: u64,
    /// The lowest [`FEATURE_VERSION`] of all replicas. One that is not connected counts as 0.
    pub common_feature_version: u32,
}

impl Status {
    pub fn get_leader_name(&self) -> Option<&str> {
        Some(self.voter_names.get(&self.leader_index?)?)
    }

    pub fn is_ready(&self) -> bool {
        self.gate.is_open() && self.leader_index.is_some() && !self.is_disk_blocked && !self.is_slow
    }
}

#[derive(Default)]
pub(crate) struct StatusPublisher {
    sender: watch::Sender<Status>,
    /// The last tick of the failover driver.
    confirmed_at: Arc<Mutex<Option<Instant>>>,
}

/// Reads the status from other threads, which may resume from a pause before the replica's does.
#[derive(Clone, Debug)]
pub(crate) struct StatusReader {
    pub receiver: watch::Receiver<Status>,
    confirmed_at: Arc<Mutex<Option<Instant>>>,
}

impl StatusReader {
    pub fn get_status(&self) -> Status {
        let is_stale = (self.confirmed_at.lock()).is_some_and(|at| at.elapsed() > MAX_STATUS_AGE);
        let mut status = self.receiver.borrow().clone();
        status.is_slow |= is_stale;
        status
    }
}

impl StatusPublisher {
    pub fn subscribe(&self) -> watch::Receiver<Status> {
        self.sender.subscribe()
    }

    pub fn create_reader(&self) -> StatusReader {
        StatusReader {
            receiver: self.subscribe(),
            confirmed_at: self.confirmed_at.clone(),
        }
    }

    /// Records that the published status reflects the links at `instant`.
    pub fn confirm_status(&self, instant: Instant) {
        *self.confirmed_at.lock() = Some(instant);
    }

    pub fn borrow(&self) -> watch::Ref<'_, Status> {
        self.sender.borrow()
    }

    pub fn set_gate_state(&self, gate: GateState) {
        self.update(|status| status.gate = gate);
    }

    /// Notifies the subscribers only of a change.
    pub fn update(&self, update: impl FnOnce(&mut Status)) {
        self.sender.send_if_modified(|status| {
            let previous = status.clone();
            update(status);
            assert!(
                (status.leading_term).is_none_or(|term| term == status.term && status.leader_index.is_some()),
                "leading_term does not match term and leader_index: {status:?}"
            );
            let Status { gate, term, is_disk_blocked, is_slow, .. } = &status;
            if (gate, status.leader_index, term, is_disk_blocked, is_slow)
                != (&previous.gate, previous.leader_index, &previous.term, &previous.is_disk_blocked, &previous.is_slow)
            {
                let leader = status.get_leader_name();
                tracing::info!(%gate, leader, term, is_disk_blocked, is_slow, "replication status changed");
            }
            *status != previous
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn status_from_before_a_pause_is_not_ready() {
        let publisher = StatusPublisher::default();
        let reader = publisher.create_reader();
        publisher.update(|status| (status.gate, status.leader_index) = (GateState::Open, Some(0)));
        publisher.confirm_status(Instant::now());
        assert!(reader.get_status().is_ready());
        tokio::time::advance(2 * MAX_STATUS_AGE).await;
        assert!(!reader.get_status().is_ready());
    }
}
