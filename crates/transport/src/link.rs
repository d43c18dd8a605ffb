//! The handle of one connection, and the bounds of its send queue.

use std::{
    fmt,
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicU64, AtomicUsize, Ordering},
    },
    task::Waker,
    time::Duration,
};

use atomic_waker::AtomicWaker;
use bytes::Bytes;
use tokio::{sync::Notify, time::Instant};

use crate::{
    LinkOptions, PeerKey,
    error::LinkError,
    frame::MAX_LENGTH,
    send_queue::{FRAME_OVERHEAD_BYTES, PIECE_BYTES, SendQueue},
};

/// Bulk frames share their memory with the sender's other links and with its own state, whose
/// bounds are lower. One owner may use half of this.
const MAX_QUEUED_BULK_BYTES: usize = 256 << 20;

/// The highest version that both ends know. It determines which messages the frames may hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum LinkVersion {
    /// Release 0.3.0. Lower versions are refused.
    V3,
    /// Release 0.4.0.
    V4,
    V5,
}

/// Identifies a link within this process. A later link has a greater id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(pub u64);

impl fmt::Display for LinkId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// Each link reports `Connected`, its frames, and `Disconnected`, in this order.
///
/// A full event channel pauses the link's reads, not its writes. A listener can report a peer's
/// new link before `Disconnected` of that peer's old one.
#[derive(Debug)]
pub enum LinkEvent {
    Connected(Link),
    Frame(LinkId, Bytes),
    Disconnected(LinkId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SendError {
    #[error("the link is closed")]
    Closed,
    #[error("the send queue reached max_queued_bytes ({max_queued_bytes})")]
    QueueFull { max_queued_bytes: usize },
    /// The link stays open.
    #[error(
        "a frame of {frame_bytes} bytes is over the peer's max_frame_bytes ({max_frame_bytes})"
    )]
    FrameTooLarge {
        frame_bytes: usize,
        max_frame_bytes: usize,
    },
}

/// One authenticated connection. Dropping the handles does not close it.
#[derive(Clone)]
pub struct Link(Arc<LinkState>);

struct LinkState {
    id: LinkId,
    peer_key: PeerKey,
    version: LinkVersion,
    peer_max_frame_bytes: usize,
    max_frame_bytes: usize,
    max_queued_bytes: usize,
    queue: Mutex<QueueState>,
    queue_drained: Notify,
    // A forwarded frame returns its credit while `queue` is locked, so these need no lock.
    connection_waker: AtomicWaker,
    /// The bytes of pieces that the peer may still send.
    peer_credit_bytes: AtomicUsize,
    /// Credit that has been returned since the last batch.
    returned_bytes: AtomicUsize,
}

struct QueueState {
    frames: SendQueue,
    is_closed: bool,
    has_waiting_senders: bool,
    last_piece_received_at: Option<Instant>,
}

impl Link {
    pub(crate) fn new(
        peer_key: PeerKey,
        version: LinkVersion,
        peer_max_frame_bytes: usize,
        options: &LinkOptions,
    ) -> Self {
        static NEXT_ID: AtomicU64 = AtomicU64::new(1);
        let max_frame_bytes = options.max_frame_bytes.min(MAX_LENGTH as usize);
        Self(Arc::new(LinkState {
            id: LinkId(NEXT_ID.fetch_add(1, Ordering::Relaxed)),
            peer_key,
            version,
            peer_max_frame_bytes,
            max_frame_bytes,
            max_queued_bytes: options.max_queued_bytes,
            queue: Mutex::new(QueueState {
                frames: SendQueue::new(peer_max_frame_bytes),
                is_closed: false,
                has_waiting_senders: false,
                last_piece_received_at: None,
            }),
            queue_drained: Notify::new(),
            connection_waker: AtomicWaker::new(),
            peer_credit_bytes: max_frame_bytes.into(),
            returned_bytes: AtomicUsize::new(0),
        }))
    }

    pub fn get_version(&self) -> LinkVersion {
        self.0.version
    }

    pub fn get_id(&self) -> LinkId {
        self.0.id
    }

    pub fn get_peer_key(&self) -> PeerKey {
        self.0.peer_key
    }

    pub fn is_closed(&self) -> bool {
        self.lock_queue().is_closed
    }

    /// Queues `frame` without blocking. A full queue closes the link, because the peer would
    /// otherwise miss a frame unknowingly.
    ///
    /// Frames queued before the link's task next runs share one TLS record and one write.
    pub fn send(&self, frame: Bytes) -> Result<(), SendError> {
        let max_queued_bytes = self.0.max_queued_bytes;
        if self.try_enqueue(frame, max_queued_bytes)?.is_none() {
            return Ok(());
        }
        tracing::warn!(
            peer_key = hex::encode(self.0.peer_key),
            max_queued_bytes,
            "closing a link whose send queue is full"
        );
        self.close();
        Err(SendError::QueueFull { max_queued_bytes })
    }

    /// Queues `frame`, waiting while the queue is over half full. The other half stays available
    /// to [`Link::send`]. Cancelling the future sends nothing.
    pub async fn send_with_backpressure(&self, mut frame: Bytes) -> Result<(), SendError> {
        loop {
            let queue_drained = self.0.queue_drained.notified();
            match self.try_enqueue(frame, self.0.max_queued_bytes / 2)? {
                None => return Ok(()),
                Some(rejected) => frame = rejected,
            }
            queue_drained.await;
        }
    }

    /// Like [`Link::send`], but a large `frame` may be overtaken by later ones. It waits for the
    /// peer's credit, takes turns with the large frames of other owners, and travels in pieces.
    ///
    /// A full queue drops a large frame and keeps the link, so the caller needs a timeout.
    pub fn send_bulk(&self, owner: [u8; 32], frame: Bytes) -> Result<(), SendError> {
        if frame.len() <= PIECE_BYTES {
            return self.send(frame);
        }
        let mut queue = self.lock_queue_for(&frame)?;
        let bulk_frames = &queue.frames.bulk_frames;
        let weighted_bytes = bulk_frames.get_total_cost() + bulk_frames.get_owner_cost(&owner);
        if weighted_bytes as usize >= MAX_QUEUED_BULK_BYTES {
            return Err(SendError::QueueFull {
                max_queued_bytes: MAX_QUEUED_BULK_BYTES,
            });
        }
        queue.frames.push_bulk(owner, frame);
        drop(queue);
        self.0.connection_waker.wake();
        Ok(())
    }

    /// Returns whether the receiver of a bulk frame, in either direction, has yet to drop it. Its bytes
    /// may fill the network's buffers, which no frame overtakes.
    pub fn has_bulk_transfer(&self) -> bool {
        self.has_outgoing_bulk_transfer()
            || self.0.peer_credit_bytes.load(Ordering::Relaxed) < self.0.max_frame_bytes
    }

    /// Like [`Link::has_bulk_transfer`], for the frames that this end sends.
    pub fn has_outgoing_bulk_transfer(&self) -> bool {
        let queue = self.lock_queue();
        !queue.frames.bulk_frames.is_empty()
            || queue.frames.credit_bytes < self.0.peer_max_frame_bytes
    }

    /// Returns whether a piece of a bulk frame arrived within `max_age`. The peer's other frames may be
    /// waiting behind such pieces in the network's buffers.
    pub fn has_recent_piece(&self, max_age: Duration) -> bool {
        (self.lock_queue().last_piece_received_at).is_some_and(|time| time.elapsed() < max_age)
    }

    /// Returns whether the last queued frame is being written.
    pub fn is_drained(&self) -> bool {
        self.lock_queue().frames.is_drained()
    }

    /// Returns once the last queued frame is being written, or the link is closed.
    pub async fn wait_until_drained(&self) {
        loop {
            let queue_drained = self.0.queue_drained.notified();
            {
                let mut queue = self.lock_queue();
                if queue.frames.is_drained() {
                    return;
                }
                queue.has_waiting_senders = true;
            }
            queue_drained.await;
        }
    }

    /// Closes the link and discards its queued frames. A dialer then reconnects.
    pub fn close(&self) {
        let mut queue = self.lock_queue();
        queue.is_closed = true;
        queue.frames = SendQueue::new(0);
        drop(queue);
        self.0.connection_waker.wake();
        self.0.queue_drained.notify_waiters();
    }

    /// Returns `frame` if it would take a non-empty queue over `limit_bytes`.
    fn try_enqueue(&self, frame: Bytes, limit_bytes: usize) -> Result<Option<Bytes>, SendError> {
        let mut queue = self.lock_queue_for(&frame)?;
        let queued_bytes = queue.frames.ordered_bytes;
        if queued_bytes > 0 && queued_bytes + frame.len() + FRAME_OVERHEAD_BYTES > limit_bytes {
            queue.has_waiting_senders = true;
            return Ok(Some(frame));
        }
        queue.frames.push_ordered(frame);
        drop(queue);
        self.0.connection_waker.wake();
        Ok(None)
    }

    /// Arranges for `waker` to be woken by the next frame or by `close`. Returns false if closed.
    pub(crate) fn register_waker(&self, waker: &Waker) -> bool {
        self.0.connection_waker.register(waker);
        !self.is_closed()
    }

    pub(crate) fn clear_waker(&self) {
        self.0.connection_waker.take();
    }

    pub(crate) fn fill_batch(&self, batch: &mut Vec<u8>, batch_bytes: usize) {
        let mut queue = self.lock_queue();
        let returned_bytes = self.0.returned_bytes.swap(0, Ordering::AcqRel);
        self.0
            .peer_credit_bytes
            .fetch_add(returned_bytes, Ordering::Relaxed);
        queue.frames.granted_bytes += returned_bytes;
        queue.frames.fill_batch(batch, batch_bytes);
        if queue.has_waiting_senders && queue.frames.ordered_bytes <= self.0.max_queued_bytes / 4 {
            queue.has_waiting_senders = false;
            drop(queue);
            self.0.queue_drained.notify_waiters();
        }
    }

    /// It leaves with the next batch.
    pub(crate) fn queue_loss_notice(&self) {
        self.lock_queue().frames.is_loss_notice_due = true;
    }

    pub(crate) fn receive_credit(&self, byte_count: usize) {
        let mut queue = self.lock_queue();
        queue.frames.credit_bytes = queue.frames.credit_bytes.saturating_add(byte_count);
        drop(queue);
        self.0.connection_waker.wake();
    }

    pub(crate) fn charge_peer_credit(&self, piece_bytes: usize) -> Result<(), LinkError> {
        self.lock_queue().last_piece_received_at = Some(Instant::now());
        let credit_bytes = self
            .0
            .peer_credit_bytes
            .fetch_sub(piece_bytes, Ordering::Relaxed);
        if piece_bytes > credit_bytes {
            return Err(LinkError::CreditExceeded {
                piece_bytes,
                credit_bytes,
            });
        }
        Ok(())
    }

    pub(crate) fn grant_credit(&self, byte_count: usize) {
        self.0
            .returned_bytes
            .fetch_add(byte_count, Ordering::AcqRel);
        self.0.connection_waker.wake();
    }

    fn lock_queue_for(&self, frame: &Bytes) -> Result<MutexGuard<'_, QueueState>, SendError> {
        if frame.len() > self.0.peer_max_frame_bytes {
            return Err(SendError::FrameTooLarge {
                frame_bytes: frame.len(),
                max_frame_bytes: self.0.peer_max_frame_bytes,
            });
        }
        Some(self.lock_queue())
            .filter(|queue| !queue.is_closed)
            .ok_or(SendError::Closed)
    }

    fn lock_queue(&self) -> MutexGuard<'_, QueueState> {
        self.0.queue.lock().expect("send queue lock is poisoned")
    }
}

impl fmt::Debug for Link {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let peer_key = hex::encode(self.0.peer_key);
        write!(formatter, "Link({}, {peer_key})", self.0.id)
    }
}
