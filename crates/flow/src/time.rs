//! The time argument of the state machines that need the wall clock too.

use std::time::Duration;

/// Timers use `monotonic`. Only stored timestamps, reports and expiries use `unix_ms`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Time {
    /// Since an arbitrary origin. It never decreases.
    pub monotonic: Duration,
    pub unix_ms: u64,
}

impl Time {
    /// The result changes only when the wall clock is adjusted, or the machine is suspended.
    pub fn get_clock_offset_ms(self) -> i128 {
        i128::from(self.unix_ms) - self.monotonic.as_millis().cast_signed()
    }
}
