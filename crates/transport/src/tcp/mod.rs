//! TCP streams, with the socket options that detect a dead connection.

mod receive_window;
#[cfg(target_os = "linux")]
mod retransmission;

use std::{
    io,
    net::{SocketAddr, ToSocketAddrs},
    sync::Arc,
    time::Duration,
};

use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

pub use self::receive_window::enlarge_receive_window;
use crate::{
    copies::{CopyListener, CopyingStream, TcpCounters},
    stream::{Acceptor, BoxedStream, Connector, LookupFuture, StreamFuture},
    task::spawn_detached,
};

/// The kernel lowers this to `net.core.somaxconn`.
pub(crate) const LISTEN_BACKLOG: u32 = 8192;
const KEEPALIVE_IDLE_TIME: Duration = Duration::from_secs(5);
const KEEPALIVE_RETRY_INTERVAL: Duration = Duration::from_secs(2);
/// Replaces a connection before TCP's retransmission backoff makes it slow to recover.
#[cfg(target_os = "linux")]
const UNACKNOWLEDGED_DATA_TIMEOUT: Duration = Duration::from_secs(15);

/// Bytes in the kernel's queue cannot be overtaken, so it holds little more than TCP has in flight.
#[cfg(target_os = "linux")]
const MAX_UNSENT_BYTES: u32 = 64 << 10;

/// The production [`Connector`].
#[derive(Clone, Copy, Debug, Default)]
pub struct TcpConnector;

impl Connector for TcpConnector {
    fn resolve_address<'a>(&'a self, address: &'a str) -> LookupFuture<'a> {
        Box::pin(async move {
            let socket_addresses = resolve_socket_addresses(address).await?;
            Ok(socket_addresses.iter().map(ToString::to_string).collect())
        })
    }

    /// A wrapper that resolves nothing may pass a name, of which only the first address is tried.
    fn connect<'a>(&'a self, address: &'a str) -> StreamFuture<'a> {
        Box::pin(async move {
            let socket_address = resolve_socket_addresses(address).await?[0];
            let stream = connect_tcp_stream(socket_address).await?;
            Ok(Box::new(CopyingStream::from_dialed(stream)) as BoxedStream)
        })
    }
}

/// Returns at least one address.
async fn resolve_socket_addresses(address: &str) -> io::Result<Vec<SocketAddr>> {
    if let Ok(socket_address) = address.parse() {
        return Ok(vec![socket_address]);
    }
    let name = address.to_owned();
    let resolved = Vec::from_iter(spawn_detached(move || name.to_socket_addrs()).await?);
    let first = (resolved.first())
        .ok_or_else(|| io::Error::other(format!("{address} resolves to no address")))?;
    // RFC 8305, section 4: the address families alternate, and the resolver's choice is first.
    let (preferred, others): (Vec<&SocketAddr>, Vec<_>) =
        (resolved.iter()).partition(|address| address.is_ipv6() == first.is_ipv6());
    Ok(itertools::interleave(preferred, others).copied().collect())
}

async fn connect_tcp_stream(address: SocketAddr) -> io::Result<TcpStream> {
    let socket = create_socket(address)?;
    limit_retransmission_backoff(&socket);
    // The handshake announces the first window.
    enlarge_receive_window(&socket)?;
    delay_acknowledgements(&socket)?;
    let stream = socket.connect(address).await?;
    // Only the dialer can repair a link, so only it probes. Keepalive wakes no process.
    let keepalive = TcpKeepalive::new()
        .with_time(KEEPALIVE_IDLE_TIME)
        .with_interval(KEEPALIVE_RETRY_INTERVAL);
    SockRef::from(&stream).set_tcp_keepalive(&keepalive)?;
    configure_stream(stream)
}

/// The production [`Acceptor`].
pub struct TcpAcceptor {
    listener: TcpListener,
    copies: Option<Arc<CopyListener>>,
}

impl TcpAcceptor {
    pub fn bind(listen: SocketAddr) -> io::Result<Self> {
        let listener = bind_tcp_listener(listen)?;
        // Accepted sockets inherit it.
        delay_acknowledgements(&listener)?;
        Ok(Self {
            listener,
            copies: None,
        })
    }

    /// Also binds the UDP port of the same number, for the copies of lossy links. They only save time, so a
    /// port that is in use is no error.
    pub fn bind_with_copies(listen: SocketAddr) -> io::Result<Self> {
        let mut acceptor = Self::bind(listen)?;
        let address = acceptor.listener.local_addr()?;
        match CopyListener::bind(address) {
            Ok(copies) => acceptor.copies = Some(Arc::new(copies)),
            Err(error) => {
                tracing::warn!(%address, %error, "cannot bind the UDP port; packet loss will delay links")
            }
        }
        Ok(acceptor)
    }
}

impl Acceptor for TcpAcceptor {
    async fn accept(&mut self) -> io::Result<(BoxedStream, SocketAddr)> {
        let (stream, remote_address) = accept_tcp_stream(&self.listener).await?;
        let stream = CopyingStream::from_accepted(stream, self.copies.clone());
        Ok((Box::new(stream), remote_address))
    }

    fn get_local_address(&self) -> io::Result<SocketAddr> {
        self.listener.local_addr()
    }
}

/// Binds with `SO_REUSEADDR` and a backlog that holds every peer reconnecting at once.
/// The error names the address.
pub fn bind_tcp_listener(listen: SocketAddr) -> io::Result<TcpListener> {
    let bind = || {
        let socket = create_socket(listen)?;
        socket.set_reuseaddr(true)?;
        socket.bind(listen)?;
        socket.listen(LISTEN_BACKLOG)
    };
    bind().map_err(|error| {
        io::Error::new(error.kind(), format!("cannot listen on {listen}: {error}"))
    })
}

async fn accept_tcp_stream(listener: &TcpListener) -> io::Result<(TcpStream, SocketAddr)> {
    let (stream, remote_address) = listener.accept().await?;
    Ok((configure_stream(stream)?, remote_address))
}

fn create_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    match address {
        SocketAddr::V4(_) => TcpSocket::new_v4(),
        SocketAddr::V6(_) => TcpSocket::new_v6(),
    }
}

fn configure_stream(stream: TcpStream) -> io::Result<TcpStream> {
    stream.set_nodelay(true)?;
    #[cfg(target_os = "linux")]
    SockRef::from(&stream).set_tcp_user_timeout(Some(UNACKNOWLEDGED_DATA_TIMEOUT))?;
    #[cfg(target_os = "linux")]
    SockRef::from(&stream).set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
    limit_retransmission_backoff(&stream);
    Ok(stream)
}

/// Each segment of a link's handshakes is answered at once, and the answer can carry its acknowledgement.
/// The kernel ends this mode by itself when an acknowledgement finds no answer to travel with.
#[cfg(target_os = "linux")]
fn delay_acknowledgements(socket: &impl std::os::fd::AsFd) -> io::Result<()> {
    SockRef::from(socket).set_tcp_quickack(false)
}

#[cfg(not(target_os = "linux"))]
fn delay_acknowledgements<T>(_socket: &T) -> io::Result<()> {
    Ok(())
}

/// A kernel without the option costs only time after a partition.
#[cfg(target_os = "linux")]
fn limit_retransmission_backoff(socket: &impl std::os::fd::AsRawFd) {
    if let Err(error) = retransmission::limit_retransmission_timeout(socket) {
        tracing::debug!(%error, "cannot set TCP_RTO_MAX_MS");
    }
}

#[cfg(not(target_os = "linux"))]
fn limit_retransmission_backoff<T>(_socket: &T) {}

#[cfg(target_os = "linux")]
pub(crate) fn read_tcp_counters(stream: &TcpStream) -> Option<TcpCounters> {
    retransmission::read_counters(stream).ok()
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn read_tcp_counters(_stream: &TcpStream) -> Option<TcpCounters> {
    None
}

/// At 1% of loss and 80 ms, CUBIC carries about 200 kB/s. BBR does not take random loss for congestion.
/// A kernel without its module keeps its default.
#[cfg(target_os = "linux")]
pub(crate) fn select_loss_tolerant_control(stream: &TcpStream) {
    if let Err(error) = SockRef::from(stream).set_tcp_congestion(b"bbr") {
        tracing::debug!(%error, "cannot select BBR");
    }
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn select_loss_tolerant_control(_stream: &TcpStream) {}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    /// A connected socket leaves the mode at a time that depends on the scheduler.
    #[tokio::test]
    async fn acceptor_delays_the_acknowledgements_of_new_connections() {
        let acceptor = TcpAcceptor::bind(([127, 0, 0, 1], 0).into()).unwrap();
        assert!(!SockRef::from(&acceptor.listener).tcp_quickack().unwrap());
    }
}
