//! Turns invalid shares into exclusions, and equivocation into bans.
//!
//! No timer starts a case: one exists only for a `ProvenInvalid` (S1).

mod budgets;
mod cases;
mod equivocation;
mod header_log;
mod returned_exclusions;
mod transcripts;

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
    time::Duration,
};

use frostproof_node::TokenBucket;
use frostproof_protocol::{Hash, PublicKey, RequestId, RoundId, wire::GatewayToCoordinator};
use frostproof_store::{CaseKey, CaseRecord};

use self::{
    budgets::FailureBudgets,
    cases::CaseState,
    header_log::HeaderLog,
    returned_exclusions::ReturnedExclusions,
    transcripts::{PendingAcknowledgement, TranscriptQueue},
};
use crate::{context::Context, timers::Timers};

/// Judging an envelope and sending a case take one token each. A case costs the cluster at most
/// 2n + 1 share verifications, so these limits keep a group size of 15 under 5,000 a second.
const VERIFICATION_BURST_SIZE: f64 = 64.0;
const VERIFICATIONS_PER_SECOND: f64 = 200.0;

pub(crate) struct Blame {
    /// Proposed and committed cases.
    cases: BTreeMap<CaseKey, CaseState>,
    case_keys_by_id: HashMap<Hash, CaseKey>,
    case_keys_by_round: HashMap<RoundId, Vec<CaseKey>>,
    send_timers: Timers<CaseKey>,
    decision_timers: Timers<CaseKey>,
    transcripts: TranscriptQueue,
    returned_exclusions: ReturnedExclusions,
    acknowledgements: Vec<PendingAcknowledgement>,
    headers: HeaderLog,
    budgets: FailureBudgets,
    verification_budget: TokenBucket,
}

impl Blame {
    pub(crate) fn new() -> Self {
        Self {
            cases: BTreeMap::new(),
            case_keys_by_id: HashMap::new(),
            case_keys_by_round: HashMap::new(),
            send_timers: Timers::default(),
            decision_timers: Timers::default(),
            transcripts: TranscriptQueue::default(),
            returned_exclusions: ReturnedExclusions::default(),
            acknowledgements: Vec::new(),
            headers: HeaderLog::default(),
            budgets: FailureBudgets::default(),
            verification_budget: TokenBucket::new(
                VERIFICATIONS_PER_SECOND,
                VERIFICATION_BURST_SIZE,
            ),
        }
    }

    pub(crate) fn handle_case_opened(&mut self, context: &mut Context, record: Arc<CaseRecord>) {
        let key = record.key;
        if self
            .cases
            .get(&key)
            .is_none_or(|case| case.record.case_id != record.case_id)
        {
            self.remove_case(key);
            self.insert_case(CaseState::new(record, None));
        }
        let case = self.cases.get_mut(&key).expect("the case was inserted");
        case.is_committed = true;
        context.send_to_all_coordinators(&case.create_announcement());
        self.send_timers.set(key, context.now.monotonic);
        self.send_acknowledgements(context);
    }

    /// Returns the request of the case, unless another open case is about it too.
    pub(crate) fn handle_case_closed(
        &mut self,
        context: &mut Context,
        key: CaseKey,
    ) -> Option<RequestId> {
        let record = self.remove_case(key)?;
        context.send_to_all_coordinators(&GatewayToCoordinator::CaseClosed {
            case_id: record.case_id,
        });
        let request_id = record.case.proof.package.request_id;
        let has_other_case = self
            .cases
            .values()
            .any(|case| case.record.case.proof.package.request_id == request_id);
        (!has_other_case).then_some(request_id)
    }

    /// Forgets the proposed cases that a committed exclusion or ban has made void.
    pub(crate) fn discard_proposed_cases(
        &mut self,
        context: &mut Context,
        is_void: impl Fn(&CaseKey) -> bool,
    ) {
        let void_cases = self
            .cases
            .iter()
            .filter(|(key, case)| !case.is_committed && is_void(key));
        for key in void_cases.map(|(key, _)| *key).collect::<Vec<_>>() {
            self.remove_case(key);
        }
        self.send_acknowledgements(context);
    }

    pub(crate) fn send_cases_to_coordinator(
        &self,
        context: &mut Context,
        coordinator_key: PublicKey,
    ) {
        for case in self.cases.values().filter(|case| case.is_committed) {
            context.send_to_coordinator(coordinator_key, case.create_announcement());
        }
    }

    pub(crate) fn get_next_timeout(&self) -> Option<Duration> {
        let work_time = if self.transcripts.is_empty() && self.returned_exclusions.is_empty() {
            self.send_timers.get_next_deadline()
        } else {
            Some(Duration::ZERO)
        };
        let budgeted_time =
            work_time.map(|time| time.max(self.verification_budget.get_refill_time(1.0)));
        [budgeted_time, self.decision_timers.get_next_deadline()]
            .into_iter()
            .flatten()
            .min()
    }

    /// Does at most one judgement of each kind, so that dispatching is never blocked for long.
    pub(crate) fn handle_timeout(&mut self, context: &mut Context) {
        let now = context.now.monotonic;
        while let Some(key) = self.decision_timers.pop_expired(now) {
            self.exclude_accused(context, key);
        }
        if !self.verification_budget.has_tokens(now, 1.0) {
            return;
        }
        if let Some(key) = self.send_timers.pop_expired(now) {
            self.send_case(context, key);
        }
        if let Some((sender, transcript)) = self.transcripts.pop() {
            self.judge_transcript(context, sender, transcript);
        }
        self.judge_returned_exclusion(context);
    }

    fn insert_case(&mut self, case: CaseState) {
        let CaseRecord {
            key,
            case_id,
            case: content,
        } = &*case.record;
        self.case_keys_by_id.insert(*case_id, *key);
        self.case_keys_by_round
            .entry(content.header.body.round_id)
            .or_default()
            .push(*key);
        self.cases.insert(*key, case);
    }

    fn remove_case(&mut self, key: CaseKey) -> Option<Arc<CaseRecord>> {
        let record = self.cases.remove(&key)?.record;
        self.case_keys_by_id.remove(&record.case_id);
        let round_id = record.case.header.body.round_id;
        let round_keys = self
            .case_keys_by_round
            .get_mut(&round_id)
            .expect("each case is indexed");
        round_keys.retain(|other| *other != key);
        if round_keys.is_empty() {
            self.case_keys_by_round.remove(&round_id);
        }
        self.send_timers.cancel(key);
        self.decision_timers.cancel(key);
        Some(record)
    }
}
