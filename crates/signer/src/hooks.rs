//! What passes through a signer's hooks.
//!
//! [`Signer`] calls the hooks itself, so one implementation works under the driver
//! and under a simulator.

use std::sync::Arc;

use frostproof_node::StateMachine;
use frostproof_protocol::{
    Case, CommitmentPackage, Group, Hash, PackageCommitment, PublicKey, RoundHeader, Signed,
    wire::{CoordinatorToSigner, GatewayToSigner, SignerToCoordinator, SignerToGateway},
};

use crate::{Output, Signer, Time};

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

pub enum Cause<'a> {
    /// Of a reply that carries an envelope.
    Round(SignedRound<'a>),
    /// Of the answer to a case.
    Case(&'a Case),
}

/// Only [`Output::Send`] is intercepted.
impl StateMachine for Signer {
    type Time = Time;
    type Input = (PublicKey, Incoming);
    type Output = Output;
    type Cause<'a> = Option<Cause<'a>>;
}
