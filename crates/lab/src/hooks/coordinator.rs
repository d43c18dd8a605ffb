//! The chain as a coordinator's hooks.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use frostproof_coordinator::{Coordinator, Input, Output};
use frostproof_node::{Actions, Hooks};
use frostproof_protocol::{
    Manifest, PublicKey, get_public_key,
    wire::{GatewayToCoordinator, SignerToCoordinator, WireMessage},
};
use frostproof_transport::Connector;

use super::{Chain, Effect, HookContext, Role, Time, recorder};
use crate::adversary::Behavior;

/// Inputs and outputs name their own peers. The `peer` beside them only ties a delayed effect to
/// a link; for an output to several signers it is the coordinator's own key. An active stage gets
/// the elements of each batch singly.
pub struct CoordinatorRole;

impl Role for CoordinatorRole {
    type Incoming = Input;
    type Outgoing = Output;
}

impl Chain<CoordinatorRole> {
    pub fn for_coordinator(context: HookContext) -> Result<Self> {
        Self::build(context, Behavior::create_coordinator_adversary)
    }

    fn get_time(&self, monotonic: Duration) -> Time {
        let unix_ms = (self.context.get_unix_ms)(monotonic);
        Time { monotonic, unix_ms }
    }

    fn apply_effects(&mut self, now: Duration, actions: &mut Actions<Coordinator>) {
        let now = self.get_time(now);
        while let Some((_, effect)) = self.poll_effect(now) {
            match effect {
                Effect::Deliver(input) => actions.inputs.push_back(input),
                Effect::Send(output) => actions.outputs.push_back(output),
            }
        }
    }
}

/// Returns the messages of release 0.3.0 that `input` stands for.
fn split_input(input: Input) -> Vec<Input> {
    match input {
        Input::Signer(peer, message @ SignerToCoordinator::Replies(_)) => {
            let messages = message.convert_to_version_3().into_iter().flatten();
            Vec::from_iter(messages.map(|message| Input::Signer(peer, message)))
        }
        Input::Gateway(peer, message @ GatewayToCoordinator::DispatchBatch(_)) => {
            let messages = message.convert_to_version_3().into_iter().flatten();
            Vec::from_iter(messages.map(|message| Input::Gateway(peer, message)))
        }
        input => vec![input],
    }
}

impl Hooks<Coordinator> for Chain<CoordinatorRole> {
    fn intercept_input(&mut self, now: Duration, input: Input, actions: &mut Actions<Coordinator>) {
        let (Input::Connected(peer)
        | Input::Disconnected(peer)
        | Input::Drained(peer)
        | Input::Transferring(peer)
        | Input::Signer(peer, _)
        | Input::Gateway(peer, _)) = input;
        if self.has_active_stage(self.get_time(now)) {
            for input in split_input(input) {
                self.push_effect(peer, Effect::Deliver(input));
            }
        } else {
            self.push_effect(peer, Effect::Deliver(input));
        }
        self.apply_effects(now, actions);
    }

    fn intercept_output(
        &mut self,
        now: Duration,
        output: Output,
        manifest: &Manifest,
        actions: &mut Actions<Coordinator>,
    ) {
        let peer = match &output {
            Output::Event(event) => {
                if self.context.is_recording {
                    let now = self.get_time(now);
                    recorder::record_event(&self.context, manifest, now, event);
                }
                return actions.outputs.push_back(output);
            }
            Output::Gateway(peer, _) | Output::CloseLink(peer) => *peer,
            Output::Signers(peers, _) => match peers[..] {
                [peer] => peer,
                _ => get_public_key(&self.context.key),
            },
        };
        if self.has_active_stage(self.get_time(now)) {
            for output in output.split_rounds() {
                self.push_effect(peer, Effect::Send(output));
            }
        } else {
            self.push_effect(peer, Effect::Send(output));
        }
        self.apply_effects(now, actions);
    }

    fn observe_disconnect(&mut self, peer: PublicKey) {
        self.drop_delayed_effects(peer);
    }

    fn get_next_timeout(&self) -> Option<Duration> {
        self.get_next_deadline()
    }

    fn handle_timeout(&mut self, now: Duration, actions: &mut Actions<Coordinator>) {
        self.expire_timers(self.get_time(now));
        self.apply_effects(now, actions);
    }

    fn get_connector(&self) -> Arc<dyn Connector> {
        self.context.connector.clone()
    }
}
