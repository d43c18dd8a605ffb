//! The gateway leader, for signers that send to it unasked.

use frostproof_protocol::{PublicKey, wire::GatewayToSigner};
use frostproof_signer::Incoming;

#[derive(Clone, Debug, Default)]
pub(super) struct Leader(Option<(u64, PublicKey)>);

impl Leader {
    pub(super) fn observe_message(&mut self, peer: PublicKey, message: &Incoming) {
        if let Incoming::Gateway(GatewayToSigner::Leader { term, .. }) = message {
            self.0 = self.0.max(Some((*term, peer)));
        }
    }

    pub(super) fn get_key(&self) -> Option<PublicKey> {
        self.0.map(|(_, key)| key)
    }
}
