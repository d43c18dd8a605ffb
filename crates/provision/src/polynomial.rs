//! Checks that a group key and its verifying shares are values of one polynomial of degree t - 1.
//!
//! Every input is public, so variable-time arithmetic is safe here.

use curve25519_dalek::{
    EdwardsPoint, Scalar,
    edwards::CompressedEdwardsY,
    traits::{IsIdentity, VartimeMultiscalarMul},
};
use frostproof_protocol::Group;
use sha2::{Digest, Sha512};

const CHALLENGE_TAG: &[u8] = b"frostproof/v1/polynomial-check";

/// For N points (x_i, P_i), let w_i = 1 / prod_{j != i} (x_i - x_j). Then sum w_i g(x_i) is the
/// coefficient of x^(N-1) of the polynomial g that the values interpolate. With N = n + 1 and
/// g(x) = P(x) (x - r)^(n-t), the sum is zero for every r exactly when P has degree below t. So one
/// multiscalar multiplication at an r that depends on all inputs replaces n - t + 1 interpolations.
pub(crate) fn check_polynomial(group: &Group) -> Result<(), String> {
    let descriptor = &group.descriptor;
    let group_key = decode_point(&descriptor.group_key.0);
    let mut points = vec![group_key.map_err(|cause| format!("group_key {cause}"))?];
    let mut arguments = vec![Scalar::ZERO];
    for (member, name) in descriptor.members.iter().zip(&group.member_names) {
        let identifier = Scalar::from_canonical_bytes(member.identifier.0)
            .into_option()
            .filter(|identifier| *identifier != Scalar::ZERO)
            .ok_or_else(|| format!("member {name}: identifier is not a non-zero scalar"))?;
        arguments.push(identifier);
        points.push(
            decode_point(&member.verifying_share.0)
                .map_err(|cause| format!("member {name}: verifying_share {cause}"))?,
        );
    }

    let digest = Sha512::new_with_prefix(CHALLENGE_TAG).chain_update(group.descriptor_hash.0);
    let challenge = Scalar::from_bytes_mod_order_wide(&digest.finalize().into());
    let mut weights = compute_weights(&arguments);
    let mut has_zero_sum = |exponent_increment| {
        for (weight, argument) in weights.iter_mut().zip(&arguments) {
            *weight *=
                std::iter::repeat_n(argument - challenge, exponent_increment).product::<Scalar>();
        }
        EdwardsPoint::vartime_multiscalar_mul(&weights, &points).is_identity()
    };

    let threshold = descriptor.threshold;
    if !has_zero_sum(descriptor.get_fault_tolerance()) {
        return Err(format!(
            "the verifying shares are not a sharing of group_key with threshold {threshold}"
        ));
    }
    // One more factor leaves the coefficient of x^(t-1) of P.
    if has_zero_sum(1) {
        return Err(format!(
            "threshold is {threshold}, but fewer of these shares determine the secret key"
        ));
    }
    Ok(())
}

/// The arguments are distinct, since the manifest rejects a repeated identifier.
fn compute_weights(arguments: &[Scalar]) -> Vec<Scalar> {
    let mut weights: Vec<Scalar> = arguments
        .iter()
        .map(|argument| {
            let others = arguments
                .iter()
                .filter(|other| other.as_bytes() != argument.as_bytes());
            others.map(|other| argument - other).product()
        })
        .collect();
    Scalar::invert_batch_alloc(&mut weights);
    weights
}

/// Applies `DeserializeElement` of RFC 9591, section 6.1. No point of prime order has a
/// non-canonical encoding, so the subgroup check rejects those too.
fn decode_point(bytes: &[u8; 32]) -> Result<EdwardsPoint, &'static str> {
    let point = CompressedEdwardsY(*bytes)
        .decompress()
        .ok_or("is not a curve point")?;
    // The scalar -1 is the integer L - 1, so this is [L]P.
    let multiple =
        EdwardsPoint::vartime_double_scalar_mul_basepoint(&-Scalar::ONE, &point, &Scalar::ZERO)
            + point;
    if point.is_identity() || !multiple.is_identity() {
        return Err("is not a point of prime order");
    }
    Ok(point)
}
