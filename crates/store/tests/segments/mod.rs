//! A store with segments answers like one that keeps every request in the indexed tables.

mod archive;
mod backup_files;
mod damage;
mod disk_reserve;
mod faulty_store;
mod object_faults;
mod reconciliation;
mod search;

use std::{collections::BTreeSet, io};

use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::*;
use crate::damaged_files::{export_state, read_files, write_files};

/// Sixteen of these fill a segment.
const LARGE_PAYLOAD_BYTES: usize = 500 << 10;
const INCARNATION: u128 = 0xabc;

/// The same commands for any store, and their effect on one that stays at command version 3.
struct Workload {
    rng: StdRng,
    requests: Vec<Arc<Request>>,
    pending: Vec<Arc<Request>>,
    /// Each command with its response. Those without one are not for the reference.
    log: Vec<(Command, Option<Response>)>,
    reference: Store<MemoryBackend>,
}

impl Workload {
    fn new(seed: u64) -> Self {
        Self {
            rng: StdRng::seed_from_u64(seed),
            requests: Vec::new(),
            pending: Vec::new(),
            log: Vec::new(),
            reference: Store::create_in_memory_at_version(3),
        }
    }

    /// A cluster at version 4 with `request_count` large requests, of which the first is pending.
    fn with_segments(request_count: usize) -> Self {
        let mut workload = Self::new(1);
        workload.log.push((Command::RaiseCommandVersion(4), None));
        workload.accept_request(10);
        workload.pending.clear();
        for _ in 1..request_count {
            workload.accept_request(LARGE_PAYLOAD_BYTES);
            workload.finish_request();
        }
        workload
    }

    fn push_command(&mut self, command: Command) {
        let position = create_position(self.log.len(), INCARNATION);
        let response = self
            .reference
            .apply_commands(vec![command.clone()], position)
            .unwrap()[0];
        let is_comparable = !matches!(command, Command::PruneExpired { .. });
        self.log.push((command, is_comparable.then_some(response)));
    }

    fn accept_request(&mut self, payload_bytes: usize) {
        let (group, key) = (
            format!("g{}", self.rng.random_range(0..3)),
            self.requests.len().to_string(),
        );
        let request = create_request(&group, &key, &vec![self.rng.random(); payload_bytes]);
        self.requests.push(request.clone());
        self.pending.push(request.clone());
        self.submit_request(request);
    }

    fn submit_request(&mut self, request: Arc<Request>) {
        let token_id = format!("token-{}", self.rng.random_range(0..2));
        let origin = RequestOrigin {
            token_id,
            caller: None,
            ..create_origin(1)
        };
        self.push_command(Command::Accept { request, origin });
    }

    fn finish_request(&mut self) {
        let request = self
            .pending
            .remove(self.rng.random_range(0..self.pending.len().min(5)));
        let mut command = create_finish(&request, self.rng.random());
        if let Command::Finish { outcome, .. } = &mut command
            && self.rng.random_bool(0.2)
        {
            outcome.result = RequestResult::Refused {
                code: RefusalCode::Cancelled,
                detail: "why".to_owned(),
            };
        }
        self.push_command(command);
    }

    /// Repeats an earlier call, with its statement or another. After retention, that is a new request.
    fn repeat_request(&mut self) {
        let mut request = self.requests[self.rng.random_range(0..self.requests.len())].clone();
        if self.rng.random() {
            let header = &request.header;
            request = create_request(
                &header.group,
                header.idempotency_key.as_ref().unwrap(),
                b"other",
            );
        }
        self.submit_request(request.clone());
        if self.log.last().unwrap().1 == Some(Response::Applied) {
            self.pending.push(request);
        }
    }

    fn prune_requests(&mut self, end_sequence: u64) {
        // Moved, indexed and later requests each need a command.
        for _ in 0..3 {
            self.push_command(Command::PruneExpired {
                end_sequence,
                policy_revision: 0,
            });
        }
    }

    /// Of a workload from [`Self::with_segments`].
    fn delete_all_requests(&mut self) {
        self.pending.push(self.requests[0].clone());
        self.finish_request();
        self.prune_requests(u64::MAX);
    }

    fn add_random_commands(&mut self, step_count: usize) {
        for _ in 0..step_count {
            let totals = self.reference.get_reader().get_totals();
            match self.rng.random_range(0..100) {
                0..45 if !self.pending.is_empty() => self.finish_request(),
                45..55 if !self.requests.is_empty() => self.repeat_request(),
                55..57 => self.prune_requests(totals.pruned_count + 9),
                57..59 => self.log.push((Command::MoveToSegments, None)),
                59..75 => self.accept_request(10),
                _ => self.accept_request(LARGE_PAYLOAD_BYTES),
            }
        }
    }

    /// Applies the entries that `store` lacks, one for each command.
    fn catch_up(&self, store: &mut Store, batch_size: usize, incarnation: u128) {
        let mut index = (store.get_applied_position().unwrap())
            .map_or(0, |position| position.index as usize + 1);
        for batch in self.log[index..].chunks(batch_size) {
            index += batch.len();
            let commands = batch.iter().map(|(command, _)| command.clone()).collect();
            let responses = store
                .apply_commands(commands, create_position(index - 1, incarnation))
                .unwrap();
            for ((_, expected), response) in batch.iter().zip(responses) {
                assert!(
                    expected.is_none_or(|expected| expected == response),
                    "{response:?} before index {index}"
                );
            }
        }
    }

    fn create_store(&self, archive: Option<Archive>) -> (tempfile::TempDir, Store) {
        let directory = tempfile::tempdir().unwrap();
        let mut store = Store::open_with_archive(directory.path(), archive).unwrap();
        self.catch_up(&mut store, 10, INCARNATION);
        // Until the write buffer is flushed, a recorded request is still read without its segment.
        store.create_snapshot().unwrap().persist().unwrap();
        (directory, store)
    }

    /// Returns the first error of a read, and panics at a wrong answer.
    fn compare_with(&self, store: &Store) -> io::Result<()> {
        let (actual, expected) = (
            store.get_reader().with_archive_access(),
            self.reference.get_reader(),
        );
        assert_eq!(actual.get_totals(), expected.get_totals());
        assert_eq!(
            actual.get_total_pending_load(),
            expected.get_total_pending_load()
        );
        for id in self.requests.iter().map(|request| &request.header.id) {
            let status = expected.get_request(id)?;
            assert_eq!(actual.get_request(id)?, status);
            assert!(actual.may_contain_request(id) || status.is_none());
        }
        for sequence in 0..=expected.get_totals().accepted_count {
            assert!(
                actual.get_statement(sequence)? == expected.get_statement(sequence)?,
                "{sequence}"
            );
        }
        let any = RequestFilter::default;
        for filter in [
            any(),
            RequestFilter {
                group: Some(parse_name("g1")),
                ..any()
            },
            RequestFilter {
                release: Some("release-2".to_owned()),
                ..any()
            },
            RequestFilter {
                token_id: Some("token-1".to_owned()),
                ..any()
            },
            RequestFilter {
                state: Some(RequestState::Refused),
                ..any()
            },
            RequestFilter {
                state: Some(RequestState::Pending),
                ..any()
            },
            RequestFilter {
                ids: Some(RequestId([0x40; 16])..=RequestId([0x60; 16])),
                ..any()
            },
        ] {
            for scope in [
                TokenScope::AllGroups,
                TokenScope::Groups(vec![parse_name("g0"), parse_name("g1")]),
            ] {
                assert_eq!(
                    list_all(&actual, &filter, &scope)?,
                    list_all(&expected, &filter, &scope)?,
                    "{filter:?}"
                );
            }
        }
        Ok(())
    }
}

/// The metadata starts as a replica's does.
fn create_position(index: usize, incarnation: u128) -> AppliedPosition {
    let position = AppliedPosition {
        index: index as u64,
        metadata: borsh::to_vec(&(1_u8, [0_u8; 32], 3_u32, incarnation)).unwrap(),
    };
    assert_eq!(position.get_incarnation(), Some(incarnation));
    position
}

fn list_all(
    reader: &StoreReader,
    filter: &RequestFilter,
    scope: &TokenScope,
) -> io::Result<Vec<RequestStatus>> {
    let (mut items, mut cursor) = (Vec::new(), None);
    loop {
        let page = reader.list_requests(filter, cursor, 17, scope)?;
        items.extend(page.items);
        match page.next_cursor {
            None => return Ok(items),
            next_cursor => cursor = next_cursor,
        }
    }
}

fn list_records(store: &mut Store) -> Vec<SegmentRecord> {
    BackupFile::read_records(&mut &export_state(store).unwrap()[..]).unwrap()
}

fn list_files(directory: &Path, extension: &str) -> BTreeSet<std::path::PathBuf> {
    let entries = fs::read_dir(directory).into_iter().flatten();
    let paths = entries.map(|entry| entry.unwrap().path());
    paths
        .filter(|path| path.extension().is_some_and(|actual| actual == extension))
        .collect()
}

/// Copies up to `max_part_count` parts, and installs the snapshot if that is all. Returns how many were missing.
fn transfer_snapshot(source: &mut Store, target: &mut Store, max_part_count: usize) -> usize {
    let (values, mut sink) = (
        Scrubber::new(source),
        target.create_snapshot_sink().unwrap(),
    );
    sink.read_from(&mut &export_state(source).unwrap()[..])
        .unwrap();
    let parts = sink.list_missing_parts().unwrap();
    for part in parts.iter().take(max_part_count) {
        let store_part = |key: &bytes::Bytes| {
            (values.read_value(key).unwrap())
                .is_some_and(|value| sink.store_part(key, value).is_ok())
        };
        assert!(part.keys.iter().any(store_part));
    }
    if parts.len() <= max_part_count {
        target.install_snapshot(sink).unwrap();
    }
    parts.len()
}

#[test]
fn upgraded_replicas_answer_like_the_tables_whatever_their_batches_restarts_and_snapshots() {
    let mut workload = Workload::new(2);
    workload.log.push((Command::RaiseCommandVersion(3), None));
    workload.add_random_commands(150);
    let [
        (_steady_directory, mut steady),
        (directory, mut restarted),
        (_copy_directory, mut copied),
    ] = [(); 3].map(|()| workload.create_store(None));
    assert!(
        !directory.path().join("segments").exists(),
        "release 0.3.0 can still open it"
    );

    workload.log.push((Command::RaiseCommandVersion(4), None));
    for round in 0..8 {
        workload.add_random_commands(70);
        workload.prune_requests(15 * round);
        workload.log.push((Command::MoveToSegments, None));
        workload.catch_up(&mut steady, 1, INCARNATION);
        workload.catch_up(&mut restarted, 1000, INCARNATION);
        restarted = reopen_store(restarted, directory.path());
        match round % 3 {
            2 => drop(transfer_snapshot(&mut restarted, &mut copied, usize::MAX)),
            _ => workload.catch_up(&mut copied, 7, INCARNATION),
        }
        for store in [&steady, &restarted, &copied] {
            SegmentMaintenance::new(store).run_pass().unwrap();
            workload.compare_with(store).unwrap();
        }
        // The last checkpoint depends on the start of its batch.
        workload.log.push((Command::RaiseCommandVersion(4), None));
        let states = [&mut steady, &mut restarted, &mut copied].map(|store| {
            workload.catch_up(store, 1, INCARNATION);
            export_state(store).unwrap()
        });
        assert!(
            states[0] == states[1] && states[0] == states[2],
            "round {round}"
        );
    }
    let (reader, records) = (steady.get_reader(), list_records(&mut steady));
    assert!(
        records.len() > 3 && records[0].get_name().number > 0,
        "retention should delete some segments and keep others"
    );
    assert!(reader.get_indexed_sequences().is_empty());
}

#[test]
fn crash_at_any_step_of_the_move_to_segments_loses_nothing() {
    let mut workload = Workload::new(3);
    workload.log.push((Command::RaiseCommandVersion(3), None));
    for _ in 0..70 {
        workload.accept_request(LARGE_PAYLOAD_BYTES);
        workload.finish_request();
    }
    workload.log.push((Command::RaiseCommandVersion(4), None));
    let (directory, mut store) = workload.create_store(None);
    while !store.get_reader().get_indexed_sequences().is_empty() {
        // The crash loses the tables' writes of one step, and keeps the files that it has written.
        drop(store);
        let tables = read_files(&directory.path().join("generation-0"));
        store = Store::open(directory.path()).unwrap();
        workload
            .log
            .extend(vec![(Command::MoveToSegments, None); 5]);
        workload.catch_up(&mut store, 1, INCARNATION);
        drop(store);
        fs::remove_dir_all(directory.path().join("generation-0")).unwrap();
        fs::rename(
            write_files(&tables).keep(),
            directory.path().join("generation-0"),
        )
        .unwrap();
        store = Store::open(directory.path()).unwrap();
        workload.compare_with(&store).unwrap();
        workload.catch_up(&mut store, 1, INCARNATION);
    }
    SegmentMaintenance::new(&store).compact_index().unwrap();
    assert_eq!(list_records(&mut store).len(), 2);
    workload
        .compare_with(&reopen_store(store, directory.path()))
        .unwrap();
}

#[test]
fn small_requests_fill_segments_by_their_count() {
    let mut workload = Workload::new(4);
    workload.log.push((Command::RaiseCommandVersion(4), None));
    for index in 0..3 * 8192 + 200 {
        workload.accept_request(0);
        if index >= 100 {
            workload.finish_request();
        }
    }
    workload.requests = workload.requests.into_iter().step_by(97).collect();
    workload.prune_requests(700);
    (0..50).for_each(|_| workload.repeat_request());
    let (directory, store) = workload.create_store(None);
    let mut store = reopen_store(store, directory.path());
    assert!(!list_records(&mut store).is_empty());
    let (actual, expected) = (store.get_reader(), workload.reference.get_reader());
    for request in &workload.requests {
        assert_eq!(
            actual.get_request(&request.header.id).unwrap(),
            expected.get_request(&request.header.id).unwrap()
        );
    }
}

#[test]
fn interrupted_transfer_resumes_after_a_restart() {
    let workload = Workload::with_segments(100);
    let (_source_directory, mut source) = workload.create_store(None);
    let (directory, mut target) = open_store();
    assert_eq!(transfer_snapshot(&mut source, &mut target, 3), 4);
    SegmentMaintenance::new(&target).run_pass().unwrap();
    let mut target = reopen_store(target, directory.path());
    assert_eq!(transfer_snapshot(&mut source, &mut target, 3), 1);
    workload.compare_with(&target).unwrap();
}

#[test]
fn retention_removes_the_files_and_keeps_the_refusals() {
    let mut workload = Workload::with_segments(100);
    let (directory, mut store) = workload.create_store(None);
    workload.pending.push(workload.requests[0].clone());
    workload.finish_request();
    workload.prune_requests(u64::MAX);
    (0..40).for_each(|_| workload.repeat_request());
    workload.catch_up(&mut store, 1000, INCARNATION);
    assert!(!list_files(&directory.path().join("segments"), "data").is_empty());
    SegmentMaintenance::new(&store).run_pass().unwrap();
    let store = reopen_store(store, directory.path());
    for extension in ["data", "index"] {
        assert_eq!(
            list_files(&directory.path().join("segments"), extension),
            BTreeSet::new()
        );
    }
    workload.compare_with(&store).unwrap();
}
