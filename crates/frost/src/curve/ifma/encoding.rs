//! Point decoding and encoding of RFC 8032, sections 5.1.3 and 5.1.2.

use super::field::{D, ONE, Reduced, SQRT_MINUS_ONE, multiply};
use super::points::{Point, Points, get_exchange_indices};
use super::vector::{Cpu, LANE_COUNT, Mask};
use crate::inversion::{FIELD_MODULUS, vartime_invert};

/// A chain of squarings is bound by latency, so up to this many vectors are interleaved.
pub const MAX_INTERLEAVED_VECTOR_COUNT: usize = 3;

/// Eight decoded points. A lane outside `on_curve` holds an arbitrary value.
pub struct Decoded {
    pub points: Points,
    pub on_curve: Mask,
    pub canonical: Mask,
}

/// Decodes at most `8 * N` encodings. The remaining lanes decode y = 0.
pub fn decode_vectors<const N: usize>(cpu: Cpu, encodings: &[[u8; 32]]) -> [Decoded; N] {
    let mut padded = [[[0; 32]; LANE_COUNT]; N];
    padded.as_flattened_mut()[..encodings.len()].copy_from_slice(encodings);
    let equations = padded
        .each_ref()
        .map(|encodings| Equation::new(cpu, encodings));
    let powers = raise_to_p_minus_5_over_8(
        equations
            .each_ref()
            .map(|entry| multiply(&entry.u, &entry.v)),
    );
    std::array::from_fn(|index| equations[index].solve(&powers[index]))
}

/// The curve equation as v * x^2 = u, for a known y.
struct Equation {
    y: Reduced,
    u: Reduced,
    v: Reduced,
    odd_x: Mask,
}

impl Equation {
    fn new(cpu: Cpu, encodings: &[[u8; 32]; LANE_COUNT]) -> Self {
        let odd_x = encodings
            .iter()
            .rfold(0, |mask, encoding| mask << 1 | encoding[31] >> 7);
        cpu.run(
            #[inline(always)]
            || {
                let one = Reduced::splat(cpu, ONE).widen();
                let y = Reduced::from_bytes(cpu, encodings);
                let yy = multiply(&y, &y);
                let u = (yy.widen() - one).reduce();
                let v = (multiply(&yy, &Reduced::splat(cpu, D)).widen() + one).reduce();
                Self { y, u, v, odd_x }
            },
        )
    }

    /// `power` is (uv)^((p-5)/8). If a solution exists, it is u * `power` or that times sqrt(-1).
    fn solve(&self, power: &Reduced) -> Decoded {
        let cpu = power.get_cpu();
        cpu.run(
            #[inline(always)]
            || {
                let root = multiply(&self.u, power);
                let left_side = multiply(&multiply(&root, &root), &self.v).widen();
                let solved = (left_side - self.u.widen()).reduce().find_zero_lanes();
                let negated = (left_side + self.u.widen()).reduce().find_zero_lanes();
                let root =
                    multiply(&root, &Reduced::splat(cpu, SQRT_MINUS_ONE)).blend(solved, root);
                let x = root.negate_lanes(root.find_odd_lanes() ^ self.odd_x);
                let t = multiply(&x, &self.y);
                Decoded {
                    points: Points([
                        x.widen(),
                        self.y.widen(),
                        Reduced::splat(cpu, ONE).widen(),
                        t.widen(),
                    ]),
                    on_curve: solved | negated,
                    // u = 0 exactly if x = 0, which has no negative.
                    canonical: self.y.find_canonical_lanes() & !(solved & negated & self.odd_x),
                }
            },
        )
    }
}

/// Returns `values`^(2^`count`) * `factors`.
fn square_and_multiply<const N: usize>(
    values: &[Reduced; N],
    count: usize,
    factors: &[Reduced; N],
) -> [Reduced; N] {
    values[0].get_cpu().run(
        #[inline(always)]
        || {
            let mut values = *values;
            for _ in 0..count {
                for value in &mut values {
                    *value = value.square().reduce();
                }
            }
            let mut products = values;
            for (product, factor) in products.iter_mut().zip(factors) {
                *product = multiply(product, factor);
            }
            products
        },
    )
}

/// Raises to 2^252 - 3. `ones_k` is the power 2^k - 1.
fn raise_to_p_minus_5_over_8<const N: usize>(ones_1: [Reduced; N]) -> [Reduced; N] {
    let ones_2 = square_and_multiply(&ones_1, 1, &ones_1);
    let ones_4 = square_and_multiply(&ones_2, 2, &ones_2);
    let ones_5 = square_and_multiply(&ones_4, 1, &ones_1);
    let ones_10 = square_and_multiply(&ones_5, 5, &ones_5);
    let ones_20 = square_and_multiply(&ones_10, 10, &ones_10);
    let ones_25 = square_and_multiply(&ones_20, 5, &ones_5);
    let ones_50 = square_and_multiply(&ones_25, 25, &ones_25);
    let ones_100 = square_and_multiply(&ones_50, 50, &ones_50);
    let ones_200 = square_and_multiply(&ones_100, 100, &ones_100);
    let ones_250 = square_and_multiply(&ones_200, 50, &ones_50);
    square_and_multiply(&ones_250, 2, &ones_1)
}

/// Encodes `points` with one field inversion in total.
pub fn encode_points(cpu: Cpu, points: &[Point]) -> Vec<[u8; 32]> {
    let mut encodings = vec![[0; 32]; points.len()];
    encode_recursively(cpu, points, &Reduced::splat(cpu, ONE), &mut encodings);
    encodings
}

/// Montgomery's batch inversion. `prefix` is the product of Z over the earlier vectors, and the
/// result is its inverse. The depth is one call per eight points.
fn encode_recursively(
    cpu: Cpu,
    points: &[Point],
    prefix: &Reduced,
    encodings: &mut [[u8; 32]],
) -> Reduced {
    let count = points.len().min(LANE_COUNT);
    if count == 0 {
        return invert_lanes(prefix);
    }
    let [x, y, z, _] = Points::load(cpu, &points[..count]).reduce();
    let inverse = encode_recursively(
        cpu,
        &points[count..],
        &multiply(prefix, &z),
        &mut encodings[count..],
    );
    let inverse_z = multiply(&inverse, prefix);
    encodings[..count].copy_from_slice(
        &encode_affine(&multiply(&x, &inverse_z), &multiply(&y, &inverse_z))[..count],
    );
    multiply(&inverse, &z)
}

/// Encodes one point.
pub fn encode_point(cpu: Cpu, point: &Point) -> [u8; 32] {
    let [x, y, z, _] = point.0.map(|limbs| Reduced::splat(cpu, limbs));
    let inverse_z = invert_first_lane(&z);
    encode_affine(&multiply(&x, &inverse_z), &multiply(&y, &inverse_z))[0]
}

fn encode_affine(x: &Reduced, y: &Reduced) -> [[u8; 32]; LANE_COUNT] {
    x.get_cpu().run(
        #[inline(always)]
        || {
            let odd_x = x.find_odd_lanes();
            let mut encodings = y.to_bytes();
            for (lane, encoding) in encodings.iter_mut().enumerate() {
                encoding[31] |= (odd_x >> lane) << 7;
            }
            encodings
        },
    )
}

/// Inverts eight non-zero lanes: each is the product of the other seven over the product of all.
fn invert_lanes(values: &Reduced) -> Reduced {
    let cpu = values.get_cpu();
    let (mut product, mut others) = (*values, Reduced::splat(cpu, ONE));
    for distance in [1, 2, 4] {
        let indices = get_exchange_indices(cpu, distance);
        let exchanged = cpu.run(
            #[inline(always)]
            || product.permute(indices),
        );
        product = multiply(&product, &exchanged);
        others = multiply(&others, &exchanged);
    }
    multiply(&others, &invert_first_lane(&product))
}

/// Returns the inverse of lane 0 in all lanes.
fn invert_first_lane(values: &Reduced) -> Reduced {
    let cpu = values.get_cpu();
    cpu.run(
        #[inline(always)]
        || {
            let inverse = vartime_invert(&values.to_bytes()[0], &FIELD_MODULUS);
            Reduced::from_bytes(cpu, &[inverse; LANE_COUNT])
        },
    )
}
