//! Eight independent elements of GF(2^255 - 19), in five limbs of radix 2^51.
//!
//! The multiplier reads only 52 bits of each limb, so the types separate its inputs (`Reduced`)
//! from its outputs (`Wide`). Sums are formed on `Wide` values, and one carry pass follows.

use std::ops::{Add, Mul, Sub};

use super::vector::{Cpu, LANE_COUNT, Mask, Vector, transpose};

/// One field element, least significant limb first.
pub type Limbs = [u64; 5];

pub const ZERO: Limbs = [0; 5];
pub const ONE: Limbs = [1, 0, 0, 0, 0];
pub const TWO: Limbs = [2, 0, 0, 0, 0];
/// The curve constant d = -121665/121666.
pub const D: Limbs = [
    0x34dca135978a3,
    0x1a8283b156ebd,
    0x5e7a26001c029,
    0x739c663a03cbb,
    0x52036cee2b6ff,
];
/// 2d.
pub const TWO_D: Limbs = [
    0x69b9426b2f159,
    0x35050762add7a,
    0x3cf44c0038052,
    0x6738cc7407977,
    0x2406d9dc56dff,
];
/// 1/d.
pub const INVERSE_D: Limbs = [
    0xf276cdc9f843,
    0x3084f2a85c4bc,
    0x6e73d982d775a,
    0x721958b108a66,
    0x40907ed214d5c,
];
/// 2^((p-1)/4), a square root of -1.
pub const SQRT_MINUS_ONE: Limbs = [
    0x61b274a0ea0b0,
    0xd5a5fc8f189d,
    0x7ef5e9cbd0c60,
    0x78595a6804c9e,
    0x2b8324804fc1d,
];

const LIMB_MASK: u64 = (1 << 51) - 1;
const MODULUS: Limbs = [LIMB_MASK - 18, LIMB_MASK, LIMB_MASK, LIMB_MASK, LIMB_MASK];

/// Builds five limbs. Unlike a closure, the expression is always inlined (see `Cpu::run`).
macro_rules! map_limbs {
    (|$index:ident| $limb:expr) => {
        [
            {
                let $index = 0;
                $limb
            },
            {
                let $index = 1;
                $limb
            },
            {
                let $index = 2;
                $limb
            },
            {
                let $index = 3;
                $limb
            },
            {
                let $index = 4;
                $limb
            },
        ]
    };
}

/// Invariant: every limb is below 2^51 + 2^18.
#[derive(Clone, Copy, Debug)]
pub struct Reduced([Vector; 5]);

/// Invariant: every limb is below `magnitude` * 2^59, and `magnitude` is at most 32.
///
/// The magnitude depends on the formula and not on the data, so unit tests that reach a formula
/// prove that it cannot overflow. Other builds do not track it.
#[derive(Clone, Copy, Debug)]
pub struct Wide {
    limbs: [Vector; 5],
    #[cfg(test)]
    magnitude: u32,
}

impl Reduced {
    /// Copies a constant, whose limbs are below 2^51, to all lanes.
    #[inline(always)]
    pub fn splat(cpu: Cpu, limbs: Limbs) -> Self {
        Self(map_limbs!(|index| cpu.splat(limbs[index])))
    }

    /// Copies `rows`, which came from `get_lane`, to one lane each.
    #[inline(always)]
    pub fn from_rows(cpu: Cpu, rows: [&Limbs; LANE_COUNT]) -> Self {
        let [a, b, c, d, e, f, g, h] = rows;
        Self(map_limbs!(
            |i| cpu.load([a[i], b[i], c[i], d[i], e[i], f[i], g[i], h[i]])
        ))
    }

    #[inline(always)]
    pub fn get_lane(&self, lane: usize) -> Limbs {
        map_limbs!(|index| self.0[index].to_array()[lane])
    }

    /// Reads bits 0 to 254 of each little-endian encoding.
    #[inline(always)]
    pub fn from_bytes(cpu: Cpu, encodings: &[[u8; 32]; LANE_COUNT]) -> Self {
        let mut words = [[0; LANE_COUNT]; 4];
        for (lane, encoding) in encodings.iter().enumerate() {
            for (word, bytes) in words.iter_mut().zip(encoding.as_chunks().0) {
                word[lane] = u64::from_le_bytes(*bytes);
            }
        }
        let [a, b, c, d] = [
            cpu.load(words[0]),
            cpu.load(words[1]),
            cpu.load(words[2]),
            cpu.load(words[3]),
        ];
        let limbs = [
            a,
            a.shift_right::<51>().add(b.shift_left::<13>()),
            b.shift_right::<38>().add(c.shift_left::<26>()),
            c.shift_right::<25>().add(d.shift_left::<39>()),
            d.shift_right::<12>(),
        ];
        Self(map_limbs!(|index| limbs[index].and(cpu.splat(LIMB_MASK))))
    }

    /// Returns the canonical little-endian encodings.
    #[inline(always)]
    pub fn to_bytes(self) -> [[u8; 32]; LANE_COUNT] {
        let [a, b, c, d, e] = self.canonicalize().0;
        let words = [
            a.add(b.shift_left::<51>()).to_array(),
            b.shift_right::<13>().add(c.shift_left::<38>()).to_array(),
            c.shift_right::<26>().add(d.shift_left::<25>()).to_array(),
            d.shift_right::<39>().add(e.shift_left::<12>()).to_array(),
        ];
        let mut encodings = [[0; 32]; LANE_COUNT];
        for (lane, encoding) in encodings.iter_mut().enumerate() {
            for (word, bytes) in words.iter().zip(encoding.as_chunks_mut().0) {
                *bytes = word[lane].to_le_bytes();
            }
        }
        encodings
    }

    #[inline(always)]
    pub fn get_cpu(&self) -> Cpu {
        self.0[0].get_cpu()
    }

    #[inline(always)]
    pub fn widen(self) -> Wide {
        Wide::new(self.0)
    }

    #[inline(always)]
    pub fn permute(self, indices: Vector) -> Self {
        Self(map_limbs!(|index| self.0[index].permute(indices)))
    }

    #[inline(always)]
    pub fn blend(self, mask: Mask, other: Self) -> Self {
        Self(map_limbs!(|index| self.0[index].blend(mask, other.0[index])))
    }

    #[inline(always)]
    pub fn negate_lanes(self, mask: Mask) -> Self {
        let zero = Self::splat(self.get_cpu(), ZERO);
        self.blend(mask, (zero.widen() - self.widen()).reduce())
    }

    /// Exchanges lane `i` of `rows[j]` with lane `j` of `rows[i]`.
    pub fn transpose(rows: [&Self; LANE_COUNT], columns: &mut [Self; LANE_COUNT]) {
        rows[0].get_cpu().run(
            #[inline(always)]
            || {
                let [a, b, c, d, e, f, g, h] = rows;
                for i in 0..5 {
                    let limbs = transpose([
                        a.0[i], b.0[i], c.0[i], d.0[i], e.0[i], f.0[i], g.0[i], h.0[i],
                    ]);
                    for (column, limb) in columns.iter_mut().zip(limbs) {
                        column.0[i] = limb;
                    }
                }
            },
        );
    }

    /// Returns the representative below p, with limbs below 2^51.
    #[inline(always)]
    fn canonicalize(self) -> Self {
        let cpu = self.get_cpu();
        // The value is below 2p, and it is at least p exactly if value + 19 reaches 2^255.
        let mut quotient = cpu.splat(19);
        for limb in self.0 {
            quotient = limb.add(quotient).shift_right::<51>();
        }
        let mut carry = cpu.splat(0).add_product_low(quotient, cpu.splat(19));
        let mut limbs = self.0;
        for limb in &mut limbs {
            let sum = limb.add(carry);
            carry = sum.shift_right::<51>();
            *limb = sum.and(cpu.splat(LIMB_MASK));
        }
        Self(limbs)
    }

    #[inline(always)]
    fn find_identical_lanes(self, other: Self) -> Mask {
        let mut mask = Mask::MAX;
        for index in 0..5 {
            mask &= self.0[index].find_equal_lanes(other.0[index]);
        }
        mask
    }

    /// Returns the lanes whose limbs are already the canonical representative.
    #[inline(always)]
    pub fn find_canonical_lanes(self) -> Mask {
        self.find_identical_lanes(self.canonicalize())
    }

    #[inline(always)]
    pub fn find_zero_lanes(self) -> Mask {
        self.canonicalize()
            .find_identical_lanes(Self::splat(self.get_cpu(), ZERO))
    }

    /// Returns the lanes whose canonical representative is odd.
    #[inline(always)]
    pub fn find_odd_lanes(self) -> Mask {
        self.canonicalize().0[0]
            .shift_left::<63>()
            .find_negative_lanes()
    }

    #[inline(always)]
    pub fn square(self) -> Wide {
        let limbs = self.0;
        // Partial products are grouped by their weight: 1, 2 or 4. Separate accumulators cost
        // more additions than in `mul`, but chains of squarings are bound by latency.
        let mut single = [self.get_cpu().splat(0); 10];
        let mut double = single;
        let mut quadruple = single;
        for i in 0..5 {
            single[2 * i] = single[2 * i].add_product_low(limbs[i], limbs[i]);
            double[2 * i + 1] = double[2 * i + 1].add_product_high(limbs[i], limbs[i]);
            for j in 0..5 {
                if j > i {
                    double[i + j] = double[i + j].add_product_low(limbs[i], limbs[j]);
                    quadruple[i + j + 1] =
                        quadruple[i + j + 1].add_product_high(limbs[i], limbs[j]);
                }
            }
        }
        for index in 0..10 {
            double[index] = double[index].add(quadruple[index].shift_left::<1>());
            single[index] = single[index].add(double[index].shift_left::<1>());
        }
        fold_columns(single)
    }
}

impl Mul for Reduced {
    type Output = Wide;

    #[inline(always)]
    fn mul(self, other: Self) -> Wide {
        // A high half starts at bit 52 of its column, which is bit 1 of the next column.
        let mut columns = [self.get_cpu().splat(0); 10];
        for i in 0..5 {
            for j in 0..5 {
                columns[i + j + 1] = columns[i + j + 1].add_product_high(self.0[i], other.0[j]);
            }
        }
        for column in &mut columns {
            *column = column.shift_left::<1>();
        }
        for i in 0..5 {
            for j in 0..5 {
                columns[i + j] = columns[i + j].add_product_low(self.0[i], other.0[j]);
            }
        }
        fold_columns(columns)
    }
}

/// Folds ten columns into five, using 2^255 = 19.
///
/// A low half is below 2^52 and a doubled high half is below 1.001 * 2^51. The largest limb is
/// limb 0, with 1 + 19 * 4 low halves and 19 * 5 high halves: below 125 * 2^52, so magnitude 1.
#[inline(always)]
fn fold_columns(columns: [Vector; 10]) -> Wide {
    let nineteen = columns[0].get_cpu().splat(19);
    Wide::new(map_limbs!(
        |index| columns[index].add(columns[index + 5].mul(nineteen))
    ))
}

impl Wide {
    #[inline(always)]
    fn new(limbs: [Vector; 5]) -> Self {
        Self {
            limbs,
            #[cfg(test)]
            magnitude: 1,
        }
    }

    #[inline(always)]
    pub fn get_cpu(&self) -> Cpu {
        self.limbs[0].get_cpu()
    }

    /// Propagates all carries by one limb, in parallel. A carry is below 2^13.
    #[inline(always)]
    pub fn reduce(self) -> Reduced {
        #[cfg(test)]
        assert!(self.magnitude <= 32);
        let cpu = self.get_cpu();
        let low = map_limbs!(|index| self.limbs[index].and(cpu.splat(LIMB_MASK)));
        let carries = map_limbs!(|index| self.limbs[index].shift_right::<51>());
        Reduced([
            low[0].add_product_low(carries[4], cpu.splat(19)),
            low[1].add(carries[0]),
            low[2].add(carries[1]),
            low[3].add(carries[2]),
            low[4].add(carries[3]),
        ])
    }

    #[inline(always)]
    pub fn permute(mut self, indices: Vector) -> Self {
        self.limbs = map_limbs!(|index| self.limbs[index].permute(indices));
        self
    }

    /// Sets the lanes outside `mask` to zero.
    #[inline(always)]
    pub fn keep_lanes(mut self, mask: Mask) -> Self {
        let zero = self.get_cpu().splat(0);
        self.limbs = map_limbs!(|index| zero.blend(mask, self.limbs[index]));
        self
    }
}

impl Add for Wide {
    type Output = Self;

    #[inline(always)]
    fn add(self, other: Self) -> Self {
        Self {
            limbs: map_limbs!(|index| self.limbs[index].add(other.limbs[index])),
            #[cfg(test)]
            magnitude: self.magnitude + other.magnitude,
        }
    }
}

impl Sub for Wide {
    type Output = Self;

    /// Adds 2^10 * p, which has magnitude 4, so that no limb becomes negative.
    #[inline(always)]
    fn sub(self, other: Self) -> Self {
        #[cfg(test)]
        assert!(other.magnitude <= 3);
        let cpu = self.get_cpu();
        Self {
            limbs: map_limbs!(|index| {
                self.limbs[index]
                    .add(cpu.splat(MODULUS[index] << 10))
                    .sub(other.limbs[index])
            }),
            #[cfg(test)]
            magnitude: self.magnitude + 4,
        }
    }
}

/// Multiplies out of line, for code that is too cold to justify 600 bytes per product.
pub fn multiply(a: &Reduced, b: &Reduced) -> Reduced {
    a.get_cpu().run(
        #[inline(always)]
        || (*a * *b).reduce(),
    )
}

#[cfg(test)]
mod tests {
    use crypto_bigint::{NonZero, U1024};
    use proptest::prelude::*;

    use super::*;

    const MAX_LIMB: u64 = (1 << 51) + (1 << 18) - 1;

    fn to_integer(limbs: Limbs) -> U1024 {
        limbs.iter().rfold(U1024::ZERO, |sum, limb| {
            (sum << 51) + U1024::from_u64(*limb)
        })
    }

    fn assert_congruent(actual: Reduced, expected: U1024) {
        assert!(actual.get_lane(0).iter().all(|limb| *limb <= MAX_LIMB));
        let expected = expected.rem_vartime(&NonZero::new(to_integer(MODULUS)).unwrap());
        assert_eq!(actual.to_bytes()[0], expected.to_le_bytes()[..32]);
        assert_eq!(actual.find_zero_lanes() != 0, expected == U1024::ZERO);
    }

    fn generate_limbs() -> impl Strategy<Value = Limbs> {
        prop_oneof![
            prop::array::uniform5(prop_oneof![
                0..2u64,
                LIMB_MASK - 20..LIMB_MASK + 2,
                Just(MAX_LIMB),
                0..=MAX_LIMB
            ]),
            prop::array::uniform5(MAX_LIMB - 1000..=MAX_LIMB),
            (LIMB_MASK - 20..LIMB_MASK + 2)
                .prop_map(|low| [low, LIMB_MASK, LIMB_MASK, LIMB_MASK, LIMB_MASK]),
        ]
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]
        #[test]
        fn extreme_limbs_match_integer_arithmetic(a in generate_limbs(), b in generate_limbs(), wide: Limbs) {
            let Some(cpu) = Cpu::detect() else { return Ok(()) };
            let (x, y) = (Reduced::splat(cpu, a), Reduced::splat(cpu, b));
            let (a, b, p) = (to_integer(a), to_integer(b), to_integer(MODULUS));
            for product in [x * y, x.square()] {
                assert!(product.limbs.iter().all(|limb| limb.to_array()[0] < 1 << 59));
            }
            assert_congruent(x, a);
            assert_congruent((x * y).reduce(), a * b);
            assert_congruent(x.square().reduce(), a * a);
            let difference = y.widen() - (x.square() + x.square() + x.square());
            assert_congruent(difference.reduce(), b + (p << 300) - a * a * U1024::from_u8(3));
            assert_congruent(Reduced::splat(cpu, wide).widen().reduce(), to_integer(wide));
        }
    }
}
