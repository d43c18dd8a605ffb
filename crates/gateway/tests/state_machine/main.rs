//! Drives the leader's state machine over an in-memory store, with scripted peers and a virtual clock.

mod backfill;
mod blame;
mod bystanders;
mod case_admission;
mod cheater_attempts;
mod cluster_view;
mod coordinator_model;
mod declines;
mod dispatch;
mod distances;
mod failover;
mod former_gateways;
mod forwarding;
mod handover;
mod harness;
mod isolation;
mod large_cases;
mod large_deployments;
mod large_requests;
mod objections;
mod permits;
mod repeated_denials;
mod returned_exclusions;
mod running_time;
mod withdrawals;
