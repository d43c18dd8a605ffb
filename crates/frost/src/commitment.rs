//! Nonce commitments and their wire form.
//!
//! A wire point is the commitment divided by the cofactor. The receiver multiplies it by 8, which
//! maps every curve point into the prime-order subgroup and so replaces the subgroup check of
//! RFC 9591's `DeserializeElement`.

use curve25519_dalek::EdwardsPoint;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::IsIdentity;

use crate::{Error, Result};

/// The hiding and the binding commitment, each divided by the cofactor.
pub type WireCommitment = [[u8; 32]; 2];

/// A validated commitment: two non-identity points of the prime-order subgroup.
#[derive(Clone, Debug)]
pub struct Commitment {
    wire: WireCommitment,
    pub(crate) points: [EdwardsPoint; 2],
}

impl Commitment {
    /// Rejects non-canonical encodings and points that the cofactor maps to the identity.
    pub fn decode(wire: &WireCommitment) -> Result<Self> {
        let clear_cofactor = |bytes, field| {
            let point = decode_point(bytes, field)?.mul_by_cofactor();
            if point.is_identity() {
                return Err(Error::SmallOrderPoint { field });
            }
            Ok(point)
        };
        let points = [
            clear_cofactor(&wire[0], "hiding commitment")?,
            clear_cofactor(&wire[1], "binding commitment")?,
        ];
        Ok(Self {
            wire: *wire,
            points,
        })
    }

    /// Decodes several commitments, and fails if any of them is invalid.
    pub fn decode_batch(wires: &[WireCommitment]) -> Result<Vec<Self>> {
        wires.iter().map(Self::decode).collect()
    }

    /// Returns the bytes that this commitment was decoded from.
    pub fn get_wire(&self) -> WireCommitment {
        self.wire
    }
}

pub(crate) fn decode_point(bytes: &[u8; 32], field: &'static str) -> Result<EdwardsPoint> {
    CompressedEdwardsY(*bytes)
        .decompress_rfc8032()
        .ok_or(Error::InvalidPoint { field })
}
