//! The gateway role: dispatch to coordinators, blame, and the process that hosts the replica, the
//! store and the HTTP API.
//!
//! [`Gateway`] is the leader's synchronous state machine; [`run`] is its driver.

mod announcements;
mod blame;
mod context;
mod dispatch;
mod gateway;
mod metrics;
mod timers;
mod token_bucket;

pub use context::{Now, Output};
pub use gateway::Gateway;
pub use metrics::Metrics;
