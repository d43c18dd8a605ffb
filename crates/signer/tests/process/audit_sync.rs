//! P6 and P10 under a power loss, which keeps only what a completed sync has covered, and the syncs
//! that this takes.
//!
//! A kill leaves the page cache, so it cannot show a missing sync. This program therefore replaces
//! the C library's `fdatasync`, and runs itself as the signer.

use std::{
    env,
    ffi::c_int,
    fs::{self, File},
    path::PathBuf,
    process,
    sync::Mutex,
    thread,
    time::{Duration, Instant},
};

use frostproof_protocol::{
    Signed,
    wire::{Checkpoint, CheckpointRecord, RoundOutcome::Share, WitnessMessage},
};
use frostproof_signer::{Actions, Cause, Config, Hooks, Output, Signer, Time};
use tokio::process::Command;

use crate::cluster::Cluster;

const CONFIG_VARIABLE: &str = "FROSTPROOF_TEST_SIGNER_CONFIG";
const SYNC_DELAY_VARIABLE: &str = "FROSTPROOF_TEST_SYNC_DELAY_MS";

/// The audit segment as it was when its last completed sync began.
static DURABLE_TEXT: Mutex<String> = Mutex::new(String::new());
/// The same of the header file, and the number of its syncs.
static DURABLE_HEADERS: Mutex<(Vec<u8>, usize)> = Mutex::new((Vec::new(), 0));
static CHECKPOINT_SYNC_TIME: Mutex<Option<Instant>> = Mutex::new(None);

#[allow(unsafe_code)]
#[unsafe(no_mangle)]
extern "C" fn fdatasync(descriptor: c_int) -> c_int {
    let link = PathBuf::from(format!("/proc/self/fd/{descriptor}"));
    let Ok(delay_ms) = env::var(SYNC_DELAY_VARIABLE) else {
        File::open(link).unwrap().sync_all().unwrap();
        return 0;
    };
    let wait_for_disk = || thread::sleep(Duration::from_millis(delay_ms.parse().unwrap()));
    let path = fs::read_link(&link).unwrap();
    match path.file_name().unwrap().to_str().unwrap() {
        "00000001.jsonl" => {
            let text = fs::read_to_string(link).unwrap();
            wait_for_disk();
            *DURABLE_TEXT.lock().unwrap() = text;
        }
        "headers" => {
            let bytes = fs::read(link).unwrap();
            wait_for_disk();
            let mut durable = DURABLE_HEADERS.lock().unwrap();
            *durable = (bytes, durable.1 + 1);
        }
        "checkpoints.0" | "checkpoints.1" => {
            let previous = CHECKPOINT_SYNC_TIME.lock().unwrap().replace(Instant::now());
            let interval = previous.map_or(Duration::ZERO, |time| time.elapsed());
            eprintln!(
                "ms since the last sync of a checkpoint: {}",
                interval.as_millis()
            );
            wait_for_disk();
        }
        _ => File::open(link).unwrap().sync_all().unwrap(),
    }
    0
}

/// Ends the signer if a share is about to leave whose record or header a power loss would drop.
struct DurabilityCheck;

impl Hooks<Signer> for DurabilityCheck {
    fn intercept_output(
        &mut self,
        _: Time,
        output: Output,
        cause: Option<Cause<'_>>,
        actions: &mut Actions<Signer>,
    ) {
        if let Some(Cause::Round(round)) = cause {
            let hash = round.statement_hash.to_string();
            if !DURABLE_TEXT.lock().unwrap().contains(&hash) {
                eprintln!("the record of statement {hash} is not durable");
                process::exit(1);
            }
            let hash = round.header.body.package_hash;
            let (bytes, sync_count) = &*DURABLE_HEADERS.lock().unwrap();
            if !DURABLE_TEXT.lock().unwrap().contains(&hash.to_string())
                && !bytes.windows(hash.0.len()).any(|window| window == hash.0)
            {
                eprintln!("the header of package {hash} is not durable");
                process::exit(1);
            }
            eprintln!("the record is durable; syncs of the header file: {sync_count}");
        }
        actions.outputs.push_back(output);
    }
}

/// Starts this program as a signer each of whose syncs takes `delay_ms`.
async fn start_cluster(settings: &str, delay_ms: &str) -> Cluster {
    let mut cluster = Cluster::create(settings);
    cluster.spawn_command(
        Command::new(env::current_exe().unwrap())
            .args(["--nocapture", "only_after_the_sync_of_its_record"])
            .env(CONFIG_VARIABLE, cluster.get_path("signer.toml"))
            .env(SYNC_DELAY_VARIABLE, delay_ms),
    );
    cluster.announce_leader().await;
    cluster.accept_pool().await;
    cluster
}

/// Returns the number that ends the next log line with `text`.
async fn read_logged_number(cluster: &mut Cluster, text: &str) -> u64 {
    let line = cluster.wait_for_log(text).await;
    line.rsplit(' ').next().unwrap().parse().unwrap()
}

/// The signing thread makes a fast sync itself, and leaves a slow one to the log's thread.
#[test]
fn share_leaves_only_after_the_sync_of_its_record() {
    if let Some(path) = env::var_os(CONFIG_VARIABLE) {
        return frostproof_signer::run(Config::load(path).unwrap(), DurabilityCheck).unwrap();
    }
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        for (delay_ms, thread_count) in [("0", 1), ("2", 2), ("30", 2)] {
            let settings = format!("worker_threads = {thread_count}");
            let mut cluster = start_cluster(&settings, delay_ms).await;
            // In the burst each statement has two rounds, and the second has no record of its own.
            for (batch_index, round_count) in [1, 1, 1, 12].into_iter().enumerate() {
                for round_index in 0..round_count {
                    let file_name = format!("{batch_index}-{}", round_index / 2);
                    let request = cluster.create_request(0, &file_name);
                    cluster.send_request(request);
                }
                for _ in 0..round_count {
                    assert!(matches!(cluster.receive_outcome().await, Share(_)));
                    cluster.wait_for_log("the record is durable").await;
                }
            }
        }
    });
}

#[tokio::test]
async fn further_attempts_sync_only_the_log_until_they_are_a_replay() {
    let mut cluster = start_cluster("limits.min_free_disk_bytes = 0", "20").await;
    let mut sync_counts = Vec::new();
    for _ in 0..19 {
        assert!(matches!(cluster.request_share(0, "a").await, Share(_)));
        sync_counts.push(read_logged_number(&mut cluster, "syncs of the header file").await);
    }
    // The start makes the first sync.
    assert_eq!(sync_counts, [&[1; 17][..], &[2, 3]].concat());
}

/// The second checkpoint is synced although no further one arrives.
#[tokio::test]
async fn slow_sync_of_a_checkpoint_defers_the_next_one() {
    let mut cluster = start_cluster("", "100").await;
    let mut intervals_ms = Vec::new();
    for index in 0..2 {
        let deployment = &cluster.peers.deployment;
        let checkpoint = Checkpoint {
            deployment_id: deployment.document.deployment_id.clone(),
            incarnation: 0,
            term_id: 1,
            index,
            serial: 1,
        };
        let record = CheckpointRecord {
            gateway_key: cluster.peers.get_gateway(0),
            checkpoint: Signed::sign(checkpoint, &deployment.gateway_keys[0]),
            header: None,
        };
        (cluster.gateway).send_frame(WitnessMessage::Store(record.into()).encode_frame());
        intervals_ms.push(read_logged_number(&mut cluster, "last sync of a checkpoint").await);
    }
    assert!(intervals_ms[1] >= 19 * 100, "{intervals_ms:?}");
}
