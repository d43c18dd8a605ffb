//! The manifest's groups, with their members' signer indices and their exclusions.

use std::{
    collections::{BTreeSet, HashMap},
    ops::Index,
    sync::{Arc, OnceLock},
};

use frostproof_frost::SignatureVerifier;
use frostproof_protocol::{Group, Hash, Manifest, MemberIndex, MemberMask};

use crate::signers::Signers;

/// Filled by the group's first aggregation, with `None` if the group key is not a curve point.
pub type GroupVerifier = OnceLock<Option<Box<SignatureVerifier>>>;

pub struct GroupState {
    pub group: Arc<Group>,
    pub verifier: Arc<GroupVerifier>,
    pub excluded_mask: MemberMask,
    /// By member index.
    signer_indices: Vec<usize>,
}

impl GroupState {
    pub fn get_threshold(&self) -> usize {
        usize::from(self.group.descriptor.threshold)
    }

    pub fn get_signer_index(&self, member: MemberIndex) -> usize {
        self.signer_indices[usize::from(member)]
    }

    /// Returns each member index with its signer index.
    pub fn iter_members(&self) -> impl Iterator<Item = (MemberIndex, usize)> {
        (0..).zip(self.signer_indices.iter().copied())
    }
}

#[derive(Default)]
pub struct Groups {
    groups: Vec<GroupState>,
    indices: HashMap<Hash, usize>,
    /// The last one that was indexed.
    manifest: Option<Arc<Manifest>>,
    /// Exclusions in groups that only a later manifest lists.
    unresolved_exclusions: BTreeSet<(Hash, MemberIndex)>,
}

impl Index<usize> for Groups {
    type Output = GroupState;

    fn index(&self, index: usize) -> &GroupState {
        &self.groups[index]
    }
}

impl Groups {
    /// Adds the manifest's new groups, whose members `signers` must list. Existing indices stay valid.
    pub fn index_manifest(&mut self, manifest: &Arc<Manifest>, signers: &mut Signers) {
        let previous = self.manifest.replace(manifest.clone());
        let mut groups = Vec::from_iter(manifest.iter_changed_groups(previous.as_deref()));
        groups.sort_by_key(|group| group.get_id());
        for group in groups {
            self.indices
                .entry(group.descriptor_hash)
                .or_insert_with(|| {
                    self.groups.push(GroupState {
                        group: group.clone(),
                        verifier: Arc::default(),
                        excluded_mask: MemberMask::EMPTY,
                        signer_indices: (group.descriptor.members.iter())
                            .map(|member| {
                                signers
                                    .find_index(&member.operator_key)
                                    .expect("a manifest lists each member")
                            })
                            .collect(),
                    });
                    self.groups.len() - 1
                });
        }
        for (descriptor_hash, member) in std::mem::take(&mut self.unresolved_exclusions) {
            self.exclude_member(descriptor_hash, member, signers);
        }
    }

    pub fn find_index(&self, descriptor_hash: &Hash) -> Option<usize> {
        self.indices.get(descriptor_hash).copied()
    }

    pub fn find_signer_index(&self, descriptor_hash: &Hash, member: MemberIndex) -> Option<usize> {
        let group = &self[self.find_index(descriptor_hash)?];
        group.signer_indices.get(usize::from(member)).copied()
    }

    pub fn exclude_member(
        &mut self,
        descriptor_hash: Hash,
        member: MemberIndex,
        signers: &mut Signers,
    ) {
        if let Some(signer_index) = self.find_signer_index(&descriptor_hash, member) {
            self.groups[self.indices[&descriptor_hash]]
                .excluded_mask
                .insert(member);
            signers.mark_cheater(signer_index);
        } else {
            self.unresolved_exclusions.insert((descriptor_hash, member));
        }
    }
}
