//! The datagrams: a link's token, the offset of the bytes in its stream (big-endian u64), and the bytes.
//!
//! The token comes from the TLS session, so only a host on the path can forge a copy. TLS then ends the link,
//! as it does for a forged TCP segment.

use std::{
    collections::HashMap,
    io,
    net::{IpAddr, SocketAddr},
    sync::{Arc, Mutex, MutexGuard},
    task::Context,
};

use atomic_waker::AtomicWaker;
use socket2::SockRef;
use tokio::{io::ReadBuf, net::UdpSocket};

use super::{inbox::Inbox, loss::SharedLoss};
use crate::TaskGuard;

pub(super) type Token = [u8; 16];

const HEADER_BYTES: usize = size_of::<Token>() + size_of::<u64>();
/// Fits into the smallest MTU of IPv6.
const MAX_DATAGRAM_BYTES: usize = 1232;
/// After a loss, TCP delivers nothing for a round trip or more. So on a busy link, one copy is often the only one.
const COPY_COUNT: usize = 2;
/// The kernel lowers this to `net.core.rmem_max`.
const RECEIVE_BUFFER_BYTES: usize = 4 << 20;

/// What the links of one listener share.
pub(crate) struct CopyListener {
    pub(super) socket: Arc<CopySocket>,
    pub(super) shared_loss: SharedLoss,
}

impl CopyListener {
    /// `address` is that of the TCP listener.
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        Ok(Self {
            socket: CopySocket::bind(address)?,
            shared_loss: SharedLoss::default(),
        })
    }
}

pub(super) struct CopySocket {
    shared: Arc<SharedSocket>,
    _receiver: TaskGuard,
}

struct SharedSocket {
    udp: UdpSocket,
    peers: Mutex<HashMap<Token, Arc<Peer>>>,
}

struct Peer {
    /// That of the TCP connection, so that no peer can direct copies at another host.
    ip: IpAddr,
    /// The source of its last datagram.
    port: Mutex<Option<u16>>,
    inbox: Mutex<Inbox>,
    reader: AtomicWaker,
}

impl CopySocket {
    pub fn bind(address: SocketAddr) -> io::Result<Arc<Self>> {
        let udp = std::net::UdpSocket::bind(address)?;
        udp.set_nonblocking(true)?;
        SockRef::from(&udp).set_recv_buffer_size(RECEIVE_BUFFER_BYTES)?;
        let shared = Arc::new(SharedSocket {
            udp: UdpSocket::from_std(udp)?,
            peers: Mutex::default(),
        });
        let task_socket = shared.clone();
        let receiver = TaskGuard::spawn(|cancellation| async move {
            cancellation
                .run_until_cancelled(task_socket.receive_datagrams())
                .await;
        });
        Ok(Arc::new(Self {
            shared,
            _receiver: receiver,
        }))
    }
}

impl SharedSocket {
    async fn receive_datagrams(&self) {
        let mut datagram = [0; MAX_DATAGRAM_BYTES];
        loop {
            if let Ok((length, source)) = self.udp.recv_from(&mut datagram).await {
                self.handle_datagram(source, &datagram[..length]);
            }
        }
    }

    fn handle_datagram(&self, source: SocketAddr, datagram: &[u8]) -> Option<()> {
        let (token, rest) = datagram.split_first_chunk()?;
        let (offset, bytes) = rest.split_first_chunk()?;
        let peer = lock(&self.peers)
            .get(token)
            .filter(|peer| peer.ip == source.ip())?
            .clone();
        *lock(&peer.port) = Some(source.port());
        let is_readable = lock(&peer.inbox).insert_copy(u64::from_be_bytes(*offset), bytes);
        is_readable.then(|| peer.reader.wake())
    }
}

/// One link's use of a socket.
pub(super) struct CopyChannel {
    socket: Arc<CopySocket>,
    token: Token,
    peer: Arc<Peer>,
}

impl CopyChannel {
    pub fn open(
        socket: Arc<CopySocket>,
        token: Token,
        peer_ip: IpAddr,
        peer_port: Option<u16>,
        delivered_bytes: u64,
    ) -> Self {
        let peer = Arc::new(Peer {
            ip: peer_ip,
            port: Mutex::new(peer_port),
            inbox: Mutex::new(Inbox::new(delivered_bytes)),
            reader: AtomicWaker::new(),
        });
        lock(&socket.shared.peers).insert(token, peer.clone());
        Self {
            socket,
            token,
            peer,
        }
    }

    /// Sends a header even for no bytes. A datagram that the kernel refuses is one more lost copy.
    pub fn send_copies(&self, offset: u64, bytes: &[u8]) {
        let Some(port) = *lock(&self.peer.port) else {
            return;
        };
        let (udp, address) = (
            SockRef::from(&self.socket.shared.udp),
            SocketAddr::new(self.peer.ip, port).into(),
        );
        let chunk_bytes = MAX_DATAGRAM_BYTES - HEADER_BYTES;
        for _ in 0..COPY_COUNT {
            for start in (0..bytes.len().max(1)).step_by(chunk_bytes) {
                let chunk = &bytes[start..bytes.len().min(start + chunk_bytes)];
                let chunk_offset = (offset + start as u64).to_be_bytes();
                let _ = udp.send_to_vectored(
                    &[&self.token[..], &chunk_offset, chunk].map(io::IoSlice::new),
                    &address,
                );
            }
        }
    }

    /// See [`Inbox::read_copies`]. A later copy that can be read wakes the task of `context`.
    pub fn read_copies(
        &self,
        context: &Context<'_>,
        delivered_bytes: u64,
        buffer: &mut ReadBuf<'_>,
    ) -> usize {
        self.peer.reader.register(context.waker());
        lock(&self.peer.inbox).read_copies(delivered_bytes, buffer)
    }
}

impl Drop for CopyChannel {
    fn drop(&mut self) {
        lock(&self.socket.shared.peers).remove(&self.token);
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a lock of the copies is poisoned")
}
