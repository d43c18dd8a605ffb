//! `data_dir/headers`: the latest round headers, so that a crash hides no equivocation (P6).
//!
//! Each coordinator has one region of the file, which is a ring of fixed-size records. A record that
//! fails its checksum is skipped.

use std::{
    collections::BTreeMap,
    fs::File,
    io::{self, Read},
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
const REGION_BYTES: u64 = (MAX_HEADER_COUNT * RECORD_BYTES) as u64;

/// The sequence number within the region, the time of the write in Unix milliseconds, and the header.
type Record = (u64, u64, Signed<RoundHeader>);

#[derive(Clone)]
struct Region {
    offset: u64,
    next_sequence: u64,
}

pub(super) struct HeaderFile {
    file: File,
    regions: BTreeMap<PublicKey, Region>,
}

impl HeaderFile {
    pub fn open(data_dir: &Path) -> io::Result<Self> {
        let file = (File::options()
            .read(true)
            .write(true)
            .create(true)
            .truncate(false))
        .open(data_dir.join(FILE_NAME))?;
        File::open(data_dir)?.sync_all()?;
        let mut regions = BTreeMap::new();
        read_regions(&file, |offset, records| {
            if let Some((sequence, _, header)) = records.last() {
                let region = Region {
                    offset,
                    next_sequence: sequence + 1,
                };
                regions.insert(header.body.round_id.coordinator_key, region);
            }
        })?;
        Ok(Self { file, regions })
    }

    /// After an error, a repeated call writes `headers` to the same offsets again.
    pub fn append_headers(
        &mut self,
        headers: &[Signed<RoundHeader>],
        unix_ms: u64,
    ) -> io::Result<()> {
        let mut regions = self.regions.clone();
        for header in headers {
            let end_offset = (regions.values().map(|region| region.offset + REGION_BYTES)).max();
            let region = (regions.entry(header.body.round_id.coordinator_key)).or_insert(Region {
                offset: end_offset.unwrap_or(0),
                next_sequence: 0,
            });
            let body = encode_message(&(region.next_sequence, unix_ms, header));
            let bytes = [&body, &Hash::digest(&body).0[..CHECKSUM_BYTES]].concat();
            assert_eq!(bytes.len(), RECORD_BYTES);
            let offset = region.offset + region.next_sequence * RECORD_BYTES as u64 % REGION_BYTES;
            self.file.write_all_at(&bytes, offset)?;
            region.next_sequence += 1;
        }
        self.file.sync_data()?;
        self.regions = regions;
        Ok(())
    }
}

/// Returns the headers that the last process held, each coordinator's oldest first.
pub(super) fn read_headers(data_dir: &Path) -> io::Result<Vec<Signed<RoundHeader>>> {
    let mut headers = Vec::new();
    read_regions(&File::open(data_dir.join(FILE_NAME))?, |_, records| {
        let newest_unix_ms = records.last().map_or(0, |record| record.1);
        let min_unix_ms = newest_unix_ms.saturating_sub(HEADER_RETENTION.as_millis() as u64);
        let expired_count = (records
            .iter()
            .take(records.len().saturating_sub(MIN_HEADER_COUNT)))
        .take_while(|record| record.1 < min_unix_ms)
        .count();
        headers.extend(records[expired_count..].iter().map(|record| record.2));
    })?;
    Ok(headers)
}

/// Passes each region's offset and its intact records, oldest first.
fn read_regions(file: &File, mut visit_region: impl FnMut(u64, &[Record])) -> io::Result<()> {
    for offset in (0..file.metadata()?.len()).step_by(REGION_BYTES as usize) {
        let mut bytes = Vec::new();
        file.take(REGION_BYTES).read_to_end(&mut bytes)?;
        let mut records =
            Vec::from_iter(bytes.chunks_exact(RECORD_BYTES).filter_map(decode_record));
        records.sort_unstable_by_key(|record| record.0);
        visit_region(offset, &records);
    }
    Ok(())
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
                package_hash: Hash([0; 32]),
            },
            signature: Signature([0; 64]),
        }))
    }

    #[test]
    fn keeps_the_latest_intact_headers_of_each_coordinator_across_restarts() {
        let directory = tempfile::tempdir().unwrap();
        for (coordinator_byte, counters, unix_ms) in [
            (1, 0..3, 0),
            (2, 0..3000, 0),
            (3, 0..100, 0),
            (2, 3000..4000, 0),
            (3, 100..101, 121_000),
        ] {
            let mut file = HeaderFile::open(directory.path()).unwrap();
            file.append_headers(&create_headers(coordinator_byte, counters), unix_ms)
                .unwrap();
        }
        let file = HeaderFile::open(directory.path()).unwrap().file;
        file.write_all_at(&[1], BODY_BYTES as u64 - 1).unwrap();
        let expected = [
            create_headers(1, 1..3),
            create_headers(2, 1952..4000),
            create_headers(3, 37..101),
        ];
        assert!(read_headers(directory.path()).unwrap() == expected.concat());
    }
}
