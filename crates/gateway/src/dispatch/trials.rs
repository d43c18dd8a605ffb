//! Times a demoted coordinator with copies of requests, so that no request waits for it.

use std::time::Duration;

use frostproof_protocol::{
    RequestId,
    wire::{Dispatch, GatewayToCoordinator},
};

use super::{CoordinatorIndex, Dispatcher, GroupIndex, Timer};
use crate::context::Context;

/// After a late trial, the next starts this long after it did. A punctual one is followed at once.
const TRIAL_INTERVAL: Duration = Duration::from_millis(500);

/// A coordinator has at most one, outside its credit. Its signature is neither verified nor used,
/// since a coordinator that lies about it is demoted again by its first real results.
pub(super) struct Trial {
    request_id: RequestId,
    group_index: GroupIndex,
    sent_at: Duration,
}

impl Dispatcher {
    /// `dispatch` is about to go to the coordinator at `selected_index`.
    pub(super) fn start_trial(
        &mut self,
        context: &mut Context,
        request_id: RequestId,
        selected_index: CoordinatorIndex,
        dispatch: &Dispatch,
    ) {
        let due = self.coordinators.iter_responsive().find(|(index, state)| {
            !state.is_preferred()
                && state.has_ready_signers
                && *index != selected_index
                && !self.timers.contains(&Timer::Trial(*index))
        });
        if let Some((index, _)) = due
            && let pending = &self.requests[&request_id]
            && pending.is_representative()
        {
            let sent_at = context.now.monotonic;
            self.timers.set(
                Timer::Trial(index),
                sent_at + TRIAL_INTERVAL.max(self.groups.get_timeout(pending.group_index, 0)),
            );
            self.coordinators[index].trial = Some(Trial {
                request_id,
                group_index: pending.group_index,
                sent_at,
            });
            context.send_dispatch(self.coordinators[index].key, Box::new(dispatch.clone()));
        }
    }

    /// Called for each returned signature.
    pub(super) fn finish_trial(
        &mut self,
        context: &Context,
        index: CoordinatorIndex,
        id: RequestId,
    ) {
        let Some(trial) = self.coordinators[index]
            .trial
            .take_if(|trial| trial.request_id == id)
        else {
            return;
        };
        let latency = context.now.monotonic.saturating_sub(trial.sent_at);
        let is_late = self.coordinators.record_latency(index, latency)
            || self.groups.is_outlier(trial.group_index, latency);
        self.coordinators.record_result(index, is_late);
        if !is_late {
            self.timers.cancel(Timer::Trial(index));
        }
    }

    pub(super) fn expire_trial(&mut self, context: &mut Context, index: CoordinatorIndex) {
        let state = &mut self.coordinators[index];
        if let Some(Trial { request_id, .. }) = state.trial.take() {
            if !state.request_ids.contains(&request_id) {
                context.send_to_coordinator(state.key, GatewayToCoordinator::Cancel { request_id });
            }
            self.coordinators.record_result(index, true);
        }
    }
}
