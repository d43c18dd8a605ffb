//! The keys under which a gateway asks a peer for a segment's files.

use std::{collections::HashSet, io, sync::MutexGuard};

use bytes::Bytes;
use frostproof_replication::MissingPart;
use itertools::Itertools;

use super::{
    Archive, ObjectName, SegmentName, SegmentRead, SegmentRecord, SegmentStore, directory::FileKind,
};
use crate::keys::{Table, parse_sequence};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Part {
    /// From the object store, if the peer has no copy.
    Data = 0,
    LocalData = 1,
    Index = 2,
}

/// The objects in the configured store, below the cluster's own prefix and below others.
#[derive(Default)]
struct Listing {
    own_names: HashSet<ObjectName>,
    other_names: HashSet<ObjectName>,
}

impl Part {
    pub(crate) fn build_key(self, number: u64) -> Bytes {
        let mut key = Table::SegmentRecord.build_sequence_key(number).to_vec();
        key.push(self as u8);
        key.into()
    }

    /// Returns the segment's number too.
    pub(crate) fn parse_key(key: &[u8]) -> Option<(u64, Self)> {
        let (tag, record_key) = key.split_last()?;
        let part = [Self::Data, Self::LocalData, Self::Index]
            .into_iter()
            .find(|part| *part as u8 == *tag)?;
        (record_key.len() == 9 && record_key[0] == Table::SegmentRecord as u8)
            .then(|| (parse_sequence(record_key), part))
    }

    pub(crate) fn get_kind(self) -> FileKind {
        match self {
            Self::Data | Self::LocalData => FileKind::Data,
            Self::Index => FileKind::Index,
        }
    }
}

impl SegmentStore {
    /// Of an archived segment only the index file is needed. That file also suffices if the source has
    /// lost the data file, which must not keep a gateway from joining. `incarnation_id` is the source's.
    pub(crate) fn list_missing_parts(
        &self,
        records: &[SegmentRecord],
        incarnation_id: Option<u128>,
    ) -> io::Result<Vec<MissingPart>> {
        let mut missing = Vec::new();
        for record in records {
            missing.extend((!self.has_needed_files(record.get_name())?).then_some(record));
        }
        let listing = match &self.archive {
            Some(archive) if !missing.is_empty() => list_store(archive, incarnation_id, &missing)
                .inspect_err(|error| tracing::warn!(%error, "cannot list the object store")),
            _ => Ok(Listing::default()),
        };
        let describe_part = |record: &SegmentRecord| {
            let name = record.get_name().into();
            let parts = match &listing {
                Ok(listing) if listing.own_names.contains(&name) => [Part::Index, Part::Data],
                // A source without a local copy has verified an object, and the reconciliation checks it.
                Ok(listing) if listing.other_names.contains(&name) => {
                    [Part::LocalData, Part::Index]
                }
                // After a failed listing too, since the source's store need not be this gateway's.
                Ok(_) | Err(_) => [Part::Data, Part::Index],
            };
            MissingPart {
                keys: parts.map(|part| part.build_key(record.number)).into(),
                size_bytes: record.get_summary(parts[0].get_kind()).size_bytes.into(),
            }
        };
        Ok(missing.into_iter().map(describe_part).collect())
    }

    /// Stores a file that [`Self::list_missing_parts`] has asked for.
    pub(crate) fn store_part(
        &self,
        record: &SegmentRecord,
        part: Part,
        file: &Bytes,
    ) -> io::Result<()> {
        self.import_file(record, part.get_kind(), file)?;
        if part == Part::Index && self.archive.is_none() {
            self.lock_index_only_names().insert(record.get_name());
        }
        Ok(())
    }

    /// An index file alone may date from a start with an object store, so its data is asked for once.
    fn has_needed_files(&self, name: SegmentName) -> io::Result<bool> {
        Ok(self.directory.has_file(name, FileKind::Index)?
            && (self.archive.is_some()
                || self.directory.has_file(name, FileKind::Data)?
                || self.lock_index_only_names().contains(&name)))
    }

    fn lock_index_only_names(&self) -> MutexGuard<'_, HashSet<SegmentName>> {
        self.index_only_names.lock().expect("lock is not poisoned")
    }

    /// Returns `None` only if the file is lost, or is not local and `part` asks for a local one. The caller
    /// may then do without it.
    pub(crate) fn export_part(
        &self,
        record: &SegmentRecord,
        part: Part,
    ) -> io::Result<Option<Bytes>> {
        if part == Part::LocalData && !self.directory.has_file(record.get_name(), FileKind::Data)? {
            return Ok(None);
        }
        let read = self.export_file(record, part.get_kind());
        if let SegmentRead::Lost(error) = &read {
            tracing::error!(%error, "cannot supply a segment");
        }
        read.into_option()
    }
}

/// Lists other prefixes only while one of `records` has no object.
fn list_store(
    archive: &Archive,
    owner: Option<u128>,
    records: &[&SegmentRecord],
) -> io::Result<Listing> {
    let mut listing = Listing::default();
    let mut unlisted_names: HashSet<ObjectName> = (records.iter())
        .map(|record| record.get_name().into())
        .collect();
    for prefix in
        (archive.list_prefixes()?.into_iter()).sorted_by_key(|prefix| Some(*prefix) != owner)
    {
        if unlisted_names.is_empty() {
            break;
        }
        let names = match Some(prefix) == owner {
            true => &mut listing.own_names,
            false => &mut listing.other_names,
        };
        names.extend(
            (archive.list_objects(prefix)?.into_iter()).filter(|name| unlisted_names.remove(name)),
        );
    }
    Ok(listing)
}
