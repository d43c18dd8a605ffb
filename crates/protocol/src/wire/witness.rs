//! Between a gateway and the signers and coordinators, which witness its log. Since link version 4.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use super::{decode_message, encode_message};
use crate::{Canonical, EditionHeader, Name, PublicKey, Signed};

/// The first byte of these frames. A role's own messages start with a variant index.
const FRAME_TAG: u8 = u8::MAX - 1;

/// A witness keeps the checkpoints of this many gateway keys.
pub const MAX_CHECKPOINT_COUNT: usize = 8;
/// Leaves room for a hundred gateways and stolen keys.
pub const MAX_HEADER_BYTES: usize = 15 << 10;
const MAX_CHECKPOINT_BYTES: usize = MAX_HEADER_BYTES + 1024;

/// A leader's statement that the log is committed up to `index`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Checkpoint {
    pub deployment_id: Name,
    /// Increases each time that an operator accepts a loss.
    pub incarnation: u64,
    /// Random for each term, so that a history which reuses the term's number differs in it.
    pub term_id: u128,
    /// An encoded [`CheckpointIndex`].
    pub index: u64,
    /// Of the committed edition, or 0 before the first.
    pub serial: u64,
}

/// The index of a log entry, and a digest of the entries up to it. They share one field, since a witness of
/// release 0.4.0 stores no other: bit 63 announces 23 bits of the digest above 40 bits of the index.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CheckpointIndex {
    pub index: u64,
    digest: Option<u64>,
}

impl CheckpointIndex {
    const INDEX_BITS: u32 = 40;
    const DIGEST_MASK: u64 = (1 << 23) - 1;
    const DIGEST_FLAG: u64 = 1 << 63;

    /// An index that needs more bits gets no digest.
    pub fn new(index: u64, digest: Option<u32>) -> Self {
        let digest = (digest.filter(|_| index >> Self::INDEX_BITS == 0))
            .map(|digest| u64::from(digest) & Self::DIGEST_MASK);
        Self { index, digest }
    }

    pub fn encode(self) -> u64 {
        self.index
            | (self.digest).map_or(0, |digest| Self::DIGEST_FLAG | digest << Self::INDEX_BITS)
    }

    pub fn decode(field: u64) -> Self {
        match field & Self::DIGEST_FLAG {
            0 => Self::new(field, None),
            _ => Self::new(
                field & ((1 << Self::INDEX_BITS) - 1),
                Some((field >> Self::INDEX_BITS) as u32),
            ),
        }
    }

    /// Returns whether this index has a digest, and it is not `digest`.
    pub fn contradicts_digest(self, digest: u32) -> bool {
        self.digest.is_some() && self != Self::new(self.index, Some(digest))
    }
}

impl Canonical for Checkpoint {
    const DOMAIN_TAG: &'static str = "frostproof/v1/checkpoint";
}

/// A checkpoint with all that its verification needs. A witness verifies none of it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CheckpointRecord {
    pub gateway_key: PublicKey,
    pub checkpoint: Signed<Checkpoint>,
    /// Authenticates `gateway_key` to a gateway with an earlier edition.
    pub header: Option<Signed<EditionHeader>>,
}

impl CheckpointRecord {
    pub fn build_confirmation(&self) -> WitnessMessage {
        let Checkpoint { term_id, index, .. } = self.checkpoint.body;
        WitnessMessage::Stored { term_id, index }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum WitnessMessage {
    /// From the leader. Replaces the checkpoint of its key.
    Store(Box<CheckpointRecord>),
    /// To the leader, once that checkpoint is durable.
    Stored { term_id: u128, index: u64 },
    /// To each gateway, when its link starts, and after a checkpoint of another term than the last.
    Report(Vec<CheckpointRecord>),
}

impl WitnessMessage {
    pub fn encode_frame(&self) -> Bytes {
        encode_message(&(FRAME_TAG, self))
    }

    /// Returns `None` for a role's own frame, and for a malformed one, which the role then rejects.
    pub fn decode_frame(frame: &[u8]) -> Option<Self> {
        let fields = frame.strip_prefix(&[FRAME_TAG])?;
        let message = decode_message(fields).ok()?;
        let is_within_limits = match &message {
            Self::Report(records) => {
                records.len() <= MAX_CHECKPOINT_COUNT
                    && frame.len() <= (MAX_CHECKPOINT_COUNT + 1) * MAX_CHECKPOINT_BYTES
            }
            _ => frame.len() <= MAX_CHECKPOINT_BYTES,
        };
        is_within_limits.then_some(message)
    }
}

/// A witness's last checkpoint from each gateway key, oldest first.
///
/// A gateway sends one only if its history contains all that the witness has reported, so the
/// replaced checkpoint can expose no rollback that the new one does not.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CheckpointSet(Vec<CheckpointRecord>);

impl CheckpointSet {
    /// Returns whether all gateways need a new report: two histories that run at once differ in their
    /// terms, and each has to learn of the other.
    pub fn insert_record(&mut self, record: CheckpointRecord) -> bool {
        let previous_term_id = self.0.last().map(|last| last.checkpoint.body.term_id);
        let term_id = record.checkpoint.body.term_id;
        self.0.retain(|held| held.gateway_key != record.gateway_key);
        if self.0.len() == MAX_CHECKPOINT_COUNT {
            self.0.remove(0);
        }
        self.0.push(record);
        previous_term_id != Some(term_id)
    }

    pub fn build_report(&self) -> WitnessMessage {
        WitnessMessage::Report(self.0.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn index_keeps_its_value_with_and_without_a_digest() {
        for index in [0, 7, (1 << 40) - 1, 1 << 40, (1 << 63) - 1] {
            assert_eq!(CheckpointIndex::new(index, None).encode(), index);
            for digest in [0, 5, u32::MAX] {
                let decoded =
                    CheckpointIndex::decode(CheckpointIndex::new(index, Some(digest)).encode());
                assert_eq!(decoded.index, index);
                assert!(!decoded.contradicts_digest(digest));
                assert_eq!(decoded.contradicts_digest(digest ^ 1), index < 1 << 40);
            }
        }
    }
}
