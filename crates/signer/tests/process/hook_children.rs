//! The processes that a policy hook starts.

use std::fs;

use frostproof_protocol::wire::RoundOutcome::Share;
use rustix::process::Signal;

use crate::{cluster::Cluster, wait_until};

/// `$0` is the path of the file `pid`. A child that waits for the directory's removal ends with the test.
async fn start_with_script(script: &str) -> Cluster {
    start_with_settings(script, "timeout_ms = 100000").await
}

async fn start_with_settings(script: &str, settings: &str) -> Cluster {
    let mut cluster = Cluster::create("");
    let script = script.replace("CHILD", r#"while [ -d "${0%/*}" ]; do sleep 0.1; done"#);
    cluster.write_config(&format!(
        "policy.hook = {{ program = '/bin/sh', {settings}, arguments = ['-c', '{script}', {:?}] }}",
        cluster.get_path("pid")
    ));
    cluster.start_signer().await;
    cluster
}

#[tokio::test]
async fn verdict_counts_while_a_child_holds_the_output_or_relays_it() {
    for script in ["CHILD & echo allow", "(sleep 0.2; echo allow) &"] {
        let mut cluster = start_with_script(script).await;
        assert!(matches!(cluster.request_share(0, "a").await, Share(_)));
    }
}

#[tokio::test]
async fn children_of_an_interrupted_hook_are_killed() {
    for signal in [Signal::HUP, Signal::TERM] {
        let mut cluster = start_with_script(r#"CHILD & echo $! >> "$0"; wait"#).await;
        let request = cluster.create_request(0, "a");
        cluster.send_request(request);
        let read_pids = || fs::read_to_string(cluster.get_path("pid")).unwrap_or_default();
        wait_until(|| read_pids().ends_with('\n')).await;
        // A zombie has no working directory.
        let path = format!("/proc/{}/cwd", read_pids().trim());
        assert!(fs::read_link(&path).is_ok());
        cluster.send_signal(signal);
        wait_until(|| fs::read_link(&path).is_err()).await;
    }
}

#[tokio::test]
async fn children_of_a_preempted_hook_are_killed() {
    let script = r#"grep -q last-file && exec echo allow; CHILD & echo $! >> "$0"; wait"#;
    let mut cluster = start_with_settings(script, "timeout_ms = 60000, max_processes = 4").await;
    let path = cluster.get_path("pid");
    let read_pids = || fs::read_to_string(&path).unwrap_or_default();
    for (index, group_index) in [0, 0, 0, 1].into_iter().enumerate() {
        let request = cluster.create_request(group_index, &index.to_string());
        cluster.send_request(request);
        wait_until(|| read_pids().lines().count() > index).await;
    }
    let pids = read_pids();
    assert!(matches!(
        cluster.request_share(2, "last-file").await,
        Share(_)
    ));
    let is_running = |pid: &&str| fs::read_link(format!("/proc/{pid}/cwd")).is_ok();
    wait_until(|| pids.lines().filter(is_running).count() == 3).await;
}
