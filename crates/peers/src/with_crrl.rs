//! One signature with `crrl`, whose only aggregation call also verifies every share.

use std::num::NonZeroU32;
use std::time::Duration;

use anyhow::{Context, Result};
use crrl::frost::ed25519::{Commitment, Coordinator, GroupPrivateKey, KeySplitter, SignatureShare};
use rand_core::OsRng;

use crate::{MEMBER_COUNT, THRESHOLD, measure_signing};

/// Returns the mean CPU time of `signature_count` signatures with `crrl`.
pub fn measure_crrl(signature_count: NonZeroU32) -> Result<Duration> {
    let group_secret = GroupPrivateKey::generate(&mut OsRng);
    let group_key = group_secret.get_public_key();
    let (mut signers, _) = KeySplitter::trusted_split(
        &mut OsRng,
        group_secret,
        THRESHOLD.into(),
        MEMBER_COUNT.into(),
    );
    signers.truncate(THRESHOLD.into());
    let public_keys: Vec<_> = signers
        .iter()
        .map(|signer| signer.get_public_key())
        .collect();
    let coordinator =
        Coordinator::new(THRESHOLD.into(), group_key).context("crrl rejected the threshold")?;
    measure_signing(signature_count, &group_key.encode(), |message| {
        let nonces: Vec<_> = signers
            .iter()
            .map(|signer| signer.commit(&mut OsRng))
            .collect();
        let sign = || {
            let commitments: Option<Vec<_>> = nonces
                .iter()
                .map(|(_, commitment)| Commitment::decode(&commitment.encode()))
                .collect();
            let list = coordinator.choose(&commitments?)?;
            let encoded_list = Commitment::encode_list(&list);
            let mut shares = Vec::new();
            for (signer, (nonce, commitment)) in signers.iter().zip(&nonces) {
                let share = signer.sign(
                    *nonce,
                    *commitment,
                    message,
                    &Commitment::decode_list(&encoded_list)?,
                )?;
                shares.push(SignatureShare::decode(&share.encode())?);
            }
            coordinator.assemble_signature(&shares, &list, &public_keys, message)
        };
        Ok(sign()
            .context("crrl rejected one of its own messages")?
            .encode()
            .to_vec())
    })
}
