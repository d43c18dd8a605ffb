//! A member's signed list of the statements that it has signed for a group, in pages.
//! Any gateway may ask for one. Since link version 4.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{decode_message, encode_message};
use crate::{Canonical, Hash, Name, RequesterSignature, Signed};

/// The first byte of these frames. A role's own messages start with a variant index.
const FRAME_TAG: u8 = u8::MAX - 2;

/// A page ends with the entry that reaches this size in the canonical encoding.
pub const HISTORY_PAGE_BYTES: usize = 2 << 20;
/// How long a gateway waits for a member's page.
pub const HISTORY_ANSWER_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HistoryQuery {
    pub group: Name,
    /// An operator key can serve several deployments, whose groups can have equal ids.
    pub descriptor_hash: Hash,
    /// The checker's choice, so that nobody can collect a list ahead.
    pub nonce: Hash,
    /// 0, or the `next_cursor` of the previous page.
    pub cursor: u64,
}

/// Signed by the member's operator key.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HistoryPage {
    pub query: HistoryQuery,
    /// The time of the first record that was read for this page, of any group.
    pub start_unix_ms: u64,
    pub entries: Vec<HistoryEntry>,
    /// `None` if the page has reached the end of the audit log.
    pub next_cursor: Option<u64>,
}

impl Canonical for HistoryPage {
    const DOMAIN_TAG: &'static str = "frostproof/v1/history-page";
}

/// Only `authorization` can be verified. The last three fields are the member's word.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HistoryEntry {
    pub statement_hash: Hash,
    pub authorization: RequesterSignature,
    pub unix_ms: u64,
    pub requester: Name,
    /// The first subject's name and digest, as far as the audit record has them.
    pub subject: String,
}

/// How a member's cause ends if its queue is full. Release 0.4.0 gives these three causes too, so a
/// caller recognizes them by their text.
pub const BUSY_MEMBER_SUFFIX: &str = "other queries are waiting";
pub const MISSING_LINK_CAUSE: &str = "it is not connected to this gateway";
pub const CLOSED_LINK_CAUSE: &str = "its link to this gateway has closed";

/// The error is the cause, in words.
pub type HistoryAnswer = Result<Signed<HistoryPage>, String>;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum HistoryMessage {
    Query {
        id: u64,
        query: HistoryQuery,
    },
    /// An encoded [`HistoryAnswer`], so that the thread that reads the link does not decode it.
    Answer {
        id: u64,
        answer: Bytes,
    },
}

impl HistoryMessage {
    pub fn encode_frame(&self) -> Bytes {
        encode_message(&(FRAME_TAG, self))
    }

    /// Returns `None` for a role's own frame, and for a malformed one, which the role then rejects.
    pub fn decode_frame(frame: &[u8]) -> Option<Self> {
        decode_message(frame.strip_prefix(&[FRAME_TAG])?).ok()
    }
}
