//! The cryptographic checks of the state machine, as jobs that any thread can run.

use frostproof_flow::{Cost, compute_cost};

use crate::{
    blame::{Judgement, JudgementVerdict},
    dispatch::{SignatureCheck, SignatureVerdict},
};

pub struct Verification(pub(crate) Check);

pub(crate) enum Check {
    Signature(SignatureCheck),
    Shares(Box<Judgement>),
}

/// Only [`Verification::run`] creates one.
pub struct Verdict(pub(crate) CheckResult);

pub(crate) enum CheckResult {
    Signature(SignatureVerdict),
    Shares(Box<JudgementVerdict>),
}

impl Verification {
    /// The check of one small signature costs one round.
    pub fn get_cost(&self) -> Cost {
        match &self.0 {
            Check::Signature(check) => compute_cost(check.get_size_bytes()),
            // The reference library takes milliseconds for a package.
            Check::Shares(_) => Cost::MAX,
        }
    }

    pub fn run(self) -> Verdict {
        Verdict(match self.0 {
            Check::Signature(check) => CheckResult::Signature(check.run()),
            Check::Shares(judgement) => CheckResult::Shares(Box::new(judgement.run())),
        })
    }
}
