//! The check of a returned signature (P1), as a job that any thread can run.

use std::{sync::Arc, time::Duration};

use frostproof_formats::build_message;
use frostproof_frost::SignatureVerifier;
use frostproof_protocol::{Name, PublicKey, RequestId, Signature, wire::AttemptSummary};
use frostproof_store::Request;

/// What a coordinator returned for one request.
pub(crate) struct Answer {
    pub(crate) sender: PublicKey,
    pub(crate) request_id: RequestId,
    pub(crate) signature: Signature,
    pub(crate) attempt_count: u32,
    pub(crate) attempts: Vec<AttemptSummary>,
    pub(crate) received_at: Duration,
}

/// There is at most one for each dispatch.
pub struct Verification {
    pub(super) answer: Answer,
    pub(super) coordinator: Name,
    pub(super) request: Arc<Request>,
    /// `None` if the group key is not a curve point.
    pub(super) verifier: Option<Arc<SignatureVerifier>>,
}

/// Only [`Verification::run`] creates one.
pub struct Verdict {
    pub(super) answer: Answer,
    pub(super) coordinator: Name,
    pub(super) is_valid: bool,
}

impl Verification {
    pub fn run(self) -> Verdict {
        let message = build_message(&self.request.statement);
        Verdict {
            is_valid: (self.verifier)
                .is_some_and(|verifier| verifier.verify(&message, &self.answer.signature.0)),
            answer: self.answer,
            coordinator: self.coordinator,
        }
    }
}
