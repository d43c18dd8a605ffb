//! The checks of a sign request that depend only on the manifest. They may run on any thread.

use std::sync::Arc;

use bytes::Bytes;
use frostproof_formats::{
    Subjects, build_message, check_unambiguous, get_subjects, validate_statement,
};
use frostproof_frost::{
    KeyShare, Round, RoundInput, SignatureVerifier, SignedMessage, build_rounds, verify_signatures,
};
use frostproof_protocol::{
    Authorization, Canonical, CommitmentPackage, Group, Hash, JobAuthorization, Name,
    PackageBuilder, PublicKey, RoundHeader, RoundId, Signed,
    wire::{DeclineReason, SignRequest, TrafficClass, WireCommitment},
};

use super::{
    job_tokens::{JobTable, VerifiedJob},
    owner_queue::Owner,
};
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
    /// Set if `requester` is a trusted publisher. `requester_key` is then the job's.
    pub job: Option<Arc<VerifiedJob>>,
    pub subjects: Subjects,
    /// Whether a verifier could find other subjects than `subjects`.
    pub is_ambiguous: bool,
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
    pub statement: AuthorizedStatement,
    pub rounds: Vec<VerifiedRound>,
}

pub(super) struct Verification {
    pub coordinator: PublicKey,
    pub batch: Option<RoundBatch>,
    pub rejections: Vec<(SignRequest, DeclineReason)>,
}

/// A statement that has passed all checks but that of its authorization's signature.
struct StatementDraft<'a> {
    membership: &'a Membership,
    key_share: &'a KeyShare,
    requester_name: &'a Name,
    job: Option<&'a Arc<VerifiedJob>>,
    verifier: &'a SignatureVerifier,
    statement_hash: Hash,
    authorization_bytes: Vec<u8>,
    message: Bytes,
}

/// A package that has passed the checks that need no arithmetic.
struct PackageDraft<'a> {
    key_share: &'a KeyShare,
    verifier: &'a SignatureVerifier,
    builder: PackageBuilder,
    commitment_index: usize,
}

/// A round that has passed all checks but that of its header's signature.
struct RoundDraft<'a> {
    verifier: &'a SignatureVerifier,
    round: Round,
    package: CommitmentPackage,
    header: Signed<RoundHeader>,
    header_bytes: Vec<u8>,
    commitment_index: usize,
}

/// Returns one verification per message, in order. The messages may be of any groups and links. The
/// requests of one message differ only in their packages.
///
/// The signatures are verified last, because even a lone round has two, which share the lanes.
pub(super) fn verify_messages(
    keyring: &Keyring,
    jobs: &JobTable,
    messages: Vec<(Owner, Vec<SignRequest>)>,
) -> Vec<Verification> {
    let statements = Vec::from_iter(
        (messages.iter()).map(|(_, requests)| check_statement(keyring, jobs, &requests[0])),
    );
    let mut packages = Vec::with_capacity(messages.len());
    for ((owner, requests), statement) in messages.iter().zip(&statements) {
        packages.extend(requests.iter().map(|request| {
            let statement = statement.as_ref().map_err(|reason| *reason)?;
            Ok((
                request,
                check_package(keyring, owner.coordinator, statement, request)?,
            ))
        }));
    }
    let rounds = build_packages(packages);

    let authorizations =
        (statements.iter().zip(&messages)).filter_map(|(statement, (_, requests))| {
            let statement = statement.as_ref().ok()?;
            Some(SignedMessage {
                verifier: statement.verifier,
                message: &statement.authorization_bytes,
                signature: &requests[0].authorization.signature.0,
            })
        });
    let headers = rounds.iter().flatten().map(|round| SignedMessage {
        verifier: round.verifier,
        message: &round.header_bytes,
        signature: &round.header.signature.0,
    });
    let verdicts = verify_signatures(&Vec::from_iter(authorizations.chain(headers)));
    let (authorization_verdicts, header_verdicts) =
        verdicts.split_at(statements.iter().flatten().count());
    let mut rounds = apply_verdicts(rounds, header_verdicts, DeclineReason::InvalidHeader);
    let statements = apply_verdicts(
        statements,
        authorization_verdicts,
        DeclineReason::Unauthorized,
    );
    (messages.into_iter().zip(statements))
        .map(|((owner, requests), statement)| {
            finish_message(owner, requests, statement, &mut rounds)
        })
        .collect()
}

/// `verdicts` has one entry per draft that is not an error yet.
fn apply_verdicts<T>(
    drafts: Vec<Result<T, DeclineReason>>,
    verdicts: &[bool],
    reason: DeclineReason,
) -> impl Iterator<Item = Result<T, DeclineReason>> {
    let mut verdicts = verdicts.iter();
    (drafts.into_iter()).map(move |draft| {
        let draft = draft?;
        let is_valid = verdicts.next().expect("each draft has a verdict");
        is_valid.then_some(draft).ok_or(reason)
    })
}

/// Takes one of `drafts` per request. The signatures of `statement` and of each draft are valid.
fn finish_message<'a>(
    owner: Owner,
    requests: Vec<SignRequest>,
    statement: Result<StatementDraft, DeclineReason>,
    drafts: &mut impl Iterator<Item = Result<RoundDraft<'a>, DeclineReason>>,
) -> Verification {
    let (mut rounds, mut rejections) = (Vec::with_capacity(requests.len()), Vec::new());
    for (mut request, draft) in requests.into_iter().zip(drafts) {
        request.hints = Vec::new();
        match statement.as_ref().map_err(|reason| *reason).and(draft) {
            Ok(draft) => rounds.push(VerifiedRound {
                request,
                round: draft.round,
                package: draft.package,
                header: draft.header,
                commitment_index: draft.commitment_index,
            }),
            Err(reason) => rejections.push((request, reason)),
        }
    }
    let batch = statement
        .ok()
        .filter(|_| !rounds.is_empty())
        .map(|statement| RoundBatch {
            owner,
            class: TrafficClass::Single,
            statement: AuthorizedStatement {
                group: statement.membership.group.clone(),
                statement_hash: statement.statement_hash,
                authorization_hash: Authorization {
                    descriptor_hash: statement.membership.group.descriptor_hash,
                    statement_hash: statement.statement_hash,
                }
                .compute_hash(),
                job: statement.job.cloned(),
                requester: statement.requester_name.clone(),
                requester_key: rounds[0].request.authorization.requester_key,
                subjects: get_subjects(&rounds[0].request.statement),
                is_ambiguous: check_unambiguous(&rounds[0].request.statement).is_err(),
            },
            rounds,
        });
    Verification {
        coordinator: owner.coordinator,
        batch,
        rejections,
    }
}

fn check_statement<'a>(
    keyring: &'a Keyring,
    jobs: &'a JobTable,
    request: &SignRequest,
) -> Result<StatementDraft<'a>, DeclineReason> {
    let (membership, key_share) = (keyring.memberships.get(&request.descriptor_hash))
        .and_then(|membership| Some((membership, membership.key_share.as_ref()?)))
        .ok_or(DeclineReason::UnknownGroup)?;
    let group = &membership.group;
    validate_statement(&request.statement).map_err(|_| DeclineReason::MalformedPackage)?;
    // P8. A later manifest or approval can pass these checks, so the decline is transient and unsigned.
    let terms = &membership.terms;
    let find_requester = |key| {
        terms
            .requesters
            .iter()
            .find(|requester| requester.key == key)
    };
    let key = request.authorization.requester_key;
    // Anyone can get a token that is bound to a listed key, so such a token must not count.
    let (requester, job) = (find_requester(key).map(|requester| (requester, None)))
        .or_else(|| {
            let job = jobs.get(&key)?;
            Some((find_requester(job.summary.publisher_key)?, Some(job)))
        })
        .filter(|_| terms.formats.contains(&request.statement.get_format()))
        .filter(|_| !group.is_foreign_certification(&request.statement))
        .ok_or(DeclineReason::Unauthorized)?;
    let (descriptor_hash, statement_hash) =
        (group.descriptor_hash, request.statement.compute_hash());
    let (verifier, authorization_bytes) = match job {
        Some(job) => (
            &job.verifier,
            JobAuthorization::new(&group.descriptor, statement_hash).to_canonical_bytes(),
        ),
        None => (
            &keyring.requesters[&key].verifier,
            Authorization {
                descriptor_hash,
                statement_hash,
            }
            .to_canonical_bytes(),
        ),
    };
    Ok(StatementDraft {
        membership,
        key_share,
        requester_name: &requester.name,
        job,
        verifier,
        statement_hash,
        authorization_bytes,
        message: build_message(&request.statement),
    })
}

fn check_package<'a>(
    keyring: &'a Keyring,
    peer: PublicKey,
    statement: &StatementDraft<'a>,
    request: &SignRequest,
) -> Result<PackageDraft<'a>, DeclineReason> {
    let group = &statement.membership.group;
    let coordinator = (keyring.coordinators.get(&peer))
        .filter(|_| request.round_id.coordinator_key == peer)
        .filter(|_| request.round_id.counter <= RoundId::MAX_COUNTER)
        .ok_or(DeclineReason::InvalidHeader)?;

    let commitments = &request.commitments;
    if request.descriptor_hash != group.descriptor_hash
        || commitments.len() != usize::from(group.descriptor.threshold)
        || !commitments.is_sorted_by(|left, right| left.0 < right.0)
    {
        return Err(DeclineReason::MalformedPackage);
    }
    let commitment_index = (commitments.iter())
        .position(|(index, _)| *index == statement.membership.member_index)
        .ok_or(DeclineReason::MalformedPackage)?;
    let builder = PackageBuilder::new(group, statement.message.clone(), commitments)
        .ok_or(DeclineReason::MalformedPackage)?;
    // P6: the leader relies on this when it does not wait for the members outside a package.
    let member_mask = commitments.iter().map(|(index, _)| *index).collect();
    if !request.round_id.allows_members(group, member_mask) {
        return Err(DeclineReason::InvalidHeader);
    }
    Ok(PackageDraft {
        key_share: statement.key_share,
        verifier: &coordinator.verifier,
        builder,
        commitment_index,
    })
}

fn build_packages<'a>(
    packages: Vec<Result<(&SignRequest, PackageDraft<'a>), DeclineReason>>,
) -> Vec<Result<RoundDraft<'a>, DeclineReason>> {
    let inputs = packages.iter().flatten().map(|(request, draft)| {
        RoundInput::for_signer(
            draft.key_share,
            &draft.builder.message,
            &draft.builder.participants,
            &request.hints,
        )
    });
    let mut rounds = build_rounds(&Vec::from_iter(inputs)).into_iter();
    let mut build_package = |(request, draft): (&SignRequest, PackageDraft<'a>)| {
        let round = (rounds.next().expect("each input has a result").ok())
            .filter(|round| round.get_challenge() == request.challenge.0)
            .ok_or(DeclineReason::MalformedPackage)?;
        let (package, body) = draft.builder.build(
            request.round_id,
            request.request_id,
            round.list_encoded_commitments(),
            round.get_challenge(),
        );
        Ok(RoundDraft {
            verifier: draft.verifier,
            round,
            package,
            header: Signed {
                body,
                signature: request.header_signature,
            },
            header_bytes: body.to_canonical_bytes(),
            commitment_index: draft.commitment_index,
        })
    };
    packages
        .into_iter()
        .map(|package| package.and_then(&mut build_package))
        .collect()
}

#[cfg(test)]
mod tests {
    use frostproof_dealer::DealerOptions;
    use frostproof_frost::NonceGenerator;

    use super::*;
    use crate::fixture::{Peers, create_statement};

    /// Each message has two packages, of which a fault spoils the first, and with its statement both.
    #[test]
    fn each_request_of_a_batch_has_its_own_verdict() {
        use DeclineReason::*;
        type Fault = (fn(&mut SignRequest), [Option<DeclineReason>; 2]);
        let faults: [Fault; 8] = [
            (
                |request| request.descriptor_hash.0[0] ^= 1,
                [Some(UnknownGroup); 2],
            ),
            (|_| {}, [None; 2]),
            (
                |request| request.authorization.signature.0[0] ^= 1,
                [Some(Unauthorized); 2],
            ),
            (
                |request| request.challenge.0[0] ^= 1,
                [Some(MalformedPackage), None],
            ),
            (
                |request| request.authorization.requester_key.0[0] ^= 1,
                [Some(Unauthorized); 2],
            ),
            (
                |request| request.header_signature.0[0] ^= 1,
                [Some(InvalidHeader), None],
            ),
            (
                |request| request.commitments.truncate(1),
                [Some(MalformedPackage), None],
            ),
            (
                |request| request.commitments[1].1[0] = [0; 32],
                [Some(MalformedPackage), None],
            ),
        ];
        let peers = Peers::new(&DealerOptions::default());
        let faults = faults.repeat(3);
        let messages =
            Vec::from_iter(faults.iter().enumerate().map(|(index, (inject_fault, _))| {
                let mut requests = Vec::from_iter(
                    NonceGenerator::new(&[1; 32])
                        .generate(2, &mut rand::rng())
                        .iter()
                        .map(|nonce| {
                            peers.create_request(
                                0,
                                0,
                                nonce.get_commitment(),
                                create_statement(&index.to_string()),
                            )
                        }),
                );
                let owner = Owner {
                    coordinator: peers.get_coordinator(0),
                    group: requests[0].descriptor_hash,
                };
                inject_fault(&mut requests[0]);
                (owner, requests)
            }));
        let verifications =
            verify_messages(&peers.create_keyring(0), &JobTable::new(), messages.clone());
        assert_eq!(verifications.len(), faults.len());
        for ((verification, (_, requests)), (_, reasons)) in
            verifications.into_iter().zip(messages).zip(faults)
        {
            let (mut accepted, mut rejected) = (Vec::new(), Vec::new());
            for (request, reason) in requests.into_iter().zip(reasons) {
                match reason {
                    Some(reason) => rejected.push((request, reason)),
                    None => accepted.push(request),
                }
            }
            assert_eq!(verification.rejections, rejected);
            let rounds = verification
                .batch
                .into_iter()
                .flat_map(|batch| batch.rounds);
            assert_eq!(Vec::from_iter(rounds.map(|round| round.request)), accepted);
        }
    }
}
