//! The state machine of the gateway leader.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use frostproof_protocol::{
    Manifest, PublicKey, Role,
    wire::{CoordinatorToGateway, MAX_SLOW_SIGNER_COUNT, SignerToGateway, SlowSigner},
};
use frostproof_store::{ClusterView, CoordinatorView, SlowSignerView, StoreEvent, StoreReader};

use crate::{
    Metrics, Now, Output, Verdict, Verification,
    announcements::Announcements,
    blame::Blame,
    context::Context,
    dispatch::{Answer, Dispatcher},
};

/// Lives for one term of leadership, and holds nothing that a new leader cannot rebuild.
///
/// The driver passes the initial events of a store subscription, then `handle_connect` for each
/// live link, and from then on every store event and link event in order. After any input it
/// drains `poll_output` and `poll_verification`, and it calls `handle_timeout` at
/// `get_next_timeout`. Verdicts may return late and in any order. Peers are told of a change only
/// when its store event arrives, so no message precedes the commit that it depends on.
pub struct Gateway {
    term: u64,
    context: Context,
    reader: StoreReader,
    dispatcher: Dispatcher,
    blame: Blame,
    announcements: Announcements,
    reports: BTreeMap<PublicKey, CoordinatorReport>,
}

/// What a coordinator says about its signers, for display only.
#[derive(Default)]
struct CoordinatorReport {
    ready_signer_count: u32,
    slow_signers: Vec<SlowSigner>,
}

impl Gateway {
    pub fn new(
        term: u64,
        manifest: Arc<Manifest>,
        reader: StoreReader,
        metrics: Metrics,
        now: Now,
    ) -> Self {
        let context = Context {
            manifest,
            metrics,
            now,
            outputs: VecDeque::new(),
            connected_coordinators: BTreeSet::new(),
            connected_signers: BTreeSet::new(),
            excluded_masks: HashMap::new(),
            banned_coordinators: HashSet::new(),
        };
        Self {
            term,
            context,
            dispatcher: Dispatcher::new(),
            blame: Blame::new(),
            announcements: Announcements::new(reader.clone()),
            reader,
            reports: BTreeMap::new(),
        }
    }

    pub fn handle_manifest(&mut self, manifest: Arc<Manifest>) {
        self.context.manifest = manifest;
        self.announcements.rebuild_index(&self.context);
    }

    pub fn handle_store_event(&mut self, now: Now, event: StoreEvent) {
        let context = &mut self.context;
        context.now = now;
        match event {
            StoreEvent::Accepted { request, .. } => self.dispatcher.add_request(context, request),
            StoreEvent::Finished { request_id, .. } => {
                self.dispatcher.remove_request(context, request_id, None)
            }
            StoreEvent::CaseOpened(record) => {
                self.dispatcher
                    .hold_request(context, record.case.proof.package.request_id);
                self.blame.handle_case_opened(context, record);
            }
            StoreEvent::CaseClosed(key) => {
                if let Some(request_id) = self.blame.handle_case_closed(context, key) {
                    self.dispatcher.release_hold(request_id);
                }
            }
            StoreEvent::Excluded(record) => {
                *context
                    .excluded_masks
                    .entry(record.key.descriptor_hash)
                    .or_default() |= 1 << record.key.member;
                self.blame
                    .discard_proposed_cases(context, |key| key.accused == record.key);
                self.dispatcher.handle_exclusion(context, &record.group);
                self.announcements.add_exclusion(context, record);
            }
            StoreEvent::Banned(record) => {
                context.banned_coordinators.insert(record.coordinator_key);
                self.blame.discard_proposed_cases(context, |key| {
                    key.coordinator_key == record.coordinator_key
                });
                self.dispatcher.remove_coordinator(&record.coordinator_key);
                let coordinator_key = record.coordinator_key;
                self.announcements.add_ban(context, record);
                context.connected_coordinators.remove(&coordinator_key);
                self.reports.remove(&coordinator_key);
            }
            StoreEvent::TokenAdded(_) | StoreEvent::TokenRevoked(_) => {}
        }
    }

    pub fn handle_connect(&mut self, now: Now, peer: PublicKey) {
        let context = &mut self.context;
        context.now = now;
        match context
            .manifest
            .get_peer(&peer)
            .filter(|peer| !peer.retired)
            .map(|peer| peer.role)
        {
            Some(Role::Coordinator) if !context.banned_coordinators.contains(&peer) => {
                context.connected_coordinators.insert(peer);
                self.announcements
                    .announce_to_coordinator(context, peer, self.term);
                self.blame.send_cases_to_coordinator(context, peer);
                self.dispatcher.add_coordinator(context, peer);
            }
            Some(Role::Signer) => {
                context.connected_signers.insert(peer);
                self.announcements
                    .announce_to_signer(context, peer, self.term);
                self.blame.send_cases_to_signer(context, peer);
            }
            Some(Role::Coordinator | Role::Gateway) | None => {}
        }
    }

    pub fn handle_disconnect(&mut self, now: Now, peer: PublicKey) {
        self.context.now = now;
        self.context.connected_signers.remove(&peer);
        self.context.connected_coordinators.remove(&peer);
        self.reports.remove(&peer);
        self.dispatcher.remove_coordinator(&peer);
    }

    pub fn handle_coordinator_message(
        &mut self,
        now: Now,
        sender: PublicKey,
        message: CoordinatorToGateway,
    ) {
        let context = &mut self.context;
        context.now = now;
        if !context.connected_coordinators.contains(&sender) {
            return;
        }
        self.dispatcher.record_message(context, &sender);
        match message {
            CoordinatorToGateway::Signed {
                request_id,
                signature,
                attempt_count,
                attempts,
            } => {
                let answer = Answer {
                    sender,
                    request_id,
                    signature,
                    attempt_count,
                    attempts,
                    received_at: now.monotonic,
                };
                self.dispatcher.handle_signature(context, answer);
            }
            CoordinatorToGateway::PolicyDeclined {
                request_id,
                declines,
            } => self
                .dispatcher
                .handle_declines(context, sender, request_id, &declines),
            CoordinatorToGateway::Unable { request_id }
            | CoordinatorToGateway::Blocked { request_id, .. } => {
                self.dispatcher.handle_failure(context, sender, request_id)
            }
            CoordinatorToGateway::Transcript(transcript) => {
                self.blame.submit_transcript(context, sender, *transcript)
            }
            CoordinatorToGateway::Retained { .. } => {}
            CoordinatorToGateway::Heartbeat { ready_signer_count }
            | CoordinatorToGateway::Status {
                ready_signer_count, ..
            } => self.reports.entry(sender).or_default().ready_signer_count = ready_signer_count,
            CoordinatorToGateway::SlowSigners(mut slow_signers) => {
                slow_signers.truncate(MAX_SLOW_SIGNER_COUNT);
                self.reports.entry(sender).or_default().slow_signers = slow_signers;
            }
        }
    }

    pub fn handle_signer_message(&mut self, now: Now, sender: PublicKey, message: SignerToGateway) {
        let context = &mut self.context;
        context.now = now;
        if !context.connected_signers.contains(&sender) {
            return;
        }
        match message {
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
                if self.reader.get_command_version() >= 2 {
                    self.blame.submit_exclusion(context, sender, bundle)
                }
            }
            SignerToGateway::Transcript(transcript) => {
                self.blame.submit_transcript(context, sender, *transcript)
            }
        }
    }

    pub fn handle_timeout(&mut self, now: Now) {
        self.context.now = now;
        self.dispatcher.handle_timeout(&mut self.context);
        self.blame.handle_timeout(&mut self.context);
    }

    /// Returns a monotonic time, which may be in the past.
    pub fn get_next_timeout(&self) -> Option<Duration> {
        let dispatch_timeout = self.dispatcher.get_next_timeout(self.context.now.monotonic);
        [dispatch_timeout, self.blame.get_next_timeout()]
            .into_iter()
            .flatten()
            .min()
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        if self.context.outputs.is_empty() {
            self.dispatcher.dispatch_requests(&mut self.context);
        }
        self.context.outputs.pop_front()
    }

    pub fn poll_verification(&mut self) -> Option<Verification> {
        self.dispatcher.poll_verification()
    }

    /// `verdict` must come from a verification of this instance, and not of an earlier term's.
    pub fn handle_verdict(&mut self, now: Now, verdict: Verdict) {
        self.context.now = now;
        self.dispatcher.handle_verdict(&mut self.context, verdict);
    }

    /// Returns whether requests are pending while no coordinator responds.
    pub fn is_isolated(&self, now: Now) -> bool {
        self.dispatcher.is_isolated(now.monotonic)
    }

    pub fn create_cluster_view(&self) -> ClusterView {
        let Context {
            manifest,
            connected_coordinators,
            connected_signers,
            banned_coordinators,
            ..
        } = &self.context;
        let mut view = ClusterView {
            connected_signer_count: connected_signers.len() as u32,
            ..ClusterView::default()
        };
        for entry in manifest
            .get_document()
            .coordinators
            .iter()
            .filter(|entry| !entry.retired)
        {
            let report = self.reports.get(&entry.key);
            let (outstanding_request_count, latency) =
                self.dispatcher.get_coordinator_load(&entry.key);
            view.coordinators.push(CoordinatorView {
                name: entry.name.clone(),
                is_connected: connected_coordinators.contains(&entry.key),
                is_banned: banned_coordinators.contains(&entry.key),
                ready_signer_count: report.map_or(0, |report| report.ready_signer_count),
                outstanding_request_count: outstanding_request_count as u32,
                latency_ms: latency.as_millis() as u32,
            });
            view.slow_signers.extend(
                report
                    .iter()
                    .flat_map(|report| &report.slow_signers)
                    .filter_map(|slow| {
                        Some(SlowSignerView {
                            name: manifest.get_signer(&slow.operator_key)?.name.clone(),
                            reported_by: entry.name.clone(),
                            round_trip_ms: slow.round_trip_ms,
                            failure_count: slow.failure_count,
                        })
                    }),
            );
        }
        view
    }
}
