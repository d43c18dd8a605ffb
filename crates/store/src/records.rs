//! The stored records. A change to any of them needs a new format version and a migration.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};
use frostproof_protocol::{
    Accusation, Case, Hash, MemberIndex, MemberMask, Name, Priority, PublicKey, RequestId,
    RequesterSignature, Signature, Signed, Statement, wire::AttemptSummary,
};
pub use frostproof_protocol::{RefusalCode, derive_request_id};

use crate::RequestOrigin;

/// The immutable fields of a request, without its statement.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RequestHeader {
    pub id: RequestId,
    pub group: Name,
    pub idempotency_key: Option<String>,
    pub release: Option<String>,
    pub priority: Priority,
    pub statement_hash: Hash,
    pub authorization: RequesterSignature,
    pub accepted_at_unix_ms: u64,
    pub deadline_unix_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Request {
    pub header: RequestHeader,
    pub statement: Statement,
}

/// A value of the header table: the header, and then the origin if the request has one.
pub(crate) struct StoredHeader {
    pub(crate) header: RequestHeader,
    pub(crate) origin: Option<RequestOrigin>,
}

impl BorshDeserialize for StoredHeader {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        Ok(Self {
            header: RequestHeader::deserialize_reader(reader)?,
            origin: read_extension(reader)?,
        })
    }
}

/// Reads the fields that command version 2 appends to a value, if they are present.
pub(crate) fn read_extension<T: BorshDeserialize>(reader: &mut impl Read) -> io::Result<Option<T>> {
    let mut rest = Vec::new();
    reader.read_to_end(&mut rest)?;
    (!rest.is_empty())
        .then(|| borsh::from_slice(&rest))
        .transpose()
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Outcome {
    pub finished_at_unix_ms: u64,
    pub result: RequestResult,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RequestResult {
    Signed {
        signature: Signature,
        coordinator: Name,
        /// As the coordinator that produced the signature reported it.
        attempt_count: u32,
        attempts: Vec<AttemptSummary>,
    },
    Refused {
        code: RefusalCode,
        detail: String,
    },
}

/// A stored request. `outcome` is `None` while it is pending.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RequestStatus {
    /// The position in the order of acceptance.
    pub sequence: u64,
    pub header: RequestHeader,
    pub origin: Option<RequestOrigin>,
    pub outcome: Option<Outcome>,
}

/// One member of one group.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct MemberKey {
    pub descriptor_hash: Hash,
    pub member: MemberIndex,
}

/// Includes the coordinator, so that a decoy made with one coordinator displaces no other proof.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct CaseKey {
    pub accused: MemberKey,
    /// Releases after 0.2.0 store the hash of the key, so that a ban for another round keeps the case.
    pub coordinator_key: PublicKey,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CaseRecord {
    pub key: CaseKey,
    pub case_id: Hash,
    pub case: Case,
}

/// What members have answered to an open case, in any term.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CaseAnswers {
    /// At most one of each accuser.
    pub accusations: Vec<Signed<Accusation>>,
    /// Bit i is set if member index i has answered, and held no other header of the round.
    pub answered_mask: MemberMask,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ExclusionRecord {
    pub key: MemberKey,
    pub group: Name,
    pub member: Name,
    pub evidence_id: Hash,
    pub excluded_at_unix_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BanRecord {
    pub coordinator_key: PublicKey,
    pub coordinator: Name,
    pub evidence_id: Hash,
    pub banned_at_unix_ms: u64,
}

/// Totals over the whole history.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Totals {
    /// Also the sequence of the next request.
    pub accepted_count: u64,
    pub signed_count: u64,
    pub refused_count: u64,
    /// Requests with a lower sequence were deleted by retention.
    pub pruned_count: u64,
    /// Exclusions and bans together.
    pub evidence_count: u64,
    /// The stored size of all bundles and open cases.
    pub evidence_bytes: u64,
}
