//! The signer's state machine. It reads no clock and does no I/O.
//!
//! The driver's contract: pass link events and messages to the `handle_*` methods; call
//! [`Signer::handle_timeout`] whenever [`Signer::get_next_timeout`] is due; and after each call,
//! carry out every [`Output`] in order. Rounds, cases and bundles are queued on arrival and served in
//! slices by `handle_timeout`, so a timeout is due at once while work remains.

mod audit_buffer;
mod audit_quota;
mod envelope;
mod equivocation;
mod evidence_sync;
mod grace_nonces;
mod header_blocks;
mod headers;
mod hook_queue;
mod job_tokens;
mod jobs;
mod link;
mod nonce_pool;
mod observer;
mod offered_nonces;
mod owner_queue;
mod proof_checks;
mod rate_limiter;
mod recent_declines;
mod recent_map;
mod replays;
mod request_queue;
mod rounds;
mod scheduler;
mod shared_bucket;
mod shares;
mod stored_bundles;
mod verification;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

pub use frostproof_flow::Time;
use frostproof_protocol::{
    Accusation, EquivocationProof, Hash, PublicKey, Role, RoundHeader, Signed, get_public_key,
    wire::{SignerToCoordinator, SignerToGateway},
};
use rand::CryptoRng;

use self::{
    audit_buffer::AuditBuffer,
    audit_quota::AuditQuota,
    equivocation::HeaderJobs,
    evidence_sync::{EvidenceSync, PartialListing},
    headers::HeaderHistory,
    hook_queue::HookQueue,
    job_tokens::JobTokens,
    jobs::Workers,
    link::CoordinatorLink,
    nonce_pool::NonceSource,
    proof_checks::{Convictions, ProofQueue, RECENT_CASE_COUNT},
    rate_limiter::RateLimiter,
    recent_declines::RecentDeclines,
    recent_map::RecentMap,
    replays::ReplayDetector,
    request_queue::RequestQueue,
    shares::ShareQueue,
    stored_bundles::StoredBundles,
};
pub use self::{
    audit_buffer::HeaderBatch,
    header_blocks::{SpillStore, StoredBytes},
    jobs::{Job, JobResult},
    replays::StatementLookup,
    stored_bundles::{BundleOperation, ExcludedMember},
};
pub(crate) use self::{
    headers::{MAX_HEADER_COUNT, MIN_HEADER_COUNT},
    jobs::MAX_BACKFILL_JOB_COUNT,
};
use crate::{
    Actions, Cause, Hooks, Incoming, Keyring, Limits, Metrics, Outgoing, Policy, PolicyQuery,
    audit::Record,
};

/// Header reports share one timer with the audit records that no share waits for.
const FLUSH_DELAY: Duration = Duration::from_secs(1);
/// A flush may happen this much earlier.
const FLUSH_SLACK: Duration = Duration::from_millis(250);
/// A further attempt of one of this many statements needs no verdict, token or audit record.
const RECENT_STATEMENT_COUNT: usize = 4096;
/// A larger step of the wall clock against the monotonic clock drops all nonces.
const MAX_CLOCK_STEP_MS: u128 = 2000;

#[derive(Debug)]
#[expect(clippy::large_enum_variant, reason = "nearly every output is `Send`")]
pub enum Output {
    Send {
        peer: PublicKey,
        message: Outgoing,
    },
    /// Answer with [`Signer::handle_policy_verdict`], exactly once.
    QueryPolicyHook {
        query_id: u64,
        query: Box<PolicyQuery>,
        /// Kill the process of this earlier query first. It needs no answer.
        preempted_id: Option<u64>,
    },
    /// Run the job on another thread, and call [`Signer::handle_job_result`].
    RunJob(Job),
    /// Append to the audit log, sync it, and call [`Signer::handle_audit_log_synced`] (P10).
    AppendAuditLog {
        batch_number: u64,
        records: Vec<Record>,
        /// For the next process's [`SignerOptions::stored_headers`] (P6).
        headers: HeaderBatch,
    },
    /// Keep evidence against this signer.
    SaveEvidence {
        file_name: String,
        json: String,
    },
    Bundle(BundleOperation),
    /// Answer with [`Signer::handle_issuer_keys`], exactly once.
    FetchIssuerKeys(String),
    /// Keep the proof that a job's key spoke for its publisher. No share waits for it.
    SaveJobProof {
        token_hash: Hash,
        json: String,
    },
}

#[derive(Default)]
pub struct SignerOptions {
    pub limits: Limits,
    pub policy: Policy,
    pub metrics: Metrics,
    /// The bundles that earlier processes saved.
    pub stored_evidence_ids: BTreeSet<Hash>,
    /// What earlier processes marked as verified, by evidence id.
    pub verified_exclusions: BTreeMap<Hash, ExcludedMember>,
    /// The headers that earlier processes saved last, each coordinator's oldest first.
    pub stored_headers: Vec<Signed<RoundHeader>>,
    /// Takes the older headers of a long window, which otherwise stay in memory.
    pub spill_store: Option<Arc<dyn SpillStore>>,
    /// Without it, a statement counts as new on a low disk unless memory has its record.
    pub statement_lookup: Option<Arc<StatementLookup>>,
    /// The most jobs of rounds that run at once for each class. With 0, all rounds run inline.
    pub worker_count: usize,
}

/// A coordinator with a verified proof of equivocation.
struct Ban {
    proof: EquivocationProof,
    /// False until a gateway announces the ban. The proof is sent to each new leader until then.
    is_committed: bool,
}

pub struct Signer {
    keyring: Arc<Keyring>,
    limits: Limits,
    policy: Policy,
    metrics: Metrics,
    hooks: Box<dyn Hooks<Signer>>,
    actions: Actions<Self>,
    now: Time,
    flush_deadline: Option<Duration>,
    is_shut_down: bool,

    nonce_source: NonceSource,
    links: BTreeMap<PublicKey, CoordinatorLink>,
    started_link_count: u64,
    workers: Workers,
    request_queue: RequestQueue,
    job_tokens: JobTokens,
    hook_queue: HookQueue,
    recent_declines: RecentDeclines,
    rate_limiter: Option<RateLimiter>,
    share_queue: ShareQueue,
    audit_buffer: AuditBuffer,
    audit_quota: AuditQuota,
    replay_detector: ReplayDetector,
    is_audit_log_available: bool,

    /// The last term that each connected gateway announced, in the order of the announcements. A follower
    /// that forwards for the leader announces the same term, and the later one counts.
    gateway_terms: Vec<(PublicKey, u64)>,
    /// The evidence ids of each gateway that announced itself while another had a higher term.
    deferred_listings: BTreeMap<PublicKey, Vec<Hash>>,
    partial_listings: BTreeMap<PublicKey, PartialListing>,
    evidence_sync: EvidenceSync,
    stored_bundles: StoredBundles,
    proof_queue: ProofQueue,
    headers: HeaderHistory,
    header_jobs: HeaderJobs,
    bans: BTreeMap<PublicKey, Ban>,
    exclusions: BTreeSet<ExcludedMember>,
    /// By case id: this signer's accusation, or `None` if it is the accused.
    case_verdicts: RecentMap<Hash, Option<Box<Signed<Accusation>>>>,
    /// The bundle of a case that this signer judged needs no second share verification.
    convictions: Convictions,
    accused_groups: BTreeSet<Hash>,
}

impl Signer {
    /// Outside tests, `rng` must be the operating system's generator (N1).
    pub fn new(
        keyring: Keyring,
        options: SignerOptions,
        rng: Box<dyn CryptoRng + Send>,
        hooks: Box<dyn Hooks<Signer>>,
    ) -> Self {
        let mut signer = Self {
            nonce_source: NonceSource::new(&keyring.operator_key, rng, &options.limits),
            evidence_sync: EvidenceSync::default(),
            stored_bundles: StoredBundles::new(options.stored_evidence_ids),
            keyring: Arc::new(keyring),
            limits: options.limits,
            policy: Policy::default(),
            metrics: options.metrics,
            hooks,
            actions: Actions::default(),
            now: Time::default(),
            flush_deadline: None,
            is_shut_down: false,
            links: BTreeMap::new(),
            started_link_count: 0,
            workers: Workers::new(options.worker_count),
            request_queue: RequestQueue::default(),
            job_tokens: JobTokens::default(),
            hook_queue: HookQueue::new(),
            recent_declines: RecentDeclines::new(),
            rate_limiter: None,
            share_queue: ShareQueue::default(),
            audit_buffer: AuditBuffer::new(),
            audit_quota: AuditQuota::default(),
            replay_detector: ReplayDetector::new(options.statement_lookup),
            is_audit_log_available: true,
            gateway_terms: Vec::new(),
            deferred_listings: BTreeMap::new(),
            partial_listings: BTreeMap::new(),
            proof_queue: ProofQueue::default(),
            headers: HeaderHistory::restore(&options.stored_headers),
            header_jobs: HeaderJobs::new(options.spill_store),
            bans: BTreeMap::new(),
            exclusions: BTreeSet::new(),
            case_verdicts: RecentMap::new(RECENT_CASE_COUNT),
            convictions: RecentMap::new(RECENT_CASE_COUNT),
            accused_groups: BTreeSet::new(),
        };
        signer.job_tokens.set_keyring(&signer.keyring);
        signer.restore_exclusions(options.verified_exclusions);
        signer.set_policy(options.policy);
        signer.update_gauges();
        signer
    }

    /// Starts a link. An earlier link to `peer` ends first.
    pub fn handle_connect(&mut self, now: Time, peer: PublicKey) {
        self.advance_time(now);
        self.end_link(&peer);
        self.remove_gateway(&peer);
        if self.keyring.coordinators.contains_key(&peer) {
            let mut link = CoordinatorLink::new(self.started_link_count, &self.limits);
            self.started_link_count += 1;
            if self.bans.contains_key(&peer) {
                link.pool.close();
            }
            self.links.insert(peer, link);
        }
        self.update_gauges();
    }

    /// Ends a link, and with it the link's nonces and queued rounds.
    pub fn handle_disconnect(&mut self, now: Time, peer: PublicKey) {
        self.advance_time(now);
        self.end_link(&peer);
        self.remove_gateway(&peer);
        self.update_pools();
        self.hooks.observe_disconnect(peer);
        self.update_gauges();
    }

    /// Ignores a message that does not match the role of `peer`.
    pub fn handle_message(&mut self, now: Time, peer: PublicKey, message: Incoming) {
        self.advance_time(now);
        self.hooks
            .intercept_input(now, (peer, message), &mut self.actions);
        self.process_deliveries();
    }

    /// Runs what is due, and one slice of queued work. Calling it early is harmless.
    pub fn handle_timeout(&mut self, now: Time) {
        self.advance_time(now);
        let is_due = |deadline: Option<Duration>| deadline.is_some_and(|at| at <= now.monotonic);
        if is_due(self.hooks.get_next_timeout()) {
            self.hooks.handle_timeout(now, &mut self.actions);
        }
        if is_due(self.hook_queue.poll_deadline) {
            self.hook_queue.poll_deadline = None;
            self.start_hook_queries();
        }
        self.handle_job_timeouts();
        self.process_deliveries();
        self.record_pending_rounds();
        self.serve_links();
        self.check_small_proofs();
        self.load_unlisted_bundle();
        if is_due(self.evidence_sync.get_retry_deadline()) {
            self.evidence_sync.forget_requests();
            self.fetch_evidence();
        }
        if is_due(self.audit_buffer.get_repeat_deadline()) {
            self.audit_buffer.record_repeats(now);
            self.flush_buffers();
        }
        if is_due(self.flush_deadline) {
            self.flush_buffers();
        }
        if is_due(self.get_header_expiry_deadline()) {
            self.headers.expire_idle_headers(now.monotonic);
        }
    }

    /// Runs a flush that is nearly due, which saves the wake-up for it. A resend keeps its own pace.
    pub fn flush_early(&mut self, now: Time) {
        if (self.flush_deadline).is_some_and(|at| at <= now.monotonic + FLUSH_SLACK)
            && !self.headers.is_resending()
            && !self.has_link_work()
        {
            self.advance_time(now);
            self.flush_buffers();
        }
    }

    pub(crate) fn get_keyring(&self) -> &Keyring {
        &self.keyring
    }

    /// Replaces the manifest, the shares and the policy, and forgets the hook's verdicts and queries.
    /// The caller checks the manifest update.
    pub fn handle_reload(&mut self, now: Time, keyring: Keyring, policy: Policy) {
        self.replace_keyring(now, keyring, policy);
        self.forget_verdicts();
    }

    /// Like [`Self::handle_reload`], with the policy in force. Returns whether the hook's verdicts
    /// and queries are kept: another rule of a publisher can give a job another `requester`.
    pub fn handle_keyring(&mut self, now: Time, keyring: Keyring) -> bool {
        let has_same_publishers = keyring.publishers == self.keyring.publishers;
        self.replace_keyring(now, keyring, self.policy.clone());
        if !has_same_publishers {
            self.forget_verdicts();
        }
        has_same_publishers
    }

    fn forget_verdicts(&mut self) {
        self.hook_queue.forget_verdicts();
        self.recent_declines = RecentDeclines::new();
    }

    fn replace_keyring(&mut self, now: Time, keyring: Keyring, policy: Policy) {
        self.advance_time(now);
        // These were approved under the previous keyring, which has their key shares.
        self.sign_approved_rounds();
        let added_groups = keyring.list_added_groups(&self.keyring);
        self.evidence_sync.retry_rejected(added_groups.into_iter());
        let is_retired = |peer: &PublicKey| !keyring.coordinators.contains_key(peer);
        while let Some(peer) = self.links.keys().copied().find(is_retired) {
            self.end_link(&peer);
        }
        self.job_tokens.set_keyring(&keyring);
        self.keyring = Arc::new(keyring);
        self.set_policy(policy);
        self.case_verdicts.clear();
        self.convictions.clear();
        self.fetch_evidence();
        self.update_gauges();
    }

    /// Emits all buffered reports and records. No later message is sent, since its record would be lost.
    pub fn handle_shutdown(&mut self, now: Time) {
        self.advance_time(now);
        self.audit_buffer.record_repeats(now);
        self.flush_buffers();
        self.is_shut_down = true;
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.actions.outputs.pop_front()
    }

    /// Returns the monotonic time of the next [`Signer::handle_timeout`] call. It is never earlier
    /// than the time of the last input.
    pub fn get_next_timeout(&self) -> Option<Duration> {
        if self.has_link_work() || !self.actions.inputs.is_empty() {
            return Some(self.now.monotonic);
        }
        let deadlines = [
            self.flush_deadline,
            self.rate_limiter
                .as_ref()
                .and_then(|limiter| limiter.get_deadline(self.now.monotonic)),
            self.audit_buffer.get_repeat_deadline(),
            self.evidence_sync.get_retry_deadline(),
            self.stored_bundles.get_deadline(),
            self.hooks.get_next_timeout(),
            self.hook_queue.poll_deadline,
            self.job_tokens.get_deadline(),
            self.get_header_expiry_deadline(),
            self.get_proof_deadline(),
        ];
        let link_deadlines = (self.links.values())
            .flat_map(|link| [link.pool.get_deadline(), link.get_large_request_deadline()]);
        let deadline = deadlines
            .into_iter()
            .chain(link_deadlines)
            .flatten()
            .min()?;
        Some(deadline.max(self.now.monotonic))
    }

    /// Returns whether exclusions and bans are fetched and a coordinator holds commitments.
    pub fn is_ready(&self) -> bool {
        self.links.values().any(|link| link.pool.has_offered())
    }

    pub fn get_operator_key(&self) -> PublicKey {
        get_public_key(&self.keyring.operator_key)
    }

    fn set_policy(&mut self, policy: Policy) {
        // Rounds that were checked under the previous manifest and policy start again.
        let limited_batches = self
            .rate_limiter
            .iter_mut()
            .flat_map(RateLimiter::take_batches);
        let batches = limited_batches.chain(self.hook_queue.take_batches());
        for batch in batches.chain(self.replay_detector.take_batches()) {
            self.request_queue.requeue_batch(batch);
        }
        if policy.rate_limit != self.policy.rate_limit {
            self.rate_limiter = policy.rate_limit.map(RateLimiter::new);
        }
        if let Some(limiter) = &mut self.rate_limiter {
            limiter.set_coordinators(
                self.now.monotonic,
                self.keyring.coordinators.keys().copied().collect(),
            );
        }
        self.policy = policy;
    }

    /// Runs before every input, so that no input sees a nonce that has expired or predates a jump.
    fn advance_time(&mut self, now: Time) {
        let step_ms = now.get_clock_offset_ms() - self.now.get_clock_offset_ms();
        self.now = now;
        if step_ms.unsigned_abs() > MAX_CLOCK_STEP_MS && !self.links.is_empty() {
            tracing::warn!(step_ms, "the clock jumped; dropping all nonces");
            self.metrics.clock_jumps.inc();
            for link in self.links.values_mut() {
                link.pool.drop_nonces(&self.nonce_source);
            }
        }
        self.update_pools();
    }

    fn update_pools(&mut self) {
        (self.nonce_source).divide_among_pools(self.links.values().map(|link| &link.pool));
        for link in self.links.values_mut() {
            link.pool
                .handle_deadlines(self.now.monotonic, &mut self.nonce_source);
        }
    }

    fn process_deliveries(&mut self) {
        // Deliveries that hooks add meanwhile wait for the next call.
        for _ in 0..self.actions.inputs.len() {
            match self.actions.inputs.pop_front() {
                Some((peer, Incoming::Coordinator(message))) => {
                    self.handle_coordinator_message(peer, message);
                }
                Some((peer, Incoming::Gateway(message))) if self.is_gateway(&peer) => {
                    self.handle_gateway_message(peer, message);
                }
                _ => {}
            }
        }
    }

    fn is_gateway(&self, key: &PublicKey) -> bool {
        (self.keyring.manifest.get_peer(key)).is_some_and(|peer| peer.role == Role::Gateway)
    }

    fn get_leader(&self) -> Option<PublicKey> {
        let (leader, _) = self.gateway_terms.iter().max_by_key(|(_, term)| *term)?;
        Some(*leader)
    }

    fn get_header_expiry_deadline(&self) -> Option<Duration> {
        (self.headers.get_expiry_deadline()).filter(|_| self.get_leader().is_some())
    }

    fn send_message(&mut self, peer: PublicKey, message: Outgoing, cause: Option<Cause<'_>>) {
        if self.is_shut_down {
            return;
        }
        let output = Output::Send { peer, message };
        (self.hooks).intercept_output(self.now, output, cause, &mut self.actions);
    }

    fn send_to_coordinator(&mut self, peer: PublicKey, message: SignerToCoordinator) {
        self.send_message(peer, Outgoing::Coordinator(message), None);
    }

    fn send_to_leader(&mut self, message: SignerToGateway) {
        if let Some(leader) = self.get_leader() {
            self.send_message(leader, Outgoing::Gateway(message), None);
        }
    }

    fn schedule_flush(&mut self) {
        if self.headers.is_batch_full() && self.get_leader().is_some()
            || self.audit_buffer.is_full()
        {
            self.flush_buffers();
        } else if self.flush_deadline.is_none() {
            self.flush_deadline = Some(self.now.monotonic + FLUSH_DELAY);
        }
    }

    fn flush_buffers(&mut self) {
        self.flush_deadline = None;
        self.actions.outputs.extend(self.job_tokens.take_proofs());
        self.report_headers();
        self.spill_header_block();
        self.flush_audit_records();
    }

    fn flush_audit_records(&mut self) {
        self.actions.outputs.extend(self.audit_buffer.take_batch());
    }

    fn update_gauges(&self) {
        let metrics = &self.metrics;
        let serial = self.keyring.manifest.get_document().serial;
        metrics.manifest_serial.set(serial.cast_signed());
        let keys_without_rule = self.job_tokens.get_keys_without_rule();
        (metrics.unapproved_groups)
            .set(self.keyring.count_unapproved_groups(keys_without_rule) as i64);
        metrics.connected_coordinators.set(self.links.len() as i64);
        metrics.banned_coordinators.set(self.bans.len() as i64);
        metrics.ready.set(self.is_ready().into());
    }
}
