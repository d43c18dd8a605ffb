//! A signer that keeps its links open and does not answer. It must never be accused (S1).

use frostproof_protocol::{PublicKey, wire::SignerToCoordinator};
use frostproof_signer::Outgoing;
use serde::{Deserialize, Serialize};

use crate::hooks::{Interceptor, SignerPacket, SignerRole, Step};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Silent {
    #[serde(default)]
    phase: Phase,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Phase {
    /// Withholds shares, and stays selectable by sending commitments and answering pings.
    Share,
    #[default]
    All,
}

impl Silent {
    pub(crate) fn is_answering_cases(&self) -> bool {
        self.phase == Phase::Share
    }
}

impl Interceptor<SignerRole> for Silent {
    fn intercept_outgoing(
        &mut self,
        step: &mut Step<SignerRole>,
        peer: PublicKey,
        packet: SignerPacket,
    ) {
        let group = packet.round.as_ref().map(|round| round.group.get_id());
        let is_affected = self.phase == Phase::All || group.is_some();
        if !(is_affected && step.draw_trigger(group)) {
            return step.send(peer, packet);
        }
        if let Some(round) = &packet.round {
            step.record_round_injection(round);
        }
        if let Outgoing::Coordinator(SignerToCoordinator::Reply {
            replacement: Some(commitment),
            ..
        }) = packet.message
            && self.phase == Phase::Share
        {
            let message = SignerToCoordinator::Commitments {
                commitments: vec![commitment],
                replaces_pool: false,
            };
            step.send(peer, Outgoing::Coordinator(message).into());
        }
    }
}
