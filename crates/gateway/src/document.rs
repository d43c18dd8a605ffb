//! The messages to signers that contain a payload.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use frostproof_protocol::{Hash, wire::GatewayToSigner};
use frostproof_store::{CaseKey, StoreReader};

/// Names a stored case or bundle. The driver loads it when the signer's link has room, so that any
/// number of them can wait for a slow signer, and the state machine never reads the disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Document {
    Case(CaseKey),
    Evidence {
        evidence_id: Hash,
        /// `None` for a ban.
        descriptor_hash: Option<Hash>,
    },
}

impl Document {
    /// Returns `None` for a case that has been closed.
    pub fn load_message(&self, reader: &StoreReader) -> io::Result<Option<GatewayToSigner>> {
        Ok(match self {
            Self::Case(key) => (reader.get_open_case(key))
                .map(|record| GatewayToSigner::Case(Box::new(record.case.clone()))),
            Self::Evidence { evidence_id, .. } => {
                let evidence = reader.get_evidence(evidence_id)?;
                Some(GatewayToSigner::Evidence(
                    evidence.ok_or(io::ErrorKind::NotFound)?,
                ))
            }
        })
    }

    pub(crate) fn get_descriptor_hash(&self) -> Option<Hash> {
        match self {
            Self::Case(key) => Some(key.accused.descriptor_hash),
            Self::Evidence {
                descriptor_hash, ..
            } => *descriptor_hash,
        }
    }
}
