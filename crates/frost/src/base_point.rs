//! Constant-time multiplication of the base point by secret scalars, in library code.

use curve25519_dalek::{EdwardsPoint, Scalar};

/// Returns the encoding of each scalar times the base point.
pub(crate) fn multiply_base_point(scalars: &[Scalar]) -> Vec<[u8; 32]> {
    #[cfg(target_arch = "x86_64")]
    if let Some(library) = s2n_bignum::Library::detect()
        && !crate::curve::is_portable_forced()
    {
        return (scalars.iter().map(|scalar| library.multiply(scalar))).collect();
    }
    let points: Vec<_> = scalars.iter().map(EdwardsPoint::mul_base).collect();
    let encodings = EdwardsPoint::compress_batch_alloc(&points);
    encodings.iter().map(|encoding| encoding.0).collect()
}

/// s2n-bignum's formally verified assembly, which takes half the time of curve25519-dalek
/// (journal/decisions/nonce-commitments.md). AWS-LC and `graviola` sign with it, but neither exports it.
#[cfg(target_arch = "x86_64")]
mod s2n_bignum {
    #![allow(unsafe_code)]

    // Links the static library.
    use aws_lc_sys as _;
    use curve25519_dalek::Scalar;
    use zeroize::Zeroizing;

    unsafe extern "C" {
        /// Writes the affine x and y, both below p, as little-endian words.
        #[link_name = "aws_lc_0_48_0_edwards25519_scalarmulbase"]
        fn edwards25519_scalarmulbase(point: *mut [u64; 8], scalar: *const [u64; 4]);
    }

    /// Proof that the processor has the BMI2 and ADX instructions that the assembly uses.
    pub struct Library(());

    impl Library {
        pub fn detect() -> Option<Self> {
            (is_x86_feature_detected!("bmi2") && is_x86_feature_detected!("adx"))
                .then_some(Self(()))
        }

        pub fn multiply(&self, scalar: &Scalar) -> [u8; 32] {
            let mut words = Zeroizing::new([0; 4]);
            for (word, bytes) in words.iter_mut().zip(scalar.as_bytes().as_chunks().0) {
                *word = u64::from_le_bytes(*bytes);
            }
            let mut point = [0; 8];
            // SAFETY: `self` proves the features, and both arrays have the declared lengths.
            unsafe { edwards25519_scalarmulbase(&mut point, &*words) };
            point[7] |= point[0] << 63;
            let mut encoding = [0; 32];
            for (bytes, word) in encoding.as_chunks_mut().0.iter_mut().zip(&point[4..]) {
                *bytes = word.to_le_bytes();
            }
            encoding
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::RngExt;

    use super::*;

    #[test]
    fn products_match_curve25519_dalek() {
        let small_scalars = (0..40u8).map(Scalar::from);
        let powers = std::iter::successors(Some(Scalar::ONE), |power| Some(power + power));
        let random_scalars =
            (0..2_000).map(|_| Scalar::from_bytes_mod_order_wide(&rand::rng().random()));
        let scalars: Vec<_> = (small_scalars.chain(powers.take(256)).chain(random_scalars))
            .flat_map(|scalar| [scalar, -scalar])
            .collect();
        for (scalar, encoding) in scalars.iter().zip(multiply_base_point(&scalars)) {
            assert_eq!(encoding, EdwardsPoint::mul_base(scalar).compress().0);
        }
    }
}
