//! Names of deployments, groups, nodes and requesters.

use std::{borrow::Borrow, fmt, io, ops::Deref, str::FromStr, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

const MAX_NAME_BYTES: usize = 128;

/// A name that is safe as a URL path segment, a file name and a metric label.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize)]
pub struct Name(Arc<str>);

#[derive(Debug, thiserror::Error)]
#[error(
    "invalid name {0:?}: expected 1 to {MAX_NAME_BYTES} ASCII letters, digits, '.', '_' or '-', starting with a letter or digit"
)]
pub struct NameError(String);

impl FromStr for Name {
    type Err = NameError;

    fn from_str(text: &str) -> Result<Self, NameError> {
        let is_valid = text.len() <= MAX_NAME_BYTES
            && text.starts_with(|first: char| first.is_ascii_alphanumeric())
            && text
                .bytes()
                .all(|byte| byte.is_ascii_alphanumeric() || b"._-".contains(&byte));
        if is_valid {
            Ok(Self(text.into()))
        } else {
            Err(NameError(text.chars().take(MAX_NAME_BYTES + 1).collect()))
        }
    }
}

impl Deref for Name {
    type Target = str;

    fn deref(&self) -> &str {
        &self.0
    }
}

impl Borrow<str> for Name {
    fn borrow(&self) -> &str {
        &self.0
    }
}

impl fmt::Display for Name {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&self.0)
    }
}

impl fmt::Debug for Name {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(&self.0, formatter)
    }
}

fn read_name<R: io::Read>(
    reader: &mut R,
    parse: fn(&str) -> Result<Name, NameError>,
) -> io::Result<Name> {
    // One more byte than a valid name has, so that a longer one is reported like any other.
    let mut buffer = [0; MAX_NAME_BYTES + 1];
    let length = (u32::deserialize_reader(reader)? as usize).min(buffer.len());
    reader.read_exact(&mut buffer[..length])?;
    let text = str::from_utf8(&buffer[..length]).map_err(io::Error::other)?;
    parse(text).map_err(io::Error::other)
}

impl BorshDeserialize for Name {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        read_name(reader, str::parse)
    }
}

/// Decodes a name that recurs throughout a document, so that its copies share one allocation.
pub(crate) mod interned {
    use std::cell::RefCell;

    use foldhash::HashSet;

    use super::*;

    const MAX_INTERNED_COUNT: usize = 1 << 14;

    thread_local!(static NAMES: RefCell<HashSet<Name>> = RefCell::default());

    fn intern_name(text: &str) -> Result<Name, NameError> {
        NAMES.with_borrow_mut(|names| {
            if let Some(name) = names.get(text) {
                return Ok(name.clone());
            }
            if names.len() == MAX_INTERNED_COUNT {
                names.clear();
            }
            let name: Name = text.parse()?;
            names.insert(name.clone());
            Ok(name)
        })
    }

    pub fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Name> {
        read_name(reader, intern_name)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Name, D::Error> {
        intern_name(&<String as Deserialize>::deserialize(deserializer)?).map_err(de::Error::custom)
    }
}

impl Serialize for Name {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(self)
    }
}

impl<'de> Deserialize<'de> for Name {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        <String as Deserialize>::deserialize(deserializer)?
            .parse()
            .map_err(de::Error::custom)
    }
}
