//! Times a demoted coordinator with copies of requests, so that no request waits for it.

use std::time::Duration;

use frostproof_protocol::{
    RequestId,
    wire::{DispatchBatch, GatewayToCoordinator, TrafficClass},
};

use super::{CoordinatorIndex, Dispatcher, GroupIndex, Timer};
use crate::context::Context;

/// After a late shadow request, the next starts this long after it did. One that is on time is followed at once.
const SHADOW_REQUEST_INTERVAL: Duration = Duration::from_millis(500);

/// A coordinator has at most one, outside its credit. Its signature is neither verified nor used,
/// since a coordinator that lies about it is demoted again by its first real results.
pub(super) struct ShadowRequest {
    request_id: RequestId,
    group_index: GroupIndex,
    sent_at: Duration,
}

impl Dispatcher {
    /// `batch` is about to go to the coordinator at `selected_index`.
    pub(super) fn start_shadow_request(
        &mut self,
        context: &mut Context,
        group_index: GroupIndex,
        selected_index: CoordinatorIndex,
        batch: &mut DispatchBatch,
    ) {
        let due = self.coordinators.iter_responsive().find(|(index, state)| {
            !state.is_preferred()
                && state.has_ready_signers
                && !state.rating.has_drop_penalty(context.now.monotonic)
                && *index != selected_index
                && !self.timers.contains(&Timer::ShadowRequest(*index))
        });
        if let Some((index, _)) = due {
            let sent_at = context.now.monotonic;
            self.timers.set(
                Timer::ShadowRequest(index),
                sent_at + SHADOW_REQUEST_INTERVAL.max(self.groups.get_live_timeout(group_index)),
            );
            self.coordinators[index].shadow_request = Some(ShadowRequest {
                request_id: batch.requests[0].request_id,
                group_index,
                sent_at,
            });
            // P4: the copy takes the attempt that a third covering set would.
            batch.allows_extra_sets = false;
            let copy = DispatchBatch {
                class: TrafficClass::Single,
                requests: batch.requests[..1].to_vec(),
                ..*batch
            };
            self.permit_shadow_request(context, copy.requests[0].request_id, index);
            context.send_dispatch(self.coordinators[index].key, copy);
        }
    }

    /// Called for each returned signature.
    pub(super) fn finish_shadow_request(
        &mut self,
        context: &Context,
        index: CoordinatorIndex,
        id: RequestId,
    ) {
        let Some(shadow_request) = self.coordinators[index]
            .shadow_request
            .take_if(|shadow_request| shadow_request.request_id == id)
        else {
            return;
        };
        let latency = context.now.monotonic.saturating_sub(shadow_request.sent_at);
        let is_late = self.record_result_latency(index, shadow_request.group_index, latency);
        self.coordinators.record_result(index, is_late);
        if !is_late {
            self.timers.cancel(Timer::ShadowRequest(index));
        }
    }

    pub(super) fn expire_shadow_request(&mut self, context: &mut Context, index: CoordinatorIndex) {
        let state = &mut self.coordinators[index];
        if let Some(ShadowRequest { request_id, .. }) = state.shadow_request.take() {
            if !state.request_ids.contains(&request_id) {
                context.send_to_coordinator(state.key, GatewayToCoordinator::Cancel { request_id });
            }
            self.coordinators.record_result(index, true);
        }
    }
}
