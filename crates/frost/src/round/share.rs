//! Signature shares: round two of RFC 9591, section 5.2.

use std::hint::black_box;

use curve25519_dalek::Scalar;

use super::self_check::{CheckedShare, check_shares};
use super::{Round, process_successes};
use crate::{Error, KeyShare, Nonce, Result, lagrange};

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

/// One input of [`sign_rounds`].
pub struct ShareInput<'a> {
    pub round: &'a Round,
    pub nonce: Nonce,
    pub key_share: &'a KeyShare,
}

/// Computes one share per input, and returns it only if it passes the self-check.
///
/// `wrap` gets the index of an input and its share, and the self-check reads its result. If it signs
/// the share, a fault before that signature fails the check, and a later one invalidates the signature.
///
/// N2: each nonce is consumed even if its round fails.
pub fn sign_rounds<T: WrappedShare>(
    inputs: Vec<ShareInput>,
    mut wrap: impl FnMut(usize, [u8; 32]) -> Result<T>,
) -> Vec<Result<T>> {
    // The shares are public from here on: their nonces are gone, and the caller has decided to sign.
    let shares = (compute_shares(inputs).into_iter().enumerate()).map(|(index, result)| {
        let computed = result?;
        Ok((wrap(index, computed.share.to_bytes())?, computed))
    });
    process_successes(shares, |shares| {
        // `black_box` makes the check load its inputs again and reuse no result from above.
        let checked_shares: Vec<_> = (black_box(&shares).iter())
            .map(|(wrapped, computed)| {
                let (identifier, share) = wrapped.get_identifier_and_share();
                CheckedShare {
                    round: computed.round,
                    verifying_share: &computed.key_share.verifying_share,
                    coefficient: computed.coefficient,
                    identifier,
                    share,
                }
            })
            .collect();
        (check_shares(black_box(&checked_shares))
            .into_iter()
            .zip(shares))
        .map(|(verdict, (wrapped, _))| verdict.map(|()| wrapped))
        .collect()
    })
}

struct ComputedShare<'a> {
    round: &'a Round,
    key_share: &'a KeyShare,
    coefficient: Scalar,
    share: Scalar,
}

fn compute_shares(inputs: Vec<ShareInput>) -> Vec<Result<ComputedShare>> {
    let inputs = inputs.into_iter().map(|input| {
        if input.key_share.group_key != input.round.group_key {
            return Err(Error::GroupKeyMismatch);
        }
        let index = input
            .round
            .find_participant(&input.key_share.get_identifier())?;
        if input.round.participants[index].wire_commitment != input.nonce.get_commitment() {
            return Err(Error::CommitmentMismatch { index });
        }
        Ok((input, index))
    });
    process_successes(inputs, |inputs| {
        let coefficients = lagrange::compute_coefficients(
            inputs
                .iter()
                .map(|(input, index)| (&input.round.participants[..], *index)),
        );
        (inputs.into_iter().zip(coefficients))
            .map(
                |(
                    (
                        ShareInput {
                            round,
                            nonce,
                            key_share,
                        },
                        index,
                    ),
                    coefficient,
                )| {
                    let [hiding_nonce, binding_nonce] = &**nonce.scalars;
                    let share = hiding_nonce
                        + binding_nonce * round.participants[index].binding_factor
                        + coefficient * round.challenge * **key_share.secret_share;
                    Ok(ComputedShare {
                        round,
                        key_share,
                        coefficient,
                        share,
                    })
                },
            )
            .collect()
    })
}
