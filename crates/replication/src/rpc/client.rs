//! The two connections to one peer.

use tokio::sync::watch;

use super::connection::{CallError, PeerConnection, PeerDialer};
use super::messages::{Request, Response};
use crate::config::Peer;

pub(crate) struct PeerClient {
    pub name: String,
    pub public_key: [u8; 32],
    address: watch::Sender<String>,
    /// For everything that holds commands.
    pub data: PeerConnection,
    /// For heartbeats, votes and read barriers, which must not wait behind commands.
    pub control: PeerConnection,
}

impl PeerClient {
    pub fn connect(dialer: &PeerDialer, peer: &Peer) -> Self {
        let address = watch::Sender::new(peer.address.clone());
        let connect = || dialer.connect(&peer.name, peer.public_key, address.subscribe());
        Self {
            name: peer.name.clone(),
            public_key: peer.public_key,
            data: connect(),
            control: connect(),
            address,
        }
    }

    /// Opens a third connection.
    pub fn connect_again(&self, dialer: &PeerDialer) -> PeerConnection {
        dialer.connect(&self.name, self.public_key, self.address.subscribe())
    }

    /// Dials again if `address` is new.
    pub fn set_address(&self, address: &str) {
        if *self.address.borrow() != address {
            self.address.send_replace(address.to_owned());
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
