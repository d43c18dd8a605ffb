//! The predicate of an in-toto statement: what the group attests about the subject.

use std::str::FromStr;

use serde::de::IgnoredAny;

use crate::signature_file::trim_text;

/// The predicate is empty: the statement says only that the group released the subject.
pub const RELEASE_PREDICATE_TYPE: &str = "urn:frostproof:release:v1";

#[derive(Debug, thiserror::Error)]
pub enum PredicateError {
    #[error(
        "the predicate type {0:?} is not a URI, such as https://slsa.dev/provenance/v1 or https://spdx.dev/Document"
    )]
    Type(String),
    #[error("the predicate is not UTF-8: {0}")]
    Encoding(std::str::Utf8Error),
    #[error("the predicate is not JSON: {0}")]
    Json(serde_json::Error),
    #[error("the predicate is JSON, but not an object")]
    NotObject,
}

/// A URI.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PredicateType(String);

impl PredicateType {
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl FromStr for PredicateType {
    type Err = PredicateError;

    fn from_str(text: &str) -> Result<Self, PredicateError> {
        let has_scheme = (text.split_once(':'))
            .is_some_and(|(scheme, rest)| !scheme.is_empty() && !rest.is_empty());
        match has_scheme && text.bytes().all(|byte| byte.is_ascii_graphic()) {
            true => Ok(Self(text.to_owned())),
            false => Err(PredicateError::Type(text.to_owned())),
        }
    }
}

/// The default is the empty predicate of a release.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Predicate {
    predicate_type: PredicateType,
    /// Exactly one JSON object, so it cannot add a field to the statement that embeds it.
    json: String,
}

impl Predicate {
    /// Keeps the text of `document`, since decoding it could round its numbers.
    pub fn new(predicate_type: PredicateType, document: &[u8]) -> Result<Self, PredicateError> {
        let json = str::from_utf8(trim_text(document)).map_err(PredicateError::Encoding)?;
        serde_json::from_str::<IgnoredAny>(json).map_err(PredicateError::Json)?;
        if !json.starts_with('{') {
            return Err(PredicateError::NotObject);
        }
        Ok(Self {
            predicate_type,
            json: json.to_owned(),
        })
    }

    /// Returns the last two fields of a statement.
    pub(crate) fn encode_fields(&self) -> String {
        let predicate_type = serde_json::Value::from(self.predicate_type.as_str());
        format!(
            r#""predicateType":{predicate_type},"predicate":{}"#,
            self.json
        )
    }
}

impl Default for Predicate {
    fn default() -> Self {
        Self {
            predicate_type: PredicateType(RELEASE_PREDICATE_TYPE.to_owned()),
            json: "{}".to_owned(),
        }
    }
}
