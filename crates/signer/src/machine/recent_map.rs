//! A map that keeps its most recently inserted keys.

use std::{
    collections::VecDeque,
    hash::{BuildHasher, Hash, RandomState},
};

use hashbrown::HashTable;

const MIN_CAPACITY: usize = 16;

/// Keys and values are stored in the queue, because a hash table under churn is mostly empty buckets.
#[derive(Clone)]
pub(super) struct RecentMap<K, V> {
    max_entry_count: usize,
    entries: VecDeque<(K, V)>,
    /// The index of each key in `entries`, plus `evicted_count`, modulo 2^32.
    sequence_numbers: HashTable<u32>,
    hasher: RandomState,
    evicted_count: u32,
}

impl<K: Copy + Eq + Hash, V> RecentMap<K, V> {
    pub fn new(max_entry_count: usize) -> Self {
        Self {
            max_entry_count,
            entries: VecDeque::new(),
            sequence_numbers: HashTable::new(),
            hasher: RandomState::new(),
            evicted_count: 0,
        }
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        let index = self.find_index(self.hasher.hash_one(key), key)?;
        Some(&self.entries[index].1)
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        let index = self.find_index(self.hasher.hash_one(key), key)?;
        Some(&mut self.entries[index].1)
    }

    fn find_index(&self, hash: u64, key: &K) -> Option<usize> {
        let get_index = |number: &u32| number.wrapping_sub(self.evicted_count) as usize;
        (self.sequence_numbers)
            .find(hash, |number| self.entries[get_index(number)].0 == *key)
            .map(get_index)
    }

    /// Returns false, and changes nothing, if `key` is present. A full map evicts its oldest entry.
    pub fn insert(&mut self, key: K, value: V) -> bool {
        let hash = self.hasher.hash_one(key);
        if self.find_index(hash, &key).is_some() {
            return false;
        }
        if self.entries.len() == self.max_entry_count {
            self.pop_oldest();
        }
        let sequence_number = self.evicted_count.wrapping_add(self.entries.len() as u32);
        self.sequence_numbers
            .insert_unique(hash, sequence_number, |number| {
                let index = number.wrapping_sub(self.evicted_count) as usize;
                self.hasher.hash_one(self.entries[index].0)
            });
        if self.entries.len() == self.entries.capacity() {
            // A ring touches all of its capacity, so doubling would waste resident memory.
            let additional_count = (self.entries.len() / 4).max(MIN_CAPACITY);
            (self.entries).reserve_exact(additional_count.min(self.max_entry_count - self.len()));
        }
        self.entries.push_back((key, value));
        true
    }

    pub fn pop_oldest(&mut self) -> Option<(K, V)> {
        let (key, value) = self.entries.pop_front()?;
        (self.sequence_numbers)
            .find_entry(self.hasher.hash_one(key), |number| {
                *number == self.evicted_count
            })
            .expect("each entry has a sequence number")
            .remove();
        self.evicted_count = self.evicted_count.wrapping_add(1);
        if self.entries.capacity() > MIN_CAPACITY.max(4 * self.entries.len()) {
            self.entries.shrink_to(2 * self.entries.len());
            (self.sequence_numbers).shrink_to(2 * self.entries.len(), |number| {
                let index = number.wrapping_sub(self.evicted_count) as usize;
                self.hasher.hash_one(self.entries[index].0)
            });
        }
        Some((key, value))
    }

    pub fn get_nth_newest(&self, index: usize) -> Option<&(K, V)> {
        self.entries.iter().nth_back(index)
    }

    pub fn iter_newest_first(&self) -> impl Iterator<Item = &(K, V)> {
        self.entries.iter().rev()
    }

    pub fn clear(&mut self) {
        *self = Self::new(self.max_entry_count);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn evicts_oldest_entries_across_counter_overflow() {
        let mut map = RecentMap::new(3);
        map.evicted_count = u32::MAX - 4;
        for key in 0..10 {
            assert!(map.insert(key, 10 * key));
            assert!(!map.insert(key, 0));
            assert_eq!(map.get(&key), Some(&(10 * key)));
            assert_eq!(map.get(&(key - 3)), None);
        }
        assert!(map.iter_newest_first().eq(&[(9, 90), (8, 80), (7, 70)]));
    }

    #[test]
    fn finds_all_entries_after_table_growth_and_evictions() {
        let mut map = RecentMap::new(1000);
        map.evicted_count = u32::MAX - 100;
        for key in 0..20_000 {
            assert!(map.insert(key, key + 1));
        }
        for key in 0..20_000 {
            assert_eq!(map.get(&key).copied(), (key >= 19_000).then_some(key + 1));
        }
    }
}
