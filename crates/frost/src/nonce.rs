//! Single-use nonces: round one of RFC 9591, section 5.1, and invariant N1.

use curve25519_dalek::Scalar;
use rand::CryptoRng;
use sha2::{Digest, Sha512};
use zeroize::Zeroizing;

use crate::base_point::multiply_base_point;
use crate::scalar::{decode_scalar, divide_by_cofactor};
use crate::{Result, WireCommitment, hash};

/// A hiding and a binding nonce. Signing consumes it.
///
/// N1: it has no `Clone`, `Debug` or serialization. The scalars are on the heap, so that a move
/// copies only the pointer, and are zeroized on drop.
pub struct Nonce {
    pub(crate) scalars: Box<Zeroizing<[Scalar; 2]>>,
    commitment: WireCommitment,
}

impl Nonce {
    /// Returns the commitment in wire form.
    pub fn get_commitment(&self) -> WireCommitment {
        self.commitment
    }
}

/// The random inputs of some nonces. N1: it has no `Clone`, and deriving the nonces consumes it.
pub struct NonceRandomness(Zeroizing<Vec<[[u8; 32]; 2]>>);

impl NonceRandomness {
    /// Returns the number of nonces that this yields.
    pub fn get_nonce_count(&self) -> usize {
        self.0.len()
    }
}

/// Generates nonces that are not yet bound to a group.
pub struct NonceGenerator {
    secret: Box<Zeroizing<Scalar>>,
}

impl NonceGenerator {
    /// Derives the `secret` input of `nonce_generate` from the operator key.
    pub fn new(operator_secret: &[u8; 32]) -> Self {
        let hash = Sha512::new()
            .chain_update(b"frostproof/nonce-secret/v1")
            .chain_update(operator_secret);
        let digest = Zeroizing::new(<[u8; 64]>::from(hash.finalize()));
        let secret = Box::new(Zeroizing::new(Scalar::from_bytes_mod_order_wide(&digest)));
        Self { secret }
    }

    /// Uses a secret share as the `secret` input, as RFC 9591 and its test vectors do.
    pub fn from_secret_share(secret_share: &[u8; 32]) -> Result<Self> {
        let secret = Box::new(Zeroizing::new(decode_scalar(secret_share, "secret_share")?));
        Ok(Self { secret })
    }

    /// Generates `count` nonces.
    pub fn generate(&self, count: usize, rng: &mut impl CryptoRng) -> Vec<Nonce> {
        self.derive_nonces(Self::draw_randomness(count, rng))
    }

    /// The first half of [`Self::generate`], which does no arithmetic.
    pub fn draw_randomness(count: usize, rng: &mut impl CryptoRng) -> NonceRandomness {
        let mut random_bytes = Zeroizing::new(vec![[[0; 32]; 2]; count]);
        rng.fill_bytes(random_bytes.as_flattened_mut().as_flattened_mut());
        NonceRandomness(random_bytes)
    }

    /// The second half of [`Self::generate`], which may run on any thread.
    pub fn derive_nonces(&self, NonceRandomness(random_bytes): NonceRandomness) -> Vec<Nonce> {
        let mut quotients = Zeroizing::new(Vec::with_capacity(2 * random_bytes.len()));
        let mut nonces = Vec::with_capacity(random_bytes.len());
        for random_pair in random_bytes.iter() {
            let mut scalars = Box::new(Zeroizing::new([Scalar::ZERO; 2]));
            for (scalar, random) in scalars.iter_mut().zip(random_pair) {
                *scalar = hash::derive_nonce(random, &self.secret);
                quotients.push(divide_by_cofactor(scalar));
            }
            nonces.push(Nonce {
                scalars,
                commitment: WireCommitment::default(),
            });
        }
        let encodings = multiply_base_point(&quotients);
        for (nonce, commitment) in nonces.iter_mut().zip(encodings.as_chunks().0) {
            nonce.commitment = *commitment;
        }
        nonces
    }
}
