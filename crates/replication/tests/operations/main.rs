//! Operating events on real sockets and files.

mod cluster;
mod dead_peer;
mod deployment;
mod disks;
mod foreign_peers;
mod forks;
mod handover;
mod initialization;
mod marker;
mod membership;
mod outdated_state;
mod repair;
mod restored_peers;
mod service;
mod stolen_keys;
#[path = "../support/mod.rs"]
mod support;
mod witness;
