//! What the coordinator knows about each signer, across all of its groups.

mod demotion;
mod latency;
mod link;
mod pool;
mod queueing_delay;
mod reachability;
mod release_queue;
mod stall_risk;
mod state;
mod waiters;

use std::{
    collections::{BTreeSet, HashMap, HashSet, VecDeque},
    ops::{Index, IndexMut},
    time::Duration,
};

use frostproof_flow::{Cost, Timers, WIDE_AREA_ROUND_TRIP, compute_outlier_threshold};
use frostproof_protocol::{
    Manifest, PublicKey,
    wire::{CoordinatorToSigner, MAX_SLOW_SIGNER_COUNT, SlowSigner, TrafficClass, WireCommitment},
};
use rand::{RngExt, rngs::StdRng};

use self::{
    latency::Pong, link::Link, queueing_delay::QueueingDelay, reachability::Reachability,
    stall_risk::StallRisk,
};
pub use self::{
    link::{DEFAULT_ROUND_TIME, SERVICE_TIME, estimate_service_time},
    pool::RESERVE_SIZE,
    reachability::SILENCE_TIMEOUT,
    stall_risk::SilenceClass,
    state::Signer,
};
use crate::{
    Output, SchedulingConfig,
    attempts::{Attempt, LARGE_PACKAGE_COST, Slot},
    failure::Failure,
};

/// Measurements may lengthen a timeout up to this. Beyond it, only the members that a group needs can.
pub const MAX_MEASURED_TIMEOUT: Duration = Duration::from_secs(1);
/// Half of what a signer of release 0.3.0 holds. The other half is for its own offers, and for nonces
/// whose commitments were lost.
pub const MAX_INITIAL_POOL_SIZE: usize = 512;
/// A few times the CPU time of a ping.
const PING_SPACING: Duration = Duration::from_micros(80);
const MIN_HINT_INTERVAL: Duration = Duration::from_secs(5);
const ROUND_TRIP_SAMPLE_SIZE: usize = 128;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Timer {
    Ping(usize),
    Refill(usize),
    Wait(usize),
    Wake(usize),
}

pub struct Signers {
    pub stall_risk: StallRisk,
    pub coordinator_count: u32,
    signers: Vec<Signer>,
    indices: HashMap<PublicKey, usize>,
    ready_count: u32,
    newly_ready_indices: HashSet<usize>,
    /// By class, since a signer serves the classes in order. Pongs count for `Single`.
    queueing_delays: [QueueingDelay; 3],
    last_large_share_at: Duration,
    reachability: Reachability,
    /// The groups that waited for a signer whose rank has changed since, or which is now idle.
    woken_groups: Vec<usize>,
    /// The indices of the busy signers that have gained capacity, each with a class that may use it.
    freed_signers: BTreeSet<(TrafficClass, usize)>,
    timers: Timers<Timer>,
    outputs: VecDeque<Output>,
    config: SchedulingConfig,
    rng: StdRng,
}

impl Index<usize> for Signers {
    type Output = Signer;

    fn index(&self, index: usize) -> &Signer {
        &self.signers[index]
    }
}

impl IndexMut<usize> for Signers {
    fn index_mut(&mut self, index: usize) -> &mut Signer {
        &mut self.signers[index]
    }
}

impl Signers {
    pub fn new(config: SchedulingConfig, rng: StdRng) -> Self {
        Self {
            stall_risk: StallRisk::default(),
            coordinator_count: 0,
            signers: Vec::new(),
            indices: HashMap::new(),
            ready_count: 0,
            newly_ready_indices: HashSet::new(),
            queueing_delays: Default::default(),
            last_large_share_at: Duration::ZERO,
            reachability: Reachability::default(),
            woken_groups: Vec::new(),
            freed_signers: BTreeSet::new(),
            timers: Timers::default(),
            outputs: VecDeque::new(),
            config,
            rng,
        }
    }

    /// Adds the manifest's new signers. Existing indices stay valid.
    pub fn index_manifest(&mut self, manifest: &Manifest) {
        self.coordinator_count = manifest.get_document().coordinators.len() as u32;
        for entry in &manifest.get_document().signers {
            self.indices.entry(entry.key).or_insert_with(|| {
                self.signers.push(Signer::new(entry.key));
                self.signers.len() - 1
            });
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = &Signer> {
        self.signers.iter()
    }

    pub fn find_index(&self, key: &PublicKey) -> Option<usize> {
        self.indices.get(key).copied()
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    pub fn get_ready_count(&self) -> u32 {
        self.ready_count
    }

    pub fn count_demoted(&self) -> usize {
        self.signers
            .iter()
            .filter(|signer| signer.demotion.is_demoted() && !signer.is_cheater)
            .count()
    }

    /// Returns that of single requests.
    pub fn get_queueing_delay(&self) -> Duration {
        self.queueing_delays[TrafficClass::Single as usize].get_delay()
    }

    /// Returns the round trip within which two thirds of a sample of the signers answer, which is
    /// what a 10-of-15 group needs. Returns zero before the first pong.
    pub fn get_typical_round_trip(&self) -> Duration {
        let sample = (self.signers.iter()).step_by(self.signers.len() / ROUND_TRIP_SAMPLE_SIZE + 1);
        let mut round_trips = Vec::from_iter(
            sample
                .filter_map(|signer| Some(signer.get_ready_link()?.latency.get_round_trip()))
                .filter(|round_trip| !round_trip.is_zero()),
        );
        round_trips.sort_unstable();
        let index = (2 * round_trips.len()).div_ceil(3).saturating_sub(1);
        round_trips.get(index).copied().unwrap_or_default()
    }

    /// Returns the least time that a timeout adds to a member's latency.
    pub fn get_timeout_margin(&self, class: TrafficClass) -> Duration {
        (self.queueing_delays[..=class as usize].iter())
            .map(|delay| delay.get_margin().min(MAX_MEASURED_TIMEOUT))
            .fold(self.config.get_min_timeout_margin(), Duration::max)
    }

    /// Returns the margin for a timeout that has expired. It may exceed `MAX_MEASURED_TIMEOUT`, since
    /// retries would otherwise multiply any queue that takes longer than that.
    pub fn get_extended_margin(&self, class: TrafficClass) -> Duration {
        (self.queueing_delays[..=class as usize].iter())
            .map(QueueingDelay::get_confirmed_margin)
            .fold(self.get_timeout_margin(class), Duration::max)
    }

    pub fn connect_signer(&mut self, now: Duration, index: usize) {
        assert!(self[index].link.replace(Link::default()).is_none());
        self.send_ping(now, index);
    }

    /// No attempt may await the signer's reply.
    pub fn disconnect_signer(&mut self, index: usize) {
        if let Some(link) = self[index].link.take() {
            assert!(link.get_pending_rounds().is_empty());
            self.ready_count -= u32::from(link.is_ready);
            self.timers.cancel(Timer::Ping(index));
            self.timers.cancel(Timer::Refill(index));
            self.timers.cancel(Timer::Wait(index));
            self.wake_groups(index);
        }
    }

    /// Returns false if the signer is not connected.
    pub fn record_message(&mut self, now: Duration, index: usize) -> bool {
        let Some(link) = &mut self[index].link else {
            return false;
        };
        (link.silent_at, link.last_message_at) = (None, now);
        (link.liveness_deadline, link.is_unresponsive) = (None, false);
        self.reachability.record_message(now);
        true
    }

    /// Returns whether a ping was pending.
    pub fn handle_pong(&mut self, now: Duration, index: usize, token: u64) -> bool {
        let margin = self.get_timeout_margin(TrafficClass::Single);
        let latency = &mut self.signers[index].get_link_mut().latency;
        match latency.record_pong(now, token, margin) {
            None => return false,
            Some(Pong::OnTime { queueing_delay }) => {
                self.queueing_delays[TrafficClass::Single as usize].record(queueing_delay);
            }
            Some(Pong::FirstLate) => {
                latency.reset_ping_interval();
                self.send_ping(now, index);
            }
            Some(Pong::Late) => {}
        }
        true
    }

    pub fn record_late_share(&mut self, now: Duration, index: usize) {
        if self[index].is_demoted_for_timeout() {
            self[index].demotion.record_late_share(now);
        }
    }

    pub fn record_large_share(&mut self, now: Duration, index: usize, is_late: bool) {
        self.last_large_share_at = now;
        self[index].has_failed_large_package &= is_late;
    }

    /// Returns whether large packages are still reaching their signers.
    pub fn has_recent_large_share(&self, now: Duration) -> bool {
        now < self.last_large_share_at + MAX_MEASURED_TIMEOUT
    }

    pub fn record_share(&mut self, now: Duration, attempt: &Attempt, slot: &Slot) {
        let (link, sent_at) = (self[slot.signer_index].get_link_mut(), attempt.sent_at);
        link.record_share(now, now - sent_at, slot.preceding_round_count);
        if attempt.class == TrafficClass::Release {
            let due_at = sent_at + link.latency.get_round_trip();
            link.release_queue.record_share(now, due_at, attempt.cost);
        }
        if let Some(delay) =
            (link.latency).record_share(now, sent_at, attempt.class, slot.queue_time)
            && slot.is_sample
        {
            self.queueing_delays[attempt.class as usize].record(delay);
        }
    }

    /// Returns the indices of the signers that have become ready since the last call.
    pub fn take_newly_ready(&mut self) -> HashSet<usize> {
        std::mem::take(&mut self.newly_ready_indices)
    }

    pub fn handle_offer(
        &mut self,
        now: Duration,
        index: usize,
        commitments: Vec<WireCommitment>,
        replaces_pool: bool,
    ) {
        let link = self[index].get_link_mut();
        let is_new = !std::mem::replace(&mut link.is_ready, true);
        if replaces_pool {
            link.pool.clear();
        }
        link.pool.add_offer(commitments);
        self.ready_count += u32::from(is_new);
        if is_new || replaces_pool {
            self.refill_pool(now, index, 0);
        }
        self.offer_capacity(index);
        self.newly_ready_indices.extend(is_new.then_some(index));
    }

    /// Requests commitments if the signer's pool is too small for `needed_count` more packages.
    pub fn refill_pool(&mut self, now: Duration, index: usize, needed_count: usize) {
        let min_size = self.config.pool_size.into();
        let margin = self.get_timeout_margin(TrafficClass::Single);
        let link = self[index].link.as_mut();
        let Some(link) = link.filter(|link| link.is_ready && !link.is_silent(now)) else {
            return;
        };
        let count = link.pool.start_refill(
            now,
            (min_size, link.compute_useful_pool_size(margin)),
            link.get_pending_rounds().len(),
            needed_count,
        );
        if count > 0 {
            let count = u16::try_from(count).expect("the count is below MAX_POOL_SIZE");
            let allowance = link.get_queue_allowance(TrafficClass::Backfill, 0);
            let deadline = now + link.latency.get_timeout(margin) + allowance + SILENCE_TIMEOUT;
            self.timers.set(Timer::Refill(index), deadline);
            self.send_message(index, CoordinatorToSigner::RequestCommitments { count });
        }
    }

    /// Wakes the group when the signer's capacity or rank changes, and at the latest after a timeout
    /// that none of its messages can postpone.
    pub fn wait_for_capacity(
        &mut self,
        now: Duration,
        index: usize,
        class: TrafficClass,
        group_index: usize,
    ) {
        self[index].waiters.insert(class, group_index);
        if !self.timers.contains(&Timer::Wait(index)) {
            self[index].get_link_mut().pool.start_wait();
            self.timers
                .set(Timer::Wait(index), now + MAX_MEASURED_TIMEOUT);
        }
    }

    /// Wakes the groups that wait for the signer at `deadline`, or earlier.
    pub fn limit_wait(&mut self, index: usize, deadline: Duration) {
        self.timers.advance(Timer::Wake(index), deadline);
    }

    pub fn record_transfer(&mut self, index: usize, round_counter: u64, cost: Cost) {
        self[index].get_link_mut().end_transfer(round_counter, cost);
        self.wake_groups(index);
    }

    /// Frees the capacity that an attempt took.
    pub fn release_round(&mut self, index: usize, round_counter: u64, attempt: &Attempt) {
        (self[index].get_link_mut()).remove_round(round_counter, attempt.class, attempt.cost);
        match attempt.cost > LARGE_PACKAGE_COST {
            true => self.wake_groups(index),
            false => self.offer_capacity(index),
        }
    }

    /// Another coordinator has had a timeout, so the signer ranks as silent until its next message.
    /// That takes a round trip if the hint is false, and the interval bounds what false ones cost.
    pub fn handle_stall_hint(&mut self, now: Duration, index: usize) {
        if let Some(link) = &mut self[index].link
            && !link.is_silent(now)
            && link.next_hint_at <= now
        {
            link.next_hint_at = now + MIN_HINT_INTERVAL;
            link.expect_message(now);
            self.send_ping(now, index);
        }
    }

    /// Demotes a signer for the failure of a package that was sent at `sent_at`.
    pub fn record_failure(
        &mut self,
        now: Duration,
        index: usize,
        sent_at: Duration,
        failure: Failure,
    ) {
        let signer = &mut self[index];
        signer.last_failure = Some(failure);
        let is_new = signer.demotion.record_failure(now, sent_at);
        if let Some(link) = &mut signer.link {
            match failure {
                Failure::Timeout => link.expect_message(now),
                Failure::InvalidCommitment => link.pool.clear(),
                _ => {}
            }
            if is_new && failure != Failure::Disconnect {
                link.latency.reset_ping_interval();
                self.send_ping(now, index);
            }
        }
        self.wake_groups(index);
    }

    /// Pings a quiet signer whose shares are due, since a busy one answers that at once and a paused one
    /// does not. Returns when to call again, which is not after `now` if the signer has not answered.
    pub fn check_liveness(&mut self, now: Duration, index: usize) -> Duration {
        let margin = self.get_timeout_margin(TrafficClass::Single);
        let link = self[index].get_link_mut();
        let (ping_at, timeout) = (
            link.last_message_at + margin,
            link.latency.get_timeout(2 * margin),
        );
        if let Some(deadline) = link.liveness_deadline {
            link.is_unresponsive = deadline <= now;
            return deadline;
        }
        if now < ping_at {
            return ping_at;
        }
        link.liveness_deadline = Some(now + timeout);
        self.send_ping(now, index);
        now + timeout
    }

    /// Pings a quiet signer before its first round of a release. The pong precedes its queue, so
    /// it shows early that the signer had not paused.
    pub fn ping_before_release(&mut self, now: Duration, index: usize) {
        let link = self[index].get_link_mut();
        if link.release_queue.is_empty() && now >= link.last_message_at + SILENCE_TIMEOUT {
            self.send_ping(now, index);
        }
    }

    pub fn is_unresponsive(&self, index: usize) -> bool {
        (self[index].link.as_ref()).is_some_and(|link| link.is_unresponsive)
    }

    /// Returns whether the signer has stayed silent well past a deadline.
    pub fn has_stalled(&self, now: Duration, index: usize) -> bool {
        (self[index].link.as_ref())
            .is_some_and(|link| link.is_silent(now.saturating_sub(SILENCE_TIMEOUT)))
    }

    /// Makes the signer the last choice in all of its groups.
    pub fn mark_cheater(&mut self, index: usize) {
        self[index].is_cheater = true;
        self.wake_groups(index);
    }

    /// Groups are woken by the next timeout, so that a batch of replies wakes each of them once.
    pub fn get_next_timeout(&self) -> Option<Duration> {
        (!self.woken_groups.is_empty() || !self.freed_signers.is_empty())
            .then_some(Duration::ZERO)
            .or(self.timers.get_next_deadline())
    }

    /// Returns the indices of the groups that may be able to continue.
    pub fn handle_timeout(&mut self, now: Duration) -> Vec<usize> {
        while let Some(timer) = self.timers.pop_expired(now) {
            match timer {
                // The pings of `check_reachability` suffice to notice the end of a partition.
                Timer::Ping(index) if self.is_isolated(now) => {
                    let interval = self[index].get_link_mut().latency.get_ping_interval();
                    self.schedule_ping(now, index, interval);
                }
                Timer::Ping(index) => self.send_ping(now, index),
                Timer::Wait(index) => {
                    let link = self[index].get_link_mut();
                    // A busy signer has its rounds' timeouts.
                    if link.get_pending_rounds().is_empty() {
                        link.pool.expire_wait();
                    }
                    self.wake_groups(index);
                }
                Timer::Wake(index) => self.wake_groups(index),
                Timer::Refill(index) => {
                    self[index].get_link_mut().pool.expire_refill();
                    self.wake_groups(index);
                }
            }
        }
        std::mem::take(&mut self.woken_groups)
    }

    /// Returns whether any signer answers. Call it with each heartbeat.
    pub fn check_reachability(&mut self, now: Duration) -> bool {
        let (signers, margin) = (&self.signers, self.get_timeout_margin(TrafficClass::Single));
        let get_timeout =
            |index: usize| Some(signers[index].get_ready_link()?.latency.get_timeout(margin));
        if let Some(index) = (self.reachability).select_signer(now, signers.len(), get_timeout) {
            self.send_ping(now, index);
        }
        !self.is_isolated(now)
    }

    /// Brings each signer's next ping forward.
    pub fn ping_all(&mut self, now: Duration) {
        let indices = (0..self.signers.len()).filter(|index| self.signers[*index].link.is_some());
        for (index, order) in indices.zip(0..) {
            self.timers
                .advance(Timer::Ping(index), now + PING_SPACING * order);
        }
    }

    pub fn are_all_quiet(&self, now: Duration) -> bool {
        self.reachability.are_all_quiet(now)
    }

    pub fn is_isolated(&self, now: Duration) -> bool {
        self.reachability.is_isolated(now)
    }

    /// Returns the signers that miss their timeouts, or whose latency is an outlier.
    pub fn list_slow_signers(&self) -> Vec<SlowSigner> {
        let latencies = self.signers.iter().filter_map(|signer| {
            let latency = &signer.get_ready_link()?.latency;
            (latency.reply.has_samples() && !signer.is_cheater)
                .then(|| (signer, latency.get_latency()))
        });
        let threshold =
            compute_outlier_threshold(latencies.clone().map(|entry| entry.1), WIDE_AREA_ROUND_TRIP);
        latencies
            .filter(|(signer, latency)| {
                signer.is_demoted_for_timeout() || Some(*latency) > threshold
            })
            .take(MAX_SLOW_SIGNER_COUNT)
            .map(|(signer, latency)| SlowSigner {
                operator_key: signer.key,
                round_trip_ms: (signer.get_ready_link())
                    .map_or(latency, |link| latency.max(link.latency.last_share_time))
                    .as_millis() as u32,
                failure_count: signer.demotion.failure_count,
            })
            .collect()
    }

    /// Returns the next group that waits for a signer with new capacity, and that signer's index. The
    /// signer wakes no further group of the class until [`Self::offer_capacity`], since thousands may
    /// wait for the same members.
    pub fn pop_waiter(&mut self) -> Option<(usize, usize)> {
        loop {
            let (class, index) = self.freed_signers.pop_first()?;
            let signer = &mut self.signers[index];
            if (signer.link.as_ref()).is_some_and(|link| link.has_commitment(class))
                && let Some(group_index) = signer.waiters.pop_next(class)
            {
                return Some((group_index, index));
            }
        }
    }

    /// Each reply of a busy signer offers its capacity again. An idle one must wake all groups.
    pub fn offer_capacity(&mut self, index: usize) {
        let signer = &self.signers[index];
        if signer.waiters.is_empty() {
            return;
        }
        if (signer.link.as_ref()).is_none_or(|link| link.get_pending_rounds().is_empty()) {
            return self.wake_groups(index);
        }
        (self.freed_signers).extend(TrafficClass::ALL.map(|class| (class, index)));
    }

    fn wake_groups(&mut self, index: usize) {
        self.woken_groups
            .extend(self.signers[index].waiters.take_all());
    }

    fn send_ping(&mut self, now: Duration, index: usize) {
        let margin = self.get_timeout_margin(TrafficClass::Single);
        let max_interval = Duration::from_millis(self.config.ping_interval_ms);
        let link = self[index].get_link_mut();
        let (token, interval) = link.latency.start_ping(now, max_interval);
        link.expect_message(
            now + link.latency.get_timeout(margin)
                + link.get_queue_allowance(TrafficClass::Backfill, 0),
        );
        self.schedule_ping(now, index, interval);
        self.send_message(index, CoordinatorToSigner::Ping { token });
    }

    fn schedule_ping(&mut self, now: Duration, index: usize, interval: Duration) {
        // The jitter spreads the pings of signers that connected together.
        let interval = interval.mul_f64(self.rng.random_range(0.75..1.25));
        self.timers.set(Timer::Ping(index), now + interval);
    }

    fn send_message(&mut self, index: usize, message: CoordinatorToSigner) {
        self.outputs
            .push_back(Output::Signers(vec![self[index].key], message));
    }
}
