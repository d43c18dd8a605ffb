//! Accusations, exclusion bundles, headers and the bundle file.

use frostproof_evidence::{
    fixture::{Fixture, derive_member_key, derive_node_key},
    *,
};
use frostproof_protocol::*;

#[test]
fn exclusion_needs_six_distinct_accusers_of_the_same_proof() {
    let fixture = Fixture::new(2, 15, 10, 15);
    let round = fixture.create_round("group-0", 0..10, b"release", 1);
    let bundle = round.create_bundle(round.create_invalid_proof(2));
    let exclusion = verify_exclusion(&fixture.manifest, &bundle).unwrap();
    assert_eq!(exclusion.get_accused_name(), &round.group.member_names[2]);
    assert_eq!(exclusion.get_accuser_indexes(), [0, 1, 3, 4, 5, 6]);

    let first = bundle.accusations[0];
    let accuser_key = derive_member_key(&round.group, &first.body.accuser);
    let conviction = exclusion.get_conviction();
    assert_eq!(
        create_accusation(conviction, first.body.accuser, &accuser_key),
        first
    );
    assert_eq!(
        verify_accusation(
            &fixture.manifest.get_groups()["group-1"],
            conviction,
            &first
        ),
        Err(AccusationError::FieldMismatch("descriptor_hash"))
    );

    let verify_with_last = |accusation: Option<Signed<Accusation>>| {
        let mut bundle = bundle.clone();
        bundle.accusations.pop();
        bundle.accusations.extend(accusation);
        verify_exclusion(&fixture.manifest, &bundle).unwrap_err()
    };
    assert_eq!(
        verify_with_last(None),
        ExclusionError::TooFewAccusations {
            required: 6,
            actual: 5
        }
    );
    assert_eq!(
        verify_with_last(Some(first)),
        ExclusionError::RepeatedAccuser { index: 5 }
    );

    let last = bundle.accusations[5].body;
    let other_proof = round.create_proof(2, ScalarBytes([0; 32]));
    let unknown = Identifier([7; 32]);
    let last_key = round.group.descriptor.members[6].operator_key;
    for (accusation, source) in [
        (
            round.sign_accusation(&bundle.proof, last.accused),
            AccusationError::SelfAccusation,
        ),
        (
            round.sign_accusation(&other_proof, last.accuser),
            AccusationError::FieldMismatch("proof_hash"),
        ),
        (
            round.sign_accusation(&round.create_invalid_proof(3), last.accuser),
            AccusationError::FieldMismatch("accused"),
        ),
        (
            create_accusation(conviction, unknown, &accuser_key),
            AccusationError::UnknownAccuser(unknown),
        ),
        (
            Signed::sign(last, &accuser_key),
            SignatureError(last_key).into(),
        ),
    ] {
        assert_eq!(
            verify_with_last(Some(accusation)),
            ExclusionError::Accusation { index: 5, source }
        );
    }
}

#[test]
fn accusations_do_not_exclude_the_sender_of_a_valid_share() {
    let fixture = Fixture::new(1, 15, 10, 15);
    let round = fixture.create_round("group-0", 0..10, b"release", 1);
    let bundle = round.create_bundle(round.create_proof(2, round.shares[2]));
    assert_eq!(
        verify_exclusion(&fixture.manifest, &bundle).unwrap_err(),
        ExclusionError::ValidShare
    );
}

#[test]
fn header_must_match_its_package_and_a_listed_coordinator() {
    let fixture = Fixture::new(1, 3, 2, 3);
    let create_round = |message, counter| fixture.create_round("group-0", 0..2, message, counter);
    let mut round = create_round(b"first", 1);
    let verify = |header, package| verify_header(&fixture.manifest, header, package);
    let (other_message, other_counter) = (create_round(b"second", 1), create_round(b"first", 2));
    assert_eq!(verify(&round.header, &round.package), Ok(()));
    assert_eq!(
        verify(&round.header, &other_message.package),
        Err(HeaderError::FieldMismatch("package_hash"))
    );
    assert_eq!(
        verify(&round.header, &other_counter.package),
        Err(HeaderError::FieldMismatch("round_id"))
    );
    let forged = Signed::sign(round.header.body, &derive_node_key("coordinator-1"));
    assert!(matches!(
        verify(&forged, &round.package),
        Err(HeaderError::Signature(_))
    ));

    let signer_key = derive_node_key("signer-0");
    round.package.round_id.coordinator_key = get_public_key(&signer_key);
    let header = RoundHeader {
        round_id: round.package.round_id,
        package_hash: round.package.compute_hash(),
    };
    assert!(matches!(
        verify_header(
            &fixture.manifest,
            &Signed::sign(header, &signer_key),
            &round.package
        ),
        Err(HeaderError::UnknownCoordinator(_))
    ));
}

#[test]
fn equivocation_needs_two_authentic_headers_of_one_round() {
    let fixture = Fixture::new(1, 3, 2, 3);
    let create_header = |message, counter| {
        fixture
            .create_round("group-0", 0..2, message, counter)
            .header
    };
    let verify = |first, second| {
        verify_equivocation(&fixture.manifest, &EquivocationProof { first, second })
    };
    let (first, second) = (create_header(b"one", 1), create_header(b"two", 1));
    assert_eq!(
        &**verify(first, second).unwrap().get_coordinator_name(),
        "coordinator-0"
    );
    assert_eq!(verify(first, first), Err(EquivocationError::SamePackage));
    assert_eq!(
        verify(first, create_header(b"two", 2)),
        Err(EquivocationError::DifferentRounds)
    );
    let forged = Signed::sign(second.body, &derive_node_key("signer-0"));
    assert!(matches!(
        verify(first, forged),
        Err(EquivocationError::Header {
            field: "second",
            ..
        })
    ));
    assert!(matches!(
        verify(forged, first),
        Err(EquivocationError::Header { field: "first", .. })
    ));
}

#[test]
fn bundle_file_round_trips_and_names_the_cause_of_an_error() {
    let round = Fixture::new(1, 3, 2, 3).create_round("group-0", 0..2, b"release", u64::MAX);
    let evidence = Evidence::Exclusion(round.create_bundle(round.create_invalid_proof(0)).into());
    let text = encode_bundle_json(&evidence);
    let resaved = format!("\u{feff}{}", text.replace('\n', "\r\n"));
    assert_eq!(parse_bundle_json(resaved.as_bytes()).unwrap(), evidence);

    for (input, expected_message) in [
        (r#"{"version": 2, "other": 1}"#.to_owned(), "version is 2"),
        (
            text.replace("\"share\": \"", "\"share\": \"00"),
            "evidence.exclusion.proof.envelope.body.share: expected 64 hex digits",
        ),
        (
            text.replace("\"version\"", "\"note\": 1, \"version\""),
            "unknown field `note`",
        ),
        (
            text.replace("\"version\"", "\"version\": 1, \"version\""),
            "duplicate field `version`",
        ),
        (
            text.clone() + &" ".repeat(MAX_BUNDLE_BYTES),
            "larger than the limit",
        ),
    ] {
        let message = parse_bundle_json(input.as_bytes()).unwrap_err().to_string();
        assert!(message.contains(expected_message), "{message}");
    }
}
