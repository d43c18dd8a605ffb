//! Recently reported round headers. Signatures are verified only when two package hashes differ,
//! so each verification leads to a ban or to a charge against a forger.

use std::{
    collections::{BTreeMap, HashMap, VecDeque, hash_map::Entry},
    hash::{BuildHasher, RandomState},
    time::Duration,
};

use frostproof_protocol::{EquivocationProof, PublicKey, RoundHeader, Signature, Signed};

/// Each reporter's ring keeps its newest `MIN_RING_SIZE` reports, and up to `MAX_RING_SIZE` that
/// are younger than `RETENTION`.
const MIN_RING_SIZE: usize = 256;
const MAX_RING_SIZE: usize = 8192;
const RETENTION: Duration = Duration::from_secs(15);

/// A keyed hash of a round id, a seventh of its size.
type RoundKey = u64;

#[derive(Default)]
pub(super) struct HeaderLog {
    hasher: RandomState,
    /// Boxed, because growing a table of whole entries stalls the leader for tens of milliseconds.
    rounds: HashMap<RoundKey, Box<ReportedRound>>,
    /// A round stays while any ring refers to it, so a flooding reporter evicts only its own reports.
    rings: HashMap<PublicKey, VecDeque<(RoundKey, Duration)>>,
}

struct ReportedRound {
    header: Signed<RoundHeader>,
    /// `None` once the header is verified.
    unverified_reporter: Option<PublicKey>,
    /// Unverified signatures of the same body, by reporter. A coordinator can make any number of
    /// valid ones, so verifying them on arrival would be work that nobody is charged for.
    other_signatures: BTreeMap<PublicKey, Signature>,
    reference_count: u32,
}

pub(super) enum Finding {
    Equivocation(Box<EquivocationProof>),
    Forgery { reporter: PublicKey },
}

impl HeaderLog {
    pub(super) fn add_report(
        &mut self,
        reporter: PublicKey,
        header: Signed<RoundHeader>,
        now: Duration,
    ) -> Vec<Finding> {
        let round_key = self.hasher.hash_one(header.body.round_id);
        let round = self.rounds.entry(round_key).or_insert_with(|| {
            Box::new(ReportedRound {
                header,
                unverified_reporter: Some(reporter),
                other_signatures: BTreeMap::new(),
                reference_count: 0,
            })
        });
        round.reference_count += 1;
        let findings = round.compare(reporter, header);

        let ring = self.rings.entry(reporter).or_default();
        ring.push_back((round_key, now));
        while ring.len() > MAX_RING_SIZE
            || (ring.len() > MIN_RING_SIZE && ring[0].1 + RETENTION < now)
        {
            let (evicted_key, _) = ring.pop_front().expect("the ring is not empty");
            if let Entry::Occupied(mut entry) = self.rounds.entry(evicted_key) {
                entry.get_mut().other_signatures.remove(&reporter);
                entry.get_mut().reference_count -= 1;
                if entry.get().reference_count == 0 {
                    entry.remove();
                }
            }
        }
        findings
    }
}

impl ReportedRound {
    fn compare(&mut self, reporter: PublicKey, header: Signed<RoundHeader>) -> Vec<Finding> {
        if header == self.header || header.body.round_id != self.header.body.round_id {
            return Vec::new();
        }
        if header.body == self.header.body {
            self.other_signatures.insert(reporter, header.signature);
            return Vec::new();
        }
        let coordinator_key = header.body.round_id.coordinator_key;
        if header.verify(&coordinator_key).is_err() {
            return vec![Finding::Forgery { reporter }];
        }
        let mut findings = Vec::new();
        while let Some(reporter) = self.unverified_reporter.take()
            && self.header.verify(&coordinator_key).is_err()
        {
            findings.push(Finding::Forgery { reporter });
            let Some((reporter, signature)) = self.other_signatures.pop_first() else {
                self.header = header;
                return findings;
            };
            (self.unverified_reporter, self.header.signature) = (Some(reporter), signature);
        }
        findings.push(Finding::Equivocation(Box::new(EquivocationProof {
            first: self.header,
            second: header,
        })));
        findings
    }
}
