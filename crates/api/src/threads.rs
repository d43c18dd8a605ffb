//! The API's threads, each with a runtime of its own (`journal/gateway-threads.md`).
//!
//! A connection and its calls stay on one of them. On a work-stealing runtime the streams of a
//! connection wake other threads and contend for its lock, which doubles the CPU time of a call.

use std::{io, thread};

use tokio::runtime::{Builder, Handle};
use tokio_util::sync::{CancellationToken, DropGuard};

/// Returns the runtimes of the new threads, and a guard that ends them.
pub(crate) fn start_threads(thread_count: usize) -> io::Result<(Vec<Handle>, DropGuard)> {
    let guard = CancellationToken::new().drop_guard();
    let start_thread = |_| {
        let runtime = Builder::new_current_thread()
            .thread_name("http-job")
            // More than the jobs of large calls take. Each thread holds about a megabyte of heap, and
            // under overload every queued read would start one (`journal/gateway-memory.md`).
            .max_blocking_threads(thread_count + 1)
            .enable_all()
            .build()?;
        let (handle, stop) = (runtime.handle().clone(), guard.token().clone());
        (thread::Builder::new().name("http".to_owned()))
            .spawn(move || runtime.block_on(stop.cancelled()))?;
        Ok(handle)
    };
    let runtimes = (0..thread_count)
        .map(start_thread)
        .collect::<io::Result<_>>()?;
    Ok((runtimes, guard))
}

#[cfg(test)]
mod tests {
    use std::{
        collections::HashSet,
        sync::{Arc, RwLock},
    };

    use super::*;

    #[test]
    fn queued_reads_share_a_bounded_number_of_threads() {
        let (runtimes, _guard) = start_threads(2).unwrap();
        let disk = Arc::new(RwLock::new(()));
        let stall = disk.write().unwrap();
        let reads = Vec::from_iter((0..100).map(|_| {
            let disk = disk.clone();
            runtimes[0].spawn_blocking(move || {
                drop(disk.read());
                thread::current().id()
            })
        }));
        drop(stall);
        let thread_ids = futures::executor::block_on(futures::future::try_join_all(reads));
        assert!(HashSet::<_>::from_iter(thread_ids.unwrap()).len() <= 3);
    }
}
