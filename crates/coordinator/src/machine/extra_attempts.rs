//! Attempts that start together with a request's first one: extra signing sets and probes.

use std::time::Duration;

use frostproof_protocol::MemberIndex;

use super::Coordinator;
use crate::{
    AttemptKind, ExtraSets,
    selection::{Candidate, Health, Selection, has_member, iter_members, select_members},
    signer::{MAX_DOUBT, SignerState},
};

/// Doubtful members get no more extra sets after this many without a stalled attempt, so traffic
/// without faults takes one attempt per signature. In the reference wave, one in 20 meets a stall.
pub const DOUBTFUL_SETS_PER_STALL: u32 = 128;
/// Exceeds every latency, so that an avoided member is selected last.
const AVOIDANCE_COST: Duration = Duration::from_secs(3600);

impl Coordinator {
    /// Starts further sets that omit members of the first one, whose mask is `first_mask`.
    pub(super) fn start_extra_sets(&mut self, now: Duration, request_serial: u64, first_mask: u64) {
        let group_index = self.requests[&request_serial].group_index;
        let threshold = self.groups[group_index].get_threshold();
        let (mut doubts, min_doubt) = match self.config.extra_sets {
            ExtraSets::Never => return,
            ExtraSets::Doubtful if self.budgets.doubtful_set_count == 0 => return,
            ExtraSets::Doubtful => (
                self.compute_doubts(now, group_index, first_mask),
                Duration::from_millis(self.config.doubt_threshold_ms),
            ),
            ExtraSets::Always => {
                let doubts = iter_members(first_mask).map(|member| (member, MAX_DOUBT));
                (doubts.collect(), Duration::ZERO)
            }
        };
        // Each iteration removes at least one entry of `doubts`.
        while sum_doubts(&doubts, 0) > min_doubt
            && self.budgets.extra_sets.has_tokens(now, 1.0)
            && self.can_start_optional_attempt(request_serial)
            && self.is_light_group(group_index)
            && self.queues.get_queued_count(group_index) == 0
        {
            let mut candidates = self.collect_healthy_candidates(now, request_serial);
            for candidate in &mut candidates {
                if let Some((_, doubt)) = doubts.iter().find(|entry| entry.0 == candidate.member) {
                    candidate.cost = AVOIDANCE_COST + *doubt;
                }
            }
            let Selection::Selected { mask, .. } = select_members(&mut candidates, threshold)
            else {
                return;
            };
            if sum_doubts(&doubts, mask) <= min_doubt {
                return;
            }
            doubts.retain(|(member, _)| has_member(mask, *member));
            self.budgets.extra_sets.add_tokens(now, -1.0);
            self.budgets.doubtful_set_count = self.budgets.doubtful_set_count.saturating_sub(1);
            self.start_attempt(now, request_serial, mask, AttemptKind::Extra);
        }
    }

    /// Records that an attempt of `kind` still lacks a share well after its timeout.
    pub(super) fn record_stall(&mut self, kind: AttemptKind) {
        // Probes and fallbacks select members that are known to fail.
        if !matches!(kind, AttemptKind::Probe | AttemptKind::Fallback) {
            self.budgets.doubtful_set_count = DOUBTFUL_SETS_PER_STALL;
        }
    }

    /// Returns the doubt of each member whose timeout would be noticed late.
    fn compute_doubts(
        &self,
        now: Duration,
        group_index: usize,
        mask: u64,
    ) -> Vec<(MemberIndex, Duration)> {
        let get_link = |member| &self.get_member_signer(group_index, member).link;
        let round_trips =
            iter_members(mask).map(|member| get_link(member).latency.get_round_trip());
        let attempt_round_trip = round_trips.max().unwrap_or_default();
        let min_round_trip = attempt_round_trip / 4;
        // With a larger margin, the network is fast or the machines are saturated. An extra set
        // then saves little, and adds to the queueing.
        if self.margin.get_margin(now) > min_round_trip {
            return Vec::new();
        }
        iter_members(mask)
            .filter_map(|member| {
                let link = get_link(member);
                (link.latency.get_round_trip() > min_round_trip)
                    .then(|| (member, link.get_doubt(now)))
            })
            .collect()
    }

    /// Starts an attempt with one demoted member that is not in `first_mask`, if one is due (S2).
    pub(super) fn start_probe(&mut self, now: Duration, request_serial: u64, first_mask: u64) {
        let group_index = self.requests[&request_serial].group_index;
        let group = &self.groups[group_index];
        let margin = self.margin.get_margin(now);
        let is_due = |member: &MemberIndex| {
            let signer = self.get_member_signer(group_index, *member);
            signer.demotion.is_probe_due(now)
                && !signer.is_cheater
                && !has_member(first_mask, *member)
                && signer.link.is_ready
                && signer.link.has_capacity(true)
                && signer.get_health(now, margin) == Health::Demoted
        };
        let Some(member) = (0..group.signer_indices.len() as MemberIndex).find(is_due) else {
            return;
        };
        if !self.budgets.probes.has_tokens(now, 1.0)
            || !self.can_start_optional_attempt(request_serial)
        {
            return;
        }
        let (signer_index, threshold) = (group.get_signer_index(member), group.get_threshold());
        let mut candidates = self.collect_healthy_candidates(now, request_serial);
        if let Selection::Selected { mask, .. } = select_members(&mut candidates, threshold - 1) {
            self.budgets.probes.add_tokens(now, -1.0);
            self.signers[signer_index].demotion.record_probe(now);
            self.start_attempt(now, request_serial, mask | 1 << member, AttemptKind::Probe);
        }
    }

    fn can_start_optional_attempt(&self, request_serial: u64) -> bool {
        let request_id = self.requests[&request_serial].dispatch.request_id;
        !self.is_overloaded() && !self.blame.has_holds(request_id)
    }

    fn collect_healthy_candidates(&mut self, now: Duration, request_serial: u64) -> Vec<Candidate> {
        let mut candidates = self.collect_candidates(now, request_serial, true);
        candidates.retain(|candidate| {
            candidate.rank.penalty == 0 && candidate.rank.health == Health::Healthy
        });
        candidates
    }

    pub(super) fn get_member_signer(
        &self,
        group_index: usize,
        member: MemberIndex,
    ) -> &SignerState {
        &self.signers[self.groups[group_index].get_signer_index(member)]
    }
}

/// Sums the doubts of the members that are not in `mask`.
fn sum_doubts(doubts: &[(MemberIndex, Duration)], mask: u64) -> Duration {
    (doubts.iter())
        .filter(|(member, _)| !has_member(mask, *member))
        .map(|(_, doubt)| *doubt)
        .sum()
}
