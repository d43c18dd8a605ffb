//! Variable-time curve arithmetic in eight AVX-512 IFMA lanes. No secret may reach this module.
//!
//! journal/arithmetic.md gives the layouts that were considered and the gain of each part.

mod chain;
mod comb;
mod digits;
mod encoding;
mod field;
mod multiscalar;
mod points;
mod vector;

use std::sync::OnceLock;

use curve25519_dalek::Scalar;

use self::comb::Comb;
use self::encoding::{Decoded, MAX_INTERLEAVED_VECTOR_COUNT, decode_vectors};
use self::field::{Reduced, multiply};
use self::points::{Point, Points};
pub use self::vector::Cpu;
use self::vector::LANE_COUNT;
use super::{Arithmetic, GroupCommitment, PointError};

/// A public key, and its comb from the first use on.
#[derive(Clone, Debug)]
pub struct Key {
    point: Point,
    comb: OnceLock<Box<Comb>>,
}

/// Returns the point and whether its encoding is canonical.
fn decode_point(cpu: Cpu, encoding: &[u8; 32]) -> Option<(Point, bool)> {
    let [decoded] = decode_vectors(cpu, &[*encoding]);
    let mut point = [Point::IDENTITY];
    decoded.points.store(&mut point);
    (decoded.on_curve & 1 == 1).then_some((point[0], decoded.canonical & 1 == 1))
}

fn clear_cofactors(
    vectors: &mut [Decoded],
    count: usize,
    output: &mut Vec<Result<Point, PointError>>,
) {
    for (decoded, offset) in vectors.iter_mut().zip((0..count).step_by(LANE_COUNT)) {
        let small_order = decoded.points.find_small_order_lanes();
        decoded.points.double(3);
        let points = &mut [Point::IDENTITY; LANE_COUNT][..LANE_COUNT.min(count - offset)];
        decoded.points.store(points);
        output.extend(points.iter().enumerate().map(|(lane, point)| {
            if (decoded.on_curve & decoded.canonical) >> lane & 1 == 0 {
                Err(PointError::InvalidEncoding)
            } else if small_order >> lane & 1 == 1 {
                Err(PointError::SmallOrder)
            } else {
                Ok(*point)
            }
        }));
    }
}

fn sum_points(cpu: Cpu, points: &[Point]) -> Point {
    let (first_points, other_points) = points.split_at(points.len().min(LANE_COUNT));
    let mut sums = Points::load(cpu, first_points);
    for points in other_points.chunks(LANE_COUNT) {
        sums.add(&Points::load(cpu, points).compute_addends());
    }
    sums.sum_lanes(first_points.len())
}

impl Arithmetic for Cpu {
    type Point = Point;
    type Key = Key;

    fn get_name(self) -> &'static str {
        "avx512-ifma"
    }

    fn decode_wire_points(self, encodings: &[[u8; 32]]) -> Vec<Result<Point, PointError>> {
        let mut output = Vec::with_capacity(encodings.len());
        for chunk in encodings.chunks(MAX_INTERLEAVED_VECTOR_COUNT * LANE_COUNT) {
            let count = chunk.len();
            match count.div_ceil(LANE_COUNT) {
                1 => clear_cofactors(&mut decode_vectors::<1>(self, chunk), count, &mut output),
                2 => clear_cofactors(&mut decode_vectors::<2>(self, chunk), count, &mut output),
                _ => clear_cofactors(
                    &mut decode_vectors::<MAX_INTERLEAVED_VECTOR_COUNT>(self, chunk),
                    count,
                    &mut output,
                ),
            }
        }
        output
    }

    fn decode_key(self, encoding: &[u8; 32]) -> Option<Key> {
        decode_point(self, encoding).map(|(point, _)| Key {
            point,
            comb: OnceLock::new(),
        })
    }

    fn is_small_order_key(self, key: &Key) -> bool {
        self.is_small_order(&key.point)
    }

    fn encode_point(self, point: &Point) -> [u8; 32] {
        encoding::encode_point(self, point)
    }

    fn encode_points(self, points: &[Point]) -> Vec<[u8; 32]> {
        encoding::encode_points(self, points)
    }

    fn is_small_order(self, point: &Point) -> bool {
        Points::load(self, &[*point]).find_small_order_lanes() & 1 == 1
    }

    fn compute_group_commitment(
        self,
        commitments: &[[Point; 2]],
        binding_factors: &[Scalar],
        own_index: usize,
    ) -> GroupCommitment<Point> {
        let mut points = Vec::with_capacity(commitments.len() + 2);
        points.extend(commitments.iter().map(|pair| pair[1]));
        let products = multiscalar::multiply_points(self, binding_factors, &points, own_index);
        points.clear();
        points.extend(commitments.iter().map(|pair| pair[0]).chain(products));
        GroupCommitment {
            point: sum_points(self, &points),
            own_binding_term: Some(products[0]),
        }
    }

    fn recover_commitment(self, key: &Key, response: &Scalar, challenge: &Scalar) -> Point {
        let comb = key
            .comb
            .get_or_init(|| Box::new(Comb::new(self, &key.point)));
        comb.recover_commitment(self, response, challenge)
    }

    fn verify_share(self, equation: &super::ShareEquation<Self>) -> bool {
        let [hiding, binding] = *equation.commitment;
        let binding_term = equation.binding_term.copied().unwrap_or_else(|| {
            multiscalar::multiply_points(self, &[*equation.binding_factor], &[binding], 0)[0]
        });
        let expected = sum_points(self, &[hiding, binding_term]);
        let actual = self.recover_commitment(
            equation.verifying_share,
            equation.share,
            equation.weighted_challenge,
        );
        let ([x1, y1, z1, _], [x2, y2, z2, _]) = (&expected.0, &actual.0);
        let left = Reduced::from_rows(self, [x1, y1, x1, y1, x1, y1, x1, y1]);
        let right = Reduced::from_rows(self, [x2, y2, x2, y2, x2, y2, x2, y2]);
        let (left, right) = (
            multiply(&left, &Reduced::splat(self, *z2)),
            multiply(&right, &Reduced::splat(self, *z1)),
        );
        self.run(
            #[inline(always)]
            || {
                // A fault that zeroes a whole point would make both sides zero.
                let z_product = multiply(&Reduced::splat(self, *z1), &Reduced::splat(self, *z2));
                z_product.find_zero_lanes() == 0
                    && (left.widen() - right.widen()).reduce().find_zero_lanes() == 0xff
            },
        )
    }
}
