//! The signer role: one organization's member of its groups.
//!
//! This crate may depend on the library crates, and on no other role. It also builds the
//! `frostproof-signer` program. `docs/signer.md` describes its settings and files.
//!
//! - `machine` is the synchronous state machine, [`Signer`]. It owns the nonce pools. A round
//!   passes through its modules `link`, `verification`, `rounds` and `shares`, and `observer`
//!   judges cases.
//! - `driver` ([`run`]) connects it to links, clocks, threads, the disk and the policy hook.
//! - `keyring` joins the manifest with the key shares and the operator's approvals.
//! - `policy` has the organization's own rules, and `config` the settings.
//! - `audit` writes, verifies and searches the hash-chained audit log.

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
    BundleOperation, ExcludedMember, HeaderBatch, Job, JobResult, Output, Signer, SignerOptions,
    SpillStore, StatementLookup, StoredBytes, Time,
};
pub use metrics::Metrics;
pub use policy::{Policy, PolicyHook, PolicyQuery, PolicyRules, PolicyVerdict, RateLimit};
