//! Compares `SignatureVerifier` and `MessageSigner` with ed25519-dalek.

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::{EdwardsPoint, Scalar};
use ed25519_dalek::{Signature, Signer, SigningKey, VerifyingKey};
use frostproof_frost::{MessageSigner, SignatureVerifier, SignedMessage, verify_signatures};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use sha2::{Digest, Sha512};

use crate::common::generate_scalar;

/// Returns the verdict that both libraries agree on, or `None` if both reject the key.
fn compare_verdicts(public_key: &[u8; 32], message: &[u8], signature: &[u8; 64]) -> Option<bool> {
    let expected = VerifyingKey::from_bytes(public_key).ok().map(|key| {
        key.verify_strict(message, &Signature::from_bytes(signature))
            .is_ok()
    });
    let actual = SignatureVerifier::new(public_key)
        .ok()
        .map(|verifier| verifier.verify(message, signature));
    assert_eq!(
        actual,
        expected,
        "key {}, signature {}",
        hex::encode(public_key),
        hex::encode(signature)
    );
    actual
}

#[test]
fn signatures_match_and_single_bit_errors_fail() {
    let mut rng = StdRng::seed_from_u64(1);
    for bit_index in 0..8 * 96 {
        let secret_key = rng.random();
        let message: Vec<u8> = (0..bit_index / 2).map(|_| rng.random()).collect();
        let reference = SigningKey::from_bytes(&secret_key);
        let mut signature = MessageSigner::new(&secret_key).sign(&message);
        assert_eq!(signature, reference.sign(&message).to_bytes());
        let mut public_key = reference.verifying_key().to_bytes();
        assert_eq!(
            compare_verdicts(&public_key, &message, &signature),
            Some(true)
        );
        *signature
            .iter_mut()
            .chain(&mut public_key)
            .nth(bit_index / 8)
            .unwrap() ^= 1 << (bit_index % 8);
        assert_ne!(
            compare_verdicts(&public_key, &message, &signature),
            Some(true)
        );
    }
}

#[test]
fn small_order_and_mixed_order_verdicts_match() {
    let mut rng = StdRng::seed_from_u64(2);
    // Indexed by [key has a torsion component][verdict].
    let mut counts = [[0; 2]; 2];
    for case_index in 0..64 * 4 * 24 {
        let (key_torsion, nonce_torsion) = (case_index % 8, case_index / 8 % 8);
        // A zero scalar leaves a point of small order.
        let [secret, nonce] = [64, 128].map(|bit| {
            if case_index & bit == 0 {
                generate_scalar(&mut rng)
            } else {
                Scalar::ZERO
            }
        });
        let public_key = (EdwardsPoint::mul_base(&secret) + EIGHT_TORSION[key_torsion])
            .compress()
            .0;
        let commitment = (EdwardsPoint::mul_base(&nonce) + EIGHT_TORSION[nonce_torsion])
            .compress()
            .0;
        let message: [u8; 16] = rng.random();
        let digest = Sha512::digest([&commitment[..], &public_key, &message].concat());
        let response = nonce + Scalar::from_bytes_mod_order_wide(&digest.into()) * secret;
        let signature = [commitment, response.to_bytes()]
            .concat()
            .try_into()
            .unwrap();
        let verdict = compare_verdicts(&public_key, &message, &signature).unwrap();
        assert!(!verdict || (secret != Scalar::ZERO && nonce != Scalar::ZERO));
        counts[usize::from(key_torsion != 0)][usize::from(verdict)] += 1;
    }
    assert!(
        counts.as_flattened().iter().all(|count| *count > 0),
        "{counts:?}"
    );
}

#[test]
fn response_plus_group_order_fails() {
    let key = SigningKey::from_bytes(&[7; 32]);
    let mut signature = key.sign(b"release").to_bytes();
    let mut sum = 1;
    for (byte, addend) in signature[32..].iter_mut().zip((-Scalar::ONE).to_bytes()) {
        sum += u16::from(*byte) + u16::from(addend);
        *byte = sum as u8;
        sum >>= 8;
    }
    assert_eq!(
        compare_verdicts(key.verifying_key().as_bytes(), b"release", &signature),
        Some(false)
    );
}

#[test]
fn non_canonical_encodings_match() {
    let mut encodings = Vec::new();
    for sign_bit in [0, 0x80] {
        for (fill, low_bytes) in [(0, 0..=19), (0xff, 0xec..=0xff)] {
            encodings.extend(low_bytes.map(|low_byte| {
                let mut encoding = [fill; 32];
                (encoding[0], encoding[31]) = (low_byte, fill & 0x7f | sign_bit);
                encoding
            }));
        }
    }
    for public_key in &encodings {
        for commitment in &encodings {
            let signature = [*commitment, [0; 32]].concat().try_into().unwrap();
            assert_ne!(
                compare_verdicts(public_key, b"release", &signature),
                Some(true)
            );
        }
    }
}

#[test]
fn each_signature_of_a_batch_has_its_own_verdict() {
    let mut rng = StdRng::seed_from_u64(3);
    // Every third key has a torsion component, and the first has small order.
    let keys = Vec::from_iter((0..12).map(|index| {
        let secret = generate_scalar(&mut rng) * Scalar::from(u8::from(index > 0));
        let torsion = EIGHT_TORSION[if index % 3 == 0 { index % 8 } else { 0 }];
        let public_key = (EdwardsPoint::mul_base(&secret) + torsion).compress();
        (secret, SignatureVerifier::new(&public_key.0).unwrap())
    }));
    for batch_size in 0..40 {
        let cases = Vec::from_iter((0..batch_size).map(|_| {
            let (secret, verifier) = &keys[rng.random_range(0..keys.len())];
            let message: Vec<u8> = (0..rng.random_range(0..300))
                .map(|_| rng.random())
                .collect();
            let nonce = generate_scalar(&mut rng);
            let torsion = EIGHT_TORSION[rng.random_range(0..24usize).saturating_sub(16)];
            let commitment = (EdwardsPoint::mul_base(&nonce) + torsion).compress().0;
            let digest =
                Sha512::digest([&commitment[..], verifier.get_public_key(), &message].concat());
            let mut response =
                (nonce + Scalar::from_bytes_mod_order_wide(&digest.into()) * secret).to_bytes();
            response[31] ^= u8::from(rng.random_ratio(1, 4)) << rng.random_range(0..8);
            (
                verifier,
                message,
                [commitment, response].concat().try_into().unwrap(),
            )
        }));
        let entries =
            Vec::from_iter(
                (cases.iter()).map(|(verifier, message, signature)| SignedMessage {
                    verifier,
                    message,
                    signature,
                }),
            );
        let expected = (entries.iter()).map(|entry| {
            compare_verdicts(
                entry.verifier.get_public_key(),
                entry.message,
                entry.signature,
            )
            .unwrap()
        });
        assert_eq!(verify_signatures(&entries), Vec::from_iter(expected));
    }
}
