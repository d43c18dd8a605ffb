//! The groups that wait for one signer's capacity.

use std::collections::BTreeSet;

use frostproof_protocol::wire::TrafficClass;

/// Group indices, by class.
#[derive(Debug, Default)]
pub struct Waiters {
    groups: [BTreeSet<usize>; 3],
    /// Groups take turns in the order of their indices.
    next_indices: [usize; 3],
}

impl Waiters {
    pub fn insert(&mut self, class: TrafficClass, group_index: usize) {
        self.groups[class as usize].insert(group_index);
    }

    pub fn is_empty(&self) -> bool {
        self.groups.iter().all(BTreeSet::is_empty)
    }

    /// Removes the group whose turn it is in `class`.
    pub fn pop_next(&mut self, class: TrafficClass) -> Option<usize> {
        let (groups, next_index) = (
            &mut self.groups[class as usize],
            &mut self.next_indices[class as usize],
        );
        let group_index = *groups.range(*next_index..).next().or(groups.first())?;
        groups.remove(&group_index);
        *next_index = group_index + 1;
        Some(group_index)
    }

    pub fn take_all(&mut self) -> impl Iterator<Item = usize> {
        std::mem::take(&mut self.groups).into_iter().flatten()
    }
}
