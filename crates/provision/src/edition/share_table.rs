//! Joins the signers' public shares into the plan's groups.

use std::collections::{BTreeMap, HashMap};

use frostproof_protocol::{GroupEntry, Manifest, MemberEntry, Name, PayloadLimit, PublicKey};

use super::{GroupPlan, Plan, SignerPlan};
use crate::{
    Error, PublicShare, PublicShares, Result,
    error::{check_all, ensure, summarize_names},
};

/// Every known public share, by operator key and group id.
pub(super) struct ShareTable<'a> {
    shares: HashMap<(PublicKey, &'a Name), PublicShare>,
    signers: HashMap<&'a Name, &'a SignerPlan>,
    plan: &'a Plan,
    previous: Option<&'a Manifest>,
}

pub(super) fn find_previous_share(
    previous: Option<&Manifest>,
    operator_key: &PublicKey,
    id: &Name,
) -> Option<PublicShare> {
    let descriptor = &previous?.get_group(id)?.descriptor;
    let (_, member) = descriptor.find_operator(operator_key)?;
    Some(PublicShare {
        threshold: descriptor.threshold.into(),
        group_key: descriptor.group_key,
        identifier: member.identifier,
        verifying_share: member.verifying_share,
        max_payload_bytes: PayloadLimit::MAX,
    })
}

/// Compares all fields but `max_payload_bytes`.
pub(super) fn is_same_share(left: &PublicShare, right: &PublicShare) -> bool {
    *left
        == PublicShare {
            max_payload_bytes: left.max_payload_bytes,
            ..*right
        }
}

impl<'a> ShareTable<'a> {
    /// Shares of signers or groups that `plan` does not list are unused: they may be for a later edition.
    pub fn new(
        plan: &'a Plan,
        public_shares: &'a [PublicShares],
        previous: Option<&'a Manifest>,
    ) -> Result<Self> {
        let mut shares = HashMap::new();
        let file_shares = public_shares.iter().flat_map(|file| {
            (file.shares.iter()).map(|(id, share)| ((file.operator_key, id), *share))
        });
        for ((operator_key, id), share) in file_shares {
            let expected = find_previous_share(previous, &operator_key, id).unwrap_or(share);
            ensure!(
                is_same_share(shares.entry((operator_key, id)).or_insert(expected), &share),
                format_args!("group {id}"),
                "the signer with the key {operator_key} has two different public shares, in the files or the previous edition"
            );
        }
        let signers = plan.signers.iter().map(|signer| (&signer.name, signer));
        Ok(Self {
            shares,
            signers: signers.collect(),
            plan,
            previous,
        })
    }

    /// Fails with one line for each signer whose shares are missing.
    pub fn build_groups(&self) -> Result<Vec<GroupEntry>> {
        let mut missing_groups: BTreeMap<&Name, Vec<&Name>> = BTreeMap::new();
        let mut shares_by_group = Vec::with_capacity(self.plan.groups.len());
        for group in &self.plan.groups {
            let (shares, missing_members) = self.collect_shares(group)?;
            for name in missing_members {
                missing_groups.entry(name).or_default().push(&group.id);
            }
            shares_by_group.push(shares);
        }
        let problems = missing_groups.into_iter().filter_map(|(name, ids)| {
            let (key, ids) = (self.signers[name].key, summarize_names(ids)?);
            Some(format!("signer {name} (key {key}) has none for {ids}"))
        });
        check_all("missing public shares", problems)?;

        let groups = self.plan.groups.iter().zip(shares_by_group);
        groups
            .map(|(group, shares)| self.build_group(group, &shares))
            .collect()
    }

    pub fn build_single_group(&self, group: &GroupPlan) -> Result<GroupEntry> {
        let (shares, missing_members) = self.collect_shares(group)?;
        match summarize_names(missing_members) {
            None => self.build_group(group, &shares),
            Some(names) => Err(Error::new(
                format_args!("group {}", group.id),
                format_args!("there is no public share of {names}"),
            )),
        }
    }

    /// Returns the known shares of `group`, and the members that have none.
    fn collect_shares<'g>(
        &self,
        group: &'g GroupPlan,
    ) -> Result<(Vec<PublicShare>, Vec<&'g Name>)> {
        let (mut shares, mut missing_members) = (Vec::new(), Vec::new());
        for name in &group.members {
            let signer = self.signers.get(name).ok_or_else(|| {
                let cause = format_args!("member {name} is not listed in signers");
                Error::new(format_args!("group {}", group.id), cause)
            })?;
            let share = (self.shares.get(&(signer.key, &group.id)).copied())
                .or_else(|| find_previous_share(self.previous, &signer.key, &group.id));
            match share {
                Some(share) => shares.push(share),
                None => missing_members.push(name),
            }
        }
        Ok((shares, missing_members))
    }

    /// `shares` has one item for each of `group.members`.
    fn build_group(&self, group: &GroupPlan, shares: &[PublicShare]) -> Result<GroupEntry> {
        let subject = format_args!("group {}", group.id);
        let defaults = &self.plan.group_defaults;
        let threshold = group.threshold.unwrap_or(defaults.threshold);
        let requesters = group.get_requesters(defaults);
        ensure!(
            group.retired || !requesters.is_empty(),
            subject,
            "requesters is empty here and in group_defaults, so nobody could request a signature"
        );

        // Taking the most common key lets the error name the members that differ.
        let group_keys = shares.iter().map(|share| share.group_key);
        let group_key = group_keys
            .clone()
            .max_by_key(|key| group_keys.clone().filter(|other| other == key).count())
            .ok_or_else(|| Error::new(subject, "members is empty"))?;
        let mut members = Vec::with_capacity(shares.len());
        for (name, share) in group.members.iter().zip(shares) {
            ensure!(
                share.group_key == group_key,
                subject,
                "the key package of {name} has the group key {}, but other members' have {group_key}",
                share.group_key
            );
            ensure!(
                share.threshold == u16::from(threshold),
                subject,
                "threshold is {threshold}, but the key package of {name} has min_signers {}",
                share.threshold
            );
            members.push(MemberEntry {
                signer: name.clone(),
                identifier: share.identifier,
                verifying_share: share.verifying_share,
            });
        }
        Ok(GroupEntry {
            id: group.id.clone(),
            threshold,
            group_key,
            formats: group.get_formats(defaults).to_vec(),
            max_payload_bytes: (group.max_payload_bytes.or(defaults.max_payload_bytes))
                .unwrap_or(PayloadLimit::MAX),
            requesters: requesters.to_vec(),
            members,
            retired: group.retired,
        })
    }
}
