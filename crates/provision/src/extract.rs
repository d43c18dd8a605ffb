//! Extracts: manifests that hold some groups and only the signers and requesters that those need.
//!
//! An extract keeps every gateway and coordinator, and its descriptor hashes equal the original's.

use std::collections::{BTreeSet, HashMap};

use frostproof_protocol::{Manifest, ManifestDocument, Name, SignerEntry};

/// Ignores an id that `manifest` does not list. For many extracts, use one [`Extractor`].
pub fn extract_manifest<'a>(
    manifest: &Manifest,
    group_ids: impl IntoIterator<Item = &'a Name>,
    with_enrollments: bool,
) -> ManifestDocument {
    let group_ids: BTreeSet<_> = group_ids.into_iter().collect();
    let document = manifest.get_document();
    let group_indexes: Vec<_> = (0..document.groups.len())
        .filter(|index| group_ids.contains(&document.groups[*index].id))
        .collect();
    NameIndex::new(document).extract(&group_indexes, None, with_enrollments)
}

/// Makes each signer's extract in time proportional to that extract's size.
pub struct Extractor<'a> {
    names: NameIndex<'a>,
    group_indexes_by_signer: Vec<Vec<usize>>,
}

impl<'a> Extractor<'a> {
    pub fn new(manifest: &'a Manifest) -> Self {
        let document = manifest.get_document();
        let names = NameIndex::new(document);
        let mut group_indexes_by_signer = vec![Vec::new(); document.signers.len()];
        for (group_index, group) in document.groups.iter().enumerate() {
            for member in &group.members {
                group_indexes_by_signer[names.signers[&member.signer]].push(group_index);
            }
        }
        Self {
            names,
            group_indexes_by_signer,
        }
    }

    /// Returns the extract of `signers[signer_index]`: its own entry and groups, without enrollments.
    pub fn extract_for_signer(&self, signer_index: usize) -> ManifestDocument {
        let group_indexes = &self.group_indexes_by_signer[signer_index];
        self.names.extract(group_indexes, Some(signer_index), false)
    }
}

/// Look-ups cannot fail, because a [`Manifest`] has resolved every name.
struct NameIndex<'a> {
    document: &'a ManifestDocument,
    signers: HashMap<&'a Name, usize>,
    requesters: HashMap<&'a Name, usize>,
}

impl<'a> NameIndex<'a> {
    fn new(document: &'a ManifestDocument) -> Self {
        let signer_names = document.signers.iter().map(|entry| &entry.name);
        let requester_names = document.requesters.iter().map(|entry| &entry.name);
        Self {
            document,
            signers: signer_names.zip(0..).collect(),
            requesters: requester_names.zip(0..).collect(),
        }
    }

    fn extract(
        &self,
        group_indexes: &[usize],
        own_signer_index: Option<usize>,
        with_enrollments: bool,
    ) -> ManifestDocument {
        let document = self.document;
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
            version: document.version,
            deployment_id: document.deployment_id.clone(),
            serial: document.serial,
            gateways: document.gateways.clone(),
            coordinators: document.coordinators.clone(),
            requesters: requester_indexes
                .into_iter()
                .map(|index| document.requesters[index].clone())
                .collect(),
            signers: signer_indexes
                .into_iter()
                .map(|index| copy_signer(&document.signers[index], with_enrollments))
                .collect(),
            groups: groups.cloned().collect(),
        }
    }
}

fn copy_signer(signer: &SignerEntry, with_enrollment: bool) -> SignerEntry {
    let enrollment = signer.enrollment.as_ref().filter(|_| with_enrollment);
    SignerEntry {
        name: signer.name.clone(),
        organization: signer.organization.clone(),
        key: signer.key,
        enrollment: enrollment.cloned(),
        retired: signer.retired,
    }
}
