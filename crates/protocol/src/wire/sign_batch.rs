//! Several packages of one request in one message.

use borsh::{BorshDeserialize, BorshSerialize};

use super::{CoordinatorToSigner, SignRequest, WireCommitment};
use crate::{MemberIndex, RoundId, ScalarBytes, Signature};

/// A receiver ignores further packages of a [`SignBatch`].
pub const MAX_BATCH_PACKAGE_COUNT: usize = 3;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignBatch {
    pub(super) first: SignRequest,
    further_packages: Vec<FurtherPackage>,
}

/// The fields in which a [`SignRequest`] differs from the first of its batch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct FurtherPackage {
    round_id: RoundId,
    commitments: Vec<(MemberIndex, WireCommitment)>,
    challenge: ScalarBytes,
    header_signature: Signature,
}

impl SignBatch {
    /// Merges the leading `Sign` messages of one request, if there are several. Returns the batch
    /// and the number of messages that it replaces.
    pub fn merge_messages<'a>(
        messages: impl Iterator<Item = &'a CoordinatorToSigner>,
    ) -> Option<(CoordinatorToSigner, usize)> {
        let mut requests =
            messages
                .take(MAX_BATCH_PACKAGE_COUNT)
                .map_while(|message| match message {
                    CoordinatorToSigner::Sign(request) => Some(&**request),
                    _ => None,
                });
        let get_shared_fields = |request: &'a SignRequest| {
            (
                request.request_id,
                request.descriptor_hash,
                request.authorization,
                &request.statement,
            )
        };
        let first = requests.next()?;
        let further_packages: Vec<_> = requests
            .take_while(|request| get_shared_fields(request) == get_shared_fields(first))
            .map(|request| FurtherPackage {
                round_id: request.round_id,
                commitments: request.commitments.clone(),
                challenge: request.challenge,
                header_signature: request.header_signature,
            })
            .collect();
        let message_count = 1 + further_packages.len();
        (message_count > 1).then(|| {
            let batch = Self {
                first: first.clone(),
                further_packages,
            };
            (
                CoordinatorToSigner::SignBatch(Box::new(batch)),
                message_count,
            )
        })
    }

    /// Returns at least one request. All have the same group, statement and authorization.
    pub fn into_requests(self) -> Vec<SignRequest> {
        let mut requests = vec![self.first];
        for package in self
            .further_packages
            .into_iter()
            .take(MAX_BATCH_PACKAGE_COUNT - 1)
        {
            requests.push(SignRequest {
                round_id: package.round_id,
                commitments: package.commitments,
                challenge: package.challenge,
                header_signature: package.header_signature,
                statement: requests[0].statement.clone(),
                ..requests[0]
            });
        }
        requests
    }
}
