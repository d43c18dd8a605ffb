//! A store with damaged files opens with the complete state of some log index, or not at all.

use std::{collections::BTreeMap, io, path::PathBuf};

use frostproof_store::Scrubber;
use sha2::{Digest, Sha256};

use super::*;

const FLIPS_PER_FILE: usize = 24;
const JOURNAL_PATH: &str = "generation-1/index/0.jnl";
const JOURNAL_BATCH_TRAILER: &[u8] = b"FJL\x03";

/// The content of each file by its relative path.
pub(crate) type Files = BTreeMap<PathBuf, Vec<u8>>;

pub(crate) fn read_files(root: &Path) -> Files {
    let (mut files, mut paths) = (Files::new(), vec![root.to_owned()]);
    while let Some(path) = paths.pop() {
        if path.is_dir() {
            let entries = fs::read_dir(path).unwrap();
            paths.extend(entries.map(|entry| entry.unwrap().path()));
        } else {
            let content = fs::read(&path).unwrap();
            files.insert(path.strip_prefix(root).unwrap().to_owned(), content);
        }
    }
    files
}

pub(crate) fn write_files(files: &Files) -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    for (path, content) in files {
        let path = directory.path().join(path);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, content).unwrap();
    }
    directory
}

pub(crate) fn export_state(store: &mut Store) -> io::Result<Vec<u8>> {
    let (snapshot, mut bytes) = (store.create_snapshot()?, Vec::new());
    snapshot.write_to(&mut bytes)?;
    Ok(bytes)
}

fn read_state(directory: &Path) -> io::Result<Vec<u8>> {
    export_state(&mut Store::open(directory)?)
}

fn create_add_token(marker: u8) -> Command {
    Command::AddToken(TokenRecord {
        limits: TokenLimits::default(),
        token_hash: Hash([marker; 32]),
        id: marker.to_string(),
        name: "n".repeat(2000),
        scope: TokenScope::AllGroups,
        created_at_unix_ms: 0,
    })
}

/// Returns the files of a store with a table and a journal, and its snapshot before and after each
/// batch of the journal.
fn create_store_files() -> (Files, Vec<Vec<u8>>) {
    let (directory, mut store) = open_store();
    let mut states = Vec::new();
    for marker in 0..4 {
        let [signed, pending] =
            ["signed", "pending"].map(|key| create_request("g", &format!("{key}{marker}"), b"p"));
        let [decided_case, open_case] =
            [marker, marker + 10].map(|member| create_case(member, 1, member.into()));
        let commands = [
            Command::Submit(signed.clone()),
            create_finish(&signed, 1),
            Command::Submit(pending),
            create_add_token(marker),
            Command::OpenCase(open_case),
            Command::OpenCase(decided_case.clone()),
            create_exclude(&decided_case),
        ];
        apply(&mut store, &commands);
        states.push(export_state(&mut store).unwrap());
        if marker == 0 {
            let mut sink = store.create_snapshot_sink().unwrap();
            sink.read_from(&mut &states[0][..]).unwrap();
            store.install_snapshot(sink).unwrap();
        }
        // Ends the batch, and removes the journal's preallocated space and the obsolete table lists.
        store = reopen_store(store, directory.path());
    }
    drop(store);
    (read_files(directory.path()), states)
}

/// Opens `files` twice. Returns the state, or `None` if it was refused and no file was lost.
fn open_twice(files: &Files, label: &str) -> Option<Vec<u8>> {
    let directory = write_files(files);
    let [first, second] = [(); 2].map(|()| read_state(directory.path()).ok());
    assert!(first == second, "{label}: the second start differs");
    if first.is_none() {
        let remaining = read_files(directory.path());
        // An open index may move its table to another level, which replaces the table list.
        let is_table_list = |path: &Path| path.parent().unwrap().ends_with("keyspaces/1");
        for (path, content) in files.iter().filter(|(path, _)| !is_table_list(path)) {
            assert!(
                remaining.get(path) == Some(content),
                "{label}: {path:?} changed"
            );
        }
    }
    first
}

#[test]
fn damage_to_any_file_leaves_a_complete_state_or_an_error() {
    let (files, states) = create_store_files();
    let mut cases = BTreeMap::new();
    for (path, content) in &files {
        // Without its whole generation a store is empty, like a new disk.
        let is_removable = |path: &&Path| !["", "generation-1"].map(Path::new).contains(path);
        for removed in path.ancestors().filter(is_removable) {
            let mut damaged = files.clone();
            damaged.retain(|path, _| !path.starts_with(removed));
            cases.insert((removed, "removal".to_owned()), damaged);
        }
        let mut add_case = |label, content| {
            let mut damaged = files.clone();
            damaged.insert(path.clone(), content);
            cases.insert((path, label), damaged);
        };
        for length in [0, content.len() / 2, content.len().saturating_sub(1)] {
            add_case(
                format!("truncation to {length}"),
                content[..length].to_vec(),
            );
        }
        for offset in (0..content.len()).step_by((content.len() / FLIPS_PER_FILE).max(1)) {
            let mut content = content.clone();
            content[offset] ^= 1;
            add_case(format!("bit flip at {offset}"), content);
        }
    }
    for ((path, damage), damaged) in cases {
        let label = format!("{damage} of {path:?}");
        if let Some(state) = open_twice(&damaged, &label) {
            // The replicated log supplies what the end of the journal held.
            let is_prefix = path == JOURNAL_PATH && states.contains(&state);
            assert!(
                is_prefix || Some(&state) == states.last(),
                "{label}: wrong state"
            );
        }
    }
}

#[test]
fn each_bit_flip_in_a_table_list_is_refused() {
    let (files, _) = create_store_files();
    let keyspace = Path::new("generation-1/index/keyspaces/1");
    let path = &keyspace.join(format!("v{}", files[&keyspace.join("current")][0]));
    for offset in 0..files[path].len() {
        let mut damaged = files.clone();
        damaged.get_mut(path).unwrap()[offset] ^= 1;
        let label = format!("offset {offset}");
        assert!(open_twice(&damaged, &label).is_none(), "{label}");
    }
}

#[test]
fn store_without_a_journal_opens_with_its_tables_and_keeps_later_writes() {
    let (mut files, states) = create_store_files();
    files.remove(Path::new(JOURNAL_PATH)).unwrap();
    let directory = write_files(&files);
    let mut store = Store::open(directory.path()).unwrap();
    assert!(export_state(&mut store).unwrap() == states[0]);
    apply(&mut store, &[create_add_token(9)]);
    let reader = reopen_store(store, directory.path()).get_reader();
    assert_eq!(reader.list_tokens().len(), 2);
}

fn list_batch_offsets(journal: &[u8]) -> Vec<usize> {
    (0..journal.len())
        .filter(|&offset| offset == 0 || journal[..offset].ends_with(JOURNAL_BATCH_TRAILER))
        .collect()
}

#[test]
fn torn_journal_write_is_cut_off_and_kept() {
    const SECTOR_BYTES: usize = 512;
    let (files, states) = create_store_files();
    let journal = &files[Path::new(JOURNAL_PATH)];
    for (batch_index, batch_offset) in list_batch_offsets(journal).into_iter().enumerate() {
        // The batch still parses, because the lost sector is within a token's name.
        let offset = (batch_offset..)
            .find(|&offset| journal[offset..].starts_with(&[b'n'; SECTOR_BYTES]))
            .unwrap();
        let mut torn = journal.clone();
        torn[offset..][..SECTOR_BYTES].fill(0);
        let mut damaged = files.clone();
        damaged.insert(JOURNAL_PATH.into(), torn.clone());
        let directory = write_files(&damaged);
        for _ in 0..2 {
            assert!(read_state(directory.path()).unwrap() == states[batch_index]);
            let tail = fs::read(directory.path().join("journal.tail")).unwrap();
            assert!(tail == torn[batch_offset..]);
        }
    }
}

#[test]
fn gap_before_the_newest_journal_is_refused() {
    let (files, states) = create_store_files();
    let journal = &files[Path::new(JOURNAL_PATH)];
    let [_, second_offset, third_offset] = list_batch_offsets(journal)[..] else {
        panic!("the journal does not have three batches");
    };
    let split_journal = |sealed_length: usize| {
        let mut files = files.clone();
        files.insert(JOURNAL_PATH.into(), journal[..sealed_length].to_vec());
        files.insert(
            "generation-1/index/1.jnl".into(),
            journal[third_offset..].to_vec(),
        );
        files
    };
    assert!(open_twice(&split_journal(third_offset), "no gap").as_ref() == states.last());
    assert!(open_twice(&split_journal(third_offset - 1), "partial batch").is_none());
    let directory = write_files(&split_journal(second_offset));
    for _ in 0..2 {
        let error = Store::open(directory.path()).err().unwrap().to_string();
        assert!(error.contains("between log indexes 1 and 3"), "{error}");
    }
}

/// No checksum covers the item count and the sequence number of a batch.
#[test]
fn bit_flip_in_a_batch_header_leaves_a_prefix_or_an_error() {
    const HEADER_BYTES: usize = 13;
    let (files, states) = create_store_files();
    for batch_offset in list_batch_offsets(&files[Path::new(JOURNAL_PATH)]) {
        for offset in batch_offset..batch_offset + HEADER_BYTES {
            for mask in [0x02, 0x80] {
                let mut damaged = files.clone();
                damaged.get_mut(Path::new(JOURNAL_PATH)).unwrap()[offset] ^= mask;
                let label = format!("mask {mask} at {offset}");
                let state = open_twice(&damaged, &label);
                assert!(state.is_none_or(|state| states.contains(&state)), "{label}");
            }
        }
    }
}

#[test]
fn store_without_requests_and_without_its_current_file_is_kept() {
    let (directory, mut store) = open_store();
    apply(&mut store, &[create_add_token(1)]);
    drop(reopen_store(store, directory.path()));
    let mut files = read_files(directory.path());
    files.remove(Path::new("CURRENT")).unwrap();
    assert!(open_twice(&files, "no CURRENT").is_none());
}

/// Removes the first key of the table with this prefix, as the loss of a table file does.
fn remove_first_key(index_directory: &Path, table_prefix: u8) {
    let database = fjall::Database::builder(index_directory).open().unwrap();
    let keyspace = database.keyspace("state", Default::default).unwrap();
    let guard = keyspace.prefix([table_prefix]).next().unwrap();
    keyspace.remove(guard.key().unwrap()).unwrap();
}

/// An earlier release could drop a table and then write a valid table list without it.
#[test]
fn store_that_lacks_records_of_its_totals_is_refused() {
    let (files, _) = create_store_files();
    // Ids, headers, outcomes, pending marks and exclusions.
    for table_prefix in [2, 3, 5, 6, 11] {
        let directory = write_files(&files);
        remove_first_key(&directory.path().join("generation-1/index"), table_prefix);
        assert!(
            Store::open(directory.path()).is_err(),
            "table {table_prefix}"
        );
    }
}

#[tokio::test]
async fn export_of_an_incomplete_store_fails_and_reports_damage() {
    let directory = write_files(&create_store_files().0);
    let evidence_prefix = 13;
    remove_first_key(
        &directory.path().join("generation-1/index"),
        evidence_prefix,
    );
    let mut store = Store::open(directory.path()).unwrap();
    let error = export_state(&mut store).err().unwrap();
    assert_eq!(store.wait_for_damage().await.to_string(), error.to_string());
}

type Entries = Vec<(Vec<u8>, Vec<u8>)>;

/// Returns the format tag and the entries.
fn parse_snapshot(snapshot: &[u8]) -> (&[u8], Entries) {
    let (tag, mut rest) = snapshot.split_at("frostproof-snapshot-v1\n".len());
    let mut entries = Vec::new();
    // An empty key ends the entries.
    while !rest.starts_with(&[0; 4]) {
        entries.push(borsh::BorshDeserialize::deserialize(&mut rest).unwrap());
    }
    (tag, entries)
}

#[test]
fn snapshot_with_a_valid_digest_and_a_missing_record_is_refused() {
    let state = create_store_files().1.pop().unwrap();
    let (_directory, mut store) = open_store();
    // No table has the prefix 0, so that stream is complete.
    for table_prefix in [0, 1, 2, 3, 4, 5, 6, 8, 10, 11, 13] {
        let (tag, mut entries) = parse_snapshot(&state);
        if let Some(index) = entries.iter().position(|(key, _)| key[0] == table_prefix) {
            entries.remove(index);
        }
        let body = borsh::to_vec(&entries).unwrap().split_off(size_of::<u32>());
        let stream = [tag, &body, &[0; 4], &Sha256::digest(&body)].concat();
        let result = (store.create_snapshot_sink().unwrap()).read_from(&mut &stream[..]);
        assert_eq!(result.is_ok(), table_prefix == 0, "table {table_prefix}");
    }
}

#[test]
fn damaged_version_1_store_is_refused_and_kept() {
    let state = create_store_files().1.pop().unwrap();
    let directory = tempfile::tempdir().unwrap();
    let source = directory.path().join("generation-0");
    let open_database = || fjall::Database::builder(&source).open().unwrap();
    {
        let database = open_database();
        let keyspace = database.keyspace("state", Default::default).unwrap();
        for (key, value) in parse_snapshot(&state).1 {
            keyspace.insert(key, value).unwrap();
        }
    }
    drop(open_database());
    fs::write(directory.path().join("CURRENT"), "frostproof-store-v1 0\n").unwrap();
    let mut files = read_files(directory.path());
    assert!(open_twice(&files, "intact") == Some(state));

    (files.remove(Path::new("generation-0/keyspaces/1/current"))).unwrap();
    assert!(open_twice(&files, "no table list").is_none());

    let statement_prefix = 4;
    remove_first_key(&source, statement_prefix);
    assert!(open_twice(&read_files(directory.path()), "no statement").is_none());
}

#[test]
fn scrub_rebuilds_a_deleted_segment_from_the_values_of_a_peer() {
    let (files, states) = create_store_files();
    let directories = [(); 2].map(|()| write_files(&files));
    let [mut store, peer] =
        (directories.each_ref()).map(|directory| Store::open(directory.path()).unwrap());
    let segment_path = "generation-1/values/0000000000";
    fs::remove_file(directories[0].path().join(segment_path)).unwrap();
    let (scrubber, peer_values) = (Scrubber::new(&store), Scrubber::new(&peer));
    for key in scrubber.verify_values(0).unwrap().unwrap().damaged_keys {
        let value = peer_values.read_value(&key).unwrap().unwrap();
        scrubber.repair_value(&key, value).unwrap();
    }
    assert!(export_state(&mut store).ok().as_ref() == states.last());
}
