//! Proposals, reads, restarts and compaction with intact disks.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use frostproof_replication::{GateState, MAX_COMMAND_BYTES, ProposeError};
use frostproof_transport::{Identity, LinkEvent, LinkOptions, TcpConnector, spawn_dialer};

use crate::cluster::{Cluster, limit_duration, wait_until};
use crate::support::{build_command, get_node_name};

#[tokio::test]
async fn every_replica_commits_and_reads() {
    let cluster = Cluster::launch(3).await;
    for index in 0..3 {
        cluster.commit_commands(index, 5, 100).await;
        let applied_count = cluster
            .get_machine(index)
            .state
            .lock()
            .get_sequence_numbers()
            .len();
        assert_eq!(applied_count, cluster.history.get_acknowledged_count());
        cluster.assert_nothing_lost().await;
    }
}

#[tokio::test]
async fn concurrent_proposals_get_their_own_responses() {
    let cluster = Cluster::launch(3).await;
    let proposals = (0..3000).map(|number| {
        cluster
            .history
            .commit_command(cluster.get_replica(number % 3), 8 + number % 200)
    });
    futures::future::join_all(proposals).await;
    assert_eq!(cluster.history.get_acknowledged_count(), 3001);
    cluster.assert_nothing_lost().await;
}

#[tokio::test]
async fn follower_forwards_commands_up_to_the_size_limit() {
    let cluster = Cluster::launch(3).await;
    let (_, followers) = cluster.wait_for_leader().await;
    cluster
        .commit_commands(followers[0], 2, MAX_COMMAND_BYTES)
        .await;
    let result = cluster
        .get_replica(followers[0])
        .propose(build_command(99, MAX_COMMAND_BYTES + 1))
        .await;
    assert!(
        matches!(result, Err(ProposeError::NotAccepted(_))),
        "{result:?}"
    );
    cluster.assert_nothing_lost().await;
}

#[tokio::test]
async fn large_commands_survive_crashes_while_they_are_staged() {
    let mut cluster = Cluster::launch(3).await;
    let (leader, followers) = cluster.wait_for_leader().await;
    for crashed in [followers[1], leader] {
        let load = cluster.start_load(followers[0], 150 << 10);
        cluster.wait_for_commits(4).await;
        cluster.crash_node(crashed).await;
        load.stop().await;
        cluster.start_all().await;
    }
    cluster.assert_nothing_lost().await;
}

#[tokio::test]
async fn single_replica_restarts_after_compaction() {
    let mut cluster = Cluster::launch(1).await;
    for _ in 0..3 {
        cluster.commit_commands(0, 40, 10_000).await;
        cluster.crash_node(0).await;
        cluster.start_all().await;
        cluster.assert_nothing_lost().await;
    }
}

#[tokio::test]
async fn leader_crashes_under_load() {
    let mut cluster = Cluster::launch(3).await;
    let (leader, followers) = cluster.wait_for_leader().await;
    let term = cluster.get_status(leader).term;
    let load = cluster.start_load(followers[0], 500);
    cluster.wait_for_commits(100).await;
    cluster.crash_node(leader).await;
    let (new_leader, _) = cluster.wait_for_leader().await;
    assert!(cluster.get_status(new_leader).term > term);
    cluster.wait_for_commits(100).await;
    cluster.start_all().await;
    load.stop().await;
    cluster.assert_nothing_lost().await;
}

#[tokio::test]
async fn rolling_restart_under_load() {
    let mut cluster = Cluster::launch(3).await;
    for index in 0..3 {
        let load = cluster.start_load((index + 1) % 3, 500);
        cluster.wait_for_commits(50).await;
        cluster.shut_down_node(index).await;
        cluster.wait_for_commits(50).await;
        cluster.start_all().await;
        load.stop().await;
    }
    cluster.assert_nothing_lost().await;
}

#[tokio::test]
async fn restart_without_a_leader_waits_for_dead_peers_until_they_are_replaced() {
    let mut cluster = Cluster::launch(5).await;
    cluster.commit_commands(0, 10, 100).await;
    cluster.crash_node(4).await;
    cluster.crash_node(3).await;
    cluster.crash_node(2).await;
    cluster.start_node(2).await;
    cluster.start_node(3).await;
    cluster
        .wait_for_gate(3, |gate| {
            *gate
                == GateState::WaitingForPeer {
                    peer: get_node_name(4),
                }
        })
        .await;
    let replica = cluster.get_replica(3);
    let (result, barrier) = tokio::join!(
        replica.propose(build_command(99, 8)),
        replica.read_barrier()
    );
    assert!(
        matches!(&result, Err(ProposeError::NotAccepted(cause)) if cause.contains("gateway-4")),
        "{result:?}"
    );
    assert!(barrier.is_err());

    cluster.erase_disk(4);
    cluster.start_all().await;
    cluster.commit_commands(0, 10, 100).await;
    cluster.assert_nothing_lost().await;
}

#[tokio::test]
async fn log_stays_bounded_with_a_dead_follower() {
    let mut cluster = Cluster::launch(3).await;
    let (leader, followers) = cluster.wait_for_leader().await;
    cluster.crash_node(followers[0]).await;
    // 50 segments are written. `max_log_bytes` is 8 segments.
    cluster.commit_commands(leader, 200, 16 << 10).await;
    for index in [leader, followers[1]] {
        wait_until("compaction", || cluster.list_segments(index).len() <= 12).await;
    }
    cluster.start_all().await;
    assert!(
        cluster
            .get_machine(followers[0])
            .state
            .lock()
            .installed_snapshot_count
            > 0
    );
    cluster.assert_nothing_lost().await;
}

#[tokio::test]
async fn state_machine_error_stops_the_replica() {
    let cluster = Cluster::launch(1).await;
    let replica = cluster.get_replica(0);
    let result = replica.propose(Bytes::from_static(b"short")).await;
    assert!(
        matches!(result, Err(ProposeError::OutcomeUnknown(_))),
        "{result:?}"
    );
    let error = limit_duration("failure", replica.wait_for_failure()).await;
    assert!(error.to_string().contains("invalid command"), "{error}");
    replica.shutdown().await;
    assert_eq!(cluster.get_status(0).leading_term, None);
    assert!(matches!(
        replica.propose(build_command(1, 8)).await,
        Err(ProposeError::NotAccepted(_))
    ));
}

#[tokio::test]
async fn log_write_error_stops_the_replica() {
    let cluster = Cluster::launch(1).await;
    let replica = cluster.get_replica(0);
    let log_directory = cluster.configs[0].data_dir.join("log");
    std::fs::rename(&log_directory, log_directory.with_extension("moved")).unwrap();
    // The open segment and the spare one can each grow to hold three commands.
    let mut results = Vec::new();
    for id in 1..=7 {
        results.push(replica.propose(build_command(id, 100_000)).await);
    }
    assert!(results[6].is_err());
    let error = limit_duration("failure", replica.wait_for_failure()).await;
    assert!(error.to_string().contains("No such file"), "{error}");
}

#[tokio::test]
async fn malformed_frame_closes_only_its_link() {
    let cluster = Cluster::launch(3).await;
    let peer = cluster.configs[0].peers[0].clone();
    let (event_sender, mut events) = tokio::sync::mpsc::channel(16);
    let identity = Identity::new(&cluster.configs[1].signing_key);
    let _dialer = spawn_dialer(
        identity,
        peer.address,
        peer.public_key,
        LinkOptions {
            is_replication: true,
            ..LinkOptions::default()
        },
        Arc::new(TcpConnector),
        event_sender,
    );
    let request_id = [1, 0, 0, 0, 0, 0, 0, 0];
    let unknown_version = [&[9][..], &request_id, &[0]].concat();
    let unknown_request = [&[1][..], &request_id, &[200]].concat();
    let truncated_proposal = [&[1][..], &request_id, &[8, 255, 255, 255, 255]].concat();
    for frame in [
        Vec::new(),
        unknown_version,
        unknown_request,
        truncated_proposal,
    ] {
        let Some(LinkEvent::Connected(link)) = limit_duration("link", events.recv()).await else {
            panic!("expected a link")
        };
        for _ in 0..3 {
            let announcement = limit_duration("announcement", events.recv()).await;
            assert!(matches!(announcement, Some(LinkEvent::Frame(..))));
        }
        link.send(frame.into()).unwrap();
        assert!(matches!(
            limit_duration("disconnection", events.recv()).await,
            Some(LinkEvent::Disconnected(_))
        ));
    }
    cluster.commit_commands(0, 5, 100).await;
    cluster.assert_nothing_lost().await;
}

#[tokio::test]
async fn crashed_leader_is_replaced_before_its_lease_ends() {
    let mut cluster = Cluster::new(3);
    cluster.initialize_node(0).unwrap();
    // Only replica 0 campaigns on a timer within this test.
    for config in &mut cluster.configs[1..] {
        config.settings.leader_lease = Duration::from_secs(600);
    }
    cluster.start_all().await;
    cluster.commit_commands(1, 5, 100).await;
    cluster.crash_node(0).await;
    cluster.commit_commands(1, 5, 100).await;
    cluster.assert_nothing_lost().await;
}

#[tokio::test]
async fn entry_digests_agree_on_all_replicas_and_after_a_restart_and_follow_the_commands() {
    let mut cluster = Cluster::launch(3).await;
    cluster.commit_commands(0, 20, 100).await;
    cluster.assert_nothing_lost().await;
    let (history, last_index) = cluster.get_replica(0).get_history().unwrap();
    let list_digests = |cluster: &Cluster, index: usize| {
        let digests = cluster.get_replica(index).get_entry_digests();
        Vec::from_iter(
            (last_index - 2..=last_index).filter_map(|index| digests.find_digest(&history, index)),
        )
    };
    let expected = list_digests(&cluster, 0);
    assert_eq!(expected.len(), 3);
    assert!(expected[0] != expected[1] && expected[1] != expected[2]);
    cluster.crash_all().await;
    cluster.start_all().await;
    for index in 0..3 {
        assert_eq!(list_digests(&cluster, index), expected, "replica {index}");
    }
}
