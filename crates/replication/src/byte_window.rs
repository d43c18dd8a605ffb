//! Limits the bytes of commands that are on their way, and serves their callers in order.

use bytes::Bytes;
use tokio::sync::{Semaphore, SemaphorePermit};

/// Linux's largest default send buffer. More would only queue, and time out after using the link.
const WINDOW_BYTES: usize = 4 << 20;

pub(crate) struct ByteWindow(Semaphore);

impl ByteWindow {
    pub fn new() -> Self {
        Self(Semaphore::new(WINDOW_BYTES))
    }

    /// Commands that exceed the window take all of it.
    pub async fn reserve(&self, commands: &[Bytes]) -> SemaphorePermit<'_> {
        (self.reserve_bytes(commands.iter().map(Bytes::len).sum())).await
    }

    pub async fn reserve_bytes(&self, size_bytes: usize) -> SemaphorePermit<'_> {
        let permit_count = size_bytes.min(WINDOW_BYTES) as u32;
        (self.0.acquire_many(permit_count).await).expect("the semaphore is never closed")
    }
}
