//! A map that keeps its most recently inserted keys.

use std::{
    collections::{HashMap, VecDeque},
    hash::Hash,
};

pub(super) struct RecentMap<K, V> {
    max_entry_count: usize,
    entries: HashMap<K, V>,
    insertion_order: VecDeque<K>,
}

impl<K: Copy + Eq + Hash, V> RecentMap<K, V> {
    pub fn new(max_entry_count: usize) -> Self {
        Self {
            max_entry_count,
            entries: HashMap::new(),
            insertion_order: VecDeque::new(),
        }
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        self.entries.get(key)
    }

    /// Returns false, and changes nothing, if `key` is present. A full map evicts its oldest entry.
    pub fn insert(&mut self, key: K, value: V) -> bool {
        if self.entries.contains_key(&key) {
            return false;
        }
        if self.entries.len() == self.max_entry_count {
            self.evict_oldest_if(|_| true);
        }
        self.entries.insert(key, value);
        self.insertion_order.push_back(key);
        true
    }

    /// Returns whether an entry was evicted.
    pub fn evict_oldest_if(&mut self, is_obsolete: impl Fn(&V) -> bool) -> bool {
        (self.insertion_order)
            .pop_front_if(|key| is_obsolete(&self.entries[key]))
            .and_then(|key| self.entries.remove(&key))
            .is_some()
    }

    pub fn iter_newest_first(&self) -> impl Iterator<Item = &V> {
        (self.insertion_order.iter().rev()).map(|key| &self.entries[key])
    }

    pub fn clear(&mut self) {
        *self = Self::new(self.max_entry_count);
    }
}
