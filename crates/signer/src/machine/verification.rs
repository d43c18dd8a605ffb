//! The checks of a sign request that depend only on the manifest. They may run on any thread.

use std::sync::Arc;

use bytes::Bytes;
use frostproof_formats::{build_message, get_subject_names, validate_statement};
use frostproof_frost::{KeyShare, Round};
use frostproof_protocol::{
    Authorization, Canonical, CommitmentPackage, Group, Hash, Name, PackageBuilder, PublicKey,
    RoundHeader, RoundId, Signed,
    wire::{DeclineReason, SignRequest, TrafficClass, WireCommitment},
};

use super::owner_queue::Owner;
use crate::{Keyring, keyring::Membership};

/// The authorization hash and the requester's key.
pub(super) type StatementKey = (Hash, PublicKey);

/// A well-formed statement that a requester of the group authorized (P8).
pub(super) struct AuthorizedStatement {
    pub group: Arc<Group>,
    pub statement_hash: Hash,
    /// Identifies the group and the statement together.
    pub authorization_hash: Hash,
    pub requester: Name,
    pub requester_key: PublicKey,
    pub names: Vec<String>,
}

impl AuthorizedStatement {
    pub fn get_key(&self) -> StatementKey {
        (self.authorization_hash, self.requester_key)
    }
}

/// A well-formed package that lists this signer, under a header that the link's coordinator signed.
pub(super) struct VerifiedRound {
    pub request: SignRequest,
    pub round: Round,
    pub package: CommitmentPackage,
    pub header: Signed<RoundHeader>,
    /// This signer's index in the commitment list.
    pub commitment_index: usize,
}

impl VerifiedRound {
    pub fn get_coordinator(&self) -> PublicKey {
        self.request.round_id.coordinator_key
    }

    pub fn get_own_commitment(&self) -> &WireCommitment {
        &self.request.commitments[self.commitment_index].1
    }
}

/// The rounds of one message. There is at least one.
pub(super) struct RoundBatch {
    pub owner: Owner,
    /// Set by the scheduler.
    pub class: TrafficClass,
    pub statement: Arc<AuthorizedStatement>,
    pub rounds: Vec<VerifiedRound>,
}

pub(super) struct Verification {
    pub coordinator: PublicKey,
    pub batch: Option<RoundBatch>,
    pub rejections: Vec<(SignRequest, DeclineReason)>,
}

/// Returns one verification per message, in order. The messages may be of any groups and links.
pub(super) fn verify_messages(
    keyring: &Keyring,
    messages: Vec<(Owner, Vec<SignRequest>)>,
) -> Vec<Verification> {
    (messages.into_iter())
        .map(|(owner, requests)| verify_requests(keyring, owner, requests))
        .collect()
}

/// `requests` are those of one message, so they differ only in their packages.
fn verify_requests(keyring: &Keyring, owner: Owner, requests: Vec<SignRequest>) -> Verification {
    let mut verification = Verification {
        coordinator: owner.coordinator,
        batch: None,
        rejections: Vec::new(),
    };
    let statement = match authorize_statement(keyring, &requests[0]) {
        Ok(statement) => Arc::new(statement),
        Err(reason) => {
            verification
                .rejections
                .extend(requests.into_iter().map(|request| (request, reason)));
            return verification;
        }
    };
    let message = build_message(&requests[0].statement);
    let mut rounds = Vec::with_capacity(requests.len());
    for request in requests {
        match verify_package(keyring, owner.coordinator, &request, message.clone()) {
            Ok((round, package, header, commitment_index)) => {
                rounds.push(VerifiedRound {
                    request,
                    round,
                    package,
                    header,
                    commitment_index,
                });
            }
            Err(reason) => verification.rejections.push((request, reason)),
        }
    }
    verification.batch = (!rounds.is_empty()).then_some(RoundBatch {
        owner,
        class: TrafficClass::Single,
        statement,
        rounds,
    });
    verification
}

fn find_key_share<'a>(
    keyring: &'a Keyring,
    request: &SignRequest,
) -> Result<(&'a Membership, &'a KeyShare), DeclineReason> {
    (keyring.memberships.get(&request.descriptor_hash))
        .and_then(|membership| Some((membership, membership.key_share.as_ref()?)))
        .ok_or(DeclineReason::UnknownGroup)
}

fn authorize_statement(
    keyring: &Keyring,
    request: &SignRequest,
) -> Result<AuthorizedStatement, DeclineReason> {
    let (membership, _) = find_key_share(keyring, request)?;
    let group = &membership.group;
    validate_statement(&request.statement).map_err(|_| DeclineReason::MalformedPackage)?;
    // P8. A later manifest or approval can pass these checks, so the decline is transient and unsigned.
    let terms = &membership.terms;
    let requester = (terms.requesters.iter())
        .find(|requester| requester.key == request.authorization.requester_key)
        .filter(|_| terms.formats.contains(&request.statement.get_format()))
        .filter(|_| !group.is_foreign_certification(&request.statement))
        .ok_or(DeclineReason::Unauthorized)?;
    let verifier = &keyring.requesters[&requester.key].verifier;
    let statement_hash = request.statement.compute_hash();
    let authorization_bytes = Authorization {
        descriptor_hash: group.descriptor_hash,
        statement_hash,
    }
    .to_canonical_bytes();
    if !verifier.verify(&authorization_bytes, &request.authorization.signature.0) {
        return Err(DeclineReason::Unauthorized);
    }

    Ok(AuthorizedStatement {
        group: group.clone(),
        statement_hash,
        authorization_hash: Hash::digest(&authorization_bytes),
        requester: requester.name.clone(),
        requester_key: request.authorization.requester_key,
        names: get_subject_names(&request.statement),
    })
}

fn verify_package(
    keyring: &Keyring,
    peer: PublicKey,
    request: &SignRequest,
    message: Bytes,
) -> Result<(Round, CommitmentPackage, Signed<RoundHeader>, usize), DeclineReason> {
    let (membership, key_share) = find_key_share(keyring, request)?;
    let group = &membership.group;
    let coordinator = (keyring.coordinators.get(&peer))
        .filter(|_| request.round_id.coordinator_key == peer)
        .filter(|_| request.round_id.counter <= RoundId::MAX_COUNTER)
        .ok_or(DeclineReason::InvalidHeader)?;

    let commitments = &request.commitments;
    if commitments.len() != usize::from(group.descriptor.threshold)
        || !commitments.is_sorted_by(|left, right| left.0 < right.0)
    {
        return Err(DeclineReason::MalformedPackage);
    }
    let commitment_index = (commitments.iter())
        .position(|(index, _)| *index == membership.member_index)
        .ok_or(DeclineReason::MalformedPackage)?;
    let builder =
        PackageBuilder::new(group, message, commitments).ok_or(DeclineReason::MalformedPackage)?;
    // P6: the leader relies on this when it does not wait for the members outside a package.
    let member_mask = (commitments.iter()).fold(0, |mask, (index, _)| mask | 1 << index);
    if !request.round_id.allows_members(group, member_mask) {
        return Err(DeclineReason::InvalidHeader);
    }
    let round = Round::from_wire_for_signer(key_share, &builder.message, &builder.participants)
        .ok()
        .filter(|round| round.get_challenge() == request.challenge.0)
        .ok_or(DeclineReason::MalformedPackage)?;
    let (package, body) = builder.build(
        request.round_id,
        request.request_id,
        round.get_encoded_commitments(),
        round.get_challenge(),
    );
    let header = Signed {
        body,
        signature: request.header_signature,
    };
    if !(coordinator.verifier).verify(&header.body.to_canonical_bytes(), &header.signature.0) {
        return Err(DeclineReason::InvalidHeader);
    }
    Ok((round, package, header, commitment_index))
}
