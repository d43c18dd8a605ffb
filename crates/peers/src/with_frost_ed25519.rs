//! One signature with the Zcash Foundation's `frost-ed25519`.

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::time::Duration;

use anyhow::Result;
use frost_ed25519::keys::{IdentifierList, KeyPackage, generate_with_dealer};
use frost_ed25519::round1::{self, SigningCommitments};
use frost_ed25519::round2::{self, SignatureShare};
use frost_ed25519::{SigningPackage, aggregate};
use rand_core::OsRng;

use crate::{MEMBER_COUNT, THRESHOLD, measure_signing};

/// Returns the mean CPU time of `signature_count` signatures with `frost-ed25519`.
pub fn measure_frost_ed25519(signature_count: NonZeroU32) -> Result<Duration> {
    let (secret_shares, public_keys) =
        generate_with_dealer(MEMBER_COUNT, THRESHOLD, IdentifierList::Default, OsRng)?;
    let signers: Vec<_> = (secret_shares.into_values().take(THRESHOLD.into()))
        .map(KeyPackage::try_from)
        .collect::<Result<_, _>>()?;
    measure_signing(
        signature_count,
        &public_keys.verifying_key().serialize()?,
        |message| {
            let mut nonces = Vec::new();
            let mut commitments = BTreeMap::new();
            for signer in &signers {
                let (nonce, commitment) = round1::commit(signer.signing_share(), &mut OsRng);
                nonces.push(nonce);
                commitments.insert(
                    *signer.identifier(),
                    SigningCommitments::deserialize(&commitment.serialize()?)?,
                );
            }
            let package = SigningPackage::new(commitments, message);
            let encoded_package = package.serialize()?;
            let mut shares = BTreeMap::new();
            for (signer, nonce) in signers.iter().zip(&nonces) {
                let share = round2::sign(
                    &SigningPackage::deserialize(&encoded_package)?,
                    nonce,
                    signer,
                )?;
                shares.insert(
                    *signer.identifier(),
                    SignatureShare::deserialize(&share.serialize())?,
                );
            }
            Ok(aggregate(&package, &shares, &public_keys)?.serialize()?)
        },
    )
}
