//! The client library and the client commands, against clusters of real processes.

mod arguments;
mod attestations;
mod audit;
mod cancellation;
mod connections;
mod delayed_calls;
mod events;
mod evidence;
mod existing_signatures;
mod formats;
mod harness;
mod history;
mod library;
mod lists;
mod lookups;
mod lost_segments;
mod publishers;
mod reruns;
mod signing;
mod signing_programs;
mod subjects;
#[path = "../support/mod.rs"]
mod support;
