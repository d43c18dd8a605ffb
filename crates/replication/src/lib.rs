//! The replicated command log of the gateways.
//!
//! Commands and responses are opaque bytes. This crate knows nothing about signing.

mod state_machine;

pub use state_machine::{AppliedPosition, SnapshotSource, StateMachine};
