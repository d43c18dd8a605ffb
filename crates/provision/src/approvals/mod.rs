//! The requesters and formats that a signer's operator has approved for each group (P8).
//!
//! A signer honours only the terms that both its manifest and its approvals list, so whoever
//! delivers the manifest can narrow the terms and never widen them.

mod decisions;
mod review;

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    path::{Path, PathBuf},
};

use frostproof_protocol::{Format, Hash, Manifest, Name, PublicKey, PublisherRule, Role};
use serde::{Deserialize, Serialize};

pub use self::{decisions::Decisions, review::Review};
use crate::{
    Result,
    files::{Access, FILE_VERSION, lock_directories, read_optional_json, write_json},
    map_in_parallel,
};

const MAX_APPROVALS_BYTES: u64 = 256 << 20;
const MIN_GROUPS_PER_THREAD: usize = 8192;

/// The name is approved with the key, because a signer's policy refers to requesters by name.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Requester {
    pub name: Name,
    pub key: PublicKey,
}

/// Who may request signatures in one group, and in which formats.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Terms {
    pub formats: BTreeSet<Format>,
    pub requesters: BTreeSet<Requester>,
    /// Includes every gateway that any edition lists as a requester of the group.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub registry_gateways: bool,
}

impl Terms {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct GroupApproval {
    id: Name,
    descriptor_hash: Hash,
    terms: Terms,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Approvals {
    version: u32,
    /// By group key, so that a second descriptor for one key cannot pass as a new group.
    groups: BTreeMap<PublicKey, GroupApproval>,
    /// The rules of the requesters that are trusted publishers, by requester key. Release 0.3.0 rejects the field.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    publishers: BTreeMap<PublicKey, PublisherRule>,
}

impl Default for Approvals {
    fn default() -> Self {
        Self {
            version: FILE_VERSION,
            groups: BTreeMap::new(),
            publishers: BTreeMap::new(),
        }
    }
}

impl Approvals {
    /// Returns `node.approvals.json` for `node.key`. It is outside the data directory, so an empty
    /// or old disk changes nothing.
    pub fn get_default_path(key_file: &Path) -> PathBuf {
        key_file.with_extension("approvals.json")
    }

    /// A missing file approves nothing.
    pub fn load(path: &Path) -> Result<Self> {
        Ok(read_optional_json(path, MAX_APPROVALS_BYTES)?.unwrap_or_default())
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        write_json(path, Access::Public, self)
    }

    /// Applies `reviews` to the file's present content, so that no other command's change is undone.
    pub fn update_file(path: &Path, reviews: Vec<Review>) -> Result<()> {
        let _lock = lock_directories(&[path])?;
        let mut approvals = Self::load(path)?;
        for review in reviews {
            approvals.apply_review(review);
        }
        if !approvals.publishers.is_empty() {
            let requesters = approvals
                .groups
                .values()
                .flat_map(|group| &group.terms.requesters);
            let approved_keys = BTreeSet::from_iter(requesters.map(|requester| requester.key));
            approvals
                .publishers
                .retain(|key, _| approved_keys.contains(key));
        }
        approvals.save(path)
    }

    /// Approves all terms of `manifest` unseen, for a deployment whose keys one dealer holds.
    pub fn approve_all(manifest: &Manifest, operator_key: &PublicKey) -> Self {
        let mut approvals = Self::default();
        for review in approvals.review_terms(manifest, operator_key) {
            approvals.apply_review(review);
        }
        approvals
    }

    /// Compares the approvals with the terms of each group that has `operator_key` as a member.
    pub fn review_terms(&self, manifest: &Manifest, operator_key: &PublicKey) -> Vec<Review> {
        let document = manifest.get_document();
        let requester_keys: HashMap<_, _> = (document.requesters.iter())
            .filter(|entry| !entry.retired)
            .map(|entry| (&entry.name, entry.key))
            .collect();
        let is_gateway = |requester: &Requester| {
            (manifest.get_peer(&requester.key))
                .is_some_and(|peer| peer.role == Role::Gateway && peer.name == requester.name)
        };
        let signer_index = (manifest.get_peer(operator_key))
            .filter(|peer| peer.role == Role::Signer)
            .map(|peer| peer.index as u32);
        let groups = Vec::from_iter(manifest.get_ordered_groups().iter().filter(|group| {
            signer_index.is_some_and(|index| group.signer_indexes.contains(&index))
        }));
        map_in_parallel(&groups, MIN_GROUPS_PER_THREAD, |&group| {
            let entry = &group.entry;
            let mut listed = Terms::default();
            if !entry.retired {
                listed.formats.extend(&entry.formats);
                listed
                    .requesters
                    .extend(entry.requesters.iter().filter_map(|name| {
                        let (name, key) = (name.clone(), *requester_keys.get(name)?);
                        Some(Requester { name, key })
                    }));
            }
            let approval = self.groups.get(&entry.group_key);
            let mut review = Review::new(group.clone(), listed, approval, is_gateway);
            review.known_rules = review.select_rules(&self.publishers);
            review
        })
    }

    /// Adds `review.added` and removes `review.withdrawn`.
    pub fn apply_review(&mut self, review: Review) {
        let Review {
            group,
            added,
            withdrawn,
            added_rules,
            ..
        } = review;
        self.publishers.extend(added_rules);
        let mut terms = (self.groups.remove(&group.descriptor.group_key))
            .filter(|approval| approval.descriptor_hash == group.descriptor_hash)
            .map_or_else(Terms::default, |approval| approval.terms);
        terms.formats = &(&terms.formats | &added.formats) - &withdrawn.formats;
        terms.requesters = &(&terms.requesters | &added.requesters) - &withdrawn.requesters;
        terms.registry_gateways |= added.registry_gateways;
        terms.registry_gateways &= !withdrawn.registry_gateways;
        let approval = GroupApproval {
            id: group.get_id().clone(),
            descriptor_hash: group.descriptor_hash,
            terms,
        };
        self.groups.insert(group.descriptor.group_key, approval);
    }

    pub fn list_descriptor_hashes(&self) -> impl Iterator<Item = Hash> {
        self.groups
            .values()
            .map(|approval| approval.descriptor_hash)
    }

    pub fn has_group(&self, id: &Name) -> bool {
        self.groups.values().any(|approval| approval.id == *id)
    }

    pub fn has_requester(&self, name: &Name) -> bool {
        (self
            .groups
            .values()
            .flat_map(|approval| &approval.terms.requesters))
        .any(|requester| requester.name == *name)
    }
}
