//! The staged close of RFC 9112, section 9.6.
//!
//! Closing a socket with unread input resets the connection, and a client that is still sending
//! a rejected body would see the reset instead of the 401 or 413.

use std::{
    io::{self, IoSlice},
    mem::MaybeUninit,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    task::{Context, Poll, ready},
    time::Duration,
};

use frostproof_transport::enlarge_receive_window;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
    time::Sleep,
};

pub(crate) const LINGER_TIMEOUT: Duration = Duration::from_secs(5);

/// A stream whose shutdown discards input until the client closes or [`LINGER_TIMEOUT`] passes.
pub(crate) struct LingeringStream {
    stream: TcpStream,
    linger_timer: Option<Pin<Box<Sleep>>>,
    /// Set it to enlarge the receive window at the next read, once the HTTP library owns the stream.
    pub needs_large_window: Arc<AtomicBool>,
}

impl LingeringStream {
    pub fn new(stream: TcpStream) -> Self {
        Self {
            stream,
            linger_timer: None,
            needs_large_window: Arc::default(),
        }
    }
}

impl AsyncRead for LingeringStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.needs_large_window.swap(false, Ordering::Relaxed) {
            enlarge_receive_window(&self.stream)?;
        }
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl AsyncWrite for LingeringStream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, buffer)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffers: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, buffers)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let Self {
            stream,
            linger_timer,
            ..
        } = self.get_mut();
        if linger_timer.is_none() {
            ready!(Pin::new(&mut *stream).poll_shutdown(context))?;
        }
        let timer =
            linger_timer.get_or_insert_with(|| Box::pin(tokio::time::sleep(LINGER_TIMEOUT)));
        let mut discarded = [MaybeUninit::uninit(); 16 << 10];
        while timer.as_mut().poll(context).is_pending() {
            let mut buffer = ReadBuf::uninit(&mut discarded);
            ready!(Pin::new(&mut *stream).poll_read(context, &mut buffer))?;
            if buffer.filled().is_empty() {
                break;
            }
        }
        Poll::Ready(Ok(()))
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use socket2::SockRef;
    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        net::TcpListener,
    };

    use super::*;

    #[tokio::test]
    async fn receive_buffer_grows_only_on_request() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let mut client = TcpStream::connect(address).await.unwrap();
        let mut stream = LingeringStream::new(listener.accept().await.unwrap().0);
        for is_requested in [false, true] {
            (stream.needs_large_window).store(is_requested, Ordering::Relaxed);
            client.write_u8(1).await.unwrap();
            stream.read_u8().await.unwrap();
            let size_bytes = SockRef::from(&stream.stream).recv_buffer_size().unwrap();
            assert_eq!(size_bytes >= 2 << 20, is_requested, "{size_bytes} bytes");
        }
    }
}
