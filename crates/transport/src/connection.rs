//! The task of an established link: writes queued frames, delivers received ones, and keeps one
//! periodic timer for heartbeats and the idle timeout.
//!
//! It drives rustls directly, through buffers shared by the thread's links. rustls alone would
//! read 4 KiB per system call, and a buffer per link would dominate the memory of idle links.

use std::{
    cell::RefCell,
    convert::Infallible,
    future::poll_fn,
    io::{self, BufRead, IoSlice, Write},
    iter,
    mem::{self, MaybeUninit},
    pin::{Pin, pin},
    sync::OnceLock,
    task::{Context, Poll, ready},
    time::Duration,
};

use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    sync::mpsc,
    time::{Instant, Interval, MissedTickBehavior},
};
use tokio_util::sync::CancellationToken;

use crate::{
    BoxedStream, EventSink, Link, LinkEvent, LinkOptions, LinkVersion,
    copies::CopyingStream,
    error::LinkError,
    frame::{FrameDecoder, HEARTBEAT},
    handshake::Session,
};

const IO_BUFFER_BYTES: usize = 64 << 10;
/// So many full buffers take about a quarter of a millisecond.
const MAX_OPERATIONS_PER_TURN: usize = 4;
/// Bounds the timer rate that a peer can request through its hello.
const MIN_TICK_PERIOD: Duration = Duration::from_millis(50);
/// A frame of n bytes enters the event channel only while at most this / n events are queued.
/// A channel of capacity c therefore holds at most about this * (1 + ln c) bytes.
const EVENT_CHANNEL_BYTES: usize = 64 << 20;

thread_local! {
    static READ_BUFFER: RefCell<Box<[MaybeUninit<u8>]>> =
        RefCell::new(Box::new_uninit_slice(IO_BUFFER_BYTES));
    static WRITE_BUFFER: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

pub(crate) struct Connection {
    link: Link,
    stream: BoxedStream,
    tls: Box<rustls::Connection>,
    decoder: FrameDecoder,
    ticker: Interval,
    idle_timeout: Duration,
    /// Counted in ticks, so that a suspension of this process is not charged to the peer.
    idle_duration: Duration,
    has_sent_since_tick: bool,
    has_received_since_tick: bool,
    is_heartbeat_due: bool,
    is_flush_due: bool,
}

impl Connection {
    /// Links with the same `tick_origin` and period tick together.
    pub fn new(
        mut session: Session,
        options: &LinkOptions,
        tick_origin: &OnceLock<Instant>,
    ) -> Self {
        let tick_period = options
            .heartbeat_interval
            .min(options.idle_timeout.min(session.peer_idle_timeout) / 4)
            .max(MIN_TICK_PERIOD);
        let first_tick = compute_first_tick(tick_origin, tick_period);
        let mut ticker = tokio::time::interval_at(first_tick, tick_period);
        ticker.set_missed_tick_behavior(MissedTickBehavior::Delay);
        // `poll_write` passes rustls one batch at a time, which is the bound.
        session.tls.set_buffer_limit(None);
        let link = Link::new(
            session.peer_key,
            session.version,
            session.peer_max_frame_bytes,
            options,
        );
        Self {
            stream: session.stream,
            tls: session.tls,
            decoder: FrameDecoder::new(link.clone(), options.max_frame_bytes),
            link,
            ticker,
            idle_timeout: options.idle_timeout,
            idle_duration: Duration::ZERO,
            has_sent_since_tick: false,
            has_received_since_tick: true,
            is_heartbeat_due: false,
            is_flush_due: false,
        }
    }

    pub fn get_link(&self) -> &Link {
        &self.link
    }

    /// Runs the link from `Connected` to `Disconnected`, and returns why it ended.
    /// Calls `on_frames` after each read that completes a frame other than a heartbeat.
    pub async fn run(
        mut self,
        events: &EventSink,
        cancellation: &CancellationToken,
        on_frames: impl Fn(),
    ) -> LinkError {
        let link_id = self.link.get_id();
        let connected = events.send_event(LinkEvent::Connected(self.link.clone()));
        let Some(true) = cancellation.run_until_cancelled(connected).await else {
            return LinkError::ClosedLocally;
        };
        let Err(error) = cancellation
            .run_until_cancelled(self.exchange_frames(events, on_frames))
            .await
            .unwrap_or(Err(LinkError::ClosedLocally));
        drop(self);
        // A closed channel has no receiver left to inform.
        events.send_event(LinkEvent::Disconnected(link_id)).await;
        error
    }

    async fn exchange_frames(
        &mut self,
        events: &EventSink,
        on_frames: impl Fn(),
    ) -> Result<Infallible, LinkError> {
        // Frames can arrive in the same read as the hello.
        self.decode_plaintext()?;
        loop {
            match events {
                EventSink::Channel(sender) => self.send_frames(sender).await?,
                EventSink::Handler(handler) => {
                    // What the handler sends on this link is written below, without a wake-up.
                    self.link.clear_waker();
                    let frames = iter::from_fn(|| self.decoder.pop_frame());
                    handler(
                        &mut frames.map(|frame| LinkEvent::Frame(self.link.get_id(), frame.bytes)),
                    );
                }
            }
            poll_fn(|context| {
                self.drive_output(context)?;
                self.poll_read(context)
            })
            .await?;
            on_frames();
        }
    }

    async fn send_frames(&mut self, events: &mpsc::Sender<LinkEvent>) -> Result<(), LinkError> {
        while let Some(frame) = self.decoder.pop_frame() {
            // Credit bounds the bulk frames, and waiting here would delay the frames after them.
            let charged_bytes = if frame.is_bulk { 0 } else { frame.bytes.len() };
            let max_queued_events = EVENT_CHANNEL_BYTES / charged_bytes.max(1);
            let permit_count = events.max_capacity().saturating_sub(max_queued_events);
            let mut reservation = pin!(events.reserve_many(permit_count.max(1)));
            let mut permits = poll_fn(|context| {
                if let Poll::Ready(permits) = reservation.as_mut().poll(context) {
                    return Poll::Ready(permits.map_err(|_| LinkError::ClosedLocally));
                }
                // Reads are paused by this end, so the peer is not idle.
                self.has_received_since_tick = true;
                self.drive_output(context)?;
                Poll::Pending
            })
            .await?;
            let permit = permits.next().expect("at least one permit was reserved");
            permit.send(LinkEvent::Frame(self.link.get_id(), frame.bytes));
        }
        Ok(())
    }

    /// Handles the timer and writes as much as the stream accepts.
    fn drive_output(&mut self, context: &mut Context<'_>) -> Result<(), LinkError> {
        if !self.link.register_waker(context.waker()) {
            return Err(LinkError::ClosedLocally);
        }
        while self.ticker.poll_tick(context).is_ready() {
            self.is_heartbeat_due = !mem::take(&mut self.has_sent_since_tick);
            if mem::take(&mut self.has_received_since_tick) {
                self.idle_duration = Duration::ZERO;
            } else {
                self.idle_duration += self.ticker.period();
            }
            if self.idle_duration >= self.idle_timeout {
                return Err(LinkError::IdleTimeout(self.idle_timeout));
            }
        }
        if self.link.get_version() >= LinkVersion::V4
            && let Some(stream) = CopyingStream::downcast(&mut self.stream)
            && stream.update_copies(&self.tls, self.decoder.take_loss_notice())
        {
            self.link.queue_loss_notice();
        }
        match self.poll_write(context) {
            Poll::Ready(Err(error)) => Err(error.into()),
            Poll::Ready(Ok(())) | Poll::Pending => Ok(()),
        }
    }

    fn poll_write(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut write_count = 0;
        while self.tls.wants_write() || self.encrypt_batch()? {
            ready!(poll_turn(&mut write_count, context));
            let mut writer = NonBlockingWriter {
                stream: &mut self.stream,
                context,
            };
            match self.tls.write_tls(&mut writer) {
                Ok(0) => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                Ok(_) => self.is_flush_due = true,
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Poll::Pending,
                Err(error) => return Poll::Ready(Err(error)),
            }
        }
        if self.is_flush_due {
            ready!(Pin::new(&mut self.stream).poll_flush(context))?;
            self.is_flush_due = false;
        }
        Poll::Ready(Ok(()))
    }

    /// Passes the next batch of frames to rustls. Returns false if there is nothing to send.
    fn encrypt_batch(&mut self) -> io::Result<bool> {
        WRITE_BUFFER.with_borrow_mut(|batch| {
            batch.clear();
            self.link.fill_batch(batch, IO_BUFFER_BYTES);
            let is_heartbeat_due = mem::take(&mut self.is_heartbeat_due);
            if !batch.is_empty() {
                self.has_sent_since_tick = true;
            } else if is_heartbeat_due {
                batch.extend_from_slice(&HEARTBEAT);
            } else {
                return Ok(false);
            }
            self.tls.writer().write_all(batch)?;
            Ok(true)
        })
    }

    /// Reads until a frame is complete. After a short read tokio returns `Pending` without a
    /// system call, so a wake-up costs one read.
    fn poll_read(&mut self, context: &mut Context<'_>) -> Poll<Result<(), LinkError>> {
        READ_BUFFER.with_borrow_mut(|buffer| {
            let mut buffer = ReadBuf::uninit(buffer);
            let mut read_count = 0;
            while !self.decoder.has_frames() {
                ready!(poll_turn(&mut read_count, context));
                buffer.clear();
                ready!(Pin::new(&mut self.stream).poll_read(context, &mut buffer))?;
                self.has_received_since_tick = true;
                self.decrypt_records(buffer.filled())?;
            }
            Poll::Ready(Ok(()))
        })
    }

    /// An empty `ciphertext` is the end of the stream.
    fn decrypt_records(&mut self, mut ciphertext: &[u8]) -> Result<(), LinkError> {
        loop {
            if self.tls.read_tls(&mut ciphertext)? == 0 {
                return Err(LinkError::ClosedByPeer);
            }
            self.tls.process_new_packets()?;
            self.decode_plaintext()?;
            if ciphertext.is_empty() {
                return Ok(());
            }
        }
    }

    fn decode_plaintext(&mut self) -> Result<(), LinkError> {
        let mut reader = self.tls.reader();
        // An error or an empty chunk means that no plaintext is buffered.
        while let Ok(chunk @ [_, ..]) = reader.fill_buf() {
            let byte_count = chunk.len();
            self.decoder.push_bytes(chunk)?;
            reader.consume(byte_count);
        }
        Ok(())
    }
}

/// Returns a time within one `period` from now.
fn compute_first_tick(origin: &OnceLock<Instant>, period: Duration) -> Instant {
    let now = Instant::now();
    // A random phase spreads the heartbeats of links that were established together.
    let origin = *origin.get_or_init(|| now + period.mul_f64(rand::random()));
    let offset_ns = (origin.saturating_duration_since(now).as_nanos() as i128)
        - (now.saturating_duration_since(origin).as_nanos() as i128);
    now + Duration::from_nanos(offset_ns.rem_euclid(period.as_nanos() as i128) as u64)
}

/// Counts one read or write, or lets the thread's other tasks and sockets go first. tokio alone
/// allows 128 in a row, which for a large message take as long as several commits (P9).
fn poll_turn(operation_count: &mut usize, context: &mut Context<'_>) -> Poll<()> {
    *operation_count += 1;
    match *operation_count > MAX_OPERATIONS_PER_TURN {
        true => pin!(tokio::task::yield_now()).poll(context),
        false => Poll::Ready(()),
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.link.close();
    }
}

/// Presents an asynchronous stream as the `Write` that rustls expects.
struct NonBlockingWriter<'a, 'b> {
    stream: &'a mut BoxedStream,
    context: &'a mut Context<'b>,
}

impl Write for NonBlockingWriter<'_, '_> {
    fn write(&mut self, buffer: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(buffer)])
    }

    fn write_vectored(&mut self, buffers: &[IoSlice<'_>]) -> io::Result<usize> {
        let stream = Pin::new(&mut *self.stream);
        let result = match buffers {
            // `send` skips the file layer that `writev` goes through.
            [buffer] => stream.poll_write(self.context, buffer),
            _ => stream.poll_write_vectored(self.context, buffers),
        };
        match result {
            Poll::Ready(result) => result,
            Poll::Pending => Err(io::ErrorKind::WouldBlock.into()),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn links_with_one_origin_tick_together_and_within_a_period() {
        let (origin, period) = (OnceLock::new(), Duration::from_secs(20));
        let first_tick = compute_first_tick(&origin, period);
        for _ in 0..30 {
            tokio::time::advance(Duration::from_millis(1700)).await;
            let tick = compute_first_tick(&origin, period);
            assert!((Instant::now()..Instant::now() + period).contains(&tick));
            assert_eq!((tick - first_tick).as_nanos() % period.as_nanos(), 0);
        }
    }
}
