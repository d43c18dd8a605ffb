//! The status that a replica publishes, derived from the boot gate, Raft and the heartbeats.

use std::fmt;

use tokio::sync::watch;

/// The progress of the boot gate. `peer` is a peer's name.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum GateState {
    /// Asking all peers for their votes and logs.
    #[default]
    Probing,
    /// `peer` does not answer. It must be started, or replaced by an empty replica.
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
    /// Copying the log, and a snapshot if necessary, from `peer`.
    Copying {
        peer: String,
    },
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
            Self::Copying { peer } => write!(formatter, "copying from peer {peer}"),
            Self::WaitingForLeader => write!(formatter, "waiting for a leader"),
            Self::Open => write!(formatter, "open"),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Status {
    /// `None` during an election, and while this replica is cut off from a leader or a majority.
    pub leader_index: Option<usize>,
    /// Increases with every election, by varying steps. No two leaders share a term.
    pub term: u64,
    /// `Some(term)` while this replica leads and has applied the entries of all earlier terms.
    ///
    /// A leader that loses contact with the majority reports `None`, and the same term again if
    /// contact resumes before an election.
    pub leading_term: Option<u64>,
    pub gate: GateState,
    /// A write to the log or to the state machine has been outstanding for seconds.
    pub is_disk_blocked: bool,
    /// This follower's links, disk or CPU have become much slower than those of the other replicas.
    pub is_slow: bool,
    /// The leader changes that this replica has seen since its start, handovers included.
    pub election_count: u64,
    /// The lowest [`FEATURE_VERSION`] of all replicas. One that is not connected counts as 1.
    pub common_feature_version: u32,
}

impl Status {
    pub fn is_ready(&self) -> bool {
        self.gate.is_open() && self.leader_index.is_some() && !self.is_disk_blocked && !self.is_slow
    }
}

pub(crate) struct StatusPublisher {
    sender: watch::Sender<Status>,
    peer_names: Vec<String>,
}

impl StatusPublisher {
    pub fn new(peer_names: Vec<String>) -> Self {
        Self {
            sender: watch::Sender::default(),
            peer_names,
        }
    }

    pub fn subscribe(&self) -> watch::Receiver<Status> {
        self.sender.subscribe()
    }

    pub fn borrow(&self) -> watch::Ref<'_, Status> {
        self.sender.borrow()
    }

    /// Notifies the subscribers only of a change.
    pub fn update(&self, update: impl FnOnce(&mut Status)) {
        self.sender.send_if_modified(|status| {
            let previous = status.clone();
            update(status);
            let is_modified = *status != previous;
            if is_modified {
                let Status { gate, leader_index, term, is_disk_blocked, is_slow, .. } = &status;
                let leader = leader_index.and_then(|index| self.peer_names.get(index));
                tracing::info!(%gate, leader, term, is_disk_blocked, is_slow, "replication status changed");
            }
            is_modified
        });
    }
}
