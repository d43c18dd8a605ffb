//! Limits the rate of handovers, and tracks the one in progress.

use std::time::Duration;

use crate::types::Ballot;

/// After a handover, requests for another are ignored for a time. That doubles up to this one while
/// handovers keep following each other, and so do not help.
const MAX_BACKOFF: Duration = Duration::from_secs(1);
const MAX_DOUBLING_COUNT: u32 = 5;
/// Handovers that are farther apart form no series.
const MAX_SERIES_GAP: Duration = Duration::from_mins(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum HandoverCause {
    Shutdown,
    DiskBlocked,
    /// By the application or a membership change, with the successor's node index.
    Requested(usize),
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
        let recent = (self.backoff).filter(|(at, _)| now < *at + MAX_SERIES_GAP);
        let duration = recent.map_or(MAX_BACKOFF / (1 << MAX_DOUBLING_COUNT), |(_, duration)| {
            duration * 2
        });
        self.backoff = Some((now, duration.min(MAX_BACKOFF)));
    }

    pub fn is_allowed(&self, now: Duration, cause: HandoverCause) -> bool {
        !matches!(cause, HandoverCause::Requested(_))
            || (self.backoff).is_none_or(|(at, duration)| now >= at + duration)
    }

    pub fn record_resignation(&mut self, now: Duration, ballot: Ballot) {
        self.resignation = Some((ballot, now));
    }

    pub fn get_resignation_time(&self, ballot: Ballot) -> Option<Duration> {
        let (resigned_ballot, at) = self.resignation?;
        (resigned_ballot == ballot).then_some(at)
    }
}
