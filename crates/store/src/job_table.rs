//! The CI jobs whose keys have authorized requests. Any leader can give a job's token to the members,
//! and a job's requests end with its authorizations.

use std::{collections::BTreeSet, io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use frostproof_protocol::{Hash, PublicKey, wire::JobToken};

use crate::{RefusalCode, StoreEvent, StoreReader, apply::Applier, keys::Table};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct JobRecord {
    pub token: JobToken,
    /// When members stop honouring the job's authorizations.
    pub end_unix_ms: u64,
    /// The time until then, by the clock of the gateway that accepted the token.
    pub lifetime_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StoredJob {
    pub record: Arc<JobRecord>,
    /// In running time. The first tick after the record's commit sets it.
    expiry_ms: Option<u64>,
}

/// The rule that a gateway has chosen for a job, among those that one edition lists.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RuleChoice {
    job_key: PublicKey,
    publisher_key: PublicKey,
    pub(crate) edition_digest: Hash,
}

impl RuleChoice {
    pub fn new(job: &JobRecord, edition_digest: Hash) -> Self {
        Self {
            job_key: job.token.job_key,
            publisher_key: job.token.publisher_key,
            edition_digest,
        }
    }
}

impl JobRecord {
    /// Returns false for a repetition, and for a token that a renewal has overtaken.
    fn replaces(&self, stored: &Self) -> bool {
        self.end_unix_ms > stored.end_unix_ms
            || self.token.publisher_key != stored.token.publisher_key
    }
}

impl Applier<'_> {
    pub(crate) fn save_job(&mut self, record: Arc<JobRecord>) -> io::Result<()> {
        let stored = self.read_job(&record.token.job_key)?;
        if stored.is_none_or(|stored| record.replaces(&stored.record)) {
            self.put_job(StoredJob {
                record,
                expiry_ms: None,
            });
        }
        Ok(())
    }

    pub(crate) fn has_other_rule(&self, choice: &RuleChoice) -> io::Result<bool> {
        let stored = self.read_job(&choice.job_key)?;
        Ok(stored.is_some_and(|stored| stored.record.token.publisher_key != choice.publisher_key))
    }

    /// Starts the lifetimes of new jobs, and removes those that have ended, with their pending requests.
    pub(crate) fn expire_jobs(&mut self, unix_ms: u64) -> io::Result<()> {
        let running_ms = self.running_time.running_ms;
        let is_due = |job: &StoredJob| {
            job.expiry_ms
                .is_none_or(|expiry_ms| expiry_ms <= running_ms)
        };
        // The working set holds the state before this batch.
        let mut due_keys = BTreeSet::from_iter(
            (self.reader.lock().jobs.iter()).filter_map(|(key, job)| is_due(job).then_some(*key)),
        );
        due_keys.extend(self.events.iter().filter_map(|event| match event {
            StoreEvent::JobSaved(job) => Some(job.record.token.job_key),
            _ => None,
        }));
        let mut expired_keys = BTreeSet::new();
        for key in due_keys {
            match self.read_job(&key)?.filter(is_due) {
                Some(StoredJob {
                    record,
                    expiry_ms: None,
                }) => {
                    let expiry_ms = Some(running_ms.saturating_add(record.lifetime_ms));
                    self.put_job(StoredJob { record, expiry_ms });
                }
                Some(_) => drop(expired_keys.insert(key)),
                None => {}
            }
        }
        if !expired_keys.is_empty() {
            let detail = "it was not signed within authorization_seconds after the expiry of its job's ID token";
            self.refuse_selected_requests(
                unix_ms,
                RefusalCode::AuthorizationExpired,
                detail,
                |header| expired_keys.contains(&header.authorization.requester_key),
            )?;
        }
        for key in expired_keys {
            self.transaction.delete(Table::Job.build_key(&key));
            self.events.push(StoreEvent::JobExpired(key));
        }
        Ok(())
    }

    fn read_job(&self, job_key: &PublicKey) -> io::Result<Option<StoredJob>> {
        let key = Table::Job.build_key(job_key);
        match self.transaction.is_changed(&key) {
            true => self.transaction.read(&key),
            false => Ok(self.reader.lock().jobs.get(job_key).cloned()),
        }
    }

    fn put_job(&mut self, job: StoredJob) {
        (self.transaction).put(Table::Job.build_key(&job.record.token.job_key), &job);
        self.events.push(StoreEvent::JobSaved(job));
    }
}

impl StoreReader {
    /// Returns whether committing `record` would change nothing.
    pub fn has_job(&self, record: &JobRecord) -> bool {
        (self.lock().jobs.get(&record.token.job_key))
            .is_some_and(|stored| !record.replaces(&stored.record))
    }
}
