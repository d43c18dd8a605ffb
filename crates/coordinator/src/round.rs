//! Builds the commitment package and the signed header of one attempt.

use std::sync::Arc;

use frostproof_frost::{MessageSigner, Round};
use frostproof_protocol::{
    Canonical, CommitmentPackage, Group, Member, MemberIndex, PackageCommitment, Point,
    RoundHeader, RoundId, ScalarBytes, Signature, Signed,
    wire::{Dispatch, SignRequest, WireCommitment},
};

/// The inputs of one attempt. Member indices are those of `group`, in ascending order.
#[derive(Clone, Debug)]
pub struct RoundInput {
    pub group: Arc<Group>,
    pub dispatch: Arc<Dispatch>,
    pub round_id: RoundId,
    pub commitments: Vec<(MemberIndex, WireCommitment)>,
}

#[derive(Clone, Debug)]
pub struct PreparedRound {
    pub input: RoundInput,
    pub round: Round,
    pub package: CommitmentPackage,
    pub header: Signed<RoundHeader>,
}

impl RoundInput {
    pub(crate) fn get_member(&self, member: MemberIndex) -> &Member {
        &self.group.descriptor.members[usize::from(member)]
    }

    /// Decodes all commitments in one batch, computes the challenge and signs the header.
    pub fn prepare(&self, signer: &MessageSigner) -> frostproof_frost::Result<PreparedRound> {
        let message = frostproof_formats::build_message(&self.dispatch.statement);
        let participants: Vec<_> = (self.commitments.iter())
            .map(|(member, commitment)| (self.get_member(*member).identifier.0, *commitment))
            .collect();
        let round = Round::from_wire(&self.group.descriptor.group_key.0, &message, &participants)?;
        let commitments = (self.commitments.iter())
            .zip(round.get_encoded_commitments())
            .map(|((member, _), [hiding, binding])| PackageCommitment {
                identifier: self.get_member(*member).identifier,
                hiding: Point(*hiding),
                binding: Point(*binding),
            })
            .collect();
        let package = CommitmentPackage {
            descriptor_hash: self.group.descriptor_hash,
            round_id: self.round_id,
            request_id: self.dispatch.request_id,
            message,
            commitments,
            challenge: ScalarBytes(round.get_challenge()),
        };
        let header = RoundHeader {
            round_id: self.round_id,
            package_hash: package.compute_hash(),
        };
        Ok(PreparedRound {
            input: self.clone(),
            round,
            package,
            header: Signed {
                body: header,
                signature: Signature(signer.sign(&header.to_canonical_bytes())),
            },
        })
    }
}

impl PreparedRound {
    pub fn build_sign_request(&self) -> SignRequest {
        let dispatch = &self.input.dispatch;
        SignRequest {
            descriptor_hash: dispatch.descriptor_hash,
            round_id: self.input.round_id,
            request_id: dispatch.request_id,
            statement: dispatch.statement.clone(),
            authorization: dispatch.authorization,
            commitments: self.input.commitments.clone(),
            challenge: self.package.challenge,
            header_signature: self.header.signature,
        }
    }
}
