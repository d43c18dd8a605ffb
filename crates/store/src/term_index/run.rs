//! An immutable file of sorted entries. Integers are little-endian.
//!
//! ```text
//! run:    filter blocks | the first entry of each page | pages | footer | its length u32 | its XXH3 u64
//! filter block: 448 bits of a Bloom filter of the ids in its range | XXH3 u64
//! page:   255 entries of a term u64 and a sequence u64 | 8 zeros | XXH3 u64
//! ```
//!
//! The checksum of a block or page has its number as the seed. The first entries have none: a search
//! compares the two that decide it with their pages. The first two parts are mapped, so the page cache
//! holds as much of them as the machine can spare, and a start reads none of them.

use std::{
    fs::File,
    io::{self, BufWriter, Seek, SeekFrom, Write},
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools;
use memmap2::Mmap;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::{Entry, Term, mapping::map_immutable_file};
use crate::{
    backend::{convert_file_error, create_corruption_error},
    segments::directory::{SYNC_INTERVAL_BYTES, create_temporary_file, persist_file},
};

pub(super) const EXTENSION: &str = "run";
const VERSION: u8 = 1;
const CHECKSUM_BYTES: usize = 8;
const ENTRY_BYTES: usize = 16;
const PAGE_BYTES: usize = 4096;
const PAGE_ENTRY_COUNT: usize = 255;
/// One cache line.
const BLOCK_BYTES: usize = 64;
const BLOCK_BIT_COUNT: u64 = 8 * (BLOCK_BYTES - CHECKSUM_BYTES) as u64;
/// Two bytes for each id. About 0.3% of the other ids pass.
const IDS_PER_BLOCK: u64 = 32;
const BITS_SET_PER_ID: u32 = 7;
const TRAILER_BYTES: u64 = 12;

/// What a run holds.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct RunContents {
    /// Sorted and disjoint. It has the entries of these segments, from `pruned_count` on.
    pub segment_numbers: Vec<Range<u64>>,
    pub pruned_count: u64,
    /// Exact in a footer. For a run that is to be written, these three are bounds.
    pub sequences: Range<u64>,
    pub entry_count: u64,
    pub id_count: u64,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Footer {
    version: u8,
    block_count: u64,
    pages_offset: u64,
    contents: RunContents,
}

pub(super) struct Run {
    pub path: PathBuf,
    file: File,
    footer: Footer,
    /// The bytes before `pages_offset`.
    map: Mmap,
}

/// The bits of one id, which are the same in every run.
pub(super) struct FilterProbe {
    term: Term,
    bits: [u16; BITS_SET_PER_ID as usize],
}

impl FilterProbe {
    pub fn new(term: Term) -> Self {
        let mut hash = u128::from(xxh3_64(&term.0.to_le_bytes()));
        let bits = std::array::from_fn(|_| {
            hash = (hash & u128::from(u64::MAX)) * u128::from(BLOCK_BIT_COUNT);
            (hash >> 64) as u16
        });
        Self { term, bits }
    }

    /// Ascends with the term, so a writer fills one block after another.
    fn get_block_number(&self, block_count: u64) -> u64 {
        ((u128::from(self.term.0 << 8) * u128::from(block_count)) >> 64) as u64
    }
}

impl Run {
    /// Writes `entries`, which ascend and are within the bounds in `contents`. Durable on return.
    pub fn create(
        directory: &Path,
        mut contents: RunContents,
        entries: impl Iterator<Item = io::Result<Entry>>,
    ) -> io::Result<Self> {
        let block_count = contents.id_count.div_ceil(IDS_PER_BLOCK).max(1);
        let first_entries_offset = block_count * BLOCK_BYTES as u64;
        let max_page_count = contents.entry_count.div_ceil(PAGE_ENTRY_COUNT as u64);
        let pages_offset = (first_entries_offset + max_page_count * ENTRY_BYTES as u64)
            .next_multiple_of(PAGE_BYTES as u64);
        let file = create_temporary_file(directory)?;
        let open_section = |offset| {
            let mut section = file.reopen()?;
            section.seek(SeekFrom::Start(offset))?;
            io::Result::Ok(BufWriter::with_capacity(64 * PAGE_BYTES, section))
        };
        let mut filter = FilterWriter {
            section: open_section(0)?,
            block: [0; BLOCK_BYTES],
            block_number: 0,
        };
        let mut first_entries = open_section(first_entries_offset)?;
        let mut pages = open_section(pages_offset)?;

        let (mut first_sequence, mut end_sequence) = (u64::MAX, 0);
        let (mut entries, mut entry_count, mut id_count) = (entries.fuse(), 0, 0);
        for page_number in 0.. {
            let (mut page, earlier_count) = ([0; PAGE_BYTES], entry_count);
            let slots = &mut page.as_chunks_mut::<ENTRY_BYTES>().0[..PAGE_ENTRY_COUNT];
            for (slot, entry) in slots.iter_mut().zip(&mut entries) {
                let (term, sequence) = entry?;
                *slot = (u128::from(sequence) << 64 | u128::from(term.0)).to_le_bytes();
                entry_count += 1;
                if term.is_id() {
                    filter.insert_id(&FilterProbe::new(term), block_count)?;
                    id_count += 1;
                    first_sequence = first_sequence.min(sequence);
                    end_sequence = end_sequence.max(sequence + 1);
                }
            }
            if entry_count == earlier_count {
                break;
            }
            first_entries.write_all(&page[..ENTRY_BYTES])?;
            write_with_checksum(&mut pages, &mut page, page_number)?;
            if (page_number + 1) % (SYNC_INTERVAL_BYTES / PAGE_BYTES) as u64 == 0 {
                file.as_file().sync_data()?;
            }
        }
        assert!(
            entry_count <= contents.entry_count,
            "entry_count is no bound"
        );
        filter.advance_to_block(block_count)?;
        (contents.entry_count, contents.id_count) = (entry_count, id_count);
        contents.sequences = first_sequence.min(end_sequence)..end_sequence;
        let footer = borsh::to_vec(&Footer {
            version: VERSION,
            block_count,
            pages_offset,
            contents,
        })?;
        pages.write_all(&footer)?;
        (footer.len() as u32, xxh3_64(&footer)).serialize(&mut pages)?;
        for mut section in [filter.section, first_entries, pages] {
            section.flush()?;
        }
        let path = directory.join(format!("{:016x}.{EXTENSION}", rand::random::<u64>()));
        persist_file(file, &path)?;
        Self::open(path)
    }

    /// An error of kind `InvalidData`, here or later, means that the file is damaged.
    pub fn open(path: PathBuf) -> io::Result<Self> {
        let open_parts = || {
            let file = File::open(&path)?;
            let footer = read_footer(&file)?;
            let map = map_immutable_file(&file, footer.pages_offset as usize)?;
            Ok((file, footer, map))
        };
        let (file, footer, map) = open_parts().map_err(|error| convert_file_error(&path, error))?;
        Ok(Self {
            path,
            file,
            footer,
            map,
        })
    }

    pub fn get_contents(&self) -> &RunContents {
        &self.footer.contents
    }

    pub fn get_size_bytes(&self) -> u64 {
        self.footer.pages_offset + self.get_page_count() * PAGE_BYTES as u64
    }

    /// A damaged block excludes no id.
    pub fn may_contain_id(&self, probe: &FilterProbe) -> bool {
        let block_number = probe.get_block_number(self.footer.block_count);
        let block = &self.map[block_number as usize * BLOCK_BYTES..][..BLOCK_BYTES];
        let is_set = |bit: &u16| block[usize::from(bit / 8)] & 1 << (bit % 8) != 0;
        probe.bits.iter().all(is_set) || !has_valid_checksum(block, block_number)
    }

    /// Returns the entries below `end`, in descending order.
    pub fn scan_descending(self: Arc<Self>, end: Entry) -> impl Iterator<Item = io::Result<Entry>> {
        let page_count =
            (self.get_first_entries()).partition_point(|entry| decode_entry(entry) < end);
        // Damage could have made the next page's first entry seem too high.
        let next_page = (page_count < self.get_page_count() as usize).then(|| {
            self.read_pages(page_count as u64..page_count as u64 + 1)
                .err()
        });
        let pages = (0..page_count as u64).rev().map(move |page_number| {
            let mut entries = self.read_pages(page_number..page_number + 1)?;
            entries.truncate(entries.partition_point(|entry| *entry < end));
            io::Result::Ok(entries.into_iter().rev())
        });
        (next_page.flatten().map(Err).into_iter()).chain(pages.flatten_ok())
    }

    /// Returns all entries in ascending order, in chunks.
    pub fn read_chunks(&self) -> impl Iterator<Item = io::Result<Vec<Entry>>> {
        const CHUNK_PAGE_COUNT: u64 = 32;
        let page_count = self.get_page_count();
        ((0..page_count).step_by(CHUNK_PAGE_COUNT as usize))
            .map(move |start| self.read_pages(start..page_count.min(start + CHUNK_PAGE_COUNT)))
    }

    /// Verifies about `size_bytes` of pages from `offset` on, and the same fraction of the filter.
    /// Returns the next offset.
    pub fn verify_part(&self, offset: u64, size_bytes: u64) -> io::Result<Option<u64>> {
        let page_count = self.get_page_count();
        let [start, end] =
            [offset, offset + size_bytes].map(|bytes| page_count.min(bytes / PAGE_BYTES as u64));
        self.read_pages(start..end)?;
        let [first_block, end_block] = [start, end].map(|page_number| {
            let blocks = u128::from(page_number) * u128::from(self.footer.block_count);
            (blocks / u128::from(page_count.max(1))) as u64
        });
        let blocks = self.map.chunks(BLOCK_BYTES).zip(0..end_block);
        for (block, number) in blocks.skip(first_block as usize) {
            if !has_valid_checksum(block, number) {
                return Err(self.create_damage_error("filter block", number));
            }
        }
        Ok((end < page_count).then_some(end * PAGE_BYTES as u64))
    }

    fn get_page_count(&self) -> u64 {
        (self.footer.contents.entry_count).div_ceil(PAGE_ENTRY_COUNT as u64)
    }

    fn get_first_entries(&self) -> &[[u8; ENTRY_BYTES]] {
        let bytes = &self.map[self.footer.block_count as usize * BLOCK_BYTES..];
        &bytes.as_chunks().0[..self.get_page_count() as usize]
    }

    fn read_pages(&self, page_numbers: Range<u64>) -> io::Result<Vec<Entry>> {
        let page_count = page_numbers.clone().count();
        let mut bytes = vec![0; page_count * PAGE_BYTES];
        let offset = self.footer.pages_offset + page_numbers.start * PAGE_BYTES as u64;
        (self.file.read_exact_at(&mut bytes, offset))
            .map_err(|error| convert_file_error(&self.path, error))?;
        let mut entries = Vec::with_capacity(page_count * PAGE_ENTRY_COUNT);
        for (page, number) in bytes.chunks(PAGE_BYTES).zip(page_numbers) {
            if !has_valid_checksum(page, number)
                || !page.starts_with(&self.get_first_entries()[number as usize])
            {
                return Err(self.create_damage_error("page", number));
            }
            let remaining_count =
                self.footer.contents.entry_count - number * PAGE_ENTRY_COUNT as u64;
            let slots = &page.as_chunks().0[..PAGE_ENTRY_COUNT.min(remaining_count as usize)];
            entries.extend(slots.iter().map(decode_entry));
        }
        Ok(entries)
    }

    fn create_damage_error(&self, part: &str, number: u64) -> io::Error {
        let path = self.path.display();
        create_corruption_error(format_args!("{part} {number} of {path} fails its checksum"))
    }
}

struct FilterWriter {
    section: BufWriter<File>,
    block: [u8; BLOCK_BYTES],
    block_number: u64,
}

impl FilterWriter {
    fn insert_id(&mut self, probe: &FilterProbe, block_count: u64) -> io::Result<()> {
        self.advance_to_block(probe.get_block_number(block_count))?;
        (probe.bits.iter()).for_each(|bit| self.block[usize::from(bit / 8)] |= 1 << (bit % 8));
        Ok(())
    }

    fn advance_to_block(&mut self, block_number: u64) -> io::Result<()> {
        assert!(self.block_number <= block_number, "the ids do not ascend");
        while self.block_number < block_number {
            write_with_checksum(&mut self.section, &mut self.block, self.block_number)?;
            self.block.fill(0);
            self.block_number += 1;
        }
        Ok(())
    }
}

fn read_footer(file: &File) -> io::Result<Footer> {
    let read_before = |end: u64, length: u64| {
        let offset = end
            .checked_sub(length)
            .ok_or(io::ErrorKind::UnexpectedEof)?;
        let mut bytes = vec![0; length as usize];
        (file.read_exact_at(&mut bytes, offset)).map(|()| (offset, bytes))
    };
    let (trailer_offset, trailer) = read_before(file.metadata()?.len(), TRAILER_BYTES)?;
    let (length, checksum): (u32, u64) = borsh::from_slice(&trailer)?;
    let (offset, bytes) = read_before(trailer_offset, u64::from(length).min(16 << 20))?;
    if xxh3_64(&bytes) != checksum || bytes.first() != Some(&VERSION) {
        return Err(io::Error::other(
            "its footer has a wrong checksum or version",
        ));
    }
    let footer: Footer = borsh::from_slice(&bytes)?;
    let page_count = (footer.contents.entry_count).div_ceil(PAGE_ENTRY_COUNT as u64);
    match offset == footer.pages_offset + page_count * PAGE_BYTES as u64 {
        true => Ok(footer),
        false => Err(io::Error::other(
            "it has another length than its footer states",
        )),
    }
}

fn decode_entry(bytes: &[u8; ENTRY_BYTES]) -> Entry {
    let entry = u128::from_le_bytes(*bytes);
    (Term(entry as u64), (entry >> 64) as u64)
}

fn write_with_checksum(writer: &mut impl Write, bytes: &mut [u8], number: u64) -> io::Result<()> {
    let (content, checksum) = bytes.split_last_chunk_mut().expect("it has room for one");
    *checksum = xxh3_64_with_seed(content, number).to_le_bytes();
    writer.write_all(bytes)
}

fn has_valid_checksum(bytes: &[u8], number: u64) -> bool {
    let (content, checksum) = bytes.split_last_chunk().expect("it has room for one");
    *checksum == xxh3_64_with_seed(content, number).to_le_bytes()
}
