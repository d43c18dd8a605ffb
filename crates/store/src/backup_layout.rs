//! Where the parts of a backup's file are. Integers are little-endian.
//!
//! ```text
//! file:  stream | frames | the stream again, as a Zstandard frame | table | its length u32 | its SHA-256
//! frame: kind u8 | length u32 | one file of a segment
//! ```
//!
//! A backup in a directory has no frames. Any other has two rounds of one for each segment: the index
//! files, and the data files, of which an index file replaces a lost one. So each part but the data has a
//! substitute: the table and the frames' headers say the same, and a data file yields its index file.
//!
//! Release 0.4.0 wrote only the stream and the data files, and ignores what follows them.

use std::{
    fs::File,
    io::{self, BufReader, Read, Seek, SeekFrom, Write},
    os::unix::fs::FileExt,
};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use frostproof_protocol::Hash;

use crate::{
    segments::{SegmentRecord, directory::FileKind},
    snapshot::read_segment_records,
};

const FRAME_HEADER_BYTES: u64 = 5;
const FOOTER_BYTES: usize = 36;
/// Release 0.4.0 can restore a stream with an earlier tag.
const VERSION_5_TAG: [u8; 23] = *b"frostproof-snapshot-v5\n";
const COMPRESSION_LEVEL: i32 = 1;

#[derive(BorshSerialize, BorshDeserialize)]
struct Table {
    stream_bytes: u64,
    frames: Vec<(FileKind, u32)>,
}

pub(crate) struct BackupLayout {
    file: File,
    pub records: Vec<SegmentRecord>,
    /// The kind, offset and length of each file, in the order of the frames.
    frames: Vec<(FileKind, u64, u32)>,
    /// The offset of the second copy of the stream, if the first is damaged.
    copy_offset: Option<u64>,
}

/// Appends the other parts to a stream.
pub(crate) struct LayoutWriter<'a, W> {
    stream: &'a File,
    writer: W,
    table: Table,
}

impl Table {
    /// Returns `None` if the file has no intact one.
    fn read(file: &File) -> Option<Self> {
        let footer_offset = (file.metadata().ok()?.len()).checked_sub(FOOTER_BYTES as u64)?;
        let mut footer = [0; FOOTER_BYTES];
        file.read_exact_at(&mut footer, footer_offset).ok()?;
        let (length, hash): (u32, Hash) = borsh::from_slice(&footer).ok()?;
        // Without a table, `length` is arbitrary. The decoder then stops at the first invalid kind.
        let mut reader = BufReader::new(file);
        (reader.seek(SeekFrom::Start(footer_offset.checked_sub(length.into())?))).ok()?;
        let table = Self::deserialize_reader(&mut reader).ok()?;
        (Hash::digest(&borsh::to_vec(&table).ok()?) == hash).then_some(table)
    }

    /// Returns the offset after the frames too.
    fn locate_frames(&self) -> (Vec<(FileKind, u64, u32)>, u64) {
        let mut end = self.stream_bytes;
        let locate_frame = |&(kind, length)| {
            end += FRAME_HEADER_BYTES + u64::from(length);
            (kind, end - u64::from(length), length)
        };
        (self.frames.iter().map(locate_frame).collect(), end)
    }
}

impl BackupLayout {
    /// Verifies the stream, and reads none of the segments.
    pub(crate) fn open(file: File) -> io::Result<Self> {
        let table = Table::read(&file);
        (&file).rewind()?;
        let mut reader = BufReader::new(&file);
        let stream_bytes = table.as_ref().map_or(u64::MAX, |table| table.stream_bytes);
        let result = read_segment_records(&mut (&mut reader).take(stream_bytes));
        let (records, frames, copy_offset) =
            match (result, table.as_ref().map(Table::locate_frames)) {
                (Ok(records), Some((frames, _))) => (records, frames, None),
                (Ok(records), None) => {
                    let frames = std::iter::from_fn(|| skip_frame(&mut reader).ok());
                    let frames = frames.take(2 * records.len()).collect();
                    (records, frames, None)
                }
                (Err(error), Some((frames, offset))) => {
                    let mut copy = BufReader::new(open_stream(&file, Some(offset))?);
                    let records = read_segment_records(&mut copy).map_err(|_| error)?;
                    (records, frames, Some(offset))
                }
                (Err(error), None) => return Err(error),
            };
        Ok(Self {
            file,
            records,
            frames,
            copy_offset,
        })
    }

    pub(crate) fn has_damaged_stream(&self) -> bool {
        self.copy_offset.is_some()
    }

    pub(crate) fn has_frames(&self) -> bool {
        !self.frames.is_empty()
    }

    /// Returns the copy that [`Self::open`] has verified. Only one may be in use.
    pub(crate) fn open_stream(&self) -> io::Result<Box<dyn Read + '_>> {
        open_stream(&self.file, self.copy_offset)
    }

    /// Returns a file of the segment at `record_index`, which is not verified.
    pub(crate) fn read_file(&self, record_index: usize, kind: FileKind) -> io::Result<Bytes> {
        let mut frames = (self.frames.iter().skip(record_index)).step_by(self.records.len());
        let Some(&(_, offset, length)) = frames.find(|frame| frame.0 == kind) else {
            let cause = "the backup was written without that file, or is truncated";
            return Err(io::Error::new(io::ErrorKind::NotFound, cause));
        };
        (self.records[record_index].get_summary(kind)).check_file_size(length.into())?;
        if offset + u64::from(length) > self.file.metadata()?.len() {
            let cause = "the backup is truncated";
            return Err(io::Error::new(io::ErrorKind::UnexpectedEof, cause));
        }
        let mut bytes = vec![0; length as usize];
        self.file.read_exact_at(&mut bytes, offset)?;
        Ok(bytes.into())
    }
}

impl<'a, W: Write> LayoutWriter<'a, W> {
    /// `writer` appends to the file of `stream`, which holds nothing else yet.
    pub(crate) fn new(stream: &'a File, writer: W) -> io::Result<Self> {
        let table = Table {
            stream_bytes: stream.metadata()?.len(),
            frames: Vec::new(),
        };
        Ok(Self {
            stream,
            writer,
            table,
        })
    }

    /// Returns whether release 0.4.0 must be able to restore the backup. It expects only data files after
    /// the stream, so they come first, and a truncated file then lacks the ids of the lost requests.
    pub(crate) fn is_for_earlier_release(&self) -> io::Result<bool> {
        let mut tag = VERSION_5_TAG;
        self.stream.read_exact_at(&mut tag, 0)?;
        Ok(tag < VERSION_5_TAG)
    }

    pub(crate) fn write_frame(&mut self, kind: FileKind, file: &[u8]) -> io::Result<()> {
        self.table.frames.push((kind, file.len() as u32));
        (kind, file).serialize(&mut self.writer)
    }

    pub(crate) fn finish_file(mut self) -> io::Result<()> {
        let stream = open_stream(self.stream, None)?.take(self.table.stream_bytes);
        zstd::stream::copy_encode(stream, &mut self.writer, COMPRESSION_LEVEL)?;
        let table = borsh::to_vec(&self.table)?;
        self.writer.write_all(&table)?;
        (table.len() as u32, Hash::digest(&table)).serialize(&mut self.writer)?;
        self.writer.flush()
    }
}

fn open_stream(mut file: &File, copy_offset: Option<u64>) -> io::Result<Box<dyn Read + '_>> {
    file.seek(SeekFrom::Start(copy_offset.unwrap_or(0)))?;
    Ok(match copy_offset {
        Some(_) => Box::new(zstd::Decoder::new(file)?.single_frame()),
        None => Box::new(file),
    })
}

fn skip_frame(reader: &mut BufReader<&File>) -> io::Result<(FileKind, u64, u32)> {
    let (kind, length) = <(FileKind, u32)>::deserialize_reader(reader)?;
    let offset = reader.stream_position()?;
    reader.seek_relative(length.into())?;
    Ok((kind, offset, length))
}
