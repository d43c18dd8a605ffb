//! Prints the time of each cryptographic step of a 10-of-15 signature, and the all-party total.
//!
//! `cargo run --release -p frostproof-frost --example step_times`
//!
//! Every round has new inputs and every result is checked. The `cold` column evicts the L1 and L2
//! caches before each party runs, as other processes do between the rounds of an idle signer.

#[path = "../tests/frost/common.rs"]
mod common;

use std::hint::black_box;
use std::time::Instant;

use common::SigningSet;
use frostproof_frost::{MessageSigner, Round, SignatureVerifier};
use rand::RngExt;

const ROUND_COUNT: usize = 320;
const THRESHOLD: usize = 10;
/// The signer generates its replacement nonces in batches of this size.
const NONCE_BATCH_SIZE: usize = 8;
const MESSAGE_BYTES: usize = 300;
const SIGNED_OBJECT_BYTES: usize = 110;
const EVICTION_BYTES: usize = 4 << 20;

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

/// Returns each step's name, calls per signature and median duration in microseconds.
fn measure_steps(eviction_bytes: usize) -> Vec<(&'static str, f64, f64)> {
    let rng = &mut rand::rng();
    let identifiers = (0..THRESHOLD).map(|_| common::generate_scalar(rng));
    let set = SigningSet::generate(THRESHOLD, identifiers.collect(), rng);
    let group_verifier = SignatureVerifier::new(&set.group_key).unwrap();
    let secret_keys: [[u8; 32]; 2] = rng.random();
    let signers = secret_keys.each_ref().map(MessageSigner::new);
    let verifiers = secret_keys.map(|secret_key| {
        let public_key = ed25519_dalek::SigningKey::from_bytes(&secret_key).verifying_key();
        SignatureVerifier::new(public_key.as_bytes()).unwrap()
    });
    let mut buffer = vec![0u64; eviction_bytes / 8];
    let mut evict_caches = || {
        black_box(&mut buffer)
            .iter_mut()
            .step_by(8)
            .for_each(|word| *word += 1)
    };
    let mut samples = Samples::default();
    let (mut nonces, _) = set.generate_nonces(rng);
    let mut pools: [Vec<_>; THRESHOLD] = Default::default();
    for _ in 0..ROUND_COUNT {
        let message: [u8; MESSAGE_BYTES] = rng.random();
        let object: [u8; SIGNED_OBJECT_BYTES] = rng.random();
        let list: Vec<_> = (set.members.iter().zip(&nonces))
            .map(|(member, nonce)| (member.identifier, nonce.get_commitment()))
            .collect();
        evict_caches();
        let signatures = signers
            .each_ref()
            .map(|signer| samples.time_step("sign authorization, header", || signer.sign(&object)));
        let round = samples.time_step("coordinator: build round", || {
            Round::from_wire(&set.group_key, &message, &list).unwrap()
        });
        let mut shares = Vec::new();
        for ((member, pool), nonce) in set
            .members
            .iter()
            .zip(&mut pools)
            .zip(std::mem::take(&mut nonces))
        {
            evict_caches();
            assert!(
                samples.time_step("signer: verify authorization, header", || {
                    verifiers
                        .iter()
                        .zip(&signatures)
                        .all(|(verifier, signature)| verifier.verify(&object, signature))
                })
            );
            let round = samples.time_step("signer: build round", || {
                Round::from_wire_for_signer(&member.key_share, &message, &list).unwrap()
            });
            shares.push(samples.time_step("signer: share and self-check", || {
                round.sign(nonce, &member.key_share).unwrap()
            }));
            samples.time_step("signer: sign envelope", || signers[0].sign(&object));
            if pool.is_empty() {
                *pool = samples.time_step("signer: generate a batch of nonces", || {
                    member.nonce_generator.generate(NONCE_BATCH_SIZE, rng)
                });
            }
            nonces.extend(pool.pop());
        }
        evict_caches();
        let signature = samples.time_step("coordinator: aggregate", || {
            round.aggregate(&shares).unwrap()
        });
        assert!(samples.time_step("gateway: verify signature", || {
            group_verifier.verify(&message, &signature)
        }));
    }
    (samples.0.into_iter())
        .map(|(name, mut durations)| {
            durations.sort_by(f64::total_cmp);
            (
                name,
                durations.len() as f64 / ROUND_COUNT as f64,
                durations[durations.len() / 2],
            )
        })
        .collect()
}

fn main() {
    let (warm, cold) = (measure_steps(0), measure_steps(EVICTION_BYTES));
    println!("backend: {}", frostproof_frost::get_backend_name());
    println!(
        "{:38}{:>6}{:>10}{:>10}",
        "step", "calls", "warm µs", "cold µs"
    );
    for ((name, call_count, warm_us), (_, _, cold_us)) in warm.iter().zip(&cold) {
        println!("{name:38}{call_count:6}{warm_us:10.1}{cold_us:10.1}");
    }
    let [warm_us, cold_us]: [f64; 2] =
        [warm, cold].map(|steps| steps.iter().map(|step| step.1 * step.2).sum());
    println!("{:44}{warm_us:10.0}{cold_us:10.0}", "total per signature");
}
