//! A segment holds finished requests, sorted by sequence, in two [block files](super::block_file).
//!
//! The data file alternates blocks of [`StatusRow`]s with blocks of their statements, so that a
//! listing reads no payload. The index file is a function of the data file, and stays on the gateway
//! when that is archived. It has a block of [`IndexRow`]s for each such pair, and a last block with
//! the first sequence of each. Rows are in Borsh. A change, also of the subjects that a statement
//! yields, needs a new [`SegmentRecord::version`].

use std::{fmt, io, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use frostproof_protocol::{Hash, Name, RequestId, Statement};

use super::block_file::{BlockFileWriter, FileSummary, create_format_error, split_rows};
use crate::{
    Outcome, RequestHeader, RequestOrigin, RequestResult, RequestStatus,
    recent_requests::RecentRequest,
    retention::Tombstone,
    term_index::{Entry, Term, TermKind},
};

const VERSION: u8 = 1;
/// A look-up decompresses and hashes one block, which ends at either limit.
const BLOCK_ROW_COUNT: usize = 64;
const BLOCK_STATEMENT_BYTES: usize = 128 << 10;

/// Names a segment's files and its object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct SegmentName {
    pub number: u64,
    /// Of the cluster that closed the segment. No other deletes its object.
    pub incarnation: u128,
    pub data_hash: Hash,
}

/// A segment in the replicated state.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SegmentRecord {
    pub(crate) version: u8,
    pub(crate) number: u64,
    pub(crate) incarnation: u128,
    pub(crate) data: FileSummary,
    pub(crate) index: FileSummary,
    /// The requests that retention has not deleted.
    pub(crate) live_count: u32,
}

#[derive(BorshDeserialize)]
pub(super) struct StatusRow {
    sequence: u64,
    header: RequestHeader,
    origin: Option<RequestOrigin>,
    outcome: Outcome,
}

/// What `apply` needs to know about a request, so that it never reads the archive.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct IndexRow {
    pub(crate) sequence: u64,
    pub(crate) id: RequestId,
    pub(crate) group: Name,
    pub(crate) statement_hash: Hash,
    pub(crate) statement_bytes: u32,
    pub(crate) accepted_at_unix_ms: u64,
    /// Under which the term index lists the request, beside its id.
    terms: Vec<Term>,
    /// Of a refused request.
    pub(crate) tombstone: Option<Tombstone>,
}

pub(crate) struct EncodedIndex {
    pub(super) summary: FileSummary,
    pub(crate) file: [Vec<u8>; 2],
    pub(super) entries: Vec<Entry>,
}

pub(super) struct EncodedSegment {
    pub(super) record: SegmentRecord,
    pub(super) data_file: [Vec<u8>; 2],
    pub(super) index: EncodedIndex,
}

struct IndexWriter {
    writer: BlockFileWriter,
    first_sequences: Vec<u64>,
    is_block_empty: bool,
    entries: Vec<Entry>,
}

impl SegmentRecord {
    pub fn get_name(&self) -> SegmentName {
        SegmentName {
            number: self.number,
            incarnation: self.incarnation,
            data_hash: self.data.hash,
        }
    }

    /// Returns the size of the data file before compression.
    pub fn get_size_bytes(&self) -> u64 {
        self.data.size_bytes.into()
    }

    /// Fails unless `file` is this segment's data file.
    pub fn verify_data(&self, file: &Bytes) -> io::Result<()> {
        self.data.verify_file(file, |_, _| Ok(()))
    }

    /// Verifies the data file, and derives the index from it.
    pub(crate) fn derive_index(&self, data_file: &Bytes) -> io::Result<EncodedIndex> {
        let mut index = IndexWriter::new()?;
        let mut status_block = Bytes::new();
        self.data.verify_file(data_file, |block_index, block| {
            if block_index % 2 == 0 {
                status_block = block;
                return Ok(());
            }
            for (row, statement) in split_rows(&status_block).zip(split_rows(&block)) {
                let row: StatusRow = borsh::from_slice(row)?;
                let statement: Statement = borsh::from_slice(statement)?;
                index.append_row(
                    row.sequence,
                    &row.header,
                    row.origin.as_ref(),
                    &row.outcome,
                    statement.get_size_bytes() as u32,
                    &Term::from_subjects(&statement),
                )?;
            }
            index.finish_block()
        })?;
        let index = index.finish_file()?;
        match (self.version, index.summary) == (VERSION, self.index) {
            true => Ok(index),
            false => Err(create_format_error("it yields another index file")),
        }
    }

    /// Verifies the index file, and returns its entries for the term index.
    pub(crate) fn decode_entries(&self, index_file: &Bytes) -> io::Result<Vec<Entry>> {
        let mut entries = Vec::new();
        self.index.verify_file(index_file, |block_index, block| {
            if block_index < self.get_row_block_count() {
                for row in split_rows(&block) {
                    entries.extend(borsh::from_slice::<IndexRow>(row)?.list_entries());
                }
            }
            Ok(())
        })?;
        Ok(entries)
    }

    /// Also the index of the block of first sequences.
    pub(super) fn get_row_block_count(&self) -> u32 {
        self.index.block_count - 1
    }
}

/// `requests` are finished, and sorted by sequence.
pub(super) fn encode_segment(
    number: u64,
    incarnation: u128,
    requests: &[(u64, RecentRequest)],
) -> io::Result<EncodedSegment> {
    let (mut data, mut index) = (BlockFileWriter::new()?, IndexWriter::new()?);
    let mut rest = requests;
    while !rest.is_empty() {
        let (mut row_count, mut block_bytes) = (0, 0);
        for (sequence, recent) in rest.iter().take(BLOCK_ROW_COUNT) {
            let (header, origin) = (&recent.request.header, recent.origin.as_deref());
            let outcome = recent.outcome.as_deref().expect("the request is finished");
            let statement_bytes = recent.request.statement.get_size_bytes() as u32;
            data.append_row(&(sequence, header, origin, outcome))?;
            let terms = recent.get_subject_terms();
            index.append_row(*sequence, header, origin, outcome, statement_bytes, terms)?;
            row_count += 1;
            block_bytes += statement_bytes as usize;
            if block_bytes >= BLOCK_STATEMENT_BYTES {
                break;
            }
        }
        data.finish_block()?;
        index.finish_block()?;
        for (_, recent) in rest.split_off(..row_count).expect("the rows were counted") {
            data.append_row(&recent.request.statement)?;
        }
        data.finish_block()?;
    }
    let ((data, data_file), index) = (data.finish_file(), index.finish_file()?);
    let record = SegmentRecord {
        version: VERSION,
        number,
        incarnation,
        data,
        index: index.summary,
        live_count: requests.len() as u32,
    };
    Ok(EncodedSegment {
        record,
        data_file,
        index,
    })
}

/// Each row of either file that has a sequence starts with it.
pub(super) fn parse_row_sequence(row: &[u8]) -> u64 {
    u64::from_le_bytes(*row.first_chunk().expect("a verified row has a sequence"))
}

impl From<StatusRow> for RequestStatus {
    fn from(row: StatusRow) -> Self {
        Self {
            sequence: row.sequence,
            header: row.header,
            origin: row.origin,
            outcome: Some(row.outcome),
        }
    }
}

impl IndexRow {
    fn list_entries(&self) -> impl Iterator<Item = Entry> {
        let terms = self.terms.iter().copied().chain([Term::from_id(&self.id)]);
        terms.map(|term| (term, self.sequence))
    }
}

impl IndexWriter {
    fn new() -> io::Result<Self> {
        Ok(Self {
            writer: BlockFileWriter::new()?,
            first_sequences: Vec::new(),
            is_block_empty: true,
            entries: Vec::new(),
        })
    }

    fn append_row(
        &mut self,
        sequence: u64,
        header: &RequestHeader,
        origin: Option<&RequestOrigin>,
        outcome: &Outcome,
        statement_bytes: u32,
        subject_terms: &[Term],
    ) -> io::Result<()> {
        let is_refused = matches!(outcome.result, RequestResult::Refused { .. });
        let caller = origin.and_then(|origin| origin.caller.as_deref());
        let labels = [
            (TermKind::Group, Some(&*header.group)),
            (TermKind::Release, header.release.as_deref()),
            (TermKind::Token, origin.map(|origin| &*origin.token_id)),
            (TermKind::Refused, is_refused.then_some("")),
            (TermKind::Caller, caller.map(|caller| &*caller.name)),
        ];
        let row = IndexRow {
            sequence,
            id: header.id,
            group: header.group.clone(),
            statement_hash: header.statement_hash,
            statement_bytes,
            accepted_at_unix_ms: header.accepted_at_unix_ms,
            terms: (labels.into_iter())
                .filter_map(|(kind, label)| Some(Term::from_label(kind, label?)))
                .chain([Term::from_requester_key(
                    &header.authorization.requester_key,
                )])
                .chain(subject_terms.iter().copied())
                .collect(),
            tombstone: Tombstone::from_refusal(header, origin, outcome),
        };
        if std::mem::take(&mut self.is_block_empty) {
            self.first_sequences.push(sequence);
        }
        self.entries.extend(row.list_entries());
        self.writer.append_row(&row)
    }

    fn finish_block(&mut self) -> io::Result<()> {
        self.is_block_empty = true;
        self.writer.finish_block()
    }

    fn finish_file(mut self) -> io::Result<EncodedIndex> {
        (self.first_sequences.iter()).try_for_each(|sequence| self.writer.append_row(sequence))?;
        self.writer.finish_block()?;
        let (summary, file) = self.writer.finish_file();
        Ok(EncodedIndex {
            summary,
            file,
            entries: self.entries,
        })
    }
}

impl fmt::Display for SegmentName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            number,
            incarnation,
            data_hash,
        } = self;
        write!(formatter, "{incarnation:032x}-{number:010}-{data_hash}")
    }
}

impl FromStr for SegmentName {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse_name = || {
            let (incarnation, rest) = text.split_once('-')?;
            let (number, data_hash) = rest.split_once('-')?;
            Some(Self {
                number: number.parse().ok()?,
                incarnation: u128::from_str_radix(incarnation, 16).ok()?,
                data_hash: data_hash.parse().ok()?,
            })
        };
        parse_name().ok_or_else(|| format!("{text:?} is not INCARNATION-NUMBER-HASH"))
    }
}
