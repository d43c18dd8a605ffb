//! What a link needs to know about a message: who understands it, and whether it may be overtaken.

use borsh::BorshSerialize;

use super::{
    CoordinatorToGateway, CoordinatorToSigner, GatewayToCoordinator, GatewayToSigner,
    SignerToCoordinator, SignerToGateway,
};
use crate::{Evidence, Hash};

pub trait WireMessage: BorshSerialize + Sized {
    /// Link version 1 has this many variants. Later ones are appended.
    const VERSION_1_VARIANT_COUNT: u8;

    /// Returns whether links below version 3 drop the message. An answer on the link of its query
    /// needs no such check.
    fn requires_version_3(&self) -> bool {
        false
    }

    /// Returns what a peer of link version 1 receives in place of a later variant.
    fn downgrade_message(&self) -> Vec<Self> {
        Vec::new()
    }

    /// Returns the descriptor hash of the group whose payload the message carries. Later messages
    /// may overtake such a message.
    fn get_payload_owner(&self) -> Option<Hash> {
        None
    }
}

impl WireMessage for CoordinatorToSigner {
    const VERSION_1_VARIANT_COUNT: u8 = 3;

    fn requires_version_3(&self) -> bool {
        matches!(self, Self::QueryDecline { .. })
    }

    fn downgrade_message(&self) -> Vec<Self> {
        let Self::SignBatch(batch) = self.clone() else {
            return Vec::new();
        };
        batch
            .into_requests()
            .into_iter()
            .map(Box::new)
            .map(Self::Sign)
            .collect()
    }

    fn get_payload_owner(&self) -> Option<Hash> {
        match self {
            Self::Sign(request) => Some(request.descriptor_hash),
            Self::SignBatch(batch) => Some(batch.first.descriptor_hash),
            _ => None,
        }
    }
}

impl WireMessage for SignerToCoordinator {
    const VERSION_1_VARIANT_COUNT: u8 = 3;
}

impl WireMessage for GatewayToCoordinator {
    const VERSION_1_VARIANT_COUNT: u8 = 8;

    fn requires_version_3(&self) -> bool {
        matches!(self, Self::QueryDecline { .. })
    }

    fn get_payload_owner(&self) -> Option<Hash> {
        match self {
            Self::Dispatch(dispatch) => Some(dispatch.descriptor_hash),
            _ => None,
        }
    }
}

impl WireMessage for CoordinatorToGateway {
    const VERSION_1_VARIANT_COUNT: u8 = 6;

    fn requires_version_3(&self) -> bool {
        matches!(self, Self::DeclineStatus { .. })
    }

    fn get_payload_owner(&self) -> Option<Hash> {
        match self {
            Self::Transcript(transcript) => Some(transcript.package.descriptor_hash),
            _ => None,
        }
    }
}

impl WireMessage for GatewayToSigner {
    const VERSION_1_VARIANT_COUNT: u8 = 3;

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
    const VERSION_1_VARIANT_COUNT: u8 = 5;

    fn requires_version_3(&self) -> bool {
        matches!(self, Self::SlowDenial(_))
    }

    fn get_payload_owner(&self) -> Option<Hash> {
        match self {
            Self::Transcript(transcript) => Some(transcript.package.descriptor_hash),
            Self::Exclusion(bundle) => Some(bundle.proof.package.descriptor_hash),
            _ => None,
        }
    }
}
