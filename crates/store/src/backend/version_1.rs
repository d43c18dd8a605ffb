//! Reads a store of format version 1, which is one fjall keyspace with all values inline.

use std::{fs, io, path::Path};

use fjall::{Database, KeyspaceCreateOptions};

use super::engine::{Engine, convert_read_error};
use crate::keys::Key;

const KEYSPACE_NAME: &str = "state";

/// fjall's `version` file is at the top of a generation only in this format.
pub(super) fn is_generation(directory: &Path) -> io::Result<bool> {
    fs::exists(directory.join("version"))
}

/// Copies all entries of the generation in `directory` into the empty `target`.
pub(super) fn copy_entries(directory: &Path, target: &Engine) -> io::Result<()> {
    let database = (Database::builder(directory).open()).map_err(io::Error::other)?;
    let keyspace = database
        .keyspace(KEYSPACE_NAME, KeyspaceCreateOptions::default)
        .map_err(io::Error::other)?;
    target.ingest(keyspace.iter().map(|guard| {
        let (key, value) = guard.into_inner().map_err(convert_read_error)?;
        Ok((Key::from_slice(&key), value.to_vec()))
    }))
}
