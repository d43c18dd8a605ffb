//! Counts the groups by their spare members, for status calls and scrapes.
//!
//! The counts are kept between calls. A call visits only the groups that an edition or an upload may
//! have changed, and those with an exclusion or a stall. Only a change of the offline signers
//! recounts all groups, from their signer indexes.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use frostproof_protocol::{Group, Manifest, MemberMask, Name};

use crate::{ClusterView, StoreReader};

/// The number of groups that are not retired, by their available members minus their threshold.
pub type SpareMemberCounts = BTreeMap<i32, usize>;

#[derive(Default)]
pub(crate) struct GroupCensus {
    manifest: Option<Arc<Manifest>>,
    /// The enrollments' revision and the command version, which decide `unenrolled_masks`.
    revisions: (u64, u32),
    /// By group index, as [`StoreReader::get_unenrolled_mask_if_ready`] returns them.
    unenrolled_masks: Vec<MemberMask>,
    /// The indexes of the groups that a later upload can change.
    incomplete_indexes: BTreeSet<usize>,
    /// Sorted.
    offline_names: Vec<Name>,
    /// By signer index.
    is_offline: Vec<bool>,
    /// Without exclusions and stalls. The index is the spare count minus `i8::MIN`.
    counts: Vec<usize>,
    /// The groups that the last call has read.
    visit_count: usize,
}

impl GroupCensus {
    fn count_spare_members(&self, group: &Group, unenrolled_mask: MemberMask) -> i32 {
        let offline_mask = MemberMask::from_iter(
            (group.signer_indexes.iter().enumerate())
                .filter_map(|(member, index)| self.is_offline[*index as usize].then_some(member)),
        );
        let missing_mask = offline_mask | unenrolled_mask | group.retired_member_mask;
        group.get_fault_tolerance() as i32 - missing_mask.len() as i32
    }

    /// Adds `difference` to the count that has the group with `index`.
    fn count_group(&mut self, manifest: &Manifest, index: usize, difference: isize) {
        self.visit_count += 1;
        if let Some(group) =
            (manifest.get_ordered_groups().get(index)).filter(|group| !group.retired)
        {
            let spare_count = self.count_spare_members(group, self.unenrolled_masks[index]);
            let count = &mut self.counts[(spare_count - i32::from(i8::MIN)) as usize];
            *count = count
                .checked_add_signed(difference)
                .expect("the group was counted");
        }
    }

    /// Returns the indexes whose group, or whose members' listed enrollments, differ from the census's.
    fn list_changed_indexes(&self, manifest: &Arc<Manifest>) -> BTreeSet<usize> {
        let groups = manifest.get_ordered_groups();
        let Some(previous) = &self.manifest else {
            return (0..groups.len()).collect();
        };
        if Arc::ptr_eq(previous, manifest) {
            return BTreeSet::new();
        }
        let (previous_groups, signers) = (
            previous.get_ordered_groups(),
            &previous.get_document().signers,
        );
        let is_changed = Vec::from_iter((manifest.get_document().signers.iter().enumerate()).map(
            |(index, signer)| {
                signers
                    .get(index)
                    .is_some_and(|other| !other.is_shared_with(signer))
            },
        ));
        let has_changed_signer = is_changed.contains(&true);
        (0..groups.len().max(previous_groups.len()))
            .filter(
                |index| match groups.get(*index).zip(previous_groups.get(*index)) {
                    Some((group, other)) if Arc::ptr_eq(group, other) => {
                        has_changed_signer
                            && (group.signer_indexes.iter())
                                .any(|index| is_changed[*index as usize])
                    }
                    _ => true,
                },
            )
            .collect()
    }

    fn update(&mut self, reader: &StoreReader, manifest: &Arc<Manifest>, offline_names: Vec<Name>) {
        self.visit_count = 0;
        let revisions = (
            reader.get_enrollment_revision(),
            reader.get_command_version(),
        );
        let mut indexes = self.list_changed_indexes(manifest);
        if std::mem::replace(&mut self.revisions, revisions) != revisions {
            indexes.extend(&self.incomplete_indexes);
        }
        let groups = manifest.get_ordered_groups();
        let previous = self.manifest.replace(manifest.clone());
        let is_recount = previous.is_none() || offline_names != self.offline_names;
        if let Some(previous) = previous.as_ref().filter(|_| !is_recount) {
            indexes
                .iter()
                .for_each(|index| self.count_group(previous, *index, -1));
        }
        if is_recount || previous.is_some_and(|previous| !Arc::ptr_eq(&previous, manifest)) {
            self.offline_names = offline_names;
            self.is_offline = (manifest.get_document().signers.iter())
                .map(|signer| self.offline_names.binary_search(&signer.name).is_ok())
                .collect();
        }

        self.incomplete_indexes
            .retain(|index| !indexes.contains(index));
        self.unenrolled_masks
            .resize(groups.len(), MemberMask::EMPTY);
        let indexes = Vec::from_iter(
            (indexes.into_iter())
                .filter(|index| groups.get(*index).is_some_and(|group| !group.retired)),
        );
        let changed_groups = Vec::from_iter(indexes.iter().map(|index| &*groups[*index]));
        let masks = reader.compute_unenrolled_masks(manifest, &changed_groups);
        for (index, mask) in indexes.iter().copied().zip(masks) {
            self.incomplete_indexes
                .extend((mask != Some(MemberMask::EMPTY)).then_some(index));
            let is_counted = |mask: &MemberMask| {
                !mask.is_empty() && reader.count_missing_enrollments(&groups[index], *mask) == 0
            };
            self.unenrolled_masks[index] = mask.filter(is_counted).unwrap_or_default();
        }
        if is_recount {
            self.counts = vec![0; 1 << i8::BITS];
            (0..groups.len()).for_each(|index| self.count_group(manifest, index, 1));
        } else {
            indexes
                .into_iter()
                .for_each(|index| self.count_group(manifest, index, 1));
        }
    }
}

impl StoreReader {
    /// Agrees with [`crate::GroupAvailability::count_spare_members`] for each group. The first call
    /// blocks while it indexes all enrollments.
    pub fn count_groups_by_spare_members(
        &self,
        manifest: &Arc<Manifest>,
        view: &ClusterView,
    ) -> SpareMemberCounts {
        let census = self.lock().enrollments.census.clone();
        let mut census = census.lock().expect("counting does not panic");
        census.update(
            self,
            manifest,
            view.offline_signers.keys().cloned().collect(),
        );
        let mut counts =
            SpareMemberCounts::from_iter((i32::from(i8::MIN)..).zip(census.counts.iter().copied()));
        let mut hashes = BTreeSet::from_iter(self.lock().excluded_masks.keys().copied());
        hashes.extend(
            (view.stalled_groups.keys())
                .filter_map(|id| Some(manifest.get_group(id)?.descriptor_hash)),
        );
        for index in hashes
            .iter()
            .filter_map(|hash| manifest.find_group_index(hash))
        {
            let (group, mask) = (
                &manifest.get_ordered_groups()[index],
                census.unenrolled_masks[index],
            );
            if !group.retired {
                *counts
                    .entry(census.count_spare_members(group, mask))
                    .or_default() -= 1;
                let availability = view.get_availability(group, self, mask);
                *counts
                    .entry(availability.count_spare_members())
                    .or_default() += 1;
            }
        }
        counts.retain(|_, count| *count > 0);
        counts
    }

    /// Returns [`Self::get_unenrolled_mask_if_ready`] for each group that is not retired, by group index.
    pub fn list_unenrolled_masks(&self, manifest: &Arc<Manifest>) -> Vec<MemberMask> {
        let census = self.lock().enrollments.census.clone();
        let mut census = census.lock().expect("counting does not panic");
        let offline_names = census.offline_names.clone();
        census.update(self, manifest, offline_names);
        census.unenrolled_masks.clone()
    }

    /// Returns how many groups the last count has read, apart from those with an exclusion or a stall.
    pub fn get_census_visit_count(&self) -> usize {
        let census = self.lock().enrollments.census.clone();
        census.lock().expect("counting does not panic").visit_count
    }
}
