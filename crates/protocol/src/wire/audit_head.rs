//! A signer leaves the end of its audit log with each gateway, so that it notices a rollback of its
//! whole disk. Since link version 5.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{decode_message, encode_message};
use crate::{Canonical, Hash, Name, Signed};

/// The first byte of these frames. A role's own messages start with a variant index.
const FRAME_TAG: u8 = u8::MAX - 3;

pub const MAX_LOST_HEAD_COUNT: usize = 16;

/// A signer's statement that its audit log is durable up to one line. The operator key signs it, so no
/// gateway can invent a loss.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AuditHead {
    /// An operator key can serve several deployments, each with its own log.
    pub deployment_id: Name,
    pub segment_index: u64,
    /// Of that segment.
    pub line_count: u64,
    pub hash: Hash,
    pub unix_ms: u64,
    /// How many rollbacks the log had recorded. A head from before the last one shows no further loss.
    pub rollback_count: u64,
    /// What the log had recorded as lost, which a further rollback must not hide.
    pub lost_heads: Vec<LostHead>,
}

/// The fields of an earlier [`AuditHead`].
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct LostHead {
    pub segment_index: u64,
    pub hash: Hash,
    pub unix_ms: u64,
}

impl Canonical for AuditHead {
    const DOMAIN_TAG: &'static str = "frostproof/v1/reported-audit-head";
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum AuditHeadMessage {
    /// To the signer, once, when its link starts.
    Stored(Option<Signed<AuditHead>>),
    /// To the gateway, once the signer has compared the stored head with its log.
    Replace(Signed<AuditHead>),
}

impl AuditHeadMessage {
    pub fn encode_frame(&self) -> Bytes {
        encode_message(&(FRAME_TAG, self))
    }

    /// Returns `None` for a role's own frame, and for a malformed one, which the role then rejects.
    pub fn decode_frame(frame: &[u8]) -> Option<Self> {
        match decode_message(frame.strip_prefix(&[FRAME_TAG])?).ok()? {
            Self::Replace(head) if head.body.lost_heads.len() > MAX_LOST_HEAD_COUNT => None,
            message => Some(message),
        }
    }
}
