//! Moves quanta of rounds through their two stages of arithmetic, the most urgent class first.
//!
//! A quantum holds rounds of any groups and coordinators, and takes one call for each stage. The
//! audit log is synced between the stages, while the second one runs.

use std::sync::Arc;

use frostproof_protocol::{PublicKey, wire::TrafficClass};

use super::{
    Job, JobResult, Output, Signer, Time,
    job_tokens::JobTable,
    jobs::{Placement, SINGLE_QUANTUM_ROUND_COUNT, Stage},
    nonce_pool::MAX_OFFER_SIZE,
    request_queue::Message,
    verification::{Verification, verify_messages},
};
use crate::Keyring;

impl Signer {
    /// Applies the result of an [`Output::RunJob`].
    pub fn handle_job_result(&mut self, now: Time, result: JobResult) {
        self.advance_time(now);
        result.0(self);
        self.start_audit_sync();
    }

    /// Returns whether there are rounds beyond the one quantum that this thread signs next.
    pub fn has_backlog(&self) -> bool {
        !self.workers.is_idle()
            || TrafficClass::ALL.into_iter().any(|class| {
                self.request_queue.get_round_count(class) > 0
                    || self.select_placement(class, Stage::Signing) == Some(Placement::Worker)
            })
    }

    pub(super) fn has_link_work(&self) -> bool {
        let has_quantum = |class| {
            [Stage::Signing, Stage::Verification]
                .into_iter()
                .any(|stage| self.select_placement(class, stage).is_some())
        };
        TrafficClass::ALL.into_iter().any(has_quantum)
            || self.request_queue.can_start_large_job()
            || self.can_fill_reserves() && self.links.values().any(|link| link.pool.needs_reserve())
            || self.list_due_offers().next().is_some()
    }

    /// Starts all jobs that can start, and runs at most one quantum of each class and stage inline.
    /// Reserves are filled only by a call that does nothing else, so replies go first.
    pub(super) fn serve_links(&mut self) {
        self.start_large_requests();
        self.start_large_job();
        // An offer that replaces the pool must precede the replacements in the next replies.
        let has_offered = self.start_offers();
        let mut has_served = false;
        for class in TrafficClass::ALL {
            has_served |= self.serve_class(class, has_served);
        }
        if !has_offered
            && !has_served
            && self.can_fill_reserves()
            && let Some(link) = (self.links.values_mut()).find(|link| link.pool.needs_reserve())
        {
            (link.pool).fill_reserve(self.now.monotonic, &mut self.nonce_source);
        }
        self.resume_rate_limited_rounds();
        self.start_audit_sync();
    }

    /// Runs `compute` at `placement`, and then `apply`. A job's rounds must be checked with
    /// [`Self::has_link_since`].
    pub(super) fn run_stage<T: Send + 'static>(
        &mut self,
        (class, stage, placement): (TrafficClass, Stage, Placement),
        compute: impl FnOnce() -> T + Send + 'static,
        apply: impl FnOnce(&mut Signer, T) + Send + 'static,
    ) {
        if placement == Placement::Inline {
            return apply(self, compute());
        }
        self.workers.start_job(class, stage);
        let job = Job::new(class, compute, move |signer, value| {
            signer.workers.finish_job(class, stage);
            apply(signer, value);
        });
        self.actions.outputs.push_back(Output::RunJob(job));
    }

    /// Returns whether the link to `peer` is the one that existed at that `started_link_count`.
    pub(super) fn has_link_since(&self, peer: &PublicKey, started_link_count: u64) -> bool {
        (self.links.get(peer)).is_some_and(|link| link.index < started_link_count)
    }

    /// Returns how many rounds wait for `stage`.
    fn count_rounds(&self, class: TrafficClass, stage: Stage) -> usize {
        match stage {
            Stage::Verification => self.request_queue.get_round_count(class),
            Stage::Signing => self.share_queue.count_approved_rounds(class),
        }
    }

    fn select_placement(&self, class: TrafficClass, stage: Stage) -> Option<Placement> {
        (self.workers).select_placement(class, stage, self.count_rounds(class, stage))
    }

    /// During a release, each reply would take a nonce from the reserve, and delay the next shares by its arithmetic.
    pub(super) fn can_fill_reserves(&self) -> bool {
        self.workers.count_jobs(TrafficClass::Release) == 0
    }

    /// Returns whether `class` had work. Inline, a class that `is_outranked` advances by one message,
    /// so that it neither starves nor delays the others.
    fn serve_class(&mut self, class: TrafficClass, is_outranked: bool) -> bool {
        let mut has_served = false;
        for stage in [Stage::Signing, Stage::Verification] {
            while let Some(placement) = self.select_placement(class, stage) {
                has_served = true;
                let round_count = match placement {
                    Placement::Inline if is_outranked => 1,
                    _ => (self.workers).select_round_count(
                        class,
                        stage,
                        self.count_rounds(class, stage),
                    ),
                };
                match stage {
                    Stage::Signing => self.sign_quantum(class, placement, round_count),
                    Stage::Verification => self.verify_quantum(class, placement, round_count),
                }
                if placement == Placement::Inline {
                    break;
                }
            }
        }
        has_served
    }

    fn verify_quantum(&mut self, class: TrafficClass, placement: Placement, round_count: usize) {
        let messages = self.request_queue.take_quantum(class, round_count);
        let task = self.create_verification_task(class, messages);
        self.run_stage(
            (class, Stage::Verification, placement),
            || task.run(),
            Self::finish_verification,
        );
    }

    fn start_large_job(&mut self) {
        if let Some((class, message)) = self.request_queue.start_large_job() {
            let task = self.create_verification_task(class, vec![message]);
            let apply = |signer: &mut Signer, task| {
                signer.request_queue.finish_large_job();
                signer.finish_verification(task);
            };
            let job = Job::new(TrafficClass::Release, || task.run(), apply);
            self.actions.outputs.push_back(Output::RunJob(job));
        }
    }

    fn create_verification_task(
        &mut self,
        class: TrafficClass,
        items: Vec<Message>,
    ) -> VerificationTask<Message> {
        VerificationTask {
            class,
            keyring: self.keyring.clone(),
            jobs: self.job_tokens.get_snapshot(self.now.unix_ms),
            started_link_count: self.started_link_count,
            items,
        }
    }

    fn finish_verification(&mut self, task: VerificationTask<Verification>) {
        let is_keyring_current = Arc::ptr_eq(&task.keyring, &self.keyring);
        for mut verification in task.items {
            let coordinator = verification.coordinator;
            if !self.has_link_since(&coordinator, task.started_link_count) {
                continue;
            }
            if let Some(batch) = &mut verification.batch {
                batch.class = task.class;
            }
            if is_keyring_current {
                self.hold_job_rounds(
                    (coordinator, task.class),
                    &task.jobs,
                    &mut verification.rejections,
                );
                self.apply_verification(verification);
                continue;
            }
            for (request, _) in verification.rejections {
                self.queue_requests(coordinator, task.class, vec![request]);
            }
            if let Some(batch) = verification.batch {
                self.request_queue.requeue_batch(batch);
            }
        }
    }

    /// Rounds that wait for the policy or the disk leave the cores free.
    pub(super) fn has_live_arithmetic(&self) -> bool {
        [TrafficClass::Single, TrafficClass::Release]
            .into_iter()
            .any(|class| {
                self.request_queue.get_round_count(class) > 0
                    || self.share_queue.count_approved_rounds(class) > 0
                    || self.workers.count_jobs(class) > 0
            })
    }

    /// Yields each coordinator that is owed commitments which no job generates yet.
    fn list_due_offers(&self) -> impl Iterator<Item = PublicKey> {
        let max_ordered_count = self.workers.get_max_job_count().max(1) * MAX_OFFER_SIZE;
        (self.links.iter())
            .filter(move |(_, link)| {
                link.pool
                    .has_offer(|| link.has_pending_rounds() && self.has_live_arithmetic())
                    && link.pool.get_ordered_count() < max_ordered_count
                    && self.evidence_sync.has_synced()
            })
            .map(|(peer, _)| *peer)
    }

    /// Starts one offer for each link that is owed one. Returns whether there was any.
    fn start_offers(&mut self) -> bool {
        let peers = Vec::from_iter(self.list_due_offers());
        for &peer in &peers {
            let pool = &mut self.links.get_mut(&peer).expect("it is listed").pool;
            let replaces_pool = pool.must_replace_pool();
            let order = pool.order_offer(self.now.monotonic, &mut self.nonce_source);
            let is_inline = replaces_pool
                || order.get_nonce_count() <= SINGLE_QUANTUM_ROUND_COUNT
                || self.workers.get_max_job_count() == 0;
            let send_offer = move |signer: &mut Signer, nonces| {
                if let Some(link) = signer.links.get_mut(&peer)
                    && let Some(offer) = link.pool.create_offer(signer.now.monotonic, nonces)
                {
                    signer.send_to_coordinator(peer, offer);
                    signer.update_gauges();
                }
            };
            if is_inline {
                send_offer(self, order.derive_nonces());
            } else {
                let job = Job::new(TrafficClass::Release, || order.derive_nonces(), send_offer);
                self.actions.outputs.push_back(Output::RunJob(job));
            }
        }
        !peers.is_empty()
    }
}

/// Messages or their verifications, with the state that those depend on.
struct VerificationTask<T> {
    class: TrafficClass,
    keyring: Arc<Keyring>,
    jobs: Arc<JobTable>,
    started_link_count: u64,
    items: Vec<T>,
}

impl VerificationTask<Message> {
    fn run(self) -> VerificationTask<Verification> {
        VerificationTask {
            items: verify_messages(&self.keyring, &self.jobs, self.items),
            class: self.class,
            keyring: self.keyring,
            jobs: self.jobs,
            started_link_count: self.started_link_count,
        }
    }
}
