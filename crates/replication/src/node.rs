//! The state that a replica's tasks share, and their life cycle.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use frostproof_transport::{Connector, LinkEvent};
use futures::FutureExt;
use tokio::sync::{Mutex, mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout};

use crate::applier::{Raft, RaftApplier};
use crate::compaction::compact_log;
use crate::config::LEADER_TIMEOUT;
use crate::failover::{FailoverDriver, FailoverHandle, HandoverCause};
use crate::gate::{pass_gate, probe_periodically};
use crate::leader_report::broadcast_reports;
use crate::membership::PublicKey;
use crate::membership_change::change_membership;
use crate::peer_table::PeerTable;
use crate::proposals::{Proposal, commit_proposals};
use crate::read_barrier::{BarrierSender, serve_barriers, wait_for_barrier};
use crate::rpc::{CallError, PeerDialer, RaftNetwork, serve_requests};
use crate::status::StatusPublisher;
use crate::storage::Storage;
use crate::{Error, GateState, ReplicaConfig, Status};

const LEADER_RETRY_DELAY: Duration = Duration::from_millis(10);

pub(crate) struct Node {
    pub config: ReplicaConfig,
    pub boot_id: u128,
    pub storage: Arc<Storage>,
    pub peers: Arc<PeerTable>,
    /// The replicas that were declared lost since this start.
    pub lost_keys: parking_lot::Mutex<Vec<PublicKey>>,
    /// Weak, so that the queue closes with the last handle of the replica.
    pub proposals: mpsc::WeakSender<Proposal>,
    /// Set after the boot gate.
    pub raft: OnceLock<Raft>,
    pub status: StatusPublisher,
    /// The last report that this replica published or received.
    pub leader_report: watch::Sender<Bytes>,
    /// Held while a snapshot from the leader is downloaded and installed.
    pub snapshot_installation: Mutex<()>,
    pub failover: Arc<FailoverHandle>,
}

pub(crate) enum StopMode {
    TransferLeadership,
    Immediate,
}

pub(crate) struct NodeInputs {
    pub link_events: mpsc::Receiver<LinkEvent>,
    pub proposals: mpsc::Receiver<Proposal>,
    pub barriers: mpsc::Receiver<BarrierSender>,
    /// Closing the channel stops the node too.
    pub stop: mpsc::Receiver<StopMode>,
}

impl Node {
    pub fn new(
        config: ReplicaConfig,
        storage: Storage,
        connector: Arc<dyn Connector>,
        proposals: mpsc::WeakSender<Proposal>,
    ) -> Self {
        let peers = PeerTable::new(
            &config,
            PeerDialer::new(&config.signing_key, &config.settings, connector),
        );
        peers.update(storage.get_membership());
        Self {
            peers: Arc::new(peers),
            lost_keys: Default::default(),
            status: StatusPublisher::default(),
            failover: Arc::new(FailoverHandle::new(&config)),
            config,
            boot_id: rand::random(),
            storage: Arc::new(storage),
            proposals,
            raft: OnceLock::new(),
            leader_report: watch::Sender::default(),
            snapshot_installation: Mutex::default(),
        }
    }

    /// Runs until the node is told to stop or fails. A failure is published before the tasks end.
    pub async fn run(self: Arc<Self>, inputs: NodeInputs, failure: watch::Sender<Option<Error>>) {
        let NodeInputs {
            link_events,
            proposals,
            barriers,
            mut stop,
        } = inputs;
        let mut tasks = JoinSet::new();
        self.spawn_task(&mut tasks, |node| async move {
            Some(serve_requests(&node, link_events).await)
        });
        self.spawn_task(
            &mut tasks,
            |node| async move { Some(compact_log(&node).await) },
        );
        self.spawn_task(
            &mut tasks,
            |node| async move { node.run_raft().await.err() },
        );
        self.spawn_task(&mut tasks, |node| async move {
            commit_proposals(&node, proposals).await;
            None
        });
        self.spawn_task(&mut tasks, |node| async move {
            serve_barriers(&node, barriers).await;
            None
        });
        self.spawn_task(&mut tasks, |node| async move {
            Some(probe_periodically(&node).await)
        });
        self.spawn_task(&mut tasks, |node| async move {
            broadcast_reports(&node).await;
            None
        });

        tokio::select! {
            Some(result) = tasks.join_next() => {
                if let Some(error) = result.unwrap_or_else(|panic| Some(Error::from_fatal(panic))) {
                    tracing::error!(%error, "replication failed");
                    failure.send_replace(Some(error));
                }
            }
            mode = stop.recv() => if let Some(StopMode::TransferLeadership) = mode {
                self.transfer_leadership().await;
            },
        }
        tasks.shutdown().await;
        self.status
            .update(|status| (status.leader_index, status.leading_term) = (None, None));
        if let Some(raft) = self.raft.get() {
            let _ = raft.shutdown().await;
        }
    }

    fn spawn_task<F>(
        self: &Arc<Self>,
        tasks: &mut JoinSet<Option<Error>>,
        create_task: impl FnOnce(Arc<Self>) -> F,
    ) where
        F: Future<Output = Option<Error>> + Send + 'static,
    {
        tasks.spawn(create_task(self.clone()));
    }

    /// Passes the boot gate, then takes part in Raft until it fails.
    async fn run_raft(&self) -> Result<(), Error> {
        let (identity, node_id) = pass_gate(self).await?;
        self.failover.set_node_id(node_id);
        let raft = Raft::new(
            node_id as u64,
            Arc::new(self.config.settings.build_raft_config()?),
            RaftNetwork {
                peers: self.peers.clone(),
                storage: self.storage.clone(),
            },
            self.storage.log.clone(),
            RaftApplier {
                applier: self.storage.applier.clone(),
                identity,
            },
        );
        let raft = raft.await.map_err(Error::from_fatal)?;
        let raft = self.raft.get_or_init(|| raft);
        self.set_gate_state(GateState::WaitingForLeader);
        let open_gate = async {
            while wait_for_barrier(self).await.is_err() {
                tokio::time::sleep(LEADER_RETRY_DELAY).await;
            }
            self.set_gate_state(GateState::Open);
            change_membership(raft, &self.peers, &self.failover, &self.status).await;
            std::future::pending().await
        };
        let failover = FailoverDriver {
            handle: &self.failover,
            raft,
            peers: &self.peers,
            storage: &self.storage,
            status: &self.status,
        };
        tokio::select! {
            error = failover.run() => Err(error),
            never = open_gate => never,
        }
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

    /// If this replica leads, waits until a peer has taken over.
    async fn transfer_leadership(&self) {
        let Some(own_index) = self.peers.find_node_id(&self.peers.own_key) else {
            return;
        };
        self.failover.request_handover(HandoverCause::Shutdown);
        if self.status.borrow().leader_index != Some(own_index)
            || self.status.borrow().voter_names.len() == 1
        {
            return;
        }
        let mut status = self.status.subscribe();
        let succession =
            status.wait_for(|status| status.leader_index.is_some_and(|index| index != own_index));
        if timeout(LEADER_TIMEOUT, succession).await.is_err() {
            tracing::warn!("leadership transfer timed out");
        }
    }
}
