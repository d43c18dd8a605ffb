//! Builds the commitment package and the signed header of one attempt.

use std::sync::Arc;

use frostproof_frost::{MessageSigner, Round};
use frostproof_protocol::{
    Canonical, CommitmentPackage, Group, Member, MemberIndex, PackageBuilder, RoundHeader, RoundId,
    Signature, Signed,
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
        let builder = PackageBuilder::new(&self.group, message, &self.commitments)
            .expect("member indices are those of the group");
        let round = Round::from_wire(
            &self.group.descriptor.group_key.0,
            &builder.message,
            &builder.participants,
        )?;
        let (package, header) = builder.build(
            self.round_id,
            self.dispatch.request_id,
            round.get_encoded_commitments(),
            round.get_challenge(),
        );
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
