//! JSON helpers for the files and bodies that users supply.

mod abbreviation;
mod strict;

pub use abbreviation::abbreviate_message;
use serde::Deserialize;
use strict::Strict;

#[derive(Debug, thiserror::Error)]
#[error("{path}: {source}")]
pub struct JsonError {
    /// The path of the offending field, such as `groups[3].threshold`.
    pub path: String,
    pub source: serde_json::Error,
}

/// Parses one JSON document, ignoring a UTF-8 byte order mark (RFC 8259, section 8.1).
/// A struct must be an object, and a unit variant a string.
pub fn parse_json<'de, T: Deserialize<'de>>(bytes: &'de [u8]) -> Result<T, JsonError> {
    const ROOT_PATH: &str = "JSON document";
    let bytes = bytes.strip_prefix(b"\xef\xbb\xbf").unwrap_or(bytes);
    let mut deserializer = serde_json::Deserializer::from_slice(bytes);
    let result = T::deserialize(Strict(&mut deserializer));
    let result = result.and_then(|value| deserializer.end().map(|()| value));
    // Tracking the path allocates for each field, so only a failed parse pays for it.
    result.map_err(|source| {
        let mut deserializer = serde_json::Deserializer::from_slice(bytes);
        let find_path =
            || serde_path_to_error::deserialize::<_, T>(Strict(&mut deserializer)).err();
        // The path would hold copies of an unknown field's name, which can be the whole input.
        let path = (!abbreviation::is_abbreviated(&source))
            .then(find_path)
            .flatten()
            .map(|error| error.path().to_string())
            .filter(|path| path != "." && path != "?")
            .unwrap_or_else(|| ROOT_PATH.to_owned());
        JsonError { path, source }
    })
}

/// Serde adapter for standard padded base64.
pub mod base64_bytes {
    use std::{fmt, sync::LazyLock};

    use base64::{Engine, display::Base64Display, engine, engine::general_purpose::PAD};
    use bytes::Bytes;
    use serde::{Deserializer, Serializer, de};

    #[cfg(any(target_arch = "x86_64", target_arch = "aarch64"))]
    pub static ENGINE: LazyLock<engine::Simd> = LazyLock::new(|| engine::Simd::standard(PAD));
    #[cfg(not(any(target_arch = "x86_64", target_arch = "aarch64")))]
    pub static ENGINE: LazyLock<engine::GeneralPurpose> =
        LazyLock::new(|| engine::GeneralPurpose::new(&base64::alphabet::STANDARD, PAD));

    pub fn serialize<S: Serializer>(bytes: &Bytes, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&Base64Display::new(bytes, &*ENGINE))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Bytes, D::Error> {
        deserializer.deserialize_str(Base64Visitor)
    }

    /// Decodes the input's own text, without a copy.
    struct Base64Visitor;

    impl de::Visitor<'_> for Base64Visitor {
        type Value = Bytes;

        fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
            formatter.write_str("a string")
        }

        fn visit_str<E: de::Error>(self, text: &str) -> Result<Bytes, E> {
            (ENGINE.decode(text).map(Bytes::from))
                .map_err(|error| E::custom(format_args!("invalid base64: {error}")))
        }
    }
}
