//! Drives the leader's state machine over an in-memory store, with scripted peers and a virtual clock.

mod blame;
mod dispatch;
mod harness;
mod returned_exclusions;
