//! Compares the vector backends with the portable one.

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::{EdwardsPoint, Scalar};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use sha2::{Digest, Sha512};

use super::{Arithmetic, HintedPoint, Key, MIN_BUCKET_TERM_COUNT, Portable, SchnorrEquation};
use crate::sha512::{HashBatch, Prefix};
use crate::simd::{Avx2, Avx512};

/// Returns a random scalar, or one with extreme digits.
fn generate_scalar(rng: &mut StdRng) -> Scalar {
    let mut bytes: [u8; 32] = match rng.random_range(0..6) {
        0 => return Scalar::from(rng.random_range(0..18u8)),
        1 => return -Scalar::from(rng.random_range(0..18u8)),
        2 => [*[0x77, 0x78, 0x88, 0xff].choose(rng).unwrap(); 32],
        3 => std::array::from_fn(|_| *[0, 0x77, 0x80, 0xff].choose(rng).unwrap()),
        _ => rng.random(),
    };
    bytes[31] &= 0x0f;
    Scalar::from_bytes_mod_order(bytes)
}

/// Returns a point of any order.
fn generate_point(rng: &mut StdRng) -> [u8; 32] {
    (EdwardsPoint::mul_base(&generate_scalar(rng)) + EIGHT_TORSION.choose(rng).unwrap())
        .compress()
        .0
}

/// Returns a point, random bytes, a small y, or a y near p, with either sign bit.
fn generate_encoding(rng: &mut StdRng) -> [u8; 32] {
    let mut bytes = match rng.random_range(0..4) {
        0 => generate_point(rng),
        1 => rng.random(),
        2 => Scalar::from(rng.random_range(0..20u8)).to_bytes(),
        _ => std::array::from_fn(|index| {
            if index == 0 {
                rng.random_range(0xe0..=0xff)
            } else {
                0xff
            }
        }),
    };
    bytes[31] ^= rng.random::<u8>() & 0x80;
    bytes
}

fn generate_list<T>(
    max_length: usize,
    rng: &mut StdRng,
    mut generate: impl FnMut(&mut StdRng) -> T,
) -> Vec<T> {
    (0..rng.random_range(0..=max_length))
        .map(|_| generate(rng))
        .collect()
}

/// Returns few distinct points, so that additions meet equal and opposite operands.
fn generate_operands<A: Arithmetic>(backend: A, rng: &mut StdRng) -> Vec<A::Point> {
    let mut encodings = generate_list(11, rng, generate_point);
    encodings.extend([generate_point(rng); 2]);
    encodings.last_mut().unwrap()[31] ^= 0x80;
    let mut inputs: Vec<_> = encodings.into_iter().map(HintedPoint::new).collect();
    backend.decode_points(&mut inputs).0
}

fn encode_points<A: Arithmetic>(backend: A, points: &[A::Point]) -> Vec<[u8; 32]> {
    (backend
        .encode_points(points)
        .iter()
        .map(|point| point.encoding))
    .collect()
}

/// Defines a test per vector backend, which calls `$compute` with it and with the portable one.
macro_rules! compare_backends {
    ($compute:ident, $case_count:expr) => {
        mod $compute {
            use super::*;

            fn compare_with_portable(backend: impl Arithmetic) {
                for seed in 0..$case_count {
                    let expected = $compute(Portable, &mut StdRng::seed_from_u64(seed));
                    let actual = $compute(backend, &mut StdRng::seed_from_u64(seed));
                    assert_eq!(actual, expected, "seed {seed}");
                }
            }

            #[test]
            #[cfg_attr(not(host_has_ifma), ignore = "needs AVX-512 IFMA")]
            fn avx512_matches_portable() {
                compare_with_portable(Avx512::detect().unwrap());
            }

            #[test]
            #[cfg_attr(not(host_has_avx2), ignore = "needs AVX2 and FMA")]
            fn avx2_matches_portable() {
                compare_with_portable(Avx2::detect().unwrap());
            }
        }
    };
}

/// Each hint is right, missing, random, of the negated point, or has the bit that no element has.
fn decode_points<A: Arithmetic>(backend: A, rng: &mut StdRng) -> (Vec<bool>, [Vec<[u8; 32]>; 2]) {
    let mut inputs = generate_list(70, rng, |rng| HintedPoint::new(generate_encoding(rng)));
    let mut negated_inputs = inputs.clone();
    for input in &mut negated_inputs {
        input.encoding[31] ^= 0x80;
    }
    backend.decode_points(&mut inputs);
    backend.decode_points(&mut negated_inputs);
    for (input, negated_input) in inputs.iter_mut().zip(negated_inputs) {
        match rng.random_range(0..5) {
            0 => {}
            1 => input.x_hint = HintedPoint::NO_HINT,
            2 => input.x_hint = rng.random(),
            3 => input.x_hint = negated_input.x_hint,
            _ => input.x_hint[31] |= 0x80,
        }
    }
    let (points, verdicts) = backend.decode_points(&mut inputs);
    let cleared_points = backend.multiply_by_cofactor(&points);
    (
        verdicts,
        [points, cleared_points].map(|points| encode_points(backend, &points)),
    )
}
compare_backends!(decode_points, 1_000);

fn recover_commitments<A: Arithmetic>(backend: A, rng: &mut StdRng) -> Vec<[u8; 32]> {
    let mut keys = generate_list(10, rng, |rng| Key::new(generate_point(rng)));
    keys.push(Key::new(generate_point(rng)));
    // Long lists have keys with and without wide tables.
    let max_length = if rng.random_ratio(1, 20) { 400 } else { 20 };
    let equations = generate_list(max_length, rng, |rng| SchnorrEquation {
        key: keys.choose(rng).unwrap(),
        response: generate_scalar(rng),
        challenge: generate_scalar(rng),
    });
    encode_points(backend, &backend.recover_commitments(&equations))
}
compare_backends!(recover_commitments, 1_000);

fn sum_points<A: Arithmetic>(backend: A, rng: &mut StdRng) -> Vec<[u8; 32]> {
    let points = generate_operands(backend, rng);
    let lists = generate_list(18, rng, |rng| {
        generate_list(20, rng, |rng| points.choose(rng).unwrap())
    });
    encode_points(backend, &backend.sum_points(&lists))
}
compare_backends!(sum_points, 1_000);

fn sum_short_products<A: Arithmetic>(backend: A, rng: &mut StdRng) -> Vec<[u8; 32]> {
    let points = generate_operands(backend, rng);
    let lists = generate_list(18, rng, |rng| {
        generate_list(20, rng, |rng| {
            (generate_scalar(rng), points.choose(rng).unwrap())
        })
    });
    encode_points(backend, &backend.sum_products(&lists))
}
compare_backends!(sum_short_products, 300);

fn sum_long_products<A: Arithmetic>(backend: A, rng: &mut StdRng) -> Vec<[u8; 32]> {
    let points = generate_operands(backend, rng);
    let terms = (0..MIN_BUCKET_TERM_COUNT - 2 + rng.random_range(0..20))
        .map(|_| (generate_scalar(rng), points.choose(rng).unwrap()))
        .collect();
    encode_points(backend, &backend.sum_products(&[terms]))
}
compare_backends!(sum_long_products, 100);

/// Each message is split in three at random, of which the first part may be a prefix.
fn hash_messages<A: Arithmetic>(backend: A, rng: &mut StdRng) -> Vec<[u8; 64]> {
    let messages = generate_list(20, rng, |rng| {
        let max_length = *[130, 260, 700, 20_000].choose(rng).unwrap();
        generate_list(max_length, rng, |rng| rng.random::<u8>())
    });
    let mut batch = HashBatch::with_capacity(messages.len(), 0);
    for message in &messages {
        let (first, rest) = message.split_at(rng.random_range(0..=message.len()));
        let (second, third) = rest.split_at(rng.random_range(0..=rest.len()));
        match rng.random() {
            true => batch.push(&[first, second, third]),
            false => batch.push_with_prefix(&Prefix::new(&[first, second]), [third]),
        }
    }
    let digests = batch.finalize(backend);
    let expected = messages
        .iter()
        .map(|message| <[u8; 64]>::from(Sha512::digest(message)));
    assert_eq!(digests, Vec::from_iter(expected));
    digests
}
compare_backends!(hash_messages, 300);
