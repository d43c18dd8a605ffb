//! One signer's standing across requests and groups. It orders members and proves nothing (S1).

use std::time::Duration;

const MIN_BACKOFF: Duration = Duration::from_millis(200);
/// The backoff doubles with each level, so the longest is 25.6 s.
const MAX_LEVEL: u32 = 8;
/// The level drops by one for each such interval without a demotion.
const LEVEL_DECAY_INTERVAL: Duration = Duration::from_secs(5);
/// Up to this level a valid late share is enough to end a demotion.
const MAX_LEVEL_WITHOUT_PROBE: u32 = 3;

#[derive(Debug, Default)]
pub struct Demotion {
    level: u32,
    demoted_at: Duration,
    backoff_until: Duration,
    /// The demotion lasts, beyond the backoff, until the signer delivers a valid share.
    needs_valid_share: bool,
    pub failure_count: u32,
}

impl Demotion {
    pub fn is_demoted(&self, now: Duration) -> bool {
        self.needs_valid_share || now < self.backoff_until
    }

    pub fn is_probe_due(&self, now: Duration) -> bool {
        self.needs_valid_share && now >= self.backoff_until
    }

    fn restart_backoff(&mut self, now: Duration) {
        self.backoff_until = now + MIN_BACKOFF * (1 << self.level.saturating_sub(1));
    }

    /// Records the failure of something sent at `sent_at`. Everything that was in flight at the
    /// last demotion belongs to that demotion. Returns whether this is a new one.
    pub fn record_failure(&mut self, now: Duration, sent_at: Duration) -> bool {
        self.failure_count = self.failure_count.saturating_add(1);
        let is_new = self.level == 0 || sent_at > self.demoted_at;
        if is_new {
            if !self.needs_valid_share {
                let healthy_time = now.saturating_sub(self.backoff_until);
                let decay = healthy_time.div_duration_f64(LEVEL_DECAY_INTERVAL) as u32;
                self.level = self.level.saturating_sub(decay);
            }
            self.level = (self.level + 1).min(MAX_LEVEL);
            self.demoted_at = now;
            self.restart_backoff(now);
        }
        self.needs_valid_share = true;
        is_new
    }

    pub fn record_probe(&mut self, now: Duration) {
        self.restart_backoff(now);
    }

    /// Records a share that is known to be valid.
    pub fn record_valid_share(&mut self, now: Duration, sent_at: Duration, was_late: bool) {
        if !self.needs_valid_share {
            return;
        }
        if was_late {
            self.needs_valid_share = self.level > MAX_LEVEL_WITHOUT_PROBE;
        } else if sent_at > self.demoted_at {
            self.needs_valid_share = false;
            self.backoff_until = self.backoff_until.min(now);
        }
    }
}
