//! The check that keeps a fault from convicting an honest member (P3, journal/decisions/self-check.md).
//!
//! It checks each public scalar of a share against its own inputs, so that a corrupt one cannot
//! satisfy both sides of the share equation.

use curve25519_dalek::Scalar;

use super::share_equation::{ShareEquation, verify_weighted_sum};
use super::{Round, process_successes};
use crate::curve::{Arithmetic, HintedPoint, Key, SchnorrEquation, with_backend};
use crate::scalar::{derive_weights, vartime_decode_scalar};
use crate::{Error, Result, hash, lagrange};

/// One input of `check_shares`.
pub(super) struct CheckedShare<'a> {
    pub round: &'a Round,
    pub verifying_share: &'a Key,
    /// The Lagrange coefficient that the share used.
    pub coefficient: Scalar,
    /// This and `share` are read from the wrapped share.
    pub identifier: [u8; 32],
    pub share: [u8; 32],
}

/// A share with the index of its identifier in the commitment list.
type IndexedShare<'a> = (&'a CheckedShare<'a>, usize);

fn require(holds: bool, subject: &'static str) -> Result<()> {
    holds
        .then_some(())
        .ok_or(Error::SelfCheckFailed { subject })
}

pub(super) fn check_shares(shares: &[CheckedShare]) -> Vec<Result<()>> {
    let shares = shares.iter().map(|share| {
        let index = share.round.find_participant(&share.identifier)?;
        let is_valid =
            lagrange::verify_coefficient(&share.round.participants, index, &share.coefficient);
        require(is_valid, "Lagrange coefficient").map(|()| (share, index))
    });
    process_successes(shares, |shares| {
        with_backend!(|backend| {
            process_successes(check_binding_factors(backend, shares), |shares| {
                check_equations(backend, &shares)
            })
        })
    })
}

/// A binding factor hashes all identifiers and encoded commitments, so this also checks the inputs of
/// the coefficient and the points of the equation.
fn check_binding_factors(
    backend: impl Arithmetic,
    shares: Vec<IndexedShare>,
) -> Vec<Result<IndexedShare>> {
    let inputs: Vec<_> = (shares.iter())
        .map(|(share, index)| share.round.get_binding_input(*index..index + 1))
        .collect();
    (hash::compute_binding_factors(backend, &inputs)
        .iter()
        .zip(shares))
    .map(|(factor, (share, index))| {
        let is_valid =
            factor.as_bytes() == share.round.participants[index].binding_factor.as_bytes();
        require(is_valid, "binding factor").map(|()| (share, index))
    })
    .collect()
}

/// A share whose round has the member's commitment share is verified like a signature. The others are
/// verified in one weighted sum, and one by one if that fails.
fn check_equations(backend: impl Arithmetic, shares: &[IndexedShare]) -> Vec<Result<()>> {
    let mut verdicts = vec![false; shares.len()];
    let (mut schnorr_equations, mut expected_commitments) = (Vec::new(), Vec::new());
    let (mut share_equations, mut summed_indices) = (Vec::new(), Vec::new());
    for (share_index, &(checked, index)) in shares.iter().enumerate() {
        let Ok(share) = vartime_decode_scalar(&checked.share, "share") else {
            continue;
        };
        let round = checked.round;
        let weighted_challenge =
            Scalar::from_bytes_mod_order_wide(&round.challenge_digest) * checked.coefficient;
        let own_points = round.own_points.filter(|own| own.index == index);
        if let Some(commitment_share) = own_points.and_then(|own| own.commitment_share) {
            expected_commitments.push((share_index, commitment_share));
            schnorr_equations.push(SchnorrEquation {
                key: checked.verifying_share,
                response: share,
                challenge: weighted_challenge,
            });
        } else {
            let x_hints = own_points.map_or([HintedPoint::NO_HINT; 2], |own| own.x_hints);
            summed_indices.push(share_index);
            share_equations.push(ShareEquation {
                share,
                commitment: [0, 1].map(|offset| HintedPoint {
                    encoding: round.participants[index].encoded_commitment[offset],
                    x_hint: x_hints[offset],
                }),
                binding_factor: round.participants[index].binding_factor,
                weighted_challenge,
                verifying_share: checked.verifying_share.get_point(backend),
            });
        }
    }
    let recovered = backend.encode_points(&backend.recover_commitments(&schnorr_equations));
    for ((share_index, expected), recovered) in expected_commitments.into_iter().zip(recovered) {
        verdicts[share_index] = recovered.encoding == expected;
    }
    if !share_equations.is_empty() {
        let weights = derive_weights(
            share_equations
                .iter()
                .map(|equation| equation.share.as_bytes()),
        );
        let are_all_valid = verify_weighted_sum(backend, &share_equations, weights);
        for (share_index, equation) in summed_indices.into_iter().zip(share_equations.chunks(1)) {
            verdicts[share_index] =
                are_all_valid || verify_weighted_sum(backend, equation, [Scalar::ONE]);
        }
    }
    (verdicts
        .into_iter()
        .map(|is_valid| require(is_valid, "signature share")))
    .collect()
}
