//! Relays each coordinator's hints about stalled signers to the others, which then avoid those signers
//! until they answer a ping.

use std::collections::HashMap;

use frostproof_node::TokenBucket;
use frostproof_protocol::{PublicKey, wire::GatewayToCoordinator};

use crate::context::Context;

/// For each coordinator. More stalls than these have a common cause, which the others see themselves.
const HINTS_PER_SECOND: f64 = 100.0;

/// Has at most one entry for each coordinator of the manifest.
#[derive(Default)]
pub(crate) struct StallHints(HashMap<PublicKey, TokenBucket>);

impl StallHints {
    pub(crate) fn relay_hint(
        &mut self,
        context: &mut Context,
        sender: PublicKey,
        signer: PublicKey,
    ) {
        let budget = (self.0.entry(sender))
            .or_insert_with(|| TokenBucket::new(HINTS_PER_SECOND, HINTS_PER_SECOND));
        if budget.try_take(context.now.monotonic, 1.0) {
            context.send_to_all_coordinators(&GatewayToCoordinator::SignerStalled(signer));
        }
    }
}
