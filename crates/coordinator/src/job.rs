//! The curve arithmetic of the coordinator, as pure functions that may run on any thread.

use std::sync::Arc;

use frostproof_evidence::{PackageJudge, ProvenInvalid, Verdict};
use frostproof_frost::{MessageSigner, validate_commitment};
use frostproof_protocol::{MemberIndex, ShareEnvelope, Signature, Signed};

use crate::{PreparedRound, RoundInput};

pub(crate) type MemberEnvelope = (MemberIndex, Signed<ShareEnvelope>);

/// A computation that the state machine waits for.
pub struct Job {
    pub(crate) round_counter: u64,
    pub(crate) work: Work,
}

pub(crate) enum Work {
    Prepare(RoundInput, Arc<MessageSigner>),
    Aggregate(Arc<PreparedRound>, Vec<[u8; 32]>),
    CheckShares(Arc<PreparedRound>, Vec<MemberEnvelope>),
    CheckShareSum(Arc<PreparedRound>, Vec<MemberEnvelope>),
}

#[derive(Debug)]
pub struct JobResult {
    pub(crate) round_counter: u64,
    pub(crate) outcome: Outcome,
}

#[derive(Debug)]
pub(crate) enum Outcome {
    Prepared(Arc<PreparedRound>),
    /// The mask has the members whose commitments do not decode.
    InvalidCommitments(u64),
    /// `None` if the joint signature does not verify.
    Aggregated(Option<Signature>),
    /// One status for each envelope of the job.
    SharesChecked(Vec<ShareStatus>),
    ShareSumChecked {
        is_valid: bool,
    },
}

#[derive(Debug)]
pub(crate) enum ShareStatus {
    Valid,
    /// The envelope proves nothing, for example because its operator signature is invalid.
    Malformed,
    Invalid(Box<ProvenInvalid>),
}

impl Job {
    pub fn run(self) -> JobResult {
        let outcome = match self.work {
            Work::Prepare(input, signer) => match input.prepare(&signer) {
                Ok(prepared) => Outcome::Prepared(Arc::new(prepared)),
                Err(_) => Outcome::InvalidCommitments(
                    (input.commitments.iter())
                        .filter(|(_, commitment)| validate_commitment(commitment).is_err())
                        .fold(0, |mask, (member, _)| mask | 1 << member),
                ),
            },
            Work::Aggregate(prepared, shares) => {
                Outcome::Aggregated(prepared.round.aggregate(&shares).ok().map(Signature))
            }
            Work::CheckShares(prepared, envelopes) => {
                Outcome::SharesChecked(check_shares(&prepared, &envelopes))
            }
            Work::CheckShareSum(prepared, envelopes) => Outcome::ShareSumChecked {
                is_valid: verify_share_sum(&prepared, &envelopes),
            },
        };
        JobResult {
            round_counter: self.round_counter,
            outcome,
        }
    }
}

fn verify_share_sum(prepared: &PreparedRound, envelopes: &[MemberEnvelope]) -> bool {
    let input = &prepared.input;
    let shares: Vec<_> = (envelopes.iter().map(|(_, envelope)| envelope.body.share.0)).collect();
    let absent_participants: Vec<_> = (input.commitments.iter().enumerate())
        .filter(|(_, (member, _))| envelopes.iter().all(|(other, _)| other != member))
        .map(|(index, (member, _))| (index, input.get_member(*member).verifying_share.0))
        .collect();
    (prepared.round).verify_share_sum(&shares, &absent_participants)
}

/// The tuned code only filters out valid shares. The B1 judge alone decides guilt (B3).
fn check_shares(prepared: &PreparedRound, envelopes: &[MemberEnvelope]) -> Vec<ShareStatus> {
    let input = &prepared.input;
    let mut judge = None;
    let check_share = |(member_index, envelope): &MemberEnvelope| {
        let member = input.get_member(*member_index);
        if envelope.verify(&member.operator_key).is_err() {
            return ShareStatus::Malformed;
        }
        let index = (input.commitments).partition_point(|(other, _)| other < member_index);
        if (prepared.round).verify_share(index, &member.verifying_share.0, &envelope.body.share.0) {
            return ShareStatus::Valid;
        }
        let judge = judge.get_or_insert_with(|| PackageJudge::new(&input.group, &prepared.package));
        match judge.as_ref().map(|judge| judge.judge(envelope)) {
            Ok(Verdict::Invalid(proof)) => ShareStatus::Invalid(Box::new(proof)),
            Ok(Verdict::Valid | Verdict::Indeterminate(_)) | Err(_) => ShareStatus::Malformed,
        }
    };
    envelopes.iter().map(check_share).collect()
}
