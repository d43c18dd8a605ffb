//! A dealer-generated signing set, shared by the tests and the benchmark.
#![allow(dead_code)]

use curve25519_dalek::{EdwardsPoint, Scalar};
use frostproof_frost::{KeyShare, Nonce, NonceGenerator, WireCommitment};
use rand::{CryptoRng, RngExt};

pub struct Member {
    pub identifier: [u8; 32],
    pub secret_share: [u8; 32],
    pub verifying_share: [u8; 32],
    pub key_share: KeyShare,
    pub nonce_generator: NonceGenerator,
}

/// Members are sorted by identifier.
pub struct SigningSet {
    pub group_key: [u8; 32],
    pub members: Vec<Member>,
}

pub fn generate_scalar(rng: &mut impl CryptoRng) -> Scalar {
    Scalar::from_bytes_mod_order_wide(&rng.random())
}

pub fn encode_public_key(secret: &Scalar) -> [u8; 32] {
    EdwardsPoint::mul_base(secret).compress().0
}

impl SigningSet {
    pub fn generate(
        threshold: usize,
        mut identifiers: Vec<Scalar>,
        rng: &mut impl CryptoRng,
    ) -> Self {
        identifiers.sort_by(|a, b| a.as_bytes().iter().rev().cmp(b.as_bytes().iter().rev()));
        let polynomial: Vec<_> = (0..threshold).map(|_| generate_scalar(rng)).collect();
        let group_key = encode_public_key(&polynomial[0]);
        let create_member = |identifier: Scalar| {
            let secret = polynomial
                .iter()
                .rfold(Scalar::ZERO, |sum, term| sum * identifier + term);
            let (identifier, secret_share) = (identifier.to_bytes(), secret.to_bytes());
            let verifying_share = encode_public_key(&secret);
            Member {
                identifier,
                secret_share,
                verifying_share,
                key_share: KeyShare::new(&identifier, &secret_share, &verifying_share, &group_key)
                    .unwrap(),
                nonce_generator: NonceGenerator::from_secret_share(&secret_share).unwrap(),
            }
        };
        Self {
            group_key,
            members: identifiers.into_iter().map(create_member).collect(),
        }
    }

    pub fn generate_nonces(
        &self,
        rng: &mut impl CryptoRng,
    ) -> (Vec<Nonce>, Vec<([u8; 32], WireCommitment)>) {
        (self.members.iter())
            .map(|member| {
                let nonce = member.nonce_generator.generate(1, rng).remove(0);
                let entry = (member.identifier, nonce.get_commitment());
                (nonce, entry)
            })
            .unzip()
    }
}
