//! From shares to a signature: RFC 9591, section 5.3.

use std::iter;

use curve25519_dalek::Scalar;

use super::share_equation::{ShareEquation, verify_weighted_sum};
use super::{Round, process_successes};
use crate::curve::{HintedPoint, with_backend};
use crate::scalar::vartime_decode_scalar;
use crate::signature::verify_equations;
use crate::{Error, Result, SignatureVerifier, lagrange};

/// One input of [`aggregate_rounds`].
#[derive(Clone, Copy)]
pub struct AggregationInput<'a> {
    pub round: &'a Round,
    /// One per participant.
    pub shares: &'a [[u8; 32]],
    /// Of the round's group key.
    pub verifier: &'a SignatureVerifier,
}

impl AggregationInput<'_> {
    fn sum_shares(&self) -> Result<[u8; 64]> {
        let (expected, actual) = (self.round.participants.len(), self.shares.len());
        if actual != expected {
            return Err(Error::ShareCountMismatch { expected, actual });
        }
        if *self.verifier.get_public_key() != self.round.group_key {
            return Err(Error::GroupKeyMismatch);
        }
        let response: Result<Scalar> = (self
            .shares
            .iter()
            .map(|share| vartime_decode_scalar(share, "share")))
        .sum();
        let mut signature = [0; 64];
        signature[..32].copy_from_slice(&self.round.group_commitment);
        signature[32..].copy_from_slice(response?.as_bytes());
        Ok(signature)
    }
}

/// Sums the shares of each input, and verifies the signature under its group key.
pub fn aggregate_rounds(inputs: &[AggregationInput]) -> Vec<Result<[u8; 64]>> {
    let signatures = inputs.iter().map(|input| Ok((input, input.sum_shares()?)));
    process_successes(signatures, |signatures| {
        let entries = (signatures.iter())
            .map(|(input, signature)| (input.verifier, signature, input.round.challenge));
        let verdicts = with_backend!(|backend| verify_equations(backend, entries));
        (signatures.iter().zip(verdicts))
            .map(|((_, signature), is_valid)| {
                is_valid
                    .then_some(*signature)
                    .ok_or(Error::InvalidSignature)
            })
            .collect()
    })
}

impl Round {
    /// Returns whether shares have the sum that valid ones have. Each entry is a participant's index
    /// in the commitment list, its verifying share, and its signature share.
    ///
    /// This adds up their share equations, which share one chain of doublings. As in
    /// [`aggregate_rounds`], invalid shares that cancel are not detected.
    pub fn verify_share_sum(&self, entries: &[(usize, [u8; 32], [u8; 32])]) -> bool {
        if entries
            .iter()
            .any(|entry| entry.0 >= self.participants.len())
        {
            return false;
        }
        let coefficients = lagrange::compute_coefficients(
            entries
                .iter()
                .map(|entry| (&self.participants[..], entry.0)),
        );
        let equations: Result<Vec<_>> = (entries.iter().zip(coefficients))
            .map(|((index, verifying_share, share), coefficient)| {
                Ok(ShareEquation {
                    share: vartime_decode_scalar(share, "share")?,
                    commitment: self.participants[*index]
                        .encoded_commitment
                        .map(HintedPoint::new),
                    binding_factor: self.participants[*index].binding_factor,
                    weighted_challenge: self.challenge * coefficient,
                    verifying_share: HintedPoint::new(*verifying_share),
                })
            })
            .collect();
        equations.is_ok_and(|equations| {
            with_backend!(|backend| verify_weighted_sum(
                backend,
                &equations,
                iter::repeat(Scalar::ONE)
            ))
        })
    }
}
