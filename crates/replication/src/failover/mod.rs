//! Decides who leads: detects failed and slow replicas from their heartbeats, starts elections and
//! hands the leadership over (`journal/decisions/failure-detection.md`).
//!
//! Safety depends on none of this. Raft decides each election, and reads use ReadIndex.

mod client_delays;
mod delay_history;
mod driver;
mod election;
mod handle;
mod handover;
mod monitor;
mod outlier;
mod peer_monitor;
mod placement;
#[cfg(test)]
mod placement_tests;
mod sample_window;
mod stability;
mod storage_monitor;
#[cfg(test)]
mod tests;

pub(crate) use driver::FailoverDriver;
pub(crate) use handle::FailoverHandle;
pub use handle::Route;
pub(crate) use handover::HandoverCause;
