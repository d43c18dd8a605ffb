//! A short-lived bearer token that a signer's operator makes with the operator key, so that the
//! registry need not issue one to each organization. It counts only with a signed `TokenBinding`.

use borsh::{BorshDeserialize, BorshSerialize};
use frostproof_protocol::{Canonical, PublicKey, Signed, SigningKey, get_public_key};

use crate::{
    Result,
    error::{ResultExt, ensure},
};

const TOKEN_PREFIX: &str = "frostproof_signer_";
/// In both directions, since it also covers the error of either clock.
const VALIDITY_MINUTES: u64 = 15;

#[derive(BorshSerialize, BorshDeserialize)]
struct SignerToken {
    operator_key: PublicKey,
    issued_at_unix_ms: u64,
}

impl Canonical for SignerToken {
    const DOMAIN_TAG: &'static str = "frostproof/v1/signer-token";
}

pub fn create_signer_token(key: &SigningKey, unix_ms: u64) -> String {
    let token = SignerToken {
        operator_key: get_public_key(key),
        issued_at_unix_ms: unix_ms,
    };
    let bytes =
        borsh::to_vec(&Signed::sign(token, key)).expect("writing to a vector does not fail");
    format!("{TOKEN_PREFIX}{}", hex::encode(bytes))
}

/// Returns the operator key that made `token`.
pub fn verify_signer_token(token: &str, unix_ms: u64) -> Result<PublicKey> {
    let token: Signed<SignerToken> = (token.strip_prefix(TOKEN_PREFIX))
        .and_then(|digits| borsh::from_slice(&hex::decode(digits).ok()?).ok())
        .ok_or("expected one that a signer's operator key made")
        .with_subject("token")?;
    token
        .verify(&token.body.operator_key)
        .with_subject("token")?;
    let offset_minutes = unix_ms.abs_diff(token.body.issued_at_unix_ms) / 60_000;
    ensure!(
        offset_minutes < VALIDITY_MINUTES,
        "token",
        "its time is {offset_minutes} minutes from the gateway's, expected less than {VALIDITY_MINUTES}; check the clock"
    );
    Ok(token.body.operator_key)
}
