//! One signing round: RFC 9591, sections 5.2 and 5.3.

use std::hint::black_box;

use curve25519_dalek::{EdwardsPoint, Scalar};

use crate::commitment::decode_points;
use crate::curve::{Arithmetic, Key, Point, ShareEquation, get_backend};
use crate::hash::BindingFactorHasher;
use crate::scalar::{decode_identifier, decode_scalar};
use crate::{Error, KeyShare, Nonce, Result, SignatureVerifier, WireCommitment, hash, lagrange};

/// The maximum length of a commitment list.
pub const MAX_PARTICIPANT_COUNT: usize = 64;

/// The encoding of the identity, which has y = 1.
const ENCODED_IDENTITY: [u8; 32] = Scalar::ONE.to_bytes();

/// The public values that all participants derive from one message and one commitment list.
#[derive(Clone, Debug)]
pub struct Round {
    group_key: [u8; 32],
    identifiers: Vec<Scalar>,
    wire_commitments: Vec<WireCommitment>,
    commitments: Vec<[Point; 2]>,
    encoded_commitments: Vec<[[u8; 32]; 2]>,
    binding_factors: Vec<Scalar>,
    /// The index of one participant, and its binding factor times its binding commitment.
    binding_term: Option<(usize, Point)>,
    group_commitment: [u8; 32],
    challenge: Scalar,
    /// The self-check derives the binding factor from this digest. No share reads it.
    message_digest: [u8; 64],
    /// The self-check derives the challenge from this digest. No share reads it.
    challenge_digest: [u8; 64],
}

/// A share in the form in which it leaves the signer.
pub trait WrappedShare {
    /// Returns the identifier of the member that the share is attributed to, and the share.
    fn get_identifier_and_share(&self) -> ([u8; 32], [u8; 32]);
}

impl WrappedShare for ([u8; 32], [u8; 32]) {
    fn get_identifier_and_share(&self) -> Self {
        *self
    }
}

impl Round {
    /// Builds a round from wire commitments, sorted by the scalar value of the identifier.
    pub fn from_wire(
        group_key: &[u8; 32],
        message: &[u8],
        participants: &[([u8; 32], WireCommitment)],
    ) -> Result<Self> {
        Self::decode(group_key, message, participants, 0)
    }

    /// Like `from_wire`, and prepares a part of the self-check of `sign` for `key_share`.
    pub fn from_wire_for_signer(
        key_share: &KeyShare,
        message: &[u8],
        participants: &[([u8; 32], WireCommitment)],
    ) -> Result<Self> {
        let own_index = (participants.iter())
            .position(|entry| entry.0 == key_share.get_identifier())
            .ok_or(Error::MissingIdentifier)?;
        Self::decode(&key_share.group_key, message, participants, own_index)
    }

    fn decode(
        group_key: &[u8; 32],
        message: &[u8],
        participants: &[([u8; 32], WireCommitment)],
        own_index: usize,
    ) -> Result<Self> {
        let identifiers = decode_identifiers(participants)?;
        let wire_commitments: Vec<_> = participants.iter().map(|entry| entry.1).collect();
        let commitments = decode_points(&wire_commitments)?;
        let backend = get_backend();
        let encoded_commitments = backend
            .encode_points(commitments.as_flattened())
            .as_chunks()
            .0
            .to_vec();
        let message_digest = hash::hash_message(message);
        let hasher = BindingFactorHasher::new(
            group_key,
            &message_digest,
            &identifiers,
            &encoded_commitments,
        );
        let binding_factors: Vec<_> = (identifiers.iter())
            .map(|identifier| hasher.compute_factor(identifier))
            .collect();
        let sum = backend.compute_group_commitment(&commitments, &binding_factors, own_index);
        let group_commitment = backend.encode_point(&sum.point);
        if group_commitment == ENCODED_IDENTITY {
            return Err(Error::IdentityGroupCommitment);
        }
        let challenge_digest =
            hash::compute_challenge_digest(&group_commitment, group_key, message);
        Ok(Self {
            group_key: *group_key,
            identifiers,
            wire_commitments,
            commitments,
            encoded_commitments,
            binding_factors,
            binding_term: sum.own_binding_term.map(|point| (own_index, point)),
            group_commitment,
            challenge: Scalar::from_bytes_mod_order_wide(&challenge_digest),
            message_digest,
            challenge_digest,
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
        self.sign_and_wrap(nonce, key_share, |share| {
            Ok((key_share.get_identifier(), share))
        })
        .map(|(_, share)| share)
    }

    /// Like `sign`, but the self-check reads the result of `wrap`. If `wrap` signs the share, a
    /// fault before that signature fails the check, and a later one invalidates the signature.
    pub fn sign_and_wrap<T: WrappedShare>(
        &self,
        nonce: Nonce,
        key_share: &KeyShare,
        wrap: impl FnOnce([u8; 32]) -> Result<T>,
    ) -> Result<T> {
        if key_share.group_key != self.group_key {
            return Err(Error::GroupKeyMismatch);
        }
        let index = self.find_participant(&key_share.get_identifier())?;
        if self.wire_commitments[index] != nonce.get_commitment() {
            return Err(Error::CommitmentMismatch { index });
        }
        let coefficient = lagrange::compute_coefficient(&self.identifiers, index);
        let [hiding_nonce, binding_nonce] = &**nonce.scalars;
        let share = hiding_nonce
            + binding_nonce * self.binding_factors[index]
            + coefficient * self.challenge * **key_share.secret_share;
        drop(nonce);

        // The share is public from here on: its nonce is gone, and the caller has decided to sign.
        let wrapped = wrap(share.to_bytes())?;
        // `black_box` makes the check load its inputs again and reuse no result from above.
        let (identifier, share) = black_box(&wrapped).get_identifier_and_share();
        black_box(self).check_own_share(
            &identifier,
            &key_share.verifying_share,
            black_box(&coefficient),
            &share,
        )?;
        Ok(wrapped)
    }

    /// Checks each public scalar of the share against its own inputs, so that a corrupt one
    /// cannot satisfy both sides of the share equation (journal/self-check.md).
    fn check_own_share(
        &self,
        identifier: &[u8; 32],
        verifying_share: &Key,
        coefficient: &Scalar,
        share: &[u8; 32],
    ) -> Result<()> {
        let require = |holds: bool, subject| {
            holds
                .then_some(())
                .ok_or(Error::SelfCheckFailed { subject })
        };
        let index = self.find_participant(identifier)?;
        let is_valid = lagrange::verify_coefficient(&self.identifiers, index, coefficient);
        require(is_valid, "Lagrange coefficient")?;

        // The binding factor hashes all identifiers, so this also checks the coefficient's inputs.
        let hasher = BindingFactorHasher::new(
            &self.group_key,
            &self.message_digest,
            &self.identifiers,
            &self.encoded_commitments,
        );
        let binding_factor = hasher.compute_factor(&self.identifiers[index]);
        require(
            binding_factor == self.binding_factors[index],
            "binding factor",
        )?;

        let challenge = Scalar::from_bytes_mod_order_wide(&self.challenge_digest);
        let is_valid = decode_scalar(share, "share").is_ok_and(|share| {
            self.verify_share_equation(index, verifying_share, &(challenge * coefficient), &share)
        });
        require(is_valid, "signature share")
    }

    fn find_participant(&self, identifier: &[u8; 32]) -> Result<usize> {
        (self.identifiers.iter())
            .position(|entry| entry.as_bytes() == identifier)
            .ok_or(Error::MissingIdentifier)
    }

    /// Sums `shares`, one per participant, and verifies the signature under the group key.
    pub fn aggregate(&self, shares: &[[u8; 32]]) -> Result<[u8; 64]> {
        if shares.len() != self.identifiers.len() {
            return Err(Error::ShareCountMismatch {
                expected: self.identifiers.len(),
                actual: shares.len(),
            });
        }
        let response = sum_shares(shares)?;
        let verifier = SignatureVerifier::new(&self.group_key)
            .map_err(|_| Error::InvalidPoint { field: "group_key" })?;
        if !verifier.verify_equation(&self.group_commitment, &response, &self.challenge) {
            return Err(Error::InvalidSignature);
        }
        let mut signature = [0; 64];
        signature[..32].copy_from_slice(&self.group_commitment);
        signature[32..].copy_from_slice(response.as_bytes());
        Ok(signature)
    }

    /// Returns whether shares have the sum that valid ones have. Each entry is a participant's index
    /// in the commitment list, its verifying share, and its signature share.
    ///
    /// This adds up their share equations, and costs about as much as one of them. As in `aggregate`,
    /// invalid shares that cancel are not detected.
    pub fn verify_share_sum(&self, entries: &[(usize, [u8; 32], [u8; 32])]) -> bool {
        let backend = get_backend();
        let (keys, shares): (Vec<_>, Vec<_>) =
            entries.iter().map(|entry| (entry.1, entry.2)).unzip();
        // A group commitment adds the first point of each pair to a multiple of the second.
        let (mut pairs, mut factors) = (Vec::new(), Vec::new());
        for (&(index, ..), key) in entries.iter().zip(backend.decode_wire_points(&keys)) {
            let (Some(commitment), Ok(key_times_8)) = (self.commitments.get(index), key) else {
                return false;
            };
            let weight = self.challenge * lagrange::compute_coefficient(&self.identifiers, index);
            pairs.extend([*commitment, [key_times_8; 2]]);
            factors.extend([
                self.binding_factors[index],
                weight.div_by_2().div_by_2().div_by_2() - Scalar::ONE,
            ]);
        }
        entries.is_empty()
            || sum_shares(&shares).is_ok_and(|sum| {
                let expected = backend.compute_group_commitment(&pairs, &factors, 0).point;
                backend.encode_point(&expected) == EdwardsPoint::mul_base(&sum).compress().0
            })
    }

    fn verify_share_equation(
        &self,
        index: usize,
        verifying_share: &Key,
        weighted_challenge: &Scalar,
        share: &Scalar,
    ) -> bool {
        let binding_term = self.binding_term.as_ref().filter(|entry| entry.0 == index);
        get_backend().verify_share(&ShareEquation {
            share,
            commitment: &self.commitments[index],
            binding_factor: &self.binding_factors[index],
            binding_term: binding_term.map(|entry| &entry.1),
            weighted_challenge,
            verifying_share,
        })
    }
}

fn sum_shares(shares: &[[u8; 32]]) -> Result<Scalar> {
    (shares.iter().map(|share| decode_scalar(share, "share"))).sum()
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

#[cfg(test)]
mod fault_tests;

#[cfg(test)]
mod tests {
    use curve25519_dalek::EdwardsPoint;

    use super::*;
    use crate::NonceGenerator;

    #[test]
    fn corrupt_secret_fails_self_check() {
        let secret = Scalar::from(5u8);
        let public_key = EdwardsPoint::mul_base(&secret).compress().0;
        let identifier = Scalar::ONE.to_bytes();
        for errors in [[0u8, 0, 0], [1, 0, 0], [0, 1, 0], [0, 0, 1]] {
            let mut key_share =
                KeyShare::new(&identifier, secret.as_bytes(), &public_key, &public_key).unwrap();
            let mut nonce = NonceGenerator::new(&[1; 32])
                .generate(1, &mut rand::rng())
                .remove(0);
            let round = Round::from_wire_for_signer(
                &key_share,
                b"",
                &[(identifier, nonce.get_commitment())],
            )
            .unwrap();
            nonce.scalars[0] += Scalar::from(errors[0]);
            nonce.scalars[1] += Scalar::from(errors[1]);
            **key_share.secret_share += Scalar::from(errors[2]);
            let expected = (errors != [0; 3]).then_some(Error::SelfCheckFailed {
                subject: "signature share",
            });
            assert_eq!(round.sign(nonce, &key_share).err(), expected);
        }
    }

    #[test]
    fn coefficient_of_another_signing_set_fails_self_check() {
        let [identifiers, other_identifiers] =
            [[1u8, 2, 3], [1, 2, 4]].map(|set| set.map(Scalar::from));
        let coefficient = lagrange::compute_coefficient(&identifiers, 1);
        assert!(lagrange::verify_coefficient(&identifiers, 1, &coefficient));
        assert!(!lagrange::verify_coefficient(
            &other_identifiers,
            1,
            &coefficient
        ));
    }
}
