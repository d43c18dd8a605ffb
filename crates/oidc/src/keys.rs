//! An issuer's public keys (RFC 7517), and their signature algorithms from `ring`.

use std::{collections::BTreeMap, sync::Arc};

use jsonwebtoken::{
    Algorithm, AlgorithmFamily, DecodingKey, DecodingKeyKind,
    crypto::{CryptoProvider, JwtVerifier, KeyUtils},
    errors::ErrorKind,
    jwk::{Jwk, PublicKeyUse},
    signature,
};
use ring::signature::{
    ECDSA_P256_SHA256_FIXED, RSA_PKCS1_2048_8192_SHA256, RsaPublicKeyComponents, UnparsedPublicKey,
};
use serde::Deserialize;

const MAX_KEY_COUNT: usize = 64;

#[derive(Debug)]
pub struct IssuerKey {
    pub jwk: Jwk,
    pub(crate) decoding_key: DecodingKey,
    /// The key's type decides it, never a token's header.
    pub(crate) algorithm: Algorithm,
}

impl IssuerKey {
    pub(crate) fn from_jwk(jwk: Jwk) -> Option<Self> {
        let decoding_key = DecodingKey::from_jwk(&jwk).ok()?;
        let algorithm = match (decoding_key.family(), &jwk.common.public_key_use) {
            (AlgorithmFamily::Rsa, None | Some(PublicKeyUse::Signature)) => Algorithm::RS256,
            (AlgorithmFamily::Ec, None | Some(PublicKeyUse::Signature)) => Algorithm::ES256,
            _ => return None,
        };
        Some(Self {
            jwk,
            decoding_key,
            algorithm,
        })
    }
}

/// By key id, which several keys can share (RFC 7517, section 4.5).
#[derive(Clone, Debug, Default)]
pub struct KeySet(pub(crate) BTreeMap<String, Vec<Arc<IssuerKey>>>);

impl KeySet {
    /// Ignores the keys that it cannot use, as RFC 7517, section 5, asks.
    pub fn parse(json: &[u8]) -> Result<Self, String> {
        #[derive(Deserialize)]
        struct Document {
            keys: Vec<serde_json::Value>,
        }
        let document: Document = serde_json::from_slice(json)
            .map_err(|error| format!("the key set is malformed: {error}"))?;
        let keys = document.keys.into_iter().filter_map(|value| {
            let key = IssuerKey::from_jwk(serde_json::from_value(value).ok()?)?;
            Some((key.jwk.common.key_id.clone()?, Arc::new(key)))
        });
        let mut set = Self::default();
        for (key_id, key) in keys.take(MAX_KEY_COUNT) {
            set.0.entry(key_id).or_default().push(key);
        }
        Ok(set)
    }

    /// Compares the key itself, since an issuer may renew the certificates beside it.
    pub fn contains(&self, jwk: &Jwk) -> bool {
        self.0
            .values()
            .flatten()
            .any(|key| key.jwk.algorithm == jwk.algorithm)
    }

    pub fn get_keys(&self, key_id: &str) -> Option<&[Arc<IssuerKey>]> {
        self.0.get(key_id).map(Vec::as_slice)
    }
}

/// The library's own providers need `aws-lc-rs`, or a second implementation of RSA.
pub(crate) static RING_PROVIDER: CryptoProvider = CryptoProvider {
    signer_factory: |_, _| Err(ErrorKind::InvalidAlgorithm.into()),
    verifier_factory: |algorithm, key| Ok(Box::new(RingVerifier(*algorithm, key.clone()))),
    key_utils: KeyUtils::new_unimplemented(),
};

struct RingVerifier(Algorithm, DecodingKey);

impl signature::Verifier<Vec<u8>> for RingVerifier {
    fn verify(&self, message: &[u8], signature: &Vec<u8>) -> Result<(), signature::Error> {
        match (self.0, self.1.family(), self.1.kind()) {
            (Algorithm::RS256, _, DecodingKeyKind::RsaModulusExponent { n, e }) => {
                // Some issuers encode the modulus with a sign byte, which `ring` rejects.
                let n = n.strip_prefix(&[0]).unwrap_or(n);
                let key = RsaPublicKeyComponents { n, e: e.as_slice() };
                key.verify(&RSA_PKCS1_2048_8192_SHA256, message, signature)
            }
            (Algorithm::ES256, AlgorithmFamily::Ec, DecodingKeyKind::SecretOrDer(point)) => {
                UnparsedPublicKey::new(&ECDSA_P256_SHA256_FIXED, point).verify(message, signature)
            }
            _ => Err(ring::error::Unspecified),
        }
        .map_err(|_| signature::Error::new())
    }
}

impl JwtVerifier for RingVerifier {
    fn algorithm(&self) -> Algorithm {
        self.0
    }
}
