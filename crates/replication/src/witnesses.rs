//! What replication asks of the nodes outside the cluster that store checkpoints of its log.

use std::fmt::Debug;

use crate::history::History;

/// Why a cold start may not proceed. Each variant holds the cause.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum WitnessObjection {
    /// Too few witnesses have reported. An operator may override it.
    Waiting(String),
    /// A witness has shown that the history lacks a committed entry.
    RolledBack(String),
}

/// No method may block.
pub trait Witnesses: Debug + Send + Sync {
    /// `history` is that of the highest log, including its uncommitted entries, and `serial` that of its membership.
    fn check_cold_start(&self, history: &History, serial: u64) -> Result<(), WitnessObjection>;

    /// Fails with the cause until so many witnesses have reported that a later edition would be known.
    fn check_edition_reports(&self) -> Result<(), String>;

    /// Returns the highest incarnation of a reported checkpoint, or why no new one may start.
    fn get_reported_incarnation(&self) -> Result<u64, String>;

    /// Returns whether the threshold of some group's members has stored a checkpoint of this replica.
    fn has_member_checkpoints(&self) -> bool;

    /// Returns whether a cold start would learn that the entry at `index` of `history` was committed.
    fn is_witnessed(&self, history: &History, index: u64) -> bool;
}
