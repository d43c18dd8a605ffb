//! Decides whether evidence holds: the share judge (B1), accusations, exclusion bundles and
//! equivocation proofs. `docs/evidence.md` is the specification.
//!
//! Only this crate constructs the `Proven*` types. It does no I/O, and depends on the protocol
//! crate and `frost-ed25519`, never on the tuned signing code (B3).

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
    verify_exclusion,
};
pub use header::{
    EquivocationError, HeaderError, ProvenEquivocation, verify_equivocation, verify_header,
};
pub use judge::{PackageJudge, ProvenInvalid, judge_share};
pub use verdict::{IndeterminateReason, ShareFault, Verdict};
