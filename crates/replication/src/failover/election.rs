//! Decides when a replica that a majority would vote for starts its election.
//!
//! All replicas rank the candidates alike. The first starts at once, and each further one leaves
//! the one before it time to win, so votes do not split.

use std::time::Duration;

use crate::types::Ballot;

/// By then Raft's own timer fires first.
const MAX_BACKOFF_EXPONENT: u32 = 4;

#[derive(Default)]
pub(super) struct ElectionTimer {
    highest_ballot: Option<Ballot>,
    /// When this or another replica last started an election.
    last_attempt_at: Option<Duration>,
    /// The elections since this replica last had a leader.
    attempt_count: u32,
    electable_since: Option<Duration>,
}

impl ElectionTimer {
    /// `ballot` is the highest one that a reachable replica holds.
    pub fn record_ballot(&mut self, now: Duration, ballot: Ballot, has_leader: bool) {
        if self.highest_ballot.is_some_and(|highest| highest < ballot) {
            self.last_attempt_at = Some(now);
            self.attempt_count = (self.attempt_count + 1).min(MAX_BACKOFF_EXPONENT);
        }
        self.highest_ballot = self.highest_ballot.max(Some(ballot));
        if has_leader {
            self.attempt_count = 0;
        }
    }

    /// Returns whether to start an election now. `rank` counts the better candidates, and is `None`
    /// if this replica cannot win. `election_duration` is the time that an election should take.
    pub fn poll(&mut self, now: Duration, rank: Option<u32>, election_duration: Duration) -> bool {
        let Some(rank) = rank else {
            self.electable_since = None;
            return false;
        };
        let electable_since = *self.electable_since.get_or_insert(now);
        let backoff = election_duration * (1 << self.attempt_count);
        let retry_at = self
            .last_attempt_at
            .map_or(Duration::ZERO, |at| at + backoff);
        let is_due = now >= electable_since.max(retry_at) + election_duration * rank;
        if is_due {
            self.last_attempt_at = Some(now);
        }
        is_due
    }
}
