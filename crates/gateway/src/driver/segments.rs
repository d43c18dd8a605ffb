//! Runs the background work on segments: the move of older requests into them, the removal and
//! archiving of their files, the scrub and the repair.

use std::{
    io,
    sync::{Arc, Mutex},
    time::Duration,
};

use frostproof_replication::{RepairError, Replica};
use frostproof_store::{Command, SegmentMaintenance, StoreReader};
use prometheus_client::{
    metrics::{counter::Counter, gauge::Gauge},
    registry::Registry,
};
use tokio::time::{Instant, sleep};

use super::archive_stores::ArchiveStores;
use super::scrub::{PASS_INTERVAL, RETRY_INTERVAL, pace_read};

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// Work whose cost grows with the history rests this many times as long as it took.
const REST_FACTOR: u32 = 20;

pub(super) struct SegmentTasks {
    maintenance: SegmentMaintenance,
    replica: Replica,
    reader: StoreReader,
    local_segments: Gauge,
    archived_segments: Gauge,
    archive_backlog: Gauge,
    archive_failures: Counter,
    damaged_files: Gauge,
}

impl SegmentTasks {
    pub(super) fn new(
        maintenance: SegmentMaintenance,
        replica: Replica,
        reader: StoreReader,
        registry: &mut Registry,
    ) -> Self {
        let mut register_gauge = |name: &str, help| {
            let gauge = Gauge::default();
            registry.register(format!("frostproof_gateway_{name}"), help, gauge.clone());
            gauge
        };
        let tasks = Self {
            maintenance,
            replica,
            reader,
            local_segments: register_gauge(
                "local_segments",
                "Segments whose data is on this gateway's disk",
            ),
            archived_segments: register_gauge(
                "archived_segments",
                "Segments whose data is not on this gateway's disk",
            ),
            archive_backlog: register_gauge(
                "archive_backlog_segments",
                "Local segments that belong in the object store",
            ),
            damaged_files: register_gauge(
                "damaged_segment_files",
                "Segment files and objects that are damaged or missing, and that no peer has supplied",
            ),
            archive_failures: Counter::default(),
        };
        registry.register(
            "frostproof_gateway_archive_failures",
            "Passes in which a listing, a write or a deletion in the object store has failed",
            tasks.archive_failures.clone(),
        );
        tasks
    }

    pub(super) async fn run(self, stores: ArchiveStores) {
        let run_when_ready = async {
            let _ = (self
                .replica
                .watch_status()
                .wait_for(|status| status.is_ready()))
            .await;
            tokio::join!(self.move_indexed_requests(), self.scrub_files());
        };
        // The gateway may not become ready before a repair, or before the maintenance has freed disk space.
        tokio::join!(
            run_when_ready,
            self.repair_files(),
            self.maintain_files(),
            self.reconcile_archive(stores)
        );
    }

    /// The leader moves the requests of earlier releases, a few at a time.
    async fn move_indexed_requests(&self) {
        let (mut had_requests, mut verified_end_sequence) = (false, 0);
        loop {
            let (is_enabled, sequences) = (
                self.reader.get_command_version() >= 4,
                self.reader.get_indexed_sequences(),
            );
            if is_enabled && sequences.is_empty() {
                break;
            }
            had_requests |= !sequences.is_empty();
            let (is_leader, started_at) = (
                self.replica.watch_status().borrow().leading_term.is_some(),
                Instant::now(),
            );
            let is_moved = is_enabled
                && is_leader
                && !self.replica.is_any_snapshot_open()
                && sequences.start < self.reader.get_first_pending_sequence()
                && self.verify_next_move(&mut verified_end_sequence).await
                && self
                    .replica
                    .propose(Command::MoveToSegments.encode())
                    .await
                    .is_ok();
            // So the move takes at most a quarter of the time of `apply`.
            sleep(if is_moved {
                3 * started_at.elapsed()
            } else {
                CHECK_INTERVAL
            })
            .await;
        }
        if had_requests {
            tracing::info!("moved the requests of earlier releases into segments");
            self.compact_index().await;
        }
    }

    /// A snapshot would keep the deleted entries, and a full disk may have room later.
    async fn compact_index(&self) {
        loop {
            while self.replica.is_any_snapshot_open() {
                sleep(CHECK_INTERVAL).await;
            }
            let started_at = Instant::now();
            let Err(error) = self.call(SegmentMaintenance::compact_index).await else {
                return;
            };
            tracing::error!(%error, "cannot compact the index");
            if error.kind() != io::ErrorKind::StorageFull {
                return;
            }
            sleep(RETRY_INTERVAL.max(REST_FACTOR * started_at.elapsed())).await;
        }
    }

    /// Returns false, after a delay, while the move would read a damaged value. The scrub repairs that.
    async fn verify_next_move(&self, verified_end_sequence: &mut u64) -> bool {
        let (reader, end_sequence) = (self.reader.clone(), *verified_end_sequence);
        match run_on_thread(move || reader.verify_next_move(end_sequence)).await {
            Ok(end_sequence) => *verified_end_sequence = end_sequence,
            Err(error) => {
                tracing::error!(%error, "the move into segments cannot pass this damage until it is repaired");
                sleep(RETRY_INTERVAL).await;
                return false;
            }
        }
        true
    }

    async fn maintain_files(&self) {
        let mut failure_count = 0;
        loop {
            let (started_at, mut has_backlog) = (Instant::now(), false);
            let result = self
                .call(SegmentMaintenance::run_pass)
                .await
                .and_then(|report| {
                    let Some(report) = report else { return Ok(()) };
                    self.local_segments.set(report.local_count as i64);
                    self.archived_segments.set(report.archived_count as i64);
                    self.archive_backlog.set(report.backlog_count as i64);
                    self.archive_failures
                        .inc_by(report.archive_error.is_some().into());
                    has_backlog = report.moved_count > 0;
                    (report.archive_error.or(report.removal_error)).map_or(Ok(()), Err)
                });
            let delay = match result {
                Ok(()) => {
                    failure_count = 0;
                    // The time of uploads is not that of the listing.
                    (if has_backlog { 0 } else { REST_FACTOR }) * started_at.elapsed()
                }
                Err(error) => {
                    tracing::error!(%error, "cannot maintain the segments");
                    // A segment that always fails must not slow the others.
                    failure_count = if has_backlog { 0 } else { failure_count + 1 };
                    (failure_count * CHECK_INTERVAL).min(RETRY_INTERVAL)
                }
            };
            sleep(delay.clamp(CHECK_INTERVAL, RETRY_INTERVAL)).await;
        }
    }

    async fn reconcile_archive(&self, stores: ArchiveStores) {
        let (mut failure_count, mut status) = (0, self.replica.watch_status());
        let Some(reconciler) = self.maintenance.create_reconciler() else {
            return;
        };
        let reconciler = Arc::new(Mutex::new(reconciler));
        while status.wait_for(|status| status.is_ready()).await.is_ok() {
            let reconciler = reconciler.clone();
            let run_pass = move |_: &_| {
                (reconciler.lock().expect("lock is not poisoned"))
                    .run_pass(std::time::Instant::now())
            };
            let (completed_count, error) = match self.call(run_pass).await {
                Ok(report) => {
                    if report.has_left_previous_stores {
                        match stores.remove_previous_stores() {
                            Ok(()) => tracing::info!(
                                "this gateway no longer needs a previous object store"
                            ),
                            Err(error) => {
                                tracing::error!("cannot record the object store: {error:#}")
                            }
                        }
                    }
                    (report.completed_count, report.error)
                }
                Err(error) => (0, Some(error)),
            };
            if let Some(error) = &error {
                tracing::error!(%error, "cannot reconcile the object store");
                self.archive_failures.inc();
            }
            failure_count = match error {
                Some(_) if completed_count == 0 => failure_count + 1,
                _ => 0,
            };
            if completed_count == 0 {
                sleep((failure_count * CHECK_INTERVAL).clamp(CHECK_INTERVAL, RETRY_INTERVAL)).await;
            }
        }
    }

    async fn scrub_files(&self) {
        for is_first_pass in [true].into_iter().chain(std::iter::repeat(false)) {
            let run_pass = async {
                let mut cursor = self
                    .call(move |maintenance| maintenance.start_scrub(is_first_pass))
                    .await?;
                loop {
                    let step = move |maintenance: &SegmentMaintenance| {
                        Ok((maintenance.scrub_next(&mut cursor)?, cursor))
                    };
                    let (Some(size_bytes), next_cursor) = self.call(step).await? else {
                        return io::Result::Ok(());
                    };
                    cursor = next_cursor;
                    pace_read(size_bytes).await;
                }
            };
            match run_pass.await {
                Ok(()) if is_first_pass => {}
                Ok(()) => sleep(PASS_INTERVAL).await,
                Err(error) => {
                    tracing::error!(%error, "cannot scrub the segments");
                    sleep(RETRY_INTERVAL).await;
                }
            }
        }
    }

    /// Reads and the scrub note the damage.
    async fn repair_files(&self) {
        let mut failure_count = 0;
        loop {
            let result = self.repair_damaged_files().await;
            failure_count = match result
                .inspect_err(|error| tracing::error!(%error, "cannot list the damaged segments"))
            {
                Ok(0) => 0,
                _ => failure_count + 1,
            };
            sleep(((failure_count + 1) * CHECK_INTERVAL).min(RETRY_INTERVAL)).await;
        }
    }

    /// Returns the number of files that stay damaged.
    async fn repair_damaged_files(&self) -> io::Result<i64> {
        let (mut damaged_count, mut lost_keys) = (0, Vec::new());
        for key in self.call(SegmentMaintenance::list_damaged_keys).await? {
            match self.replica.repair_value(key.clone()).await {
                Ok(()) => tracing::warn!(
                    "replaced a damaged segment file with a peer's copy; check this disk or the object store"
                ),
                Err(error) => {
                    damaged_count += 1;
                    lost_keys.extend(matches!(error, RepairError::NoCopy).then_some(key));
                }
            }
        }
        (self.reader).set_lost_segments(&lost_keys, !self.replica.has_peers());
        self.damaged_files.set(damaged_count);
        Ok(damaged_count)
    }

    async fn call<T: Send + 'static>(
        &self,
        work: impl FnOnce(&SegmentMaintenance) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let maintenance = self.maintenance.clone();
        run_on_thread(move || work(&maintenance)).await
    }
}

/// Not a blocking task: `work` may wait for the object store, and must not delay the runtime's shutdown.
pub(super) async fn run_on_thread<T: Send + 'static>(
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    let (sender, result) = tokio::sync::oneshot::channel();
    let builder = std::thread::Builder::new().name("store-maintainer".to_owned());
    builder.spawn(move || drop(sender.send(work())))?;
    result.await.map_err(io::Error::other)?
}
