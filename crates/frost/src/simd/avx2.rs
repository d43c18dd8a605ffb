//! AVX2 and FMA. A vector is two registers, and the floating-point unit multiplies the limbs.
//!
//! Two fused multiply-adds return both halves of a 102-bit product exactly (Emmart, Zheng and
//! Weems, "Faster modular exponentiation using double precision floating point arithmetic on the
//! GPU", 2018). That needs a quarter of the products of AVX2's 32-bit multiplier.
#![allow(unsafe_code)]

use std::arch::{asm, x86_64::*};
use std::mem::transmute;

use super::{Cpu, Half, LANE_COUNT, Mask, Vector, map_indices};

#[derive(Clone, Copy, Debug)]
pub struct Avx2(());

#[derive(Clone, Copy, Debug)]
pub struct Avx2Vector([__m256i; 2]);

impl Avx2 {
    pub fn detect() -> Option<Self> {
        (is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma")).then_some(Self(()))
    }
}

/// Doubles from here to twice this value are spaced by 1, so their mantissa is an integer.
const INTEGER_OFFSET: f64 = (1u64 << 52) as f64;
/// Adding this rounds a product to a multiple of 2^51, and leaves the quotient in the mantissa.
const HIGH_OFFSET: f64 = (1u128 << 103) as f64;
/// Moves the remainder of that rounding, at most 2^50 in absolute value, above `INTEGER_OFFSET`.
const LOW_OFFSET: f64 = 1.5 * INTEGER_OFFSET;

/// Cancels the bit patterns of the offsets in each folded column, and adds 64p.
///
/// Limb 0 is the extreme: it has 1 + 19 * 4 remainders, and 19 * 5 quotients below 1.001 * 2^51.
/// With 64p, which adds 128 * 2^50 to a limb, it lies between 50 * 2^50 and 396 * 2^50.
const CORRECTIONS: [u64; 5] = {
    let mut corrections = [((1u64 << 51) - 1) << 6; 5];
    corrections[0] -= 18 << 6;
    let mut term_index = 0;
    while term_index < 50 {
        let is_high = term_index >= 25;
        let column = term_index % 5 + term_index % 25 / 5 + is_high as usize;
        let offset = if is_high { HIGH_OFFSET } else { LOW_OFFSET };
        let weight = if column >= 5 { 19 } else { 1 };
        corrections[column % 5] =
            corrections[column % 5].wrapping_sub(offset.to_bits().wrapping_mul(weight));
        term_index += 1;
    }
    corrections
};

/// The columns of four products.
///
/// The methods use assembly, because LLVM computes all products before it adds any, and so spills them all.
struct Columns([__m256i; 10]);

impl Columns {
    /// Adds the remainder of `a` * `b` to column `index`, and the quotient to the next column.
    #[inline]
    #[target_feature(enable = "avx2,fma")]
    fn add_product(&mut self, index: usize, a: __m256d, b: __m256d) {
        // SAFETY: the instructions touch only the listed registers and the precision flag of MXCSR,
        // which rules out `preserves_flags`.
        unsafe {
            asm!(
                "vmovapd {product}, {high_offset}",
                "vfmadd231pd {product}, {a}, {b}",
                "vpaddq {high}, {high}, {product}",
                "vsubpd {product}, {both_offsets}, {product}",
                "vfmadd231pd {product}, {a}, {b}",
                "vpaddq {low}, {low}, {product}",
                a = in(ymm_reg) a,
                b = in(ymm_reg) b,
                high_offset = in(ymm_reg) _mm256_set1_pd(HIGH_OFFSET),
                both_offsets = in(ymm_reg) _mm256_set1_pd(HIGH_OFFSET + LOW_OFFSET),
                low = inout(ymm_reg) self.0[index],
                high = inout(ymm_reg) self.0[index + 1],
                product = out(ymm_reg) _,
                options(nomem, nostack),
            );
        }
    }

    /// Returns limb `index` of the product, using 2^255 = 19.
    #[inline]
    #[target_feature(enable = "avx2,fma")]
    fn fold_limb(&self, index: usize) -> __m256i {
        let correction = _mm256_set1_epi64x(CORRECTIONS[index] as i64);
        let mut limb = _mm256_add_epi64(self.0[index], correction);
        // SAFETY: the instructions touch only the listed registers.
        unsafe {
            asm!(
                "vpaddq {limb}, {limb}, {high}",
                "vpaddq {high}, {high}, {high}",
                "vpaddq {limb}, {limb}, {high}",
                "vpsllq {high}, {high}, 3",
                "vpaddq {limb}, {limb}, {high}",
                limb = inout(ymm_reg) limb,
                high = inout(ymm_reg) self.0[index + 5] => _,
                options(nomem, nostack, preserves_flags),
            );
        }
        limb
    }
}

#[inline]
#[target_feature(enable = "avx2,fma")]
fn convert_limbs(limbs: &[Avx2Vector; 5], half_index: usize) -> [__m256d; 5] {
    let offset = _mm256_set1_pd(INTEGER_OFFSET);
    map_indices!([0, 1, 2, 3, 4], |index| {
        let bits = _mm256_castsi256_pd(limbs[index].0[half_index]);
        _mm256_sub_pd(_mm256_or_pd(bits, offset), offset)
    })
}

/// Out of line, or a point addition would not fit the cache of decoded instructions.
#[inline(never)]
#[target_feature(enable = "avx2,fma")]
fn multiply_limbs(a: &[Avx2Vector; 5], b: &[Avx2Vector; 5], output: &mut [Avx2Vector; 5]) {
    map_indices!([0, 1], |half_index| {
        let (a, b) = (convert_limbs(a, half_index), convert_limbs(b, half_index));
        let mut columns = Columns([_mm256_setzero_si256(); 10]);
        map_indices!([0, 1, 2, 3, 4, 5, 6, 7, 8], |index| {
            map_indices!([0, 1, 2, 3, 4], |i| {
                if let Some(factor) = b.get(usize::wrapping_sub(index, i)) {
                    columns.add_product(index, a[i], *factor);
                }
            });
        });
        map_indices!([0, 1, 2, 3, 4], |i| output[i].0[half_index] =
            columns.fold_limb(i));
    });
}

#[inline(never)]
#[target_feature(enable = "avx2,fma")]
fn square_limbs(limbs: &[Avx2Vector; 5], output: &mut [Avx2Vector; 5]) {
    map_indices!([0, 1], |half_index| {
        let limbs = convert_limbs(limbs, half_index);
        let mut columns = Columns([_mm256_setzero_si256(); 10]);
        map_indices!([0, 1, 2, 3], |i| {
            map_indices!([1, 2, 3, 4], |j| {
                if j > i {
                    columns.add_product(i + j, limbs[i], limbs[j]);
                }
            });
        });
        for column in &mut columns.0 {
            *column = _mm256_add_epi64(*column, *column);
        }
        map_indices!([0, 1, 2, 3, 4], |i| columns.add_product(
            2 * i,
            limbs[i],
            limbs[i]
        ));
        map_indices!([0, 1, 2, 3, 4], |i| output[i].0[half_index] =
            columns.fold_limb(i));
    });
}

// SAFETY (each block from here on): `self` or a vector proves that the features are present, and
// the transmuted types have equal sizes and accept every bit pattern.
impl Cpu for Avx2 {
    type Vector = Avx2Vector;

    const NAME: &str = "avx2-fma";
    const MIN_HASHED_LANE_COUNT: usize = 6;

    #[inline(always)]
    fn run<T>(self, kernel: impl FnOnce() -> T) -> T {
        #[inline(never)]
        #[target_feature(enable = "avx2,fma")]
        fn call_kernel<T>(kernel: impl FnOnce() -> T) -> T {
            kernel()
        }
        unsafe { call_kernel(kernel) }
    }

    #[inline(always)]
    fn load(self, lanes: [u64; LANE_COUNT]) -> Avx2Vector {
        Avx2Vector(unsafe { transmute::<[u64; LANE_COUNT], [__m256i; 2]>(lanes) })
    }

    #[inline(always)]
    fn load_halves(self, low: &Half, high: &Half) -> Avx2Vector {
        Avx2Vector(unsafe { transmute::<[Half; 2], [__m256i; 2]>([*low, *high]) })
    }

    #[inline(always)]
    fn multiply_limbs(
        self,
        a: &[Avx2Vector; 5],
        b: &[Avx2Vector; 5],
        output: &mut [Avx2Vector; 5],
    ) {
        unsafe { multiply_limbs(a, b, output) }
    }

    #[inline(always)]
    fn square_limbs(self, limbs: &[Avx2Vector; 5], output: &mut [Avx2Vector; 5]) {
        unsafe { square_limbs(limbs, output) }
    }
}

/// Builds a vector from an expression for each half.
macro_rules! map_halves {
    (|$index:ident| $half:expr) => {
        Avx2Vector(map_indices!([0, 1], |$index| unsafe { $half }))
    };
}

impl Vector for Avx2Vector {
    type Cpu = Avx2;

    #[inline(always)]
    fn get_cpu(self) -> Avx2 {
        Avx2(())
    }

    #[inline(always)]
    fn to_halves(self) -> [Half; 2] {
        unsafe { transmute::<[__m256i; 2], [Half; 2]>(self.0) }
    }

    #[inline(always)]
    fn add(self, other: Self) -> Self {
        map_halves!(|i| _mm256_add_epi64(self.0[i], other.0[i]))
    }

    #[inline(always)]
    fn sub(self, other: Self) -> Self {
        map_halves!(|i| _mm256_sub_epi64(self.0[i], other.0[i]))
    }

    #[inline(always)]
    fn and(self, other: Self) -> Self {
        map_halves!(|i| _mm256_and_si256(self.0[i], other.0[i]))
    }

    #[inline(always)]
    fn or(self, other: Self) -> Self {
        map_halves!(|i| _mm256_or_si256(self.0[i], other.0[i]))
    }

    #[inline(always)]
    fn xor(self, other: Self) -> Self {
        map_halves!(|i| _mm256_xor_si256(self.0[i], other.0[i]))
    }

    #[inline(always)]
    fn shift_left(self, bit_count: u64) -> Self {
        map_halves!(|i| _mm256_sllv_epi64(self.0[i], _mm256_set1_epi64x(bit_count as i64)))
    }

    #[inline(always)]
    fn shift_right(self, bit_count: u64) -> Self {
        map_halves!(|i| _mm256_srlv_epi64(self.0[i], _mm256_set1_epi64x(bit_count as i64)))
    }

    #[inline(always)]
    fn add_small_product(self, a: Self, b: Self) -> Self {
        self.add(map_halves!(|i| _mm256_mul_epu32(a.0[i], b.0[i])))
    }

    #[inline(always)]
    fn permute_halves(self, indices: Half) -> Self {
        // The instruction permutes 32-bit words.
        let words = map_indices!([0, 1, 2, 3], |lane| {
            indices[lane] % 4 * 0x2_0000_0002 + (1 << 32)
        });
        map_halves!(|i| _mm256_permutevar8x32_epi32(self.0[i], transmute::<Half, __m256i>(words)))
    }

    #[inline(always)]
    fn transpose_halves([a, b, c, d]: [Self; 4]) -> [Self; 4] {
        let ab_even = map_halves!(|i| _mm256_unpacklo_epi64(a.0[i], b.0[i]));
        let ab_odd = map_halves!(|i| _mm256_unpackhi_epi64(a.0[i], b.0[i]));
        let cd_even = map_halves!(|i| _mm256_unpacklo_epi64(c.0[i], d.0[i]));
        let cd_odd = map_halves!(|i| _mm256_unpackhi_epi64(c.0[i], d.0[i]));
        [
            map_halves!(|i| _mm256_permute2x128_si256::<0x20>(ab_even.0[i], cd_even.0[i])),
            map_halves!(|i| _mm256_permute2x128_si256::<0x20>(ab_odd.0[i], cd_odd.0[i])),
            map_halves!(|i| _mm256_permute2x128_si256::<0x31>(ab_even.0[i], cd_even.0[i])),
            map_halves!(|i| _mm256_permute2x128_si256::<0x31>(ab_odd.0[i], cd_odd.0[i])),
        ]
    }

    #[inline(always)]
    fn blend(self, mask: Mask, other: Self) -> Self {
        // Moves bit `i` of `mask` to the sign bit of lane `i`.
        let cpu = self.get_cpu();
        let (mask, bit_counts) = (
            cpu.splat(mask.into()),
            cpu.load([63, 62, 61, 60, 59, 58, 57, 56]),
        );
        map_halves!(|i| _mm256_castpd_si256(_mm256_blendv_pd(
            _mm256_castsi256_pd(self.0[i]),
            _mm256_castsi256_pd(other.0[i]),
            _mm256_castsi256_pd(_mm256_sllv_epi64(mask.0[i], bit_counts.0[i])),
        )))
    }

    #[inline(always)]
    fn find_equal_lanes(self, other: Self) -> Mask {
        let [low, high] = map_indices!([0, 1], |i| unsafe {
            let equal_lanes = _mm256_cmpeq_epi64(self.0[i], other.0[i]);
            _mm256_movemask_pd(_mm256_castsi256_pd(equal_lanes)) as Mask
        });
        low | high << 4
    }
}
