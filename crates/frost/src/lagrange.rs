//! Lagrange coefficients: `derive_interpolating_value` of RFC 9591, section 4.2.

use curve25519_dalek::Scalar;

use crate::inversion::{GROUP_ORDER, vartime_invert};
use crate::scalar::vartime_decode_u64;

/// Returns the coefficient of `identifiers[index]`. The identifiers must be strictly increasing.
pub(crate) fn compute_coefficient(identifiers: &[Scalar], index: usize) -> Scalar {
    let (numerator, denominator) = compute_integer_fraction(identifiers, index)
        .unwrap_or_else(|| compute_fraction(identifiers, index));
    numerator * Scalar::from_bytes_mod_order(vartime_invert(denominator.as_bytes(), &GROUP_ORDER))
}

/// Checks `coefficient` with library arithmetic only: no inversion and no integer shortcut.
pub(crate) fn verify_coefficient(
    identifiers: &[Scalar],
    index: usize,
    coefficient: &Scalar,
) -> bool {
    // `black_box` prevents the compiler from reusing the products of `compute_coefficient`.
    let (numerator, denominator) = compute_fraction(std::hint::black_box(identifiers), index);
    coefficient * denominator == numerator
}

fn compute_fraction(identifiers: &[Scalar], index: usize) -> (Scalar, Scalar) {
    (identifiers[..index].iter().chain(&identifiers[index + 1..]))
        .map(|other| (*other, other - identifiers[index]))
        .reduce(|product, factor| (product.0 * factor.0, product.1 * factor.1))
        .unwrap_or((Scalar::ONE, Scalar::ONE))
}

/// `compute_fraction` over the integers. Returns `None` if a product exceeds 128 bits.
fn compute_integer_fraction(identifiers: &[Scalar], index: usize) -> Option<(Scalar, Scalar)> {
    let own = vartime_decode_u64(identifiers[index].as_bytes())?;
    let (mut numerator, mut denominator) = (1u128, 1u128);
    for other in identifiers[..index].iter().chain(&identifiers[index + 1..]) {
        let other = vartime_decode_u64(other.as_bytes())?;
        numerator = numerator.checked_mul(other.into())?;
        denominator = denominator.checked_mul(other.abs_diff(own).into())?;
    }
    // Exactly `index` of the differences are negative.
    let numerator = Scalar::from(numerator);
    Some((
        if index % 2 == 1 {
            -numerator
        } else {
            numerator
        },
        denominator.into(),
    ))
}
