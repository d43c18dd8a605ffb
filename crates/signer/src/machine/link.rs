//! Coordinator links: admission within each link's limits, and round-robin service.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Bound,
    time::Duration,
};

use frostproof_node::TokenBucket;
use frostproof_protocol::{
    MemberIndex, PublicKey, ShareEnvelope, Signed,
    wire::{
        CoordinatorToSigner, DeclineReason, MAX_POOL_SIZE, SignRequest, SignerToCoordinator,
        WireCommitment,
    },
};

use super::{Signer, nonce_pool::NoncePool, shares::ApprovedRound, verification::VerifiedRound};
use crate::Limits;

/// Each round needs its own nonce, so an honest coordinator stays below this.
const MAX_PENDING_ROUND_COUNT: usize = 2 * MAX_POOL_SIZE;
const MAX_PENDING_BYTES: usize = 64 << 20;
/// The replies of one slice share a write, and wait for each other.
const SLICE_ROUNDS_PER_THREAD: usize = 8;
/// Ends a slice early, because hashing dominates the cost of a large statement.
const SLICE_BYTES_PER_THREAD: usize = 256 << 10;

pub(super) struct CoordinatorLink {
    pub pool: NoncePool,
    queue: VecDeque<Box<SignRequest>>,
    /// Rounds that wait for the policy hook, by query id.
    waiting_rounds: BTreeMap<u64, VerifiedRound>,
    pub approved_rounds: Vec<ApprovedRound>,
    /// Shares that wait for the audit log.
    pub held_shares: Vec<(ApprovedRound, Signed<ShareEnvelope>)>,
    /// The size of the requests in all of these.
    pending_bytes: usize,
    round_bucket: TokenBucket,
    byte_bucket: TokenBucket,
}

fn get_size_bytes(request: &SignRequest) -> usize {
    let entry_bytes = size_of::<(MemberIndex, WireCommitment)>();
    request.statement.get_size_bytes() + request.commitments.len() * entry_bytes
}

impl CoordinatorLink {
    pub fn new(limits: &Limits) -> Self {
        let create_bucket = |rate: u32| TokenBucket::new(rate.into(), rate.into());
        Self {
            pool: NoncePool::new(limits),
            queue: VecDeque::new(),
            waiting_rounds: BTreeMap::new(),
            approved_rounds: Vec::new(),
            held_shares: Vec::new(),
            pending_bytes: 0,
            round_bucket: create_bucket(limits.rounds_per_second.get()),
            byte_bucket: create_bucket(limits.bytes_per_second),
        }
    }

    pub fn insert_waiting_round(&mut self, query_id: u64, round: VerifiedRound) {
        self.pending_bytes += get_size_bytes(&round.request);
        self.waiting_rounds.insert(query_id, round);
    }

    pub fn remove_waiting_round(&mut self, query_id: u64) -> Option<VerifiedRound> {
        let round = self.waiting_rounds.remove(&query_id)?;
        self.pending_bytes -= get_size_bytes(&round.request);
        Some(round)
    }

    pub fn insert_approved_round(&mut self, approved: ApprovedRound) {
        self.pending_bytes += get_size_bytes(&approved.round.request);
        self.approved_rounds.push(approved);
    }

    pub fn release_request(&mut self, request: &SignRequest) {
        self.pending_bytes -= get_size_bytes(request);
    }

    fn try_admit(&mut self, now: Duration, size_bytes: usize) -> bool {
        self.queue.len() + self.waiting_rounds.len() + self.held_shares.len()
            < MAX_PENDING_ROUND_COUNT
            && self.pending_bytes + size_bytes <= MAX_PENDING_BYTES
            && self.round_bucket.try_take(now, 1.0)
            && self.byte_bucket.try_take(now, size_bytes as f64)
    }
}

impl Signer {
    pub(super) fn handle_coordinator_message(
        &mut self,
        peer: PublicKey,
        message: CoordinatorToSigner,
    ) {
        let Some(link) = self.links.get_mut(&peer) else {
            return;
        };
        match message {
            CoordinatorToSigner::Ping { token } => {
                self.send_to_coordinator(peer, SignerToCoordinator::Pong { token });
            }
            CoordinatorToSigner::RequestCommitments { count } => {
                link.pool.request_commitments(count.into());
            }
            CoordinatorToSigner::Sign(request) => {
                let size_bytes = get_size_bytes(&request);
                if self.bans.contains_key(&peer) {
                    self.decline_round(peer, &request, DeclineReason::BannedCoordinator);
                } else if link.try_admit(self.now.monotonic, size_bytes) {
                    link.pending_bytes += size_bytes;
                    link.queue.push_back(request);
                } else {
                    self.decline_round(peer, &request, DeclineReason::RateLimited);
                }
            }
        }
    }

    pub(super) fn has_link_work(&self) -> bool {
        let is_synced = self.evidence_sync.has_synced();
        self.links.values().any(|link| {
            !link.queue.is_empty()
                || !link.approved_rounds.is_empty()
                || link.pool.needs_reserve()
                || is_synced && link.pool.owes_commitments()
        })
    }

    /// Runs one slice. Reserves are filled only by a slice that sends nothing, so replies go first.
    pub(super) fn serve_links(&mut self) {
        let now = self.now.monotonic;
        let mut offers = Vec::new();
        if self.evidence_sync.has_synced() {
            for (peer, link) in &mut self.links {
                if link.pool.owes_commitments() {
                    offers.push((*peer, link.pool.create_offer(now, &mut self.nonce_source)));
                }
            }
        }
        // An offer that replaces the pool must precede the replacements in this slice's replies.
        let has_offered = !offers.is_empty();
        for (peer, offer) in offers {
            self.send_to_coordinator(peer, offer);
            self.update_gauges();
        }
        let has_signed = self.sign_approved_rounds();
        let requests = self.dequeue_slice();
        if !requests.is_empty() {
            self.process_rounds(requests);
        } else if !has_offered
            && !has_signed
            && let Some(link) = (self.links.values_mut()).find(|link| link.pool.needs_reserve())
        {
            link.pool.fill_reserve(now, &mut self.nonce_source);
        }
    }

    /// Lets rounds that were checked under the previous manifest and policy start again.
    pub(super) fn requeue_waiting_rounds(&mut self) {
        for link in self.links.values_mut() {
            while let Some((_, round)) = link.waiting_rounds.pop_last() {
                link.queue.push_front(Box::new(round.request));
            }
        }
    }

    fn dequeue_slice(&mut self) -> Vec<(PublicKey, Box<SignRequest>)> {
        let thread_count = (self.thread_pool.as_ref()).map_or(1, |pool| pool.current_num_threads());
        let mut requests = Vec::new();
        let mut slice_bytes = 0;
        while requests.len() < SLICE_ROUNDS_PER_THREAD * thread_count
            && slice_bytes < SLICE_BYTES_PER_THREAD * thread_count
            && let Some((peer, request)) = self.dequeue_next_request()
        {
            slice_bytes += get_size_bytes(&request);
            requests.push((peer, request));
        }
        requests
    }

    fn dequeue_next_request(&mut self) -> Option<(PublicKey, Box<SignRequest>)> {
        let after_last = (
            Bound::Excluded(self.last_served_coordinator),
            Bound::Unbounded,
        );
        let (&peer, _) = (self.links.range(after_last).chain(&self.links))
            .find(|(_, link)| !link.queue.is_empty())?;
        self.last_served_coordinator = peer;
        let link = self.links.get_mut(&peer)?;
        let request = link.queue.pop_front()?;
        link.pending_bytes -= get_size_bytes(&request);
        if link.queue.is_empty() {
            link.queue.shrink_to(SLICE_ROUNDS_PER_THREAD);
        }
        Some((peer, request))
    }
}
