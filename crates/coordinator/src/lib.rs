//! The coordinator role: it selects members, runs signing attempts and reports invalid shares.
//!
//! Its requests are only in memory, and no other role trusts it. This crate may depend on the
//! library crates, and on no other role. `docs/internals/scheduling.md` describes the rules.
//!
//! - `machine` is the synchronous state machine, [`Coordinator`], and `driver` ([`run`]) connects
//!   it to links, timers and threads. The curve arithmetic runs as a `job` on any thread.
//! - `requests` queues what the gateway leader dispatches, and `attempts` holds the rounds in
//!   flight.
//! - `signers` has each signer's link, commitments, latency and demotion. From those, `selection`
//!   chooses a signing set, and `covering` adds further sets where a stall is likely.
//! - `blame` finds the invalid shares of a failed round, and reports them to the leader.

mod attempts;
mod blame;
mod config;
mod covering;
mod driver;
mod editions;
mod failure;
mod gateway_watch;
mod gateways;
mod groups;
mod hooks;
mod job;
mod machine;
mod message;
mod metrics;
mod omissions;
mod packages;
mod requests;
mod retry_batch;
mod retry_budget;
mod round;
mod selection;
mod signers;
#[cfg(test)]
mod tests;
mod warm_up;

pub use config::{Config, ExtraSets, SchedulingConfig};
pub use driver::run;
pub use frostproof_node::{Hooks, NoHooks};
pub use hooks::HookedCoordinator;
pub use job::{Job, JobResult};
pub use machine::Coordinator;
pub use message::{AttemptKind, Event, Input, Output};
pub use metrics::Metrics;
pub use round::{PreparedRound, RoundInput};
