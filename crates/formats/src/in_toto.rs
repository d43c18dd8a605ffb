//! The in-toto statement, version 1, that binds a file name to a digest.

use std::{borrow::Cow, fmt};

use serde::{
    Deserialize, Deserializer,
    de::{Error, IgnoredAny, MapAccess, Visitor},
};
use serde_json::{Map, Value};

use crate::Predicate;

pub const IN_TOTO_PAYLOAD_TYPE: &str = "application/vnd.in-toto+json";

const STATEMENT_TYPE: &str = "https://in-toto.io/Statement/v1";
/// Its subjects have the same fields.
const PREVIOUS_STATEMENT_TYPE: &str = "https://in-toto.io/Statement/v0.1";

struct InTotoStatement {
    statement_type: String,
    subjects: Vec<Subject>,
}

pub(crate) struct Subject {
    /// Optional in the specification. Empty when absent, so that a name policy still sees the subject.
    pub name: String,
    pub digest: Map<String, Value>,
}

/// The two fields of an object that have the keys `keys`. Other values are skipped and not decoded, so
/// a lone surrogate, deep nesting or a number beyond `f64` is no error there.
struct FieldPair<A, B> {
    keys: [&'static str; 2],
    values: (Option<A>, Option<B>),
}

impl<'de, A: Deserialize<'de>, B: Deserialize<'de>> FieldPair<A, B> {
    fn parse<D: Deserializer<'de>>(
        deserializer: D,
        keys: [&'static str; 2],
    ) -> Result<(Option<A>, Option<B>), D::Error> {
        let values = (None, None);
        deserializer.deserialize_map(Self { keys, values })
    }
}

impl<'de, A: Deserialize<'de>, B: Deserialize<'de>> Visitor<'de> for FieldPair<A, B> {
    type Value = (Option<A>, Option<B>);

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an object")
    }

    /// Rejects a repeated key, and the first key in another case: Go's encoding/json matches keys
    /// without regard to case, so a Go verifier would read "Name" as the name that a member's policy
    /// never saw.
    fn visit_map<M: MapAccess<'de>>(mut self, mut map: M) -> Result<Self::Value, M::Error> {
        #[derive(Deserialize)]
        struct Key<'a>(#[serde(borrow)] Cow<'a, str>);
        while let Some(Key(key)) = map.next_key()? {
            let is_ambiguous = if key == self.keys[0] {
                self.values.0.replace(map.next_value()?).is_some()
            } else if key == self.keys[1] {
                self.values.1.replace(map.next_value()?).is_some()
            } else {
                map.next_value::<IgnoredAny>()?;
                let [left, right] =
                    [&*key, self.keys[0]].map(|text| text.chars().flat_map(char::to_uppercase));
                left.eq(right)
            };
            if is_ambiguous {
                return Err(M::Error::custom(format_args!("the key {key} is ambiguous")));
            }
        }
        Ok(self.values)
    }
}

impl<'de> Deserialize<'de> for InTotoStatement {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (subjects, statement_type) = FieldPair::parse(deserializer, ["subject", "_type"])?;
        Ok(Self {
            statement_type: statement_type.ok_or_else(|| Error::missing_field("_type"))?,
            subjects: subjects.ok_or_else(|| Error::missing_field("subject"))?,
        })
    }
}

impl<'de> Deserialize<'de> for Subject {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (name, digest) = FieldPair::parse(deserializer, ["name", "digest"])?;
        Ok(Self {
            name: name.unwrap_or_default(),
            digest: digest.unwrap_or_default(),
        })
    }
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

/// The specification also allows `application/vnd.in-toto.PREDICATE+json`.
fn is_in_toto_payload_type(payload_type: &str) -> bool {
    payload_type == IN_TOTO_PAYLOAD_TYPE
        || payload_type.starts_with("application/vnd.in-toto.") && payload_type.ends_with("+json")
}

/// Returns `None` unless the payload is an in-toto statement whose subjects every parser reads alike.
pub(crate) fn parse_subjects(payload_type: &str, payload: &[u8]) -> Option<Vec<Subject>> {
    if !is_in_toto_payload_type(payload_type) {
        return None;
    }
    let text = str::from_utf8(payload).ok()?;
    let statement: InTotoStatement = serde_json::from_str(text).ok()?;
    [STATEMENT_TYPE, PREVIOUS_STATEMENT_TYPE]
        .contains(&&*statement.statement_type)
        .then_some(statement.subjects)
}

/// Returns `None` unless the payload has one predicate type that every parser reads alike.
pub(crate) fn parse_predicate_type(payload: &[u8]) -> Option<String> {
    // Protobuf's JSON parsers, which in-toto's libraries use, accept the second spelling too.
    let keys = ["predicateType", "predicate_type"];
    match FieldPair::parse(&mut serde_json::Deserializer::from_slice(payload), keys).ok()? {
        (predicate_type, None::<IgnoredAny>) => predicate_type,
        _ => None,
    }
}
