//! What a node needs to authenticate an edition's gateways without its content.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::{FormerGateway, GatewayEntry, Manifest};
use crate::{Canonical, Hash, Name, PublicKey};

/// The registry signs it. A signature does not show that the edition was committed.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EditionHeader {
    pub deployment_id: Name,
    pub serial: u64,
    /// [`Manifest::get_digest`].
    pub digest: Hash,
    pub gateways: Vec<GatewayEntry>,
    pub stolen_keys: Vec<PublicKey>,
}

impl Canonical for EditionHeader {
    const DOMAIN_TAG: &'static str = "frostproof/v1/edition-header";
}

impl Manifest {
    /// Needs the whole manifest, not an extract. Blocks like [`Self::get_digest`].
    pub fn build_edition_header(&self) -> EditionHeader {
        EditionHeader {
            deployment_id: self.document.deployment_id.clone(),
            serial: self.document.serial,
            digest: self.get_digest(),
            gateways: self.document.gateways.clone(),
            stolen_keys: self.iter_stolen_keys().collect(),
        }
    }

    pub fn iter_stolen_keys(&self) -> impl Iterator<Item = PublicKey> {
        (self.document.requesters.iter())
            .filter(|entry| entry.former_gateway == Some(FormerGateway::Stolen))
            .map(|entry| entry.key)
    }
}
