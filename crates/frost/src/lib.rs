//! FROST(Ed25519, SHA-512) of RFC 9591, tuned for CPU per signature.
//!
//! This crate owns the signing path. It does no I/O and depends on no other crate of the workspace,
//! so points, scalars and identifiers cross its API as byte arrays. It never decides guilt: the
//! evidence crate does that with the reference library.
//!
//! - `nonce` and `commitment` are FROST's first round. `round` computes, checks and aggregates
//!   shares, and `signature` is strict Ed25519 verification.
//! - `curve` has the arithmetic, portable and in vector lanes, and `simd` the vector instructions.
//!
//! Each operation takes a batch of any groups, and returns one result per input. No result depends
//! on the other inputs of its batch.

mod base_point;
mod commitment;
mod curve;
mod error;
mod hash;
mod inversion;
mod key_share;
mod lagrange;
mod nonce;
mod participant;
mod round;
mod scalar;
mod sha512;
mod signature;
#[cfg_attr(not(target_arch = "x86_64"), allow(dead_code))]
mod simd;

pub use commitment::{WireCommitment, validate_commitment};
pub use error::{Error, Result};
pub use key_share::KeyShare;
pub use nonce::{Nonce, NonceGenerator, NonceRandomness};
pub use round::{
    AggregationInput, Hint, MAX_PARTICIPANT_COUNT, Round, RoundInput, ShareInput, WrappedShare,
    aggregate_rounds, build_rounds, sign_rounds,
};
pub use signature::{MessageSigner, SignatureVerifier, SignedMessage, verify_signatures};

/// Returns the name of the backend for public data: `avx512-ifma`, `avx2-fma` or `portable`.
pub fn get_backend_name() -> &'static str {
    curve::with_backend!(|backend| curve::Arithmetic::get_name(backend))
}
