//! Variable-time arithmetic on batches of public data, with a backend that is selected at run time.

#[cfg_attr(not(target_arch = "x86_64"), allow(dead_code))]
mod lanes;
mod portable;
#[cfg(all(test, target_arch = "x86_64"))]
mod tests;

use std::sync::OnceLock;

use curve25519_dalek::{EdwardsPoint, Scalar};

pub use self::portable::Portable;
use crate::sha512::Job;
#[cfg(target_arch = "x86_64")]
use crate::simd::{Avx2, Avx512};

/// The encoding of the identity, which has y = 1.
pub const ENCODED_IDENTITY: [u8; 32] = Scalar::ONE.to_bytes();

/// From this many terms on, one sum of products costs less per term than short sums do.
pub const MIN_BUCKET_TERM_COUNT: usize = 256;

/// A point's encoding of RFC 8032, and an unverified claim of its x, which saves a square root.
#[derive(Clone, Copy, Debug)]
pub struct HintedPoint {
    pub encoding: [u8; 32],
    pub x_hint: [u8; 32],
}

impl HintedPoint {
    pub const NO_HINT: [u8; 32] = [0; 32];

    pub fn new(encoding: [u8; 32]) -> Self {
        Self {
            encoding,
            x_hint: Self::NO_HINT,
        }
    }
}

/// A point that is multiplied many times, with what each backend derives from it at its first use.
#[derive(Clone, Debug)]
pub struct Key {
    encoding: [u8; 32],
    x_hint: OnceLock<[u8; 32]>,
    comb: OnceLock<Box<lanes::Comb>>,
    /// The key, and 2^128 times the key.
    halves: OnceLock<Box<[EdwardsPoint; 2]>>,
}

impl Key {
    /// `encoding` must be the canonical encoding of a curve point.
    pub fn new(encoding: [u8; 32]) -> Self {
        Self {
            encoding,
            x_hint: OnceLock::new(),
            comb: OnceLock::new(),
            halves: OnceLock::new(),
        }
    }

    pub fn get_point(&self, backend: impl Arithmetic) -> HintedPoint {
        let x_hint = *self.x_hint.get_or_init(|| {
            let mut point = [HintedPoint::new(self.encoding)];
            backend.decode_points(&mut point);
            point[0].x_hint
        });
        HintedPoint {
            encoding: self.encoding,
            x_hint,
        }
    }
}

/// The operands of `commitment = response * B - challenge * key`.
pub struct SchnorrEquation<'a> {
    pub key: &'a Key,
    pub response: Scalar,
    pub challenge: Scalar,
}

/// The operations that a backend provides, on points of any order. Each returns one result per
/// input, in order. Apart from hints, all backends return the same results for all inputs.
pub trait Arithmetic: Copy {
    type Point: Copy;

    /// Up to this many rounds, `sum_products` computes a second sum per round in idle lanes.
    const MAX_SPLIT_ROUND_COUNT: usize;

    fn get_name(self) -> &'static str;

    fn get_base_point(self) -> Self::Point;

    /// Returns the points, and whether each encoding is canonical and on the curve. Any other yields
    /// the identity. No result depends on a hint. A backend that uses hints corrects them in place.
    fn decode_points(self, inputs: &mut [HintedPoint]) -> (Vec<Self::Point>, Vec<bool>);

    fn encode_points(self, points: &[Self::Point]) -> Vec<HintedPoint>;

    fn multiply_by_cofactor(self, points: &[Self::Point]) -> Vec<Self::Point>;

    fn sum_points(self, point_lists: &[Vec<&Self::Point>]) -> Vec<Self::Point>;

    /// The points must be those of `decode_points` or `get_base_point`, which are affine.
    fn sum_products(self, term_lists: &[Vec<(Scalar, &Self::Point)>]) -> Vec<Self::Point>;

    fn recover_commitments(self, equations: &[SchnorrEquation]) -> Vec<Self::Point>;

    /// Runs the compression function of SHA-512.
    fn compress_blocks(self, jobs: &mut [Job]);

    /// Returns whether the sum of the products has an order that divides the cofactor.
    fn is_sum_small_order(self, terms: Vec<(Scalar, &Self::Point)>) -> bool {
        let sum = self.multiply_by_cofactor(&self.sum_products(&[terms]));
        self.encode_points(&sum)[0].encoding == ENCODED_IDENTITY
    }
}

#[derive(Clone, Copy)]
pub enum Backend {
    Portable(Portable),
    #[cfg(target_arch = "x86_64")]
    Avx2(Avx2),
    #[cfg(target_arch = "x86_64")]
    Avx512(Avx512),
}

/// Evaluates `$body` with the `Arithmetic` of this process.
macro_rules! with_backend {
    (|$backend:ident| $body:expr) => {
        match $crate::curve::get_backend() {
            $crate::curve::Backend::Portable($backend) => $body,
            #[cfg(target_arch = "x86_64")]
            $crate::curve::Backend::Avx2($backend) => $body,
            #[cfg(target_arch = "x86_64")]
            $crate::curve::Backend::Avx512($backend) => $body,
        }
    };
}
pub(crate) use with_backend;

pub fn get_backend() -> Backend {
    static BACKEND: OnceLock<Backend> = OnceLock::new();
    *BACKEND.get_or_init(|| {
        #[cfg(target_arch = "x86_64")]
        if !is_portable_forced() {
            // The switch gains nothing, and is off because AVX2 is slower (journal/decisions/batch-arithmetic.md).
            // Turn it on to test or measure the backend of other processors.
            if let Some(cpu) =
                Avx512::detect().filter(|_| !is_switch_on("FROSTPROOF_DISABLE_AVX512"))
            {
                return Backend::Avx512(cpu);
            }
            if let Some(cpu) = Avx2::detect() {
                return Backend::Avx2(cpu);
            }
        }
        Backend::Portable(Portable)
    })
}

/// Returns whether `FROSTPROOF_PORTABLE_ARITHMETIC` is `1`, which selects the dalek libraries.
///
/// The switch gains audited arithmetic, and is off by default because it multiplies the CPU time of
/// a signature (journal/decisions/batch-arithmetic.md). Turn it on if policy requires audited code, or to rule
/// out a vector backend as the cause of a fault.
#[cfg(target_arch = "x86_64")]
pub fn is_portable_forced() -> bool {
    static IS_FORCED: OnceLock<bool> = OnceLock::new();
    *IS_FORCED.get_or_init(|| is_switch_on("FROSTPROOF_PORTABLE_ARITHMETIC"))
}

#[cfg(target_arch = "x86_64")]
fn is_switch_on(variable_name: &str) -> bool {
    std::env::var_os(variable_name).is_some_and(|value| value == "1")
}
