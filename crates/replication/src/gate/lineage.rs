//! Decides whether a marker is that of the replica's last run. It can be older, because a machine's memory
//! can be rolled back and a key can return to a machine. No clock of that machine can tell.
//!
//! So the replicas report their starts to each other. A marker names the *vouchers* that its next start must
//! ask, and a start passes the gate only after enough peers have seen it to include an intact voucher.
//! `tests/gate_model/marker.rs` checks these rules.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::membership::PublicKey;

/// A voucher that has missed this many starts in a row no longer vouches.
const MAX_START_COUNT: usize = 16;

/// One report of one process. The number also exposes a marker that was copied while its process ran.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Stamp {
    boot_id: u128,
    report_number: u64,
}

/// What a replica has last heard from a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Sighting {
    stamp: Stamp,
    /// That process had passed the gate, or its marker covered the previous, continuous sighting.
    is_continuous: bool,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct StartReport {
    stamp: Stamp,
    /// The last stamps of the earlier processes that have used the marker. `None` past the gate.
    earlier_stamps: Option<Vec<Stamp>>,
    /// Each of the marker's vouchers has a continuous sighting of this process.
    is_vouched_for: bool,
    sightings: BTreeMap<PublicKey, Sighting>,
}

impl StartReport {
    fn is_gated(&self) -> bool {
        self.earlier_stamps.is_some()
    }

    fn find_sighting(&self, key: &PublicKey, boot_id: u128) -> Option<&Sighting> {
        (self.sightings.get(key)).filter(|sighting| sighting.stamp.boot_id == boot_id)
    }
}

/// The part of the marker that the next process continues.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Lineage {
    own_key: PublicKey,
    own_report: StartReport,
    /// Those of earlier processes, oldest first.
    stamps: Vec<Stamp>,
    /// With this replica, a majority. Empty until a process has passed the gate.
    vouchers: BTreeSet<PublicKey>,
    /// The latest of each peer, since this start.
    #[borsh(skip)]
    reports: BTreeMap<PublicKey, StartReport>,
    #[borsh(skip)]
    is_confirmed: bool,
}

impl Lineage {
    /// `previous` is that of a marker which the disk has reached.
    pub fn start(own_key: PublicKey, boot_id: u128, previous: Option<Self>) -> Self {
        let (mut stamps, vouchers, sightings) =
            match previous.filter(|previous| previous.own_key == own_key) {
                Some(Self {
                    own_report,
                    mut stamps,
                    vouchers,
                    ..
                }) => {
                    stamps.push(own_report.stamp);
                    (stamps, vouchers, own_report.sightings)
                }
                None => Default::default(),
            };
        stamps.drain(..stamps.len().saturating_sub(MAX_START_COUNT));
        Self {
            own_key,
            own_report: StartReport {
                stamp: Stamp {
                    boot_id,
                    report_number: 0,
                },
                earlier_stamps: Some(stamps.clone()),
                is_vouched_for: false,
                sightings,
            },
            stamps,
            vouchers,
            reports: BTreeMap::new(),
            is_confirmed: false,
        }
    }

    /// Store the lineage before the report is sent.
    pub fn create_report(&mut self) -> StartReport {
        self.own_report.stamp.report_number += 1;
        self.own_report.clone()
    }

    pub fn receive_report(&mut self, key: PublicKey, report: StartReport) {
        let is_continuous = match (self.own_report.sightings.get(&key), &report.earlier_stamps) {
            (Some(last), _) if report.stamp.is_covered_by(&last.stamp) => return,
            (_, None) => true,
            (None, _) => false,
            (Some(last), Some(earlier_stamps)) => {
                let mut stamps = earlier_stamps.iter().chain([&report.stamp]);
                last.is_continuous && stamps.any(|stamp| last.stamp.is_covered_by(stamp))
            }
        };
        let sighting = Sighting {
            stamp: report.stamp,
            is_continuous,
        };
        self.own_report.sightings.insert(key, sighting);
        self.reports.insert(key, report);
        if self.is_gated() && !self.is_confirmed {
            self.check_vouchers();
        }
    }

    fn check_vouchers(&mut self) {
        let boot_id = self.own_report.stamp.boot_id;
        let mut reports = self.vouchers.iter().map(|key| self.reports.get(key));
        let is_vouching = |report: &StartReport| {
            (report.find_sighting(&self.own_key, boot_id))
                .is_some_and(|sighting| sighting.is_continuous)
        };
        let is_vouched_for = !self.vouchers.is_empty()
            && reports
                .clone()
                .all(|report| report.is_some_and(is_vouching));
        // A voucher that is itself starting may have an old marker too.
        self.is_confirmed = is_vouched_for
            && reports.all(|report| {
                report.is_some_and(|report| !report.is_gated() || report.is_vouched_for)
            });
        self.own_report.is_vouched_for = is_vouched_for;
    }

    /// Returns the vouchers, once they have confirmed the marker.
    pub fn get_confirming_vouchers(&self) -> Option<&BTreeSet<PublicKey>> {
        self.is_confirmed.then_some(&self.vouchers)
    }

    /// Returns the report in which the peer has last confirmed that it has seen this process.
    fn find_informed_report(&self, key: &PublicKey) -> Option<&StartReport> {
        let boot_id = self.own_report.stamp.boot_id;
        (self.reports.get(key))
            .filter(|report| report.find_sighting(&self.own_key, boot_id).is_some())
    }

    pub fn is_seen_by_process(&self, key: &PublicKey, boot_id: u128) -> bool {
        (self.find_informed_report(key)).is_some_and(|report| report.stamp.boot_id == boot_id)
    }

    pub fn is_seen_by_running_peer(&self, key: &PublicKey) -> bool {
        (self.find_informed_report(key)).is_some_and(|report| !report.is_gated())
    }

    pub fn is_gated(&self) -> bool {
        self.own_report.is_gated()
    }

    /// The replica no longer counts as stale, so it stops vouching for what only its marker has told it.
    pub fn pass_gate(&mut self) {
        self.own_report.earlier_stamps = None;
        for (key, sighting) in &mut self.own_report.sightings {
            sighting.is_continuous &= self.is_confirmed && self.vouchers.contains(key);
        }
    }

    pub fn get_vouchers(&self) -> &BTreeSet<PublicKey> {
        &self.vouchers
    }

    pub fn set_vouchers(&mut self, vouchers: BTreeSet<PublicKey>) {
        assert!(
            !self.is_gated(),
            "only a process that has passed the gate chooses vouchers"
        );
        self.vouchers = vouchers;
    }

    pub fn retain_peers(&mut self, is_peer: impl Fn(&PublicKey) -> bool) {
        self.own_report.sightings.retain(|key, _| is_peer(key));
        self.reports.retain(|key, _| is_peer(key));
    }
}

impl Stamp {
    fn is_covered_by(&self, other: &Self) -> bool {
        self.boot_id == other.boot_id && self.report_number <= other.report_number
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    struct Replicas([Lineage; 3]);

    impl Replicas {
        /// Three of five, each of which has the other two as its vouchers.
        fn new() -> Self {
            let mut replicas = Self([0, 1, 2].map(|index| {
                let mut lineage = Lineage::start([index; 32], rand::random(), None);
                lineage.pass_gate();
                lineage.set_vouchers(
                    (0..3)
                        .filter(|peer| *peer != index)
                        .map(|peer| [peer; 32])
                        .collect(),
                );
                lineage
            }));
            replicas.exchange_all_reports();
            replicas
        }

        fn exchange_reports(&mut self, first: usize, second: usize) {
            for (sender, receiver) in [(first, second), (second, first), (first, second)] {
                let (key, report) = (self.0[sender].own_key, self.0[sender].create_report());
                self.0[receiver].receive_report(key, report);
            }
        }

        fn exchange_all_reports(&mut self) {
            for (first, second) in [(0, 1), (0, 2), (1, 2)].repeat(2) {
                self.exchange_reports(first, second);
            }
        }

        fn copy_marker(&self, index: usize) -> Option<Lineage> {
            borsh::from_slice(&borsh::to_vec(&self.0[index]).unwrap()).ok()
        }

        fn restart(&mut self, index: usize, marker: Option<Lineage>) {
            self.0[index] = Lineage::start(self.0[index].own_key, rand::random(), marker);
        }

        fn is_confirmed(&mut self, index: usize) -> bool {
            self.exchange_all_reports();
            self.0[index].get_confirming_vouchers().is_some()
        }
    }

    #[test]
    fn marker_needs_each_voucher_and_outlasts_a_crash_loop() {
        let mut replicas = Replicas::new();
        for _ in 0..MAX_START_COUNT - 1 {
            replicas.restart(0, replicas.copy_marker(0));
            replicas.exchange_reports(0, 1);
            assert!(replicas.0[0].get_confirming_vouchers().is_none());
        }
        replicas.restart(0, replicas.copy_marker(0));
        assert!(replicas.is_confirmed(0));
    }

    #[test]
    fn replicas_that_restart_together_pass_one_after_another() {
        let mut replicas = Replicas::new();
        (0..3).for_each(|index| replicas.restart(index, replicas.copy_marker(index)));
        for index in 0..3 {
            assert!(replicas.is_confirmed(index));
            replicas.0[index].pass_gate();
        }
    }

    #[test]
    fn marker_is_refused_for_good_once_a_voucher_has_seen_a_later_start_or_report() {
        let changes: [fn(&mut Replicas); 3] = [
            |replicas| replicas.restart(0, replicas.copy_marker(0)),
            |replicas| replicas.restart(0, None),
            |_| {},
        ];
        for change in changes {
            let mut replicas = Replicas::new();
            let old_marker = replicas.copy_marker(0);
            change(&mut replicas);
            replicas.exchange_reports(0, 1);
            replicas.restart(0, old_marker);
            for _ in 0..2 {
                assert!(!replicas.is_confirmed(0));
                replicas.restart(0, replicas.copy_marker(0));
            }
        }
    }

    #[test]
    fn voucher_with_an_old_marker_or_none_confirms_nothing() {
        for (has_marker, passes_gate) in [(true, false), (true, true), (false, false)] {
            let mut replicas = Replicas::new();
            let old_marker = replicas.copy_marker(1).filter(|_| has_marker);
            replicas.exchange_reports(1, 2);
            replicas.restart(0, replicas.copy_marker(0));
            replicas.restart(1, old_marker);
            if passes_gate {
                replicas.0[1].pass_gate();
            }
            assert!(!replicas.is_confirmed(0));
        }
    }
}
