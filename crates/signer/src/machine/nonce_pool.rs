//! The nonces of one coordinator link (N1 to N3).
//!
//! Every nonce, offered or not, belongs to one link and is dropped with it. A process that is
//! restored from a memory snapshot therefore cannot offer an old nonce on a new link.

use std::{collections::BTreeMap, mem, time::Duration};

use frostproof_frost::{Nonce, NonceGenerator};
use frostproof_protocol::{
    SigningKey,
    wire::{MAX_POOL_SIZE, SignerToCoordinator, WireCommitment},
};
use rand::{CryptoRng, RngExt};

use super::grace_nonces::GraceNonces;
use crate::Limits;

/// Replacements are generated this many at a time, and share one field inversion.
const RESERVE_SIZE: usize = 8;
/// Bounds the time for which one request for commitments delays queued rounds.
const MAX_OFFER_SIZE: usize = 64;
/// A new link gets this many commitments at once, which is enough for all but a burst.
const FILL_STEP_SIZE: usize = 16;
/// Each further step of its pool follows after a random part of this time. All signers connect to a
/// restarted coordinator together, and whole pools would delay the rounds of those first seconds.
const MAX_FILL_DELAY: Duration = Duration::from_secs(5);

pub(super) struct NonceSource {
    generator: NonceGenerator,
    rng: Box<dyn CryptoRng + Send>,
    lifetime: Duration,
    initial_pool_size: usize,
}

struct PooledNonce {
    nonce: Nonce,
    expires_at: Duration,
    /// Orders the offers of one pool.
    offer_number: u64,
}

impl NonceSource {
    pub fn new(operator_key: &SigningKey, rng: Box<dyn CryptoRng + Send>, limits: &Limits) -> Self {
        Self {
            generator: NonceGenerator::new(operator_key.as_bytes()),
            rng,
            lifetime: Duration::from_secs(limits.nonce_lifetime_seconds.get().into()),
            initial_pool_size: limits.initial_pool_size.get().into(),
        }
    }

    /// Returns a number from 0 up to 1, for jitter.
    pub fn draw_fraction(&mut self) -> f64 {
        self.rng.random()
    }

    fn generate_nonces(&mut self, now: Duration, count: usize) -> Vec<PooledNonce> {
        // The jitter keeps signers that started together from replacing their pools together.
        let expires_at = now + self.lifetime.mul_f64(self.rng.random_range(0.75..1.0));
        (self.generator.generate(count, &mut self.rng).into_iter())
            .map(|nonce| PooledNonce {
                nonce,
                expires_at,
                offer_number: 0,
            })
            .collect()
    }
}

#[derive(Default)]
pub(super) struct NoncePool {
    offered: BTreeMap<WireCommitment, PooledNonce>,
    /// Not offered yet. A reply takes its replacement from here and does not wait for arithmetic.
    reserve: Vec<PooledNonce>,
    /// No nonce of `offered` or `reserve` expires earlier.
    expiry_check_at: Option<Duration>,
    /// Of previous pools. A lifetime has at least a second, which bounds their number.
    replaced: GraceNonces,
    /// Of this pool while it was full; at most `MAX_POOL_SIZE`.
    evicted: GraceNonces,
    /// Commitments that are still to be offered.
    pending_count: usize,
    /// Replacements that wait for the end of a burst.
    deferred_count: usize,
    /// When a new link gets the next step of its pool.
    fill_at: Option<Duration>,
    /// The next offer is a step that leaves the pool incomplete.
    needs_fill_step: bool,
    offer_count: u64,
    must_replace_pool: bool,
    has_offered: bool,
    is_closed: bool,
}

impl NoncePool {
    pub fn new(limits: &Limits) -> Self {
        Self {
            pending_count: FILL_STEP_SIZE.min(limits.initial_pool_size.get().into()),
            needs_fill_step: usize::from(limits.initial_pool_size.get()) > FILL_STEP_SIZE,
            ..Self::default()
        }
    }

    /// Drops all nonces, and generates no more.
    pub fn close(&mut self) {
        *self = Self {
            is_closed: true,
            ..Self::default()
        };
    }

    pub fn has_offered(&self) -> bool {
        self.has_offered
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        [
            self.expiry_check_at,
            self.replaced.get_deadline(),
            self.evicted.get_deadline(),
            self.fill_at,
        ]
        .into_iter()
        .flatten()
        .min()
    }

    pub fn request_commitments(&mut self, count: usize) {
        if !self.is_closed {
            self.pending_count = (self.pending_count + count).min(MAX_POOL_SIZE);
        }
    }

    pub fn has_offer(&self, has_pending_rounds: bool) -> bool {
        self.pending_count > 0 || self.deferred_count > 0 && !has_pending_rounds
    }

    /// Returns whether a reply leaves without a replacement that would need arithmetic first. A burst
    /// beyond the standing pool needs its replacements to continue.
    pub fn defer_replacement(&mut self, source: &NonceSource) -> bool {
        let is_deferred = !self.is_closed
            && self.reserve.is_empty()
            && self.deferred_count < source.initial_pool_size;
        self.deferred_count += usize::from(is_deferred);
        is_deferred
    }

    /// Generates the next part of the pending commitments.
    pub fn create_offer(&mut self, now: Duration, source: &mut NonceSource) -> SignerToCoordinator {
        self.pending_count += mem::take(&mut self.deferred_count);
        let count = self.pending_count.min(MAX_OFFER_SIZE);
        self.pending_count -= count;
        self.has_offered = true;
        if mem::take(&mut self.needs_fill_step) {
            self.fill_at = Some(now + MAX_FILL_DELAY.mul_f64(source.rng.random_range(0.2..1.0)));
        }
        let nonces = self.generate_nonces(now, count, source);
        SignerToCoordinator::Commitments {
            commitments: nonces
                .into_iter()
                .map(|item| self.offer(now, item))
                .collect(),
            replaces_pool: mem::take(&mut self.must_replace_pool),
        }
    }

    pub fn contains(&self, commitment: &WireCommitment) -> bool {
        self.offered.contains_key(commitment)
            || self.replaced.contains(commitment)
            || self.evicted.contains(commitment)
    }

    /// N2: removes the nonce with both points of `commitment`.
    pub fn take_nonce(&mut self, commitment: &WireCommitment) -> Option<Nonce> {
        (self.offered.remove(commitment).map(|entry| entry.nonce))
            .or_else(|| self.replaced.take_nonce(commitment))
            .or_else(|| self.evicted.take_nonce(commitment))
    }

    /// Offers one nonce in exchange for a consumed one, unless the pool is closed.
    pub fn create_replacement(
        &mut self,
        now: Duration,
        source: &mut NonceSource,
    ) -> Option<WireCommitment> {
        if self.is_closed {
            return None;
        }
        if self.reserve.is_empty() {
            self.fill_reserve(now, source);
        }
        self.reserve.pop().map(|entry| self.offer(now, entry))
    }

    pub fn needs_reserve(&self) -> bool {
        self.has_offered && self.reserve.is_empty()
    }

    pub fn fill_reserve(&mut self, now: Duration, source: &mut NonceSource) {
        self.reserve = self.generate_nonces(now, RESERVE_SIZE, source);
    }

    /// Drops all nonces with no grace period, and starts a new pool.
    pub fn drop_nonces(&mut self, source: &NonceSource) {
        if self.has_offered {
            *self = Self {
                pending_count: source.initial_pool_size,
                must_replace_pool: true,
                has_offered: true,
                ..Self::default()
            };
        }
    }

    /// Fills a new pool, and replaces one once its oldest nonce expires. A busy pool consumes its nonces earlier, so
    /// this also shrinks a pool that a burst has grown.
    pub fn handle_deadlines(&mut self, now: Duration, source: &NonceSource) {
        if self.fill_at.take_if(|at| *at <= now).is_some() {
            let pool_size = self.offered.len() + self.pending_count + self.deferred_count;
            let missing_count = source.initial_pool_size.saturating_sub(pool_size);
            self.pending_count += missing_count.min(FILL_STEP_SIZE);
            self.needs_fill_step = missing_count > FILL_STEP_SIZE;
        }
        if self.expiry_check_at.is_some_and(|at| at <= now) {
            let nonces = self.offered.values().chain(&self.reserve);
            self.expiry_check_at = nonces.map(|entry| entry.expires_at).min();
            if let Some(expired_at) = self.expiry_check_at.filter(|at| *at <= now) {
                let (mut replaced, evicted) =
                    (mem::take(&mut self.replaced), mem::take(&mut self.evicted));
                for (commitment, entry) in mem::take(&mut self.offered) {
                    replaced.insert_nonce(expired_at, commitment, entry.nonce);
                }
                self.drop_nonces(source);
                (self.replaced, self.evicted) = (replaced, evicted);
            }
        }
        self.replaced.drop_expired_nonces(now);
        self.evicted.drop_expired_nonces(now);
    }

    fn generate_nonces(
        &mut self,
        now: Duration,
        count: usize,
        source: &mut NonceSource,
    ) -> Vec<PooledNonce> {
        let nonces = source.generate_nonces(now, count);
        let expires_at = nonces.first().map(|entry| entry.expires_at);
        self.expiry_check_at = self.expiry_check_at.into_iter().chain(expires_at).min();
        nonces
    }

    /// A full pool evicts its oldest nonce. Coordinators use commitments in order, so that one is
    /// most likely lost, and keeping it would starve the link.
    fn offer(&mut self, now: Duration, mut entry: PooledNonce) -> WireCommitment {
        if self.offered.len() >= MAX_POOL_SIZE
            && let Some((&oldest, _)) = self
                .offered
                .iter()
                .min_by_key(|(_, entry)| entry.offer_number)
            && let Some(evicted) = self.offered.remove(&oldest)
        {
            self.evicted.insert_nonce(now, oldest, evicted.nonce);
            self.evicted.keep_newest_nonces(MAX_POOL_SIZE);
        }
        entry.offer_number = self.offer_count;
        self.offer_count += 1;
        let commitment = entry.nonce.get_commitment();
        self.offered.insert(commitment, entry);
        commitment
    }
}
