//! Follows the coordinators' links and heartbeats, and adopts what they kept from an earlier leader.

use std::time::Duration;

use frostproof_protocol::{
    PublicKey, RequestId,
    wire::{Credit, GatewayToCoordinator, TrafficClass},
};

use super::{
    CoordinatorIndex, DispatchState, Dispatcher, Stage, Timer,
    coordinators::{HEARTBEAT_INTERVAL, Health, MAX_SILENCE_TIMEOUT},
};
use crate::context::Context;

/// The more live work a new leader could repeat, the more heartbeat intervals it waits for `Retained`.
const REQUESTS_PER_ADOPTION_INTERVAL: usize = 256;

impl Dispatcher {
    pub(crate) fn start_term(&mut self, context: &Context) {
        self.coordinators.term_started_at = context.now.monotonic;
        let [single_count, release_count, backfill_count] = self.request_counts.0;
        let interval_count =
            (single_count + release_count).div_ceil(REQUESTS_PER_ADOPTION_INTERVAL);
        let live_timeout = (HEARTBEAT_INTERVAL * interval_count as u32).min(MAX_SILENCE_TIMEOUT);
        let backfill_timeout = MAX_SILENCE_TIMEOUT * u32::from(backfill_count > 0);
        let timeouts = [live_timeout, live_timeout, backfill_timeout];
        self.coordinators.adoption_timeouts = timeouts;
        for (class, timeout) in TrafficClass::ALL.into_iter().zip(timeouts) {
            if !timeout.is_zero() {
                (self.timers).set(Timer::Adoption(class), context.now.monotonic + timeout);
            }
        }
    }

    pub(crate) fn add_coordinator(&mut self, context: &Context, key: PublicKey) {
        self.remove_coordinator(context, &key);
        let was_isolated = self.coordinators.iter_responsive().next().is_none();
        let index = self.coordinators.connect(key, context.now.monotonic);
        // Its first `Status` would otherwise move all that it has been sent until then.
        let state = &mut self.coordinators[index];
        (state.is_starting, state.has_ready_signers) = (self.is_leading, !self.is_leading);
        self.coordinators.demote_returning(index);
        self.queues.record_new_credit();
        if was_isolated {
            for group_index in self.groups.list_indexes() {
                self.start_probe(context, group_index);
            }
        }
    }

    pub(crate) fn remove_coordinator(&mut self, context: &Context, key: &PublicKey) {
        let Some(index) = self.coordinators.find_connected(key) else {
            return;
        };
        self.coordinators.disconnect(index);
        (self.permits).remove_coordinator(context.now.monotonic, index);
        self.fail_over_requests(context, index, Health::Failed);
        for id in Vec::from_iter(self.coordinators[index].request_ids.iter().copied()) {
            self.set_dispatch_state(id, index, DispatchState::Closed);
        }
    }

    /// Precedes the handling of every message. Returns `None` if `key` is no coordinator in use.
    pub(crate) fn record_message(
        &mut self,
        context: &Context,
        key: &PublicKey,
    ) -> Option<CoordinatorIndex> {
        let index = self.coordinators.find_connected(key)?;
        if (self.coordinators).record_message(index, context.now.monotonic) {
            self.queues.record_new_credit();
        }
        while let Some((index, health)) = self.coordinators.take_silent(self.groups.get_latency()) {
            self.fail_over_requests(context, index, health);
        }
        Some(index)
    }

    pub(crate) fn handle_heartbeat(
        &mut self,
        context: &Context,
        index: CoordinatorIndex,
        ready_signer_count: u32,
        credit: Credit,
    ) {
        if ready_signer_count > 0 {
            (self.coordinators).record_signers(index, context.now.monotonic);
        }
        let state = &mut self.coordinators[index];
        state.is_starting |= ready_signer_count == 0 && !state.has_sent_status;
        state.has_sent_status = true;
        state.window.set_credit(credit);
        self.queues.record_new_credit();
        let had_ready_signers =
            std::mem::replace(&mut state.has_ready_signers, ready_signer_count > 0);
        if had_ready_signers && ready_signer_count == 0 {
            self.fail_over_requests(context, index, Health::Failed);
        }
    }

    pub(crate) fn take_pings(&mut self, now: Duration) -> Vec<PublicKey> {
        self.coordinators.take_pings(now)
    }

    pub(crate) fn handle_pong(
        &mut self,
        context: &Context,
        index: CoordinatorIndex,
        sent_at_us: u64,
        signing_time: Duration,
    ) {
        self.coordinators[index].record_pong(context.now.monotonic, sent_at_us, signing_time);
        self.queues.record_new_credit();
    }

    /// Counts no demotions, of which only the leader knows. A coordinator of release 0.3.0 answers no
    /// ping, and so is equally near to all gateways.
    pub(crate) fn get_signing_delay(&self) -> Option<Duration> {
        let iter_distances = || {
            (self.coordinators.iter_responsive())
                .filter_map(|(_, state)| state.has_ready_signers.then_some(&state.distance))
        };
        (iter_distances()
            .filter_map(|distance| distance.get_signing_delay())
            .min())
        .or(iter_distances().next().map(|_| Duration::ZERO))
    }

    pub(crate) fn handle_retained(
        &mut self,
        context: &mut Context,
        index: CoordinatorIndex,
        request_ids: Vec<RequestId>,
    ) {
        for request_id in request_ids {
            self.adopt_request(context, index, request_id);
            let state = &self.coordinators[index];
            if !state.request_ids.contains(&request_id) {
                context.send_to_coordinator(state.key, GatewayToCoordinator::Cancel { request_id });
            }
            self.count_retained_request(context, request_id, index);
        }
        if std::mem::take(&mut self.coordinators[index].may_report_retained) {
            self.finish_handover(context);
        }
    }

    /// Treats the request as dispatched, within the coordinator's credit. A false claim therefore
    /// costs no more than a dropped dispatch.
    pub(super) fn adopt_request(
        &mut self,
        context: &Context,
        index: CoordinatorIndex,
        id: RequestId,
    ) {
        let state = &self.coordinators[index];
        if state.may_report_retained
            && !state.request_ids.contains(&id)
            && self.requests.get(&id).is_some_and(|pending| {
                !pending.is_reauthorized
                    && !pending.has_stolen_key(context)
                    && self.groups[pending.group_index].entry.is_some()
                    && pending
                        .find_dispatch(index)
                        .is_none_or(|record| !record.has_failed)
                    && state.window.get_free_count(pending.class) > 0
                    && state.window.has_free_bytes(0, pending.get_size_bytes())
            })
        {
            context.metrics.adopted_requests.inc();
            if self.requests[&id].class == TrafficClass::Backfill {
                self.backfill_window.record_adopted_request();
            }
            self.record_adopted_dispatch(context, id, index);
        }
    }

    pub(super) fn is_awaiting_retained(&self, class: TrafficClass) -> bool {
        let timeout = self.coordinators.adoption_timeouts[class as usize];
        self.timers.contains(&Timer::Adoption(class))
            && self.coordinators.iter_responsive().any(|(_, state)| {
                let can_answer_in_time = state.distance.get_round_trip() < Some(timeout);
                state.has_sent_status && state.may_report_retained && can_answer_in_time
            })
    }

    /// Returns the least silence after which the leader lacks a coordinator. Call it once per comparison.
    ///
    /// A busy leader reads later than its idle followers. But one that
    /// has read nothing since the last comparison has no backlog, and uses the followers' timeout.
    pub(crate) fn take_leader_timeout(&mut self) -> Duration {
        MAX_SILENCE_TIMEOUT * u32::from(std::mem::take(&mut self.coordinators.has_new_message))
    }

    pub(crate) fn list_reachable_coordinators(
        &self,
        now: Duration,
        min_timeout: Duration,
    ) -> Vec<PublicKey> {
        self.coordinators
            .iter_reachable(now, min_timeout)
            .map(|state| state.key)
            .collect()
    }

    /// Returns whether requests are pending while no reachable coordinator has signers.
    pub(crate) fn is_isolated(&self, now: Duration, min_timeout: Duration) -> bool {
        !self.requests.is_empty()
            && !self
                .coordinators
                .iter_reachable(now, min_timeout)
                .any(|state| state.has_ready_signers)
    }

    pub(crate) fn has_requests(&self) -> bool {
        !self.requests.is_empty()
    }

    /// Returns whether a lease has ended there without an answer, and nothing was answered since its start.
    pub(crate) fn has_ignored_dispatch(&self, key: &PublicKey) -> bool {
        (self.coordinators.find_connected(key))
            .is_some_and(|index| self.coordinators[index].has_ignored_dispatch())
    }

    /// Returns `None` unless the coordinator is connected.
    pub(crate) fn get_coordinator_silence(
        &self,
        now: Duration,
        key: &PublicKey,
    ) -> Option<Duration> {
        Some(
            self.coordinators
                .get_silence(self.coordinators.find_connected(key)?, now),
        )
    }

    /// Returns the outstanding request count and the median latency of a coordinator.
    pub(crate) fn get_coordinator_load(&self, key: &PublicKey) -> (usize, Duration) {
        self.coordinators
            .find_connected(key)
            .map_or_else(Default::default, |index| {
                let state = &self.coordinators[index];
                let latency = state
                    .latency
                    .has_samples()
                    .then(|| state.latency.get_latency());
                (state.window.count_active(), latency.unwrap_or_default())
            })
    }

    /// Queues the requests that wait for this coordinator. It may still finish them, so a false
    /// alarm costs only the repeated work.
    fn fail_over_requests(&mut self, context: &Context, index: CoordinatorIndex, health: Health) {
        self.queues.record_new_credit();
        self.timers.set(Timer::PermitReview, context.now.monotonic);
        let requests = (self.coordinators[index].request_ids.iter())
            .map(|id| &self.requests[id])
            .filter(|pending| health == Health::Failed || pending.class != TrafficClass::Backfill)
            .filter(|pending| pending.is_running_at(index));
        let mut keys = Vec::from_iter(requests.map(|pending| pending.key));
        keys.sort_unstable();
        for key in keys {
            self.set_stage(context, key.id, Stage::Queued { is_probe: false });
        }
    }
}
