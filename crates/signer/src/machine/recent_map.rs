//! A map that keeps its most recently inserted keys.

use std::{
    collections::{HashMap, VecDeque},
    hash::Hash,
};

/// Values are stored in the queue, because a hash table under churn is mostly empty buckets.
#[derive(Clone)]
pub(super) struct RecentMap<K, V> {
    max_entry_count: usize,
    entries: VecDeque<(K, V)>,
    /// The index of each key in `entries`, plus `evicted_count`, modulo 2^32.
    sequence_numbers: HashMap<K, u32>,
    evicted_count: u32,
}

impl<K: Copy + Eq + Hash, V> RecentMap<K, V> {
    pub fn new(max_entry_count: usize) -> Self {
        Self {
            max_entry_count,
            entries: VecDeque::new(),
            sequence_numbers: HashMap::new(),
            evicted_count: 0,
        }
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        let index = (self.sequence_numbers.get(key)?).wrapping_sub(self.evicted_count);
        Some(&self.entries[index as usize].1)
    }

    /// Returns false, and changes nothing, if `key` is present. A full map evicts its oldest entry.
    pub fn insert(&mut self, key: K, value: V) -> bool {
        if self.sequence_numbers.contains_key(&key) {
            return false;
        }
        if self.entries.len() == self.max_entry_count {
            self.evict_oldest_if(|_| true);
        }
        let sequence_number = self.evicted_count.wrapping_add(self.entries.len() as u32);
        self.sequence_numbers.insert(key, sequence_number);
        self.entries.push_back((key, value));
        true
    }

    /// Returns whether an entry was evicted.
    pub fn evict_oldest_if(&mut self, is_obsolete: impl Fn(&V) -> bool) -> bool {
        let Some((key, _)) = self.entries.pop_front_if(|(_, value)| is_obsolete(value)) else {
            return false;
        };
        self.sequence_numbers.remove(&key);
        self.evicted_count = self.evicted_count.wrapping_add(1);
        true
    }

    pub fn get_nth_newest(&self, index: usize) -> Option<&V> {
        Some(&self.entries.iter().nth_back(index)?.1)
    }

    pub fn iter_newest_first(&self) -> impl Iterator<Item = &V> {
        self.entries.iter().rev().map(|(_, value)| value)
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
        assert!(map.iter_newest_first().eq(&[90, 80, 70]));
    }
}
