//! The cryptographic checks of the state machine, as jobs that any thread can run.

use frostproof_flow::{Cost, compute_cost};

use crate::{
    blame::{ExclusionCheck, ExclusionVerdict, Judgement, JudgementVerdict},
    dispatch::{SignatureCheck, SignatureVerdict},
};

pub struct Verification(pub(crate) Check);

pub(crate) enum Check {
    Signature(SignatureCheck),
    Shares(Box<Judgement>),
    Exclusion(ExclusionCheck),
}

/// Only [`Verification::run`] creates one.
pub struct Verdict(pub(crate) CheckResult);

pub(crate) enum CheckResult {
    Signature(SignatureVerdict),
    Shares(Box<JudgementVerdict>),
    Exclusion(ExclusionVerdict),
}

impl Verification {
    /// The check of one small signature costs one round.
    pub fn get_cost(&self) -> Cost {
        match &self.0 {
            Check::Signature(check) => compute_cost(check.get_size_bytes()),
            // The reference library takes milliseconds for a package.
            Check::Shares(_) | Check::Exclusion(_) => Cost::MAX,
        }
    }

    /// Returns one verdict per verification, in order. They may be of any kinds and groups.
    pub fn run_batch(verifications: Vec<Self>) -> Vec<Verdict> {
        verifications.into_iter().map(Self::run).collect()
    }

    pub fn run(self) -> Verdict {
        Verdict(match self.0 {
            Check::Signature(check) => CheckResult::Signature(check.run()),
            Check::Shares(judgement) => CheckResult::Shares(Box::new(judgement.run())),
            Check::Exclusion(check) => CheckResult::Exclusion(check.run()),
        })
    }
}
