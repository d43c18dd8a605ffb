//! A coordinator that has one authorized statement signed again and again, under invented request
//! ids. It gains no new signed message, and must not starve other requests or fill audit logs.

use std::{num::NonZeroU32, sync::Arc, time::Duration};

use frostproof_coordinator::Input;
use frostproof_protocol::{
    Group, PublicKey, RequestId,
    wire::{Dispatch, GatewayToCoordinator},
};
use rand::RngExt;
use serde::{Deserialize, Serialize};

use crate::hooks::{CoordinatorRole, Interceptor, Step};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReplayAuthorization {
    #[serde(default = "get_default_interval_ms")]
    interval_ms: NonZeroU32,
    #[serde(skip)]
    leader: Option<PublicKey>,
    #[serde(skip)]
    replay: Option<Replay>,
}

fn get_default_interval_ms() -> NonZeroU32 {
    const { NonZeroU32::new(10).unwrap() }
}

#[derive(Clone, Debug)]
struct Replay {
    group: Arc<Group>,
    dispatch: Box<Dispatch>,
    due_at: Duration,
}

impl Interceptor<CoordinatorRole> for ReplayAuthorization {
    fn intercept_incoming(
        &mut self,
        step: &mut Step<CoordinatorRole>,
        peer: PublicKey,
        input: Input,
    ) {
        if let Input::Gateway(_, GatewayToCoordinator::Dispatch(dispatch)) = &input {
            self.leader = Some(peer);
            if self.replay.is_none() {
                self.replay = step
                    .draw_group(&dispatch.descriptor_hash)
                    .map(|group| Replay {
                        group,
                        dispatch: dispatch.clone(),
                        due_at: step.now.monotonic,
                    });
            }
        }
        step.deliver(peer, input);
    }

    fn get_next_timeout(&self) -> Option<Duration> {
        self.replay.as_ref().map(|replay| replay.due_at)
    }

    fn handle_timeout(&mut self, step: &mut Step<CoordinatorRole>) {
        let (Some(replay), Some(leader)) = (&mut self.replay, self.leader) else {
            return;
        };
        replay.due_at = step.now.monotonic + Duration::from_millis(self.interval_ms.get().into());
        replay.dispatch.request_id = RequestId(step.node.rng.random());
        step.record_request_injection(&replay.group, replay.dispatch.request_id);
        let message = GatewayToCoordinator::Dispatch(replay.dispatch.clone());
        step.deliver(leader, Input::Gateway(leader, message));
    }
}
