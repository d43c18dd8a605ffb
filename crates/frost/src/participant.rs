//! One entry of a round's commitment list.

use curve25519_dalek::Scalar;

use crate::scalar::validate_identifier;
use crate::{Error, MAX_PARTICIPANT_COUNT, Result, WireCommitment};

#[derive(Clone, Debug)]
pub(crate) struct Participant {
    /// A canonical scalar that is not zero.
    pub identifier: [u8; 32],
    pub wire_commitment: WireCommitment,
    /// The hiding and the binding commitment, as RFC 9591 encodes them.
    pub encoded_commitment: [[u8; 32]; 2],
    pub binding_factor: Scalar,
}

/// Validates the identifiers, and returns participants whose derived fields are zero.
pub(crate) fn create_participants(
    entries: &[([u8; 32], WireCommitment)],
) -> Result<Vec<Participant>> {
    let count = entries.len();
    if !(1..=MAX_PARTICIPANT_COUNT).contains(&count) {
        return Err(Error::InvalidParticipantCount { count });
    }
    entries
        .iter()
        .try_for_each(|entry| validate_identifier(&entry.0))?;
    for (previous_index, pair) in entries.windows(2).enumerate() {
        // Scalars are little-endian.
        if pair[0].0.iter().rev().ge(pair[1].0.iter().rev()) {
            return Err(Error::UnsortedIdentifiers {
                index: previous_index + 1,
            });
        }
    }
    Ok(Vec::from_iter(entries.iter().map(
        |&(identifier, wire_commitment)| Participant {
            identifier,
            wire_commitment,
            encoded_commitment: [[0; 32]; 2],
            binding_factor: Scalar::ZERO,
        },
    )))
}
