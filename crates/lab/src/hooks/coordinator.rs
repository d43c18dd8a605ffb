//! The chain as a coordinator's hooks.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use frostproof_coordinator::{HookContext as MachineContext, Hooks, Input, Output};
use frostproof_protocol::get_public_key;
use frostproof_transport::Connector;

use super::{Chain, Effect, HookContext, Role, Time, recorder};
use crate::adversary::Behavior;

/// Inputs and outputs name their own peers. The `peer` beside them only ties a delayed effect to
/// a link; for an output to several signers it is the coordinator's own key.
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

    fn apply_effects(&mut self, machine: &mut MachineContext<'_>) {
        let now = self.get_time(machine.now);
        while let Some((_, effect)) = self.poll_effect(now) {
            match effect {
                Effect::Deliver(input) => machine.deliver_input(input),
                Effect::Send(output) => machine.send_output(output),
            }
        }
    }
}

impl Hooks for Chain<CoordinatorRole> {
    fn intercept_input(&mut self, machine: &mut MachineContext<'_>, input: Input) {
        let peer = match &input {
            Input::Connected(peer) | Input::Disconnected(peer) => {
                self.drop_delayed_effects(*peer);
                *peer
            }
            Input::Signer(peer, _) | Input::Gateway(peer, _) => *peer,
        };
        self.push_effect(peer, Effect::Deliver(input));
        self.apply_effects(machine);
    }

    fn intercept_output(&mut self, machine: &mut MachineContext<'_>, output: Output) {
        let peer = match &output {
            Output::Event(event) => {
                if self.context.is_recording {
                    let now = self.get_time(machine.now);
                    recorder::record_event(&self.context, machine.manifest, now, event);
                }
                return machine.send_output(output);
            }
            Output::Gateway(peer, _) | Output::CloseLink(peer) => *peer,
            Output::Signers(peers, _) => match peers[..] {
                [peer] => peer,
                _ => get_public_key(machine.key),
            },
        };
        self.push_effect(peer, Effect::Send(output));
        self.apply_effects(machine);
    }

    fn get_next_timeout(&self) -> Option<Duration> {
        self.get_next_deadline()
    }

    fn handle_timeout(&mut self, machine: &mut MachineContext<'_>) {
        self.expire_timers(self.get_time(machine.now));
        self.apply_effects(machine);
    }

    fn get_connector(&self) -> Arc<dyn Connector> {
        self.context.connector.clone()
    }
}
