//! Handles what coordinators answer, and verifies their signatures (P1).

use std::{sync::Arc, time::Duration};

use frostproof_formats::build_message;
use frostproof_frost::SignatureVerifier;
use frostproof_protocol::{
    Name, RequestId, Signature,
    wire::{AttemptSummary, GatewayToCoordinator, MAX_ATTEMPT_SUMMARY_COUNT},
};
use frostproof_store::{Request, RequestResult};

use super::{
    CoordinatorIndex, DispatchState, Dispatcher, Timer, groups::compute_transfer_time,
    terms::get_terms,
};
use crate::context::Context;

/// What a coordinator returned for one request.
pub(crate) struct Answer {
    pub(crate) coordinator_index: CoordinatorIndex,
    pub(crate) request_id: RequestId,
    pub(crate) signature: Signature,
    pub(crate) attempt_count: u32,
    pub(crate) attempts: Vec<AttemptSummary>,
    pub(crate) received_at: Duration,
}

/// There is at most one for each dispatch.
pub(crate) struct SignatureCheck {
    answer: Answer,
    coordinator: Name,
    request: Arc<Request>,
    /// `None` if the group key is not a curve point.
    verifier: Option<Arc<SignatureVerifier>>,
}

pub(crate) struct SignatureVerdict {
    check: SignatureCheck,
    is_valid: bool,
}

impl SignatureCheck {
    pub(crate) fn get_size_bytes(&self) -> usize {
        self.request.statement.get_size_bytes()
    }

    pub(crate) fn run(self) -> SignatureVerdict {
        let message = build_message(&self.request.statement);
        SignatureVerdict {
            is_valid: (self.verifier.as_ref())
                .is_some_and(|verifier| verifier.verify(&message, &self.answer.signature.0)),
            check: self,
        }
    }
}

impl Dispatcher {
    pub(crate) fn handle_signature(&mut self, context: &Context, answer: Answer) {
        let index = answer.coordinator_index;
        self.coordinators[index].last_answer_at = Some(context.now.monotonic);
        self.finish_trial(context, index, answer.request_id);
        self.adopt_request(context, index, answer.request_id);
        if let Some(pending) = self.requests.get_mut(&answer.request_id)
            && let Some(coordinator) = context.manifest.get_peer(&self.coordinators[index].key)
            && pending.take_expected_answer(index)
        {
            let group = &mut self.groups[pending.group_index];
            if group.verifier.is_none()
                && let Some(entry) = &group.entry
            {
                group.verifier = SignatureVerifier::new(&entry.descriptor.group_key.0)
                    .ok()
                    .map(Arc::new);
            }
            self.checks.push_back(SignatureCheck {
                answer,
                coordinator: coordinator.name.clone(),
                request: pending.request.clone(),
                verifier: group.verifier.clone(),
            });
        }
    }

    pub(crate) fn poll_check(&mut self) -> Option<SignatureCheck> {
        self.checks.pop_front()
    }

    /// The request may have finished, or been dispatched again, during the verification.
    pub(crate) fn handle_verdict(&mut self, context: &mut Context, verdict: SignatureVerdict) {
        let SignatureCheck {
            mut answer,
            coordinator,
            request,
            ..
        } = verdict.check;
        let (id, index) = (answer.request_id, answer.coordinator_index);
        // Retention frees an id for another statement.
        let Some(pending) =
            (self.requests.get(&id)).filter(|pending| Arc::ptr_eq(&pending.request, &request))
        else {
            return;
        };
        if !verdict.is_valid {
            context.metrics.invalid_results.inc();
            tracing::warn!(%coordinator, request = %id, "the returned signature does not verify");
            return self.fail_dispatch(context, id, index, DispatchState::Closed);
        }
        let (group_index, key, was_suspended) =
            (pending.group_index, pending.key, pending.was_suspended);
        let terms = get_terms(pending);
        if let Some(timed_from) = pending
            .find_dispatch(index)
            .and_then(|record| record.timed_from)
        {
            let latency = (answer.received_at)
                .saturating_sub(timed_from + compute_transfer_time(pending.get_size_bytes()));
            let is_sampled = self.groups[group_index].get_share(index).sampled_id == Some(id);
            let is_slow = is_sampled && self.coordinators.record_latency(index, latency);
            let is_late = is_slow || self.groups.is_outlier(group_index, latency);
            self.groups.record_latency(group_index, latency, is_sampled);
            self.rate_coordinator(context, id, index, is_late);
        }
        let duration_ms = (context.now.unix_ms).saturating_sub(request.header.accepted_at_unix_ms);
        (context.metrics.signing_duration.0).observe(duration_ms as f64 / 1000.0);
        answer.attempts.truncate(MAX_ATTEMPT_SUMMARY_COUNT);
        let result = RequestResult::Signed {
            signature: answer.signature,
            coordinator,
            attempt_count: answer.attempt_count,
            attempts: answer.attempts,
        };
        self.coordinators.record_signature(context.now.monotonic);
        context.propose_result(key.sequence, id, result);
        self.remove_request(context, id, Some(index));

        let group = &mut self.groups[group_index];
        group.working_coordinator = Some(index);
        group.last_signed_at = Some(context.now.monotonic);
        let released_keys = group.breaker.record_success(key, &terms, was_suspended);
        let waiting_keys = group.tried_terms.list_waiting_keys();
        group.clear_failures();
        if released_keys[0].is_some() {
            let next_probe_at = context.now.monotonic + group.breaker.get_backoff();
            self.timers
                .advance(Timer::Probe(group_index), next_probe_at);
        }
        for key in released_keys.into_iter().flatten().chain(waiting_keys) {
            self.resume_request(context, key.id);
        }
    }

    /// The coordinator lacks members. It keeps the request if those of `unavailable_mask`, which are
    /// offline or have declined, are too few to explain that, since the others may only be slow.
    pub(crate) fn handle_blocked(
        &mut self,
        context: &mut Context,
        index: CoordinatorIndex,
        id: RequestId,
        unavailable_mask: u64,
    ) {
        self.coordinators[index].last_answer_at = Some(context.now.monotonic);
        if !self.coordinators[index].request_ids.contains(&id) {
            // The first `Cancel` may have overtaken a large dispatch.
            let message = GatewayToCoordinator::Cancel { request_id: id };
            context.send_to_coordinator(self.coordinators[index].key, message);
        } else if let Some(pending) = self.requests.get_mut(&id)
            && let Some(group) = &self.groups[pending.group_index].entry
            && (pending.find_dispatch(index))
                .is_some_and(|record| record.get_state() == DispatchState::Active)
        {
            let unusable_mask = unavailable_mask
                | context.get_excluded_mask(&group.descriptor_hash)
                | context.get_omitted_mask(group);
            let state = match unusable_mask.count_ones() as usize
                > group.descriptor.get_fault_tolerance()
            {
                true => DispatchState::Closed,
                false => DispatchState::Blocked,
            };
            self.fail_dispatch(context, id, index, state);
        }
    }
}
