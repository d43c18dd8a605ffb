//! Recently verified round headers: the source of header reports, and of conflicts (B4).

use std::{collections::BTreeMap, mem, ops::Range, time::Duration};

use frostproof_protocol::{
    BootId, EquivocationProof, Hash, PublicKey, RoundHeader, RoundId, Signature, Signed,
    wire::{HEADER_RETENTION, MAX_HEADER_BATCH_SIZE, MAX_HEADER_RESEND_TIME},
};

use super::{FLUSH_DELAY, recent_map::RecentMap};

/// Per coordinator, so that one coordinator cannot evict another's headers. At 20,000 requests/s
/// they last as long as 2,048 do at 900/s.
pub const MAX_HEADER_COUNT: usize = 48 * MAX_HEADER_BATCH_SIZE;
/// Per coordinator, a new leader gets at most this many at once, and older ones at the pace of a resend.
const MAX_UNPACED_HEADER_COUNT: usize = 2 * MAX_HEADER_BATCH_SIZE;
/// Per coordinator, this many headers are kept and resent whatever their age: the member with the
/// other header of a round may have been paused or cut off for a long time.
pub const MIN_HEADER_COUNT: usize = 64;
/// Per coordinator, the timer expires only the headers beyond this many. Others wait for a new header,
/// since the timer of a paused signer fires before it can notice that its reports were lost.
const MAX_IDLE_HEADER_COUNT: usize = 2048;
const MAX_RESEND_REPORT_COUNT: usize =
    (MAX_HEADER_RESEND_TIME.as_millis() / FLUSH_DELAY.as_millis()) as usize;
/// From 2,500 signers, such reports take about a tenth of the leader's thread.
const MIN_RESEND_BATCH_SIZE: usize = 50;

/// A round id without its coordinator.
type RoundKey = (BootId, u64);

/// A header without its round id. These are most of a busy signer's heap.
struct StoredHeader {
    /// Rounded up.
    received_at_seconds: u32,
    package_hash: Hash,
    signature: Signature,
}

struct CoordinatorHeaders {
    coordinator_key: PublicKey,
    rounds: RecentMap<RoundKey, StoredHeader>,
    /// Headers are numbered from 0 in the order of their arrival.
    header_count: usize,
    /// The newest this many headers have not been reported.
    unreported_count: usize,
    /// The numbers of the headers that only an earlier leader or link has received.
    resend_range: Range<usize>,
}

#[derive(Default)]
pub(super) struct HeaderHistory {
    coordinators: BTreeMap<PublicKey, CoordinatorHeaders>,
    resend_batch_size: usize,
    /// A busy signer reports many times a second, which must not accelerate the resend.
    next_resend_at: Duration,
}

impl HeaderHistory {
    /// The first leader gets these headers at the pace of a resend.
    pub fn restore(stored_headers: &[Signed<RoundHeader>]) -> Self {
        let mut history = Self::default();
        for header in stored_headers {
            history.insert(Duration::ZERO, header);
        }
        for headers in history.coordinators.values_mut() {
            headers.unreported_count = 0;
        }
        history.start_resend();
        history
    }

    pub fn contains_round(&self, round_id: &RoundId) -> bool {
        (self.coordinators.get(&round_id.coordinator_key)).is_some_and(|headers| {
            headers
                .rounds
                .get(&(round_id.boot_id, round_id.counter))
                .is_some()
        })
    }

    /// Stores a verified header, or returns the proof that it conflicts with a stored one.
    pub fn insert(
        &mut self,
        now: Duration,
        header: &Signed<RoundHeader>,
    ) -> Option<EquivocationProof> {
        let round_id = header.body.round_id;
        let entry = self.coordinators.entry(round_id.coordinator_key);
        let headers = entry.or_insert_with(|| CoordinatorHeaders {
            coordinator_key: round_id.coordinator_key,
            rounds: RecentMap::new(MAX_HEADER_COUNT),
            header_count: 0,
            unreported_count: 0,
            resend_range: 0..0,
        });
        let key = (round_id.boot_id, round_id.counter);
        if let Some(stored) = headers.rounds.get(&key) {
            let first = headers.build_header(key, stored);
            return (first.body != header.body).then_some(EquivocationProof {
                first,
                second: *header,
            });
        }
        headers.expire_headers(now, MIN_HEADER_COUNT - 1);
        let stored = StoredHeader {
            received_at_seconds: now.as_millis().div_ceil(1000) as u32,
            package_hash: header.body.package_hash,
            signature: header.signature,
        };
        headers.rounds.insert(key, stored);
        headers.header_count += 1;
        headers.unreported_count += 1;
        None
    }

    /// Returns when [`Self::expire_idle_headers`] is due.
    pub fn get_expiry_deadline(&self) -> Option<Duration> {
        (self.coordinators.values())
            .filter_map(|headers| headers.get_expiry_time(MAX_IDLE_HEADER_COUNT))
            .min()
    }

    /// Frees the window of a burst that no further header follows.
    pub fn expire_idle_headers(&mut self, now: Duration) {
        for headers in self.coordinators.values_mut() {
            headers.expire_headers(now, MAX_IDLE_HEADER_COUNT);
        }
    }

    pub fn is_batch_full(&self) -> bool {
        (self.coordinators.values()).any(|item| item.unreported_count >= MAX_HEADER_BATCH_SIZE)
    }

    /// Returns all unreported headers, and the next batch of those that are to be resent.
    pub fn take_report(&mut self, now: Duration) -> Vec<Signed<RoundHeader>> {
        let mut report = Vec::new();
        for headers in self.coordinators.values_mut() {
            let count = mem::take(&mut headers.unreported_count);
            let newest = headers.rounds.iter_newest_first().take(count);
            report.extend(newest.map(|(key, stored)| headers.build_header(*key, stored)));
        }
        if now < self.next_resend_at || !self.is_resending() {
            return report;
        }
        self.next_resend_at = now + FLUSH_DELAY;
        let full_length = report.len() + self.resend_batch_size;
        while report.len() < full_length && self.is_resending() {
            report.extend(
                (self.coordinators.values_mut()).filter_map(CoordinatorHeaders::take_resent_header),
            );
        }
        report
    }

    /// Schedules all reported headers for a new leader or link, newest first.
    pub fn start_resend(&mut self) {
        let mut total_count = 0;
        for headers in self.coordinators.values_mut() {
            headers.unreported_count = headers.unreported_count.min(MAX_UNPACED_HEADER_COUNT);
            headers.resend_range = headers.header_count - headers.rounds.len()
                ..headers.header_count - headers.unreported_count;
            total_count += headers.resend_range.len();
        }
        self.next_resend_at = Duration::ZERO;
        self.resend_batch_size = total_count
            .div_ceil(MAX_RESEND_REPORT_COUNT)
            .max(MIN_RESEND_BATCH_SIZE);
    }

    pub fn is_resending(&self) -> bool {
        (self.coordinators.values()).any(|headers| !headers.resend_range.is_empty())
    }

    pub fn is_empty(&self) -> bool {
        self.coordinators.is_empty()
    }
}

impl CoordinatorHeaders {
    /// Returns when the oldest header expires, unless it is among the newest `kept_count`.
    fn get_expiry_time(&self, kept_count: usize) -> Option<Duration> {
        // Nothing expires while a leader may lack it, as during an election or a series of them.
        if self.rounds.len() <= kept_count
            || self.unreported_count > 0
            || !self.resend_range.is_empty()
        {
            return None;
        }
        let (_, oldest) = self.rounds.get_nth_newest(self.rounds.len() - 1)?;
        Some(Duration::new(oldest.received_at_seconds.into(), 1) + HEADER_RETENTION)
    }

    fn expire_headers(&mut self, now: Duration, kept_count: usize) {
        while (self.get_expiry_time(kept_count)).is_some_and(|at| at <= now) {
            self.rounds.evict_oldest_if(|_| true);
        }
    }

    fn take_resent_header(&mut self) -> Option<Signed<RoundHeader>> {
        let newer_count = self.header_count - 1 - self.resend_range.next_back()?;
        let (key, stored) = self.rounds.get_nth_newest(newer_count)?;
        Some(self.build_header(*key, stored))
    }

    fn build_header(
        &self,
        (boot_id, counter): RoundKey,
        stored: &StoredHeader,
    ) -> Signed<RoundHeader> {
        Signed {
            body: RoundHeader {
                round_id: RoundId {
                    coordinator_key: self.coordinator_key,
                    boot_id,
                    counter,
                },
                package_hash: stored.package_hash,
            },
            signature: stored.signature,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_header(counter: u64, hash_byte: u8) -> Signed<RoundHeader> {
        let round_id = RoundId {
            coordinator_key: PublicKey([1; 32]),
            boot_id: BootId([0; 16]),
            counter,
        };
        Signed {
            body: RoundHeader {
                round_id,
                package_hash: Hash([hash_byte; 32]),
            },
            signature: Signature([0; 64]),
        }
    }

    fn create_history(header_count: u64) -> HeaderHistory {
        let mut history = HeaderHistory::default();
        for counter in 0..header_count {
            history.insert(Duration::ZERO, &create_header(counter, 0));
        }
        history
    }

    #[test]
    fn window_at_20_000_requests_per_second_lasts_as_long_as_2048_headers_at_900() {
        let mut history = create_history(2048 * 20_000 / 900);
        assert!(
            history
                .insert(Duration::ZERO, &create_header(0, 1))
                .is_some()
        );
    }

    #[test]
    fn reported_window_of_a_burst_expires_without_a_further_header() {
        let mut history = create_history(10_000);
        assert_eq!(history.get_expiry_deadline(), None);
        history.take_report(Duration::ZERO);
        let deadline = history.get_expiry_deadline().unwrap();
        history.expire_idle_headers(HEADER_RETENTION);
        assert!(history.contains_round(&create_header(0, 0).body.round_id));
        history.expire_idle_headers(deadline);
        let is_kept =
            |counter: &u64| history.contains_round(&create_header(*counter, 0).body.round_id);
        assert!((0..10_000).filter(is_kept).eq(10_000 - 2048..10_000));
        assert_eq!(history.get_expiry_deadline(), None);
    }

    #[test]
    fn new_leader_gets_a_full_window_at_the_same_pace_however_often_the_signer_reports() {
        let mut history = create_history(MAX_HEADER_COUNT as u64);
        history.start_resend();
        let mut counts = [0; MAX_RESEND_REPORT_COUNT];
        for step in 0..10 * counts.len() {
            counts[step / 10] += history.take_report(FLUSH_DELAY * step as u32 / 10).len();
        }
        assert_eq!(counts.iter().sum::<usize>(), MAX_HEADER_COUNT);
        assert!(counts[0] < 3000 && counts[1..].iter().all(|count| *count < 1000));
    }
}
