//! Requests between replicas. Each replica dials every other one twice, and multiplexes its
//! requests over those links.

mod client;
mod connection;
pub(crate) mod messages;
mod raft_network;
mod server;

pub(crate) use client::PeerClient;
pub(crate) use connection::{CallError, PeerConnection, PeerDialer};
pub(crate) use messages::{
    AppliedBatch, DetailedProbe, FetchResponse, OperatorRequest, ProbeResponse, Request, Response,
};
pub(crate) use raft_network::RaftNetwork;
pub(crate) use server::serve_requests;

/// Capacity of the channel between a link and the task that handles its frames.
pub(crate) const LINK_EVENT_CAPACITY: usize = 256;
