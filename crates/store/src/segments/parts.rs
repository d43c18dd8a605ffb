//! The keys under which a gateway asks a peer for a segment's files.

use std::io;

use bytes::Bytes;
use frostproof_replication::MissingPart;
use itertools::Itertools;

use super::{SegmentRead, SegmentRecord, SegmentStore, directory::FileKind};
use crate::keys::{Table, parse_sequence};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Part {
    /// From the object store, if the peer has no copy.
    Data = 0,
    LocalData = 1,
    Index = 2,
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
    /// Of an archived segment only the index file is needed. That file also suffices if no peer can
    /// supply the data file, whose loss must not keep a gateway from joining.
    pub(crate) fn list_missing_parts(
        &self,
        records: &[SegmentRecord],
    ) -> io::Result<Vec<MissingPart>> {
        let mut missing = Vec::new();
        for record in records {
            missing.extend(
                (!self
                    .directory
                    .has_file(record.get_name(), FileKind::Index)?)
                .then_some(record),
            );
        }
        let list_objects = |record: &&SegmentRecord| {
            let archive = self.archive.as_ref()?;
            // A listing may take long, so a store that does not respond is detected first.
            let result = match archive.check_presence(record.get_name()) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
                _ => archive.list_objects(record.incarnation),
            };
            result
                .inspect_err(|error| tracing::warn!(%error, "cannot list the object store"))
                .ok()
        };
        let archived: std::collections::HashSet<_> =
            (missing.iter().unique_by(|record| record.incarnation))
                .filter_map(list_objects)
                .flatten()
                .collect();
        let data_part = match self.archive {
            Some(_) => Part::LocalData,
            None => Part::Data,
        };
        let describe_part = |record: &SegmentRecord| {
            let parts = match archived.contains(&record.get_name()) {
                true => [Part::Index, Part::Data],
                false => [data_part, Part::Index],
            };
            MissingPart {
                keys: parts.map(|part| part.build_key(record.number)).into(),
                size_bytes: record.get_summary(parts[0].get_kind()).size_bytes.into(),
            }
        };
        Ok(missing.into_iter().map(describe_part).collect())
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
