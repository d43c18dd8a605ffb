//! Lagrange coefficients: `derive_interpolating_value` of RFC 9591, section 4.2.

use curve25519_dalek::Scalar;

fn compute_fraction(identifiers: &[Scalar], index: usize) -> (Scalar, Scalar) {
    let others = identifiers[..index].iter().chain(&identifiers[index + 1..]);
    let denominator = others
        .clone()
        .map(|other| other - identifiers[index])
        .product();
    (others.product(), denominator)
}

/// Returns the coefficient of `identifiers[index]`. The identifiers must be distinct.
pub(crate) fn compute_coefficient(identifiers: &[Scalar], index: usize) -> Scalar {
    let (numerator, denominator) = compute_fraction(identifiers, index);
    numerator * denominator.invert()
}

/// Checks `coefficient` against products that are computed again, with no inversion.
pub(crate) fn verify_coefficient(
    identifiers: &[Scalar],
    index: usize,
    coefficient: &Scalar,
) -> bool {
    // `black_box` prevents the compiler from reusing the products of `compute_coefficient`.
    let (numerator, denominator) = compute_fraction(std::hint::black_box(identifiers), index);
    coefficient * denominator == numerator
}
