//! Writes the audit log, round headers and evidence files, so that a hung disk blocks no task.
//!
//! One sync covers all records that were queued while the previous one ran. A thread of its own
//! overlaps the syncs with a backlog of rounds. Without a backlog the signing thread syncs, which
//! saves two wake-ups: a round that arrives meanwhile could not start its own sync any earlier.
//!
//! While syncs are slow, all other syncs are deferred for as long as memory and the log's padding last.

use std::{
    io, mem,
    path::{Path, PathBuf},
    sync::{Arc, Condvar, Mutex, MutexGuard},
    task::Waker,
    thread,
    time::{Duration, Instant},
};

use frostproof_node::{get_free_disk_bytes, get_unix_ms};
use frostproof_protocol::{PublicKey, RoundHeader, Signed};
use frostproof_provision::files::{Access, replace_file};
use prometheus_client::metrics::counter::Counter;
use tokio::sync::mpsc;

use super::{
    archiver::Archiver,
    header_file::HeaderFile,
    standby::{BlockingCall, TAKEOVER_DELAY},
};
use crate::{
    HeaderBatch,
    audit::{AUDIT_DIRECTORY, HeadFile, LogWriter, Record, read_last_headers},
};

const EVIDENCE_DIRECTORY: &str = "evidence";
/// The log counts as blocked while a write has been outstanding for this long.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// From a sync this long until `CONGESTION_HOLD_TIME` after it, files that no share needs are not saved.
const CONGESTED_SYNC_TIME: Duration = Duration::from_millis(100);
const CONGESTION_HOLD_TIME: Duration = Duration::from_secs(1);
/// Such a file waits at most this long.
const MAX_DEFERRAL_TIME: Duration = Duration::from_secs(30);
/// The free space is measured after a write, at most this often.
const DISK_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The log counts as blocked from this many queued records, so rounds add no more.
const MAX_QUEUED_RECORD_COUNT: usize = 1 << 16;
/// Bounds the memory of the headers that only audit records hold, while the disk is fast and idle.
const MAX_BUFFERED_HEADER_COUNT: usize = 1024;
/// The same at any other time. A segment has about as many.
const MAX_DEFERRED_HEADER_COUNT: usize = 16 * MAX_BUFFERED_HEADER_COUNT;

#[derive(Default)]
struct Batch {
    records: Vec<Record>,
    headers: Vec<Signed<RoundHeader>>,
    /// As [`HeaderBatch::needs_sync`].
    needs_header_sync: bool,
    /// The state machine's number for the last of `records` and `headers`.
    number: u64,
    /// File name and contents. The state machine emits at most two per group.
    evidence_files: Vec<(String, String)>,
    /// Set while `evidence_files` wait for a congested disk.
    deferred_since: Option<Instant>,
}

impl Batch {
    fn is_empty(&self) -> bool {
        self.get_record_count() == 0 && !self.needs_header_sync && self.evidence_files.is_empty()
    }

    fn get_record_count(&self) -> usize {
        self.records.len().max(self.headers.len())
    }

    /// Returns whether the sync of `records` makes all `headers` durable. Both are usually in the same
    /// order, and any other order only costs a write.
    fn are_headers_in_records(&self) -> bool {
        let mut logged_headers =
            (self.records.iter()).flat_map(|record| record.event.get_headers());
        (self.headers.iter()).all(|header| logged_headers.any(|other| other == header))
    }
}

#[derive(Default)]
struct State {
    queued: Batch,
    /// `None` between writes.
    busy_since: Option<Instant>,
    synced_batch_number: u64,
    waker: Option<Waker>,
    /// A measurement that the state machine has not received.
    free_disk_bytes: Option<u64>,
    /// The last sync was too short to need the standby thread.
    is_disk_fast: bool,
    /// The end of the last sync that took `CONGESTED_SYNC_TIME`.
    congested_at: Option<Instant>,
    /// Of earlier processes, while only the audit log holds them.
    recovered_headers: Vec<Signed<RoundHeader>>,
    /// The log is to be opened or extended, or the buffered headers synced.
    needs_space: bool,
    has_failed: bool,
    is_stopping: bool,
    has_stopped: bool,
}

impl State {
    fn is_congested(&self, now: Instant) -> bool {
        (self.congested_at).is_some_and(|time| now < time + CONGESTION_HOLD_TIME)
            || (self.busy_since).is_some_and(|since| now >= since + CONGESTED_SYNC_TIME)
    }
}

struct Shared {
    /// Locked during a write, and before `state`.
    files: Mutex<Files>,
    calls: mpsc::Sender<BlockingCall>,
    errors: Counter,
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
    pub fn start(
        data_dir: PathBuf,
        operator_key: PublicKey,
        errors: Counter,
        calls: mpsc::Sender<BlockingCall>,
    ) -> io::Result<Self> {
        let shared = Arc::new(Shared {
            files: Mutex::new(Files {
                archiver: Archiver::new(data_dir.join(AUDIT_DIRECTORY)),
                head_file: HeadFile::new(&data_dir.join(AUDIT_DIRECTORY)),
                data_dir,
                operator_key,
                writer: None,
                header_file: None,
                next_disk_check_at: Instant::now(),
                batch: Batch::default(),
            }),
            calls,
            errors,
            state: Mutex::new(State {
                busy_since: Some(Instant::now()),
                needs_space: true,
                ..State::default()
            }),
            changed: Condvar::new(),
        });
        let thread_shared = shared.clone();
        let builder = thread::Builder::new().name("audit-log".to_owned());
        builder.spawn(move || thread_shared.run_thread())?;
        let storage = Self(shared);
        storage.wait_while(|state| state.busy_since.is_some());
        Ok(storage)
    }

    pub fn is_available(&self, now: Instant) -> bool {
        let state = self.0.lock_state();
        !state.has_failed
            && state.queued.get_record_count() < MAX_QUEUED_RECORD_COUNT
            && (state.busy_since).is_none_or(|since| now < since + STALL_TIMEOUT)
    }

    /// Returns whether shares wait long for the disk, so that any further sync would delay them.
    pub fn is_congested(&self) -> bool {
        self.0.lock_state().is_congested(Instant::now())
    }

    /// Call it before saving a file that no share needs, and that has waited since `queued_at`.
    pub async fn wait_for_free_disk(&self, queued_at: Instant) {
        while self.is_congested() && queued_at.elapsed() < MAX_DEFERRAL_TIME {
            tokio::time::sleep(CONGESTED_SYNC_TIME).await;
        }
    }

    /// Returns the headers that the header file should have, if it could not be written.
    pub fn take_recovered_headers(&self) -> Vec<Signed<RoundHeader>> {
        mem::take(&mut self.0.lock_state().recovered_headers)
    }

    pub fn take_free_disk_bytes(&self) -> Option<u64> {
        self.0.lock_state().free_disk_bytes.take()
    }

    /// Returns the last durable batch. If a later one is queued, the end of its write wakes `waker`.
    pub fn poll_synced_batch_number(&self, waker: &Waker) -> u64 {
        let mut state = self.0.lock_state();
        if state.synced_batch_number < state.queued.number {
            state.waker = Some(waker.clone());
        }
        state.synced_batch_number
    }

    pub fn append_records(
        &self,
        batch_number: u64,
        records: Vec<Record>,
        headers: HeaderBatch,
        has_backlog: bool,
    ) {
        let mut state = self.0.lock_state();
        // Only cases add records while the log is unavailable.
        if state.queued.get_record_count() >= 2 * MAX_QUEUED_RECORD_COUNT {
            return;
        }
        move_records(records, &mut state.queued.records);
        move_records(headers.headers, &mut state.queued.headers);
        state.queued.needs_header_sync |= headers.needs_sync;
        state.queued.number = batch_number;
        let is_direct = state.is_disk_fast && !has_backlog && state.busy_since.is_none();
        drop(state);
        let shared = self.0.clone();
        if !is_direct
            || self
                .0
                .calls
                .try_send(Box::new(move || shared.sync_directly()))
                .is_err()
        {
            self.0.changed.notify_all();
        }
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
        if !state.has_stopped {
            // The main thread may be the one that the disk blocks.
            std::process::exit(1);
        }
    }

    fn wait_while(&self, condition: impl FnMut(&mut State) -> bool) {
        let state = self.0.lock_state();
        drop((self.0.changed).wait_timeout_while(state, STALL_TIMEOUT, condition));
    }
}

struct Files {
    data_dir: PathBuf,
    operator_key: PublicKey,
    writer: Option<LogWriter>,
    head_file: HeadFile,
    header_file: Option<HeaderFile>,
    archiver: Archiver,
    next_disk_check_at: Instant,
    /// Taken from the queue, and not yet durable.
    batch: Batch,
}

impl Files {
    fn needs_maintenance(&self) -> bool {
        self.writer.as_ref().is_some_and(LogWriter::needs_space)
            || self.header_file.as_ref().is_some_and(is_buffer_full)
    }
}

fn is_buffer_full(header_file: &HeaderFile) -> bool {
    header_file.get_buffered_headers().len() >= MAX_BUFFERED_HEADER_COUNT
}

impl Shared {
    fn run_thread(&self) {
        let mut timeout = Duration::MAX;
        loop {
            let is_idle = |state: &mut State| {
                state.queued.is_empty()
                    && !(state.has_failed || state.needs_space || state.is_stopping)
            };
            let is_stopping =
                (self
                    .changed
                    .wait_timeout_while(self.lock_state(), timeout, is_idle))
                .expect("storage lock is poisoned")
                .0
                .is_stopping;
            let mut files = self.files.lock().expect("no write has panicked");
            let is_written = self.write_queued(&mut files, false);
            timeout = (files.batch.deferred_since).map_or(Duration::MAX, |_| CONGESTION_HOLD_TIME);
            drop(files);
            self.update_state(|state| state.has_stopped = is_stopping);
            if is_stopping {
                return;
            }
            if !is_written {
                thread::sleep(RETRY_DELAY);
            }
        }
    }

    /// Leaves to the thread all that no share waits for.
    fn sync_directly(&self) -> Option<Waker> {
        // The thread looks at the queue again after it has released the lock.
        let mut files = self.files.try_lock().ok()?;
        let waker = self.lock_state().waker.take();
        if !self.write_queued(&mut files, true) || files.needs_maintenance() {
            self.update_state(|state| state.needs_space = true);
        }
        waker
    }

    /// Returns whether the write succeeded.
    fn write_queued(&self, files: &mut Files, is_records_only: bool) -> bool {
        let mut state = self.lock_state();
        state.busy_since = Some(Instant::now());
        let buffered_count =
            (files.header_file.as_ref()).map_or(0, |file| file.get_buffered_headers().len());
        if files.batch.get_record_count() < MAX_QUEUED_RECORD_COUNT
            && (buffered_count < MAX_QUEUED_RECORD_COUNT || !state.has_failed)
        {
            move_records(
                mem::take(&mut state.queued.records),
                &mut files.batch.records,
            );
            move_records(
                mem::take(&mut state.queued.headers),
                &mut files.batch.headers,
            );
            files.batch.needs_header_sync |= mem::take(&mut state.queued.needs_header_sync);
            files.batch.number = state.queued.number;
        }
        if !is_records_only {
            state.needs_space = false;
            (files.batch.evidence_files).append(&mut state.queued.evidence_files);
        }
        drop(state);
        let result =
            (self.write_batch(files, is_records_only)).inspect(|()| self.measure_free_space(files));
        let mut state = self.lock_state();
        state.busy_since = None;
        state.is_disk_fast &= result.is_ok();
        let had_failed = mem::replace(&mut state.has_failed, result.is_err());
        drop(state);
        match &result {
            Ok(()) if had_failed => tracing::info!("the audit log is writable again"),
            Ok(()) => {}
            Err(error) => {
                self.errors.inc();
                self.wake_signer();
                if !had_failed {
                    tracing::error!(data_dir = %files.data_dir.display(), %error, "cannot write the audit log; declining all rounds");
                }
            }
        }
        result.is_ok()
    }

    fn measure_free_space(&self, files: &mut Files) {
        if Instant::now() < files.next_disk_check_at {
            return;
        }
        files.next_disk_check_at = Instant::now() + DISK_CHECK_INTERVAL;
        match get_free_disk_bytes(&files.data_dir.join(AUDIT_DIRECTORY)) {
            Ok(free_bytes) => self.lock_state().free_disk_bytes = Some(free_bytes),
            Err(error) => {
                tracing::warn!(%error, "cannot read the free space of the audit log's disk")
            }
        }
    }

    /// P6: opening the log can start a segment, so the last one's headers are saved first.
    fn open_files(&self, files: &mut Files) -> io::Result<()> {
        let directory = files.data_dir.join(AUDIT_DIRECTORY);
        let logged_headers = read_last_headers(&directory)?;
        let get_header = |(_, header): &(u64, Signed<RoundHeader>)| *header;
        self.lock_state().recovered_headers = logged_headers.iter().map(get_header).collect();
        let mut header_file = HeaderFile::open(&files.data_dir, logged_headers)?;
        header_file.sync_headers()?;
        self.lock_state().recovered_headers = Vec::new();
        files.writer = Some(LogWriter::open(
            &directory,
            files.operator_key,
            get_unix_ms(),
        )?);
        files.header_file = Some(header_file);
        Ok(())
    }

    /// Removes from the batch what has become durable.
    fn write_batch(&self, files: &mut Files, is_records_only: bool) -> io::Result<()> {
        if files.writer.is_none() {
            self.open_files(files)?;
        }
        let (writer, header_file) =
            (files.writer.as_mut().zip(files.header_file.as_mut())).expect("the files are open");
        let batch = &mut files.batch;
        let needs_header_write = !batch.are_headers_in_records();
        let unix_ms = get_unix_ms();
        let headers = mem::take(&mut batch.headers).into_iter();
        header_file.buffer_headers(headers.map(|header| (unix_ms, header)));
        writer.reserve_records(batch.records.len())?;
        let started_at = Instant::now();
        // Each sync has its own `STALL_TIMEOUT`.
        self.lock_state().busy_since = Some(started_at);
        let needs_sync = !batch.records.is_empty() || batch.needs_header_sync;
        if needs_sync {
            // On a fast disk, starting a thread costs about as much as the second sync.
            let is_concurrent = batch.needs_header_sync
                && !batch.records.is_empty()
                && !self.lock_state().is_disk_fast;
            run_writes(
                is_concurrent,
                || {
                    writer.append_records(&batch.records)?;
                    batch.records = Vec::new();
                    Ok(())
                },
                || {
                    if batch.needs_header_sync {
                        header_file.sync_headers()?;
                        batch.needs_header_sync = false;
                    }
                    Ok(())
                },
            )?;
            files.head_file.write_head(writer.get_head());
        }
        let mut state = self.lock_state();
        state.synced_batch_number = files.batch.number;
        if needs_sync {
            state.is_disk_fast = started_at.elapsed() < TAKEOVER_DELAY;
            if started_at.elapsed() >= CONGESTED_SYNC_TIME {
                state.congested_at = Some(Instant::now());
            }
        }
        let can_defer_files = state.is_congested(Instant::now()) && !state.is_stopping;
        state.busy_since = Some(Instant::now());
        let is_disk_free = state.is_disk_fast && state.queued.is_empty();
        drop(state);
        self.wake_signer();
        // No share has needed these: their rounds were declined, still wait, or are those of cases.
        if needs_header_write {
            header_file.write_headers()?;
        }
        if is_records_only {
            return Ok(());
        }
        let reserves_space = is_disk_free || writer.is_overfull();
        // P6: a restart reads the headers of only the last segment.
        if reserves_space && writer.is_full()
            || is_disk_free && is_buffer_full(header_file)
            || header_file.get_buffered_headers().len() >= MAX_DEFERRED_HEADER_COUNT
        {
            header_file.sync_headers()?;
        }
        match reserves_space {
            true => writer.reserve_space(get_unix_ms())?,
            false => writer.reserve_space_without_sync()?,
        }
        files.head_file.write_head(writer.get_head());
        (files.archiver).archive_segments_before(writer.get_segment_index());
        if can_defer_files && !files.batch.evidence_files.is_empty() {
            let deferred_since = files.batch.deferred_since.get_or_insert_with(Instant::now);
            if deferred_since.elapsed() < MAX_DEFERRAL_TIME {
                return Ok(());
            }
        }
        files.batch.deferred_since = None;
        while let Some((file_name, json)) = files.batch.evidence_files.last() {
            save_evidence_file(&files.data_dir.join(EVIDENCE_DIRECTORY), file_name, json)?;
            files.batch.evidence_files.pop();
        }
        Ok(())
    }
}

/// Succeeds once both writes have. Runs them in series unless `is_concurrent` and a thread can be started.
fn run_writes(
    is_concurrent: bool,
    mut write_first: impl FnMut() -> io::Result<()>,
    mut write_second: impl FnMut() -> io::Result<()> + Send,
) -> io::Result<()> {
    let concurrent_result = is_concurrent.then(|| {
        thread::scope(|scope| {
            let builder = thread::Builder::new().name("header-file".to_owned());
            let handle = builder.spawn_scoped(scope, &mut write_second).ok()?;
            Some(write_first().and(handle.join().expect("no write has panicked")))
        })
    });
    (concurrent_result.flatten()).unwrap_or_else(|| write_first().and_then(|()| write_second()))
}

/// Appends `records`, without an allocation if `destination` is empty.
fn move_records<T>(records: Vec<T>, destination: &mut Vec<T>) {
    match destination.is_empty() {
        true => *destination = records,
        false => destination.extend(records),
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

#[cfg(test)]
pub(super) mod tests {
    use std::sync::mpsc::channel;

    use frostproof_protocol::{BootId, Hash, RoundId, Signature};

    use super::{super::header_file::read_headers, *};
    use crate::audit::{Event, archive_tests::create_record};

    fn create_header(counter: u64) -> Signed<RoundHeader> {
        let round_id = RoundId {
            coordinator_key: PublicKey([counter as u8 % 2; 32]),
            boot_id: BootId([0; 16]),
            counter,
        };
        Signed {
            body: RoundHeader {
                round_id,
                package_hash: Hash::digest(&counter.to_le_bytes()),
            },
            signature: Signature([0; 64]),
        }
    }

    /// Each record takes 20 kB, so fewer than `MAX_BUFFERED_HEADER_COUNT` fill a segment.
    fn append_statement(storage: &Storage, counter: u64) {
        let mut record = create_record(get_unix_ms());
        if let Event::Signed { statement } = &mut record.event {
            statement.names = vec!["a".repeat(20_000)];
            statement.headers = vec![create_header(counter)];
        }
        storage.append_records(
            counter + 1,
            vec![record],
            create_batch(&[counter], false),
            true,
        );
    }

    fn create_batch(counters: &[u64], needs_sync: bool) -> HeaderBatch {
        let headers = counters.iter().copied().map(create_header).collect();
        HeaderBatch {
            headers,
            needs_sync,
        }
    }

    pub fn start_storage(data_dir: &Path) -> Storage {
        let (calls, _) = mpsc::channel(1);
        Storage::start(
            data_dir.to_owned(),
            PublicKey([1; 32]),
            Counter::default(),
            calls,
        )
        .unwrap()
    }

    fn read_counters(data_dir: &Path) -> Vec<u64> {
        let headers = read_headers(data_dir).unwrap().into_iter();
        let mut counters = Vec::from_iter(headers.map(|header| header.body.round_id.counter));
        counters.sort_unstable();
        counters
    }

    /// A stop syncs no buffered header, so it leaves the same files as a kill.
    #[test]
    fn only_a_header_without_a_record_is_written_to_the_header_file() {
        let directory = tempfile::tempdir().unwrap();
        let storage = start_storage(directory.path());
        append_statement(&storage, 0);
        storage.stop();
        assert_eq!(read_counters(directory.path()), [0; 0]);
        let storage = start_storage(directory.path());
        assert_eq!(read_counters(directory.path()), [0]);
        storage.append_records(1, Vec::new(), create_batch(&[1], false), true);
        storage.stop();
        assert_eq!(read_counters(directory.path()), [0, 1]);
    }

    #[test]
    fn header_of_a_further_attempt_is_recovered_from_the_log() {
        let directory = tempfile::tempdir().unwrap();
        let storage = start_storage(directory.path());
        let event = Event::Repeated {
            group: "group-0".parse().unwrap(),
            statement_hash: Hash([2; 32]),
            decline_reason: None,
            count: 1,
            headers: vec![create_header(1)],
        };
        let unix_ms = get_unix_ms();
        let records = vec![create_record(unix_ms), Record { unix_ms, event }];
        storage.append_records(1, records, create_batch(&[1], false), true);
        storage.stop();
        assert_eq!(storage.poll_synced_batch_number(Waker::noop()), 1);
        assert_eq!(read_counters(directory.path()), [0; 0]);
        start_storage(directory.path()).stop();
        assert_eq!(read_counters(directory.path()), [1]);
    }

    /// The header was in an earlier batch, since its round waited for the policy hook.
    #[test]
    fn batch_without_records_and_headers_still_syncs_the_header_file() {
        let directory = tempfile::tempdir().unwrap();
        let storage = start_storage(directory.path());
        append_statement(&storage, 0);
        storage.wait_while(|state| state.synced_batch_number < 1);
        storage.append_records(2, Vec::new(), create_batch(&[], true), true);
        storage.stop();
        assert_eq!(storage.poll_synced_batch_number(Waker::noop()), 2);
        assert_eq!(read_counters(directory.path()), [0]);
    }

    #[test]
    fn congested_disk_defers_evidence_until_it_is_free_or_the_signer_stops() {
        for is_stopped in [false, true] {
            let directory = tempfile::tempdir().unwrap();
            let storage = start_storage(directory.path());
            let is_saved = || directory.path().join("evidence/case.json").exists();
            let mut files = storage.0.files.lock().unwrap();
            storage.0.lock_state().congested_at = Some(Instant::now() + 100 * STALL_TIMEOUT);
            storage.save_evidence("case.json".to_owned(), "{}".to_owned());
            assert!(storage.0.write_queued(&mut files, false));
            assert!(!is_saved());
            drop(files);
            append_statement(&storage, 0);
            match is_stopped {
                true => storage.stop(),
                false => storage.0.lock_state().congested_at = None,
            }
            let deadline = Instant::now() + 12 * STALL_TIMEOUT;
            while !is_saved() {
                assert!(Instant::now() < deadline, "the evidence is not saved");
                thread::sleep(Duration::from_millis(10));
            }
            storage.stop();
        }
    }

    #[tokio::test]
    async fn congested_disk_defers_other_files_for_a_limited_time() {
        let directory = tempfile::tempdir().unwrap();
        let storage = start_storage(directory.path());
        storage.0.lock_state().congested_at = Some(Instant::now() + 100 * STALL_TIMEOUT);
        let queued_at = Instant::now() - MAX_DEFERRAL_TIME + CONGESTED_SYNC_TIME;
        storage.wait_for_free_disk(queued_at).await;
        assert!(queued_at.elapsed() >= MAX_DEFERRAL_TIME && storage.is_congested());
        storage.stop();
    }

    #[test]
    fn headers_of_a_closed_segment_survive_a_restart() {
        let directory = tempfile::tempdir().unwrap();
        let storage = start_storage(directory.path());
        (0..950).for_each(|counter| append_statement(&storage, counter));
        storage.stop();
        assert!(directory.path().join("audit/00000002.jsonl").exists());
        start_storage(directory.path()).stop();
        assert_eq!(read_counters(directory.path()), Vec::from_iter(0..950));
    }

    #[test]
    fn concurrent_writes_overlap_and_report_either_error() {
        for failing_index in [None, Some(0), Some(1)] {
            let ((first_sender, first_receiver), (second_sender, second_receiver)) =
                (channel(), channel());
            let [write_first, write_second] = [
                (0, first_sender, second_receiver),
                (1, second_sender, first_receiver),
            ]
            .map(|(index, sender, receiver)| {
                move || {
                    sender.send(()).unwrap();
                    (receiver.recv_timeout(STALL_TIMEOUT * 3)).expect("the other write starts");
                    match failing_index == Some(index) {
                        true => Err(io::ErrorKind::StorageFull.into()),
                        false => Ok(()),
                    }
                }
            });
            let result = run_writes(true, write_first, write_second);
            assert_eq!(result.is_err(), failing_index.is_some());
        }
    }
}
