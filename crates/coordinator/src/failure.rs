//! The ways in which a member spoils an attempt. They order members, and are never evidence (S1).

use frostproof_protocol::wire::DeclineReason;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Failure {
    Timeout,
    Disconnect,
    Decline(DeclineReason),
    PolicyDecline,
    InvalidCommitment,
    /// The envelope is for another package, or holds an invalid share without a valid signature.
    MalformedEnvelope,
    /// The joint signature is invalid, and the member has spoiled another one.
    SuspectedShare,
    InvalidShare,
}
