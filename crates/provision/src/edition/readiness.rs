//! Postpones the new groups whose public shares are missing or wrong, so that they hold up no other.

use std::collections::{HashMap, HashSet};

use frostproof_protocol::{GroupEntry, Manifest, ManifestDocument, PublicKey};

use super::{
    GroupPlan, Plan, create_document,
    share_table::{ShareTable, find_previous_share, is_same_share},
};
use crate::{
    Error, PublicShares, Result, error::ResultExt, map_in_parallel, summarize_names, validate_group,
};

const MIN_GROUPS_PER_THREAD: usize = 64;

pub struct UnreadyGroup {
    pub plan: GroupPlan,
    pub cause: Error,
}

/// Removes from `plan` each group that `previous` lacks and that cannot be built, and returns
/// those. Of several shares for one member and group, `previous` or else the last one is kept.
pub fn remove_unready_groups(
    plan: &mut Plan,
    public_shares: &mut [PublicShares],
    previous: Option<&Manifest>,
) -> Result<Vec<UnreadyGroup>> {
    let is_new = |id: &str| previous.is_none_or(|manifest| manifest.get_group(id).is_none());
    let mut known_shares = HashSet::new();
    for PublicShares {
        operator_key,
        shares,
        ..
    } in public_shares.iter_mut().rev()
    {
        shares.retain(|id, share| {
            let is_published = find_previous_share(previous, operator_key, id)
                .is_some_and(|published| is_same_share(&published, share));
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
            groups: vec![entry.into()],
            ..document.copy_header()
        });
        let extract = extract.with_subject(format_args!("the entry of group {id}"))?;
        validate_group(&extract.get_groups()[&id]).map(|()| group_key)
    };
    let results = map_in_parallel(&plan.groups, MIN_GROUPS_PER_THREAD, |group| {
        is_new(&group.id).then(|| validate_entry(table.build_single_group(group)?))
    });

    let mut group_keys = HashSet::new();
    let mut is_new_key = |key: PublicKey| {
        previous.is_none_or(|manifest| !manifest.has_group_key(&key)) && group_keys.insert(key)
    };
    let mut unready_groups = Vec::new();
    for (group, result) in std::mem::take(&mut plan.groups).into_iter().zip(results) {
        let cause = match result {
            Some(Err(cause)) => cause,
            Some(Ok(group_key)) if !is_new_key(group_key) => {
                let subject = format_args!("group {}", group.id);
                Error::new(subject, "another group has the same group_key")
            }
            _ => {
                plan.groups.push(group);
                continue;
            }
        };
        unready_groups.push(UnreadyGroup { plan: group, cause });
    }
    Ok(unready_groups)
}

/// Fails if `plan` withdraws a service of a group of `previous` that one of `unready_groups` may
/// be meant to take over. The plan does not say which group succeeds which.
pub fn check_successors(
    plan: &Plan,
    unready_groups: &[UnreadyGroup],
    previous: &Manifest,
) -> Result<()> {
    let successors =
        (unready_groups.iter().map(|group| &group.plan)).filter(|group| !group.retired);
    let Some(successor_ids) = summarize_names(successors.clone().map(|group| &group.id)) else {
        return Ok(());
    };
    let defaults = &plan.group_defaults;
    let successor_formats: HashSet<_> = (successors
        .clone()
        .flat_map(|group| group.get_formats(defaults)))
    .collect();
    let successor_requesters: HashSet<_> =
        (successors.flat_map(|group| group.get_requesters(defaults))).collect();
    let retired_signers: HashSet<_> = (plan.signers.iter())
        .filter_map(|signer| signer.retired.then_some(&signer.name))
        .collect();
    let previous = previous.get_document();
    let previously_retired_signers: HashSet<_> = (previous.signers.iter())
        .filter_map(|signer| signer.retired.then_some(&signer.name))
        .collect();
    let planned_groups: HashMap<_, _> =
        (plan.groups.iter().map(|group| (&group.id, group))).collect();
    for entry in previous.groups.iter().filter(|entry| !entry.retired) {
        let (is_retired, formats, requesters) = match planned_groups.get(&entry.id) {
            Some(group) => (
                group.retired,
                group.get_formats(defaults),
                group.get_requesters(defaults),
            ),
            None => (false, &entry.formats[..], &entry.requesters[..]),
        };
        let is_below_threshold = |retired_signers: &HashSet<_>| {
            let members =
                (entry.members.iter()).filter(|member| !retired_signers.contains(&member.signer));
            members.count() < entry.threshold.into()
        };
        let change = if is_retired {
            "retires it".to_owned()
        } else if is_below_threshold(&retired_signers)
            && !is_below_threshold(&previously_retired_signers)
        {
            "retires too many of its members".to_owned()
        } else if let Some(format) = (entry.formats.iter())
            .find(|format| successor_formats.contains(format) && !formats.contains(format))
        {
            format!("removes its format {format}")
        } else if let Some(name) = (entry.requesters.iter())
            .find(|name| successor_requesters.contains(name) && !requesters.contains(name))
        {
            format!("removes its requester {name}")
        } else {
            continue;
        };
        return Err(Error::new(
            format_args!("group {}", entry.id),
            format_args!(
                "the plan {change}, but the edition would lack a possible successor ({successor_ids})"
            ),
        ));
    }
    Ok(())
}
