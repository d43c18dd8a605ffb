//! Coordinator links: admission within each link's limits, and the one reply to each round.

use std::{collections::BTreeMap, time::Duration};

use frostproof_flow::{FairQueue, SizeClass, compute_cost};
use frostproof_node::TokenBucket;
use frostproof_protocol::{
    Hash, MAX_MEMBER_COUNT, MemberIndex, PublicKey,
    wire::{
        CoordinatorToSigner, DeclineReason, DeclineStatus, MAX_BATCH_PACKAGE_COUNT, MAX_POOL_SIZE,
        RoundOutcome, SignRequest, SignerToCoordinator, TrafficClass, WireCommitment,
    },
};

use super::{Signer, nonce_pool::NoncePool, owner_queue::Owner};
use crate::Limits;

/// For one group of one link. The whole link may have twice as much, so that a stuck group leaves
/// room for the others. Each round needs its own nonce, so an honest coordinator stays below this.
const MAX_GROUP_USAGE: Usage = Usage {
    round_count: 2 * MAX_POOL_SIZE,
    size_bytes: 64 << 20,
};

/// The answer to a `QueryDecline` costs a signature on the state machine's thread.
const MAX_QUERIES_PER_SECOND: u32 = 20_000;

/// Rounds between their admission and their reply.
#[derive(Clone, Copy, Default)]
struct Usage {
    round_count: usize,
    size_bytes: usize,
}

impl Usage {
    fn has_room(self, size_bytes: usize, group_count: usize) -> bool {
        self.round_count < group_count * MAX_GROUP_USAGE.round_count
            && self.size_bytes + size_bytes <= group_count * MAX_GROUP_USAGE.size_bytes
    }
}

pub(super) struct CoordinatorLink {
    /// How many links this process had started before.
    pub index: u64,
    pub pool: NoncePool,
    usage: Usage,
    /// By descriptor hash.
    group_usages: BTreeMap<Hash, Usage>,
    round_bucket: TokenBucket,
    query_bucket: TokenBucket,
    /// Charged for all rounds. Only large ones wait for it.
    byte_bucket: TokenBucket,
    small_byte_bucket: TokenBucket,
    /// Admitted large rounds, by descriptor hash. If they were declined, each retry would drain
    /// the buckets that are full, and t members would never have tokens together.
    large_requests: FairQueue<Hash, (TrafficClass, Vec<SignRequest>)>,
}

pub(super) fn get_size_bytes(request: &SignRequest) -> usize {
    let entry_bytes = size_of::<(MemberIndex, WireCommitment)>();
    request.statement.get_size_bytes() + request.commitments.len() * entry_bytes
}

fn is_large(request: &SignRequest) -> bool {
    SizeClass::from_size_bytes(request.statement.get_size_bytes()) == SizeClass::Large
}

/// Only such rounds can share the check of their authorization (P8).
fn is_same_request(left: &SignRequest, right: &SignRequest) -> bool {
    left.request_id == right.request_id
        && left.descriptor_hash == right.descriptor_hash
        && left.authorization == right.authorization
        && left.statement == right.statement
}

impl CoordinatorLink {
    pub fn new(index: u64, limits: &Limits) -> Self {
        let create_bucket = |rate: u32| TokenBucket::new(rate.into(), rate.into());
        Self {
            index,
            pool: NoncePool::new(limits),
            usage: Usage::default(),
            group_usages: BTreeMap::new(),
            round_bucket: create_bucket(limits.rounds_per_second.get()),
            query_bucket: create_bucket(limits.rounds_per_second.get().min(MAX_QUERIES_PER_SECOND)),
            byte_bucket: create_bucket(limits.bytes_per_second),
            small_byte_bucket: create_bucket(limits.bytes_per_second),
            large_requests: FairQueue::default(),
        }
    }

    pub fn has_pending_rounds(&self) -> bool {
        self.usage.round_count > 0
    }

    pub fn has_only_rounds_of(&self, descriptor_hash: &Hash) -> bool {
        self.group_usages.keys().eq([descriptor_hash])
    }

    /// Call exactly once for each admitted request.
    pub fn release_request(&mut self, request: &SignRequest) {
        let group_usage = (self.group_usages.get_mut(&request.descriptor_hash))
            .expect("the request was admitted");
        for usage in [&mut self.usage, &mut *group_usage] {
            usage.round_count -= 1;
            usage.size_bytes -= get_size_bytes(request);
        }
        if group_usage.round_count == 0 {
            self.group_usages.remove(&request.descriptor_hash);
        }
    }

    /// Returns when the next large round may start, which leaves a deficit if it exceeds the tokens.
    pub fn get_large_request_deadline(&self) -> Option<Duration> {
        (!self.large_requests.is_empty()).then(|| self.byte_bucket.get_refill_time(0.0))
    }

    fn try_admit(&mut self, now: Duration, request: &SignRequest) -> bool {
        let size_bytes = get_size_bytes(request);
        let group_usage = self.group_usages.get(&request.descriptor_hash);
        let small_bytes = if is_large(request) {
            0.0
        } else {
            size_bytes as f64
        };
        let is_admitted = group_usage.is_none_or(|usage| usage.has_room(size_bytes, 1))
            && self.usage.has_room(size_bytes, 2)
            && self.small_byte_bucket.has_tokens(now, small_bytes)
            && self.round_bucket.try_take(now, 1.0);
        if is_admitted {
            self.small_byte_bucket.add_tokens(now, -small_bytes);
            self.byte_bucket.add_tokens(now, -small_bytes);
            let group_usage = self
                .group_usages
                .entry(request.descriptor_hash)
                .or_default();
            for usage in [&mut self.usage, group_usage] {
                usage.round_count += 1;
                usage.size_bytes += size_bytes;
            }
        }
        is_admitted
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
                self.admit_requests(peer, TrafficClass::Single, vec![*request]);
            }
            CoordinatorToSigner::SignBatch(batch) => {
                self.admit_requests(peer, TrafficClass::Single, batch.into_requests());
            }
            CoordinatorToSigner::SignRounds(batch) => {
                let class = batch.class;
                let mut rounds = batch.into_rounds().into_iter().peekable();
                while let Some(first) = rounds.next() {
                    let mut requests = vec![first];
                    while requests.len() < MAX_BATCH_PACKAGE_COUNT
                        && let Some(next) =
                            rounds.next_if(|next| is_same_request(next, &requests[0]))
                    {
                        requests.push(next);
                    }
                    self.admit_requests(peer, class, requests);
                }
            }
            CoordinatorToSigner::QueryDecline { query, nonce } => {
                if link.query_bucket.try_take(self.now.monotonic, 1.0) {
                    let status = Box::new(self.keyring.sign_object(DeclineStatus {
                        query: *query,
                        nonce,
                        decline: self.find_current_decline(&query),
                    }));
                    self.send_to_coordinator(peer, SignerToCoordinator::DeclineStatus(status));
                }
            }
        }
    }

    /// Drops the link's nonces, and its rounds in every stage.
    pub(super) fn end_link(&mut self, peer: &PublicKey) {
        self.links.remove(peer);
        self.request_queue.remove_coordinator(peer);
        self.hook_queue.remove_coordinator(peer);
        self.replay_detector.remove_coordinator(peer);
        self.job_tokens.remove_coordinator(peer);
        if let Some(limiter) = &mut self.rate_limiter {
            limiter.remove_coordinator(peer);
        }
        self.share_queue.remove_coordinator(peer);
    }

    /// `peer` must have a round in progress.
    pub(super) fn get_link(&mut self, peer: &PublicKey) -> &mut CoordinatorLink {
        self.links
            .get_mut(peer)
            .expect("rounds end with their link")
    }

    /// Ends an admitted round with a transient decline.
    pub(super) fn decline_round(
        &mut self,
        peer: PublicKey,
        request: &SignRequest,
        reason: DeclineReason,
    ) {
        self.get_link(&peer).release_request(request);
        self.reply_without_share(peer, request, RoundOutcome::Decline(reason));
    }

    /// N2: burns the request's nonce. It is searched among all entries, because the signer's own
    /// entry is unknown in a malformed request or an unknown group.
    pub(super) fn reply_without_share(
        &mut self,
        peer: PublicKey,
        request: &SignRequest,
        outcome: RoundOutcome,
    ) {
        if let RoundOutcome::Decline(reason) = outcome {
            tracing::debug!(request_id = %request.request_id, ?reason, "declining a round");
            self.metrics.count_decline(reason);
        }
        let mut entries = request.commitments.iter().take(MAX_MEMBER_COUNT);
        let replacement = self.links.get_mut(&peer).and_then(|link| {
            entries.find_map(|(_, commitment)| link.pool.take_nonce(commitment))?;
            link.pool
                .create_replacement(self.now.monotonic, &mut self.nonce_source)
        });
        let round_counter = request.round_id.counter;
        self.send_to_coordinator(
            peer,
            SignerToCoordinator::Reply {
                round_counter,
                outcome,
                replacement,
            },
        );
    }

    pub(super) fn start_large_requests(&mut self) {
        let now = self.now.monotonic;
        for (&coordinator, link) in &mut self.links {
            while link.byte_bucket.has_tokens(now, 0.0)
                && let Some((group, (class, requests))) = link.large_requests.pop()
            {
                let size_bytes: usize = requests.iter().map(get_size_bytes).sum();
                link.byte_bucket.add_tokens(now, -(size_bytes as f64));
                (self.request_queue).push_message(class, (Owner { coordinator, group }, requests));
            }
        }
    }

    /// `requests` are admitted, and not empty.
    pub(super) fn queue_requests(
        &mut self,
        coordinator: PublicKey,
        class: TrafficClass,
        requests: Vec<SignRequest>,
    ) {
        let group = requests[0].descriptor_hash;
        (self.request_queue).push_message(class, (Owner { coordinator, group }, requests));
    }

    fn admit_requests(
        &mut self,
        coordinator: PublicKey,
        class: TrafficClass,
        mut requests: Vec<SignRequest>,
    ) {
        let (now, group) = (self.now.monotonic, requests[0].descriptor_hash);
        requests.retain(|request| {
            let reason = if self.bans.contains_key(&coordinator) {
                DeclineReason::BannedCoordinator
            } else if self.get_link(&coordinator).try_admit(now, request) {
                return true;
            } else {
                DeclineReason::RateLimited
            };
            self.reply_without_share(coordinator, request, RoundOutcome::Decline(reason));
            false
        });
        if requests.first().is_some_and(is_large) {
            let cost = compute_cost(requests.iter().map(get_size_bytes).sum());
            (self.get_link(&coordinator).large_requests).push_back(group, (class, requests), cost);
            self.start_large_requests();
        } else if !requests.is_empty() {
            self.queue_requests(coordinator, class, requests);
        }
    }
}
