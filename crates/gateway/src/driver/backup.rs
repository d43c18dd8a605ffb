//! Backups of a running cluster, and the repair of lost segments from one.

use std::{
    collections::HashSet,
    fs::{self, File},
    io::{self, BufWriter, Read, Seek, SeekFrom, Write},
    path::{Path, PathBuf},
    sync::{Arc, Weak},
};

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use frostproof_node::get_unix_ms;
use frostproof_replication::OperatorClient;
use frostproof_store::{BackupFile, BackupSegments, BackupSummary, SegmentRecord};
use futures::{StreamExt, TryStreamExt, stream};
use tempfile::NamedTempFile;
use tokio::task::spawn_blocking;

use super::{operator::connect_to_gateway, staging::StagingDirectory};
use crate::Config;

/// Of the backups in a directory.
const EXTENSION: &str = "backup";
const LOCK_FILE_NAME: &str = "lock";
const SEGMENTS_IN_FLIGHT: usize = 4;
/// A run reads about this many of the directory's earlier segments, chosen at random, since all of its
/// backups depend on them.
const SAMPLED_SEGMENT_COUNT: usize = 128;

#[derive(Clone, Copy, Default)]
pub struct BackupOptions {
    /// Reads all segments that the directory already has, and not a sample. Either replaces the damaged ones.
    pub verifies_all_segments: bool,
    /// Of a segment whose data the gateway cannot supply, stores only the index file.
    pub skips_lost_segments: bool,
}

pub struct BackupReport {
    pub path: PathBuf,
    pub summary: BackupSummary,
    pub segment_count: usize,
    pub copied_count: usize,
    pub lost_count: usize,
}

#[derive(Default)]
pub struct RepairReport {
    pub checked_count: usize,
    pub repaired_count: usize,
    /// The segments that the backup cannot supply either.
    pub lost_numbers: Vec<u64>,
}

/// Each thread that writes holds it, so that no file appears after the staging directory's removal.
struct Target {
    segments: BackupSegments,
    staging: StagingDirectory,
}

/// A snapshot stream in a temporary file.
struct State {
    file: NamedTempFile,
    log_index: u64,
    records: Vec<SegmentRecord>,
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
    let (directory, _lock) = match is_incremental {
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
    let target = Arc::new(Target { segments, staging });
    let client = connect_to_gateway(config).await?;
    let (state, copied_count, lost_count) =
        copy_state_and_segments(&client, &target, options).await?;
    let path = match is_incremental {
        true => directory.join(format!("{}.{EXTENSION}", format_time(get_unix_ms())?)),
        false => output_path.to_owned(),
    };

    let caller = Arc::new(());
    let mut file = CancellableFile {
        file: state.file.reopen()?,
        caller: Arc::downgrade(&caller),
    };
    let finish_backup = move || {
        let Target { segments, staging } = &*target;
        let (index, summary) =
            BackupFile::restore_state(&mut file, &staging.get_path().join("trial"))
                .context("the trial restore failed")?;
        ensure!(
            index == Some(state.log_index),
            "the trial restore ends at log index {index:?}, expected {}",
            state.log_index
        );
        if !is_incremental {
            file.file.seek(SeekFrom::End(0))?;
            let mut writer = BufWriter::new(file);
            segments.move_files_to(&state.records, &mut writer)?;
            writer.flush()?;
        }
        state.file.as_file().sync_all()?;
        state.file.persist_noclobber(&path)?;
        File::open(&directory)?.sync_all()?;
        if is_incremental && let Err(error) = remove_unused_segments(&directory, segments) {
            frostproof_node::eprintln!("Removed no segments that earlier backups used: {error:#}");
        }
        Ok(BackupReport {
            path,
            summary,
            segment_count: state.records.len(),
            copied_count,
            lost_count,
        })
    };
    spawn_blocking(finish_backup).await?
}

/// Reads the segments with `numbers`, or all, through the running gateway, and gives it the backup's
/// copy of each that is missing or damaged. The gateway then replaces the object in its archive.
pub async fn repair_segments(
    config: &Config,
    backup_path: &Path,
    numbers: &[u64],
) -> anyhow::Result<RepairReport> {
    let backup = BackupFile::open(backup_path).context("cannot read it as a backup")?;
    let client = connect_to_gateway(config).await?;
    let mut records = copy_state(&client, &StagingDirectory::create_in(&config.data_dir)?)
        .await?
        .records;
    records.retain(|record| numbers.is_empty() || numbers.contains(&record.get_name().number));
    if let Some(number) = (numbers.iter()).find(|number| {
        !records
            .iter()
            .any(|record| record.get_name().number == **number)
    }) {
        bail!("the gateway has no segment {number}");
    }
    let mut report = RepairReport {
        checked_count: records.len(),
        ..Default::default()
    };
    for record in records {
        let file = client.read_value(record.build_data_key()).await?;
        if file.is_some_and(|file| record.verify_data(&file).is_ok()) {
            continue;
        }
        match backup.read_data_file(&record) {
            Ok(file) => {
                client.repair_value(record.build_data_key(), file).await?;
                report.repaired_count += 1;
            }
            Err(_) => report.lost_numbers.push(record.get_name().number),
        }
    }
    Ok(report)
}

/// Returns the numbers of copied and of lost segments too. Retention may delete a segment before it is
/// copied, so one counts as lost only if a later state still has it.
async fn copy_state_and_segments(
    client: &OperatorClient,
    target: &Arc<Target>,
    options: BackupOptions,
) -> anyhow::Result<(State, usize, usize)> {
    let (mut copied_count, mut failed_names) = (0, HashSet::new());
    loop {
        let state = copy_state(client, &target.staging).await?;
        let is_verified = |record: &SegmentRecord| {
            options.verifies_all_segments
                || failed_names.contains(&record.get_name())
                || rand::random_range(0..state.records.len()) < SAMPLED_SEGMENT_COUNT
        };
        let missing = target.segments.list_missing(&state.records, is_verified);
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
                options.skips_lost_segments
                    && copy_file(client, target, record, key, BackupSegments::add_index_file)
                        .await?,
                "the gateway cannot supply segment {}, and its log names the cause: check its object store, use another \
                 gateway, run `frostproof gateway repair`, or pass --skip-lost-segments",
                record.get_name().number
            );
        }
        if new.is_empty() {
            return Ok((state, copied_count, lost.len()));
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

/// Removes nothing unless it can read each file that may be a backup, whatever its name.
fn remove_unused_segments(directory: &Path, segments: &BackupSegments) -> anyhow::Result<()> {
    let mut names = HashSet::new();
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        if path.is_file()
            && (path
                .extension()
                .is_some_and(|extension| extension == EXTENSION)
                || BackupFile::has_tag(&path)?)
        {
            let records = BackupFile::read_records(&mut File::open(&path)?)
                .with_context(|| path.display().to_string())?;
            names.extend(records.iter().map(SegmentRecord::get_name));
        }
    }
    Ok(segments.remove_files_except(&names)?)
}

fn lock_directory(directory: &Path) -> anyhow::Result<File> {
    let lock = File::create(directory.join(LOCK_FILE_NAME))?;
    (lock.try_lock())
        .with_context(|| format!("another backup is writing to {}", directory.display()))?;
    Ok(lock)
}

/// The names sort by time.
fn format_time(unix_ms: u64) -> anyhow::Result<String> {
    Ok(jiff::Timestamp::from_millisecond(unix_ms as i64)?
        .strftime("%Y%m%dT%H%M%S%.3fZ")
        .to_string())
}

/// Fails once `caller` is dropped.
struct CancellableFile {
    file: File,
    caller: Weak<()>,
}

impl CancellableFile {
    fn get_file(&mut self) -> io::Result<&mut File> {
        match self.caller.strong_count() {
            0 => Err(io::Error::other("the backup was cancelled")),
            _ => Ok(&mut self.file),
        }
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
