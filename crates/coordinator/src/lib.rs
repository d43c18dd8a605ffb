//! The coordinator role: it selects members, runs signing attempts and reports invalid shares.
//!
//! [`Coordinator`] is a synchronous state machine, and [`run`] drives it over real links. All state
//! is in memory, and no other role trusts it. This crate depends on the library crates and on no
//! other role. `docs/internals/scheduling.md` describes the scheduling rules.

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
mod member_mask;
mod message;
mod metrics;
mod omissions;
mod packages;
mod requests;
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
