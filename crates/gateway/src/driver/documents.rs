//! Sends cases and bundles to each signer as fast as its link takes them, taking turns among groups.

use std::{
    collections::{HashMap, hash_map::Entry},
    sync::{Arc, Mutex, MutexGuard, Weak},
};

use bytes::Bytes;
use frostproof_flow::{FairQueue, ROUND_COST};
use frostproof_protocol::{Hash, wire::encode_message};
use frostproof_replication::Replica;
use frostproof_store::StoreReader;
use frostproof_transport::{Link, LinkId, SendError};
use tokio::{runtime::Handle, sync::OnceCell};

use crate::Document;

pub(super) struct DocumentSender {
    reader: StoreReader,
    runtime: Handle,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// A link has a queue exactly while a task serves it.
    queues: HashMap<LinkId, FairQueue<Option<Hash>, Document>>,
    /// The links that send a document at the same time share one copy of it.
    frames: HashMap<Document, Weak<OnceCell<Bytes>>>,
}

/// Empty if there is nothing to send.
struct SharedFrame(Arc<OnceCell<Bytes>>);

impl AsRef<[u8]> for SharedFrame {
    fn as_ref(&self) -> &[u8] {
        self.0.get().map_or(&[], |frame| frame)
    }
}

impl DocumentSender {
    pub(super) fn new(reader: StoreReader, runtime: Handle) -> Arc<Self> {
        Arc::new(Self {
            reader,
            runtime,
            state: Mutex::default(),
        })
    }

    /// A document is queued at most once, so a queue is no longer than the store's lists.
    pub(super) fn queue_document(self: &Arc<Self>, link: &Link, document: Document) {
        let mut state = self.lock_state();
        let queue = match state.queues.entry(link.get_id()) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                self.runtime.spawn(self.clone().serve_link(link.clone()));
                entry.insert(FairQueue::default())
            }
        };
        let owner = document.get_descriptor_hash();
        if queue.iter_items(&owner).all(|queued| *queued != document) {
            queue.push_back(owner, document, ROUND_COST);
        }
    }

    /// For a follower, whose store may not have applied the document that the leader names.
    pub(super) fn queue_after_barrier(
        self: &Arc<Self>,
        replica: Replica,
        link: Link,
        document: Document,
    ) {
        let sender = self.clone();
        self.runtime.spawn(async move {
            match replica.read_barrier().await {
                Ok(()) => sender.queue_document(&link, document),
                // The signer gets it again on its next link.
                Err(_) => link.close(),
            }
        });
    }

    async fn serve_link(self: Arc<Self>, link: Link) {
        loop {
            link.wait_until_drained().await;
            let Some((document, frame)) = self.pop_document(&link) else {
                return;
            };
            (frame.0.get_or_init(|| self.load_frame(document))).await;
            if !frame.as_ref().is_empty()
                && let Err(error @ SendError::FrameTooLarge { .. }) =
                    link.send_bulk(Default::default(), Bytes::from_owner(frame))
            {
                tracing::warn!(?link, ?document, %error, "cannot send a case or bundle");
            }
        }
    }

    fn pop_document(&self, link: &Link) -> Option<(Document, SharedFrame)> {
        let State { queues, frames } = &mut *self.lock_state();
        let queue = queues.get_mut(&link.get_id()).filter(|_| !link.is_closed());
        let Some((_, document)) = queue.and_then(FairQueue::pop) else {
            queues.remove(&link.get_id());
            return None;
        };
        let cell = frames
            .get(&document)
            .and_then(Weak::upgrade)
            .unwrap_or_else(|| {
                let cell = Arc::default();
                frames.retain(|_, frame| frame.strong_count() > 0);
                frames.insert(document, Arc::downgrade(&cell));
                cell
            });
        Some((document, SharedFrame(cell)))
    }

    async fn load_frame(&self, document: Document) -> Bytes {
        let reader = self.reader.clone();
        let load = move || {
            let message = document.load_message(&reader).unwrap_or_else(|error| {
                tracing::error!(?document, %error, "cannot read a bundle");
                None
            });
            message.as_ref().map(encode_message).unwrap_or_default()
        };
        // A job is cancelled only when the runtime shuts down.
        self.runtime.spawn_blocking(load).await.unwrap_or_default()
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("lock is not poisoned")
    }
}
