//! Applies an open-loop stream of requests to stores that share a disk, each beside an imitation
//! of its log. Reports the time to open a store, the time in `fdatasync`, `apply` and look-ups, and
//! each thread's CPU time, reads and written bytes. Linux only.
//!
//! Arguments: DIRECTORY REPLICA_COUNT STORED_REQUEST_COUNT REQUESTS_PER_S DURATION_S COMMAND_VERSION
//!
//! The stores stay in DIRECTORY. A later run continues them, and ignores STORED_REQUEST_COUNT and
//! COMMAND_VERSION. Requests go to segments at version 4, and to the indexed tables at version 3.

use std::{
    collections::{BTreeMap, VecDeque},
    env,
    error::Error,
    fs::{self, File},
    io,
    ops::Range,
    os::unix::fs::FileExt,
    path::Path,
    sync::{Arc, Barrier, mpsc},
    thread,
    time::{Duration, Instant},
};

use bytes::Bytes;
use frostproof_protocol::{
    Hash, Name, Priority, PublicKey, RequestId, RequesterSignature, Signature, Statement,
};
use frostproof_replication::{AppliedPosition, SnapshotSource, StateMachine};
use frostproof_store::{
    Command, Outcome, Request, RequestHeader, RequestOrigin, RequestResult, Response, Store,
    StoreReader, TokenRecord, TokenScope, derive_request_id,
};
use rand::{RngExt, SeedableRng, rngs::SmallRng};

/// As in a gateway, where other threads free most blocks.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const GROUP_COUNT: f64 = 4000.0;
const STORED_PAYLOAD_BYTES: usize = 300;
const BATCH_INTERVAL: Duration = Duration::from_millis(2);
/// A request finishes this many batches after its submission.
const SIGNING_BATCH_COUNT: usize = 10;
const LOOK_UP_COUNT: usize = 20_000;
/// For the background work that follows a start.
const SETTLING_TIME: Duration = Duration::from_secs(5);
const TOKEN_HASH: Hash = Hash([1; 32]);
const TOKEN_ID: &str = "0000000000000000";
const LOG_FILE_BYTES: u64 = 8 << 20;
/// The default `retained_log_bytes`.
const PERSIST_INTERVAL_BYTES: u64 = 128 << 20;

/// Milliseconds for each request of a replica.
#[derive(Default)]
struct Samples {
    log_ms: Vec<f64>,
    apply_ms: Vec<f64>,
    total_ms: Vec<f64>,
    /// For an id that is not stored, and for a random stored one.
    look_up_ms: [Vec<f64>; 2],
}

/// Commands that the log holds, with the indexes of the new requests among them.
struct Batch {
    commands: Vec<Bytes>,
    indexes: Range<u64>,
    log_ms: f64,
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = env::args().skip(1).collect();
    let [directory, numbers @ ..] = &arguments[..] else {
        return Err("missing DIRECTORY".into());
    };
    let numbers: Vec<u64> = (numbers.iter().map(|text| text.parse())).collect::<Result<_, _>>()?;
    let [
        replica_count,
        stored_count,
        rate,
        duration_s,
        command_version,
    ] = numbers[..]
    else {
        return Err(
            "expected REPLICA_COUNT STORED_REQUEST_COUNT REQUESTS_PER_S DURATION_S COMMAND_VERSION"
                .into(),
        );
    };
    let barrier = Arc::new(Barrier::new(replica_count as usize + 1));
    let replicas: Vec<_> = (0..replica_count)
        .map(|index| {
            let (path, barrier) = (
                Path::new(directory).join(index.to_string()),
                barrier.clone(),
            );
            let builder = thread::Builder::new().name("apply".to_owned());
            builder.spawn(move || {
                let mut store = open_store(&path, stored_count, command_version as u32)
                    .expect("cannot open the store");
                thread::sleep(SETTLING_TIME);
                barrier.wait();
                let mut samples =
                    apply_load(&mut store, &path, rate, duration_s).expect("cannot apply the load");
                // The main thread reads this thread's CPU time between the two waits.
                barrier.wait();
                barrier.wait();
                samples.look_up_ms = [false, true].map(|is_stored| {
                    time_look_ups(&store.get_reader(), is_stored).expect("cannot read the store")
                });
                samples
            })
        })
        .collect::<Result<_, _>>()?;
    barrier.wait();
    let before = read_usage()?;
    barrier.wait();
    let after = read_usage()?;
    barrier.wait();

    for (name, amount) in after {
        let amount = amount - before.get(&name).unwrap_or(&0.0);
        let per_request = amount / (replica_count * rate * duration_s) as f64;
        if per_request >= 0.005 {
            println!("{name} per request: {per_request:.2}");
        }
    }
    let mut all = Samples::default();
    for replica in replicas {
        let samples = replica.join().expect("a replica does not panic");
        all.log_ms.extend(samples.log_ms);
        all.apply_ms.extend(samples.apply_ms);
        all.total_ms.extend(samples.total_ms);
        for (all_ms, replica_ms) in all.look_up_ms.iter_mut().zip(samples.look_up_ms) {
            all_ms.extend(replica_ms);
        }
    }
    print_percentiles("log", all.log_ms);
    print_percentiles("apply", all.apply_ms);
    print_percentiles("total with queueing", all.total_ms);
    let [absent_ms, stored_ms] = all.look_up_ms;
    print_percentiles("look-up of an absent id", absent_ms);
    print_percentiles("look-up of a stored id", stored_ms);
    Ok(())
}

fn open_store(directory: &Path, stored_count: u64, command_version: u32) -> io::Result<Store> {
    if !fs::exists(directory)? {
        fill_store(directory, stored_count, command_version)?;
    }
    let started_at = Instant::now();
    let mut store = Store::open(directory)?;
    let request_count = store.get_reader().get_totals().accepted_count;
    println!(
        "opened {request_count} requests in {:.0?}",
        started_at.elapsed()
    );
    add_token(&mut store)?;
    Ok(store)
}

fn add_token(store: &mut Store) -> io::Result<()> {
    if store.get_reader().get_token(&TOKEN_HASH).is_some() {
        return Ok(());
    }
    let record = TokenRecord {
        token_hash: TOKEN_HASH,
        id: TOKEN_ID.to_owned(),
        name: "benchmark".to_owned(),
        scope: TokenScope::AllGroups,
        created_at_unix_ms: 0,
        limits: Default::default(),
    };
    apply_batch(store, &[Command::AddToken(record).encode()])
}

fn fill_store(directory: &Path, stored_count: u64, command_version: u32) -> io::Result<()> {
    let mut store = Store::open(directory)?;
    let create_stored = |sequence| create_request(sequence, Some(STORED_PAYLOAD_BYTES));
    apply_batch(
        &mut store,
        &[Command::RaiseCommandVersion(command_version).encode()],
    )?;
    add_token(&mut store)?;
    for start in (0..stored_count).step_by(200) {
        let commands: Vec<_> = (start..stored_count.min(start + 200))
            .flat_map(|sequence| encode_commands(create_stored(sequence)))
            .collect();
        apply_batch(&mut store, &commands)?;
    }
    store.create_snapshot()?.persist()
}

fn apply_load(
    store: &mut Store,
    directory: &Path,
    rate: u64,
    duration_s: u64,
) -> io::Result<Samples> {
    let log = File::create(directory.join("log"))?;
    log.write_all_at(&vec![0; LOG_FILE_BYTES as usize], 0)?;
    log.sync_all()?;
    let first_sequence = store.get_reader().get_totals().accepted_count;
    let started_at = Instant::now();
    let (sender, batches) = mpsc::channel();
    let builder = thread::Builder::new().name("load".to_owned());
    let generator = builder.spawn(move || {
        generate_load(&log, &sender, first_sequence, started_at, rate, duration_s)
    })?;
    let mut samples = Samples::default();
    let mut unpersisted_bytes = 0;
    for batch in batches {
        let start_ms = get_elapsed_ms(started_at);
        apply_batch(store, &batch.commands)?;
        unpersisted_bytes += batch.commands.iter().map(Bytes::len).sum::<usize>() as u64;
        if unpersisted_bytes > PERSIST_INTERVAL_BYTES {
            unpersisted_bytes = 0;
            let snapshot = store.create_snapshot()?;
            thread::spawn(move || snapshot.persist().expect("cannot persist the store"));
        }
        let applied_ms = get_elapsed_ms(started_at);
        for index in batch.indexes {
            samples.log_ms.push(batch.log_ms);
            samples.apply_ms.push(applied_ms - start_ms);
            (samples.total_ms).push(applied_ms - index as f64 * 1000.0 / rate as f64);
        }
    }
    generator.join().expect("the generator does not panic")?;
    Ok(samples)
}

fn generate_load(
    log: &File,
    sender: &mpsc::Sender<Batch>,
    first_sequence: u64,
    started_at: Instant,
    rate: u64,
    duration_s: u64,
) -> io::Result<()> {
    let mut finishes = VecDeque::from(vec![Vec::new(); SIGNING_BATCH_COUNT]);
    let (mut sent_count, mut log_bytes) = (0, 0);
    while sent_count < rate * duration_s {
        thread::sleep(BATCH_INTERVAL);
        let due_count = (started_at.elapsed().as_secs_f64() * rate as f64) as u64;
        let indexes = sent_count..due_count.min(rate * duration_s);
        sent_count = indexes.end;
        let (mut commands, later): (Vec<_>, Vec<_>) = (indexes.clone())
            .map(|index| encode_commands(create_request(first_sequence + index, None)).into())
            .unzip();
        finishes.push_back(later);
        commands.extend(finishes.pop_front().into_iter().flatten());

        let entry = commands.concat();
        let written_at = Instant::now();
        log.write_all_at(&entry, log_bytes % LOG_FILE_BYTES)?;
        log.sync_data()?;
        log_bytes += entry.len() as u64;
        let batch = Batch {
            commands,
            indexes,
            log_ms: get_elapsed_ms(written_at),
        };
        sender.send(batch).map_err(io::Error::other)?;
    }
    Ok(())
}

fn time_look_ups(reader: &StoreReader, is_stored: bool) -> io::Result<Vec<f64>> {
    let request_count = reader.get_totals().accepted_count;
    let draw_id = |_| {
        if !is_stored {
            return Ok(RequestId(rand::random()));
        }
        let status = reader.get_request_by_sequence(rand::random_range(0..request_count))?;
        Ok(status.expect("no request is pruned").header.id)
    };
    let ids: Vec<_> = (0..LOOK_UP_COUNT).map(draw_id).collect::<io::Result<_>>()?;
    let time_look_up = |id| {
        let started_at = Instant::now();
        assert_eq!(reader.get_request(id)?.is_some(), is_stored);
        Ok(get_elapsed_ms(started_at))
    };
    ids.iter().map(time_look_up).collect()
}

fn get_elapsed_ms(started_at: Instant) -> f64 {
    started_at.elapsed().as_secs_f64() * 1000.0
}

fn apply_batch(store: &mut Store, commands: &[Bytes]) -> io::Result<()> {
    let position = AppliedPosition {
        index: (store.get_applied_position()?).map_or(0, |position| position.index + 1),
        metadata: vec![0; 120],
    };
    for response in store.apply(commands, position)? {
        assert_eq!(Response::decode(&response)?, Response::Applied);
    }
    Ok(())
}

/// Without `payload_bytes`, the payload has 200 to 4,096 bytes. Groups are about Zipf-distributed.
fn create_request(
    sequence: u64,
    payload_bytes: Option<usize>,
) -> (Request, RequestOrigin, Outcome) {
    let mut rng = SmallRng::seed_from_u64(sequence);
    let parse_name = |text: &str| text.parse::<Name>().expect("the name is valid");
    let group = parse_name(&format!("bench-{}", GROUP_COUNT.powf(rng.random()) as u32));
    let mut payload = vec![0; payload_bytes.unwrap_or_else(|| rng.random_range(200..=4096))];
    rng.fill(&mut payload[..]);
    let key = format!("key-{sequence}");
    let origin = RequestOrigin {
        descriptor_hash: Hash::digest(group.as_bytes()),
        call_id: rng.random(),
        token_id: TOKEN_ID.to_owned(),
        caller: None,
    };
    let header = RequestHeader {
        id: derive_request_id(&group, &key),
        group,
        idempotency_key: Some(key),
        release: None,
        priority: Priority::Normal,
        statement_hash: Hash(rng.random()),
        authorization: RequesterSignature {
            requester_key: PublicKey([1; 32]),
            signature: Signature(rng.random()),
        },
        accepted_at_unix_ms: sequence,
        deadline_unix_ms: sequence + 3_600_000,
    };
    let statement = Statement::Raw {
        payload: payload.into(),
    };
    let outcome = Outcome {
        finished_at_unix_ms: sequence + 90,
        result: RequestResult::Signed {
            signature: Signature(rng.random()),
            coordinator: parse_name("coordinator-0"),
            attempt_count: 1,
            attempts: Vec::new(),
        },
    };
    (Request { header, statement }, origin, outcome)
}

fn encode_commands((request, origin, outcome): (Request, RequestOrigin, Outcome)) -> [Bytes; 2] {
    let finish = Command::Finish {
        request_id: request.header.id,
        outcome,
    };
    let request = request.into();
    let accept = Command::Accept { request, origin }.require_token(TOKEN_HASH);
    [accept.encode(), finish.encode()]
}

/// Returns the CPU time, the reads and the written bytes of the live threads, summed by thread name.
fn read_usage() -> Result<BTreeMap<String, f64>, Box<dyn Error>> {
    let process_time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    let total_us = Duration::try_from(process_time)?.as_secs_f64() * 1e6;
    let mut usage = BTreeMap::from([(
        "CPU µs of all threads, also ended ones,".to_owned(),
        total_us,
    )]);
    for task in fs::read_dir("/proc/self/task")? {
        let task = task?.path();
        let [Ok(name), Ok(schedstat), Ok(counters)] =
            ["comm", "schedstat", "io"].map(|file| fs::read_to_string(task.join(file)))
        else {
            continue;
        };
        let cpu_ns = schedstat.split(' ').next();
        let find_counter = |label| (counters.lines()).find_map(|line| line.strip_prefix(label));
        for (unit, text, divisor) in [
            ("CPU µs", cpu_ns, 1000.0),
            ("reads", find_counter("syscr: "), 1.0),
            ("written bytes", find_counter("wchar: "), 1.0),
        ] {
            *usage.entry(format!("{unit} {}", name.trim())).or_default() +=
                text.ok_or("unknown /proc format")?.parse::<f64>()? / divisor;
        }
    }
    Ok(usage)
}

fn print_percentiles(name: &str, mut samples_ms: Vec<f64>) {
    samples_ms.sort_by(f64::total_cmp);
    let [p50, p99, p999, max] = [0.5, 0.99, 0.999, 1.0]
        .map(|fraction| samples_ms[((samples_ms.len() - 1) as f64 * fraction) as usize]);
    println!("{name} ms: p50 {p50:.3}, p99 {p99:.3}, p99.9 {p999:.3}, max {max:.1}");
}
