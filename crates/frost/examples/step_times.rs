//! Prints the time of each cryptographic step of a 10-of-15 signature, and the all-party total.
//!
//! `cargo run --release -p frostproof-frost --example step_times [BATCH_SIZE]...`
//!
//! Each column has one batch size, and times are per round. All rounds are of one group, every round
//! has new inputs, and every result is checked.

#[path = "../tests/frost/common.rs"]
mod common;

use std::hint::black_box;
use std::time::Instant;

use common::SigningSet;
use frostproof_frost::{
    AggregationInput, MessageSigner, RoundInput, ShareInput, SignatureVerifier, SignedMessage,
    aggregate_rounds, build_rounds, sign_rounds, verify_signatures,
};
use rand::RngExt;

const ROUND_COUNT: usize = 512;
const THRESHOLD: usize = 10;
const MESSAGE_BYTES: usize = 300;
const SIGNED_OBJECT_BYTES: usize = 110;
/// The alternative to the step before it, which the total leaves out.
const UNHINTED_STEP: &str = "  the same without hints";

/// Durations in microseconds for each step, in order of first use.
#[derive(Default)]
struct Samples(Vec<(&'static str, Vec<f64>)>);

impl Samples {
    fn time_step<T>(&mut self, name: &'static str, step: impl FnOnce() -> T) -> T {
        let start = Instant::now();
        let result = black_box(step());
        let elapsed_us = start.elapsed().as_secs_f64() * 1e6;
        match self.0.iter_mut().find(|entry| entry.0 == name) {
            Some(entry) => entry.1.push(elapsed_us),
            None => self.0.push((name, vec![elapsed_us])),
        }
        result
    }
}

fn map_all<'a, T, U>(items: &'a [T], map: impl FnMut(&'a T) -> U) -> Vec<U> {
    items.iter().map(map).collect()
}

/// Returns each step's name, calls per signature and shortest duration per round in microseconds.
fn measure_steps(batch_size: usize) -> Vec<(&'static str, usize, f64)> {
    let rng = &mut rand::rng();
    let identifiers = (0..THRESHOLD).map(|_| common::generate_scalar(rng));
    let set = SigningSet::generate(THRESHOLD, identifiers.collect(), rng);
    let verifier = &SignatureVerifier::new(&set.group_key).unwrap();
    let keys = rng.random::<[[u8; 32]; 2]>().map(|secret_key| {
        let public_key = ed25519_dalek::SigningKey::from_bytes(&secret_key).verifying_key();
        (
            MessageSigner::new(&secret_key),
            SignatureVerifier::new(public_key.as_bytes()).unwrap(),
        )
    });
    let indices = Vec::from_iter(0..batch_size);
    let batch_count = (ROUND_COUNT / batch_size).max(5);
    let mut samples = Samples::default();
    for _ in 0..batch_count {
        let messages: Vec<[u8; MESSAGE_BYTES]> = map_all(&indices, |_| rng.random());
        let objects: Vec<[u8; SIGNED_OBJECT_BYTES]> = map_all(&indices, |_| rng.random());
        let nonces = map_all(&set.members, |member| {
            samples.time_step("signer: generate a nonce", || {
                member.nonce_generator.generate(batch_size, rng)
            })
        });
        let lists = map_all(&indices, |&index| {
            (set.members.iter().zip(&nonces))
                .map(|(member, nonces)| (member.identifier, nonces[index].get_commitment()))
                .collect::<Vec<_>>()
        });
        let signatures = map_all(&keys, |key| {
            samples.time_step("sign authorization, header", || {
                map_all(&objects, |object| key.0.sign(object))
            })
        });
        let signed_objects = Vec::from_iter(keys.iter().zip(&signatures).flat_map(
            |((_, verifier), signatures)| {
                (objects.iter().zip(signatures)).map(move |(message, signature)| SignedMessage {
                    verifier,
                    message,
                    signature,
                })
            },
        ));
        let inputs = map_all(&indices, |&index| {
            RoundInput::new(&set.group_key, &messages[index], &lists[index])
        });
        let rounds = samples.time_step("coordinator: build round", || build_rounds(&inputs));
        let rounds = map_all(&rounds, |round| round.as_ref().unwrap());
        let mut shares = vec![Vec::new(); batch_size];
        for (member, nonces) in set.members.iter().zip(nonces) {
            let key_share = &member.key_share;
            let verdicts = samples.time_step("signer: verify authorization, header", || {
                verify_signatures(&signed_objects)
            });
            assert!(!verdicts.contains(&false));
            let [own_rounds, _] = ["signer: build round", UNHINTED_STEP].map(|name| {
                let inputs = map_all(&indices, |&index| {
                    let hints = if name == UNHINTED_STEP {
                        &[]
                    } else {
                        rounds[index].get_hints()
                    };
                    RoundInput::for_signer(key_share, &messages[index], &lists[index], hints)
                });
                samples.time_step(name, || build_rounds(&inputs))
            });
            let inputs = (own_rounds.iter().zip(nonces))
                .map(|(round, nonce)| ShareInput {
                    round: round.as_ref().unwrap(),
                    nonce,
                    key_share,
                })
                .collect();
            let own_shares = samples.time_step("signer: share and self-check", || {
                sign_rounds(inputs, |_, share| Ok((member.identifier, share)))
            });
            for (shares, share) in shares.iter_mut().zip(own_shares) {
                shares.push(share.unwrap().1);
            }
            samples.time_step("signer: sign envelope", || {
                map_all(&objects, |object| keys[0].0.sign(object))
            });
        }
        let inputs = map_all(&indices, |&index| AggregationInput {
            round: rounds[index],
            shares: &shares[index],
            verifier,
        });
        let signatures = samples.time_step("coordinator: aggregate", || aggregate_rounds(&inputs));
        let entries = map_all(&indices, |&index| SignedMessage {
            verifier,
            message: &messages[index],
            signature: signatures[index].as_ref().unwrap(),
        });
        let verdicts =
            samples.time_step("gateway: verify signature", || verify_signatures(&entries));
        assert!(!verdicts.contains(&false));
    }
    (samples.0.into_iter())
        .map(|(name, durations)| {
            // Other processes only add time.
            let shortest_us = durations.iter().copied().fold(f64::MAX, f64::min);
            (
                name,
                durations.len() / batch_count,
                shortest_us / batch_size as f64,
            )
        })
        .collect()
}

fn main() {
    let mut batch_sizes: Vec<usize> = (std::env::args().skip(1))
        .map(|argument| argument.parse().expect("BATCH_SIZE is a number"))
        .collect();
    if batch_sizes.is_empty() {
        batch_sizes = vec![1, 2, 4, 8, 16, 32, 64, 128];
    }
    let columns = map_all(&batch_sizes, |batch_size| measure_steps(*batch_size));
    let print_row = |name: &str, calls: &str, cells: Vec<String>| {
        println!(
            "{name:38}{calls:>6}{}",
            map_all(&cells, |cell| format!("{cell:>8}")).concat()
        );
    };
    let title = format!("{}, µs by batch size", frostproof_frost::get_backend_name());
    print_row(&title, "calls", map_all(&batch_sizes, usize::to_string));
    for (index, (name, call_count, _)) in columns[0].iter().enumerate() {
        print_row(
            name,
            &call_count.to_string(),
            map_all(&columns, |steps| format!("{:.1}", steps[index].2)),
        );
    }
    let totals = map_all(&columns, |steps| {
        let steps = steps.iter().filter(|step| step.0 != UNHINTED_STEP);
        format!(
            "{:.0}",
            steps.map(|step| step.1 as f64 * step.2).sum::<f64>()
        )
    });
    print_row("total per signature", "", totals);
}
