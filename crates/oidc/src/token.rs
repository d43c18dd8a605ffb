//! The checks of one ID token (OpenID Connect Core 1.0, section 3.1.3.7).

use std::{borrow::Cow, collections::BTreeMap, sync::Arc};

use frostproof_protocol::{Claims, IMMUTABLE_CLAIM_NAMES, PublisherRule};
use jsonwebtoken::{Algorithm, Validation, dangerous::insecure_decode, errors::ErrorKind};
use serde::de::IgnoredAny;
use serde_json::{Map, Value};

use crate::{IssuerKey, keys::RING_PROVIDER};

/// GitLab's `groups_direct` has up to 200 paths. A gateway reads 32 KiB of headers.
const MAX_TOKEN_BYTES: usize = 24 << 10;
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

pub(crate) fn check_token_size(text: &str, max_bytes: usize) -> Result<(), TokenError> {
    match text.len() {
        size if size <= max_bytes => Ok(()),
        size => Err(create_invalid_error(format_args!(
            "it has {size} bytes, expected at most {max_bytes}"
        ))),
    }
}

fn convert_to_text(value: Value) -> Option<String> {
    match value {
        Value::String(text) => Some(text),
        Value::Number(_) | Value::Bool(_) => Some(value.to_string()),
        _ => None,
    }
}

/// A well-formed token whose signature is not verified. Not `Debug`, because it holds the token.
pub struct IdToken {
    text: String,
    issuer: String,
    key_id: String,
    algorithm: Algorithm,
    claims: Claims,
    list_claims: BTreeMap<String, Vec<String>>,
    expiry_unix_seconds: u64,
    start_unix_seconds: u64,
}

/// Proves that the issuer's key has signed the claims.
#[derive(Clone, Debug)]
pub struct VerifiedToken {
    /// Without the lists, for which there is [`IdToken::select_claims`].
    pub claims: Claims,
    pub expiry_unix_seconds: u64,
    pub key: Arc<IssuerKey>,
}

impl IdToken {
    /// Fails unless `audience` is the token's only audience. Any other could replay the token.
    pub fn parse(text: &str, audience: &str) -> Result<Self, TokenError> {
        check_token_size(text, MAX_TOKEN_BYTES)?;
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
        let (mut claims, mut list_claims) = (Claims::new(), BTreeMap::new());
        for (name, value) in fields {
            match value {
                // A list of ids does not identify the job's repository.
                Value::Array(values) if !IMMUTABLE_CLAIM_NAMES.contains(&name.as_str()) => {
                    let elements = values.into_iter().filter_map(convert_to_text);
                    list_claims.insert(name, elements.collect());
                }
                value => claims.extend(convert_to_text(value).map(|text| (name, text))),
            }
        }
        Ok(Self {
            text: text.to_owned(),
            issuer,
            key_id,
            algorithm: data.header.alg,
            claims,
            list_claims,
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

    /// Returns the claims to check against `rule` and to record. A list that the rule names has the
    /// value of its first matching element. They are authentic once [`Self::verify`] has succeeded.
    pub fn select_claims(&self, rule: &PublisherRule) -> Cow<'_, Claims> {
        let mut claims = Cow::Borrowed(&self.claims);
        for name in rule.claims.keys() {
            let mut elements = self.list_claims.get(name).into_iter().flatten();
            if let Some(element) = elements.find(|element| rule.matches_claim(name, element)) {
                claims.to_mut().insert(name.clone(), element.clone());
            }
        }
        claims
    }

    /// Describes the value of a claim that does not satisfy a rule.
    pub fn describe_mismatched_claim(&self, name: &str) -> String {
        match self.claims.get(name) {
            Some(value) => format!("{value:?}"),
            None if self.list_claims.contains_key(name) => {
                "a list without a matching element".to_owned()
            }
            None => "absent".to_owned(),
        }
    }

    /// Returns the one of `keys` that has signed the token.
    fn find_signing_key(&self, keys: &[Arc<IssuerKey>]) -> Result<Arc<IssuerKey>, TokenError> {
        let has_algorithm = |key: &Arc<IssuerKey>| key.algorithm == self.algorithm;
        let mut reported_error = None;
        for key in keys {
            match self.check_signature(key) {
                Ok(()) => return Ok(key.clone()),
                Err(error) if reported_error.is_none() || has_algorithm(key) => {
                    reported_error = Some(error)
                }
                Err(_) => {}
            }
        }
        Err(reported_error.unwrap_or_else(|| create_invalid_error("its issuer has no key")))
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

    /// `keys` must be the issuer's, with the token's key id. The caller also calls
    /// [`VerifiedToken::check_expiry`] at each use.
    pub fn verify(
        &self,
        keys: &[Arc<IssuerKey>],
        unix_ms: u64,
    ) -> Result<VerifiedToken, TokenError> {
        let key = self.find_signing_key(keys)?;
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
