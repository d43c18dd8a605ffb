//! The subjects of any payload are those that release 0.4.0 read, since stored segments are indexed by them.

use std::{borrow::Cow, fmt};

use frostproof_formats::{IN_TOTO_PAYLOAD_TYPE, check_unambiguous, get_subjects};
use frostproof_protocol::{Hash, Statement};
use serde::{
    Deserialize, Deserializer,
    de::{Error, IgnoredAny, MapAccess, Visitor},
};
use serde_json::{Map, Value};

/// The parser of release 0.4.0, for the two fields of an object that have the keys `keys`. Never change it.
struct FieldPair<A, B> {
    keys: [&'static str; 2],
    values: (Option<A>, Option<B>),
}

impl<'de, A: Deserialize<'de>, B: Deserialize<'de>> Visitor<'de> for FieldPair<A, B> {
    type Value = (Option<A>, Option<B>);

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an object")
    }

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
                return Err(M::Error::custom("ambiguous key"));
            }
        }
        Ok(self.values)
    }
}

struct ReferenceStatement((Option<Vec<ReferenceSubject>>, Option<String>));
struct ReferenceSubject((Option<String>, Option<Map<String, Value>>));

impl<'de> Deserialize<'de> for ReferenceStatement {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (keys, values) = (["subject", "_type"], (None, None));
        (deserializer.deserialize_map(FieldPair { keys, values })).map(Self)
    }
}

impl<'de> Deserialize<'de> for ReferenceSubject {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (keys, values) = (["name", "digest"], (None, None));
        (deserializer.deserialize_map(FieldPair { keys, values })).map(Self)
    }
}

/// Each subject's name and digests.
type SubjectRows = Vec<(Option<String>, Vec<String>)>;

fn parse_reference_subjects(payload: &[u8]) -> Option<SubjectRows> {
    let ReferenceStatement((subjects, statement_type)) =
        serde_json::from_str(str::from_utf8(payload).ok()?).ok()?;
    let version = (statement_type.as_ref()?).strip_prefix("https://in-toto.io/Statement/")?;
    let create_row = |ReferenceSubject((name, digest))| {
        let digests = (digest.unwrap_or_default().into_iter()).filter_map(|(algorithm, value)| {
            Some(format!(
                "{algorithm}:{}",
                value.as_str()?.to_ascii_lowercase()
            ))
        });
        (Some(name.unwrap_or_default()), digests.collect())
    };
    let rows = subjects?.into_iter().map(create_row).collect();
    ["v1", "v0.1"].contains(&version).then_some(rows)
}

/// Returns whether `bytes` was an in-toto statement.
pub fn check_input(bytes: &[u8]) -> bool {
    let statement = Statement::Dsse {
        payload_type: IN_TOTO_PAYLOAD_TYPE.to_owned(),
        payload: bytes.to_vec().into(),
    };
    let rows = Vec::from_iter(get_subjects(&statement).iter().map(|subject| {
        let digests = Vec::from_iter(subject.iter_digests().map(str::to_owned));
        (subject.get_name().map(str::to_owned), digests)
    }));
    let reference_rows = parse_reference_subjects(bytes);
    let is_statement = reference_rows.is_some();
    let payload_row = (None, vec![format!("sha256:{}", Hash::digest(bytes))]);
    let text = String::from_utf8_lossy(bytes);
    assert_eq!(rows, reference_rows.unwrap_or(vec![payload_row]), "{text}");
    // What a lenient parser takes for a statement is either indexed by its subjects or rejected.
    if let Ok(value) = serde_json::from_slice::<Value>(bytes)
        && value["subject"].is_array()
    {
        assert!(is_statement || check_unambiguous(&statement).is_err());
    }
    is_statement
}

/// Wraps `subjects`, which are the elements of a JSON array.
pub fn create_payload(subjects: &str) -> Vec<u8> {
    format!(r#"{{"_type":"https://in-toto.io/Statement/v1","subject":[{subjects}],"predicate":[1e999]}}"#)
        .into_bytes()
}

pub fn create_seed_inputs() -> Vec<Vec<u8>> {
    [
        r#"{"name":"a.tgz","digest":{"sha512":"0A","sha256":"1b"}},{},{"name":"\u00e9\ud83d\ude00"}"#,
        r#"{"digest":{"a":"1","b":2,"a":"3","b":"4","c":"5","c":null,"":0,"":"","A":"6"},"Digest":{"d":"7"}}"#,
        r#"{"digest":{"x":[1e308,-1,true,{"\ud83d\ude00":[{"y":"\ud83d\ude00"}]}]},"uri":"\ud800"}"#,
        r#"{"digest":{"x":{"$serde_json::private::RawValue":"\"0A\""},"y":[{"$serde_json::private::RawValue":"[1e308]"}]}}"#,
    ]
    .map(create_payload)
    .into()
}
