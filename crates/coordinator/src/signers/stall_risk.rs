//! The measured probability that a healthy member leaves a package unanswered.
//!
//! An outage is more likely to have begun during a long silence, while a lost packet or a withheld
//! share is equally likely after any. So the probability is measured by the length of the silence.

use std::time::Duration;

use super::SILENCE_TIMEOUT;

/// Each class is four times as long as the one before, and the last has no upper limit.
const SILENCE_CLASS_COUNT: usize = 4;
/// In packages. It holds a few stalls at the lowest probability that is worth an extra set.
const WINDOW_SIZE: f32 = 4096.0;

#[derive(Clone, Copy, Debug)]
pub struct SilenceClass(usize);

impl SilenceClass {
    pub fn from_silence(silence: Duration) -> Self {
        let ratio = silence.div_duration_f32(SILENCE_TIMEOUT).max(1.0) as u32;
        Self((ratio.ilog(4) as usize).min(SILENCE_CLASS_COUNT - 1))
    }
}

/// Both counts decay exponentially.
#[derive(Clone, Copy)]
struct Counts {
    stall_count: f32,
    package_count: f32,
}

pub struct StallRisk([Counts; SILENCE_CLASS_COUNT]);

impl Default for StallRisk {
    /// Assumes stalls until packages have shown otherwise.
    fn default() -> Self {
        let counts = Counts {
            stall_count: 1.0,
            package_count: WINDOW_SIZE / 16.0,
        };
        Self([counts; SILENCE_CLASS_COUNT])
    }
}

impl StallRisk {
    pub fn record_package(&mut self, class: SilenceClass, has_stalled: bool) {
        let counts = &mut self.0[class.0];
        counts.stall_count += f32::from(has_stalled) - counts.stall_count / WINDOW_SIZE;
        counts.package_count += 1.0 - counts.package_count / WINDOW_SIZE;
    }

    pub fn get_probability(&self, class: SilenceClass) -> f32 {
        let counts = self.0[class.0];
        counts.stall_count / counts.package_count
    }
}
