//! A coordinator that ignores dispatches, while its heartbeats stay on time (P2).

use frostproof_coordinator::Input;
use frostproof_protocol::{PublicKey, wire::GatewayToCoordinator};
use serde::{Deserialize, Serialize};

use crate::hooks::{CoordinatorRole, Interceptor, Step};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DropRequest {}

impl Interceptor<CoordinatorRole> for DropRequest {
    fn intercept_incoming(
        &mut self,
        step: &mut Step<CoordinatorRole>,
        peer: PublicKey,
        input: Input,
    ) {
        if let Input::Gateway(_, GatewayToCoordinator::Dispatch(dispatch)) = &input
            && let Some(group) = step.draw_group(&dispatch.descriptor_hash)
        {
            return step.record_request_injection(&group, dispatch.request_id);
        }
        step.deliver(peer, input);
    }
}
