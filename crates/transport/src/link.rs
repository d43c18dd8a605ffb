//! The handle of one connection, and its bounded send queue.

use std::{
    collections::VecDeque,
    fmt,
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicU64, Ordering},
    },
    task::Waker,
};

use bytes::Bytes;
use tokio::sync::Notify;

use crate::{PeerKey, frame::pop_and_shrink};

/// Charged for each queued frame beyond its length, so that empty frames are bounded too.
const FRAME_OVERHEAD_BYTES: usize = size_of::<Bytes>();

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
    /// The link has been closed, because the peer would otherwise miss a frame unknowingly.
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
    peer_max_frame_bytes: usize,
    max_queued_bytes: usize,
    queue: Mutex<SendQueue>,
    queue_drained: Notify,
}

#[derive(Default)]
struct SendQueue {
    frames: VecDeque<Bytes>,
    queued_bytes: usize,
    is_closed: bool,
    has_waiting_senders: bool,
    connection_waker: Option<Waker>,
}

impl Link {
    pub(crate) fn new(
        peer_key: PeerKey,
        peer_max_frame_bytes: usize,
        max_queued_bytes: usize,
    ) -> Self {
        static NEXT_ID: AtomicU64 = AtomicU64::new(1);
        Self(Arc::new(LinkState {
            id: LinkId(NEXT_ID.fetch_add(1, Ordering::Relaxed)),
            peer_key,
            peer_max_frame_bytes,
            max_queued_bytes,
            queue: Mutex::default(),
            queue_drained: Notify::new(),
        }))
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

    /// Queues `frame` without blocking. A full queue closes the link.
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

    /// Closes the link and discards its queued frames. A dialer then reconnects.
    pub fn close(&self) {
        let closed = SendQueue {
            is_closed: true,
            ..SendQueue::default()
        };
        let previous = std::mem::replace(&mut *self.lock_queue(), closed);
        if let Some(waker) = previous.connection_waker {
            waker.wake();
        }
        self.0.queue_drained.notify_waiters();
    }

    /// Returns `frame` if it would take a non-empty queue over `limit_bytes`.
    fn try_enqueue(&self, frame: Bytes, limit_bytes: usize) -> Result<Option<Bytes>, SendError> {
        if frame.len() > self.0.peer_max_frame_bytes {
            return Err(SendError::FrameTooLarge {
                frame_bytes: frame.len(),
                max_frame_bytes: self.0.peer_max_frame_bytes,
            });
        }
        let mut queue = self.lock_queue();
        if queue.is_closed {
            return Err(SendError::Closed);
        }
        let queued_bytes = queue.queued_bytes + frame.len() + FRAME_OVERHEAD_BYTES;
        if queued_bytes > limit_bytes && !queue.frames.is_empty() {
            queue.has_waiting_senders = true;
            return Ok(Some(frame));
        }
        queue.queued_bytes = queued_bytes;
        queue.frames.push_back(frame);
        let waker = queue.connection_waker.take();
        drop(queue);
        if let Some(waker) = waker {
            waker.wake();
        }
        Ok(None)
    }

    /// Arranges for `waker` to be woken by the next frame or by `close`. Returns false if closed.
    pub(crate) fn register_waker(&self, waker: &Waker) -> bool {
        let mut queue = self.lock_queue();
        queue.connection_waker.get_or_insert_with(|| waker.clone());
        !queue.is_closed
    }

    pub(crate) fn pop_frame(&self) -> Option<Bytes> {
        let mut queue = self.lock_queue();
        let frame = pop_and_shrink(&mut queue.frames)?;
        queue.queued_bytes -= frame.len() + FRAME_OVERHEAD_BYTES;
        if queue.has_waiting_senders && queue.queued_bytes <= self.0.max_queued_bytes / 4 {
            queue.has_waiting_senders = false;
            drop(queue);
            self.0.queue_drained.notify_waiters();
        }
        Some(frame)
    }

    fn lock_queue(&self) -> MutexGuard<'_, SendQueue> {
        self.0.queue.lock().expect("send queue lock is poisoned")
    }
}

impl fmt::Debug for Link {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let peer_key = hex::encode(self.0.peer_key);
        write!(formatter, "Link({}, {peer_key})", self.0.id)
    }
}
