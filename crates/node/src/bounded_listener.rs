//! A TCP listener whose connections can neither use up the file descriptors nor lock others out.

use std::{net::SocketAddr, time::Duration};

pub use frostproof_transport::ConnectionPermit;
use frostproof_transport::{ACCEPT_RETRY_DELAY, ConnectionTable};
use tokio::{
    net::{TcpListener, TcpStream},
    time::sleep,
};

/// At its limit, a new connection replaces the oldest one that has not authenticated.
pub struct BoundedListener {
    listener: TcpListener,
    connections: ConnectionTable,
}

impl BoundedListener {
    /// No connection is replaced within `grace_period` of its acceptance.
    pub fn new(listener: TcpListener, max_connections: usize, grace_period: Duration) -> Self {
        Self {
            listener,
            connections: ConnectionTable::new(max_connections, grace_period),
        }
    }

    pub async fn accept_connection(&mut self) -> (TcpStream, SocketAddr, ConnectionPermit) {
        let (stream, address) = loop {
            match self.listener.accept().await {
                Ok(accepted) => break accepted,
                Err(error) => tracing::warn!(%error, "cannot accept an HTTP connection"),
            }
            sleep(ACCEPT_RETRY_DELAY).await;
        };
        // Behind a proxy, the address with the most connections is that of the honest clients.
        let permit = self.connections.admit_connection(None).await;
        (stream, address, permit)
    }
}
