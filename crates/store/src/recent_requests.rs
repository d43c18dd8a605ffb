//! The requests of command version 4 that are in no recorded segment: the pending ones, and those of
//! the open and the closed segments. They are in memory, so the tables need no index of them.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    ops::Range,
    sync::{Arc, MutexGuard, OnceLock},
};

use bytes::Bytes;
use foldhash::HashMap;
use frostproof_protocol::RequestId;

use crate::{
    Outcome, Request, RequestOrigin, RequestStatus, StoreReader,
    backend::Backend,
    keys::{Table, parse_sequence},
    records::StoredHeader,
    segments::tables::SegmentState,
    term_index::{SubjectTerms, Term},
    transaction::Transaction,
};

/// A scan holds the lock, which `apply` needs, for this many requests at a time.
const SCAN_CHUNK_SIZE: usize = 1024;

#[derive(Clone)]
pub(crate) struct RecentRequest {
    pub(crate) request: Arc<Request>,
    pub(crate) origin: Option<Arc<RequestOrigin>>,
    pub(crate) outcome: Option<Arc<Outcome>>,
    /// Computed by a search or by the segment's writer, whichever is first, and never by `apply`.
    pub(crate) subject_terms: Arc<OnceLock<SubjectTerms>>,
}

/// `apply` adds to it at once, and removes from it only some time after its batch is in the tables.
#[derive(Default)]
pub(crate) struct RecentRequests {
    pub(crate) by_sequence: BTreeMap<u64, RecentRequest>,
    by_id: HashMap<RequestId, u64>,
    /// Readers ignore the earlier ones, which are deleted, and the later ones, which are of the running
    /// batch and not yet in the working set.
    pub(crate) visible_sequences: Range<u64>,
    /// Set while it is empty because values or segments were damaged at the start. Those that are not repaired yet.
    pub(crate) damaged_keys: Option<BTreeSet<Bytes>>,
    /// As of the last batch.
    pub(crate) segment_state: Option<SegmentState>,
}

impl RecentRequest {
    pub(crate) fn load(reader: &Transaction, sequence: u64) -> io::Result<Self> {
        let StoredHeader { header, origin } =
            reader.read_required(&Table::Header.build_sequence_key(sequence))?;
        let statement = reader.read_required(&Table::Statement.build_sequence_key(sequence))?;
        Ok(Self {
            request: Arc::new(Request { header, statement }),
            origin: origin.map(Arc::new),
            outcome: reader.read(&Table::Outcome.build_sequence_key(sequence))?,
            subject_terms: Arc::default(),
        })
    }

    /// Yields the requests from the start of `sequences`, up to the first that lacks a flushed value.
    pub(crate) fn scan_finished(
        backend: &dyn Backend,
        sequences: &Range<u64>,
    ) -> impl Iterator<Item = io::Result<Self>> + use<> {
        let mut scans = [Table::Header, Table::Statement, Table::Outcome]
            .map(|table| backend.scan_flushed(table.build_sequence_range(sequences)));
        sequences.clone().map_while(move |sequence| {
            let [header, statement, outcome] = scans.each_mut().map(|scan| {
                let entry = scan
                    .next()?
                    .map(|(key, value)| (parse_sequence(&key) == sequence).then_some(value));
                entry.transpose()
            });
            let (header, statement, outcome) = (header?, statement?, outcome?);
            let decode_values = || {
                let StoredHeader { header, origin } = borsh::from_slice(&header?)?;
                let statement = borsh::from_slice(&statement?)?;
                Ok(Self {
                    request: Arc::new(Request { header, statement }),
                    origin: origin.map(Arc::new),
                    outcome: Some(borsh::from_slice(&outcome?)?),
                    subject_terms: Arc::default(),
                })
            };
            Some(decode_values())
        })
    }

    pub(crate) fn get_subject_terms(&self) -> &[Term] {
        (self.subject_terms).get_or_init(|| Term::from_subjects(&self.request.statement))
    }

    pub(crate) fn to_status(&self, sequence: u64) -> RequestStatus {
        RequestStatus {
            sequence,
            header: self.request.header.clone(),
            origin: self.origin.as_deref().cloned(),
            outcome: self.outcome.as_deref().cloned(),
        }
    }

    /// Part of the meaning of the commands, since it decides where a segment ends.
    pub(crate) fn get_size_bytes(&self) -> usize {
        borsh::object_length(&(&self.request, &self.origin, &self.outcome))
            .expect("no field reaches 4 GiB")
    }
}

impl RecentRequests {
    pub(crate) fn insert_request(&mut self, sequence: u64, recent: RecentRequest) {
        self.by_id.insert(recent.request.header.id, sequence);
        self.by_sequence.insert(sequence, recent);
    }

    pub(crate) fn remove_request(&mut self, sequence: u64) -> RecentRequest {
        let recent = (self.by_sequence.remove(&sequence)).expect("a request is released once");
        let id = recent.request.header.id;
        // Retention may have freed the id for a later request.
        if let Some(later_sequence) = self.by_id.remove(&id).filter(|stored| *stored != sequence) {
            self.by_id.insert(id, later_sequence);
        }
        recent
    }

    /// Each of `sequences` must be in memory.
    pub(crate) fn copy_requests(&self, sequences: &[u64]) -> Vec<(u64, RecentRequest)> {
        (sequences
            .iter()
            .map(|sequence| (*sequence, self.by_sequence[sequence].clone())))
        .collect()
    }

    pub(crate) fn find_sequence(&self, id: &RequestId) -> Option<u64> {
        self.by_id.get(id).copied()
    }

    pub(crate) fn find_request(&self, id: &RequestId) -> Option<(u64, &RecentRequest)> {
        let sequence = self.find_sequence(id)?;
        Some((sequence, &self.by_sequence[&sequence]))
    }

    pub(crate) fn get_visible_request(&self, sequence: u64) -> Option<RecentRequest> {
        (self
            .by_sequence
            .get(&sequence)
            .filter(|_| self.visible_sequences.contains(&sequence)))
        .cloned()
    }
}

impl StoreReader {
    pub(crate) fn lock_recent(&self) -> MutexGuard<'_, RecentRequests> {
        self.recent.lock().expect("lock is not poisoned")
    }

    /// Fails while a look-up could miss a request.
    pub(crate) fn check_recent_loaded(&self) -> io::Result<()> {
        match self.lock_recent().damaged_keys {
            Some(_) => Err(io::Error::other(
                "stored requests are damaged, and await a peer's copy",
            )),
            None => Ok(()),
        }
    }

    /// Returns the sequences below `end` that `is_selected` accepts, in descending order.
    pub(crate) fn scan_recent(
        &self,
        end: u64,
        is_selected: impl Fn(&RecentRequest) -> bool,
    ) -> Vec<u64> {
        self.filter_map_recent(end, |sequence, recent| {
            is_selected(recent).then_some(sequence)
        })
    }

    /// As [`Self::scan_recent`], for the requests with a subject's `term`. It parses outside the lock.
    pub(crate) fn scan_recent_subjects(&self, end: u64, term: Term) -> Vec<u64> {
        let has_term = |terms: &[Term]| terms.binary_search(&term).is_ok();
        let candidates = self.filter_map_recent(end, |sequence, recent| {
            (recent
                .subject_terms
                .get()
                .is_none_or(|terms| has_term(terms)))
            .then(|| (sequence, recent.clone()))
        });
        (candidates.into_iter())
            .filter_map(|(sequence, recent)| {
                has_term(recent.get_subject_terms()).then_some(sequence)
            })
            .collect()
    }

    fn filter_map_recent<T>(
        &self,
        mut end: u64,
        select: impl Fn(u64, &RecentRequest) -> Option<T>,
    ) -> Vec<T> {
        let mut selected = Vec::new();
        loop {
            let (recent, chunk_end) = (self.lock_recent(), end);
            let visible = &recent.visible_sequences;
            let chunk = recent
                .by_sequence
                .range(visible.start..end.clamp(visible.start, visible.end))
                .rev();
            for (sequence, request) in chunk.take(SCAN_CHUNK_SIZE) {
                end = *sequence;
                selected.extend(select(end, request));
            }
            if end == chunk_end {
                return selected;
            }
        }
    }
}
