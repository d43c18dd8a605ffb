//! Counts of unfinished requests, for admission control.

use std::ops::Add;

use foldhash::HashMap;
use frostproof_protocol::{Name, Priority};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PendingLoad {
    pub request_count: usize,
    pub size_bytes: usize,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PriorityLoads {
    pub all: PendingLoad,
    /// The part of `all` that has this priority.
    pub backfill: PendingLoad,
}

impl PriorityLoads {
    pub fn get_load(&self, priority: Priority) -> PendingLoad {
        match priority {
            Priority::Backfill => self.backfill,
            Priority::Normal => PendingLoad {
                request_count: self.all.request_count - self.backfill.request_count,
                size_bytes: self.all.size_bytes - self.backfill.size_bytes,
            },
        }
    }
}

#[derive(Default)]
pub struct LoadTable {
    pub(crate) total: PriorityLoads,
    /// At most one entry for each group of the manifest.
    pub(crate) groups: HashMap<Name, PriorityLoads>,
}

impl LoadTable {
    pub fn add_request(&mut self, group: &Name, priority: Priority, size_bytes: usize) {
        self.update_loads(group, priority, |load| {
            load.request_count += 1;
            load.size_bytes += size_bytes;
        });
    }

    pub fn remove_request(&mut self, group: &Name, priority: Priority, size_bytes: usize) {
        self.update_loads(group, priority, |load| {
            load.request_count -= 1;
            load.size_bytes -= size_bytes;
        });
    }

    /// Returns the loads of all groups together, and those of `group`.
    pub fn get_loads(&self, group: &Name) -> (PriorityLoads, PriorityLoads) {
        (
            self.total,
            self.groups.get(group).copied().unwrap_or_default(),
        )
    }

    pub fn get_total(&self) -> PriorityLoads {
        self.total
    }

    /// Includes the groups whose requests have all been removed.
    pub fn iter_groups(&self) -> impl ExactSizeIterator<Item = (&Name, &PriorityLoads)> {
        self.groups.iter()
    }

    fn update_loads(
        &mut self,
        group: &Name,
        priority: Priority,
        update: impl Fn(&mut PendingLoad),
    ) {
        let group_loads = match self.groups.get_mut(group) {
            Some(loads) => loads,
            None => self.groups.entry(group.clone()).or_default(),
        };
        for loads in [&mut self.total, group_loads] {
            update(&mut loads.all);
            if priority == Priority::Backfill {
                update(&mut loads.backfill);
            }
        }
    }
}

impl Add for PriorityLoads {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        let add_loads = |left: PendingLoad, right: PendingLoad| PendingLoad {
            request_count: left.request_count + right.request_count,
            size_bytes: left.size_bytes + right.size_bytes,
        };
        Self {
            all: add_loads(self.all, other.all),
            backfill: add_loads(self.backfill, other.backfill),
        }
    }
}
