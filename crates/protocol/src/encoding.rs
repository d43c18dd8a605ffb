//! The canonical encoding: a versioned domain tag, a zero byte, then the Borsh fields.

use std::io::{self, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use sha2::{Digest, Sha256};

use crate::Hash;

#[derive(Debug, thiserror::Error)]
pub enum DecodeError {
    #[error("the input does not start with the domain tag {0:?}")]
    Tag(&'static str),
    #[error("malformed {name}: {source}")]
    Body {
        name: &'static str,
        source: io::Error,
    },
}

/// An object that is hashed or signed. Every value has exactly one encoding.
pub trait Canonical: BorshSerialize + BorshDeserialize {
    const DOMAIN_TAG: &'static str;

    fn to_canonical_bytes(&self) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(256);
        write_canonical(self, &mut bytes);
        bytes
    }

    fn from_canonical_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        let body = bytes
            .strip_prefix(Self::DOMAIN_TAG.as_bytes())
            .and_then(|rest| rest.strip_prefix(&[0]))
            .ok_or(DecodeError::Tag(Self::DOMAIN_TAG))?;
        borsh::from_slice(body).map_err(|source| DecodeError::Body {
            name: Self::DOMAIN_TAG,
            source,
        })
    }

    /// Returns the SHA-256 digest of the canonical encoding.
    fn compute_hash(&self) -> Hash {
        let mut writer = HashWriter(Sha256::new());
        write_canonical(self, &mut writer);
        Hash(writer.0.finalize().into())
    }
}

fn write_canonical<T: Canonical>(value: &T, writer: &mut impl Write) {
    writer
        .write_all(T::DOMAIN_TAG.as_bytes())
        .and_then(|()| writer.write_all(&[0]))
        .and_then(|()| value.serialize(writer))
        .expect("an in-memory writer does not fail, and no field reaches 4 GiB");
}

struct HashWriter(Sha256);

impl Write for HashWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.update(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
