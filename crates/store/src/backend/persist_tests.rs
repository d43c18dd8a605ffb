//! Orders a failure of fjall's worker against [`Engine::persist`], by blocking in fjall's log calls.

use std::{
    cell::RefCell,
    fs,
    sync::{Arc, Barrier},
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

struct BlockingLogger {
    directory: String,
    test_thread_id: ThreadId,
    /// Passed when the worker has failed, when the test's fsync starts, and when the worker has ended.
    barrier: Arc<Barrier>,
}

impl log::Log for BlockingLogger {
    fn enabled(&self, metadata: &log::Metadata) -> bool {
        ["fjall::journal::writer", "fjall::worker_pool"].contains(&metadata.target())
    }

    fn log(&self, record: &log::Record) {
        if !self.enabled(record.metadata()) {
            return;
        }
        let message = record.args().to_string();
        if message.contains(&self.directory) && message.ends_with("mode=SyncAll") {
            if thread::current().id() == self.test_thread_id {
                self.barrier.wait();
                self.barrier.wait();
                log::set_max_level(log::LevelFilter::Off);
            } else {
                EXIT_GUARD.with_borrow_mut(|guard| {
                    guard.get_or_insert_with(|| ThreadExitGuard(self.barrier.clone()));
                });
            }
        } else if message.contains("crashed") && EXIT_GUARD.with_borrow(Option::is_some) {
            self.barrier.wait();
            self.barrier.wait();
        }
    }

    fn flush(&self) {}
}

#[test]
fn persist_fails_if_a_worker_fails_during_the_call() {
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
    let logger = BlockingLogger {
        directory: path.display().to_string(),
        test_thread_id: thread::current().id(),
        barrier: barrier.clone(),
    };
    log::set_logger(Box::leak(Box::new(logger))).unwrap();
    log::set_max_level(log::LevelFilter::Trace);
    // Larger than a memtable.
    engine.commit(&create_batch(6 << 20)).unwrap();
    barrier.wait();
    assert!(engine.persist().is_err());
}
