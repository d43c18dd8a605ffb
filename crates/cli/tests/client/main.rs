//! The client library and the client commands, against clusters of real processes.

mod audit;
mod cancellation;
mod evidence;
mod formats;
mod harness;
mod library;
mod lookups;
mod signing;
mod subjects;
#[path = "../support/mod.rs"]
mod support;
