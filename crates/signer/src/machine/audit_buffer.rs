//! Audit records between two flushes. A repeated statement is counted instead of logged again.

use std::{collections::BTreeMap, mem, time::Duration};

use frostproof_protocol::{Hash, Name, PolicyReason};

use super::{Time, recent_map::RecentMap};
use crate::audit::{Event, Record, StatementSummary};

const MAX_RECENT_STATEMENT_COUNT: usize = 4096;
/// This many records are flushed without waiting for the timer.
const MAX_BUFFERED_RECORD_COUNT: usize = 1024;
/// An endless replay of one statement adds one record per period.
const REPEAT_PERIOD: Duration = Duration::from_secs(60);

pub(super) struct AuditBuffer {
    records: Vec<Record>,
    /// By authorization hash and outcome.
    recent_statements: RecentMap<(Hash, Option<PolicyReason>), ()>,
    /// By group, statement hash and outcome.
    repeat_counts: BTreeMap<(Name, Hash, Option<PolicyReason>), u64>,
    repeat_deadline: Option<Duration>,
}

impl AuditBuffer {
    pub fn new() -> Self {
        Self {
            records: Vec::new(),
            recent_statements: RecentMap::new(MAX_RECENT_STATEMENT_COUNT),
            repeat_counts: BTreeMap::new(),
            repeat_deadline: None,
        }
    }

    pub fn record_event(&mut self, now: Time, event: Event) {
        let unix_ms = now.unix_ms;
        self.records.push(Record { unix_ms, event });
    }

    pub fn record_statement(
        &mut self,
        now: Time,
        authorization_hash: Hash,
        statement: StatementSummary,
        decline_reason: Option<PolicyReason>,
    ) {
        if (self.recent_statements).insert((authorization_hash, decline_reason), ()) {
            let event = match decline_reason {
                None => Event::Signed { statement },
                Some(reason) => Event::Declined { reason, statement },
            };
            return self.record_event(now, event);
        }
        let key = (statement.group, statement.statement_hash, decline_reason);
        *self.repeat_counts.entry(key).or_default() += 1;
        (self.repeat_deadline).get_or_insert(now.monotonic + REPEAT_PERIOD);
        if self.repeat_counts.len() > MAX_RECENT_STATEMENT_COUNT {
            self.record_repeats(now);
        }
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
        self.records.len() >= MAX_BUFFERED_RECORD_COUNT
    }

    pub fn take_records(&mut self) -> Vec<Record> {
        mem::take(&mut self.records)
    }
}
