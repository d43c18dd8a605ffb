//! A coordinator that saves one authorized request of each group and, once the behavior starts,
//! runs them all at once. With `equivocate`, it reaches as many groups as it can before its ban.

use std::collections::BTreeMap;

use frostproof_coordinator::Input;
use frostproof_protocol::{
    Hash, PublicKey, RequestId,
    wire::{Dispatch, GatewayToCoordinator},
};
use rand::RngExt;
use serde::{Deserialize, Serialize};

use crate::hooks::{CoordinatorRole, Interceptor, Step};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReplayAllGroups {
    /// By descriptor hash, each with the key of the gateway that sent it.
    #[serde(skip)]
    dispatches: BTreeMap<Hash, (PublicKey, Box<Dispatch>)>,
}

impl Interceptor<CoordinatorRole> for ReplayAllGroups {
    fn intercept_incoming(
        &mut self,
        step: &mut Step<CoordinatorRole>,
        peer: PublicKey,
        input: Input,
    ) {
        let dispatch = match &input {
            Input::Gateway(_, GatewayToCoordinator::Dispatch(dispatch)) => Some(dispatch),
            _ => None,
        };
        // Any input starts the replay, since a round in progress can cause the ban before the next dispatch.
        if (dispatch.is_some() || !self.dispatches.is_empty()) && step.draw_trigger(None) {
            for (descriptor_hash, (gateway, mut dispatch)) in std::mem::take(&mut self.dispatches) {
                dispatch.request_id = RequestId(step.node.rng.random());
                if let Some(group) = step.node.manifest.get_group_by_hash(&descriptor_hash) {
                    step.record_request_injection(group, dispatch.request_id);
                }
                let message = GatewayToCoordinator::Dispatch(dispatch);
                step.deliver(gateway, Input::Gateway(gateway, message));
            }
        } else if let Some(dispatch) = dispatch {
            (self.dispatches).insert(dispatch.descriptor_hash, (peer, dispatch.clone()));
        }
        step.deliver(peer, input);
    }
}
