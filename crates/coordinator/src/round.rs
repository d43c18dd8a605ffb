//! Builds the commitment package and the signed header of one attempt.

use std::sync::Arc;

use frostproof_frost::{MessageSigner, Round, build_rounds};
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

    /// [`Self::prepare_batch`] for one attempt.
    pub fn prepare(&self, signer: &MessageSigner) -> frostproof_frost::Result<PreparedRound> {
        Self::prepare_batch(&[(self, signer)]).remove(0)
    }

    /// Decodes the commitments of each input, computes its challenge and signs its header.
    pub(crate) fn prepare_batch(
        inputs: &[(&Self, &MessageSigner)],
    ) -> Vec<frostproof_frost::Result<PreparedRound>> {
        let builders = Vec::from_iter(inputs.iter().map(|(input, _)| {
            let message = frostproof_formats::build_message(&input.dispatch.statement);
            PackageBuilder::new(&input.group, message, &input.commitments)
                .expect("member indices are those of the group")
        }));
        let rounds = build_rounds(&Vec::from_iter(inputs.iter().zip(&builders).map(
            |((input, _), builder)| {
                let group_key = &input.group.descriptor.group_key.0;
                frostproof_frost::RoundInput::new(
                    group_key,
                    &builder.message,
                    &builder.participants,
                )
            },
        )));
        (inputs.iter().zip(builders).zip(rounds))
            .map(|(((input, signer), builder), round)| {
                Ok(input.sign_header(builder, round?, signer))
            })
            .collect()
    }

    fn sign_header(
        &self,
        builder: PackageBuilder,
        round: Round,
        signer: &MessageSigner,
    ) -> PreparedRound {
        let (package, header) = builder.build(
            self.round_id,
            self.dispatch.request_id,
            round.list_encoded_commitments(),
            round.get_challenge(),
        );
        PreparedRound {
            input: self.clone(),
            round,
            package,
            header: Signed {
                body: header,
                signature: Signature(signer.sign(&header.to_canonical_bytes())),
            },
        }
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
            hints: self.round.get_hints().to_vec(),
        }
    }
}
