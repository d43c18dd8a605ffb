//! Makes the cluster's prefix in the object store match the records: deletes the objects of deleted
//! segments, and copies those that are missing. Each object fails alone, and a listing finds whatever a
//! crash, an outage or a copy of the store has left undone.

use std::{
    collections::{HashSet, VecDeque},
    io,
    path::PathBuf,
    time::{Duration, Instant},
};

use itertools::Itertools;
use rand::seq::SliceRandom;

use super::{
    Archive, SegmentMaintenance, SegmentRead, SegmentRecord, Source,
    archive::{ObjectName, build_object_path},
    check_failures,
    directory::{FileKind, remove_existing_file},
    read_result::is_loss,
    run_in_parallel,
    tables::scan_segment_records,
};
use crate::transaction::Transaction;

/// So that a long backlog of copies delays no deletion.
const MAX_TASKS_PER_PASS: usize = 64;
/// A store returns up to this many names for one call, and may charge for each call.
const LISTING_PAGE_OBJECT_COUNT: usize = 1000;
const LISTING_INTERVAL_PER_PAGE: Duration = Duration::from_secs(60);
const ABSENCE_CHECK_INTERVAL: Duration = Duration::from_secs(60);

/// Blocks in every method.
pub struct ArchiveReconciler {
    maintenance: SegmentMaintenance,
    /// `None` before the first listing.
    next_listing_at: Option<Instant>,
    /// When the previous stores may be asked again for the objects of lost segments.
    next_absence_check_at: Option<Instant>,
    /// One that has failed goes to the back.
    tasks: VecDeque<Task>,
    /// Of segments that were not deleted at the last listing. Another gateway may be writing one.
    staged_files: Vec<(ObjectName, PathBuf)>,
    /// Those of the last listing that have no record and no noted deletion.
    unknown_names: HashSet<ObjectName>,
    /// Only a change of either is logged.
    logged_copy_count: Option<usize>,
    logged_unknown_count: usize,
}

#[derive(Debug)]
pub struct ReconciliationReport {
    pub completed_count: usize,
    /// Of a deletion or a copy. A later pass tries again.
    pub error: Option<io::Error>,
    /// Whether the configured store now has each object that a previous store has. Only one report says
    /// so, and only if there was a previous store.
    pub has_left_previous_stores: bool,
}

enum Task {
    DeleteObject(ObjectName),
    DeleteStagedFile(PathBuf),
    /// From another prefix or a previous store, by segment number.
    CopyObject(u64),
}

impl SegmentMaintenance {
    /// Returns `None` without an object store.
    pub fn create_reconciler(&self) -> Option<ArchiveReconciler> {
        self.segments.archive.as_ref().map(|_| ArchiveReconciler {
            maintenance: self.clone(),
            next_listing_at: None,
            next_absence_check_at: None,
            tasks: VecDeque::new(),
            staged_files: Vec::new(),
            logged_copy_count: None,
            unknown_names: HashSet::new(),
            logged_unknown_count: 0,
        })
    }

    /// For a restored cluster, whose original may delete its objects at any time. Tries each segment that
    /// is not local once. Adds to `losses` the cause for each that has no intact copy, and fails for any
    /// other that it cannot copy.
    pub fn copy_missing_objects(&self, losses: &mut Vec<io::Error>) -> io::Result<()> {
        let Some(archive) = &self.segments.archive else {
            return Ok(());
        };
        let mut names = self.list_archived_names()?;
        if let Some(owner) = archive.get_owner().filter(|_| !names.is_empty()) {
            let stored_names = archive.list_objects(owner)?;
            names.retain(|name| !stored_names.contains(name));
        }
        let mut failures = run_in_parallel(&names, |name| {
            self.copy_object(archive, name.number).into_result()
        });
        losses
            .extend((failures.extract_if(.., |(_, error)| is_loss(error))).map(|(_, error)| error));
        check_failures(failures)
    }

    pub fn count_archived_segments(&self) -> io::Result<usize> {
        Ok(self.list_archived_names()?.len())
    }

    /// Returns the recorded segments without a local data file.
    fn list_archived_names(&self) -> io::Result<Vec<ObjectName>> {
        let mut names = Vec::new();
        for record in scan_segment_records(&*self.backend, 0..u64::MAX) {
            let name = record?.get_name();
            if !self.segments.directory.has_file(name, FileKind::Data)? {
                names.push(name.into());
            }
        }
        Ok(names)
    }

    fn read_record(&self, number: u64) -> io::Result<Option<SegmentRecord>> {
        Transaction::new(&*self.backend).read_segment_record(number)
    }

    /// A segment without any intact copy is noted as damaged, for which the peers are asked.
    fn copy_object(&self, archive: &Archive, number: u64) -> SegmentRead<()> {
        let store_object = |record: SegmentRecord| {
            let load_file = || {
                (archive.find_intact_object(&record))
                    .and_then(super::require_object)
                    .map_err(|cause| self.segments.create_error(&record, Source::Archive, cause))
            };
            archive.store_object(&record, load_file)?;
            self.segments.forget_object_table(&record);
            Ok(())
        };
        let result =
            (self.read_record(number)).and_then(|record| record.map_or(Ok(()), store_object));
        match SegmentRead::from_result(result) {
            SegmentRead::Unavailable(error) => SegmentRead::Unavailable(io::Error::other(format!(
                "cannot copy segment {number} to this cluster's prefix: {error}"
            ))),
            read => read,
        }
    }

    /// After an accepted loss, a segment that this gateway has deleted can have a record again.
    fn is_deleted(&self, name: &ObjectName) -> io::Result<bool> {
        Ok(name.number < self.read_recorded_count()?
            && self.read_record(name.number)?.is_none()
            && self.segments.deleted_segments.contains_name(name)?)
    }
}

impl ArchiveReconciler {
    /// Call it only while the gateway has a leader: one that is cut off may have deleted segments which
    /// the cluster has kept after an accepted loss. Fails if a listing does.
    pub fn run_pass(&mut self, now: Instant) -> io::Result<ReconciliationReport> {
        let maintenance = self.maintenance.clone();
        let archive = (maintenance.segments.archive.as_ref()).expect("an archive is configured");
        let mut listing_result = Ok(());
        if let Some(owner) = archive.get_owner()
            && self.next_listing_at.is_none_or(|time| time <= now)
        {
            listing_result = self.list_tasks(archive, owner, now);
        }
        self.queue_deletions();

        let task_count = self.tasks.len().min(MAX_TASKS_PER_PASS);
        let tasks = Vec::from_iter(self.tasks.drain(..task_count).enumerate());
        let failures = run_in_parallel(&tasks, |(_, task)| self.run_task(archive, task));
        let failed_indexes: HashSet<_> = failures.iter().map(|((index, _), _)| *index).collect();
        let error = check_failures(failures).err();
        (self.tasks).extend(
            (tasks.into_iter())
                .filter_map(|(index, task)| failed_indexes.contains(&index).then_some(task)),
        );
        listing_result?;

        let has_all_copies = self.next_listing_at.is_some()
            && !(self.tasks.iter()).any(|task| matches!(task, Task::CopyObject(_)))
            && !self.needs_previous_stores_for_damage(archive, now);
        Ok(ReconciliationReport {
            completed_count: task_count - failed_indexes.len(),
            error,
            has_left_previous_stores: has_all_copies && archive.remove_previous_stores(),
        })
    }

    /// Returns whether a previous store may have data of a segment that is noted as damaged.
    fn needs_previous_stores_for_damage(&mut self, archive: &Archive, now: Instant) -> bool {
        let maintenance = &self.maintenance;
        let damaged_files = maintenance.segments.lock_damaged_files().clone();
        let numbers = Vec::from_iter(damaged_files.iter().map(|(number, _)| *number).dedup());
        if numbers.is_empty() {
            return false;
        }
        if self.next_absence_check_at.is_some_and(|time| now < time)
            || !(numbers.iter()).all(|number| maintenance.reader.has_no_peer_copy(*number))
        {
            return true;
        }
        self.next_absence_check_at = Some(now + ABSENCE_CHECK_INTERVAL);
        numbers.into_iter().any(|number| {
            let check_absence = |record| archive.check_absence_in_previous_stores(&record);
            (maintenance.read_record(number))
                .and_then(|record| record.map_or(Ok(()), check_absence))
                .inspect_err(|error| {
                    tracing::warn!(number, %error, "keeping a previous object store for a lost segment");
                })
                .is_err()
        })
    }

    /// Replaces the tasks by those that a listing yields.
    fn list_tasks(&mut self, archive: &Archive, owner: u128, now: Instant) -> io::Result<()> {
        let maintenance = &self.maintenance;
        // Before the listing, so that each of them had its object when that began.
        let archived_names = maintenance.list_archived_names()?;
        let stored_names = archive.list_objects(owner)?;
        let mut tasks = Vec::from_iter(
            (archived_names.iter())
                .filter(|name| !stored_names.contains(name))
                .map(|name| Task::CopyObject(name.number)),
        );
        let copy_count = tasks.len();
        let (recorded_count, mut unknown_names) =
            (maintenance.read_recorded_count()?, HashSet::new());
        for name in stored_names
            .iter()
            .filter(|name| name.number < recorded_count)
        {
            match maintenance.read_record(name.number)? {
                Some(record) if record.data.hash == name.data_hash => {}
                None if maintenance.is_deleted(name)? => tasks.push(Task::DeleteObject(*name)),
                _ => drop(unknown_names.insert(*name)),
            }
        }
        let staged_files = archive.list_staged_files()?;
        self.staged_files.clear();
        for (name, path) in staged_files {
            match maintenance.is_deleted(&name)? {
                true => tasks.push(Task::DeleteStagedFile(path)),
                false => self.staged_files.push((name, path)),
            }
        }

        if self.logged_copy_count.replace(copy_count) != Some(copy_count) {
            let (prefix, object_count) = (format!("{owner:032x}"), stored_names.len());
            tracing::info!(
                prefix,
                object_count,
                missing_count = copy_count,
                "listed this cluster's objects"
            );
        }
        // A deletion is noted a moment after it is applied, so one listing proves nothing.
        let kept_names = Vec::from_iter(unknown_names.intersection(&self.unknown_names));
        if let Some(name) = kept_names.iter().min()
            && kept_names.len() != self.logged_unknown_count
        {
            tracing::warn!(
                object_count = kept_names.len(),
                first = %build_object_path(owner, **name),
                "keeping objects that this gateway has never had a segment for"
            );
        }
        (self.logged_unknown_count, self.unknown_names) = (kept_names.len(), unknown_names);
        // So that the gateways share the work, and no group of failing tasks is always first.
        tasks.shuffle(&mut rand::rng());
        self.tasks = tasks.into();
        let page_count =
            stored_names.len().max(archived_names.len()) / LISTING_PAGE_OBJECT_COUNT + 1;
        self.next_listing_at = Some(now + page_count as u32 * LISTING_INTERVAL_PER_PAGE);
        Ok(())
    }

    fn queue_deletions(&mut self) {
        let pending_deletions = &self.maintenance.segments.pending_deletions;
        let names = std::mem::take(&mut *pending_deletions.lock().expect("lock is not poisoned"));
        let staged_files = (self.staged_files).extract_if(.., |(name, _)| names.contains(name));
        let tasks = staged_files
            .map(|(_, path)| Task::DeleteStagedFile(path))
            .collect_vec();
        for task in tasks
            .into_iter()
            .chain(names.into_iter().map(Task::DeleteObject))
        {
            self.tasks.push_front(task);
        }
    }

    fn run_task(&self, archive: &Archive, task: &Task) -> io::Result<()> {
        match task {
            Task::CopyObject(number) => match self.maintenance.copy_object(archive, *number) {
                SegmentRead::Lost(error) => {
                    tracing::error!(%error, "cannot find a copy of an archived segment");
                    Ok(())
                }
                read => read.into_result(),
            },
            Task::DeleteObject(name) if !self.maintenance.is_deleted(name)? => Ok(()),
            Task::DeleteObject(name) => archive.delete_object(*name).map_err(|error| {
                io::Error::other(format!("cannot delete segment {}: {error}", name.number))
            }),
            Task::DeleteStagedFile(path) => remove_existing_file(path).map_err(|error| {
                io::Error::other(format!("cannot delete {}: {error}", path.display()))
            }),
        }
    }
}
