//! Safe wrappers of the AVX-512 intrinsics. This is the only `unsafe` code of the crate.
//!
//! Invariant: a `Cpu` exists only if the processor has the required features, and a `Vector` can
//! be created only from a `Cpu` or from another `Vector`. No intrinsic here accesses memory.
#![allow(unsafe_code)]

use std::arch::x86_64::*;

/// The number of 64-bit lanes in a vector.
pub const LANE_COUNT: usize = 8;

/// A set of lanes: bit `i` selects lane `i`.
pub type Mask = u8;

/// Proof that the processor supports AVX-512 F, DQ and IFMA.
#[derive(Clone, Copy, Debug)]
pub struct Cpu(());

impl Cpu {
    pub fn detect() -> Option<Self> {
        (is_x86_feature_detected!("avx512f")
            && is_x86_feature_detected!("avx512dq")
            && is_x86_feature_detected!("avx512ifma"))
        .then_some(Self(()))
    }

    /// Calls `kernel` in a function that is compiled with AVX-512 enabled.
    ///
    /// `kernel` and every function between it and the intrinsics must be `#[inline(always)]`.
    /// Otherwise each intrinsic becomes a function call, which is correct but slow.
    #[inline(always)]
    pub fn run<T>(self, kernel: impl FnOnce() -> T) -> T {
        #[inline(never)]
        #[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
        fn call_kernel<T>(kernel: impl FnOnce() -> T) -> T {
            kernel()
        }
        // SAFETY: `self` proves that the features are present.
        unsafe { call_kernel(kernel) }
    }

    #[inline(always)]
    pub fn load(self, lanes: [u64; LANE_COUNT]) -> Vector {
        // SAFETY: both types are 64 bytes long and accept every bit pattern.
        Vector(unsafe { std::mem::transmute::<[u64; LANE_COUNT], __m512i>(lanes) })
    }

    #[inline(always)]
    pub fn splat(self, value: u64) -> Vector {
        self.load([value; LANE_COUNT])
    }
}

/// Eight 64-bit lanes with wrapping arithmetic.
#[derive(Clone, Copy, Debug)]
pub struct Vector(__m512i);

// SAFETY (each block below): `self` proves that the features are present.
impl Vector {
    #[inline(always)]
    pub fn get_cpu(self) -> Cpu {
        Cpu(())
    }

    #[inline(always)]
    pub fn to_array(self) -> [u64; LANE_COUNT] {
        // SAFETY: both types are 64 bytes long and accept every bit pattern.
        unsafe { std::mem::transmute::<__m512i, [u64; LANE_COUNT]>(self.0) }
    }

    #[inline(always)]
    pub fn add(self, other: Self) -> Self {
        Self(unsafe { _mm512_add_epi64(self.0, other.0) })
    }

    #[inline(always)]
    pub fn sub(self, other: Self) -> Self {
        Self(unsafe { _mm512_sub_epi64(self.0, other.0) })
    }

    #[inline(always)]
    pub fn mul(self, other: Self) -> Self {
        Self(unsafe { _mm512_mullo_epi64(self.0, other.0) })
    }

    #[inline(always)]
    pub fn and(self, other: Self) -> Self {
        Self(unsafe { _mm512_and_si512(self.0, other.0) })
    }

    #[inline(always)]
    pub fn abs(self) -> Self {
        Self(unsafe { _mm512_abs_epi64(self.0) })
    }

    #[inline(always)]
    pub fn shift_left<const BITS: u32>(self) -> Self {
        Self(unsafe { _mm512_slli_epi64::<BITS>(self.0) })
    }

    #[inline(always)]
    pub fn shift_right<const BITS: u32>(self) -> Self {
        Self(unsafe { _mm512_srli_epi64::<BITS>(self.0) })
    }

    #[inline(always)]
    pub fn shift_right_by(self, bit_counts: Self) -> Self {
        Self(unsafe { _mm512_srlv_epi64(self.0, bit_counts.0) })
    }

    /// Adds bits 0 to 51 of the product of the low 52 bits of `a` and `b`.
    #[inline(always)]
    pub fn add_product_low(self, a: Self, b: Self) -> Self {
        Self(unsafe { _mm512_madd52lo_epu64(self.0, a.0, b.0) })
    }

    /// Adds bits 52 to 103 of the product of the low 52 bits of `a` and `b`.
    #[inline(always)]
    pub fn add_product_high(self, a: Self, b: Self) -> Self {
        Self(unsafe { _mm512_madd52hi_epu64(self.0, a.0, b.0) })
    }

    /// Lane `i` of the result is lane `indices[i] % 8` of `self`.
    #[inline(always)]
    pub fn permute(self, indices: Self) -> Self {
        Self(unsafe { _mm512_permutexvar_epi64(indices.0, self.0) })
    }

    /// Like `permute`, where indices 8 to 15 select the lanes of `other`.
    #[inline(always)]
    pub fn permute_with(self, other: Self, indices: Self) -> Self {
        Self(unsafe { _mm512_permutex2var_epi64(self.0, indices.0, other.0) })
    }

    /// Takes the lanes in `mask` from `other`, and the remaining lanes from `self`.
    #[inline(always)]
    pub fn blend(self, mask: Mask, other: Self) -> Self {
        Self(unsafe { _mm512_mask_blend_epi64(mask, self.0, other.0) })
    }

    #[inline(always)]
    pub fn find_equal_lanes(self, other: Self) -> Mask {
        unsafe { _mm512_cmpeq_epi64_mask(self.0, other.0) }
    }

    #[inline(always)]
    pub fn find_negative_lanes(self) -> Mask {
        unsafe { _mm512_movepi64_mask(self.0) }
    }
}

/// Transposes an 8 x 8 matrix whose rows are vectors.
#[inline(always)]
pub fn transpose(mut rows: [Vector; LANE_COUNT]) -> [Vector; LANE_COUNT] {
    let cpu = rows[0].get_cpu();
    let even_lanes = cpu.load([0, 2, 4, 6, 8, 10, 12, 14]);
    let odd_lanes = cpu.load([1, 3, 5, 7, 9, 11, 13, 15]);
    // Each pass rotates the 6-bit (row, lane) index by one bit.
    for _ in 0..3 {
        let input = rows;
        for index in 0..4 {
            rows[index] = input[2 * index].permute_with(input[2 * index + 1], even_lanes);
            rows[index + 4] = input[2 * index].permute_with(input[2 * index + 1], odd_lanes);
        }
    }
    rows
}
