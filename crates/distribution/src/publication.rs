//! A committed edition, ready to be cut into parts.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use frostproof_protocol::{Content, EditionChange, Hash, Manifest, Peer, PublicKey, Role};
use frostproof_provision::{
    Extractor, SignedChange,
    publication::{
        ContentDigest, DigestScheme, EditionDigest, PartSignature, Signatures, SignedManifest,
    },
};
use frostproof_transport::LinkVersion;

use crate::message::{Offer, ToSubscriber};

pub(crate) struct Publication {
    extractor: Extractor<Arc<Manifest>>,
    pub json_signatures: Option<Signatures>,
    record_signatures: Option<Signatures>,
    header_json: Bytes,
    /// With [`DigestScheme::Records`], by signer index. Unused beside `record_signatures`.
    extract_digests: Vec<OnceLock<ContentDigest>>,
    json_digest: OnceLock<ContentDigest>,
}

impl Publication {
    /// The signatures have passed [`Signatures::verify_headers`] with the whole `manifest`.
    pub fn new(
        manifest: Arc<Manifest>,
        json_signatures: Option<Signatures>,
        record_signatures: Option<Signatures>,
    ) -> Self {
        let document = manifest.get_document();
        let header_json = serde_json::to_vec(&document.copy_header());
        Self {
            header_json: header_json.expect("a manifest has no map").into(),
            extract_digests: vec![OnceLock::new(); document.signers.len()],
            json_digest: OnceLock::new(),
            extractor: Extractor::new(manifest),
            json_signatures,
            record_signatures,
        }
    }

    pub fn get_manifest(&self) -> &Arc<Manifest> {
        self.extractor.get_manifest()
    }

    pub fn get_serial(&self) -> u64 {
        self.get_manifest().get_document().serial
    }

    pub fn is_signed(&self) -> bool {
        self.json_signatures.is_some() || self.record_signatures.is_some()
    }

    fn find_signature(&self, scheme: DigestScheme, peer: &Peer) -> Option<PartSignature> {
        let signatures = match scheme {
            DigestScheme::Json => self.json_signatures.as_ref()?,
            DigestScheme::Records => self.record_signatures.as_ref()?,
        };
        Some(match peer.role {
            Role::Signer => signatures.extracts[peer.index],
            Role::Gateway | Role::Coordinator => signatures.document,
        })
    }

    fn get_content(&self, peer: &Peer) -> Content<'_> {
        match peer.role {
            Role::Signer => self.extractor.get_signer_content(peer.index),
            Role::Gateway | Role::Coordinator => self.get_manifest().get_document().get_content(),
        }
    }

    /// Returns `None` for a JSON digest of an extract that is not signed. May block to hash.
    fn find_content_digest(&self, scheme: DigestScheme, peer: &Peer) -> Option<ContentDigest> {
        if let Some(signature) = self.find_signature(scheme, peer) {
            return Some(signature.content);
        }
        let hash_content = || scheme.hash_content(&self.get_content(peer));
        match (peer.role, scheme) {
            (Role::Signer, DigestScheme::Json) => None,
            (Role::Signer, _) => Some(*self.extract_digests[peer.index].get_or_init(hash_content)),
            (_, DigestScheme::Json) => Some(*self.json_digest.get_or_init(hash_content)),
            _ => Some(ContentDigest::from_records(self.get_manifest())),
        }
    }

    /// Returns whether the node with `key` has other content under this serial. A signer may run the
    /// whole manifest, and counts only if the registry has signed the edition. May block to hash.
    pub fn is_conflict(
        &self,
        key: &PublicKey,
        scheme: DigestScheme,
        digest: EditionDigest,
    ) -> bool {
        let manifest = self.get_manifest();
        let Some(peer) = manifest
            .get_peer(key)
            .filter(|_| digest.serial == self.get_serial())
        else {
            return false;
        };
        let differs = |role| {
            let content = self.find_content_digest(
                scheme,
                &Peer {
                    role,
                    ..peer.clone()
                },
            );
            content.is_some_and(|content| {
                EditionDigest::new(manifest.get_document(), content) != digest
            })
        };
        (peer.role != Role::Signer || self.is_signed() && differs(Role::Signer))
            && differs(Role::Coordinator)
    }

    /// Returns `None` unless the node with `key` is listed, may need this edition, and can verify it.
    pub fn create_offer(
        &self,
        key: &PublicKey,
        loaded_serial: u64,
        version: LinkVersion,
    ) -> Option<ToSubscriber> {
        // A gateway that got this edition as a file still needs its signatures.
        let peer = (self.get_manifest().get_peer(key))
            .filter(|peer| loaded_serial < self.get_serial() || peer.role == Role::Gateway)?;
        let create_offer = |scheme| {
            Some(Offer {
                header_json: self.header_json.clone(),
                signature: self.find_signature(scheme, peer)?,
            })
        };
        (create_offer(DigestScheme::Records))
            .filter(|_| version >= LinkVersion::V4 && peer.role != Role::Gateway)
            .map(ToSubscriber::RecordOffer)
            .or_else(|| create_offer(DigestScheme::Json).map(ToSubscriber::Offer))
    }

    /// Returns the part of the node with `key`, if it is listed, as the JSON of a [`SignedManifest`].
    pub fn encode_part(&self, key: &PublicKey) -> Option<Bytes> {
        let (peer, signatures) = (
            self.get_manifest().get_peer(key)?,
            self.json_signatures.as_ref()?,
        );
        let json = match peer.role {
            Role::Signer => serde_json::to_vec(&SignedManifest {
                manifest: self.extractor.extract_for_signer(peer.index),
                signatures: signatures.extracts[peer.index].into(),
            }),
            Role::Gateway | Role::Coordinator => serde_json::to_vec(&SignedManifest {
                manifest: self.get_manifest().get_document(),
                signatures: signatures.clone(),
            }),
        };
        Some(json.expect("a manifest has no map").into())
    }

    /// Returns the part of the node with `key`, as a change if its content in one of `bases` has `base_hash`.
    pub fn create_change(
        &self,
        key: &PublicKey,
        base_hash: Hash,
        bases: &[Arc<Self>],
    ) -> Option<SignedChange> {
        let peer = self.get_manifest().get_peer(key)?;
        let signature = self.find_signature(DigestScheme::Records, peer)?;
        let base = bases.iter().rev().find_map(|base| {
            let peer = base.get_manifest().get_peer(key)?;
            let digest = base.find_content_digest(DigestScheme::Records, peer)?;
            (digest.get_hash() == base_hash).then(|| base.get_content(peer))
        });
        Some(SignedChange {
            signature,
            has_base: base.is_some(),
            change: EditionChange::new(
                &base.unwrap_or_default(),
                self.get_manifest().get_document(),
                &self.get_content(peer),
            ),
        })
    }
}
