//! The in-toto statement, version 1, that binds a file name to a digest.

mod digest_set;
mod subjects;

use std::{borrow::Cow, fmt};

use serde::{
    Deserialize, Deserializer,
    de::{Error, IgnoredAny, MapAccess, Visitor},
};
use serde_json::Value;

pub(crate) use self::subjects::{Subject, check_unambiguous, visit_subjects};
use crate::Predicate;

pub const IN_TOTO_PAYLOAD_TYPE: &str = "application/vnd.in-toto+json";

const STATEMENT_TYPE: &str = "https://in-toto.io/Statement/v1";
/// Its subjects have the same fields.
const PREVIOUS_STATEMENT_TYPE: &str = "https://in-toto.io/Statement/v0.1";
/// Protobuf's JSON parsers, which in-toto's libraries use, accept the second spelling too.
const PREDICATE_TYPE_KEYS: [&str; 2] = ["predicateType", "predicate_type"];

/// A string that borrows from the payload unless it has an escape.
#[derive(Default, Deserialize)]
struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

/// Go's encoding/json matches keys without regard to case, so a Go verifier would read "Name" as the
/// name that a member's policy never saw.
fn is_equal_ignoring_case(key: &str, expected_key: &str) -> bool {
    let [left, right] = [key, expected_key].map(|text| text.chars().flat_map(char::to_uppercase));
    left.eq(right)
}

/// The output depends only on the arguments, so a rerun yields the same statement.
pub(crate) fn encode_payload(
    file_name: &str,
    algorithm: &str,
    digest: &[u8],
    predicate: &Predicate,
) -> Vec<u8> {
    // A template fixes the key order, which `serde_json::json!` leaves to a Cargo feature.
    format!(
        r#"{{"_type":"{STATEMENT_TYPE}","subject":[{{"name":{},"digest":{{"{algorithm}":"{}"}}}}],{}}}"#,
        Value::from(file_name),
        hex::encode(digest),
        predicate.encode_fields(),
    )
    .into_bytes()
}

/// Returns `None` unless the payload has one predicate type that every parser reads alike.
pub(crate) fn parse_predicate_type(payload: &[u8]) -> Option<String> {
    let mut deserializer = serde_json::Deserializer::from_slice(payload);
    deserializer.deserialize_map(PredicateTypeVisitor).ok()?
}

struct PredicateTypeVisitor;

impl<'de> Visitor<'de> for PredicateTypeVisitor {
    type Value = Option<String>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<M: MapAccess<'de>>(self, mut map: M) -> Result<Self::Value, M::Error> {
        let mut predicate_type = None;
        while let Some(Text(key)) = map.next_key()? {
            if key == PREDICATE_TYPE_KEYS[0] && predicate_type.is_none() {
                predicate_type = Some(map.next_value()?);
            } else if (PREDICATE_TYPE_KEYS.iter()).any(|other| is_equal_ignoring_case(&key, other))
            {
                return Err(M::Error::custom("the predicate type is ambiguous"));
            } else {
                map.next_value::<IgnoredAny>()?;
            }
        }
        Ok(predicate_type)
    }
}
