//! The handle of a running replica.

use std::sync::atomic::AtomicUsize;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use frostproof_transport::{
    Acceptor, Connector, Identity, TcpAcceptor, TcpConnector, spawn_listener_with_acceptor,
};
use futures::FutureExt;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{sleep, timeout};

use crate::config::LEADER_TIMEOUT;
use crate::entry_digest::EntryDigests;
use crate::error::{CallError, STOPPED_CAUSE, describe_send_error};
use crate::failover::{FailoverHandle, HandoverCause, Route};
use crate::gate::prepare_replacement;
use crate::headers::HeaderTable;
use crate::history::History;
use crate::membership::PeerList;
use crate::membership_change::{MAX_QUEUED_PREPARATIONS, PreparationCall};
use crate::node::Node;
use crate::peer_table::PeerTable;
use crate::probe::Prober;
use crate::proposal_queue::{
    Committed, LeaderScope, MAX_QUEUED_PROPOSALS, Proposal, ProposalClass, submit_proposal,
};
use crate::read_barrier::{BarrierSender, MAX_QUEUED_BARRIERS};
use crate::repair::{self, RepairError, ValueComparison};
use crate::revoked_keys::RevokedKeys;
use crate::rpc::LINK_EVENT_CAPACITY;
use crate::status::StatusReader;
use crate::storage::Storage;
use crate::tasks::{NodeInputs, run_tasks};
use crate::{
    Error, MAX_COMMAND_BYTES, Peer, PrepareError, ProposeError, ReadBarrierError, ReplicaConfig,
    StateMachine, Status,
};

/// One replica of the command log. Dropping the last clone stops it.
#[derive(Clone, Debug)]
pub struct Replica {
    /// Indexed by `ProposalClass`.
    proposals: [mpsc::Sender<Proposal>; 2],
    barriers: mpsc::Sender<BarrierSender>,
    stop: mpsc::Sender<()>,
    status: StatusReader,
    leader_report: watch::Sender<Bytes>,
    failure: watch::Receiver<Option<Error>>,
    /// Closed when the replica has stopped.
    running: watch::Receiver<()>,
    request_timeout: Duration,
    failover: Arc<FailoverHandle>,
    revoked_keys: watch::Sender<RevokedKeys>,
    configured_peers: watch::Sender<PeerList>,
    committed_peers: watch::Sender<Option<PeerList>>,
    preparations: mpsc::Sender<PreparationCall>,
    headers: Arc<HeaderTable>,
    /// The node id of the peer that has supplied the last repaired value.
    last_repair_source: Arc<AtomicUsize>,
    /// Weak, so that a stopped replica's links end.
    peers: Weak<PeerTable>,
    /// Weak, so that a stopped replica's files are closed.
    storage: Weak<Storage>,
    prober: Weak<Prober>,
}

impl Replica {
    /// Opens the log and starts listening. The boot gate runs in the background.
    ///
    /// The replica has a thread of its own, so a busy caller cannot delay its heartbeats.
    pub async fn start(
        config: ReplicaConfig,
        state_machine: impl StateMachine,
    ) -> Result<Self, Error> {
        Self::start_with_connector(config, state_machine, Arc::new(TcpConnector)).await
    }

    /// Like [`Replica::start`], but dials the peers through `connector`.
    pub async fn start_with_connector(
        config: ReplicaConfig,
        state_machine: impl StateMachine,
        connector: Arc<dyn Connector>,
    ) -> Result<Self, Error> {
        let (result_sender, result) = oneshot::channel();
        let (running_sender, mut running) = watch::channel(());
        std::thread::Builder::new()
            .name("replication".to_owned())
            .spawn(move || {
                let mut builder = tokio::runtime::Builder::new_current_thread();
                match builder.enable_all().thread_name("replication-io").build() {
                    Ok(runtime) => runtime.block_on(Self::run_over_tcp(
                        config,
                        state_machine,
                        connector,
                        result_sender,
                    )),
                    Err(error) => drop(result_sender.send(Err(error.into()))),
                }
                // The runtime is dropped, and with it the state machine, the files and the sockets.
                drop(running_sender);
            })?;
        let result = result
            .await
            .map_err(|_| Error::from_fatal("the replication thread panicked"))?;
        if result.is_err() {
            // The caller may start again at once, which needs the directory lock and the port.
            let _ = running.changed().await;
        }
        Ok(Self { running, ..result? })
    }

    async fn run_over_tcp(
        config: ReplicaConfig,
        state_machine: impl StateMachine,
        connector: Arc<dyn Connector>,
        result_sender: oneshot::Sender<Result<Self, Error>>,
    ) {
        let start = async {
            let acceptor = TcpAcceptor::bind(config.listen)
                .map_err(|error| Error::Listen(error.to_string()))?;
            Self::start_with_network(config, state_machine, connector, acceptor).await
        };
        let result = start.await;
        let running = result.as_ref().ok().map(|replica| replica.running.clone());
        drop(result_sender.send(result));
        if let Some(mut running) = running {
            let _ = running.changed().await;
        }
    }

    /// Like [`Replica::start`], but on the current runtime and over the given streams, as a network
    /// simulator needs. `config.listen` is not used.
    pub async fn start_with_network(
        config: ReplicaConfig,
        state_machine: impl StateMachine,
        connector: Arc<dyn Connector>,
        acceptor: impl Acceptor,
    ) -> Result<Self, Error> {
        config.validate()?;
        let storage = Storage::open(&config, state_machine).await?;

        let (live_sender, live_proposals) = mpsc::channel(MAX_QUEUED_PROPOSALS);
        let (backfill_sender, backfill_proposals) = mpsc::channel(MAX_QUEUED_PROPOSALS);
        let proposal_senders = [live_sender, backfill_sender];
        let (barrier_sender, barriers) = mpsc::channel(MAX_QUEUED_BARRIERS);
        let (preparation_sender, preparations) = mpsc::channel(MAX_QUEUED_PREPARATIONS);
        let (stop_sender, stop) = mpsc::channel(1);
        let (failure_sender, failure) = watch::channel(None);
        let (running_sender, running) = watch::channel(());
        let node = Arc::new(Node::new(
            config,
            storage,
            connector,
            proposal_senders.each_ref().map(mpsc::Sender::downgrade),
        ));
        let (event_sender, link_events) = mpsc::channel(LINK_EVENT_CAPACITY);
        let peers = node.peers.clone();
        let listener = spawn_listener_with_acceptor(
            Identity::new(&node.config.signing_key),
            acceptor,
            Arc::new(move |key| peers.is_authorized(key) || peers.is_header_key(key)),
            node.config.settings.build_link_options(),
            event_sender,
        )?;

        let replica = Self {
            proposals: proposal_senders,
            barriers: barrier_sender,
            stop: stop_sender,
            status: node.status.create_reader(),
            leader_report: node.leader_reports.latest.clone(),
            failure,
            running,
            request_timeout: node.config.settings.request_timeout,
            failover: node.failover.clone(),
            revoked_keys: node.peers.dialer.revoked_keys.clone(),
            configured_peers: node.peers.configured.clone(),
            committed_peers: node.peers.committed.clone(),
            preparations: preparation_sender,
            headers: node.headers.table.clone(),
            last_repair_source: Arc::default(),
            peers: Arc::downgrade(&node.peers),
            storage: Arc::downgrade(&node.storage),
            prober: Arc::downgrade(&node.prober),
        };
        tokio::spawn(async move {
            run_tasks(
                node,
                NodeInputs {
                    link_events,
                    proposals: [live_proposals, backfill_proposals],
                    preparations,
                    barriers,
                    stop,
                },
                failure_sender,
            )
            .await;
            listener.stop_and_wait().await;
            drop(running_sender);
        });
        Ok(replica)
    }

    /// Commits `command` and returns the response of the leader's state machine.
    ///
    /// `Ok` means that the command is fsynced on a majority. A follower forwards the command, and
    /// returns after it has applied the command too, unless that takes past `request_timeout`.
    ///
    /// Failures are retried for `request_timeout`, so the command may be applied more than once,
    /// and the response may come from a repetition.
    /// Concurrent proposals have no defined order.
    pub async fn propose(&self, command: Bytes) -> Result<Bytes, ProposeError> {
        (self.propose_all(vec![command]).await?.pop()).ok_or_else(|| {
            ProposeError::OutcomeUnknown("the leader returned no response".to_owned())
        })
    }

    /// Like [`Replica::propose`], for commands that share one log entry. `MAX_COMMAND_BYTES` limits
    /// their total size.
    pub async fn propose_all(&self, commands: Vec<Bytes>) -> Result<Vec<Bytes>, ProposeError> {
        let committed = self.propose_in_class(ProposalClass::Live, commands).await?;
        Ok(committed.responses)
    }

    /// Like [`Replica::propose_all`], for any class.
    pub async fn propose_in_class(
        &self,
        class: ProposalClass,
        commands: Vec<Bytes>,
    ) -> Result<Committed, ProposeError> {
        (self.propose_in_scope(class, commands, LeaderScope::AnyLeader)).await
    }

    /// Like [`Replica::propose_in_class`], for any scope.
    pub async fn propose_in_scope(
        &self,
        class: ProposalClass,
        commands: Vec<Bytes>,
        scope: LeaderScope,
    ) -> Result<Committed, ProposeError> {
        let size_bytes: usize = commands.iter().map(Bytes::len).sum();
        if size_bytes > MAX_COMMAND_BYTES {
            let cause = format!("it has {size_bytes} bytes, over the limit of {MAX_COMMAND_BYTES}");
            return Err(ProposeError::NotAccepted(cause));
        }
        match submit_proposal(
            &self.proposals[class as usize],
            commands,
            scope,
            self.request_timeout,
        )
        .await
        {
            Ok(applied) => Ok(Committed {
                is_applied: (self.storage.upgrade())
                    .and_then(|storage| storage.applier.get_applied_log_id())
                    .is_some_and(|log_id| log_id.index >= applied.index),
                responses: applied.responses,
            }),
            Err(CallError::Rejected(cause)) => Err(ProposeError::NotAccepted(cause)),
            Err(CallError::Failed(cause)) => Err(ProposeError::OutcomeUnknown(cause)),
        }
    }

    /// Returns once the local state machine holds every command committed before the call.
    pub async fn read_barrier(&self) -> Result<(), ReadBarrierError> {
        let (sender, receiver) = oneshot::channel();
        self.barriers
            .try_send(sender)
            .map_err(|error| ReadBarrierError(describe_send_error(&error)))?;
        receiver
            .await
            .unwrap_or_else(|_| Err(ReadBarrierError(STOPPED_CAUSE.to_owned())))
    }

    /// Replaces a damaged value of the [`ValueStore`](crate::ValueStore) with a peer's.
    pub async fn repair_value(&self, key: Bytes) -> Result<(), RepairError> {
        let (storage, peers) = (self.storage.upgrade().zip(self.peers.upgrade()))
            .ok_or_else(|| RepairError::Unavailable(STOPPED_CAUSE.to_owned()))?;
        repair::repair_from_peers(&storage.applier, &peers, &self.last_repair_source, key).await
    }

    /// Returns whether the [`ValueStore`](crate::ValueStore) of a connected peer has a value for `key`.
    pub async fn has_peer_value(&self, key: Bytes) -> bool {
        match self.peers.upgrade() {
            Some(peers) => repair::has_peer_value(&peers, key).await,
            None => false,
        }
    }

    /// Call it while `apply` is blocked, before a restart with `key` as `config.outdated_state_key`.
    ///
    /// A replica that takes part in Raft keeps doing so, and downloads a peer's snapshot, of which it
    /// keeps the parts. If that fails, the restart would be useless, and this returns the cause.
    pub async fn prepare_state_replacement(&self, key: Bytes) -> Result<(), String> {
        let prober = self.prober.upgrade().ok_or(STOPPED_CAUSE)?;
        prepare_replacement(&prober, key).await
    }

    /// Compares a value of the [`ValueStore`](crate::ValueStore) with those of the other voters.
    pub async fn compare_value(&self, key: Bytes) -> ValueComparison {
        match self.storage.upgrade().zip(self.peers.upgrade()) {
            Some((storage, peers)) => repair::compare_value(&storage.applier, &peers, key).await,
            None => ValueComparison::Undecided,
        }
    }

    /// Returns false only if this replica runs, and is the only member.
    pub fn has_peers(&self) -> bool {
        (self.peers.upgrade()).is_none_or(|peers| !peers.list_members().is_empty())
    }

    /// Returns the index and the commands of some entries of this replica's log from `first_index` on,
    /// committed or not. Returns none at the end of the log.
    pub async fn read_logged_commands(
        &self,
        first_index: u64,
    ) -> std::io::Result<Vec<(u64, Vec<Bytes>)>> {
        let storage =
            (self.storage.upgrade()).ok_or_else(|| std::io::Error::other(STOPPED_CAUSE))?;
        repair::read_logged_commands(&storage.log, first_index).await
    }

    /// Replaces `config.revoked_keys`. A leader with a stolen key thus cannot prevent its removal.
    pub fn set_revoked_keys(&self, keys: Vec<[u8; 32]>) {
        (self.revoked_keys).send_modify(|revoked_keys| revoked_keys.configured = keys);
    }

    /// Call it with each signed header on its receipt, and with that of each committed list. Blocks.
    ///
    /// Its stolen keys are refused at once and for good, also while the boot gate is closed, and the
    /// proof is passed to the peers. Returns the cause if `config.header_verifier` refuses it.
    pub fn offer_header(&self, signed_header: Bytes) -> Result<(), String> {
        self.headers.offer_header(signed_header)
    }

    /// Returns whether `config.revoked_keys` or a signed header lists `key`.
    pub fn is_key_stolen(&self, key: &[u8; 32]) -> bool {
        self.revoked_keys.borrow().is_known_stolen(key)
    }

    /// Returns the keys for which [`Self::is_key_stolen`] is true.
    pub fn list_stolen_keys(&self) -> Vec<[u8; 32]> {
        Vec::from_iter(self.revoked_keys.borrow().list_known_stolen())
    }

    /// Call it before the commit of a list. Succeeds once each added replica has caught up as a learner,
    /// each new address has answered, and a majority of `peers` is up.
    ///
    /// The learners leave when they stop, or a minute after the last call unless the list is committed.
    pub async fn prepare_members(&self, serial: u64, peers: Vec<Peer>) -> Result<(), PrepareError> {
        let (sender, receiver) = oneshot::channel();
        (self
            .preparations
            .try_send((PeerList { serial, peers }, sender)))
        .map_err(|error| PrepareError::Unavailable(describe_send_error(&error)))?;
        (receiver.await)
            .unwrap_or_else(|_| Err(PrepareError::Unavailable(STOPPED_CAUSE.to_owned())))
    }

    /// Passes the committed list. A leader then makes the voters exactly `peers`.
    pub fn set_peers(&self, serial: u64, peers: Vec<Peer>) {
        let list = PeerList { serial, peers };
        self.configured_peers.send_modify(|configured| {
            if serial >= configured.serial {
                configured.clone_from(&list);
            }
        });
        self.committed_peers.send_replace(Some(list));
    }

    /// Returns the committed history, and the index of its last entry that needs a witness. Returns
    /// `None` once the replica has stopped.
    pub fn get_history(&self) -> Option<(History, u64)> {
        let applier = &self.storage.upgrade()?.applier;
        Some(applier.read_history(|history| (history.clone(), applier.get_last_change_index())))
    }

    pub fn get_entry_digests(&self) -> EntryDigests {
        EntryDigests(self.storage.clone())
    }

    /// Returns once an entry after `index` that needs a witness is applied. Never returns after a stop.
    pub async fn wait_for_change(&self, index: u64) {
        let changes =
            (self.storage.upgrade()).map(|storage| storage.applier.watch_last_change_index());
        if let Some(mut changes) = changes
            && changes.wait_for(|last| *last > index).await.is_ok()
        {
            return;
        }
        std::future::pending().await
    }

    /// If this replica leads, hands over to the peer at `successor_index`.
    ///
    /// Ignored if that peer cannot lead, or if the last handover is too recent.
    pub fn request_leadership_transfer(&self, successor_index: usize) {
        self.failover
            .request_handover(HandoverCause::Requested(successor_index));
    }

    /// Counts a client's call toward the leader's placement. `client_round_trips` are those that the
    /// client has reported, by node id.
    pub fn record_call(&self, client_round_trips: &[(usize, Duration)]) {
        self.failover.record_call(client_round_trips);
    }

    /// Sets what the application's own round trips would add to a call if this replica led, without
    /// any queueing. With `None`, the leadership is not placed here.
    pub fn set_signing_delay(&self, delay: Option<Duration>) {
        self.failover.set_signing_delay(delay);
    }

    /// Returns `None` without a leader.
    pub fn get_route(&self) -> Option<Route> {
        let status = self.status.receiver.borrow();
        (self.failover).get_route(status.leader_index.or(status.successor_index)?)
    }

    /// Returns whether a replica streams a snapshot, or did a few seconds ago. Its disk then frees nothing
    /// that the snapshot holds, so commands that only rewrite the state should wait.
    pub fn is_any_snapshot_open(&self) -> bool {
        (self.storage.upgrade()).is_some_and(|storage| storage.open_snapshots.is_any_open())
    }

    /// Sends `report` to the leader with every heartbeat from now on, so keep it under 1 KiB.
    pub fn publish_follower_report(&self, report: Bytes) {
        self.failover.set_follower_report(report);
    }

    /// On the leader, returns the node index and the report of each follower that could take over.
    /// Fast followers come first.
    pub fn get_follower_reports(&self) -> Vec<(usize, Bytes)> {
        self.failover.list_follower_reports()
    }

    /// Sends `report` to the followers if this replica leads. It is not stored, and may be lost.
    pub fn publish_leader_report(&self, report: Bytes) {
        self.leader_report.send_replace(report);
    }

    /// Returns the last report received, which may be an earlier leader's, or `None` without a leader.
    pub fn get_leader_report(&self) -> Option<Bytes> {
        let has_leader = self.status.receiver.borrow().leader_index.is_some();
        Some(self.leader_report.borrow().clone()).filter(|report| has_leader && !report.is_empty())
    }

    /// Unlike [`Replica::watch_status`], it reports a replica that has just been paused as slow.
    pub fn get_status(&self) -> Status {
        self.status.get_status()
    }

    /// The channel closes when the replica stops.
    pub fn watch_status(&self) -> watch::Receiver<Status> {
        self.status.receiver.clone()
    }

    /// Returns the storage or state machine error that stopped the replica. The process should
    /// then exit. Never returns after an orderly stop.
    pub async fn wait_for_failure(&self) -> Error {
        let failure = self
            .failure
            .clone()
            .wait_for(Option::is_some)
            .await
            .ok()
            .and_then(|failure| failure.clone());
        match failure {
            Some(error) => error,
            None => std::future::pending().await,
        }
    }

    /// Makes this replica a follower for good. If it leads, it transfers, and returns once the calls
    /// that the transfer has delayed should be complete: without its vote, their commits may be slower.
    pub async fn resign(&self) {
        let mut status = self.watch_status();
        let Some((own_index, expected_wait)) = self.failover.start_resignation() else {
            return;
        };
        if status.borrow().leader_index != Some(own_index) || status.borrow().voter_names.len() == 1
        {
            return;
        }
        let has_successor =
            |status: &Status| status.leader_index.is_some_and(|index| index != own_index);
        if timeout(LEADER_TIMEOUT, status.wait_for(has_successor).map(drop))
            .await
            .is_err()
        {
            return tracing::warn!("leadership transfer timed out");
        }
        let completion = async {
            if self.read_barrier().await.is_ok() {
                sleep(expected_wait).await;
            }
        };
        let _ = timeout(LEADER_TIMEOUT, completion).await;
    }

    /// [Resigns](Replica::resign), and stops.
    ///
    /// For a replica from [`Replica::start`], the state machine is dropped and the data directory
    /// and listen address are free on return. Unfinished proposals end as `OutcomeUnknown`.
    pub async fn shutdown(&self) {
        self.resign().await;
        self.abort().await;
    }

    /// Like [`Replica::shutdown`] without the transfer: to peers it looks like a crash.
    pub async fn abort(&self) {
        // A full or closed channel means that the node is already stopping.
        let _ = self.stop.try_send(());
        let _ = self.running.clone().changed().await;
    }
}
