//! What an edition changes about who takes part, and the rules for a new edition that follow from it.
//!
//! Unlike those of `update`, these rules hold only where an edition is built or proposed. A node must
//! load any committed edition, also one that an earlier release has committed.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    fmt,
};

use frostproof_protocol::{FormerGateway, Group, Manifest, Name};

use crate::{Error, Result, enrollment::list_unenrolled_groups, error::ensure, summarize_names};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Standing {
    Stolen,
    Retired,
    Active,
}

impl Standing {
    fn new(is_retired: bool) -> Self {
        if is_retired {
            Self::Retired
        } else {
            Self::Active
        }
    }
}

/// An entry's kind, such as `signer`, and its name.
type EntryId<'a> = (&'static str, &'a Name);

/// The entries whose standing differs between two editions.
#[derive(Default)]
pub struct Transition<'a> {
    /// Without groups.
    added: BTreeSet<EntryId<'a>>,
    retired: BTreeSet<EntryId<'a>>,
    /// No longer retired, or no longer marked as stolen.
    reinstated: BTreeSet<EntryId<'a>>,
    /// The earlier groups that each requester has joined.
    joined_groups: BTreeMap<&'a Name, BTreeSet<&'a Name>>,
}

fn iter_standings(manifest: &Manifest) -> impl Iterator<Item = (EntryId<'_>, Standing)> {
    let document = manifest.get_document();
    let gateways =
        (document.gateways.iter()).map(|entry| (("gateway", &entry.name), Standing::Active));
    let coordinators = (document.coordinators.iter())
        .map(|entry| (("coordinator", &entry.name), Standing::new(entry.retired)));
    let signers = (document.signers.iter())
        .map(|entry| (("signer", &entry.name), Standing::new(entry.retired)));
    let requesters = document.requesters.iter().map(|entry| {
        let standing = match entry.former_gateway {
            Some(FormerGateway::Stolen) => Standing::Stolen,
            _ => Standing::new(entry.retired),
        };
        (("requester", &entry.name), standing)
    });
    gateways
        .chain(coordinators)
        .chain(signers)
        .chain(requesters)
}

impl<'a> Transition<'a> {
    /// Reads only the groups that the two do not share.
    pub fn new(old: &'a Manifest, new: &'a Manifest) -> Self {
        let mut transition = Self::default();
        let old_standings = HashMap::<_, _>::from_iter(iter_standings(old));
        for (id, standing) in iter_standings(new) {
            match old_standings.get(&id) {
                Some(old_standing) => transition.record_standing(id, *old_standing, standing),
                None if standing == Standing::Active => drop(transition.added.insert(id)),
                None => {}
            }
        }
        for group in new.iter_changed_groups(Some(old)) {
            let id = group.get_id();
            let Some(old_group) = old.get_group(id) else {
                continue;
            };
            let [old_standing, standing] = [old_group.retired, group.retired].map(Standing::new);
            transition.record_standing(("group", id), old_standing, standing);
            for name in &group.entry.requesters {
                if !old_group.entry.requesters.contains(name) {
                    transition.joined_groups.entry(name).or_default().insert(id);
                }
            }
        }
        transition
    }

    fn record_standing(&mut self, id: EntryId<'a>, old: Standing, new: Standing) {
        if new > old {
            self.reinstated.insert(id);
        } else if new < old {
            self.retired.insert(id);
        }
    }

    /// Fails unless `reinstated_names` has each entry whose retirement is undone.
    pub fn check_reinstatements(&self, reinstated_names: &[Name]) -> Result<()> {
        let names = HashSet::<_>::from_iter(reinstated_names);
        let entries = self
            .reinstated
            .iter()
            .filter(|(_, name)| !names.contains(name));
        let Some(subject) = format_entries(entries) else {
            return Ok(());
        };
        Err(Error::new(
            subject,
            "the edition undoes a retirement; retire the entry in the plan, or pass --reinstate NAME to `manifest build` and `manifest publish`",
        ))
    }
}

fn format_entries<'a>(entries: impl Iterator<Item = &'a EntryId<'a>>) -> Option<String> {
    let entries = Vec::from_iter(entries.map(|(kind, name)| format!("{kind} {name}")));
    (!entries.is_empty()).then(|| entries.join(", "))
}

/// One line for each kind of change.
impl fmt::Display for Transition<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (verb, entries) in [
            ("Adds", &self.added),
            ("Reinstates", &self.reinstated),
            ("Retires", &self.retired),
        ] {
            if let Some(entries) = format_entries(entries.iter()) {
                writeln!(formatter, "{verb} {entries}.")?;
            }
        }
        for (name, ids) in &self.joined_groups {
            let ids = summarize_names(ids.iter().copied()).unwrap_or_default();
            writeln!(formatter, "Lets requester {name} into {ids}.")?;
        }
        Ok(())
    }
}

/// Fails if `new` lacks an enrollment in a group that the whole manifest `old` has. The gateways may
/// hold no other copy, so the group could stop, and its evidence could not be checked.
pub fn check_enrollments_remain(old: &Manifest, new: &Manifest) -> Result<()> {
    for (old_signer, index) in old.get_document().signers.iter().zip(0..) {
        let (Some(enrollment), Some(signer)) =
            (&old_signer.enrollment, new.get_signer(&old_signer.key))
        else {
            continue;
        };
        if signer == old_signer {
            continue;
        }
        let groups = (enrollment.body.descriptor_hashes.iter())
            .filter_map(|hash| old.get_group_by_hash(hash))
            .filter(|group| group.signer_indexes.contains(&index));
        let groups: Vec<&Group> = groups.map(|group| &**group).collect();
        let groups = list_unenrolled_groups(signer.enrollment.as_ref(), &groups);
        let ids = summarize_names(groups.iter().map(|group| group.get_id()));
        ensure!(
            ids.is_none(),
            format_args!("signer {}", signer.name),
            "the edition drops its enrollment in {}; build it with serial {} as --previous",
            ids.unwrap_or_default(),
            old.get_document().serial
        );
    }
    Ok(())
}

/// Yields the groups that are not retired, and have fewer members that are not retired than their threshold.
pub fn iter_groups_below_threshold(manifest: &Manifest) -> impl Iterator<Item = &Name> {
    (manifest.get_groups().iter())
        .filter(|(_, group)| {
            !group.retired && group.retired_member_mask.len() > group.get_fault_tolerance()
        })
        .map(|(id, _)| id)
}
