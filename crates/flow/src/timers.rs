//! At most one deadline for each key.

use std::{collections::BTreeSet, hash::Hash, time::Duration};

use foldhash::HashMap;

pub struct Timers<K> {
    deadlines: HashMap<K, Duration>,
    order: BTreeSet<(Duration, K)>,
}

impl<K> Default for Timers<K> {
    fn default() -> Self {
        Self {
            deadlines: HashMap::default(),
            order: BTreeSet::new(),
        }
    }
}

impl<K: Copy + Ord + Hash> Timers<K> {
    pub fn set(&mut self, key: K, deadline: Duration) {
        if let Some(previous) = self.deadlines.insert(key, deadline) {
            self.order.remove(&(previous, key));
        }
        self.order.insert((deadline, key));
    }

    pub fn set_or_cancel(&mut self, key: K, deadline: Option<Duration>) {
        match deadline {
            Some(deadline) => self.set(key, deadline),
            None => self.cancel(key),
        }
    }

    /// Keeps an earlier deadline.
    pub fn advance(&mut self, key: K, deadline: Duration) {
        if self
            .deadlines
            .get(&key)
            .is_none_or(|current| deadline < *current)
        {
            self.set(key, deadline);
        }
    }

    pub fn cancel(&mut self, key: K) {
        if let Some(deadline) = self.deadlines.remove(&key) {
            self.order.remove(&(deadline, key));
        }
    }

    pub fn contains(&self, key: &K) -> bool {
        self.deadlines.contains_key(key)
    }

    pub fn get_next_deadline(&self) -> Option<Duration> {
        self.order.first().map(|(deadline, _)| *deadline)
    }

    pub fn pop_expired(&mut self, now: Duration) -> Option<K> {
        let (_, key) = *self
            .order
            .first()
            .filter(|(deadline, _)| *deadline <= now)?;
        self.cancel(key);
        Some(key)
    }
}
