//! A coordinator that holds each finished signature back, while its heartbeats stay on time.

use std::time::Duration;

use frostproof_coordinator::Output;
use frostproof_protocol::{PublicKey, wire::CoordinatorToGateway};
use serde::{Deserialize, Serialize};

use super::tampering::RecentRounds;
use crate::hooks::{CoordinatorRole, Effect, Interceptor, Step};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SlowResult {
    delay_ms: u32,
    #[serde(skip)]
    rounds: RecentRounds,
}

impl Interceptor<CoordinatorRole> for SlowResult {
    fn intercept_outgoing(
        &mut self,
        step: &mut Step<CoordinatorRole>,
        peer: PublicKey,
        output: Output,
    ) {
        self.rounds.record_output(&output);
        let mut delay = Duration::ZERO;
        if let Output::Gateway(_, CoordinatorToGateway::Signed { request_id, .. }) = &output
            && let Some(request) = self.rounds.find_request(*request_id)
            && let Some(group) = step.draw_group(&request.descriptor_hash)
        {
            delay = Duration::from_millis(self.delay_ms.into());
            step.record_package_injection(&group, request);
        }
        step.schedule_effect(delay, peer, Effect::Send(output));
    }
}
