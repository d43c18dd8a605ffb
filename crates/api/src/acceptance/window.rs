//! How many bytes one lane may have in the log. Enough to fill a long link, and few enough that a
//! later entry does not queue behind them.
//!
//! As in LEDBAT (RFC 6817), the window grows while commits take little longer than the fastest one,
//! and shrinks otherwise.

use std::time::Duration;

/// A commit counts as queued if it exceeds the base by this fraction and `MAX_BATCHING_DELAY`.
const JITTER_DIVISOR: u32 = 8;
/// Replication merges the proposals of backfill for this long.
const MAX_BATCHING_DELAY: Duration = Duration::from_millis(10);
/// 40,000 small requests per second through one gateway, if a commit takes 300 ms.
pub(super) const MAX_ADDED_BYTES: usize = 8 << 20;

#[derive(Default)]
pub(super) struct Window {
    /// Beyond the minimum that the caller passes.
    added_bytes: usize,
    /// Exceeds the window by less than one proposal, unless the window has shrunk.
    proposed_bytes: usize,
    /// The duration of a commit that does not queue.
    base_duration: Option<Duration>,
}

/// The part of a window that one proposal holds.
pub(super) struct Reservation {
    size_bytes: usize,
    /// Whether the window had its minimum size, and so caused no queue of its own.
    is_from_minimum: bool,
    /// Whether the window was empty, so that no proposal of its lane preceded this one in the log.
    pub is_first: bool,
}

impl Window {
    pub fn get_base_duration(&self) -> Option<Duration> {
        self.base_duration
    }

    pub fn is_empty(&self) -> bool {
        self.proposed_bytes == 0
    }

    pub fn has_capacity(&self, min_bytes: usize) -> bool {
        self.proposed_bytes < min_bytes + self.added_bytes
    }

    pub fn reserve_bytes(&mut self, size_bytes: usize) -> Reservation {
        let is_first = self.is_empty();
        self.proposed_bytes += size_bytes;
        Reservation {
            size_bytes,
            is_from_minimum: self.added_bytes == 0,
            is_first,
        }
    }

    pub fn release_bytes(&mut self, reservation: Reservation) {
        self.proposed_bytes = (self.proposed_bytes.checked_sub(reservation.size_bytes))
            .expect("the reservation is of this window");
    }

    /// Doubles the window in one round trip without queueing, and shrinks it by a quarter in one with.
    pub fn record_commit(
        &mut self,
        reservation: &Reservation,
        duration: Duration,
        max_added_bytes: usize,
    ) {
        let base = self
            .base_duration
            .map_or(duration, |base| base.min(duration));
        let is_queued = duration > base + base / JITTER_DIVISOR + MAX_BATCHING_DELAY;
        // A smaller window would not help, so the path has changed, as after the leader's loss. A
        // base that expired by time would include the window's own queue, and grow without limit.
        let has_path_changed = is_queued && reservation.is_from_minimum && self.added_bytes == 0;
        self.base_duration = Some(if has_path_changed { duration } else { base });
        self.added_bytes = match is_queued {
            true => self.added_bytes.saturating_sub(reservation.size_bytes / 4),
            false => self.added_bytes + reservation.size_bytes,
        };
        // An unused window would let the next burst enter the log at once (RFC 7661).
        let other_bytes = self.proposed_bytes - reservation.size_bytes;
        self.added_bytes = (self.added_bytes.min(2 * other_bytes)).min(max_added_bytes);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const PROPOSAL_BYTES: usize = 64 << 10;

    /// Keeps the window full for two minutes, and returns the rate and the longest queueing delay.
    fn fill_link(
        window: &mut Window,
        round_trip_ms: u64,
        link_bytes_per_s: f64,
    ) -> (f64, Duration) {
        let transfer_time = Duration::from_secs_f64(PROPOSAL_BYTES as f64 / link_bytes_per_s);
        let (mut now, mut idle_at, mut longest_delay) = Default::default();
        let (mut proposals, mut committed_bytes) = (VecDeque::new(), 0);
        while now < Duration::from_secs(120) {
            while window.has_capacity(8 * PROPOSAL_BYTES) {
                idle_at = Duration::max(idle_at, now) + transfer_time;
                longest_delay = Duration::max(longest_delay, idle_at - now);
                let committed_at = idle_at + Duration::from_millis(round_trip_ms);
                proposals.push_back((window.reserve_bytes(PROPOSAL_BYTES), now, committed_at));
            }
            let (reservation, proposed_at, committed_at) = proposals.pop_front().unwrap();
            now = committed_at;
            window.record_commit(&reservation, now - proposed_at, MAX_ADDED_BYTES);
            window.release_bytes(reservation);
            committed_bytes += PROPOSAL_BYTES;
        }
        (proposals.into_iter()).for_each(|(reservation, ..)| window.release_bytes(reservation));
        (committed_bytes as f64 / now.as_secs_f64(), longest_delay)
    }

    #[test]
    fn window_keeps_a_short_queue_and_follows_a_leader_that_moves_away() {
        let mut window = Window::default();
        let (bytes_per_s, delay) = fill_link(&mut window, 2, 100e6);
        assert!(bytes_per_s > 95e6, "{bytes_per_s}");
        assert!(delay < Duration::from_millis(30), "{delay:?}");
        for round_trip_ms in [140, 200] {
            let (bytes_per_s, _) = fill_link(&mut window, round_trip_ms, 35e6);
            assert!(bytes_per_s > 32e6, "{bytes_per_s} at {round_trip_ms} ms");
        }
    }
}
