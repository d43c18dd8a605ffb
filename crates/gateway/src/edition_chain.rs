//! The committed edition in the store: a whole one, and then one change for each later edition.
//!
//! Each change is stored under the digest of its result, and its link names the digest before it.
//! So a gateway reads back from the head only as far as the edition that it runs.

use std::{collections::HashSet, io, sync::Arc};

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use frostproof_protocol::{
    EditionChange, Hash, Manifest,
    wire::{decode_message, encode_message},
};
use frostproof_store::{BlobKey, EDITION_CHUNK_BYTES, StoredEdition};

/// A chain starts again once it is this many times as large as the edition, which then goes through the log.
const MAX_CHAIN_RATIO: u64 = 2;

#[derive(BorshSerialize, BorshDeserialize)]
struct ChainLink {
    /// `None` at the start of the chain.
    base_digest: Option<Hash>,
    /// The size of all changes up to this one.
    chain_bytes: u64,
}

/// The blobs that add an edition to the store.
pub(crate) struct ChainExtension {
    pub blobs: Vec<(BlobKey, Vec<Bytes>)>,
    /// Whether they replace all stored blobs.
    pub is_restart: bool,
}

impl ChainExtension {
    /// Extends the chain of `stored` only if `base` is its edition.
    pub fn new(
        stored: Option<&StoredEdition<'_>>,
        base: Option<&Manifest>,
        manifest: &Manifest,
    ) -> io::Result<Self> {
        let mut previous = None;
        if let Some((stored, base)) = stored.zip(base)
            && stored.head.digest == base.get_digest()
            && let Some(bytes) = stored.read_blob(BlobKey::Link(stored.head.digest))?
            && let Ok(ChainLink { chain_bytes, .. }) = decode_message(&bytes)
            && chain_bytes <= MAX_CHAIN_RATIO * base.get_content_digest().1
        {
            previous = Some((base, chain_bytes));
        }
        let base_document = previous.map(|(base, _)| base.get_document());
        let change = EditionChange::between(base_document, manifest.get_document());
        let chunks = Vec::from_iter(change.into_chunks(EDITION_CHUNK_BYTES));
        let link = ChainLink {
            base_digest: previous.map(|(base, _)| base.get_digest()),
            chain_bytes: previous.map_or(0, |(_, chain_bytes)| chain_bytes)
                + chunks.iter().map(|chunk| chunk.len() as u64).sum::<u64>(),
        };
        let digest = manifest.get_digest();
        Ok(Self {
            blobs: vec![
                (BlobKey::Link(digest), vec![encode_message(&link)]),
                (BlobKey::Change(digest), chunks),
            ],
            is_restart: previous.is_none(),
        })
    }
}

/// Returns the edition with the committed serial and digest, from the latest of `local_manifests` in the chain.
pub(crate) fn read_committed_manifest(
    stored: &StoredEdition<'_>,
    local_manifests: &[&Arc<Manifest>],
) -> Result<Arc<Manifest>> {
    let read_blob = |key| (stored.read_blob(key)?).with_context(|| format!("it lacks {key:?}"));
    let (mut digests, mut visited) = (Vec::new(), HashSet::new());
    let (mut next_digest, mut base) = (Some(stored.head.digest), None);
    while let Some(digest) = next_digest {
        base = (local_manifests.iter().copied()).find(|local| local.get_digest() == digest);
        if base.is_some() {
            break;
        }
        ensure!(visited.insert(digest), "its changes form a cycle");
        digests.push(digest);
        next_digest = decode_message::<ChainLink>(&read_blob(BlobKey::Link(digest))?)?.base_digest;
    }
    let manifest = match base {
        Some(base) if digests.is_empty() => base.clone(),
        _ => {
            let mut document = base.map(|base| base.get_document().clone());
            for digest in digests.into_iter().rev() {
                let change = EditionChange::decode(&read_blob(BlobKey::Change(digest))?)?;
                document = Some(change.apply(document)?);
            }
            let base = base.or(local_manifests.first().copied());
            let document = document.expect("the head has a change");
            Arc::new(Manifest::with_base(document, base.map(|base| &**base))?)
        }
    };
    ensure!(
        (manifest.get_document().serial, manifest.get_digest())
            == (stored.head.serial, stored.head.digest),
        "its records do not have the committed serial and digest"
    );
    Ok(manifest)
}
