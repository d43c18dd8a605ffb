//! Vectors of eight 64-bit lanes, over AVX-512 or AVX2. No secret may reach this module.
//!
//! Invariant: a `Cpu` exists only if the processor has the required features, and a `Vector` can
//! be created only from a `Cpu` or from another `Vector`. No intrinsic here accesses memory.

#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod avx512;

use std::fmt::Debug;

#[cfg(target_arch = "x86_64")]
pub use self::{avx2::Avx2, avx512::Avx512};

/// The number of 64-bit lanes in a vector.
pub const LANE_COUNT: usize = 8;

/// A set of lanes: bit `i` selects lane `i`.
pub type Mask = u8;

/// Half of a vector.
pub type Half = [u64; 4];

/// Builds an array from its listed indices. Unlike a closure, the expression is always inlined.
macro_rules! map_indices {
    ([$($value:literal),*], |$index:ident| $element:expr) => {
        [$({
            let $index = $value;
            $element
        }),*]
    };
}
pub(crate) use map_indices;

/// Proof that the processor supports one set of vector instructions.
pub trait Cpu: Copy + Debug {
    type Vector: Vector<Cpu = Self>;

    const NAME: &str;

    /// With fewer messages, scalar SHA-512 is faster than one vector.
    const MIN_HASHED_LANE_COUNT: usize;

    /// Calls `kernel` in a function that is compiled with the instructions enabled.
    ///
    /// `kernel` and every function between it and the intrinsics must be `#[inline(always)]`.
    /// Otherwise each intrinsic becomes a function call, which is correct but slow.
    fn run<T>(self, kernel: impl FnOnce() -> T) -> T;

    fn load(self, lanes: [u64; LANE_COUNT]) -> Self::Vector;

    fn load_halves(self, low: &Half, high: &Half) -> Self::Vector;

    /// Multiplies elements of GF(2^255 - 19) in five limbs of radix 2^51, lane by lane.
    ///
    /// Each input limb must be below 2^51 + 2^18. Each output limb is below 2^59.
    fn multiply_limbs(
        self,
        a: &[Self::Vector; 5],
        b: &[Self::Vector; 5],
        output: &mut [Self::Vector; 5],
    );

    /// Like `multiply_limbs` with equal operands.
    fn square_limbs(self, limbs: &[Self::Vector; 5], output: &mut [Self::Vector; 5]);

    #[inline(always)]
    fn splat(self, value: u64) -> Self::Vector {
        self.load([value; LANE_COUNT])
    }

    /// Lane `i` of vector `j` is `rows[i][j]`.
    #[inline(always)]
    fn load_columns(self, rows: [&Half; LANE_COUNT]) -> [Self::Vector; 4] {
        Vector::transpose_halves(map_indices!([0, 1, 2, 3], |i| {
            self.load_halves(rows[i], rows[i + 4])
        }))
    }
}

/// Eight 64-bit lanes with wrapping arithmetic. Bit counts and indices should be constants.
pub trait Vector: Copy + Debug {
    type Cpu: Cpu<Vector = Self>;

    fn get_cpu(self) -> Self::Cpu;
    fn to_halves(self) -> [Half; 2];
    fn add(self, other: Self) -> Self;
    fn sub(self, other: Self) -> Self;
    fn and(self, other: Self) -> Self;
    fn or(self, other: Self) -> Self;
    fn xor(self, other: Self) -> Self;
    fn shift_left(self, bit_count: u64) -> Self;
    fn shift_right(self, bit_count: u64) -> Self;

    /// Adds the product of `a` and `b`, which are below 2^26.
    fn add_small_product(self, a: Self, b: Self) -> Self;

    /// Lane `i` of each half of the result is lane `indices[i] % 4` of the same half.
    fn permute_halves(self, indices: Half) -> Self;

    /// Transposes the 4 x 4 matrix of the low halves, and that of the high halves.
    fn transpose_halves(rows: [Self; 4]) -> [Self; 4];

    /// Takes the lanes in `mask` from `other`, and the remaining lanes from `self`.
    fn blend(self, mask: Mask, other: Self) -> Self;

    fn find_equal_lanes(self, other: Self) -> Mask;

    /// The inverse of `Cpu::load_columns`.
    #[inline(always)]
    fn store_columns(columns: [Self; 4]) -> [Half; LANE_COUNT] {
        let rows = Self::transpose_halves(columns);
        map_indices!([0, 1, 2, 3, 4, 5, 6, 7], |i| rows[i % 4].to_halves()[i / 4])
    }
}
