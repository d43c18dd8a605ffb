//! Hides packet loss: on a lossy link, each small write to the TCP stream is also sent as datagrams.
//!
//! A datagram holds ciphertext and its offset in the stream, and the receiver takes each byte from the copy that
//! arrives first. So TLS still sees one ordered stream, and TCP still delivers everything if no datagram arrives.
//! Only bytes that TCP has accepted are copied, so its congestion control limits the datagrams too.
//! See `journal/decisions/datagram-copies.md`.

mod inbox;
mod loss;
mod socket;
#[cfg(test)]
mod tests;

use std::{
    any::Any,
    io::{self, IoSlice},
    net::SocketAddr,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};

use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
    time::Instant,
};

use self::{
    loss::LossDetector,
    socket::{CopyChannel, CopySocket, Token},
};
pub(crate) use self::{loss::TcpCounters, socket::CopyListener};
use crate::{
    BoxedStream,
    tcp::{enlarge_receive_window, read_tcp_counters, select_loss_tolerant_control},
};

/// A longer write takes TCP several round trips on a lossy link anyway.
const MAX_COPIED_WRITE_BYTES: usize = 16 << 10;
/// Each check is one system call.
const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// How long one notice of the listener makes both ends send copies. It covers two heartbeats.
const LEASE_DURATION: Duration = Duration::from_secs(90);
const NOTICE_INTERVAL: Duration = Duration::from_secs(20);
const TOKEN_LABEL: &[u8] = b"EXPORTER-frostproof-copies";

enum Role {
    Dialer,
    /// Without a socket, it never asks for copies.
    Listener(Option<Arc<CopyListener>>),
}

/// A TCP stream that can add copies.
///
/// Either end sends a *loss notice* while it finds the link lossy, and the listener also answers one. The dialer
/// then sends the first datagram, which opens its NAT or firewall for the listener's.
pub(crate) struct CopyingStream {
    tcp: TcpStream,
    role: Role,
    written_bytes: u64,
    tcp_read_bytes: u64,
    /// Ahead of `tcp_read_bytes` by the bytes that only a copy has brought so far.
    delivered_bytes: u64,
    detector: LossDetector,
    next_check_at: Instant,
    next_notice_at: Instant,
    /// With the end of its lease.
    channel: Option<(CopyChannel, Instant)>,
}

impl CopyingStream {
    pub fn from_dialed(tcp: TcpStream) -> Self {
        Self::new(tcp, Role::Dialer)
    }

    pub fn from_accepted(tcp: TcpStream, listener: Option<Arc<CopyListener>>) -> Self {
        Self::new(tcp, Role::Listener(listener))
    }

    fn new(tcp: TcpStream, role: Role) -> Self {
        let now = Instant::now();
        Self {
            tcp,
            role,
            written_bytes: 0,
            tcp_read_bytes: 0,
            delivered_bytes: 0,
            detector: LossDetector::default(),
            next_check_at: now,
            next_notice_at: now,
            channel: None,
        }
    }

    /// Returns `None` for a simulated or relayed stream.
    pub fn downcast(stream: &mut BoxedStream) -> Option<&mut Self> {
        (&mut **stream as &mut dyn Any).downcast_mut()
    }

    /// Lets the current runtime poll the socket of `stream`, if it is a TCP stream.
    pub fn move_to_current_runtime(mut stream: BoxedStream) -> io::Result<BoxedStream> {
        if Self::downcast(&mut stream).is_none() {
            return Ok(stream);
        }
        let mut stream: Box<Self> = (stream as Box<dyn Any>)
            .downcast()
            .expect("the type matches");
        stream.tcp = TcpStream::from_std(stream.tcp.into_std()?)?;
        Ok(stream)
    }

    /// Does nothing unless `stream` is a TCP stream.
    pub fn enlarge_receive_window(stream: &mut BoxedStream) -> io::Result<()> {
        Self::downcast(stream).map_or(Ok(()), |stream| enlarge_receive_window(&stream.tcp))
    }

    /// Starts and stops the copies. Call it before each write. Returns whether to send a loss notice.
    pub fn update_copies(&mut self, tls: &rustls::Connection, has_received_notice: bool) -> bool {
        let now = Instant::now();
        let mut is_lossy = false;
        if now >= self.next_check_at {
            self.next_check_at = now + CHECK_INTERVAL;
            self.channel.take_if(|(_, lease_end)| now >= *lease_end);
            is_lossy = self.detect_loss();
        }
        let is_notice_due = now >= self.next_notice_at;
        let (must_notify, must_renew) = match &self.role {
            Role::Dialer => (is_lossy && is_notice_due, has_received_notice),
            Role::Listener(listener) => {
                let is_due =
                    listener.is_some() && (is_lossy || has_received_notice) && is_notice_due;
                (is_due, is_due)
            }
        };
        if must_renew && let Err(error) = self.renew_lease(tls, now) {
            tracing::debug!(%error, "cannot send copies on a lossy link");
        }
        if must_notify {
            self.next_notice_at = now + NOTICE_INTERVAL;
        }
        must_notify
    }

    fn detect_loss(&mut self) -> bool {
        let shared_loss = match &self.role {
            Role::Dialer => None,
            Role::Listener(Some(listener)) => Some(&listener.shared_loss),
            Role::Listener(None) => return false,
        };
        read_tcp_counters(&self.tcp)
            .is_some_and(|counters| self.detector.check_counters(counters, shared_loss))
    }

    fn renew_lease(&mut self, tls: &rustls::Connection, now: Instant) -> io::Result<()> {
        let channel = match self.channel.take() {
            Some((channel, _)) => channel,
            None => self.open_channel(tls)?,
        };
        // Tells the listener this end's port.
        channel.send_copies(self.written_bytes, &[]);
        self.channel = Some((channel, now + LEASE_DURATION));
        Ok(())
    }

    fn open_channel(&self, tls: &rustls::Connection) -> io::Result<CopyChannel> {
        let token: Token = (tls.export_keying_material(Token::default(), TOKEN_LABEL, None))
            .map_err(io::Error::other)?;
        let peer_address = self.tcp.peer_addr()?;
        tracing::debug!(%peer_address, "sending copies on a lossy link");
        select_loss_tolerant_control(&self.tcp);
        let (socket, peer_port) = match &self.role {
            Role::Listener(Some(listener)) => (listener.socket.clone(), None),
            _ => (
                CopySocket::bind(SocketAddr::new(self.tcp.local_addr()?.ip(), 0))?,
                Some(peer_address.port()),
            ),
        };
        Ok(CopyChannel::open(
            socket,
            token,
            peer_address.ip(),
            peer_port,
            self.delivered_bytes,
        ))
    }

    fn copy_write(&mut self, buffers: &[IoSlice<'_>], byte_count: usize) {
        if let Some((channel, _)) = self
            .channel
            .as_ref()
            .filter(|_| byte_count <= MAX_COPIED_WRITE_BYTES)
        {
            let mut bytes = Vec::with_capacity(byte_count);
            for buffer in buffers {
                bytes.extend_from_slice(&buffer[..buffer.len().min(byte_count - bytes.len())]);
            }
            channel.send_copies(self.written_bytes, &bytes);
        }
        self.written_bytes += byte_count as u64;
    }

    /// Reads TCP's bytes that no copy has brought. Like any read, it adds none at the end of the stream.
    fn poll_read_tcp(
        &mut self,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let start = buffer.filled().len();
        loop {
            ready!(Pin::new(&mut self.tcp).poll_read(context, buffer))?;
            let read_count = buffer.filled().len() - start;
            let known_count =
                (self.delivered_bytes - self.tcp_read_bytes).min(read_count as u64) as usize;
            self.tcp_read_bytes += read_count as u64;
            if known_count > 0 {
                buffer
                    .filled_mut()
                    .copy_within(start + known_count.., start);
                buffer.set_filled(start + read_count - known_count);
            }
            if known_count < read_count || read_count == 0 {
                self.delivered_bytes = self.delivered_bytes.max(self.tcp_read_bytes);
                return Poll::Ready(Ok(()));
            }
        }
    }
}

impl AsyncRead for CopyingStream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let stream = self.get_mut();
        let tcp_result = stream.poll_read_tcp(context, buffer)?;
        let Some((channel, _)) = &stream.channel else {
            return tcp_result.map(Ok);
        };
        let copied_count = channel.read_copies(context, stream.delivered_bytes, buffer);
        stream.delivered_bytes += copied_count as u64;
        match copied_count {
            0 => tcp_result.map(Ok),
            _ => Poll::Ready(Ok(())),
        }
    }
}

impl AsyncWrite for CopyingStream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &[u8],
    ) -> Poll<io::Result<usize>> {
        let byte_count = ready!(Pin::new(&mut self.tcp).poll_write(context, buffer))?;
        self.copy_write(&[IoSlice::new(buffer)], byte_count);
        Poll::Ready(Ok(byte_count))
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffers: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let byte_count = ready!(Pin::new(&mut self.tcp).poll_write_vectored(context, buffers))?;
        self.copy_write(buffers, byte_count);
        Poll::Ready(Ok(byte_count))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.tcp).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.tcp).poll_shutdown(context)
    }
}
