//! The coordinator role: it selects members, runs signing attempts and reports invalid shares.
//!
//! [`Coordinator`] is a synchronous state machine, and [`run`] drives it over real links. All state
//! is in memory, and no other role trusts it. This crate depends on the library crates and on no
//! other role. `docs/scheduling.md` describes the scheduling rules.

mod config;
mod driver;
mod gateways;
mod hooks;
mod job;
mod machine;
mod message;
mod metrics;
mod round;
mod selection;
mod signer;
#[cfg(test)]
mod tests;
mod timeout_margin;

pub use config::{Config, ExtraSets, SchedulingConfig};
pub use driver::run;
pub use hooks::{HookContext, HookedCoordinator, Hooks, NoHooks};
pub use job::{Job, JobResult};
pub use machine::Coordinator;
pub use message::{AttemptKind, Event, Input, Output};
pub use metrics::Metrics;
pub use round::{PreparedRound, RoundInput};
