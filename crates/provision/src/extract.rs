//! Extracts: manifests that hold some groups and only the signers and requesters that those need.
//!
//! An extract keeps every gateway and coordinator and no enrollment. Its descriptor hashes equal
//! the original's.

use std::{
    collections::{BTreeSet, HashMap},
    ops::Deref,
};

use frostproof_protocol::{
    Manifest, ManifestDocument, Name, PublicKey, RequesterEntry, Role, SignerEntry,
};

/// Ignores an id that `manifest` does not list. For many extracts, use one [`Extractor`].
pub fn extract_manifest<'a>(
    manifest: &Manifest,
    group_ids: impl IntoIterator<Item = &'a Name>,
) -> ManifestDocument {
    let group_ids: BTreeSet<_> = group_ids.into_iter().collect();
    let document = manifest.get_document();
    let group_indexes: Vec<_> = (0..document.groups.len())
        .filter(|index| group_ids.contains(&document.groups[*index].id))
        .collect();
    NameIndex::new(document).extract(document, &group_indexes, None)
}

/// Returns the extract of the signer with `operator_key`, unless `manifest` does not list it.
pub(crate) fn reduce_to_extract(manifest: &Manifest, operator_key: &PublicKey) -> Option<Manifest> {
    let peer = manifest
        .get_peer(operator_key)
        .filter(|peer| peer.role == Role::Signer)?;
    let extract = Extractor::new(manifest).extract_for_signer(peer.index);
    Some(Manifest::new(extract).expect("an extract of a manifest has its structure"))
}

/// Makes each signer's extract in time proportional to that extract's size.
pub struct Extractor<M> {
    manifest: M,
    names: NameIndex,
    group_indexes_by_signer: Vec<Vec<usize>>,
}

impl<M: Deref<Target = Manifest>> Extractor<M> {
    pub fn new(manifest: M) -> Self {
        let document = manifest.get_document();
        let names = NameIndex::new(document);
        let mut group_indexes_by_signer = vec![Vec::new(); document.signers.len()];
        for (group_index, group) in document.groups.iter().enumerate() {
            for member in &group.members {
                group_indexes_by_signer[names.signers[&member.signer]].push(group_index);
            }
        }
        Self {
            manifest,
            names,
            group_indexes_by_signer,
        }
    }

    /// Returns the extract of `signers[signer_index]`: its own entry and groups.
    pub fn extract_for_signer(&self, signer_index: usize) -> ManifestDocument {
        let group_indexes = &self.group_indexes_by_signer[signer_index];
        self.names.extract(
            self.manifest.get_document(),
            group_indexes,
            Some(signer_index),
        )
    }
}

/// Look-ups cannot fail, because a [`Manifest`] has resolved every name.
struct NameIndex {
    signers: HashMap<Name, usize>,
    requesters: HashMap<Name, usize>,
}

impl NameIndex {
    fn new(document: &ManifestDocument) -> Self {
        let signer_names = document.signers.iter().map(|entry| entry.name.clone());
        let requester_names = document.requesters.iter().map(|entry| entry.name.clone());
        Self {
            signers: signer_names.zip(0..).collect(),
            requesters: requester_names.zip(0..).collect(),
        }
    }

    fn extract(
        &self,
        document: &ManifestDocument,
        group_indexes: &[usize],
        own_signer_index: Option<usize>,
    ) -> ManifestDocument {
        let groups = group_indexes.iter().map(|index| &document.groups[*index]);
        let members = groups.clone().flat_map(|group| &group.members);
        let signer_indexes: BTreeSet<_> = members
            .map(|member| self.signers[&member.signer])
            .chain(own_signer_index)
            .collect();
        let requester_names = groups.clone().flat_map(|group| &group.requesters);
        let requester_indexes: BTreeSet<_> =
            requester_names.map(|name| self.requesters[name]).collect();
        ManifestDocument {
            requesters: requester_indexes
                .into_iter()
                .map(|index| RequesterEntry {
                    // The registry's signatures cover extracts without this field.
                    former_gateway: None,
                    ..document.requesters[index].clone()
                })
                .collect(),
            signers: signer_indexes
                .into_iter()
                .map(|index| copy_signer(&document.signers[index]))
                .collect(),
            groups: groups.cloned().collect(),
            ..document.copy_header()
        }
    }
}

fn copy_signer(signer: &SignerEntry) -> SignerEntry {
    SignerEntry {
        name: signer.name.clone(),
        organization: signer.organization.clone(),
        key: signer.key,
        enrollment: None,
        retired: signer.retired,
    }
}
