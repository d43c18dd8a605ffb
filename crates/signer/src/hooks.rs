//! Interception points for recording, delays and adversaries. Production uses [`NoHooks`].
//!
//! [`Signer`](crate::Signer) calls the hooks itself, so one implementation works under the driver
//! and under a simulator.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use frostproof_protocol::{
    Case, CommitmentPackage, Group, Hash, PackageCommitment, PublicKey, RoundHeader, Signed,
    wire::{
        CaseAnswer, CoordinatorToSigner, GatewayToSigner, SignerToCoordinator, SignerToGateway,
    },
};
use frostproof_transport::{Connector, TcpConnector};

use crate::{Output, Time};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Incoming {
    Coordinator(CoordinatorToSigner),
    Gateway(GatewayToSigner),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outgoing {
    Coordinator(SignerToCoordinator),
    Gateway(SignerToGateway),
}

/// The round of an outgoing envelope.
#[derive(Clone, Copy, Debug)]
pub struct SignedRound<'a> {
    pub group: &'a Arc<Group>,
    pub statement_hash: Hash,
    pub package: &'a CommitmentPackage,
    pub header: &'a Signed<RoundHeader>,
    /// This signer's entry of `package.commitments`.
    pub commitment: &'a PackageCommitment,
}

/// The effects of the state machine and its hooks. What a hook adds is not intercepted again.
#[derive(Default)]
pub struct Actions {
    pub(crate) deliveries: VecDeque<(PublicKey, Incoming)>,
    pub(crate) outputs: VecDeque<Output>,
}

impl Actions {
    /// Passes `message` to the state machine as if `peer` had sent it.
    pub fn deliver(&mut self, peer: PublicKey, message: Incoming) {
        self.deliveries.push_back((peer, message));
    }

    /// Sends `message` on the current link to `peer`, if there is one.
    pub fn send(&mut self, peer: PublicKey, message: Outgoing) {
        self.outputs.push_back(Output::Send { peer, message });
    }
}

/// Every method defaults to honest behavior. To delay a message, keep it and pass it on from
/// [`Hooks::handle_timeout`].
pub trait Hooks: Send + 'static {
    fn get_connector(&self) -> Arc<dyn Connector> {
        Arc::new(TcpConnector)
    }

    fn intercept_incoming(
        &mut self,
        _now: Time,
        peer: PublicKey,
        message: Incoming,
        actions: &mut Actions,
    ) {
        actions.deliver(peer, message);
    }

    /// `round` is set if and only if `message` carries an envelope.
    fn intercept_outgoing(
        &mut self,
        _now: Time,
        peer: PublicKey,
        message: Outgoing,
        _round: Option<SignedRound<'_>>,
        actions: &mut Actions,
    ) {
        actions.send(peer, message);
    }

    /// Called before `answer` is sent.
    fn observe_case(&mut self, _now: Time, _case: &Case, _answer: &CaseAnswer) {}

    /// Called when the link to `peer` ends. Messages that were delayed for it are obsolete.
    fn observe_disconnect(&mut self, _now: Time, _peer: PublicKey) {}

    /// Returns the monotonic time at which [`Hooks::handle_timeout`] is due.
    fn get_next_timeout(&self) -> Option<Duration> {
        None
    }

    fn handle_timeout(&mut self, _now: Time, _actions: &mut Actions) {}
}

#[derive(Clone, Copy, Debug, Default)]
pub struct NoHooks;

impl Hooks for NoHooks {}
