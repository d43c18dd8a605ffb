//! One signing round: RFC 9591, sections 5.2 and 5.3.

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::traits::{IsIdentity, VartimeMultiscalarMul};
use curve25519_dalek::{EdwardsPoint, Scalar};

use crate::commitment::decode_point;
use crate::key_share::{decode_identifier, decode_scalar};
use crate::{Commitment, Error, KeyShare, Nonce, Result, WireCommitment, hash, lagrange};

/// The maximum length of a commitment list.
pub const MAX_PARTICIPANT_COUNT: usize = 64;

/// The public values that all participants derive from one message and one commitment list.
#[derive(Clone, Debug)]
pub struct Round {
    group_key: [u8; 32],
    identifiers: Vec<Scalar>,
    commitments: Vec<Commitment>,
    encoded_commitments: Vec<[[u8; 32]; 2]>,
    binding_factors: Vec<Scalar>,
    group_commitment: EdwardsPoint,
    encoded_group_commitment: [u8; 32],
    challenge: Scalar,
}

impl Round {
    /// Builds a round from validated commitments, sorted by the scalar value of the identifier.
    pub fn from_commitments(
        group_key: &[u8; 32],
        message: &[u8],
        participants: &[([u8; 32], &Commitment)],
    ) -> Result<Self> {
        let identifiers = decode_identifiers(participants)?;
        let commitments = participants.iter().map(|entry| entry.1.clone()).collect();
        Self::build(group_key, message, identifiers, commitments)
    }

    /// Builds a round from wire commitments, sorted by the scalar value of the identifier.
    pub fn from_wire(
        group_key: &[u8; 32],
        message: &[u8],
        participants: &[([u8; 32], WireCommitment)],
    ) -> Result<Self> {
        let identifiers = decode_identifiers(participants)?;
        let wires: Vec<_> = participants.iter().map(|entry| entry.1).collect();
        Self::build(
            group_key,
            message,
            identifiers,
            Commitment::decode_batch(&wires)?,
        )
    }

    fn build(
        group_key: &[u8; 32],
        message: &[u8],
        identifiers: Vec<Scalar>,
        commitments: Vec<Commitment>,
    ) -> Result<Self> {
        let points: Vec<_> = commitments.iter().flat_map(|entry| entry.points).collect();
        let encoded_commitments: Vec<_> = EdwardsPoint::compress_batch_alloc(&points)
            .chunks_exact(2)
            .map(|pair| [pair[0].0, pair[1].0])
            .collect();
        let binding_factors =
            hash::compute_binding_factors(group_key, message, &identifiers, &encoded_commitments);
        let binding_points = commitments.iter().map(|entry| entry.points[1]);
        let hiding_sum: EdwardsPoint = commitments.iter().map(|entry| entry.points[0]).sum();
        let group_commitment =
            hiding_sum + EdwardsPoint::vartime_multiscalar_mul(&binding_factors, binding_points);
        if group_commitment.is_identity() {
            return Err(Error::IdentityGroupCommitment);
        }
        let encoded_group_commitment = group_commitment.compress().0;
        Ok(Self {
            group_key: *group_key,
            identifiers,
            commitments,
            encoded_commitments,
            binding_factors,
            group_commitment,
            encoded_group_commitment,
            challenge: hash::compute_challenge(&encoded_group_commitment, group_key, message),
        })
    }

    /// Returns each participant's (hiding, binding) commitment in the encoding of RFC 9591.
    pub fn get_encoded_commitments(&self) -> &[[[u8; 32]; 2]] {
        &self.encoded_commitments
    }

    /// Returns the challenge scalar.
    pub fn get_challenge(&self) -> [u8; 32] {
        self.challenge.to_bytes()
    }

    /// Computes a signature share, and returns it only if it passes the self-check.
    ///
    /// N2: `nonce` is consumed even if the call fails.
    pub fn sign(&self, nonce: Nonce, key_share: &KeyShare) -> Result<[u8; 32]> {
        if key_share.group_key != self.group_key {
            return Err(Error::GroupKeyMismatch);
        }
        let index = (self.identifiers.iter())
            .position(|identifier| identifier.as_bytes() == key_share.identifier.as_bytes())
            .ok_or(Error::MissingIdentifier)?;
        if self.commitments[index].get_wire() != nonce.get_commitment() {
            return Err(Error::CommitmentMismatch { index });
        }
        let coefficient = lagrange::compute_coefficient(&self.identifiers, index);
        let [hiding_nonce, binding_nonce] = &**nonce.scalars;
        let share = hiding_nonce
            + binding_nonce * self.binding_factors[index]
            + coefficient * self.challenge * **key_share.secret_share;
        drop(nonce);

        if !lagrange::verify_coefficient(&self.identifiers, index, &coefficient) {
            return Err(Error::SelfCheckFailed {
                subject: "Lagrange coefficient",
            });
        }
        if !self.verify_share_equation(index, &key_share.verifying_share, &coefficient, &share) {
            return Err(Error::SelfCheckFailed {
                subject: "signature share",
            });
        }
        Ok(share.to_bytes())
    }

    /// Sums `shares`, one per participant, and verifies the signature under the group key.
    pub fn aggregate(&self, shares: &[[u8; 32]]) -> Result<[u8; 64]> {
        if shares.len() != self.identifiers.len() {
            return Err(Error::ShareCountMismatch {
                expected: self.identifiers.len(),
                actual: shares.len(),
            });
        }
        let response: Scalar = shares
            .iter()
            .map(|share| decode_scalar(share, "share"))
            .sum::<Result<_>>()?;
        let group_key = decode_point(&self.group_key, "group_key")?;
        let commitment = EdwardsPoint::vartime_double_scalar_mul_basepoint(
            &self.challenge,
            &-group_key,
            &response,
        );
        if group_key.is_small_order() || commitment != self.group_commitment {
            return Err(Error::InvalidSignature);
        }
        let mut signature = [0; 64];
        signature[..32].copy_from_slice(&self.encoded_group_commitment);
        signature[32..].copy_from_slice(response.as_bytes());
        Ok(signature)
    }

    /// Returns whether `share` is valid for the participant at `index` of the commitment list.
    pub fn verify_share(&self, index: usize, verifying_share: &[u8; 32], share: &[u8; 32]) -> bool {
        index < self.identifiers.len()
            && decode_scalar(share, "share").is_ok_and(|share| {
                let coefficient = lagrange::compute_coefficient(&self.identifiers, index);
                self.verify_share_equation(index, verifying_share, &coefficient, &share)
            })
    }

    fn verify_share_equation(
        &self,
        index: usize,
        verifying_share: &[u8; 32],
        coefficient: &Scalar,
        share: &Scalar,
    ) -> bool {
        let [hiding, binding] = self.commitments[index].points;
        decode_point(verifying_share, "verifying_share").is_ok_and(|verifying_share| {
            hiding
                == EdwardsPoint::vartime_multiscalar_mul(
                    [
                        *share,
                        self.binding_factors[index],
                        self.challenge * coefficient,
                    ],
                    [ED25519_BASEPOINT_POINT, -binding, -verifying_share],
                )
        })
    }
}

fn decode_identifiers<T>(participants: &[([u8; 32], T)]) -> Result<Vec<Scalar>> {
    let count = participants.len();
    if !(1..=MAX_PARTICIPANT_COUNT).contains(&count) {
        return Err(Error::InvalidParticipantCount { count });
    }
    let identifiers = participants
        .iter()
        .map(|entry| decode_identifier(&entry.0))
        .collect::<Result<_>>()?;
    for (previous_index, pair) in participants.windows(2).enumerate() {
        // Scalars are little-endian.
        if pair[0].0.iter().rev().ge(pair[1].0.iter().rev()) {
            return Err(Error::UnsortedIdentifiers {
                index: previous_index + 1,
            });
        }
    }
    Ok(identifiers)
}
