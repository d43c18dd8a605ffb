//! Carries one connection's bytes as TCP would under the link's conditions.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use frostproof_node::PreciseTimer;
use frostproof_transport::BoxedStream;
use futures::{SinkExt, StreamExt, channel::mpsc, future::poll_fn};
use tokio::{
    io::{AsyncRead, AsyncWriteExt, ReadBuf, ReadHalf, WriteHalf},
    time::{Instant, sleep, timeout_at},
};

use super::rules::RuleFile;

pub(super) const CHUNK_BYTES: usize = 32 << 10;
/// Plays the part of the TCP window.
const MAX_IN_FLIGHT_CHUNK_COUNT: usize = 256;
/// Each small write is a chunk, and a busy link between regions must hold all of one delay.
const MAX_DELAYED_CHUNK_COUNT: usize = 16 * MAX_IN_FLIGHT_CHUNK_COUNT;
const HEAL_POLL_INTERVAL: Duration = Duration::from_millis(200);
const PACKET_BYTES: usize = 1448;
/// Linux's minimum. It applies to a lost packet that no later packet follows.
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);

#[derive(Clone)]
pub(super) struct Link {
    rules: Arc<RuleFile>,
    sender: Arc<str>,
    receiver: Arc<str>,
    /// Between the regions of the two ends. The rules add to it.
    round_trip: Duration,
}

struct Chunk {
    bytes: Bytes,
    arrives_at: Instant,
    is_lost: bool,
}

impl Link {
    pub fn new(rules: Arc<RuleFile>, dialer: &str, listener: &str, round_trip: Duration) -> Self {
        Self {
            rules,
            sender: dialer.into(),
            receiver: listener.into(),
            round_trip,
        }
    }

    fn reverse_direction(&self) -> Self {
        Self::new(
            self.rules.clone(),
            &self.receiver,
            &self.sender,
            self.round_trip,
        )
    }

    pub async fn wait_for_handshake(&self) {
        self.wait_until_healed().await;
        self.reverse_direction().wait_until_healed().await;
        if !self.round_trip.is_zero() {
            sleep(self.round_trip).await;
        }
    }

    /// Returns when either end has closed and the other has been told.
    pub async fn relay_streams(self, dialer: BoxedStream, listener: BoxedStream) {
        let (dialer, listener) = (tokio::io::split(dialer), tokio::io::split(listener));
        let reverse = self.reverse_direction();
        tokio::select! {
            () = self.relay_direction(dialer.0, listener.1) => {}
            () = reverse.relay_direction(listener.0, dialer.1) => {}
        }
    }

    async fn relay_direction(&self, input: ReadHalf<BoxedStream>, output: WriteHalf<BoxedStream>) {
        let (sender, receiver) = mpsc::channel(match self.round_trip.is_zero() {
            true => MAX_IN_FLIGHT_CHUNK_COUNT,
            false => MAX_DELAYED_CHUNK_COUNT,
        });
        tokio::join!(
            self.send_chunks(input, sender),
            self.deliver_chunks(receiver, output)
        );
    }

    async fn send_chunks(&self, mut input: ReadHalf<BoxedStream>, mut chunks: mpsc::Sender<Chunk>) {
        let mut transmitted_at = Instant::now();
        while let Some(bytes) = read_chunk(&mut input).await {
            let conditions = self.rules.get_conditions(&self.sender, &self.receiver);
            transmitted_at = transmitted_at.max(Instant::now())
                + Duration::from_secs_f64(bytes.len() as f64 * conditions.seconds_per_byte);
            let packet_count = bytes.len().div_ceil(PACKET_BYTES) as i32;
            let chunk = Chunk {
                bytes,
                arrives_at: transmitted_at + self.round_trip / 2 + conditions.delay,
                is_lost: !rand::random_bool((1.0 - conditions.loss_fraction).powi(packet_count)),
            };
            if chunks.send(chunk).await.is_err() {
                return;
            }
        }
    }

    /// A write error is ignored: the sender learns of it through the other direction, if that is open.
    async fn deliver_chunks(
        &self,
        chunks: mpsc::Receiver<Chunk>,
        mut output: WriteHalf<BoxedStream>,
    ) {
        let mut chunks = std::pin::pin!(chunks.peekable());
        let mut timer = PreciseTimer::default();
        while let Some(mut chunk) = chunks.next().await {
            if chunk.is_lost {
                // The arrival of the next packet triggers a fast retransmission.
                let timeout = chunk.arrives_at + RETRANSMISSION_TIMEOUT;
                let next = flush_during(&mut output, timeout_at(timeout, chunks.as_mut().peek()));
                chunk.arrives_at = (next.await.ok().flatten())
                    .map_or(timeout, |next| next.arrives_at.min(timeout));
            }
            let arrival = poll_fn(|context| timer.poll_deadline(context, chunk.arrives_at.into()));
            if let Err(error) = flush_during(&mut output, arrival).await {
                eprintln!(
                    "cannot delay the link from {} to {}: {error}",
                    self.sender, self.receiver
                );
                return;
            }
            flush_during(&mut output, self.wait_until_healed()).await;
            let _ = output.write_all(&chunk.bytes).await;
            drop(chunk);
            flush_during(&mut output, chunks.as_mut().peek()).await;
        }
        let _ = output.flush().await;
        self.wait_until_healed().await;
    }

    async fn wait_until_healed(&self) {
        while (self.rules.get_conditions(&self.sender, &self.receiver)).is_cut {
            sleep(HEAL_POLL_INTERVAL).await;
        }
    }
}

/// A delayed stream makes progress only while it is flushed, and a flush takes its whole delay.
async fn flush_during<T>(output: &mut WriteHalf<BoxedStream>, wait: impl Future<Output = T>) -> T {
    let flush = async {
        let _ = output.flush().await;
        std::future::pending().await
    };
    tokio::select! {
        biased;
        value = wait => value,
        value = flush => value,
    }
}

/// Holds no buffer while it waits, since a cluster has tens of thousands of idle links.
async fn read_chunk(input: &mut ReadHalf<BoxedStream>) -> Option<Bytes> {
    poll_fn(|context| {
        let mut storage = [std::mem::MaybeUninit::uninit(); CHUNK_BYTES];
        let mut buffer = ReadBuf::uninit(&mut storage);
        let poll = std::pin::Pin::new(&mut *input).poll_read(context, &mut buffer);
        poll.map(|_| {
            Some(Bytes::copy_from_slice(buffer.filled())).filter(|bytes| !bytes.is_empty())
        })
    })
    .await
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, DuplexStream};

    use super::*;
    use crate::{
        clock::get_unix_ms,
        network::{Direction, LinkConditions, LinkRule, append_link_rule},
    };

    /// The conditions apply to what `a` sends to `b`.
    fn connect_pair(
        listener: &str,
        end_unix_ms: u64,
        conditions: LinkConditions,
    ) -> (DuplexStream, DuplexStream, tempfile::TempDir) {
        let directory = tempfile::tempdir().unwrap();
        let rule = LinkRule {
            unix_ms: 0..end_unix_ms,
            nodes: ["a".to_owned()].into(),
            peers: ["b".to_owned()].into(),
            direction: Direction::Send,
            conditions,
        };
        append_link_rule(directory.path(), rule).unwrap();
        let rules = Arc::new(RuleFile::new(directory.path()));
        let link = Link::new(rules, "a", listener, Duration::ZERO);
        let (near, far) = (tokio::io::duplex(4096), tokio::io::duplex(4096));
        tokio::spawn(link.relay_streams(Box::new(near.1), Box::new(far.1)));
        (near.0, far.0, directory)
    }

    async fn transfer_bytes(sender: &mut DuplexStream, receiver: &mut DuplexStream, count: usize) {
        let expected = Vec::from_iter((0..count).map(|index| index as u8));
        let mut received = vec![0; count];
        tokio::try_join!(
            sender.write_all(&expected),
            receiver.read_exact(&mut received)
        )
        .unwrap();
        assert!(received == expected);
    }

    const CUT: LinkConditions = LinkConditions {
        is_cut: true,
        delay: Duration::ZERO,
        loss_fraction: 0.0,
        seconds_per_byte: 0.0,
    };

    #[tokio::test]
    async fn cut_spares_the_other_direction_and_other_peers() {
        let (mut a, mut b, _directory) = connect_pair("b", u64::MAX, CUT);
        transfer_bytes(&mut b, &mut a, 10).await;
        let (mut a, mut c, _directory) = connect_pair("c", u64::MAX, CUT);
        transfer_bytes(&mut a, &mut c, 10).await;
    }

    #[tokio::test]
    async fn cut_holds_bytes_and_the_close_until_it_heals() {
        for byte_count in [10, 0] {
            let end_unix_ms = get_unix_ms() + 500;
            let (mut a, mut b, _directory) = connect_pair("b", end_unix_ms, CUT);
            a.write_all(&vec![1; byte_count]).await.unwrap();
            drop(a);
            assert_eq!(b.read(&mut [0; 10]).await.unwrap(), byte_count);
            assert!(get_unix_ms() >= end_unix_ms);
        }
    }

    #[tokio::test]
    async fn delay_bandwidth_limit_and_loss_never_deliver_early() {
        let open = LinkConditions::default();
        for (conditions, byte_count) in [
            (
                LinkConditions {
                    delay: Duration::from_millis(200),
                    ..open
                },
                10,
            ),
            (
                LinkConditions {
                    seconds_per_byte: 2.1e-6,
                    ..open
                },
                100_000,
            ),
            (
                LinkConditions {
                    loss_fraction: 1.0,
                    ..open
                },
                10,
            ),
        ] {
            let (mut a, mut b, _directory) = connect_pair("b", u64::MAX, conditions);
            let started_at = Instant::now();
            transfer_bytes(&mut a, &mut b, byte_count).await;
            assert!(
                started_at.elapsed() >= Duration::from_millis(200),
                "{conditions:?}"
            );
        }
    }
}
