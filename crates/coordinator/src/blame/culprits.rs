//! Finds the invalid shares of a round by bisection. One equation checks the sum of any subset.

use std::sync::Arc;

use frostproof_evidence::{PackageJudge, ProvenInvalid, Verdict};
use frostproof_protocol::{MemberIndex, MemberMask, ShareEnvelope, Signed};

use crate::{PreparedRound, job::MemberEnvelope};

pub struct ShareCheck {
    pub prepared: Arc<PreparedRound>,
    pub envelopes: Vec<MemberEnvelope>,
    /// The members to check.
    pub mask: MemberMask,
    /// These are checked singly and first.
    pub suspect_mask: MemberMask,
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
    pub checked_mask: MemberMask,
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
            if let Some((_, envelope)) =
                self.iter_envelopes(MemberMask::from_member(*member)).next()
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
    pub fn find_culprits(&self, verify_sum: impl Fn(MemberMask) -> bool) -> Findings {
        let mut equation_count = 0;
        let mut verify_sum = |mask| {
            equation_count += 1;
            verify_sum(mask)
        };
        let suspects = (self.mask & self.suspect_mask).iter();
        let mut culprit_mask = MemberMask::from_iter(
            suspects.filter(|member| !verify_sum(MemberMask::from_member(*member))),
        );
        let is_sum_invalid = self.is_sum_invalid && culprit_mask.is_empty();
        culprit_mask |= bisect(
            self.mask & !self.suspect_mask,
            is_sum_invalid,
            &mut verify_sum,
        );
        Findings {
            prepared: self.prepared.clone(),
            checked_mask: self.mask,
            culprits: culprit_mask
                .iter()
                .map(|member| (member, Culprit::Malformed))
                .collect(),
            equation_count,
        }
    }

    pub fn iter_envelopes(&self, mask: MemberMask) -> impl Iterator<Item = &MemberEnvelope> {
        self.envelopes
            .iter()
            .filter(move |(member, _)| mask.contains(*member))
    }

    fn verify_sum(&self, mask: MemberMask) -> bool {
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
fn bisect(
    mask: MemberMask,
    is_sum_invalid: bool,
    verify_sum: &mut impl FnMut(MemberMask) -> bool,
) -> MemberMask {
    if mask.is_empty() || !is_sum_invalid && verify_sum(mask) {
        return MemberMask::EMPTY;
    }
    if mask.len() == 1 {
        return mask;
    }
    let low_mask = MemberMask::from_iter(mask.iter().take(mask.len() / 2));
    let culprit_mask = bisect(low_mask, false, verify_sum);
    culprit_mask | bisect(mask & !low_mask, culprit_mask.is_empty(), verify_sum)
}

#[cfg(test)]
mod tests {
    #[test]
    fn bisection_finds_every_subset_and_one_culprit_of_ten_with_at_most_six_equations() {
        for culprit_mask in (0..1 << 10).map(super::MemberMask::from_bits) {
            let mut equation_count = 0;
            let found_mask = super::bisect(
                (0..10_u8).collect(),
                !culprit_mask.is_empty(),
                &mut |mask| {
                    equation_count += 1;
                    (mask & culprit_mask).is_empty()
                },
            );
            assert_eq!(found_mask, culprit_mask);
            assert!(equation_count <= if culprit_mask.len() > 1 { 18 } else { 6 });
        }
    }
}
