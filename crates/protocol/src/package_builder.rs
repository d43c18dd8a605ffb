//! The one construction of a commitment package, on which a coordinator and its signers must agree.

use bytes::Bytes;

use crate::{
    Canonical, CommitmentPackage, Group, Hash, Identifier, MemberIndex, PackageCommitment, Point,
    RequestId, RoundHeader, RoundId, ScalarBytes, wire::WireCommitment,
};

/// The caller computes the FROST round of `message` and `participants`, and passes its results to
/// [`Self::build`].
pub struct PackageBuilder {
    descriptor_hash: Hash,
    pub message: Bytes,
    /// Each identifier with its commitment.
    pub participants: Vec<([u8; 32], WireCommitment)>,
}

impl PackageBuilder {
    /// Returns `None` if `commitments` has a member index that `group` lacks.
    pub fn new(
        group: &Group,
        message: Bytes,
        commitments: &[(MemberIndex, WireCommitment)],
    ) -> Option<Self> {
        let members = &group.descriptor.members;
        let mut participants = Vec::with_capacity(commitments.len());
        for (index, commitment) in commitments {
            participants.push((members.get(usize::from(*index))?.identifier.0, *commitment));
        }
        Some(Self {
            descriptor_hash: group.descriptor_hash,
            message,
            participants,
        })
    }

    /// `encoded_commitments` are those of `participants`, in the encoding of RFC 9591.
    pub fn build(
        self,
        round_id: RoundId,
        request_id: RequestId,
        encoded_commitments: impl Iterator<Item = [[u8; 32]; 2]>,
        challenge: [u8; 32],
    ) -> (CommitmentPackage, RoundHeader) {
        let package = CommitmentPackage {
            descriptor_hash: self.descriptor_hash,
            round_id,
            request_id,
            message: self.message,
            commitments: (self.participants.iter().zip(encoded_commitments))
                .map(|((identifier, _), [hiding, binding])| PackageCommitment {
                    identifier: Identifier(*identifier),
                    hiding: Point(hiding),
                    binding: Point(binding),
                })
                .collect(),
            challenge: ScalarBytes(challenge),
        };
        let header = RoundHeader {
            round_id,
            package_hash: package.compute_hash(),
        };
        (package, header)
    }
}
