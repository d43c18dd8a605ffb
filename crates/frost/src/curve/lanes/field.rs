//! Eight independent elements of GF(2^255 - 19), in five limbs of radix 2^51.
//!
//! The multipliers read only 52 bits of each limb, so the types separate its inputs (`Reduced`)
//! from its outputs (`Wide`). Sums are formed on `Wide` values, and one carry pass follows.

use std::ops::{Add, Mul, Sub};

use crate::simd::{Cpu, Half, LANE_COUNT, Mask, Vector, map_indices};

macro_rules! map_limbs {
    (|$index:ident| $limb:expr) => {
        map_indices!([0, 1, 2, 3, 4], |$index| $limb)
    };
}

/// One field element, least significant limb first.
pub type Limbs = [u64; 5];

/// Four field elements outside the vector registers. Row `i` holds limb `i` of each.
///
/// Invariant: the limbs are those of `Reduced` values.
#[derive(Clone, Copy, Debug)]
pub struct Coordinates([Half; 5]);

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
/// -1/d.
pub const NEGATIVE_INVERSE_D: Limbs = map_limbs!(|index| MODULUS[index] - INVERSE_D[index]);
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

impl Coordinates {
    /// The limbs of the four constants are below 2^51.
    pub const fn new([a, b, c, d]: [Limbs; 4]) -> Self {
        Self(map_limbs!(|i| [a[i], b[i], c[i], d[i]]))
    }

    /// Reads one word of each cache line.
    pub fn load_into_cache(&self) {
        std::hint::black_box(self.0[0][0] ^ self.0[2][0] ^ self.0[4][0]);
    }

    /// Vector `i` of the result holds element `i` of each lane's coordinates.
    #[inline(always)]
    pub fn load_lanes<C: Cpu>(cpu: C, lanes: [&Self; LANE_COUNT]) -> [Reduced<C>; 4] {
        let rows = map_limbs!(|index| {
            cpu.load_columns(map_indices!([0, 1, 2, 3, 4, 5, 6, 7], |lane| &lanes[lane].0[index]))
        });
        map_indices!([0, 1, 2, 3], |column| Reduced(map_limbs!(
            |index| rows[index][column]
        )))
    }

    /// The inverse of `load_lanes`.
    #[inline(always)]
    pub fn store_lanes<C: Cpu>(values: &[Reduced<C>; 4], lanes: [&mut Self; LANE_COUNT]) {
        map_limbs!(|index| {
            let rows = Vector::store_columns(map_indices!([0, 1, 2, 3], |i| values[i].0[index]));
            map_indices!([0, 1, 2, 3, 4, 5, 6, 7], |lane| lanes[lane].0[index] =
                rows[lane]);
        });
    }

    /// `load_lanes` with `self` in all lanes.
    #[inline(always)]
    pub fn splat<C: Cpu>(&self, cpu: C) -> [Reduced<C>; 4] {
        map_indices!([0, 1, 2, 3], |column| Reduced::splat(
            cpu,
            map_limbs!(|index| self.0[index][column])
        ))
    }

    /// Each half of the result holds the four elements of one input.
    #[inline(always)]
    pub fn load_pair<C: Cpu>(cpu: C, [low, high]: [&Self; 2]) -> Reduced<C> {
        Reduced(map_limbs!(
            |index| cpu.load_halves(&low.0[index], &high.0[index])
        ))
    }

    /// The inverse of `load_pair`.
    #[inline(always)]
    pub fn store_pair<C: Cpu>(value: &Reduced<C>) -> [Self; 2] {
        map_indices!([0, 1], |half| Self(map_limbs!(
            |index| value.0[index].to_halves()[half]
        )))
    }
}

/// Invariant: every limb is below 2^51 + 2^18.
#[derive(Clone, Copy, Debug)]
pub struct Reduced<C: Cpu>([C::Vector; 5]);

/// Invariant: every limb is below `magnitude` * 2^59, and `magnitude` is at most 32.
///
/// The magnitude depends on the formula and not on the data, so unit tests that reach a formula
/// prove that it cannot overflow. Other builds do not track it.
#[derive(Clone, Copy, Debug)]
pub struct Wide<C: Cpu> {
    limbs: [C::Vector; 5],
    #[cfg(test)]
    magnitude: u32,
}

impl<C: Cpu> Reduced<C> {
    /// Copies a constant, whose limbs are below 2^51, to all lanes.
    #[inline(always)]
    pub fn splat(cpu: C, limbs: Limbs) -> Self {
        Self(map_limbs!(|index| cpu.splat(limbs[index])))
    }

    /// Reads bits 0 to 254 of each little-endian encoding.
    #[inline(always)]
    pub fn from_bytes(cpu: C, encodings: [&[u8; 32]; LANE_COUNT]) -> Self {
        let mut rows = [[0; 4]; LANE_COUNT];
        for (row, encoding) in rows.iter_mut().zip(encodings) {
            for (word, bytes) in row.iter_mut().zip(encoding.as_chunks().0) {
                *word = u64::from_le_bytes(*bytes);
            }
        }
        let [a, b, c, d] = cpu.load_columns(rows.each_ref());
        let limbs = [
            a,
            a.shift_right(51).add(b.shift_left(13)),
            b.shift_right(38).add(c.shift_left(26)),
            c.shift_right(25).add(d.shift_left(39)),
            d.shift_right(12),
        ];
        Self(map_limbs!(|index| limbs[index].and(cpu.splat(LIMB_MASK))))
    }

    /// Returns the canonical little-endian encodings.
    #[inline(always)]
    pub fn to_bytes(self) -> [[u8; 32]; LANE_COUNT] {
        let [a, b, c, d, e] = self.canonicalize().0;
        let rows = Vector::store_columns([
            a.add(b.shift_left(51)),
            b.shift_right(13).add(c.shift_left(38)),
            c.shift_right(26).add(d.shift_left(25)),
            d.shift_right(39).add(e.shift_left(12)),
        ]);
        let mut encodings = [[0; 32]; LANE_COUNT];
        for (encoding, row) in encodings.iter_mut().zip(rows) {
            for (bytes, word) in encoding.as_chunks_mut().0.iter_mut().zip(row) {
                *bytes = word.to_le_bytes();
            }
        }
        encodings
    }

    #[inline(always)]
    pub fn get_cpu(&self) -> C {
        self.0[0].get_cpu()
    }

    #[inline(always)]
    pub fn widen(self) -> Wide<C> {
        Wide::new(self.0)
    }

    #[inline(always)]
    pub fn permute_halves(self, indices: Half) -> Self {
        Self(map_limbs!(|index| self.0[index].permute_halves(indices)))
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

    /// Returns the representative below p, with limbs below 2^51.
    #[inline(always)]
    fn canonicalize(self) -> Self {
        let cpu = self.get_cpu();
        // The value is below 2p, and it is at least p exactly if value + 19 reaches 2^255.
        let mut quotient = cpu.splat(19);
        for limb in self.0 {
            quotient = limb.add(quotient).shift_right(51);
        }
        let mut carry = cpu.splat(0).add_small_product(quotient, cpu.splat(19));
        let mut limbs = self.0;
        for limb in &mut limbs {
            let sum = limb.add(carry);
            carry = sum.shift_right(51);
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
        let one = self.get_cpu().splat(1);
        self.canonicalize().0[0].and(one).find_equal_lanes(one)
    }

    #[inline(always)]
    pub fn square(&self) -> Wide<C> {
        let mut limbs = [self.get_cpu().splat(0); 5];
        self.get_cpu().square_limbs(&self.0, &mut limbs);
        Wide::new(limbs)
    }
}

/// The operands are references, because an out-of-line multiplication would need copies of values.
impl<C: Cpu> Mul for &Reduced<C> {
    type Output = Wide<C>;

    #[inline(always)]
    fn mul(self, other: Self) -> Wide<C> {
        let mut product = Wide::new([self.get_cpu().splat(0); 5]);
        product.set_product(self, other);
        product
    }
}

impl<C: Cpu> Wide<C> {
    #[inline(always)]
    fn new(limbs: [C::Vector; 5]) -> Self {
        Self {
            limbs,
            #[cfg(test)]
            magnitude: 1,
        }
    }

    #[inline(always)]
    pub fn get_cpu(&self) -> C {
        self.limbs[0].get_cpu()
    }

    /// Overwrites `self` without the copy that an assignment needs.
    #[inline(always)]
    pub fn set_product(&mut self, a: &Reduced<C>, b: &Reduced<C>) {
        a.get_cpu().multiply_limbs(&a.0, &b.0, &mut self.limbs);
    }

    /// Propagates all carries by one limb, in parallel. A carry is below 2^13.
    #[inline(always)]
    pub fn reduce(self) -> Reduced<C> {
        #[cfg(test)]
        assert!(self.magnitude <= 32);
        let cpu = self.get_cpu();
        let low = map_limbs!(|index| self.limbs[index].and(cpu.splat(LIMB_MASK)));
        let carries = map_limbs!(|index| self.limbs[index].shift_right(51));
        Reduced([
            low[0].add_small_product(carries[4], cpu.splat(19)),
            low[1].add(carries[0]),
            low[2].add(carries[1]),
            low[3].add(carries[2]),
            low[4].add(carries[3]),
        ])
    }

    #[inline(always)]
    pub fn permute_halves(mut self, indices: Half) -> Self {
        self.limbs = map_limbs!(|index| self.limbs[index].permute_halves(indices));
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

impl<C: Cpu> Add for Wide<C> {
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

impl<C: Cpu> Sub for Wide<C> {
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
pub fn multiply<C: Cpu>(a: &Reduced<C>, b: &Reduced<C>) -> Reduced<C> {
    a.get_cpu().run(
        #[inline(always)]
        || (a * b).reduce(),
    )
}

#[cfg(all(test, target_arch = "x86_64"))]
mod tests {
    use crypto_bigint::{NonZero, U1024};
    use proptest::prelude::*;

    use super::*;
    use crate::simd::{Avx2, Avx512};

    const MAX_LIMB: u64 = (1 << 51) + (1 << 18) - 1;

    fn to_integer(limbs: Limbs) -> U1024 {
        limbs.iter().rfold(U1024::ZERO, |sum, limb| {
            (sum << 51) + U1024::from_u64(*limb)
        })
    }

    fn are_limbs_at_most(limbs: &[impl Vector; 5], bound: u64) -> bool {
        limbs
            .iter()
            .flat_map(|limb| limb.to_halves())
            .flatten()
            .all(|lane| lane <= bound)
    }

    fn assert_congruent(actual: Reduced<impl Cpu>, expected: U1024) {
        assert!(are_limbs_at_most(&actual.0, MAX_LIMB));
        let expected = expected.rem_vartime(&NonZero::new(to_integer(MODULUS)).unwrap());
        for encoding in actual.to_bytes() {
            assert_eq!(encoding, expected.to_le_bytes()[..32]);
        }
        assert_eq!(actual.find_zero_lanes() != 0, expected == U1024::ZERO);
    }

    fn generate_limbs() -> impl Strategy<Value = Limbs> {
        prop_oneof![
            prop::array::uniform5(prop_oneof![
                0..2u64,
                LIMB_MASK - 20..LIMB_MASK + 2,
                Just(MAX_LIMB),
                // Products of these round in either direction, or lie halfway.
                (1u64 << 50) - 2..(1 << 50) + 3,
                (1u64 << 25) - 1..(1 << 25) + 2,
                0..=MAX_LIMB
            ]),
            prop::array::uniform5(MAX_LIMB - 1000..=MAX_LIMB),
            (LIMB_MASK - 20..LIMB_MASK + 2)
                .prop_map(|low| [low, LIMB_MASK, LIMB_MASK, LIMB_MASK, LIMB_MASK]),
        ]
    }

    fn compare_with_integers(cpu: impl Cpu, a: Limbs, b: Limbs, wide: Limbs) {
        let (x, y) = (Reduced::splat(cpu, a), Reduced::splat(cpu, b));
        let (a, b, p) = (to_integer(a), to_integer(b), to_integer(MODULUS));
        for product in [&x * &y, x.square()] {
            assert!(are_limbs_at_most(&product.limbs, (1 << 59) - 1));
        }
        assert_congruent(x, a);
        assert_congruent((&x * &y).reduce(), a * b);
        assert_congruent(x.square().reduce(), a * a);
        let difference = y.widen() - (x.square() + x.square() + x.square());
        assert_congruent(
            difference.reduce(),
            b + (p << 300) - a * a * U1024::from_u8(3),
        );
        assert_congruent(Reduced::splat(cpu, wide).widen().reduce(), to_integer(wide));
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]
        #[test]
        #[cfg_attr(not(host_has_ifma), ignore = "needs AVX-512 IFMA")]
        fn avx512_matches_integer_arithmetic(a in generate_limbs(), b in generate_limbs(), wide: Limbs) {
            compare_with_integers(Avx512::detect().unwrap(), a, b, wide);
        }

        #[test]
        #[cfg_attr(not(host_has_avx2), ignore = "needs AVX2 and FMA")]
        fn avx2_matches_integer_arithmetic(a in generate_limbs(), b in generate_limbs(), wide: Limbs) {
            compare_with_integers(Avx2::detect().unwrap(), a, b, wide);
        }
    }
}
