//! Checks the files of an existing fjall database before fjall opens it.
//!
//! fjall creates what is missing, deletes each table and keyspace that it does not find listed, and
//! verifies no list. This module and [`super::index_journal`] know its file formats, so the
//! workspace pins its version.

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
};

use borsh::BorshDeserialize;
use xxhash_rust::xxh3::xxh3_128;

use super::{create_corruption_error, index_journal};

pub(super) const KEYSPACES_DIRECTORY_NAME: &str = "keyspaces";
/// It holds the names and options of the other keyspaces.
const META_KEYSPACE_NAME: &str = "0";

/// Fails without a change if opening the database in `directory` could lose data. Otherwise it
/// leaves a journal of valid batches, and moves the bytes after them to `tail_path`.
pub(super) fn prepare_database(directory: &Path, tail_path: &Path) -> io::Result<()> {
    read_required_file(&directory.join("version"))?;
    let keyspaces_directory = directory.join(KEYSPACES_DIRECTORY_NAME);
    verify_table_list(&keyspaces_directory.join(META_KEYSPACE_NAME))?;
    let [keyspace] = &list_data_keyspaces(directory)?[..] else {
        return Err(create_corruption_error(format_args!(
            "{} does not hold exactly one keyspace beside {META_KEYSPACE_NAME}",
            keyspaces_directory.display()
        )));
    };
    verify_table_list(keyspace)?;

    match list_journals(directory)?.split_last() {
        Some((active, sealed)) => {
            (sealed.iter()).try_for_each(|path| index_journal::verify_sealed_journal(path))?;
            index_journal::cut_invalid_tail(active, tail_path)
        }
        // Without a journal, fjall does not recover its sequence number, and scans omit all tables.
        None => {
            tracing::warn!(directory = %directory.display(), "the index has no journal");
            File::create_new(directory.join("0.jnl"))?;
            File::open(directory)?.sync_all()
        }
    }
}

/// Returns whether anything was written to the database in `directory`, which need not exist.
pub(super) fn has_entries(directory: &Path) -> io::Result<bool> {
    for keyspace in list_data_keyspaces(directory)? {
        if !list_directory(&keyspace.join("tables"))?.is_empty() {
            return Ok(true);
        }
    }
    for journal in list_journals(directory)? {
        if index_journal::find_data_end(&File::open(journal)?)? > 0 {
            return Ok(true);
        }
    }
    Ok(false)
}

/// The file `current` holds the number and the hash of the file that lists the tables.
fn verify_table_list(keyspace: &Path) -> io::Result<()> {
    let current_path = keyspace.join("current");
    let current = read_required_file(&current_path)?;
    if let Ok((number, hash)) = <(u64, u128)>::deserialize(&mut &current[..])
        && xxh3_128(&read_required_file(&keyspace.join(format!("v{number}")))?) == hash
    {
        return Ok(());
    }
    Err(create_corruption_error(format_args!(
        "the table list does not match the checksum in {}",
        current_path.display()
    )))
}

fn list_data_keyspaces(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let mut paths = list_directory(&directory.join(KEYSPACES_DIRECTORY_NAME))?;
    paths.retain(|path| path.is_dir() && !path.ends_with(META_KEYSPACE_NAME));
    Ok(paths)
}

/// Returns the oldest first.
fn list_journals(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let parse_number = |path: &PathBuf| -> Option<u64> {
        (path.file_name()?.to_str()?.strip_suffix(".jnl")?.parse()).ok()
    };
    let mut paths = list_directory(directory)?;
    paths.retain(|path| parse_number(path).is_some());
    paths.sort_by_key(parse_number);
    Ok(paths)
}

/// A missing directory is empty.
pub(crate) fn list_directory(directory: &Path) -> io::Result<Vec<PathBuf>> {
    match fs::read_dir(directory) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        entries => entries?.map(|entry| Ok(entry?.path())).collect(),
    }
}

fn read_required_file(path: &Path) -> io::Result<Vec<u8>> {
    fs::read(path).map_err(|error| super::convert_file_error(path, error))
}
