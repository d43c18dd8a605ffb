//! Shares the organization's `rate_limit` among coordinators and groups (P9).
//!
//! A statement keeps its age when its round is declined. So the members of a
//! group spend their tokens on the same statements, whenever the retries arrive.

use std::{
    collections::{HashMap, hash_map::Entry},
    iter,
    time::Duration,
};

use frostproof_flow::ROUND_COST;
use frostproof_protocol::{Hash, PublicKey};

use super::{
    RECENT_STATEMENT_COUNT, owner_queue::OwnerQueue, recent_map::RecentMap,
    shared_bucket::SharedBucket, verification::RoundBatch,
};
use crate::RateLimit;

/// A round that would wait this long for its token is declined, so that other members are asked.
const MAX_WAIT: Duration = Duration::from_secs(1);
/// Exceeds the backoff of retries: a statement that is not requested for this long needs no token.
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(3);

/// A position in the queue. An owner's first one outlasts the decline of its round, so that every
/// owner has its turn however low the rate is.
#[derive(Default)]
struct Reservation {
    requested_at: Duration,
    batches: Vec<RoundBatch>,
}

pub(super) enum Admission {
    Admitted(RoundBatch),
    Queued,
    Declined(RoundBatch),
}

pub(super) struct RateLimiter {
    bucket: SharedBucket,
    token_interval: Duration,
    /// The authorization hashes that have had their token.
    admitted: RecentMap<Hash, ()>,
    /// The order in which statements first had to wait. It outlasts their reservations.
    arrival_numbers: RecentMap<Hash, u64>,
    arrival_count: u64,
    /// The arrival number and the key of each of `reservations`.
    queue: OwnerQueue<(u64, Hash)>,
    reservations: HashMap<(PublicKey, Hash), Reservation>,
}

impl RateLimiter {
    pub fn new(limit: RateLimit) -> Self {
        let per_minute = limit.statements_per_minute;
        let burst = limit.burst.unwrap_or(per_minute);
        Self {
            bucket: SharedBucket::new(f64::from(per_minute.get()) / 60.0, burst.get().into()),
            token_interval: Duration::from_secs(60) / per_minute.get(),
            admitted: RecentMap::new(RECENT_STATEMENT_COUNT),
            arrival_numbers: RecentMap::new(RECENT_STATEMENT_COUNT),
            arrival_count: 0,
            queue: OwnerQueue::default(),
            reservations: HashMap::new(),
        }
    }

    pub fn set_coordinators(&mut self, now: Duration, coordinators: Vec<PublicKey>) {
        self.bucket.set_coordinators(now, coordinators);
    }

    pub fn admit_batch(&mut self, now: Duration, batch: RoundBatch) -> Admission {
        let (owner, hash) = (batch.owner, batch.statement.authorization_hash);
        if self.admitted.get(&hash).is_some()
            || self.queue.is_empty() && self.bucket.has_token(now, &owner.coordinator)
            || self.bucket.has_reserved_token(now, &owner.coordinator)
                && self
                    .queue
                    .iter_coordinators()
                    .all(|other| *other != owner.coordinator)
        {
            if self.admitted.insert(hash, ()) {
                self.bucket.take_token(now, &owner.coordinator);
            }
            return Admission::Admitted(batch);
        }
        self.arrival_count += 1;
        let arrival_number =
            (self.arrival_numbers.get(&hash).copied()).unwrap_or(self.arrival_count);
        self.arrival_numbers.insert(hash, arrival_number);
        let preceding_count = self
            .queue
            .count_preceding_items(owner, &(arrival_number, hash));
        let is_declined = self.token_interval * (preceding_count as u32 + 1) >= MAX_WAIT;
        let reservation = match self.reservations.entry((owner.coordinator, hash)) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(_) if is_declined && self.queue.has_items(owner) => {
                return Admission::Declined(batch);
            }
            Entry::Vacant(entry) => {
                self.queue
                    .push_sorted(owner, (arrival_number, hash), ROUND_COST);
                entry.insert(Reservation::default())
            }
        };
        reservation.requested_at = now;
        if is_declined {
            return Admission::Declined(batch);
        }
        reservation.batches.push(batch);
        Admission::Queued
    }

    pub fn get_deadline(&self, now: Duration) -> Option<Duration> {
        (self.queue.iter_coordinators())
            .map(|coordinator| self.bucket.estimate_refill_time(now, coordinator))
            .min()
    }

    /// Spends the available tokens, and returns the batches that waited for them.
    pub fn take_admitted_batches(&mut self, now: Duration) -> Vec<RoundBatch> {
        let mut batches = Vec::new();
        while let Some((owner, (_, hash))) = self
            .queue
            .pop_item(|owner, _| self.bucket.has_token(now, &owner.coordinator))
        {
            let mut reservation = self.remove_reservation(owner.coordinator, hash);
            let is_needed = !reservation.batches.is_empty()
                || now < reservation.requested_at + RESERVATION_TIMEOUT;
            if is_needed && self.admitted.insert(hash, ()) {
                self.bucket.take_token(now, &owner.coordinator);
            }
            batches.append(&mut reservation.batches);
        }
        batches
    }

    pub fn remove_coordinator(&mut self, coordinator: &PublicKey) {
        self.queue.remove_coordinator(coordinator);
        self.reservations
            .retain(|(other, _), _| other != coordinator);
    }

    /// Forgets all reservations, and returns the batches that were waiting.
    pub fn take_batches(&mut self) -> Vec<RoundBatch> {
        iter::from_fn(|| {
            let (owner, (_, hash)) = self.queue.pop_item(|_, _| true)?;
            Some(self.remove_reservation(owner.coordinator, hash).batches)
        })
        .flatten()
        .collect()
    }

    fn remove_reservation(&mut self, coordinator: PublicKey, hash: Hash) -> Reservation {
        (self.reservations.remove(&(coordinator, hash)))
            .expect("each queued hash has a reservation")
    }
}
