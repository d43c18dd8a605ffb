//! Whether a cancellation preceded the start of `sign --retry-refused`. The gateways' wall clocks
//! decide, unless the cancellation's age on a gateway's monotonic clock contradicts them.

use std::{ops::Range, time::Duration};

use frostproof_client::CancellationAge;

/// NTP slews monotonic clocks too, and Linux lets it change each one's rate by about 10%.
const MAX_CLOCK_RATE_RATIO: f64 = 1.25;
/// A gateway that applies a cancellation later than this has reported an outage: it loses its
/// leader within about 2 s, and tolerates 3 s without one.
const MAX_APPLY_DELAY: Duration = Duration::from_secs(5);

/// Returns whether the cancellation precedes the run, or `None` if `age` leaves that to the wall
/// clocks. The gateway measured `age` within `run_ages`. `wall_clock_lead` is the time from the
/// cancellation to the run's start on the wall clocks.
pub fn compare_cancellation_age(
    age: CancellationAge,
    run_ages: Range<Duration>,
    wall_clock_lead: Duration,
) -> Option<bool> {
    if run_ages.end.mul_f64(MAX_CLOCK_RATE_RATIO) < age.min_age {
        return Some(true);
    }
    let may_be_later = age.min_age < run_ages.end && run_ages.start < age.observed_duration;
    let is_wall_clock_wrong = age.min_age + MAX_APPLY_DELAY < run_ages.start + wall_clock_lead;
    (may_be_later && is_wall_clock_wrong).then_some(false)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The gateway has had no outage for an hour.
    fn compare_ages(age_ms: u64, run_ages_ms: Range<u64>, lead_ms: u64) -> Option<bool> {
        let age = CancellationAge {
            min_age: Duration::from_millis(age_ms),
            observed_duration: Duration::from_secs(3600),
        };
        let [start, end, lead] =
            [run_ages_ms.start, run_ages_ms.end, lead_ms].map(Duration::from_millis);
        compare_cancellation_age(age, start..end, lead)
    }

    #[test]
    fn slewed_monotonic_clock_replaces_no_later_cancellation() {
        // Cancelled 2 s after the start. The gateway's clock is 10% fast, and the client's 10% slow.
        assert_ne!(compare_ages(41_800, 36_000..36_001, 0), Some(true));
    }

    #[test]
    fn short_pause_of_the_gateway_overrides_no_wall_clock() {
        assert_eq!(compare_ages(100, 1100..1110, 1000), None);
    }

    #[test]
    fn slow_response_overrides_no_wall_clock() {
        assert_eq!(compare_ages(4000, 3000..13_000, 1000), None);
    }

    #[test]
    fn slow_request_hides_no_step_of_the_wall_clocks() {
        // The age allows a lead of at most 6 s, whenever the gateway measured it.
        assert_eq!(compare_ages(4000, 3000..13_000, 30_000), Some(false));
    }

    #[test]
    fn age_since_a_restart_during_the_run_overrides_no_wall_clock() {
        assert_eq!(compare_ages(3_599_000, 3_700_000..3_700_010, 1000), None);
    }

    #[test]
    #[should_panic(expected = "known issue: an earlier cancellation is kept")]
    fn known_issue_unknown_clock_keeps_a_cancellation_before_a_long_read() {
        // Cancelled 1 s before a read of 5 s. Without a peer's clock, the wall clocks' lead is 0.
        assert_eq!(
            compare_ages(6000, 5000..5010, 0),
            Some(true),
            "known issue: an earlier cancellation is kept"
        );
    }

    #[test]
    fn age_overrides_a_wrong_wall_clock() {
        assert_eq!(compare_ages(4000, 4100..4110, 29_900), Some(false));
        assert_eq!(compare_ages(1100, 100..110, 0), Some(true));
    }

    #[test]
    #[should_panic(expected = "known issue: a small step hid a later cancellation")]
    fn known_issue_small_step_of_the_wall_clocks_resembles_a_pause() {
        // Cancelled 1 s after the start, and then the wall clocks step forward by 2 s.
        assert_eq!(
            compare_ages(100, 1100..1110, 1000),
            Some(false),
            "known issue: a small step hid a later cancellation"
        );
    }
}
