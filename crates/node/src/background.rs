//! Runs long computations without delaying the threads that answer the network.

use std::sync::LazyLock;

use rustix::process::{getpriority_process, setpriority_process};
use tokio::{
    runtime::{Builder, Runtime},
    task::JoinHandle,
};

/// On a busy core, the kernel gives such a thread a tenth of another thread's time.
const NICE_INCREMENT: i32 = 10;

/// Only its blocking pool is used. The threads are apart because none can raise its priority again.
static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    (Builder::new_current_thread()
        .thread_name("background")
        .on_thread_start(lower_thread_priority)
        .build())
    .expect("a runtime without I/O needs no resources")
});

/// Runs `work` on a thread that, on Linux, has a lower priority than the rest of the process.
/// `work` must take no lock that other threads wait for.
pub fn spawn_background_job<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> JoinHandle<T> {
    RUNTIME.spawn_blocking(work)
}

fn lower_thread_priority() {
    // Elsewhere the priority belongs to the whole process.
    if cfg!(target_os = "linux")
        && let Ok(nice) = getpriority_process(None)
    {
        let _ = setpriority_process(None, nice + NICE_INCREMENT);
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_the_job_has_a_lower_priority() {
        let nice = getpriority_process(None).unwrap();
        let job = spawn_background_job(|| getpriority_process(None).unwrap());
        assert_eq!(job.await.unwrap(), (nice + NICE_INCREMENT).min(19));
        assert_eq!(getpriority_process(None).unwrap(), nice);
    }
}
