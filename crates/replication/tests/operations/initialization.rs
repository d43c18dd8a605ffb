//! Creating a cluster, and the mistakes that an operator can make with it.

use std::time::Duration;

use frostproof_replication::{Error, GateState, ReplicaConfig, import_commands, initialize};

use crate::cluster::Cluster;
use crate::support::{TestMachine, build_command, get_node_directory};

fn is_peer_mismatch(gate: &GateState, expected_cause: &str) -> bool {
    matches!(gate, GateState::PeerMismatch { cause, .. } if cause.contains(expected_cause))
}

#[tokio::test]
async fn empty_replicas_wait_for_initialization() {
    let mut cluster = Cluster::new(3);
    for index in 0..3 {
        cluster.start_node(index).await;
    }
    for index in 0..3 {
        cluster
            .wait_for_gate(index, |gate| *gate == GateState::WaitingForInitialization)
            .await;
    }
    assert!(matches!(
        cluster.initialize_node(2),
        Err(Error::DirectoryLocked(_))
    ));
    cluster.shut_down_node(2).await;
    cluster.initialize_node(2).unwrap();
    cluster.start_all().await;
    cluster.assert_nothing_lost().await;
}

#[tokio::test]
async fn empty_single_replica_refuses_to_start() {
    assert!(matches!(
        Cluster::new(1).try_start_node(0).await,
        Err(Error::NotInitialized(_))
    ));
}

#[tokio::test]
async fn initialize_refuses_a_directory_with_data() {
    let mut cluster = Cluster::launch(3).await;
    cluster.crash_all().await;
    for index in 0..2 {
        assert!(matches!(
            cluster.initialize_node(index),
            Err(Error::DirectoryNotEmpty(_))
        ));
    }
    cluster.erase_disk(2);
    std::fs::create_dir_all(cluster.configs[2].data_dir.join("other")).unwrap();
    assert!(matches!(
        cluster.initialize_node(2),
        Err(Error::DirectoryNotEmpty(_))
    ));
}

#[tokio::test]
async fn two_initialized_replicas_form_no_cluster() {
    let mut cluster = Cluster::new(3);
    cluster.initialize_node(0).unwrap();
    cluster.initialize_node(1).unwrap();
    for index in 0..3 {
        cluster.start_node(index).await;
    }
    for index in 0..3 {
        cluster
            .wait_for_gate(index, |gate| {
                is_peer_mismatch(gate, "initialized separately")
            })
            .await;
    }
    cluster.crash_node(1).await;
    cluster.erase_disk(1);
    cluster.start_all().await;
    cluster.assert_nothing_lost().await;
}

#[tokio::test]
async fn initializing_a_replaced_disk_loses_nothing() {
    let mut cluster = Cluster::launch(3).await;
    cluster.commit_commands(0, 10, 100).await;
    cluster.crash_node(0).await;
    cluster.erase_disk(0);
    cluster.initialize_node(0).unwrap();
    cluster.start_node(0).await;
    cluster
        .wait_for_gate(0, |gate| is_peer_mismatch(gate, "initialized separately"))
        .await;
    cluster.commit_commands(1, 10, 100).await;

    cluster.crash_node(0).await;
    cluster.erase_disk(0);
    cluster.start_all().await;
    cluster.assert_nothing_lost().await;
}

#[tokio::test]
async fn new_log_beside_old_applied_state_is_refused() {
    let mut cluster = Cluster::launch(1).await;
    cluster.commit_commands(0, 10, 50_000).await;
    let state_path = crate::support::get_node_directory(&cluster.configs[0]).join("state");
    crate::cluster::wait_until("persisted state", || state_path.exists()).await;
    cluster.crash_node(0).await;
    std::fs::remove_dir_all(&cluster.configs[0].data_dir).unwrap();
    cluster.initialize_node(0).unwrap();
    assert!(matches!(
        cluster.try_start_node(0).await,
        Err(Error::IdentityMismatch(_))
    ));
}

#[tokio::test]
async fn changed_cluster_id_is_refused() {
    let mut cluster = Cluster::new(3);
    cluster.initialize_node(0).unwrap();
    cluster.configs[0].cluster_id = [8; 32];
    assert!(
        matches!(cluster.try_start_node(0).await, Err(Error::IdentityMismatch(cause)) if cause.contains("cluster_id"))
    );
}

#[tokio::test]
async fn peer_with_another_configuration_is_refused() {
    let mut cluster = Cluster::new(3);
    cluster.initialize_node(0).unwrap();
    cluster.configs[2].cluster_id = [8; 32];
    for index in 0..3 {
        cluster.start_node(index).await;
    }
    cluster
        .wait_for_gate(0, |gate| is_peer_mismatch(gate, "cluster_id"))
        .await;

    cluster.crash_node(2).await;
    cluster.configs[2].cluster_id = cluster.configs[0].cluster_id;
    cluster.configs[2].peers.swap(1, 2);
    cluster.configs[2].node_index = 1;
    // Node ids come from the log, so the order of the list does not matter.
    cluster.start_all().await;
    cluster.crash_node(0).await;
    cluster.commit_commands(2, 5, 100).await;
    cluster.assert_nothing_lost().await;
}

#[tokio::test]
async fn invalid_configuration_names_the_field() {
    let cluster = Cluster::new(3);
    let assert_refused = |field: &str, change: fn(&mut ReplicaConfig)| {
        let mut config = cluster.configs[0].clone();
        change(&mut config);
        let result = initialize(&config, Vec::new());
        assert!(
            matches!(&result, Err(Error::InvalidConfig(cause)) if cause.contains(field)),
            "{result:?}"
        );
    };
    assert_refused("node_index", |config| config.node_index = 3);
    assert_refused("signing_key", |config| config.node_index = 1);
    assert_refused("public_key", |config| {
        config.peers[2].public_key = config.peers[1].public_key
    });
    assert_refused("segment_bytes", |config| {
        config.settings.segment_bytes = 100
    });
    assert_refused("max_log_bytes", |config| config.settings.max_log_bytes = 1);
    assert_refused("leader_lease", |config| {
        config.settings.leader_lease = Duration::ZERO
    });
}

#[tokio::test]
async fn imported_commands_reach_empty_peers_and_a_started_cluster_refuses_more() {
    const IMPORTED_ID: u64 = 1 << 40;
    let mut cluster = Cluster::new(3);
    let config = cluster.configs[0].clone();
    let import = || {
        let machine = TestMachine::open(get_node_directory(&config));
        let batches = [vec![build_command(IMPORTED_ID, 16)]];
        import_commands(&config, machine, batches.into_iter())
    };
    cluster.initialize_node(0).unwrap();
    import().await.unwrap();
    cluster.start_all().await;
    cluster.assert_nothing_lost().await;
    for index in 0..3 {
        let state = cluster.get_machine(index).state.lock();
        assert!(state.get_sequence_numbers().contains_key(&IMPORTED_ID));
    }
    cluster.crash_all().await;
    assert!(matches!(import().await, Err(Error::AlreadyStarted(_))));
}
