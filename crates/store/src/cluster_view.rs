//! What the gateway leader currently observes. It is for display only and is never stored.

use borsh::{BorshDeserialize, BorshSerialize};
use frostproof_protocol::Name;
use serde::Serialize;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, BorshSerialize, BorshDeserialize)]
pub struct ClusterView {
    pub connected_signer_count: u32,
    pub coordinators: Vec<CoordinatorView>,
    /// Signers that a coordinator has demoted. Slowness is never misconduct (S1).
    pub slow_signers: Vec<SlowSignerView>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, BorshSerialize, BorshDeserialize)]
pub struct CoordinatorView {
    pub name: Name,
    pub is_connected: bool,
    pub is_banned: bool,
    pub ready_signer_count: u32,
    pub outstanding_request_count: u32,
    pub latency_ms: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, BorshSerialize, BorshDeserialize)]
pub struct SlowSignerView {
    pub name: Name,
    pub reported_by: Name,
    pub round_trip_ms: u32,
    pub failure_count: u32,
}
