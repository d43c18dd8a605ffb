//! Reads a store of format version 1, which is one fjall keyspace with all values inline.

use std::{io, path::Path};

use fjall::{Database, KeyspaceCreateOptions};

use super::{
    Order,
    engine::{Engine, convert_read_error},
};
use crate::{
    completeness::EntryCounter,
    keys::{Key, get_state_range},
};

const KEYSPACE_NAME: &str = "state";

/// Copies all entries of the generation in `directory` into the empty `target`, and verifies the
/// copy, since the original is deleted next.
pub(super) fn copy_entries(directory: &Path, target: &Engine) -> io::Result<()> {
    let database = (Database::builder(directory).open()).map_err(io::Error::other)?;
    let keyspace = database
        .keyspace(KEYSPACE_NAME, KeyspaceCreateOptions::default)
        .map_err(io::Error::other)?;
    target.ingest(keyspace.iter().map(|guard| {
        let (key, value) = guard.into_inner().map_err(convert_read_error)?;
        Ok((Key::from_slice(&key), value.to_vec()))
    }))?;
    let mut counter = EntryCounter::new();
    for entry in (target.create_view()).scan(get_state_range(), Order::Ascending) {
        let (key, value) = entry?;
        counter.add_entry(&key, &value)?;
    }
    counter.verify_totals()
}
