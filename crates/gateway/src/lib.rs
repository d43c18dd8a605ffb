//! The gateway role: dispatch to coordinators, blame, and the process that hosts the replica, the
//! store and the HTTP API.
//!
//! This crate may depend on `api`, `console`, `store`, `replication` and the library crates, and on
//! no other role. Only `driver` ([`run`]) has the sockets, files and clocks; it also runs backups
//! and restores. `config` has the settings.
//!
//! [`Gateway`] is the synchronous state machine, which decides for the leader. Its main parts are:
//!
//! - `dispatch` sends pending requests to coordinators, retries or refuses them, and verifies their
//!   signatures. `docs/internals/dispatch.md` describes it.
//! - `blame` turns invalid shares into exclusions, and equivocation into bans.
//! - `forwarding` reaches a peer through a follower, and `handover` asks for a leadership transfer.
//! - `timekeeper` advances the running time and applies retention.
//!
//! The driver also runs `editions`, which decides which manifest is proposed and run, and
//! `witnesses`, which detects a rollback of the gateways' disks.

mod announcements;
mod archive_config;
mod blame;
mod config;
mod context;
mod dispatch;
mod document;
mod driver;
mod edition_chain;
mod editions;
mod forwarding;
mod gateway;
mod handover;
mod hooks;
mod job_tokens;
mod metrics;
mod omissions;
mod reports;
mod response_limit;
mod spare_members;
mod stall_hints;
mod suspects;
mod timekeeper;
mod upload_checksum;
mod verification;
mod witnesses;

pub use archive_config::ArchiveConfig;
pub use config::Config;
pub use context::{Output, Time};
pub use dispatch::StalledGroup;
pub use document::Document;
#[cfg(feature = "bulk-load")]
pub use driver::import_commands;
pub use driver::{
    BackupOptions, BackupReport, RepairReport, declare_lost, initialize, initialize_with_token,
    recover_admin_token, repair_segments, restore_backup, restore_source, run, skip_witnesses,
    write_backup, write_backup_with,
};
pub use editions::{Edition, EditionSignatures, check_successor};
pub use forwarding::{FollowerReport, FollowerToLeader, LeaderToFollower, RouteId};
pub use frostproof_node::{Hooks, NoHooks};
pub use frostproof_store::BackupSummary;
pub use gateway::Gateway;
pub use handover::{REACHABILITY_INTERVAL, Reachability};
pub use metrics::Metrics;
pub use verification::{Verdict, Verification};
pub use witnesses::{CHECKPOINT_INTERVAL, Claim, WITNESS_TIMEOUT, WitnessEdition, WitnessMonitor};
