//! Which members the event feed has reported as unavailable. Only the leader sees outages, so it proposes
//! each change, and the next leader continues from this table. Nothing but the feed depends on it.

use std::{collections::HashMap, io};

use borsh::{BorshDeserialize, BorshSerialize};
use frostproof_protocol::{Hash, MemberMask, Name};

use crate::{
    EventKind, FeedEvent, OutageKind, StoreReader, apply::Applier, keys::Table,
    transaction::Transaction,
};

/// The variant index is stored: add variants, never change one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Unavailability {
    Excluded,
    Retired,
    Offline,
    Declining,
    Silent,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SpareChange {
    pub member: Name,
    /// `None` if the member has returned.
    pub cause: Option<Unavailability>,
    /// The group's available members after the change, minus its threshold.
    pub spare_count: i32,
}

/// The changes of one group.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SpareReport {
    pub group: Name,
    /// The report is ignored unless this is the stored mask.
    pub previous_mask: MemberMask,
    pub unavailable_mask: MemberMask,
    pub changes: Vec<SpareChange>,
}

impl Unavailability {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Excluded => "excluded",
            Self::Retired => "retired",
            Self::Offline => "offline",
            Self::Declining => "declining",
            Self::Silent => "silent",
        }
    }
}

impl From<OutageKind> for Unavailability {
    fn from(kind: OutageKind) -> Self {
        match kind {
            OutageKind::Offline => Self::Offline,
            OutageKind::Declining => Self::Declining,
            OutageKind::Silent => Self::Silent,
        }
    }
}

impl Applier<'_> {
    pub(crate) fn report_spare_members(
        &mut self,
        unix_ms: u64,
        reports: Vec<SpareReport>,
    ) -> io::Result<bool> {
        let mut is_changed = false;
        for report in reports {
            let key = Table::UnavailableMask.build_key(&Hash::digest(report.group.as_bytes()));
            let stored: Option<(Name, MemberMask)> = self.transaction.read(&key)?;
            if stored.map_or(MemberMask::EMPTY, |(_, mask)| mask) != report.previous_mask {
                continue;
            }
            match report.unavailable_mask {
                MemberMask::EMPTY => self.transaction.delete(key),
                mask => drop(self.transaction.put(key, &(&report.group, mask))),
            }
            for change in report.changes {
                self.append_event(FeedEvent {
                    unix_ms: Some(unix_ms),
                    kind: EventKind::SpareChanged(report.group.clone(), change),
                })?;
            }
            is_changed = true;
        }
        Ok(is_changed)
    }
}

impl StoreReader {
    /// Omits the groups whose mask is empty.
    pub fn read_unavailable_masks(&self) -> io::Result<HashMap<Name, MemberMask>> {
        let entries: Vec<(Name, MemberMask)> =
            Transaction::new(&*self.backend).read_prefix(Table::UnavailableMask.get_prefix())?;
        Ok(entries.into_iter().collect())
    }
}
