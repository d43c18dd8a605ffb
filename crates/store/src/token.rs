//! The stored record of a bearer token or a trusted publisher.

use std::{
    collections::HashSet,
    io::{self, Read, Write},
};

use borsh::{BorshDeserialize, BorshSerialize};
use frostproof_protocol::{Hash, Name, PublisherRule};

use crate::records::read_extension;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TokenRecord {
    /// The SHA-256 digest of the token, which is not stored.
    pub token_hash: Hash,
    pub id: String,
    pub name: String,
    pub scope: TokenScope,
    pub created_at_unix_ms: u64,
    pub limits: TokenLimits,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RevokedToken {
    pub revoked_at_unix_ms: u64,
    pub record: TokenRecord,
}

/// The default is encoded as no bytes, as in command version 1, and any other value needs version 2.
/// So a [`TokenRecord`] must come last in a command or a stored value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TokenLimits {
    pub is_read_only: bool,
    pub expires_at_unix_ms: Option<u64>,
}

impl BorshSerialize for TokenLimits {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        if *self == Self::default() {
            return Ok(());
        }
        (self.is_read_only, self.expires_at_unix_ms).serialize(writer)
    }
}

impl BorshDeserialize for TokenLimits {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (is_read_only, expires_at_unix_ms) = read_extension(reader)?.unwrap_or_default();
        Ok(Self {
            is_read_only,
            expires_at_unix_ms,
        })
    }
}

impl TokenRecord {
    /// Orders tokens by age, and those of one millisecond by a hash of their id.
    pub fn get_sort_key(&self) -> u128 {
        let id_hash = Hash::digest(self.id.as_bytes()).0;
        let suffix = u64::from_be_bytes(*id_hash.first_chunk().expect("a hash has 32 bytes"));
        u128::from(self.created_at_unix_ms) << 64 | u128::from(suffix)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum TokenScope {
    Admin,
    AllGroups,
    Groups(Vec<Name>),
    /// The record has no secret, and stands for each ID token that matches `rule`. Needs command version 4.
    Publisher {
        /// `None` means all groups.
        groups: Option<Vec<Name>>,
        rule: Box<PublisherRule>,
    },
}

impl TokenScope {
    /// Returns `None` if the scope has all groups.
    pub fn get_groups(&self) -> Option<&[Name]> {
        match self {
            Self::Admin | Self::AllGroups => None,
            Self::Groups(groups) => Some(groups),
            Self::Publisher { groups, .. } => groups.as_deref(),
        }
    }

    /// Returns `None` for a bearer token.
    pub fn get_rule(&self) -> Option<&PublisherRule> {
        match self {
            Self::Publisher { rule, .. } => Some(rule),
            _ => None,
        }
    }

    pub fn includes(&self, group: &Name) -> bool {
        self.get_groups()
            .is_none_or(|groups| groups.contains(group))
    }

    /// Returns an equivalent of [`Self::includes`] that takes constant time for each call.
    pub fn create_filter(&self) -> impl Fn(&Name) -> bool {
        let groups: Option<HashSet<_>> = self.get_groups().map(HashSet::from_iter);
        move |group| groups.as_ref().is_none_or(|groups| groups.contains(group))
    }
}
