//! What the leader and a follower exchange about a forwarded peer, on links of version 4.

use borsh::{BorshDeserialize, BorshSerialize};
use frostproof_protocol::{
    Hash, PublicKey,
    wire::{
        CoordinatorToGateway, GatewayToCoordinator, GatewayToSigner, SignerToGateway, WireMessage,
    },
};

use crate::Document;

/// Stands for one link to `peer`. No other route has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RouteId {
    pub peer: PublicKey,
    pub term: u64,
    pub number: u64,
}

/// The discriminants are the first byte of a frame, which differs from that of the links' other protocols.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum LeaderToFollower {
    Open(RouteId) = 0x40,
    /// The follower closes its link to the peer, which then forgets the term that was announced on it.
    Close(RouteId),
    /// Answers a `Heartbeat` from a follower to which the sender has no route.
    CloseAll,
    ToCoordinator(RouteId, GatewayToCoordinator),
    ToSigner(RouteId, GatewayToSigner),
    /// The follower reads it from its own store.
    Document(RouteId, Document),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum FollowerToLeader {
    Closed(RouteId) = 0x60,
    FromCoordinator(RouteId, CoordinatorToGateway),
    FromSigner(RouteId, SignerToGateway),
    /// Sent while a route is open. Lists the coordinators whose large message is still arriving.
    Heartbeat {
        sending_keys: Vec<PublicKey>,
    },
}

impl WireMessage for LeaderToFollower {
    fn needs_version_5(&self) -> bool {
        match self {
            Self::ToCoordinator(_, message) => message.needs_version_5(),
            Self::ToSigner(_, message) => message.needs_version_5(),
            _ => false,
        }
    }

    fn get_payload_owner(&self) -> Option<Hash> {
        match self {
            Self::ToCoordinator(_, message) => message.get_payload_owner(),
            _ => None,
        }
    }
}

impl WireMessage for FollowerToLeader {
    fn needs_version_5(&self) -> bool {
        matches!(self, Self::FromCoordinator(_, message) if message.needs_version_5())
    }

    fn get_payload_owner(&self) -> Option<Hash> {
        match self {
            Self::FromCoordinator(_, message) => message.get_payload_owner(),
            Self::FromSigner(_, message) => message.get_payload_owner(),
            Self::Closed(_) | Self::Heartbeat { .. } => None,
        }
    }
}
