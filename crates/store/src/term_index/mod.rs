//! Finds the sequences of the segments' requests by id, label, state, subject or requester.
//!
//! The index is local to a gateway and derived from the segments' index files, so no snapshot or
//! backup holds it, and a lost or damaged part is built again. Each segment adds one sorted run, and
//! runs of similar size are merged. An entry is only a candidate, which the caller compares with the
//! request. So a repeated or stale entry is harmless, and retention writes nothing here.

mod mapping;
mod merging;
mod run;
#[cfg(test)]
mod tests;

use std::{
    io,
    ops::{Range, RangeInclusive},
    path::{Path, PathBuf},
    sync::{
        Arc, Condvar, Mutex, RwLock,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
};

use borsh::{BorshDeserialize, BorshSerialize};
use frostproof_formats::{Subjects, get_subjects};
use frostproof_protocol::{PublicKey, RequestId, Statement};
use itertools::Itertools;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

pub(crate) use self::merging::join_ranges;
use self::{
    merging::Merges,
    run::{FilterProbe, Run, RunContents},
};
use crate::{
    backend::{DamageReporter, list_directory},
    disk_reserve::DiskReserve,
    segments::directory::{remove_existing_file, remove_temporary_files},
};

const DIRECTORY_NAME: &str = "terms";

/// The first byte of a term. Segments store these numbers.
#[derive(Clone, Copy)]
pub(crate) enum TermKind {
    Id = 1,
    Group = 2,
    Release = 3,
    Token = 4,
    /// With an empty label.
    Refused = 5,
    /// Of a subject, as `ALGORITHM:HEX`.
    Digest = 6,
    SubjectName = 7,
    RequesterKey = 8,
    /// The name of a token or a trusted publisher.
    Caller = 9,
}

/// A kind, and the first 56 bits of an id or of a label's XXH3.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct Term(u64);

/// A term and the sequence of a request.
pub(crate) type Entry = (Term, u64);

/// Sorted and distinct. Most statements have one name and one digest.
pub(crate) type SubjectTerms = SmallVec<[Term; 2]>;

pub(crate) struct TermIndex(Arc<Shared>);

struct Shared {
    directory: PathBuf,
    runs: RwLock<Vec<Arc<Run>>>,
    merges: Mutex<Merges>,
    merge_ended: Condvar,
    /// Merges drop the entries below it. No crash brings those requests back.
    durable_pruned_count: AtomicU64,
    is_stopping: AtomicBool,
    damage: DamageReporter,
    reserve: DiskReserve,
}

/// The position of a scrub.
pub(crate) struct RunCursor {
    runs: Vec<std::sync::Weak<Run>>,
    offset: u64,
}

/// A run that fails a checksum, and still answers for its intact parts.
pub(crate) struct DamagedRun {
    run: Arc<Run>,
    error: io::Error,
}

impl Term {
    /// Ids are random or hashes, so they are not hashed again, and a prefix selects a range of terms.
    pub(crate) fn from_id(id: &RequestId) -> Self {
        Self::new(TermKind::Id, (u128::from_be_bytes(id.0) >> 64) as u64)
    }

    pub(crate) fn from_label(kind: TermKind, label: &str) -> Self {
        Self::new(kind, xxh3_64(label.as_bytes()))
    }

    pub(crate) fn from_requester_key(key: &PublicKey) -> Self {
        Self::new(TermKind::RequesterKey, xxh3_64(&key.0))
    }

    /// Every subject counts, so that no digest can be hidden behind many others.
    pub(crate) fn from_subjects(statement: &Statement) -> SubjectTerms {
        let Subjects { names, digests, .. } = get_subjects(statement);
        let mut terms = SubjectTerms::with_capacity(names.len() + digests.len());
        terms.extend((digests.iter()).map(|digest| Self::from_label(TermKind::Digest, digest)));
        terms.extend((names.iter()).map(|name| Self::from_label(TermKind::SubjectName, name)));
        terms.sort_unstable();
        terms.dedup();
        terms.shrink_to_fit();
        terms
    }

    fn new(kind: TermKind, hash: u64) -> Self {
        Self((kind as u64) << 56 | hash >> 8)
    }

    fn is_id(self) -> bool {
        self.0 >> 56 == TermKind::Id as u64
    }
}

impl TermIndex {
    /// Removes the runs that it cannot open. Call [`Self::list_gaps`] next.
    pub(crate) fn open(
        parent: &Path,
        damage: DamageReporter,
        reserve: DiskReserve,
    ) -> io::Result<Self> {
        let directory = parent.join(DIRECTORY_NAME);
        remove_temporary_files(&directory)?;
        let mut runs = Vec::new();
        for path in list_directory(&directory)? {
            if path
                .extension()
                .is_none_or(|extension| extension != run::EXTENSION)
            {
                continue;
            }
            match Run::open(path.clone()) {
                Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                    tracing::warn!(%error, "removing a damaged run of the term index");
                    remove_existing_file(&path)?;
                }
                result => runs.push(Arc::new(result?)),
            }
        }
        Ok(Self(Arc::new(Shared {
            directory,
            runs: RwLock::new(runs),
            merges: Mutex::default(),
            merge_ended: Condvar::new(),
            durable_pruned_count: AtomicU64::default(),
            is_stopping: AtomicBool::default(),
            damage,
            reserve,
        })))
    }

    /// Returns the numbers below `end_number` of the segments that no run covers, for a state that was
    /// just loaded with `pruned_count`. It first removes each run that has dropped later entries.
    pub(crate) fn list_gaps(
        &self,
        end_number: u64,
        pruned_count: u64,
    ) -> io::Result<Vec<Range<u64>>> {
        (self.0.durable_pruned_count).fetch_min(pruned_count, Ordering::Relaxed);
        let (stale_runs, runs): (Vec<_>, Vec<_>) = (self.0.list_runs().into_iter())
            .partition(|run| run.get_contents().pruned_count > pruned_count);
        self.0.replace_runs(&stale_runs, None)?;
        let covered = (runs.iter()).flat_map(|run| run.get_contents().segment_numbers.clone());
        let bounds = join_ranges(covered.chain([0..0, end_number..u64::MAX]));
        Ok((bounds.iter().tuple_windows())
            .map(|(before, after)| before.end..after.start)
            .collect())
    }

    /// Durable on return. Waits while the merges are far behind.
    pub(crate) fn add_segment(&self, number: u64, mut entries: Vec<Entry>) -> io::Result<()> {
        entries.sort_unstable_by_key(|(term, sequence)| {
            u128::from(term.0) << 64 | u128::from(*sequence)
        });
        let contents = RunContents {
            segment_numbers: Vec::from_iter(Some(number..number + 1)),
            pruned_count: 0,
            sequences: 0..u64::MAX,
            entry_count: entries.len() as u64,
            id_count: entries.iter().filter(|(term, _)| term.is_id()).count() as u64,
        };
        let run = Run::create(&self.0.directory, contents, entries.into_iter().map(Ok))?;
        self.0.replace_runs(&[], Some(run))?;
        self.0.start_merges();
        self.0.wait_for_backlog();
        Ok(())
    }

    pub(crate) fn set_durable_pruned_count(&self, pruned_count: u64) {
        (self.0.durable_pruned_count).store(pruned_count, Ordering::Relaxed);
        self.0.start_merges();
    }

    pub(crate) fn get_durable_pruned_count(&self) -> u64 {
        self.0.durable_pruned_count.load(Ordering::Relaxed)
    }

    /// Reads only the filters.
    pub(crate) fn may_contain_id(&self, id: &RequestId) -> bool {
        let probe = FilterProbe::new(Term::from_id(id));
        let runs = self.0.runs.read().expect("lock is not poisoned");
        runs.iter().any(|run| run.may_contain_id(&probe))
    }

    /// Returns the sequences that may have `id`.
    pub(crate) fn find_id(&self, id: &RequestId) -> io::Result<Vec<u64>> {
        let (term, mut sequences) = (Term::from_id(id), Vec::new());
        let probe = FilterProbe::new(term);
        let runs = (self.0.runs.read().expect("lock is not poisoned").iter())
            .filter(|run| run.may_contain_id(&probe))
            .cloned()
            .collect_vec();
        for run in runs {
            for entry in self.scan_run(run, (term, 0), (term, u64::MAX)) {
                sequences.push(entry?.1);
            }
        }
        Ok(sequences)
    }

    /// Returns the sequences whose ids may be in `ids`, in no order.
    pub(crate) fn scan_ids(&self, ids: &RangeInclusive<RequestId>) -> io::Result<Vec<u64>> {
        let [first, last] = [ids.start(), ids.end()].map(Term::from_id);
        (self.0.list_runs().into_iter())
            .flat_map(|run| self.scan_run(run, (first, 0), (last, u64::MAX)))
            .map_ok(|(_, sequence)| sequence)
            .collect()
    }

    /// Returns, for each run that may have any, the `sequences` that have `term`, in descending order.
    pub(crate) fn scan_term(
        &self,
        term: Term,
        sequences: Range<u64>,
    ) -> Vec<impl Iterator<Item = io::Result<u64>> + use<>> {
        let overlaps =
            |range: &Range<u64>| range.start < sequences.end && sequences.start < range.end;
        (self.0.list_runs().into_iter())
            .filter(|run| overlaps(&run.get_contents().sequences))
            .map(|run| self.scan_run(run, (term, sequences.start), (term, sequences.end)))
            .map(|entries| entries.map_ok(|(_, sequence)| sequence))
            .collect()
    }

    pub(crate) fn create_cursor(&self) -> RunCursor {
        RunCursor {
            runs: self.0.list_runs().iter().map(Arc::downgrade).collect(),
            offset: 0,
        }
    }

    /// Removes `run` once `reindex_segments` has added its segments again, which it must do for each
    /// number that has a record. A segment from `recorded_count` on has no record to read it by, and gets
    /// none of its entries back when it is recorded. So damage to its run stops the gateway, as in a look-up.
    pub(crate) fn rebuild_run(
        &self,
        DamagedRun { run, error }: DamagedRun,
        recorded_count: u64,
        reindex_segments: impl FnOnce(&[Range<u64>]) -> io::Result<()>,
    ) -> io::Result<()> {
        let numbers = &run.get_contents().segment_numbers;
        if numbers.iter().any(|numbers| numbers.end > recorded_count) {
            return self.0.check_read(&run, Err(error));
        }
        tracing::warn!(%error, "rebuilding a damaged run of the term index");
        reindex_segments(numbers)?;
        self.0.replace_runs(&[run], None)
    }

    fn scan_run(
        &self,
        run: Arc<Run>,
        start: Entry,
        end: Entry,
    ) -> impl Iterator<Item = io::Result<Entry>> + use<> {
        let shared = self.0.clone();
        (run.clone().scan_descending(end))
            .take_while(move |entry| !entry.as_ref().is_ok_and(|entry| *entry < start))
            .map(move |entry| shared.check_read(&run, entry))
    }
}

impl Drop for TermIndex {
    fn drop(&mut self) {
        self.0.is_stopping.store(true, Ordering::Relaxed);
        self.0.wait_for_merges();
    }
}

impl RunCursor {
    /// Verifies about `size_bytes`. Returns `None` after the last run.
    pub(crate) fn verify_next_part(
        &mut self,
        size_bytes: u64,
    ) -> io::Result<Option<Option<DamagedRun>>> {
        let Some(run) = self.runs.pop() else {
            return Ok(None);
        };
        let offset = std::mem::take(&mut self.offset);
        // A merge has read every page of a run that is gone.
        let Some(run) = run.upgrade() else {
            return Ok(Some(None));
        };
        match run.verify_part(offset, size_bytes) {
            Ok(Some(offset)) => {
                self.offset = offset;
                self.runs.push(Arc::downgrade(&run));
                Ok(Some(None))
            }
            Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                Ok(Some(Some(DamagedRun { run, error })))
            }
            result => result.map(|_| Some(None)),
        }
    }
}

impl Shared {
    fn list_runs(&self) -> Vec<Arc<Run>> {
        self.runs.read().expect("lock is not poisoned").clone()
    }

    /// A crash may leave the files of both, which only repeats entries.
    fn replace_runs(&self, old_runs: &[Arc<Run>], new_run: Option<Run>) -> io::Result<()> {
        let mut runs = self.runs.write().expect("lock is not poisoned");
        runs.retain(|run| !old_runs.iter().any(|old_run| Arc::ptr_eq(run, old_run)));
        runs.extend(new_run.map(Arc::new));
        drop(runs);
        (old_runs.iter()).try_for_each(|run| remove_existing_file(&run.path))
    }

    /// Without the run, an id could be accepted twice. So damage stops the gateway, and since the file
    /// is gone, the next start builds the run again.
    fn check_read<T>(&self, run: &Run, result: io::Result<T>) -> io::Result<T> {
        let result = result.map_err(|error| match error.kind() {
            io::ErrorKind::InvalidData if remove_existing_file(&run.path).is_ok() => {
                io::Error::new(error.kind(), format!("{error}; the next start rebuilds it"))
            }
            _ => error,
        });
        self.damage.check_read(result)
    }
}
