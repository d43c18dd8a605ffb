//! The replicated time, which measures retention, deadlines and token lifetimes.
//!
//! A proposer measures each tick on its monotonic clock, from the moment at which it saw the value
//! that the tick expects. So the intervals of the applied ticks never overlap, and the running time
//! is never faster than real time. An event is marked with the value *after* the next tick, since
//! that tick's interval may precede the event (journal/decisions/time-in-the-log.md).

use std::{io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use frostproof_protocol::Hash;

use crate::{
    StoreEvent, StoreReader, TokenRecord, apply::Applier, keys::Table, transaction::Transaction,
};

/// A longer tick counts only for this much, so a jump of a monotonic clock expires nothing.
pub const MAX_TICK_MS: u64 = 10_000;
/// The interval between two marks grows to this fraction of their age, which bounds their number.
const AGE_PER_MARK_INTERVAL: u64 = 100;

/// The state of the requests at one running time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Mark {
    running_ms: u64,
    accepted_count: u64,
    first_pending_sequence: u64,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct RunningTime {
    /// 0 until [`crate::Command::StartRunningTime`].
    pub(crate) running_ms: u64,
    /// Each field ascends.
    marks: Vec<Mark>,
}

/// The running time that one gateway of release 0.3.0 counted, in the format of its file.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LocalRunningTime {
    pub running_ms: u64,
    /// Ascending pairs of a running time and the first pending sequence at that time.
    pub marks: Vec<(u64, u64)>,
}

impl RunningTime {
    pub(crate) fn load(reader: &Transaction) -> io::Result<Self> {
        Ok(Self {
            running_ms: (reader.read(&Table::RunningTime.get_prefix())?).unwrap_or(0),
            marks: reader.read_prefix(Table::Mark.get_prefix())?,
        })
    }

    /// Returns the running times of the marks that it removes. The next mark covers their requests.
    fn add_mark(&mut self, mark: Mark) -> Vec<u64> {
        self.marks.push(mark);
        let (mut index, mut removed_times) = (1, Vec::new());
        while let Some(&[previous, _, next]) = self.marks.get(index - 1..index + 2) {
            let age_ms = mark.running_ms - next.running_ms;
            match next.running_ms - previous.running_ms <= age_ms / AGE_PER_MARK_INTERVAL {
                true => removed_times.push(self.marks.remove(index).running_ms),
                false => index += 1,
            }
        }
        removed_times
    }

    fn get_finished_end_sequence(&self, min_age_ms: u64) -> u64 {
        let is_old = |mark: &Mark| self.running_ms - mark.running_ms >= min_age_ms;
        (self.marks[..self.marks.partition_point(is_old)].last())
            .map_or(0, |mark| mark.first_pending_sequence)
    }

    fn get_acceptance_ms(&self, sequence: u64) -> Option<u64> {
        let index = (self.marks).partition_point(|mark| mark.accepted_count <= sequence);
        Some(self.marks.get(index)?.running_ms)
    }
}

impl Applier<'_> {
    pub(crate) fn start_running_time(
        &mut self,
        local: &LocalRunningTime,
        unix_ms: u64,
    ) -> io::Result<bool> {
        if self.running_time.running_ms > 0 {
            return Ok(false);
        }
        let first_pending_sequence = self.find_first_pending_sequence();
        // Marks that contradict the store are of another history.
        let is_consistent = (local.marks).is_sorted_by(|a, b| a.0 < b.0 && a.1 < b.1)
            && (local.marks.last()).is_none_or(|&(running_ms, sequence)| {
                running_ms <= local.running_ms && sequence <= first_pending_sequence
            });
        for &(running_ms, sequence) in local.marks.iter().filter(|_| is_consistent) {
            self.save_mark(Mark {
                running_ms,
                accepted_count: sequence,
                first_pending_sequence: sequence,
            });
        }
        // No running time was stored with a token of an earlier release.
        self.set_running_time(local.running_ms + 1, unix_ms, unix_ms)?;
        Ok(true)
    }

    pub(crate) fn apply_tick(
        &mut self,
        expected_running_ms: u64,
        elapsed_ms: u64,
        unix_ms: u64,
    ) -> io::Result<bool> {
        let running_ms = self.running_time.running_ms;
        if running_ms != expected_running_ms || running_ms == 0 || elapsed_ms == 0 {
            return Ok(false);
        }
        self.set_running_time(running_ms + elapsed_ms.min(MAX_TICK_MS), unix_ms, 0)?;
        self.expire_jobs(unix_ms)?;
        Ok(true)
    }

    /// The part of a new token's lifetime before `min_start_unix_ms` counts as used.
    fn set_running_time(
        &mut self,
        running_ms: u64,
        leader_unix_ms: u64,
        min_start_unix_ms: u64,
    ) -> io::Result<()> {
        Arc::make_mut(&mut self.running_time).running_ms = running_ms;
        (self.transaction).put(Table::RunningTime.get_prefix(), &running_ms);
        (self.transaction).put(Table::LeaderTime.get_prefix(), &leader_unix_ms);
        let last = self.running_time.marks.last().copied().unwrap_or_default();
        let mark = Mark {
            running_ms,
            accepted_count: self.totals.accepted_count,
            first_pending_sequence: self.find_first_pending_sequence(),
        };
        if mark != (Mark { running_ms, ..last }) {
            self.save_mark(mark);
        }
        for token in self.list_unstarted_tokens()? {
            let start_unix_ms = token.created_at_unix_ms.max(min_start_unix_ms);
            let end_unix_ms = token.limits.expires_at_unix_ms.unwrap_or(0);
            let expiry_ms = running_ms + end_unix_ms.saturating_sub(start_unix_ms);
            let key = Table::TokenExpiry.build_key(&token.token_hash);
            self.transaction.put(key, &(token.token_hash, expiry_ms));
            (self.events).push(StoreEvent::TokenStarted(token.token_hash, expiry_ms));
        }
        self.events.push(StoreEvent::Ticked {
            running_ms,
            leader_unix_ms: Some(leader_unix_ms),
        });
        Ok(())
    }

    fn save_mark(&mut self, mark: Mark) {
        let build_key = |running_ms| Table::Mark.build_sequence_key(running_ms);
        self.transaction.put(build_key(mark.running_ms), &mark);
        for running_ms in Arc::make_mut(&mut self.running_time).add_mark(mark) {
            self.transaction.delete(build_key(running_ms));
        }
    }

    /// Returns the unrevoked tokens that have a lifetime, and no expiry in running time yet.
    fn list_unstarted_tokens(&self) -> io::Result<Vec<Arc<TokenRecord>>> {
        let earlier_tokens = Vec::from_iter(self.reader.lock().unstarted_tokens.values().cloned());
        let new_tokens = self.events.iter().filter_map(|event| match event {
            StoreEvent::TokenAdded(token) => {
                (token.limits.expires_at_unix_ms).map(|_| token.clone())
            }
            _ => None,
        });
        let mut tokens = Vec::new();
        for token in earlier_tokens.into_iter().chain(new_tokens) {
            let key = Table::TokenExpiry.build_key(&token.token_hash);
            if !self.transaction.is_changed(&key) && self.has_token(&token.token_hash)? {
                tokens.push(token);
            }
        }
        Ok(tokens)
    }

    /// Judges by the running time alone.
    pub(crate) fn has_token_expired(&self, token_hash: &Hash) -> io::Result<bool> {
        let key = Table::TokenExpiry.build_key(token_hash);
        // The working set holds the state before this batch.
        let expiry_ms = match self.transaction.is_changed(&key) {
            true => Some(self.transaction.read_required::<(Hash, u64)>(&key)?.1),
            false => self.reader.lock().token_expiries.get(token_hash).copied(),
        };
        Ok(expiry_ms.is_some_and(|expiry_ms| expiry_ms <= self.running_time.running_ms))
    }
}

impl StoreReader {
    pub fn get_running_ms(&self) -> u64 {
        self.lock().running_time.running_ms
    }

    /// Returns a running time by which the request at `sequence` was accepted, from the next tick on.
    pub fn get_acceptance_running_ms(&self, sequence: u64) -> Option<u64> {
        self.lock().running_time.get_acceptance_ms(sequence)
    }

    /// Returns a sequence below which all requests finished at least `min_age_ms` ago.
    pub fn get_finished_end_sequence(&self, min_age_ms: u64) -> u64 {
        (self.lock().running_time).get_finished_end_sequence(min_age_ms)
    }

    /// A token is valid while both the running time and the caller's clock, `unix_ms`, say so.
    pub fn has_token_expired(&self, token: &TokenRecord, unix_ms: u64) -> bool {
        (token.limits.expires_at_unix_ms).is_some_and(|expiry_unix_ms| {
            let working_set = self.lock();
            let expiry_ms = working_set.token_expiries.get(&token.token_hash);
            expiry_unix_ms <= unix_ms
                || expiry_ms.is_some_and(|ms| *ms <= working_set.running_time.running_ms)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ages_are_never_overstated_and_at_most_one_percent_short() {
        const HOUR_MS: u64 = 3_600_000;
        const HOUR_COUNT: u64 = 24 * 400;
        let mut time = RunningTime::default();
        // The request with sequence N is accepted and finished before the end of hour N + 1.
        for hour_count in 1..=HOUR_COUNT {
            time.running_ms += HOUR_MS;
            time.add_mark(Mark {
                running_ms: time.running_ms,
                accepted_count: hour_count,
                first_pending_sequence: hour_count,
            });
        }
        assert!(time.marks.len() < 1000);
        for age_hours in (1..400).map(|day_count| 24 * day_count) {
            let end_sequence = time.get_finished_end_sequence(age_hours * HOUR_MS);
            assert!((age_hours..=age_hours * 101 / 100).contains(&(HOUR_COUNT - end_sequence)));
            let accepted_ms = time.get_acceptance_ms(HOUR_COUNT - age_hours - 1).unwrap();
            let measured_hours = (time.running_ms - accepted_ms) / HOUR_MS;
            assert!((age_hours * 99 / 100..=age_hours).contains(&measured_hours));
        }
        assert_eq!(time.get_acceptance_ms(HOUR_COUNT), None);
    }
}
