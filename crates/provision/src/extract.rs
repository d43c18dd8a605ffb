//! Extracts: manifests that hold some groups and only the signers and requesters that those need.
//!
//! An extract keeps every gateway and coordinator and no enrollment. Its descriptor hashes equal
//! the original's.

use std::{collections::BTreeSet, ops::Deref, sync::OnceLock};

use frostproof_protocol::{
    Content, Enrollment, Manifest, ManifestDocument, Name, PublicKey, Record, RequesterEntry, Role,
    Signed, SignerEntry,
};

/// Ignores an id that `manifest` does not list. For many extracts, use one [`Extractor`].
pub fn extract_manifest<'a>(
    manifest: &Manifest,
    group_ids: impl IntoIterator<Item = &'a Name>,
) -> ManifestDocument {
    let group_indexes: BTreeSet<_> = (group_ids.into_iter())
        .filter_map(|id| manifest.find_group_index(&manifest.get_group(id)?.descriptor_hash))
        .collect();
    (Extractor::new(manifest).select_content(group_indexes, None))
        .to_document(manifest.get_document())
}

/// Returns the extract of the signer with `operator_key`, unless `manifest` is that extract or does
/// not list the signer.
pub(crate) fn reduce_to_extract(manifest: &Manifest, operator_key: &PublicKey) -> Option<Manifest> {
    let peer = manifest
        .get_peer(operator_key)
        .filter(|peer| peer.role == Role::Signer)?;
    let group_indexes = (manifest.get_ordered_groups().iter().enumerate())
        .filter(|(_, group)| group.signer_indexes.contains(&(peer.index as u32)))
        .map(|(index, _)| index);
    let (extractor, document) = (Extractor::new(manifest), manifest.get_document());
    let content = extractor.select_content(group_indexes, Some(peer.index));
    (content != document.get_content()).then(|| {
        Manifest::new(content.to_document(document))
            .expect("an extract of a manifest has its structure")
    })
}

/// Makes each signer's extract in time proportional to that extract's size.
pub struct Extractor<M> {
    manifest: M,
    /// The document's entries, without the fields that extracts omit.
    requesters: Vec<Record<RequesterEntry>>,
    signers: Vec<Record<SignerEntry>>,
    group_indexes_by_signer: OnceLock<Vec<Vec<u32>>>,
}

impl<M: Deref<Target = Manifest>> Extractor<M> {
    pub fn new(manifest: M) -> Self {
        let document = manifest.get_document();
        Self {
            requesters: document.requesters.iter().map(strip_requester).collect(),
            signers: document.signers.iter().map(strip_signer).collect(),
            group_indexes_by_signer: OnceLock::new(),
            manifest,
        }
    }

    pub fn get_manifest(&self) -> &M {
        &self.manifest
    }

    /// Returns the extract of `signers[signer_index]`: its own entry and groups.
    pub fn extract_for_signer(&self, signer_index: usize) -> ManifestDocument {
        (self.get_signer_content(signer_index)).to_document(self.manifest.get_document())
    }

    pub fn get_signer_content(&self, signer_index: usize) -> Content<'_> {
        let group_indexes_by_signer = self.group_indexes_by_signer.get_or_init(|| {
            let mut lists = vec![Vec::new(); self.signers.len()];
            for (group, group_index) in self.manifest.get_ordered_groups().iter().zip(0..) {
                (group.signer_indexes.iter())
                    .for_each(|index| lists[*index as usize].push(group_index));
            }
            lists
        });
        let group_indexes = group_indexes_by_signer[signer_index].iter();
        self.select_content(
            group_indexes.map(|index| *index as usize),
            Some(signer_index),
        )
    }

    fn select_content(
        &self,
        group_indexes: impl IntoIterator<Item = usize>,
        own_signer_index: Option<usize>,
    ) -> Content<'_> {
        let mut has_signer = vec![false; self.signers.len()];
        own_signer_index.inspect(|index| has_signer[*index] = true);
        let (mut groups, mut requester_indexes) = (Vec::new(), BTreeSet::new());
        let mut previous_requester_indexes: &[u32] = &[];
        for index in group_indexes {
            let group = &self.manifest.get_ordered_groups()[index];
            (group.signer_indexes.iter()).for_each(|index| has_signer[*index as usize] = true);
            if *group.requester_indexes != *previous_requester_indexes {
                previous_requester_indexes = &group.requester_indexes;
                requester_indexes.extend(previous_requester_indexes.iter().copied());
            }
            groups.push(&self.manifest.get_document().groups[index]);
        }
        Content {
            requesters: (requester_indexes.into_iter())
                .map(|index| &self.requesters[index as usize])
                .collect(),
            signers: (self.signers.iter().zip(has_signer))
                .filter_map(|(entry, is_listed)| is_listed.then_some(entry))
                .collect(),
            groups,
        }
    }
}

/// The registry's signatures cover extracts without `former_gateway`.
fn strip_requester(requester: &Record<RequesterEntry>) -> Record<RequesterEntry> {
    let mut requester = requester.clone();
    if requester.former_gateway.is_some() {
        requester.former_gateway = None;
    }
    requester
}

fn strip_signer(signer: &Record<SignerEntry>) -> Record<SignerEntry> {
    match signer.enrollment {
        Some(_) => copy_with_enrollment(signer, None),
        None => signer.clone(),
    }
}

/// Does not copy the present enrollment, which can have megabytes.
pub(crate) fn copy_with_enrollment(
    signer: &SignerEntry,
    enrollment: Option<&Signed<Enrollment>>,
) -> Record<SignerEntry> {
    Record::from(SignerEntry {
        name: signer.name.clone(),
        organization: signer.organization.clone(),
        key: signer.key,
        enrollment: enrollment.cloned(),
        retired: signer.retired,
    })
}
