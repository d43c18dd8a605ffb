//! The thread that writes the audit log and evidence files. The signing thread never blocks on it.
//!
//! One sync covers all records that were queued while the previous one ran.

use std::{
    io, mem,
    path::{Path, PathBuf},
    sync::{Arc, Condvar, Mutex, MutexGuard},
    task::Waker,
    thread,
    time::{Duration, Instant},
};

use frostproof_node::get_unix_ms;
use frostproof_protocol::PublicKey;
use frostproof_provision::files::{Access, replace_file};
use prometheus_client::metrics::counter::Counter;

use crate::audit::{AUDIT_DIRECTORY, LogWriter, Record};

const EVIDENCE_DIRECTORY: &str = "evidence";
/// The log counts as blocked while a write has been outstanding for this long.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// The log counts as blocked from this many queued records, so rounds add no more.
const MAX_QUEUED_RECORD_COUNT: usize = 1 << 16;

#[derive(Default)]
struct Batch {
    records: Vec<Record>,
    /// The state machine's number for the last of `records`.
    number: u64,
    /// File name and contents. The state machine emits at most two per group.
    evidence_files: Vec<(String, String)>,
}

impl Batch {
    fn is_empty(&self) -> bool {
        self.records.is_empty() && self.evidence_files.is_empty()
    }
}

#[derive(Default)]
struct State {
    queued: Batch,
    /// `None` while the thread is idle.
    busy_since: Option<Instant>,
    synced_batch_number: u64,
    waker: Option<Waker>,
    has_failed: bool,
    is_stopping: bool,
    has_stopped: bool,
}

#[derive(Default)]
struct Shared {
    state: Mutex<State>,
    changed: Condvar,
}

impl Shared {
    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("storage lock is poisoned")
    }

    fn wake_signer(&self) {
        let waker = self.lock_state().waker.take();
        waker.into_iter().for_each(Waker::wake);
    }

    fn update_state(&self, update: impl FnOnce(&mut State)) {
        update(&mut self.lock_state());
        self.changed.notify_all();
    }
}

#[derive(Clone)]
pub(super) struct Storage(Arc<Shared>);

impl Storage {
    /// Returns once the first attempt to open the log has ended or timed out.
    pub fn start(data_dir: PathBuf, operator_key: PublicKey, errors: Counter) -> io::Result<Self> {
        let shared = Arc::new(Shared::default());
        shared.lock_state().busy_since = Some(Instant::now());
        let worker = Worker {
            shared: shared.clone(),
            data_dir,
            operator_key,
            errors,
            writer: None,
        };
        let builder = thread::Builder::new().name("audit-log".to_owned());
        builder.spawn(|| worker.run())?;
        let storage = Self(shared);
        storage.wait_while(|state| state.busy_since.is_some());
        Ok(storage)
    }

    pub fn is_available(&self, now: Instant) -> bool {
        let state = self.0.lock_state();
        !state.has_failed
            && state.queued.records.len() < MAX_QUEUED_RECORD_COUNT
            && (state.busy_since).is_none_or(|since| now < since + STALL_TIMEOUT)
    }

    /// Returns the last durable batch. If a later one is queued, the end of its write wakes `waker`.
    pub fn poll_synced_batch_number(&self, waker: &Waker) -> u64 {
        let mut state = self.0.lock_state();
        if state.synced_batch_number < state.queued.number {
            state.waker = Some(waker.clone());
        }
        state.synced_batch_number
    }

    pub fn append_records(&self, batch_number: u64, records: Vec<Record>) {
        self.0.update_state(|state| {
            // Only cases add records while the log is unavailable.
            if state.queued.records.len() < 2 * MAX_QUEUED_RECORD_COUNT {
                state.queued.records.extend(records);
                state.queued.number = batch_number;
            }
        });
    }

    pub fn save_evidence(&self, file_name: String, json: String) {
        (self.0).update_state(|state| state.queued.evidence_files.push((file_name, json)));
    }

    /// Makes one last attempt to write what is queued.
    pub fn stop(&self) {
        self.0.update_state(|state| state.is_stopping = true);
        self.wait_while(|state| !state.has_stopped);
        let state = self.0.lock_state();
        if state.has_failed || !state.has_stopped {
            tracing::error!("stopping with an unavailable audit log; its last records may be lost");
        }
    }

    fn wait_while(&self, condition: impl FnMut(&mut State) -> bool) {
        let state = self.0.lock_state();
        drop((self.0.changed).wait_timeout_while(state, STALL_TIMEOUT, condition));
    }
}

struct Worker {
    shared: Arc<Shared>,
    data_dir: PathBuf,
    operator_key: PublicKey,
    errors: Counter,
    writer: Option<LogWriter>,
}

impl Worker {
    fn run(mut self) {
        let shared = self.shared.clone();
        let mut batch = Batch::default();
        let (mut is_starting, mut is_stopping) = (true, false);
        loop {
            let result = self.write_batch(&mut batch);
            let had_failed = mem::replace(&mut shared.lock_state().has_failed, result.is_err());
            match &result {
                Ok(()) if had_failed => tracing::info!("the audit log is writable again"),
                Ok(()) => {}
                Err(error) => {
                    self.errors.inc();
                    shared.wake_signer();
                    if !had_failed {
                        tracing::error!(data_dir = %self.data_dir.display(), %error, "cannot write the audit log; declining all rounds");
                    }
                }
            }
            let mut state = shared.lock_state();
            (state.busy_since, state.has_stopped) = (None, is_stopping);
            drop(state);
            // Only `start` and `stop` wait for this thread, and a notification is a system call.
            if mem::take(&mut is_starting) || is_stopping {
                shared.changed.notify_all();
            }
            if is_stopping {
                return;
            }
            if result.is_err() {
                thread::sleep(RETRY_DELAY);
            }
            let is_idle =
                |state: &mut State| result.is_ok() && state.queued.is_empty() && !state.is_stopping;
            let mut state = (shared.changed.wait_while(shared.lock_state(), is_idle))
                .expect("storage lock is poisoned");
            is_stopping = state.is_stopping;
            state.busy_since = Some(Instant::now());
            if batch.records.len() < MAX_QUEUED_RECORD_COUNT {
                batch.records.extend(mem::take(&mut state.queued.records));
                batch.number = state.queued.number;
            }
            (batch.evidence_files).append(&mut state.queued.evidence_files);
        }
    }

    /// Removes from `batch` what has become durable.
    fn write_batch(&mut self, batch: &mut Batch) -> io::Result<()> {
        let writer = match &mut self.writer {
            Some(writer) => writer,
            None => {
                let directory = self.data_dir.join(AUDIT_DIRECTORY);
                let writer = LogWriter::open(&directory, self.operator_key, get_unix_ms())?;
                self.writer.insert(writer)
            }
        };
        writer.append_records(&batch.records)?;
        batch.records = Vec::new();
        self.shared.lock_state().synced_batch_number = batch.number;
        self.shared.wake_signer();
        writer.reserve_space(get_unix_ms())?;
        while let Some((file_name, json)) = batch.evidence_files.last() {
            save_evidence_file(&self.data_dir.join(EVIDENCE_DIRECTORY), file_name, json)?;
            batch.evidence_files.pop();
        }
        Ok(())
    }
}

/// The name is a hash of the contents, so an existing file needs no write.
fn save_evidence_file(directory: &Path, file_name: &str, json: &str) -> io::Result<()> {
    let path = directory.join(file_name);
    if !path.exists() {
        replace_file(&path, Access::Secret, json.as_bytes()).map_err(io::Error::other)?;
    }
    Ok(())
}
