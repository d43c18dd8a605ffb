//! One simulated process, and the stand-in for its role's driver.

use std::{
    collections::BTreeMap,
    fmt::Debug,
    sync::{Arc, Mutex},
    time::Duration,
};

use borsh::BorshDeserialize;
use bytes::Bytes;
use frostproof_coordinator::{self as coordinator, Coordinator, HookedCoordinator, Input};
use frostproof_dealer::Deployment;
use frostproof_gateway as gateway;
use frostproof_protocol::{
    Name, PublicKey, Role, RoundHeader, Signed, SigningKey, get_public_key,
    wire::{RoundOutcome, SignerToCoordinator, decode_message, encode_message},
};
use frostproof_signer::{self as signer, Incoming, Keyring, Outgoing, Signer, SignerOptions, Time};
use frostproof_store::Store;
use frostproof_transport::{LinkVersion, TcpConnector};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::{
    Counters,
    acceptance::AcceptanceEvent,
    clients::ALLOWED_NAME_PATTERN,
    log::Replica,
    network::SocketIndex,
    plan::draw_delay,
    resources::Usage,
    simulation::{Simulation, to_unix_ms},
};
use crate::{
    hooks::{Chain, CoordinatorRole, HookContext},
    records::{AuditRecord, Record},
};

/// A timeout that is already due takes this long, so that a busy node lets time pass.
const MIN_TIMER_DELAY: Duration = Duration::from_micros(50);

/// About eight rounds.
const JOB_CHUNK_COST: u64 = 1 << 17;

pub(super) type NodeIndex = usize;

#[derive(Debug, borsh::BorshSerialize, BorshDeserialize)]
enum GatewayFrame {
    ToFollower(gateway::LeaderToFollower),
    ToLeader(gateway::FollowerToLeader),
}

pub(super) enum NodeEvent {
    Dial(NodeIndex),
    Connected(SocketIndex),
    Frame(SocketIndex, Bytes),
    /// The peer closed the connection.
    Closed(SocketIndex),
    /// A reset or the idle timeout.
    LinkFailed(SocketIndex),
    Timer(Duration),
    JobsFinished(Vec<coordinator::JobResult>),
    SetAuditLogAvailable(bool),
    /// With the number of the last batch that the sync covers.
    AuditLogSynced(u64),
    SignerJobFinished(Box<signer::JobResult>),
    IssuerAnswered(String, Result<frostproof_oidc::KeySet, String>),
    /// With the term that started the verification.
    Verified(u64, gateway::Verdict),
    ApplyLog,
    LoadEdition,
    Acceptance(AcceptanceEvent),
    /// A gateway learns that a later term than this one exists.
    EndTerm(u64),
}

pub(super) enum Process {
    Stopped,
    Gateway(Box<Replica>),
    Coordinator(Box<HookedCoordinator<Chain<CoordinatorRole>>>),
    Signer(Box<Signer>),
}

pub(super) struct Node {
    pub name: Name,
    pub role: Role,
    pub key: PublicKey,
    pub process: Process,
    pub boot_count: u32,
    pub links: BTreeMap<PublicKey, SocketIndex>,
    /// `Some` while the process is paused.
    pub deferred_events: Option<Vec<NodeEvent>>,
    /// Set during a pause that also stops the monotonic clock.
    pub suspended_at: Option<Duration>,
    pub clock_offset_ms: i64,
    pub usage: Usage,
    pub records: Arc<Mutex<Vec<Record>>>,
    pub gateway_metrics: gateway::Metrics,
    signer_metrics: signer::Metrics,
    /// By batch number. A crash loses them.
    unsynced_audit_records: BTreeMap<u64, Vec<signer::audit::Record>>,
    unsynced_headers: BTreeMap<u64, signer::HeaderBatch>,
    /// Of finished batches, and in no record. A crash loses them too.
    buffered_headers: Vec<Signed<RoundHeader>>,
    stored_headers: Vec<Signed<RoundHeader>>,
    signing_key: SigningKey,
    role_index: usize,
    boot_time: Duration,
    timer_time: Option<Duration>,
}

pub(super) fn create_nodes(deployment: &Deployment) -> Vec<Node> {
    let manifest = deployment.to_manifest();
    let keys = (deployment.gateway_keys.iter())
        .chain(&deployment.coordinator_keys)
        .chain(&deployment.signer_keys);
    let create_node = |signing_key: &SigningKey| {
        let key = get_public_key(signing_key);
        let peer = manifest.get_peer(&key).expect("the dealer lists each key");
        Node {
            name: peer.name.clone(),
            role: peer.role,
            key,
            process: Process::Stopped,
            boot_count: 0,
            links: BTreeMap::new(),
            deferred_events: None,
            suspended_at: None,
            clock_offset_ms: 0,
            usage: Usage::default(),
            records: Arc::default(),
            gateway_metrics: gateway::Metrics::default(),
            signer_metrics: signer::Metrics::default(),
            unsynced_audit_records: BTreeMap::new(),
            unsynced_headers: BTreeMap::new(),
            buffered_headers: Vec::new(),
            stored_headers: Vec::new(),
            signing_key: signing_key.clone(),
            role_index: peer.index,
            boot_time: Duration::ZERO,
            timer_time: None,
        }
    };
    keys.map(create_node).collect()
}

impl Node {
    pub fn is_running(&self) -> bool {
        !matches!(self.process, Process::Stopped) && self.deferred_events.is_none()
    }

    pub fn read_clock(&self, now: Duration) -> Time {
        let monotonic = now - self.boot_time;
        let unix_ms = to_unix_ms(now).saturating_add_signed(self.clock_offset_ms);
        Time { monotonic, unix_ms }
    }

    fn finish_audit_sync(&mut self, now: Time, batch_number: u64) {
        let batches = self
            .unsynced_audit_records
            .extract_if(..=batch_number, |_, _| true);
        let logged_index = self.stored_headers.len();
        for record in batches.flat_map(|(_, records)| records) {
            self.stored_headers.extend(record.event.get_headers());
            if let signer::audit::Event::Signed { statement } = record.event {
                let record = Record::Audit(AuditRecord {
                    group: statement.group,
                    statement_hash: statement.statement_hash,
                });
                self.records.lock().expect("no holder panics").push(record);
            }
        }
        let batches = self
            .unsynced_headers
            .extract_if(..=batch_number, |_, _| true);
        for (_, batch) in batches {
            let logged_headers = &self.stored_headers[logged_index..];
            let headers = batch.headers.into_iter();
            (self.buffered_headers).extend(headers.filter(|item| !logged_headers.contains(item)));
            if batch.needs_sync {
                self.stored_headers.append(&mut self.buffered_headers);
            }
        }
        if let Process::Signer(signer) = &mut self.process {
            signer.handle_audit_log_synced(now, batch_number);
        }
    }

    pub fn count_metrics(&self, counters: &mut Counters) {
        let (gateway, signer) = (&self.gateway_metrics, &self.signer_metrics);
        for (name, counter) in [
            ("gateway: redispatch", &gateway.redispatches),
            ("gateway: invalid result", &gateway.invalid_results),
            (
                "gateway: rejected submission",
                &gateway.rejected_submissions,
            ),
            (
                "signer: nonces dropped on a clock jump",
                &signer.clock_jumps,
            ),
        ] {
            counters.add(name, counter.get());
        }
        for record in self.records.lock().expect("no holder panics").iter() {
            let name = match record {
                Record::Injection(record) => format!("behavior: {}", record.behavior),
                Record::Attempt(record) => format!("attempt: {}", record.kind),
                Record::Case(record) => format!("case answer: {:?}", record.answer),
                Record::Envelope(_)
                | Record::Audit(_)
                | Record::InvalidShare(_)
                | Record::Announcement(_) => continue,
            };
            counters.add(&name, 1);
        }
    }
}

impl Simulation {
    pub fn start_node(&mut self, index: NodeIndex) {
        self.nodes[index].boot_time = self.now;
        self.print_trace(format_args!("{} started", self.nodes[index].name));
        self.nodes[index].process = match self.nodes[index].role {
            Role::Gateway => self.create_standby(index, Store::create_in_memory(), 0),
            Role::Coordinator => self.create_coordinator(index),
            Role::Signer => self.create_signer(index),
        };
        self.start_dialers(index);
    }

    pub fn stop_node(&mut self, index: NodeIndex) {
        let node = &mut self.nodes[index];
        node.process = Process::Stopped;
        node.deferred_events = None;
        node.suspended_at = None;
        node.unsynced_audit_records.clear();
        node.unsynced_headers.clear();
        node.buffered_headers.clear();
        node.timer_time = None;
        for socket in self.list_open_sockets(index) {
            self.close_socket(socket);
        }
        self.nodes[index].boot_count += 1;
    }

    pub fn resume_node(&mut self, index: NodeIndex) {
        let node = &mut self.nodes[index];
        if let Some(duration) = node.suspended_at.take().map(|time| self.now - time) {
            node.boot_time += duration;
            if self.rng.random() {
                node.clock_offset_ms -= duration.as_millis() as i64;
            }
        }
        let mut events = self.nodes[index].deferred_events.take().unwrap_or_default();
        // The expired timer races with the frames that have arrived meanwhile.
        let is_timer_first = self.rng.random::<bool>();
        events.sort_by_key(|event| matches!(event, NodeEvent::Timer(_)) != is_timer_first);
        for event in events {
            self.handle_node_event(index, event);
        }
    }

    pub fn handle_node_event(&mut self, index: NodeIndex, event: NodeEvent) {
        let node = &mut self.nodes[index];
        if let Some(events) = &mut node.deferred_events {
            return events.push(event);
        }
        let now = node.read_clock(self.now);
        let sockets = &self.network.sockets;
        match event {
            NodeEvent::Connected(socket)
            | NodeEvent::Frame(socket, _)
            | NodeEvent::Closed(socket)
                if sockets[socket].is_closed || sockets[socket].is_cut_off => {}
            NodeEvent::Dial(peer) => self.dial_peer(index, peer),
            NodeEvent::Connected(socket) => self.accept_link(socket),
            NodeEvent::Frame(socket, frame) => {
                self.charge_cpu(index, frame.len(), false);
                self.receive_frame(index, self.network.get_peer(socket), &frame);
            }
            NodeEvent::Closed(socket) | NodeEvent::LinkFailed(socket) => self.close_socket(socket),
            NodeEvent::Timer(timer_time) if node.timer_time != Some(timer_time) => return,
            NodeEvent::Timer(_) => {
                node.timer_time = None;
                match &mut node.process {
                    Process::Signer(signer) => signer.handle_timeout(now),
                    Process::Coordinator(machine) => machine.handle_timeout(now.monotonic),
                    process => {
                        process.update_replica(|replica| replica.gateway.handle_timeout(now))
                    }
                }
            }
            NodeEvent::JobsFinished(results) => {
                if let Process::Coordinator(machine) = &mut node.process {
                    machine.handle_job_results(now.monotonic, results);
                }
            }
            NodeEvent::SetAuditLogAvailable(is_available) => {
                if let Process::Signer(signer) = &mut node.process {
                    signer.set_audit_log_available(is_available);
                }
            }
            NodeEvent::SignerJobFinished(result) => {
                if let Process::Signer(signer) = &mut node.process {
                    signer.handle_job_result(now, *result);
                }
            }
            NodeEvent::IssuerAnswered(issuer, result) => {
                if let Process::Signer(signer) = &mut node.process {
                    signer.handle_issuer_keys(now, &issuer, result);
                }
            }
            NodeEvent::AuditLogSynced(batch_number) => node.finish_audit_sync(now, batch_number),
            NodeEvent::Verified(number, verdict) => node.process.update_replica(|replica| {
                if replica.term == Some(number) {
                    replica.gateway.handle_verdict(now, verdict);
                }
            }),
            NodeEvent::Acceptance(event) => self.handle_acceptance_event(index, event),
            NodeEvent::ApplyLog => self.apply_log(index),
            NodeEvent::LoadEdition => self.load_edition(index),
            NodeEvent::EndTerm(number) => self.end_term(index, number),
        }
        self.flush_outputs(index);
    }

    pub fn report_link(&mut self, index: NodeIndex, peer: PublicKey, is_connected: bool) {
        let now = self.nodes[index].read_clock(self.now);
        match (&mut self.nodes[index].process, is_connected) {
            (Process::Signer(signer), true) => signer.handle_connect(now, peer),
            (Process::Signer(signer), false) => signer.handle_disconnect(now, peer),
            (Process::Coordinator(machine), true) => {
                machine.handle_input(now.monotonic, Input::Connected(peer));
            }
            (Process::Coordinator(machine), false) => {
                machine.handle_input(now.monotonic, Input::Disconnected(peer));
            }
            (process, true) => process.update_replica(|replica| {
                replica
                    .gateway
                    .record_link_version(now, peer, LinkVersion::V4);
                replica.gateway.handle_connect(now, peer)
            }),
            (process, false) => {
                process.update_replica(|replica| replica.gateway.handle_disconnect(now, peer));
            }
        }
        self.flush_outputs(index);
    }

    /// Carries out the node's outputs, and sets its timer.
    pub fn flush_outputs(&mut self, index: NodeIndex) {
        let deadline = loop {
            match &mut self.nodes[index].process {
                Process::Stopped => return,
                Process::Signer(signer) => match signer.poll_output() {
                    Some(output) => self.perform_signer_output(index, output),
                    None => break signer.get_next_timeout(),
                },
                Process::Coordinator(machine) => {
                    if let Some(output) = machine.poll_output() {
                        self.perform_coordinator_output(index, output);
                    } else if let Some(jobs) = machine.poll_jobs(JOB_CHUNK_COST) {
                        let delay = draw_delay(&mut self.rng, self.plan.max_job_delay);
                        let event = NodeEvent::JobsFinished(coordinator::Job::run_batch(jobs));
                        self.schedule_node_event(delay, index, event);
                    } else {
                        break machine.get_next_timeout();
                    }
                }
                Process::Gateway(replica) => {
                    let term = replica.term;
                    if let Some(output) = replica.gateway.poll_output() {
                        self.perform_gateway_output(index, term, output);
                    } else if let Some(number) = term
                        && let Some(verification) = replica.gateway.poll_verification()
                    {
                        let delay = draw_delay(&mut self.rng, self.plan.max_job_delay);
                        let event = NodeEvent::Verified(number, verification.run());
                        self.schedule_node_event(delay, index, event);
                    } else {
                        break replica.gateway.get_next_timeout();
                    }
                }
            }
        };
        let node = &mut self.nodes[index];
        if let Some(deadline) = deadline
            && let time = (node.boot_time + deadline)
                .max(node.usage.busy_until.max(self.now + MIN_TIMER_DELAY))
            && node.timer_time.is_none_or(|timer_time| time < timer_time)
        {
            node.timer_time = Some(time);
            self.schedule_node_event(time - self.now, index, NodeEvent::Timer(time));
        }
    }

    fn receive_frame(&mut self, index: NodeIndex, sender: NodeIndex, frame: &[u8]) {
        let now = self.nodes[index].read_clock(self.now);
        let (peer, role) = (self.nodes[sender].key, self.nodes[sender].role);
        let mut process = std::mem::replace(&mut self.nodes[index].process, Process::Stopped);
        let route = (sender, index);
        match (&mut process, role) {
            (Process::Signer(signer), Role::Gateway) => {
                signer.handle_message(
                    now,
                    peer,
                    Incoming::Gateway(self.decode_frame(route, frame)),
                );
            }
            (Process::Signer(signer), _) => {
                signer.handle_message(
                    now,
                    peer,
                    Incoming::Coordinator(self.decode_frame(route, frame)),
                );
            }
            (Process::Coordinator(machine), Role::Gateway) => {
                let input = Input::Gateway(peer, self.decode_frame(route, frame));
                machine.handle_input(now.monotonic, input);
            }
            (Process::Coordinator(machine), _) => {
                let input = Input::Signer(peer, self.decode_frame(route, frame));
                machine.handle_input(now.monotonic, input);
            }
            (process, Role::Coordinator) => process.update_replica(|replica| {
                (replica.gateway).handle_coordinator_message(
                    now,
                    peer,
                    self.decode_frame(route, frame),
                );
            }),
            (process, Role::Gateway) => {
                process.update_replica(|replica| match self.decode_frame(route, frame) {
                    GatewayFrame::ToFollower(message) => {
                        let is_leader = self.log.leader == Some(sender);
                        (replica.gateway).handle_leader_message(peer, is_leader, message)
                    }
                    GatewayFrame::ToLeader(message) => {
                        (replica.gateway).handle_follower_message(now, peer, message)
                    }
                })
            }
            (process, _) => process.update_replica(|replica| {
                (replica.gateway).handle_signer_message(now, peer, self.decode_frame(route, frame));
            }),
        }
        self.nodes[index].process = process;
    }

    fn decode_frame<T: BorshDeserialize + Debug>(
        &self,
        route: (NodeIndex, NodeIndex),
        frame: &[u8],
    ) -> T {
        let message = decode_message(frame).expect("each frame is an encoded message");
        let (sender, receiver) = (&self.nodes[route.0].name, &self.nodes[route.1].name);
        self.print_trace(format_args!("{sender} -> {receiver} {message:?}"));
        message
    }

    fn perform_signer_output(&mut self, index: NodeIndex, output: signer::Output) {
        if let signer::Output::FetchIssuerKeys(issuer) = output {
            return self.fetch_issuer_keys(index, issuer);
        }
        if let signer::Output::RunJob(job) = output {
            let delay = draw_delay(&mut self.rng, self.plan.max_job_delay);
            return self.schedule_node_event(
                delay,
                index,
                NodeEvent::SignerJobFinished(Box::new(job.run())),
            );
        }
        if let signer::Output::AppendAuditLog {
            batch_number,
            records,
            headers,
        } = output
        {
            self.nodes[index]
                .unsynced_headers
                .insert(batch_number, headers);
            self.nodes[index]
                .unsynced_audit_records
                .insert(batch_number, records);
            let delay = self.plan.sync_delay + draw_delay(&mut self.rng, self.plan.max_job_delay);
            return self.schedule_node_event(delay, index, NodeEvent::AuditLogSynced(batch_number));
        }
        let signer::Output::Send { peer, message } = output else {
            return;
        };
        if let Outgoing::Coordinator(SignerToCoordinator::Reply {
            outcome: RoundOutcome::Decline(reason),
            ..
        }) = &message
        {
            self.counters.add(&format!("decline: {reason:?}"), 1);
        }
        let frame = match &message {
            Outgoing::Coordinator(message) => encode_message(message),
            Outgoing::Gateway(message) => encode_message(message),
        };
        self.send_frame(index, &peer, frame);
    }

    fn perform_coordinator_output(&mut self, index: NodeIndex, output: coordinator::Output) {
        match output {
            coordinator::Output::Signers(peers, message) => {
                self.send_to_peers(index, &peers, &encode_message(&message));
            }
            coordinator::Output::Gateway(peer, message) => {
                self.send_frame(index, &peer, encode_message(&message));
            }
            coordinator::Output::CloseLink(peer) => self.close_link(index, &peer),
            coordinator::Output::Event(event) => {
                self.print_trace(format_args!("{} {event:?}", self.nodes[index].name));
            }
        }
    }

    fn perform_gateway_output(
        &mut self,
        index: NodeIndex,
        term: Option<u64>,
        output: gateway::Output,
    ) {
        match output {
            gateway::Output::Propose(command) => self.propose_command(index, term, *command),
            gateway::Output::ProposeResults(_, commands) => {
                for command in commands {
                    self.propose_command(index, term, command);
                }
            }
            gateway::Output::SendToCoordinator(peer, message) => {
                self.send_frame(index, &peer, encode_message(&message));
            }
            gateway::Output::SendToSigner(peer, message) => {
                self.send_frame(index, &peer, encode_message(&message));
            }
            gateway::Output::SendToFollower(peer, message) => {
                if let gateway::LeaderToFollower::Open(_) = message {
                    self.record_occurrence("gateway: forwarding", index);
                }
                self.send_frame(
                    index,
                    &peer,
                    encode_message(&GatewayFrame::ToFollower(message)),
                );
            }
            gateway::Output::SendToLeader(peer, message) => {
                self.send_frame(
                    index,
                    &peer,
                    encode_message(&GatewayFrame::ToLeader(message)),
                );
            }
            gateway::Output::SendDocument(peers, document) => {
                if let Some(message) = document
                    .load_message(&self.log.get_reader())
                    .expect("the bundle is stored")
                {
                    self.send_to_peers(index, &peers, &encode_message(&message));
                }
            }
            gateway::Output::Disconnect(peer) => self.close_link(index, &peer),
        }
    }

    fn send_to_peers(&mut self, index: NodeIndex, peers: &[PublicKey], frame: &Bytes) {
        for peer in peers {
            self.send_frame(index, peer, frame.clone());
        }
    }

    fn create_coordinator(&mut self, index: NodeIndex) -> Process {
        let hooks = Chain::for_coordinator(self.create_hook_context(index));
        let coordinator = Coordinator::new(
            self.plan.scheduling.clone(),
            self.nodes[index].signing_key.clone(),
            self.manifest.clone(),
            &mut self.rng,
        );
        let hooks = hooks.expect("the behaviors match the role");
        Process::Coordinator(Box::new(HookedCoordinator::new(coordinator, hooks)))
    }

    fn create_signer(&mut self, index: NodeIndex) -> Process {
        let hooks = Chain::for_signer(self.create_hook_context(index));
        let node = &self.nodes[index];
        let shares = &self.deployment.shares[node.role_index];
        let operator_key = frostproof_protocol::get_public_key(&node.signing_key);
        let approvals = self.create_approvals(&operator_key);
        let keyring = Keyring::new(
            self.manifest.clone(),
            node.signing_key.clone(),
            shares,
            &approvals,
        );
        let mut options = SignerOptions {
            metrics: node.signer_metrics.clone(),
            stored_headers: node.stored_headers.clone(),
            // The resource limits model a signer with one core.
            worker_count: if self.plan.has_resource_limits { 0 } else { 2 },
            ..SignerOptions::default()
        };
        options.policy.default.name_patterns = Some(vec![ALLOWED_NAME_PATTERN.to_owned()]);
        options.policy.rate_limit = self.plan.rate_limit;
        options.limits.initial_pool_size = self.plan.initial_pool_size;
        options.limits.nonce_lifetime_seconds = self.plan.nonce_lifetime_seconds;
        Process::Signer(Box::new(Signer::new(
            keyring.expect("the dealer's shares match its manifest"),
            options,
            Box::new(StdRng::from_rng(&mut self.rng)),
            Box::new(hooks.expect("the behaviors match the role")),
        )))
    }

    fn create_hook_context(&mut self, index: NodeIndex) -> HookContext {
        let node = &self.nodes[index];
        let (records, boot_time) = (node.records.clone(), node.boot_time);
        let behaviors = self.behaviors.iter();
        let manifest = self.manifest.clone();
        HookContext {
            key: node.signing_key.clone(),
            manifest: crate::hooks::LazyManifest::new(Box::new(|| manifest)),
            behaviors: Vec::from_iter(behaviors.filter(|entry| entry.node == node.name).cloned()),
            get_time_zero: Box::new(|| Some(to_unix_ms(Duration::ZERO))),
            get_unix_ms: Box::new(move |monotonic| to_unix_ms(boot_time + monotonic)),
            rng: StdRng::from_rng(&mut self.rng),
            sink: Arc::new(move |record| {
                (records.lock().expect("no holder panics")).push(record);
            }),
            is_recording: true,
            // Only a real driver uses the connector.
            connector: Arc::new(TcpConnector),
        }
    }
}

impl Process {
    /// Does nothing unless this is a gateway.
    pub fn update_replica(&mut self, update: impl FnOnce(&mut Replica)) {
        if let Self::Gateway(replica) = self {
            update(replica);
        }
    }
}
