//! The state that a replica's tasks share.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use frostproof_transport::Connector;
use futures::FutureExt;
use tokio::sync::{Mutex, mpsc, watch};
use tokio::time::{Instant, sleep_until, timeout};

use crate::applier::Raft;
use crate::byte_window::ByteWindow;
use crate::error::CallError;
use crate::failover::FailoverHandle;
use crate::membership::PublicKey;
use crate::notice::{MembershipNotice, ReceivedNotices, derive_notice_key};
use crate::peer_table::PeerTable;
use crate::proposal_queue::Proposal;
use crate::rpc::{IncomingBatches, LinkIdentity, PeerDialer};
use crate::status::StatusPublisher;
use crate::storage::Storage;
use crate::{GateState, ReplicaConfig, Status};

pub(crate) const LEADER_RETRY_DELAY: Duration = Duration::from_millis(10);

pub(crate) struct Node {
    pub config: ReplicaConfig,
    pub boot_id: u128,
    pub storage: Arc<Storage>,
    pub peers: Arc<PeerTable>,
    /// The replicas that were declared lost since this start.
    pub lost_keys: parking_lot::Mutex<Vec<PublicKey>>,
    /// The keys outside the membership whose logs were found to hold this replica's applied entries.
    pub verified_keys: parking_lot::Mutex<BTreeSet<PublicKey>>,
    /// Weak, so that the queue closes with the last handle of the replica.
    pub proposals: mpsc::WeakSender<Proposal>,
    /// Set after the boot gate.
    pub raft: OnceLock<Raft>,
    pub status: StatusPublisher,
    /// The last report that this replica published or received.
    pub leader_report: watch::Sender<Bytes>,
    /// Sent with this replica's notices.
    pub notice_payload: watch::Sender<Bytes>,
    pub received_notices: watch::Sender<ReceivedNotices>,
    /// Of the notices that can show a rollback of this replica, that with the highest serial, or serial 0.
    pub rollback_notice: watch::Sender<MembershipNotice>,
    /// Held while a snapshot from the leader is downloaded and installed.
    pub snapshot_installation: Mutex<()>,
    pub failover: Arc<FailoverHandle>,
    /// On the leader, for the large commands of all replicas.
    pub staging_window: ByteWindow,
    pub staged_batches: IncomingBatches,
}

impl Node {
    pub fn new(
        config: ReplicaConfig,
        storage: Storage,
        connector: Arc<dyn Connector>,
        proposals: mpsc::WeakSender<Proposal>,
    ) -> Self {
        let mut dialer = PeerDialer::new(&config.signing_key, &config.settings, connector);
        dialer.wall_clock = config.wall_clock.clone();
        let peers = PeerTable::new(&config, dialer);
        peers.update(storage.get_membership());
        let node = Self {
            peers: Arc::new(peers),
            lost_keys: Default::default(),
            verified_keys: Default::default(),
            status: StatusPublisher::default(),
            failover: Arc::new(FailoverHandle::new(&config)),
            config,
            boot_id: rand::random(),
            storage: Arc::new(storage),
            proposals,
            raft: OnceLock::new(),
            leader_report: watch::Sender::default(),
            notice_payload: watch::Sender::default(),
            received_notices: watch::Sender::default(),
            rollback_notice: watch::Sender::default(),
            snapshot_installation: Mutex::default(),
            staging_window: ByteWindow::new(),
            staged_batches: IncomingBatches::default(),
        };
        node.publish_link_identity();
        node
    }

    /// Call it after storing the cluster's identity or a fence, and after the commit of a membership.
    pub fn publish_link_identity(&self) {
        let identity = self.storage.log.lock_index().metadata.identity;
        let mut own_fences = self.storage.gate.get_record().fences;
        own_fences.retain(|fence| fence.key == self.peers.own_key);
        let link_identity = identity.map(|identity| LinkIdentity {
            incarnation: identity.incarnation,
            own_fences,
            membership_history: self.storage.get_membership_history(),
        });
        self.peers.dialer.link_identity.send_replace(link_identity);
        if let Some(identity) = identity {
            let signing_key = derive_notice_key(identity.incarnation);
            let _ = (self.peers.notice_key).set(signing_key.verifying_key().to_bytes());
        }
    }

    /// Returns whether the last membership in the log has no voter but this replica.
    pub fn is_sole_voter(&self) -> bool {
        self.storage.get_membership().is_some_and(|membership| {
            let node_id = match membership.has_keys() {
                true => membership.find_node_id(&self.peers.own_key),
                false => Some(self.config.node_index as u64),
            };
            (membership.voter_sets.iter().flatten()).all(|voter| Some(*voter) == node_id)
        })
    }

    pub fn is_fenced(&self, key: &PublicKey) -> bool {
        (self.storage.gate).is_fenced(key, self.peers.dialer.get_incarnation())
    }

    /// Calls `attempt` with the current leader's index until it succeeds or `deadline` passes.
    ///
    /// Returns `CallError::Rejected` only if no attempt can have had an effect.
    pub async fn call_leader<'a, T, F>(
        &'a self,
        deadline: Instant,
        attempt: impl Fn(&'a Raft, usize) -> F,
    ) -> Result<T, CallError>
    where
        F: Future<Output = Result<T, CallError>>,
    {
        let mut status = self.status.subscribe();
        let mut may_have_effect = false;
        loop {
            let Status {
                leader_index,
                term,
                gate,
                ..
            } = status.borrow_and_update().clone();
            let result = match (self.raft.get(), leader_index) {
                (None, _) => Err(CallError::Rejected(format!(
                    "the boot gate is closed: {gate}"
                ))),
                (_, None) => Err(CallError::Rejected("no leader is known".to_owned())),
                (Some(raft), Some(leader_index)) => tokio::select! {
                    biased;
                    result = attempt(raft, leader_index) => result,
                    () = status.wait_for(|status| status.term != term).map(drop) => {
                        status.mark_changed();
                        Err(CallError::Failed("the leader changed".to_owned()))
                    }
                    () = sleep_until(deadline) => Err(CallError::Failed("request_timeout passed".to_owned())),
                },
            };
            let error = match result {
                Ok(value) => return Ok(value),
                Err(error) => error,
            };
            may_have_effect |= matches!(error, CallError::Failed(_));
            let _ = timeout(LEADER_RETRY_DELAY, status.changed()).await;
            if Instant::now() >= deadline {
                return Err(if may_have_effect {
                    CallError::Failed(error.to_string())
                } else {
                    error
                });
            }
        }
    }

    pub fn update_peers(&self) {
        self.peers.update(self.storage.get_membership());
    }

    pub fn set_gate_state(&self, gate: GateState) {
        self.status.update(|status| status.gate = gate);
    }
}
