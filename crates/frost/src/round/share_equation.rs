//! The equation of `verify_signature_share`, RFC 9591, section 5.4, for many shares at once.

use std::collections::BTreeMap;

use curve25519_dalek::Scalar;

use crate::curve::{Arithmetic, HintedPoint};

/// The operands of `share * B = hiding + binding_factor * binding + weighted_challenge * verifying_share`.
pub(super) struct ShareEquation {
    pub share: Scalar,
    /// The hiding and the binding commitment, as RFC 9591 encodes them.
    pub commitment: [HintedPoint; 2],
    pub binding_factor: Scalar,
    /// The challenge times the Lagrange coefficient.
    pub weighted_challenge: Scalar,
    pub verifying_share: HintedPoint,
}

/// Returns whether the sum of the equations, each times its weight, holds.
///
/// The points are in the prime-order subgroup, so it does not matter that the check is cofactored.
pub(super) fn verify_weighted_sum(
    backend: impl Arithmetic,
    equations: &[ShareEquation],
    weights: impl IntoIterator<Item = Scalar>,
) -> bool {
    let mut points = Vec::with_capacity(2 * equations.len() + 1);
    let mut factors = Vec::with_capacity(points.capacity());
    let mut key_indices = BTreeMap::new();
    let mut share_sum = Scalar::ZERO;
    let mut weights = weights.into_iter();
    for equation in equations {
        let weight = weights.next().expect("each equation has a weight");
        share_sum += weight * equation.share;
        points.extend(equation.commitment);
        factors.extend([weight, weight * equation.binding_factor]);
        let key_index = *key_indices
            .entry(equation.verifying_share.encoding)
            .or_insert_with(|| {
                points.push(equation.verifying_share);
                factors.push(Scalar::ZERO);
                points.len() - 1
            });
        factors[key_index] += weight * equation.weighted_challenge;
    }
    let (points, verdicts) = backend.decode_points(&mut points);
    let base_point = backend.get_base_point();
    let terms = (factors.into_iter().zip(&points)).chain([(-share_sum, &base_point)]);
    !verdicts.contains(&false) && backend.is_sum_small_order(terms.collect())
}
