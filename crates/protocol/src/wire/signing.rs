//! Between a coordinator and a signer.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{DeclineQuery, DeclineStatus, RoundBatch, SignBatch};
use crate::{
    Hash, MAX_MEMBER_COUNT, MemberIndex, PolicyDecline, RequestId, RequesterSignature, RoundId,
    ScalarBytes, ShareEnvelope, Signature, Signed, Statement,
};

/// The hiding and the binding commitment, each divided by the cofactor.
pub type WireCommitment = [[u8; 32]; 2];

/// The most unused nonces that a signer holds for one link. One of release 0.3.0 holds 1,024.
pub const MAX_POOL_SIZE: usize = 4096;

/// The most replies in one [`SignerToCoordinator::Replies`].
pub const MAX_BATCH_REPLY_COUNT: usize = 256;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum CoordinatorToSigner {
    /// Grows the pool of this link. Beyond [`MAX_POOL_SIZE`], the signer drops its oldest nonces.
    RequestCommitments {
        count: u16,
    },
    Sign(Box<SignRequest>),
    Ping {
        token: u64,
    },
    /// Equivalent to one `Sign` for each package.
    SignBatch(Box<SignBatch>),
    /// The gateway leader's query.
    QueryDecline {
        query: Box<DeclineQuery>,
        nonce: Hash,
    },
    /// Equivalent to one `Sign` for each round, but for the class: that of `Sign` is `Single`.
    SignRounds(RoundBatch),
}

/// The inputs from which a signer rebuilds the commitment package and the round header.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignRequest {
    pub descriptor_hash: Hash,
    pub round_id: RoundId,
    pub request_id: RequestId,
    pub statement: Statement,
    pub authorization: RequesterSignature,
    /// Exactly t entries, in ascending member index.
    #[borsh(deserialize_with = "read_commitments")]
    pub commitments: Vec<(MemberIndex, WireCommitment)>,
    pub challenge: ScalarBytes,
    pub header_signature: Signature,
    /// Untrusted intermediate values that shorten the signer's arithmetic, and change no result. The
    /// first saves the most. Only a [`RoundBatch`] carries them.
    #[borsh(skip)]
    pub hints: Vec<[u8; 32]>,
}

/// Like Borsh's own decoder, but with one read for each entry.
fn read_commitments(reader: &mut impl io::Read) -> io::Result<Vec<(MemberIndex, WireCommitment)>> {
    let count = u32::deserialize_reader(reader)? as usize;
    let mut commitments = Vec::with_capacity(count.min(MAX_MEMBER_COUNT));
    for _ in 0..count {
        let mut bytes = [0; size_of::<(MemberIndex, WireCommitment)>()];
        reader.read_exact(&mut bytes)?;
        let (points, _) = bytes[1..].as_chunks();
        commitments.push((bytes[0], [points[0], points[1]]));
    }
    Ok(commitments)
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[expect(
    clippy::large_enum_variant,
    reason = "the large variant is the common one"
)]
pub enum SignerToCoordinator {
    /// Sent unasked once the signer is ready to sign on this link, and on request. With
    /// `replaces_pool`, the signer has dropped all earlier nonces of this link.
    Commitments {
        commitments: Vec<WireCommitment>,
        replaces_pool: bool,
    },
    /// Exactly one for each [`SignRequest`]. `replacement` is set when a nonce was consumed, which
    /// happens for a declined request too. In a burst, a share's replacement may instead follow in
    /// `Commitments`.
    Reply {
        round_counter: u64,
        outcome: RoundOutcome,
        replacement: Option<WireCommitment>,
    },
    Pong {
        token: u64,
    },
    /// At most one for each `QueryDecline`.
    DeclineStatus(Box<Signed<DeclineStatus>>),
    /// Equivalent to one `Reply` for each element. At most [`MAX_BATCH_REPLY_COUNT`].
    Replies(Vec<RoundReply>),
}

/// The fields of [`SignerToCoordinator::Reply`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RoundReply {
    pub round_counter: u64,
    pub outcome: RoundOutcome,
    pub replacement: Option<WireCommitment>,
}

impl From<RoundReply> for SignerToCoordinator {
    fn from(reply: RoundReply) -> Self {
        Self::Reply {
            round_counter: reply.round_counter,
            outcome: reply.outcome,
            replacement: reply.replacement,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RoundOutcome {
    Share(Signed<ShareEnvelope>),
    PolicyDecline(Box<Signed<PolicyDecline>>),
    Decline(DeclineReason),
}

/// Why a signer sent no share. None of these is evidence against anyone (S1).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum DeclineReason {
    NotReady,
    UnknownGroup,
    UnknownCommitment,
    MalformedPackage,
    InvalidHeader,
    Unauthorized,
    BannedCoordinator,
    ExcludedMember,
    RateLimited,
    HookUnavailable,
    AuditLogUnavailable,
    SelfCheckFailed,
    /// The key that signed a job's ID token is not cached, and its issuer does not answer.
    IssuerUnavailable,
}
