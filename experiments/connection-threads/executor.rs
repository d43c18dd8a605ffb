//! Runs each connection, with its HTTP/2 streams, on one thread (`journal/decisions/gateway-cpu.md`).
//!
//! On a work-stealing runtime the streams of a connection contend for its lock, wake other
//! threads, and free memory that another thread allocated.

use std::{io, sync::Arc};

use futures::FutureExt;
use tokio::{
    runtime::{Builder, Handle, Runtime},
    sync::Semaphore,
};

/// Further streams of a connection run on the shared runtime, so one connection can use many cores.
const MAX_LOCAL_STREAM_COUNT: usize = 128;

/// One single-threaded runtime for each worker thread of the shared runtime.
pub(crate) struct ConnectionThreads {
    runtimes: Vec<Runtime>,
    shared: Handle,
}

#[derive(Clone)]
pub(crate) struct StreamExecutor {
    local_permits: Arc<Semaphore>,
    shared: Handle,
}

impl ConnectionThreads {
    /// The caller's runtime becomes the shared one.
    pub fn start() -> io::Result<Self> {
        let mut threads = Self {
            runtimes: Vec::new(),
            shared: Handle::current(),
        };
        for _ in 0..threads.shared.metrics().num_workers() {
            let mut builder = Builder::new_multi_thread();
            builder.worker_threads(1).thread_name("http").enable_all();
            threads.runtimes.push(builder.build()?);
        }
        Ok(threads)
    }

    /// Yields the runtimes in rotation, without end.
    pub fn cycle_runtimes(&self) -> impl Iterator<Item = &Handle> {
        self.runtimes.iter().map(Runtime::handle).cycle()
    }

    /// Returns the executor for one connection.
    pub fn create_executor(&self) -> StreamExecutor {
        StreamExecutor {
            local_permits: Arc::new(Semaphore::new(MAX_LOCAL_STREAM_COUNT)),
            shared: self.shared.clone(),
        }
    }
}

/// The last owner may be a task, which must not block.
impl Drop for ConnectionThreads {
    fn drop(&mut self) {
        self.runtimes
            .drain(..)
            .for_each(Runtime::shutdown_background);
    }
}

impl<F: Future<Output = ()> + Send + 'static> hyper::rt::Executor<F> for StreamExecutor {
    fn execute(&self, stream: F) {
        match self.local_permits.clone().try_acquire_owned() {
            Ok(permit) => drop(tokio::spawn(stream.map(|()| drop(permit)))),
            Err(_) => drop(self.shared.spawn(stream)),
        }
    }
}
