//! Which groups depend on one hosting provider.

use std::collections::{BTreeMap, HashMap};

use frostproof_protocol::{Manifest, Name};

use super::Plan;
use crate::{Result, error::ensure};

pub struct ProviderReport<'a> {
    /// For each provider, the groups that can sign now, and could not without that provider's signers.
    pub stopped_groups: BTreeMap<&'a Name, Vec<&'a Name>>,
    /// The signers that are not retired and have no `provider`. They count as independent of all.
    pub unlabelled_signers: Vec<&'a Name>,
}

/// Joins the labels in `plan` with the groups of `manifest`. Retired entries do not count.
pub fn report_providers<'a>(plan: &'a Plan, manifest: &'a Manifest) -> Result<ProviderReport<'a>> {
    let planned_signers: HashMap<_, _> =
        (plan.signers.iter().map(|signer| (&signer.name, signer))).collect();
    let mut report = ProviderReport {
        stopped_groups: BTreeMap::new(),
        unlabelled_signers: Vec::new(),
    };
    // By signer index.
    let mut providers = Vec::new();
    for signer in &manifest.get_document().signers {
        let planned = planned_signers.get(&signer.name);
        ensure!(
            planned.is_none_or(|planned| planned.key == signer.key),
            format_args!("signer {}", signer.name),
            "the plan and the manifest give it different keys"
        );
        let provider = planned.and_then(|planned| planned.provider.as_ref());
        match provider {
            _ if signer.retired => {}
            Some(provider) => drop(report.stopped_groups.insert(provider, Vec::new())),
            None => report.unlabelled_signers.push(&signer.name),
        }
        providers.push(provider.filter(|_| !signer.retired));
    }
    for (id, group) in manifest.get_groups() {
        let spare_count =
            (group.get_fault_tolerance()).checked_sub(group.retired_member_mask.len());
        let Some(spare_count) = spare_count.filter(|_| !group.retired) else {
            continue;
        };
        let mut member_providers = Vec::from_iter(
            (group.signer_indexes.iter()).filter_map(|index| providers[*index as usize]),
        );
        member_providers.sort();
        for members in member_providers.chunk_by(PartialEq::eq) {
            if members.len() > spare_count {
                (report.stopped_groups.entry(members[0]).or_default()).push(id);
            }
        }
    }
    Ok(report)
}
