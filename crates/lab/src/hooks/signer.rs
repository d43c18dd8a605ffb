//! The chain as a signer's hooks.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use frostproof_protocol::{
    CommitmentPackage, Group, Hash, PackageCommitment, PublicKey, RoundHeader, ShareEnvelope,
    Signed,
    wire::{RoundOutcome, SignerToCoordinator, SignerToGateway},
};
use frostproof_signer::{Actions, Cause, Hooks, Incoming, Outgoing, Output, Signer};
use frostproof_transport::Connector;

use super::{Chain, Effect, HookContext, Role, Time, recorder};
use crate::adversary::Behavior;

pub struct SignerRole;

impl Role for SignerRole {
    type Incoming = Incoming;
    type Outgoing = SignerPacket;
}

/// An outgoing message, with its round if it carries an envelope.
#[derive(Clone, Debug)]
pub struct SignerPacket {
    pub message: Outgoing,
    pub round: Option<EnvelopeRound>,
}

#[derive(Clone, Debug)]
pub struct EnvelopeRound {
    pub group: Arc<Group>,
    pub statement_hash: Hash,
    pub package: CommitmentPackage,
    pub header: Signed<RoundHeader>,
    /// This signer's entry of `package.commitments`.
    pub commitment: PackageCommitment,
    /// Set by a behavior that makes the envelope convict its sender.
    pub injected_invalid: bool,
}

impl SignerPacket {
    pub fn get_share_mut(&mut self) -> Option<(&mut Signed<ShareEnvelope>, &mut EnvelopeRound)> {
        match &mut self.message {
            Outgoing::Coordinator(SignerToCoordinator::Reply {
                outcome: RoundOutcome::Share(envelope),
                ..
            }) => Some((envelope, self.round.as_mut()?)),
            _ => None,
        }
    }
}

impl From<Outgoing> for SignerPacket {
    fn from(message: Outgoing) -> Self {
        Self {
            message,
            round: None,
        }
    }
}

impl Chain<SignerRole> {
    pub fn for_signer(context: HookContext) -> Result<Self> {
        let mut chain = Self::build(context, Behavior::create_signer_adversary)?;
        if chain.context.is_recording {
            chain.push_stage(recorder::EnvelopeRecorder);
        }
        Ok(chain)
    }

    /// The checker compares the times of different nodes, so no record may follow a jump of the node's clock.
    fn correct_time(&self, now: Time) -> Time {
        let unix_ms = (self.context.get_unix_ms)(now.monotonic);
        Time { unix_ms, ..now }
    }

    fn apply_effects(&mut self, now: Time, actions: &mut Actions<Signer>) {
        let now = self.correct_time(now);
        while let Some((peer, effect)) = self.poll_effect(now) {
            match effect {
                Effect::Deliver(message) => actions.inputs.push_back((peer, message)),
                Effect::Send(packet) => actions.outputs.push_back(Output::Send {
                    peer,
                    message: packet.message,
                }),
            }
        }
    }
}

impl Hooks<Signer> for Chain<SignerRole> {
    fn get_connector(&self) -> Arc<dyn Connector> {
        self.context.connector.clone()
    }

    fn intercept_input(
        &mut self,
        now: Time,
        (peer, message): (PublicKey, Incoming),
        actions: &mut Actions<Signer>,
    ) {
        self.push_effect(peer, Effect::Deliver(message));
        self.apply_effects(now, actions);
    }

    fn intercept_output(
        &mut self,
        now: Time,
        output: Output,
        cause: Option<Cause<'_>>,
        actions: &mut Actions<Signer>,
    ) {
        let now = self.correct_time(now);
        let Output::Send { peer, message } = output else {
            return actions.outputs.push_back(output);
        };
        let round = match (cause, &message) {
            (Some(Cause::Round(round)), _) => Some(round),
            (
                Some(Cause::Case(case)),
                Outgoing::Gateway(SignerToGateway::CaseAnswer { answer, .. }),
            ) if self.context.is_recording => {
                recorder::record_case(&self.context, now, case, answer);
                None
            }
            _ => None,
        };
        let round = round.map(|round| EnvelopeRound {
            group: round.group.clone(),
            statement_hash: round.statement_hash,
            package: round.package.clone(),
            header: *round.header,
            commitment: *round.commitment,
            injected_invalid: false,
        });
        self.push_effect(peer, Effect::Send(SignerPacket { message, round }));
        self.apply_effects(now, actions);
    }

    fn observe_disconnect(&mut self, peer: PublicKey) {
        self.drop_delayed_effects(peer);
    }

    fn get_next_timeout(&self) -> Option<Duration> {
        self.get_next_deadline()
    }

    fn handle_timeout(&mut self, now: Time, actions: &mut Actions<Signer>) {
        self.expire_timers(now);
        self.apply_effects(now, actions);
    }
}
