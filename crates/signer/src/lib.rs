//! The signer role: one organization's member of its groups.
//!
//! This crate owns nonce pools, the checks before a share is released, the organization's policy
//! and audit log, and observer duty. [`Signer`] is the synchronous state machine and [`run`] is its
//! driver. It depends on no other role.

pub mod audit;
mod config;
mod driver;
#[cfg(feature = "fixture")]
pub mod fixture;
mod hooks;
mod keyring;
mod machine;
mod metrics;
mod policy;

pub use config::{Config, Limits};
pub use driver::run;
pub use frostproof_node::{Actions, Hooks, NoHooks};
pub use hooks::{Cause, Incoming, Outgoing, SignedRound};
pub use keyring::{Keyring, KeyringError};
pub use machine::{
    BundleOperation, Job, JobResult, Output, Signer, SignerOptions, SpillStore, StoredBytes, Time,
};
pub use metrics::Metrics;
pub use policy::{Policy, PolicyHook, PolicyQuery, PolicyRules, PolicyVerdict, RateLimit};
