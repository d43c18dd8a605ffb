//! The canonical encoding: a versioned domain tag, a zero byte, then the Borsh fields.

use std::{
    io::{self, Write},
    mem,
};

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
        let mut writer = HashWriter {
            hasher: Sha256::new(),
            buffer: [0; _],
            length: 0,
        };
        write_canonical(self, &mut writer);
        let hasher = writer.hasher.chain_update(&writer.buffer[..writer.length]);
        Hash(hasher.finalize().into())
    }
}

fn write_canonical<T: Canonical>(value: &T, writer: &mut impl Write) {
    writer
        .write_all(T::DOMAIN_TAG.as_bytes())
        .and_then(|()| writer.write_all(&[0]))
        .and_then(|()| value.serialize(writer))
        .expect("an in-memory writer does not fail, and no field reaches 4 GiB");
}

/// Most fields are shorter than a block, and the hasher is twice as fast on many blocks at once.
struct HashWriter {
    hasher: Sha256,
    buffer: [u8; 1024],
    length: usize,
}

impl HashWriter {
    #[inline(never)]
    fn hash_buffer_and(&mut self, bytes: &[u8]) {
        self.hasher
            .update(&self.buffer[..mem::take(&mut self.length)]);
        self.hasher.update(bytes);
    }
}

impl Write for HashWriter {
    #[inline]
    fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        match self.buffer.get_mut(self.length..self.length + bytes.len()) {
            Some(destination) => {
                destination.copy_from_slice(bytes);
                self.length += bytes.len();
            }
            None => self.hash_buffer_and(bytes),
        }
        Ok(())
    }

    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_all(bytes).map(|()| bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
