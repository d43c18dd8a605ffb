//! The offline checker: verifies bundles and a group's history against a manifest, and explains what they prove.
//!
//! The evidence crate decides guilt. This crate adds the checks of the manifest entries that a
//! verdict relies on. It depends on no role and opens no socket.

mod checker;
mod command;
mod explanation;
mod history;
mod report;

pub use checker::{CheckError, Checker, Finding, KeyHolder, Role};
pub use command::run_from;
pub use history::{
    HISTORY_VERSION, HistoryDirectory, HistoryHeader, HistoryReport, ListVerifier, RegistryEntry,
    RegistryState, count_required_lists,
};
pub use report::{BundleReport, Outcome, escape_control_characters};
