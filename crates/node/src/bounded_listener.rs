//! A TCP listener whose connections can neither use up the file descriptors nor lock others out.

use std::{net::SocketAddr, time::Duration};

pub use frostproof_transport::ConnectionPermit;
use frostproof_transport::{ACCEPT_RETRY_DELAY, ConnectionTable};
use tokio::{
    net::{TcpListener, TcpStream},
    time::{Instant, sleep},
};

const WARNING_INTERVAL: Duration = Duration::from_secs(60);

/// At its limit, a new connection replaces the oldest one that has not authenticated. If there is none,
/// the new one is closed at once, so that its client tries another server.
pub struct BoundedListener {
    listener: TcpListener,
    connections: ConnectionTable,
    warned_at: Option<Instant>,
}

impl BoundedListener {
    /// No connection is replaced within `grace_period` of its acceptance.
    pub fn new(listener: TcpListener, max_connections: usize, grace_period: Duration) -> Self {
        Self {
            listener,
            connections: ConnectionTable::new(max_connections, grace_period),
            warned_at: None,
        }
    }

    pub async fn accept_connection(&mut self) -> (TcpStream, SocketAddr, ConnectionPermit) {
        loop {
            let (stream, address) = match self.listener.accept().await {
                Ok(accepted) => accepted,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept an HTTP connection");
                    sleep(ACCEPT_RETRY_DELAY).await;
                    continue;
                }
            };
            // Behind a proxy, the address with the most connections is that of the honest clients.
            if let Some(permit) = self.connections.try_admit_connection(None).await {
                return (stream, address, permit);
            }
            if (self.warned_at).is_none_or(|warned_at| warned_at.elapsed() >= WARNING_INTERVAL) {
                self.warned_at = Some(Instant::now());
                tracing::warn!(%address, "refusing HTTP connections: max_connections is reached");
            }
        }
    }
}
