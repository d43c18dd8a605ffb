//! The offline checker, `frostproof-check`: verifies bundles and a group's history against a
//! manifest, and explains what they prove.
//!
//! The evidence crate decides guilt, and `checker` adds the checks of the manifest entries that a
//! verdict relies on. `history` checks the members' lists of signed statements, `explanation` and
//! `report` write the result, and `command` is the command line.
//!
//! This crate depends on `evidence`, `formats`, `protocol` and `provision`, never on a role or on
//! `frost`. It opens no socket.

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
