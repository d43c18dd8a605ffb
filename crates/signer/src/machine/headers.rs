//! Recently verified round headers: the source of header reports, and of conflicts (B4).

use std::{collections::BTreeMap, mem, time::Duration};

use frostproof_protocol::{
    BootId, EquivocationProof, PublicKey, RoundHeader, Signed, wire::MAX_HEADER_BATCH_SIZE,
};

use super::recent_map::RecentMap;

/// Per coordinator, so that one coordinator cannot evict another's headers.
const MAX_HEADER_COUNT: usize = 2 * MAX_HEADER_BATCH_SIZE;
/// Per coordinator, this many headers are kept and resent whatever their age: the member with the
/// other header of a round may have been paused or cut off for a long time.
const MIN_HEADER_COUNT: usize = 64;
const RETENTION: Duration = Duration::from_secs(60);
/// A new leader at once receives each coordinator's headers from this long before the newest one.
const RESEND_WINDOW: Duration = Duration::from_secs(10);

struct CoordinatorHeaders {
    /// Each header with the time of its arrival.
    rounds: RecentMap<(BootId, u64), (Duration, Signed<RoundHeader>)>,
    /// The newest this many headers have not been reported.
    unreported_count: usize,
}

#[derive(Default)]
pub(super) struct HeaderHistory {
    coordinators: BTreeMap<PublicKey, CoordinatorHeaders>,
}

impl HeaderHistory {
    /// Stores a verified header, or returns the proof that it conflicts with a stored one.
    pub fn insert(
        &mut self,
        now: Duration,
        header: &Signed<RoundHeader>,
    ) -> Option<EquivocationProof> {
        let round_id = header.body.round_id;
        let entry = self.coordinators.entry(round_id.coordinator_key);
        let headers = entry.or_insert_with(|| CoordinatorHeaders {
            rounds: RecentMap::new(MAX_HEADER_COUNT),
            unreported_count: 0,
        });
        let key = (round_id.boot_id, round_id.counter);
        if let Some((_, first)) = headers.rounds.get(&key) {
            return (first.body != header.body).then_some(EquivocationProof {
                first: *first,
                second: *header,
            });
        }
        while headers.rounds.len() >= MIN_HEADER_COUNT
            && (headers.rounds).evict_oldest_if(|(received_at, _)| *received_at + RETENTION < now)
        {
        }
        headers.rounds.insert(key, (now, *header));
        headers.unreported_count += 1;
        None
    }

    pub fn is_batch_full(&self) -> bool {
        (self.coordinators.values()).any(|item| item.unreported_count >= MAX_HEADER_BATCH_SIZE)
    }

    pub fn take_unreported(&mut self) -> Vec<Signed<RoundHeader>> {
        let mut unreported = Vec::new();
        for headers in self.coordinators.values_mut() {
            let count = mem::take(&mut headers.unreported_count);
            let newest = headers.rounds.iter_newest_first().take(count);
            unreported.extend(newest.map(|(_, header)| *header));
        }
        unreported
    }

    pub fn mark_recent_unreported(&mut self) {
        for headers in self.coordinators.values_mut() {
            headers.unreported_count = headers.unreported_count.max(headers.count_recent());
        }
    }

    /// Marks the newest `MIN_HEADER_COUNT` headers where some of them are not recent, and returns
    /// whether there are any such.
    pub fn mark_older_unreported(&mut self) -> bool {
        let mut is_marked = false;
        for headers in self.coordinators.values_mut() {
            let count = headers.rounds.len().min(MIN_HEADER_COUNT);
            if count > headers.count_recent() {
                headers.unreported_count = headers.unreported_count.max(count);
                is_marked = true;
            }
        }
        is_marked
    }
}

impl CoordinatorHeaders {
    fn count_recent(&self) -> usize {
        let mut newest_at = None;
        (self.rounds.iter_newest_first())
            .take_while(|(at, _)| *at + RESEND_WINDOW >= *newest_at.get_or_insert(*at))
            .count()
    }
}
