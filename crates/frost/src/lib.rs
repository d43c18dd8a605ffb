//! FROST(Ed25519, SHA-512) of RFC 9591, tuned for CPU per signature.
//!
//! This crate owns the signing path: nonces, rounds, shares, aggregation and strict Ed25519
//! verification. It does no I/O and depends on no other crate of the workspace, so points, scalars
//! and identifiers cross its API as byte arrays. It never decides guilt: the evidence crate does
//! that with the reference library.

mod base_point;
mod commitment;
mod curve;
mod error;
mod hash;
mod inversion;
mod key_share;
mod lagrange;
mod nonce;
mod round;
mod scalar;
mod signature;

pub use commitment::{WireCommitment, validate_commitment};
pub use error::{Error, Result};
pub use key_share::KeyShare;
pub use nonce::{Nonce, NonceGenerator, NonceRandomness};
pub use round::{MAX_PARTICIPANT_COUNT, Round, WrappedShare};
pub use signature::{MessageSigner, SignatureVerifier, SignedMessage, verify_signatures};

/// Returns the name of the backend for public data: `avx512-ifma` or `portable`.
pub fn get_backend_name() -> &'static str {
    curve::Arithmetic::get_name(curve::get_backend())
}
