//! B1 and B2: which inputs convict a member, and which never do.

use frostproof_evidence::{
    IndeterminateReason as Reason, PackageJudge, ShareFault, Verdict,
    fixture::{Fixture, FixtureRound, derive_node_key},
    judge_share,
};
use frostproof_protocol::*;
use proptest::prelude::*;

/// The order of the prime-order subgroup.
const GROUP_ORDER: &str = "edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010";

fn create_round() -> FixtureRound {
    Fixture::new(1, 15, 10, 15).create_round("group-0", 2..12, b"release", 1)
}

/// Judges `proof` through both entry points, which must agree on the class of the verdict.
fn judge_proof(group: &Group, proof: &InvalidShareProof) -> Verdict {
    let verdict = judge_share(group, proof);
    match PackageJudge::new(group, &proof.package) {
        Ok(judge) => assert_eq!(judge.judge(&proof.envelope), verdict),
        Err(_) => assert!(matches!(verdict, Verdict::Indeterminate(_))),
    }
    verdict
}

fn get_reason(group: &Group, proof: &InvalidShareProof) -> Reason {
    match judge_proof(group, proof) {
        Verdict::Indeterminate(reason) => reason,
        verdict => panic!("expected an indeterminate verdict, got {verdict:?}"),
    }
}

/// Returns the reason for a modified package over which participant 0 signs undecodable bytes.
fn judge_modified_package(modify: impl FnOnce(&mut CommitmentPackage)) -> Reason {
    let mut round = create_round();
    modify(&mut round.package);
    get_reason(
        &round.group,
        &round.create_proof(0, ScalarBytes([0xff; 32])),
    )
}

#[test]
fn convicts_the_sender_of_an_invalid_share() {
    let round = create_round();
    let proof = round.create_invalid_proof(3);
    let Verdict::Invalid(conviction) = judge_proof(&round.group, &proof) else {
        panic!("expected a conviction");
    };
    assert_eq!(conviction.get_accused_index(), 5);
    assert_eq!(conviction.get_accused(), proof.envelope.body.identifier);
    assert_eq!(conviction.get_proof_hash(), proof.compute_hash());
    assert_eq!(
        conviction.get_descriptor_hash(),
        round.group.descriptor_hash
    );
    assert_eq!(conviction.get_fault(), ShareFault::EquationFailed);
}

#[test]
fn convicts_for_share_bytes_at_or_above_the_group_order() {
    let round = create_round();
    for (share, expected_fault) in [
        (GROUP_ORDER.parse().unwrap(), ShareFault::NonCanonicalScalar),
        (ScalarBytes([0xff; 32]), ShareFault::NonCanonicalScalar),
        (ScalarBytes([0; 32]), ShareFault::EquationFailed),
    ] {
        let verdict = judge_proof(&round.group, &round.create_proof(0, share));
        assert!(
            matches!(&verdict, Verdict::Invalid(conviction) if conviction.get_fault() == expected_fault),
            "{share}: {verdict:?}"
        );
    }
}

#[test]
fn malformed_commitment_lists_are_indeterminate() {
    assert!(matches!(
        judge_modified_package(|package| package.commitments.truncate(9)),
        Reason::CommitmentCount { actual: 9, .. }
    ));
    assert!(matches!(
        judge_modified_package(|package| package.commitments.push(package.commitments[9])),
        Reason::CommitmentCount { actual: 11, .. }
    ));
    assert_eq!(
        judge_modified_package(|package| package.commitments.swap(4, 5)),
        Reason::UnsortedCommitments { index: 5 }
    );
    assert_eq!(
        judge_modified_package(|package| package.commitments[5] = package.commitments[4]),
        Reason::UnsortedCommitments { index: 5 }
    );
    assert_eq!(
        judge_modified_package(|package| package.commitments[9].identifier.0[0] ^= 1),
        Reason::UnknownParticipant { index: 9 }
    );
}

#[test]
fn invalid_points_are_indeterminate() {
    // The identity, a point of order 4, a y with no x, and y = p + 3.
    for point in [
        "0100000000000000000000000000000000000000000000000000000000000000",
        "0000000000000000000000000000000000000000000000000000000000000000",
        "0200000000000000000000000000000000000000000000000000000000000000",
        "f0ffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
    ] {
        let reason = judge_modified_package(|package| {
            package.commitments[7].binding = point.parse().unwrap();
        });
        assert!(
            matches!(
                reason,
                Reason::InvalidCommitment {
                    index: 7,
                    field: "binding",
                    ..
                }
            ),
            "{point}: {reason}"
        );
    }
}

#[test]
fn wrong_challenge_or_descriptor_is_indeterminate() {
    assert_eq!(
        judge_modified_package(|package| package.challenge.0[0] ^= 1),
        Reason::ChallengeMismatch
    );
    assert_eq!(
        judge_modified_package(|package| package.message = "other".into()),
        Reason::ChallengeMismatch
    );
    assert!(matches!(
        judge_modified_package(|package| package.descriptor_hash.0[0] ^= 1),
        Reason::DescriptorMismatch { .. }
    ));
}

#[test]
fn share_for_another_package_of_the_round_is_indeterminate() {
    let fixture = Fixture::new(1, 15, 10, 15);
    let round = fixture.create_round("group-0", 0..10, b"first", 1);
    let mut proof = round.create_proof(0, round.shares[0]);
    proof.package = fixture.create_round("group-0", 0..10, b"second", 1).package;
    assert!(matches!(
        get_reason(&round.group, &proof),
        Reason::PackageHashMismatch { .. }
    ));
}

#[test]
fn envelope_of_another_key_or_an_unlisted_member_is_indeterminate() {
    let round = create_round();
    let mut proof = round.create_invalid_proof(0);
    proof.envelope = Signed::sign(proof.envelope.body, &derive_node_key("coordinator-0"));
    assert!(matches!(
        get_reason(&round.group, &proof),
        Reason::EnvelopeSignature(_)
    ));

    proof.envelope.body.identifier = round.group.descriptor.members[0].identifier;
    let operator_key = derive_node_key(&round.group.member_names[0]);
    proof.envelope = Signed::sign(proof.envelope.body, &operator_key);
    assert!(matches!(
        get_reason(&round.group, &proof),
        Reason::UnlistedSender(_)
    ));
}

#[test]
fn library_error_on_a_verifying_share_is_not_guilt() {
    let fixture = Fixture::new(1, 3, 2, 3);
    let mut round = fixture.create_round("group-0", 0..2, b"release", 1);
    let mut document = fixture.manifest.get_document().clone();
    for member in &mut document.groups[0].members {
        member.verifying_share = Point([0; 32]);
    }
    round.group = Manifest::new(document).unwrap().get_groups()["group-0"].clone();
    round.package.descriptor_hash = round.group.descriptor_hash;
    for share in [round.shares[0], ScalarBytes([0xff; 32])] {
        assert!(matches!(
            get_reason(&round.group, &round.create_proof(0, share)),
            Reason::Library {
                subject: "verifying share",
                ..
            }
        ));
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    #[test]
    fn verdict_follows_the_share_for_any_signing_set(
        (member_count, member_indexes) in (3..=16usize).prop_flat_map(|count| {
            (Just(count), prop::sample::subsequence(Vec::from_iter(0..count), count / 2 + 1..count))
        }),
        message in prop::collection::vec(any::<u8>(), 0..200),
        flipped_bit in 0..256usize,
    ) {
        let fixture = Fixture::new(1, member_count, member_indexes.len() as u8, member_count);
        let round = fixture.create_round("group-0", member_indexes, &message, 1);
        let judge = PackageJudge::new(&round.group, &round.package).unwrap();
        for (index, mut share) in round.shares.iter().copied().enumerate() {
            prop_assert_eq!(judge.judge(&round.create_proof(index, share).envelope), Verdict::Valid);
            share.0[flipped_bit / 8] ^= 1 << (flipped_bit % 8);
            let verdict = judge.judge(&round.create_proof(index, share).envelope);
            prop_assert!(matches!(verdict, Verdict::Invalid(_)));
        }
    }
}
