//! The gateway role: dispatch to coordinators, blame, and the process that hosts the replica, the
//! store and the HTTP API.
//!
//! [`Gateway`] is the leader's synchronous state machine; [`run`] is its driver.

mod announcements;
mod blame;
mod config;
mod context;
mod dispatch;
mod driver;
mod gateway;
mod hooks;
mod metrics;
mod timers;

pub use config::Config;
pub use context::{Now, Output};
pub use dispatch::{Verdict, Verification};
pub use driver::{import_commands, initialize, initialize_with_token, run};
pub use gateway::Gateway;
pub use hooks::{Hooks, NoHooks};
pub use metrics::Metrics;
