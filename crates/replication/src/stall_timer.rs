//! Measures a disk operation from outside, since one that is blocked cannot report it.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// For operations that never overlap.
#[derive(Default)]
pub(crate) struct StallTimer {
    started_at: Mutex<Option<Instant>>,
    last_duration: Mutex<Duration>,
}

impl StallTimer {
    pub fn time_operation<T>(&self, operation: impl FnOnce() -> T) -> T {
        *self.started_at.lock() = Some(Instant::now());
        let result = operation();
        *self.last_duration.lock() = self.get_elapsed();
        *self.started_at.lock() = None;
        result
    }

    pub fn get_last_duration(&self) -> Duration {
        *self.last_duration.lock()
    }

    /// Returns the age of the running operation, or zero.
    pub fn get_elapsed(&self) -> Duration {
        let started_at = *self.started_at.lock();
        started_at.map_or(Duration::ZERO, |instant| instant.elapsed())
    }
}
