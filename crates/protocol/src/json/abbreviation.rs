//! Error messages of bounded length. A message can quote its input, and escaping multiplies the size.

use std::fmt::{self, Display, Write};

use serde::de;

const MAX_MESSAGE_BYTES: usize = 1024;
const ELLIPSIS: &str = "...";

/// Formats at most 1,024 bytes of `message`, and never builds the rest.
pub fn abbreviate_message(message: impl Display) -> String {
    let mut writer = BoundedWriter(String::new());
    if write!(writer, "{message}").is_err() {
        writer.0.push_str(ELLIPSIS);
    }
    writer.0
}

pub(super) fn is_abbreviated(message: &impl Display) -> bool {
    message.to_string().len() >= MAX_MESSAGE_BYTES
}

struct BoundedWriter(String);

impl Write for BoundedWriter {
    fn write_str(&mut self, text: &str) -> fmt::Result {
        let end = text.floor_char_boundary(MAX_MESSAGE_BYTES - self.0.len());
        self.0.push_str(&text[..end]);
        (end == text.len()).then_some(()).ok_or(fmt::Error)
    }
}

/// The error type for a visitor that is given a string of any length.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(super) struct AbbreviatedError(String);

impl de::Error for AbbreviatedError {
    fn custom<T: Display>(message: T) -> Self {
        Self(abbreviate_message(message))
    }

    fn invalid_type(unexpected: de::Unexpected, expected: &dyn de::Expected) -> Self {
        let unexpected = match unexpected {
            de::Unexpected::Unit => de::Unexpected::Other("null"),
            other => other,
        };
        Self::custom(format_args!(
            "invalid type: {unexpected}, expected {expected}"
        ))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use serde::Deserialize;

    use super::*;
    use crate::{Format, Hash, Name, json::parse_json};

    #[derive(Debug, Default, Deserialize)]
    #[serde(default, deny_unknown_fields)]
    struct Document {
        number: u64,
        flag: bool,
        list: Vec<f64>,
        map: BTreeMap<u8, u8>,
        format: Option<Format>,
        name: Option<Name>,
        hash: Option<Hash>,
    }

    #[test]
    fn no_error_quotes_all_of_a_long_string() {
        let string = format!("\"{}\"", "\u{7f}é".repeat(100_000));
        let fields = ["number", "flag", "list", "map", "format", "name", "hash"];
        let documents = fields.map(|field| format!(r#"{{"{field}": {string}}}"#));
        let others = [
            format!("{{{string}: 1}}"),
            format!(r#"{{"list": [{string}]}}"#),
            string,
        ];
        for document in documents.iter().chain(&others) {
            let error = parse_json::<Document>(document.as_bytes()).unwrap_err();
            let length_bytes = error.to_string().len();
            assert!(
                length_bytes < 2 * MAX_MESSAGE_BYTES,
                "{document:.20}: {length_bytes}"
            );
        }
        let document: Document = parse_json(br#"{"map": {"1": 2}, "list": [3]}"#).unwrap();
        assert_eq!((document.map[&1], document.list[0]), (2, 3.0));
    }
}
