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
    memberships: OnceLock<MembershipTable>,
}

/// The groups' references in contiguous memory. Reading each group for each of its members would
/// miss the cache several times.
struct MembershipTable {
    group_indexes_by_signer: Vec<Vec<u32>>,
    /// For each group, its signer indexes and then its requester indexes.
    references: Vec<u32>,
    /// The start of each of those lists, and the end of the last.
    offsets: Vec<usize>,
}

impl MembershipTable {
    fn new(manifest: &Manifest) -> Self {
        let mut table = Self {
            group_indexes_by_signer: vec![Vec::new(); manifest.get_document().signers.len()],
            references: Vec::new(),
            offsets: vec![0],
        };
        for (group, group_index) in manifest.get_ordered_groups().iter().zip(0..) {
            for index in &group.signer_indexes {
                table.group_indexes_by_signer[*index as usize].push(group_index);
            }
            for list in [&group.signer_indexes, &group.requester_indexes] {
                table.references.extend_from_slice(list);
                table.offsets.push(table.references.len());
            }
        }
        table
    }

    fn get_references(&self, group_index: usize) -> [&[u32]; 2] {
        [2 * group_index, 2 * group_index + 1]
            .map(|index| &self.references[self.offsets[index]..self.offsets[index + 1]])
    }
}

impl<M: Deref<Target = Manifest>> Extractor<M> {
    pub fn new(manifest: M) -> Self {
        let document = manifest.get_document();
        Self {
            requesters: document.requesters.iter().map(strip_requester).collect(),
            signers: document.signers.iter().map(strip_signer).collect(),
            memberships: OnceLock::new(),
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
        let table = (self.memberships).get_or_init(|| MembershipTable::new(&self.manifest));
        let groups = (table.group_indexes_by_signer[signer_index].iter())
            .map(|index| (*index as usize, table.get_references(*index as usize)));
        self.collect_content(groups, Some(signer_index))
    }

    fn select_content(
        &self,
        group_indexes: impl IntoIterator<Item = usize>,
        own_signer_index: Option<usize>,
    ) -> Content<'_> {
        let groups = group_indexes.into_iter().map(|index| {
            let group = &self.manifest.get_ordered_groups()[index];
            (index, [&*group.signer_indexes, &group.requester_indexes])
        });
        self.collect_content(groups, own_signer_index)
    }

    /// Each of `selected_groups` is an index, with that group's signer indexes and requester indexes.
    fn collect_content<'a>(
        &'a self,
        selected_groups: impl Iterator<Item = (usize, [&'a [u32]; 2])>,
        own_signer_index: Option<usize>,
    ) -> Content<'a> {
        let mut has_signer = vec![false; self.signers.len()];
        own_signer_index.inspect(|index| has_signer[*index] = true);
        let (mut groups, mut requester_indexes) = (Vec::new(), BTreeSet::new());
        let mut previous_requesters: &[u32] = &[];
        for (index, [signers, requesters]) in selected_groups {
            signers
                .iter()
                .for_each(|index| has_signer[*index as usize] = true);
            if requesters != std::mem::replace(&mut previous_requesters, requesters) {
                requester_indexes.extend(requesters.iter().copied());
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
