//! The cryptographic checks of the state machine, as jobs that any thread can run.

use frostproof_flow::Cost;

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
    /// The check of each small signature costs one round.
    pub fn get_cost(&self) -> Cost {
        match &self.0 {
            Check::Signature(check) => check.get_cost(),
            // The reference library takes milliseconds for a package.
            Check::Shares(_) | Check::Exclusion(_) => Cost::MAX,
        }
    }

    pub fn run(self) -> Verdict {
        Verdict(match self.0 {
            Check::Signature(check) => CheckResult::Signature(check.run()),
            Check::Shares(judgement) => CheckResult::Shares(Box::new(judgement.run())),
            Check::Exclusion(check) => CheckResult::Exclusion(check.run()),
        })
    }
}
