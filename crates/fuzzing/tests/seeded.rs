//! The fuzz targets' properties on a fixed set of inputs. A failure prints the seed of its input.

use std::panic;

use frostproof_fuzzing::{attestations, bundles, frames, id_tokens, manifests, signer, subjects};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

fn check_seed<T>(seed: u64, input: &[u8], check_input: fn(&[u8]) -> T) -> T {
    panic::catch_unwind(|| check_input(input)).unwrap_or_else(|_| panic!("seed {seed} failed"))
}

fn mutate_input(input: &mut Vec<u8>, rng: &mut StdRng) {
    if input.is_empty() {
        return;
    }
    let start = rng.random_range(0..input.len());
    let end = input.len().min(start + rng.random_range(1..100));
    match rng.random_range(0..8) {
        0 => input.truncate(start),
        1 => drop(input.drain(start..end)),
        2 => drop(input.splice(start..start, input[start..end].to_vec())),
        3 => input[start] = rng.random(),
        4 => input[start] = *[0, 0xff].choose(rng).unwrap(),
        5 => input[start] = *b"0123456789abcdef".choose(rng).unwrap(),
        _ => input[start] ^= 1 << rng.random_range(0..8),
    }
}

fn check_mutations(seed_inputs: &[Vec<u8>], check_input: fn(&[u8]) -> bool) {
    const INPUT_COUNT: u64 = 5000;
    assert!(seed_inputs.iter().all(|input| check_input(input)));
    let mut parsed_count = 0;
    for seed in 0..INPUT_COUNT {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut input = seed_inputs.choose(&mut rng).unwrap().clone();
        for _ in 0..rng.random_range(1..3) {
            mutate_input(&mut input, &mut rng);
        }
        parsed_count += u64::from(check_seed(seed, &input, check_input));
    }
    // Both the parser's errors and the code behind it must be reached.
    assert!(
        (100..INPUT_COUNT - 100).contains(&parsed_count),
        "{parsed_count}"
    );
}

#[test]
fn mutated_frames_keep_their_properties() {
    check_mutations(&frames::create_seed_inputs(), frames::check_input);
}

#[test]
fn mutated_bundles_prove_nothing_new() {
    check_mutations(&bundles::create_seed_inputs(), bundles::check_input);
}

#[test]
fn mutated_attestations_change_no_subject_or_predicate_type() {
    check_mutations(
        &attestations::create_seed_inputs(),
        attestations::check_input,
    );
}

#[test]
fn mutated_statements_have_the_subjects_that_segments_are_indexed_by() {
    check_mutations(&subjects::create_seed_inputs(), subjects::check_input);
}

/// Mutations of bytes rarely reach these values, or repeat a key.
#[test]
fn generated_statements_have_the_subjects_that_segments_are_indexed_by() {
    fn create_value(rng: &mut StdRng, depth: u32) -> String {
        let scalars = [
            r#""0A""#,
            r#""""#,
            r#""\u0041""#,
            "null",
            " 0",
            "-1",
            "1e308",
            "1e999",
            r#""\ud800""#,
        ];
        match rng.random_range(0..if depth == 0 { 1 } else { 12 }) {
            1 => format!("[{}]", create_value(rng, depth - 1)),
            2 => create_object(rng, depth - 1),
            3 => {
                let json = serde_json::to_string(&create_value(rng, depth - 1)).unwrap();
                let rest = ["", "", "", r#","a":0"#].choose(rng).unwrap();
                let prefix = ["$", r"\u0024"].choose(rng).unwrap();
                format!(r#"{{"{prefix}serde_json::private::RawValue":{json}{rest}}}"#)
            }
            4 => {
                let level_count = rng.random_range(120..130);
                "[".repeat(level_count) + &"]".repeat(level_count)
            }
            _ => scalars[rng.random_range(0..9).min(rng.random_range(0..9))].to_owned(),
        }
    }
    fn create_object(rng: &mut StdRng, depth: u32) -> String {
        let keys = [
            "",
            "a",
            "A",
            r"\u0061",
            "a:b",
            "$serde_json::private::RawValue",
        ];
        let entries = (0..rng.random_range(0..5)).map(|_| {
            format!(
                r#""{}":{}"#,
                keys.choose(rng).unwrap(),
                create_value(rng, depth)
            )
        });
        format!("{{{}}}", Vec::from_iter(entries).join(","))
    }
    let parsed_count = (0..20_000).filter(|seed| {
        let rng = &mut StdRng::seed_from_u64(*seed);
        let fields = Vec::from_iter((0..rng.random_range(1..3)).map(|_| {
            match *["digest", "digest", "digest", "Digest", "name", "Name"]
                .choose(rng)
                .unwrap()
            {
                key @ ("digest" | "Digest") if rng.random_bool(0.9) => {
                    format!(r#""{key}":{}"#, create_object(rng, 4))
                }
                key => format!(r#""{key}":{}"#, create_value(rng, 1)),
            }
        }));
        let payload = subjects::create_payload(&format!("{{{}}},{{}}", fields.join(",")));
        check_seed(*seed, &payload, subjects::check_input)
    });
    assert!((2000..18_000).contains(&parsed_count.count()));
}

#[test]
fn mutated_id_tokens_keep_their_properties() {
    check_mutations(&id_tokens::create_seed_inputs(), id_tokens::check_input);
}

#[test]
fn mutated_manifests_keep_their_properties() {
    check_mutations(&manifests::create_seed_inputs(), manifests::check_input);
}

#[test]
fn honest_signer_is_never_convicted_and_reuses_no_nonce() {
    let mut totals = signer::OutcomeCounts::new();
    for seed in 0..500 {
        let input: [u8; 1024] = StdRng::seed_from_u64(seed).random();
        for (name, count) in check_seed(seed, &input, signer::check_input) {
            *totals.entry(name).or_default() += count;
        }
    }
    println!("{totals:?}");
    for name in [
        "Accusation",
        "AuditLogUnavailable",
        "BannedCoordinator",
        "ExcludedMember",
        "HookUnavailable",
        "InvalidHeader",
        "MalformedPackage",
        "PolicyDecline",
        "Share",
        "Unauthorized",
        "UnknownCommitment",
        "UnknownGroup",
    ] {
        assert!(totals.contains_key(name), "no input reached {name}");
    }
}
