//! A signed edition, ready to be cut into parts.

use std::sync::Arc;

use bytes::Bytes;
use frostproof_protocol::{Manifest, PublicKey, Role};
use frostproof_provision::{
    Extractor,
    publication::{EditionDigest, PartSignature, Signatures, SignedManifest},
};

use crate::message::Offer;

pub(crate) struct Publication {
    manifest: Arc<Manifest>,
    extractor: Extractor<Arc<Manifest>>,
    pub signatures: Signatures,
    header_json: Bytes,
}

impl Publication {
    /// `signatures` has passed [`Signatures::verify`] with the whole `manifest`.
    pub fn new(manifest: Arc<Manifest>, signatures: Signatures) -> Self {
        let header_json = serde_json::to_vec(&manifest.get_document().copy_header());
        Self {
            header_json: header_json.expect("a manifest has no map").into(),
            extractor: Extractor::new(manifest.clone()),
            manifest,
            signatures,
        }
    }

    pub fn get_serial(&self) -> u64 {
        self.manifest.get_document().serial
    }

    pub fn get_signature(&self) -> PartSignature {
        self.signatures.document
    }

    pub fn get_extract_digest(&self, signer_index: usize) -> EditionDigest {
        let content = self.signatures.extracts[signer_index].content;
        EditionDigest::new(self.manifest.get_document(), content)
    }

    /// Returns `None` unless the node with `key` is listed and may need this edition.
    pub fn create_offer(&self, key: &PublicKey, loaded_serial: u64) -> Option<Offer> {
        let peer = self.manifest.get_peer(key)?;
        // A gateway that got this edition as a file still needs its signatures.
        let is_needed = loaded_serial < self.get_serial() || peer.role == Role::Gateway;
        is_needed.then(|| Offer {
            header_json: self.header_json.clone(),
            signature: match peer.role {
                Role::Signer => self.signatures.extracts[peer.index],
                Role::Gateway | Role::Coordinator => self.signatures.document,
            },
        })
    }

    /// Returns the part of the node with `key`, if it is listed, as the JSON of a [`SignedManifest`].
    pub fn encode_part(&self, key: &PublicKey) -> Option<Bytes> {
        let peer = self.manifest.get_peer(key)?;
        let json = match peer.role {
            Role::Signer => serde_json::to_vec(&SignedManifest {
                manifest: self.extractor.extract_for_signer(peer.index),
                signatures: self.signatures.extracts[peer.index].into(),
            }),
            Role::Gateway | Role::Coordinator => serde_json::to_vec(&SignedManifest {
                manifest: self.manifest.get_document(),
                signatures: self.signatures.clone(),
            }),
        };
        Some(json.expect("a manifest has no map").into())
    }
}
