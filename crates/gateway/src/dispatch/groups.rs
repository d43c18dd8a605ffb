//! What the gateway knows of each group: its latency, its circuit and its share of each coordinator.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::{Index, IndexMut, Range},
    sync::{Arc, LazyLock},
    time::Duration,
};

use foldhash::HashMap;
use frostproof_flow::{CircuitBreaker, LatencyEstimator, SizeClass, WIDE_AREA_ROUND_TRIP};
use frostproof_frost::SignatureVerifier;
use frostproof_protocol::{Group, Manifest, Name, Priority, RequestId, wire::TrafficClass};
use frostproof_store::Request;

use super::{
    FULL_TIMEOUT, MIN_MARGIN, TURN_SIZE,
    coordinators::{CoordinatorIndex, Coordinators, Load},
    queues::ByClass,
    release_detector::ReleaseDetector,
    request::{PendingRequest, RequestKey},
    terms::{Terms, TriedTerms, get_terms},
};
use crate::Time;

/// Assumed until a request has been signed: a round trip between continents.
const INITIAL_LATENCY: Duration = WIDE_AREA_ROUND_TRIP.checked_div(2).unwrap();
/// A coordinator sends the payload to t members, at an assumed 100 MB/s in all.
const TRANSFER_TIME_PER_BYTE: Duration = Duration::from_nanos(100);
/// A coordinator has time for a refill of its pools and for a retry before another gets the request.
const ROUND_TRIPS_PER_DISPATCH: u32 = 3;
/// A share waits for at most two syncs, and a signer declines while one takes over 10 s.
const MAX_SLOW_TIME: Duration = Duration::from_secs(20);

pub(super) type GroupIndex = usize;

/// Has one entry for each group that has had a request, and so at most the manifest's.
#[derive(Default)]
pub(super) struct Groups {
    states: Vec<GroupState>,
    indexes: HashMap<Name, GroupIndex>,
    /// Of the live requests of all groups.
    latency: LatencyEstimator<32>,
}

pub(super) struct GroupState {
    name: Name,
    /// `None` if another gateway accepted its requests under a newer manifest than this one's.
    pub entry: Option<Arc<Group>>,
    pub request_count: usize,
    /// The pending requests that are or were suspended.
    pub stalled_request_count: usize,
    pub has_lapsed_dispatch: bool,
    pub breaker: CircuitBreaker<RequestKey, Terms>,
    pub tried_terms: TriedTerms,
    /// Like `Share::last_tried_at`, for each requester and format at any coordinator.
    pub terms_tried_at: BTreeMap<Terms, Duration>,
    /// The coordinator of the last signature, unless it has failed since.
    pub working_coordinator: Option<CoordinatorIndex>,
    /// Requests past their deadline, each with the time at which this leader noticed. Some may be finished.
    pub expired_requests: VecDeque<(Duration, RequestId)>,
    /// Reuse makes a check 3 times faster.
    pub verifier: Option<Arc<SignatureVerifier>>,
    failing_since_unix_ms: Option<u64>,
    /// The time of the first failure since the last signature, and how long its request had then waited for one.
    first_failure: Option<(Duration, Duration)>,
    pub last_signed_at: Option<Duration>,
    /// Until then the circuit stays closed: a signature has outlasted its lease, so a failure may only be as slow.
    slow_until: Duration,
    /// The single requests that its last result allows it at one coordinator: a turn more than it
    /// had in flight, unless that result was slow. So a group that stalls gains no further credit.
    pub earned_single_count: usize,
    shares: Vec<Share>,
    releases: ReleaseDetector,
    latency: LatencyEstimator,
    /// The least latency of a single request, with both of its commits.
    min_latency: Option<Duration>,
    /// Backfill queues behind live requests, whose timeouts it must not lengthen.
    backfill_latency: Option<Box<LatencyEstimator>>,
}

/// One group at one coordinator.
#[derive(Clone, Copy, Default)]
pub(super) struct Share {
    /// Their bytes are only those of large requests.
    pub loads: ByClass<Load>,
    pub last_sent_at: Option<Duration>,
    /// The coordinator has failed a request that it tried at or after this time (S3).
    pub last_tried_at: Option<Duration>,
    /// Whether it has failed since the group's last signature.
    pub is_failing: bool,
    /// The one small request whose result enters the estimates that all groups share, so that a
    /// group's burst counts once. It stays after its hedge timeout, or no estimate would show an overload.
    pub sampled_id: Option<RequestId>,
    /// Whether `sampled_id` has entered the coordinator's rating.
    pub is_sample_rated: bool,
}

/// A group with requests that no coordinator gets signed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StalledGroup {
    pub group: Name,
    /// The acceptance of the first request that failed, so a change of leader does not reset it.
    pub since_unix_ms: u64,
    /// The time of the first failure since the group's last signature, and the wait before it.
    pub(crate) first_failure: Option<(Duration, Duration)>,
    /// False if all new requests are still dispatched at once.
    pub is_circuit_open: bool,
}

impl Groups {
    pub(super) fn find_index(&self, name: &Name) -> Option<GroupIndex> {
        self.indexes.get(name).copied()
    }

    pub(super) fn find_or_add_index(&mut self, manifest: &Manifest, name: &Name) -> GroupIndex {
        self.find_index(name).unwrap_or_else(|| {
            self.indexes.insert(name.clone(), self.states.len());
            self.states.push(GroupState {
                name: name.clone(),
                entry: manifest.get_group(name).cloned(),
                request_count: 0,
                stalled_request_count: 0,
                breaker: CircuitBreaker::default(),
                tried_terms: TriedTerms::default(),
                terms_tried_at: BTreeMap::new(),
                has_lapsed_dispatch: false,
                working_coordinator: None,
                expired_requests: VecDeque::new(),
                verifier: None,
                failing_since_unix_ms: None,
                first_failure: None,
                last_signed_at: None,
                slow_until: Duration::ZERO,
                earned_single_count: 0,
                shares: Vec::new(),
                releases: ReleaseDetector::default(),
                latency: LatencyEstimator::default(),
                min_latency: None,
                backfill_latency: None,
            });
            self.states.len() - 1
        })
    }

    pub(super) fn handle_manifest(&mut self, manifest: &Manifest) {
        for state in &mut self.states {
            state.entry = manifest.get_group(&state.name).cloned();
        }
    }

    pub(super) fn list_indexes(&self) -> Range<GroupIndex> {
        0..self.states.len()
    }

    /// Returns whether `latency` is an outlier, both in the group and over all groups.
    pub(super) fn is_outlier(&self, index: GroupIndex, latency: Duration) -> bool {
        let own = &self.states[index].latency;
        latency > self.latency.get_timeout(MIN_MARGIN)
            && (!own.has_samples() || latency > own.get_timeout(MIN_MARGIN))
    }

    pub(super) fn record_latency(
        &mut self,
        pending: &PendingRequest,
        latency: Duration,
        is_sampled: bool,
    ) {
        let is_slow = latency > 2 * self.get_latency();
        let state = &mut self.states[pending.group_index];
        if pending.class == TrafficClass::Single {
            let counts =
                (state.shares.iter()).map(|share| share.loads[pending.class].request_count);
            state.earned_single_count = match is_slow {
                true => 0,
                false => counts.max().unwrap_or(0) + TURN_SIZE,
            };
        }
        match pending.class {
            TrafficClass::Backfill => state
                .backfill_latency
                .get_or_insert_default()
                .record(latency),
            TrafficClass::Single | TrafficClass::Release => state.latency.record(latency),
        }
        if is_sampled {
            self.latency.record(latency);
        }
    }

    /// Returns the median over all groups.
    pub(super) fn get_latency(&self) -> Duration {
        match self.latency.has_samples() {
            true => self.latency.get_latency(),
            false => INITIAL_LATENCY,
        }
    }

    /// Returns how long one coordinator should need for `size_bytes` of the request's group and class, at most.
    pub(super) fn get_timeout(&self, pending: &PendingRequest, size_bytes: usize) -> Duration {
        let state = &self.states[pending.group_index];
        let own = match (pending.class, &state.backfill_latency) {
            (TrafficClass::Backfill, Some(latency)) => latency,
            _ => &state.latency,
        };
        self.compute_timeout(own, size_bytes)
    }

    pub(super) fn get_live_timeout(&self, index: GroupIndex) -> Duration {
        self.compute_timeout(&self.states[index].latency, 0)
    }

    fn compute_timeout(&self, own: &LatencyEstimator, size_bytes: usize) -> Duration {
        let latency = match own.has_samples() {
            true => self.get_latency().max(own.get_latency()),
            false => self.get_latency(),
        };
        ((latency + compute_transfer_time(size_bytes)) * ROUND_TRIPS_PER_DISPATCH + MIN_MARGIN)
            .max(INITIAL_LATENCY)
    }
}

impl Index<GroupIndex> for Groups {
    type Output = GroupState;

    fn index(&self, index: GroupIndex) -> &GroupState {
        &self.states[index]
    }
}

impl IndexMut<GroupIndex> for Groups {
    fn index_mut(&mut self, index: GroupIndex) -> &mut GroupState {
        &mut self.states[index]
    }
}

impl GroupState {
    /// Returns the request's class, and the earlier single requests that belong to its release.
    pub(super) fn add_request(&mut self, request: &Request) -> (TrafficClass, Vec<RequestId>) {
        self.request_count += 1;
        let header = &request.header;
        if header.priority == Priority::Backfill {
            return (TrafficClass::Backfill, Vec::new());
        }
        if SizeClass::from_size_bytes(request.statement.get_size_bytes()) == SizeClass::Large {
            return (TrafficClass::Single, Vec::new());
        }
        match (self.releases).record_request(header.id, header.accepted_at_unix_ms) {
            Some(earlier_ids) => (TrafficClass::Release, earlier_ids),
            None => (TrafficClass::Single, Vec::new()),
        }
    }

    /// Returns the minimum before this sample.
    pub(super) fn update_min_latency(&mut self, latency: Duration) -> Option<Duration> {
        (self.min_latency).replace(self.min_latency.map_or(latency, |min| min.min(latency)))
    }

    /// Returns whether the edition lists the group, but not the request's requester or format.
    pub(super) fn is_unlisted(&self, pending: &PendingRequest) -> bool {
        let (requester_key, format) = get_terms(pending);
        (self.entry.as_ref()).is_some_and(|group| {
            !group.requester_keys.contains(&requester_key) || !group.formats.contains(&format)
        })
    }

    /// Returns whether the group has had a signature, and no failure since.
    pub(super) fn is_signing(&self) -> bool {
        self.last_signed_at.is_some() && self.first_failure.is_none()
    }

    pub(super) fn get_share(&self, index: CoordinatorIndex) -> &Share {
        static UNUSED_SHARE: LazyLock<Share> = LazyLock::new(Share::default);
        self.shares.get(index).unwrap_or_else(|| &UNUSED_SHARE)
    }

    pub(super) fn get_share_mut(&mut self, index: CoordinatorIndex) -> &mut Share {
        if self.shares.len() <= index {
            self.shares.resize_with(index + 1, Share::default);
        }
        &mut self.shares[index]
    }

    pub(super) fn record_failure(
        &mut self,
        now: Time,
        coordinators: &Coordinators,
        index: CoordinatorIndex,
        is_first_of_request: bool,
        accepted_at_unix_ms: u64,
    ) {
        self.get_share_mut(index).is_failing = true;
        self.failing_since_unix_ms
            .get_or_insert(accepted_at_unix_ms);
        let age = Duration::from_millis(now.unix_ms.saturating_sub(accepted_at_unix_ms));
        let wait =
            (self.last_signed_at).map_or(age, |time| age.min(now.monotonic.saturating_sub(time)));
        self.first_failure.get_or_insert((now.monotonic, wait));
        let is_confirmed = now.monotonic >= self.slow_until
            && (coordinators.iter_responsive()).all(|(index, _)| self.get_share(index).is_failing);
        (self.breaker).record_failure(is_first_of_request, is_confirmed);
    }

    /// Call it for the signature of a request that had failed. Its last dispatch may be much later than
    /// the one that started its attempt, so `age` counts from its arrival.
    pub(super) fn record_late_signature(&mut self, now: Duration, age: Duration) {
        if (FULL_TIMEOUT..=MAX_SLOW_TIME).contains(&age) {
            self.slow_until = self.slow_until.max(now + age);
        }
    }

    pub(super) fn clear_failures(&mut self) {
        (self.shares.iter_mut()).for_each(|share| share.is_failing = false);
        self.tried_terms = TriedTerms::default();
        self.first_failure = None;
        if self.stalled_request_count == 0 {
            self.failing_since_unix_ms = None;
        }
    }

    pub(super) fn remove_request(&mut self, was_suspended: bool) {
        self.stalled_request_count -= usize::from(was_suspended);
        self.request_count -= 1;
        if self.request_count == 0 {
            let is_idle = |share: &Share| share.loads == ByClass::default();
            assert!(
                self.shares.iter().all(is_idle) && !self.has_lapsed_dispatch,
                "a group without requests holds no credit"
            );
            self.breaker = CircuitBreaker::default();
            self.clear_failures();
        }
    }

    pub(super) fn describe_stall(&self) -> Option<StalledGroup> {
        let is_stalled = self.breaker.is_open() || self.stalled_request_count > 0;
        Some(StalledGroup {
            since_unix_ms: self.failing_since_unix_ms.filter(|_| is_stalled)?,
            group: self.name.clone(),
            first_failure: self.first_failure,
            is_circuit_open: self.breaker.is_open(),
        })
    }
}

pub(super) fn compute_transfer_time(size_bytes: usize) -> Duration {
    TRANSFER_TIME_PER_BYTE * u32::try_from(size_bytes).unwrap_or(u32::MAX)
}
