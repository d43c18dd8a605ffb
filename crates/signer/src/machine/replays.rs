//! Tells the statements that the audit log already has from new ones, for the quota of a low disk.
//!
//! Memory has the latest records' statements, and a job looks all others up in the log's index.

use std::{collections::BTreeMap, io, mem, sync::Arc};

use frostproof_protocol::{Hash, PublicKey, wire::TrafficClass};

use super::{Job, Output, Signer, recent_map::RecentMap, verification::RoundBatch};

/// More than the open segment and the closed ones that may lack an index hold.
const LOGGED_STATEMENT_COUNT: usize = 1 << 16;
/// The most statements in one job.
const MAX_LOOKUP_COUNT: usize = 1024;
/// Enough for the results of many jobs, while their rounds wait for the policy hook.
const LOOKUP_RESULT_COUNT: usize = 16 * MAX_LOOKUP_COUNT;

/// Returns for each statement hash whether a closed segment of the audit log has it. A call may block.
pub type StatementLookup = dyn Fn(&[Hash]) -> io::Result<Vec<bool>> + Send + Sync;

/// What the quota needs to know of a batch.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ReplayStatus {
    /// The disk has room, or the coordinator's usage is in proportion.
    Unlimited,
    /// A new statement, or a further attempt at one.
    New,
    Replay,
    NeedsLookup,
}

pub(super) struct ReplayDetector {
    lookup: Option<Arc<StatementLookup>>,
    /// Those that were recorded while the disk was low.
    logged_statements: RecentMap<Hash, ()>,
    /// Whether the log has the statement.
    lookup_results: RecentMap<Hash, bool>,
    /// A coordinator has an entry while its one job runs, so that none waits for another's (P9).
    waiting_batches: BTreeMap<PublicKey, Vec<RoundBatch>>,
    has_lookup_failed: bool,
}

impl ReplayDetector {
    pub fn new(lookup: Option<Arc<StatementLookup>>) -> Self {
        Self {
            lookup,
            logged_statements: RecentMap::new(LOGGED_STATEMENT_COUNT),
            lookup_results: RecentMap::new(LOOKUP_RESULT_COUNT),
            waiting_batches: BTreeMap::new(),
            has_lookup_failed: false,
        }
    }

    pub fn add_logged_statement(&mut self, statement_hash: Hash) {
        self.logged_statements.insert(statement_hash, ());
        if let Some(is_logged) = self.lookup_results.get_mut(&statement_hash) {
            *is_logged = true;
        }
    }

    /// Call it when the disk has room, since the records of that time are not added.
    pub fn forget_statements(&mut self) {
        self.logged_statements.clear();
        self.lookup_results.clear();
    }

    pub fn remove_coordinator(&mut self, coordinator: &PublicKey) {
        if let Some(batches) = self.waiting_batches.get_mut(coordinator) {
            batches.clear();
        }
    }

    pub fn take_batches(&mut self) -> impl Iterator<Item = RoundBatch> {
        self.waiting_batches.values_mut().flat_map(mem::take)
    }

    /// Returns `None` if only a lookup can tell.
    fn is_logged(&self, statement_hash: &Hash) -> Option<bool> {
        (self.logged_statements.get(statement_hash).map(|()| true))
            .or(self.lookup_results.get(statement_hash).copied())
            .or(self.lookup.is_none().then_some(false))
    }
}

impl Signer {
    pub(super) fn get_replay_status(&self, batch: &RoundBatch) -> ReplayStatus {
        let (now, statement) = (self.now.monotonic, &batch.statement);
        let active_coordinators = self.links.keys().filter(|key| !self.bans.contains_key(key));
        if !(self.audit_quota).is_disproportionate(
            now,
            &batch.owner.coordinator,
            active_coordinators,
        ) {
            return ReplayStatus::Unlimited;
        }
        let is_replay = (self.audit_buffer.is_recent_replay(now, statement.get_key()))
            .or_else(|| self.replay_detector.is_logged(&statement.statement_hash));
        match is_replay {
            Some(false) => ReplayStatus::New,
            Some(true) => ReplayStatus::Replay,
            None => ReplayStatus::NeedsLookup,
        }
    }

    /// Passes `batch` to [`Self::approve_batch`] again after the lookup of its statement.
    pub(super) fn queue_lookup(&mut self, batch: RoundBatch) {
        let coordinator = batch.owner.coordinator;
        match self.replay_detector.waiting_batches.get_mut(&coordinator) {
            Some(batches) => batches.push(batch),
            None => self.start_lookup(coordinator, vec![batch]),
        }
    }

    fn start_lookup(&mut self, coordinator: PublicKey, batches: Vec<RoundBatch>) {
        let statements = batches.iter().take(MAX_LOOKUP_COUNT);
        let hashes = Vec::from_iter(statements.map(|batch| batch.statement.statement_hash));
        let detector = &mut self.replay_detector;
        detector.waiting_batches.insert(coordinator, batches);
        let lookup = (detector.lookup.clone()).expect("only a lookup leaves a statement unknown");
        let compute = move || (lookup(&hashes), hashes);
        let job = Job::new(
            TrafficClass::Release,
            compute,
            move |signer, (result, hashes)| {
                signer.finish_lookup(coordinator, hashes, result);
            },
        );
        self.actions.outputs.push_back(Output::RunJob(job));
    }

    fn finish_lookup(
        &mut self,
        coordinator: PublicKey,
        hashes: Vec<Hash>,
        result: io::Result<Vec<bool>>,
    ) {
        let detector = &mut self.replay_detector;
        if !mem::replace(&mut detector.has_lookup_failed, result.is_err())
            && let Err(error) = &result
        {
            tracing::warn!(%error, "cannot use the audit log's index; counting all statements as old ones");
        }
        let flags = result.unwrap_or_else(|_| vec![true; hashes.len()]);
        for (hash, is_logged) in hashes.into_iter().zip(flags) {
            detector.lookup_results.insert(hash, is_logged);
        }
        let batches = (detector.waiting_batches.remove(&coordinator)).expect("its job was running");
        let (known, unknown): (Vec<_>, Vec<_>) = (batches.into_iter()).partition(|batch| {
            detector
                .is_logged(&batch.statement.statement_hash)
                .is_some()
        });
        if !unknown.is_empty() {
            self.start_lookup(coordinator, unknown);
        }
        for batch in known {
            self.approve_batch(batch);
        }
    }
}
