//! Recently reported round headers. Signatures are verified only when two package hashes differ,
//! so each verification leads to a ban or to a charge against a forger.

use std::{
    collections::{BTreeMap, HashMap, VecDeque},
    time::Duration,
};

use frostproof_protocol::{
    EquivocationProof, PublicKey, RoundHeader, Signature, Signed,
    wire::{HEADER_RETENTION, MAX_HEADER_RESEND_TIME},
};

use super::round_table::{ReportedRound, ReporterIndex, RoundIndex, RoundTable};

/// Each reporter's ring keeps its newest `MIN_RING_SIZE` reports, and up to `MAX_RING_SIZE` that are
/// younger than `RETENTION_SECONDS`. Those are 15 s of a signer that is in every group, at 20,000
/// signatures a second.
const MIN_RING_SIZE: usize = 256;
const MAX_RING_SIZE: usize = 200_000;
/// While the log has fewer than `SMALL_LOG_ROUND_COUNT` rounds, a ring keeps this many of any age.
const SMALL_RING_SIZE: usize = 8192;
const SMALL_LOG_ROUND_COUNT: usize = 200_000;
/// The latest that another member resends its header of the same round.
const RETENTION_SECONDS: u32 =
    (HEADER_RETENTION.as_secs() + MAX_HEADER_RESEND_TIME.as_secs()) as u32;
/// `RETENTION_SECONDS` at 20,000 signatures a second, in about 900 MB. With more rounds, a ring grows
/// only to hold `MIN_RETENTION_SECONDS`.
const FULL_LOG_ROUND_COUNT: usize = 4_000_000;
const MIN_RETENTION_SECONDS: u32 = 15;

/// The cost of a report is its cache misses, so an eviction normally reads only the ring and a
/// reference count.
pub(super) struct HeaderLog {
    /// A round stays while any ring refers to it, so a flooding reporter evicts only its own reports.
    rounds: RoundTable,
    full_round_count: usize,
    reporter_indexes: HashMap<PublicKey, ReporterIndex>,
    /// By reporter index.
    rings: Vec<Ring>,
    /// Unverified signatures of a stored header's body, by reporter. A coordinator can make any number
    /// of valid ones, so verifying them on arrival would be work that nobody is charged for.
    other_signatures: BTreeMap<(RoundIndex, ReporterIndex), Signature>,
}

impl Default for HeaderLog {
    fn default() -> Self {
        Self {
            rounds: RoundTable::default(),
            full_round_count: FULL_LOG_ROUND_COUNT,
            reporter_indexes: HashMap::new(),
            rings: Vec::new(),
            other_signatures: BTreeMap::new(),
        }
    }
}

/// One reporter's reports, oldest first.
struct Ring {
    reporter: PublicKey,
    round_indexes: VecDeque<RoundIndex>,
    /// Each second in which it has reported, with the number of those reports.
    seconds: VecDeque<(u32, u32)>,
}

impl Ring {
    fn push_report(&mut self, round_index: RoundIndex, now_seconds: u32) {
        self.round_indexes.push_back(round_index);
        match self.seconds.back_mut() {
            Some((second, report_count)) if *second == now_seconds => *report_count += 1,
            _ => self.seconds.push_back((now_seconds, 1)),
        }
    }

    fn pop_report(&mut self) -> RoundIndex {
        self.seconds[0].1 -= 1;
        self.seconds
            .pop_front_if(|(_, report_count)| *report_count == 0);
        self.round_indexes
            .pop_front()
            .expect("the ring is not empty")
    }
}

pub(super) enum Finding {
    Equivocation(Box<EquivocationProof>),
    Forgery { reporter: PublicKey },
}

impl HeaderLog {
    /// Records the headers that equal a stored one, as all but the first of a round do, and removes
    /// them from `headers`. Each step is a short loop of its own, in which the cache misses overlap.
    pub(super) fn take_known_reports(
        &mut self,
        reporter: PublicKey,
        headers: &mut Vec<Signed<RoundHeader>>,
        now: Duration,
    ) {
        let keys = Vec::from_iter(
            headers
                .iter()
                .map(|header| self.rounds.compute_key(&header.body.round_id)),
        );
        let mut indexes = Vec::from_iter(keys.iter().map(|key| self.rounds.find_index(*key)));
        let stored_headers = Vec::from_iter(
            (indexes.iter()).map(|index| index.map(|index| self.rounds[index].header)),
        );
        let mut stored = stored_headers.iter().zip(&mut indexes);
        headers.retain(|header| {
            let (stored_header, index) = stored.next().expect("each header has an entry");
            index.take_if(|_| stored_header.as_ref() != Some(header));
            index.is_none()
        });
        let reporter_index = self.index_reporter(reporter);
        self.extend_ring(reporter_index, indexes.into_iter().flatten(), now);
    }

    pub(super) fn add_report(
        &mut self,
        reporter: PublicKey,
        header: Signed<RoundHeader>,
        now: Duration,
    ) -> Vec<Finding> {
        let reporter_index = self.index_reporter(reporter);
        let round_index = self.rounds.find_or_insert(ReportedRound {
            header,
            unverified_reporter: Some(reporter_index),
        });
        let findings = self.compare_header(round_index, reporter_index, header);
        self.extend_ring(reporter_index, [round_index], now);
        findings
    }

    fn index_reporter(&mut self, reporter: PublicKey) -> ReporterIndex {
        *self.reporter_indexes.entry(reporter).or_insert_with(|| {
            self.rings.push(Ring {
                reporter,
                round_indexes: VecDeque::new(),
                seconds: VecDeque::new(),
            });
            (self.rings.len() - 1) as ReporterIndex
        })
    }

    fn extend_ring(
        &mut self,
        reporter_index: ReporterIndex,
        round_indexes: impl IntoIterator<Item = RoundIndex>,
        now: Duration,
    ) {
        let now_seconds = now.as_secs() as u32;
        let ring = &mut self.rings[reporter_index as usize];
        let initial_size = ring.round_indexes.len();
        let is_full = self.rounds.len() > self.full_round_count;
        for round_index in round_indexes {
            self.rounds.add_reference(round_index);
            ring.push_report(round_index, now_seconds);
        }
        while let size = ring.round_indexes.len()
            && size > MIN_RING_SIZE
        {
            let retention_seconds = if is_full && size > initial_size {
                MIN_RETENTION_SECONDS
            } else if size <= SMALL_RING_SIZE && self.rounds.len() < SMALL_LOG_ROUND_COUNT {
                u32::MAX
            } else {
                RETENTION_SECONDS
            };
            if size <= MAX_RING_SIZE
                && now_seconds.saturating_sub(ring.seconds[0].0) <= retention_seconds
            {
                break;
            }
            let evicted_index = ring.pop_report();
            self.other_signatures
                .remove(&(evicted_index, reporter_index));
            self.rounds.remove_reference(evicted_index);
        }
    }

    fn compare_header(
        &mut self,
        round_index: RoundIndex,
        reporter: ReporterIndex,
        header: Signed<RoundHeader>,
    ) -> Vec<Finding> {
        let report_forgery = |index: ReporterIndex| Finding::Forgery {
            reporter: self.rings[index as usize].reporter,
        };
        let round = &mut self.rounds[round_index];
        if header == round.header || header.body.round_id != round.header.body.round_id {
            return Vec::new();
        }
        if header.body == round.header.body {
            (self.other_signatures).insert((round_index, reporter), header.signature);
            return Vec::new();
        }
        let coordinator_key = header.body.round_id.coordinator_key;
        if header.verify(&coordinator_key).is_err() {
            return vec![report_forgery(reporter)];
        }
        let mut findings = Vec::new();
        let key_range = (round_index, 0)..=(round_index, ReporterIndex::MAX);
        let mut other_signatures = self.other_signatures.extract_if(key_range, |_, _| true);
        while let Some(reporter) = round.unverified_reporter.take()
            && round.header.verify(&coordinator_key).is_err()
        {
            findings.push(report_forgery(reporter));
            let Some(((_, reporter), signature)) = other_signatures.next() else {
                round.header = header;
                return findings;
            };
            (round.unverified_reporter, round.header.signature) = (Some(reporter), signature);
        }
        findings.push(Finding::Equivocation(Box::new(EquivocationProof {
            first: round.header,
            second: header,
        })));
        findings
    }
}

#[cfg(test)]
mod tests {
    use frostproof_protocol::{BootId, Hash, RoundId};

    use super::*;

    fn create_body(counter: u64) -> RoundHeader {
        RoundHeader {
            round_id: RoundId {
                coordinator_key: PublicKey([9; 32]),
                boot_id: BootId([0; 16]),
                counter,
            },
            package_hash: Hash([0; 32]),
        }
    }

    #[test]
    fn full_log_stops_growing() {
        let mut log = HeaderLog {
            full_round_count: 400_000,
            ..HeaderLog::default()
        };
        for counter in 0..410_000 {
            let (body, signature) = (create_body(counter), Signature([0; 64]));
            let reporter = PublicKey([counter as u8; 32]);
            log.add_report(
                reporter,
                Signed { body, signature },
                Duration::from_secs(counter / 9000),
            );
        }
        assert_eq!(log.rounds.len(), log.full_round_count);
    }

    #[test]
    fn eviction_frees_everything_that_a_report_stored() {
        let mut log = HeaderLog::default();
        for counter in 0..10 * SMALL_RING_SIZE as u64 {
            let body = create_body(counter);
            for reporter in [1, 2] {
                let signature = Signature([reporter; 64]);
                let findings = log.add_report(
                    PublicKey([reporter; 32]),
                    Signed { body, signature },
                    Duration::from_secs(counter),
                );
                assert!(findings.is_empty());
            }
        }
        assert_eq!(
            [log.rounds.len(), log.other_signatures.len()],
            [SMALL_RING_SIZE; 2]
        );
    }

    #[test]
    fn flooding_reporter_keeps_only_a_full_ring() {
        let mut log = HeaderLog::default();
        for counter in 0..MAX_RING_SIZE as u64 + 1000 {
            let (body, signature) = (create_body(counter), Signature([0; 64]));
            log.add_report(
                PublicKey([1; 32]),
                Signed { body, signature },
                Duration::ZERO,
            );
        }
        assert_eq!(log.rounds.len(), MAX_RING_SIZE);
    }
}
