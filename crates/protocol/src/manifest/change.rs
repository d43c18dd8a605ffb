//! The difference between two editions, or between two extracts. Files, the log and links all carry
//! it, and a whole document is its difference from an empty one. See `journal/decisions/incremental-editions.md`.

use std::{
    cell::LazyCell,
    collections::HashMap,
    io::{self, BufRead},
    ops::Range,
};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{Bytes, BytesMut};

use super::{
    Content, GroupEntry, ManifestDocument, ManifestError, Record, RequesterEntry, SignerEntry,
    content::Header,
};
use crate::{Name, map_in_parallel, wire::encode_message};

/// Entries are read in batches of this size, and each batch is decoded on all cores.
const BATCH_BYTES: usize = 16 << 20;
const MIN_BYTES_PER_THREAD: usize = 1 << 20;

/// It does not name its base. Only the digest of the result shows that it was applied to the right one.
#[derive(Clone, Debug)]
pub struct EditionChange {
    header: Header,
    requesters: ListChange<RequesterEntry>,
    signers: ListChange<SignerEntry>,
    groups: ListChange<GroupEntry>,
}

#[derive(Clone, Debug)]
struct ListChange<T> {
    splices: Vec<Splice>,
    /// Those of all splices, in order.
    inserted: Vec<Record<T>>,
}

/// Keeps, then removes, then inserts entries. What follows the last splice is kept.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
struct Splice {
    kept_count: u32,
    removed_count: u32,
    inserted_count: u32,
}

impl EditionChange {
    /// The content of `header` is not read.
    pub fn new(base: &Content<'_>, header: &ManifestDocument, content: &Content<'_>) -> Self {
        Self {
            header: Header::new(header),
            requesters: ListChange::new(&base.requesters, &content.requesters, |entry| &entry.name),
            signers: ListChange::new(&base.signers, &content.signers, |entry| &entry.name),
            groups: ListChange::new(&base.groups, &content.groups, |entry| &entry.id),
        }
    }

    pub fn between(base: Option<&ManifestDocument>, next: &ManifestDocument) -> Self {
        let base = base.map(ManifestDocument::get_content).unwrap_or_default();
        Self::new(&base, next, &next.get_content())
    }

    /// Returns the number of added or changed entries.
    pub fn count_records(&self) -> usize {
        self.requesters.inserted.len() + self.signers.inserted.len() + self.groups.inserted.len()
    }

    /// Returns the added and changed groups.
    pub fn into_groups(self) -> Vec<Record<GroupEntry>> {
        self.groups.inserted
    }

    pub fn apply(self, base: Option<ManifestDocument>) -> Result<ManifestDocument, ManifestError> {
        let (requesters, signers, groups) = base
            .map(|base| (base.requesters, base.signers, base.groups))
            .unwrap_or_default();
        Ok(ManifestDocument {
            requesters: self.requesters.apply(requesters)?,
            signers: self.signers.apply(signers)?,
            groups: self.groups.apply(groups)?,
            ..self.header.into_document()
        })
    }

    /// Encodes the header and the splices, and then each inserted entry after its length. The chunks
    /// are made on demand, and all but the last have `chunk_bytes`.
    pub fn into_chunks(self, chunk_bytes: usize) -> impl Iterator<Item = Bytes> + Send {
        let (requesters, signers, groups) = (self.requesters, self.signers, self.groups);
        let splices = [&requesters.splices, &signers.splices, &groups.splices];
        let mut buffer = BytesMut::from(encode_message(&(self.header, splices)));
        let mut entries = (requesters.encode_entries())
            .chain(signers.encode_entries())
            .chain(groups.encode_entries());
        std::iter::from_fn(move || {
            while buffer.len() < chunk_bytes
                && let Some(entry) = entries.next()
            {
                buffer.extend_from_slice(&(entry.len() as u32).to_le_bytes());
                buffer.extend_from_slice(&entry);
            }
            let length = buffer.len().min(chunk_bytes);
            (length > 0).then(|| buffer.split_to(length).freeze())
        })
    }

    pub fn encode(self) -> Bytes {
        (self.into_chunks(usize::MAX).next()).expect("the header is not empty")
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, ManifestError> {
        Self::read_from(bytes)
    }

    /// Reads `reader` to its end, and holds only a part of its bytes at a time.
    pub fn read_from(mut reader: impl BufRead) -> Result<Self, ManifestError> {
        let (header, [requesters, signers, groups]): (Header, [Vec<Splice>; 3]) =
            BorshDeserialize::deserialize_reader(&mut reader).map_err(create_error)?;
        let mut buffer = Vec::new();
        let change = Self {
            header,
            requesters: ListChange::read_from(requesters, &mut reader, &mut buffer)?,
            signers: ListChange::read_from(signers, &mut reader, &mut buffer)?,
            groups: ListChange::read_from(groups, &mut reader, &mut buffer)?,
        };
        match reader.fill_buf().map_err(create_error)? {
            [] => Ok(change),
            _ => Err(create_error("further bytes follow its end")),
        }
    }
}

/// Appends the next entry's encoding to `buffer`, which grows only by bytes that have arrived.
fn read_entry(reader: &mut impl BufRead, buffer: &mut Vec<u8>) -> io::Result<Range<usize>> {
    let (start, length) = (buffer.len(), u32::deserialize_reader(reader)? as usize);
    while buffer.len() < start + length {
        let bytes = reader.fill_buf()?;
        let count = bytes.len().min(start + length - buffer.len());
        buffer.extend_from_slice(&bytes[..count]);
        reader.consume(count);
        if count == 0 {
            break;
        }
    }
    match length > 0 && buffer.len() == start + length {
        true => Ok(start..buffer.len()),
        false => Err(io::Error::other("an entry is truncated")),
    }
}

fn create_error(cause: impl ToString) -> ManifestError {
    ManifestError::Change(cause.to_string())
}

impl<T: PartialEq + BorshSerialize + BorshDeserialize + Send + Sync> ListChange<T> {
    /// Only an entry that moves towards the start makes the result larger than necessary.
    fn new(base: &[&Record<T>], next: &[&Record<T>], get_name: fn(&T) -> &Name) -> Self {
        let base_indexes = LazyCell::new(|| {
            HashMap::<_, usize>::from_iter(base.iter().map(|record| get_name(record)).zip(0..))
        });
        let (mut splices, mut inserted) = (Vec::new(), Vec::new());
        let (mut splice, mut base_index) = (Splice::default(), 0);
        for record in next {
            let index = match base.get(base_index) {
                None => None,
                Some(other) if other == record || get_name(other) == get_name(record) => {
                    Some(base_index)
                }
                Some(_) => (base_indexes.get(get_name(record)).copied())
                    .filter(|index| *index > base_index),
            };
            if let Some(index) = index {
                let is_kept = base[index] == *record;
                splice.removed_count += (index - base_index) as u32 + u32::from(!is_kept);
                base_index = index + 1;
                if is_kept {
                    if splice.removed_count + splice.inserted_count > 0 {
                        splices.push(std::mem::take(&mut splice));
                    }
                    splice.kept_count += 1;
                    continue;
                }
            }
            splice.inserted_count += 1;
            inserted.push(Record::clone(record));
        }
        splice.removed_count += (base.len() - base_index) as u32;
        splices.extend((splice.removed_count + splice.inserted_count > 0).then_some(splice));
        Self { splices, inserted }
    }

    /// Touches nothing before the first splice, so an appended entry costs constant time.
    fn apply(mut self, mut list: Vec<Record<T>>) -> Result<Vec<Record<T>>, ManifestError> {
        let base_count: u64 = (self.splices.iter())
            .map(|splice| u64::from(splice.kept_count) + u64::from(splice.removed_count))
            .sum();
        if base_count > list.len() as u64 {
            return Err(create_error(format_args!(
                "it covers {base_count} entries of a list that has {}",
                list.len()
            )));
        }
        let Some(first) = self.splices.first_mut() else {
            return Ok(list);
        };
        let mut rest = (list.split_off(std::mem::take(&mut first.kept_count) as usize)).into_iter();
        let mut inserted = self.inserted.into_iter();
        for splice in self.splices {
            list.extend(rest.by_ref().take(splice.kept_count as usize));
            (rest.by_ref().take(splice.removed_count as usize)).for_each(drop);
            list.extend(inserted.by_ref().take(splice.inserted_count as usize));
        }
        list.extend(rest);
        Ok(list)
    }

    fn encode_entries(self) -> impl Iterator<Item = Bytes> + Send {
        (self.inserted.into_iter()).map(|record| encode_message(&*record))
    }

    fn read_from(
        splices: Vec<Splice>,
        reader: &mut impl BufRead,
        buffer: &mut Vec<u8>,
    ) -> Result<Self, ManifestError> {
        let mut remaining_count: u64 = (splices.iter())
            .map(|splice| u64::from(splice.inserted_count))
            .sum();
        let mut inserted = Vec::new();
        while remaining_count > 0 {
            buffer.clear();
            let mut ranges = Vec::new();
            while remaining_count > 0 && buffer.len() < BATCH_BYTES {
                ranges.push(read_entry(reader, buffer).map_err(create_error)?);
                remaining_count -= 1;
            }
            let min_record_count = ranges
                .len()
                .div_ceil(buffer.len() / MIN_BYTES_PER_THREAD + 1);
            for record in map_in_parallel(&ranges, min_record_count, |range| {
                Record::decode(&buffer[range.clone()]).map_err(|error| error.to_string())
            }) {
                inserted.push(record.map_err(create_error)?);
            }
        }
        Ok(Self { splices, inserted })
    }
}
