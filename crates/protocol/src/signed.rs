//! Ed25519 signatures over canonical objects, under one verification rule.

use borsh::{BorshDeserialize, BorshSerialize};
use ed25519_dalek::{Signer, SigningKey, VerifyingKey};
use serde::{Deserialize, Serialize};

use crate::{Canonical, PublicKey, Signature};

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the signature does not verify under the key {0}")]
pub struct SignatureError(pub PublicKey);

/// An object with an unverified signature over its canonical encoding.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Signed<T> {
    pub body: T,
    pub signature: Signature,
}

impl<T: Canonical> Signed<T> {
    pub fn sign(body: T, key: &SigningKey) -> Self {
        let signature = sign_message(key, &body.to_canonical_bytes());
        Self { body, signature }
    }

    pub fn verify(&self, key: &PublicKey) -> Result<(), SignatureError> {
        verify_signature(key, &self.body.to_canonical_bytes(), &self.signature)
    }
}

pub fn get_public_key(key: &SigningKey) -> PublicKey {
    PublicKey(key.verifying_key().to_bytes())
}

pub fn sign_message(key: &SigningKey, message: &[u8]) -> Signature {
    Signature(key.sign(message).to_bytes())
}

/// Applies the strict rule: cofactorless equation, canonical `S` and `R`, no small-order key or `R`.
pub fn verify_signature(
    key: &PublicKey,
    message: &[u8],
    signature: &Signature,
) -> Result<(), SignatureError> {
    VerifyingKey::from_bytes(&key.0)
        .and_then(|key| key.verify_strict(message, &signature.0.into()))
        .map_err(|_| SignatureError(*key))
}
