//! Runs the state machine: as a standby, and during each term in which this replica leads.

use std::{pin::pin, sync::Arc, time::Duration};

use frostproof_distribution::Publisher;
use frostproof_node::{Actions, EncodedMessage, LinkTable, PeerEvent, get_unix_ms};
use frostproof_protocol::{
    GatewayEntry, Manifest, PublicKey, SigningKey,
    wire::{GatewayToSigner, TrafficClass, decode_message, encode_message},
};
use frostproof_replication::{Replica, Status};
use frostproof_store::{
    ClusterView, Command, LocalRunningTime, RefusalCode, RequestResult, StoreEvent, StoreReader,
};
use frostproof_transport::{Link, LinkEvent};
use tokio::{
    sync::{
        mpsc::{Receiver, UnboundedReceiver, error::TryRecvError},
        watch,
    },
    time::{Instant, Interval, MissedTickBehavior},
};

use super::{
    announced_term::AnnouncedTerm,
    clock_queries::ClockResponder,
    documents::DocumentSender,
    gateway_links::{GatewayLinks, select_gateway_events},
    link_events::LinkEvents,
    term::{Term, receive_verdict},
    view_publisher::ViewPublisher,
    witness_links::WitnessLinks,
};
use crate::{
    FollowerReport, Gateway, Hooks, LeaderToFollower, Metrics, Output, REACHABILITY_INTERVAL,
    Reachability, Time,
};

const TICK_INTERVAL: Duration = Duration::from_secs(1);
/// A transfer proves that its link works for this long after each piece, which takes 260 ms at 0.5 Mbit/s.
const PIECE_TIMEOUT: Duration = Duration::from_secs(1);
/// The links' tasks share the driver's thread, and write between two passes.
const MAX_OUTPUTS_PER_PASS: usize = 256;

pub(super) struct DriverInputs<H> {
    pub(super) replica: Replica,
    pub(super) node_key: SigningKey,
    pub(super) reader: StoreReader,
    pub(super) manifest: watch::Receiver<Arc<Manifest>>,
    pub(super) cluster_view: watch::Sender<Arc<ClusterView>>,
    pub(super) documents: Arc<DocumentSender>,
    pub(super) local_running_time: LocalRunningTime,
    pub(super) witnesses: Arc<WitnessLinks>,
    pub(super) history: Arc<frostproof_api::HistoryRelay>,
    pub(super) audit_heads: Arc<super::audit_heads::AuditHeads>,
    pub(super) metrics: Metrics,
    pub(super) hooks: H,
    pub(super) started_at: Instant,
}

pub(super) struct LeaderDriver<H> {
    inputs: DriverInputs<H>,
    links: LinkTable,
    gateway_links: GatewayLinks,
    actions: Actions<Gateway>,
    gateway: Gateway,
    store_events: UnboundedReceiver<StoreEvent>,
    term: Option<Term>,
    announced_term: AnnouncedTerm,
    view_publisher: ViewPublisher,
    clock_responder: ClockResponder,
}

impl<H> DriverInputs<H> {
    fn get_now(&self) -> Time {
        Time {
            monotonic: self.started_at.elapsed(),
            unix_ms: get_unix_ms(),
        }
    }

    fn create_standby(&self, links: &LinkTable) -> (Gateway, UnboundedReceiver<StoreEvent>) {
        let manifest = self.manifest.borrow().clone();
        let (reader, metrics) = (self.reader.clone(), self.metrics.clone());
        let (mut gateway, store_events) = Gateway::new(
            manifest,
            &self.node_key,
            reader,
            metrics,
            self.get_now(),
            links.iter_peers(),
        );
        gateway.set_local_running_time(self.local_running_time.clone());
        for link in links.iter_peers().filter_map(|peer| links.get_link(&peer)) {
            gateway.record_link_version(
                self.get_now(),
                PublicKey(link.get_peer_key()),
                link.get_version(),
            );
        }
        (gateway, store_events)
    }
}

fn find_gateway<'a>(manifest: &'a Manifest, name: &str) -> Option<&'a GatewayEntry> {
    (manifest.get_document().gateways.iter()).find(|entry| *entry.name == *name)
}

pub(super) fn create_ticker(period: Duration) -> Interval {
    let mut ticker = tokio::time::interval(period);
    ticker.set_missed_tick_behavior(MissedTickBehavior::Delay);
    ticker
}

impl<H: Hooks<Gateway>> LeaderDriver<H> {
    pub(super) fn new(inputs: DriverInputs<H>) -> Self {
        let links = LinkTable::default();
        let (gateway, store_events) = inputs.create_standby(&links);
        Self {
            view_publisher: ViewPublisher::new(inputs.replica.clone(), inputs.cluster_view.clone()),
            actions: Actions::default(),
            inputs,
            links,
            gateway_links: GatewayLinks::default(),
            gateway,
            store_events,
            term: None,
            announced_term: AnnouncedTerm::default(),
            clock_responder: ClockResponder::default(),
        }
    }

    pub(super) async fn run(
        mut self,
        mut link_events: LinkEvents,
        mut dialed_events: Receiver<LinkEvent>,
        publisher: Arc<Publisher>,
    ) {
        let mut status = self.inputs.replica.watch_status();
        status.mark_changed();
        let [mut ticker, mut reachability_ticker] =
            [TICK_INTERVAL, REACHABILITY_INTERVAL].map(create_ticker);
        let mut timer = pin!(tokio::time::sleep_until(self.inputs.started_at));
        let mut events = Vec::new();
        let mut has_outputs = false;
        loop {
            let deadline = self.get_deadline();
            // A timer that fires early costs one empty pass, which is cheaper than a reset per event.
            if let Some(deadline) =
                deadline.filter(|deadline| timer.is_elapsed() || *deadline < timer.deadline())
            {
                timer.as_mut().reset(deadline);
            }
            let has_work =
                has_outputs || deadline.is_some_and(|deadline| deadline <= Instant::now());
            tokio::select! {
                biased;
                Ok(()) = status.changed() => {
                    let status = status.borrow_and_update().clone();
                    self.handle_status(&status);
                }
                Ok(()) = self.inputs.manifest.changed() => self.load_manifest(),
                _ = ticker.tick() => self.withdraw_announced_term(),
                _ = reachability_ticker.tick() => self.compare_reachability(),
                () = link_events.receive_events(&mut events) => {
                    for event in &events {
                        self.clock_responder.handle_link_event(event, &self.inputs.manifest.borrow());
                        self.handle_accepted_event(event);
                    }
                    (events.drain(..).filter_map(|event| publisher.filter_event(event)))
                        .for_each(|event| self.handle_link_event(event));
                }
                Some(event) = dialed_events.recv() => {
                    self.handle_dialed_event(&event);
                    for _ in 0..dialed_events.len() {
                        dialed_events.try_recv().iter().for_each(|event| self.handle_dialed_event(event));
                    }
                }
                Some(verdict) = receive_verdict(&mut self.term) => self.gateway.handle_verdict(self.inputs.get_now(), verdict),
                // A standby takes them when it wakes for another reason.
                event = self.store_events.recv(), if self.term.is_some() => self.handle_store_event(event),
                () = &mut timer, if deadline.is_some() => {}
                () = std::future::ready(()), if has_work => {}
            }
            self.drain_store_events();
            // Precedes the pass's verdicts and dispatches, so it needs no wake-up of its own.
            let stolen_keys = self.inputs.replica.list_stolen_keys();
            (self.gateway).set_stolen_keys(stolen_keys.into_iter().map(PublicKey).collect());
            let now = self.inputs.get_now();
            if self
                .gateway
                .get_next_timeout()
                .is_some_and(|time| time <= now.monotonic)
            {
                self.gateway.handle_timeout(now);
            }
            if let Some(term) = &mut self.term {
                term.run_verifications(&mut self.gateway, now);
            }
            has_outputs = self.perform_outputs();
            tokio::task::yield_now().await;
        }
    }

    fn load_manifest(&mut self) {
        let manifest = self.inputs.manifest.borrow_and_update().clone();
        self.gateway.handle_manifest(manifest);
    }

    fn get_deadline(&self) -> Option<Instant> {
        Some(self.inputs.started_at + self.gateway.get_next_timeout()?)
    }

    fn restart_standby(&mut self) {
        self.term = None;
        let (mut gateway, store_events) = self.inputs.create_standby(&self.links);
        gateway.inherit_transfer_counts(&self.gateway);
        (self.gateway, self.store_events) = (gateway, store_events);
        for key in self.gateway_links.dialed.iter_peers() {
            self.gateway.handle_connect(self.inputs.get_now(), key);
        }
    }

    /// A leader that only lost contact with the majority keeps its term, in case contact resumes.
    fn handle_status(&mut self, status: &Status) {
        (self.announced_term).set_has_leader(status.leader_index.is_some());
        if self
            .term
            .as_ref()
            .is_some_and(|term| term.number != status.term)
        {
            self.restart_standby();
        }
        if let Some(number) = status.leading_term.filter(|_| self.term.is_none()) {
            self.announced_term.record_announcement();
            self.drain_store_events();
            let now = self.inputs.get_now();
            self.gateway.start_term(now, number);
            self.term = Some(Term::new(number, self.inputs.replica.clone()));
        }
    }

    fn withdraw_announced_term(&mut self) {
        if (self.announced_term).poll_withdrawal(self.inputs.get_now().monotonic) {
            tracing::warn!(
                "this former leader has no majority; closing the links of signers and coordinators"
            );
            for peer in Vec::from_iter(self.links.iter_peers()) {
                self.links.close_link(&peer);
            }
            self.links = LinkTable::default();
            self.restart_standby();
        }
    }

    fn compare_reachability(&mut self) {
        let (now, replica) = (self.inputs.get_now(), &self.inputs.replica);
        let manifest = self.inputs.manifest.borrow().clone();
        let keys = manifest
            .get_document()
            .coordinators
            .iter()
            .map(|entry| entry.key);
        let sending_keys = Vec::from_iter(keys.filter(|key| {
            (self.links.get_link(key)).is_some_and(|link| link.has_recent_piece(PIECE_TIMEOUT))
        }));
        replica.set_signing_delay(self.gateway.get_signing_delay(&sending_keys));
        self.gateway.ping_coordinators(now);
        if self.term.is_none() {
            self.view_publisher.receive_view(now);
            for key in self.gateway.select_ping_targets(now, |signer| {
                self.view_publisher.is_offline_at_leader(&signer.name)
            }) {
                self.links
                    .send_message(&key, &EncodedMessage::new(GatewayToSigner::Ping));
            }
            self.gateway.send_relay_heartbeats(&sending_keys);
            let report = self.gateway.update_reachability(now);
            return replica.publish_follower_report(encode_message(report));
        }
        let Some(node_id) = replica.watch_status().borrow().leader_index else {
            return self.view_publisher.receive_view(now);
        };
        self.view_publisher.publish_view(now, &mut self.gateway);
        let voter_names = replica.watch_status().borrow().voter_names.clone();
        let mut reports = Vec::new();
        let (needed_names, mut requester_indexes) =
            (self.gateway.list_needed_requesters(), Vec::new());
        for (node_index, bytes) in replica.get_follower_reports() {
            let Some(entry) =
                (voter_names.get(&node_index)).and_then(|name| find_gateway(&manifest, name))
            else {
                continue;
            };
            // A follower's report is empty until it has published the first.
            let reachability: Reachability = decode_message(&bytes).unwrap_or_default();
            if needed_names.contains(&entry.name)
                && reachability.can_dispatch(manifest.get_document().serial)
            {
                requester_indexes.push(node_index);
            }
            reports.push(FollowerReport {
                node_index,
                key: entry.key,
                reachability,
            });
        }
        self.gateway.update_routes(now, &reports);
        let requester_index = requester_indexes
            .into_iter()
            .min_by_key(|index| index.wrapping_sub(node_id));
        if let Some(index) = self
            .gateway
            .select_successor(node_id, &reports)
            .or(requester_index)
            && let Some(term) = &mut self.term
        {
            // The replica drops requests that follow a transfer too soon, so they repeat while the cause lasts.
            if term.requested_successor.replace(index) != Some(index) {
                tracing::warn!(
                    index,
                    "another gateway has an edition, a requester key or a peer that this one lacks; transferring leadership"
                );
            }
            replica.request_leadership_transfer(index);
        }
    }

    fn handle_dialed_event(&mut self, event: &LinkEvent) {
        let (now, links) = (self.inputs.get_now(), &mut self.gateway_links.dialed);
        for event in select_gateway_events(links, event, &self.inputs.manifest.borrow()) {
            match event {
                PeerEvent::Connected(key) => self.gateway.handle_connect(now, key),
                PeerEvent::Disconnected(key) => self.gateway.handle_disconnect(now, key),
                PeerEvent::Frame(key, frame) => match decode_message(&frame) {
                    Ok(message) => self.gateway.handle_follower_message(now, key, message),
                    Err(error) => tracing::debug!(%key, %error, "ignoring a gateway's frame"),
                },
            }
        }
    }

    fn handle_accepted_event(&mut self, event: &LinkEvent) {
        let (manifest, links) = (&self.inputs.manifest, &mut self.gateway_links.accepted);
        let events = select_gateway_events(links, event, &manifest.borrow());
        for event in events {
            match event {
                PeerEvent::Connected(_) => {}
                PeerEvent::Disconnected(key) => self.gateway.handle_leader_disconnect(key),
                // The link's other frames are about editions and clocks.
                PeerEvent::Frame(key, frame) => {
                    let Ok(message) = decode_message(&frame) else {
                        continue;
                    };
                    let is_open = matches!(message, LeaderToFollower::Open(_));
                    let is_leader = is_open
                        && (self.inputs.replica.get_status().get_leader_name())
                            .and_then(|name| Some(find_gateway(&manifest.borrow(), name)?.key))
                            == Some(key);
                    if is_leader {
                        self.announced_term.record_announcement();
                    }
                    self.gateway.handle_leader_message(key, is_leader, message);
                }
            }
        }
    }

    fn drain_store_events(&mut self) {
        loop {
            match self.store_events.try_recv() {
                Err(TryRecvError::Empty) => return,
                result => self.handle_store_event(result.ok()),
            }
        }
    }

    /// `event` is `None` if a snapshot has replaced the state, which happens only to a follower.
    fn handle_store_event(&mut self, event: Option<StoreEvent>) {
        let Some(event) = event else {
            return self.restart_standby();
        };
        match &event {
            _ if self.term.is_none() => {}
            // Any gateway proposes a cancellation. The dispatcher counts the other refusals.
            StoreEvent::Finished { outcome, .. } => {
                if let RequestResult::Refused {
                    code: RefusalCode::Cancelled,
                    ..
                } = outcome.result
                {
                    self.inputs.metrics.refused_requests.inc();
                }
            }
            StoreEvent::Excluded(record) => {
                tracing::warn!(group = %record.group, member = %record.member, evidence_id = %record.evidence_id, "member excluded");
            }
            StoreEvent::Banned(record) => {
                tracing::warn!(coordinator = %record.coordinator, evidence_id = %record.evidence_id, "coordinator banned");
            }
            _ => {}
        }
        self.gateway
            .handle_store_event(self.inputs.get_now(), event);
    }

    fn handle_link_event(&mut self, event: LinkEvent) {
        let Some(event) = (self.inputs.witnesses.filter_event(event))
            .and_then(|event| self.inputs.audit_heads.filter_event(event))
            .and_then(|event| self.inputs.history.filter_event(event))
        else {
            return;
        };
        let now = self.inputs.get_now();
        self.links.push_event(event);
        while let Some(event) = self.links.poll_event() {
            match event {
                PeerEvent::Connected(peer) => {
                    self.inputs.metrics.accepted_links.inc();
                    // The listener may have accepted the peer under a new edition.
                    if self.inputs.manifest.has_changed().unwrap_or(false) {
                        self.load_manifest();
                    }
                    let link = self.links.get_link(&peer).expect("the link was just added");
                    self.gateway
                        .record_link_version(now, peer, link.get_version());
                    self.gateway.handle_connect(now, peer);
                }
                PeerEvent::Frame(peer, frame) => self.handle_frame(now, peer, &frame),
                PeerEvent::Disconnected(peer) => {
                    self.gateway.handle_disconnect(now, peer);
                    while self.perform_outputs() {}
                }
            }
        }
    }

    fn handle_frame(&mut self, now: Time, peer: PublicKey, frame: &[u8]) {
        self.announced_term.record_node_message(now.monotonic);
        let is_coordinator = self
            .inputs
            .manifest
            .borrow()
            .get_coordinator(&peer)
            .is_some();
        let result = match is_coordinator {
            true => decode_message(frame)
                .map(|message| self.gateway.handle_coordinator_message(now, peer, message)),
            false => decode_message(frame)
                .map(|message| self.gateway.handle_signer_message(now, peer, message)),
        };
        if let Err(error) = result {
            tracing::warn!(%peer, %error, "closing a link that sent a malformed message");
            self.links.close_link(&peer);
        }
    }

    fn poll_output(&mut self) -> Option<Output> {
        while self.actions.outputs.is_empty() {
            let output = self.gateway.poll_output()?;
            (self.inputs.hooks).intercept_output((), output, (), &mut self.actions);
        }
        self.actions.outputs.pop_front()
    }

    fn queue_commands(&mut self, class: TrafficClass, commands: &[Command]) {
        if let Some(term) = &mut self.term {
            term.queue_commands(class, commands);
        }
    }

    /// Returns whether more outputs may be waiting.
    fn perform_outputs(&mut self) -> bool {
        let mut output_count = 0;
        while output_count < MAX_OUTPUTS_PER_PASS
            && let Some(output) = self.poll_output()
        {
            output_count += 1;
            match output {
                Output::SendToCoordinator(peer, message) => self
                    .links
                    .send_message(&peer, &EncodedMessage::new(message)),
                Output::SendToSigner(peer, GatewayToSigner::Ping)
                    if self
                        .links
                        .get_link(&peer)
                        .is_some_and(Link::has_bulk_transfer) =>
                {
                    self.gateway.cancel_ping(&peer)
                }
                Output::SendToSigner(peer, message) => self
                    .links
                    .send_message(&peer, &EncodedMessage::new(message)),
                Output::SendDocument(peers, document) => {
                    for link in peers.iter().filter_map(|peer| self.links.get_link(peer)) {
                        match self.term {
                            Some(_) => self.inputs.documents.queue_document(link, document),
                            None => self.inputs.documents.queue_after_barrier(
                                self.inputs.replica.clone(),
                                link.clone(),
                                document,
                            ),
                        }
                    }
                }
                Output::SendToFollower(key, message) => {
                    (self.gateway_links.dialed).send_message(&key, &EncodedMessage::new(message))
                }
                Output::SendToLeader(key, message) => {
                    (self.gateway_links.accepted).send_message(&key, &EncodedMessage::new(message))
                }
                Output::Propose(command) => self.queue_commands(TrafficClass::Single, &[*command]),
                Output::ProposeResults(class, commands) => self.queue_commands(class, &commands),
                Output::Disconnect(peer) => {
                    self.links.close_link(&peer);
                    self.gateway_links.dialed.close_link(&peer);
                }
            }
        }
        if let Some(term) = &mut self.term {
            term.propose_queued_commands(self.inputs.reader.get_command_version());
        }
        output_count == MAX_OUTPUTS_PER_PASS
    }
}
