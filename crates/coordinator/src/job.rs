//! The curve arithmetic of the coordinator, as pure functions that may run on any thread.

use std::sync::Arc;

use frostproof_flow::{Cost, ROUND_COST, compute_cost};
use frostproof_frost::{MessageSigner, validate_commitment};
use frostproof_protocol::{MemberIndex, ShareEnvelope, Signature, Signed};

use crate::{
    PreparedRound, RoundInput,
    blame::{Findings, ShareCheck},
    member_mask::build_mask,
};

pub(crate) type MemberEnvelope = (MemberIndex, Signed<ShareEnvelope>);

/// A computation that the state machine waits for.
pub struct Job {
    pub(crate) round_counter: u64,
    pub(crate) work: Work,
}

pub(crate) enum Work {
    Prepare(RoundInput, Arc<MessageSigner>),
    Aggregate(Arc<PreparedRound>, Vec<[u8; 32]>),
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
    Prepared(Result<Arc<PreparedRound>, u64>),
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
        jobs.into_iter().map(Self::run).collect()
    }

    pub fn run(self) -> JobResult {
        let outcome = match self.work {
            Work::Prepare(input, signer) => {
                Outcome::Prepared(input.prepare(&signer).map(Arc::new).map_err(|_| {
                    let entries = input.commitments.iter();
                    build_mask(
                        entries
                            .filter(|entry| validate_commitment(&entry.1).is_err())
                            .map(|entry| entry.0),
                    )
                }))
            }
            Work::Aggregate(prepared, shares) => {
                Outcome::Aggregated(prepared.round.aggregate(&shares).ok().map(Signature))
            }
            Work::CheckShares(check) => Outcome::SharesChecked(check.run()),
        };
        JobResult {
            round_counter: self.round_counter,
            outcome,
        }
    }
}
