//! The checks of one ID token (OpenID Connect Core 1.0, section 3.1.3.7).

use std::sync::Arc;

use frostproof_protocol::Claims;
use jsonwebtoken::{Validation, dangerous::insecure_decode, errors::ErrorKind};
use serde::de::IgnoredAny;
use serde_json::{Map, Value};

use crate::{IssuerKey, keys::RING_PROVIDER};

const MAX_TOKEN_BYTES: usize = 8 << 10;
/// How far an issuer's clock may be ahead.
const MAX_CLOCK_SKEW_SECONDS: u64 = 60;
/// GitLab's tokens last as long as their job may run, which can be days.
const MAX_REMAINING_SECONDS: u64 = 31 * 24 * 3600;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TokenError {
    #[error("the ID token is invalid: {0}")]
    Invalid(String),
    #[error("the ID token expired {age_seconds} s ago")]
    Expired { age_seconds: u64 },
    /// This machine's clock may be behind, so another machine or a retry can accept the token.
    #[error("the ID token becomes valid in {early_seconds} s by this machine's clock")]
    Early { early_seconds: u64 },
    #[error("the ID token has the audience {actual:?}, expected {expected:?}")]
    WrongAudience { actual: String, expected: String },
    #[error("no trusted publisher has the issuer {0:?}")]
    UntrustedIssuer(String),
    /// A retry can remove it.
    #[error("cannot fetch the keys of the issuer {issuer}: {cause}")]
    IssuerUnavailable { issuer: String, cause: String },
}

fn create_invalid_error(cause: impl ToString) -> TokenError {
    TokenError::Invalid(cause.to_string())
}

/// A well-formed token whose signature is not verified. Not `Debug`, because it holds the token.
pub struct IdToken {
    text: String,
    issuer: String,
    key_id: String,
    claims: Claims,
    expiry_unix_seconds: u64,
    start_unix_seconds: u64,
}

/// Proves that the issuer's key has signed the claims.
#[derive(Clone, Debug)]
pub struct VerifiedToken {
    pub claims: Claims,
    pub expiry_unix_seconds: u64,
    pub key: Arc<IssuerKey>,
}

impl IdToken {
    /// Fails unless `audience` is the token's only audience. Any other could replay the token.
    pub fn parse(text: &str, audience: &str) -> Result<Self, TokenError> {
        if text.len() > MAX_TOKEN_BYTES {
            let cause = format!(
                "it has {} bytes, expected at most {MAX_TOKEN_BYTES}",
                text.len()
            );
            return Err(TokenError::Invalid(cause));
        }
        let data = insecure_decode::<Map<String, Value>>(text).map_err(create_invalid_error)?;
        let mut fields = data.claims;
        let read_time = |name| {
            let read_value = |value: &Value| {
                (value.as_f64().map(|seconds| seconds as u64))
                    .ok_or_else(|| create_invalid_error(format_args!("{name} is not a number")))
            };
            fields.get(name).map(read_value).transpose()
        };
        let expiry_unix_seconds =
            read_time("exp")?.ok_or_else(|| create_invalid_error("it has no exp"))?;
        let start_unix_seconds = read_time("nbf")?.max(read_time("iat")?).unwrap_or(0);
        let issuer = (fields.get("iss").and_then(Value::as_str).map(str::to_owned))
            .ok_or_else(|| create_invalid_error("it has no iss"))?;
        let key_id = (data.header.kid).ok_or_else(|| create_invalid_error("it has no kid"))?;
        let actual = match fields.remove("aud").unwrap_or_default() {
            Value::Array(mut values) if values.len() == 1 => values.remove(0),
            value => value,
        };
        if actual != audience {
            return Err(TokenError::WrongAudience {
                actual: actual
                    .as_str()
                    .map_or_else(|| actual.to_string(), str::to_owned),
                expected: audience.to_owned(),
            });
        }
        fields.insert("aud".to_owned(), actual);
        let claims = fields.into_iter().filter_map(|(name, value)| match value {
            Value::String(text) => Some((name, text)),
            Value::Number(_) | Value::Bool(_) => Some((name, value.to_string())),
            _ => None,
        });
        Ok(Self {
            text: text.to_owned(),
            issuer,
            key_id,
            claims: claims.collect(),
            expiry_unix_seconds,
            start_unix_seconds,
        })
    }

    pub fn get_text(&self) -> &str {
        &self.text
    }

    pub fn get_issuer(&self) -> &str {
        &self.issuer
    }

    pub fn get_key_id(&self) -> &str {
        &self.key_id
    }

    /// For discarding a token before any fetch.
    pub fn get_unverified_claims(&self) -> &Claims {
        &self.claims
    }

    pub(crate) fn check_signature(&self, key: &IssuerKey) -> Result<(), TokenError> {
        // It is already installed from the second call on.
        let _ = RING_PROVIDER.install_default();
        // The library would read the system's clock.
        let mut validation = Validation::new(key.algorithm);
        (validation.validate_exp, validation.validate_aud) = (false, false);
        validation.required_spec_claims.clear();
        if let Err(error) =
            jsonwebtoken::decode::<IgnoredAny>(&self.text, &key.decoding_key, &validation)
        {
            let (issuer, key_id) = (&self.issuer, &self.key_id);
            return Err(TokenError::Invalid(match error.kind() {
                ErrorKind::InvalidSignature => {
                    format!("the key {key_id:?} of {issuer} has not signed it")
                }
                ErrorKind::InvalidAlgorithm => {
                    format!("alg must be {:?} for the key {key_id:?}", key.algorithm)
                }
                _ => error.to_string(),
            }));
        }
        Ok(())
    }

    /// `key` must be the issuer's. The caller also calls [`VerifiedToken::check_expiry`] at each use.
    pub fn verify(&self, key: Arc<IssuerKey>, unix_ms: u64) -> Result<VerifiedToken, TokenError> {
        self.check_signature(&key)?;
        let early_seconds = self.start_unix_seconds.saturating_sub(unix_ms / 1000);
        if early_seconds > MAX_CLOCK_SKEW_SECONDS {
            return Err(TokenError::Early { early_seconds });
        }
        let remaining_seconds = self.expiry_unix_seconds.saturating_sub(unix_ms / 1000);
        if remaining_seconds > MAX_REMAINING_SECONDS {
            return Err(TokenError::Invalid(format!(
                "it expires in {remaining_seconds} s, expected at most {MAX_REMAINING_SECONDS} s"
            )));
        }
        Ok(VerifiedToken {
            claims: self.claims.clone(),
            expiry_unix_seconds: self.expiry_unix_seconds,
            key,
        })
    }
}

impl VerifiedToken {
    /// Returns the time from which [`Self::check_expiry`] fails.
    pub fn compute_end_unix_ms(&self, grace_seconds: u32) -> u64 {
        1000 * (self.expiry_unix_seconds + u64::from(grace_seconds))
    }

    /// Fails from `grace_seconds` after the token's expiry on.
    pub fn check_expiry(&self, unix_ms: u64, grace_seconds: u32) -> Result<(), TokenError> {
        match (unix_ms / 1000).checked_sub(self.expiry_unix_seconds) {
            Some(age_seconds) if age_seconds >= grace_seconds.into() => {
                Err(TokenError::Expired { age_seconds })
            }
            _ => Ok(()),
        }
    }
}
