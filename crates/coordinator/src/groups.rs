//! The manifest's groups, with their members' signer indices and their exclusions.

use std::{
    collections::{BTreeSet, HashMap},
    ops::Index,
    sync::Arc,
    time::Duration,
};

use frostproof_protocol::{Group, Hash, Manifest, MemberIndex, wire::OBJECTION_TIMEOUT};

use crate::{member_mask::build_mask, signers::Signers};

/// P4: the accused joins no attempt while the leader waits for objections and commits the exclusion.
/// S2 applies again if the case stays open for longer.
const SUSPENSION_TIME: Duration = OBJECTION_TIMEOUT.saturating_add(Duration::from_secs(1));

pub struct GroupState {
    pub group: Arc<Group>,
    pub excluded_mask: u64,
    /// The case id, the accused and the end of each suspension.
    suspensions: Vec<(Hash, MemberIndex, Duration)>,
    /// By member index.
    signer_indices: Vec<usize>,
}

impl GroupState {
    pub fn get_threshold(&self) -> usize {
        usize::from(self.group.descriptor.threshold)
    }

    pub fn compute_suspended_mask(&self, now: Duration) -> u64 {
        let suspensions = self.suspensions.iter();
        build_mask(
            suspensions.filter_map(|&(_, member, ends_at)| (now < ends_at).then_some(member)),
        )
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
    /// The group index of each suspension, by case id.
    case_group_indices: HashMap<Hash, usize>,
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
    pub fn index_manifest(&mut self, manifest: &Manifest, signers: &mut Signers) {
        for group in manifest.get_groups().values() {
            self.indices
                .entry(group.descriptor_hash)
                .or_insert_with(|| {
                    self.groups.push(GroupState {
                        group: group.clone(),
                        excluded_mask: 0,
                        suspensions: Vec::new(),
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

    /// Starts or renews the suspension of a case's accused, and makes it the last choice everywhere.
    pub fn suspend_member(
        &mut self,
        now: Duration,
        case_id: Hash,
        descriptor_hash: Hash,
        member: MemberIndex,
        signers: &mut Signers,
    ) {
        self.end_suspension(case_id);
        if let Some(signer_index) = self.find_signer_index(&descriptor_hash, member) {
            let index = self.indices[&descriptor_hash];
            (self.groups[index].suspensions).push((case_id, member, now + SUSPENSION_TIME));
            self.case_group_indices.insert(case_id, index);
            signers.mark_cheater(signer_index);
        }
    }

    pub fn end_suspension(&mut self, case_id: Hash) {
        if let Some(index) = self.case_group_indices.remove(&case_id) {
            (self.groups[index].suspensions).retain(|entry| entry.0 != case_id);
        }
    }

    pub fn exclude_member(
        &mut self,
        descriptor_hash: Hash,
        member: MemberIndex,
        signers: &mut Signers,
    ) {
        if let Some(signer_index) = self.find_signer_index(&descriptor_hash, member) {
            self.groups[self.indices[&descriptor_hash]].excluded_mask |= 1 << member;
            signers.mark_cheater(signer_index);
        } else {
            self.unresolved_exclusions.insert((descriptor_hash, member));
        }
    }
}
