//! The connections to one peer.

use std::sync::Arc;

use tokio::sync::watch;

use super::connection::PeerConnection;
use super::dialer::PeerDialer;
use super::messages::{Request, Response};
use super::staging::OutgoingBatches;
use crate::config::Peer;
use crate::error::CallError;

pub(crate) struct PeerClient {
    pub name: String,
    pub public_key: [u8; 32],
    addresses: watch::Sender<Vec<String>>,
    /// For log entries and small proposals.
    pub data: PeerConnection,
    /// For heartbeats, votes and read barriers, which must not wait behind commands.
    pub control: PeerConnection,
    /// For large commands and backfill on their way into the log, which nothing else may wait behind.
    pub bulk: Arc<PeerConnection>,
    pub staged: OutgoingBatches,
}

impl PeerClient {
    pub fn connect(dialer: &PeerDialer, peer: &Peer, addresses: Vec<String>) -> Self {
        let addresses = watch::Sender::new(addresses);
        let connect = || dialer.connect(&peer.name, peer.public_key, addresses.subscribe());
        Self {
            name: peer.name.clone(),
            public_key: peer.public_key,
            data: connect(),
            control: connect(),
            bulk: Arc::new(connect()),
            staged: OutgoingBatches::default(),
            addresses,
        }
    }

    /// Opens a further connection.
    pub fn connect_again(&self, dialer: &PeerDialer) -> PeerConnection {
        dialer.connect(&self.name, self.public_key, self.addresses.subscribe())
    }

    pub fn watch_addresses(&self) -> watch::Receiver<Vec<String>> {
        self.addresses.subscribe()
    }

    /// The first address is preferred.
    pub fn set_addresses(&self, addresses: Vec<String>) {
        if *self.addresses.borrow() != addresses {
            self.addresses.send_replace(addresses);
        }
    }

    /// Returns the version that the peer announced on the data connection, or 0 without a link.
    pub fn get_feature_version(&self) -> u32 {
        self.data.get_feature_version()
    }

    pub async fn call(&self, request: Request) -> Result<Response, CallError> {
        self.data.call(request).await
    }
}
