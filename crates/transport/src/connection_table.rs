//! Bounds a listener's connections, so that they can neither use up the file descriptors nor lock
//! others out.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, HashMap},
    net::{IpAddr, Ipv6Addr},
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::{Instant, sleep},
};
use tokio_util::sync::CancellationToken;

/// One host commonly owns a whole /64.
const IPV6_SOURCE_MASK: Ipv6Addr = Ipv6Addr::from_bits(u128::MAX << 64);

/// A wait for the end of a grace period notices this soon that its connection has authenticated.
const RECHECK_INTERVAL: Duration = Duration::from_millis(20);

/// At its limit, a new connection replaces one that has not authenticated: the oldest of the source
/// that has the most of them.
pub struct ConnectionTable {
    permits: Arc<Semaphore>,
    grace_period: Duration,
    /// Limits evictions to one table in each grace period, however fast their peers reconnect.
    eviction_interval: Duration,
    /// Advances by `eviction_interval` with each eviction, to at most one grace period ahead.
    eviction_clock: Instant,
    unauthenticated: UnauthenticatedConnections,
    accepted_count: u64,
}

type Source = Option<IpAddr>;
/// By connection number: the end of its grace period, and the token that closes it. Never empty.
type SourceConnections = BTreeMap<u64, (Instant, CancellationToken)>;

#[derive(Clone, Default)]
struct UnauthenticatedConnections(Arc<Mutex<HashMap<Source, SourceConnections>>>);

/// Its connection counts against the limit until it is dropped.
pub struct ConnectionPermit {
    /// The connection must be dropped when this is cancelled.
    pub closing: CancellationToken,
    source: Source,
    number: u64,
    unauthenticated: UnauthenticatedConnections,
    _permit: OwnedSemaphorePermit,
}

impl ConnectionTable {
    /// No connection is replaced until one has been unauthenticated for `grace_period`.
    pub fn new(max_connections: usize, grace_period: Duration) -> Self {
        Self {
            permits: Arc::new(Semaphore::new(max_connections)),
            grace_period,
            eviction_interval: grace_period.div_f64(max_connections as f64),
            eviction_clock: Instant::now(),
            unauthenticated: UnauthenticatedConnections::default(),
            accepted_count: 0,
        }
    }

    /// All connections without a `remote_ip` count as one source.
    pub async fn admit_connection(&mut self, remote_ip: Option<IpAddr>) -> ConnectionPermit {
        let permit = tokio::select! {
            biased;
            permit = self.permits.clone().acquire_owned() => permit,
            _ = self.close_unauthenticated() => self.permits.clone().acquire_owned().await,
        };
        self.add_connection(permit.expect("the semaphore is never closed"), remote_ip)
    }

    /// Like `admit_connection`, but returns `None` instead of waiting for an authenticated connection to end.
    pub async fn try_admit_connection(
        &mut self,
        remote_ip: Option<IpAddr>,
    ) -> Option<ConnectionPermit> {
        let permit = tokio::select! {
            biased;
            permit = self.permits.clone().acquire_owned() => permit.ok(),
            has_closed = self.close_unauthenticated() => match has_closed {
                true => self.permits.clone().acquire_owned().await.ok(),
                false => self.permits.clone().try_acquire_owned().ok(),
            },
        };
        Some(self.add_connection(permit?, remote_ip))
    }

    fn add_connection(
        &mut self,
        permit: OwnedSemaphorePermit,
        remote_ip: Option<IpAddr>,
    ) -> ConnectionPermit {
        self.accepted_count += 1;
        let permit = ConnectionPermit {
            closing: CancellationToken::new(),
            source: remote_ip.map(|ip| match ip.to_canonical() {
                IpAddr::V6(ip) => (ip & IPV6_SOURCE_MASK).into(),
                ip => ip,
            }),
            number: self.accepted_count,
            unauthenticated: self.unauthenticated.clone(),
            _permit: permit,
        };
        let entry = (Instant::now() + self.grace_period, permit.closing.clone());
        let mut sources = self.unauthenticated.lock();
        let connections = sources.entry(permit.source).or_default();
        connections.insert(permit.number, entry);
        permit
    }

    /// Returns true once it has closed a connection, or false once a permit is free or all have authenticated.
    async fn close_unauthenticated(&mut self) -> bool {
        // A task that has used up its cooperative budget finds `acquire` pending beside free permits.
        while self.permits.available_permits() == 0
            && let Some(grace_end) = self.unauthenticated.get_first_grace_end()
        {
            let now = Instant::now();
            let delay = (grace_end - now).max(self.eviction_clock - (now + self.grace_period));
            if delay.is_zero() {
                self.eviction_clock = self.eviction_clock.max(now) + self.eviction_interval;
                self.unauthenticated.close_oldest_of_largest_source();
                return true;
            }
            sleep(delay.min(RECHECK_INTERVAL)).await;
        }
        false
    }
}

impl UnauthenticatedConnections {
    fn get_first_grace_end(&self) -> Option<Instant> {
        (self.lock().values())
            .filter_map(|connections| Some(connections.values().next()?.0))
            .min()
    }

    fn close_oldest_of_largest_source(&self) {
        let sources = self.lock();
        let largest = (sources.values())
            .max_by_key(|connections| (connections.len(), Reverse(connections.keys().next())));
        if let Some((_, closing)) = largest.and_then(|connections| connections.values().next()) {
            closing.cancel();
        }
    }

    fn remove_connection(&self, source: Source, number: u64) {
        let mut sources = self.lock();
        if let Some(connections) = sources.get_mut(&source) {
            connections.remove(&number);
            if connections.is_empty() {
                sources.remove(&source);
            }
        }
    }

    fn lock(&self) -> MutexGuard<'_, HashMap<Source, SourceConnections>> {
        self.0.lock().expect("connection table lock is poisoned")
    }
}

impl ConnectionPermit {
    pub fn mark_authenticated(&self) {
        (self.unauthenticated).remove_connection(self.source, self.number);
    }
}

impl Drop for ConnectionPermit {
    fn drop(&mut self) {
        (self.unauthenticated).remove_connection(self.source, self.number);
    }
}
