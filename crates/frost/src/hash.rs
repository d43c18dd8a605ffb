//! The hash functions H1 to H5 of RFC 9591, section 6.1.

use curve25519_dalek::Scalar;
use sha2::{Digest, Sha512};
use zeroize::Zeroizing;

fn start_hash(label: &[u8]) -> Sha512 {
    Sha512::new()
        .chain_update(b"FROST-ED25519-SHA512-v1")
        .chain_update(label)
}

fn finalize_scalar(hash: Sha512) -> Scalar {
    Scalar::from_bytes_mod_order_wide(&hash.finalize().into())
}

/// `compute_binding_factors` of section 4.4. The common prefix of H1 is absorbed once.
pub(crate) fn compute_binding_factors(
    group_key: &[u8; 32],
    message: &[u8],
    identifiers: &[Scalar],
    encoded_commitments: &[[[u8; 32]; 2]],
) -> Vec<Scalar> {
    let mut list_hash = start_hash(b"com");
    for (identifier, commitment) in identifiers.iter().zip(encoded_commitments) {
        list_hash.update(identifier.as_bytes());
        list_hash.update(commitment.as_flattened());
    }
    let prefix = start_hash(b"rho")
        .chain_update(group_key)
        .chain_update(start_hash(b"msg").chain_update(message).finalize())
        .chain_update(list_hash.finalize());
    identifiers
        .iter()
        .map(|identifier| finalize_scalar(prefix.clone().chain_update(identifier.as_bytes())))
        .collect()
}

/// `compute_challenge` of section 4.6, which is also the challenge of RFC 8032.
pub(crate) fn compute_challenge(
    commitment: &[u8; 32],
    public_key: &[u8; 32],
    message: &[u8],
) -> Scalar {
    finalize_scalar(
        Sha512::new()
            .chain_update(commitment)
            .chain_update(public_key)
            .chain_update(message),
    )
}

/// The H3 call of `nonce_generate`, section 4.1.
pub(crate) fn derive_nonce(random_bytes: &[u8; 32], secret: &Scalar) -> Scalar {
    let hash = start_hash(b"nonce")
        .chain_update(random_bytes)
        .chain_update(secret.as_bytes());
    let digest = Zeroizing::new(<[u8; 64]>::from(hash.finalize()));
    Scalar::from_bytes_mod_order_wide(&digest)
}
