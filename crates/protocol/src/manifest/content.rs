//! The two parts of a document, its header and its content, and their digests.

use borsh::{BorshDeserialize, BorshSerialize};
use sha2::{Digest, Sha256};

use super::{
    CoordinatorEntry, GatewayEntry, GroupEntry, ManifestDocument, Record, RequesterEntry,
    SignerEntry,
};
use crate::{Canonical, Hash, Name};

const CONTENT_TAG: &[u8] = b"frostproof/v1/manifest-content\0";

/// A document without its content.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Header {
    version: u32,
    deployment_id: Name,
    serial: u64,
    gateways: Vec<GatewayEntry>,
    coordinators: Vec<CoordinatorEntry>,
}

impl Header {
    pub fn new(document: &ManifestDocument) -> Self {
        Self {
            version: document.version,
            deployment_id: document.deployment_id.clone(),
            serial: document.serial,
            gateways: document.gateways.clone(),
            coordinators: document.coordinators.clone(),
        }
    }

    pub fn into_document(self) -> ManifestDocument {
        ManifestDocument {
            version: self.version,
            deployment_id: self.deployment_id,
            serial: self.serial,
            gateways: self.gateways,
            coordinators: self.coordinators,
            requesters: Vec::new(),
            signers: Vec::new(),
            groups: Vec::new(),
        }
    }
}

/// The requesters, signers and groups of a document or of an extract. The default is empty.
#[derive(Default, PartialEq)]
pub struct Content<'a> {
    pub requesters: Vec<&'a Record<RequesterEntry>>,
    pub signers: Vec<&'a Record<SignerEntry>>,
    pub groups: Vec<&'a Record<GroupEntry>>,
}

impl Content<'_> {
    /// Returns the hash of the entries' hashes, and the total size of the entries' encodings.
    pub fn compute_digest(&self) -> (Hash, u64) {
        fn hash_list<T: BorshSerialize>(hasher: &mut Sha256, records: &[&Record<T>]) -> u64 {
            // Collected first, so that the cache misses of the records overlap.
            let digests = Vec::from_iter(records.iter().map(|record| record.get_digest()));
            hasher.update((records.len() as u64).to_le_bytes());
            digests.iter().for_each(|(hash, _)| hasher.update(hash.0));
            digests.iter().map(|(_, size)| u64::from(*size)).sum()
        }
        let mut hasher = Sha256::new_with_prefix(CONTENT_TAG);
        let size_bytes = hash_list(&mut hasher, &self.requesters)
            + hash_list(&mut hasher, &self.signers)
            + hash_list(&mut hasher, &self.groups);
        (Hash(hasher.finalize().into()), size_bytes)
    }

    /// The content of `header` is not read.
    pub fn to_document(&self, header: &ManifestDocument) -> ManifestDocument {
        ManifestDocument {
            requesters: self.requesters.iter().copied().cloned().collect(),
            signers: self.signers.iter().copied().cloned().collect(),
            groups: self.groups.iter().copied().cloned().collect(),
            ..header.copy_header()
        }
    }
}

impl ManifestDocument {
    /// Returns the document without its requesters, signers and groups.
    pub fn copy_header(&self) -> Self {
        Header::new(self).into_document()
    }

    pub fn get_content(&self) -> Content<'_> {
        Content {
            requesters: self.requesters.iter().collect(),
            signers: self.signers.iter().collect(),
            groups: self.groups.iter().collect(),
        }
    }

    pub(super) fn compute_digest(&self, content_hash: Hash) -> Hash {
        #[derive(BorshSerialize, BorshDeserialize)]
        struct Edition(Header, Hash);
        impl Canonical for Edition {
            const DOMAIN_TAG: &'static str = "frostproof/v1/edition";
        }
        Edition(Header::new(self), content_hash).compute_hash()
    }
}
