//! Finds the invalid shares of a round by bisection. One equation checks the sum of any subset.

use std::sync::Arc;

use frostproof_evidence::{PackageJudge, ProvenInvalid, Verdict};
use frostproof_protocol::{MemberIndex, ShareEnvelope, Signed};

use crate::{
    PreparedRound,
    job::MemberEnvelope,
    member_mask::{build_mask, has_member, iter_members},
};

pub struct ShareCheck {
    pub prepared: Arc<PreparedRound>,
    pub envelopes: Vec<MemberEnvelope>,
    /// The members to check.
    pub mask: u64,
    /// These are checked singly and first.
    pub suspect_mask: u64,
    pub is_sum_invalid: bool,
}

#[derive(Debug)]
pub enum Culprit {
    /// The envelope proves nothing, for example because its operator signature is invalid.
    Malformed,
    Proven(Box<(ProvenInvalid, Signed<ShareEnvelope>)>),
}

#[derive(Debug)]
pub struct Findings {
    pub prepared: Arc<PreparedRound>,
    pub checked_mask: u64,
    pub culprits: Vec<(MemberIndex, Culprit)>,
    pub equation_count: u32,
}

impl ShareCheck {
    /// The tuned code only filters out valid shares. The B1 judge alone decides guilt (B3).
    pub fn run(self) -> Findings {
        let mut findings = self.find_culprits(|mask| self.verify_sum(mask));
        let PreparedRound { input, package, .. } = &*self.prepared;
        let mut judge = None;
        for (member, culprit) in &mut findings.culprits {
            let operator_key = &input.get_member(*member).operator_key;
            if let Some((_, envelope)) = self.iter_envelopes(1 << *member).next()
                && envelope.verify(operator_key).is_ok()
                && let Ok(judge) =
                    judge.get_or_insert_with(|| PackageJudge::new(&input.group, package))
            {
                findings.equation_count += 1;
                if let Verdict::Invalid(proof) = judge.judge(envelope) {
                    *culprit = Culprit::Proven(Box::new((proof, *envelope)));
                }
            }
        }
        findings
    }

    /// Reports every culprit as malformed. `verify_sum` decides the equation of a member mask.
    pub fn find_culprits(&self, verify_sum: impl Fn(u64) -> bool) -> Findings {
        let mut equation_count = 0;
        let mut verify_sum = |mask| {
            equation_count += 1;
            verify_sum(mask)
        };
        let suspects = iter_members(self.mask & self.suspect_mask);
        let mut culprit_mask = build_mask(suspects.filter(|member| !verify_sum(1 << member)));
        let is_sum_invalid = self.is_sum_invalid && culprit_mask == 0;
        culprit_mask |= bisect(
            self.mask & !self.suspect_mask,
            is_sum_invalid,
            &mut verify_sum,
        );
        Findings {
            prepared: self.prepared.clone(),
            checked_mask: self.mask,
            culprits: iter_members(culprit_mask)
                .map(|member| (member, Culprit::Malformed))
                .collect(),
            equation_count,
        }
    }

    pub fn iter_envelopes(&self, mask: u64) -> impl Iterator<Item = &MemberEnvelope> {
        self.envelopes
            .iter()
            .filter(move |(member, _)| has_member(mask, *member))
    }

    fn verify_sum(&self, mask: u64) -> bool {
        let PreparedRound { input, round, .. } = &*self.prepared;
        let shares = self.iter_envelopes(mask).map(|(member, envelope)| {
            let index = input
                .commitments
                .partition_point(|(other, _)| other < member);
            (
                index,
                input.get_member(*member).verifying_share.0,
                envelope.body.share.0,
            )
        });
        round.verify_share_sum(&Vec::from_iter(shares))
    }
}

/// Returns the members of `mask` whose shares are invalid, except for shares that cancel.
fn bisect(mask: u64, is_sum_invalid: bool, verify_sum: &mut impl FnMut(u64) -> bool) -> u64 {
    if mask == 0 || !is_sum_invalid && verify_sum(mask) {
        return 0;
    }
    if mask.is_power_of_two() {
        return mask;
    }
    let low_mask = build_mask(iter_members(mask).take(mask.count_ones() as usize / 2));
    let culprit_mask = bisect(low_mask, false, verify_sum);
    culprit_mask | bisect(mask & !low_mask, culprit_mask == 0, verify_sum)
}

#[cfg(test)]
mod tests {
    #[test]
    fn bisection_finds_every_subset_and_one_culprit_of_ten_with_at_most_six_equations() {
        for culprit_mask in 0..1 << 10 {
            let mut equation_count = 0;
            let found_mask = super::bisect((1 << 10) - 1, culprit_mask != 0, &mut |mask| {
                equation_count += 1;
                mask & culprit_mask == 0
            });
            assert_eq!(found_mask, culprit_mask);
            assert!(equation_count <= if culprit_mask.count_ones() > 1 { 18 } else { 6 });
        }
    }
}
