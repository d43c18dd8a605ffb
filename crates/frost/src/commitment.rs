//! Nonce commitments and their wire form.
//!
//! A wire point is the commitment divided by the cofactor. The receiver multiplies it by 8, which
//! maps every curve point into the prime-order subgroup and so replaces the subgroup check of
//! RFC 9591's `DeserializeElement`.

use crate::curve::{Arithmetic, Point, PointError, get_backend};
use crate::{Error, Result};

/// The hiding and the binding commitment, each divided by the cofactor.
pub type WireCommitment = [[u8; 32]; 2];

/// A validated commitment: two non-identity points of the prime-order subgroup.
#[derive(Clone, Debug)]
pub struct Commitment {
    wire: WireCommitment,
    pub(crate) points: [Point; 2],
}

impl Commitment {
    /// Rejects non-canonical encodings and points that the cofactor maps to the identity.
    pub fn decode(wire: &WireCommitment) -> Result<Self> {
        Ok(Self::decode_batch(&[*wire])?.remove(0))
    }

    /// Decodes several commitments, and fails if any of them is invalid. With IFMA, a batch of
    /// twelve takes less than twice the time of one.
    pub fn decode_batch(wires: &[WireCommitment]) -> Result<Vec<Self>> {
        Ok(wires
            .iter()
            .zip(decode_points(wires)?)
            .map(|(wire, points)| Self {
                wire: *wire,
                points,
            })
            .collect())
    }

    /// Returns the bytes that this commitment was decoded from.
    pub fn get_wire(&self) -> WireCommitment {
        self.wire
    }
}

pub(crate) fn decode_points(wires: &[WireCommitment]) -> Result<Vec<[Point; 2]>> {
    let name_error = |error, field| match error {
        PointError::InvalidEncoding => Error::InvalidPoint { field },
        PointError::SmallOrder => Error::SmallOrderPoint { field },
    };
    let mut points = Vec::with_capacity(wires.len());
    for [hiding, binding] in get_backend()
        .decode_wire_points(wires.as_flattened())
        .as_chunks()
        .0
    {
        points.push([
            hiding.map_err(|error| name_error(error, "hiding commitment"))?,
            binding.map_err(|error| name_error(error, "binding commitment"))?,
        ]);
    }
    Ok(points)
}
