//! The predicate of an in-toto statement: what the group attests about the subject.

use std::{collections::HashSet, fmt, str::FromStr};

use serde::{
    Deserialize, Deserializer,
    de::{self, IgnoredAny, MapAccess, SeqAccess, Visitor},
};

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
    #[error(
        "verifiers such as cosign cannot parse the predicate: {0}; expected unique keys, valid Unicode, numbers within the range of a double and at most 127 levels"
    )]
    NotProtobuf(serde_json::Error),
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
        serde_json::from_str::<ProtobufValue>(json).map_err(PredicateError::NotProtobuf)?;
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

/// Checks a `google.protobuf.Value`, the type of the fields of in-toto's predicate. Unlike
/// `IgnoredAny`, it makes the parser decode each string and number.
struct ProtobufValue;

impl<'de> Deserialize<'de> for ProtobufValue {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(Self)
    }
}

macro_rules! accept_scalars {
    ($($method:ident($($type:ty)?))*) => {$(
        fn $method<E>(self, $(_: $type)?) -> Result<Self, E> {
            Ok(self)
        }
    )*};
}

impl<'de> Visitor<'de> for ProtobufValue {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a JSON value")
    }

    accept_scalars! {
        visit_unit() visit_bool(bool) visit_i64(i64) visit_u64(u64) visit_f64(f64) visit_str(&str)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<Self, A::Error> {
        while elements.next_element::<Self>()?.is_some() {}
        Ok(self)
    }

    fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> Result<Self, A::Error> {
        let mut keys = HashSet::new();
        while let Some(key) = entries.next_key::<String>()? {
            if let Some(key) = keys.replace(key) {
                let message = format_args!("the key {key:?} is repeated");
                return Err(de::Error::custom(message));
            }
            entries.next_value::<Self>()?;
        }
        Ok(self)
    }
}
