//! Decides whether evidence holds. `docs/evidence.md` is the specification.
//!
//! `judge` decides whether a member signed an invalid share (B1), `exclusion` verifies accusations
//! and their bundles, `header` verifies equivocation proofs, and `bundle_file` is the JSON form.
//!
//! Only this crate constructs the `Proven*` types. It does no I/O, and depends on the protocol
//! crate and `frost-ed25519`, never on the tuned signing code (B3).

// `frost-ed25519` 3.0 requires exactly curve25519-dalek 4.1.3. Only a nightly compiler enables that
// version's AVX-512 backend, whose wrong products for chosen points would reach the judge.
#[cfg(all(target_arch = "x86_64", not(fuzzing)))]
#[rustversion::nightly]
compile_error!(
    "a nightly compiler enables faulty arithmetic in curve25519-dalek 4.1.3 (RUSTSEC-2026-0620); build with stable Rust"
);

mod bundle_file;
mod exclusion;
#[cfg(feature = "fixture")]
pub mod fixture;
mod header;
mod judge;
mod verdict;

pub use bundle_file::{
    BUNDLE_VERSION, BundleFileError, MAX_BUNDLE_BYTES, encode_bundle_json, parse_bundle_json,
};
pub use exclusion::{
    AccusationError, ExclusionError, ProvenExclusion, create_accusation, verify_accusation,
    verify_exclusion, verify_exclusion_of_known_proof,
};
pub use header::{
    EquivocationError, HeaderError, ProvenEquivocation, authenticate_header, verify_equivocation,
    verify_header,
};
pub use judge::{PackageJudge, ProvenInvalid, judge_share};
pub use verdict::{IndeterminateReason, ShareFault, Verdict};
