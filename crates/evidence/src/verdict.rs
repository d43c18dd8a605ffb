//! The three outcomes of judging a share (B2).

use frostproof_protocol::{Hash, Identifier, SignatureError};

use crate::ProvenInvalid;

#[derive(Clone, Debug, PartialEq, Eq)]
#[must_use]
pub enum Verdict {
    /// The member signed a share that satisfies the share equation.
    Valid,
    Invalid(ProvenInvalid),
    /// The input proves nothing about the member.
    Indeterminate(IndeterminateReason),
}

/// What is wrong with a proven invalid share.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ShareFault {
    /// The 32 bytes are not a scalar below the group order.
    NonCanonicalScalar,
    /// The scalar fails the equation of RFC 9591, section 5.4.
    EquationFailed,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum IndeterminateReason {
    #[error("package.descriptor_hash is {actual}, but the group's descriptor hash is {expected}")]
    DescriptorMismatch { expected: Hash, actual: Hash },
    #[error("package.commitments has {actual} entries, but the threshold is {expected}")]
    CommitmentCount { expected: usize, actual: usize },
    #[error("package.commitments[{index}].identifier is not greater than the previous identifier")]
    UnsortedCommitments { index: usize },
    #[error("package.commitments[{index}].identifier is not a member of the group")]
    UnknownParticipant { index: usize },
    #[error("package.commitments[{index}].{field} is not a valid point: {source}")]
    InvalidCommitment {
        index: usize,
        field: &'static str,
        source: frost_ed25519::Error,
    },
    #[error("package.challenge differs from the challenge that the package's other fields yield")]
    ChallengeMismatch,
    #[error("envelope.package_hash is {actual}, but the hash of the package is {expected}")]
    PackageHashMismatch { expected: Hash, actual: Hash },
    #[error("envelope.identifier {0} is not a member that package.commitments lists")]
    UnlistedSender(Identifier),
    #[error("envelope.signature: {0}")]
    EnvelopeSignature(SignatureError),
    #[error("frost-ed25519 rejected the {subject}: {source}")]
    Library {
        subject: &'static str,
        source: frost_ed25519::Error,
    },
}
