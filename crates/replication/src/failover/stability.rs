//! Decides when a replica that has recovered may attract the leadership again. A replica that keeps
//! failing or losing it waits exponentially longer, as in BGP's route flap damping (RFC 2439).

use std::time::Duration;

use frostproof_flow::{WIDE_AREA_ROUND_TRIP, compute_reconnect_time};

use super::placement::MIN_GAIN;

pub(super) const RECONNECT_DURATION: Duration = compute_reconnect_time(WIDE_AREA_ROUND_TRIP);
const PENALTY_HALF_LIFE: Duration = Duration::from_mins(1);
/// This many recent flaps are no pattern.
const FREE_FLAP_COUNT: f64 = 2.0;

#[derive(Default)]
pub(super) struct Stability {
    /// Recent outages and losses of the leadership, as of `changed_at`.
    flap_count: f64,
    changed_at: Duration,
    was_leader: bool,
    last_distance: Option<Duration>,
}

impl Stability {
    /// `distance` is what the network adds to a request if this replica leads, or `None` if it cannot.
    pub fn record_state(&mut self, now: Duration, is_leader: bool, distance: Option<Duration>) {
        let has_lost_leadership = std::mem::replace(&mut self.was_leader, is_leader) && !is_leader;
        let previous = std::mem::replace(&mut self.last_distance, distance);
        let is_steady =
            (previous.zip(distance)).is_some_and(|(previous, new)| previous <= new + MIN_GAIN);
        if has_lost_leadership || !is_steady {
            let decay = (-(now - self.changed_at).div_duration_f64(PENALTY_HALF_LIFE)).exp2();
            // The effects of one fault count once.
            let is_flap = (has_lost_leadership || distance.is_none())
                && now >= self.changed_at + RECONNECT_DURATION;
            self.flap_count = self.flap_count * decay + f64::from(is_flap);
            self.changed_at = now;
        }
    }

    pub fn is_stable(&self, now: Duration) -> bool {
        let factor = (self.flap_count - FREE_FLAP_COUNT).clamp(0.0, 6.0).exp2();
        now >= self.changed_at + RECONNECT_DURATION.mul_f64(factor)
    }
}
