//! Inputs that a lenient checker would accept, computed from the formulas of `docs/evidence.md`.

use curve25519_dalek::{
    EdwardsPoint, Scalar, constants::EIGHT_TORSION, edwards::CompressedEdwardsY,
};
use frostproof_protocol::*;
use sha2::{Digest, Sha512};

const CONTEXT: &[u8] = b"FROST-ED25519-SHA512-v1";

fn compute_digest(parts: &[&[u8]]) -> [u8; 64] {
    Sha512::digest(parts.concat()).into()
}

fn hash_to_scalar(parts: &[&[u8]]) -> Scalar {
    Scalar::from_bytes_mod_order_wide(&compute_digest(parts))
}

fn decode_point(point: &Point) -> EdwardsPoint {
    CompressedEdwardsY(point.0).decompress().unwrap()
}

pub fn add_torsion(point: &Point) -> Point {
    Point((decode_point(point) + EIGHT_TORSION[1]).compress().0)
}

/// Returns the non-canonical encoding of the same residue.
pub fn add_group_order(scalar: &[u8]) -> [u8; 32] {
    let order_minus_one = (-Scalar::ONE).to_bytes();
    let mut carry = 1;
    std::array::from_fn(|index| {
        let sum = u16::from(scalar[index]) + u16::from(order_minus_one[index]) + carry;
        carry = sum >> 8;
        sum as u8
    })
}

/// Computes the challenge with no check of the commitment list.
pub fn compute_challenge(group_key: &PublicKey, package: &CommitmentPackage) -> ScalarBytes {
    let encoded_list: Vec<u8> = (package.commitments.iter())
        .flat_map(|entry| [entry.identifier.0, entry.hiding.0, entry.binding.0].concat())
        .collect();
    let message_hash = compute_digest(&[CONTEXT, b"msg", &package.message]);
    let list_hash = compute_digest(&[CONTEXT, b"com", &encoded_list]);
    let compute_term = |entry: &PackageCommitment| {
        let identifier = &entry.identifier.0;
        let factor = hash_to_scalar(&[
            CONTEXT,
            b"rho",
            &group_key.0,
            &message_hash,
            &list_hash,
            identifier,
        ]);
        decode_point(&entry.hiding) + factor * decode_point(&entry.binding)
    };
    let commitment: EdwardsPoint = package.commitments.iter().map(compute_term).sum();
    let challenge = hash_to_scalar(&[&commitment.compress().0, &group_key.0, &package.message]);
    ScalarBytes(challenge.to_bytes())
}

/// Signs with `R = nonce * B + torsion_index * T`, where `T` has order 8.
pub fn sign_with_nonce(
    key: &SigningKey,
    message: &[u8],
    nonce: u64,
    torsion_index: usize,
) -> Signature {
    let nonce = Scalar::from(nonce);
    let commitment = (EdwardsPoint::mul_base(&nonce) + EIGHT_TORSION[torsion_index]).compress();
    let challenge = hash_to_scalar(&[&commitment.0, &get_public_key(key).0, message]);
    let response = nonce + challenge * key.to_scalar();
    Signature(
        [commitment.0, response.to_bytes()]
            .concat()
            .try_into()
            .unwrap(),
    )
}
