//! Merges runs of similar size, each size on its own thread, so that a large merge delays no small one.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    ops::Range,
    sync::{Arc, MutexGuard, atomic::Ordering},
    thread,
};

use itertools::Itertools;

use super::{
    Entry, Shared,
    run::{Run, RunContents},
};
use crate::disk_reserve::WriteClass;

/// Runs are of one level if their entry counts have the same logarithm to this base. A higher one
/// writes less, and makes a look-up visit more runs.
const FAN_IN: usize = 4;
/// With this many runs in a level that is being merged, a new segment waits.
const MAX_LEVEL_RUN_COUNT: usize = 8 * FAN_IN;

/// The levels that are being merged.
pub(super) type Merges = BTreeSet<u32>;

impl Shared {
    pub(super) fn start_merges(self: &Arc<Self>) {
        self.start_merges_with_lock(&mut self.lock_merges());
    }

    pub(super) fn wait_for_backlog(&self) {
        let has_backlog = |merges: &mut Merges| {
            (self.group_runs_by_level().iter())
                .any(|(level, runs)| merges.contains(level) && runs.len() >= MAX_LEVEL_RUN_COUNT)
        };
        drop(self.merge_ended.wait_while(self.lock_merges(), has_backlog));
    }

    pub(super) fn wait_for_merges(&self) {
        drop((self.merge_ended).wait_while(self.lock_merges(), |merges| !merges.is_empty()));
    }

    fn lock_merges(&self) -> MutexGuard<'_, Merges> {
        self.merges.lock().expect("lock is not poisoned")
    }

    fn group_runs_by_level(&self) -> BTreeMap<u32, Vec<Arc<Run>>> {
        let get_level = |run: &Arc<Run>| run.get_contents().entry_count.max(1).ilog(FAN_IN as u64);
        BTreeMap::from_iter(self.list_runs().into_iter().into_group_map_by(get_level))
    }

    fn start_merges_with_lock(self: &Arc<Self>, merges: &mut Merges) {
        let pruned_count = self.durable_pruned_count.load(Ordering::Relaxed);
        let is_mostly_pruned = |run: &Arc<Run>| {
            let sequences = &run.get_contents().sequences;
            pruned_count > sequences.start.midpoint(sequences.end)
        };
        for (level, mut runs) in self.group_runs_by_level() {
            if runs.len() < FAN_IN {
                runs.retain(is_mostly_pruned);
            }
            if runs.is_empty()
                || merges.contains(&level)
                || !self.has_disk_space(&runs, pruned_count)
            {
                continue;
            }
            let shared = self.clone();
            let run_merge = move || {
                let result = shared.merge_runs(&runs, pruned_count);
                drop(runs);
                let mut merges = shared.lock_merges();
                merges.remove(&level);
                match result {
                    _ if shared.is_stopping.load(Ordering::Relaxed) => {}
                    Ok(()) => shared.start_merges_with_lock(&mut merges),
                    // The next segment starts it again.
                    Err(error) => tracing::error!(%error, "cannot merge runs of the term index"),
                }
                shared.merge_ended.notify_all();
            };
            match thread::Builder::new()
                .name("store-merger".to_owned())
                .spawn(run_merge)
            {
                Ok(_) => drop(merges.insert(level)),
                Err(error) => tracing::error!(%error, "cannot start a merge of the term index"),
            }
        }
    }

    /// A merge takes at most half of the free space above the reserve, so that it never stops the log.
    /// Runs without a live entry are only removed.
    fn has_disk_space(&self, runs: &[Arc<Run>], pruned_count: u64) -> bool {
        let size_bytes: u64 = (runs.iter())
            .filter(|run| run.get_contents().sequences.end > pruned_count)
            .map(|run| run.get_size_bytes())
            .sum();
        size_bytes == 0
            || (self
                .reserve
                .check_write(WriteClass::Background, 2 * size_bytes))
            .is_ok()
    }

    fn merge_runs(&self, runs: &[Arc<Run>], pruned_count: u64) -> io::Result<()> {
        let live_runs = (runs.iter())
            .filter(|run| run.get_contents().sequences.end > pruned_count)
            .collect_vec();
        if live_runs.is_empty() {
            return self.replace_runs(runs, None);
        }
        let parts = || runs.iter().map(|run| run.get_contents());
        let contents = RunContents {
            segment_numbers: join_ranges(parts().flat_map(|part| part.segment_numbers.clone())),
            pruned_count: (parts().map(|part| part.pruned_count)).fold(pruned_count, u64::max),
            sequences: 0..u64::MAX,
            entry_count: parts().map(|part| part.entry_count).sum(),
            id_count: parts().map(|part| part.id_count).sum(),
        };
        let failure = std::cell::Cell::new(None);
        let read_entries = |run| {
            let run: &Arc<Run> = run;
            let check_chunk = |chunk| match self.is_stopping.load(Ordering::Relaxed) {
                true => Err(io::ErrorKind::Interrupted.into()),
                false => self.check_read(run, chunk),
            };
            (run.read_chunks().map(check_chunk))
                .map_while(|chunk| chunk.map_err(|error| failure.set(Some(error))).ok())
                .flatten()
        };
        let get_key = |(term, sequence): &Entry| u128::from(term.0) << 64 | u128::from(*sequence);
        let entries = (live_runs.into_iter().map(read_entries))
            .kmerge_by(|left, right| get_key(left) < get_key(right))
            .filter(|(_, sequence)| *sequence >= pruned_count)
            .dedup();
        let checked_entries =
            (entries.map(Ok)).chain(std::iter::from_fn(|| failure.take().map(Err)));
        let run = Run::create(&self.directory, contents, checked_entries)?;
        self.replace_runs(runs, Some(run))
    }
}

/// Returns the union, as sorted ranges that do not touch.
pub(crate) fn join_ranges(ranges: impl Iterator<Item = Range<u64>>) -> Vec<Range<u64>> {
    (ranges.sorted_by_key(|range| range.start))
        .coalesce(|left, right| match right.start <= left.end {
            true => Ok(left.start..left.end.max(right.end)),
            false => Err((left, right)),
        })
        .collect()
}
