//! Audit records and round headers until they are durable. A repeated statement is counted instead of
//! logged again.
//!
//! The header of a share is in a record, so that one sync serves P6 and P10. Only a statement that
//! is repeated without end needs a sync of the header file, which does not grow.

use std::{collections::BTreeMap, mem, time::Duration};

use frostproof_protocol::{Hash, Name, PolicyReason, RoundHeader, Signed};

use super::{
    Output, RECENT_STATEMENT_COUNT, Time, recent_map::RecentMap, verification::StatementKey,
};
use crate::audit::{Event, Record, StatementSummary};

/// This many records are flushed without waiting for the timer.
const MAX_BUFFERED_RECORD_COUNT: usize = 1024;
/// An endless replay of one statement adds one record per period.
const REPEAT_PERIOD: Duration = Duration::from_secs(60);
/// The log takes the headers of this many further rounds of a statement: a few attempts by each coordinator.
const MAX_LOGGED_REPEAT_COUNT: usize = 16;
/// About the size of a `Signed` or `Declined` line without its lists, of a header in it, and of a `Repeated` line.
const STATEMENT_RECORD_BYTES: usize = 700;
const HEADER_BYTES: usize = 400;
const REPEAT_RECORD_BYTES: usize = 250;

/// The headers that the signer has verified since the previous batch.
#[derive(Debug, Default)]
pub struct HeaderBatch {
    pub headers: Vec<Signed<RoundHeader>>,
    /// A share waits for a header that is in no record, of this batch or an earlier one.
    pub needs_sync: bool,
}

impl HeaderBatch {
    pub fn is_empty(&self) -> bool {
        self.headers.is_empty() && !self.needs_sync
    }
}

struct RecentStatement {
    recorded_at: Duration,
    /// The rounds after the first.
    repeat_count: usize,
}

pub(super) struct AuditBuffer {
    records: Vec<Record>,
    headers: HeaderBatch,
    /// The number that `records` and `headers` will be written under. Numbers start at 1.
    batch_number: u64,
    synced_batch_number: u64,
    /// By authorization hash, requester and outcome. The request id is no part of the key, since a
    /// coordinator can invent any number of them.
    recent_statements: RecentMap<(StatementKey, Option<PolicyReason>), RecentStatement>,
    /// By group, statement hash and outcome.
    repeat_counts: BTreeMap<(Name, Hash, Option<PolicyReason>), u64>,
    repeat_deadline: Option<Duration>,
}

impl AuditBuffer {
    pub fn new() -> Self {
        Self {
            records: Vec::new(),
            headers: HeaderBatch::default(),
            batch_number: 1,
            synced_batch_number: 0,
            recent_statements: RecentMap::new(RECENT_STATEMENT_COUNT),
            repeat_counts: BTreeMap::new(),
            repeat_deadline: None,
        }
    }

    pub fn record_event(&mut self, now: Time, event: Event) {
        let unix_ms = now.unix_ms;
        self.records.push(Record { unix_ms, event });
    }

    pub fn record_header(&mut self, header: Signed<RoundHeader>) {
        self.headers.headers.push(header);
    }

    /// Returns `None` unless the statement was signed recently. Otherwise returns whether a further round
    /// comes too late, or after too many, to be a further attempt at one request.
    pub fn is_recent_replay(&self, now: Duration, key: StatementKey) -> Option<bool> {
        let recent = self.recent_statements.get(&(key, None))?;
        Some(
            recent.repeat_count >= MAX_LOGGED_REPEAT_COUNT
                || now >= recent.recorded_at + REPEAT_PERIOD,
        )
    }

    /// Records the rounds of `statement.headers`. Returns the number of the batch with which their shares
    /// may leave, and an estimate of the bytes that this call adds to the log.
    pub fn record_statement(
        &mut self,
        now: Time,
        key: (StatementKey, Option<PolicyReason>),
        statement: StatementSummary,
        can_log_repeats: bool,
    ) -> (u64, u64) {
        let ((_, decline_reason), round_count) = (key, statement.headers.len());
        let header_bytes = round_count * HEADER_BYTES;
        let repeat_count = self.recent_statements.get_mut(&key).map(|recent| {
            recent.repeat_count += round_count;
            recent.repeat_count
        });
        let byte_count = match repeat_count {
            None => {
                let recent = RecentStatement {
                    recorded_at: now.monotonic,
                    repeat_count: round_count - 1,
                };
                self.recent_statements.insert(key, recent);
                let claims = statement.job.iter().flat_map(|job| &job.claims);
                let texts = (statement.names.iter().chain(&statement.digests))
                    .chain(claims.flat_map(|(name, value)| [name, value]));
                let byte_count = STATEMENT_RECORD_BYTES
                    + header_bytes
                    + texts.map(String::len).sum::<usize>()
                    + self.count_repeats(now, &statement, decline_reason, round_count - 1);
                let event = match decline_reason {
                    None => Event::Signed { statement },
                    Some(reason) => Event::Declined { reason, statement },
                };
                self.record_event(now, event);
                byte_count
            }
            Some(..=MAX_LOGGED_REPEAT_COUNT) if can_log_repeats && decline_reason.is_none() => {
                let event = Event::Repeated {
                    group: statement.group,
                    statement_hash: statement.statement_hash,
                    decline_reason,
                    count: round_count as u64,
                    headers: statement.headers,
                };
                self.record_event(now, event);
                REPEAT_RECORD_BYTES + header_bytes
            }
            Some(_) => {
                self.headers.needs_sync |= decline_reason.is_none();
                self.count_repeats(now, &statement, decline_reason, round_count)
            }
        };
        if self.repeat_counts.len() > RECENT_STATEMENT_COUNT {
            self.record_repeats(now);
        }
        (self.batch_number, byte_count as u64)
    }

    /// Returns the bytes that this call adds to the next [`Self::record_repeats`].
    fn count_repeats(
        &mut self,
        now: Time,
        statement: &StatementSummary,
        decline_reason: Option<PolicyReason>,
        round_count: usize,
    ) -> usize {
        if round_count == 0 {
            return 0;
        }
        (self.repeat_deadline).get_or_insert(now.monotonic + REPEAT_PERIOD);
        let key = (
            statement.group.clone(),
            statement.statement_hash,
            decline_reason,
        );
        let count = self.repeat_counts.entry(key).or_default();
        *count += round_count as u64;
        REPEAT_RECORD_BYTES * usize::from(*count == round_count as u64)
    }

    pub fn record_repeats(&mut self, now: Time) {
        self.repeat_deadline = None;
        for ((group, statement_hash, decline_reason), count) in mem::take(&mut self.repeat_counts) {
            let event = Event::Repeated {
                group,
                statement_hash,
                decline_reason,
                count,
                headers: Vec::new(),
            };
            self.record_event(now, event);
        }
    }

    pub fn get_repeat_deadline(&self) -> Option<Duration> {
        self.repeat_deadline
    }

    pub fn is_full(&self) -> bool {
        self.records.len().max(self.headers.headers.len()) >= MAX_BUFFERED_RECORD_COUNT
    }

    /// Returns the write of the buffered records and headers, if there are any.
    pub fn take_batch(&mut self) -> Option<Output> {
        if self.records.is_empty() && self.headers.is_empty() {
            return None;
        }
        self.batch_number += 1;
        Some(Output::AppendAuditLog {
            batch_number: self.batch_number - 1,
            records: mem::take(&mut self.records),
            headers: mem::take(&mut self.headers),
        })
    }

    pub fn mark_synced(&mut self, batch_number: u64) {
        assert!(
            batch_number < self.batch_number,
            "batch {batch_number} was not emitted"
        );
        self.synced_batch_number = self.synced_batch_number.max(batch_number);
    }

    pub fn get_synced_batch_number(&self) -> u64 {
        self.synced_batch_number
    }
}
