//! The `digest` object of one subject, in memory that is a small multiple of its text.

use std::{cmp::Ordering, fmt, iter, ops::Range};

use serde::{
    Deserialize, Deserializer,
    de::{DeserializeSeed, Error, MapAccess, SeqAccess, Visitor, value::MapDeserializer},
};
use serde_json::value::RawValue;

use super::Text;

/// `serde_json::Value` reads an object with this first key as the JSON in that key's string. The index
/// of stored segments was computed with that type, so this parser must do the same.
const EMBEDDED_JSON_KEY: &str = "$serde_json::private::RawValue";

/// Sorted by algorithm. Of a repeated algorithm it has the last value.
#[derive(Default)]
pub(crate) struct DigestSet {
    text: String,
    entries: Vec<Entry>,
    /// The algorithm of a digest that other parsers can read differently.
    pub(super) ambiguous_algorithm: Option<String>,
}

/// Offsets in `DigestSet::text`. A value that is a string follows its algorithm and a colon.
struct Entry {
    algorithm: Range<u32>,
    end: u32,
}

impl Entry {
    fn get_algorithm<'a>(&self, text: &'a str) -> &'a str {
        &text[self.algorithm.start as usize..self.algorithm.end as usize]
    }

    fn get_label<'a>(&self, text: &'a str) -> Option<&'a str> {
        (self.end > self.algorithm.end)
            .then(|| &text[self.algorithm.start as usize..self.end as usize])
    }
}

impl DigestSet {
    pub(super) fn clear(&mut self) {
        self.text.clear();
        self.entries.clear();
    }

    pub(crate) fn iter_algorithms(&self) -> impl Iterator<Item = &str> {
        (self.entries.iter()).map(|entry| entry.get_algorithm(&self.text))
    }

    /// Yields `ALGORITHM:VALUE` for each value that is a string, with the value in lower case.
    pub(crate) fn iter_labels(&self) -> impl Iterator<Item = &str> {
        (self.entries.iter()).filter_map(|entry| entry.get_label(&self.text))
    }

    /// The inner option is `None` for a value that is not a string.
    pub(crate) fn find_value(&self, algorithm: &str) -> Option<Option<&str>> {
        let compare_entry = |entry: &Entry| entry.get_algorithm(&self.text).cmp(algorithm);
        let entry = &self.entries[self.entries.binary_search_by(compare_entry).ok()?];
        Some((entry.get_label(&self.text)).map(|label| &label[algorithm.len() + 1..]))
    }

    fn push_entry(&mut self, algorithm: &str, value: Option<&str>) {
        let start = self.text.len() as u32;
        self.text.push_str(algorithm);
        let algorithm_end = self.text.len();
        if let Some(value) = value {
            self.text.extend([":", value]);
            self.text[algorithm_end..].make_ascii_lowercase();
        }
        self.entries.push(Entry {
            algorithm: start..algorithm_end as u32,
            end: self.text.len() as u32,
        });
    }

    fn sort_entries(&mut self) {
        let text = &self.text;
        let compare_ignoring_case = |left: &Entry, right: &Entry| {
            let [left, right] = [left, right].map(|entry| {
                (entry.get_algorithm(text).bytes()).map(|byte| byte.to_ascii_lowercase())
            });
            left.cmp(right)
        };
        self.entries.sort_unstable_by(compare_ignoring_case);
        if let Some(pair) = (self.entries.windows(2))
            .find(|pair| compare_ignoring_case(&pair[0], &pair[1]) == Ordering::Equal)
        {
            self.ambiguous_algorithm = Some(pair[0].get_algorithm(text).to_owned());
        }
        // The later of two equal algorithms comes first. Its start is equal only if the earlier entry
        // has no text, and then its end decides.
        self.entries.sort_unstable_by(|left, right| {
            (left.get_algorithm(text).cmp(right.get_algorithm(text)))
                .then((right.algorithm.start, right.end).cmp(&(left.algorithm.start, left.end)))
        });
        (self.entries).dedup_by_key(|entry| entry.get_algorithm(text));
    }
}

impl<'de> DeserializeSeed<'de> for &mut DigestSet {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<(), D::Error> {
        deserializer.deserialize_map(self)
    }
}

impl<'de> Visitor<'de> for &mut DigestSet {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an object of digests")
    }

    fn visit_map<M: MapAccess<'de>>(self, mut map: M) -> Result<(), M::Error> {
        let mut unchecked = Vec::new();
        while let Some(Text(algorithm)) = map.next_key()? {
            let mut value = map.next_value_seed(ValueSeed(&mut unchecked))?;
            // Loops and not recursion, since each embedded text starts at depth 0 again.
            while let DigestValue::EmbeddedJson(json) = value {
                self.ambiguous_algorithm = Some(algorithm.to_string());
                value = parse_embedded_json(&json, &mut unchecked).map_err(M::Error::custom)?;
            }
            while let Some(json) = unchecked.pop() {
                let nested =
                    parse_embedded_json(&json, &mut unchecked).map_err(M::Error::custom)?;
                nested.discard_into(&mut unchecked);
            }
            match value {
                DigestValue::String(text) => self.push_entry(&algorithm, Some(&text)),
                _ => self.push_entry(&algorithm, None),
            }
        }
        self.sort_entries();
        Ok(())
    }
}

enum DigestValue {
    String(String),
    EmbeddedJson(String),
    Other,
}

impl DigestValue {
    fn discard_into(self, unchecked: &mut Vec<String>) {
        if let Self::EmbeddedJson(json) = self {
            unchecked.push(json);
        }
    }
}

fn parse_embedded_json(json: &str, unchecked: &mut Vec<String>) -> serde_json::Result<DigestValue> {
    // `Value` applies the checks of this type first.
    Box::<RawValue>::deserialize(MapDeserializer::<_, serde_json::Error>::new(iter::once((
        EMBEDDED_JSON_KEY,
        json,
    ))))?;
    let mut deserializer = serde_json::Deserializer::from_str(json);
    let value = ValueSeed(unchecked).deserialize(&mut deserializer)?;
    deserializer.end().map(|()| value)
}

/// Accepts exactly what `serde_json::Value` accepts, and keeps no nested value. `IgnoredAny` would also
/// accept `1e999`, a lone surrogate and any depth. It collects the nested embedded texts for its caller.
struct ValueSeed<'a>(&'a mut Vec<String>);

impl<'de> DeserializeSeed<'de> for ValueSeed<'_> {
    type Value = DigestValue;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<DigestValue, D::Error> {
        deserializer.deserialize_any(self)
    }
}

impl<'de> Visitor<'de> for ValueSeed<'_> {
    type Value = DigestValue;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a JSON value")
    }

    fn visit_unit<E>(self) -> Result<DigestValue, E> {
        Ok(DigestValue::Other)
    }

    fn visit_bool<E>(self, _: bool) -> Result<DigestValue, E> {
        Ok(DigestValue::Other)
    }

    fn visit_i64<E>(self, _: i64) -> Result<DigestValue, E> {
        Ok(DigestValue::Other)
    }

    fn visit_u64<E>(self, _: u64) -> Result<DigestValue, E> {
        Ok(DigestValue::Other)
    }

    fn visit_f64<E>(self, _: f64) -> Result<DigestValue, E> {
        Ok(DigestValue::Other)
    }

    fn visit_str<E>(self, text: &str) -> Result<DigestValue, E> {
        Ok(DigestValue::String(text.to_owned()))
    }

    fn visit_seq<S: SeqAccess<'de>>(self, mut elements: S) -> Result<DigestValue, S::Error> {
        while let Some(element) = elements.next_element_seed(ValueSeed(self.0))? {
            element.discard_into(self.0);
        }
        Ok(DigestValue::Other)
    }

    fn visit_map<M: MapAccess<'de>>(self, mut map: M) -> Result<DigestValue, M::Error> {
        let mut key = map.next_key::<Text>()?;
        if key.as_ref().is_some_and(|key| key.0 == EMBEDDED_JSON_KEY) {
            return map.next_value().map(DigestValue::EmbeddedJson);
        }
        while key.is_some() {
            map.next_value_seed(ValueSeed(self.0))?.discard_into(self.0);
            key = map.next_key()?;
        }
        Ok(DigestValue::Other)
    }
}
