//! The status that a replica publishes, derived from the boot gate and from Raft's metrics.

use std::fmt;

use openraft::async_runtime::WatchReceiver;
use openraft::{Instant, RaftMetrics};

use crate::node::{Node, Raft};
use crate::storage::Storage;
use crate::types::TypeConfig;
use crate::{Error, FEATURE_VERSION, ReplicaConfig};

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
    /// The lowest [`FEATURE_VERSION`] of all replicas. One that is not connected counts as 1.
    pub common_feature_version: u32,
}

impl Status {
    pub fn is_ready(&self) -> bool {
        self.gate.is_open() && self.leader_index.is_some() && !self.is_disk_blocked
    }
}

impl Node {
    pub fn set_gate_state(&self, gate: GateState) {
        self.update_status(|status| status.gate = gate);
    }

    fn update_status(&self, update: impl FnOnce(&mut Status)) {
        self.status.send_if_modified(|status| {
            let previous = status.clone();
            update(status);
            let is_modified = *status != previous;
            if is_modified {
                let leader = status.leader_index.and_then(|index| self.config.peers.get(index)).map(|peer| &peer.name);
                tracing::info!(gate = %status.gate, leader, term = status.term, is_disk_blocked = status.is_disk_blocked, "replication status changed");
            }
            is_modified
        });
    }
}

/// Keeps the status current until Raft fails.
pub(crate) async fn publish_status(node: &Node, raft: &Raft) -> Error {
    let mut metrics = raft.metrics();
    let mut status_changes = node.status.subscribe();
    // A loss of contact changes no metric.
    let mut ticker = tokio::time::interval(node.config.settings.leader_lease / 2);
    loop {
        {
            let metrics = metrics.borrow_and_update();
            if let Err(error) = &metrics.running_state {
                return Error::from_fatal(error);
            }
            let Storage { log, applier } = &node.storage;
            let stall_time = log.get_stall_time().max(applier.get_stall_time());
            let is_disk_blocked = stall_time >= node.config.settings.get_disk_timeout();
            node.update_status(|status| {
                copy_metrics(&metrics, &node.config, status);
                status.is_disk_blocked = is_disk_blocked;
                status.common_feature_version = (node.network.0.values())
                    .map(|peer| peer.get_feature_version())
                    .fold(FEATURE_VERSION, u32::min);
            });
            // Its heartbeats would otherwise prevent the replacement of a leader that applies nothing.
            if is_disk_blocked {
                node.transfer_request.notify_waiters();
            }
        }
        tokio::select! {
            result = metrics.changed() => if result.is_err() {
                let cause = metrics.borrow_watched().running_state.clone().err();
                return cause.map_or_else(|| Error::from_fatal("the Raft task ended"), Error::from_fatal);
            },
            _ = status_changes.changed() => {}
            _ = ticker.tick() => {}
        }
    }
}

fn copy_metrics(metrics: &RaftMetrics<TypeConfig>, config: &ReplicaConfig, status: &mut Status) {
    let ballot = metrics.vote.leader_id;
    let is_leader = metrics.state.is_leader();
    let last_contact = if is_leader {
        &metrics.last_quorum_acked
    } else {
        &metrics.last_leader_contact
    };
    let has_contact = config.peers.len() == 1
        || last_contact
            .as_ref()
            .is_some_and(|instant| instant.elapsed() < config.settings.get_leader_timeout());
    let has_applied_own_entry = metrics
        .last_applied
        .is_some_and(|log_id| log_id.leader_id == ballot);

    // openraft orders ballots by (term, node id), and two of them may win in one term.
    status.term = ballot.term * config.peers.len() as u64 + ballot.node_id;
    status.leader_index = metrics
        .current_leader
        .filter(|_| has_contact)
        .map(|node_id| node_id as usize);
    status.leading_term =
        (is_leader && has_contact && has_applied_own_entry && status.gate.is_open())
            .then_some(status.term);
}
