//! Appends and fsyncs entries, taking turns between the engines so that all see the same noise.
//!
//! `cargo run --release`

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Instant;

type Append = Box<dyn FnMut(u64, &[u8])>;

const FILE_BYTES: usize = 256 << 20;

/// The write path of `crates/replication/src/log`, with or without the zero fill.
fn open_file(path: &Path, is_preallocated: bool) -> Append {
    let mut file = File::create(path).unwrap();
    if is_preallocated {
        let zeros = vec![0; 256 << 10];
        (0..FILE_BYTES / zeros.len()).for_each(|_| file.write_all(&zeros).unwrap());
        file.sync_all().unwrap();
    }
    let mut offset = 0;
    Box::new(move |_, entry| {
        let frame = [&crc32fast::hash(entry).to_le_bytes()[..], entry].concat();
        file.write_all_at(&frame, offset).unwrap();
        file.sync_data().unwrap();
        offset += frame.len() as u64;
    })
}

fn open_raft_engine(path: &Path, is_prefilled: bool) -> Append {
    let config = raft_engine::Config {
        dir: path.to_str().unwrap().to_owned(),
        batch_compression_threshold: raft_engine::ReadableSize(0),
        enable_log_recycle: true,
        prefill_for_recycle: is_prefilled,
        purge_threshold: raft_engine::ReadableSize(FILE_BYTES as u64),
        target_file_size: raft_engine::ReadableSize::mb(8),
        ..Default::default()
    };
    // Prefilled files are taken into use at the first rotation.
    let engine = raft_engine::Engine::open(config).unwrap();
    let append = move |index: u64, entry: &[u8]| {
        let mut batch = raft_engine::LogBatch::default();
        batch
            .put(1, index.to_be_bytes().to_vec(), entry.to_vec())
            .unwrap();
        engine.write(&mut batch, true).unwrap();
    };
    (0..2).for_each(|_| append(u64::MAX, &vec![1; 9 << 20]));
    Box::new(append)
}

fn open_fjall(path: &Path) -> Append {
    let database = fjall::Database::builder(path).open().unwrap();
    let keyspace = database
        .keyspace("log", fjall::KeyspaceCreateOptions::default)
        .unwrap();
    Box::new(move |index, entry| {
        keyspace.insert(index.to_be_bytes(), entry).unwrap();
        database.persist(fjall::PersistMode::SyncData).unwrap();
    })
}

fn main() {
    for (entry_bytes, entry_count) in [(2 << 10, 3000), (64 << 10, 1500)] {
        let directory = tempfile::tempdir().unwrap();
        let get_path = |name: &str| directory.path().join(name);
        let mut engines = [
            (
                "preallocated file",
                open_file(&get_path("a"), true),
                Vec::new(),
            ),
            ("growing file", open_file(&get_path("b"), false), Vec::new()),
            (
                "raft-engine",
                open_raft_engine(&get_path("c"), false),
                Vec::new(),
            ),
            (
                "raft-engine, prefilled",
                open_raft_engine(&get_path("d"), true),
                Vec::new(),
            ),
            ("fjall", open_fjall(&get_path("e")), Vec::new()),
        ];
        let mut state = 1u64;
        for index in 0..entry_count {
            // Incompressible bytes, from a linear congruential generator.
            let mut generate_byte = || {
                state = state.wrapping_mul(6364136223846793005).wrapping_add(1);
                (state >> 56) as u8
            };
            let entry: Vec<u8> = (0..entry_bytes).map(|_| generate_byte()).collect();
            for (_, append, latencies) in &mut engines {
                let start = Instant::now();
                append(index, &entry);
                latencies.push(start.elapsed());
            }
        }
        for (name, _, mut latencies) in engines {
            latencies.sort();
            let [p50, p99, p999] =
                [500, 990, 999].map(|per_mille| latencies[latencies.len() * per_mille / 1000]);
            println!("{entry_bytes} bytes, {name}: p50 {p50:.2?}, p99 {p99:.2?}, p99.9 {p999:.2?}");
        }
    }
}
