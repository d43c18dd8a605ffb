//! P10 under a power loss, which keeps only what a completed sync has covered.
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
    time::Duration,
};

use frostproof_protocol::wire::RoundOutcome::Share;
use frostproof_signer::{Actions, Cause, Config, Hooks, Output, Signer, Time};
use tokio::process::Command;

use crate::cluster::Cluster;

const CONFIG_VARIABLE: &str = "FROSTPROOF_TEST_SIGNER_CONFIG";
const SYNC_DELAY_VARIABLE: &str = "FROSTPROOF_TEST_SYNC_DELAY_MS";

/// The audit segment as it was when its last completed sync began.
static DURABLE_TEXT: Mutex<String> = Mutex::new(String::new());

#[allow(unsafe_code)]
#[unsafe(no_mangle)]
extern "C" fn fdatasync(descriptor: c_int) -> c_int {
    let link = PathBuf::from(format!("/proc/self/fd/{descriptor}"));
    match env::var(SYNC_DELAY_VARIABLE) {
        Ok(delay_ms) if fs::read_link(&link).unwrap().ends_with("00000001.jsonl") => {
            let text = fs::read_to_string(link).unwrap();
            thread::sleep(Duration::from_millis(delay_ms.parse().unwrap()));
            *DURABLE_TEXT.lock().unwrap() = text;
        }
        _ => File::open(link).unwrap().sync_all().unwrap(),
    }
    0
}

/// Ends the signer if a share is about to leave whose record a power loss would drop.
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
            eprintln!("the record is durable");
        }
        actions.outputs.push_back(output);
    }
}

/// The signing thread makes a fast sync itself, and leaves a slow one to the log's thread.
#[test]
fn share_leaves_only_after_the_sync_of_its_record() {
    if let Some(path) = env::var_os(CONFIG_VARIABLE) {
        return frostproof_signer::run(Config::load(path).unwrap(), DurabilityCheck).unwrap();
    }
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        for (delay_ms, thread_count) in [("0", 1), ("2", 2), ("30", 2)] {
            let mut cluster = Cluster::create(&format!("worker_threads = {thread_count}"));
            cluster.spawn_command(
                Command::new(env::current_exe().unwrap())
                    .args(["--nocapture", "only_after_the_sync_of_its_record"])
                    .env(CONFIG_VARIABLE, cluster.get_path("signer.toml"))
                    .env(SYNC_DELAY_VARIABLE, delay_ms),
            );
            cluster.announce_leader().await;
            cluster.accept_pool().await;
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
