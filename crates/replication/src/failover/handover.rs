//! Limits the rate of handovers, and tracks the one in progress.

use std::time::Duration;

use crate::types::Ballot;

/// A leader that got its role by a handover ignores requests to pass it on for this long.
const MIN_TERM_DURATION: Duration = Duration::from_secs(1);
/// If the successor is slow as well, the load on a leader is the cause and handovers only add to it.
/// So it hands over for slowness only after it has been fast for this long.
const REQUIRED_FAST_DURATION: Duration = Duration::from_secs(5);
/// A successor that is never fast may have a fault of its own, and hands over after this long.
const MAX_HOLD_DURATION: Duration = Duration::from_mins(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum HandoverCause {
    Shutdown,
    DiskBlocked,
    /// By the application, which may name the successor.
    Requested(Option<usize>),
    Slow,
}

#[derive(Default)]
pub(super) struct Handover {
    /// Set while the leadership that this replica received may not be passed on for slowness.
    hold: Option<Hold>,
    /// The leadership that this replica has given up, and when.
    resignation: Option<(Ballot, Duration)>,
}

struct Hold {
    started_at: Duration,
    last_slow_at: Duration,
}

impl Handover {
    pub fn record_succession(&mut self, now: Duration) {
        self.hold = Some(Hold {
            started_at: now,
            last_slow_at: now,
        });
    }

    pub fn record_speed(&mut self, now: Duration, is_slow: bool) {
        self.hold.take_if(|hold| {
            if is_slow {
                hold.last_slow_at = now;
            }
            now >= (hold.last_slow_at + REQUIRED_FAST_DURATION)
                .min(hold.started_at + MAX_HOLD_DURATION)
        });
    }

    pub fn is_allowed(&self, now: Duration, cause: HandoverCause) -> bool {
        self.hold.as_ref().is_none_or(|hold| match cause {
            HandoverCause::Shutdown | HandoverCause::DiskBlocked => true,
            HandoverCause::Requested(_) => now >= hold.started_at + MIN_TERM_DURATION,
            HandoverCause::Slow => false,
        })
    }

    pub fn record_resignation(&mut self, now: Duration, ballot: Ballot) {
        (self.hold, self.resignation) = (None, Some((ballot, now)));
    }

    pub fn get_resignation_time(&self, ballot: Ballot) -> Option<Duration> {
        let (resigned_ballot, at) = self.resignation?;
        (resigned_ballot == ballot).then_some(at)
    }
}
