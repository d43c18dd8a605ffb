//! The nonces of one coordinator link (N1 to N3).
//!
//! Every nonce, offered or not, belongs to one link and is dropped with it. A process that is
//! restored from a memory snapshot therefore cannot offer an old nonce on a new link. That includes the nonces that a
//! job is deriving: only the pool that ordered them accepts them, and only until it drops its nonces.

use std::{mem, sync::Arc, time::Duration};

use frostproof_frost::{Nonce, NonceGenerator, NonceRandomness};
use frostproof_protocol::{
    SigningKey,
    wire::{MAX_POOL_SIZE, SignerToCoordinator, WireCommitment},
};
use rand::{CryptoRng, RngExt};

use super::{grace_nonces::GraceNonces, offered_nonces::OfferedNonces};
use crate::Limits;

/// Replacements are generated this many at a time, and share one field inversion.
const RESERVE_SIZE: usize = 8;
/// Bounds the time for which one request for commitments delays queued rounds.
pub(super) const MAX_OFFER_SIZE: usize = 64;
/// A new link gets this many commitments at once, which is enough for all but a burst.
const FILL_STEP_SIZE: usize = 16;
/// Each further step of its pool follows after a random part of this time. All signers connect to a
/// restarted coordinator together, and whole pools would delay the rounds of those first seconds.
const MAX_FILL_DELAY: Duration = Duration::from_secs(5);
/// A pool stands at up to this multiple of its initial size while other coordinators are away.
const MAX_POOL_GROWTH: usize = 2;

pub(super) struct NonceSource {
    generator: Arc<NonceGenerator>,
    rng: Box<dyn CryptoRng + Send>,
    lifetime: Duration,
    initial_pool_size: usize,
    /// The size to which each pool is filled.
    standing_pool_size: usize,
    fill_step_size: usize,
    /// The most pools that were open at once.
    max_open_count: usize,
    pool_count: u64,
}

/// The random bytes of nonces for one pool. Any thread can derive the nonces.
pub(super) struct NonceOrder {
    generator: Arc<NonceGenerator>,
    randomness: NonceRandomness,
    pool_id: u64,
    expires_at: Duration,
}

/// The result of a [`NonceOrder`].
pub(super) struct DerivedNonces {
    nonces: Vec<Nonce>,
    pool_id: u64,
    expires_at: Duration,
}

impl NonceOrder {
    pub fn get_nonce_count(&self) -> usize {
        self.randomness.get_nonce_count()
    }

    pub fn derive_nonces(self) -> DerivedNonces {
        DerivedNonces {
            nonces: self.generator.derive_nonces(self.randomness),
            pool_id: self.pool_id,
            expires_at: self.expires_at,
        }
    }
}

struct PooledNonce {
    nonce: Nonce,
    expires_at: Duration,
}

impl NonceSource {
    pub fn new(operator_key: &SigningKey, rng: Box<dyn CryptoRng + Send>, limits: &Limits) -> Self {
        Self {
            generator: Arc::new(NonceGenerator::new(operator_key.as_bytes())),
            pool_count: 0,
            rng,
            lifetime: Duration::from_secs(limits.nonce_lifetime_seconds.get().into()),
            initial_pool_size: limits.get_initial_pool_size(),
            standing_pool_size: limits.get_initial_pool_size(),
            fill_step_size: FILL_STEP_SIZE,
            max_open_count: 0,
        }
    }

    /// Divides the nonces of the coordinators that are away or banned among the others, which get their
    /// part of a release too. The pools that are filling likewise get the steps of the full ones.
    pub fn divide_among_pools<'a>(&mut self, pools: impl Iterator<Item = &'a NoncePool> + Clone) {
        let open_pools = pools.filter(|pool| !pool.is_closed);
        let open_count = open_pools.clone().count().max(1);
        let filling_count = open_pools.filter(|pool| pool.is_filling()).count().max(1);
        self.max_open_count = self.max_open_count.max(open_count);
        self.standing_pool_size = (self.initial_pool_size * self.max_open_count / open_count)
            .min(MAX_POOL_GROWTH * self.initial_pool_size)
            .min(MAX_POOL_SIZE);
        self.fill_step_size = FILL_STEP_SIZE * open_count / filling_count;
    }

    fn draw_fill_delay(&mut self) -> Duration {
        MAX_FILL_DELAY.mul_f64(self.rng.random_range(0.2..1.0))
    }

    /// Returns a number from 0 up to 1, for jitter.
    pub fn draw_fraction(&mut self) -> f64 {
        self.rng.random()
    }
}

#[derive(Default)]
pub(super) struct NoncePool {
    /// Unique in this process. It is assigned by the first order after the pool has dropped its nonces.
    id: Option<u64>,
    /// The nonces that jobs are deriving.
    ordered_count: usize,
    offered: OfferedNonces,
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
    /// The standing size for which the pool was last filled.
    standing_size: usize,
    /// When the pool gets its next step towards the standing size.
    fill_at: Option<Duration>,
    /// The next offer is a step that leaves the pool incomplete.
    needs_fill_step: bool,
    must_replace_pool: bool,
    has_offered: bool,
    is_closed: bool,
}

impl NoncePool {
    pub fn new(limits: &Limits) -> Self {
        Self {
            pending_count: FILL_STEP_SIZE.min(limits.get_initial_pool_size()),
            standing_size: limits.get_initial_pool_size(),
            needs_fill_step: limits.get_initial_pool_size() > FILL_STEP_SIZE,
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

    fn is_filling(&self) -> bool {
        self.needs_fill_step || self.fill_at.is_some()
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

    pub fn has_offer(&self, is_in_burst: impl FnOnce() -> bool) -> bool {
        self.pending_count > 0 || self.deferred_count > 0 && !is_in_burst()
    }

    pub fn must_replace_pool(&self) -> bool {
        self.must_replace_pool
    }

    pub fn get_ordered_count(&self) -> usize {
        self.ordered_count
    }

    /// Returns how many more replacements can wait for the end of a burst. A burst beyond the standing
    /// pool needs its replacements to continue.
    pub fn count_deferrable_replacements(&self, source: &NonceSource) -> usize {
        (source.standing_pool_size).saturating_sub(self.deferred_count)
    }

    /// Returns whether a reply leaves without a replacement that would need arithmetic first.
    pub fn defer_replacement(&mut self, source: &NonceSource) -> bool {
        let is_deferred = !self.is_closed
            && self.reserve.is_empty()
            && self.count_deferrable_replacements(source) > 0;
        self.deferred_count += usize::from(is_deferred);
        is_deferred
    }

    /// Orders the next part of the pending commitments, for [`Self::create_offer`].
    pub fn order_offer(&mut self, now: Duration, source: &mut NonceSource) -> NonceOrder {
        self.pending_count += mem::take(&mut self.deferred_count);
        let count = self.pending_count.min(MAX_OFFER_SIZE);
        self.pending_count -= count;
        if mem::take(&mut self.needs_fill_step) {
            self.fill_at = Some(now + source.draw_fill_delay());
        }
        self.order_nonces(now, count, source)
    }

    /// Returns `None` if the pool has dropped its nonces since the order.
    pub fn create_offer(
        &mut self,
        now: Duration,
        nonces: DerivedNonces,
    ) -> Option<SignerToCoordinator> {
        let nonces = self.accept_nonces(nonces)?;
        self.has_offered = true;
        Some(SignerToCoordinator::Commitments {
            commitments: nonces.map(|entry| self.offer(now, entry)).collect(),
            replaces_pool: mem::take(&mut self.must_replace_pool),
        })
    }

    /// Orders `count` replacements, for [`Self::extend_reserve`].
    pub fn order_replacements(
        &mut self,
        now: Duration,
        count: usize,
        source: &mut NonceSource,
    ) -> Option<NonceOrder> {
        (count > 0 && !self.is_closed).then(|| self.order_nonces(now, count, source))
    }

    pub fn extend_reserve(&mut self, nonces: DerivedNonces) {
        if let Some(nonces) = self.accept_nonces(nonces) {
            self.reserve.extend(nonces);
        }
    }

    pub fn contains(&self, commitment: &WireCommitment) -> bool {
        self.offered.contains(commitment)
            || self.replaced.contains(commitment)
            || self.evicted.contains(commitment)
    }

    /// N2: removes the nonce with both points of `commitment`.
    pub fn take_nonce(&mut self, commitment: &WireCommitment) -> Option<Nonce> {
        self.offered
            .take_nonce(commitment)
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

    /// Like [`Self::create_replacement`], but leaves the arithmetic to a later offer.
    pub fn take_replacement(&mut self, now: Duration) -> Option<WireCommitment> {
        let replacement = self.reserve.pop().map(|entry| self.offer(now, entry));
        self.request_commitments(replacement.is_none().into());
        replacement
    }

    pub fn needs_reserve(&self) -> bool {
        self.has_offered && self.reserve.is_empty()
    }

    pub fn fill_reserve(&mut self, now: Duration, source: &mut NonceSource) {
        let order = self.order_nonces(now, RESERVE_SIZE, source);
        self.extend_reserve(order.derive_nonces());
    }

    /// Drops all nonces with no grace period, and starts a new pool.
    pub fn drop_nonces(&mut self, source: &NonceSource) {
        if self.id.is_some() || self.has_offered {
            *self = Self {
                pending_count: source.standing_pool_size,
                standing_size: source.standing_pool_size,
                must_replace_pool: true,
                has_offered: self.has_offered,
                ..Self::default()
            };
        }
    }

    /// Fills a new pool, and replaces one once its oldest nonce expires. A busy pool consumes its nonces earlier, so
    /// this also shrinks a pool that a burst has grown.
    pub fn handle_deadlines(&mut self, now: Duration, source: &mut NonceSource) {
        let previous_size = mem::replace(&mut self.standing_size, source.standing_pool_size);
        if previous_size < self.standing_size && !self.is_closed && !self.is_filling() {
            self.fill_at = Some(now + source.draw_fill_delay());
        }
        if self.fill_at.take_if(|at| *at <= now).is_some() {
            let pool_size =
                self.offered.len() + self.pending_count + self.deferred_count + self.ordered_count;
            let missing_count = self.standing_size.saturating_sub(pool_size);
            self.pending_count += missing_count.min(source.fill_step_size);
            self.needs_fill_step = missing_count > source.fill_step_size;
        }
        if self.expiry_check_at.is_some_and(|at| at <= now) {
            let reserve_times = self.reserve.iter().map(|entry| entry.expires_at);
            self.expiry_check_at = self.offered.iter_expiry_times().chain(reserve_times).min();
            if let Some(expired_at) = self.expiry_check_at.filter(|at| *at <= now) {
                let (mut replaced, evicted) =
                    (mem::take(&mut self.replaced), mem::take(&mut self.evicted));
                for nonce in mem::take(&mut self.offered).into_nonces() {
                    replaced.insert_nonce(expired_at, nonce.get_commitment(), nonce);
                }
                self.drop_nonces(source);
                (self.replaced, self.evicted) = (replaced, evicted);
            }
        }
        self.replaced.drop_expired_nonces(now);
        self.evicted.drop_expired_nonces(now);
    }

    fn order_nonces(
        &mut self,
        now: Duration,
        count: usize,
        source: &mut NonceSource,
    ) -> NonceOrder {
        let pool_id = *self.id.get_or_insert_with(|| {
            source.pool_count += 1;
            source.pool_count
        });
        // The jitter keeps signers that started together from replacing their pools together.
        let expires_at = now + (source.lifetime).mul_f64(source.rng.random_range(0.75..1.0));
        self.ordered_count += count;
        NonceOrder {
            generator: source.generator.clone(),
            randomness: NonceGenerator::draw_randomness(count, &mut source.rng),
            pool_id,
            expires_at,
        }
    }

    /// N3: drops the nonces of an order that another pool made.
    fn accept_nonces(
        &mut self,
        derived: DerivedNonces,
    ) -> Option<impl Iterator<Item = PooledNonce> + use<>> {
        if self.id != Some(derived.pool_id) {
            return None;
        }
        let expires_at = derived.expires_at;
        self.ordered_count -= derived.nonces.len();
        self.expiry_check_at = self.expiry_check_at.into_iter().chain([expires_at]).min();
        Some(
            derived
                .nonces
                .into_iter()
                .map(move |nonce| PooledNonce { nonce, expires_at }),
        )
    }

    /// A full pool evicts its oldest nonce. Coordinators use commitments in order, so that one is
    /// most likely lost, and keeping it would starve the link.
    fn offer(&mut self, now: Duration, entry: PooledNonce) -> WireCommitment {
        if self.offered.len() >= MAX_POOL_SIZE
            && let Some(nonce) = self.offered.take_oldest_nonce()
        {
            self.evicted
                .insert_nonce(now, nonce.get_commitment(), nonce);
            self.evicted.keep_newest_nonces(MAX_POOL_SIZE);
        }
        let commitment = entry.nonce.get_commitment();
        self.offered.insert_nonce(entry.nonce, entry.expires_at);
        commitment
    }
}
