//! Signed radix-16 digits of a public scalar.

use curve25519_dalek::Scalar;

use super::vector::{Cpu, LANE_COUNT, Vector};

/// The number of bits in a digit.
pub const DIGIT_BITS: usize = 4;

/// The number of digits in a 32-bit word.
pub const WORD_DIGIT_COUNT: usize = 8;

/// The eight words of a scalar plus 0x88..8. Each nibble minus 8 is a digit from -8 to 7.
///
/// The digits represent the scalar as an integer, not only modulo the group order, so products
/// with points outside the prime-order subgroup are exact.
pub struct Digits([u64; LANE_COUNT]);

impl Digits {
    pub fn new(scalar: &Scalar) -> Self {
        // A scalar is below 2^253, so the last word produces no carry.
        let mut sum = 0;
        Self(std::array::from_fn(|index| {
            let word = u32::from_le_bytes(scalar.as_bytes().as_chunks().0[index]);
            sum = (sum >> 32) + u64::from(word) + 0x8888_8888;
            sum & 0xffff_ffff
        }))
    }

    /// Returns the digits of one word, least significant in lane 0.
    #[inline(always)]
    pub fn get_word(&self, cpu: Cpu, word_index: usize) -> Vector {
        extract_digits(
            cpu.splat(self.0[word_index]),
            cpu.load([0, 4, 8, 12, 16, 20, 24, 28]),
        )
    }

    /// Returns the digit at `digit_index` of each word, least significant word in lane 0.
    #[inline(always)]
    pub fn get_column(&self, cpu: Cpu, digit_index: usize) -> Vector {
        extract_digits(
            cpu.load(self.0),
            cpu.splat((digit_index * DIGIT_BITS) as u64),
        )
    }
}

#[inline(always)]
fn extract_digits(words: Vector, bit_offsets: Vector) -> Vector {
    let cpu = words.get_cpu();
    words
        .shift_right_by(bit_offsets)
        .and(cpu.splat(15))
        .sub(cpu.splat(8))
}
