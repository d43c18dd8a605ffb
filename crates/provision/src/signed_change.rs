//! An incremental edition in transit: from the registry to a gateway, and from there to a node.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use frostproof_protocol::{Canonical, EditionChange, Manifest, PublicKey, wire::encode_message};

use crate::{
    ChainedChange, Result,
    error::{ResultExt, ensure},
    publication::{ContentDigest, PartSignature, RegistryKeys, Signatures},
};

/// No JSON document starts with it.
const SIGNED_CHANGE_TAG: &[u8] = b"frostproof/v1/signed-change\0";

/// What `manifest publish` sends for an incremental edition.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct IncrementalPublication {
    pub record_signatures: Signatures,
    /// For nodes of release 0.3.0.
    pub json_signatures: Option<Signatures>,
    /// The gateway applies those that follow its edition.
    pub changes: Vec<ChainedChange>,
}

impl Canonical for IncrementalPublication {
    const DOMAIN_TAG: &'static str = "frostproof/v1/incremental-publication";
}

impl IncrementalPublication {
    pub fn is_encoding(bytes: &[u8]) -> bool {
        bytes.starts_with(Self::DOMAIN_TAG.as_bytes())
    }

    /// Returns the changes after `base`, unless the edition does not descend from that.
    pub fn find_changes(&self, base: &Manifest) -> Option<&[ChainedChange]> {
        let digest = base.get_digest();
        match (self.changes.iter()).rposition(|change| change.base_digest == digest) {
            Some(index) => Some(&self.changes[index..]),
            None => (self.changes.last()?.digest == digest).then_some(&[]),
        }
    }
}

/// One node's part of an edition, as its difference from what that node has.
pub struct SignedChange {
    pub signature: PartSignature,
    /// False if `change` starts from an empty document.
    pub has_base: bool,
    pub change: EditionChange,
}

impl SignedChange {
    pub fn is_encoding(bytes: &[u8]) -> bool {
        bytes.starts_with(SIGNED_CHANGE_TAG)
    }

    pub fn into_chunks(self, chunk_bytes: usize) -> impl Iterator<Item = Bytes> + Send {
        let fields = encode_message(&(self.signature, self.has_base));
        let prefix = [SIGNED_CHANGE_TAG, &fields].concat();
        std::iter::once(prefix.into()).chain(self.change.into_chunks(chunk_bytes))
    }

    pub fn decode(bytes: &[u8]) -> Result<Self> {
        const SUBJECT: &str = "the gateway's change";
        let mut bytes = (bytes.strip_prefix(SIGNED_CHANGE_TAG))
            .ok_or("it lacks the tag")
            .with_subject(SUBJECT)?;
        let (signature, has_base) =
            BorshDeserialize::deserialize(&mut bytes).with_subject(SUBJECT)?;
        Ok(Self {
            signature,
            has_base,
            change: EditionChange::decode(bytes).with_subject(SUBJECT)?,
        })
    }

    /// Returns the extract of `signer_key`, or for `None` the whole manifest, if the registry has
    /// signed it. As with a file, the entries remain to be validated.
    pub fn verify(
        self,
        base: Option<&Manifest>,
        registry_keys: &RegistryKeys,
        signer_key: Option<PublicKey>,
    ) -> Result<Manifest> {
        let base_document =
            (base.filter(|_| self.has_base)).map(|base| base.get_document().clone());
        let document = self.change.apply(base_document).with_subject("manifest")?;
        registry_keys.verify_header(&document, signer_key, &self.signature)?;
        let manifest = Manifest::with_base(document, base).with_subject("manifest")?;
        ensure!(
            ContentDigest::from_records(&manifest) == self.signature.content,
            format_args!("edition {}", manifest.get_document().serial),
            "its requesters, signers or groups changed after it was signed"
        );
        Ok(manifest)
    }
}
