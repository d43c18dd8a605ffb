//! The key layout. All tables share one ordered key space, so any crash leaves a prefix of the log.

use std::ops::Range;

use borsh::BorshSerialize;
use bytes::Bytes;
use frostproof_protocol::{Hash, wire::encode_message};
use smallvec::SmallVec;

/// The keys of a request fit inline.
pub(crate) type Key = SmallVec<[u8; 24]>;

pub(crate) const MAX_KEY_BYTES: usize = 128;

/// The first byte of each key.
#[derive(Clone, Copy)]
#[repr(u8)]
pub(crate) enum Table {
    /// Log index to checkpoint. Holds exactly one entry.
    Checkpoint = 1,
    /// Request id to sequence.
    RequestId = 2,
    /// Sequence to `RequestHeader`.
    Header = 3,
    /// Sequence to `Statement`.
    Statement = 4,
    /// Sequence to `Outcome`.
    Outcome = 5,
    /// Index by sequence.
    Pending = 6,
    /// Index by sequence.
    Refused = 7,
    /// Index by label hash and sequence.
    ByGroup = 8,
    /// Index by label hash and sequence.
    ByRelease = 9,
    /// `CaseKey` to `CaseRecord`.
    Case = 10,
    /// `MemberKey` to ordinal and `ExclusionRecord`.
    Exclusion = 11,
    /// Coordinator key to ordinal and `BanRecord`.
    Ban = 12,
    /// Evidence id to `Evidence`.
    Evidence = 13,
    /// Token hash to `Option<TokenRecord>`, which is `None` once revoked.
    Token = 14,
    /// Number of a value segment to its `SegmentUsage`. Local to a replica, so scans omit it.
    /// The tables after it need command version 2.
    ValueSegment = 15,
    /// Hash of a group id to that id and its descriptor hash.
    GroupBinding = 16,
    /// Index by label hash and sequence.
    ByToken = 17,
    /// Hash of a group id to that id, and the statement hash and authorization of its newest
    /// request of command version 1 that is no longer indexed. Needs command version 3.
    AuthorizationBinding = 18,
    /// `CaseKey` of an open case to `CaseAnswers`. Needs command version 3.
    CaseAnswers = 21,
    /// Index by sequence of the outcomes that one clock alone has dated, beyond
    /// `UnconfirmedEndSequence`. Needs command version 3.
    UnconfirmedFinishTime = 22,
    /// One sequence: below it, one clock alone may have dated an outcome. `u64::MAX` while that
    /// lasts. Needs command version 3.
    UnconfirmedEndSequence = 23,
    /// Operator key to `PublicSharesRecord`.
    PublicShares = 24,
    /// Operator key to `Signed<Enrollment>`.
    Enrollment = 25,
    /// One value, in milliseconds. This and the later tables need command version 4.
    RunningTime = 26,
    /// Running time to `Mark`.
    Mark = 27,
    /// Token hash to that hash and the running time at which the token expires.
    TokenExpiry = 28,
    /// One `RetentionPolicy`.
    RetentionPolicy = 29,
    /// Sequence to `Tombstone`.
    Tombstone = 30,
    /// One value: the number of entries in `Tombstone`.
    TombstoneCount = 31,
    /// One `EditionHead`.
    EditionHead = 32,
    /// `RecordKey` of the committed edition to the `PublicationId` that wrote its value.
    EditionIndex = 33,
    /// `RecordKey` and `PublicationId` to the record's value, committed or staged.
    EditionValue = 34,
    /// `PublicationId` and `RecordKey` to `StagedChange`, until the next commit of an edition.
    StagedChange = 35,
    /// Hash of a token id to `RevokedToken`.
    RevokedToken = 36,
    /// One value: the terms of the log, which replication encodes. Needs command version 4.
    History = 40,
    /// One `SegmentState`. From then on, new requests have entries only in `Header`, `Statement` and
    /// `Outcome`, and those only until their segment is recorded.
    SegmentState = 41,
    /// Segment number to `ClosedSegment`.
    ClosedSegment = 42,
    /// Segment number to `SegmentRecord`.
    SegmentRecord = 43,
    /// A bucket of sequences to the segments that hold them.
    SegmentsBySequence = 44,
    /// Segment number to the sequences whose three values it deletes. Only in a write buffer.
    ReleasedSequences = 45,
    /// Number to `FeedEvent`.
    Event = 50,
    /// One value: the number of the next event.
    EventCount = 51,
    /// One value: the leader's Unix time at the last tick. It only dates events.
    LeaderTime = 52,
    /// Hash of a group id to that id and the members that the feed has reported as unavailable.
    UnavailableMask = 53,
    /// A CI job's key to `StoredJob`.
    Job = 60,
}

/// Whether `key` is written at most once before it is deleted, and never afterwards.
pub(crate) fn is_single_use(key: &[u8]) -> bool {
    [Table::Checkpoint, Table::Pending]
        .iter()
        .any(|table| key.first() == Some(&(*table as u8)))
}

impl Table {
    pub(crate) fn get_prefix(self) -> Key {
        Key::from_slice(&[self as u8])
    }

    pub(crate) fn build_key(self, suffix: &impl BorshSerialize) -> Key {
        let mut key = self.get_prefix();
        suffix
            .serialize(&mut key)
            .expect("writing to a vector does not fail");
        key
    }

    pub(crate) fn build_sequence_key(self, sequence: u64) -> Key {
        self.build_key(&sequence.to_be_bytes())
    }

    pub(crate) fn build_sequence_range(self, sequences: &Range<u64>) -> Range<Key> {
        self.build_sequence_key(sequences.start)..self.build_sequence_key(sequences.end)
    }

    /// A truncated hash keeps index keys short. Readers compare the label itself.
    pub(crate) fn build_label_prefix(self, label: &str) -> Key {
        let mut prefix = self.get_prefix();
        prefix.extend_from_slice(&Hash::digest(label.as_bytes()).0[..12]);
        prefix
    }
}

pub(crate) fn append_sequence(prefix: &[u8], sequence: u64) -> Key {
    let mut key = Key::from_slice(prefix);
    key.extend_from_slice(&sequence.to_be_bytes());
    key
}

pub(crate) fn parse_sequence(key: &[u8]) -> u64 {
    u64::from_be_bytes(*key.last_chunk().expect("a sequence key ends in 8 bytes"))
}

/// Returns a range that holds every key with this prefix.
pub(crate) fn get_prefix_range(prefix: Key) -> Range<Key> {
    let mut end = prefix.clone();
    end.resize(MAX_KEY_BYTES, u8::MAX);
    prefix..end
}

/// Returns the range of all tables.
pub(crate) fn get_state_range() -> Range<Key> {
    Table::Checkpoint.get_prefix()..Key::from_slice(&[u8::MAX])
}

pub(crate) fn encode_value(value: &impl BorshSerialize) -> Bytes {
    encode_message(value)
}
