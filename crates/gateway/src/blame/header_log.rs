//! Recently reported round headers. Signatures are verified only when two package hashes differ,
//! so each verification leads to a ban or to a charge against a forger.

use std::{
    collections::{BTreeMap, HashMap, VecDeque},
    hash::{BuildHasher, RandomState},
    time::Duration,
};

use frostproof_protocol::{
    EquivocationProof, PublicKey, RoundHeader, Signature, Signed,
    wire::{HEADER_RETENTION, MAX_HEADER_RESEND_TIME},
};
use slab::Slab;

/// Each reporter's ring keeps its newest `MIN_RING_SIZE` reports, and up to `MAX_RING_SIZE` that
/// are younger than `RETENTION_SECONDS`, or of any age while the log is less than half full.
const MIN_RING_SIZE: usize = 256;
const MAX_RING_SIZE: usize = 8192;
/// The latest that another member resends its header of the same round.
const RETENTION_SECONDS: u32 =
    (HEADER_RETENTION.as_secs() + MAX_HEADER_RESEND_TIME.as_secs()) as u32;
/// About 110 MB. With more rounds, a ring grows only to hold `MIN_RETENTION_SECONDS`.
const FULL_LOG_ROUND_COUNT: usize = 400_000;
const MIN_RETENTION_SECONDS: u32 = 15;

/// A keyed hash of a round id, a seventh of its size.
type RoundKey = u64;
/// An index into `HeaderLog::rounds`.
type RoundIndex = u32;

/// The cost of a report is its cache misses, so an eviction normally reads only the ring and
/// `reference_counts`.
#[derive(Default)]
pub(super) struct HeaderLog {
    hasher: RandomState,
    round_indexes: HashMap<RoundKey, RoundIndex>,
    rounds: Slab<ReportedRound>,
    /// A round stays while any ring refers to it, so a flooding reporter evicts only its own reports.
    reference_counts: Vec<u32>,
    /// Each report with its time in seconds.
    rings: HashMap<PublicKey, VecDeque<(RoundIndex, u32)>>,
    /// Unverified signatures of a stored header's body, by reporter. A coordinator can make any number
    /// of valid ones, so verifying them on arrival would be work that nobody is charged for.
    other_signatures: BTreeMap<(RoundIndex, PublicKey), Signature>,
}

struct ReportedRound {
    header: Signed<RoundHeader>,
    /// `None` once the header is verified.
    unverified_reporter: Option<PublicKey>,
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
                .map(|header| self.hasher.hash_one(header.body.round_id)),
        );
        let mut indexes =
            Vec::from_iter(keys.iter().map(|key| self.round_indexes.get(key).copied()));
        let stored_headers = Vec::from_iter(
            indexes
                .iter()
                .map(|index| index.map(|index| self.rounds[index as usize].header)),
        );
        let mut stored = stored_headers.iter().zip(&mut indexes);
        headers.retain(|header| {
            let (stored_header, index) = stored.next().expect("each header has an entry");
            index.take_if(|_| stored_header.as_ref() != Some(header));
            index.is_none()
        });
        self.extend_ring(reporter, indexes.into_iter().flatten(), now);
    }

    pub(super) fn add_report(
        &mut self,
        reporter: PublicKey,
        header: Signed<RoundHeader>,
        now: Duration,
    ) -> Vec<Finding> {
        let round_key = self.hasher.hash_one(header.body.round_id);
        let round_index = *self.round_indexes.entry(round_key).or_insert_with(|| {
            let round_index = self.rounds.insert(ReportedRound {
                header,
                unverified_reporter: Some(reporter),
            });
            if round_index == self.reference_counts.len() {
                self.reference_counts.push(0);
            }
            RoundIndex::try_from(round_index).expect("the rings hold fewer than 2^32 reports")
        });
        let findings = self.compare_header(round_index, reporter, header);
        self.extend_ring(reporter, [round_index], now);
        findings
    }

    fn extend_ring(
        &mut self,
        reporter: PublicKey,
        round_indexes: impl IntoIterator<Item = RoundIndex>,
        now: Duration,
    ) {
        let now_seconds = now.as_secs() as u32;
        let ring = self.rings.entry(reporter).or_default();
        let initial_size = ring.len();
        let is_full = self.rounds.len() > FULL_LOG_ROUND_COUNT;
        for round_index in round_indexes {
            self.reference_counts[round_index as usize] += 1;
            ring.push_back((round_index, now_seconds));
        }
        while ring.len() > MIN_RING_SIZE {
            let retention_seconds = match is_full && ring.len() > initial_size {
                true => MIN_RETENTION_SECONDS,
                false if self.rounds.len() < FULL_LOG_ROUND_COUNT / 2 => u32::MAX,
                false => RETENTION_SECONDS,
            };
            if ring.len() <= MAX_RING_SIZE
                && now_seconds.saturating_sub(ring[0].1) <= retention_seconds
            {
                break;
            }
            let (evicted_index, _) = ring.pop_front().expect("the ring is not empty");
            self.other_signatures.remove(&(evicted_index, reporter));
            let reference_count = &mut self.reference_counts[evicted_index as usize];
            *reference_count -= 1;
            if *reference_count == 0 {
                let round_id = self
                    .rounds
                    .remove(evicted_index as usize)
                    .header
                    .body
                    .round_id;
                self.round_indexes.remove(&self.hasher.hash_one(round_id));
            }
        }
    }

    fn compare_header(
        &mut self,
        round_index: RoundIndex,
        reporter: PublicKey,
        header: Signed<RoundHeader>,
    ) -> Vec<Finding> {
        let round = &mut self.rounds[round_index as usize];
        if header == round.header || header.body.round_id != round.header.body.round_id {
            return Vec::new();
        }
        if header.body == round.header.body {
            (self.other_signatures).insert((round_index, reporter), header.signature);
            return Vec::new();
        }
        let coordinator_key = header.body.round_id.coordinator_key;
        if header.verify(&coordinator_key).is_err() {
            return vec![Finding::Forgery { reporter }];
        }
        let mut findings = Vec::new();
        let key_range = (round_index, PublicKey([0; 32]))..=(round_index, PublicKey([u8::MAX; 32]));
        let mut other_signatures = self.other_signatures.extract_if(key_range, |_, _| true);
        while let Some(reporter) = round.unverified_reporter.take()
            && round.header.verify(&coordinator_key).is_err()
        {
            findings.push(Finding::Forgery { reporter });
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
        let mut log = HeaderLog::default();
        for counter in 0..FULL_LOG_ROUND_COUNT as u64 + 10_000 {
            let (body, signature) = (create_body(counter), Signature([0; 64]));
            let reporter = PublicKey([counter as u8; 32]);
            log.add_report(
                reporter,
                Signed { body, signature },
                Duration::from_secs(counter / 9000),
            );
        }
        assert_eq!(log.rounds.len(), FULL_LOG_ROUND_COUNT);
    }

    #[test]
    fn eviction_frees_everything_that_a_report_stored() {
        let mut log = HeaderLog::default();
        for counter in 0..10 * MAX_RING_SIZE as u64 {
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
        let entry_counts = [
            log.rounds.len(),
            log.round_indexes.len(),
            log.other_signatures.len(),
        ];
        assert_eq!(entry_counts, [MAX_RING_SIZE; 3]);
        assert_eq!(log.reference_counts.len(), MAX_RING_SIZE + 1);
    }
}
