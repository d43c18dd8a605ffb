//! The system clocks.

use std::time::{Duration, Instant, SystemTime};

use crate::Time;

pub(super) struct Clock {
    origin: Instant,
}

impl Clock {
    pub fn start() -> Self {
        let origin = Instant::now();
        Self { origin }
    }

    pub fn get_time(&self) -> Time {
        Time {
            monotonic: self.origin.elapsed(),
            unix_ms: get_unix_ms(),
        }
    }

    pub fn get_instant(&self, monotonic: Duration) -> Instant {
        self.origin + monotonic
    }
}

pub(super) fn get_unix_ms() -> u64 {
    let elapsed = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    elapsed.as_millis() as u64
}
