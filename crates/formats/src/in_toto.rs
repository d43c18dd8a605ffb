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
}

#[derive(Deserialize)]
pub(crate) struct Subject {
    /// Optional in the specification. Empty when absent, so that a name policy still sees the subject.
    #[serde(default)]
    pub name: String,
    #[serde(default)]
    pub digest: Map<String, Value>,
}

/// The keys of an object, whose values are skipped. `#[serde(flatten)]` would decode the values, and
/// fail on a lone surrogate, deep nesting or a number beyond `f64`.
type Keys = BTreeMap<String, IgnoredAny>;

#[derive(Deserialize)]
struct SubjectKeys {
    subject: Vec<Keys>,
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
    let text = str::from_utf8(payload).ok()?;
    let statement: InTotoStatement = serde_json::from_str(text).ok()?;
    if ![STATEMENT_TYPE, PREVIOUS_STATEMENT_TYPE].contains(&&*statement.statement_type) {
        return None;
    }
    // Go's encoding/json matches keys without regard to case, so a Go verifier would read "Name"
    // as the name that a member's policy never saw. Serde already rejects an exact repetition.
    let has_alias = |keys: &Keys, name: &str| {
        (keys.keys()).any(|key| key != name && key.to_uppercase() == name.to_uppercase())
    };
    let subject_keys: SubjectKeys = serde_json::from_str(text).ok()?;
    let is_ambiguous = has_alias(&serde_json::from_str(text).ok()?, "subject")
        || (subject_keys.subject.iter()).any(|keys| has_alias(keys, "name"));
    (!is_ambiguous).then_some(statement.subject)
}
