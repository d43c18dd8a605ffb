//! The checks of a sign request that depend only on the manifest. They may run on any thread.

use std::sync::Arc;

use frostproof_formats::{build_message, get_subject_names, validate_statement};
use frostproof_frost::Round;
use frostproof_protocol::{
    Authorization, Canonical, CommitmentPackage, Group, Hash, Identifier, Name, PackageCommitment,
    Point, PublicKey, RoundHeader, Signed,
    wire::{DeclineReason, SignRequest},
};

use crate::Keyring;

/// An authorized statement in a well-formed package that lists this signer, under a header that
/// the link's coordinator signed.
pub(super) struct VerifiedRound {
    pub request: SignRequest,
    pub group: Arc<Group>,
    pub round: Round,
    pub package: CommitmentPackage,
    pub header: Signed<RoundHeader>,
    /// This signer's index in the commitment list.
    pub commitment_index: usize,
    pub statement_hash: Hash,
    /// Identifies the group and the statement together.
    pub authorization_hash: Hash,
    pub requester: Name,
    pub names: Vec<String>,
}

impl VerifiedRound {
    pub fn get_coordinator(&self) -> PublicKey {
        self.request.round_id.coordinator_key
    }
}

pub(super) fn verify_request(
    keyring: &Keyring,
    peer: PublicKey,
    request: &SignRequest,
) -> Result<VerifiedRound, DeclineReason> {
    let membership =
        (keyring.memberships.get(&request.descriptor_hash)).ok_or(DeclineReason::UnknownGroup)?;
    let key_share = membership
        .key_share
        .as_ref()
        .ok_or(DeclineReason::UnknownGroup)?;
    let group = &membership.group;
    let coordinator = (keyring.coordinators.get(&peer))
        .filter(|_| request.round_id.coordinator_key == peer)
        .ok_or(DeclineReason::InvalidHeader)?;

    let commitments = &request.commitments;
    if commitments.len() != usize::from(group.descriptor.threshold)
        || !commitments.is_sorted_by(|left, right| left.0 < right.0)
        || validate_statement(&request.statement).is_err()
    {
        return Err(DeclineReason::MalformedPackage);
    }
    let commitment_index = (commitments.iter())
        .position(|(index, _)| *index == membership.member_index)
        .ok_or(DeclineReason::MalformedPackage)?;
    let participants = (commitments.iter())
        .map(|(index, commitment)| {
            let member = group.descriptor.members.get(usize::from(*index))?;
            Some((member.identifier.0, *commitment))
        })
        .collect::<Option<Vec<_>>>()
        .ok_or(DeclineReason::MalformedPackage)?;

    // P8. A stale manifest can fail these checks too, so the decline is transient and unsigned.
    let requester_key = &request.authorization.requester_key;
    let requester = (keyring.requesters.get(requester_key))
        .filter(|_| group.requester_keys.contains(requester_key))
        .filter(|_| group.formats.contains(&request.statement.get_format()))
        .ok_or(DeclineReason::Unauthorized)?;
    let statement_hash = request.statement.compute_hash();
    let authorization_bytes = Authorization {
        descriptor_hash: group.descriptor_hash,
        statement_hash,
    }
    .to_canonical_bytes();
    if !(requester.verifier).verify(&authorization_bytes, &request.authorization.signature.0) {
        return Err(DeclineReason::Unauthorized);
    }

    let message = build_message(&request.statement);
    let round = Round::from_wire_for_signer(key_share, &message, &participants)
        .ok()
        .filter(|round| round.get_challenge() == request.challenge.0)
        .ok_or(DeclineReason::MalformedPackage)?;
    let package = CommitmentPackage {
        descriptor_hash: group.descriptor_hash,
        round_id: request.round_id,
        request_id: request.request_id,
        message,
        commitments: (participants.iter().zip(round.get_encoded_commitments()))
            .map(|((identifier, _), [hiding, binding])| PackageCommitment {
                identifier: Identifier(*identifier),
                hiding: Point(*hiding),
                binding: Point(*binding),
            })
            .collect(),
        challenge: request.challenge,
    };
    let header = Signed {
        body: RoundHeader {
            round_id: request.round_id,
            package_hash: package.compute_hash(),
        },
        signature: request.header_signature,
    };
    if !(coordinator.verifier).verify(&header.body.to_canonical_bytes(), &header.signature.0) {
        return Err(DeclineReason::InvalidHeader);
    }
    Ok(VerifiedRound {
        request: request.clone(),
        group: group.clone(),
        round,
        package,
        header,
        commitment_index,
        statement_hash,
        authorization_hash: Hash::digest(&authorization_bytes),
        requester: requester.name.clone(),
        names: get_subject_names(&request.statement),
    })
}
