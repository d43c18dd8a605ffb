//! Several packages in one message.

use borsh::{BorshDeserialize, BorshSerialize};

use super::{CoordinatorToSigner, SignRequest, TrafficClass, WireCommitment};
use crate::{Hash, MemberIndex, RoundId, ScalarBytes, Signature};

/// A receiver ignores further packages of a [`SignBatch`].
pub const MAX_BATCH_PACKAGE_COUNT: usize = 3;

/// A receiver ignores further rounds of a [`RoundBatch`].
pub const MAX_BATCH_ROUND_COUNT: usize = 256;

/// Rounds of one group and one class.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RoundBatch {
    pub class: TrafficClass,
    requests: Vec<SignBatch>,
    /// The number of [`SignRequest::hints`] of each round.
    hint_count: u8,
    /// The hints of all rounds, in order.
    hint_bytes: Vec<u8>,
}

impl RoundBatch {
    /// Consecutive `rounds` of one request share one copy of its statement.
    pub fn new(class: TrafficClass, rounds: impl IntoIterator<Item = SignRequest>) -> Self {
        let rounds = rounds.into_iter();
        let mut requests: Vec<SignBatch> = Vec::with_capacity(rounds.size_hint().0);
        let (mut hint_count, mut hint_bytes) = (None, Vec::new());
        for mut round in rounds {
            let mut hints = std::mem::take(&mut round.hints);
            let hint_count = *hint_count.get_or_insert_with(|| {
                hint_bytes.reserve(requests.capacity() * size_of_val(&*hints));
                u8::try_from(hints.len()).unwrap_or(u8::MAX)
            });
            hints.resize(hint_count.into(), [0; 32]);
            hint_bytes.extend_from_slice(hints.as_flattened());
            match requests.last_mut() {
                Some(batch) if batch.can_append(&round) => {
                    batch.further_packages.push(FurtherPackage {
                        round_id: round.round_id,
                        commitments: round.commitments,
                        challenge: round.challenge,
                        header_signature: round.header_signature,
                    });
                }
                _ => requests.push(SignBatch {
                    first: round,
                    further_packages: Vec::new(),
                }),
            }
        }
        Self {
            class,
            requests,
            hint_count: hint_count.unwrap_or(0),
            hint_bytes,
        }
    }

    /// Returns a copy for a link that has no bandwidth to spare: each round keeps only its first hint.
    pub fn strip_hints(&self) -> Self {
        let first_hints =
            (self.hint_bytes.as_chunks::<32>().0.iter()).step_by(self.hint_count.max(1).into());
        Self {
            class: self.class,
            requests: self.requests.clone(),
            hint_count: self.hint_count.min(1),
            hint_bytes: first_hints.flatten().copied().collect(),
        }
    }

    pub fn get_first_round(&self) -> Option<&SignRequest> {
        Some(&self.requests.first()?.first)
    }

    /// Returns `None` if the batch is empty.
    pub fn get_descriptor_hash(&self) -> Option<Hash> {
        Some(self.get_first_round()?.descriptor_hash)
    }

    /// Returns whether both batches hold one request, and the same.
    pub fn has_same_request(&self, other: &Self) -> bool {
        matches!(
            (&self.requests[..], &other.requests[..]),
            ([own], [other]) if own.can_append(&other.first)
        )
    }

    /// Returns at most [`MAX_BATCH_ROUND_COUNT`] rounds, and only those of the first one's group.
    pub fn into_rounds(self) -> Vec<SignRequest> {
        let descriptor_hash = self.get_descriptor_hash();
        let mut rounds = Vec::with_capacity(self.requests.len().min(MAX_BATCH_ROUND_COUNT));
        for batch in self.requests.into_iter().take(MAX_BATCH_ROUND_COUNT) {
            if Some(batch.first.descriptor_hash) == descriptor_hash {
                batch.append_requests(&mut rounds);
            }
        }
        rounds.truncate(MAX_BATCH_ROUND_COUNT);
        let hint_lists = (self.hint_bytes.as_chunks().0).chunks(self.hint_count.max(1).into());
        for (round, hints) in rounds.iter_mut().zip(hint_lists) {
            // No more are useful, and a waiting round is not charged for them.
            round.hints = hints[..hints.len().min(2 * round.commitments.len() + 2)].to_vec();
        }
        rounds
    }

    /// Returns one `Sign` or `SignBatch` for each request.
    pub fn split_by_request(&self) -> Vec<CoordinatorToSigner> {
        Vec::from_iter(self.requests.iter().map(|batch| {
            if batch.further_packages.is_empty() {
                CoordinatorToSigner::Sign(Box::new(batch.first.clone()))
            } else {
                CoordinatorToSigner::SignBatch(Box::new(batch.clone()))
            }
        }))
    }
}

/// Several packages of one request.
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
    fn can_append(&self, round: &SignRequest) -> bool {
        let first = &self.first;
        1 + self.further_packages.len() < MAX_BATCH_PACKAGE_COUNT
            && round.request_id == first.request_id
            && round.descriptor_hash == first.descriptor_hash
            && round.authorization == first.authorization
            && round.statement == first.statement
    }

    /// Returns at least one request. All have the same group, statement and authorization.
    pub fn into_requests(self) -> Vec<SignRequest> {
        let mut requests = Vec::new();
        self.append_requests(&mut requests);
        requests
    }

    fn append_requests(self, requests: &mut Vec<SignRequest>) {
        let first_index = requests.len();
        requests.push(self.first);
        for package in (self.further_packages.into_iter()).take(MAX_BATCH_PACKAGE_COUNT - 1) {
            requests.push(SignRequest {
                round_id: package.round_id,
                commitments: package.commitments,
                challenge: package.challenge,
                header_signature: package.header_signature,
                hints: Vec::new(),
                statement: requests[first_index].statement.clone(),
                ..requests[first_index]
            });
        }
    }
}
