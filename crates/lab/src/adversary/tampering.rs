//! What several adversaries share: altered envelopes, altered packages and remembered rounds.

use std::{collections::VecDeque, sync::Arc};

use frostproof_coordinator::{Output, PreparedRound, RoundInput};
use frostproof_frost::MessageSigner;
use frostproof_protocol::{
    Group, Hash, Identifier, Name, Priority, PublicKey, RequestId, ScalarBytes, Signed, SigningKey,
    Transcript, get_public_key,
    wire::{CoordinatorToSigner, Dispatch, SignRequest, SignerToGateway},
};
use frostproof_signer::Outgoing;
use rand::{Rng, RngExt};

use crate::hooks::{CoordinatorRole, EnvelopeRound, Role, SignerPacket, SignerRole, Step};

const MAX_RECENT_ROUND_COUNT: usize = 1024;

/// Returns a scalar below 2^252, which always decodes.
pub(super) fn draw_scalar(rng: &mut impl Rng) -> ScalarBytes {
    let mut bytes: [u8; 32] = rng.random();
    bytes[31] &= 0x0f;
    ScalarBytes(bytes)
}

impl EnvelopeRound {
    /// Returns the identifier of the signer `name`, if the package lists it.
    pub(super) fn find_participant(&self, name: &Name) -> Option<Identifier> {
        let index = self.group.member_names.iter().position(|n| n == name)?;
        let identifier = self.group.descriptor.members[index].identifier;
        let mut entries = self.package.commitments.iter();
        (entries.any(|entry| entry.identifier == identifier)).then_some(identifier)
    }
}

impl Step<'_, SignerRole> {
    /// Returns the round of `packet`, if it carries an envelope and the behavior applies to it.
    pub(super) fn draw_round<'p>(&mut self, packet: &'p SignerPacket) -> Option<&'p EnvelopeRound> {
        (packet.round.as_ref()).filter(|round| self.draw_trigger(Some(round.group.get_id())))
    }

    pub(super) fn record_round_injection(&self, round: &EnvelopeRound) {
        let package = &round.package;
        self.record_injection(&round.group, package.request_id, &package.round_id);
    }

    /// Puts `share` in the envelope of `packet` under a valid operator signature, so that B1 holds.
    pub(super) fn replace_share(&self, packet: &mut SignerPacket, share: ScalarBytes) {
        if let Some((envelope, round)) = packet.get_share_mut() {
            envelope.body.share = share;
            *envelope = Signed::sign(envelope.body, &self.node.key);
            round.injected_invalid = true;
            self.record_round_injection(round);
        }
    }

    pub(super) fn send_to_gateway(&mut self, gateway: PublicKey, message: SignerToGateway) {
        self.send(gateway, Outgoing::Gateway(message).into());
    }

    pub(super) fn send_transcript(&mut self, gateway: PublicKey, transcript: Transcript) {
        self.send_to_gateway(gateway, SignerToGateway::Transcript(Box::new(transcript)));
    }

    pub(super) fn find_own_identifier(&self, group: &Group) -> Option<Identifier> {
        let own_key = get_public_key(&self.node.key);
        Some(group.descriptor.find_operator(&own_key)?.1.identifier)
    }
}

impl<R: Role> Step<'_, R> {
    /// Returns the group of `descriptor_hash`, if the behavior applies to it.
    pub(super) fn draw_group(&mut self, descriptor_hash: &Hash) -> Option<Arc<Group>> {
        let group = self.node.manifest.get_group_by_hash(descriptor_hash);
        (group.cloned()).filter(|group| self.draw_trigger(Some(group.get_id())))
    }
}

impl Step<'_, CoordinatorRole> {
    pub(super) fn record_package_injection(&self, group: &Group, request: &SignRequest) {
        self.record_injection(group, request.request_id, &request.round_id);
    }
}

pub(super) fn get_sign_request(output: &mut Output) -> Option<&mut SignRequest> {
    match output {
        Output::Signers(_, CoordinatorToSigner::Sign(request)) => Some(request),
        _ => None,
    }
}

/// Computes the package and the signed header of `request`. Returns `None` for a commitment list
/// that has no challenge in RFC 9591.
pub(super) fn prepare_round(
    request: &SignRequest,
    group: &Arc<Group>,
    key: &SigningKey,
) -> Option<PreparedRound> {
    let input = RoundInput {
        group: group.clone(),
        dispatch: Arc::new(Dispatch {
            request_id: request.request_id,
            descriptor_hash: request.descriptor_hash,
            statement: request.statement.clone(),
            authorization: request.authorization,
            priority: Priority::Normal,
        }),
        round_id: request.round_id,
        commitments: request.commitments.clone(),
    };
    input.prepare(&MessageSigner::new(key.as_bytes())).ok()
}

/// Makes the challenge and the header match an altered `request`, where they can be computed.
pub(super) fn sign_request_again(request: &mut SignRequest, group: &Arc<Group>, key: &SigningKey) {
    if let Some(prepared) = prepare_round(request, group, key) {
        *request = prepared.build_sign_request();
    }
}

/// The sign requests that a coordinator sent last.
#[derive(Clone, Debug, Default)]
pub(super) struct RecentRounds(VecDeque<SignRequest>);

impl RecentRounds {
    pub(super) fn record_output(&mut self, output: &Output) {
        if let Output::Signers(_, CoordinatorToSigner::Sign(request)) = output {
            self.add_round((**request).clone());
        }
    }

    pub(super) fn add_round(&mut self, request: SignRequest) {
        self.0.truncate(MAX_RECENT_ROUND_COUNT - 1);
        self.0.push_front(request);
    }

    pub(super) fn find_round(&self, counter: u64) -> Option<&SignRequest> {
        self.find_newest(|request| request.round_id.counter == counter)
    }

    pub(super) fn find_request(&self, request_id: RequestId) -> Option<&SignRequest> {
        self.find_newest(|request| request.request_id == request_id)
    }

    pub(super) fn find_newest(
        &self,
        is_match: impl Fn(&SignRequest) -> bool,
    ) -> Option<&SignRequest> {
        self.0.iter().find(|request| is_match(request))
    }
}
