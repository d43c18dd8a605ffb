//! A circuit breaker that holds an owner's failing items, and releases them as successes allow.

use std::{
    collections::{BTreeMap, BTreeSet},
    f64::consts::{GOLDEN_RATIO, SQRT_2},
    time::Duration,
};

/// Fewer failing items may fail for reasons of their own.
const OPENING_FAILURE_COUNT: u32 = 3;
/// The longest that a recovery goes unnoticed.
const MAX_BACKOFF: Duration = Duration::from_secs(1);
const BACKOFF_DOUBLING_COUNT: u64 = 3;

/// Smaller keys are older. The caller suspends each item that has failed everywhere, and every item
/// while the circuit is open. It calls [`Self::take_probe`] after each [`Self::get_backoff`].
///
/// Items of one class probably fail for the same cause, so the classes get equal parts of the probes.
pub struct CircuitBreaker<Key, Class = ()> {
    is_open: bool,
    /// The items whose first failure came after the last success.
    failed_item_count: u32,
    /// No entry is empty.
    suspended: BTreeMap<Class, SuspendedItems<Key>>,
    /// Since the last release.
    probe_count: u64,
}

struct SuspendedItems<Key> {
    keys: BTreeSet<Key>,
    /// The newest item, unless it has been tried.
    untried_key: Option<Key>,
}

impl<Key, Class> Default for CircuitBreaker<Key, Class> {
    fn default() -> Self {
        Self {
            is_open: false,
            failed_item_count: 0,
            suspended: BTreeMap::new(),
            probe_count: 0,
        }
    }
}

impl<Key: Copy + Ord, Class: Ord> CircuitBreaker<Key, Class> {
    pub fn is_open(&self) -> bool {
        self.is_open
    }

    pub fn has_suspended_items(&self) -> bool {
        !self.suspended.is_empty()
    }

    pub fn get_backoff(&self) -> Duration {
        MAX_BACKOFF / (1 << BACKOFF_DOUBLING_COUNT.saturating_sub(self.probe_count))
    }

    /// `is_confirmed` says that every server has failed since the last success, so that no one
    /// server can open the circuit.
    pub fn record_failure(&mut self, is_first_of_item: bool, is_confirmed: bool) {
        self.failed_item_count = (self.failed_item_count).saturating_add(is_first_of_item.into());
        self.is_open |= is_confirmed && self.failed_item_count >= OPENING_FAILURE_COUNT;
    }

    /// Closes the circuit. If it was open or the item `was_suspended`, releases its neighbors.
    pub fn record_success(
        &mut self,
        key: Key,
        class: &Class,
        was_suspended: bool,
    ) -> [Option<Key>; 2] {
        self.failed_item_count = 0;
        if !std::mem::take(&mut self.is_open) && !was_suspended {
            return [None; 2];
        }
        self.probe_count = 0;
        self.release_neighbors(key, class)
    }

    /// Releases two items, so that their number doubles with each round trip. They are the successors
    /// of `key` in its class, or else its predecessors, since neighbors are the most likely to end as it did.
    pub fn release_neighbors(&mut self, key: Key, class: &Class) -> [Option<Key>; 2] {
        std::array::from_fn(|_| {
            let items = (self.suspended.get(class)).or(self.suspended.values().next())?;
            let released = *(items.keys.range(key..).next()).or(items.keys.last())?;
            self.remove_item(released);
            Some(released)
        })
    }

    /// Releases up to `count` items of `class`.
    pub fn release_oldest(&mut self, class: &Class, count: usize) -> Vec<Key> {
        let suspended_keys = (self.suspended.get(class).into_iter()).flat_map(|items| &items.keys);
        let keys = Vec::from_iter(suspended_keys.take(count).copied());
        keys.iter().for_each(|key| self.remove_item(*key));
        keys
    }

    pub fn suspend_item(&mut self, key: Key, class: Class, is_tried: bool) {
        let items = self.suspended.entry(class).or_insert(SuspendedItems {
            keys: BTreeSet::new(),
            untried_key: None,
        });
        items.keys.insert(key);
        items.untried_key = items.untried_key.max((!is_tried).then_some(key));
    }

    pub fn remove_item(&mut self, key: Key) {
        self.suspended.retain(|_, items| {
            items.keys.remove(&key);
            items.untried_key.take_if(|untried| *untried == key);
            !items.keys.is_empty()
        });
    }

    /// Removes and returns the item to try next. That is the oldest, except in half of the probes at
    /// the longest backoff, so that items that always fail hold up no others.
    pub fn take_probe(&mut self) -> Option<Key> {
        self.probe_count += 1;
        // Multiples of irrational numbers cover all classes and items, in step with no rotation of the caller's.
        let [class_fraction, fraction] =
            [SQRT_2, GOLDEN_RATIO].map(|factor| (self.probe_count as f64 * factor).fract());
        let items = (self.suspended.values())
            .nth((class_fraction * self.suspended.len() as f64) as usize)?;
        let key = if self.probe_count < BACKOFF_DOUBLING_COUNT || fraction < 0.5 {
            items.keys.first().copied()
        } else {
            let index = ((2.0 * fraction - 1.0) * items.keys.len() as f64) as usize;
            (items.untried_key).or_else(|| items.keys.iter().nth(index).copied())
        };
        key.inspect(|key| self.remove_item(*key))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn circuit_opens_only_when_several_items_have_failed_on_all_servers() {
        let mut breaker = CircuitBreaker::<u32>::default();
        breaker.record_failure(true, true);
        (0..100).for_each(|_| breaker.record_failure(false, true));
        (0..100).for_each(|_| breaker.record_failure(true, false));
        assert!(!breaker.is_open());
        breaker.record_failure(false, true);
        assert!(breaker.is_open());
    }

    #[test]
    fn success_of_a_suspended_item_releases_its_neighbors() {
        let mut breaker = CircuitBreaker::default();
        (0..10).for_each(|key| breaker.suspend_item(key, (), true));
        assert_eq!(breaker.record_success(20, &(), false), [None; 2]);
        assert_eq!(breaker.take_probe(), Some(0));
        assert_eq!(breaker.record_success(0, &(), true), [Some(1), Some(2)]);
        assert_eq!(breaker.record_success(10, &(), true), [Some(9), Some(8)]);
    }

    #[test]
    fn probes_favor_the_oldest_and_bring_each_item_to_each_server() {
        const SERVER_COUNT: usize = 6;
        let mut breaker = CircuitBreaker::default();
        (0..12).for_each(|key| breaker.suspend_item(key, (), key != 11));
        let keys = Vec::from_iter((0..600).map(|_| {
            let key = breaker.take_probe().unwrap();
            breaker.suspend_item(key, (), true);
            key
        }));
        assert_eq!(keys[..4], [0, 0, 11, 0]);
        assert_eq!(breaker.get_backoff(), MAX_BACKOFF);
        let pairs = BTreeSet::from_iter(keys.iter().zip((0..SERVER_COUNT).cycle()));
        assert_eq!(pairs.len(), 12 * SERVER_COUNT);
    }
}
