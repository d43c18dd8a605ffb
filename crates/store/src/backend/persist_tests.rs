//! Orders a failure of fjall's worker against [`Engine::persist`], by blocking in fjall's log calls.

use std::{
    cell::RefCell,
    fs, io,
    sync::{Arc, Barrier, Mutex, Once},
    thread::{self, ThreadId},
};

use super::{WriteBatch, engine::Engine};
use crate::keys::Table;

/// Waits at the barrier when its thread ends.
struct ThreadExitGuard(Arc<Barrier>);

impl Drop for ThreadExitGuard {
    fn drop(&mut self) {
        self.0.wait();
    }
}

thread_local! {
    /// Set on the worker that flushes the test's memtable.
    static EXIT_GUARD: RefCell<Option<ThreadExitGuard>> = const { RefCell::new(None) };
}

#[derive(Clone)]
struct Scenario {
    directory: String,
    test_thread_id: ThreadId,
    /// Whether the worker records its failure during the test's fsync, or only after `persist`.
    resumes_during_fsync: bool,
    /// Passed when the worker has failed, when it resumes, and when it has ended.
    barrier: Arc<Barrier>,
}

/// A process has only one logger, so the tests share it.
struct BlockingLogger(Mutex<Vec<Scenario>>);

static LOGGER: BlockingLogger = BlockingLogger(Mutex::new(Vec::new()));

impl log::Log for BlockingLogger {
    fn enabled(&self, metadata: &log::Metadata) -> bool {
        ["fjall::journal::writer", "fjall::worker_pool"].contains(&metadata.target())
    }

    fn log(&self, record: &log::Record) {
        if !self.enabled(record.metadata()) {
            return;
        }
        let message = record.args().to_string();
        let scenario = (self.0.lock().unwrap().iter())
            .find(|item| message.contains(&item.directory) && message.ends_with("mode=SyncAll"))
            .cloned();
        if let Some(scenario) = scenario {
            if thread::current().id() != scenario.test_thread_id {
                EXIT_GUARD.with_borrow_mut(|guard| {
                    guard.get_or_insert_with(|| ThreadExitGuard(scenario.barrier));
                });
            } else if scenario.resumes_during_fsync {
                scenario.barrier.wait();
                scenario.barrier.wait();
            }
        } else if message.contains("crashed")
            && let Some(barrier) = EXIT_GUARD.with_borrow(|guard| Some(guard.as_ref()?.0.clone()))
        {
            barrier.wait();
            barrier.wait();
        }
    }

    fn flush(&self) {}
}

fn persist_beside_failed_worker(resumes_during_fsync: bool) -> io::Result<()> {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().canonicalize().unwrap();
    let engine = Engine::open(&path).unwrap();
    fs::remove_dir(path.join("index/keyspaces/1/tables")).unwrap();
    let create_batch = |size_bytes| {
        WriteBatch::from_iter([(Table::Token.get_prefix(), Some(vec![1; size_bytes].into()))])
    };
    // The first commit calls `persist`.
    engine.commit(&create_batch(1)).unwrap();
    let barrier = Arc::new(Barrier::new(2));
    LOGGER.0.lock().unwrap().push(Scenario {
        directory: path.display().to_string(),
        test_thread_id: thread::current().id(),
        resumes_during_fsync,
        barrier: barrier.clone(),
    });
    static INSTALLATION: Once = Once::new();
    INSTALLATION.call_once(|| log::set_logger(&LOGGER).unwrap());
    log::set_max_level(log::LevelFilter::Trace);
    // Larger than a memtable.
    engine.commit(&create_batch(6 << 20)).unwrap();
    barrier.wait();
    let result = engine.persist();
    if !resumes_during_fsync {
        barrier.wait();
        barrier.wait();
    }
    (LOGGER.0.lock().unwrap()).retain(|item| !Arc::ptr_eq(&item.barrier, &barrier));
    result
}

#[test]
fn persist_fails_if_a_worker_fails_during_the_call() {
    assert!(persist_beside_failed_worker(true).is_err());
}

#[test]
#[should_panic(expected = "known issue: persist missed a worker's failure")]
fn known_issue_persist_misses_the_failure_of_a_suspended_worker() {
    assert!(
        persist_beside_failed_worker(false).is_err(),
        "known issue: persist missed a worker's failure"
    );
}
