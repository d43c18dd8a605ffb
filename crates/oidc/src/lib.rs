//! Verifies the OpenID Connect ID tokens of CI jobs, for gateways and signers.
//!
//! `token` checks one token, `rule` decides which publishers' rules are safe to trust, and `proof`
//! shows a third party that a job authorized a statement. [`KeyCache`] decides when an issuer's
//! keys are fetched, and [`start_fetch`] is the only I/O. This crate depends only on `protocol`.

mod bearer;
mod fetch;
#[cfg(feature = "fixture")]
pub mod fixture;
mod key_cache;
mod keys;
mod proof;
mod rule;
#[cfg(test)]
mod tests;
mod token;

pub use bearer::split_bearer;
pub use fetch::start_fetch;
pub use key_cache::KeyCache;
pub use keys::{IssuerKey, KeySet};
pub use proof::JobProof;
pub use rule::validate_rule;
pub use token::{IdToken, TokenError, VerifiedToken};
