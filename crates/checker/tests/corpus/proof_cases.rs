//! The corpus cases that vary the share, the envelope, the package or the accusations.

use frostproof_check::Outcome::{NotProven, Proven, Unchecked};
use frostproof_evidence::fixture::*;
use frostproof_protocol::*;

use crate::{
    forgery::*,
    generator::{Corpus, MESSAGE},
};

pub fn add_share_cases(corpus: &mut Corpus, fixture: &Fixture, round: &FixtureRound) {
    for (name, share, verdict, summary) in [
        (
            "valid-share",
            round.shares[1].0,
            NotProven,
            "share is valid",
        ),
        ("zero-share", [0; 32], Proven, "signed an invalid"),
        (
            "share-of-another-member",
            round.shares[0].0,
            Proven,
            "signed an invalid",
        ),
        (
            "valid-share-plus-group-order",
            add_group_order(&round.shares[1].0),
            Proven,
            "signed an invalid",
        ),
    ] {
        let bundle = round.create_bundle(round.create_proof(1, ScalarBytes(share)));
        corpus.add_exclusion(name, &bundle, verdict, summary);
    }

    let other_round = fixture.create_round("group-1", [1, 2, 4], b"", u64::MAX);
    let bundle = other_round.create_bundle(other_round.create_invalid_proof(2));
    corpus.add_exclusion(
        "empty-message-and-largest-counter",
        &bundle,
        Proven,
        "in group group-1",
    );

    // The coordinator equivocates, and presents an honest share with the package of other members.
    let mut proof = round.create_proof(1, round.shares[1]);
    proof.package = fixture
        .create_round("group-0", [0, 2, 4], MESSAGE, 1)
        .package;
    let bundle = round.create_bundle(proof.clone());
    corpus.add_exclusion(
        "valid-share-with-substituted-package",
        &bundle,
        NotProven,
        "envelope.package_hash",
    );
    proof.envelope.body.package_hash = proof.package.compute_hash();
    let bundle = round.create_bundle(proof);
    corpus.add_exclusion(
        "valid-share-with-substituted-package-hash",
        &bundle,
        NotProven,
        "envelope.signature",
    );
}

pub fn add_envelope_cases(corpus: &mut Corpus, round: &FixtureRound) {
    let proof = round.create_invalid_proof(1);
    let key = derive_member_key(&round.group, &proof.envelope.body.identifier);
    let message = proof.envelope.body.to_canonical_bytes();
    let mut malleated = proof.envelope.signature;
    malleated.0[32..].copy_from_slice(&add_group_order(&proof.envelope.signature.0[32..]));
    let untagged_message = &message[ShareEnvelope::DOMAIN_TAG.len() + 1..];
    for (name, signature, verdict) in [
        (
            "envelope-signature-with-another-nonce",
            sign_with_nonce(&key, &message, 5, 0),
            Proven,
        ),
        (
            "envelope-signed-by-coordinator",
            sign_message(&derive_node_key("coordinator-0"), &message),
            NotProven,
        ),
        (
            "envelope-signature-without-domain-tag",
            sign_message(&key, untagged_message),
            NotProven,
        ),
        (
            "envelope-signature-with-non-canonical-s",
            malleated,
            NotProven,
        ),
        (
            "envelope-signature-with-identity-r",
            sign_with_nonce(&key, &message, 0, 0),
            NotProven,
        ),
        (
            "envelope-signature-valid-only-with-cofactor",
            sign_with_nonce(&key, &message, 5, 1),
            NotProven,
        ),
    ] {
        let mut proof = proof.clone();
        proof.envelope.signature = signature;
        let summary = if verdict == Proven {
            "signed an invalid"
        } else {
            "envelope.signature"
        };
        corpus.add_exclusion(name, &round.create_bundle(proof), verdict, summary);
    }

    let mut proof = proof;
    let identifier = round.group.descriptor.members[1].identifier;
    let envelope = ShareEnvelope {
        identifier,
        ..proof.envelope.body
    };
    proof.envelope = Signed::sign(envelope, &derive_member_key(&round.group, &identifier));
    let bundle = round.create_bundle(proof);
    corpus.add_exclusion(
        "sender-not-in-commitment-list",
        &bundle,
        NotProven,
        "envelope.identifier",
    );
}

/// Each package has one defect. Its challenge, its envelope and its accusations are consistent.
pub fn add_package_cases(corpus: &mut Corpus, fixture: &Fixture, round: &FixtureRound) {
    type Modification = fn(&mut Vec<PackageCommitment>);
    let modifications: [(&str, Modification, &str); 6] = [
        (
            "missing-commitment",
            |list| list.truncate(2),
            "has 2 entries",
        ),
        (
            "unsorted-commitments",
            |list| list.swap(1, 2),
            "not greater",
        ),
        (
            "repeated-commitment",
            |list| list[2] = list[1],
            "not greater",
        ),
        (
            "commitment-of-non-member",
            |list| list[2].identifier.0[0] ^= 1,
            "not a member",
        ),
        (
            "identity-commitment",
            |list| list[2].hiding = Point(std::array::from_fn(|index| u8::from(index == 0))),
            "not a valid point",
        ),
        (
            "commitment-with-torsion",
            |list| list[2].binding = add_torsion(&list[2].binding),
            "not a valid point",
        ),
    ];
    let mut add_case = |name, round: &FixtureRound, summary| {
        let bundle = round.create_bundle(round.create_invalid_proof(0));
        corpus.add_exclusion(name, &bundle, NotProven, summary);
    };
    let group_key = &round.group.descriptor.group_key;
    assert_eq!(
        compute_challenge(group_key, &round.package),
        round.package.challenge
    );
    for (name, modify, summary) in modifications {
        let mut round = round.clone();
        modify(&mut round.package.commitments);
        round.package.challenge = compute_challenge(group_key, &round.package);
        add_case(name, &round, summary);
    }
    add_case(
        "surplus-commitment",
        &fixture.create_round("group-0", 0..4, MESSAGE, 1),
        "has 4 entries",
    );

    let mut modified = round.clone();
    modified.package.challenge.0[0] ^= 1;
    add_case("wrong-challenge", &modified, "package.challenge");
    modified.package.challenge.0 = add_group_order(&round.package.challenge.0);
    add_case("non-canonical-challenge", &modified, "package.challenge");
    modified.package = round.package.clone();
    modified.package.descriptor_hash.0[0] ^= 1;
    let mut bundle = modified.create_bundle(modified.create_invalid_proof(0));
    corpus.add_exclusion("unknown-descriptor", &bundle, Unchecked, "has no group");
    bundle.proof.package.descriptor_hash.0[1] ^= 1;
    corpus.add_exclusion("altered-descriptor-hash", &bundle, NotProven, "package");
}

pub fn add_accusation_cases(corpus: &mut Corpus, fixture: &Fixture, round: &FixtureRound) {
    let bundle = round.create_bundle(round.create_invalid_proof(1));
    let [first, second, third] = bundle.accusations[..].try_into().unwrap();
    let Accusation {
        accused, accuser, ..
    } = third.body;
    let accuser_key = derive_member_key(&round.group, &accuser);
    let fourth = round.sign_accusation(&bundle.proof, round.group.descriptor.members[4].identifier);
    let copied = Signed {
        signature: first.signature,
        ..fourth
    };
    let resigned = Signed {
        signature: sign_with_nonce(&accuser_key, &third.body.to_canonical_bytes(), 5, 0),
        ..third
    };
    let foreign = Signed::sign(third.body, &derive_node_key("signer-6"));
    let descriptor_hash = fixture.manifest.get_groups()["group-1"].descriptor_hash;
    let for_other_group = Signed::sign(
        Accusation {
            descriptor_hash,
            ..third.body
        },
        &accuser_key,
    );
    let of_other_member = Signed::sign(
        Accusation {
            accused: first.body.accuser,
            ..third.body
        },
        &accuser_key,
    );
    let of_other_proof =
        round.sign_accusation(&round.create_proof(1, ScalarBytes([0; 32])), accuser);
    let of_itself = round.sign_accusation(&bundle.proof, accused);
    for (name, accusations, verdict, summary) in [
        (
            "invalid-share",
            vec![first, second, third],
            Proven,
            "signed an invalid",
        ),
        (
            "surplus-unordered-accusations",
            vec![fourth, first, third, second],
            Proven,
            "signed an invalid",
        ),
        ("no-accusations", vec![], NotProven, "has 0 accusations"),
        (
            "missing-accusation",
            vec![first, second],
            NotProven,
            "has 2 accusations",
        ),
        (
            "repeated-accusation",
            vec![first, second, first],
            NotProven,
            "repeats the accuser",
        ),
        (
            "two-signatures-of-one-accuser",
            vec![first, third, resigned],
            NotProven,
            "repeats the accuser",
        ),
        (
            "copied-accusation-signature",
            vec![first, second, copied],
            NotProven,
            "does not verify",
        ),
        (
            "invalid-surplus-accusation",
            vec![first, second, third, copied],
            NotProven,
            "accusations[3]",
        ),
        (
            "accusation-signed-by-non-member",
            vec![first, second, foreign],
            NotProven,
            "does not verify",
        ),
        (
            "accusation-for-another-group",
            vec![first, second, for_other_group],
            NotProven,
            "descriptor_hash does not",
        ),
        (
            "accusation-of-another-member",
            vec![first, second, of_other_member],
            NotProven,
            "accused does not",
        ),
        (
            "accusation-of-another-proof",
            vec![first, second, of_other_proof],
            NotProven,
            "proof_hash does not",
        ),
        (
            "self-accusation",
            vec![first, second, of_itself],
            NotProven,
            "is the accused",
        ),
    ] {
        let proof = bundle.proof.clone();
        corpus.add_exclusion(
            name,
            &ExclusionBundle { proof, accusations },
            verdict,
            summary,
        );
    }
}
