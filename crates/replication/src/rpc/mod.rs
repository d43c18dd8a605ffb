//! Requests between replicas. Each replica dials every other one three times, and multiplexes
//! its requests over those links.

mod client;
mod connection;
mod dialer;
pub(crate) mod large_frames;
pub(crate) mod messages;
mod staging;

pub(crate) use client::PeerClient;
pub(crate) use connection::{CONNECT_TIMEOUT, EncodedRequest, PeerConnection, RESPONSE_TIMEOUT};
pub(crate) use dialer::PeerDialer;
pub(crate) use messages::{
    Append, AppliedBatch, DetailedProbe, FetchResponse, LinkIdentity, OperatorRequest,
    ProbeResponse, Request, Response,
};
pub(crate) use staging::{IncomingBatches, StageRequest};

/// Capacity of the channel between a link and the task that handles its frames.
pub(crate) const LINK_EVENT_CAPACITY: usize = 256;
