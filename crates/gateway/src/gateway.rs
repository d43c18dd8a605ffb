//! The state machine of a gateway.

use std::{
    collections::{BTreeSet, HashMap, HashSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use frostproof_protocol::{
    Hash, Manifest, MemberMask, Name, PublicKey, Role, SignerEntry, SigningKey,
    wire::{
        CoordinatorToGateway, DeclineReason, GatewayToCoordinator, SignedRequest, SignerToGateway,
    },
};
use frostproof_store::{ClusterView, LocalRunningTime, StoreEvent, StoreReader};
use frostproof_transport::LinkVersion;
use tokio::sync::mpsc::UnboundedReceiver;

use crate::{
    FollowerReport, FollowerToLeader, Metrics, Output, Reachability, StalledGroup, Time, Verdict,
    Verification,
    announcements::Announcements,
    blame::Blame,
    context::Context,
    dispatch::{DeclineAnswer, Dispatcher},
    forwarding::{Relay, Routes},
    handover::Handover,
    reports::Reports,
    stall_hints::StallHints,
    timekeeper::Timekeeper,
    verification::{Check, CheckResult},
};

/// How long work waits for a peer that only a follower without forwarding reaches. The longer time
/// lets each leader refuse the requests whose deadline has passed.
const ISOLATION_TIMEOUT: Duration = Duration::from_secs(1);
const STALL_TIMEOUT: Duration = Duration::from_secs(10);
const NONCE_SEED_TAG: &[u8] = b"frostproof/v1/nonce-seed\0";

/// Starts as a follower's standby, which tracks the store, the links and the coordinators'
/// heartbeats and has no outputs but forwarded ones. So `start_term` takes no time however much is pending. It leads
/// for one term, after which the driver replaces it.
///
/// The driver passes every store event and link event in order. After any input it
/// drains `poll_output` and `poll_verification`, and it calls `handle_timeout` at
/// `get_next_timeout`. Verdicts may return late and in any order. Peers are told of a change only
/// when its store event arrives, so no message precedes the commit that it depends on.
pub struct Gateway {
    pub(crate) term: Option<u64>,
    /// Whether requests were pending while no coordinator had signers, at the last `update_routes`.
    pub(crate) is_isolated: bool,
    pub(crate) handover: Handover,
    pub(crate) routes: Routes,
    pub(crate) relay: Relay,
    pub(crate) context: Context,
    pub(crate) dispatcher: Dispatcher,
    blame: Blame,
    announcements: Announcements,
    reports: Reports,
    stall_hints: StallHints,
    timekeeper: Timekeeper,
}

impl Gateway {
    /// Takes over the store's subscription, and returns its further events. `peers` have live links.
    pub fn new(
        manifest: Arc<Manifest>,
        node_key: &SigningKey,
        reader: StoreReader,
        metrics: Metrics,
        now: Time,
        peers: impl Iterator<Item = PublicKey>,
    ) -> (Self, UnboundedReceiver<StoreEvent>) {
        let subscription = reader.subscribe();
        let context = Context {
            node_key: node_key.clone(),
            nonce_seed: Hash::digest(&[NONCE_SEED_TAG, node_key.as_bytes()].concat()),
            manifest,
            metrics,
            reader,
            now,
            outputs: VecDeque::new(),
            connected_coordinators: BTreeSet::new(),
            connected_signers: BTreeSet::new(),
            ping_times: HashMap::new(),
            omissions: Default::default(),
            suspects: Default::default(),
            job_tokens: Default::default(),
            excluded_masks: HashMap::new(),
            banned_coordinators: HashSet::new(),
            stolen_keys: BTreeSet::new(),
        };
        let mut gateway = Self {
            term: None,
            is_isolated: false,
            handover: Handover::default(),
            routes: Routes::default(),
            relay: Relay::default(),
            context,
            dispatcher: Dispatcher::default(),
            blame: Blame::new(),
            announcements: Announcements::default(),
            reports: Reports::default(),
            stall_hints: StallHints::default(),
            timekeeper: Timekeeper::default(),
        };
        for event in subscription.initial_events {
            gateway.handle_store_event(now, event);
        }
        peers.for_each(|peer| gateway.handle_connect(now, peer));
        (gateway, subscription.events)
    }

    /// If the running time has not started, this gateway starts it from `local` when it leads.
    pub fn set_local_running_time(&mut self, local: LocalRunningTime) {
        self.timekeeper.set_local_running_time(local);
    }

    pub fn start_term(&mut self, now: Time, term: u64) {
        assert!(
            self.term.replace(term).is_none(),
            "a gateway state machine leads once"
        );
        self.context.now = now;
        self.context.outputs.clear();
        self.relay = Relay::default();
        for key in self.context.connected_coordinators.clone() {
            self.announce_to_coordinator(key);
        }
        self.announcements.start_term(&self.context);
        self.dispatcher.start_term(&self.context);
        self.timekeeper.start_term(now.monotonic);
    }

    /// The driver calls this after each commit of an edition, even one that equals the loaded manifest.
    pub fn handle_manifest(&mut self, manifest: Arc<Manifest>) {
        self.context.manifest = manifest;
        self.announcements.rebuild_index(&self.context);
        self.dispatcher.handle_manifest(&mut self.context);
    }

    /// `keys` are those that the replica knows as stolen, also from an edition that is not committed.
    pub fn set_stolen_keys(&mut self, keys: BTreeSet<PublicKey>) {
        if self.context.stolen_keys != keys {
            self.context.stolen_keys = keys;
            self.dispatcher.handle_stolen_keys(&mut self.context);
        }
    }

    /// Call it after `new`, with the state machine that this one replaces.
    pub fn inherit_transfer_counts(&mut self, previous: &Self) {
        (self.dispatcher).inherit_transfer_counts(&previous.dispatcher);
        (self.dispatcher).inherit_shared_requests(&previous.dispatcher);
    }

    pub fn handle_store_event(&mut self, now: Time, event: StoreEvent) {
        let context = &mut self.context;
        context.now = now;
        match event {
            StoreEvent::Accepted {
                sequence, request, ..
            } => {
                if self.term.is_some() {
                    context.send_job_token(&request.header);
                }
                self.dispatcher.add_request(context, sequence, request)
            }
            StoreEvent::JobSaved(job) => context.job_tokens.save_job(job.record),
            StoreEvent::JobExpired(key) => context.job_tokens.remove_job(&key),
            StoreEvent::Finished { request_id, .. } => {
                self.dispatcher.handle_finished(context, request_id)
            }
            StoreEvent::CaseOpened(record) => {
                self.dispatcher
                    .hold_request(context, record.case.proof.package.request_id);
                self.blame.handle_case_opened(context, record);
            }
            StoreEvent::AnswersSaved(key, _) => self.blame.load_answers(context, key),
            StoreEvent::CaseClosed(key) => {
                if let Some(request_id) = self.blame.handle_case_closed(context, key) {
                    self.dispatcher.release_hold(context, request_id);
                }
            }
            StoreEvent::Excluded(record) => {
                context
                    .excluded_masks
                    .entry(record.key.descriptor_hash)
                    .or_default()
                    .insert(record.key.member);
                for request_id in self.blame.handle_exclusion(context, record.key) {
                    self.dispatcher.release_hold(context, request_id);
                }
                self.dispatcher.handle_exclusion(context, &record.group);
                self.announcements.add_exclusion(context, record);
            }
            StoreEvent::Banned(record) => {
                context.banned_coordinators.insert(record.coordinator_key);
                for request_id in self.blame.handle_ban(context, record.coordinator_key) {
                    self.dispatcher.release_hold(context, request_id);
                }
                self.dispatcher
                    .remove_coordinator(context, &record.coordinator_key);
                let coordinator_key = record.coordinator_key;
                self.announcements.add_ban(context, record);
                context.connected_coordinators.remove(&coordinator_key);
                self.reports.remove_coordinator(&coordinator_key);
            }
            StoreEvent::Ticked {
                running_ms,
                leader_unix_ms,
            } => {
                self.timekeeper
                    .handle_tick(context, running_ms, leader_unix_ms);
                self.dispatcher.handle_tick(context, running_ms);
            }
            StoreEvent::TokenAdded(_)
            | StoreEvent::TokenRevoked(_)
            | StoreEvent::TokenStarted(..)
            | StoreEvent::RetentionSet(_) => {}
        }
    }

    /// Precedes the link's `handle_connect`, and follows `new` for each of its `peers`.
    pub fn record_link_version(&mut self, now: Time, peer: PublicKey, version: LinkVersion) {
        self.blame
            .bystanders
            .record_link(now.monotonic, peer, version);
    }

    /// For the start of a peer's link or route.
    pub(crate) fn attach_peer(&mut self, peer: PublicKey) {
        let context = &mut self.context;
        match context
            .manifest
            .get_peer(&peer)
            .filter(|peer| !peer.retired)
            .map(|peer| peer.role)
        {
            Some(Role::Coordinator) if !context.banned_coordinators.contains(&peer) => {
                context.connected_coordinators.insert(peer);
                self.dispatcher.add_coordinator(context, peer);
                self.announce_to_coordinator(peer);
            }
            Some(Role::Signer) => {
                context.connected_signers.insert(peer);
                if let Some(term) = self.term {
                    (context.outputs).extend(self.announcements.announce_to_signer(peer, term));
                    self.blame.send_cases_to_signer(context, peer);
                }
            }
            Some(Role::Coordinator | Role::Gateway) | None => {}
        }
    }

    fn announce_to_coordinator(&mut self, key: PublicKey) {
        if let Some(term) = self.term {
            self.announcements
                .announce_to_coordinator(&mut self.context, key, term);
            self.blame.send_cases_to_coordinator(&mut self.context, key);
        }
    }

    pub(crate) fn detach_peer(&mut self, peer: PublicKey) {
        self.context.connected_signers.remove(&peer);
        self.context.ping_times.remove(&peer);
        self.context.connected_coordinators.remove(&peer);
        self.reports.remove_coordinator(&peer);
        self.dispatcher.remove_coordinator(&self.context, &peer);
        self.handover.remove_link(&peer);
        if self.term.is_none() {
            self.blame.bystanders.remove_peer(&peer);
        }
    }

    pub fn handle_coordinator_message(
        &mut self,
        now: Time,
        sender: PublicKey,
        message: CoordinatorToGateway,
    ) {
        (self.relay).forward_message(&sender, |id| {
            FollowerToLeader::FromCoordinator(id, message.clone())
        });
        if !self.routes.contains(&sender) {
            self.process_coordinator_message(now, sender, message);
        }
    }

    pub(crate) fn process_coordinator_message(
        &mut self,
        now: Time,
        sender: PublicKey,
        message: CoordinatorToGateway,
    ) {
        let context = &mut self.context;
        context.now = now;
        let Some(index) = self.dispatcher.record_message(context, &sender) else {
            return;
        };
        self.reports.record_message(context, sender, &message);
        match message {
            CoordinatorToGateway::Status {
                ready_signer_count,
                credit,
            } => {
                self.dispatcher
                    .handle_heartbeat(context, index, ready_signer_count, credit);
            }
            CoordinatorToGateway::Pong {
                sent_at_us,
                signing_time_us,
            } => {
                let signing_time = Duration::from_micros(signing_time_us.into());
                (self.dispatcher).handle_pong(context, index, sent_at_us, signing_time);
            }
            CoordinatorToGateway::SharedRequest(id) => self.dispatcher.mark_shared(id),
            _ if self.term.is_none() => {}
            CoordinatorToGateway::SignedBatch(results) => {
                self.dispatcher.handle_signatures(context, index, results)
            }
            CoordinatorToGateway::Signed {
                request_id,
                signature,
                attempt_count,
                attempts,
            } => {
                let result = SignedRequest {
                    request_id,
                    signature,
                    attempt_count,
                    attempts,
                };
                self.dispatcher.handle_signatures(context, index, [result]);
            }
            CoordinatorToGateway::PolicyDeclined {
                request_id,
                declines,
            } => self
                .dispatcher
                .handle_declines(context, index, request_id, &declines),
            CoordinatorToGateway::DeclineStatus {
                operator_key,
                status,
            } => {
                (self.dispatcher).handle_relayed_status(context, index, &operator_key, &status);
            }
            CoordinatorToGateway::Unable { request_id } => self.dispatcher.handle_blocked(
                context,
                index,
                request_id,
                MemberMask::EMPTY,
                !MemberMask::EMPTY,
            ),
            CoordinatorToGateway::Blocked {
                request_id,
                offline_mask,
                declined_mask,
                decline_reasons,
                ..
            } => {
                if decline_reasons
                    .iter()
                    .any(|entry| entry.1 == DeclineReason::Unauthorized)
                {
                    (self.dispatcher).record_unauthorized_decline(request_id);
                }
                self.dispatcher.handle_blocked(
                    context,
                    index,
                    request_id,
                    offline_mask,
                    declined_mask,
                );
            }
            CoordinatorToGateway::Transcript(transcript) => {
                self.blame.submit_transcript(context, sender, *transcript)
            }
            CoordinatorToGateway::Retained { request_ids } => {
                self.dispatcher.handle_retained(context, index, request_ids)
            }
            CoordinatorToGateway::SignerStalled(signer) => {
                self.stall_hints.relay_hint(context, sender, signer)
            }
            CoordinatorToGateway::CountsAttempts => self.dispatcher.record_permit_support(index),
            CoordinatorToGateway::AttemptReport(report) => {
                (self.dispatcher).handle_attempt_report(context, index, report)
            }
            CoordinatorToGateway::ThirdAttempt {
                request_id,
                member_mask,
            } => (self.dispatcher).handle_third_attempt(context, index, request_id, member_mask),
            CoordinatorToGateway::SlowSigners(_) => {}
        }
    }

    pub fn handle_signer_message(
        &mut self,
        now: Time,
        sender: PublicKey,
        message: SignerToGateway,
    ) {
        (self.relay).forward_message(&sender, |id| {
            FollowerToLeader::FromSigner(id, message.clone())
        });
        if !self.routes.contains(&sender) {
            self.process_signer_message(now, sender, message);
        }
    }

    pub(crate) fn process_signer_message(
        &mut self,
        now: Time,
        sender: PublicKey,
        message: SignerToGateway,
    ) {
        let context = &mut self.context;
        context.now = now;
        context.ping_times.remove(&sender);
        match message {
            SignerToGateway::Pong => self.handover.record_pong(now.monotonic, &sender),
            _ if self.term.is_none() || !context.connected_signers.contains(&sender) => {}
            SignerToGateway::FetchEvidence { evidence_ids } => {
                self.announcements
                    .handle_fetch(context, sender, &evidence_ids)
            }
            SignerToGateway::Headers(headers) => {
                self.blame.submit_headers(context, sender, headers)
            }
            SignerToGateway::CaseAnswer { case_id, answer } => {
                self.blame.handle_answer(context, sender, case_id, answer)
            }
            SignerToGateway::Equivocation(proof) => {
                self.blame.submit_equivocation(context, sender, proof)
            }
            SignerToGateway::Exclusion(bundle) => {
                self.blame.submit_exclusion(context, sender, bundle)
            }
            SignerToGateway::Transcript(transcript) => {
                self.blame.submit_transcript(context, sender, *transcript)
            }
            SignerToGateway::DeclineStatus {
                query,
                sent_at_us,
                decline,
            } => {
                let answer = DeclineAnswer {
                    decline,
                    query_sent_at: Duration::from_micros(sent_at_us),
                };
                (self.dispatcher).handle_decline_answer(context, &sender, &query, &answer)
            }
            SignerToGateway::FetchJobToken {
                descriptor_hash,
                job_key,
            } => context.answer_token_fetch(sender, &descriptor_hash, &job_key),
            SignerToGateway::SlowDenial(id) => {
                self.dispatcher.handle_slow_denial(context, &sender, id);
            }
        }
    }

    /// The driver calls this in place of sending a `Ping` if a missing `Pong` would prove nothing:
    /// a bulk transfer on a slow link delays both by any time.
    pub fn cancel_ping(&mut self, signer: &PublicKey) {
        self.context.ping_times.remove(signer);
        (self.relay).forward_message(signer, |id| {
            FollowerToLeader::FromSigner(id, SignerToGateway::Pong)
        });
    }

    pub fn handle_timeout(&mut self, now: Time) {
        let Some(term) = self.term else { return };
        self.context.now = now;
        self.dispatcher.handle_timeout(&mut self.context);
        self.blame.handle_timeout(&mut self.context);
        self.timekeeper.handle_timeout(&mut self.context);
        self.announcements.handle_timeout(&mut self.context, term);
    }

    /// Returns a monotonic time, which may be in the past.
    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.term?;
        [
            self.dispatcher.get_next_timeout(),
            self.timekeeper.get_next_timeout(),
            self.blame.get_next_timeout(),
            self.announcements.get_next_timeout(),
        ]
        .into_iter()
        .flatten()
        .min()
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        if let Some(output) = self
            .routes
            .poll_output()
            .or_else(|| self.relay.poll_output())
        {
            return Some(output);
        }
        let Some(term) = self.term else {
            self.context.outputs.clear();
            return None;
        };
        if self.context.outputs.is_empty() {
            self.dispatcher.dispatch_requests(&mut self.context);
        }
        (self.announcements).announce_before(&mut self.context.outputs, term);
        (self.context.outputs.pop_front()).map(|output| self.routes.route_output(output))
    }

    pub fn poll_verification(&mut self) -> Option<Verification> {
        let check = (self.dispatcher.poll_check().map(Check::Signature))
            .or_else(|| Some(Check::Shares(Box::new(self.blame.poll_judgement()?))))
            .or_else(|| self.blame.poll_exclusion_check().map(Check::Exclusion));
        check.map(Verification)
    }

    /// `verdict` must come from a verification of this instance, and not of an earlier term's.
    pub fn handle_verdict(&mut self, now: Time, verdict: Verdict) {
        self.context.now = now;
        match verdict.0 {
            CheckResult::Signature(verdict) => {
                self.dispatcher.handle_verdict(&mut self.context, verdict)
            }
            CheckResult::Shares(verdict) => {
                // A large case may wait for its turn, so the hold starts before its commit (P4).
                if let Some(request_id) = self.blame.handle_verdict(&mut self.context, *verdict) {
                    self.dispatcher.hold_request(&self.context, request_id);
                }
            }
            CheckResult::Exclusion(verdict) => self
                .blame
                .handle_exclusion_verdict(&mut self.context, verdict),
        }
    }

    pub fn list_stalled_groups(&self) -> impl Iterator<Item = StalledGroup> {
        self.dispatcher.list_stalled_groups()
    }

    /// Sends the pings that measure the distance to each coordinator. The driver of every gateway calls
    /// this each [`REACHABILITY_INTERVAL`](crate::REACHABILITY_INTERVAL).
    pub fn ping_coordinators(&mut self, now: Time) {
        let sent_at_us = now.monotonic.as_micros() as u64;
        for key in self.dispatcher.take_pings(now.monotonic) {
            let ping = Output::SendToCoordinator(key, GatewayToCoordinator::Ping { sent_at_us });
            let output = self.routes.route_output(ping);
            self.routes.push_output(output);
        }
    }

    /// Returns the time from a dispatch to its result without queueing, if this gateway leads, or
    /// `None` if it should not lead. `sending_keys` are the coordinators from which it is receiving a
    /// large message on a direct link.
    ///
    /// While the leader receives such a message, its delay counts as zero. The pongs queue behind that
    /// message, and the leadership transfer that they would cause restarts it.
    pub fn get_signing_delay(&self, sending_keys: &[PublicKey]) -> Option<Duration> {
        let is_receiving =
            self.term.is_some() && (!sending_keys.is_empty() || self.routes.is_any_sending());
        (self.dispatcher.get_signing_delay())
            .filter(|_| self.context.has_current_edition())
            .map(|delay| if is_receiving { Duration::ZERO } else { delay })
    }

    /// Returns the signers to which a follower's driver must send a `Ping`. It calls this every
    /// [`REACHABILITY_INTERVAL`](crate::REACHABILITY_INTERVAL).
    pub fn select_ping_targets(
        &mut self,
        now: Time,
        is_offline_at_leader: impl Fn(&SignerEntry) -> bool,
    ) -> Vec<PublicKey> {
        self.context.now = now;
        self.handover
            .select_ping_targets(&self.context, is_offline_at_leader)
    }

    /// A follower's driver reports this to the leader.
    pub fn update_reachability(&mut self, now: Time) -> &Reachability {
        self.context.now = now;
        let coordinators =
            (self.dispatcher).list_reachable_coordinators(now.monotonic, Duration::ZERO);
        (self.handover).set_own_reachability(&self.context, coordinators)
    }

    /// Returns the node index of a follower that should lead instead. The leader's driver calls it
    /// after each `update_routes`.
    pub fn select_successor(
        &mut self,
        own_index: usize,
        reports: &[FollowerReport],
    ) -> Option<usize> {
        let (context, handover) = (&self.context, &mut self.handover);
        let get_stall_timeout = || match self.is_isolated {
            true => Some(ISOLATION_TIMEOUT),
            false => (self.dispatcher.list_stalled_groups().next().is_some()
                || self.blame.has_overdue_case(&context.manifest))
            .then_some(STALL_TIMEOUT),
        };
        let unlinked = (reports.iter()).filter(|report| !self.routes.has_follower(&report.key));
        (handover.select_later_edition(context, reports)).or_else(|| {
            handover.select_further_peers(context, own_index, unlinked, get_stall_timeout)
        })
    }

    /// Returns the gateways that should lead, since they can authorize pending requests of a
    /// replaced key and this one cannot.
    pub fn list_needed_requesters(&self) -> BTreeSet<Name> {
        self.dispatcher.list_needed_requesters(&self.context)
    }

    /// Returns false for the signers that the cluster view lists as offline.
    pub fn is_signer_reachable(&self, key: &PublicKey) -> bool {
        self.context.is_signer_reachable(key)
    }

    pub fn get_link_count(&self) -> usize {
        self.context.connected_signers.len() + self.context.connected_coordinators.len()
    }

    pub fn create_cluster_view(&mut self, now: Time) -> ClusterView {
        self.context.now = now;
        self.reports.create_view(&self.context, &self.dispatcher)
    }
}
