//! Decides who leads: detects failed and slow replicas from their heartbeats, starts elections and
//! hands the leadership over (`journal/failure-detection.md`).
//!
//! Safety depends on none of this. Raft decides each election, and reads use ReadIndex.

mod delay_history;
mod driver;
mod election;
mod handle;
mod handover;
mod monitor;
mod peer_monitor;
mod sample_window;
mod storage_monitor;
#[cfg(test)]
mod tests;

pub(crate) use driver::FailoverDriver;
pub(crate) use handle::FailoverHandle;
pub(crate) use handover::HandoverCause;
pub use handover::HandoverPriority;
