//! Divides the signing thread's time into slices, among coordinators and groups in turn.

use std::{fmt, sync::Arc};

use frostproof_flow::{Cost, ROUND_COST, compute_cost};
use frostproof_protocol::{PublicKey, wire::SignRequest};
use rayon::prelude::*;

use super::{
    Output, Signer, Time,
    link::get_size_bytes,
    owner_queue::{Owner, OwnerQueue},
    verification::{RoundBatch, Verification, verify_messages},
};
use crate::Keyring;

/// For each thread. The replies of one slice share a write, and wait for each other.
pub(super) const SLICE_COST: Cost = 8 * ROUND_COST;

/// The checks of a statement, a case or a bundle whose hashing would take longer than a slice.
pub struct VerificationJob(Box<dyn FnOnce() -> VerificationResult + Send>);

pub struct VerificationResult(Box<dyn FnOnce(&mut Signer) + Send>);

impl VerificationJob {
    /// `compute` runs on any thread, and `apply` in [`Signer::handle_verification`].
    pub(super) fn new<T: Send + 'static>(
        compute: impl FnOnce() -> T + Send + 'static,
        apply: impl FnOnce(&mut Signer, T) + Send + 'static,
    ) -> Self {
        Self(Box::new(|| {
            let value = compute();
            VerificationResult(Box::new(|signer| apply(signer, value)))
        }))
    }

    pub fn run(self) -> VerificationResult {
        self.0()
    }
}

impl fmt::Debug for VerificationJob {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("VerificationJob")
    }
}

/// Admitted requests before their verification. The requests of one message stay together.
#[derive(Default)]
pub(super) struct RequestQueue {
    /// Set only while `queue` is empty. Most requests arrive alone, and need none of its bookkeeping.
    first: Option<(Owner, Vec<SignRequest>)>,
    queue: OwnerQueue<Vec<SignRequest>>,
    is_job_running: bool,
    /// Unset if the link that started the job has ended.
    job_coordinator: Option<PublicKey>,
    /// All owners wait for the job.
    is_blocked: bool,
}

fn compute_total_cost(requests: &[SignRequest]) -> Cost {
    requests.iter().map(get_size_bytes).map(compute_cost).sum()
}

impl RequestQueue {
    pub fn push_requests(&mut self, owner: Owner, requests: Vec<SignRequest>) {
        let cost = compute_total_cost(&requests);
        if self.first.is_none() && self.queue.is_empty() && cost <= SLICE_COST {
            self.first = Some((owner, requests));
        } else {
            if let Some((owner, requests)) = self.first.take() {
                let cost = compute_total_cost(&requests);
                self.queue.push_item(owner, requests, cost);
            }
            self.queue.push_item(owner, requests, cost);
        }
        self.is_blocked = false;
    }

    pub fn requeue_batch(&mut self, batch: RoundBatch) {
        let requests = batch.rounds.into_iter().map(|round| round.request);
        self.push_requests(batch.owner, requests.collect());
    }

    pub fn remove_coordinator(&mut self, coordinator: &PublicKey) {
        self.first
            .take_if(|(owner, _)| owner.coordinator == *coordinator);
        self.queue.remove_coordinator(coordinator);
        self.job_coordinator.take_if(|other| other == coordinator);
    }

    fn is_ready(&self) -> bool {
        self.first.is_some() || !self.queue.is_empty() && !self.is_blocked
    }

    fn pop_requests(&mut self) -> Option<(Owner, Vec<SignRequest>)> {
        if self.first.is_some() || self.queue.is_empty() {
            return self.first.take();
        }
        let item = self.queue.pop_item(|_, requests| {
            !self.is_job_running || compute_total_cost(requests) <= SLICE_COST
        });
        self.is_blocked = item.is_none();
        item
    }
}

impl Signer {
    /// Applies the result of an [`Output::Verify`].
    pub fn handle_verification(&mut self, now: Time, result: VerificationResult) {
        self.advance_time(now);
        result.0(self);
    }

    fn finish_statement_job(
        &mut self,
        keyring: &Arc<Keyring>,
        owner: Owner,
        requests: Vec<SignRequest>,
        verification: Verification,
    ) {
        let queue = &mut self.request_queue;
        (queue.is_job_running, queue.is_blocked) = (false, false);
        if queue.job_coordinator.take().is_none() {
            return;
        }
        if Arc::ptr_eq(keyring, &self.keyring) {
            self.apply_verification(verification);
            self.start_audit_sync();
        } else {
            queue.push_requests(owner, requests);
        }
    }

    /// Returns whether requests wait for a further slice.
    pub fn has_queued_requests(&self) -> bool {
        self.request_queue.is_ready()
    }

    pub(super) fn has_link_work(&self) -> bool {
        let is_synced = self.evidence_sync.has_synced();
        self.request_queue.is_ready()
            || self.share_queue.has_approved_rounds()
            || self.links.values().any(|link| {
                link.pool.needs_reserve()
                    || is_synced && link.pool.has_offer(link.has_pending_rounds())
            })
    }

    /// Runs one slice. Reserves are filled only by a slice that does nothing else, so replies go first.
    pub(super) fn serve_links(&mut self) {
        let now = self.now.monotonic;
        self.start_large_requests();
        // An offer that replaces the pool must precede the replacements in this slice's replies.
        let has_offered = self.evidence_sync.has_synced() && self.send_offers();
        if has_offered || self.share_queue.has_approved_rounds() || self.request_queue.is_ready() {
            self.sign_approved_rounds();
            self.verify_slice();
        } else if let Some(link) = (self.links.values_mut()).find(|link| link.pool.needs_reserve())
        {
            link.pool.fill_reserve(now, &mut self.nonce_source);
        }
        self.resume_rate_limited_rounds();
        self.start_audit_sync();
    }

    /// Keeps the order of `items`. A single item is not worth waking another thread.
    pub(super) fn map_in_parallel<T: Send, U: Send>(
        &self,
        items: Vec<T>,
        map: impl Fn(T) -> U + Send + Sync,
    ) -> Vec<U> {
        match &self.thread_pool {
            Some(pool) if items.len() > 1 => {
                pool.install(|| items.into_par_iter().map(map).collect())
            }
            _ => items.into_iter().map(map).collect(),
        }
    }

    /// Returns whether there were any.
    fn send_offers(&mut self) -> bool {
        let offers: Vec<_> = (self.links.iter_mut())
            .filter(|(_, link)| link.pool.has_offer(link.has_pending_rounds()))
            .map(|(peer, link)| {
                (
                    *peer,
                    link.pool
                        .create_offer(self.now.monotonic, &mut self.nonce_source),
                )
            })
            .collect();
        let has_offered = !offers.is_empty();
        for (peer, offer) in offers {
            self.send_to_coordinator(peer, offer);
            self.update_gauges();
        }
        has_offered
    }

    fn verify_slice(&mut self) {
        let thread_count = (self.thread_pool.as_ref()).map_or(1, |pool| pool.current_num_threads());
        let mut slice = Vec::new();
        let mut slice_cost = 0;
        while slice_cost < SLICE_COST * thread_count as Cost
            && let Some((owner, requests)) = self.request_queue.pop_requests()
        {
            let cost = compute_total_cost(&requests);
            if cost <= SLICE_COST {
                slice_cost += cost;
                slice.push((owner, requests));
            } else {
                self.request_queue.is_job_running = true;
                self.request_queue.job_coordinator = Some(owner.coordinator);
                let (keyring, copies) = (self.keyring.clone(), requests.clone());
                let job = VerificationJob::new(
                    move || {
                        (
                            verify_messages(&keyring, vec![(owner, copies)]).remove(0),
                            keyring,
                        )
                    },
                    move |signer, (verification, keyring)| {
                        signer.finish_statement_job(&keyring, owner, requests, verification)
                    },
                );
                self.actions.outputs.push_back(Output::Verify(job));
            }
        }
        let keyring = &*self.keyring;
        for verification in self.map_in_parallel(slice, |(owner, requests)| {
            verify_messages(keyring, vec![(owner, requests)]).remove(0)
        }) {
            self.apply_verification(verification);
        }
    }
}
