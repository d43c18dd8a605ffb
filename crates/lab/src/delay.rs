//! Adds a round trip to every link that a node dials.
//!
//! The whole delay is applied to the bytes that the node writes. For a node whose links are all
//! delayed, that is indistinguishable from half the delay in each direction, and it costs one
//! timer wake-up per exchange where the symmetric form costs two (journal/decisions/lab-measurement.md).

use std::{
    collections::VecDeque,
    io::{self, IoSlice},
    pin::Pin,
    task::{Context, Poll, ready},
    time::{Duration, Instant},
};

use bytes::{Buf, Bytes};
use frostproof_node::PreciseTimer;
use frostproof_transport::{BoxedStream, Connector, StreamFuture, TcpConnector};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// Plays the part of the TCP window.
const MAX_IN_FLIGHT_BYTES: usize = 4 << 20;

pub struct DelayingConnector {
    pub round_trip: Duration,
}

impl Connector for DelayingConnector {
    fn connect<'a>(&'a self, address: &'a str) -> StreamFuture<'a> {
        Box::pin(async move {
            // The TCP handshake.
            tokio::time::sleep(self.round_trip).await;
            let stream = TcpConnector.connect(address).await?;
            Ok(Box::new(DelayedStream::new(stream, self.round_trip)) as BoxedStream)
        })
    }
}

struct DelayedStream {
    inner: BoxedStream,
    delay: Duration,
    in_flight: VecDeque<(Instant, Bytes)>,
    in_flight_bytes: usize,
    timer: PreciseTimer,
}

impl DelayedStream {
    fn new(inner: BoxedStream, delay: Duration) -> Self {
        Self {
            inner,
            delay,
            in_flight: VecDeque::new(),
            in_flight_bytes: 0,
            timer: PreciseTimer::default(),
        }
    }

    /// Writes the chunks that are due. Ready once no chunk is in flight.
    fn poll_delivery(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while let Some((deadline, chunk)) = self.in_flight.front_mut() {
            ready!(self.timer.poll_deadline(context, *deadline))?;
            let byte_count = ready!(Pin::new(&mut self.inner).poll_write(context, chunk))?;
            if byte_count == 0 {
                return Poll::Ready(Err(io::ErrorKind::WriteZero.into()));
            }
            self.in_flight_bytes -= byte_count;
            chunk.advance(byte_count);
            if chunk.is_empty() {
                self.in_flight.pop_front();
            }
        }
        Pin::new(&mut self.inner).poll_flush(context)
    }
}

impl AsyncRead for DelayedStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.inner).poll_read(context, buffer)
    }
}

/// Like any buffered writer, it makes progress only while the owner writes or flushes.
impl AsyncWrite for DelayedStream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(buffer)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffers: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        if self.in_flight_bytes >= MAX_IN_FLIGHT_BYTES {
            let _ = self.poll_delivery(context)?;
            if self.in_flight_bytes >= MAX_IN_FLIGHT_BYTES {
                return Poll::Pending;
            }
        }
        let byte_count = buffers.iter().map(|buffer| buffer.len()).sum();
        if byte_count > 0 {
            let mut chunk = Vec::with_capacity(byte_count);
            for buffer in buffers {
                chunk.extend_from_slice(buffer);
            }
            let deadline = Instant::now() + self.delay;
            self.in_flight.push_back((deadline, chunk.into()));
            self.in_flight_bytes += byte_count;
        }
        Poll::Ready(Ok(byte_count))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll_delivery(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_delivery(context))?;
        Pin::new(&mut self.inner).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[tokio::test]
    async fn delivers_more_than_a_window_in_order_and_never_early() {
        let delay = Duration::from_millis(30);
        let (near, mut far) = tokio::io::duplex(4096);
        let mut stream = DelayedStream::new(Box::new(near), delay);
        let expected: Vec<u8> = (0..2 * MAX_IN_FLIGHT_BYTES)
            .map(|index| (index % 251) as u8)
            .collect();
        let start = Instant::now();
        let write = async {
            for chunk in expected.chunks(100_000) {
                stream.write_all(chunk).await.unwrap();
            }
            stream.shutdown().await.unwrap();
        };
        let read = async {
            let mut received = vec![far.read_u8().await.unwrap()];
            assert!(start.elapsed() >= delay);
            far.read_to_end(&mut received).await.unwrap();
            received
        };
        assert!(tokio::join!(write, read).1 == expected);
        assert!(start.elapsed() >= 2 * delay);
    }
}
