//! Measures how fast a store applies `PruneExpired`, or `MoveToSegments` to requests of command
//! version 3, and its size meanwhile. One request in a hundred is refused.
//!
//! Arguments: prune|move DIRECTORY REQUEST_COUNT BATCH_SIZE

use std::{env, error::Error, fs, os::unix::fs::MetadataExt, path::Path, sync::Arc, time::Instant};

use frostproof_protocol::{
    Hash, Name, Priority, PublicKey, RequesterSignature, Signature, Statement,
};
use frostproof_replication::{AppliedPosition, SnapshotSource, StateMachine};
use frostproof_store::*;

/// As in a gateway.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn create_commands(sequence: u64) -> [Command; 2] {
    let group: Name = format!("group-{}", sequence * sequence % 4000)
        .parse()
        .expect("it is a name");
    let (key, payload) = (
        sequence.to_string(),
        rand::random::<[u8; 300]>().to_vec().into(),
    );
    let header = RequestHeader {
        id: derive_request_id(&group, &key),
        group: group.clone(),
        idempotency_key: Some(key),
        release: Some(format!("release-{}", sequence / 100)),
        priority: Priority::Normal,
        statement_hash: Hash(rand::random()),
        authorization: RequesterSignature {
            requester_key: PublicKey([0; 32]),
            signature: Signature(rand::random()),
        },
        accepted_at_unix_ms: 0,
        deadline_unix_ms: 0,
    };
    let result = match sequence % 100 {
        0 => RequestResult::Refused {
            code: RefusalCode::Cancelled,
            detail: String::new(),
        },
        _ => RequestResult::Signed {
            signature: Signature(rand::random()),
            coordinator: group,
            attempt_count: 1,
            attempts: Vec::new(),
        },
    };
    let finish = Command::Finish {
        request_id: header.id,
        outcome: Outcome {
            finished_at_unix_ms: 0,
            result,
        },
    };
    let accept = Command::Accept {
        request: Arc::new(Request {
            header,
            statement: Statement::Raw { payload },
        }),
        origin: RequestOrigin {
            descriptor_hash: Hash([0; 32]),
            call_id: 0,
            token_id: "token".to_owned(),
            caller: None,
        },
    };
    [accept, finish]
}

/// Ignores the files that are removed meanwhile.
fn measure_disk_bytes(path: &Path) -> u64 {
    match fs::read_dir(path) {
        Ok(entries) => entries
            .flatten()
            .map(|entry| measure_disk_bytes(&entry.path()))
            .sum(),
        Err(_) => fs::metadata(path).map_or(0, |metadata| metadata.blocks() * 512),
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    let [_, operation, directory, request_count, batch_size] = &Vec::from_iter(env::args())[..]
    else {
        return Err("expected the arguments prune|move DIRECTORY REQUEST_COUNT BATCH_SIZE".into());
    };
    let (request_count, batch_size): (u64, u64) = (request_count.parse()?, batch_size.parse()?);
    let command_version = match &**operation {
        "prune" => COMMAND_VERSION,
        "move" => 3,
        _ => return Err(format!("the operation is {operation:?}, expected prune or move").into()),
    };
    let mut store = Store::open(Path::new(directory))?;
    if store.get_applied_position()?.is_some() {
        return Err(format!("{directory} already holds a store").into());
    }
    let mut positions = (0..).map(|index| AppliedPosition {
        index,
        metadata: Vec::new(),
    });
    let raise = Command::RaiseCommandVersion(command_version);
    store.apply_commands(vec![raise], positions.next().expect("it does not end"))?;
    let batches = (0..request_count.div_ceil(batch_size))
        .map(|index| index * batch_size..request_count.min((index + 1) * batch_size));
    for (sequences, position) in batches.clone().zip(&mut positions) {
        store.apply_commands(sequences.flat_map(create_commands).collect(), position)?;
    }
    store.create_snapshot()?.persist()?;
    let raise = Command::RaiseCommandVersion(COMMAND_VERSION);
    store.apply_commands(vec![raise], positions.next().expect("it does not end"))?;
    let (reader, maintenance) = (store.get_reader(), SegmentMaintenance::new(&store));
    let count_done = || match command_version {
        3 => reader.get_indexed_sequences().start,
        _ => reader.get_totals().pruned_count,
    };
    let mut sizes_mb = vec![measure_disk_bytes(Path::new(directory)) / 1_000_000];
    let (started_at, mut durations) = (Instant::now(), Vec::new());
    for position in positions.take_while(|_| count_done() < request_count) {
        let batch_started_at = Instant::now();
        let command = match command_version {
            3 => Command::MoveToSegments,
            _ => Command::PruneExpired {
                end_sequence: count_done() + batch_size,
                policy_revision: 0,
            },
        };
        store.apply_commands(vec![command], position)?;
        durations.push(batch_started_at.elapsed());
        if count_done() * 20 >= sizes_mb.len() as u64 * request_count {
            sizes_mb.push(measure_disk_bytes(Path::new(directory)) / 1_000_000);
        }
    }
    store.create_snapshot()?.persist()?;
    let rate = request_count as f64 / started_at.elapsed().as_secs_f64();
    durations.sort();
    let [median, p99] = [50, 99].map(|percent| durations[durations.len() * percent / 100]);
    println!(
        "{rate:.0} requests/s; one of {} commands takes {median:?} at the median, {p99:?} at p99",
        durations.len()
    );
    maintenance.run_pass()?;
    maintenance.compact_index()?;
    let final_mb = measure_disk_bytes(Path::new(directory)) / 1_000_000;
    println!(
        "MB at the start and after each twentieth: {sizes_mb:?}; after the compaction: {final_mb}"
    );
    Ok(())
}
