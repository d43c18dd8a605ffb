//! `data_dir/headers`: the latest round headers, so that a crash hides no equivocation (P6).
//!
//! The file consists of regions of fixed-size records. Each coordinator's regions form a ring, which
//! grows while its oldest region has not expired. A record that fails its checksum is skipped.
//!
//! A header in an audit record is already durable, so it comes here later, but before the audit log
//! starts its next segment. This file and the log's last segment therefore hold all recent headers.

use std::{
    collections::{BTreeMap, HashSet, VecDeque},
    fs::File,
    io,
    os::unix::fs::FileExt,
    path::Path,
};

use frostproof_protocol::{
    Hash, PublicKey, RoundHeader, Signed,
    wire::{HEADER_RETENTION, decode_message, encode_message},
};

use crate::machine::{MAX_HEADER_COUNT, MIN_HEADER_COUNT};

const FILE_NAME: &str = "headers";
const BODY_BYTES: usize = 168;
const CHECKSUM_BYTES: usize = 8;
const RECORD_BYTES: usize = BODY_BYTES + CHECKSUM_BYTES;
/// Release 0.3.0 has one region for each coordinator.
const REGION_RECORD_COUNT: usize = 2048;
const REGION_BYTES: u64 = (REGION_RECORD_COUNT * RECORD_BYTES) as u64;
/// For each coordinator. The newest one is incomplete.
const MAX_REGION_COUNT: usize = MAX_HEADER_COUNT / REGION_RECORD_COUNT + 1;

/// A header with the time of its first write, in Unix milliseconds.
pub(super) type DatedHeader = (u64, Signed<RoundHeader>);

/// The sequence number within the coordinator's ring, and the header.
type Record = (u64, DatedHeader);

#[derive(Clone)]
struct Region {
    offset: u64,
    newest_unix_ms: u64,
}

#[derive(Clone, Default)]
struct Ring {
    /// Oldest first.
    regions: VecDeque<Region>,
    next_sequence: u64,
}

#[derive(Clone, Default)]
struct Layout {
    rings: BTreeMap<PublicKey, Ring>,
    end_offset: u64,
}

fn is_expired(unix_ms: u64, now_unix_ms: u64) -> bool {
    unix_ms < now_unix_ms.saturating_sub(HEADER_RETENTION.as_millis() as u64)
}

/// Keeps each coordinator's window. A segment can span days, and the file has overwritten older headers.
fn drop_expired_headers(headers: &mut Vec<DatedHeader>) {
    let mut windows = BTreeMap::new();
    headers.reverse();
    headers.retain(|(unix_ms, header)| {
        let coordinator = header.body.round_id.coordinator_key;
        let (newest_unix_ms, header_count) = windows.entry(coordinator).or_insert((*unix_ms, 0));
        *header_count += 1;
        *header_count <= MIN_HEADER_COUNT || !is_expired(*unix_ms, *newest_unix_ms)
    });
    headers.reverse();
}

impl Layout {
    /// Also passes each intact record's header to `visit`.
    fn read(file: &File, mut visit: impl FnMut(&Signed<RoundHeader>)) -> io::Result<Self> {
        let mut regions = Vec::new();
        let mut layout = Self::default();
        for offset in (0..file.metadata()?.len()).step_by(REGION_BYTES as usize) {
            let records = read_region(file, offset)?;
            records.iter().for_each(|(_, (_, header))| visit(header));
            if let Some(newest) = records.into_iter().max_by_key(|(sequence, _)| *sequence) {
                regions.push((newest, offset));
                layout.end_offset = offset + REGION_BYTES;
            }
        }
        regions.sort_unstable_by_key(|((sequence, _), _)| *sequence);
        for ((sequence, (newest_unix_ms, header)), offset) in regions {
            let ring = (layout.rings.entry(header.body.round_id.coordinator_key)).or_default();
            ring.next_sequence = sequence + 1;
            ring.regions.push_back(Region {
                offset,
                newest_unix_ms,
            });
        }
        Ok(layout)
    }

    /// Returns the sequence number and the offset of the coordinator's next record.
    fn allocate_record(&mut self, coordinator: PublicKey, unix_ms: u64) -> (u64, u64) {
        let ring = self.rings.entry(coordinator).or_default();
        let slot_index = ring.next_sequence % REGION_RECORD_COUNT as u64;
        if slot_index == 0 {
            // The newest full region is never reused, whatever the clock says.
            let region_count = ring.regions.len();
            let oldest = ring.regions.pop_front_if(|oldest| {
                region_count >= MAX_REGION_COUNT
                    || region_count > 1 && is_expired(oldest.newest_unix_ms, unix_ms)
            });
            let offset = oldest.map_or(self.end_offset, |region| region.offset);
            self.end_offset = self.end_offset.max(offset + REGION_BYTES);
            ring.regions.push_back(Region {
                offset,
                newest_unix_ms: unix_ms,
            });
        }
        let region = ring.regions.back_mut().expect("slot 0 has added a region");
        region.newest_unix_ms = unix_ms;
        ring.next_sequence += 1;
        let offset = region.offset + slot_index * RECORD_BYTES as u64;
        (ring.next_sequence - 1, offset)
    }
}

pub(super) struct HeaderFile {
    file: File,
    layout: Layout,
    /// Not yet durable in this file.
    buffered_headers: Vec<DatedHeader>,
    /// How many of `buffered_headers` are in the page cache, and the layout with those.
    written: Option<(usize, Layout)>,
}

impl HeaderFile {
    /// Buffers the unexpired `logged_headers`, from the audit log's last segment, that the file lacks.
    pub fn open(data_dir: &Path, mut logged_headers: Vec<DatedHeader>) -> io::Result<Self> {
        let file = (File::options()
            .read(true)
            .write(true)
            .create(true)
            .truncate(false))
        .open(data_dir.join(FILE_NAME))?;
        // The previous process may have ended between a write and its sync.
        file.sync_data()?;
        File::open(data_dir)?.sync_all()?;
        drop_expired_headers(&mut logged_headers);
        let get_key = |header: &Signed<RoundHeader>| header.body;
        let mut missing_keys: HashSet<_> =
            (logged_headers.iter().map(|(_, header)| get_key(header))).collect();
        let layout = Layout::read(&file, |header| {
            missing_keys.remove(&get_key(header));
        })?;
        logged_headers.retain(|(_, header)| missing_keys.remove(&get_key(header)));
        logged_headers.shrink_to_fit();
        Ok(Self {
            file,
            layout,
            buffered_headers: logged_headers,
            written: None,
        })
    }

    pub fn get_buffered_headers(&self) -> &[DatedHeader] {
        &self.buffered_headers
    }

    pub fn buffer_headers(&mut self, headers: impl Iterator<Item = DatedHeader>) {
        self.buffered_headers.extend(headers);
    }

    /// After an error, a repeated call writes the buffered headers to the same offsets again.
    pub fn sync_headers(&mut self) -> io::Result<()> {
        if self.buffered_headers.is_empty() {
            return Ok(());
        }
        self.write_headers()?;
        let (_, layout) = self.written.take().expect("the write has succeeded");
        self.file.sync_data()?;
        self.layout = layout;
        self.buffered_headers = Vec::new();
        Ok(())
    }

    /// Leaves the buffered headers to the kernel, where they outlast the process. They stay buffered.
    pub fn write_headers(&mut self) -> io::Result<()> {
        let (written_count, mut layout) =
            (self.written.take()).unwrap_or_else(|| (0, self.layout.clone()));
        // By their end offset, so that each coordinator's adjacent records take one write.
        let mut extents = BTreeMap::<u64, Vec<u8>>::new();
        for chunk in self.buffered_headers[written_count..].chunks(REGION_RECORD_COUNT) {
            for (unix_ms, header) in chunk {
                let (sequence, offset) =
                    layout.allocate_record(header.body.round_id.coordinator_key, *unix_ms);
                let body = encode_message(&(sequence, unix_ms, header));
                assert_eq!(body.len(), BODY_BYTES);
                let mut bytes = extents.remove(&offset).unwrap_or_default();
                bytes.extend_from_slice(&body);
                bytes.extend_from_slice(&Hash::digest(&body).0[..CHECKSUM_BYTES]);
                extents.insert(offset + RECORD_BYTES as u64, bytes);
            }
            while let Some((end_offset, bytes)) = extents.pop_first() {
                (self.file).write_all_at(&bytes, end_offset - bytes.len() as u64)?;
            }
        }
        self.written = Some((self.buffered_headers.len(), layout));
        Ok(())
    }
}

/// Returns the headers that the last process held, each coordinator's oldest first.
pub(super) fn read_headers(data_dir: &Path) -> io::Result<Vec<Signed<RoundHeader>>> {
    let file = File::open(data_dir.join(FILE_NAME))?;
    let mut headers = Vec::new();
    for ring in Layout::read(&file, |_| {})?.rings.into_values() {
        let newest_unix_ms = (ring.regions.back()).map_or(0, |region| region.newest_unix_ms);
        let mut records = Vec::new();
        for region in &ring.regions {
            records.append(&mut read_region(&file, region.offset)?);
        }
        // A header from the audit log can be older than its sequence number suggests.
        records.sort_unstable_by_key(|(sequence, (unix_ms, _))| (*unix_ms, *sequence));
        let expired_count = (records.iter())
            .take(records.len().saturating_sub(MIN_HEADER_COUNT))
            .take_while(|(_, (unix_ms, _))| is_expired(*unix_ms, newest_unix_ms))
            .count();
        let skipped_count = expired_count.max(records.len().saturating_sub(MAX_HEADER_COUNT));
        headers.extend(
            records[skipped_count..]
                .iter()
                .map(|(_, (_, header))| *header),
        );
    }
    Ok(headers)
}

/// Returns the intact records.
fn read_region(file: &File, offset: u64) -> io::Result<Vec<Record>> {
    let length = file.metadata()?.len().saturating_sub(offset);
    let mut bytes = vec![0; length.min(REGION_BYTES) as usize];
    file.read_exact_at(&mut bytes, offset)?;
    let slots = (bytes.chunks_exact(RECORD_BYTES)).filter(|slot| **slot != [0; RECORD_BYTES]);
    Ok(slots.filter_map(decode_record).collect())
}

fn decode_record(bytes: &[u8]) -> Option<Record> {
    let (body, checksum) = bytes.split_at(BODY_BYTES);
    decode_message(body)
        .ok()
        .filter(|_| Hash::digest(body).0.starts_with(checksum))
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use frostproof_protocol::{BootId, RoundId, Signature};

    use super::*;

    fn create_headers(coordinator_byte: u8, counters: Range<u64>) -> Vec<Signed<RoundHeader>> {
        Vec::from_iter(counters.map(|counter| Signed {
            body: RoundHeader {
                round_id: RoundId {
                    coordinator_key: PublicKey([coordinator_byte; 32]),
                    boot_id: BootId([0; 16]),
                    counter,
                },
                package_hash: Hash::digest(format!("{coordinator_byte}-{counter}").as_bytes()),
            },
            signature: Signature([0; 64]),
        }))
    }

    fn add_time(headers: Vec<Signed<RoundHeader>>, unix_ms: u64) -> Vec<DatedHeader> {
        Vec::from_iter(headers.into_iter().map(|header| (unix_ms, header)))
    }

    /// Each call is a process of its own.
    fn write_headers(directory: &Path, coordinator_byte: u8, counters: Range<u64>, unix_ms: u64) {
        let mut file = HeaderFile::open(directory, Vec::new()).unwrap();
        let headers = add_time(create_headers(coordinator_byte, counters), unix_ms);
        file.buffer_headers(headers.into_iter());
        file.sync_headers().unwrap();
    }

    fn count_regions(directory: &Path) -> usize {
        let length = directory.join(FILE_NAME).metadata().unwrap().len();
        length.div_ceil(REGION_BYTES) as usize
    }

    #[test]
    fn keeps_the_latest_intact_headers_of_each_coordinator_across_restarts() {
        let directory = tempfile::tempdir().unwrap();
        for (coordinator_byte, counters, unix_ms) in [
            (1, 0..3, 0),
            (2, 0..3000, 0),
            (3, 0..100, 0),
            (2, 3000..60_000, 0),
            (3, 100..101, 121_000),
        ] {
            write_headers(directory.path(), coordinator_byte, counters, unix_ms);
        }
        let file = HeaderFile::open(directory.path(), Vec::new()).unwrap().file;
        file.write_all_at(&[1], BODY_BYTES as u64 - 1).unwrap();
        let expected = [
            create_headers(1, 1..3),
            create_headers(2, 60_000 - MAX_HEADER_COUNT as u64..60_000),
            create_headers(3, 37..101),
        ];
        assert!(read_headers(directory.path()).unwrap() == expected.concat());
        assert_eq!(count_regions(directory.path()), 2 + MAX_REGION_COUNT);
    }

    #[test]
    fn slow_coordinator_reuses_its_expired_regions() {
        let directory = tempfile::tempdir().unwrap();
        for step in 0..12 {
            write_headers(
                directory.path(),
                1,
                step * 1000..(step + 1) * 1000,
                step * 100_000,
            );
        }
        assert!(read_headers(directory.path()).unwrap() == create_headers(1, 10_000..12_000));
        assert_eq!(count_regions(directory.path()), 2);
    }

    #[test]
    fn continues_a_wrapped_region_of_release_0_3_0() {
        let directory = tempfile::tempdir().unwrap();
        let file = File::create(directory.path().join(FILE_NAME)).unwrap();
        for (sequence, header) in (0_u64..).zip(create_headers(1, 0..3000)) {
            let body = encode_message(&(sequence, 0_u64, header));
            let bytes = [&body, &Hash::digest(&body).0[..CHECKSUM_BYTES]].concat();
            let offset = sequence * RECORD_BYTES as u64 % REGION_BYTES;
            file.write_all_at(&bytes, offset).unwrap();
        }
        assert!(read_headers(directory.path()).unwrap() == create_headers(1, 952..3000));
        write_headers(directory.path(), 1, 3000..5000, 0);
        assert!(read_headers(directory.path()).unwrap() == create_headers(1, 2048..5000));
    }

    #[test]
    fn restart_does_not_restore_the_logged_headers_that_have_expired() {
        let directory = tempfile::tempdir().unwrap();
        let mut logged_headers = Vec::new();
        for step in 0..12 {
            let (counters, unix_ms) = (step * 1000..(step + 1) * 1000, step * 100_000);
            write_headers(directory.path(), 1, counters.clone(), unix_ms);
            logged_headers.extend(add_time(create_headers(1, counters), unix_ms));
        }
        let unsynced_headers = add_time(create_headers(2, 0..64), 0);
        logged_headers.splice(..0, unsynced_headers.clone());
        let file = HeaderFile::open(directory.path(), logged_headers).unwrap();
        assert!(file.get_buffered_headers() == unsynced_headers);
    }

    #[test]
    fn adds_only_the_logged_headers_that_it_lacks() {
        let directory = tempfile::tempdir().unwrap();
        write_headers(directory.path(), 1, 0..3, 0);
        for expected_count in [2, 0] {
            let logged_headers = add_time(create_headers(1, 1..5), 0);
            let mut file = HeaderFile::open(directory.path(), logged_headers).unwrap();
            assert_eq!(file.get_buffered_headers().len(), expected_count);
            file.sync_headers().unwrap();
            assert!(read_headers(directory.path()).unwrap() == create_headers(1, 0..5));
        }
    }
}
