//! What a link needs to know about a message: who understands it, and whether it may be overtaken.

use borsh::BorshSerialize;

use super::{
    CoordinatorToGateway, CoordinatorToSigner, GatewayToCoordinator, GatewayToSigner,
    SignerToCoordinator, SignerToGateway,
};
use crate::{Evidence, Hash};

pub trait WireMessage: BorshSerialize {
    /// Returns whether a link of version 3 drops the message, which release 0.3.0 cannot decode.
    fn requires_version_4(&self) -> bool {
        false
    }

    /// Returns the descriptor hash of the group whose payload the message carries. Later messages
    /// may overtake such a message.
    fn get_payload_owner(&self) -> Option<Hash> {
        None
    }
}

impl WireMessage for CoordinatorToSigner {
    fn get_payload_owner(&self) -> Option<Hash> {
        match self {
            Self::Sign(request) => Some(request.descriptor_hash),
            Self::SignBatch(batch) => Some(batch.first.descriptor_hash),
            _ => None,
        }
    }
}

impl WireMessage for SignerToCoordinator {}

impl WireMessage for GatewayToCoordinator {
    fn requires_version_4(&self) -> bool {
        matches!(self, Self::OmitMembers { .. })
    }

    fn get_payload_owner(&self) -> Option<Hash> {
        match self {
            Self::Dispatch(dispatch) => Some(dispatch.descriptor_hash),
            _ => None,
        }
    }
}

impl WireMessage for CoordinatorToGateway {
    fn get_payload_owner(&self) -> Option<Hash> {
        match self {
            Self::Transcript(transcript) => Some(transcript.package.descriptor_hash),
            _ => None,
        }
    }
}

impl WireMessage for GatewayToSigner {
    fn get_payload_owner(&self) -> Option<Hash> {
        match self {
            Self::Case(case) => Some(case.proof.package.descriptor_hash),
            Self::Evidence(Evidence::Exclusion(bundle)) => {
                Some(bundle.proof.package.descriptor_hash)
            }
            _ => None,
        }
    }
}

impl WireMessage for SignerToGateway {
    fn get_payload_owner(&self) -> Option<Hash> {
        match self {
            Self::Transcript(transcript) => Some(transcript.package.descriptor_hash),
            Self::Exclusion(bundle) => Some(bundle.proof.package.descriptor_hash),
            _ => None,
        }
    }
}
