//! The system clocks.

use std::time::{Duration, Instant};

use frostproof_node::get_unix_ms;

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
