//! A replica whose state applies nothing more takes part with its log until it can replace that state.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use bytes::Bytes;
use frostproof_replication::{GateState, SnapshotSource, StateMachine};

use crate::cluster::{Cluster, limit_duration, wait_until};
use crate::repair::{count_installed_snapshots, write_file};
use crate::support::{FILE_KEY, get_node_directory};

/// A file that changes a `TestMachine` until this is dropped. A blocked thread thus ends with a failed test.
struct Fault(PathBuf);

impl Fault {
    fn inject(cluster: &Cluster, node_index: usize, name: &str, content: &str) -> Self {
        write_file(cluster, node_index, name, content);
        Self(get_node_directory(&cluster.configs[node_index]).join(name))
    }
}

impl Drop for Fault {
    fn drop(&mut self) {
        fs::remove_file(&self.0).unwrap();
    }
}

/// Returns with replica 2 stopped. Its stored state is older than the log of replica 0, which has the
/// value for `FILE_KEY`, and its log lacks the last entries.
async fn launch_with_outdated_state() -> Cluster {
    let mut cluster = Cluster::new(3);
    let settings = &mut cluster.configs[2].settings;
    (settings.retained_log_bytes, settings.max_log_bytes) = (1 << 30, 1 << 30);
    cluster.initialize_node(0).unwrap();
    cluster.start_all().await;
    let first_segments = [0, 1].map(|index| cluster.list_segments(index)[0].clone());
    cluster.commit_commands(2, 30, 50_000).await;
    let is_purged = || !first_segments.iter().any(|path| path.exists());
    wait_until("compaction", is_purged).await;
    cluster.assert_nothing_lost().await;
    cluster.crash_node(2).await;
    cluster.commit_commands(0, 3, 100).await;
    write_file(&cluster, 0, FILE_KEY, "deleted");
    cluster.configs[2].outdated_state_key = Some(Bytes::from(FILE_KEY));
    cluster
}

/// Starts replica 2, and returns once it has been part of a majority without applying an entry.
async fn start_as_voter(cluster: &mut Cluster) -> Fault {
    let blocked_apply = Fault::inject(cluster, 2, "blocked-apply", "");
    cluster.start_node(2).await;
    (cluster.wait_for_gate(2, |gate| *gate == GateState::WaitingForLeader)).await;
    cluster.crash_node(1).await;
    cluster.commit_commands(0, 3, 100).await;
    assert_eq!(count_installed_snapshots(cluster), 0);
    assert_eq!(cluster.get_status(2).gate, GateState::WaitingForLeader);
    blocked_apply
}

async fn prepare_replacement(cluster: &Cluster) -> Result<(), String> {
    let replica = cluster.get_replica(2);
    replica.prepare_state_replacement(FILE_KEY.into()).await
}

/// Repeats the trial download, since a peer may answer too late.
async fn wait_for_trial(cluster: &Cluster, is_expected: impl Fn(&Result<(), String>) -> bool) {
    let repeat_trial = async {
        while !is_expected(&prepare_replacement(cluster).await) {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    limit_duration("the trial's result", repeat_trial).await;
}

async fn wait_for_trial_failure(cluster: &Cluster, expected_cause: &str) {
    let is_expected =
        |result: &Result<(), String>| result.as_ref().unwrap_err().contains(expected_cause);
    wait_for_trial(cluster, is_expected).await;
}

async fn assert_restart_replaces_state(mut cluster: Cluster, blocked_apply: Fault) {
    drop(blocked_apply);
    cluster.crash_node(2).await;
    let _blocked_apply = Fault::inject(&cluster, 2, "blocked-apply", "");
    cluster.start_all().await;
    assert_eq!(count_installed_snapshots(&cluster), 1);
    cluster.assert_nothing_lost().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn replica_without_room_for_the_snapshot_stays_a_voter() {
    let mut cluster = launch_with_outdated_state().await;
    let fault = Fault::inject(&cluster, 2, "full-sink", "");
    let blocked_apply = start_as_voter(&mut cluster).await;
    wait_for_trial_failure(&cluster, "free bytes").await;
    drop(fault);
    assert_restart_replaces_state(cluster, blocked_apply).await;
}

/// The sink would accept the part.
#[tokio::test(flavor = "multi_thread")]
async fn parts_that_exceed_the_free_space_are_not_copied() {
    let mut cluster = launch_with_outdated_state().await;
    let _fault = Fault::inject(&cluster, 2, "part-size", &(1_u64 << 60).to_string());
    let _blocked_apply = start_as_voter(&mut cluster).await;
    wait_for_trial_failure(&cluster, "free bytes").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn replica_stays_a_voter_while_the_transfer_fails_at_either_end() {
    for (node_index, name, cause) in [
        (0, "failing-export", "the source's disk fails"),
        (2, "failing-sink", "the sink's disk fails"),
    ] {
        let mut cluster = launch_with_outdated_state().await;
        let fault = Fault::inject(&cluster, node_index, name, "");
        let blocked_apply = start_as_voter(&mut cluster).await;
        wait_for_trial_failure(&cluster, cause).await;
        drop(fault);
        wait_for_trial(&cluster, Result::is_ok).await;
        assert_eq!(count_installed_snapshots(&cluster), 0);
        assert_restart_replaces_state(cluster, blocked_apply).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn replica_stays_a_voter_while_the_source_hangs() {
    let mut cluster = launch_with_outdated_state().await;
    let _part = Fault::inject(&cluster, 2, "part-size", "4");
    let fault = Fault::inject(&cluster, 0, "blocked-parts", "");
    let _blocked_apply = start_as_voter(&mut cluster).await;
    let commit_during_trial = async {
        cluster.commit_commands(0, 3, 100).await;
        drop(fault);
    };
    tokio::join!(wait_for_trial(&cluster, Result::is_ok), commit_during_trial);
}

/// Such a replica does not vote, and the restart changes that even if the replacement fails.
#[tokio::test(flavor = "multi_thread")]
async fn replica_that_is_blocked_in_its_boot_gate_restarts_without_a_trial() {
    let mut cluster = Cluster::launch(3).await;
    cluster.crash_node(2).await;
    cluster.commit_commands(0, 3, 100).await;
    let _blocked_apply = Fault::inject(&cluster, 2, "blocked-apply", "");
    cluster.start_node(2).await;
    (cluster.wait_for_gate(2, |gate| matches!(gate, GateState::Copying { .. }))).await;
    assert_eq!(prepare_replacement(&cluster).await, Ok(()));
}

#[tokio::test(flavor = "multi_thread")]
async fn boot_gate_applies_no_copied_entry_to_an_outdated_state() {
    let mut cluster = Cluster::launch(3).await;
    cluster.commit_commands(2, 3, 100).await;
    cluster.assert_nothing_lost().await;
    let mut machine = cluster.get_machine(2).clone();
    cluster.crash_node(2).await;
    // The copy then starts with the entry that the state needs next.
    machine.create_snapshot().unwrap().persist().unwrap();
    cluster.commit_commands(0, 3, 100).await;
    cluster.configs[2].outdated_state_key = Some(Bytes::from(FILE_KEY));
    let _blocked_apply = start_as_voter(&mut cluster).await;
}
