//! The API's threads, each with a runtime of its own (`journal/decisions/gateway-threads.md`).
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
