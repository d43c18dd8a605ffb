//! The manifest, checked for structure and indexed. Curve checks are the provision crate's job.

mod change;
mod content;
mod document;
mod edition_header;
mod group;
mod group_index;
mod record;

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    sync::{Arc, OnceLock},
};

use serde::Deserialize;

pub use change::EditionChange;
pub use content::Content;
pub use document::*;
pub use edition_header::EditionHeader;
pub use group::Group;
use group_index::GroupIndex;
pub use record::Record;

use crate::{
    Hash, Name, PublicKey,
    json::{JsonError, parse_json},
};

#[derive(Debug, thiserror::Error)]
pub enum ManifestError {
    #[error(transparent)]
    Json(#[from] JsonError),
    #[error("version is {0}, but this release reads manifest version {MANIFEST_VERSION}")]
    Version(u32),
    #[error("{entry}: {cause}")]
    Entry { entry: String, cause: String },
    #[error("invalid change of an edition: {0}")]
    Change(String),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Role {
    Gateway,
    Coordinator,
    Signer,
}

/// The node that owns a key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Peer {
    pub name: Name,
    pub role: Role,
    /// The index into the document's list for that role.
    pub index: usize,
    pub retired: bool,
}

#[derive(Debug)]
pub struct Manifest {
    document: ManifestDocument,
    index: GroupIndex,
    peers: HashMap<PublicKey, Peer>,
    content_digest: OnceLock<(Hash, u64)>,
    digest: OnceLock<Hash>,
}

impl ManifestDocument {
    pub fn from_json(bytes: &[u8]) -> Result<Self, ManifestError> {
        #[derive(Deserialize)]
        struct VersionField {
            version: u32,
        }
        // Another version may have other fields, and then the version is the cause to report.
        parse_json(bytes).map_err(|error| match parse_json(bytes) {
            Ok(VersionField { version }) if version != MANIFEST_VERSION => {
                ManifestError::Version(version)
            }
            _ => error.into(),
        })
    }
}

impl Manifest {
    pub fn from_json(bytes: &[u8]) -> Result<Self, ManifestError> {
        Self::new(ManifestDocument::from_json(bytes)?)
    }

    pub fn new(document: ManifestDocument) -> Result<Self, ManifestError> {
        Self::with_base(document, None)
    }

    /// Equals [`Self::new`], but shares with `base` each entry and group that has not changed.
    pub fn with_base(
        mut document: ManifestDocument,
        base: Option<&Self>,
    ) -> Result<Self, ManifestError> {
        if document.version != MANIFEST_VERSION {
            return Err(ManifestError::Version(document.version));
        }
        if let Some(base) = base {
            share_records(&mut document.requesters, &base.document.requesters);
            share_records(&mut document.signers, &base.document.signers);
        }
        Ok(Self {
            peers: index_peers(&document)?,
            index: GroupIndex::new(&mut document, base)?,
            document,
            content_digest: OnceLock::new(),
            digest: OnceLock::new(),
        })
    }

    /// Identifies the edition. The first call blocks like that of [`Self::get_content_digest`].
    pub fn get_digest(&self) -> Hash {
        *(self.digest).get_or_init(|| self.document.compute_digest(self.get_content_digest().0))
    }

    /// The first call runs [`Content::compute_digest`].
    pub fn get_content_digest(&self) -> (Hash, u64) {
        *(self.content_digest).get_or_init(|| self.document.get_content().compute_digest())
    }

    /// Takes time in proportion to the number of requesters.
    pub fn find_former_gateway(&self, key: &PublicKey) -> Option<FormerGateway> {
        (self.get_document().requesters.iter())
            .find_map(|entry| entry.former_gateway.filter(|_| entry.key == *key))
    }

    pub fn get_document(&self) -> &ManifestDocument {
        &self.document
    }

    pub fn get_group(&self, id: &str) -> Option<&Arc<Group>> {
        self.index.groups_by_id.get(id)
    }

    pub fn get_group_by_hash(&self, descriptor_hash: &Hash) -> Option<&Arc<Group>> {
        (self.find_group_index(descriptor_hash)).map(|index| &self.index.groups[index])
    }

    /// Returns the index in [`Self::get_ordered_groups`].
    pub fn find_group_index(&self, descriptor_hash: &Hash) -> Option<usize> {
        Some(*self.index.indexes_by_hash.get(descriptor_hash)? as usize)
    }

    /// Returns the number of groups that are not retired.
    pub fn count_active_groups(&self) -> usize {
        self.index.groups.len() - self.index.retired_count
    }

    pub fn has_group_key(&self, group_key: &PublicKey) -> bool {
        self.index.group_keys.contains(group_key)
    }

    /// In the order of the document.
    pub fn get_ordered_groups(&self) -> &[Arc<Group>] {
        &self.index.groups
    }

    /// Skips the groups that this manifest shares with `other`, without reading them.
    /// The result includes each changed group, and may include others: see [`Self::with_base`].
    pub fn iter_changed_groups<'a>(
        &'a self,
        other: Option<&'a Self>,
    ) -> impl Iterator<Item = &'a Arc<Group>> + Clone {
        let others = other.map_or(&[][..], Self::get_ordered_groups);
        (self.index.groups.iter().enumerate())
            .filter(|(index, group)| {
                !others
                    .get(*index)
                    .is_some_and(|other| Arc::ptr_eq(group, other))
            })
            .map(|(_, group)| group)
    }

    pub fn get_groups(&self) -> &BTreeMap<Name, Arc<Group>> {
        &self.index.groups_by_id
    }

    pub fn get_peer(&self, key: &PublicKey) -> Option<&Peer> {
        self.peers.get(key)
    }

    pub fn get_signer(&self, operator_key: &PublicKey) -> Option<&Record<SignerEntry>> {
        let peer = self
            .get_peer(operator_key)
            .filter(|peer| peer.role == Role::Signer)?;
        self.document.signers.get(peer.index)
    }

    pub fn get_coordinator(&self, key: &PublicKey) -> Option<&CoordinatorEntry> {
        let peer = self
            .get_peer(key)
            .filter(|peer| peer.role == Role::Coordinator)?;
        self.document.coordinators.get(peer.index)
    }
}

fn share_records<T: PartialEq>(records: &mut [Record<T>], base: &[Record<T>]) {
    for (record, other) in records.iter_mut().zip(base) {
        if !record.is_shared_with(other) && record == other {
            *record = other.clone();
        }
    }
}

fn index_peers(document: &ManifestDocument) -> Result<HashMap<PublicKey, Peer>, ManifestError> {
    let gateways = document
        .gateways
        .iter()
        .map(|node| (Role::Gateway, &node.name, node.key, false));
    let coordinators = document
        .coordinators
        .iter()
        .map(|node| (Role::Coordinator, &node.name, node.key, node.retired));
    let signers = document
        .signers
        .iter()
        .map(|node| (Role::Signer, &node.name, node.key, node.retired));

    let mut names = HashSet::new();
    let mut peers = HashMap::new();
    for (index, (role, name, key, retired)) in gateways
        .enumerate()
        .chain(coordinators.enumerate())
        .chain(signers.enumerate())
    {
        if !names.insert(name) {
            return Err(create_entry_error("node", name, "the name is repeated"));
        }
        if let Some(other) = peers.insert(
            key,
            Peer {
                name: name.clone(),
                role,
                index,
                retired,
            },
        ) {
            return Err(create_entry_error(
                "node",
                name,
                format!("node {} has the same key", other.name),
            ));
        }
    }
    Ok(peers)
}

fn create_entry_error(kind: &str, name: &Name, cause: impl Into<String>) -> ManifestError {
    ManifestError::Entry {
        entry: format!("{kind} {name}"),
        cause: cause.into(),
    }
}
