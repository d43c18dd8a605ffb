//! Limits the rate of handovers, and tracks the one in progress.

use std::time::Duration;

use crate::types::Ballot;

/// After a handover, requests for another are ignored for this long.
const MIN_TERM_DURATION: Duration = Duration::from_secs(1);
/// That time doubles up to this one while handovers keep following each other, and so do not help.
const MAX_TERM_BACKOFF: Duration = Duration::from_secs(32);
/// An urgent request waits for this fraction of that time, so at most `MIN_TERM_DURATION`.
const URGENT_BACKOFF_DIVISOR: u32 =
    (MAX_TERM_BACKOFF.as_secs() / MIN_TERM_DURATION.as_secs()) as u32;

/// Decides how long after the last handover a requested one may start.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HandoverPriority {
    /// The handover would interrupt useful work. It waits for 1 s, and up to 32 s in a series.
    Normal,
    /// The leader does no useful work. The handover waits for 31 ms, and up to 1 s in a series.
    Urgent,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum HandoverCause {
    Shutdown,
    DiskBlocked,
    /// By the application or a membership change, with the successor's node index.
    Requested(usize, HandoverPriority),
    /// Requests would wait less under the successor.
    Placement,
}

#[derive(Default)]
pub(super) struct Handover {
    /// The time of the last handover between any replicas, and the minimum term after it.
    backoff: Option<(Duration, Duration)>,
    /// The leadership that this replica has given up, and when.
    resignation: Option<(Ballot, Duration)>,
}

impl Handover {
    pub fn record_handover(&mut self, now: Duration) {
        let recent = (self.backoff).filter(|(at, _)| now < *at + MAX_TERM_BACKOFF * 2);
        let duration = recent.map_or(MIN_TERM_DURATION, |(_, duration)| duration * 2);
        self.backoff = Some((now, duration.min(MAX_TERM_BACKOFF)));
    }

    pub fn is_allowed(&self, now: Duration, cause: HandoverCause) -> bool {
        match cause {
            HandoverCause::Shutdown | HandoverCause::DiskBlocked | HandoverCause::Placement => true,
            HandoverCause::Requested(_, priority) => {
                let divisor = match priority {
                    HandoverPriority::Normal => 1,
                    HandoverPriority::Urgent => URGENT_BACKOFF_DIVISOR,
                };
                (self.backoff).is_none_or(|(at, duration)| now >= at + duration / divisor)
            }
        }
    }

    pub fn record_resignation(&mut self, now: Duration, ballot: Ballot) {
        self.resignation = Some((ballot, now));
    }

    pub fn get_resignation_time(&self, ballot: Ballot) -> Option<Duration> {
        let (resigned_ballot, at) = self.resignation?;
        (resigned_ballot == ballot).then_some(at)
    }
}
