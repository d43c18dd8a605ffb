use std::fs::{self, OpenOptions};
use std::io::ErrorKind;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use openraft::storage::{IOFlushed, RaftLogStorage};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tempfile::TempDir;

use super::segment::{FIRST_FRAME_OFFSET, is_segment_path};
use super::{LogStore, MAX_QUEUED_BYTES, Record};
use crate::gate_record::GateRecord;
use crate::membership::Membership;
use crate::types::{
    Ballot, ClusterIdentity, CommandBatch, Entry, LogId, Payload, Vote, get_next_index,
};

const SEGMENT_BYTES: u64 = 16 << 10;

fn build_entry(term: u64, index: u64, length: usize) -> Entry {
    let command = Bytes::from(vec![(term + index) as u8 | 1; length]);
    Entry {
        log_id: LogId {
            ballot: Ballot { term, node_id: 0 },
            index,
        },
        payload: Payload::Commands(CommandBatch(Arc::new(vec![command]))),
    }
}

fn open_log(directory: &TempDir) -> LogStore {
    LogStore::open(directory.path(), SEGMENT_BYTES).unwrap()
}

fn write_entries(log: &LogStore, entries: &[Entry]) {
    log.write_records_blocking(
        &entries
            .iter()
            .cloned()
            .map(Record::Entry)
            .collect::<Vec<_>>(),
    )
    .unwrap();
}

fn read_all_entries(log: &LogStore) -> Vec<Entry> {
    let slots = log.lock_index().get_slots(0..u64::MAX, u64::MAX);
    slots
        .into_iter()
        .map(|slot| slot.load_entry().unwrap())
        .collect()
}

fn list_segments(directory: &TempDir) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory)
        .unwrap()
        .map(|entry| entry.unwrap().path());
    let mut paths: Vec<_> = paths.filter(|path| is_segment_path(path)).collect();
    paths.sort();
    paths
}

fn overwrite_bytes(path: &Path, offset: u64, bytes: &[u8]) {
    OpenOptions::new()
        .write(true)
        .open(path)
        .unwrap()
        .write_all_at(bytes, offset)
        .unwrap();
}

fn assert_damaged(directory: &TempDir) {
    let error = LogStore::open(directory.path(), SEGMENT_BYTES).err();
    assert_eq!(
        error.map(|error| error.kind()),
        Some(ErrorKind::InvalidData)
    );
}

/// Writes one entry at a time, over several segments.
fn create_log(entry_count: u64) -> (TempDir, Vec<Entry>) {
    let directory = TempDir::new().unwrap();
    let log = open_log(&directory);
    let entries: Vec<_> = (0..entry_count)
        .map(|index| build_entry(1, index, 1000))
        .collect();
    entries
        .chunks(1)
        .for_each(|entry| write_entries(&log, entry));
    log.0.pool.run_maintenance().unwrap();
    (directory, entries)
}

#[test]
fn random_operations_survive_restarts_and_recycling() {
    let directory = TempDir::new().unwrap();
    let mut log = open_log(&directory);
    let mut rng = StdRng::seed_from_u64(1);
    let (mut entries, mut purged, mut vote, mut term) = (Vec::<Entry>::new(), None, None, 1);
    for _ in 0..1500 {
        let next_index = get_next_index(entries.last().map(|entry| entry.log_id).or(purged));
        let position = rng.random_range(0..=entries.len());
        match rng.random_range(0..40) {
            0..3 if position < entries.len() => {
                let first_index = entries[position].log_id.index;
                entries.truncate(position);
                term += 1;
                let new_vote = *vote.insert(Vote {
                    ballot: Ballot { term, node_id: 0 },
                    is_committed: true,
                });
                log.write_records_blocking(&[
                    Record::Vote(new_vote),
                    Record::Truncate { first_index },
                ])
                .unwrap();
            }
            3..6 if position < entries.len() => {
                let log_id = *purged.insert(entries[position].log_id);
                entries.drain(..=position);
                log.write_records_blocking(&[Record::Purge(log_id)])
                    .unwrap();
            }
            6 => {
                entries.clear();
                purged = (next_index + 3)
                    .checked_sub(rng.random_range(0..30))
                    .map(|index| build_entry(term, index, 0).log_id);
                log.write_records_blocking(&[Record::Reset { purged }])
                    .unwrap();
            }
            7..15 => log.0.pool.run_maintenance().unwrap(),
            15..19 => {
                log = open_log(&directory);
                assert_eq!(read_all_entries(&log), entries);
                let metadata = log.lock_index().metadata;
                assert_eq!((metadata.purged, metadata.vote), (purged, vote));
            }
            _ => {
                let indexes = next_index..next_index + rng.random_range(1..4);
                let new_entries: Vec<_> = indexes
                    .map(|index| build_entry(term, index, rng.random_range(0..3000)))
                    .collect();
                write_entries(&log, &new_entries);
                entries.extend(new_entries);
            }
        }
    }
    assert!(
        !directory.path().join("0000000000000100.segment").exists(),
        "old segments were not removed"
    );
}

#[test]
fn changed_byte_is_detected_unless_it_is_in_the_last_write() {
    let (directory, entries) = create_log(30);
    let mut outcome_counts = [0; 3];
    for path in list_segments(&directory) {
        let original = fs::read(&path).unwrap();
        for offset in (0..40).chain((FIRST_FRAME_OFFSET as usize..original.len()).step_by(97)) {
            overwrite_bytes(&path, offset as u64, &[!original[offset]]);
            let outcome = match LogStore::open(directory.path(), SEGMENT_BYTES)
                .map(|log| read_all_entries(&log))
            {
                Err(error) if error.kind() == ErrorKind::InvalidData => 0,
                Ok(recovered) if recovered == entries => 1,
                Ok(recovered) if recovered == entries[..entries.len() - 1] => 2,
                other => panic!("{} at offset {offset}: {other:?}", path.display()),
            };
            outcome_counts[outcome] += 1;
            overwrite_bytes(&path, offset as u64, &original[offset..=offset]);
        }
    }
    assert!(
        outcome_counts.iter().all(|count| *count > 0),
        "{outcome_counts:?}"
    );
}

#[test]
fn truncated_or_missing_segment_is_detected() {
    let (directory, _) = create_log(50);
    let paths = list_segments(&directory);
    // The last path is the spare segment.
    for path in &paths[..paths.len() - 1] {
        let original = fs::read(path).unwrap();
        for length in [0, 20, 5000, original.len() - 1] {
            fs::write(path, &original[..length]).unwrap();
            assert_damaged(&directory);
        }
        fs::remove_file(path).unwrap();
        assert_damaged(&directory);
        fs::write(path, original).unwrap();
    }
}

#[test]
fn frames_after_a_torn_write_never_reappear() {
    let (directory, mut entries) = create_log(2);
    let path = &list_segments(&directory)[0];
    let before = fs::read(path).unwrap();
    write_entries(
        &open_log(&directory),
        &[build_entry(1, 2, 1000), build_entry(1, 3, 1000)],
    );
    // The first sector of the write is lost, and the rest reaches the disk.
    let write_offset = before
        .iter()
        .zip(fs::read(path).unwrap())
        .position(|(old, new)| *old != new)
        .unwrap();
    overwrite_bytes(path, write_offset as u64, &[0; 512]);

    let log = open_log(&directory);
    assert_eq!(read_all_entries(&log), entries);
    // This frame ends exactly where the frame of the unacknowledged entry 3 starts.
    entries.push(build_entry(2, 2, 1000));
    write_entries(&log, &entries[2..]);
    assert_eq!(read_all_entries(&open_log(&directory)), entries);
}

/// Recovers the log while the page cache holds `cached` for its first segment, and the disk `durable`.
fn recover_after_failed_fsync(directory: &TempDir, cached: &[u8], durable: &[u8]) {
    let first_path = &list_segments(directory)[0];
    fs::write(first_path, durable).unwrap();
    let read_file = |path: &Path| {
        if path == first_path {
            Ok(cached.to_vec())
        } else {
            fs::read(path)
        }
    };
    super::recovery::recover_log(directory.path(), read_file).unwrap();
}

#[test]
fn write_that_only_the_page_cache_holds_is_durable_after_recovery() {
    let (directory, mut entries) = create_log(2);
    let path = &list_segments(&directory)[0];
    let durable = fs::read(path).unwrap();
    entries.extend([build_entry(1, 2, 1000), build_entry(1, 3, 1000)]);
    write_entries(&open_log(&directory), &entries[2..]);
    recover_after_failed_fsync(&directory, &fs::read(path).unwrap(), &durable);
    assert_eq!(read_all_entries(&open_log(&directory)), entries);
}

#[test]
fn erasure_that_only_the_page_cache_holds_is_durable_after_recovery() {
    let directory = TempDir::new().unwrap();
    write_entries(
        &open_log(&directory),
        &[build_entry(1, 0, 1000), build_entry(1, 1, 1000)],
    );
    let path = &list_segments(&directory)[0];
    overwrite_bytes(path, FIRST_FRAME_OFFSET + 512, &[0; 512]);
    let torn = fs::read(path).unwrap();
    drop(open_log(&directory));
    recover_after_failed_fsync(&directory, &fs::read(path).unwrap(), &torn);

    let entries = [build_entry(2, 0, 1000)];
    write_entries(&open_log(&directory), &entries);
    assert_eq!(read_all_entries(&open_log(&directory)), entries);
}

#[test]
fn evicted_entry_is_read_from_disk_and_verified() {
    let directory = TempDir::new().unwrap();
    let log = open_log(&directory);
    let entries: Vec<_> = (0..10)
        .map(|index| build_entry(1, index, 4 << 20))
        .collect();
    write_entries(&log, &entries);
    assert!(read_all_entries(&log) == entries);

    overwrite_bytes(&list_segments(&directory)[0], 100_000, &[0]);
    let slot = log.lock_index().get_slots(0..1, u64::MAX).remove(0);
    assert_eq!(
        slot.load_entry().unwrap_err().kind(),
        ErrorKind::InvalidData
    );
}

#[test]
fn write_error_is_permanent() {
    let directory = TempDir::new().unwrap();
    let log = open_log(&directory);
    fs::remove_dir(&directory).unwrap();
    assert!(
        log.write_records_blocking(&[Record::Entry(build_entry(1, 0, 10))])
            .is_err()
    );
    fs::create_dir(&directory).unwrap();
    assert!(
        log.write_records_blocking(&[Record::Entry(build_entry(1, 1, 10))])
            .is_err()
    );
}

#[test]
fn newer_format_version_is_refused_and_not_taken_for_damage() {
    let (directory, _) = create_log(1);
    let path = &list_segments(&directory)[0];
    let mut header = fs::read(path).unwrap()[..36].to_vec();
    header[8] = 2;
    header.extend(crc32fast::hash(&header).to_le_bytes());
    overwrite_bytes(path, 0, &header);
    let error = LogStore::open(directory.path(), SEGMENT_BYTES)
        .err()
        .unwrap();
    assert_eq!(error.kind(), ErrorKind::Unsupported);
}

#[test]
fn append_waits_for_a_blocked_disk_once_the_queue_is_full() {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _context = runtime.enter();
    let directory = TempDir::new().unwrap();
    let log = open_log(&directory);
    let mut blocked_writer = log.0.writer.lock();
    *blocked_writer = Err("the queued entries are discarded".to_owned());

    let mut entry = build_entry(1, 0, 4 << 20);
    while log
        .clone()
        .append([entry.clone().into()], IOFlushed::noop())
        .now_or_never()
        .is_some()
    {
        entry.log_id.index += 1;
        // The blocked write holds up to one full queue too.
        assert!(entry.log_id.index * entry.get_size_bytes() < 3 * MAX_QUEUED_BYTES);
    }
}

#[tokio::test]
async fn writer_extends_a_full_segment_until_maintenance_has_prepared_the_next() {
    let directory = TempDir::new().unwrap();
    let log = open_log(&directory);
    let entries = Vec::from_iter((0..8).map(|index| build_entry(1, index, SEGMENT_BYTES as usize)));
    let write_and_count_segments = |index: usize| {
        write_entries(&log, &entries[index..=index]);
        list_segments(&directory).len()
    };
    log.maintain_segments().await.unwrap();
    assert_eq!([0, 1].map(write_and_count_segments), [1, 1]);
    log.maintain_segments().await.unwrap();
    // The growth is bounded even if maintenance falls behind.
    assert_eq!(
        [2, 3, 4, 5, 6, 7].map(write_and_count_segments),
        [2, 2, 2, 2, 3, 3]
    );
    drop(log);
    assert_eq!(read_all_entries(&open_log(&directory)), entries);
}

#[test]
fn writer_keeps_its_buffer_between_commands_of_the_largest_size() {
    let directory = TempDir::new().unwrap();
    let log = open_log(&directory);
    let sizes_bytes = [crate::MAX_COMMAND_BYTES, 100, crate::MAX_COMMAND_BYTES];
    let capacities = (0..).zip(sizes_bytes).map(|(index, size_bytes)| {
        write_entries(&log, &[build_entry(1, index, size_bytes)]);
        log.0.writer.lock().as_ref().unwrap().buffer.capacity()
    });
    let capacities = Vec::from_iter(capacities);
    assert_eq!(capacities, [capacities[0]; 3]);
}

#[test]
fn log_without_its_newest_segments_is_damaged() {
    let (directory, _) = create_log(100);
    for path in &list_segments(&directory)[2..] {
        fs::remove_file(path).unwrap();
    }
    assert_damaged(&directory);
}

#[test]
fn backward_reset_makes_the_log_incomplete_until_it_is_recovered() {
    let directory = TempDir::new().unwrap();
    let is_complete_after = |records: &[Record]| {
        (open_log(&directory).write_records_blocking(records)).unwrap();
        open_log(&directory).lock_index().is_complete()
    };
    let identity = || {
        Record::Identity(ClusterIdentity {
            cluster_id: Default::default(),
            replica_count: 3,
            incarnation: 1,
        })
    };
    let entries = Vec::from_iter((0..4).map(|index| Record::Entry(build_entry(1, index, 10))));
    let purged = build_entry(1, 1, 10).log_id;
    let vote = |is_committed| {
        Record::Vote(Vote {
            ballot: purged.ballot,
            is_committed,
        })
    };
    let reset_records = [Record::Purge(purged), Record::Reset { purged: None }];
    assert!(!is_complete_after(&[identity(), vote(false)]));
    assert!(!is_complete_after(&entries));
    assert!(is_complete_after(&[vote(true)]));
    assert!(!is_complete_after(&reset_records));
    assert!(!is_complete_after(&entries[..3]));
    assert!(is_complete_after(&entries[3..]));
    assert!(!is_complete_after(&reset_records));
    assert!(is_complete_after(&[identity()]));
}

#[test]
fn gate_record_shows_an_intact_disk_after_a_snapshot_beside_an_uncommitted_vote() {
    let directory = TempDir::new().unwrap();
    let log = open_log(&directory);
    let identity = Record::Identity(ClusterIdentity {
        cluster_id: Default::default(),
        replica_count: 3,
        incarnation: 1,
    });
    let vote = |term, is_committed| {
        Record::Vote(Vote {
            ballot: Ballot { term, node_id: 0 },
            is_committed,
        })
    };
    (log.write_records_blocking(&[identity, vote(1, true), vote(2, false)])).unwrap();
    for index in 0..8 {
        write_entries(&log, &[build_entry(1, index, SEGMENT_BYTES as usize / 2)]);
    }
    assert!(log.lock_index().is_complete());
    let purged = Some(build_entry(2, 100, 10).log_id);
    (log.write_records_blocking(&[Record::Reset { purged }])).unwrap();
    log.0.pool.run_maintenance().unwrap();
    drop(log);
    let gate_directory = TempDir::new().unwrap();
    let gate = GateRecord::open(gate_directory.path()).unwrap();
    gate.set_disk_key([0; 32]).unwrap();
    let log = open_log(&directory);
    for is_incomplete in [false, true] {
        (gate.update_record(|record| record.is_incomplete = is_incomplete)).unwrap();
        let is_complete = GateRecord::is_disk_complete(gate_directory.path(), &log.lock_index());
        assert_eq!(is_complete, !is_incomplete);
    }
}

/// Writes a membership of `voter_ids` and then one command, and zeroes the command's whole frame.
fn erase_last_write(voter_ids: &[u64]) -> TempDir {
    let directory = TempDir::new().unwrap();
    let log = open_log(&directory);
    let membership = Entry {
        payload: Payload::Membership(Arc::new(Membership::from_voter_ids(voter_ids))),
        ..build_entry(1, 0, 0)
    };
    write_entries(&log, &[membership]);
    let path = &list_segments(&directory)[0];
    let frames = fs::read(path)
        .unwrap()
        .split_off(FIRST_FRAME_OFFSET as usize);
    write_entries(&log, &[build_entry(1, 1, 100)]);
    overwrite_bytes(path, FIRST_FRAME_OFFSET, &frames);
    directory
}

#[test]
fn sole_voter_reports_the_loss_of_its_last_write() {
    assert_damaged(&erase_last_write(&[0]));
}

#[test]
fn one_of_several_voters_drops_its_last_write() {
    let directory = erase_last_write(&[0, 1, 2]);
    assert_eq!(read_all_entries(&open_log(&directory)).len(), 1);
}
