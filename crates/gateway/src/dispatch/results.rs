//! Handles what coordinators answer.

use std::{sync::Arc, time::Duration};

use frostproof_frost::SignatureVerifier;
use frostproof_protocol::{
    MemberMask, RequestId,
    wire::{GatewayToCoordinator, MAX_ATTEMPT_SUMMARY_COUNT, SignedRequest, TrafficClass},
};
use frostproof_store::{Command, RequestResult};

use super::{
    CoordinatorIndex, DispatchState, Dispatcher, SignatureCheck, SignatureVerdict, TURN_SIZE,
    Timer,
    backfill_window::LiveSample,
    groups::{GroupIndex, compute_transfer_time},
    signature_checks::Answer,
    terms::get_terms,
};
use crate::{Output, context::Context};

pub(super) struct CommittingSample {
    group_index: GroupIndex,
    coordinator_index: CoordinatorIndex,
    sent_at: Duration,
    proposed_at: Duration,
}

impl Dispatcher {
    pub(crate) fn handle_signatures(
        &mut self,
        context: &mut Context,
        index: CoordinatorIndex,
        results: impl IntoIterator<Item = SignedRequest>,
    ) {
        self.coordinators[index].last_answer_at = Some(context.now.monotonic);
        let peer = context.manifest.get_peer(&self.coordinators[index].key);
        let Some(coordinator) = peer.map(|peer| peer.name.clone()) else {
            return;
        };
        for result in results {
            let id = result.request_id;
            self.finish_shadow_request(context, index, id);
            self.adopt_request(context, index, id);
            let Some(pending) = self.requests.get_mut(&id) else {
                continue;
            };
            if !pending.take_expected_answer(index) {
                continue;
            }
            let group = &mut self.groups[pending.group_index];
            if group.verifier.is_none()
                && let Some(entry) = &group.entry
            {
                group.verifier = SignatureVerifier::new(&entry.descriptor.group_key.0)
                    .ok()
                    .map(Arc::new);
            }
            // No signature verifies under a key that is not a curve point.
            let Some(verifier) = group.verifier.clone() else {
                self.reject_signature(context, id, index);
                continue;
            };
            let answer = Answer {
                result,
                coordinator_index: index,
                coordinator: coordinator.clone(),
                received_at: context.now.monotonic,
                request: pending.request.clone(),
                verifier,
            };
            self.checks.push_answer(pending.class, answer);
        }
    }

    pub(crate) fn poll_check(&mut self) -> Option<SignatureCheck> {
        self.checks.pop_check()
    }

    /// A request may have finished, or been dispatched again, during the verification.
    pub(crate) fn handle_verdict(&mut self, context: &mut Context, verdict: SignatureVerdict) {
        let mut commands = Vec::with_capacity(verdict.answers.len());
        for (answer, is_valid) in verdict.answers.into_iter().zip(verdict.is_valid) {
            let id = answer.result.request_id;
            // Retention frees an id for another statement.
            match self
                .requests
                .get(&id)
                .filter(|pending| Arc::ptr_eq(&pending.request, &answer.request))
            {
                Some(_) if is_valid => commands.push(self.accept_signature(context, answer)),
                Some(_) => self.reject_signature(context, id, answer.coordinator_index),
                None => {}
            }
        }
        if !commands.is_empty() {
            (context.outputs).push_back(Output::ProposeResults(verdict.class, commands));
        }
    }

    fn reject_signature(&mut self, context: &mut Context, id: RequestId, index: CoordinatorIndex) {
        context.metrics.invalid_results.inc();
        let peer = context.manifest.get_peer(&self.coordinators[index].key);
        let coordinator = peer.map(|peer| tracing::field::display(&peer.name));
        tracing::warn!(coordinator, request = %id, "the returned signature does not verify");
        self.fail_dispatch(context, id, index, DispatchState::Closed);
    }

    /// Returns the command that stores it.
    fn accept_signature(&mut self, context: &mut Context, mut answer: Answer) -> Command {
        let (id, index, now) = (
            answer.result.request_id,
            answer.coordinator_index,
            context.now.monotonic,
        );
        let pending = &self.requests[&id];
        let (group_index, class, key, was_suspended) = (
            pending.group_index,
            pending.class,
            pending.key,
            pending.was_suspended,
        );
        let terms = get_terms(pending);
        let (has_failed, age) = (pending.has_failed, now.saturating_sub(pending.received_at));
        let has_awaited_members = (pending.find_dispatch(index))
            .is_some_and(|record| record.get_state() == DispatchState::Blocked);
        if let Some(timed_from) = pending
            .find_dispatch(index)
            .and_then(|record| record.timed_from)
        {
            let latency = (answer.received_at)
                .saturating_sub(timed_from + compute_transfer_time(pending.get_size_bytes()));
            let is_sampled = self.groups[group_index].get_share(index).sampled_id == Some(id);
            let is_late = is_sampled && self.record_result_latency(index, group_index, latency);
            (self.groups).record_latency(&self.requests[&id], latency, is_sampled);
            if is_sampled && self.coordinators[index].rating.try_take_sample(now) {
                self.rate_coordinator(context, id, index, is_late);
            }
            if is_sampled && class == TrafficClass::Single {
                let sample = CommittingSample {
                    group_index,
                    coordinator_index: index,
                    sent_at: timed_from,
                    proposed_at: now,
                };
                self.committing_samples.insert(id, sample);
            }
        }
        let duration_ms =
            (context.now.unix_ms).saturating_sub(answer.request.header.accepted_at_unix_ms);
        (context.metrics.signing_duration.0).observe(duration_ms as f64 / 1000.0);
        self.coordinators.record_signature(now, class);
        if class == TrafficClass::Backfill {
            self.demote_dropping_coordinators(context, id, index);
            let signing_time = self.coordinators.get_max_signing_delay();
            self.backfill_window
                .record_backfill_result(now, signing_time);
        }
        self.remove_request(context, id, Some(index));

        let group = &mut self.groups[group_index];
        group.working_coordinator = Some(index);
        group.last_signed_at = Some(now);
        if has_failed {
            group.record_late_signature(now, age);
        }
        let released_keys = group.breaker.record_success(key, &terms, was_suspended);
        // Members that have returned end a failure that all requests shared.
        let oldest_count = TURN_SIZE * usize::from(was_suspended && has_awaited_members);
        let oldest_keys = group.breaker.release_oldest(&terms, oldest_count);
        let waiting_keys = group.tried_terms.list_waiting_keys();
        group.clear_failures();
        if released_keys[0].is_some() {
            (self.timers).advance(Timer::Probe(group_index), now + group.breaker.get_backoff());
        }
        for key in (released_keys.into_iter().flatten().chain(oldest_keys)).chain(waiting_keys) {
            self.resume_request(context, key.id);
        }
        answer.result.attempts.truncate(MAX_ATTEMPT_SUMMARY_COUNT);
        let result = RequestResult::Signed {
            signature: answer.result.signature,
            coordinator: answer.coordinator,
            attempt_count: answer.result.attempt_count,
            attempts: answer.result.attempts,
        };
        context.create_finish_command(key.sequence, id, result)
    }

    /// Returns whether the result is late.
    pub(super) fn record_result_latency(
        &mut self,
        index: CoordinatorIndex,
        group_index: GroupIndex,
        latency: Duration,
    ) -> bool {
        self.coordinators.record_latency(index, latency)
            || (self.groups).is_outlier(
                group_index,
                (self.coordinators.subtract_distance(index, latency))
                    .saturating_sub(self.coordinators.compute_detour(index)),
            )
    }

    /// The coordinator at `signing_index` has signed the request, so no fault of the group explains
    /// why another held it for a whole lease without an answer. Backfill's latency rates no coordinator.
    fn demote_dropping_coordinators(
        &mut self,
        context: &Context,
        id: RequestId,
        signing_index: CoordinatorIndex,
    ) {
        let now = context.now.monotonic;
        for record in &self.requests[&id].dispatches {
            let index = record.coordinator_index;
            if record.was_ignored && index != signing_index {
                let is_new = self.coordinators[index]
                    .rating
                    .record_drop(now, record.sent_at);
                context.metrics.coordinator_demotions.inc_by(is_new.into());
            }
        }
    }

    pub(super) fn finish_sample(&mut self, now: Duration, sample: CommittingSample) {
        // The result's commit also stands for the request's, which another gateway may have timed.
        let latency = (now - sample.sent_at) + (now - sample.proposed_at);
        let latency = (self.coordinators).subtract_distance(sample.coordinator_index, latency);
        let sample = LiveSample {
            sent_at: sample.sent_at,
            latency,
            signing_time: sample.proposed_at - sample.sent_at,
            min_latency: self.groups[sample.group_index].update_min_latency(latency),
        };
        (self.backfill_window).record_live_result(now, sample, self.coordinators.get_bulk_load());
        self.queues.record_new_credit();
    }

    /// The coordinator lacks members. It keeps the request if those that are offline or have declined
    /// are too few to explain that, since the others may only be slow. One coordinator keeps a probe for
    /// offline members too, and so signs it as soon as they return.
    pub(crate) fn handle_blocked(
        &mut self,
        context: &mut Context,
        index: CoordinatorIndex,
        id: RequestId,
        offline_mask: MemberMask,
        declined_mask: MemberMask,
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
            // P4: all that keep it would select a returning cheater at the same time.
            let awaits_offline_members = pending.was_suspended
                && (pending.dispatches.iter()).all(|record| !record.get_state().is_parked());
            let absent_mask = if awaits_offline_members {
                MemberMask::EMPTY
            } else {
                offline_mask
            };
            let unusable_mask = absent_mask
                | declined_mask
                | context.get_excluded_mask(&group.descriptor_hash)
                | context.get_omitted_mask(group);
            let state = match unusable_mask.len() > group.descriptor.get_fault_tolerance() {
                true => DispatchState::Closed,
                false => DispatchState::Blocked,
            };
            self.fail_dispatch(context, id, index, state);
        }
    }
}
