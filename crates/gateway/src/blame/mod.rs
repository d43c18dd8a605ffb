//! Turns invalid shares into exclusions, and equivocation into bans.
//!
//! No timer starts a case: one exists only for a `ProvenInvalid` (S1).

mod budgets;
mod bystanders;
mod cases;
mod equivocation;
mod header_log;
mod judgement;
mod proposals;
mod returned_exclusions;
mod round_table;
mod transcripts;

use std::{
    collections::{BTreeMap, HashMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use frostproof_flow::{FairQueue, Timers};
use frostproof_node::TokenBucket;
use frostproof_protocol::{
    Hash, PublicKey, RequestId, RoundId,
    wire::{GatewayToCoordinator, LEADER_VERIFICATIONS, MEMBER_VERIFICATIONS},
};
use frostproof_store::{CaseKey, CaseRecord, MemberKey};

use self::{
    budgets::FailureBudgets,
    bystanders::Bystanders,
    cases::CaseState,
    header_log::HeaderLog,
    judgement::Source,
    proposals::LargeProposals,
    returned_exclusions::ReturnedExclusions,
    transcripts::{PendingAcknowledgement, TranscriptQueue},
};
pub(crate) use self::{
    judgement::{Judgement, JudgementVerdict},
    returned_exclusions::{ExclusionCheck, ExclusionVerdict},
};
use crate::context::Context;

/// Leaves the other cores to the signature checks.
const MAX_RUNNING_JUDGEMENT_COUNT: usize = 2;

pub(crate) struct Blame {
    pub(crate) bystanders: Bystanders,
    /// Queued, proposed and committed cases.
    cases: BTreeMap<CaseKey, CaseState>,
    case_keys_by_id: HashMap<Hash, CaseKey>,
    case_keys_by_round: HashMap<RoundId, Vec<CaseKey>>,
    send_timers: Timers<CaseKey>,
    /// The cases whose send timer has fired, by descriptor hash. Some may be closed.
    due_cases: FairQueue<Hash, CaseKey>,
    decision_timers: Timers<CaseKey>,
    /// The cases that have answers which only this leader knows.
    save_timers: Timers<CaseKey>,
    large_proposals: LargeProposals,
    transcripts: TranscriptQueue,
    returned_exclusions: ReturnedExclusions,
    acknowledgements: Vec<PendingAcknowledgement>,
    headers: HeaderLog,
    budgets: FailureBudgets,
    verification_budget: TokenBucket,
    /// In verifications, of which a case costs one for each member.
    case_budget: TokenBucket,
    /// The cost of the last case that was sent, which the budget must hold again before the next.
    last_case_cost: f64,
    judgements: VecDeque<Judgement>,
    running_judgement_count: usize,
}

impl Blame {
    pub(crate) fn new() -> Self {
        Self {
            bystanders: Bystanders::default(),
            cases: BTreeMap::new(),
            case_keys_by_id: HashMap::new(),
            case_keys_by_round: HashMap::new(),
            send_timers: Timers::default(),
            decision_timers: Timers::default(),
            save_timers: Timers::default(),
            large_proposals: LargeProposals::default(),
            transcripts: TranscriptQueue::default(),
            returned_exclusions: ReturnedExclusions::default(),
            acknowledgements: Vec::new(),
            headers: HeaderLog::default(),
            budgets: FailureBudgets::default(),
            due_cases: FairQueue::default(),
            verification_budget: TokenBucket::new(
                LEADER_VERIFICATIONS.count_per_second,
                LEADER_VERIFICATIONS.burst_count,
            ),
            case_budget: TokenBucket::new(
                MEMBER_VERIFICATIONS.count_per_second,
                MEMBER_VERIFICATIONS.burst_count,
            ),
            last_case_cost: 1.0,
            judgements: VecDeque::new(),
            running_judgement_count: 0,
        }
    }

    pub(crate) fn handle_case_opened(&mut self, context: &mut Context, record: Arc<CaseRecord>) {
        let key = record.key;
        if self
            .cases
            .get(&key)
            .is_none_or(|case| case.record.case_id != record.case_id)
        {
            self.remove_case(context, key);
            self.insert_case(context, CaseState::new(record, None));
        }
        let case = self.cases.get_mut(&key).expect("the case was inserted");
        (case.is_proposed, case.is_committed) = (true, true);
        // Proposals commit in any order, and a ban dismisses only the cases that precede it.
        if let Some(ban) = case.early_dismissal.take() {
            context.propose(*ban);
        }
        (self.large_proposals).finish_proposal(context.now.monotonic, key);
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
        let record = self.remove_case(context, key)?;
        self.release_deferred_cases(context.now.monotonic, key.accused);
        context.send_to_all_coordinators(&GatewayToCoordinator::CaseClosed {
            case_id: record.case_id,
        });
        self.find_released_request(&record)
    }

    /// Returns the request of a removed case, unless another case of its group is about it too.
    fn find_released_request(&self, record: &CaseRecord) -> Option<RequestId> {
        let request_id = record.case.proof.package.request_id;
        let [first, last] = [0, u8::MAX].map(|byte| CaseKey {
            accused: MemberKey {
                member: byte,
                ..record.key.accused
            },
            coordinator_key: PublicKey([byte; 32]),
        });
        (self.cases.range(first..=last))
            .all(|(_, case)| case.record.case.proof.package.request_id != request_id)
            .then_some(request_id)
    }

    /// Returns the requests that no longer have a case.
    pub(crate) fn handle_exclusion(
        &mut self,
        context: &mut Context,
        accused: MemberKey,
    ) -> Vec<RequestId> {
        let void_cases = (self.iter_member_cases(accused)).filter(|(_, case)| !case.is_committed);
        let keys = Vec::from_iter(void_cases.map(|(key, _)| *key));
        self.discard_cases(context, keys)
    }

    /// Returns the requests that no longer have a case.
    pub(crate) fn handle_ban(
        &mut self,
        context: &mut Context,
        coordinator_key: PublicKey,
    ) -> Vec<RequestId> {
        let void_cases = (self.cases.iter())
            .filter(|(_, case)| !case.is_proposed && case.get_coordinator_key() == coordinator_key);
        let keys = Vec::from_iter(void_cases.map(|(key, _)| *key));
        self.discard_cases(context, keys)
    }

    /// Forgets cases that will never be committed.
    fn discard_cases(&mut self, context: &mut Context, keys: Vec<CaseKey>) -> Vec<RequestId> {
        let records =
            Vec::from_iter((keys.into_iter()).filter_map(|key| self.remove_case(context, key)));
        self.send_acknowledgements(context);
        Vec::from_iter((records.iter()).filter_map(|record| self.find_released_request(record)))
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
        [
            self.can_judge()
                .then(|| self.verification_budget.get_refill_time(1.0)),
            self.can_send_case()
                .then(|| self.case_budget.get_refill_time(self.last_case_cost)),
            self.send_timers.get_next_deadline(),
            self.decision_timers.get_next_deadline(),
            self.save_timers.get_next_deadline(),
            self.large_proposals.get_next_timeout(),
        ]
        .into_iter()
        .flatten()
        .min()
    }

    pub(crate) fn handle_timeout(&mut self, context: &mut Context) {
        let now = context.now.monotonic;
        while let Some(key) = self.decision_timers.pop_expired(now) {
            self.await_objections(context, key);
        }
        while let Some(key) = self.save_timers.pop_expired(now) {
            self.save_answers(context, key);
        }
        self.propose_large_commands(context);
        while let Some(key) = self.send_timers.pop_expired(now) {
            self.queue_case(now, key);
        }
        while self.can_send_case()
            && self.case_budget.has_tokens(now, self.last_case_cost)
            && let Some((_, key)) = self.due_cases.pop()
        {
            self.send_due_case(context, key);
        }
        if self.can_judge() && self.verification_budget.has_tokens(now, 1.0) {
            self.judge_transcript(context);
            self.judge_returned_exclusion(context);
        }
    }

    pub(crate) fn poll_judgement(&mut self) -> Option<Judgement> {
        self.judgements.pop_front()
    }

    /// Returns the request of the transcript, if it has a new case.
    pub(crate) fn handle_verdict(
        &mut self,
        context: &mut Context,
        mut verdict: JudgementVerdict,
    ) -> Option<RequestId> {
        let previous_case_count = self.cases.len();
        self.running_judgement_count -= 1;
        (context.metrics.share_verifications).inc_by(verdict.judged_count.into());
        // One token was taken at the start.
        (self.verification_budget).add_tokens(
            context.now.monotonic,
            1.0 - f64::from(verdict.judged_count.max(1)),
        );
        let Judgement {
            group,
            transcript,
            source,
            ..
        } = verdict.judgement;
        match source {
            // The sender repeats an unacknowledged transcript, and the send timer a stored case.
            _ if verdict.is_deferred => {}
            Source::StoredCase(key) => {
                self.convict_stored_case(context, key, verdict.convictions.pop())
            }
            Source::Submission {
                sender,
                acknowledgement,
            } => {
                if verdict.convictions.len() < transcript.envelopes.len() {
                    self.budgets.charge(context, sender);
                }
                if verdict.is_header_valid {
                    self.open_cases(context, &group, &transcript, verdict.convictions);
                }
                self.acknowledge_transcript(context, acknowledgement);
            }
        }
        (self.cases.len() > previous_case_count).then_some(transcript.package.request_id)
    }

    fn can_judge(&self) -> bool {
        (!self.transcripts.is_empty() || self.returned_exclusions.can_start_check())
            && self.running_judgement_count < MAX_RUNNING_JUDGEMENT_COUNT
    }

    /// An inherited case is judged first, for which transcripts leave one slot.
    fn can_send_case(&self) -> bool {
        !self.due_cases.is_empty() && self.running_judgement_count <= MAX_RUNNING_JUDGEMENT_COUNT
    }

    fn start_judgement(&mut self, context: &Context, judgement: Judgement) {
        self.verification_budget
            .add_tokens(context.now.monotonic, -1.0);
        self.running_judgement_count += 1;
        self.judgements.push_back(judgement);
    }

    fn insert_case(&mut self, context: &mut Context, case: CaseState) {
        let CaseRecord {
            key,
            case_id,
            case: content,
        } = &*case.record;
        (context.suspects).record_case(context.now.monotonic, &context.manifest, key.accused);
        self.case_keys_by_id.insert(*case_id, *key);
        self.case_keys_by_round
            .entry(content.header.body.round_id)
            .or_default()
            .push(*key);
        self.cases.insert(*key, case);
    }

    fn remove_case(&mut self, context: &mut Context, key: CaseKey) -> Option<Arc<CaseRecord>> {
        let record = self.cases.remove(&key)?.record;
        if self.iter_member_cases(key.accused).next().is_none() {
            context.suspects.remove_accused(key.accused);
        }
        // Leaders of two releases may have stored one proof under two keys.
        let duplicate_key = (self.iter_member_cases(key.accused))
            .find_map(|(key, case)| (case.record.case_id == record.case_id).then_some(*key));
        match duplicate_key {
            Some(key) => self.case_keys_by_id.insert(record.case_id, key),
            None => self.case_keys_by_id.remove(&record.case_id),
        };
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
        self.save_timers.cancel(key);
        (self.large_proposals).finish_proposal(context.now.monotonic, key);
        Some(record)
    }
}
