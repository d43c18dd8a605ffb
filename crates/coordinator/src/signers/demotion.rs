//! One signer's circuit breaker, across requests and groups. It orders members and proves nothing (S1).

use std::time::Duration;

use frostproof_flow::WIDE_AREA_ROUND_TRIP;

/// The backoff doubles with each level, so a recovery is noticed within half a minute.
const MAX_LEVEL: u32 = 8;
/// The level drops by one for each such interval without a failure. So a signer that keeps its rank
/// spoils one round trip's attempts in this time, which is a few percent of them.
const LEVEL_DECAY_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub struct Demotion {
    level: u32,
    demoted_at: Duration,
    restored_at: Duration,
    /// `Some` while the signer is demoted.
    next_probe_at: Option<Duration>,
    pub failure_count: u32,
}

impl Demotion {
    pub fn is_demoted(&self) -> bool {
        self.next_probe_at.is_some()
    }

    pub fn is_probe_due(&self, now: Duration) -> bool {
        self.next_probe_at.is_some_and(|time| time <= now)
    }

    /// One probe ends before the next starts.
    pub fn restart_backoff(&mut self, now: Duration) {
        self.next_probe_at = Some(now + WIDE_AREA_ROUND_TRIP * (1 << self.level) / 2);
    }

    /// Records the failure of something sent at `sent_at`. Everything that was in flight at the
    /// last demotion belongs to that demotion. Returns whether this is a new one.
    pub fn record_failure(&mut self, now: Duration, sent_at: Duration) -> bool {
        self.failure_count = self.failure_count.saturating_add(1);
        let is_new = self.level == 0 || sent_at > self.demoted_at;
        if is_new {
            if !self.is_demoted() {
                let decay = (now - self.restored_at).div_duration_f64(LEVEL_DECAY_INTERVAL);
                self.level = self.level.saturating_sub(decay as u32);
            }
            self.level = (self.level + 1).min(MAX_LEVEL);
            self.demoted_at = now;
        }
        if is_new || !self.is_demoted() {
            self.restart_backoff(now);
        }
        is_new
    }

    /// A late share shows that a stall is over. Only a signer that stalls often needs a probe.
    pub fn record_late_share(&mut self, now: Duration) {
        if self.level < MAX_LEVEL / 2 {
            self.restore_rank(now);
        }
    }

    /// Records a share that was on time and is known to be valid.
    pub fn record_valid_share(&mut self, now: Duration, sent_at: Duration) {
        if sent_at > self.demoted_at {
            self.restore_rank(now);
        }
    }

    fn restore_rank(&mut self, now: Duration) {
        if self.next_probe_at.take().is_some() {
            self.restored_at = now;
        }
    }
}
