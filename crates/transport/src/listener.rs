//! Accepts links from authorized keys, with bounds on handshakes and on links per key.

use std::{
    collections::{HashMap, HashSet},
    fmt, io,
    net::SocketAddr,
    sync::{Arc, Mutex, MutexGuard, OnceLock},
    time::Duration,
};

use rustls::ServerConfig;
use tokio::{
    runtime::Handle,
    sync::{OwnedSemaphorePermit, Semaphore, mpsc},
    time::Instant,
};
use tokio_util::sync::CancellationToken;

use crate::{
    Acceptor, BoxedStream, ConnectionPermit, ConnectionTable, Identity, Link, LinkEvent,
    LinkOptions, PeerKey, TaskGuard, TcpAcceptor,
    connection::Connection,
    copies::CopyingStream,
    error::LinkError,
    get_max_unauthenticated_connections,
    handshake::{self, Session},
    tcp::LISTEN_BACKLOG,
};

/// `accept` fails without blocking while the process has no free file descriptor.
pub const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
/// Anyone can cause a handshake failure, so their log lines are rate-limited.
const HANDSHAKE_WARNING_INTERVAL: Duration = Duration::from_secs(5);
/// This fraction of the pending handshakes is never replaced. Otherwise members that outnumber
/// the limit would replace each other's handshakes before any has finished.
const PROTECTED_HANDSHAKE_DIVISOR: usize = 4;

/// Decides whether a key may connect. It is called during each handshake and must not block.
pub type Authorizer = Arc<dyn Fn(&PeerKey) -> bool + Send + Sync>;

/// Selects the channel for a link's events. The links of one channel get equal turns while it is
/// full, so a few busy peers need a channel apart from thousands of others.
pub trait EventRouter: Send + Sync + 'static {
    /// Called once for each link.
    fn select_channel(&self, key: &PeerKey) -> &mpsc::Sender<LinkEvent>;

    /// Returns the runtime that serves the link after its handshake, if not the listener's.
    fn select_runtime(&self, _key: &PeerKey) -> Option<&Handle> {
        None
    }
}

impl EventRouter for mpsc::Sender<LinkEvent> {
    fn select_channel(&self, _: &PeerKey) -> &Self {
        self
    }
}

/// Dropping the guard stops the listener and closes its links.
#[must_use = "dropping the guard stops the listener"]
pub struct ListenerGuard {
    task: TaskGuard,
    local_address: SocketAddr,
    listener: Arc<Listener>,
}

impl ListenerGuard {
    pub fn get_local_address(&self) -> SocketAddr {
        self.local_address
    }

    /// Closes the links whose keys are no longer authorized, as after a manifest reload.
    pub fn close_unauthorized_links(&self) {
        let links: Vec<Link> = self
            .listener
            .lock_links()
            .values()
            .flatten()
            .cloned()
            .collect();
        for link in links {
            self.listener.close_if_unauthorized(&link);
        }
    }

    /// Like dropping the guard, but returns only once the address can be bound again.
    pub async fn stop_and_wait(self) {
        self.task.stop_and_wait().await;
    }
}

impl fmt::Debug for ListenerGuard {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "ListenerGuard({})", self.local_address)
    }
}

/// Listens for TCP connections on `listen`, and on its UDP port for the copies of lossy links.
pub async fn spawn_listener(
    identity: Identity,
    listen: SocketAddr,
    is_authorized: Authorizer,
    options: LinkOptions,
    events: impl EventRouter,
) -> io::Result<ListenerGuard> {
    let acceptor = TcpAcceptor::bind_with_copies(listen)?;
    spawn_listener_with_acceptor(identity, acceptor, is_authorized, options, events)
}

/// Like [`spawn_listener`], over any source of streams.
pub fn spawn_listener_with_acceptor(
    identity: Identity,
    acceptor: impl Acceptor,
    is_authorized: Authorizer,
    options: LinkOptions,
    events: impl EventRouter,
) -> io::Result<ListenerGuard> {
    let local_address = acceptor.get_local_address()?;
    let options = LinkOptions {
        max_pending_handshakes: get_max_unauthenticated_connections()?
            .min(options.max_pending_handshakes),
        ..options
    };
    let listener = Arc::new(Listener {
        config: identity.build_server_config(is_authorized.clone(), options.is_replication),
        is_authorized,
        options,
        events: Box::new(events),
        links: Mutex::default(),
        unsupported_peers: Mutex::default(),
        next_warning_at: Mutex::new(Instant::now()),
    });
    let task_listener = listener.clone();
    let task = TaskGuard::spawn(|cancellation| async move {
        let accept_loop = task_listener.accept_streams(acceptor, &cancellation);
        cancellation.run_until_cancelled(accept_loop).await;
    });
    Ok(ListenerGuard {
        task,
        local_address,
        listener,
    })
}

struct Listener {
    config: Arc<ServerConfig>,
    is_authorized: Authorizer,
    options: LinkOptions,
    events: Box<dyn EventRouter>,
    /// Each key's links, oldest first.
    links: Mutex<HashMap<PeerKey, Vec<Link>>>,
    /// The authorized keys that were refused for their release. Each gets one warning.
    unsupported_peers: Mutex<HashSet<PeerKey>>,
    next_warning_at: Mutex<Instant>,
}

enum HandshakePermit {
    /// Only `handshake_timeout` ends its handshake.
    Protected {
        _permit: OwnedSemaphorePermit,
    },
    Replaceable(ConnectionPermit),
}

impl Listener {
    async fn accept_streams(
        self: Arc<Self>,
        mut acceptor: impl Acceptor,
        cancellation: &CancellationToken,
    ) {
        let protected_count = self.options.max_pending_handshakes / PROTECTED_HANDSHAKE_DIVISOR;
        let protected_permits = Arc::new(Semaphore::new(protected_count));
        let max_handshakes = self.options.max_pending_handshakes - protected_count;
        // A full backlog of idle connections drains in a third of a queued dialer's timeout.
        let backlog_fraction = max_handshakes as f64 / f64::from(LISTEN_BACKLOG);
        let grace_period = (self.options.handshake_timeout / 3).mul_f64(backlog_fraction);
        let mut handshakes = ConnectionTable::new(max_handshakes, grace_period);
        loop {
            match acceptor.accept().await {
                Ok((stream, address)) => {
                    let permit = match protected_permits.clone().try_acquire_owned() {
                        Ok(permit) => HandshakePermit::Protected { _permit: permit },
                        Err(_) => HandshakePermit::Replaceable(
                            handshakes.admit_connection(Some(address.ip())).await,
                        ),
                    };
                    let cancellation = cancellation.child_token();
                    tokio::spawn(
                        self.clone()
                            .serve_stream(stream, address, permit, cancellation),
                    );
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
    }

    async fn serve_stream(
        self: Arc<Self>,
        stream: BoxedStream,
        address: SocketAddr,
        handshake_permit: HandshakePermit,
        cancellation: CancellationToken,
    ) {
        let handshake = handshake::limit_duration(
            &self.options,
            handshake::accept_session(stream, self.config.clone(), &self.options),
        );
        let closing = match &handshake_permit {
            HandshakePermit::Protected { .. } => CancellationToken::new(),
            HandshakePermit::Replaceable(permit) => permit.closing.clone(),
        };
        let handshake = closing.run_until_cancelled(handshake);
        let mut session = match cancellation.run_until_cancelled(handshake).await {
            Some(Some(Ok(session))) => session,
            Some(Some(Err(error))) => return self.log_handshake_failure(address, &error),
            Some(None) => return self.log_handshake_failure(address, &LinkError::HandshakeEvicted),
            None => return,
        };
        drop(handshake_permit);
        if let Err(error) = CopyingStream::enlarge_receive_window(&mut session.stream) {
            return self.log_handshake_failure(address, &error.into());
        }
        let Some(runtime) = self.events.select_runtime(&session.peer_key).cloned() else {
            return self.serve_session(session, address, cancellation).await;
        };
        runtime.spawn(async move {
            session.stream = match CopyingStream::move_to_current_runtime(session.stream) {
                Ok(stream) => stream,
                Err(error) => return self.log_handshake_failure(address, &error.into()),
            };
            self.serve_session(session, address, cancellation).await;
        });
    }

    async fn serve_session(
        &self,
        session: Session,
        address: SocketAddr,
        cancellation: CancellationToken,
    ) {
        let connection = Connection::new(session, &self.options, &OnceLock::new());
        let link = connection.get_link().clone();
        self.insert_link(&link);
        // The key may have been revoked between the handshake and the insertion.
        self.close_if_unauthorized(&link);
        let events = self.events.select_channel(&link.get_peer_key());
        let reason = connection
            .run(&events.clone().into(), &cancellation, || ())
            .await;
        tracing::debug!(%address, ?link, %reason, "link ended");
        self.remove_link(&link);
    }

    fn insert_link(&self, link: &Link) {
        let mut links = self.lock_links();
        let peer_links = links.entry(link.get_peer_key()).or_default();
        peer_links.push(link.clone());
        if peer_links.len() > self.options.max_links_per_peer {
            peer_links.remove(0).close();
        }
    }

    fn remove_link(&self, link: &Link) {
        let mut links = self.lock_links();
        if let Some(peer_links) = links.get_mut(&link.get_peer_key()) {
            peer_links.retain(|other| other.get_id() != link.get_id());
            if peer_links.is_empty() {
                links.remove(&link.get_peer_key());
            }
        }
    }

    fn close_if_unauthorized(&self, link: &Link) {
        if !(self.is_authorized)(&link.get_peer_key()) {
            link.close();
        }
    }

    fn log_handshake_failure(&self, address: SocketAddr, error: &LinkError) {
        if self.try_record_warning(error) {
            tracing::warn!(%address, %error, "rejected a connection");
        } else {
            tracing::debug!(%address, %error, "rejected a connection");
        }
    }

    fn try_record_warning(&self, error: &LinkError) -> bool {
        if let LinkError::UnsupportedRelease(key) = error {
            return (self.unsupported_peers.lock().expect("log lock is poisoned")).insert(*key);
        }
        let now = Instant::now();
        let mut next_warning_at = self.next_warning_at.lock().expect("log lock is poisoned");
        let is_due = now >= *next_warning_at;
        if is_due {
            *next_warning_at = now + HANDSHAKE_WARNING_INTERVAL;
        }
        is_due
    }

    fn lock_links(&self) -> MutexGuard<'_, HashMap<PeerKey, Vec<Link>>> {
        self.links.lock().expect("link table lock is poisoned")
    }
}
