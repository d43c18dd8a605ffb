//! A TCP listener whose connections can neither use up the file descriptors nor lock others out.

use std::{
    collections::BTreeMap,
    net::SocketAddr,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use frostproof_transport::ACCEPT_RETRY_DELAY;
use tokio::{
    net::{TcpListener, TcpStream},
    sync::{OwnedSemaphorePermit, Semaphore},
    time::{Instant, sleep, sleep_until},
};
use tokio_util::sync::CancellationToken;

/// At its limit, a new connection replaces the oldest one that has not authenticated.
pub struct BoundedListener {
    listener: TcpListener,
    permits: Arc<Semaphore>,
    grace_period: Duration,
    unauthenticated: UnauthenticatedConnections,
    accepted_count: u64,
}

/// By connection number: the end of its grace period, and the token that closes it.
#[derive(Clone, Default)]
struct UnauthenticatedConnections(Arc<Mutex<BTreeMap<u64, (Instant, CancellationToken)>>>);

/// Must live as long as its connection.
pub struct ConnectionPermit {
    /// The connection must be dropped when this is cancelled.
    pub closing: CancellationToken,
    number: u64,
    unauthenticated: UnauthenticatedConnections,
    _permit: OwnedSemaphorePermit,
}

impl BoundedListener {
    /// No connection is replaced within `grace_period` of its acceptance.
    pub fn new(listener: TcpListener, max_connections: usize, grace_period: Duration) -> Self {
        Self {
            listener,
            permits: Arc::new(Semaphore::new(max_connections)),
            grace_period,
            unauthenticated: UnauthenticatedConnections::default(),
            accepted_count: 0,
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
        let permit = tokio::select! {
            biased;
            permit = self.permits.clone().acquire_owned() => permit,
            () = self.close_oldest_unauthenticated() => self.permits.clone().acquire_owned().await,
        };
        self.accepted_count += 1;
        let permit = ConnectionPermit {
            closing: CancellationToken::new(),
            number: self.accepted_count,
            unauthenticated: self.unauthenticated.clone(),
            _permit: permit.expect("the semaphore is never closed"),
        };
        let entry = (Instant::now() + self.grace_period, permit.closing.clone());
        self.unauthenticated.lock().insert(permit.number, entry);
        (stream, address, permit)
    }

    /// Returns once it has closed a connection, or all have authenticated.
    async fn close_oldest_unauthenticated(&self) {
        loop {
            let grace_end = match self.unauthenticated.lock().first_entry() {
                None => return,
                Some(entry) if entry.get().0 <= Instant::now() => return entry.remove().1.cancel(),
                Some(entry) => entry.get().0,
            };
            sleep_until(grace_end).await;
        }
    }
}

impl UnauthenticatedConnections {
    fn lock(&self) -> MutexGuard<'_, BTreeMap<u64, (Instant, CancellationToken)>> {
        self.0.lock().expect("connection table lock is poisoned")
    }
}

impl ConnectionPermit {
    pub fn mark_authenticated(&self) {
        self.unauthenticated.lock().remove(&self.number);
    }
}

impl Drop for ConnectionPermit {
    fn drop(&mut self) {
        self.unauthenticated.lock().remove(&self.number);
    }
}
