//! Signed digits of public scalars, and the tables of multiples that they select from.

use curve25519_dalek::Scalar;

use super::points::{Addend, Addends, IDENTITY_ADDEND, Point, Points};
use super::rows::Rows;
use crate::simd::{Cpu, LANE_COUNT, Mask};

/// The number of 32-bit words in a scalar.
pub const WORD_COUNT: usize = 8;

/// The signed digits of a scalar in radix 2^`BITS`, from -2^(`BITS` - 1) up to 2^(`BITS` - 1) - 1.
///
/// The digits represent the scalar as an integer, not only modulo the group order, so products
/// with points outside the prime-order subgroup are exact.
pub struct Digits<const BITS: usize>([u32; WORD_COUNT]);

impl<const BITS: usize> Digits<BITS> {
    pub const COUNT: usize = 256 / BITS;
    pub const MAX_MAGNITUDE: usize = 1 << (BITS - 1);
    /// Each digit is stored plus `MAX_MAGNITUDE`. This word has only zero digits.
    const ZERO_WORD: u32 = u32::MAX / ((1 << BITS) - 1) * Self::MAX_MAGNITUDE as u32;

    pub fn new(scalar: &Scalar) -> Self {
        // A scalar is below 2^253, so the last word produces no carry.
        let mut sum = 0;
        Self(std::array::from_fn(|index| {
            let word = u32::from_le_bytes(scalar.as_bytes().as_chunks().0[index]);
            sum = (sum >> 32) + u64::from(word) + u64::from(Self::ZERO_WORD);
            sum as u32
        }))
    }

    /// Returns the magnitude of a digit, and whether the digit is negative.
    #[inline(always)]
    pub fn get_digit(&self, index: usize) -> (usize, bool) {
        let word = self.0[index * BITS / 32] as usize;
        let stored = word >> (index * BITS % 32) & ((1 << BITS) - 1);
        (
            stored.abs_diff(Self::MAX_MAGNITUDE),
            stored < Self::MAX_MAGNITUDE,
        )
    }

    /// Returns whether the eight digits from 8 * `vector_index` on are zero.
    pub fn is_zero_vector(&self, vector_index: usize) -> bool {
        let word_count = LANE_COUNT * BITS / 32;
        (self.0[vector_index * word_count..][..word_count].iter())
            .all(|word| *word == Self::ZERO_WORD)
    }
}

/// Row `i` holds `i` times each of eight points, for digits of `BITS` bits.
pub struct Multiples<const BITS: usize>(Rows);

impl<const BITS: usize> Multiples<BITS> {
    pub fn new<C: Cpu>(cpu: C, points: [&Point; LANE_COUNT]) -> Self {
        let mut rows = Rows::new(Digits::<BITS>::MAX_MAGNITUDE + 1);
        let mut points = Points::load(cpu, points);
        let addends = points.compute_addends();
        rows[0].0.fill(IDENTITY_ADDEND);
        addends.store(&mut rows[1].0);
        points.double(1);
        points.compute_addends().store(&mut rows[2].0);
        for row in &mut rows[3..] {
            points.add(&addends, 0);
            points.compute_addends().store(&mut row.0);
        }
        Self(rows)
    }

    /// Reads the whole table in order. If it is cold, that is faster than one miss per look-up.
    pub fn load_into_cache(&self) {
        for addend in self.0.iter().flat_map(|row| &row.0) {
            addend.load_into_cache();
        }
    }

    /// Returns the multiple of one point for one digit, and whether it is to be subtracted.
    #[inline(always)]
    pub fn get_multiple(
        &self,
        point_index: usize,
        digits: &Digits<BITS>,
        digit_index: usize,
    ) -> (&Addend, bool) {
        let (magnitude, is_negative) = digits.get_digit(digit_index);
        (&self.0[magnitude].0[point_index], is_negative)
    }
}

/// A sum in each lane. Its first term is converted, which is cheaper than an addition.
pub struct Accumulator<C: Cpu>(pub Option<Points<C>>);

impl<C: Cpu> Accumulator<C> {
    /// `get_term` returns the addend of a lane, and whether it is to be subtracted.
    #[inline(always)]
    pub fn add_terms<'a>(&mut self, cpu: C, mut get_term: impl FnMut(usize) -> (&'a Addend, bool)) {
        let (mut lanes, mut negative) = ([&IDENTITY_ADDEND; LANE_COUNT], 0);
        for (lane, addend) in lanes.iter_mut().enumerate() {
            let is_negative;
            (*addend, is_negative) = get_term(lane);
            negative |= Mask::from(is_negative) << lane;
        }
        let addends = Addends::load(cpu, lanes);
        match &mut self.0 {
            Some(sums) => sums.add(&addends, negative),
            None => self.0 = Some(addends.compute_points(negative)),
        }
    }
}
