//! Operating events on real sockets and files.

mod cluster;
mod disks;
mod handover;
mod initialization;
mod service;
#[path = "../support/mod.rs"]
mod support;
