//! AVX-512 F, DQ and IFMA, whose multiplier returns either half of a 104-bit product.
#![allow(unsafe_code)]

use std::arch::x86_64::*;
use std::mem::transmute;

use super::{Cpu, Half, LANE_COUNT, Mask, Vector, map_indices};

#[derive(Clone, Copy, Debug)]
pub struct Avx512(());

#[derive(Clone, Copy, Debug)]
pub struct Avx512Vector(__m512i);

impl Avx512 {
    pub fn detect() -> Option<Self> {
        (is_x86_feature_detected!("avx512f")
            && is_x86_feature_detected!("avx512dq")
            && is_x86_feature_detected!("avx512ifma"))
        .then_some(Self(()))
    }

    /// Folds ten columns into five, using 2^255 = 19.
    ///
    /// A low half is below 2^52 and a doubled high half is below 1.001 * 2^51. The largest limb is
    /// limb 0, with 1 + 19 * 4 low halves and 19 * 5 high halves: below 125 * 2^52.
    #[inline(always)]
    fn fold_columns(self, columns: [Avx512Vector; 10]) -> [Avx512Vector; 5] {
        map_indices!([0, 1, 2, 3, 4], |index| {
            columns[index].add(columns[index + 5].mul(self.splat(19)))
        })
    }
}

impl Cpu for Avx512 {
    type Vector = Avx512Vector;

    const NAME: &str = "avx512-ifma";
    const MIN_HASHED_LANE_COUNT: usize = 3;

    #[inline(always)]
    fn run<T>(self, kernel: impl FnOnce() -> T) -> T {
        #[inline(never)]
        #[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
        fn call_kernel<T>(kernel: impl FnOnce() -> T) -> T {
            // An aligned local makes LLVM align the frame. Otherwise register spills are unaligned,
            // and each one touches two cache lines.
            std::hint::black_box(&std::mem::MaybeUninit::<__m512i>::uninit());
            kernel()
        }
        // SAFETY: `self` proves that the features are present.
        unsafe { call_kernel(kernel) }
    }

    #[inline(always)]
    fn load(self, lanes: [u64; LANE_COUNT]) -> Avx512Vector {
        // SAFETY: both types are 64 bytes long and accept every bit pattern.
        Avx512Vector(unsafe { transmute::<[u64; LANE_COUNT], __m512i>(lanes) })
    }

    #[inline(always)]
    fn load_halves(self, low: &Half, high: &Half) -> Avx512Vector {
        // SAFETY: `self` proves the features, and the transmuted types accept every bit pattern.
        Avx512Vector(unsafe {
            let low = _mm512_castsi256_si512(transmute::<Half, __m256i>(*low));
            _mm512_inserti64x4::<1>(low, transmute::<Half, __m256i>(*high))
        })
    }

    #[inline(always)]
    fn multiply_limbs(
        self,
        a: &[Avx512Vector; 5],
        b: &[Avx512Vector; 5],
        output: &mut [Avx512Vector; 5],
    ) {
        // A high half starts at bit 52 of its column, which is bit 1 of the next column.
        let mut columns = [self.splat(0); 10];
        for i in 0..5 {
            for j in 0..5 {
                columns[i + j + 1] = columns[i + j + 1].add_product_high(a[i], b[j]);
            }
        }
        for column in &mut columns {
            *column = column.shift_left(1);
        }
        for i in 0..5 {
            for j in 0..5 {
                columns[i + j] = columns[i + j].add_product_low(a[i], b[j]);
            }
        }
        *output = self.fold_columns(columns);
    }

    #[inline(always)]
    fn square_limbs(self, limbs: &[Avx512Vector; 5], output: &mut [Avx512Vector; 5]) {
        // Partial products are grouped by their weight: 1, 2 or 4. Separate accumulators cost
        // more additions than in `multiply_limbs`, but chains of squarings are bound by latency.
        let mut single = [self.splat(0); 10];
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
            double[index] = double[index].add(quadruple[index].shift_left(1));
            single[index] = single[index].add(double[index].shift_left(1));
        }
        *output = self.fold_columns(single);
    }
}

// SAFETY (each block from here on): a vector proves that the features are present.
impl Avx512Vector {
    #[inline(always)]
    fn mul(self, other: Self) -> Self {
        Self(unsafe { _mm512_mullo_epi64(self.0, other.0) })
    }

    /// Adds bits 0 to 51 of the product of the low 52 bits of `a` and `b`.
    #[inline(always)]
    fn add_product_low(self, a: Self, b: Self) -> Self {
        Self(unsafe { _mm512_madd52lo_epu64(self.0, a.0, b.0) })
    }

    /// Adds bits 52 to 103 of the product of the low 52 bits of `a` and `b`.
    #[inline(always)]
    fn add_product_high(self, a: Self, b: Self) -> Self {
        Self(unsafe { _mm512_madd52hi_epu64(self.0, a.0, b.0) })
    }

    /// Indices 0 to 7 select the lanes of `self`, and 8 to 15 those of `other`.
    #[inline(always)]
    fn permute_with(self, other: Self, indices: [u64; LANE_COUNT]) -> Self {
        let indices = self.get_cpu().load(indices);
        Self(unsafe { _mm512_permutex2var_epi64(self.0, indices.0, other.0) })
    }
}

impl Vector for Avx512Vector {
    type Cpu = Avx512;

    #[inline(always)]
    fn get_cpu(self) -> Avx512 {
        Avx512(())
    }

    #[inline(always)]
    fn to_halves(self) -> [Half; 2] {
        unsafe {
            let high = _mm512_extracti64x4_epi64::<1>(self.0);
            transmute::<[__m256i; 2], [Half; 2]>([_mm512_castsi512_si256(self.0), high])
        }
    }

    #[inline(always)]
    fn add(self, other: Self) -> Self {
        Self(unsafe { _mm512_add_epi64(self.0, other.0) })
    }

    #[inline(always)]
    fn sub(self, other: Self) -> Self {
        Self(unsafe { _mm512_sub_epi64(self.0, other.0) })
    }

    #[inline(always)]
    fn and(self, other: Self) -> Self {
        Self(unsafe { _mm512_and_si512(self.0, other.0) })
    }

    #[inline(always)]
    fn or(self, other: Self) -> Self {
        Self(unsafe { _mm512_or_si512(self.0, other.0) })
    }

    #[inline(always)]
    fn xor(self, other: Self) -> Self {
        Self(unsafe { _mm512_xor_si512(self.0, other.0) })
    }

    #[inline(always)]
    fn shift_left(self, bit_count: u64) -> Self {
        Self(unsafe { _mm512_sllv_epi64(self.0, self.get_cpu().splat(bit_count).0) })
    }

    #[inline(always)]
    fn shift_right(self, bit_count: u64) -> Self {
        Self(unsafe { _mm512_srlv_epi64(self.0, self.get_cpu().splat(bit_count).0) })
    }

    #[inline(always)]
    fn add_small_product(self, a: Self, b: Self) -> Self {
        self.add_product_low(a, b)
    }

    #[inline(always)]
    fn permute_halves(self, indices: Half) -> Self {
        let indices = map_indices!([0, 1, 2, 3, 4, 5, 6, 7], |lane| {
            indices[lane % 4] % 4 + (lane & 4) as u64
        });
        Self(unsafe { _mm512_permutexvar_epi64(self.get_cpu().load(indices).0, self.0) })
    }

    #[inline(always)]
    fn transpose_halves([a, b, c, d]: [Self; 4]) -> [Self; 4] {
        let (even, odd) = ([0, 8, 2, 10, 4, 12, 6, 14], [1, 9, 3, 11, 5, 13, 7, 15]);
        let (low, high) = ([0, 1, 8, 9, 4, 5, 12, 13], [2, 3, 10, 11, 6, 7, 14, 15]);
        let (ab_even, ab_odd) = (a.permute_with(b, even), a.permute_with(b, odd));
        let (cd_even, cd_odd) = (c.permute_with(d, even), c.permute_with(d, odd));
        [
            ab_even.permute_with(cd_even, low),
            ab_odd.permute_with(cd_odd, low),
            ab_even.permute_with(cd_even, high),
            ab_odd.permute_with(cd_odd, high),
        ]
    }

    #[inline(always)]
    fn blend(self, mask: Mask, other: Self) -> Self {
        Self(unsafe { _mm512_mask_blend_epi64(mask, self.0, other.0) })
    }

    #[inline(always)]
    fn find_equal_lanes(self, other: Self) -> Mask {
        unsafe { _mm512_cmpeq_epi64_mask(self.0, other.0) }
    }
}
