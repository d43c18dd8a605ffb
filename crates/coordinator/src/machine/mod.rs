//! The coordinator's state machine. It has no sockets and reads no clock.
//!
//! Each part owns its state and its timers. This module only passes events between them: from the
//! leader to `scheduler`, from the signers to `replies`, and from failed rounds to `checks`.

mod checks;
mod declines;
mod expired_rounds;
mod leader;
mod permits;
mod replies;
mod scheduler;

use std::{collections::VecDeque, sync::Arc, time::Duration};

use frostproof_flow::Cost;
use frostproof_frost::MessageSigner;
use frostproof_protocol::{
    BootId, Manifest, PublicKey, Role, SigningKey, get_public_key, wire::TrafficClass,
};
use rand::{Rng, RngExt, SeedableRng, rngs::StdRng, seq::SliceRandom};

use crate::{
    Input, Job, JobResult, Metrics, Output, SchedulingConfig,
    attempts::Attempts,
    blame::{CheckQueue, Holds, OpenCases, Permits, Transcripts},
    covering::Covering,
    gateway_watch::GatewayWatch,
    gateways::Gateways,
    groups::Groups,
    job::Outcome,
    omissions::Omissions,
    packages::Packages,
    requests::Requests,
    retry_batch::RetryBatch,
    retry_budget::RetryBudget,
    signers::{MAX_MEASURED_TIMEOUT, Signers},
    warm_up::WarmUp,
};

struct Identity {
    key: SigningKey,
    header_signer: Arc<MessageSigner>,
    public_key: PublicKey,
    boot_id: BootId,
    is_banned: bool,
}

/// The driver's contract: `now` never decreases. After any `handle_*` call, run every job from
/// [`Self::poll_jobs`], deliver every output from [`Self::poll_output`] in order, and call
/// [`Self::handle_timeout`] at [`Self::get_next_timeout`]. Jobs may finish in any order.
pub struct Coordinator {
    identity: Identity,
    manifest: Arc<Manifest>,
    metrics: Metrics,
    rng: StdRng,

    warm_up: WarmUp,
    stop_deadline: Option<Duration>,
    gateways: Gateways,
    gateway_watch: GatewayWatch,
    signers: Signers,
    groups: Groups,
    requests: Requests,
    attempts: Attempts,
    covering: Covering,
    /// By class, like `jobs` and `preparing_costs`.
    retry_budgets: [RetryBudget; 3],
    retry_batch: RetryBatch,
    checks: CheckQueue,
    transcripts: Transcripts,
    holds: Holds,
    open_cases: OpenCases,
    permits: Permits,
    omissions: Omissions,

    jobs: [VecDeque<Job>; 3],
    preparing_costs: [Cost; 3],
    packages: Packages,
    outputs: VecDeque<Output>,
}

impl Coordinator {
    /// `config` must pass [`SchedulingConfig::validate`]. The boot id is drawn from `rng`.
    pub fn new(
        config: SchedulingConfig,
        key: SigningKey,
        manifest: Arc<Manifest>,
        rng: &mut impl Rng,
    ) -> Self {
        let mut coordinator = Self {
            identity: Identity {
                public_key: get_public_key(&key),
                header_signer: Arc::new(MessageSigner::new(key.as_bytes())),
                key,
                boot_id: BootId(rng.random()),
                is_banned: false,
            },
            manifest: manifest.clone(),
            metrics: Metrics::default(),
            rng: StdRng::from_rng(rng),
            gateways: Gateways::new(config.get_credit()),
            warm_up: WarmUp::default(),
            stop_deadline: None,
            gateway_watch: GatewayWatch::default(),
            groups: Groups::default(),
            requests: Requests::new(config.get_credit()),
            attempts: Attempts::default(),
            covering: Covering::new(&config),
            retry_budgets: Default::default(),
            retry_batch: RetryBatch::default(),
            signers: Signers::new(config, StdRng::from_rng(rng)),
            checks: CheckQueue::default(),
            transcripts: Transcripts::default(),
            holds: Holds::default(),
            open_cases: OpenCases::default(),
            permits: Permits::default(),
            omissions: Omissions::default(),
            jobs: Default::default(),
            preparing_costs: [0; 3],
            packages: Packages::default(),
            outputs: VecDeque::new(),
        };
        coordinator.handle_manifest(Duration::ZERO, manifest);
        coordinator
    }

    pub fn get_manifest(&self) -> &Arc<Manifest> {
        &self.manifest
    }

    pub fn get_signing_key(&self) -> &SigningKey {
        &self.identity.key
    }

    /// The gauges are updated with the heartbeats.
    pub fn get_metrics(&self) -> &Metrics {
        &self.metrics
    }

    /// `manifest` must be a valid update of the current one: entries are never deleted.
    pub fn handle_manifest(&mut self, now: Duration, manifest: Arc<Manifest>) {
        self.signers.index_manifest(&manifest);
        self.groups.index_manifest(&manifest, &mut self.signers);
        (self.open_cases).index_manifest(&manifest, self.identity.public_key);
        let coordinators = manifest.get_document().coordinators.iter();
        (self.checks).set_coordinator_count(coordinators.filter(|entry| !entry.retired).count());
        for signer in manifest
            .get_document()
            .signers
            .iter()
            .filter(|signer| signer.retired)
        {
            self.disconnect_peer(now, signer.key);
        }
        self.manifest = manifest;
        self.start_blame_work(now);
    }

    /// Ignores a message whose sender does not have the matching role in the manifest.
    pub fn handle_input(&mut self, now: Duration, input: Input) {
        match input {
            Input::Connected(key) => {
                self.disconnect_peer(now, key);
                self.connect_peer(now, key);
            }
            Input::Disconnected(key) => self.disconnect_peer(now, key),
            Input::Drained(key) => self.handle_drained_link(&key),
            Input::Transferring(key) => {
                if self.gateways.get_leader() == Some(key) {
                    self.transcripts.record_transfer(now);
                }
            }
            Input::Signer(key, message) => {
                if let Some(signer_index) = self.signers.find_index(&key) {
                    self.handle_signer_message(now, signer_index, message);
                }
            }
            Input::Gateway(key, message) => self.handle_gateway_message(now, key, message),
        }
        self.start_blame_work(now);
    }

    /// Reports no signers from now on, so the leader moves its requests while they still run here.
    pub fn handle_shutdown(&mut self, now: Duration) {
        self.stop_deadline = Some(now + MAX_MEASURED_TIMEOUT);
        self.transcripts.queue_deferred(Duration::MAX);
        self.start_blame_work(now);
        self.send_status(now);
    }

    /// Returns when the process may end after [`Self::handle_shutdown`]: once its last result has left,
    /// and the leader has acknowledged each invalid share.
    pub fn get_stop_deadline(&self) -> Option<Duration> {
        self.stop_deadline
    }

    pub fn handle_job_results(
        &mut self,
        now: Duration,
        results: impl IntoIterator<Item = JobResult>,
    ) {
        for result in results {
            let counter = result.round_counter;
            match result.outcome {
                Outcome::Prepared(prepared) => self.handle_prepared_round(now, counter, prepared),
                Outcome::Aggregated(signature) => self.handle_aggregate(now, counter, signature),
                Outcome::SharesChecked(findings) => self.handle_findings(now, counter, findings),
            }
        }
        self.start_blame_work(now);
    }

    pub fn handle_timeout(&mut self, now: Duration) {
        let margin = self.signers.get_timeout_margin(TrafficClass::Single);
        while let Some(round_counter) = self.attempts.pop_expired(now, margin) {
            self.handle_attempt_timeout(now, round_counter);
        }
        while let Some(id) = self.holds.pop_expired(now) {
            self.release_hold(id);
        }
        while let Some((serial, due_mask)) = self.covering.rechecks.pop_expired(now) {
            self.cover_late_member(now, serial, due_mask);
        }
        let mut group_indices = self.signers.handle_timeout(now);
        // The first group gets the capacity that was freed, so no group may always be first.
        group_indices.shuffle(&mut self.rng);
        for group_index in group_indices {
            self.requests.resume_group(group_index);
        }
        self.requests.handle_timeout(now);
        self.transcripts.handle_timeout(now);
        self.review_attempt_counts(now);
        if self.gateways.get_next_status_time() <= now {
            self.send_status(now);
        }
        self.start_attempts(now);
        self.start_blame_work(now);
    }

    /// Returns a time that may be in the past.
    pub fn get_next_timeout(&self) -> Option<Duration> {
        let deadlines = [
            Some(self.gateways.get_next_status_time()),
            // Attempts start only here, so the scheduler sees all dispatches that arrived together.
            self.can_start_attempt().then_some(Duration::ZERO),
            self.signers.get_next_timeout(),
            self.requests.get_next_timeout(),
            self.attempts.get_next_timeout(),
            self.covering.rechecks.get_next_deadline(),
            self.checks.get_next_timeout(),
            self.transcripts.get_next_timeout(),
            self.holds.get_next_timeout(),
            self.permits.get_next_timeout(),
        ];
        deadlines.into_iter().flatten().min()
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        (self.outputs.pop_front())
            .or_else(|| self.packages.poll_output())
            .or_else(|| self.gateways.poll_output())
            .or_else(|| self.signers.poll_output())
    }

    /// Returns jobs of the most urgent class that has any, which cost at most `max_cost` together
    /// unless there is only one.
    pub fn poll_jobs(&mut self, max_cost: Cost) -> Option<Vec<Job>> {
        let jobs = self.jobs.iter_mut().find(|jobs| !jobs.is_empty())?;
        let mut cost = 0;
        let fitting_jobs = jobs.iter().take_while(|job| {
            cost += job.estimate_cost();
            cost <= max_cost
        });
        let job_count = fitting_jobs.count().max(1);
        Some(jobs.drain(..job_count).collect())
    }

    fn start_blame_work(&mut self, now: Duration) {
        self.limit_unanswered_packages(now);
        self.start_check(now);
        self.send_transcripts(now);
        self.send_attempt_reports(now);
    }

    fn is_gateway(&self, key: &PublicKey) -> bool {
        self.manifest
            .get_peer(key)
            .is_some_and(|peer| peer.role == Role::Gateway)
    }

    fn connect_peer(&mut self, now: Duration, key: PublicKey) {
        if self.is_gateway(&key) {
            self.gateways.connect_gateway(now, key);
        } else if self
            .manifest
            .get_signer(&key)
            .is_some_and(|signer| !signer.retired)
            && let Some(signer_index) = self.signers.find_index(&key)
        {
            self.signers.connect_signer(now, signer_index);
        } else if self.manifest.get_peer(&key).is_none() {
            // The listener has a later edition. The peer's first messages are lost, so it must dial again.
            self.outputs.push_back(Output::CloseLink(key));
        }
    }

    fn disconnect_peer(&mut self, now: Duration, key: PublicKey) {
        match self.signers.find_index(&key) {
            Some(signer_index) => self.disconnect_signer(now, signer_index),
            None => {
                self.gateway_watch.remove_gateway(&key);
                self.gateways.disconnect_gateway(now, key);
            }
        }
    }
}
