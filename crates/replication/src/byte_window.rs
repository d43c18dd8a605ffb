//! Limits the bytes of large commands that are on their way, and serves their callers in order.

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
        let size_bytes = commands
            .iter()
            .map(Bytes::len)
            .sum::<usize>()
            .min(WINDOW_BYTES);
        (self.0.acquire_many(size_bytes as u32).await).expect("the semaphore is never closed")
    }
}
