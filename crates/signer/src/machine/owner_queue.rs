//! Shares a resource equally among coordinators, and each coordinator's part among its groups.

use std::collections::BTreeMap;

use frostproof_flow::{Cost, FairQueue};
use frostproof_protocol::{Hash, PublicKey};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Owner {
    pub coordinator: PublicKey,
    /// The descriptor hash.
    pub group: Hash,
}

pub(super) struct OwnerQueue<T> {
    /// Holds the cost of each item of `groups`. It selects only the coordinator.
    coordinators: FairQueue<PublicKey, ()>,
    groups: BTreeMap<PublicKey, FairQueue<Hash, T>>,
}

impl<T> Default for OwnerQueue<T> {
    fn default() -> Self {
        Self {
            coordinators: FairQueue::default(),
            groups: BTreeMap::new(),
        }
    }
}

impl<T> OwnerQueue<T> {
    /// `get_turn_cost` returns what a coordinator may spend before the next one's turn.
    pub fn with_turns(get_turn_cost: fn(&PublicKey) -> Cost) -> Self {
        Self {
            coordinators: FairQueue::new(get_turn_cost),
            groups: BTreeMap::new(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.coordinators.is_empty()
    }

    /// Yields the coordinators that have items.
    pub fn iter_coordinators(&self) -> impl Iterator<Item = &PublicKey> {
        (self.groups.iter())
            .filter_map(|(coordinator, groups)| (!groups.is_empty()).then_some(coordinator))
    }

    pub fn has_items(&self, owner: Owner) -> bool {
        (self.groups.get(&owner.coordinator))
            .is_some_and(|groups| groups.count_items(&owner.group) > 0)
    }

    /// Estimates how many items would leave before `item`, at equal costs.
    pub fn count_preceding_items(&self, owner: Owner, item: &T) -> usize
    where
        T: Ord,
    {
        let count = self.groups.get(&owner.coordinator).map_or(0, |groups| {
            let own_count = groups
                .iter_items(&owner.group)
                .take_while(|other| *other < item)
                .count();
            let listed_own_count = groups.count_items(&owner.group).min(own_count + 1);
            own_count + groups.count_items_within(own_count + 1) - listed_own_count
        });
        let other_counts = (self.groups.iter())
            .filter(|(coordinator, _)| **coordinator != owner.coordinator)
            .map(|(_, groups)| groups.len().min(count + 1));
        count + other_counts.sum::<usize>()
    }

    pub fn push_item(&mut self, owner: Owner, item: T, cost: Cost) {
        self.coordinators.push_back(owner.coordinator, (), cost);
        (self.groups.entry(owner.coordinator).or_default()).push_back(owner.group, item, cost);
    }

    /// Keeps the items of `owner` in ascending order, if all are pushed this way.
    pub fn push_sorted(&mut self, owner: Owner, item: T, cost: Cost)
    where
        T: Ord,
    {
        self.coordinators.push_back(owner.coordinator, (), cost);
        (self.groups.entry(owner.coordinator).or_default()).push_sorted(owner.group, item, cost);
    }

    /// Skips the owners whose first item is not eligible.
    pub fn pop_item(&mut self, is_eligible: impl Fn(Owner, &T) -> bool) -> Option<(Owner, T)> {
        let mut result = None;
        while result.is_none()
            && let Some((&coordinator, ())) = self.coordinators.peek()
        {
            let groups = (self.groups.get_mut(&coordinator)).expect("each cost has an item");
            while let Some((&group, item)) = groups.peek()
                && !is_eligible(Owner { coordinator, group }, item)
            {
                groups.pause_owner(&group);
            }
            result = groups
                .pop()
                .map(|(group, item)| (Owner { coordinator, group }, item));
            groups.resume_all_owners();
            if result.is_some() {
                self.coordinators.pop();
            } else {
                self.coordinators.pause_owner(&coordinator);
            }
        }
        self.coordinators.resume_all_owners();
        result
    }

    /// Removes and returns each coordinator's items of `group` for which `is_removed` holds.
    /// All items must have the same cost.
    pub fn remove_group_items(&mut self, group: Hash, is_removed: impl Fn(&T) -> bool) -> Vec<T> {
        let mut removed_items = Vec::new();
        for (coordinator, groups) in &mut self.groups {
            for item in groups.remove_items(&group, &is_removed) {
                self.coordinators.remove_sorted(coordinator, &());
                removed_items.push(item);
            }
        }
        removed_items
    }

    /// Returns the coordinator's items.
    pub fn remove_coordinator(&mut self, coordinator: &PublicKey) -> Vec<T> {
        self.coordinators.remove_items(coordinator, |()| true);
        let mut groups = self.groups.remove(coordinator).unwrap_or_default();
        Vec::from_iter(std::iter::from_fn(|| Some(groups.pop()?.1)))
    }
}
