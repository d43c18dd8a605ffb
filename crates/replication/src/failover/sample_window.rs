//! The latest samples of a quantity that is measured once per heartbeat.

use std::collections::VecDeque;
use std::time::Duration;

use crate::heartbeat::HEARTBEAT_INTERVAL;

/// One second of heartbeats. A percentile of them ignores a short disturbance of any size.
pub(super) const WINDOW_SIZE: usize = 100;
pub(super) const WINDOW_DURATION: Duration = HEARTBEAT_INTERVAL.saturating_mul(WINDOW_SIZE as u32);

#[derive(Default)]
pub(super) struct SampleWindow<T>(VecDeque<T>);

impl<T: Copy + Ord> SampleWindow<T> {
    pub fn push(&mut self, sample: T) {
        if self.0.len() == WINDOW_SIZE {
            self.0.pop_front();
        }
        self.0.push_back(sample);
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = T> {
        self.0.iter().copied()
    }

    pub fn is_full(&self) -> bool {
        self.0.len() == WINDOW_SIZE
    }

    /// Returns `None` until the window is full.
    pub fn get_percentile(&self, percent: usize) -> Option<T> {
        self.is_full().then(|| {
            let mut samples: [T; WINDOW_SIZE] = std::array::from_fn(|index| self.0[index]);
            *samples.select_nth_unstable(WINDOW_SIZE * percent / 100).1
        })
    }
}
