//! Postpones the new groups whose public shares are missing or wrong, so that they hold up no other.

use std::collections::{HashMap, HashSet};

use frostproof_protocol::{GroupEntry, Manifest, ManifestDocument};

use super::{
    Plan, create_document,
    share_table::{ShareTable, is_same_share, list_previous_shares},
};
use crate::{Error, PublicShares, Result, error::ResultExt, map_in_parallel, validate_group};

const MIN_GROUPS_PER_THREAD: usize = 64;

/// Removes from `plan` each group that `previous` lacks and that cannot be built, and returns the
/// causes. Of several shares for one member and group, `previous` or else the last one is kept.
pub fn remove_unready_groups(
    plan: &mut Plan,
    public_shares: &mut [PublicShares],
    previous: Option<&Manifest>,
) -> Result<Vec<Error>> {
    let is_new = |id: &str| previous.is_none_or(|manifest| manifest.get_group(id).is_none());
    let previous_shares: HashMap<_, _> = list_previous_shares(previous).collect();
    let mut known_shares = HashSet::new();
    for PublicShares {
        operator_key,
        shares,
        ..
    } in public_shares.iter_mut().rev()
    {
        shares.retain(|id, share| {
            let is_published = (previous_shares.get(&(*operator_key, id)))
                .is_some_and(|published| is_same_share(published, share));
            (is_new(id) || is_published) && known_shares.insert((*operator_key, id.clone()))
        });
    }

    let table = ShareTable::new(plan, public_shares, None)?;
    let document = create_document(plan, Vec::new());
    let signers: HashMap<_, _> = document
        .signers
        .iter()
        .map(|entry| (&entry.name, entry))
        .collect();
    let validate_entry = |entry: GroupEntry| {
        let requesters = document
            .requesters
            .iter()
            .filter(|item| entry.requesters.contains(&item.name));
        let (id, group_key) = (entry.id.clone(), entry.group_key);
        let extract = Manifest::new(ManifestDocument {
            requesters: requesters.cloned().collect(),
            signers: entry
                .members
                .iter()
                .map(|member| signers[&member.signer].clone())
                .collect(),
            groups: vec![entry],
            ..document.copy_header()
        });
        let extract = extract.with_subject(format_args!("the entry of group {id}"))?;
        validate_group(&extract.get_groups()[&id]).map(|()| group_key)
    };
    let results = map_in_parallel(&plan.groups, MIN_GROUPS_PER_THREAD, |group| {
        is_new(&group.id).then(|| validate_entry(table.build_single_group(group)?))
    });

    let previous_groups = previous
        .into_iter()
        .flat_map(|manifest| &manifest.get_document().groups);
    let mut group_keys: HashSet<_> = previous_groups.map(|entry| entry.group_key).collect();
    let mut causes = Vec::new();
    for (group, result) in std::mem::take(&mut plan.groups).into_iter().zip(results) {
        match result {
            Some(Err(cause)) => causes.push(cause),
            Some(Ok(group_key)) if !group_keys.insert(group_key) => {
                let subject = format_args!("group {}", group.id);
                causes.push(Error::new(subject, "another group has the same group_key"));
            }
            _ => plan.groups.push(group),
        }
    }
    Ok(causes)
}
