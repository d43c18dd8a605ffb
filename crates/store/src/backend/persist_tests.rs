//! [`Engine::persist`] relies on neither the journal nor fjall's workers.

use std::fs;

use super::{WriteBatch, crash_tests::copy_directory, engine::Engine};
use crate::keys::{Key, Table};

fn build_key(sequence: u64) -> Key {
    Table::Pending.build_sequence_key(sequence)
}

fn persist_key(engine: &Engine, sequence: u64) -> std::io::Result<()> {
    let batch = WriteBatch::from_iter([(build_key(sequence), Some(vec![1].into()))]);
    engine.commit(&batch)?;
    engine.persist()
}

#[test]
fn persisted_writes_survive_a_lost_journal_write() {
    let (directory, copy) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let engine = Engine::open(directory.path()).unwrap();
    persist_key(&engine, 0).unwrap();
    let journal = fs::read(directory.path().join("index/0.jnl")).unwrap();
    persist_key(&engine, 1).unwrap();
    drop(engine);

    copy_directory(directory.path(), copy.path());
    fs::write(copy.path().join("index/0.jnl"), journal).unwrap();
    let recovered = Engine::open(copy.path()).unwrap();
    for sequence in [0, 1] {
        assert!(recovered.get(&build_key(sequence)).unwrap().is_some());
    }
}

#[test]
fn persist_fails_if_its_table_cannot_be_written() {
    let directory = tempfile::tempdir().unwrap();
    let engine = Engine::open(directory.path()).unwrap();
    persist_key(&engine, 0).unwrap();
    fs::remove_dir_all(directory.path().join("index/keyspaces/1/tables")).unwrap();
    assert!(persist_key(&engine, 1).is_err());
}

/// Each repetition is a race that a worker would have to win.
#[test]
fn persist_leaves_no_memtable_to_a_worker() {
    let directory = tempfile::tempdir().unwrap();
    let engine = Engine::open(directory.path()).unwrap();
    for sequence in 0..16 {
        persist_key(&engine, sequence).unwrap();
        assert_eq!(engine.count_sealed_memtables(), 0);
    }
}

/// fjall halts writes at 30 tables that await a compaction.
#[test]
fn tables_of_frequent_persists_are_compacted() {
    let directory = tempfile::tempdir().unwrap();
    let engine = Engine::open(directory.path()).unwrap();
    for _ in 0..64 {
        persist_key(&engine, 0).unwrap();
    }
    assert!(engine.get(&build_key(0)).unwrap().is_some());
}
