//! The wall time according to a majority of the gateways. A deletion cannot be undone, so neither
//! its cutoff nor a stored time that is compared with the cutoff may depend on one clock.

use std::{
    collections::BTreeMap,
    sync::{Mutex, MutexGuard},
    time::Instant,
};

use frostproof_protocol::PublicKey;

use crate::get_unix_ms;

/// Clocks that differ by less agree.
const TOLERANCE_MS: u64 = 60_000;
/// An older reading of a peer permits no deletion, since that clock may have been corrected.
const MAX_READING_AGE_MS: i64 = 5_000;
/// A later answer is discarded: a pause or a stalled link may have made it that much too early.
const MAX_ROUND_TRIP_MS: i64 = 5_000;
/// Peers are queried each second, so those that run replace an invalidated reading within this time.
const REFRESH_TIMEOUT_MS: i64 = 2_000;
/// Without peers, a step of the clock must hold for this long.
const STEP_CONFIRMATION_MS: i64 = 3_600_000;

#[derive(Debug)]
pub struct ClusterClock {
    started_at: Instant,
    readings: Mutex<Readings>,
}

/// One reading of a wall clock, at a time of this process's monotonic clock.
#[derive(Clone, Copy, Debug)]
struct Reading {
    monotonic_ms: i64,
    unix_ms: u64,
}

#[derive(Debug)]
struct Readings {
    /// The last reading of each other gateway's clock.
    peers: BTreeMap<PublicKey, Option<Reading>>,
    /// The median's range before an edition replaced all known peers, or a replaced voter's time.
    previous_median_range: Option<[Reading; 2]>,
    /// The last announced time that contradicted the readings. A query up to its monotonic time may
    /// precede a suspension, so its answer confirms no event and decides no lifetime.
    invalidation: Option<Reading>,
    own: Reading,
    /// The first own reading after the start or the last step.
    last_step: Reading,
    /// Without peers, the monotonic clock is the second clock. It continues this reading.
    reference: Reading,
}

impl Default for ClusterClock {
    fn default() -> Self {
        Self {
            started_at: Instant::now(),
            readings: Mutex::new(Readings::new(get_unix_ms())),
        }
    }
}

impl ClusterClock {
    pub fn set_peers(&self, keys: impl Iterator<Item = PublicKey>) {
        self.update_readings().set_peers(keys);
    }

    pub fn has_peers(&self) -> bool {
        !self.update_readings().peers.is_empty()
    }

    /// Returns whether any other gateway's clock has been read since this one last had no peers.
    pub fn has_peer_reading(&self) -> bool {
        let readings = self.update_readings();
        readings.has_known_peer() || readings.previous_median_range.is_some()
    }

    /// Returns the value that a query carries, and that its answer repeats as `queried_at_ms`.
    pub fn get_monotonic_ms(&self) -> i64 {
        self.started_at.elapsed().as_millis() as i64
    }

    /// Returns whether the peer's clock agrees with the own one, or `None` if the answer is too late.
    pub fn record_answer(&self, key: &PublicKey, queried_at_ms: i64, unix_ms: u64) -> Option<bool> {
        self.update_readings()
            .record_answer(key, queried_at_ms, unix_ms)
    }

    /// Takes the time with which a new replication link starts. A suspension can stop the monotonic
    /// clock and so hide the age of all readings, but it ends the links, and a commit needs one.
    pub fn record_announced_time(&self, key: &PublicKey, unix_ms: u64) {
        self.update_readings().record_announced_time(key, unix_ms);
    }

    /// Returns the own clock's time unless a majority of the clocks contradicts it.
    pub fn get_unix_ms(&self) -> u64 {
        self.update_readings().get_unix_ms()
    }

    /// Returns the time to store with an event that starts a retention period. Where no majority
    /// decides, it is the later time.
    pub fn get_event_unix_ms(&self) -> u64 {
        self.update_readings().get_event_unix_ms()
    }

    /// Returns whether neither the own clock nor a peer's alone can have made `unix_ms` earlier than
    /// the present: two clocks with recent readings are at most the tolerance ahead of it.
    pub fn is_event_time_confirmed(&self, unix_ms: u64) -> bool {
        self.update_readings().is_event_time_confirmed(unix_ms)
    }

    /// Returns the earliest time that any gateway would now store with an event, or 0 if the clocks
    /// of no majority are known.
    pub fn get_earliest_event_unix_ms(&self) -> u64 {
        self.update_readings().get_earliest_event_unix_ms()
    }

    /// Returns a time that has passed on a majority of the clocks, or `None` if too few are known.
    /// A single gateway's time is never confirmed.
    pub fn get_confirmed_unix_ms(&self) -> Option<u64> {
        self.update_readings().get_confirmed_unix_ms()
    }

    /// Returns the time on which a majority of the clocks agrees, or a single gateway's own.
    /// Short of a majority, `min_clock_count` known clocks suffice if all known ones agree.
    pub fn get_agreed_unix_ms(&self, min_clock_count: usize) -> Option<u64> {
        self.update_readings().get_agreed_unix_ms(min_clock_count)
    }

    /// Returns false only if `unix_ms` has passed neither on the own clock nor on a possible
    /// majority, and `None` if the answer depends on which clock is wrong.
    pub fn has_passed(&self, unix_ms: u64) -> Option<bool> {
        self.update_readings().has_passed(unix_ms)
    }

    /// Returns whether answers that replace invalidated readings are still expected.
    pub fn is_refreshing_readings(&self) -> bool {
        self.update_readings().is_refreshing_readings()
    }

    fn update_readings(&self) -> MutexGuard<'_, Readings> {
        let mut readings = self.readings.lock().expect("lock is not poisoned");
        readings.record_own_reading(Reading {
            monotonic_ms: self.get_monotonic_ms(),
            unix_ms: get_unix_ms(),
        });
        readings
    }
}

impl Reading {
    fn get_age_ms(self, now: Self) -> i64 {
        now.monotonic_ms - self.monotonic_ms
    }

    fn extrapolate_unix_ms(self, now: Self) -> u64 {
        self.unix_ms.saturating_add_signed(self.get_age_ms(now))
    }

    fn agrees_with(self, unix_ms: u64) -> bool {
        self.unix_ms.abs_diff(unix_ms) < TOLERANCE_MS
    }
}

impl Readings {
    fn new(unix_ms: u64) -> Self {
        let own = Reading {
            monotonic_ms: 0,
            unix_ms,
        };
        Self {
            peers: BTreeMap::new(),
            previous_median_range: None,
            invalidation: None,
            own,
            last_step: own,
            reference: own,
        }
    }

    fn record_own_reading(&mut self, own: Reading) {
        self.own = own;
        if !own.agrees_with(self.last_step.extrapolate_unix_ms(own)) {
            self.last_step = own;
        } else if self.last_step.get_age_ms(own) >= STEP_CONFIRMATION_MS {
            self.reference = own;
        }
    }

    fn set_peers(&mut self, keys: impl Iterator<Item = PublicKey>) {
        if self.has_known_peer() {
            let range = <[u64; 2]>::from(self.get_median_range());
            self.previous_median_range = Some(range.map(|unix_ms| Reading {
                unix_ms,
                ..self.own
            }));
        }
        self.peers = (keys.map(|key| (key, self.peers.remove(&key).flatten()))).collect();
        if self.peers.is_empty() {
            self.previous_median_range = None;
        }
    }

    fn has_known_peer(&self) -> bool {
        self.peers.values().any(Option::is_some)
    }

    fn record_answer(&mut self, key: &PublicKey, queried_at_ms: i64, unix_ms: u64) -> Option<bool> {
        let round_trip_ms = self.own.monotonic_ms.saturating_sub(queried_at_ms);
        (0..=MAX_ROUND_TRIP_MS.min(self.get_max_valid_age_ms()))
            .contains(&round_trip_ms)
            .then(|| self.record_peer_time(key, unix_ms))
    }

    fn record_announced_time(&mut self, key: &PublicKey, unix_ms: u64) {
        if self.has_known_peer() {
            if unix_ms.saturating_sub(self.get_event_unix_ms()) >= TOLERANCE_MS {
                self.invalidation = Some(Reading {
                    unix_ms,
                    ..self.own
                });
            }
        } else if !self.peers.is_empty()
            && !self.peers.contains_key(key)
            && (self.previous_median_range.is_none() || self.own.agrees_with(unix_ms))
        {
            // The edition has no `address` of a replaced voter, so no query reaches it.
            let reading = Reading {
                unix_ms,
                ..self.own
            };
            self.previous_median_range = Some([reading; 2]);
        }
    }

    fn get_max_valid_age_ms(&self) -> i64 {
        (self.invalidation).map_or(i64::MAX, |reading| reading.get_age_ms(self.own) - 1)
    }

    fn is_refreshing_readings(&self) -> bool {
        let max_age_ms = self.get_max_valid_age_ms();
        max_age_ms < REFRESH_TIMEOUT_MS
            && (self.peers.values().flatten())
                .any(|reading| reading.get_age_ms(self.own) > max_age_ms)
    }

    fn record_peer_time(&mut self, key: &PublicKey, unix_ms: u64) -> bool {
        if let Some(reading) = self.peers.get_mut(key) {
            *reading = Some(Reading {
                unix_ms,
                ..self.own
            });
        }
        self.own.agrees_with(unix_ms)
    }

    fn get_unix_ms(&self) -> u64 {
        let times = self.list_times(i64::MAX);
        let differing_count = (times.iter())
            .filter(|unix_ms| !self.own.agrees_with(**unix_ms))
            .count();
        match differing_count >= self.get_majority_count() {
            true => self.get_event_unix_ms(),
            false => self.own.unix_ms,
        }
    }

    /// Returns the earliest time that a majority of the clocks has not passed.
    fn get_majority_unix_ms(&self) -> u64 {
        let times = self.list_times(i64::MAX);
        times[self.get_majority_count().min(times.len()) - 1]
    }

    fn get_event_unix_ms(&self) -> u64 {
        let unix_ms = self.get_majority_unix_ms();
        match self.own.agrees_with(unix_ms) {
            true => self.own.unix_ms,
            false => unix_ms,
        }
    }

    fn is_event_time_confirmed(&self, unix_ms: u64) -> bool {
        let times = self.list_times(MAX_READING_AGE_MS.min(self.get_max_valid_age_ms()));
        !self.peers.is_empty()
            && (times.get(1)).is_some_and(|time| time.saturating_sub(TOLERANCE_MS) <= unix_ms)
    }

    fn get_earliest_event_unix_ms(&self) -> u64 {
        let times = self.list_times(i64::MAX);
        if times.len() < self.get_majority_count() {
            return 0;
        }
        if self.peers.values().any(Option::is_none) {
            // An unknown clock dates events while it is within the tolerance of the median.
            return self.get_median_range().0.saturating_sub(TOLERANCE_MS);
        }
        let majority_unix_ms = self.get_majority_unix_ms();
        (times.into_iter())
            .find(|unix_ms| unix_ms.abs_diff(majority_unix_ms) < TOLERANCE_MS)
            .unwrap_or(majority_unix_ms)
    }

    fn get_confirmed_unix_ms(&self) -> Option<u64> {
        if self.peers.is_empty() {
            return None;
        }
        let times = self.list_times(MAX_READING_AGE_MS);
        let unix_ms = times[times.len().checked_sub(self.get_majority_count())?];
        // The time of an event can be early by this much.
        Some(unix_ms.saturating_sub(TOLERANCE_MS))
    }

    /// Returns the earliest and the latest time that the median clock can show. Beyond a majority,
    /// each known clock narrows the range.
    fn get_median_range(&self) -> (u64, u64) {
        if self.peers.is_empty() {
            return (self.own.unix_ms, self.own.unix_ms);
        }
        let times = self.list_valid_times();
        let count = self.get_majority_count().min(times.len());
        (times[times.len() - count], times[count - 1])
    }

    fn get_agreed_unix_ms(&self, min_clock_count: usize) -> Option<u64> {
        let (earliest_unix_ms, latest_unix_ms) = self.get_median_range();
        let known_count = self.list_valid_times().len();
        (known_count >= self.get_majority_count().min(min_clock_count)
            && latest_unix_ms - earliest_unix_ms < TOLERANCE_MS)
            .then_some(earliest_unix_ms)
    }

    fn has_passed(&self, unix_ms: u64) -> Option<bool> {
        let (earliest_unix_ms, latest_unix_ms) = match self.previous_median_range {
            // An edition has replaced all known peers with gateways that have not started.
            Some(range) if !self.has_known_peer() => {
                let [earliest, latest] = range.map(|reading| reading.extrapolate_unix_ms(self.own));
                (earliest.min(self.own.unix_ms), latest)
            }
            _ => self.get_median_range(),
        };
        // Readings are behind by their delay on the link, so the own clock counts too.
        let latest_unix_ms = latest_unix_ms.max(self.own.unix_ms);
        if latest_unix_ms < unix_ms {
            return Some(false);
        }
        (earliest_unix_ms >= unix_ms).then_some(true)
    }

    fn get_majority_count(&self) -> usize {
        let clock_count = 1 + self.peers.len().max(1);
        clock_count / 2 + 1
    }

    /// Omits invalidated readings. Until the first new one, the announced time is the second clock.
    fn list_valid_times(&self) -> Vec<u64> {
        let mut times = self.list_times(self.get_max_valid_age_ms());
        if times.len() == 1 && self.has_known_peer() {
            times.extend((self.invalidation).map(|reading| reading.extrapolate_unix_ms(self.own)));
            times.sort_unstable();
        }
        times
    }

    /// Returns the current time of each known clock, in ascending order.
    fn list_times(&self, max_age_ms: i64) -> Vec<u64> {
        let mut times: Vec<_> = (self.peers.values().flatten())
            .filter(|reading| reading.get_age_ms(self.own) <= max_age_ms)
            .chain(self.peers.is_empty().then_some(&self.reference))
            .chain([&self.own])
            .map(|reading| reading.extrapolate_unix_ms(self.own))
            .collect();
        times.sort_unstable();
        times
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START_UNIX_MS: u64 = 1_800_000_000_000;
    const WRONG_TIMES: [u64; 2] = [0, 2 * START_UNIX_MS];

    fn create_readings(own_unix_ms: u64, peer_times: &[Option<u64>]) -> Readings {
        let mut readings = Readings::new(own_unix_ms);
        for (index, unix_ms) in (0..).zip(peer_times) {
            let key = PublicKey([index; 32]);
            readings.peers.insert(key, None);
            if let Some(unix_ms) = unix_ms {
                readings.record_peer_time(&key, *unix_ms);
            }
        }
        readings
    }

    /// `start_unix_ms` is what the wall clock, as it is set now, would have shown at the start.
    fn advance_clock(readings: &mut Readings, monotonic_ms: i64, start_unix_ms: u64) -> u64 {
        let unix_ms = start_unix_ms + monotonic_ms as u64;
        readings.record_own_reading(Reading {
            monotonic_ms,
            unix_ms,
        });
        unix_ms
    }

    fn assert_nothing_expires_early(readings: &Readings) {
        let true_unix_ms = START_UNIX_MS + readings.own.monotonic_ms as u64;
        assert!(readings.get_event_unix_ms() >= true_unix_ms);
        assert!(readings.get_confirmed_unix_ms() <= Some(true_unix_ms));
    }

    #[test]
    fn one_wrong_clock_of_three_has_no_effect() {
        for wrong_unix_ms in WRONG_TIMES {
            for [own, peer] in [
                [wrong_unix_ms, START_UNIX_MS],
                [START_UNIX_MS, wrong_unix_ms],
            ] {
                let readings = create_readings(own, &[Some(peer), Some(START_UNIX_MS)]);
                assert_eq!(readings.get_event_unix_ms(), START_UNIX_MS);
                assert_eq!(
                    readings.get_confirmed_unix_ms(),
                    Some(START_UNIX_MS - TOLERANCE_MS)
                );
                assert_nothing_expires_early(&create_readings(own, &[Some(peer), None]));
            }
        }
    }

    #[test]
    fn earliest_event_time_is_that_of_the_slowest_clock_within_the_tolerance() {
        let [right, slow] = [START_UNIX_MS, START_UNIX_MS - 30_000];
        for (times, expected_unix_ms) in [
            ([right, right, slow], slow),
            ([right, right + 30_000, right], right),
            ([right, right, WRONG_TIMES[0]], right),
            ([right, slow, WRONG_TIMES[1]], slow),
        ] {
            for index in 0..3 {
                let peer_times = [1, 2].map(|offset| Some(times[(index + offset) % 3]));
                let readings = create_readings(times[index], &peer_times);
                assert_eq!(readings.get_earliest_event_unix_ms(), expected_unix_ms);
                assert!(readings.get_event_unix_ms() >= expected_unix_ms);
            }
        }
    }

    #[test]
    fn earliest_event_time_allows_for_unknown_clocks() {
        let right = START_UNIX_MS;
        for wrong in [right - 30_000, right + 30_000, WRONG_TIMES[1]] {
            let times = [wrong, right, right];
            let earliest_unix_ms = wrong.min(right);
            for index in 0..3 {
                let [own, next, last] = [0, 1, 2].map(|offset| times[(index + offset) % 3]);
                for peer_times in [[None, None], [Some(next), None], [None, Some(last)]] {
                    let unix_ms = create_readings(own, &peer_times).get_earliest_event_unix_ms();
                    assert!(unix_ms <= earliest_unix_ms, "{own} {peer_times:?}");
                    if peer_times != [None, None] {
                        assert!(unix_ms >= earliest_unix_ms - TOLERANCE_MS);
                    }
                }
            }
        }
    }

    #[test]
    fn only_a_majority_overrides_the_own_time() {
        let [right, wrong] = [START_UNIX_MS, WRONG_TIMES[1]];
        assert_eq!(
            create_readings(wrong, &[Some(right); 2]).get_unix_ms(),
            right
        );
        assert_eq!(
            create_readings(right, &[Some(wrong), None]).get_unix_ms(),
            right
        );
        let mut readings = create_readings(wrong, &[]);
        let corrected_unix_ms = advance_clock(&mut readings, 1000, right);
        assert_eq!(readings.get_unix_ms(), corrected_unix_ms);
    }

    #[test]
    fn one_wrong_clock_extends_no_lifetime() {
        let right = START_UNIX_MS;
        for wrong in [
            WRONG_TIMES[0],
            right - 30_000,
            right + 30_000,
            WRONG_TIMES[1],
        ] {
            for (own, peer_times) in [
                (wrong, &[Some(right), Some(right)][..]),
                (right, &[Some(wrong), Some(right)]),
                (wrong, &[Some(right), None]),
                (right, &[Some(wrong), None]),
                (wrong, &[Some(right)]),
                (wrong, &[Some(right), Some(right), None, None]),
            ] {
                let readings = create_readings(own, peer_times);
                assert!(readings.get_agreed_unix_ms(2) <= Some(right));
                assert_ne!(readings.has_passed(right), Some(false));
                assert_ne!(readings.has_passed(right + 1), Some(true));
            }
            let readings = create_readings(right, &[Some(wrong), Some(right)]);
            assert_eq!(readings.get_agreed_unix_ms(2), Some(right));
            assert_eq!(readings.has_passed(right + 1), Some(false));
            for min_clock_count in [2, usize::MAX] {
                let readings = create_readings(wrong, &[None; 2]);
                assert_eq!(readings.get_agreed_unix_ms(min_clock_count), None);
            }
            let readings = create_readings(wrong, &[Some(right), None, None, None]);
            assert!(readings.get_agreed_unix_ms(1) <= Some(right));
        }
    }

    #[test]
    fn reading_of_a_removed_peer_contradicts_a_wrong_clock() {
        for (own_unix_ms, unix_ms) in WRONG_TIMES
            .into_iter()
            .zip([START_UNIX_MS, START_UNIX_MS + 1])
        {
            let mut readings = create_readings(own_unix_ms, &[Some(START_UNIX_MS)]);
            readings.set_peers([PublicKey([9; 32])].into_iter());
            assert_eq!(readings.has_passed(unix_ms), None);
        }
    }

    #[test]
    fn event_time_is_confirmed_only_by_two_recent_clocks() {
        let [right, slow] = [START_UNIX_MS, WRONG_TIMES[0]];
        for (own, peer_times, is_confirmed) in [
            (slow, &[][..], false),
            (slow, &[None, None], false),
            (slow, &[Some(right), None], true),
            (right, &[Some(slow), None], true),
            (right, &[Some(WRONG_TIMES[1]), Some(right)], true),
            (slow, &[Some(right), None, None, None], true),
        ] {
            let mut readings = create_readings(own, peer_times);
            let unix_ms = readings.get_event_unix_ms();
            assert_eq!(readings.is_event_time_confirmed(unix_ms), is_confirmed);
            assert!(!readings.is_event_time_confirmed(right - TOLERANCE_MS - 1));
            advance_clock(&mut readings, MAX_READING_AGE_MS + 1, own);
            assert!(!readings.is_event_time_confirmed(readings.get_event_unix_ms()));
        }
    }

    #[test]
    fn answer_that_a_pause_delayed_neither_dates_nor_confirms_an_event() {
        let keys = [0, 1].map(|index| PublicKey([index; 32]));
        for peer_time in [Some(START_UNIX_MS), None] {
            for pause_ms in [240_000, MAX_ROUND_TRIP_MS + 1] {
                let mut readings = create_readings(START_UNIX_MS, &[peer_time; 2]);
                let unix_ms = advance_clock(&mut readings, pause_ms, START_UNIX_MS);
                for key in &keys {
                    readings.record_answer(key, 0, START_UNIX_MS);
                }
                assert_eq!(readings.get_event_unix_ms(), unix_ms);
                assert!(!readings.is_event_time_confirmed(unix_ms));

                let queried_at_ms = pause_ms - MAX_ROUND_TRIP_MS;
                let result = readings.record_answer(&keys[0], queried_at_ms, unix_ms);
                assert_eq!(result, Some(true));
                assert!(readings.is_event_time_confirmed(unix_ms));
            }
        }
    }

    /// Both local clocks stop while a machine is suspended, so its readings still seem recent.
    #[test]
    fn resumed_gateway_confirms_no_early_finish_time() {
        let keys = [0, 1].map(|index| PublicKey([index; 32]));
        let suspended_at_unix_ms = START_UNIX_MS - 86_400_000;
        let is_confirmed =
            |readings: &Readings| readings.is_event_time_confirmed(readings.get_event_unix_ms());
        for is_answer_first in [false, true] {
            let peer_times = [Some(suspended_at_unix_ms); 2];
            let mut readings = create_readings(suspended_at_unix_ms, &peer_times);
            advance_clock(&mut readings, 1000, suspended_at_unix_ms);
            if is_answer_first {
                readings.record_answer(&keys[0], 1000, START_UNIX_MS);
            }
            readings.record_announced_time(&keys[0], START_UNIX_MS);
            advance_clock(&mut readings, 1001, suspended_at_unix_ms);
            // This answer has waited in the socket during the suspension.
            readings.record_answer(&keys[1], 0, suspended_at_unix_ms);
            for key in &keys {
                assert!(!is_confirmed(&readings));
                readings.record_answer(key, 1001, START_UNIX_MS);
            }
            assert_eq!(readings.get_event_unix_ms(), START_UNIX_MS);
            assert!(is_confirmed(&readings));
        }
    }

    /// No new link precedes a timeout, or a result that has waited in a socket.
    #[test]
    #[should_panic(expected = "known issue: readings from before a suspension confirmed a time")]
    fn known_issue_resumed_gateway_confirms_an_early_finish_time_before_any_new_link() {
        let suspended_at_unix_ms = START_UNIX_MS - 86_400_000;
        let mut readings = create_readings(suspended_at_unix_ms, &[Some(suspended_at_unix_ms); 2]);
        advance_clock(&mut readings, 1000, suspended_at_unix_ms);
        let unix_ms = readings.get_event_unix_ms();
        assert!(
            unix_ms >= START_UNIX_MS || !readings.is_event_time_confirmed(unix_ms),
            "known issue: readings from before a suspension confirmed a time"
        );
    }

    #[test]
    #[should_panic(expected = "known issue: readings from before a suspension extended a lifetime")]
    fn known_issue_resumed_gateway_accepts_an_expired_token_before_any_new_link() {
        let suspended_at_unix_ms = START_UNIX_MS - 86_400_000;
        let readings = create_readings(suspended_at_unix_ms, &[Some(suspended_at_unix_ms); 2]);
        assert!(
            readings.has_passed(START_UNIX_MS) != Some(false),
            "known issue: readings from before a suspension extended a lifetime"
        );
    }

    #[test]
    fn invalidated_readings_extend_no_lifetime() {
        let key = PublicKey([0; 32]);
        let suspended_at_unix_ms = START_UNIX_MS - 86_400_000;
        for peer_count in [1, 2, 4] {
            for own_unix_ms in [suspended_at_unix_ms, START_UNIX_MS] {
                let peer_times = vec![Some(suspended_at_unix_ms); peer_count];
                let mut readings = create_readings(own_unix_ms, &peer_times);
                readings.record_announced_time(&key, START_UNIX_MS);
                for monotonic_ms in [1, 1000, 100_000] {
                    advance_clock(&mut readings, monotonic_ms, own_unix_ms);
                    assert_ne!(readings.has_passed(START_UNIX_MS), Some(false));
                    assert_eq!(readings.has_passed(2 * START_UNIX_MS), Some(false));
                    let agreed_unix_ms = readings.get_agreed_unix_ms(2);
                    assert!(agreed_unix_ms.is_none_or(|unix_ms| unix_ms >= START_UNIX_MS));
                    readings.record_answer(&key, monotonic_ms, START_UNIX_MS + monotonic_ms as u64);
                }
                assert!(!readings.is_refreshing_readings());
            }
        }
    }

    #[test]
    #[should_panic(expected = "known issue: the expiry of a valid token is undecided")]
    fn known_issue_wrong_announced_time_discards_the_reading_of_a_dead_peer() {
        let key = PublicKey([0; 32]);
        let mut readings = create_readings(START_UNIX_MS, &[Some(START_UNIX_MS); 2]);
        readings.record_announced_time(&key, WRONG_TIMES[1]);
        let unix_ms = advance_clock(&mut readings, 10_000, START_UNIX_MS);
        readings.record_answer(&key, 10_000, WRONG_TIMES[1]);
        assert_eq!(
            readings.has_passed(unix_ms + 1),
            Some(false),
            "known issue: the expiry of a valid token is undecided"
        );
    }

    #[test]
    fn new_readings_outvote_a_wrong_announced_time() {
        let keys = [0, 1].map(|index| PublicKey([index; 32]));
        let mut readings = create_readings(START_UNIX_MS, &[Some(START_UNIX_MS); 2]);
        readings.record_announced_time(&keys[0], WRONG_TIMES[1]);
        let unix_ms = advance_clock(&mut readings, 1000, START_UNIX_MS);
        for (key, peer_unix_ms) in keys.iter().zip([WRONG_TIMES[1], unix_ms]) {
            assert!(readings.is_refreshing_readings());
            assert_eq!(readings.has_passed(unix_ms + 1), None);
            readings.record_answer(key, 1000, peer_unix_ms);
        }
        assert!(!readings.is_refreshing_readings());
        assert_eq!(readings.has_passed(unix_ms + 1), Some(false));
    }

    #[test]
    fn announced_time_dates_no_event_and_invalidates_readings_only_if_it_is_ahead() {
        for (unix_ms, is_confirmed) in [
            (WRONG_TIMES[0], true),
            (START_UNIX_MS + TOLERANCE_MS - 1, true),
            (WRONG_TIMES[1], false),
        ] {
            let mut readings = create_readings(START_UNIX_MS, &[Some(START_UNIX_MS); 2]);
            readings.record_announced_time(&PublicKey([0; 32]), unix_ms);
            assert_eq!(readings.get_event_unix_ms(), START_UNIX_MS);
            assert_eq!(
                readings.is_event_time_confirmed(START_UNIX_MS),
                is_confirmed
            );
        }
    }

    #[test]
    fn one_wrong_clock_among_replaced_voters_extends_no_lifetime() {
        let right = START_UNIX_MS;
        for wrong in WRONG_TIMES {
            for [own, announced_times @ ..] in [
                [wrong, right, right],
                [right, wrong, right],
                [right, right, wrong],
            ] {
                let mut readings = create_readings(own, &[None]);
                for unix_ms in announced_times {
                    readings.record_announced_time(&PublicKey([9; 32]), unix_ms);
                    assert_ne!(readings.has_passed(right), Some(false));
                    assert_ne!(readings.has_passed(right + 1), Some(true));
                }
                assert!(own != right || readings.has_passed(right + 1) == Some(false));
                assert!(!readings.is_event_time_confirmed(right));
            }
        }
    }

    #[test]
    fn no_time_is_confirmed_without_recent_readings_of_a_majority() {
        let readings = create_readings(START_UNIX_MS, &[None, None]);
        assert_eq!(readings.get_confirmed_unix_ms(), None);
        let mut readings = create_readings(START_UNIX_MS, &[Some(START_UNIX_MS), None]);
        advance_clock(&mut readings, MAX_READING_AGE_MS + 1, START_UNIX_MS);
        assert_eq!(readings.get_confirmed_unix_ms(), None);
    }

    #[test]
    fn single_gateway_follows_a_step_only_after_it_has_held() {
        for stepped_unix_ms in WRONG_TIMES {
            let mut readings = create_readings(START_UNIX_MS, &[]);
            let step_ms = 2 * STEP_CONFIRMATION_MS;
            for elapsed_ms in [0, STEP_CONFIRMATION_MS - 1] {
                advance_clock(&mut readings, step_ms + elapsed_ms, stepped_unix_ms);
                assert_nothing_expires_early(&readings);
            }
            let unix_ms = advance_clock(
                &mut readings,
                step_ms + STEP_CONFIRMATION_MS,
                stepped_unix_ms,
            );
            assert_eq!(readings.get_event_unix_ms(), unix_ms);
        }
    }

    #[test]
    fn single_gateway_confirms_no_time() {
        let mut readings = create_readings(WRONG_TIMES[1], &[]);
        advance_clock(&mut readings, 2 * STEP_CONFIRMATION_MS, WRONG_TIMES[1]);
        assert_eq!(readings.get_confirmed_unix_ms(), None);
    }
}
