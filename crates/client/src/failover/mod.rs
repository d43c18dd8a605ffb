//! Which gateway gets a call, and when the call is repeated elsewhere.
//!
//! A long poll is indistinguishable from a lost gateway, so a waiting call has its gateway probed.
//! When that gateway stays silent while another answers, the call is hedged: it is sent there too,
//! and the first answer counts.

mod health;
mod probe;
#[cfg(test)]
mod tests;

use std::{
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use futures::{StreamExt, future::BoxFuture, stream::FuturesUnordered};
use reqwest::RequestBuilder;
use tokio::{
    sync::Notify,
    time::{Instant, sleep, sleep_until},
};

use health::Health;
pub use probe::{ProbeOutcome, send_probe};

/// How long a gateway may take beyond a long poll before its attempt is abandoned.
pub const DEFAULT_RESPONSE_TIMEOUT: Duration = Duration::from_secs(3);
pub(crate) const MAX_TIMEOUT: Duration = Duration::from_secs(365 * 24 * 3600);

/// A call has its gateway probed at this fraction of its age, so probes grow with the logarithm of
/// the wait, and a loss adds a bounded fraction to it.
const PROBES_PER_AGE: u32 = 8;
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(20);
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// The least time between the probes with which new calls keep every gateway's rank current.
const RANK_REFRESH_INTERVAL: Duration = Duration::from_millis(200);
/// At 100 Mbit/s. A body delays the probes that share its uplink, and costs more to repeat.
const UPLOAD_TIME_PER_BYTE: Duration = Duration::from_nanos(80);
/// A gateway that stays silent this long after a hedge was due is lost, and not only busy. Its calls
/// move on without hedge credit, since that adds no load.
const LOSS_TIMEOUT: Duration = Duration::from_millis(250);
/// An upload that fills the uplink makes it drop probes, and a hedge would halve the upload's rate.
/// So each byte beyond this size prolongs the silence that a hedge needs, up to a limit.
/// That does not apply to a gateway that has been silent since the upload's start.
const MAX_QUICKLY_HEDGED_BYTES: usize = 256 << 10;
const SILENCE_PER_BYTE: Duration = Duration::from_micros(2);
const MAX_SILENT_RESPONSE_TIMEOUT_COUNT: u32 = 2;
const MIN_BACKOFF: Duration = Duration::from_millis(50);
const MAX_BACKOFF: Duration = Duration::from_secs(2);

/// What [`Failover`] must know about a call.
#[derive(Clone, Copy, Debug, Default)]
pub struct CallProfile {
    /// Only an idempotent call is hedged.
    pub is_idempotent: bool,
    pub body_bytes: usize,
    /// The request has already outlasted a long poll, so it needs few probes.
    pub is_repeated_poll: bool,
    /// A gateway has already failed these requests.
    pub is_retry: bool,
}

/// How one attempt at one gateway ended.
pub enum AttemptOutcome<T> {
    /// Ends the call.
    Final(T),
    /// Ends the call once the attempts in flight have ended, unless one of them is final.
    Provisional(T),
    /// This gateway works, but only another can accept the call.
    Rejected,
    /// A 429. Admission limits are those of the cluster, so no gateway is tried for this long.
    Throttled(Duration),
    /// A connection error or a 5xx. This gateway is not tried again for this long, except once in a
    /// call, after it has reported that it is ready.
    Unavailable(Duration),
    TimedOut,
}

impl<T> AttemptOutcome<T> {
    pub(crate) fn map_result<U>(self, map: impl FnOnce(T) -> U) -> AttemptOutcome<U> {
        match self {
            Self::Final(result) => AttemptOutcome::Final(map(result)),
            Self::Provisional(result) => AttemptOutcome::Provisional(map(result)),
            Self::Rejected => AttemptOutcome::Rejected,
            Self::Throttled(retry_after) => AttemptOutcome::Throttled(retry_after),
            Self::Unavailable(retry_after) => AttemptOutcome::Unavailable(retry_after),
            Self::TimedOut => AttemptOutcome::TimedOut,
        }
    }
}

/// The delays between the retries of one call.
#[derive(Clone, PartialEq)]
pub(crate) struct Backoff(Duration);

impl Default for Backoff {
    fn default() -> Self {
        Self(MIN_BACKOFF)
    }
}

impl Backoff {
    pub fn take_delay(&mut self) -> Duration {
        // The jitter spreads the retries of clients that one event interrupted together.
        let delay = self.0.mul_f64(rand::random_range(0.5..1.0));
        self.0 = (self.0 * 2).min(MAX_BACKOFF);
        delay
    }
}

type Probe = dyn Fn(usize) -> BoxFuture<'static, ProbeOutcome> + Send + Sync;

/// Shared by all calls of a client. It runs no task while no call does, except for probes in flight.
pub struct Failover {
    health: Arc<Mutex<Health>>,
    gateway_count: usize,
    response_timeout: Duration,
    probe: Box<Probe>,
    probe_ended: Arc<Notify>,
    hedge_count: AtomicU64,
}

/// One call's history at one gateway.
#[derive(Clone)]
struct Slot {
    sent_at: Option<Instant>,
    retry_at: Instant,
    /// The time of the call's first failure here, until the next attempt here starts.
    first_failure_at: Option<Instant>,
    backoff: Backoff,
    response_timeout: Duration,
    rejection_count: usize,
}

impl Slot {
    fn delay_retry(&mut self, earliest: Instant) {
        self.retry_at = earliest + self.backoff.take_delay();
    }
}

fn lock_health(health: &Mutex<Health>) -> MutexGuard<'_, Health> {
    health.lock().expect("no holder of the lock panics")
}

impl Failover {
    /// `probe` returns, within a timeout of its own, the state of the gateway with that index.
    pub fn new(
        gateway_count: usize,
        response_timeout: Duration,
        probe: impl Fn(usize) -> BoxFuture<'static, ProbeOutcome> + Send + Sync + 'static,
    ) -> Self {
        Self {
            health: Arc::new(Mutex::new(Health::new(gateway_count))),
            gateway_count,
            response_timeout: response_timeout.min(MAX_TIMEOUT),
            probe: Box::new(probe),
            probe_ended: Arc::default(),
            hedge_count: AtomicU64::new(0),
        }
    }

    /// Tells the gateways how far each is from this client, by which they place their leader.
    pub fn attach_round_trips(&self, submission: RequestBuilder) -> RequestBuilder {
        match lock_health(&self.health).format_round_trips(Instant::now()) {
            round_trips if round_trips.is_empty() => submission,
            round_trips => submission.header("frostproof-round-trips-ms", round_trips),
        }
    }

    pub fn get_hedge_count(&self) -> u64 {
        self.hedge_count.load(Ordering::Relaxed)
    }

    /// Makes later calls avoid a gateway whose failure showed only in a response's body.
    /// Returns whether a retry need not wait: the failure is new, or another gateway has not failed.
    pub fn report_failure(&self, gateway_index: usize) -> bool {
        let (mut health, now) = (lock_health(&self.health), Instant::now());
        let is_new = !health.is_penalized(gateway_index, now);
        health.record_failure(gateway_index, now);
        is_new && self.gateway_count > 1 || health.has_working_gateway(now)
    }

    /// Probes the gateways until one that has not failed a recent call is ready.
    pub(crate) async fn wait_for_working_gateway(&self) {
        while !lock_health(&self.health).has_working_gateway(Instant::now()) {
            self.probe_gateways(0..self.gateway_count, RANK_REFRESH_INTERVAL);
            sleep(RANK_REFRESH_INTERVAL / 2).await;
        }
    }

    /// As [`AttemptOutcome::Rejected`], for a rejection that showed only in a response's body.
    pub(crate) fn report_rejection(&self, gateway_index: usize) {
        lock_health(&self.health).penalize_gateway(gateway_index, Instant::now());
    }

    /// Suspends hedging after a 429 that did not pass through [`AttemptOutcome::Throttled`].
    pub fn report_throttling(&self, retry_after: Duration) {
        lock_health(&self.health).suspend_hedging(Instant::now() + retry_after.min(MAX_TIMEOUT));
    }

    /// Calls `send` with a gateway's index and a response timeout until an attempt is final. The
    /// caller applies the deadline.
    pub async fn execute<T, F: Future<Output = AttemptOutcome<T>>>(
        &self,
        profile: CallProfile,
        send: impl Fn(usize, Duration) -> F,
    ) -> T {
        self.execute_avoiding_gateways(profile, &[], send).await
    }

    /// `avoided_gateways` has a gateway's index once for each of the call's requests that it rejected.
    pub(crate) async fn execute_avoiding_gateways<T, F: Future<Output = AttemptOutcome<T>>>(
        &self,
        profile: CallProfile,
        avoided_gateways: &[usize],
        send: impl Fn(usize, Duration) -> F,
    ) -> T {
        let started_at = Instant::now();
        let slot = Slot {
            sent_at: None,
            retry_at: started_at,
            first_failure_at: None,
            backoff: Backoff::default(),
            response_timeout: self.response_timeout,
            rejection_count: 0,
        };
        let mut call = Execution {
            failover: self,
            profile,
            started_at,
            slots: vec![slot; self.gateway_count],
        };
        for &index in avoided_gateways {
            call.slots[index].rejection_count += 1;
        }
        lock_health(&self.health).earn_hedge_credit();
        self.probe_gateways(0..self.gateway_count, RANK_REFRESH_INTERVAL);
        if profile.body_bytes > MAX_QUICKLY_HEDGED_BYTES {
            self.wait_for_first_probes().await;
        }
        let mut attempts = FuturesUnordered::new();
        loop {
            let now = Instant::now();
            call.check_failed_gateways(now);
            let next_index = match attempts.is_empty() {
                true if call.profile.is_retry => lock_health(&self.health).select_retry_gateway(
                    call.list_candidates(now),
                    |index| call.slots[index].rejection_count,
                    now,
                ),
                true => lock_health(&self.health).select_gateway(call.list_candidates(now), now),
                false => call.check_attempts(now),
            };
            if let Some(index) = next_index {
                call.slots[index].sent_at = Some(now);
                call.slots[index].first_failure_at = None;
                lock_health(&self.health).start_call(index);
                let guard =
                    scopeguard::guard((), move |()| lock_health(&self.health).finish_call(index));
                let attempt = send(index, call.slots[index].response_timeout);
                attempts.push(futures::FutureExt::map(attempt, move |outcome| {
                    drop(guard);
                    (index, outcome)
                }));
            }
            tokio::select! {
                biased;
                Some((index, outcome)) = attempts.next() => {
                    let is_provisional = matches!(outcome, AttemptOutcome::Provisional(_));
                    if let Some(result) = call.handle_outcome(index, outcome) {
                        while is_provisional && let Some((_, outcome)) = attempts.next().await {
                            if let AttemptOutcome::Final(result) = outcome {
                                return result;
                            }
                        }
                        return result;
                    }
                }
                () = sleep_until(call.get_next_timeout(now)) => {}
            }
        }
    }

    /// A large body takes many round trips, and is not repeated at a nearer gateway.
    async fn wait_for_first_probes(&self) {
        loop {
            let probe_ended = self.probe_ended.notified();
            if !lock_health(&self.health).is_awaiting_first_probes() {
                return;
            }
            probe_ended.await;
        }
    }

    fn probe_gateways(&self, indexes: impl IntoIterator<Item = usize>, min_interval: Duration) {
        if self.gateway_count < 2 {
            return;
        }
        let (mut health, now) = (lock_health(&self.health), Instant::now());
        let is_due = |index: &usize| health.start_probe(*index, min_interval, now);
        let due_indexes = Vec::from_iter(indexes.into_iter().filter(is_due));
        drop(health);
        for index in due_indexes {
            let (health, probe) = (self.health.clone(), (self.probe)(index));
            let probe_ended = self.probe_ended.clone();
            // The guard also ends a probe whose runtime shuts down.
            let mut outcome = scopeguard::guard(ProbeOutcome::Unready, move |outcome| {
                lock_health(&health).finish_probe(index, outcome, Instant::now());
                probe_ended.notify_waiters();
            });
            tokio::spawn(async move { *outcome = probe.await });
        }
    }
}

/// The state of one call.
struct Execution<'a> {
    failover: &'a Failover,
    profile: CallProfile,
    started_at: Instant,
    slots: Vec<Slot>,
}

impl Execution<'_> {
    fn list_candidates(&self, now: Instant) -> impl Iterator<Item = usize> {
        let slots = self.slots.iter().enumerate();
        slots.filter_map(move |(index, slot)| {
            (slot.sent_at.is_none() && slot.retry_at <= now).then_some(index)
        })
    }

    /// Returns the latest attempt, if it can be hedged, and the end of its upload. Earlier attempts
    /// in flight have already been found silent.
    fn get_watched_attempt(&self) -> Option<(usize, Instant)> {
        let slots = self.slots.iter().enumerate();
        let (sent_at, index) = slots
            .filter_map(|(index, slot)| Some((slot.sent_at?, index)))
            .max()?;
        let upload_time = UPLOAD_TIME_PER_BYTE.mul_f64(self.profile.body_bytes as f64);
        (self.profile.is_idempotent && self.slots.len() > 1)
            .then_some((index, sent_at + upload_time))
    }

    /// Returns from when the attempt at `index` is hedged with credit, and from when without.
    fn get_hedge_times(
        &self,
        health: &Health,
        index: usize,
        uploaded_at: Instant,
    ) -> Option<(Instant, Instant)> {
        let silent_at = health.get_silence_deadline(index)?.max(uploaded_at);
        let excess_bytes = match health.is_heard_since(index, self.slots[index].sent_at?) {
            true => (self.profile.body_bytes).saturating_sub(MAX_QUICKLY_HEDGED_BYTES),
            false => 0,
        };
        let max_silence = MAX_SILENT_RESPONSE_TIMEOUT_COUNT * self.slots[index].response_timeout;
        let hedge_at = silent_at
            + SILENCE_PER_BYTE
                .mul_f64(excess_bytes as f64)
                .min(max_silence);
        Some((hedge_at, hedge_at + LOSS_TIMEOUT))
    }

    fn get_probe_interval(&self, now: Instant) -> Duration {
        match self.profile.is_repeated_poll {
            true => MAX_PROBE_INTERVAL,
            false => ((now - self.started_at) / PROBES_PER_AGE)
                .clamp(MIN_PROBE_INTERVAL, MAX_PROBE_INTERVAL),
        }
    }

    /// Ends the delay after a first failure once that gateway is ready. An election is much shorter
    /// than `Retry-After`, whose unit is a second.
    fn check_failed_gateways(&mut self, now: Instant) {
        let probe_interval = self.get_probe_interval(now);
        for (index, slot) in self.slots.iter_mut().enumerate() {
            let Some(failed_at) = slot.first_failure_at else {
                continue;
            };
            if lock_health(&self.failover.health).is_heard_since(index, failed_at) {
                (slot.retry_at, slot.first_failure_at) = (slot.retry_at.min(now), None);
            } else {
                self.failover.probe_gateways([index], probe_interval / 2);
            }
        }
    }

    /// Sends the probes that are due, and returns the gateway for a hedge, if one is due.
    fn check_attempts(&self, now: Instant) -> Option<usize> {
        let (index, uploaded_at) = self.get_watched_attempt()?;
        let (failover, interval) = (self.failover, self.get_probe_interval(now));
        if !lock_health(&failover.health).is_heard_since(index, now - interval / 2) {
            failover.probe_gateways([index], interval / 2);
        }
        if lock_health(&failover.health).is_far_from_leader(index) {
            failover.probe_gateways(
                self.list_candidates(now),
                RANK_REFRESH_INTERVAL.max(interval),
            );
        }
        let mut health = lock_health(&failover.health);
        let may_hedge = health.has_hedge_credit() && !health.is_throttled(now);
        let is_small = self.profile.body_bytes <= MAX_QUICKLY_HEDGED_BYTES;
        let shortcut = (may_hedge && is_small && !self.profile.is_retry)
            .then(|| health.select_shortcut(index, self.list_candidates(now), now));
        let target = match shortcut.flatten() {
            Some(target) => target,
            None => {
                let (hedge_at, lost_at) = self.get_hedge_times(&health, index, uploaded_at)?;
                if now < if may_hedge { hedge_at } else { lost_at } {
                    return None;
                }
                let candidates = self.list_candidates(now);
                let Some(target) =
                    health.select_hedge_target(index, now >= lost_at, candidates, now)
                else {
                    drop(health);
                    failover.probe_gateways(self.list_candidates(now), interval / 2);
                    return None;
                };
                target
            }
        };
        if may_hedge {
            health.charge_hedge();
            failover.hedge_count.fetch_add(1, Ordering::Relaxed);
        }
        Some(target)
    }

    fn get_next_timeout(&self, now: Instant) -> Instant {
        if self.slots.iter().all(|slot| slot.sent_at.is_none()) {
            let retry_times = self.slots.iter().map(|slot| slot.retry_at);
            let is_probing = (self.slots.iter()).any(|slot| slot.first_failure_at.is_some());
            let next_probe_at = is_probing.then(|| now + self.get_probe_interval(now));
            return (retry_times.chain(next_probe_at).min()).unwrap_or(now + MAX_TIMEOUT);
        }
        let Some((index, uploaded_at)) = self.get_watched_attempt() else {
            return now + MAX_TIMEOUT;
        };
        let next_probe_at = now + self.get_probe_interval(now);
        let times = self.get_hedge_times(&lock_health(&self.failover.health), index, uploaded_at);
        match times.map(|(hedge_at, _)| hedge_at) {
            None => next_probe_at,
            Some(deadline) if now < deadline => next_probe_at.min(deadline),
            // The hedge waits for a target's answer, at intervals that double.
            Some(deadline) => next_probe_at.min(now + (now - deadline) + Duration::from_millis(1)),
        }
    }

    fn handle_outcome<T>(&mut self, index: usize, outcome: AttemptOutcome<T>) -> Option<T> {
        let (mut health, now) = (lock_health(&self.failover.health), Instant::now());
        let slot = &mut self.slots[index];
        slot.sent_at = None;
        match outcome {
            AttemptOutcome::Final(result) | AttemptOutcome::Provisional(result) => {
                health.record_answer(index, now);
                return Some(result);
            }
            AttemptOutcome::Rejected => {
                slot.delay_retry(slot.retry_at.max(now));
                slot.rejection_count += 1;
                health.record_answer(index, now);
                health.penalize_gateway(index, now);
                self.profile.is_retry = true;
            }
            AttemptOutcome::Throttled(retry_after) => {
                slot.delay_retry(now + retry_after.min(MAX_TIMEOUT));
                let retry_at = slot.retry_at;
                for slot in &mut self.slots {
                    (slot.retry_at, slot.first_failure_at) = (slot.retry_at.max(retry_at), None);
                }
                health.record_answer(index, now);
                health.suspend_hedging(retry_at);
            }
            AttemptOutcome::Unavailable(retry_after) => {
                // A later time is that of a 429 to another attempt.
                let is_first = slot.backoff == Backoff::default() && slot.retry_at <= now;
                slot.first_failure_at =
                    (is_first && self.failover.gateway_count > 1).then_some(now);
                slot.delay_retry(slot.retry_at.max(now + retry_after.min(MAX_TIMEOUT)));
                health.record_failure(index, now);
                self.profile.is_retry = true;
            }
            AttemptOutcome::TimedOut => {
                slot.delay_retry(slot.retry_at.max(now));
                slot.response_timeout = (slot.response_timeout * 2).min(MAX_TIMEOUT);
                health.record_failure(index, now);
                self.profile.is_retry = true;
            }
        }
        None
    }
}
