//! Decides when a replica that a majority would vote for starts its election.
//!
//! All replicas rank the candidates alike. The first starts at once, and each further one leaves
//! the one before it time to win, so votes do not split.

use std::time::Duration;

use frostproof_flow::MAX_FSYNC_TIME;

use crate::types::Ballot;

/// An election takes three writes, and a replica with a longer write counts as blocked.
const MAX_BACKOFF: Duration = MAX_FSYNC_TIME.saturating_mul(3);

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
        if let Some(highest) = self.highest_ballot.filter(|highest| *highest < ballot) {
            self.last_attempt_at = Some(now);
            // The candidates of one term share an election.
            self.attempt_count += u32::from(highest.term < ballot.term);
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
        let backoff = self.compute_backoff(election_duration);
        let retry_at = self
            .last_attempt_at
            .map_or(Duration::ZERO, |at| at + backoff);
        let is_due = now >= electable_since.max(retry_at) + election_duration * rank;
        if is_due {
            self.last_attempt_at = Some(now);
        }
        is_due
    }

    /// Returns whether Raft's own timer may start an election. It never backs off, so with slow
    /// disks it would abort each one. It therefore gets its turn after the ranked candidates.
    pub fn allows_raft_timer(&self, now: Duration, election_duration: Duration) -> bool {
        let backoff = self.compute_backoff(election_duration);
        (self.last_attempt_at).is_none_or(|at| now >= at + backoff * 2)
    }

    fn compute_backoff(&self, election_duration: Duration) -> Duration {
        (election_duration.saturating_mul(2u32.saturating_pow(self.attempt_count))).min(MAX_BACKOFF)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ELECTION_DURATION: Duration = Duration::from_millis(50);

    /// Records `ballots` at time zero, and returns the milliseconds until the best candidate and
    /// Raft's timer may start the next election.
    fn measure_backoffs_ms(ballots: impl IntoIterator<Item = (u64, u64)>) -> [u64; 2] {
        let mut timer = ElectionTimer::default();
        for (term, node_id) in ballots {
            timer.record_ballot(Duration::ZERO, Ballot { term, node_id }, term == 1);
        }
        let find_time_ms = |is_due: &mut dyn FnMut(Duration) -> bool| {
            (0..).find(|ms| is_due(Duration::from_millis(*ms))).unwrap()
        };
        let raft_ms = find_time_ms(&mut |now| timer.allows_raft_timer(now, ELECTION_DURATION));
        let candidate_ms = find_time_ms(&mut |now| timer.poll(now, Some(0), ELECTION_DURATION));
        [candidate_ms, raft_ms]
    }

    #[test]
    fn backoff_doubles_with_each_term_until_it_covers_three_slow_writes() {
        for (last_term, expected_ms) in [
            (1, [0, 0]),
            (2, [100, 200]),
            (6, [1600, 3200]),
            (99, [9000, 18_000]),
        ] {
            let ballots = (1..=last_term).map(|term| (term, 0));
            assert_eq!(measure_backoffs_ms(ballots), expected_ms);
        }
    }

    #[test]
    fn two_candidates_of_one_term_count_as_one_election() {
        assert_eq!(measure_backoffs_ms([(1, 2), (2, 0), (2, 1)]), [100, 200]);
    }
}
