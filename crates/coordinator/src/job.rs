//! The curve arithmetic of the coordinator, as pure functions that may run on any thread.

use std::sync::Arc;

use frostproof_flow::{Cost, ROUND_COST, compute_cost};
use frostproof_frost::{
    AggregationInput, MessageSigner, SignatureVerifier, aggregate_rounds, validate_commitment,
};
use frostproof_protocol::{MemberIndex, MemberMask, ShareEnvelope, Signature, Signed};

use crate::{
    PreparedRound, RoundInput,
    blame::{Findings, ShareCheck},
    groups::GroupVerifier,
};

pub(crate) type MemberEnvelope = (MemberIndex, Signed<ShareEnvelope>);

/// A computation that the state machine waits for.
pub struct Job {
    pub(crate) round_counter: u64,
    pub(crate) work: Work,
}

pub(crate) enum Work {
    Prepare(RoundInput, Arc<MessageSigner>),
    Aggregate(Arc<PreparedRound>, Vec<[u8; 32]>, Arc<GroupVerifier>),
    CheckShares(ShareCheck),
}

#[derive(Debug)]
pub struct JobResult {
    pub(crate) round_counter: u64,
    pub(crate) outcome: Outcome,
}

#[derive(Debug)]
pub(crate) enum Outcome {
    /// The error has the members whose commitments do not decode.
    Prepared(Result<Arc<PreparedRound>, MemberMask>),
    /// `None` if the joint signature does not verify.
    Aggregated(Option<Signature>),
    SharesChecked(Findings),
}

impl Job {
    /// Returns the size of the computation, relative to other jobs.
    pub fn estimate_cost(&self) -> Cost {
        match &self.work {
            Work::Prepare(input, _) => compute_cost(input.dispatch.statement.get_size_bytes()),
            Work::Aggregate(..) => ROUND_COST / 2,
            // The judge decodes each commitment with the reference library.
            Work::CheckShares(check) => {
                let package = &check.prepared.package;
                compute_cost(package.message.len())
                    + 2 * ROUND_COST * package.commitments.len() as Cost
            }
        }
    }

    /// Returns one result per job, in order. The jobs may be of any kinds and groups.
    pub fn run_batch(jobs: Vec<Self>) -> Vec<JobResult> {
        let (mut inputs, mut aggregations) = (Vec::new(), Vec::new());
        for job in &jobs {
            match &job.work {
                Work::Prepare(input, signer) => inputs.push((input, &**signer)),
                Work::Aggregate(prepared, shares, verifier) => {
                    let round = &prepared.round;
                    aggregations.extend(get_verifier(verifier, prepared).map(|verifier| {
                        AggregationInput {
                            round,
                            shares,
                            verifier,
                        }
                    }));
                }
                Work::CheckShares(_) => {}
            }
        }
        let mut rounds = RoundInput::prepare_batch(&inputs).into_iter();
        let mut signatures = aggregate_rounds(&aggregations).into_iter();
        let finish_job = |job: Self| JobResult {
            round_counter: job.round_counter,
            outcome: match job.work {
                Work::Prepare(input, _) => {
                    let result = rounds.next().expect("each input has a result");
                    Outcome::Prepared(
                        result
                            .map(Arc::new)
                            .map_err(|_| find_invalid_members(&input)),
                    )
                }
                Work::Aggregate(prepared, _, verifier) => {
                    let signature =
                        get_verifier(&verifier, &prepared).and_then(|_| signatures.next()?.ok());
                    Outcome::Aggregated(signature.map(Signature))
                }
                Work::CheckShares(check) => Outcome::SharesChecked(check.run()),
            },
        };
        jobs.into_iter().map(finish_job).collect()
    }

    pub fn run(self) -> JobResult {
        Self::run_batch(vec![self]).remove(0)
    }
}

fn get_verifier<'a>(
    verifier: &'a GroupVerifier,
    prepared: &PreparedRound,
) -> Option<&'a SignatureVerifier> {
    let group_key = &prepared.input.group.descriptor.group_key.0;
    (verifier.get_or_init(|| SignatureVerifier::new(group_key).ok().map(Box::new))).as_deref()
}

/// Returns the mask of the members whose commitments do not decode.
fn find_invalid_members(input: &RoundInput) -> MemberMask {
    let entries = input.commitments.iter();
    MemberMask::from_iter(
        entries
            .filter(|entry| validate_commitment(&entry.1).is_err())
            .map(|entry| entry.0),
    )
}
