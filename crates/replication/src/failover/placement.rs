//! Finds the replica under which a request waits least (`journal/decisions/leader-placement.md`).
//!
//! A request takes a round trip from its client to the leader, two commits, and one signing round.
//! Each of these is *distance*, which stays with a replica. What a commit takes beyond that is
//! *queueing*: a slow disk or CPU, packet loss, or the load, which follows the leader.

use std::time::Duration;

use super::client_delays::ClientDelay;
use super::delay_history::{DelayHistory, DelaySample};
use super::outlier::{OUTLIER_MARGIN, OutlierFilter, is_outlier};
use super::sample_window::WINDOW_DURATION;

/// Above the differences within one site, and between the zones of one region.
pub(super) const MIN_GAIN: Duration = Duration::from_millis(8);

/// One replica, as a leader.
#[derive(Clone, Copy, Default)]
pub(super) struct Candidate {
    pub index: usize,
    pub can_lead: bool,
    pub is_stable: bool,
    pub client_delay: ClientDelay,
    /// From the replica that compares the candidates.
    pub round_trip: Duration,
    /// Two round trips to its majority and one signing round, plus what the operator prefers others by.
    pub distance: Duration,
    /// Of one commit: the round trip to its majority, and `queueing`.
    pub delay: Duration,
    /// Of one commit.
    pub queueing: Duration,
    /// The part of a leader's `queueing` that every recent round trip had: a longer path or a standing queue.
    pub round_trip_increase: Duration,
}

impl Candidate {
    pub fn get_wait(&self) -> Duration {
        self.get_min_wait() + self.queueing * 2
    }

    fn get_min_wait(&self) -> Duration {
        self.client_delay.get_mean() + self.distance
    }

    /// Returns `queueing` if it exceeds the noise of its measurement, and otherwise zero.
    fn get_significant_queueing(&self, candidates: &[Self]) -> Duration {
        match is_outlier(Some(self.queueing), &list_queueing(candidates, self.index)) {
            true => self.queueing,
            false => Duration::ZERO,
        }
    }
}

fn list_queueing(candidates: &[Candidate], skipped_index: usize) -> Vec<Duration> {
    let others = (candidates.iter()).filter(|candidate| candidate.index != skipped_index);
    others.map(|candidate| candidate.queueing).collect()
}

/// Returns the indexes of those who can lead, and whose expected wait is about the least.
pub(super) fn list_best_candidates(candidates: &[Candidate]) -> Vec<usize> {
    let eligible = candidates.iter().filter(|candidate| candidate.can_lead);
    let waits = Vec::from_iter(eligible.map(|candidate| {
        let queueing = candidate.get_significant_queueing(candidates);
        (candidate.index, candidate.get_min_wait() + queueing * 2)
    }));
    let max_wait = waits.iter().map(|(_, wait)| *wait + MIN_GAIN).min();
    let best = (waits.into_iter()).filter(|(_, wait)| Some(*wait) <= max_wait);
    best.map(|(index, _)| index).collect()
}

/// Decides when the leader transfers.
#[derive(Default)]
pub(super) struct Placement {
    outlier: OutlierFilter,
    history: DelayHistory,
    /// Since when some follower would have been a better leader.
    misplaced_since: Option<Duration>,
    /// The best such follower, once the transfer is due.
    successor: Option<usize>,
}

/// What the leader knows of its own term.
pub(super) struct Leadership {
    /// Before this time, the followers' queueing is not comparable with the leader's.
    pub comparable_at: Duration,
    pub election_duration: Duration,
}

impl Placement {
    /// Each replica calls it at a transfer, since one that takes too long ends in an election.
    pub fn record_transfer(&mut self, now: Duration, own_index: usize, candidates: &[Candidate]) {
        if (candidates.iter()).any(|candidate| candidate.queueing > OUTLIER_MARGIN) {
            self.history.start_hold(now);
            self.record_predecessor(own_index, candidates);
        }
    }

    fn record_predecessor(&mut self, own_index: usize, candidates: &[Candidate]) {
        for other in (candidates.iter()).filter(|candidate| candidate.index != own_index) {
            (self.history).record_predecessor_increase(other.round_trip_increase);
        }
    }

    /// `leadership` is `None` on a follower.
    pub fn handle_tick(
        &mut self,
        now: Duration,
        own_index: usize,
        candidates: &[Candidate],
        leadership: Option<Leadership>,
    ) {
        let own = (candidates.iter()).find(|candidate| candidate.index == own_index);
        let others = list_queueing(candidates, own_index);
        (self.outlier).record_delay(now, own.map(|own| own.queueing), &others);
        let is_slow = self.outlier.is_slow(now);
        self.history.record_speed(now, is_slow);
        // The predecessor's last heartbeats may arrive after the transfer's notice.
        self.record_predecessor(own_index, candidates);
        if leadership.is_none() {
            self.history.clear_periods();
        }
        let Some(((own, leadership), fastest)) = own.zip(leadership).zip(others.iter().min())
        else {
            (self.misplaced_since, self.successor) = (None, None);
            return;
        };
        let sample = DelaySample {
            excess: own.queueing.saturating_sub(*fastest),
            round_trip_increase: own.round_trip_increase,
        };
        let is_follower_faster =
            (candidates.iter()).any(|other| other.delay + OUTLIER_MARGIN * 2 < own.delay);
        self.history.record_sample(now, sample, is_follower_faster);
        // Beyond the duration of an election, each commit loses more time than a transfer takes.
        let is_faulty = is_slow
            && now >= leadership.comparable_at
            && !self.history.is_load(now, leadership.election_duration);
        let best = select_better_follower(own, candidates, is_faulty);
        self.misplaced_since = best.map(|_| self.misplaced_since.unwrap_or(now));
        // A stall of one link raises the distance for less than a window. A fault has lasted already.
        let is_confirmed = (self.misplaced_since).is_some_and(|at| now >= at + WINDOW_DURATION);
        self.successor = best.filter(|_| is_faulty || is_confirmed);
    }

    pub fn get_successor(&self) -> Option<usize> {
        self.successor
    }
}

/// Unless the leader `is_faulty`, its load causes its queueing, and a successor would inherit that.
fn select_better_follower(
    leader: &Candidate,
    candidates: &[Candidate],
    is_faulty: bool,
) -> Option<usize> {
    let followers = (candidates.iter())
        .filter(|candidate| candidate.can_lead && candidate.index != leader.index);
    let better = followers.filter_map(|follower| {
        let queueing = match is_faulty && is_outlier(Some(leader.queueing), &[follower.queueing]) {
            true => follower.queueing,
            false => (follower.get_significant_queueing(candidates)).max(leader.queueing),
        };
        let min_wait = match follower.is_stable {
            true => follower.get_min_wait(),
            false => follower.get_min_wait().max(leader.get_min_wait()) + MIN_GAIN,
        };
        let uncertainty =
            (leader.client_delay).compute_uncertainty(follower.client_delay, follower.round_trip);
        let wait = min_wait + queueing * 2;
        (wait + uncertainty.max(MIN_GAIN) < leader.get_wait()).then_some((wait, follower.index))
    });
    better.min().map(|(_, index)| index)
}
