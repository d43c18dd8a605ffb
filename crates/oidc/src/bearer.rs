//! The bearer value with which a job calls a gateway: `TOKEN`, or `TOKEN~KEY~PROOF` for a bound token.

use frostproof_protocol::{Canonical, Hash, PossessionProof, PublicKey, verify_signature};

use crate::{TokenError, token::check_token_size};

/// A bound token goes into the log and to the members, of which release 0.4.0 declines a larger one.
const MAX_BOUND_TOKEN_BYTES: usize = 8 << 10;

/// Returns the token, and the key that has signed the proof of possession for it.
pub fn split_bearer(bearer: &str) -> Result<(&str, Option<PublicKey>), TokenError> {
    let Some((token, suffix)) = bearer.split_once('~') else {
        return Ok((bearer, None));
    };
    check_token_size(token, MAX_BOUND_TOKEN_BYTES)?;
    let (key, signature) = (suffix.split_once('~'))
        .and_then(|(key, signature)| Some((key.parse().ok()?, signature.parse().ok()?)))
        .ok_or_else(|| {
            TokenError::Invalid(
                "expected TOKEN~KEY~PROOF, with the last two in hexadecimal".to_owned(),
            )
        })?;
    let proof = PossessionProof {
        token_hash: Hash::digest(token.as_bytes()),
    };
    verify_signature(&key, &proof.to_canonical_bytes(), &signature).map_err(|_| {
        TokenError::Invalid(format!(
            "the key {key} has not signed the proof of possession"
        ))
    })?;
    Ok((token, Some(key)))
}
