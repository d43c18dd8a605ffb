//! Finds the valid prefix of a fjall journal. Integers are little-endian, and zeros may follow the
//! last batch.
//!
//! ```text
//! batch: 1 | item count u32 | sequence number u64 | items | 3 | XXH3-64 of the items | "FJL\x03"
//! item:  2 | type u8 | compression u8 | keyspace u64 | key length u16 | value length u32
//!          | stored value length u32 | key | stored value
//! ```

use std::{
    fs::File,
    io::{self, BufReader, Read, Seek, SeekFrom},
    os::unix::fs::FileExt,
    path::Path,
};

use xxhash_rust::xxh3::Xxh3Default;

use super::create_corruption_error;

const START_TAG: u8 = 1;
const ITEM_TAG: u8 = 2;
const END_TAG: u8 = 3;
const TRAILER: [u8; 4] = *b"FJL\x03";
const START_BYTES: usize = 13;
const ITEM_HEADER_BYTES: usize = 21;
const END_BYTES: usize = 13;
/// fjall reserves the highest bit.
const MAX_SEQUENCE_NUMBER: u64 = u64::MAX >> 1;
const BLOCK_BYTES: usize = 64 << 10;

/// A journal is synced before the next one is created, so no crash explains an invalid batch.
pub(super) fn verify_sealed_journal(path: &Path) -> io::Result<()> {
    let file = File::open(path)?;
    let valid_end = find_valid_end(&file)?;
    if valid_end < find_data_end(&file)? {
        return Err(create_corruption_error(format_args!(
            "{} is invalid after offset {valid_end}",
            path.display()
        )));
    }
    Ok(())
}

/// A power loss can keep any subset of the unsynced blocks, and fjall refuses a batch with a hole.
/// The replicated log supplies the removed writes. If they were synced and then damaged, it may
/// not, so they are kept in `tail_path`.
pub(super) fn cut_invalid_tail(path: &Path, tail_path: &Path) -> io::Result<()> {
    let mut file = File::options().read(true).write(true).open(path)?;
    let (valid_end, data_end) = (find_valid_end(&file)?, find_data_end(&file)?);
    if valid_end == data_end {
        return Ok(());
    }
    tracing::info!(
        path = %path.display(),
        offset = valid_end,
        tail_path = %tail_path.display(),
        "moving the incomplete end of the index journal"
    );
    file.seek(SeekFrom::Start(valid_end))?;
    let mut tail = File::create(tail_path)?;
    io::copy(&mut (&file).take(data_end - valid_end), &mut tail)?;
    tail.sync_all()?;
    file.set_len(valid_end)?;
    file.sync_all()
}

/// Returns the offset after the last byte that is not zero.
pub(super) fn find_data_end(file: &File) -> io::Result<u64> {
    let (mut buffer, zeros) = (vec![0; BLOCK_BYTES], vec![0; BLOCK_BYTES]);
    let mut end = file.metadata()?.len();
    while end > 0 {
        let start = end.saturating_sub(BLOCK_BYTES as u64);
        let block = &mut buffer[..(end - start) as usize];
        file.read_exact_at(block, start)?;
        if !zeros.starts_with(block) {
            return Ok(end - block.iter().rev().take_while(|byte| **byte == 0).count() as u64);
        }
        end = start;
    }
    Ok(0)
}

fn find_valid_end(file: &File) -> io::Result<u64> {
    let mut reader = BufReader::with_capacity(BLOCK_BYTES, file);
    let (mut previous_batch, mut previous_number) = (0..0, None);
    loop {
        let number = match read_batch(&mut reader) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => None,
            result => result?,
        };
        if number.is_none() {
            return Ok(previous_batch.end);
        }
        // No checksum covers a sequence number, so either of the two may be wrong.
        if number <= previous_number {
            return Ok(previous_batch.start);
        }
        previous_batch = previous_batch.end..reader.stream_position()?;
        previous_number = number;
    }
}

/// Returns the sequence number of the next batch, or `None` if that is invalid.
fn read_batch(reader: &mut impl Read) -> io::Result<Option<u64>> {
    let (tag, item_count, sequence_number): (u8, u32, u64) =
        borsh::from_slice(&read_array::<START_BYTES>(reader)?)?;
    if tag != START_TAG || sequence_number > MAX_SEQUENCE_NUMBER {
        return Ok(None);
    }
    let mut hasher = Xxh3Default::new();
    for _ in 0..item_count {
        let header = read_array::<ITEM_HEADER_BYTES>(reader)?;
        let (tag, _, key_length, _, stored_length): (u8, [u8; 10], u16, u32, u32) =
            borsh::from_slice(&header)?;
        if tag != ITEM_TAG {
            return Ok(None);
        }
        hasher.update(&header);
        let length = u64::from(key_length) + u64::from(stored_length);
        io::copy(&mut reader.take(length), &mut hasher)?;
    }
    let end: (u8, u64, [u8; 4]) = borsh::from_slice(&read_array::<END_BYTES>(reader)?)?;
    Ok((end == (END_TAG, hasher.digest(), TRAILER)).then_some(sequence_number))
}

fn read_array<const LENGTH: usize>(reader: &mut impl Read) -> io::Result<[u8; LENGTH]> {
    let mut bytes = [0; LENGTH];
    reader.read_exact(&mut bytes)?;
    Ok(bytes)
}
