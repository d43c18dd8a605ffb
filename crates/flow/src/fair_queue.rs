//! A weighted fair queue: deficit round robin (Shreedhar and Varghese, 1995).

use std::{
    collections::{HashMap, VecDeque},
    hash::Hash,
};

use crate::{Cost, ROUND_COST};

/// Serves owners in turns, so that each backlogged owner gets cost in proportion to its quantum.
///
/// An owner without items has no state. The caller bounds the queue, with [`Self::get_owner_cost`]
/// and [`Self::get_total_cost`]. The order of service depends only on the order of the calls.
pub struct FairQueue<Owner, Item> {
    get_quantum: fn(&Owner) -> Cost,
    /// No lane is empty.
    lanes: HashMap<Owner, Lane<Item>>,
    /// Each owner of a lane is in exactly one of these two. The first of `rotation` has the turn.
    rotation: VecDeque<Owner>,
    paused_owners: VecDeque<Owner>,
    item_count: usize,
    total_cost: Cost,
}

struct Lane<Item> {
    items: VecDeque<(Item, Cost)>,
    total_cost: Cost,
    /// What the owner may still spend before it goes to the end of the rotation.
    deficit: Cost,
    is_paused: bool,
}

/// Gives each owner about one round per turn.
impl<Owner: Clone + Eq + Hash, Item> Default for FairQueue<Owner, Item> {
    fn default() -> Self {
        Self::new(|_| ROUND_COST)
    }
}

impl<Owner: Clone + Eq + Hash, Item> FairQueue<Owner, Item> {
    /// `get_quantum` returns an owner's weight, as the cost that it may spend per turn. It must be
    /// positive, and `pop` takes time in proportion to an item's cost divided by it.
    pub fn new(get_quantum: fn(&Owner) -> Cost) -> Self {
        Self {
            get_quantum,
            lanes: HashMap::new(),
            rotation: VecDeque::new(),
            paused_owners: VecDeque::new(),
            item_count: 0,
            total_cost: 0,
        }
    }

    /// Includes the items of paused owners, as all the counts do.
    pub fn len(&self) -> usize {
        self.item_count
    }

    pub fn is_empty(&self) -> bool {
        self.item_count == 0
    }

    /// Returns whether `pop` would return an item.
    pub fn is_ready(&self) -> bool {
        !self.rotation.is_empty()
    }

    pub fn count_ready_owners(&self) -> usize {
        self.rotation.len()
    }

    pub fn get_total_cost(&self) -> Cost {
        self.total_cost
    }

    pub fn get_owner_cost(&self, owner: &Owner) -> Cost {
        self.lanes.get(owner).map_or(0, |lane| lane.total_cost)
    }

    pub fn count_items(&self, owner: &Owner) -> usize {
        self.lanes.get(owner).map_or(0, |lane| lane.items.len())
    }

    /// Counts the items that are among the first `turn_count` of their owners.
    pub fn count_items_within(&self, turn_count: usize) -> usize {
        (self.lanes.values())
            .map(|lane| lane.items.len().min(turn_count))
            .sum()
    }

    pub fn iter_items(&self, owner: &Owner) -> impl Iterator<Item = &Item> {
        (self.lanes.get(owner).into_iter()).flat_map(|lane| lane.items.iter().map(|(item, _)| item))
    }

    pub fn push_back(&mut self, owner: Owner, item: Item, cost: Cost) {
        self.charge_lane(owner, cost).push_back((item, cost));
    }

    /// Inserts `item` before the first greater one. All of `owner`'s items must be pushed this way.
    pub fn push_sorted(&mut self, owner: Owner, item: Item, cost: Cost)
    where
        Item: Ord,
    {
        let items = self.charge_lane(owner, cost);
        let index = items.partition_point(|(other, _)| *other <= item);
        items.insert(index, (item, cost));
    }

    /// Removes an item that [`Self::push_sorted`] added, if it is still queued.
    pub fn remove_sorted(&mut self, owner: &Owner, item: &Item)
    where
        Item: Ord,
    {
        if let Some(lane) = self.lanes.get_mut(owner)
            && let Ok(index) = lane.items.binary_search_by(|(other, _)| other.cmp(item))
            && let Some((_, cost)) = lane.items.remove(index)
        {
            self.refund_lane(owner, 1, cost);
        }
    }

    /// Returns what `pop` would return, without charging its owner.
    pub fn peek(&mut self) -> Option<(&Owner, &Item)> {
        self.advance_rotation();
        let owner = self.rotation.front()?;
        Some((owner, &self.lanes[owner].items[0].0))
    }

    pub fn pop(&mut self) -> Option<(Owner, Item)> {
        self.advance_rotation();
        let owner = self.rotation.front()?.clone();
        let lane = self.lanes.get_mut(&owner).expect("an owner has a lane");
        let (item, cost) = lane.items.pop_front().expect("no lane is empty");
        lane.deficit -= cost;
        self.refund_lane(&owner, 1, cost);
        Some((owner, item))
    }

    /// Skips `owner` until it is resumed or has no items left. It gains no deficit meanwhile.
    pub fn pause_owner(&mut self, owner: &Owner) {
        if let Some(lane) = self.lanes.get_mut(owner).filter(|lane| !lane.is_paused) {
            lane.is_paused = true;
            (self.paused_owners).push_back(take_owner(&mut self.rotation, owner));
        }
    }

    pub fn resume_owner(&mut self, owner: &Owner) {
        if let Some(lane) = self.lanes.get_mut(owner).filter(|lane| lane.is_paused) {
            lane.is_paused = false;
            (self.rotation).push_back(take_owner(&mut self.paused_owners, owner));
        }
    }

    /// Resumes the owners in the order in which they were paused.
    pub fn resume_all_owners(&mut self) {
        while let Some(owner) = self.paused_owners.front().cloned() {
            self.resume_owner(&owner);
        }
    }

    /// Removes and returns those of `owner`'s items for which `is_removed` holds.
    pub fn remove_items(
        &mut self,
        owner: &Owner,
        mut is_removed: impl FnMut(&Item) -> bool,
    ) -> Vec<Item> {
        let Some(lane) = self.lanes.get_mut(owner) else {
            return Vec::new();
        };
        let removed: VecDeque<_>;
        (removed, lane.items) = lane.items.drain(..).partition(|(item, _)| is_removed(item));
        let cost = removed.iter().map(|(_, cost)| cost).sum();
        self.refund_lane(owner, removed.len(), cost);
        removed.into_iter().map(|(item, _)| item).collect()
    }

    /// Passes the turn on until its owner can afford its first item.
    fn advance_rotation(&mut self) {
        while let Some(owner) = self.rotation.front() {
            let lane = self.lanes.get_mut(owner).expect("an owner has a lane");
            if lane.items[0].1 <= lane.deficit {
                return;
            }
            lane.deficit += (self.get_quantum)(owner);
            self.rotation.rotate_left(1);
        }
    }

    /// Accounts for one more item, which the caller adds to the returned items.
    fn charge_lane(&mut self, owner: Owner, cost: Cost) -> &mut VecDeque<(Item, Cost)> {
        let lane = self.lanes.entry(owner).or_insert_with_key(|owner| {
            let quantum = (self.get_quantum)(owner);
            assert!(quantum > 0, "get_quantum returned 0");
            self.rotation.push_back(owner.clone());
            Lane {
                items: VecDeque::new(),
                total_cost: 0,
                deficit: quantum,
                is_paused: false,
            }
        });
        lane.total_cost += cost;
        self.total_cost += cost;
        self.item_count += 1;
        &mut lane.items
    }

    /// Accounts for items that the caller has removed from `owner`'s lane.
    fn refund_lane(&mut self, owner: &Owner, item_count: usize, cost: Cost) {
        self.item_count -= item_count;
        self.total_cost -= cost;
        let lane = self.lanes.get_mut(owner).expect("an owner has a lane");
        lane.total_cost -= cost;
        if lane.items.is_empty() {
            match lane.is_paused {
                true => take_owner(&mut self.paused_owners, owner),
                false => take_owner(&mut self.rotation, owner),
            };
            self.lanes.remove(owner);
        }
    }
}

fn take_owner<Owner: Eq>(owners: &mut VecDeque<Owner>, owner: &Owner) -> Owner {
    let index = owners.iter().position(|other| other == owner);
    (index.and_then(|index| owners.remove(index))).expect("each lane's owner is listed")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::compute_cost;

    fn push_items(queue: &mut FairQueue<char, u32>, owner: char, count: u32, cost: Cost) {
        (0..count).for_each(|item| queue.push_back(owner, item, cost));
    }

    fn pop_owners(queue: &mut FairQueue<char, u32>) -> String {
        std::iter::from_fn(|| Some(queue.pop()?.0)).collect()
    }

    #[test]
    fn owners_are_served_in_proportion_to_their_quanta() {
        let mut queue = FairQueue::new(|owner| if *owner == 'a' { 30 } else { 10 });
        push_items(&mut queue, 'a', 7, 10);
        push_items(&mut queue, 'b', 4, 10);
        assert_eq!(pop_owners(&mut queue), "aaabaaababb");
        assert_eq!((queue.len(), queue.get_total_cost()), (0, 0));
        assert!(queue.lanes.is_empty());
    }

    #[test]
    fn large_item_waits_for_as_much_cost_of_each_other_owner() {
        let mut queue = FairQueue::default();
        push_items(&mut queue, 'L', 2, compute_cost(3 * ROUND_COST as usize));
        push_items(&mut queue, 's', 9, compute_cost(0));
        assert_eq!(pop_owners(&mut queue), "sssLssssLss");
    }

    #[test]
    fn paused_owner_is_skipped_and_saves_no_deficit() {
        let mut queue = FairQueue::default();
        push_items(&mut queue, 'a', 3, ROUND_COST);
        push_items(&mut queue, 'b', 3, ROUND_COST);
        assert_eq!(queue.peek(), Some((&'a', &0)));
        queue.pause_owner(&'a');
        assert_eq!(pop_owners(&mut queue), "bbb");
        assert!(!queue.is_ready() && !queue.is_empty());
        queue.resume_all_owners();
        push_items(&mut queue, 'b', 3, ROUND_COST);
        assert_eq!(pop_owners(&mut queue), "ababab");
    }

    #[test]
    fn sorted_items_leave_in_order_and_removed_items_are_refunded() {
        let mut queue = FairQueue::default();
        for item in [3, 1, 4, 2] {
            queue.push_sorted('a', item, Cost::from(item));
        }
        assert_eq!(queue.remove_items(&'a', |item: &u32| *item == 3), [3]);
        assert_eq!(
            (queue.count_items(&'a'), queue.get_owner_cost(&'a')),
            (3, 7)
        );
        assert_eq!(queue.pop(), Some(('a', 1)));
        queue.pause_owner(&'a');
        assert_eq!(queue.remove_items(&'a', |_| true), [2, 4]);
        queue.push_back('a', 5, 1);
        assert_eq!(queue.pop(), Some(('a', 5)));
    }
}
