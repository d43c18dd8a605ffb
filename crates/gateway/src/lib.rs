//! The gateway role: dispatch to coordinators, blame, and the process that hosts the replica, the
//! store and the HTTP API.
//!
//! [`Gateway`] is the synchronous state machine; [`run`] is its driver.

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
mod spare_members;
mod stall_hints;
mod timekeeper;
mod verification;
mod witnesses;

pub use archive_config::ArchiveConfig;
pub use config::Config;
pub use context::{Now, Output};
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
