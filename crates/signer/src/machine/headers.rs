//! Recently verified round headers: the source of header reports, and of conflicts (B4).

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    ops::Range,
    sync::Arc,
    time::Duration,
};

use frostproof_protocol::{
    BootId, EquivocationProof, Hash, PublicKey, RoundHeader, RoundId, Signature, Signed,
    wire::{HEADER_RETENTION, MAX_HEADER_BATCH_SIZE, MAX_HEADER_RESEND_TIME},
};

use super::{
    FLUSH_DELAY,
    header_blocks::{BLOCK_HEADER_COUNT, BlockMatch, BlockSlice, HeaderBlock, StoredBytes},
    recent_map::RecentMap,
};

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
/// Per coordinator, this many of the newest headers are in no block.
const MIN_RESIDENT_HEADER_COUNT: usize = 2048;
/// Per coordinator, of the blocks' headers that a conflict has needed.
const MAX_RECALLED_HEADER_COUNT: usize = 256;
const MAX_RESEND_REPORT_COUNT: usize =
    (MAX_HEADER_RESEND_TIME.as_millis() / FLUSH_DELAY.as_millis()) as usize;
/// From 2,500 signers, such reports take about a tenth of the leader's thread.
const MIN_RESEND_BATCH_SIZE: usize = 50;

/// A round id without its coordinator.
type RoundKey = (BootId, u64);

/// A header without its round id.
struct StoredHeader {
    /// Rounded up.
    received_at_seconds: u32,
    package_hash: Hash,
    signature: Signature,
}

impl StoredHeader {
    fn get_received_at(&self) -> Duration {
        Duration::new(self.received_at_seconds.into(), 1)
    }
}

struct CoordinatorHeaders {
    coordinator_key: PublicKey,
    /// The newest headers.
    rounds: RecentMap<RoundKey, StoredHeader>,
    /// The headers that precede `rounds`, oldest first. All were reported, or are in `resend_range`.
    blocks: VecDeque<HeaderBlock>,
    /// The newest this many blocks have not been passed to the spill store.
    unspilled_count: usize,
    /// Copies of headers of `blocks`.
    recalled: RecentMap<RoundKey, Signed<RoundHeader>>,
    /// Headers are numbered from 0 in the order of their arrival.
    header_count: usize,
    /// The newest this many headers have not been reported.
    unreported_count: usize,
    /// The numbers of the headers that only an earlier leader or link has received.
    resend_range: Range<usize>,
}

/// How a verified header relates to the stored ones.
pub(super) enum Insertion {
    New,
    Repeated,
    Conflict(Box<EquivocationProof>),
    /// The other header is in this block. Pass it to [`HeaderHistory::recall_header`].
    ConflictInBlock(BlockSlice),
}

/// The headers for one report to the leader.
#[derive(Default)]
pub(super) struct Report {
    pub headers: Vec<Signed<RoundHeader>>,
    pub block_slices: Vec<BlockSlice>,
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
            for headers in history.coordinators.values_mut() {
                headers.unreported_count = 0;
            }
        }
        history.start_resend();
        history
    }

    /// Stores a verified header, unless one of its round is stored.
    pub fn insert(&mut self, now: Duration, header: &Signed<RoundHeader>) -> Insertion {
        let round_id = header.body.round_id;
        let entry = self.coordinators.entry(round_id.coordinator_key);
        let headers = entry.or_insert_with(|| CoordinatorHeaders {
            coordinator_key: round_id.coordinator_key,
            rounds: RecentMap::new(MAX_HEADER_COUNT),
            blocks: VecDeque::new(),
            unspilled_count: 0,
            recalled: RecentMap::new(MAX_RECALLED_HEADER_COUNT),
            header_count: 0,
            unreported_count: 0,
            resend_range: 0..0,
        });
        let key = (round_id.boot_id, round_id.counter);
        let first = (headers.rounds.get(&key))
            .map(|stored| headers.build_header(key, stored))
            .or_else(|| headers.recalled.get(&key).copied());
        if let Some(first) = first {
            let second = *header;
            return match first.body == second.body {
                true => Insertion::Repeated,
                false => Insertion::Conflict(Box::new(EquivocationProof { first, second })),
            };
        }
        match (headers.blocks.iter()).find_map(|block| block.find_round(&header.body)) {
            Some(BlockMatch::Equal) => return Insertion::Repeated,
            Some(BlockMatch::Different(slice)) => return Insertion::ConflictInBlock(slice),
            None => {}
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
        headers.update_blocks();
        Insertion::New
    }

    /// Keeps a header of a block in memory, so that the next conflict with it yields a proof.
    pub fn recall_header(&mut self, header: Signed<RoundHeader>) {
        let round_id = header.body.round_id;
        if let Some(headers) = self.coordinators.get_mut(&round_id.coordinator_key) {
            (headers.recalled).insert((round_id.boot_id, round_id.counter), header);
        }
    }

    /// Returns the bytes of each block once, for [`Self::replace_block_bytes`].
    pub fn take_unspilled_block(&mut self) -> Option<Arc<dyn StoredBytes>> {
        let headers = (self.coordinators.values_mut()).find(|item| item.unspilled_count > 0)?;
        let block = &headers.blocks[headers.blocks.len() - headers.unspilled_count];
        headers.unspilled_count -= 1;
        Some(block.bytes.clone())
    }

    /// Does nothing if the block has left the window.
    pub fn replace_block_bytes(&mut self, old: &Arc<dyn StoredBytes>, new: Arc<dyn StoredBytes>) {
        let mut blocks = (self.coordinators.values_mut()).flat_map(|headers| &mut headers.blocks);
        if let Some(block) = blocks.find(|block| Arc::ptr_eq(&block.bytes, old)) {
            block.bytes = new;
        }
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
    pub fn take_report(&mut self, now: Duration) -> Report {
        let mut report = Report::default();
        for headers in self.coordinators.values_mut() {
            let count = mem::take(&mut headers.unreported_count);
            headers.add_to_report(
                headers.header_count - count..headers.header_count,
                &mut report,
            );
        }
        if now < self.next_resend_at || !self.is_resending() {
            return report;
        }
        self.next_resend_at = now + FLUSH_DELAY;
        let ends = Vec::from_iter(self.coordinators.values().map(|item| item.resend_range.end));
        let mut resent_count = 0;
        while resent_count < self.resend_batch_size && self.is_resending() {
            resent_count += (self.coordinators.values_mut())
                .filter_map(|headers| headers.resend_range.next_back())
                .count();
        }
        for (headers, end) in self.coordinators.values().zip(ends) {
            headers.add_to_report(headers.resend_range.end..end, &mut report);
        }
        report
    }

    /// Schedules all reported headers for a new leader or link, newest first.
    pub fn start_resend(&mut self) {
        let mut total_count = 0;
        for headers in self.coordinators.values_mut() {
            headers.unreported_count = headers.unreported_count.min(MAX_UNPACED_HEADER_COUNT);
            headers.resend_range = headers.header_count - headers.count_stored_headers()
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
    fn count_stored_headers(&self) -> usize {
        self.rounds.len() + self.blocks.len() * BLOCK_HEADER_COUNT
    }

    /// Returns when the oldest block expires, or else the oldest header, unless that is among the
    /// newest `kept_count`.
    fn get_expiry_time(&self, kept_count: usize) -> Option<Duration> {
        // Nothing expires while a leader may lack it, as during an election or a series of them.
        if self.count_stored_headers() <= kept_count
            || self.unreported_count > 0
            || !self.resend_range.is_empty()
        {
            return None;
        }
        let received_at = match self.blocks.front() {
            Some(block) => block.newest_received_at,
            None => (self.rounds.get_nth_newest(self.rounds.len() - 1)?.1).get_received_at(),
        };
        Some(received_at + HEADER_RETENTION)
    }

    fn expire_headers(&mut self, now: Duration, kept_count: usize) {
        while (self.get_expiry_time(kept_count)).is_some_and(|at| at <= now) {
            match self.blocks.is_empty() {
                true => drop(self.rounds.pop_oldest()),
                false => self.drop_oldest_block(),
            }
        }
    }

    fn drop_oldest_block(&mut self) {
        self.blocks.pop_front();
        self.unspilled_count = self.unspilled_count.min(self.blocks.len());
    }

    /// Call it after each new header. The last block is then dropped before `rounds` evicts a header.
    fn update_blocks(&mut self) {
        let kept_count = MIN_RESIDENT_HEADER_COUNT.max(self.unreported_count);
        while self.rounds.len() >= kept_count + BLOCK_HEADER_COUNT {
            let mut received_at = Duration::ZERO;
            let headers = Vec::from_iter((0..BLOCK_HEADER_COUNT).map(|_| {
                let (key, stored) = self.rounds.pop_oldest().expect("the headers were counted");
                received_at = stored.get_received_at();
                self.build_header(key, &stored)
            }));
            self.blocks
                .push_back(HeaderBlock::new(&headers, received_at));
            self.unspilled_count += 1;
        }
        if self.count_stored_headers() >= MAX_HEADER_COUNT + BLOCK_HEADER_COUNT {
            self.drop_oldest_block();
        }
    }

    /// Adds those headers with these `numbers` that are still stored, newest first.
    fn add_to_report(&self, numbers: Range<usize>, report: &mut Report) {
        let newest = self.rounds.iter_newest_first();
        let rounds = (newest.skip(self.header_count - numbers.end)).take(numbers.len());
        (report.headers).extend(rounds.map(|(key, stored)| self.build_header(*key, stored)));
        let mut first_number = self.header_count - self.rounds.len();
        for block in self.blocks.iter().rev() {
            first_number -= BLOCK_HEADER_COUNT;
            let [start, end] = [numbers.start, numbers.end]
                .map(|number| number.saturating_sub(first_number).min(BLOCK_HEADER_COUNT));
            (report.block_slices).extend((start < end).then(|| block.get_slice(start..end)));
        }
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

    /// Reports each full batch, as a signer with a leader does, so the older headers are in blocks.
    fn create_reported_history(header_count: u64) -> HeaderHistory {
        let mut history = HeaderHistory::default();
        for counter in 0..header_count {
            history.insert(Duration::ZERO, &create_header(counter, 0));
            if history.is_batch_full() {
                history.take_report(Duration::ZERO);
            }
        }
        history
    }

    fn list_stored_counters(history: &HeaderHistory) -> Vec<u64> {
        let headers = history.coordinators.values().next().unwrap();
        let mut report = Report::default();
        headers.add_to_report(0..headers.header_count, &mut report);
        read_counters(report)
    }

    fn read_counters(report: Report) -> Vec<u64> {
        let slices = report.block_slices.into_iter();
        (report.headers.into_iter())
            .chain(slices.flat_map(|slice| slice.read_headers().unwrap()))
            .map(|header| header.body.round_id.counter)
            .collect()
    }

    #[test]
    fn window_at_20_000_requests_per_second_lasts_as_long_as_2048_headers_at_900() {
        let header_count = 2048 * 20_000 / 900;
        let insertion = create_history(header_count).insert(Duration::ZERO, &create_header(0, 1));
        assert!(matches!(insertion, Insertion::Conflict(_)));
        let mut history = create_reported_history(header_count);
        let insertion = history.insert(Duration::ZERO, &create_header(0, 1));
        assert!(matches!(insertion, Insertion::ConflictInBlock(_)));
    }

    #[test]
    fn each_header_of_a_wrapped_window_is_told_from_a_conflicting_one() {
        let header_count = 60_000;
        let mut history = create_reported_history(header_count);
        assert!(list_stored_counters(&history).len() < MAX_HEADER_COUNT + BLOCK_HEADER_COUNT);
        let mut resident_count = 0;
        for counter in header_count - MAX_HEADER_COUNT as u64..header_count {
            let [repeat, conflict] = [0, 1].map(|hash_byte| {
                history.insert(Duration::ZERO, &create_header(counter, hash_byte))
            });
            assert!(matches!(repeat, Insertion::Repeated));
            match conflict {
                Insertion::Conflict(_) => resident_count += 1,
                other => assert!(matches!(other, Insertion::ConflictInBlock(_))),
            }
        }
        assert!(resident_count < MIN_RESIDENT_HEADER_COUNT + BLOCK_HEADER_COUNT);
    }

    #[test]
    fn conflict_is_found_whatever_the_order_of_the_counters() {
        let counters = (0..4096).map(|index| index * 1237 % 4096);
        let headers = Vec::from_iter(counters.clone().map(|counter| create_header(counter, 0)));
        let mut history = HeaderHistory::restore(&headers);
        for counter in counters.take(2 * BLOCK_HEADER_COUNT) {
            let insertion = history.insert(Duration::ZERO, &create_header(counter, 1));
            assert!(matches!(insertion, Insertion::ConflictInBlock(_)));
        }
    }

    #[test]
    fn block_expires_only_with_its_newest_header() {
        let mut history = create_history(BLOCK_HEADER_COUNT as u64 - 1);
        let received_at = HEADER_RETENTION / 2;
        for counter in 0..=MIN_RESIDENT_HEADER_COUNT as u64 {
            history.insert(received_at, &create_header(10_000 + counter, 0));
            history.take_report(received_at);
        }
        let now = received_at + HEADER_RETENTION;
        history.expire_idle_headers(now);
        let insertion = history.insert(now, &create_header(10_000, 1));
        assert!(matches!(insertion, Insertion::ConflictInBlock(_)));
    }

    #[test]
    fn reported_window_of_a_burst_expires_without_a_further_header() {
        for mut history in [create_history(10_000), create_reported_history(10_000)] {
            assert_eq!(history.get_expiry_deadline(), None);
            history.take_report(Duration::ZERO);
            let deadline = history.get_expiry_deadline().unwrap();
            history.expire_idle_headers(HEADER_RETENTION);
            assert_eq!(list_stored_counters(&history).len(), 10_000);
            history.expire_idle_headers(deadline);
            let counters = list_stored_counters(&history);
            assert!(counters.into_iter().rev().eq(10_000 - 2048..10_000));
            assert_eq!(history.get_expiry_deadline(), None);
        }
    }

    #[test]
    fn new_leader_gets_a_full_window_at_the_same_pace_however_often_the_signer_reports() {
        for create in [create_history, create_reported_history] {
            let mut history = create(MAX_HEADER_COUNT as u64);
            history.start_resend();
            let mut counts = [0; MAX_RESEND_REPORT_COUNT];
            let mut all_counters = Vec::new();
            for step in 0..10 * counts.len() {
                let counters = read_counters(history.take_report(FLUSH_DELAY * step as u32 / 10));
                counts[step / 10] += counters.len();
                all_counters.extend(counters);
            }
            assert!((all_counters.into_iter().rev()).eq(0..MAX_HEADER_COUNT as u64));
            assert!(counts[0] < 3000 && counts[1..].iter().all(|count| *count < 1000));
        }
    }
}
