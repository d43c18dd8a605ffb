//! Chooses one signing set. Ranking only orders members; it removes none (S2).

use std::time::Duration;

use frostproof_protocol::{MemberIndex, MemberMask, wire::TrafficClass};
use rand::{Rng, RngExt};

use crate::{
    attempts::{LARGE_PACKAGE_COST, Progress},
    groups::GroupState,
    requests::{MAX_BATCH_SIZE, Request},
    signers::{DEFAULT_ROUND_TIME, MAX_MEASURED_TIMEOUT, Signers, SilenceClass},
};

/// A member is expected to answer this many queued rounds in one timeout margin. On idle machines,
/// that equals half of its queue allowance.
const ROUNDS_PER_MARGIN: u32 = 10;

/// Lower is better. A request waits for capacity within a rank, and never moves to a worse rank
/// only because the better one is busy.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank {
    /// The member's failures for this request, or zero once it has recovered.
    pub failure_count: u16,
    pub is_cheater: bool,
    pub health: Health,
    /// Only for a large request, whose retry sends the payload to t members again.
    pub has_failed_large_package: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Health {
    #[default]
    Healthy,
    Demoted,
    /// Nothing has arrived from the signer since it missed a deadline.
    Silent,
}

#[derive(Clone, Copy, Debug)]
pub struct Candidate {
    pub member: MemberIndex,
    pub rank: Rank,
    pub round_trip: Duration,
    /// The expected time until its share.
    pub latency: Duration,
    /// For a package that is not queued behind others.
    pub timeout: Duration,
    /// The expected time for the packages that the member has not answered yet.
    pub queue_time: Duration,
    pub silence_class: SilenceClass,
    /// A stall delays the request by the timeout. This is that times its probability.
    pub expected_stall_delay: Duration,
    /// Orders the members of one rank.
    pub cost: Duration,
    pub has_capacity: bool,
    /// Since when requested commitments have been outstanding.
    pub refill_started_at: Option<Duration>,
}

impl Candidate {
    /// Returns whether the member may join an extra set.
    pub fn is_idle(&self) -> bool {
        self.rank == Rank::default()
            && self.has_capacity
            && self.round_trip + self.queue_time < self.timeout
    }
}

/// The members that could sign a request now, or soon, best first.
pub struct Candidates {
    pub members: Vec<Candidate>,
    pub threshold: usize,
}

impl Candidates {
    #[expect(clippy::too_many_arguments)]
    pub fn collect(
        now: Duration,
        group: &GroupState,
        signers: &Signers,
        request: &Request,
        progress: &Progress,
        has_backlog: bool,
        omitted_mask: MemberMask,
        rng: &mut impl Rng,
    ) -> Self {
        let (margin, threshold) = (
            signers.get_timeout_margin(request.class),
            group.get_threshold(),
        );
        let barred_mask = group.excluded_mask | omitted_mask;
        let failed_mask = request.since_dispatch.failed_mask | progress.overdue_mask;
        let typical_round_time = (request.class == TrafficClass::Release)
            .then(|| compute_typical_round_time(now, group, signers));
        let describe_member = |(member, signer_index): (MemberIndex, usize)| {
            let signer = &signers[signer_index];
            // P4: only a leader knows whether a cheater is still a member, and it repeats the dispatch.
            // It cannot know of a share that still awaits its check.
            if signer.is_cheater()
                && (request.is_spoiled_by(member) || progress.suspected_mask.contains(member))
            {
                return None;
            }
            let link = signer
                .get_ready_link()
                .filter(|_| !barred_mask.contains(member))?;
            let (health, has_capacity) = (
                signer.get_health(now),
                link.has_capacity(request.class, request.get_size_class(), has_backlog),
            );
            // Waiting stops the group's queue. So nothing waits for a member that makes no progress,
            // and a retry does not wait for a member that the requests behind it may not need.
            let worst_awaited_health = if failed_mask.is_empty() {
                Health::Demoted
            } else {
                Health::Healthy
            };
            if !has_capacity && (health > worst_awaited_health || link.pool.has_missed_refill()) {
                return None;
            }
            let (latency, timeout) = (link.latency.get_latency(), link.latency.get_timeout(margin));
            // Members rotate unless their latencies differ by more than noise. One that has just
            // answered is the least likely to stall.
            let fraction = if request.answered_mask.contains(member) {
                0.0
            } else {
                rng.random_range(0.0..0.5)
            };
            let queue_time = link.get_queue_time(request.class, 0);
            let cost = if let Some(typical_time) = typical_round_time {
                // Without the random part, all coordinators would give their last batches to the same members.
                link.estimate_batch_time(now, typical_time)
                    + typical_time.mul_f32(fraction * MAX_BATCH_SIZE as f32)
            } else {
                // Queues move more slowly on busy machines, which the margin shows.
                let queue_cost = (link.get_queue_allowance(request.class, 0) / 2)
                    .max(margin * link.count_preceding_rounds(request.class) / ROUNDS_PER_MARGIN);
                latency + queue_cost + timeout.saturating_sub(latency).mul_f32(fraction)
            };
            let silence_class = SilenceClass::from_silence(now - link.last_message_at);
            let expected_stall_delay = (timeout.min(MAX_MEASURED_TIMEOUT))
                .mul_f32(signers.stall_risk.get_probability(silence_class));
            Some(Candidate {
                member,
                rank: Rank {
                    failure_count: if failed_mask.contains(member) {
                        request.get_failure_count(member).max(1)
                    } else {
                        0
                    },
                    is_cheater: signer.is_cheater(),
                    health,
                    has_failed_large_package: signer.has_failed_large_package
                        && request.get_cost() > LARGE_PACKAGE_COST,
                },
                round_trip: link.latency.get_round_trip(),
                latency,
                timeout,
                queue_time,
                silence_class,
                expected_stall_delay,
                cost,
                has_capacity,
                refill_started_at: link.pool.get_request_time(),
            })
        };
        let mut members = Vec::from_iter(group.iter_members().filter_map(describe_member));
        // A member may pose as distant, so it gets a long timeout only if no faster set is usable.
        members.sort_unstable_by_key(|candidate| {
            (candidate.rank.failure_count > 0, candidate.timeout)
        });
        let limit = members
            .iter()
            .take(threshold)
            .map(|candidate| candidate.timeout)
            .fold(MAX_MEASURED_TIMEOUT, Duration::max);
        for candidate in &mut members {
            candidate.timeout = candidate.timeout.min(limit);
        }
        members
            .sort_unstable_by_key(|candidate| (candidate.rank, candidate.cost, candidate.member));
        Self { members, threshold }
    }

    /// Moves the members of `mask` to the front of their ranks.
    pub fn prefer_members(&mut self, mask: MemberMask) {
        (self.members).sort_by_key(|candidate| (candidate.rank, !mask.contains(candidate.member)));
    }

    pub fn iter_masked(&self, mask: MemberMask) -> impl Iterator<Item = &Candidate> {
        self.members
            .iter()
            .filter(move |candidate| mask.contains(candidate.member))
    }

    pub fn sum_expected_stall_delays(&self, mask: MemberMask) -> Duration {
        (self.iter_masked(mask))
            .map(|candidate| candidate.expected_stall_delay)
            .sum()
    }

    pub fn build_mask(&self, is_included: impl Fn(&Candidate) -> bool) -> MemberMask {
        MemberMask::from_iter(
            self.members
                .iter()
                .filter(|item| is_included(item))
                .map(|item| item.member),
        )
    }

    /// Returns the best t members of `available_mask`. If a set needs others, returns the members
    /// to wait for. There must be t candidates.
    pub fn select_set(&self, available_mask: MemberMask) -> Result<MemberMask, MemberMask> {
        let worst_rank = self.members[self.threshold - 1].rank;
        let eligible_mask = self.build_mask(|candidate| candidate.rank <= worst_rank);
        self.fill_set([eligible_mask & available_mask])
            .ok_or(eligible_mask & !available_mask)
    }

    /// Yields the members that only lack commitments to replace a more distant one of `selected_mask`,
    /// each with the time until which a release waits for those.
    ///
    /// A distant member's commitments take a long round trip to replace, so a release that used them in
    /// place of a near member's would need that round trip for its last packages.
    pub fn iter_awaited_refills(
        &self,
        now: Duration,
        selected_mask: MemberMask,
    ) -> impl Iterator<Item = (MemberIndex, Duration)> {
        let last = self.iter_masked(selected_mask).last();
        self.members.iter().filter_map(move |candidate| {
            let last = last?;
            let is_better = candidate.rank == Rank::default() && candidate.cost < last.cost;
            let deadline =
                candidate.refill_started_at? + (last.latency / 2).checked_sub(candidate.latency)?;
            (is_better && !candidate.has_capacity && now < deadline)
                .then_some((candidate.member, deadline))
        })
    }

    /// Returns t members, taken from the best of each of the disjoint `masks` in turn.
    pub fn fill_set(&self, masks: impl IntoIterator<Item = MemberMask>) -> Option<MemberMask> {
        let members = masks.into_iter().flat_map(|mask| self.iter_masked(mask));
        let mask = MemberMask::from_iter(
            members
                .take(self.threshold)
                .map(|candidate| candidate.member),
        );
        (mask.len() == self.threshold).then_some(mask)
    }
}

/// Returns the median of the members' measured times for a round of a release. Near members show it
/// long before the first share of a distant one.
fn compute_typical_round_time(now: Duration, group: &GroupState, signers: &Signers) -> Duration {
    let mut times = Vec::from_iter(group.iter_members().filter_map(|(_, signer_index)| {
        (signers[signer_index].get_ready_link()?.release_queue).get_measured_round_time(now)
    }));
    times.sort_unstable();
    (times.get(times.len() / 2).copied()).unwrap_or(DEFAULT_ROUND_TIME)
}
