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
/// If the successor is slow as well, the load on a leader is the cause and handovers only add to it.
/// So it hands over for slowness only after it has been fast for this long.
const REQUIRED_FAST_DURATION: Duration = Duration::from_secs(5);
/// A successor that is never fast may have a fault of its own, and hands over after this long.
const MAX_HOLD_DURATION: Duration = Duration::from_mins(5);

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
    Slow,
}

#[derive(Default)]
pub(super) struct Handover {
    /// Set while this replica may not pass on a leadership for slowness. Each replica sets it at a
    /// handover, since a handover that takes too long ends in an election.
    hold: Option<Hold>,
    /// The time of the last handover between any replicas, and the minimum term after it.
    backoff: Option<(Duration, Duration)>,
    /// The leadership that this replica has given up, and when.
    resignation: Option<(Ballot, Duration)>,
}

struct Hold {
    started_at: Duration,
    last_slow_at: Duration,
}

impl Handover {
    pub fn record_handover(&mut self, now: Duration) {
        let recent = (self.backoff).filter(|(at, _)| now < *at + MAX_TERM_BACKOFF * 2);
        let duration = recent.map_or(MIN_TERM_DURATION, |(_, duration)| duration * 2);
        self.backoff = Some((now, duration.min(MAX_TERM_BACKOFF)));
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
        match cause {
            HandoverCause::Shutdown | HandoverCause::DiskBlocked => true,
            HandoverCause::Requested(_, priority) => {
                let divisor = match priority {
                    HandoverPriority::Normal => 1,
                    HandoverPriority::Urgent => URGENT_BACKOFF_DIVISOR,
                };
                (self.backoff).is_none_or(|(at, duration)| now >= at + duration / divisor)
            }
            HandoverCause::Slow => self.hold.is_none(),
        }
    }

    pub fn record_resignation(&mut self, now: Duration, ballot: Ballot) {
        self.record_handover(now);
        self.resignation = Some((ballot, now));
    }

    pub fn get_resignation_time(&self, ballot: Ballot) -> Option<Duration> {
        let (resigned_ballot, at) = self.resignation?;
        (resigned_ballot == ballot).then_some(at)
    }
}
