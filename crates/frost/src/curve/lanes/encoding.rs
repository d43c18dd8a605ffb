//! Point decoding and encoding of RFC 8032, sections 5.1.3 and 5.1.2.

use std::array;

use super::field::{Coordinates, D, ONE, Reduced, SQRT_MINUS_ONE, ZERO, multiply};
use super::points::{IDENTITY, Point, pad_points};
use crate::curve::HintedPoint;
use crate::inversion::{FIELD_MODULUS, vartime_invert};
use crate::simd::{Cpu, LANE_COUNT, Mask};

/// A chain of squarings is bound by latency, so up to this many vectors are interleaved.
const MAX_INTERLEAVED_VECTOR_COUNT: usize = 3;

/// `Arithmetic::decode_points`. Only `check_hints` accepts a point, also after a square root.
pub fn decode_points<C: Cpu>(cpu: C, inputs: &mut [HintedPoint]) -> (Vec<Point>, Vec<bool>) {
    let unhinted = inputs
        .iter_mut()
        .filter(|input| input.x_hint == HintedPoint::NO_HINT);
    compute_hints(cpu, unhinted.collect());
    let (points, verdicts) = check_hints(cpu, inputs);
    if !verdicts.contains(&false) {
        return (points, verdicts);
    }
    let rejected = (inputs.iter_mut().zip(verdicts)).filter(|(_, is_valid)| !is_valid);
    compute_hints(cpu, rejected.map(|(input, _)| input).collect());
    check_hints(cpu, inputs)
}

/// Returns each point, and whether its hint is the x of a canonical encoding.
fn check_hints<C: Cpu>(cpu: C, inputs: &[HintedPoint]) -> (Vec<Point>, Vec<bool>) {
    let mut points = vec![IDENTITY; inputs.len().next_multiple_of(LANE_COUNT)];
    let mut verdicts = Vec::with_capacity(inputs.len());
    for (inputs, points) in inputs.chunks(LANE_COUNT).zip(points.as_chunks_mut().0) {
        let lanes: [_; LANE_COUNT] = array::from_fn(|lane| inputs.get(lane).unwrap_or(&inputs[0]));
        let encodings = lanes.map(|input| &input.encoding);
        let x = load_elements(cpu, lanes.map(|input| &input.x_hint));
        let y = load_elements(cpu, encodings);
        let (xx, yy, t) = (multiply(&x, &x), multiply(&y, &y), multiply(&x, &y));
        let tt = multiply(&t, &t);
        let valid = cpu.run(
            #[inline(always)]
            || {
                let (zero, one) = (Reduced::splat(cpu, ZERO), Reduced::splat(cpu, ONE));
                let dtt = multiply(&tt, &Reduced::splat(cpu, D));
                // y^2 = 1 + x^2 + d x^2 y^2 has the roots x and -x. Zero is even, and is its own negative.
                let residue = yy.widen() - (one.widen() + xx.widen() + dtt.widen());
                let valid = residue.reduce().find_zero_lanes()
                    & y.find_canonical_lanes()
                    & !(x.find_odd_lanes() ^ find_sign_bits(encodings));
                let coordinates = [
                    zero.blend(valid, x),
                    one.blend(valid, y),
                    one,
                    zero.blend(valid, t),
                ];
                Coordinates::store_lanes(&coordinates, points.each_mut());
                valid
            },
        );
        verdicts.extend((0..inputs.len()).map(|lane| valid >> lane & 1 == 1));
    }
    points.truncate(inputs.len());
    (points, verdicts)
}

fn load_elements<C: Cpu>(cpu: C, encodings: [&[u8; 32]; LANE_COUNT]) -> Reduced<C> {
    cpu.run(
        #[inline(always)]
        || Reduced::from_bytes(cpu, encodings),
    )
}

fn store_elements<C: Cpu>(elements: &Reduced<C>) -> [[u8; 32]; LANE_COUNT] {
    elements.get_cpu().run(
        #[inline(always)]
        || elements.to_bytes(),
    )
}

fn find_sign_bits(encodings: [&[u8; 32]; LANE_COUNT]) -> Mask {
    (encodings.iter()).rfold(0, |mask, encoding| mask << 1 | encoding[31] >> 7)
}

/// Sets each hint to the x of its encoding, or to an arbitrary value if there is none.
fn compute_hints<C: Cpu>(cpu: C, mut inputs: Vec<&mut HintedPoint>) {
    for inputs in inputs.chunks_mut(MAX_INTERLEAVED_VECTOR_COUNT * LANE_COUNT) {
        match inputs.len().div_ceil(LANE_COUNT) {
            1 => compute_roots::<C, 1>(cpu, inputs),
            2 => compute_roots::<C, 2>(cpu, inputs),
            _ => compute_roots::<C, MAX_INTERLEAVED_VECTOR_COUNT>(cpu, inputs),
        }
    }
}

fn compute_roots<C: Cpu, const N: usize>(cpu: C, inputs: &mut [&mut HintedPoint]) {
    let equations: [_; N] = array::from_fn(|index| {
        let inputs = &inputs[index * LANE_COUNT..];
        Equation::new(
            cpu,
            array::from_fn(|lane| &inputs.get(lane).unwrap_or(&inputs[0]).encoding),
        )
    });
    let powers = raise_to_p_minus_5_over_8(
        equations
            .each_ref()
            .map(|entry| multiply(&entry.u, &entry.v)),
    );
    for (index, inputs) in inputs.chunks_mut(LANE_COUNT).enumerate() {
        for (input, x) in inputs
            .iter_mut()
            .zip(store_elements(&equations[index].solve(&powers[index])))
        {
            input.x_hint = x;
        }
    }
}

/// The curve equation as v * x^2 = u, for a known y.
struct Equation<C: Cpu> {
    u: Reduced<C>,
    v: Reduced<C>,
    odd_x: Mask,
}

impl<C: Cpu> Equation<C> {
    fn new(cpu: C, encodings: [&[u8; 32]; LANE_COUNT]) -> Self {
        let y = load_elements(cpu, encodings);
        let yy = multiply(&y, &y);
        cpu.run(
            #[inline(always)]
            || {
                let one = Reduced::splat(cpu, ONE).widen();
                Self {
                    u: (yy.widen() - one).reduce(),
                    v: (multiply(&yy, &Reduced::splat(cpu, D)).widen() + one).reduce(),
                    odd_x: find_sign_bits(encodings),
                }
            },
        )
    }

    /// `power` is (uv)^((p-5)/8). If a solution exists, it is u * `power` or that times sqrt(-1).
    fn solve(&self, power: &Reduced<C>) -> Reduced<C> {
        let cpu = power.get_cpu();
        cpu.run(
            #[inline(always)]
            || {
                let root = multiply(&self.u, power);
                let left_side = multiply(&multiply(&root, &root), &self.v).widen();
                let solved = (left_side - self.u.widen()).reduce().find_zero_lanes();
                let root =
                    multiply(&root, &Reduced::splat(cpu, SQRT_MINUS_ONE)).blend(solved, root);
                root.negate_lanes(root.find_odd_lanes() ^ self.odd_x)
            },
        )
    }
}

/// Returns `values`^(2^`count`) * `factors`.
fn square_and_multiply<C: Cpu, const N: usize>(
    values: &[Reduced<C>; N],
    count: usize,
    factors: &[Reduced<C>; N],
) -> [Reduced<C>; N] {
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
fn raise_to_p_minus_5_over_8<C: Cpu, const N: usize>(ones_1: [Reduced<C>; N]) -> [Reduced<C>; N] {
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

/// Encodes `points` with one field inversion in total, by Montgomery's trick.
pub fn encode_points<C: Cpu>(cpu: C, points: &[Point]) -> Vec<HintedPoint> {
    if points.is_empty() {
        return Vec::new();
    }
    let load_coordinates = |points| {
        let lanes = pad_points(points);
        cpu.run(
            #[inline(always)]
            || Coordinates::load_lanes(cpu, lanes),
        )
    };
    // For each vector but the first, the product of Z over those before it.
    let mut prefixes = Vec::with_capacity((points.len() - 1) / LANE_COUNT);
    let mut product = load_coordinates(points)[2];
    for points in points.chunks(LANE_COUNT).skip(1) {
        prefixes.push(product);
        product = multiply(&product, &load_coordinates(points)[2]);
    }
    let mut inverse = invert_lanes(&product);
    let mut outputs = vec![HintedPoint::new([0; 32]); points.len()];
    for (points, outputs) in points
        .chunks(LANE_COUNT)
        .zip(outputs.chunks_mut(LANE_COUNT))
        .rev()
    {
        let [x, y, z, _] = &load_coordinates(points);
        let inverse_z = prefixes
            .pop()
            .map_or(inverse, |prefix| multiply(&inverse, &prefix));
        inverse = multiply(&inverse, z);
        let [x, y] = [x, y].map(|coordinate| store_elements(&multiply(coordinate, &inverse_z)));
        for (output, (x_hint, mut encoding)) in outputs.iter_mut().zip(x.into_iter().zip(y)) {
            encoding[31] |= x_hint[0] << 7;
            *output = HintedPoint { encoding, x_hint };
        }
    }
    outputs
}

/// Inverts eight non-zero lanes: each is the product of the other seven over the product of all.
fn invert_lanes<C: Cpu>(values: &Reduced<C>) -> Reduced<C> {
    let cpu = values.get_cpu();
    let (mut product, mut others) = (*values, Reduced::splat(cpu, ONE));
    for distance in [1, 2, 4] {
        let lanes = store_elements(&product);
        let exchanged = load_elements(cpu, array::from_fn(|lane| &lanes[lane ^ distance]));
        product = multiply(&product, &exchanged);
        others = multiply(&others, &exchanged);
    }
    let inverse = vartime_invert(&store_elements(&product)[0], &FIELD_MODULUS);
    multiply(&others, &load_elements(cpu, [&inverse; LANE_COUNT]))
}
