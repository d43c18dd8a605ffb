//! A replica whose storage is stuck.

use crate::cluster::{Cluster, wait_until};

#[tokio::test]
async fn leader_with_a_stuck_state_machine_is_replaced() {
    let cluster = Cluster::launch(3).await;
    let (leader, followers) = cluster.wait_for_leader().await;
    let load = cluster.start_load(followers[0], 100);
    let state = cluster.get_machine(leader).state.clone();
    let (release, released) = std::sync::mpsc::channel::<()>();
    let blocker = std::thread::spawn(move || {
        let _guard = state.lock();
        let _ = released.recv();
    });
    wait_until("loss of readiness", || {
        !cluster.get_status(leader).is_ready()
    })
    .await;
    cluster.wait_for_commits(100).await;
    assert_ne!(cluster.get_status(followers[0]).leader_index, Some(leader));
    drop(release);
    blocker.join().unwrap();
    load.stop().await;
    wait_until("readiness", || cluster.get_status(leader).is_ready()).await;
    cluster.assert_nothing_lost().await;
}

#[tokio::test]
async fn follower_with_a_stuck_state_machine_keeps_its_log_bounded() {
    let cluster = Cluster::launch(3).await;
    let (leader, followers) = cluster.wait_for_leader().await;
    let state = cluster.get_machine(followers[0]).state.clone();
    let barrier = std::sync::Arc::new(std::sync::Barrier::new(2));
    let blocker_barrier = barrier.clone();
    std::thread::spawn(move || {
        let _guard = state.lock();
        blocker_barrier.wait();
        blocker_barrier.wait();
    });
    barrier.wait();
    // Each command fills a segment, and exceeds `max_log_bytes`.
    cluster.commit_commands(leader, 30, 1 << 20).await;
    let segment_count = cluster.list_segments(followers[0]).len();
    barrier.wait();
    // One window of appends may arrive before their commit.
    assert!(segment_count < 15, "{segment_count} segments");
    cluster.assert_nothing_lost().await;
}
