//! Reads a statement's subjects one at a time, so that memory does not grow with their number.
//!
//! The gateways' segments are indexed by the result of [`visit_subjects`], so that must never change.
//! A further kind of ambiguity is therefore only noted for [`check_unambiguous`], and fails no parse.

use std::{fmt, mem};

use serde::{
    Deserializer,
    de::{DeserializeSeed, Error, IgnoredAny, MapAccess, SeqAccess, Visitor},
};
use serde_json::value::RawValue;

use super::{
    IN_TOTO_PAYLOAD_TYPE, PREDICATE_TYPE_KEYS, PREVIOUS_STATEMENT_TYPE, STATEMENT_TYPE, Text,
    digest_set::DigestSet, is_equal_ignoring_case,
};
use crate::AmbiguityError;

/// An error can quote a key or a value of any length.
const MAX_DETAIL_BYTES: usize = 256;

pub(crate) struct Subject<'a> {
    /// Optional in the specification. Empty when absent, so that a name policy still sees the subject.
    pub name: &'a str,
    pub digest: &'a DigestSet,
}

/// Returns false unless the payload is an in-toto statement whose subjects can be read. The caller must
/// then discard what `visit_subject` got.
#[must_use]
pub(crate) fn visit_subjects(
    payload_type: &str,
    payload: &[u8],
    mut visit_subject: impl FnMut(&Subject),
) -> bool {
    is_in_toto_payload_type(payload_type)
        && (Parser::new(&mut visit_subject).parse_payload(payload)).unwrap_or(false)
}

/// Fails if a verifier could take other subjects, or another predicate, from the payload than policies,
/// audit records and searches do.
pub(crate) fn check_unambiguous(payload_type: &str, payload: &[u8]) -> Result<(), AmbiguityError> {
    if !is_in_toto_payload_type(payload_type) {
        return Ok(());
    }
    let mut ignore_subject = |_: &Subject| {};
    let mut parser = Parser::new(&mut ignore_subject);
    let detail = match parser.parse_payload(payload) {
        Ok(true) => (parser.ambiguous_key.or(parser.digest.ambiguous_algorithm))
            .map(|key| describe_ambiguous_key(&key)),
        // cosign reads the subjects of any `_type`, but the index would have none.
        Ok(false) => has_subject_list(payload).then(|| {
            format!("its _type is neither {STATEMENT_TYPE} nor {PREVIOUS_STATEMENT_TYPE}")
        }),
        Err(error) => has_subject_list(payload).then(|| error.to_string()),
    };
    detail.map_or(Ok(()), |mut detail| {
        detail.truncate(detail.floor_char_boundary(MAX_DETAIL_BYTES));
        Err(AmbiguityError::InToto(detail))
    })
}

/// The specification also allows `application/vnd.in-toto.PREDICATE+json`.
fn is_in_toto_payload_type(payload_type: &str) -> bool {
    payload_type == IN_TOTO_PAYLOAD_TYPE
        || payload_type.starts_with("application/vnd.in-toto.") && payload_type.ends_with("+json")
}

fn describe_ambiguous_key(key: &str) -> String {
    let key = &key[..key.floor_char_boundary(MAX_DETAIL_BYTES / 2)];
    format!("the key {key:?} is repeated, in another letter case, or has an ambiguous value")
}

struct Parser<'a> {
    visit_subject: &'a mut dyn FnMut(&Subject),
    /// Of the current subject.
    digest: DigestSet,
    ambiguous_key: Option<String>,
}

impl<'a> Parser<'a> {
    fn new(visit_subject: &'a mut dyn FnMut(&Subject)) -> Self {
        Self {
            visit_subject,
            digest: DigestSet::default(),
            ambiguous_key: None,
        }
    }

    /// Returns whether the payload has subjects and a known `_type`.
    fn parse_payload(&mut self, payload: &[u8]) -> serde_json::Result<bool> {
        let text = str::from_utf8(payload).map_err(serde_json::Error::custom)?;
        let mut deserializer = serde_json::Deserializer::from_str(text);
        let is_statement = deserializer.deserialize_map(StatementVisitor(self))?;
        deserializer.end().map(|()| is_statement)
    }

    /// Returns the index of `key` in `fields.keys`, or `None` if its value is to be skipped.
    fn match_key<E: Error, const N: usize>(
        &mut self,
        fields: &mut Fields<N>,
        key: &str,
    ) -> Result<Option<usize>, E> {
        let is_match = |expected: &&str| *expected == key || is_equal_ignoring_case(key, expected);
        let Some(index) = fields.keys.iter().position(is_match) else {
            return Ok(None);
        };
        let is_exact = key == fields.keys[index];
        if is_exact && !mem::replace(&mut fields.is_present[index], true) {
            return Ok(Some(index));
        }
        if index == 0 || index == 1 && is_exact {
            return Err(E::custom(describe_ambiguous_key(key)));
        }
        self.ambiguous_key = Some(key.to_owned());
        Ok(None)
    }
}

/// The keys of an object that must each occur at most once, and in this letter case. A violation fails
/// the parse for the first key, and so does a repetition of the second.
struct Fields<const N: usize> {
    keys: [&'static str; N],
    is_present: [bool; N],
}

impl<const N: usize> Fields<N> {
    fn new(keys: [&'static str; N]) -> Self {
        let is_present = [false; N];
        Self { keys, is_present }
    }
}

/// Other values are skipped and not decoded, so a lone surrogate, deep nesting or a number beyond `f64`
/// is no error there.
struct StatementVisitor<'p, 'a>(&'p mut Parser<'a>);

impl<'de> Visitor<'de> for StatementVisitor<'_, '_> {
    type Value = bool;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<M: MapAccess<'de>>(self, mut map: M) -> Result<bool, M::Error> {
        let [type_key, other_type_key] = PREDICATE_TYPE_KEYS;
        let mut fields = Fields::new(["subject", "_type", type_key, other_type_key, "predicate"]);
        let mut statement_type = Text::default();
        while let Some(Text(key)) = map.next_key()? {
            match self.0.match_key(&mut fields, &key)? {
                Some(0) => map.next_value_seed(SubjectListVisitor(self.0))?,
                Some(1) => statement_type = map.next_value()?,
                _ => drop(map.next_value::<IgnoredAny>()?),
            }
        }
        let [has_subjects, _, has_type_key, has_other_type_key, _] = fields.is_present;
        if has_type_key && has_other_type_key {
            self.0.ambiguous_key = Some(other_type_key.to_owned());
        }
        Ok(has_subjects && [STATEMENT_TYPE, PREVIOUS_STATEMENT_TYPE].contains(&&*statement_type.0))
    }
}

struct SubjectListVisitor<'p, 'a>(&'p mut Parser<'a>);

impl<'de> DeserializeSeed<'de> for SubjectListVisitor<'_, '_> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<(), D::Error> {
        deserializer.deserialize_seq(self)
    }
}

impl<'de> Visitor<'de> for SubjectListVisitor<'_, '_> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an array of subjects")
    }

    fn visit_seq<S: SeqAccess<'de>>(self, mut elements: S) -> Result<(), S::Error> {
        while (elements.next_element_seed(SubjectVisitor(self.0))?).is_some() {}
        Ok(())
    }
}

struct SubjectVisitor<'p, 'a>(&'p mut Parser<'a>);

impl<'de> DeserializeSeed<'de> for SubjectVisitor<'_, '_> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<(), D::Error> {
        deserializer.deserialize_map(self)
    }
}

impl<'de> Visitor<'de> for SubjectVisitor<'_, '_> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a subject")
    }

    fn visit_map<M: MapAccess<'de>>(self, mut map: M) -> Result<(), M::Error> {
        let (parser, mut fields) = (self.0, Fields::new(["name", "digest"]));
        let mut name = Text::default();
        parser.digest.clear();
        while let Some(Text(key)) = map.next_key()? {
            match parser.match_key(&mut fields, &key)? {
                Some(0) => name = map.next_value()?,
                Some(_) => map.next_value_seed(&mut parser.digest)?,
                None => drop(map.next_value::<IgnoredAny>()?),
            }
        }
        (parser.visit_subject)(&Subject {
            name: &name.0,
            digest: &parser.digest,
        });
        Ok(())
    }
}

/// Returns whether a lenient parser could find a list of subjects. Go's replaces invalid UTF-8 and lone
/// surrogates. Python's also takes `NaN`, a byte order mark and UTF-16, so any malformed object counts.
fn has_subject_list(payload: &[u8]) -> bool {
    let text = String::from_utf8_lossy(payload);
    let mut deserializer = serde_json::Deserializer::from_str(&text);
    (deserializer.deserialize_map(SubjectListSearch)).unwrap_or_else(|_| {
        let is_padding = |byte: &&u8| b"\0\t\n\r \xef\xbb\xbf\xfe\xff".contains(byte);
        payload.iter().find(|byte| !is_padding(byte)) == Some(&b'{')
    })
}

struct SubjectListSearch;

impl<'de> Visitor<'de> for SubjectListSearch {
    type Value = bool;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<M: MapAccess<'de>>(self, mut map: M) -> Result<bool, M::Error> {
        let mut is_found = false;
        while let Some((key, value)) = map.next_entry::<&RawValue, &RawValue>()? {
            is_found |= value.get().starts_with('[')
                && serde_json::from_str(key.get())
                    .is_ok_and(|Text(key)| is_equal_ignoring_case(&key, "subject"));
        }
        Ok(is_found)
    }
}
