//! An entry of a manifest that successive editions share in memory, with its hash.

use std::{
    fmt,
    ops::{Deref, DerefMut},
    sync::{Arc, OnceLock},
};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{
    DecodeError, Hash,
    wire::{decode_message, encode_message},
};

/// A copy-on-write pointer. So an unchanged entry is neither copied, compared nor hashed again.
pub struct Record<T>(Arc<Inner<T>>);

#[derive(Clone)]
struct Inner<T> {
    /// The SHA-256 and the size of the Borsh encoding.
    digest: OnceLock<(Hash, u32)>,
    entry: T,
}

fn compute_digest(bytes: &[u8]) -> (Hash, u32) {
    (Hash::digest(bytes), bytes.len() as u32)
}

impl<T> Record<T> {
    pub fn is_shared_with(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl<T: BorshSerialize> Record<T> {
    pub(super) fn get_digest(&self) -> (Hash, u32) {
        *(self.0.digest).get_or_init(|| compute_digest(&encode_message(&self.0.entry)))
    }
}

impl<T: BorshDeserialize> Record<T> {
    /// Borsh has one encoding for each value, so `bytes` have the entry's digest.
    pub(super) fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        Ok(Self(Arc::new(Inner {
            entry: decode_message(bytes)?,
            digest: compute_digest(bytes).into(),
        })))
    }
}

impl<T> From<T> for Record<T> {
    fn from(entry: T) -> Self {
        let digest = OnceLock::new();
        Self(Arc::new(Inner { digest, entry }))
    }
}

impl<T> Clone for Record<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<T> Deref for Record<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0.entry
    }
}

impl<T: Clone> DerefMut for Record<T> {
    fn deref_mut(&mut self) -> &mut T {
        let inner = Arc::make_mut(&mut self.0);
        inner.digest.take();
        &mut inner.entry
    }
}

impl<T: PartialEq> PartialEq for Record<T> {
    fn eq(&self, other: &Self) -> bool {
        self.is_shared_with(other) || self.0.entry == other.0.entry
    }
}

impl<T: Eq> Eq for Record<T> {}

impl<T: fmt::Debug> fmt::Debug for Record<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.entry.fmt(formatter)
    }
}

impl<T: Serialize> Serialize for Record<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.0.entry.serialize(serializer)
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Record<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        T::deserialize(deserializer).map(Self::from)
    }
}
