//! A result is the same in any batch, and with any hints, as alone. `differential.rs` covers the latter.

use curve25519_dalek::Scalar;
use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::edwards::CompressedEdwardsY;
use frostproof_frost::{
    AggregationInput, Error, Hint, Result, Round, RoundInput, ShareInput, SignatureVerifier,
    WireCommitment, aggregate_rounds, build_rounds, sign_rounds,
};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::common::{SigningSet, generate_scalar};

/// These reach each layout of the lanes, and the batch check of hinted sums.
const BATCH_SIZES: [usize; 9] = [0, 1, 2, 3, 4, 5, 9, 19, 70];

struct Case<'a> {
    set: &'a SigningSet,
    own_index: usize,
    message: Vec<u8>,
    nonce_seed: u64,
    participants: Vec<([u8; 32], WireCommitment)>,
}

fn generate_sets(rng: &mut StdRng) -> [SigningSet; 4] {
    [1, 3, 10, 13].map(|threshold| {
        let identifiers = (0..threshold).map(|_| generate_scalar(rng)).collect();
        SigningSet::generate(threshold, identifiers, rng)
    })
}

fn generate_case<'a>(sets: &'a [SigningSet], rng: &mut StdRng) -> Case<'a> {
    let (set, nonce_seed) = (sets.choose(rng).unwrap(), rng.random());
    Case {
        set,
        own_index: rng.random_range(0..set.members.len()),
        message: (0..rng.random_range(0..400))
            .map(|_| rng.random())
            .collect(),
        nonce_seed,
        participants: set
            .generate_nonces(&mut StdRng::seed_from_u64(nonce_seed))
            .1,
    }
}

fn build_for_coordinator(cases: &[Case]) -> Vec<Result<Round>> {
    build_rounds(&Vec::from_iter((cases.iter()).map(|case| {
        RoundInput::new(&case.set.group_key, &case.message, &case.participants)
    })))
}

fn build_for_signers(cases: &[Case], hint_lists: &[Vec<Hint>]) -> Vec<Result<Round>> {
    build_rounds(&Vec::from_iter(cases.iter().zip(hint_lists).map(
        |(case, hints)| {
            let key_share = &case.set.members[case.own_index].key_share;
            RoundInput::for_signer(key_share, &case.message, &case.participants, hints)
        },
    )))
}

fn list_hints(rounds: &[Result<Round>]) -> Vec<Vec<Hint>> {
    (rounds.iter().map(|round| {
        round
            .as_ref()
            .map_or(Vec::new(), |round| round.get_hints().to_vec())
    }))
    .collect()
}

fn assert_equal_to_single_rounds(cases: &[Case], rounds: Vec<Result<Round>>) {
    let get_outputs = |round: Round| {
        (
            round.get_challenge(),
            round.list_encoded_commitments().collect::<Vec<_>>(),
        )
    };
    assert_eq!(rounds.len(), cases.len());
    for (case, round) in cases.iter().zip(rounds) {
        let expected = Round::from_wire(&case.set.group_key, &case.message, &case.participants);
        assert_eq!(round.map(get_outputs), expected.map(get_outputs));
    }
}

#[test]
fn malformed_rounds_and_wrong_hints_affect_no_result() {
    let rng = &mut StdRng::seed_from_u64(1);
    let sets = generate_sets(rng);
    for batch_size in BATCH_SIZES.repeat(4) {
        let mut cases = Vec::from_iter((0..batch_size).map(|_| generate_case(&sets, rng)));
        let original_hints = list_hints(&build_for_coordinator(&cases));
        for Case { participants, .. } in &mut cases {
            let index = rng.random_range(0..participants.len());
            let point = &mut participants[index].1[rng.random_range(0..2)];
            let torsion = EIGHT_TORSION.choose(rng).unwrap();
            match rng.random_range(0..12) {
                0 => *point = rng.random(),
                1 => *point = torsion.compress().0,
                2 | 3 => {
                    *point = (CompressedEdwardsY(*point).decompress().unwrap() + torsion)
                        .compress()
                        .0
                }
                4 => participants.push(participants[0]),
                _ => {}
            }
        }
        let rounds = build_for_coordinator(&cases);
        let mut hint_lists = list_hints(&rounds);
        assert_equal_to_single_rounds(&cases, rounds);
        assert_equal_to_single_rounds(&cases, build_for_signers(&cases, &hint_lists));
        assert_equal_to_single_rounds(&cases, build_for_signers(&cases, &original_hints));
        for hints in hint_lists.iter_mut().filter(|hints| !hints.is_empty()) {
            let index = rng.random_range(0..hints.len());
            match rng.random_range(0..4) {
                0 => hints[index] = rng.random(),
                1 => hints.truncate(index),
                2 => hints.insert(index, [0xff; 32]),
                _ => {}
            }
        }
        assert_equal_to_single_rounds(&cases, build_for_signers(&cases, &hint_lists));
    }
}

#[test]
fn each_share_and_signature_has_its_own_verdict() {
    let rng = &mut StdRng::seed_from_u64(2);
    let sets = generate_sets(rng);
    let generate_nonces = |case: &Case| {
        case.set
            .generate_nonces(&mut StdRng::seed_from_u64(case.nonce_seed))
            .0
    };
    for batch_size in BATCH_SIZES {
        let cases = Vec::from_iter((0..batch_size).map(|_| generate_case(&sets, rng)));
        let rounds = build_for_signers(&cases, &list_hints(&build_for_coordinator(&cases)));
        let rounds = Vec::from_iter(rounds.into_iter().map(Result::unwrap));
        let mut share_lists = Vec::from_iter(cases.iter().map(|case| {
            let round =
                Round::from_wire(&case.set.group_key, &case.message, &case.participants).unwrap();
            (generate_nonces(case).into_iter().zip(&case.set.members))
                .map(|(nonce, member)| round.sign(nonce, &member.key_share).unwrap())
                .collect::<Vec<_>>()
        }));

        let is_spoiled = |index: usize| index % 5 == 3;
        let inputs = cases
            .iter()
            .zip(&rounds)
            .enumerate()
            .map(|(index, (case, round))| {
                let member = &case.set.members[case.own_index];
                let nonce = match is_spoiled(index) {
                    true => member.nonce_generator.generate(1, rng).remove(0),
                    false => generate_nonces(case).remove(case.own_index),
                };
                ShareInput {
                    round,
                    nonce,
                    key_share: &member.key_share,
                }
            });
        let results = sign_rounds(inputs.collect(), |index, share| {
            Ok((cases[index].participants[cases[index].own_index].0, share))
        });
        for (index, case) in cases.iter().enumerate() {
            let share = &mut share_lists[index][case.own_index];
            if is_spoiled(index) {
                assert_eq!(
                    results[index],
                    Err(Error::CommitmentMismatch {
                        index: case.own_index
                    })
                );
                *share = Scalar::ONE.to_bytes();
            } else {
                assert_eq!(results[index].unwrap().1, *share);
            }
        }

        let verifiers = Vec::from_iter(
            cases
                .iter()
                .map(|case| SignatureVerifier::new(&case.set.group_key).unwrap()),
        );
        let inputs = Vec::from_iter((0..batch_size).map(|index| AggregationInput {
            round: &rounds[index],
            shares: &share_lists[index],
            verifier: &verifiers[index],
        }));
        let signatures = aggregate_rounds(&inputs);
        for (index, case) in cases.iter().enumerate() {
            if is_spoiled(index) {
                assert_eq!(signatures[index], Err(Error::InvalidSignature));
            } else {
                let key = ed25519_dalek::VerifyingKey::from_bytes(&case.set.group_key).unwrap();
                key.verify_strict(&case.message, &signatures[index].unwrap().into())
                    .unwrap();
            }
        }
    }
}
