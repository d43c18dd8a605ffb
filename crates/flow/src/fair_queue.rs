//! A weighted fair queue: deficit round robin (Shreedhar and Varghese, 1995).

use std::{collections::VecDeque, hash::Hash};

use foldhash::HashMap;

use crate::{Cost, ROUND_COST};

/// An unused lane keeps a buffer of this many items, so that a lone item costs no allocation.
const IDLE_LANE_CAPACITY: usize = 4;

/// Serves owners in turns, so that each backlogged owner gets cost in proportion to its quantum.
///
/// An owner without items has no state. The caller bounds the queue, with [`Self::get_owner_cost`]
/// and [`Self::get_total_cost`]. The order of service depends only on the order of the calls.
pub struct FairQueue<Owner, Item> {
    get_quantum: fn(&Owner) -> Cost,
    /// The lanes that have items. Each is in exactly one of the two rings.
    lane_indexes: HashMap<Owner, usize>,
    lanes: Vec<Lane<Owner, Item>>,
    free_indexes: Vec<usize>,
    /// Its head has the turn.
    ready_ring: Ring,
    paused_ring: Ring,
    item_count: usize,
    total_cost: Cost,
}

struct Lane<Owner, Item> {
    owner: Owner,
    items: VecDeque<(Item, Cost)>,
    total_cost: Cost,
    /// What the owner may still spend before it goes to the end of the rotation.
    deficit: Cost,
    is_paused: bool,
    previous_index: usize,
    next_index: usize,
}

/// A circular list of lanes, from which any lane is removed in constant time.
#[derive(Default)]
struct Ring {
    head_index: Option<usize>,
    lane_count: usize,
}

impl Ring {
    fn push_back<Owner, Item>(&mut self, lanes: &mut [Lane<Owner, Item>], index: usize) {
        let tail_index = (self.head_index).map_or(index, |head| lanes[head].previous_index);
        let head_index = *self.head_index.get_or_insert(index);
        (lanes[index].previous_index, lanes[index].next_index) = (tail_index, head_index);
        lanes[tail_index].next_index = index;
        lanes[head_index].previous_index = index;
        self.lane_count += 1;
    }

    fn remove<Owner, Item>(&mut self, lanes: &mut [Lane<Owner, Item>], index: usize) {
        let (previous_index, next_index) = (lanes[index].previous_index, lanes[index].next_index);
        lanes[previous_index].next_index = next_index;
        lanes[next_index].previous_index = previous_index;
        self.lane_count -= 1;
        if self.head_index == Some(index) {
            self.head_index = (self.lane_count > 0).then_some(next_index);
        }
    }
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
            lane_indexes: HashMap::default(),
            lanes: Vec::new(),
            free_indexes: Vec::new(),
            ready_ring: Ring::default(),
            paused_ring: Ring::default(),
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
        self.ready_ring.lane_count > 0
    }

    pub fn count_owners(&self) -> usize {
        self.lane_indexes.len()
    }

    pub fn count_ready_owners(&self) -> usize {
        self.ready_ring.lane_count
    }

    pub fn get_total_cost(&self) -> Cost {
        self.total_cost
    }

    pub fn get_owner_cost(&self, owner: &Owner) -> Cost {
        self.find_lane(owner).map_or(0, |lane| lane.total_cost)
    }

    pub fn count_items(&self, owner: &Owner) -> usize {
        self.find_lane(owner).map_or(0, |lane| lane.items.len())
    }

    /// Counts the items that are among the first `turn_count` of their owners.
    pub fn count_items_within(&self, turn_count: usize) -> usize {
        (self.lane_indexes.values())
            .map(|index| self.lanes[*index].items.len().min(turn_count))
            .sum()
    }

    pub fn get_first_item(&self, owner: &Owner) -> Option<&Item> {
        Some(&self.find_lane(owner)?.items[0].0)
    }

    pub fn iter_items(&self, owner: &Owner) -> impl Iterator<Item = &Item> {
        (self.find_lane(owner).into_iter()).flat_map(|lane| lane.items.iter().map(|(item, _)| item))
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
        let index = match items.back() {
            Some((last, _)) if *last > item => items.partition_point(|(other, _)| *other <= item),
            _ => items.len(),
        };
        items.insert(index, (item, cost));
    }

    /// Removes an item that [`Self::push_sorted`] added, if it is still queued.
    pub fn remove_sorted(&mut self, owner: &Owner, item: &Item)
    where
        Item: Ord,
    {
        if let Some(&lane_index) = self.lane_indexes.get(owner)
            && let items = &mut self.lanes[lane_index].items
            && let Ok(index) = items.binary_search_by(|(other, _)| other.cmp(item))
            && let Some((_, cost)) = items.remove(index)
        {
            self.refund_lane(lane_index, 1, cost);
        }
    }

    /// Returns what `pop` would return, without charging its owner.
    pub fn peek(&mut self) -> Option<(&Owner, &Item)> {
        let index = self.advance_rotation()?;
        let lane = &self.lanes[index];
        Some((&lane.owner, &lane.items[0].0))
    }

    pub fn pop(&mut self) -> Option<(Owner, Item)> {
        let index = self.advance_rotation()?;
        let lane = &mut self.lanes[index];
        let (item, cost) = lane.items.pop_front().expect("a ring has no empty lane");
        lane.deficit -= cost;
        let owner = lane.owner.clone();
        self.refund_lane(index, 1, cost);
        Some((owner, item))
    }

    /// If `owner` has the turn, it forfeits the rest of it.
    pub fn end_turn(&mut self, owner: &Owner) {
        if let Some(lane) = self
            .ready_ring
            .head_index
            .map(|index| &mut self.lanes[index])
            && lane.owner == *owner
        {
            lane.deficit = (self.get_quantum)(owner);
            self.ready_ring.head_index = Some(lane.next_index);
        }
    }

    /// Gives `owner` a whole turn, after which the interrupted one continues. Returns false, and does
    /// nothing, if `owner` is paused or has no items.
    pub fn start_turn(&mut self, owner: &Owner) -> bool {
        let Some(&index) =
            (self.lane_indexes.get(owner)).filter(|index| !self.lanes[**index].is_paused)
        else {
            return false;
        };
        self.ready_ring.remove(&mut self.lanes, index);
        self.ready_ring.push_back(&mut self.lanes, index);
        self.ready_ring.head_index = Some(index);
        let lane = &mut self.lanes[index];
        lane.deficit = lane.deficit.max((self.get_quantum)(owner));
        true
    }

    /// Skips `owner` until it is resumed or has no items left. It gains no deficit meanwhile.
    pub fn pause_owner(&mut self, owner: &Owner) {
        if let Some(&index) = self.lane_indexes.get(owner)
            && !std::mem::replace(&mut self.lanes[index].is_paused, true)
        {
            self.ready_ring.remove(&mut self.lanes, index);
            self.paused_ring.push_back(&mut self.lanes, index);
        }
    }

    pub fn resume_owner(&mut self, owner: &Owner) {
        if let Some(&index) = self.lane_indexes.get(owner) {
            self.resume_lane(index);
        }
    }

    /// Resumes the owners in the order in which they were paused.
    pub fn resume_all_owners(&mut self) {
        while let Some(index) = self.paused_ring.head_index {
            self.resume_lane(index);
        }
    }

    /// Removes and returns those of `owner`'s items for which `is_removed` holds.
    pub fn remove_items(
        &mut self,
        owner: &Owner,
        mut is_removed: impl FnMut(&Item) -> bool,
    ) -> Vec<Item> {
        let Some(&index) = self.lane_indexes.get(owner) else {
            return Vec::new();
        };
        let lane = &mut self.lanes[index];
        let removed: VecDeque<_>;
        (removed, lane.items) = lane.items.drain(..).partition(|(item, _)| is_removed(item));
        let cost = removed.iter().map(|(_, cost)| cost).sum();
        self.refund_lane(index, removed.len(), cost);
        removed.into_iter().map(|(item, _)| item).collect()
    }

    fn find_lane(&self, owner: &Owner) -> Option<&Lane<Owner, Item>> {
        Some(&self.lanes[*self.lane_indexes.get(owner)?])
    }

    fn resume_lane(&mut self, index: usize) {
        if std::mem::take(&mut self.lanes[index].is_paused) {
            self.paused_ring.remove(&mut self.lanes, index);
            self.ready_ring.push_back(&mut self.lanes, index);
        }
    }

    /// Passes the turn on until its owner can afford its first item, and returns that lane's index.
    fn advance_rotation(&mut self) -> Option<usize> {
        loop {
            let index = self.ready_ring.head_index?;
            let lane = &mut self.lanes[index];
            if lane.items[0].1 <= lane.deficit {
                return Some(index);
            }
            lane.deficit += (self.get_quantum)(&lane.owner);
            self.ready_ring.head_index = Some(lane.next_index);
        }
    }

    /// Accounts for one more item, which the caller adds to the returned items.
    fn charge_lane(&mut self, owner: Owner, cost: Cost) -> &mut VecDeque<(Item, Cost)> {
        let index = *self.lane_indexes.entry(owner).or_insert_with_key(|owner| {
            let quantum = (self.get_quantum)(owner);
            assert!(quantum > 0, "get_quantum returned 0");
            let index = self.free_indexes.pop().unwrap_or(self.lanes.len());
            let lane = Lane {
                owner: owner.clone(),
                items: VecDeque::new(),
                total_cost: 0,
                deficit: quantum,
                is_paused: false,
                previous_index: index,
                next_index: index,
            };
            match self.lanes.get_mut(index) {
                Some(unused) => unused.items = std::mem::replace(unused, lane).items,
                None => self.lanes.push(lane),
            }
            self.ready_ring.push_back(&mut self.lanes, index);
            index
        });
        self.lanes[index].total_cost += cost;
        self.total_cost += cost;
        self.item_count += 1;
        &mut self.lanes[index].items
    }

    /// Accounts for items that the caller has removed from the lane at `index`.
    fn refund_lane(&mut self, index: usize, item_count: usize, cost: Cost) {
        self.item_count -= item_count;
        self.total_cost -= cost;
        let lane = &mut self.lanes[index];
        lane.total_cost -= cost;
        if lane.items.is_empty() {
            lane.items.shrink_to(IDLE_LANE_CAPACITY);
            self.lane_indexes.remove(&lane.owner);
            self.free_indexes.push(index);
            match lane.is_paused {
                true => self.paused_ring.remove(&mut self.lanes, index),
                false => self.ready_ring.remove(&mut self.lanes, index),
            }
        }
    }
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
        assert!(queue.lane_indexes.is_empty());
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
    fn removal_of_any_owner_keeps_the_order_of_the_others() {
        for (removed, expected) in [('a', "bcd"), ('b', "acd"), ('c', "abd")] {
            let mut queue = FairQueue::default();
            "abc"
                .chars()
                .for_each(|owner| push_items(&mut queue, owner, 1, ROUND_COST));
            queue.remove_sorted(&removed, &0);
            push_items(&mut queue, 'd', 1, ROUND_COST);
            assert_eq!(pop_owners(&mut queue), expected);
        }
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
