//! Handles what coordinators answer, and finishes requests.

use std::sync::Arc;

use frostproof_frost::SignatureVerifier;
use frostproof_protocol::{
    MemberIndex, PolicyDecline, PublicKey, RequestId, Signed,
    wire::{GatewayToCoordinator, MAX_ATTEMPT_SUMMARY_COUNT},
};
use frostproof_store::{Command, Outcome, RequestResult};

use super::{Answer, Dispatcher, QueueKind, Verdict, Verification, request::Stage};
use crate::context::Context;

impl Dispatcher {
    pub(crate) fn handle_signature(&mut self, context: &Context, answer: Answer) {
        if let Some(pending) = self.requests.get_mut(&answer.request_id)
            && let Some(group) = context.manifest.get_group(&pending.request.header.group)
            && let Some(coordinator) = context.manifest.get_peer(&answer.sender)
            && pending.take_expected_answer(&answer.sender)
        {
            let verifier = (self.verifiers.entry(group.descriptor.group_key.0))
                .or_insert_with_key(|key| SignatureVerifier::new(key).ok().map(Arc::new));
            self.verifications.push_back(Verification {
                answer,
                coordinator: coordinator.name.clone(),
                request: pending.request.clone(),
                verifier: verifier.clone(),
            });
        }
    }

    pub(crate) fn poll_verification(&mut self) -> Option<Verification> {
        self.verifications.pop_front()
    }

    /// The request may have finished, or been dispatched again, during the verification.
    pub(crate) fn handle_verdict(&mut self, context: &mut Context, verdict: Verdict) {
        let Verdict {
            answer,
            coordinator,
            is_valid,
        } = verdict;
        let Answer {
            sender,
            request_id: id,
            signature,
            attempt_count,
            mut attempts,
            received_at,
        } = answer;
        if !is_valid {
            context.metrics.invalid_results.inc();
            tracing::warn!(%coordinator, request = %id, "the returned signature does not verify");
            return self.handle_failure(context, sender, id);
        }
        let Some(pending) = self.requests.get(&id) else {
            return;
        };
        let group_id = pending.request.header.group.clone();
        let record = pending
            .find_dispatch(&sender)
            .expect("an answer was expected");
        let latency = received_at.saturating_sub(record.first_sent_at);
        // After a repeated dispatch, the time may include an outage of any length.
        if record.first_sent_at == record.last_sent_at {
            let size_bytes = pending.get_size_bytes();
            let is_late = latency > self.latencies.get_late_threshold(&group_id, size_bytes);
            let is_slow = latency > self.latencies.get_slow_threshold(&group_id, size_bytes);
            let is_assignee = pending.stage.is_assigned_to(&sender);
            self.latencies.record_latency(&group_id, latency);
            self.coordinators
                .record_latency(&sender, latency, is_slow, context.now.monotonic);
            if is_assignee {
                self.record_result(context, &sender, is_late);
            }
        }
        attempts.truncate(MAX_ATTEMPT_SUMMARY_COUNT);
        let result = RequestResult::Signed {
            signature,
            coordinator,
            attempt_count,
            attempts,
        };
        self.finish_request(context, id, result, Some(sender));
    }

    pub(crate) fn handle_declines(
        &mut self,
        context: &mut Context,
        sender: PublicKey,
        id: RequestId,
        declines: &[(MemberIndex, Signed<PolicyDecline>)],
    ) {
        if let Some(pending) = self.requests.get_mut(&id)
            && let Some(group) = context.manifest.get_group(&pending.request.header.group)
            && pending.take_expected_answer(&sender)
        {
            pending.add_declines(group, declines);
            if !self.refuse_if_unsignable(context, id) {
                self.handle_failure(context, sender, id);
            }
        }
    }

    /// Moves on at once while some coordinator is untried, and after the timeout otherwise.
    pub(crate) fn handle_failure(
        &mut self,
        context: &mut Context,
        sender: PublicKey,
        id: RequestId,
    ) {
        let Some(pending) = self
            .requests
            .get(&id)
            .filter(|pending| pending.stage.is_assigned_to(&sender))
        else {
            return;
        };
        let is_first_dispatch = pending.dispatch_count == 1;
        let has_untried = self
            .coordinators
            .get_states()
            .keys()
            .any(|key| pending.find_dispatch(key).is_none());
        if is_first_dispatch {
            self.record_result(context, &sender, true);
        }
        self.mark_overdue(id);
        if has_untried {
            self.enqueue_request(id, QueueKind::Retry);
        }
    }

    /// Returns whether the request was refused.
    pub(super) fn refuse_if_unsignable(&mut self, context: &mut Context, id: RequestId) -> bool {
        let pending = &self.requests[&id];
        let refusal =
            (context.manifest.get_group(&pending.request.header.group)).and_then(|group| {
                pending.find_refusal(group, context.get_excluded_mask(&group.descriptor_hash))
            });
        refusal
            .map(|result| self.finish_request(context, id, result, None))
            .is_some()
    }

    pub(super) fn finish_request(
        &mut self,
        context: &mut Context,
        request_id: RequestId,
        result: RequestResult,
        finisher: Option<PublicKey>,
    ) {
        match result {
            RequestResult::Signed { .. } => {
                let header = &self.requests[&request_id].request.header;
                let duration_ms = (context.now.unix_ms).saturating_sub(header.accepted_at_unix_ms);
                (context.metrics.signing_duration.0).observe(duration_ms as f64 / 1000.0);
            }
            RequestResult::Refused { .. } => drop(context.metrics.refused_requests.inc()),
        }
        let outcome = Outcome {
            finished_at_unix_ms: context.now.unix_ms,
            result,
        };
        context.propose(Command::Finish {
            request_id,
            outcome,
        });
        self.remove_request(context, request_id, finisher);
    }

    /// Cancels the request at every coordinator but `finisher`.
    pub(crate) fn remove_request(
        &mut self,
        context: &mut Context,
        request_id: RequestId,
        finisher: Option<PublicKey>,
    ) {
        self.release_assignment(request_id);
        self.timers.cancel(request_id);
        let dispatches = self
            .requests
            .remove(&request_id)
            .into_iter()
            .flat_map(|pending| pending.dispatches);
        for key in dispatches.map(|record| record.coordinator_key) {
            self.coordinators.remove_overdue_request(&key, &request_id);
            if Some(key) != finisher {
                context.send_to_coordinator(key, GatewayToCoordinator::Cancel { request_id });
            }
        }
    }

    pub(super) fn record_result(&mut self, context: &Context, key: &PublicKey, is_late: bool) {
        if self
            .coordinators
            .record_result(key, is_late, context.now.monotonic)
        {
            context.metrics.coordinator_demotions.inc();
        }
    }
}

impl Stage {
    fn is_assigned_to(self, key: &PublicKey) -> bool {
        matches!(self, Self::Assigned { coordinator_key, .. } if coordinator_key == *key)
    }
}
