//! A signer whose valid shares are late. Its pings are not, so only attempts reveal it.

use std::time::Duration;

use frostproof_protocol::PublicKey;
use rand::RngExt;
use serde::{Deserialize, Serialize};

use crate::hooks::{Effect, Interceptor, SignerPacket, SignerRole, Step};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Slow {
    #[serde(default)]
    delay_ms: u32,
    /// A further delay, uniform from zero to this.
    #[serde(default)]
    jitter_ms: u32,
}

impl Interceptor<SignerRole> for Slow {
    fn intercept_outgoing(
        &mut self,
        step: &mut Step<SignerRole>,
        peer: PublicKey,
        packet: SignerPacket,
    ) {
        let mut delay_ms = 0;
        if let Some(round) = step.draw_round(&packet) {
            step.record_round_injection(round);
            let jitter_ms = step.node.rng.random_range(0..=self.jitter_ms);
            delay_ms = u64::from(self.delay_ms) + u64::from(jitter_ms);
        }
        step.schedule_effect(Duration::from_millis(delay_ms), peer, Effect::Send(packet));
    }
}
