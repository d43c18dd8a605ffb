//! Drives each gateway's [`Acceptor`] over the modelled log, from that gateway's lagging state.

use std::time::Duration;

use frostproof_api::{
    AdmissionLimits, NewRequest, Problem,
    acceptance::{
        Acceptor, AuthorizedProposal, Authorizer, CallSize, LookUp, Output, Submission,
        WindowPermit,
    },
};
use frostproof_replication::Committed;
use frostproof_store::{Response, StoreReader};
use rand::RngExt;

use super::{
    clients::Call,
    node::{NodeEvent, NodeIndex},
    plan::draw_delay,
    simulation::Simulation,
};

const ADMISSION_WAIT: Duration = Duration::from_secs(2);

/// The part of one gateway process that serves submissions.
pub(super) struct ApiProcess {
    boot_count: u32,
    acceptor: Acceptor<Option<Call>>,
    authorizer: Authorizer,
    reader: StoreReader,
}

pub(super) enum AcceptanceEvent {
    /// With the time of the proposal.
    Commit(AuthorizedProposal, Duration),
    Respond(AuthorizedProposal, Duration, Result<Vec<Response>, Problem>),
    LookUp(LookUp),
    Timeout,
    EndPause(WindowPermit),
}

impl Simulation {
    /// A gateway that is stopped, paused or not ready drops the call. Without `call`, the answer is ignored.
    pub fn submit_request(
        &mut self,
        index: NodeIndex,
        call: Option<Call>,
        call_size: CallSize,
        request: NewRequest,
    ) {
        if !self.nodes[index].is_running() || !self.start_api(index) {
            return;
        }
        let token_hash = self.get_token_hash(call);
        let time = self.nodes[index].read_clock(self.now);
        let manifest = self.get_loaded_manifest(index);
        let api = self.apis.get_mut(&index).expect("the API has started");
        // The local filter.
        let Some(token) = &api.reader.get_token(&token_hash) else {
            return;
        };
        let submission = Submission::new(
            vec![Ok(request)],
            (token, self.job.clone()),
            &manifest,
            &api.reader,
            &api.authorizer,
            time.unix_ms,
            &mut self.rng,
        );
        let admission_deadline = self.now + ADMISSION_WAIT;
        (api.acceptor).handle_submission(call, call_size, admission_deadline, submission);
        self.flush_acceptor(index);
    }

    pub fn handle_acceptance_event(&mut self, index: NodeIndex, event: AcceptanceEvent) {
        match event {
            AcceptanceEvent::Commit(proposal, proposed_at) => {
                let result = self.commit_requests(index, &proposal);
                self.schedule_acceptance_event(
                    index,
                    AcceptanceEvent::Respond(proposal, proposed_at, result),
                );
            }
            AcceptanceEvent::Respond(proposal, proposed_at, result) => {
                let is_applied = self.rng.random_bool(0.8);
                if is_applied {
                    self.apply_log(index);
                }
                let result = result.map(|responses| Committed {
                    responses,
                    is_applied,
                });
                let now = self.now;
                (self.get_api(index).acceptor).handle_commit(proposal, result, now - proposed_at);
            }
            AcceptanceEvent::EndPause(permit) => {
                self.get_api(index).acceptor.release_permit(permit)
            }
            AcceptanceEvent::LookUp(look_up) => {
                let reader = match look_up.needs_barrier() {
                    true => self.read_replica(index).ok_or_else(create_log_problem),
                    false => Ok(self.get_api(index).reader.clone()),
                };
                let result = look_up.run(reader, &self.get_loaded_manifest(index));
                self.get_api(index).acceptor.handle_look_up(result);
            }
            AcceptanceEvent::Timeout => {
                let now = self.now;
                self.get_api(index).acceptor.handle_timeout(now);
            }
        }
        self.flush_acceptor(index);
    }

    /// Returns whether this process has passed its first read barrier.
    pub fn start_api(&mut self, index: NodeIndex) -> bool {
        let boot_count = self.nodes[index].boot_count;
        if self
            .apis
            .get(&index)
            .is_some_and(|api| api.boot_count == boot_count)
        {
            return true;
        }
        let Some(reader) = self.read_replica(index) else {
            return false;
        };
        let mut limits = AdmissionLimits::default();
        if !self.plan.has_resource_limits && self.rng.random_bool(0.2) {
            limits.max_pending_requests_per_group = self.plan.request_count.div_ceil(4);
            limits.max_pending_backfill_requests_per_group = self.plan.request_count.div_ceil(8);
        }
        let api = ApiProcess {
            boot_count,
            acceptor: Acceptor::new(limits, reader.clone()),
            authorizer: Authorizer::new(&self.deployment.gateway_keys[index]),
            reader,
        };
        self.apis.insert(index, api);
        true
    }

    fn commit_requests(
        &mut self,
        index: NodeIndex,
        proposal: &AuthorizedProposal,
    ) -> Result<Vec<Response>, Problem> {
        let is_faulty = self.now < self.plan.heal_time;
        if !self.is_log_available() || is_faulty && self.rng.random_bool(0.05) {
            // The outcome is unknown.
            (proposal.create_commands())
                .for_each(|command| self.propose_command(index, None, command));
            return Err(create_log_problem());
        }
        let is_repeated = is_faulty && self.rng.random_bool(0.1);
        let append_commands = |simulation: &mut Self| {
            Vec::from_iter(proposal.create_commands().map(|command| {
                simulation.trigger_fault(&command);
                simulation.append_command(index, command)
            }))
        };
        if is_repeated {
            append_commands(self);
            self.revoke_used_tokens();
        }
        Ok(append_commands(self))
    }

    fn flush_acceptor(&mut self, index: NodeIndex) {
        while let Some(output) = self.get_api(index).acceptor.poll_output() {
            match output {
                Output::Answers(call, mut answers) => {
                    self.receive_answer(index, call, answers.remove(0))
                }
                Output::SetTimer(duration) => {
                    let event = NodeEvent::Acceptance(AcceptanceEvent::Timeout);
                    self.schedule_node_event(duration, index, event);
                }
                Output::Propose(proposal) => {
                    let ApiProcess {
                        authorizer, reader, ..
                    } = self.get_api(index);
                    let proposal = proposal.authorize_requests(authorizer, reader);
                    let delay = self.draw_commit_delay(proposal.create_commands());
                    let event = AcceptanceEvent::Commit(proposal, self.now);
                    self.schedule_node_event(delay, index, NodeEvent::Acceptance(event));
                }
                Output::Pause(duration, permit) => {
                    let event = NodeEvent::Acceptance(AcceptanceEvent::EndPause(permit));
                    self.schedule_node_event(duration, index, event);
                }
                Output::LookUp(look_up) => {
                    self.schedule_acceptance_event(index, AcceptanceEvent::LookUp(look_up))
                }
            }
        }
    }

    fn schedule_acceptance_event(&mut self, index: NodeIndex, event: AcceptanceEvent) {
        let delay = draw_delay(&mut self.rng, self.plan.max_commit_delay);
        self.schedule_node_event(delay, index, NodeEvent::Acceptance(event));
    }

    fn get_api(&mut self, index: NodeIndex) -> &mut ApiProcess {
        self.apis.get_mut(&index).expect("the API has started")
    }
}

fn create_log_problem() -> Problem {
    Problem::from_unavailable("the log has no leader with a majority")
}
