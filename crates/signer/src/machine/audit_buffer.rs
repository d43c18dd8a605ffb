//! Audit records and round headers until they are durable. A repeated statement is counted instead of
//! logged again.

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
/// About the size of a `Signed` or `Declined` line without its lists, of a header in it, and of a `Repeated` line.
const STATEMENT_RECORD_BYTES: usize = 700;
const HEADER_BYTES: usize = 400;
const REPEAT_RECORD_BYTES: usize = 250;

pub(super) struct AuditBuffer {
    records: Vec<Record>,
    headers: Vec<Signed<RoundHeader>>,
    /// Of the batch that holds the newest header.
    header_batch_number: u64,
    /// The number that `records` and `headers` will be written under. Numbers start at 1.
    batch_number: u64,
    synced_batch_number: u64,
    /// The batch number of each record, by authorization hash, requester and outcome. The request id is
    /// no part of the key, since a coordinator can invent any number of them.
    recent_statements: RecentMap<(StatementKey, Option<PolicyReason>), u64>,
    /// By group, statement hash and outcome.
    repeat_counts: BTreeMap<(Name, Hash, Option<PolicyReason>), u64>,
    repeat_deadline: Option<Duration>,
}

impl AuditBuffer {
    pub fn new() -> Self {
        Self {
            records: Vec::new(),
            headers: Vec::new(),
            header_batch_number: 0,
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
        self.headers.push(header);
        self.header_batch_number = self.batch_number;
    }

    /// Returns the number of the batch with which the record of `statement` and all headers are durable,
    /// and an estimate of the bytes that this call adds to the log.
    pub fn record_statement(
        &mut self,
        now: Time,
        key: (StatementKey, Option<PolicyReason>),
        statement: StatementSummary,
        round_count: usize,
    ) -> (u64, u64) {
        let (_, decline_reason) = key;
        let mut byte_count = 0;
        let recorded_batch_number = self.recent_statements.get(&key).copied();
        let repeat_count = round_count - usize::from(recorded_batch_number.is_none());
        if repeat_count > 0 {
            let key = (
                statement.group.clone(),
                statement.statement_hash,
                decline_reason,
            );
            *self.repeat_counts.entry(key).or_insert_with(|| {
                byte_count += REPEAT_RECORD_BYTES;
                0
            }) += repeat_count as u64;
            (self.repeat_deadline).get_or_insert(now.monotonic + REPEAT_PERIOD);
        }
        if recorded_batch_number.is_none() {
            self.recent_statements.insert(key, self.batch_number);
            let claims = statement.job.iter().flat_map(|job| &job.claims);
            let texts = (statement.names.iter().chain(&statement.digests))
                .chain(claims.flat_map(|(name, value)| [name, value]));
            byte_count += STATEMENT_RECORD_BYTES
                + statement.headers.len() * HEADER_BYTES
                + texts.map(String::len).sum::<usize>();
            let event = match decline_reason {
                None => Event::Signed { statement },
                Some(reason) => Event::Declined { reason, statement },
            };
            self.record_event(now, event);
        }
        if self.repeat_counts.len() > RECENT_STATEMENT_COUNT {
            self.record_repeats(now);
        }
        let batch_number = recorded_batch_number.unwrap_or(self.batch_number);
        (
            batch_number.max(self.header_batch_number),
            byte_count as u64,
        )
    }

    pub fn record_repeats(&mut self, now: Time) {
        self.repeat_deadline = None;
        for ((group, statement_hash, decline_reason), count) in mem::take(&mut self.repeat_counts) {
            let event = Event::Repeated {
                group,
                statement_hash,
                decline_reason,
                count,
            };
            self.record_event(now, event);
        }
    }

    pub fn get_repeat_deadline(&self) -> Option<Duration> {
        self.repeat_deadline
    }

    pub fn is_full(&self) -> bool {
        self.records.len().max(self.headers.len()) >= MAX_BUFFERED_RECORD_COUNT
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
