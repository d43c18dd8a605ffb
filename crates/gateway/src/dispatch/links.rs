//! Follows the coordinators' links and heartbeats, and adopts what they kept from an earlier leader.

use std::time::Duration;

use frostproof_protocol::{
    PublicKey, RequestId,
    wire::{Credit, GatewayToCoordinator},
};

use super::{
    CoordinatorIndex, DispatchState, Dispatcher, Stage, Timer,
    coordinators::{HEARTBEAT_INTERVAL, MAX_SILENCE_TIMEOUT},
};
use crate::context::Context;

/// The more work a new leader could repeat, the more heartbeat intervals it waits for `Retained`.
const REQUESTS_PER_ADOPTION_INTERVAL: usize = 256;

impl Dispatcher {
    pub(crate) fn start_term(&mut self, context: &Context) {
        self.coordinators.term_started_at = context.now.monotonic;
        self.coordinators.last_progress_at = context.now.monotonic;
        let interval_count = self.requests.len().div_ceil(REQUESTS_PER_ADOPTION_INTERVAL) as u32;
        if interval_count > 0 {
            self.timers.set(
                Timer::Adoption,
                context.now.monotonic
                    + (HEARTBEAT_INTERVAL * interval_count).min(MAX_SILENCE_TIMEOUT),
            );
        }
    }

    pub(crate) fn add_coordinator(&mut self, context: &Context, key: PublicKey) {
        self.remove_coordinator(context, &key);
        let was_isolated = self.coordinators.iter_responsive().next().is_none();
        let index = self.coordinators.connect(key, context.now.monotonic);
        self.coordinators.demote_returning(index);
        self.has_new_credit = true;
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
        self.fail_over_requests(context, index);
        while let Some(id) = self.coordinators[index].request_ids.pop_first() {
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
        self.has_new_credit |= self
            .coordinators
            .record_message(index, context.now.monotonic);
        // Long latencies mean busy machines, where stalls are common and a false alarm repeats much work.
        let min_timeout = self.groups.get_latency() / 2;
        while let Some(silent_index) = self.coordinators.take_silent(min_timeout) {
            self.fail_over_requests(context, silent_index);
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
        let state = &mut self.coordinators[index];
        state.record_heartbeat(context.now.monotonic);
        state.has_sent_status = true;
        state.window.set_credit(credit);
        self.has_new_credit = true;
        let had_ready_signers =
            std::mem::replace(&mut state.has_ready_signers, ready_signer_count > 0);
        match (had_ready_signers, ready_signer_count) {
            (true, 0) => self.fail_over_requests(context, index),
            (false, 1..) => self.coordinators.demote_returning(index),
            _ => {}
        }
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
        }
        self.coordinators[index].may_report_retained = false;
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
            && state.window.get_free_count() > 0
            && self.requests.get(&id).is_some_and(|pending| {
                !pending.is_reauthorized
                    && self.groups[pending.group_index].entry.is_some()
                    && pending
                        .find_dispatch(index)
                        .is_none_or(|record| !record.has_failed)
                    && state.window.has_room(
                        Default::default(),
                        pending.get_size_bytes(),
                        Default::default(),
                    )
            })
        {
            context.metrics.adopted_requests.inc();
            self.start_dispatch(context, id, index, false);
        }
    }

    pub(super) fn is_awaiting_retained(&self) -> bool {
        (self.coordinators.iter_responsive())
            .any(|(_, state)| state.has_sent_status && state.may_report_retained)
            && self.timers.contains(&Timer::Adoption)
    }

    /// Returns the least silence after which the leader lacks a coordinator. Call it once per comparison.
    ///
    /// A busy leader reads later than its idle followers, and so would its successor. But one that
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

    pub(crate) fn has_recent_progress(&self, now: Duration) -> bool {
        now < self.coordinators.last_progress_at + MAX_SILENCE_TIMEOUT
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
                (state.window.used.request_count, latency.unwrap_or_default())
            })
    }

    /// Queues the requests that wait for this coordinator. It may still finish them, so a false
    /// alarm costs only the repeated work.
    fn fail_over_requests(&mut self, context: &Context, index: CoordinatorIndex) {
        self.has_new_credit = true;
        let ids = self.coordinators[index].request_ids.iter().copied();
        for id in Vec::from_iter(ids.filter(|id| self.requests[id].is_running_at(index))) {
            self.set_stage(context, id, Stage::Queued { is_probe: false });
        }
    }
}
