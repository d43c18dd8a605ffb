//! Live requests go first, and backfill takes the capacity that they leave.

use std::{
    collections::{BTreeMap, HashMap},
    time::Duration,
};

use frostproof_protocol::{wire::*, *};

use crate::{
    coordinator_model::{CoordinatorModel, Reply},
    failover::send_status,
    harness::{Harness, NO_DEADLINE},
};

fn commit_requests(harness: &mut Harness, group: &str, priority: Priority, count: usize) {
    harness.priority = priority;
    for index in 0..count {
        let label = format!("{priority:?}-{:?}-{index}", harness.elapsed);
        harness.commit_request(group, &label, NO_DEADLINE);
    }
    harness.priority = Priority::Normal;
}

fn list_batches(harness: &Harness) -> Vec<(TrafficClass, usize)> {
    Vec::from_iter((harness.batch_sizes.iter()).map(|(_, class, size)| (*class, *size)))
}

#[test]
fn single_requests_precede_a_release_and_that_precedes_backfill() {
    let mut harness = Harness::new();
    commit_requests(&mut harness, "group-0", Priority::Backfill, 100);
    commit_requests(&mut harness, "group-1", Priority::Normal, 60);
    commit_requests(&mut harness, "group-2", Priority::Normal, 1);
    harness.process_outputs();
    use TrafficClass::*;
    assert_eq!(
        list_batches(&harness),
        [(Single, 1), (Release, 60), (Backfill, 100)]
    );
}

#[test]
fn backfill_of_one_group_stays_together() {
    let mut harness = Harness::new();
    for _ in 0..100 {
        for group in ["group-1", "group-2"] {
            commit_requests(&mut harness, group, Priority::Backfill, 1);
        }
        harness.elapsed += Duration::from_nanos(1);
    }
    harness.process_outputs();
    assert_eq!(list_batches(&harness), [(TrafficClass::Backfill, 100); 2]);
}

#[test]
fn backfill_is_not_hedged_and_leaves_a_silent_coordinator_only_after_a_second() {
    let mut harness = Harness::new();
    commit_requests(&mut harness, "group-1", Priority::Backfill, 100);
    harness.advance_clock(1000);
    harness.paused_coordinator = Some(harness.dispatches[0].0);
    harness.advance_clock(990);
    assert_eq!(harness.metrics.redispatches.get(), 0);
    harness.advance_clock(20);
    assert_eq!(list_batches(&harness), [(TrafficClass::Backfill, 100); 2]);
}

/// Signs batches of backfill, except for one in `drop_interval` of the first coordinator's requests.
/// Returns the number that went there.
fn sign_batches(harness: &mut Harness, drop_interval: Option<usize>) -> usize {
    let (faulty_key, mut faulty_count) = (harness.coordinators[0], 0);
    harness.batch_sizes.clear();
    for _ in 0..40 {
        commit_requests(harness, "group-1", Priority::Backfill, 10);
        commit_requests(harness, "group-2", Priority::Backfill, 10);
        harness.advance_clock(1);
        while let Some(dispatch) = harness.dispatches.pop_front() {
            faulty_count += usize::from(dispatch.0 == faulty_key);
            if dispatch.0 != faulty_key || drop_interval.is_none_or(|n| faulty_count % n != 0) {
                harness.return_signature(&dispatch);
            }
        }
    }
    count_dispatches(harness, faulty_key, TrafficClass::Backfill)
}

fn count_dispatches(harness: &Harness, key: PublicKey, class: TrafficClass) -> usize {
    (harness.batch_sizes.iter())
        .filter(|batch| (batch.0, batch.1) == (key, class))
        .map(|batch| batch.2)
        .sum()
}

/// Lets the leases of the dropped requests end, and signs them elsewhere.
fn sign_repeated_requests(harness: &mut Harness) {
    harness.advance_clock(5100);
    assert_ne!(harness.dispatches.len(), 0);
    while let Some(dispatch) = harness.dispatches.pop_front() {
        harness.return_signature(&dispatch);
    }
}

#[test]
fn coordinator_that_ignores_backfill_gets_none_until_it_answers_shadow_requests() {
    let mut harness = Harness::new();
    assert_ne!(sign_batches(&mut harness, Some(1)), 0);
    sign_repeated_requests(&mut harness);
    assert_eq!(sign_batches(&mut harness, Some(1)), 0);
    harness.advance_clock(1000);
    assert_ne!(sign_batches(&mut harness, None), 0);
}

#[test]
fn coordinator_that_drops_a_little_backfill_again_and_again_gets_none_for_ever_longer() {
    let mut harness = Harness::new();
    sign_batches(&mut harness, Some(100));
    sign_repeated_requests(&mut harness);
    assert_eq!(harness.metrics.coordinator_demotions.get(), 1);
    for penalty_ms in [20_000, 80_000] {
        assert_ne!(sign_batches(&mut harness, Some(100)), 0);
        sign_repeated_requests(&mut harness);
        harness.advance_clock(penalty_ms - 1000);
        assert_eq!(sign_batches(&mut harness, Some(100)), 0);
        harness.advance_clock(1000);
    }
}

#[test]
fn backfill_and_live_requests_use_different_coordinators() {
    let mut harness = Harness::new();
    harness.accepted_at_unix_ms = 1;
    commit_requests(&mut harness, "group-2", Priority::Backfill, 200);
    for _ in 0..10 {
        commit_requests(&mut harness, "group-1", Priority::Normal, 1);
        harness.advance_clock(1);
    }
    let [first, second] = harness.coordinators;
    assert_eq!(
        [
            count_dispatches(&harness, first, TrafficClass::Single),
            count_dispatches(&harness, second, TrafficClass::Backfill)
        ],
        [10, 200]
    );
}

#[test]
fn backfill_that_the_others_fail_reaches_the_coordinator_of_live_requests() {
    let mut harness = Harness::new();
    harness.accepted_at_unix_ms = 1;
    commit_requests(&mut harness, "group-1", Priority::Normal, 1);
    commit_requests(&mut harness, "group-2", Priority::Backfill, 50);
    harness.advance_clock(5100);
    let counts =
        (harness.coordinators).map(|key| count_dispatches(&harness, key, TrafficClass::Backfill));
    assert_eq!(counts, [50, 50]);
}

#[test]
fn releases_and_backfill_progress_while_single_requests_use_all_the_credit() {
    let mut harness = Harness::new();
    let groups = harness.add_groups(40);
    (0..2).for_each(|index| send_status(&mut harness, index, 100));
    for group in groups.iter().cycle().take(4000) {
        harness.elapsed += Duration::from_nanos(1);
        harness.accepted_at_unix_ms += 1;
        commit_requests(&mut harness, group, Priority::Normal, 1);
    }
    harness.process_outputs();
    commit_requests(&mut harness, "group-1", Priority::Normal, 100);
    commit_requests(&mut harness, "group-2", Priority::Backfill, 100);
    for _ in 0..2000 {
        let dispatch = harness.dispatches.pop_front().unwrap();
        harness.return_signature(&dispatch);
    }
    let count_dispatches = |class| -> usize {
        (list_batches(&harness)
            .iter()
            .filter(|batch| batch.0 == class))
        .map(|batch| batch.1)
        .sum()
    };
    assert_eq!(
        [TrafficClass::Release, TrafficClass::Backfill].map(count_dispatches),
        [100, 100]
    );
}

/// The signers of all groups serve one queue in arrival order, as those of release 0.3.0 do.
struct SharedSigners {
    harness: Harness,
    /// For each group, its round trip, or `None` if it never answers.
    round_trips_ms: HashMap<Hash, Option<u64>>,
    groups: Vec<String>,
    /// Delays that do not depend on the load: up to this much for each result, and as much again for all.
    noise_ms: u64,
    busy_until: Duration,
    results: BTreeMap<(Duration, RequestId), (PublicKey, Dispatch)>,
    pending_backfill_count: usize,
    submission_count: usize,
}

const CAPACITY_PER_S: u32 = 2000;
const LIVE_INTERVAL_MS: u64 = 10;

/// The backfill's part of the spare capacity, and the p99 of the live requests' queueing delay.
#[derive(Debug)]
struct Figures {
    spare_fraction: f64,
    live_delay: Duration,
}

impl SharedSigners {
    fn new(round_trips_ms: &[u64]) -> Self {
        let mut harness = Harness::new();
        let groups = harness.add_groups(20);
        (0..2).for_each(|index| send_status(&mut harness, index, 32_768));
        let get_hash = |group: &str| harness.manifest.get_group(group).unwrap().descriptor_hash;
        let round_trips = round_trips_ms.iter().copied().map(Some).cycle();
        Self {
            round_trips_ms: (groups.iter().map(|group| get_hash(group)).zip(round_trips))
                .chain([(get_hash("group-1"), None)])
                .collect(),
            harness,
            groups,
            noise_ms: 0,
            busy_until: Duration::ZERO,
            results: BTreeMap::new(),
            pending_backfill_count: 0,
            submission_count: 0,
        }
    }

    fn run(&mut self, duration_ms: u64, has_live_traffic: bool) -> Figures {
        let (mut delays, mut backfill_count) = (vec![Duration::ZERO], 0);
        let harness = &mut self.harness;
        for time_ms in 0..duration_ms {
            self.submission_count += 1;
            let group = &self.groups[self.submission_count / 10 * 7 % self.groups.len()];
            if has_live_traffic && time_ms % LIVE_INTERVAL_MS == 0 {
                harness.accepted_at_unix_ms = harness.get_now().unix_ms;
                harness.submit_request(group, &self.submission_count.to_string(), NO_DEADLINE);
            }
            if self.pending_backfill_count < 3000 {
                commit_requests(harness, group, Priority::Backfill, 100);
                self.pending_backfill_count += 100;
            }
            while let Some(dispatch) = harness.dispatches.pop_front() {
                let Some(round_trip_ms) = self.round_trips_ms[&dispatch.1.descriptor_hash] else {
                    continue;
                };
                let delay = self.busy_until.saturating_sub(harness.elapsed);
                self.busy_until = harness.elapsed + delay + Duration::from_secs(1) / CAPACITY_PER_S;
                delays.extend((dispatch.1.priority == Priority::Normal).then_some(delay));
                let period_hash = Hash::digest(&(harness.elapsed.as_millis() / 700).to_le_bytes());
                let noise = u64::from(period_hash.0[0]) + u64::from(dispatch.1.request_id.0[0]);
                let due_at = self.busy_until
                    + Duration::from_millis(round_trip_ms + noise * self.noise_ms / 256);
                self.results
                    .insert((due_at, dispatch.1.request_id), dispatch);
            }
            harness.advance_clock(1);
            while let Some(entry) =
                (self.results.first_entry()).filter(|entry| entry.key().0 <= harness.elapsed)
            {
                let dispatch = entry.remove();
                let record = harness.reader.get_pending_request(&dispatch.1.request_id);
                if record.is_some_and(|request| request.header.priority == Priority::Backfill) {
                    self.pending_backfill_count -= 1;
                    backfill_count += 1;
                }
                harness.return_signature(&dispatch);
            }
        }
        delays.sort_unstable();
        let live_count = u64::from(has_live_traffic) * duration_ms / LIVE_INTERVAL_MS;
        let spare_count = u64::from(CAPACITY_PER_S) * duration_ms / 1000 - live_count;
        Figures {
            spare_fraction: f64::from(backfill_count) / spare_count as f64,
            live_delay: delays[delays.len() * 99 / 100],
        }
    }

    /// Asserts T20, after the window has had time to settle.
    fn assert_sharing(&mut self, round_trip_ms: u64) {
        self.run(30 * round_trip_ms, true);
        let figures = self.run(3000, true);
        let max_delay = Duration::from_millis(round_trip_ms.max(120) / 4);
        assert!(
            figures.spare_fraction >= 0.85 && figures.live_delay <= max_delay,
            "{figures:?}"
        );
    }
}

#[test]
fn backfill_takes_the_spare_capacity_and_adds_little_to_the_live_latency() {
    SharedSigners::new(&[80]).assert_sharing(80);
    SharedSigners::new(&[300]).assert_sharing(300);
}

#[test]
fn groups_at_different_round_trips_do_not_count_as_queueing() {
    let mut signers = SharedSigners::new(&[20, 200, 80]);
    signers.run(4200, true);
    let figures = signers.run(3000, true);
    // The smallest window gives a third. Batches of fast groups arrive in bursts, which costs some capacity.
    assert!(
        figures.spare_fraction > 0.75 && figures.live_delay.as_millis() <= 200 / 4,
        "{figures:?}"
    );
}

#[test]
fn backfill_alone_uses_all_the_capacity_and_yields_once_live_requests_arrive() {
    let mut signers = SharedSigners::new(&[80]);
    signers.run(500, false);
    let figures = signers.run(1000, false);
    assert!(figures.spare_fraction > 0.99, "{figures:?}");
    signers.run(2000, true);
    signers.assert_sharing(80);
}

#[test]
fn delays_that_backfill_does_not_cause_do_not_stop_it() {
    let mut signers = SharedSigners::new(&[90]);
    (signers.noise_ms, signers.harness.commit_delay) = (40, Duration::from_millis(60));
    signers.run(6000, true);
    let figures = signers.run(8000, true);
    // A quarter of the longest wait without backfill.
    assert!(
        figures.spare_fraction >= 0.85 && figures.live_delay.as_millis() <= (90 + 120 + 80) / 4,
        "{figures:?}"
    );
}

#[test]
fn stalled_group_in_the_backlog_leaves_the_window_to_the_others() {
    let mut signers = SharedSigners::new(&[80]);
    commit_requests(&mut signers.harness, "group-1", Priority::Backfill, 5000);
    signers.run(4000, true);
    signers.assert_sharing(80);
}

#[test]
fn new_leader_finds_the_window_again() {
    let mut signers = SharedSigners::new(&[80]);
    signers.run(2000, true);
    signers.harness.change_leader();
    signers.run(2000, true);
    signers.assert_sharing(80);
}

#[test]
fn lasting_rise_of_all_round_trips_does_not_stop_backfill() {
    let mut signers = SharedSigners::new(&[80]);
    signers.run(2000, true);
    (signers.round_trips_ms.values_mut().flatten()).for_each(|time_ms| *time_ms += 60);
    signers.run(3000, true);
    signers.assert_sharing(140);
}

#[test]
fn passing_rise_of_all_round_trips_leaves_no_allowance_for_queueing() {
    let mut signers = SharedSigners::new(&[80]);
    signers.run(3000, true);
    (signers.round_trips_ms.values_mut().flatten()).for_each(|time_ms| *time_ms += 120);
    signers.run(2500, true);
    (signers.round_trips_ms.values_mut().flatten()).for_each(|time_ms| *time_ms -= 120);
    signers.run(12_000, true);
    signers.assert_sharing(80);
}

#[test]
fn coordinator_with_late_live_results_takes_the_backfill() {
    let mut harness = Harness::new();
    let (mut model, slow_key) = (CoordinatorModel::default(), harness.coordinators[0]);
    for index in 0..200 {
        harness.accepted_at_unix_ms += 2;
        harness.submit_request(
            ["group-1", "group-2"][index % 2],
            &index.to_string(),
            NO_DEADLINE,
        );
        model.run(&mut harness, 10, |key, _| Reply::Sign {
            latency_ms: if key == slow_key { 200 } else { 80 },
        });
    }
    assert_eq!(harness.metrics.coordinator_demotions.get(), 1);
    commit_requests(&mut harness, "group-1", Priority::Backfill, 50);
    harness.process_outputs();
    assert_eq!(
        count_dispatches(&harness, slow_key, TrafficClass::Backfill),
        50
    );
}
