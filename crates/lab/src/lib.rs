//! The lab: clusters of real processes, adversaries, load and benchmarks. It runs on Linux.
//!
//! It executes itself for each node. All malicious behavior lives here, in hooks, so that the
//! production binary has none. This crate may depend on every other, and none depends on it.
//! `docs/internals/lab.md` describes its commands.
//!
//! - `harness` runs a cluster. `faults` and `network` disturb its processes, disks and links.
//! - `adversary` has one file for each malicious behavior, and `hooks` attaches them to a node.
//! - `load` generates requests, and `check` tests a run's records against the promises.
//! - `scenario` runs the benchmarks, and `simulator` runs the roles' state machines from a seed.

// Replaces `println!` and its siblings, which panic if a write fails.
#[macro_use]
extern crate frostproof_node;

pub mod adversary;
pub mod check;
pub mod clock;
mod commands;
mod crash_points;
pub mod delay;
pub mod directory;
pub mod faults;
pub mod forging_gateway;
pub mod harness;
pub mod history;
pub mod hooks;
pub mod http;
pub mod json_lines;
pub mod load;
pub mod network;
pub mod node;
pub mod records;
pub mod regions;
pub mod scenario;
pub mod simulator;
pub mod stats;
pub mod usage;

pub use commands::run_from;
