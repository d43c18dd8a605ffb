//! What the gateway leader currently observes. It is for display only and is never stored.

use std::{collections::BTreeMap, fmt, sync::LazyLock};

use borsh::{BorshDeserialize, BorshSerialize};
use frostproof_protocol::{Group, MemberMask, Name};
use itertools::Itertools;
use serde::Serialize;

use crate::StoreReader;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, BorshSerialize, BorshDeserialize)]
pub struct ClusterView {
    pub connected_signer_count: u32,
    pub coordinators: Vec<CoordinatorView>,
    /// Signers that a coordinator has measured as slow. Slowness is never misconduct (S1).
    pub slow_signers: Vec<SlowSignerView>,
    /// Voters whose heartbeats do not reach the leader, or that cannot serve.
    pub offline_gateways: BTreeMap<Name, Outage>,
    /// Signers without a link to the leader.
    pub offline_signers: BTreeMap<Name, Outage>,
    /// For each group whose requests keep failing, the further members that a coordinator names.
    /// An entry without members means that every working coordinator rejects the group's requests.
    pub stalled_groups: BTreeMap<Name, BTreeMap<Name, Outage>>,
}

/// Why a node takes no part. It is never misconduct (S1).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, BorshSerialize, BorshDeserialize)]
pub struct Outage {
    pub state: OutageKind,
    /// What a declining member answers, `retired` or `not_enrolled`.
    pub reason: Option<String>,
    /// Zero if it is not known.
    pub since_unix_ms: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, BorshSerialize, BorshDeserialize)]
#[serde(into = "&'static str")]
pub enum OutageKind {
    Offline,
    Declining,
    /// Connected, but it sends no usable share in time.
    Silent,
}

impl From<OutageKind> for &'static str {
    fn from(kind: OutageKind) -> Self {
        match kind {
            OutageKind::Offline => "offline",
            OutageKind::Declining => "declining",
            OutageKind::Silent => "silent",
        }
    }
}

impl fmt::Display for Outage {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.state.into())?;
        (self.reason.iter()).try_for_each(|reason| write!(formatter, " ({reason})"))
    }
}

/// The members that one group can use.
pub struct GroupAvailability<'a> {
    view: &'a ClusterView,
    group: &'a Group,
    excluded_mask: MemberMask,
    unenrolled_mask: MemberMask,
}

impl ClusterView {
    /// Returns false until a leader has reported. Every report lists the coordinators.
    pub fn is_reported(&self) -> bool {
        !self.coordinators.is_empty()
    }

    pub fn has_coordinator(&self) -> bool {
        self.coordinators
            .iter()
            .any(|entry| entry.is_connected && !entry.is_banned)
    }

    pub fn get_availability<'a>(
        &'a self,
        group: &'a Group,
        reader: &StoreReader,
        unenrolled_mask: MemberMask,
    ) -> GroupAvailability<'a> {
        GroupAvailability {
            view: self,
            group,
            excluded_mask: reader.get_excluded_mask(&group.descriptor_hash),
            unenrolled_mask,
        }
    }
}

impl GroupAvailability<'_> {
    pub fn get_outage(&self, member: &Name) -> Option<&Outage> {
        let index = self
            .group
            .member_names
            .iter()
            .position(|name| name == member)?;
        self.get_outage_by_index(index)
    }

    fn get_outage_by_index(&self, index: usize) -> Option<&Outage> {
        static OUTAGES: LazyLock<[Outage; 2]> = LazyLock::new(|| {
            ["retired", "not_enrolled"].map(|reason| Outage {
                state: OutageKind::Offline,
                reason: Some(reason.to_owned()),
                since_unix_ms: 0,
            })
        });
        let masks = [self.group.retired_member_mask, self.unenrolled_mask];
        if let Some(cause_index) = masks.iter().position(|mask| mask.contains(index)) {
            return Some(&OUTAGES[cause_index]);
        }
        let member = &self.group.member_names[index];
        (self.view.offline_signers.get(member)).or_else(|| {
            self.view
                .stalled_groups
                .get(self.group.get_id())?
                .get(member)
        })
    }

    /// Counts the members that are neither excluded nor offline.
    pub fn count_online_members(&self) -> usize {
        (self.iter_members())
            .filter(|(_, outage)| outage.is_none_or(|outage| outage.state != OutageKind::Offline))
            .count()
    }

    /// Counts the members that are not excluded and have no outage, minus the threshold.
    pub fn count_spare_members(&self) -> i32 {
        let available = self.iter_members().filter(|(_, outage)| outage.is_none());
        available.count() as i32 - i32::from(self.group.descriptor.threshold)
    }

    /// Returns the code and the description of what keeps the group from signing, if anything does.
    pub fn find_obstacle(&self) -> Option<(&'static str, String)> {
        let missing_count = -self.count_spare_members();
        if missing_count > 0 {
            let outages = (self.iter_members())
                .filter_map(|(name, outage)| Some((outage?.to_string(), name)));
            let mut causes = (outages.into_group_map().into_iter().sorted())
                .map(|(cause, names)| format!("; {cause}: {}", names.iter().join(", ")));
            let detail = format!(
                "group {} needs {} members and lacks {missing_count}{}; excluded: {}",
                self.group.get_id(),
                self.group.descriptor.threshold,
                causes.join(""),
                self.excluded_mask.len()
            );
            Some(("members_unavailable", detail))
        } else if self.view.is_reported() && !self.view.has_coordinator() {
            Some((
                "no_coordinator",
                "no coordinator is connected to the leader".to_owned(),
            ))
        } else if (self.view.stalled_groups.get(self.group.get_id()))
            .is_some_and(BTreeMap::is_empty)
        {
            let detail = format!(
                "every coordinator rejects the requests of group {}: its manifest lacks the group (see `manifest status`), or its queue is full",
                self.group.get_id()
            );
            Some(("no_coordinator", detail))
        } else {
            None
        }
    }

    /// Iterates over the members that are not excluded.
    fn iter_members(&self) -> impl Iterator<Item = (&Name, Option<&Outage>)> {
        (self.group.member_names.iter().enumerate())
            .filter(|(index, _)| !self.excluded_mask.contains(*index))
            .map(|(index, name)| (name, self.get_outage_by_index(index)))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, BorshSerialize, BorshDeserialize)]
pub struct CoordinatorView {
    pub name: Name,
    pub is_connected: bool,
    pub is_banned: bool,
    pub ready_signer_count: u32,
    pub outstanding_request_count: u32,
    pub latency_ms: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, BorshSerialize, BorshDeserialize)]
pub struct SlowSignerView {
    pub name: Name,
    pub reported_by: Name,
    pub round_trip_ms: u32,
    pub failure_count: u32,
}
