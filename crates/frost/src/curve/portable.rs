//! The arithmetic of curve25519-dalek, for every processor.

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::{IsIdentity, VartimeMultiscalarMul};
use curve25519_dalek::{EdwardsPoint, Scalar};

use super::{Arithmetic, GroupCommitment, PointError, ShareEquation};

#[derive(Clone, Copy, Debug)]
pub struct Portable;

impl Arithmetic for Portable {
    type Point = EdwardsPoint;
    type Key = EdwardsPoint;

    fn get_name(self) -> &'static str {
        "portable"
    }

    fn decode_wire_points(self, encodings: &[[u8; 32]]) -> Vec<Result<EdwardsPoint, PointError>> {
        let decode = |encoding: &[u8; 32]| {
            let point = CompressedEdwardsY(*encoding).decompress_rfc8032();
            let point = point.ok_or(PointError::InvalidEncoding)?.mul_by_cofactor();
            if point.is_identity() {
                Err(PointError::SmallOrder)
            } else {
                Ok(point)
            }
        };
        encodings.iter().map(decode).collect()
    }

    fn decode_key(self, encoding: &[u8; 32]) -> Option<EdwardsPoint> {
        CompressedEdwardsY(*encoding).decompress()
    }

    fn is_small_order_key(self, key: &EdwardsPoint) -> bool {
        key.is_small_order()
    }

    fn encode_point(self, point: &EdwardsPoint) -> [u8; 32] {
        point.compress().0
    }

    fn encode_points(self, points: &[EdwardsPoint]) -> Vec<[u8; 32]> {
        EdwardsPoint::compress_batch_alloc(points)
            .iter()
            .map(|encoding| encoding.0)
            .collect()
    }

    fn is_small_order(self, point: &EdwardsPoint) -> bool {
        point.is_small_order()
    }

    fn compute_group_commitment(
        self,
        commitments: &[[EdwardsPoint; 2]],
        binding_factors: &[Scalar],
        _own_index: usize,
    ) -> GroupCommitment<EdwardsPoint> {
        let hiding_sum: EdwardsPoint = commitments.iter().map(|pair| pair[0]).sum();
        let binding_points = commitments.iter().map(|pair| pair[1]);
        let point =
            hiding_sum + EdwardsPoint::vartime_multiscalar_mul(binding_factors, binding_points);
        GroupCommitment {
            point,
            own_binding_term: None,
        }
    }

    fn recover_commitment(
        self,
        key: &EdwardsPoint,
        response: &Scalar,
        challenge: &Scalar,
    ) -> EdwardsPoint {
        EdwardsPoint::vartime_double_scalar_mul_basepoint(challenge, &-key, response)
    }

    fn verify_share(self, equation: &ShareEquation<Self>) -> bool {
        let [hiding, binding] = equation.commitment;
        *hiding
            == EdwardsPoint::vartime_multiscalar_mul(
                [
                    equation.share,
                    equation.binding_factor,
                    equation.weighted_challenge,
                ],
                [ED25519_BASEPOINT_POINT, -binding, -equation.verifying_share],
            )
    }
}
