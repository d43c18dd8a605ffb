//! The state machine that accepts requests: idempotency (P7), admission and the order of proposals.
//!
//! The driver passes each [`Submission`] to the [`Acceptor`], and after any input drains
//! `poll_output`. It commits each [`Proposal`] and reports the result, in any order. For a
//! [`LookUp`] it passes a read barrier if one is needed, runs it, and reports the result. Each request gets exactly one
//! answer, and none is acknowledged before its commit (D1). An answer other than a failure of the log
//! follows the call's own commit or a look-up, so a revoked token gets none. Signatures and disk
//! reads happen in `Submission::new`, proposals and look-ups, which any thread can run.

mod admission;
mod backfill_queue;
mod calls;
mod load_tracker;
mod look_up;
mod proposal;
mod stalled_loads;
mod submission;
#[cfg(test)]
mod tests;
mod window;

use std::{collections::VecDeque, mem, sync::Arc, time::Duration};

use foldhash::HashMap;
use frostproof_protocol::{Group, Manifest, Priority, RequestId};
use frostproof_replication::Committed;
use frostproof_store::{ClusterView, Outcome, RequestHeader, RequestOrigin, Response, StoreReader};

use self::{
    backfill_queue::{BackfillQueue, BlockedRequest},
    calls::{AnswerSlot, CallTable},
    load_tracker::LoadTracker,
    look_up::{LookUpQueue, WaitingRequest},
    proposal::{ProposalLane, ProposalQueue, ProposedRequest},
    submission::{QueuedRequest, SubmittedRequest, ValidRequest},
};
pub use self::{
    look_up::{LookUp, LookUpResult},
    proposal::{AuthorizedProposal, Proposal, WindowPermit},
    submission::{Authorizer, Submission},
};
pub use crate::limits::CallSize;
use crate::{AdmissionLimits, problem::Problem};

/// How often blocked backfill is offered again. The pending requests last far longer.
const ADMISSION_INTERVAL: Duration = Duration::from_millis(5);

/// A request that is durable (D1).
#[derive(Clone, Debug)]
pub struct Acknowledged {
    pub header: RequestHeader,
    /// `None` if release 0.1.0 accepted the request.
    pub origin: Option<RequestOrigin>,
    pub outcome: Option<Outcome>,
    pub group: Arc<Group>,
    /// Whether another call submitted it.
    pub is_replayed: bool,
}

pub type Answer = Result<Box<Acknowledged>, Problem>;

pub enum Output<Call> {
    /// One answer for each request of the call's submission, in order.
    Answers(Call, Vec<Answer>),
    Propose(Proposal),
    LookUp(LookUp),
    /// The driver passes the permit to `release_permit` after this long.
    Pause(Duration, WindowPermit),
    /// The driver calls `handle_timeout` after this long.
    SetTimer(Duration),
}

/// One for each gateway. `Call` is whatever the driver needs to deliver answers.
pub struct Acceptor<Call> {
    reader: StoreReader,
    calls: CallTable<Call>,
    backfill_queue: BackfillQueue,
    is_timer_set: bool,
    loads: LoadTracker,
    /// The requests that are admitted and not committed, each with the call that submitted it and
    /// the calls that repeated its idempotency key.
    uncommitted: HashMap<RequestId, (WaitingRequest, Vec<WaitingRequest>)>,
    proposals: ProposalQueue,
    pauses: VecDeque<(Duration, WindowPermit)>,
    look_ups: LookUpQueue,
}

impl<Call> Acceptor<Call> {
    pub fn new(limits: AdmissionLimits, reader: StoreReader) -> Self {
        Self {
            loads: LoadTracker::new(limits, reader.clone()),
            reader,
            calls: CallTable::new(),
            backfill_queue: BackfillQueue::default(),
            is_timer_set: false,
            uncommitted: HashMap::default(),
            proposals: ProposalQueue::new(),
            pauses: VecDeque::new(),
            look_ups: LookUpQueue::default(),
        }
    }

    pub fn set_cluster_view(&mut self, view: Arc<ClusterView>, manifest: Arc<Manifest>) {
        self.loads.set_cluster_view(view, manifest);
    }

    /// Backfill that exceeds a limit waits for admission until `admission_deadline`.
    pub fn handle_submission(
        &mut self,
        call: Call,
        call_size: CallSize,
        admission_deadline: Duration,
        submission: Submission,
    ) {
        let Submission {
            token_hash,
            requests,
        } = submission;
        let call_number = self.calls.open_call(call, requests.len());
        let mut has_backfill = false;
        self.loads.start_pass();
        for (index, submitted) in requests.into_iter().enumerate() {
            let slot = AnswerSlot { call_number, index };
            let SubmittedRequest {
                id,
                statement_hash,
                priority,
                has_idempotency_key,
                may_be_stored,
                request,
            } = match submitted {
                Ok(submitted) => submitted,
                Err(problem) => {
                    (self.look_ups).push_rejection(slot, token_hash, Priority::Normal, problem);
                    continue;
                }
            };
            let waiting = WaitingRequest {
                slot,
                token_hash,
                id,
                statement_hash,
                priority,
                rejection: None,
                proposed: None,
            };
            let Some(waiting) = self.join_earlier_request(waiting, may_be_stored) else {
                continue;
            };
            match request {
                Ok(request) if priority == Priority::Backfill => {
                    let queued = Box::new(QueuedRequest { waiting, request });
                    self.backfill_queue.push_request(queued, admission_deadline);
                    has_backfill = true;
                }
                Ok(request) => match self.loads.admit_request(&request, false) {
                    Ok(()) => self.queue_proposal(waiting, request, call_size),
                    Err(overload) => {
                        self.reject_request(waiting, has_idempotency_key, overload.into())
                    }
                },
                Err(problem) => self.reject_request(waiting, has_idempotency_key, problem),
            }
        }
        if has_backfill {
            self.admit_backfill(None);
        }
    }

    /// A `now` past all deadlines ends the waits for admission.
    pub fn handle_timeout(&mut self, now: Duration) {
        assert!(mem::take(&mut self.is_timer_set), "no timer is set");
        self.loads.start_pass();
        self.admit_backfill(Some(now));
    }

    /// `result` has one response for each command, or the reason why the outcome is unknown.
    pub fn handle_commit(
        &mut self,
        proposal: AuthorizedProposal,
        result: Result<Committed<Response>, Problem>,
        commit_duration: Duration,
    ) {
        let lane = proposal.permit.lane;
        if result.is_ok() {
            (self.proposals).record_commit(&proposal.permit, commit_duration);
        }
        match proposal.compute_pause(commit_duration, &self.reader) {
            Some(pause) if result.is_ok() => self.pauses.push_back((pause, proposal.permit)),
            _ => self.release_permit(proposal.permit),
        }
        let mut responses = result.iter().flat_map(|committed| &committed.responses);
        for proposed in proposal.requests {
            self.loads.release_proposed_request(&proposed.request);
            match &result {
                Ok(_) if proposed.is_stored => {
                    self.handle_response(proposed, Response::Unchanged, false)
                }
                Ok(committed) => self.handle_response(
                    proposed,
                    *responses.next().expect("each command has a response"),
                    committed.is_applied,
                ),
                Err(problem) => self.fail_request(proposed.request.header.id, problem),
            }
        }
        // Otherwise the queued requests would wait for one timeout for each window of them.
        if let Err(problem) = &result {
            while let Some(request) = self.proposals.pop_request(lane) {
                self.loads.release_queued_request(&request);
                self.fail_request(request.id, problem);
            }
        }
    }

    pub fn release_permit(&mut self, permit: WindowPermit) {
        self.proposals.release_permit(permit);
    }

    pub fn handle_look_up(&mut self, result: LookUpResult) {
        if let Some(priority) = result.priority {
            self.look_ups.end_look_up(priority);
        }
        for (slot, answer) in result.answers {
            self.calls.set_answer(slot, answer);
        }
    }

    pub fn poll_output(&mut self) -> Option<Output<Call>> {
        if let Some((call, answers)) = self.calls.pop_answered_call() {
            return Some(Output::Answers(call, answers));
        }
        if let Some((duration, permit)) = self.pauses.pop_front() {
            return Some(Output::Pause(duration, permit));
        }
        if let Some(proposal) = self.proposals.poll_proposal() {
            self.loads.record_proposal(&proposal.requests);
            return Some(Output::Propose(proposal));
        }
        if !self.backfill_queue.is_empty() && !mem::replace(&mut self.is_timer_set, true) {
            return Some(Output::SetTimer(ADMISSION_INTERVAL));
        }
        self.look_ups.poll_look_up().map(Output::LookUp)
    }

    /// Returns `waiting` unless a request with its id is uncommitted or pending.
    fn join_earlier_request(
        &mut self,
        waiting: WaitingRequest,
        may_be_stored: bool,
    ) -> Option<WaitingRequest> {
        if let Some((_, repetitions)) = self.uncommitted.get_mut(&waiting.id) {
            repetitions.push(waiting);
        } else if may_be_stored && self.reader.is_pending(&waiting.id) {
            self.look_ups.push_request(waiting);
        } else {
            return Some(waiting);
        }
        None
    }

    /// With `now`, also rejects the requests whose deadline has passed.
    fn admit_backfill(&mut self, now: Option<Duration>) {
        let mut queue = mem::take(&mut self.backfill_queue);
        queue.admit_requests(|queued| self.offer_backfill(queued, true));
        if let Some(now) = now {
            queue.expire_requests(now, |queued| drop(self.offer_backfill(queued, false)));
        }
        self.backfill_queue = queue;
    }

    /// Returns the request if it must wait on. A request that another gateway has stored meanwhile
    /// passes through the log again, which leaves it unchanged.
    fn offer_backfill(
        &mut self,
        queued: Box<QueuedRequest>,
        may_wait: bool,
    ) -> Option<BlockedRequest> {
        if let Some((_, repetitions)) = self.uncommitted.get_mut(&queued.waiting.id) {
            repetitions.push(queued.waiting);
            return None;
        }
        // The requests of a group that cannot sign would hold the memory of other groups' backfill.
        let may_wait = may_wait && !self.loads.is_group_stalled(&queued.request);
        match self.loads.admit_request(&queued.request, may_wait) {
            Ok(()) => self.queue_proposal(queued.waiting, queued.request, CallSize::Large),
            Err(overload) if may_wait => {
                return Some(BlockedRequest {
                    queued,
                    is_specific_to_group: overload.is_specific_to_group,
                });
            }
            Err(overload) => {
                let has_idempotency_key = queued.request.fields.idempotency_key.is_some();
                self.reject_request(queued.waiting, has_idempotency_key, overload.into())
            }
        }
        None
    }

    fn queue_proposal(
        &mut self,
        waiting: WaitingRequest,
        request: ValidRequest,
        call_size: CallSize,
    ) {
        self.uncommitted.insert(request.id, (waiting, Vec::new()));
        (self.proposals).push_request(ProposalLane::from_request(&request, call_size), request);
    }

    fn reject_request(
        &mut self,
        mut waiting: WaitingRequest,
        has_idempotency_key: bool,
        problem: Problem,
    ) {
        // Neither load nor a changed manifest may fail the retry of a stored request.
        if has_idempotency_key {
            waiting.rejection = Some(Box::new(problem));
            self.look_ups.push_request(waiting);
        } else {
            (self.look_ups).push_rejection(
                waiting.slot,
                waiting.token_hash,
                waiting.priority,
                problem,
            );
        }
    }

    /// `is_applied` says that the local store holds the request's own command.
    fn handle_response(&mut self, proposed: ProposedRequest, response: Response, is_applied: bool) {
        let ProposedRequest {
            request,
            origin,
            group,
            ..
        } = proposed;
        let header = Arc::unwrap_or_clone(request).header;
        let (mut first, repetitions) = self.take_waiting_requests(header.id);
        // The result may already be known elsewhere when a repeated call arrives.
        (repetitions.into_iter()).for_each(|waiting| self.look_ups.push_request(waiting));
        let rejection = match response {
            Response::Applied => {
                let request = Acknowledged {
                    header,
                    origin: Some(origin),
                    outcome: None,
                    group,
                    is_replayed: false,
                };
                return self.calls.set_answer(first.slot, Ok(Box::new(request)));
            }
            // Each may be the response to a second copy of the command.
            // Only the look-up can tell the two causes of a conflict apart.
            Response::Unchanged | Response::Conflict => None,
            Response::Unauthorized => Some(Problem::from_revoked_token()),
        };
        first.rejection = rejection.map(Box::new);
        first.proposed = Some(Box::new((header, origin)));
        match is_applied {
            true => self.look_ups.push_applied_request(first),
            false => self.look_ups.push_request(first),
        }
    }

    fn fail_request(&mut self, id: RequestId, problem: &Problem) {
        let (first, repetitions) = self.take_waiting_requests(id);
        for waiting in [first].into_iter().chain(repetitions) {
            self.calls.set_answer(waiting.slot, Err(problem.clone()));
        }
    }

    fn take_waiting_requests(&mut self, id: RequestId) -> (WaitingRequest, Vec<WaitingRequest>) {
        (self.uncommitted.remove(&id)).expect("a queued or proposed request is in `uncommitted`")
    }
}
