//! The commands of operators and members, against clusters of real processes.

mod approvals;
mod cluster;
mod dev;
mod gateway_commands;
mod incremental_editions;
mod members;
mod provisioning;
mod setup_calls;
mod setup_guide;
mod stock_tools;
#[path = "../support/mod.rs"]
mod support;
