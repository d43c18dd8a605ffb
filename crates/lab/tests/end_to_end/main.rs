//! Clusters of real processes, with real sockets and disks.

mod adversaries;
mod blame;
mod commands;
mod faults;
mod isolation;
mod large_payloads;
mod operations;
mod publishers;
mod releases;
mod resource_limits;
mod scheduled_faults;
mod signing;
mod support;
