//! Backups of a running cluster.

use std::{
    collections::HashSet,
    convert::Infallible,
    fs::{self, File},
    io::{self, BufWriter, Read, Seek, SeekFrom, Write},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::{Arc, Weak},
    time::Duration,
};

use anyhow::{Context, ensure};
use bytes::Bytes;
use frostproof_node::{get_free_disk_bytes, get_unix_ms};
use frostproof_replication::OperatorClient;
use frostproof_store::{BackupFile, BackupSegments, BackupSummary, SegmentName, SegmentRecord};
use futures::{StreamExt, TryStreamExt, stream};
use tempfile::NamedTempFile;
use tokio::{task::spawn_blocking, time::sleep};

use super::{
    backup_directory::{EXTENSION, lock_directory, maintain_directory},
    operator::connect_to_gateway,
    staging::StagingDirectory,
};
use crate::Config;

const SEGMENTS_IN_FLIGHT: usize = 4;
/// For [`BackupOptions::verifies_sample`].
const SAMPLED_SEGMENT_COUNT: usize = 128;
const DISK_CHECK_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Default)]
pub struct BackupOptions {
    /// Of the segments that the directory already has, reads only a random sample. The time of a run then
    /// does not grow with the history, but the backup may depend on a damaged one. So it is off by
    /// default, and is for frequent runs between others (journal/decisions/backup-verification.md).
    pub verifies_sample: bool,
    /// Of a segment whose data the gateway cannot supply, stores only the index file.
    pub skips_lost_segments: bool,
}

pub struct BackupReport {
    pub path: PathBuf,
    pub summary: BackupSummary,
    pub segment_count: usize,
    pub copied_count: usize,
    pub lost_count: usize,
    /// Describes each earlier backup of the directory that a restore would refuse.
    pub damaged_backups: Vec<String>,
}

/// Each thread that writes holds it, so that no file appears after the staging directory's removal.
struct Target {
    segments: BackupSegments,
    staging: StagingDirectory,
    /// Of the backup's file.
    directory: PathBuf,
    options: BackupOptions,
    /// Dropped when the backup is cancelled.
    caller: Weak<()>,
    _lock: Option<File>,
}

struct SegmentCopy {
    state: State,
    copied_count: usize,
    lost_names: HashSet<SegmentName>,
}

/// A snapshot stream in a temporary file.
struct State {
    file: NamedTempFile,
    log_index: u64,
    records: Vec<SegmentRecord>,
}

impl BackupOptions {
    /// Returns whether to read one of `segment_count` segments that the directory has.
    fn selects_segment(self, segment_count: usize) -> bool {
        !self.verifies_sample || rand::random_range(0..segment_count) < SAMPLED_SEGMENT_COUNT
    }
}

impl Target {
    /// Blocks. The segments with `suspect_names` are read even if the others are sampled.
    fn list_missing(
        &self,
        records: &[SegmentRecord],
        suspect_names: &HashSet<SegmentName>,
    ) -> io::Result<Vec<SegmentRecord>> {
        self.segments.list_missing(records, |record| {
            check_caller(&self.caller)?;
            Ok(self.options.selects_segment(records.len())
                || suspect_names.contains(&record.get_name()))
        })
    }
}

/// Like [`write_backup_with`], with the default options.
pub async fn write_backup(config: &Config, output_path: &Path) -> anyhow::Result<BackupSummary> {
    Ok(
        write_backup_with(config, output_path, BackupOptions::default())
            .await?
            .summary,
    )
}

/// Writes everything that was acknowledged before the call to the new file `output_path`, or adds a
/// backup to that directory and copies only the segments that it lacks. The file appears only after its
/// state has been restored into a temporary store. Dropping the future removes the temporary files, at
/// the latest when the runtime shuts down.
pub async fn write_backup_with(
    config: &Config,
    output_path: &Path,
    options: BackupOptions,
) -> anyhow::Result<BackupReport> {
    let is_incremental = output_path.is_dir();
    let (directory, lock) = match is_incremental {
        true => (output_path.to_owned(), Some(lock_directory(output_path)?)),
        false => {
            ensure!(
                !output_path.try_exists()?,
                "{} already exists",
                output_path.display()
            );
            (std::path::absolute(output_path)?.with_file_name(""), None)
        }
    };
    let staging = StagingDirectory::create_in(&directory)?;
    let segments = BackupSegments::open(if is_incremental {
        &directory
    } else {
        staging.get_path()
    })?;
    let caller = Arc::new(());
    let target = Arc::new(Target {
        segments,
        staging,
        directory,
        options,
        caller: Arc::downgrade(&caller),
        _lock: lock,
    });
    let write_backup = async {
        let client = connect_to_gateway(config).await?;
        let copy = copy_state_and_segments(&client, &target).await?;
        let path = match is_incremental {
            true => output_path.join(format!("{}.{EXTENSION}", format_time(get_unix_ms())?)),
            false => output_path.to_owned(),
        };
        let target = target.clone();
        spawn_blocking(move || finish_backup(&target, copy, path, is_incremental)).await?
    };
    tokio::select! {
        biased;
        result = keep_gateway_space(config, &target.directory) => result.map(|never| match never {}),
        result = write_backup => result,
    }
}

/// Fails once a backup on the gateway's own file system is about to make it reject requests. The margin
/// is for the segments that an interrupted backup leaves in its directory.
async fn keep_gateway_space(config: &Config, directory: &Path) -> anyhow::Result<Infallible> {
    let device = fs::metadata(directory)?.dev();
    if !fs::metadata(&config.data_dir).is_ok_and(|metadata| metadata.dev() == device) {
        return std::future::pending().await;
    }
    let min_free_bytes = config.http.admission.min_free_disk_bytes;
    loop {
        let free_bytes = get_free_disk_bytes(directory)?;
        ensure!(
            free_bytes >= min_free_bytes.saturating_add(min_free_bytes / 4),
            "{} shares a file system with data_dir, and its {free_bytes} free bytes are too close to \
             http.admission.min_free_disk_bytes ({min_free_bytes}): write the backup to another one",
            directory.display()
        );
        sleep(DISK_CHECK_INTERVAL).await;
    }
}

/// Verifies and completes the file, gives it the name `path`, and then maintains the earlier backups.
fn finish_backup(
    target: &Target,
    copy: SegmentCopy,
    path: PathBuf,
    is_incremental: bool,
) -> anyhow::Result<BackupReport> {
    let (state, lost_names) = (copy.state, copy.lost_names);
    let mut file = CancellableFile {
        file: state.file.reopen()?,
        caller: target.caller.clone(),
    };
    let trial_directory = target.staging.get_path().join("trial");
    let (index, summary) = BackupFile::restore_state(&mut file, &trial_directory)
        .context("the trial restore failed")?;
    ensure!(
        index == Some(state.log_index),
        "the trial restore ends at log index {index:?}, expected {}",
        state.log_index
    );
    fs::remove_dir_all(trial_directory)?;
    file.file.seek(SeekFrom::End(0))?;
    let (stream, writer) = (state.file.as_file(), BufWriter::new(file));
    match is_incremental {
        true => BackupFile::append_state_copy(stream, writer)?,
        false => (target.segments).move_files_to(&state.records, stream, writer)?,
    }
    stream.sync_all()?;
    if !is_incremental {
        let backup = BackupFile::open(state.file.path())?;
        for record in &state.records {
            check_caller(&target.caller)?;
            (backup.read_index_file(record))
                .and_then(|file| match lost_names.contains(&record.get_name()) {
                    true => Ok(file),
                    false => backup.read_data_file(record),
                })
                .with_context(|| format!("cannot read segment {} back", record.get_name()))?;
        }
    }
    check_caller(&target.caller)?;
    state.file.persist_noclobber(&path)?;
    File::open(&target.directory)?.sync_all()?;

    let mut damaged_backups = Vec::new();
    if is_incremental {
        let names = state.records.iter().map(SegmentRecord::get_name);
        let is_intact = names
            .map(|name| (name, !lost_names.contains(&name)))
            .collect();
        let list_missing = |records: &[_]| target.list_missing(records, &HashSet::new());
        damaged_backups = maintain_directory(
            &target.directory,
            &path,
            &target.segments,
            is_intact,
            list_missing,
        )
        .unwrap_or_else(|error| vec![format!("they cannot be verified: {error}")]);
    }
    Ok(BackupReport {
        path,
        summary,
        segment_count: state.records.len(),
        copied_count: copy.copied_count,
        lost_count: lost_names.len(),
        damaged_backups,
    })
}

/// Retention may delete a segment before it is copied, so one counts as lost only if a later state
/// still has it.
async fn copy_state_and_segments(
    client: &OperatorClient,
    target: &Arc<Target>,
) -> anyhow::Result<SegmentCopy> {
    let (mut copied_count, mut failed_names) = (0, HashSet::new());
    let mut checked_names = HashSet::new();
    loop {
        let state = copy_state(client, &target.staging).await?;
        let mut records = state.records.clone();
        records.retain(|record| {
            checked_names.insert(record.get_name()) || failed_names.contains(&record.get_name())
        });
        let (owned_target, suspect_names) = (target.clone(), failed_names.clone());
        let missing =
            spawn_blocking(move || owned_target.list_missing(&records, &suspect_names)).await??;
        copied_count += missing.len();
        let failed: Vec<_> = stream::iter(missing)
            .map(|record| async {
                let key = record.build_data_key();
                let is_copied =
                    copy_file(client, target, &record, key, BackupSegments::add_data_file).await?;
                anyhow::Ok((!is_copied).then_some(record))
            })
            .buffer_unordered(SEGMENTS_IN_FLIGHT)
            .try_filter_map(async |record| Ok(record))
            .try_collect()
            .await?;
        copied_count -= failed.len();
        let (lost, new): (Vec<_>, Vec<_>) = failed
            .into_iter()
            .partition(|record| failed_names.contains(&record.get_name()));
        for record in &lost {
            let key = record.build_index_key();
            ensure!(
                target.options.skips_lost_segments
                    && copy_file(client, target, record, key, BackupSegments::add_index_file)
                        .await?,
                "the gateway cannot supply segment {}, and its log names the cause: check its object store, use another \
                 gateway, run `frostproof gateway repair`, or pass --skip-lost-segments",
                record.get_name().number
            );
        }
        if new.is_empty() {
            return Ok(SegmentCopy {
                state,
                copied_count,
                lost_names: lost.iter().map(SegmentRecord::get_name).collect(),
            });
        }
        failed_names.extend(new.iter().map(SegmentRecord::get_name));
    }
}

async fn copy_state(client: &OperatorClient, staging: &StagingDirectory) -> anyhow::Result<State> {
    let file = NamedTempFile::new_in(staging.get_path())?;
    let log_index = client.write_snapshot(file.reopen()?).await?;
    let caller = Arc::new(());
    let mut reader = CancellableFile {
        file: file.reopen()?,
        caller: Arc::downgrade(&caller),
    };
    let records = spawn_blocking(move || BackupFile::read_records(&mut reader)).await??;
    Ok(State {
        file,
        log_index,
        records,
    })
}

/// Returns false if the gateway has no intact file.
async fn copy_file(
    client: &OperatorClient,
    target: &Arc<Target>,
    record: &SegmentRecord,
    key: Bytes,
    add_file: fn(&BackupSegments, &SegmentRecord, &Bytes) -> io::Result<()>,
) -> anyhow::Result<bool> {
    let Some(file) = client.read_value(key).await? else {
        return Ok(false);
    };
    let (target, record) = (target.clone(), record.clone());
    match spawn_blocking(move || add_file(&target.segments, &record, &file)).await? {
        Err(error) if error.kind() == io::ErrorKind::InvalidData => Ok(false),
        result => Ok(result.map(|()| true)?),
    }
}

/// The names sort by time.
fn format_time(unix_ms: u64) -> anyhow::Result<String> {
    Ok(jiff::Timestamp::from_millisecond(unix_ms as i64)?
        .strftime("%Y%m%dT%H%M%S%.3fZ")
        .to_string())
}

fn check_caller(caller: &Weak<()>) -> io::Result<()> {
    match caller.strong_count() {
        0 => Err(io::Error::other("the backup was cancelled")),
        _ => Ok(()),
    }
}

/// Fails once `caller` is dropped.
struct CancellableFile {
    file: File,
    caller: Weak<()>,
}

impl CancellableFile {
    fn get_file(&mut self) -> io::Result<&mut File> {
        check_caller(&self.caller).map(|()| &mut self.file)
    }
}

impl Read for CancellableFile {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.get_file()?.read(buffer)
    }
}

impl Write for CancellableFile {
    fn write(&mut self, buffer: &[u8]) -> io::Result<usize> {
        self.get_file()?.write(buffer)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn default_run_reads_each_segment_of_a_long_history() {
        let count_selected = |options: BackupOptions| {
            (0..10_000)
                .filter(|_| options.selects_segment(10_000))
                .count()
        };
        assert_eq!(count_selected(BackupOptions::default()), 10_000);
        let options = BackupOptions {
            verifies_sample: true,
            ..BackupOptions::default()
        };
        assert!((1..1000).contains(&count_selected(options)));
    }
}
