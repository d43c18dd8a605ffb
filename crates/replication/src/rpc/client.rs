//! The two connections to one peer.

use std::sync::Arc;

use frostproof_transport::Connector;
use tokio::sync::watch;

use super::connection::{CallError, PeerConnection};
use super::messages::{Request, Response};
use crate::config::ReplicaConfig;

pub(crate) struct PeerClient {
    /// For everything that holds commands.
    pub data: PeerConnection,
    /// For heartbeats, votes and read barriers, which must not wait behind commands.
    pub control: PeerConnection,
}

impl PeerClient {
    /// Dials the current value of `address`, and dials again when it changes.
    pub fn connect(
        config: &ReplicaConfig,
        peer_index: usize,
        address: watch::Receiver<String>,
        connector: Arc<dyn Connector>,
    ) -> Self {
        Self {
            data: PeerConnection::connect(config, peer_index, address.clone(), connector.clone()),
            control: PeerConnection::connect(config, peer_index, address, connector),
        }
    }

    /// Returns the version that the peer announced on the data connection, or 1.
    pub fn get_feature_version(&self) -> u32 {
        self.data.get_feature_version()
    }

    pub async fn call(&self, request: Request) -> Result<Response, CallError> {
        self.data.call(request).await
    }
}
