//! The in-toto statement, version 1, that binds a file name to a digest.

use std::collections::BTreeMap;

use serde::{Deserialize, de::IgnoredAny};
use serde_json::{Map, Value};

pub const IN_TOTO_PAYLOAD_TYPE: &str = "application/vnd.in-toto+json";
/// The predicate is empty: the statement says only that the group released the subject.
pub const RELEASE_PREDICATE_TYPE: &str = "urn:frostproof:release:v1";

const STATEMENT_TYPE: &str = "https://in-toto.io/Statement/v1";
/// Its subjects have the same fields.
const PREVIOUS_STATEMENT_TYPE: &str = "https://in-toto.io/Statement/v0.1";

#[derive(Deserialize)]
struct InTotoStatement {
    #[serde(rename = "_type")]
    statement_type: String,
    subject: Vec<Subject>,
    #[serde(flatten)]
    other_fields: BTreeMap<String, IgnoredAny>,
}

#[derive(Deserialize)]
pub(crate) struct Subject {
    /// Optional in the specification. Empty when absent, so that a name policy still sees the subject.
    #[serde(default)]
    pub name: String,
    #[serde(default)]
    pub digest: Map<String, Value>,
    #[serde(flatten)]
    other_fields: BTreeMap<String, IgnoredAny>,
}

/// The output depends only on the arguments, so a rerun yields the same statement.
pub(crate) fn encode_payload(file_name: &str, algorithm: &str, digest: &[u8]) -> Vec<u8> {
    // A template fixes the key order, which `serde_json::json!` leaves to a Cargo feature.
    format!(
        r#"{{"_type":"{STATEMENT_TYPE}","subject":[{{"name":{},"digest":{{"{algorithm}":"{}"}}}}],"predicateType":"{RELEASE_PREDICATE_TYPE}","predicate":{{}}}}"#,
        Value::from(file_name),
        hex::encode(digest),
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
    let statement: InTotoStatement = serde_json::from_slice(payload).ok()?;
    if ![STATEMENT_TYPE, PREVIOUS_STATEMENT_TYPE].contains(&&*statement.statement_type) {
        return None;
    }
    // Go's encoding/json matches keys without regard to case, so a Go verifier would read "Name"
    // as the name that a member's policy never saw. Serde already rejects an exact repetition.
    let has_alias = |fields: &BTreeMap<String, IgnoredAny>, key: &str| {
        fields
            .keys()
            .any(|field| field.chars().flat_map(char::to_uppercase).eq(key.chars()))
    };
    let is_ambiguous = has_alias(&statement.other_fields, "SUBJECT")
        || statement
            .subject
            .iter()
            .any(|subject| has_alias(&subject.other_fields, "NAME"));
    (!is_ambiguous).then_some(statement.subject)
}
