//! The state machine that accepts requests: idempotency (P7), admission and the order of proposals.
//!
//! The driver passes each [`Submission`] to the [`Acceptor`], and after any input drains
//! `poll_output`. It commits each [`Proposal`] and reports the result, in any order. For a
//! [`LookUp`] it passes a read barrier, runs it, and reports its end. Each call gets exactly one
//! answer, and none is acknowledged before its commit (D1). An answer other than a failure of the log
//! follows the call's own commit or a look-up, so a revoked token gets none. Signatures and disk
//! reads happen in `Submission::new`, proposals and look-ups, which any thread can run.

mod admission;
mod look_up;
mod proposal;
mod submission;
#[cfg(test)]
mod tests;

use std::{
    collections::{HashMap, VecDeque},
    mem,
    sync::Arc,
    time::Duration,
};

use frostproof_protocol::{Group, Hash, Name, Priority, RequestId};
use frostproof_store::{
    ClusterView, LoadTable, Outcome, RequestHeader, RequestOrigin, Response, StoreReader,
};

use self::{
    admission::AdmissionRequest,
    look_up::{RejectedCall, WaitingCall},
    proposal::{ProposalQueue, ProposedRequest, TrafficClass},
    submission::ValidRequest,
};
pub use self::{
    look_up::LookUp,
    proposal::{AuthorizedProposal, Proposal, WindowPermit},
    submission::{Authorizer, Submission},
};
pub use crate::limits::CallSize;
use crate::{AdmissionLimits, group_binding::create_mismatch_problem, problem::Problem};

/// A request that is durable (D1).
#[derive(Debug)]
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
    Answer(Call, Answer),
    Propose(Proposal),
    LookUp(LookUp<Call>),
    /// The driver passes the permit to `release_permit` after this long.
    Pause(Duration, WindowPermit),
}

/// One for each gateway. `Call` is whatever the driver needs to deliver an answer.
pub struct Acceptor<Call> {
    limits: AdmissionLimits,
    reader: StoreReader,
    cluster_view: Arc<ClusterView>,
    /// The requests that are queued or proposed, each with the call that submitted it and the
    /// calls that repeated its idempotency key.
    uncommitted: HashMap<RequestId, (WaitingCall<Call>, Vec<WaitingCall<Call>>)>,
    /// The load of those requests, until the store counts them.
    uncommitted_loads: LoadTable,
    /// The group, priority and size of each proposed request in `uncommitted_loads`.
    proposed_loads: HashMap<RequestId, (Name, Priority, usize)>,
    /// The store's `accepted_count` at the last `release_applied_loads`.
    checked_accepted_count: u64,
    /// Indexed by `TrafficClass`.
    queues: [ProposalQueue; TrafficClass::ALL.len()],
    /// The calls that arrive during one look-up share the next one, and its read barrier.
    next_look_up: LookUp<Call>,
    is_look_up_running: bool,
    outputs: VecDeque<Output<Call>>,
}

impl<Call> Acceptor<Call> {
    pub fn new(limits: AdmissionLimits, reader: StoreReader) -> Self {
        Self {
            limits,
            reader,
            cluster_view: Arc::default(),
            uncommitted: HashMap::new(),
            uncommitted_loads: LoadTable::default(),
            proposed_loads: HashMap::new(),
            checked_accepted_count: 0,
            queues: TrafficClass::ALL.map(ProposalQueue::new),
            next_look_up: LookUp::default(),
            is_look_up_running: false,
            outputs: VecDeque::new(),
        }
    }

    pub fn set_cluster_view(&mut self, view: Arc<ClusterView>) {
        self.cluster_view = view;
    }

    pub fn handle_submission(&mut self, call: Call, call_size: CallSize, submission: Submission) {
        let Submission {
            token_hash,
            id,
            statement_hash,
            has_idempotency_key,
            request,
        } = submission;
        let mut waiting = WaitingCall {
            call,
            token_hash,
            id,
            statement_hash,
            rejection: None,
            proposed: None,
        };
        if let Some((_, repeated_calls)) = self.uncommitted.get_mut(&id) {
            return repeated_calls.push(waiting);
        }
        if self.reader.is_pending(&id) {
            return self.next_look_up.waiting_calls.push(waiting);
        }
        match request.and_then(|request| self.admit_request(request)) {
            Ok(request) => {
                self.uncommitted.insert(id, (waiting, Vec::new()));
                let class = TrafficClass::from_request(&request, call_size);
                self.queues[class as usize].push_request(request);
            }
            // Neither load nor a changed manifest may fail the retry of a stored request.
            Err(problem) if has_idempotency_key => {
                waiting.rejection = Some(problem);
                self.next_look_up.waiting_calls.push(waiting);
            }
            Err(problem) => self.handle_rejection(waiting.call, token_hash, problem),
        }
    }

    /// Answers `call` with `problem`, unless its token turns out to be revoked.
    pub fn handle_rejection(&mut self, call: Call, token_hash: Hash, problem: Problem) {
        (self.next_look_up.rejected_calls).push(RejectedCall {
            call,
            token_hash,
            problem,
        });
    }

    /// `result` has one response for each command, or the reason why the outcome is unknown.
    pub fn handle_commit(
        &mut self,
        proposal: AuthorizedProposal,
        result: Result<Vec<Response>, Problem>,
        commit_duration: Duration,
    ) {
        let class = proposal.permit.class;
        match proposal.compute_pause(commit_duration, &self.reader) {
            Some(pause) if result.is_ok() => self
                .outputs
                .push_back(Output::Pause(pause, proposal.permit)),
            _ => self.release_permit(proposal.permit),
        }
        let mut responses = result.iter().flatten();
        for proposed in proposal.requests {
            let id = proposed.request.header.id;
            self.release_proposed_load(id);
            match &result {
                Ok(_) if proposed.is_stored => self.handle_response(proposed, Response::Unchanged),
                Ok(_) => self.handle_response(
                    proposed,
                    *responses.next().expect("each command has a response"),
                ),
                Err(problem) => self.fail_calls(id, problem),
            }
        }
        // Otherwise the queued requests would wait for one timeout for each window of them.
        if let Err(problem) = &result {
            while let Some(request) = self.queues[class as usize].pop_request() {
                let ValidRequest {
                    id, group, fields, ..
                } = request;
                self.uncommitted_loads.remove_request(
                    group.get_id(),
                    fields.priority,
                    fields.statement.get_size_bytes(),
                );
                self.fail_calls(id, problem);
            }
        }
    }

    pub fn release_permit(&mut self, permit: WindowPermit) {
        self.queues[permit.class as usize].release_permit(permit);
    }

    pub fn handle_look_up_end(&mut self) {
        assert!(
            mem::take(&mut self.is_look_up_running),
            "no look-up is running"
        );
    }

    pub fn poll_output(&mut self) -> Option<Output<Call>> {
        if let Some(output) = self.outputs.pop_front() {
            return Some(output);
        }
        if let Some(proposal) = self
            .queues
            .iter_mut()
            .find_map(ProposalQueue::poll_proposal)
        {
            for ValidRequest {
                id, group, fields, ..
            } in &proposal.requests
            {
                let size_bytes = fields.statement.get_size_bytes();
                (self.proposed_loads)
                    .insert(*id, (group.get_id().clone(), fields.priority, size_bytes));
            }
            return Some(Output::Propose(proposal));
        }
        if self.is_look_up_running || self.next_look_up.is_empty() {
            return None;
        }
        self.is_look_up_running = true;
        Some(Output::LookUp(mem::take(&mut self.next_look_up)))
    }

    fn admit_request(&mut self, request: ValidRequest) -> Result<ValidRequest, Problem> {
        while let Err(problem) = self.check_limits(&request) {
            if !self.release_applied_loads() {
                return Err(problem);
            }
        }
        let ValidRequest { group, fields, .. } = &request;
        let size_bytes = fields.statement.get_size_bytes();
        (self.uncommitted_loads).add_request(group.get_id(), fields.priority, size_bytes);
        Ok(request)
    }

    fn check_limits(&self, request: &ValidRequest) -> Result<(), Problem> {
        let group = request.group.get_id();
        let availability = (self.cluster_view).get_availability(
            &request.group,
            &self.reader,
            request.unenrolled_mask,
        );
        let request = AdmissionRequest {
            priority: request.fields.priority,
            size_bytes: request.fields.statement.get_size_bytes(),
            is_group_stalled: availability.count_spare_members() < 0,
            group_count: request.group_count,
        };
        let (pending_total, pending_group) = self.reader.get_pending_loads(group);
        let (uncommitted_total, uncommitted_group) = self.uncommitted_loads.get_loads(group);
        let loads = (
            pending_total + uncommitted_total,
            pending_group + uncommitted_group,
        );
        self.limits.check_request(&request, loads)
    }

    /// A request is pending in the store before its proposal ends, unless this gateway lags.
    /// Returns whether any request was counted twice.
    fn release_applied_loads(&mut self) -> bool {
        let accepted_count = self.reader.get_totals().accepted_count;
        if mem::replace(&mut self.checked_accepted_count, accepted_count) == accepted_count {
            return false;
        }
        let ids = self.proposed_loads.keys().copied();
        let applied_ids = Vec::from_iter(ids.filter(|id| self.reader.is_pending(id)));
        (applied_ids.iter()).for_each(|id| self.release_proposed_load(*id));
        !applied_ids.is_empty()
    }

    fn release_proposed_load(&mut self, id: RequestId) {
        if let Some((group, priority, size_bytes)) = self.proposed_loads.remove(&id) {
            (self.uncommitted_loads).remove_request(&group, priority, size_bytes);
        }
    }

    fn handle_response(&mut self, proposed: ProposedRequest, response: Response) {
        let ProposedRequest {
            request,
            origin,
            group,
            ..
        } = proposed;
        let header = request.header.clone();
        let (mut first_call, repeated_calls) = self.take_calls(header.id);
        // The result may already be known elsewhere when a repeated call arrives.
        self.next_look_up.waiting_calls.extend(repeated_calls);
        first_call.rejection = match response {
            Response::Applied => {
                let request = Acknowledged {
                    header,
                    origin: Some(origin),
                    outcome: None,
                    group,
                    is_replayed: false,
                };
                let answer = Output::Answer(first_call.call, Ok(Box::new(request)));
                return self.outputs.push_back(answer);
            }
            // Each may be the response to a second copy of the command.
            Response::Unchanged => None,
            Response::Conflict => Some(create_mismatch_problem(&header.group)),
            Response::Unauthorized => Some(Problem::from_revoked_token()),
        };
        first_call.proposed = Some(Box::new((header, origin)));
        self.next_look_up.waiting_calls.push(first_call);
    }

    fn fail_calls(&mut self, id: RequestId, problem: &Problem) {
        let (first_call, repeated_calls) = self.take_calls(id);
        let calls = [first_call].into_iter().chain(repeated_calls);
        self.outputs
            .extend(calls.map(|waiting| Output::Answer(waiting.call, Err(problem.clone()))));
    }

    fn take_calls(&mut self, id: RequestId) -> (WaitingCall<Call>, Vec<WaitingCall<Call>>) {
        self.uncommitted
            .remove(&id)
            .expect("a queued or proposed request has its calls")
    }
}
