//! Strict Ed25519 verification.

use ed25519_dalek::{Signature, VerifyingKey};

use crate::{Error, Result};

/// Verifies signatures under one public key, exactly as ed25519-dalek's `verify_strict` does.
#[derive(Clone, Debug)]
pub struct SignatureVerifier {
    key: VerifyingKey,
}

impl SignatureVerifier {
    /// Fails if `public_key` is not a curve point. A key of small order verifies nothing.
    pub fn new(public_key: &[u8; 32]) -> Result<Self> {
        let key = VerifyingKey::from_bytes(public_key).map_err(|_| Error::InvalidPoint {
            field: "public_key",
        })?;
        Ok(Self { key })
    }

    /// Returns whether `signature` is valid for `message`.
    pub fn verify(&self, message: &[u8], signature: &[u8; 64]) -> bool {
        self.key
            .verify_strict(message, &Signature::from_bytes(signature))
            .is_ok()
    }
}
