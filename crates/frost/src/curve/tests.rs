//! Compares the IFMA backend with the portable one.

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::{EdwardsPoint, Scalar};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::ifma::Cpu;
use super::portable::Portable;
use super::{Arithmetic, PointError, ShareEquation};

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

/// Calls `compute` with both backends and equal seeds, and compares the results.
macro_rules! compare_backends {
    ($compute:ident, $case_count:expr) => {
        let cpu = Cpu::detect().expect("the processor lacks AVX-512 IFMA");
        for seed in 0..$case_count {
            let expected = $compute(Portable, &mut StdRng::seed_from_u64(seed));
            assert_eq!(
                $compute(cpu, &mut StdRng::seed_from_u64(seed)),
                expected,
                "seed {seed}"
            );
        }
    };
}

#[test]
#[cfg_attr(not(host_has_ifma), ignore = "needs AVX-512 IFMA")]
fn wire_points_match() {
    fn compute<A: Arithmetic>(
        backend: A,
        rng: &mut StdRng,
    ) -> (Vec<Option<PointError>>, Vec<[u8; 32]>) {
        let encodings: Vec<_> = (0..rng.random_range(0..70))
            .map(|_| generate_encoding(rng))
            .collect();
        let results = backend.decode_wire_points(&encodings);
        let errors = results
            .iter()
            .map(|result| result.as_ref().err().copied())
            .collect();
        let points: Vec<_> = results.into_iter().flatten().collect();
        (errors, backend.encode_points(&points))
    }
    compare_backends!(compute, 2_000);
}

#[test]
#[cfg_attr(not(host_has_ifma), ignore = "needs AVX-512 IFMA")]
fn recovered_commitments_match() {
    fn compute<A: Arithmetic>(backend: A, rng: &mut StdRng) -> Option<(bool, bool, [u8; 32])> {
        let key = backend.decode_key(&generate_encoding(rng))?;
        let point = backend.recover_commitment(&key, &generate_scalar(rng), &generate_scalar(rng));
        Some((
            backend.is_small_order_key(&key),
            backend.is_small_order(&point),
            backend.encode_point(&point),
        ))
    }
    compare_backends!(compute, 20_000);
}

#[test]
#[cfg_attr(not(host_has_ifma), ignore = "needs AVX-512 IFMA")]
fn group_commitments_match() {
    fn compute<A: Arithmetic<Point: Copy>>(backend: A, rng: &mut StdRng) -> Option<[u8; 32]> {
        // Few distinct points, so that additions meet equal and opposite operands.
        let mut encodings: Vec<_> = (0..rng.random_range(1..12))
            .map(|_| generate_point(rng))
            .collect();
        encodings.push(encodings[0]);
        encodings[0][31] ^= 0x80;
        let points: Vec<_> = backend
            .decode_wire_points(&encodings)
            .into_iter()
            .flatten()
            .collect();
        let count = rng.random_range(1..=20);
        let commitments: Option<Vec<_>> = (0..count)
            .map(|_| Some([*points.choose(rng)?, *points.choose(rng)?]))
            .collect();
        let factors: Vec<_> = (0..count).map(|_| generate_scalar(rng)).collect();
        let sum =
            backend.compute_group_commitment(&commitments?, &factors, rng.random_range(0..count));
        Some(backend.encode_point(&sum.point))
    }
    compare_backends!(compute, 4_000);
}

#[test]
#[cfg_attr(not(host_has_ifma), ignore = "needs AVX-512 IFMA")]
fn share_verdicts_match() {
    fn compute<A: Arithmetic<Point: Copy>>(backend: A, rng: &mut StdRng) -> Option<bool> {
        let [hiding, binding, secret, factor, challenge] =
            std::array::from_fn(|_| generate_scalar(rng));
        let encodings =
            [hiding, binding, secret].map(|scalar| EdwardsPoint::mul_base(&scalar).compress().0);
        let points = backend.decode_wire_points(&encodings[..2]);
        let commitment = [points[0].ok()?, points[1].ok()?];
        let nonce = Scalar::from(8u8) * (hiding + binding * factor);
        // The negated nonce gives a point with the same y, so x must be compared too.
        let chosen_nonce = *[nonce, -nonce, nonce + Scalar::ONE].choose(rng).unwrap();
        let binding_term = backend
            .compute_group_commitment(&[commitment], &[factor], 0)
            .own_binding_term;
        let is_prepared: bool = rng.random();
        let verdict = backend.verify_share(&ShareEquation {
            share: &(chosen_nonce + challenge * secret),
            commitment: &commitment,
            binding_factor: &factor,
            binding_term: binding_term.as_ref().filter(|_| is_prepared),
            weighted_challenge: &challenge,
            verifying_share: &backend.decode_key(&encodings[2]).unwrap(),
        });
        assert_eq!(verdict, chosen_nonce == nonce);
        Some(verdict)
    }
    compare_backends!(compute, 2_000);
}
