//! Resolves and indexes a document's groups, or takes them over from an earlier edition.

use std::{collections::BTreeMap, sync::Arc};

use foldhash::{HashMap, HashSet};

use super::{
    Group, Manifest, ManifestDocument, ManifestError, create_entry_error, group::NameIndex,
};
use crate::{Hash, Name, PublicKey, map_in_parallel};

const MIN_GROUPS_PER_THREAD: usize = 4096;

#[derive(Clone, Debug, Default)]
pub(super) struct GroupIndex {
    /// In the document's order.
    pub groups: Vec<Arc<Group>>,
    pub groups_by_id: BTreeMap<Name, Arc<Group>>,
    pub indexes_by_hash: HashMap<Hash, u32>,
    pub group_keys: HashSet<PublicKey>,
    pub retired_count: usize,
}

impl GroupIndex {
    /// Makes `document` share each unchanged group's entry with `base`.
    pub fn new(
        document: &mut ManifestDocument,
        base: Option<&Manifest>,
    ) -> Result<Self, ManifestError> {
        let base = base.filter(|base| base.document.deployment_id == document.deployment_id);
        let mut index = base.map(|base| base.index.clone()).unwrap_or_default();
        let mut changed_indexes = Vec::from_iter(0..document.groups.len());
        let affects_group = base.and_then(|base| find_changed_references(&base.document, document));
        let is_affected = |group: &Group| affects_group.as_ref().is_some_and(|test| test(group));
        if let Some(base) = base {
            changed_indexes.retain(|&position| {
                (base.document.groups.get(position))
                    .is_none_or(|entry| !entry.is_shared_with(&document.groups[position]))
                    || affects_group.is_some() && is_affected(&index.groups[position])
            });
        }

        // Each chunk has its own index, so that threads do not share its reference counts.
        let resolve_chunk = |positions: &&[usize]| {
            let names = NameIndex::new(document, positions.len())
                .map_err(|name| create_entry_error("requester", name, "the name is repeated"))?;
            Ok(Vec::from_iter(positions.iter().map(|position| {
                let entry = &document.groups[*position];
                // The first digest of a whole manifest would hash all entries on one thread.
                entry.get_digest();
                match index.groups_by_id.get(&entry.id) {
                    Some(group) if group.entry == *entry && !is_affected(group) => {
                        Ok(group.clone())
                    }
                    _ => Group::resolve(entry, &names).map(Arc::new),
                }
            })))
        };
        let chunk_length =
            MIN_GROUPS_PER_THREAD.max(document.requesters.len() + 2 * document.signers.len());
        let mut chunks = Vec::from_iter(changed_indexes.chunks(chunk_length));
        // The requesters' names are checked even if no group has changed.
        chunks.resize(chunks.len().max(1), &[]);
        let groups = map_in_parallel(&chunks, 1, resolve_chunk);
        let groups: Vec<_> = groups.into_iter().collect::<Result<_, ManifestError>>()?;

        let replaced_indexes =
            (changed_indexes.iter().copied()).chain(document.groups.len()..index.groups.len());
        for group in replaced_indexes.filter_map(|position| index.groups.get(position)) {
            index.groups_by_id.remove(group.get_id());
            index.indexes_by_hash.remove(&group.descriptor_hash);
            index.group_keys.remove(&group.entry.group_key);
            index.retired_count -= usize::from(group.retired);
        }
        index.groups.truncate(document.groups.len());
        let added_count = document.groups.len() - index.groups_by_id.len();
        index.indexes_by_hash.reserve(added_count);
        index.group_keys.reserve(added_count);
        for (position, group) in changed_indexes
            .into_iter()
            .zip(groups.into_iter().flatten())
        {
            let entry = &mut document.groups[position];
            let group = (group.and_then(|group| index.insert_group(position, group)))
                .map_err(|cause| create_entry_error("group", &entry.id, cause))?;
            *entry = group.entry.clone();
        }
        Ok(index)
    }

    /// `position` is at most the number of groups.
    fn insert_group(&mut self, position: usize, group: Arc<Group>) -> Result<&Group, String> {
        let id = group.get_id().clone();
        if self.groups_by_id.insert(id, group.clone()).is_some() {
            return Err("the id is repeated".to_owned());
        }
        if !self.group_keys.insert(group.entry.group_key) {
            return Err("another group has the same group_key".to_owned());
        }
        (self.indexes_by_hash).insert(group.descriptor_hash, position as u32);
        self.retired_count += usize::from(group.retired);
        match self.groups.get_mut(position) {
            Some(slot) => *slot = group,
            None => self.groups.push(group),
        }
        Ok(&self.groups[position])
    }
}

/// Returns whether a group of `base` lists a signer or requester that differs in `next`, or that has
/// another index there. `None` means that no group does. An enrollment is no part of a group.
fn find_changed_references(
    base: &ManifestDocument,
    next: &ManifestDocument,
) -> Option<impl Fn(&Group) -> bool + use<>> {
    let changed_signers = Vec::from_iter(base.signers.iter().enumerate().map(|(index, old)| {
        next.signers.get(index).is_none_or(|new| {
            (&old.name, &old.organization, old.key, old.retired)
                != (&new.name, &new.organization, new.key, new.retired)
        })
    }));
    let changed_requesters = Vec::from_iter(
        (base.requesters.iter().enumerate())
            .map(|(index, old)| next.requesters.get(index) != Some(old)),
    );
    let has_change = changed_signers.contains(&true) || changed_requesters.contains(&true);
    has_change.then_some(move |group: &Group| {
        (group.signer_indexes.iter()).any(|index| changed_signers[*index as usize])
            || (group.requester_indexes.iter()).any(|index| changed_requesters[*index as usize])
    })
}
