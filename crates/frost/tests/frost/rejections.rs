//! Inputs for which no round, share or signature may be produced.

use curve25519_dalek::Scalar;
use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::edwards::CompressedEdwardsY;
use frostproof_frost::{Error, KeyShare, Nonce, Round, WireCommitment, validate_commitment};

use crate::common::SigningSet;

type CommitmentList = Vec<([u8; 32], WireCommitment)>;

fn create_fixture() -> (SigningSet, Vec<Nonce>, CommitmentList) {
    let identifiers = [1u64, 255, 256].map(Scalar::from).to_vec();
    let set = SigningSet::generate(3, identifiers, &mut rand::rng());
    let (nonces, list) = set.generate_nonces(&mut rand::rng());
    (set, nonces, list)
}

#[test]
fn malformed_identifier_lists_are_rejected() {
    let (set, _, list) = create_fixture();
    let get_error = |list: &[_]| Round::from_wire(&set.group_key, b"", list).unwrap_err();
    assert_eq!(get_error(&[]), Error::InvalidParticipantCount { count: 0 });
    assert_eq!(
        get_error(&[list[0]; 65]),
        Error::InvalidParticipantCount { count: 65 }
    );
    assert_eq!(
        get_error(&[list[0], list[0]]),
        Error::UnsortedIdentifiers { index: 1 }
    );
    assert_eq!(
        get_error(&[list[0], list[2], list[1]]),
        Error::UnsortedIdentifiers { index: 2 }
    );
    assert_eq!(
        get_error(&[([0; 32], list[0].1), list[1]]),
        Error::ZeroIdentifier
    );
    assert_eq!(
        get_error(&[list[0], ([0xff; 32], list[1].1)]),
        Error::InvalidScalar {
            field: "identifier"
        }
    );
}

#[test]
fn invalid_points_are_rejected() {
    let (set, _, list) = create_fixture();
    // y = p + 3 is a non-canonical encoding of a point of large order, and y = 2 is on no point.
    let mut non_canonical = [0xff; 32];
    (non_canonical[0], non_canonical[31]) = (0xf0, 0x7f);
    assert!(
        !CompressedEdwardsY(non_canonical)
            .decompress()
            .unwrap()
            .is_small_order()
    );
    for (index, field) in ["hiding commitment", "binding commitment"]
        .into_iter()
        .enumerate()
    {
        let small_order =
            EIGHT_TORSION.map(|point| (point.compress().0, Error::SmallOrderPoint { field }));
        let invalid = [non_canonical, Scalar::from(2u8).to_bytes()]
            .map(|bytes| (bytes, Error::InvalidPoint { field }));
        for (encoding, expected) in small_order.into_iter().chain(invalid) {
            let mut list = list.clone();
            list[2].1[index] = encoding;
            assert_eq!(validate_commitment(&list[2].1).unwrap_err(), expected);
            assert_eq!(
                Round::from_wire(&set.group_key, b"", &list).unwrap_err(),
                expected
            );
        }
    }
}

#[test]
fn torsion_component_does_not_change_the_round() {
    let (set, _, mut list) = create_fixture();
    let expected = Round::from_wire(&set.group_key, b"", &list).unwrap();
    list[1].1[0] = (CompressedEdwardsY(list[1].1[0]).decompress().unwrap() + EIGHT_TORSION[1])
        .compress()
        .0;
    let actual = Round::from_wire(&set.group_key, b"", &list).unwrap();
    assert_eq!(
        actual.list_encoded_commitments().collect::<Vec<_>>(),
        expected.list_encoded_commitments().collect::<Vec<_>>()
    );
    assert_eq!(actual.get_challenge(), expected.get_challenge());
}

#[test]
fn missing_replaced_and_foreign_entries_yield_no_share() {
    let (set, nonces, mut list) = create_fixture();
    let [first_nonce, second_nonce, third_nonce] = nonces.try_into().ok().unwrap();
    let round = Round::from_wire(&set.group_key, b"", &list[1..]).unwrap();
    assert_eq!(
        round.sign(first_nonce, &set.members[0].key_share),
        Err(Error::MissingIdentifier)
    );
    let result = Round::from_wire_for_signer(&set.members[0].key_share, b"", &list[1..]);
    assert_eq!(result.unwrap_err(), Error::MissingIdentifier);

    let round = Round::from_wire(&set.members[0].verifying_share, b"", &list).unwrap();
    assert_eq!(
        round.sign(third_nonce, &set.members[2].key_share),
        Err(Error::GroupKeyMismatch)
    );

    list[1].1[1] = list[0].1[1];
    let round = Round::from_wire(&set.group_key, b"", &list).unwrap();
    assert_eq!(
        round.sign(second_nonce, &set.members[1].key_share),
        Err(Error::CommitmentMismatch { index: 1 })
    );
}

#[test]
fn malformed_shares_are_rejected() {
    let (set, _, list) = create_fixture();
    let round = Round::from_wire(&set.group_key, b"", &list).unwrap();
    assert_eq!(
        round.aggregate(&[[1; 32]; 2]),
        Err(Error::ShareCountMismatch {
            expected: 3,
            actual: 2
        })
    );
    assert_eq!(
        round.aggregate(&[[0xff; 32]; 3]),
        Err(Error::InvalidScalar { field: "share" })
    );
    for (share, index) in [([0xff; 32], 0), ([1; 32], 3)] {
        assert!(!round.verify_share_sum(&[(index, set.members[0].verifying_share, share)]));
    }
}

#[test]
fn foreign_secret_share_is_rejected() {
    let (set, _, _) = create_fixture();
    let (member, other) = (&set.members[0], &set.members[1]);
    let result = KeyShare::new(
        &member.identifier,
        &other.secret_share,
        &member.verifying_share,
        &set.group_key,
    );
    assert_eq!(result.err(), Some(Error::KeyShareMismatch));
}
