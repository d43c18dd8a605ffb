//! The wall clock.

use std::time::{SystemTime, UNIX_EPOCH};

/// Returns 0 if the clock is set before 1970.
pub fn get_unix_ms() -> u64 {
    SystemTime::now()
        .duration_since(UNIX_EPOCH)
        .map_or(0, |elapsed| elapsed.as_millis() as u64)
}
