//! Faults under load, each judged by the history checker. docs/internals/faults.md lists them.

mod checker;
mod clocks;
mod cluster;
mod crashes;
mod damaged_history;
mod disks;
mod memory_snapshots;
mod network;
mod partitions;
pub mod processes;
mod stale_disks;
