//! The manifest, checked for structure and indexed. Curve checks are the provision crate's job.

mod document;
mod edition_header;
mod group;
mod records;

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    sync::{Arc, OnceLock},
};

use serde::Deserialize;

pub use document::*;
pub use edition_header::EditionHeader;
pub use group::Group;
pub use records::{EditionRecords, RecordKey, RecordKind};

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
    #[error("the records of kind {0:?} are malformed or incomplete")]
    Records(RecordKind),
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
    groups_by_id: BTreeMap<Name, Arc<Group>>,
    groups_by_hash: HashMap<Hash, Arc<Group>>,
    peers: HashMap<PublicKey, Peer>,
    digest: OnceLock<Hash>,
}

impl Manifest {
    pub fn from_json(bytes: &[u8]) -> Result<Self, ManifestError> {
        #[derive(Deserialize)]
        struct VersionField {
            version: u32,
        }
        // Another version may have other fields, and then the version is the cause to report.
        Self::new(parse_json(bytes).map_err(|error| match parse_json(bytes) {
            Ok(VersionField { version }) if version != MANIFEST_VERSION => {
                ManifestError::Version(version)
            }
            _ => error.into(),
        })?)
    }

    pub fn new(document: ManifestDocument) -> Result<Self, ManifestError> {
        if document.version != MANIFEST_VERSION {
            return Err(ManifestError::Version(document.version));
        }
        let peers = index_peers(&document)?;
        let signers = document
            .signers
            .iter()
            .map(|signer| (&signer.name, signer))
            .collect();
        let mut requesters = HashMap::new();
        for requester in &document.requesters {
            if requesters.insert(&requester.name, requester).is_some() {
                return Err(create_entry_error(
                    "requester",
                    &requester.name,
                    "the name is repeated",
                ));
            }
        }

        let mut groups_by_id = BTreeMap::new();
        let mut groups_by_hash = HashMap::with_capacity(document.groups.len());
        let mut group_keys = HashSet::with_capacity(document.groups.len());
        for entry in &document.groups {
            let group = Group::resolve(entry, &document.deployment_id, &signers, &requesters)
                .map(Arc::new)
                .map_err(|cause| create_entry_error("group", &entry.id, cause))?;
            if groups_by_id
                .insert(entry.id.clone(), group.clone())
                .is_some()
            {
                return Err(create_entry_error("group", &entry.id, "the id is repeated"));
            }
            if !group_keys.insert(entry.group_key) {
                return Err(create_entry_error(
                    "group",
                    &entry.id,
                    "another group has the same group_key",
                ));
            }
            groups_by_hash.insert(group.descriptor_hash, group);
        }
        Ok(Self {
            document,
            groups_by_id,
            groups_by_hash,
            peers,
            digest: OnceLock::new(),
        })
    }

    /// Identifies the edition. The first call hashes the whole document.
    pub fn get_digest(&self) -> Hash {
        *self.digest.get_or_init(|| self.document.compute_digest())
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
        self.groups_by_id.get(id)
    }

    pub fn get_group_by_hash(&self, descriptor_hash: &Hash) -> Option<&Arc<Group>> {
        self.groups_by_hash.get(descriptor_hash)
    }

    pub fn get_groups(&self) -> &BTreeMap<Name, Arc<Group>> {
        &self.groups_by_id
    }

    pub fn get_peer(&self, key: &PublicKey) -> Option<&Peer> {
        self.peers.get(key)
    }

    pub fn get_signer(&self, operator_key: &PublicKey) -> Option<&SignerEntry> {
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
