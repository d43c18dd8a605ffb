//! The backups that a directory keeps: it verifies their segments, and removes those that none uses.

use std::{
    collections::{HashMap, HashSet},
    fs::{self, File},
    io,
    path::{Path, PathBuf},
};

use anyhow::Context;
use frostproof_store::{BackupFile, BackupSegments, SegmentName, SegmentRecord};

pub(super) const EXTENSION: &str = "backup";
const LOCK_FILE_NAME: &str = "lock";

pub(super) fn lock_directory(directory: &Path) -> anyhow::Result<File> {
    let lock = File::create(directory.join(LOCK_FILE_NAME))?;
    (lock.try_lock())
        .with_context(|| format!("another backup is writing to {}", directory.display()))?;
    Ok(lock)
}

/// Returns a description of each backup in `directory` that a restore would refuse. `is_intact` holds the
/// segments that were verified already, and `list_missing` verifies further ones. `new_path` is skipped.
///
/// It removes no segment unless it can read each file that may be a backup, whatever its name.
pub(super) fn maintain_directory(
    directory: &Path,
    new_path: &Path,
    segments: &BackupSegments,
    mut is_intact: HashMap<SegmentName, bool>,
    list_missing: impl Fn(&[SegmentRecord]) -> io::Result<Vec<SegmentRecord>>,
) -> io::Result<Vec<String>> {
    let mut used_names = HashSet::from_iter(is_intact.keys().copied());
    let (mut descriptions, mut are_all_readable) = (Vec::new(), true);
    for path in list_files(directory)?
        .iter()
        .filter(|path| *path != new_path)
    {
        let backup = match open_backup(path) {
            Ok(Some(backup)) => backup,
            Ok(None) => continue,
            Err(error) => {
                are_all_readable = false;
                let description = format!(
                    "{} cannot be read, so no unused segment is removed: {error}",
                    path.display()
                );
                match has_extension(path) || error.kind() != io::ErrorKind::PermissionDenied {
                    true => descriptions.push(description),
                    false => frostproof_node::eprintln!("{description}"),
                }
                continue;
            }
        };
        report_damaged_state(path, &backup);
        let records = backup.get_records();
        used_names.extend(records.iter().map(SegmentRecord::get_name));
        if !backup.uses_segments_in(directory)? {
            continue;
        }
        let is_new = |record: &&SegmentRecord| !is_intact.contains_key(&record.get_name());
        let new_records = Vec::from_iter(records.iter().filter(is_new).cloned());
        is_intact.extend(new_records.iter().map(|record| (record.get_name(), true)));
        for record in list_missing(&new_records)? {
            is_intact.insert(record.get_name(), false);
        }
        let mut lost_names =
            (records.iter().map(SegmentRecord::get_name)).filter(|name| !is_intact[name]);
        if let Some(first_name) = lost_names.next() {
            descriptions.push(format!(
                "{} has {} missing or damaged segments that the gateway cannot replace; the first is {first_name}",
                path.display(),
                lost_names.count() + 1
            ));
        }
    }
    if are_all_readable && let Err(error) = segments.remove_files_except(&used_names) {
        frostproof_node::eprintln!("Cannot remove the segments that no backup uses: {error}");
    }
    Ok(descriptions)
}

pub(super) fn report_damaged_state(path: &Path, backup: &BackupFile) {
    if backup.has_damaged_state() {
        frostproof_node::eprintln!(
            "One of the two copies of the state in {} is damaged: check that disk.",
            path.display()
        );
    }
}

fn list_files(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let entries = fs::read_dir(directory)?.map(|entry| Ok(entry?.path()));
    let mut paths: Vec<_> = entries.collect::<io::Result<_>>()?;
    paths.retain(|path| path.is_file());
    paths.sort();
    Ok(paths)
}

fn has_extension(path: &Path) -> bool {
    (path.extension()).is_some_and(|extension| extension == EXTENSION)
}

/// Returns `None` for a file of another kind.
fn open_backup(path: &Path) -> io::Result<Option<BackupFile>> {
    match BackupFile::open(path) {
        Err(_) if !has_extension(path) && !BackupFile::has_tag(path)? => Ok(None),
        result => result.map(Some),
    }
}
