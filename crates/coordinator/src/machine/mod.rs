//! The coordinator's state machine. It has no sockets and reads no clock.

mod attempt;
mod blame;
mod extra_attempts;
mod gateway;
mod package_batch;
mod queues;
mod request;
mod scheduler;
mod share_checks;
mod signer_messages;
mod timeouts;

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, BinaryHeap, HashMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use frostproof_frost::MessageSigner;
use frostproof_protocol::{
    BootId, Group, Hash, Manifest, MemberIndex, PublicKey, RequestId, SigningKey, get_public_key,
};
use rand::{Rng, RngExt, SeedableRng, rngs::StdRng};

use self::{
    attempt::Attempt, blame::Blame, package_batch::PackageBatch, queues::Queues, request::Request,
    scheduler::Budgets, share_checks::ShareChecks,
};
use crate::{
    Input, Job, JobResult, Metrics, Output, SchedulingConfig,
    gateways::Gateways,
    job::Outcome,
    signer::{SignerState, reachability::Reachability},
    timeout_margin::TimeoutMargin,
};

/// The driver's contract: `now` never decreases. After any `handle_*` call, run every job from
/// [`Self::poll_job`] (or call [`Self::run_jobs`]), deliver every output from [`Self::poll_output`]
/// in order, and call [`Self::handle_timeout`] at [`Self::get_next_timeout`]. Jobs may finish in
/// any order.
pub struct Coordinator {
    config: SchedulingConfig,
    key: SigningKey,
    header_signer: Arc<MessageSigner>,
    public_key: PublicKey,
    boot_id: BootId,
    rng: StdRng,
    manifest: Arc<Manifest>,
    metrics: Metrics,

    signers: Vec<SignerState>,
    signer_indices: HashMap<PublicKey, usize>,
    ready_signer_count: u32,
    /// A superset of the signers that are demoted now.
    demoted_signers: BTreeSet<usize>,
    margin: TimeoutMargin,
    groups: Vec<GroupState>,
    group_indices: HashMap<Hash, usize>,

    gateways: Gateways,
    reachability: Reachability,
    next_report_at: Duration,
    is_banned: bool,
    /// By serial number. A request that is dropped and dispatched again gets a new one.
    requests: HashMap<u64, Request>,
    request_serials: HashMap<RequestId, u64>,
    next_request_serial: u64,
    pending_bytes: usize,
    queues: Queues,
    budgets: Budgets,

    /// By round counter.
    attempts: BTreeMap<u64, Box<Attempt>>,
    next_round_counter: u64,
    live_attempt_count: usize,
    preparing_count: usize,
    batch: PackageBatch,
    retained_bytes: usize,
    share_checks: ShareChecks,
    blame: Blame,

    /// Timers are never removed. Each handler checks whether its timer still applies.
    timers: BinaryHeap<Reverse<(Duration, Timer)>>,
    /// When an empty token bucket lets queued work continue.
    refill_at: Option<Duration>,
    jobs: VecDeque<Job>,
    outputs: VecDeque<Output>,
}

struct GroupState {
    group: Arc<Group>,
    /// By member index.
    signer_indices: Vec<usize>,
    excluded_mask: u64,
    /// The members whose `waiting_groups` list this group.
    waiting_mask: u64,
    live_attempt_count: usize,
    last_attempt_at: Duration,
}

impl GroupState {
    fn get_threshold(&self) -> usize {
        usize::from(self.group.descriptor.threshold)
    }

    fn get_signer_index(&self, member: MemberIndex) -> usize {
        self.signer_indices[usize::from(member)]
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Timer {
    Attempt { round_counter: u64 },
    Backoff { request_serial: u64 },
    Ping { signer_index: usize },
    CommitmentRequest { signer_index: usize },
    Hold { request_id: RequestId },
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
            public_key: get_public_key(&key),
            header_signer: Arc::new(MessageSigner::new(key.as_bytes())),
            key,
            boot_id: BootId(rng.random()),
            rng: StdRng::from_rng(rng),
            manifest,
            metrics: Metrics::default(),
            signers: Vec::new(),
            signer_indices: HashMap::new(),
            ready_signer_count: 0,
            demoted_signers: BTreeSet::new(),
            margin: TimeoutMargin::new(Duration::from_millis(config.timeout_margin_ms)),
            groups: Vec::new(),
            group_indices: HashMap::new(),
            gateways: Gateways::new(config.get_credit()),
            reachability: Reachability::default(),
            next_report_at: Duration::ZERO,
            is_banned: false,
            requests: HashMap::new(),
            request_serials: HashMap::new(),
            next_request_serial: 0,
            pending_bytes: 0,
            queues: Queues::default(),
            budgets: Budgets::new(&config),
            attempts: BTreeMap::new(),
            next_round_counter: 0,
            live_attempt_count: 0,
            preparing_count: 0,
            batch: PackageBatch::default(),
            retained_bytes: 0,
            share_checks: ShareChecks::default(),
            blame: Blame::default(),
            timers: BinaryHeap::new(),
            refill_at: None,
            jobs: VecDeque::new(),
            outputs: VecDeque::new(),
            config,
        };
        coordinator.index_manifest();
        coordinator
    }

    pub fn get_manifest(&self) -> &Arc<Manifest> {
        &self.manifest
    }

    pub fn get_signing_key(&self) -> &SigningKey {
        &self.key
    }

    /// The gauges are updated with each heartbeat.
    pub fn get_metrics(&self) -> &Metrics {
        &self.metrics
    }

    /// `manifest` must be a valid update of the current one: entries are never deleted.
    pub fn handle_manifest(&mut self, now: Duration, manifest: Arc<Manifest>) {
        self.manifest = manifest;
        self.index_manifest();
        for signer_index in 0..self.signers.len() {
            if self.is_retired(signer_index) {
                self.disconnect_signer(now, signer_index);
            }
        }
        self.start_queued_work(now);
    }

    /// Ignores a message whose sender does not have the matching role in the manifest.
    pub fn handle_input(&mut self, now: Duration, input: Input) {
        match input {
            Input::Connected(key) => {
                self.disconnect_peer(now, key);
                if let Some(&signer_index) = self.signer_indices.get(&key) {
                    self.connect_signer(now, signer_index);
                } else if self.is_gateway(&key) {
                    self.gateways.connect_gateway(now, key);
                }
            }
            Input::Disconnected(key) => self.disconnect_peer(now, key),
            Input::Signer(key, message) => {
                if let Some(&signer_index) = self.signer_indices.get(&key) {
                    self.handle_signer_message(now, signer_index, message);
                }
            }
            Input::Gateway(key, message) => self.handle_gateway_message(now, key, message),
        }
        self.start_queued_work(now);
    }

    pub fn handle_job_result(&mut self, now: Duration, result: JobResult) {
        let round_counter = result.round_counter;
        match result.outcome {
            Outcome::Prepared(prepared) => {
                self.preparing_count -= 1;
                self.batch.push_package(now, round_counter, prepared);
            }
            Outcome::InvalidCommitments(mask) => {
                self.preparing_count -= 1;
                self.abort_attempt(now, round_counter, mask);
            }
            Outcome::Aggregated(signature) => self.handle_aggregate(now, round_counter, signature),
            Outcome::SharesChecked(statuses) => {
                self.handle_share_statuses(now, round_counter, statuses);
            }
            Outcome::ShareSumChecked { is_valid } => self.handle_share_sum(is_valid),
        }
        self.start_queued_work(now);
    }

    pub fn handle_timeout(&mut self, now: Duration) {
        while let Some(&Reverse((deadline, timer))) = self.timers.peek()
            && deadline <= now
        {
            self.timers.pop();
            match timer {
                Timer::Attempt { round_counter } => {
                    self.handle_attempt_timer(now, deadline, round_counter);
                }
                Timer::Backoff { request_serial } => self.end_backoff(deadline, request_serial),
                Timer::Ping { signer_index } => self.handle_ping_timer(now, deadline, signer_index),
                Timer::CommitmentRequest { signer_index } => {
                    self.handle_commitment_timer(now, deadline, signer_index);
                }
                Timer::Hold { request_id } => {
                    self.remove_holds(request_id, |hold| hold.expires_at <= now);
                }
            }
        }
        if self.gateways.get_next_status_time() <= now {
            self.send_status(now);
        }
        self.start_queued_work(now);
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        let timer_at = self.timers.peek().map(|Reverse((deadline, _))| *deadline);
        [
            timer_at,
            Some(self.gateways.get_next_status_time()),
            self.refill_at,
            self.batch.deadline,
        ]
        .into_iter()
        .flatten()
        .min()
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs
            .pop_front()
            .or_else(|| self.gateways.poll_output())
    }

    pub fn poll_job(&mut self) -> Option<Job> {
        self.jobs.pop_front()
    }

    /// Runs all jobs, and those that follow from them, on the calling thread.
    pub fn run_jobs(&mut self, now: Duration) {
        while let Some(job) = self.poll_job() {
            self.handle_job_result(now, job.run());
        }
    }

    fn start_queued_work(&mut self, now: Duration) {
        let checks_refill_at = self.start_share_checks(now);
        let mut attempts_refill_at = self.start_attempts(now);
        if self.is_batch_due(now) {
            self.send_batch(now);
            // An attempt that was aborted instead of sent has queued its request again.
            attempts_refill_at = self.start_attempts(now);
        }
        self.refill_at = checks_refill_at.into_iter().chain(attempts_refill_at).min();
    }

    fn set_timer(&mut self, deadline: Duration, timer: Timer) {
        self.timers.push(Reverse((deadline, timer)));
    }

    fn disconnect_peer(&mut self, now: Duration, key: PublicKey) {
        match self.signer_indices.get(&key) {
            Some(&signer_index) => self.disconnect_signer(now, signer_index),
            None => self.gateways.disconnect_gateway(now, key),
        }
    }

    fn is_retired(&self, signer_index: usize) -> bool {
        (self.manifest.get_signer(&self.signers[signer_index].key))
            .is_none_or(|signer| signer.retired)
    }

    /// Adds the manifest's new signers and groups. Existing indices stay valid.
    fn index_manifest(&mut self) {
        let manifest = self.manifest.clone();
        for signer in &manifest.get_document().signers {
            self.signer_indices.entry(signer.key).or_insert_with(|| {
                self.signers.push(SignerState::new(signer.key));
                self.signers.len() - 1
            });
        }
        for group in manifest.get_groups().values() {
            if let Some(&group_index) = self.group_indices.get(&group.descriptor_hash) {
                self.groups[group_index].group = group.clone();
                continue;
            }
            self.group_indices
                .insert(group.descriptor_hash, self.groups.len());
            self.groups.push(GroupState {
                group: group.clone(),
                signer_indices: (group.descriptor.members.iter())
                    .map(|member| self.signer_indices[&member.operator_key])
                    .collect(),
                excluded_mask: 0,
                waiting_mask: 0,
                live_attempt_count: 0,
                last_attempt_at: Duration::ZERO,
            });
            self.queues.add_group();
        }
        for (descriptor_hash, member) in std::mem::take(&mut self.blame.unresolved_exclusions) {
            self.exclude_member(descriptor_hash, member);
        }
    }
}
