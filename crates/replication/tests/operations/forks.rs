//! Replicas that are rolled back to before their cluster grew.

use std::fs;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use frostproof_replication::{
    GateState, History, LogPosition, OperatorClient, ReplicaConfig, SnapshotSource, StateMachine,
    WitnessObjection, Witnesses, restore,
};
use futures::FutureExt;
use parking_lot::Mutex;

use crate::cluster::{Cluster, wait_until};
use crate::deployment::{Deployment, has_mismatch};
use crate::support::{TestMachine, build_command, get_node_directory};

/// Grows `cluster` from replica 0 to three. Returns the configuration that replica 0 had alone, and
/// keeps a backup of its disk from then.
async fn grow_single_replica(cluster: Cluster) -> (Cluster, ReplicaConfig) {
    let mut deployment = Deployment::launch_cluster(cluster, &[0]).await;
    deployment.cluster.shut_down_node(0).await;
    deployment.cluster.back_up_disk(0);
    let old_config = deployment.cluster.configs[0].clone();
    deployment.start_voters(&[0]).await;
    deployment.cluster.commit_commands(0, 5, 100).await;
    deployment.publish_peers(&[0, 1, 2], &[0, 1, 2]);
    deployment.start_voters(&[0, 1, 2]).await;
    deployment.cluster.commit_commands(0, 5, 100).await;
    (deployment.cluster, old_config)
}

/// Stops replica 0, and restores its backup and `old_config`. Returns its latest configuration.
async fn roll_back_replica(cluster: &mut Cluster, old_config: ReplicaConfig) -> ReplicaConfig {
    cluster.crash_node(0).await;
    cluster.restore_disk(0);
    std::mem::replace(&mut cluster.configs[0], old_config)
}

/// Holds the checkpoint that the test has stored.
#[derive(Debug, Default)]
struct TestWitness(Mutex<Option<LogPosition>>);

impl Witnesses for TestWitness {
    fn check_cold_start(&self, history: &History, _: u64) -> Result<(), WitnessObjection> {
        match *self.0.lock() {
            None => Err(WitnessObjection::Waiting("no report".to_owned())),
            Some(stored) if history.contains_position(stored.term_id, stored.index) => Ok(()),
            Some(_) => Err(WitnessObjection::RolledBack(
                "a later checkpoint".to_owned(),
            )),
        }
    }

    fn get_reported_incarnation(&self) -> Result<u64, String> {
        Ok(0)
    }

    fn has_member_checkpoints(&self) -> bool {
        false
    }

    fn is_witnessed(&self, _: &History, index: u64) -> bool {
        self.0.lock().is_some_and(|stored| stored.index >= index)
    }
}

#[tokio::test]
async fn replica_that_is_rolled_back_to_a_single_one_stays_out_until_it_has_the_later_list() {
    let mut deployment = Deployment::launch(3, &[0]).await;
    let (witness, cluster) = (Arc::<TestWitness>::default(), &mut deployment.cluster);
    cluster.shut_down_node(0).await;
    cluster.back_up_disk(0);
    cluster.configs[0].witnesses = Some(witness.clone());
    let old_config = cluster.configs[0].clone();
    cluster.start_node(0).await;
    (cluster.wait_for_gate(0, |gate| {
        matches!(gate, GateState::WaitingForWitnesses { .. })
    }))
    .await;
    let operator = OperatorClient::connect(&old_config.signing_key, old_config.listen).await;
    operator.unwrap().skip_witnesses().await.unwrap();
    cluster.wait_for_gate(0, GateState::is_open).await;

    for index in [1, 2] {
        deployment.start_with_next_list(index, &[0, 1, 2]).await;
    }
    deployment.prepare_peers(0, &[0, 1, 2]).await.unwrap();
    deployment.commit_serial(&[0, 1, 2], &[0, 1, 2]).await;
    let cluster = &deployment.cluster;
    let (history, _) = cluster.get_replica(0).get_history().unwrap();
    *witness.0.lock() = history.get_last_position();
    deployment.start_voters(&[0, 1, 2]).await;
    let cluster = &mut deployment.cluster;
    cluster.commit_commands(0, 5, 100).await;
    cluster.crash_node(0).await;
    cluster.restore_disk(0);
    let latest_config = std::mem::replace(&mut cluster.configs[0], old_config);
    cluster.start_node(0).await;
    (cluster.wait_for_gate(0, |gate| *gate != GateState::Probing)).await;
    let gate = cluster.get_status(0).gate;
    assert!(matches!(gate, GateState::RolledBack { .. }), "{gate}");

    (cluster.get_replica(0)).set_peers(latest_config.peers_serial, latest_config.peers);
    cluster.wait_for_gate(0, GateState::is_open).await;
    cluster.assert_nothing_lost().await;
}

#[tokio::test]
async fn fork_that_release_0_3_has_recorded_stays_out_until_a_restore() {
    let mut cluster = Cluster::launch(1).await;
    let machine = cluster.get_machine(0).clone();
    cluster.crash_node(0).await;
    // The incarnation id follows a version byte, the cluster id and the replica count.
    let metadata = machine.get_applied_position().unwrap().unwrap().metadata;
    let incarnation: [u8; 16] = metadata[37..53].try_into().unwrap();
    let mut record = borsh::to_vec(&(1_u8, incarnation, "peer")).unwrap();
    record.extend(crc32fast::hash(&record).to_le_bytes());
    fs::write(cluster.configs[0].data_dir.join("fork"), record).unwrap();
    cluster.start_node(0).await;
    assert_refused(&cluster, 0, "has led beside its cluster").await;

    cluster.crash_node(0).await;
    let config = &cluster.configs[0];
    let machine = TestMachine::open(get_node_directory(config));
    restore(config, machine, rand::random(), 0, Vec::new)
        .await
        .unwrap();
    cluster.start_node(0).await;
    cluster.wait_for_gate(0, GateState::is_open).await;
}

/// Without a witness, it returns once the rolled-back replica leads alone while its peers are down.
async fn fork_single_replica() -> (Cluster, ReplicaConfig) {
    let (mut cluster, old_config) = grow_single_replica(Cluster::new(3)).await;
    let latest_config = roll_back_replica(&mut cluster, old_config).await;
    cluster.crash_all().await;
    cluster.start_node(0).await;
    cluster.wait_for_gate(0, GateState::is_open).await;
    (cluster, latest_config)
}

/// As `fork_single_replica`, but the fork leads in the term of its peers' last entries, so that it
/// reuses their log ids. A repeated election or a handover on either side would prevent that.
async fn fork_in_the_same_term(has_term_ids: bool) -> (Cluster, ReplicaConfig) {
    const LONG_DURATION: Duration = Duration::from_secs(10);
    let mut cluster = Cluster::new(3);
    cluster.has_term_ids = has_term_ids;
    let initial_settings = cluster.configs[0].settings.clone();
    for config in &mut cluster.configs {
        config.settings.min_failure_timeout = LONG_DURATION;
        config.settings.max_failure_timeout = LONG_DURATION;
    }
    cluster.configs[0].settings.leader_preference = LONG_DURATION;
    let (mut cluster, old_config) = grow_single_replica(cluster).await;
    // The followers stop first, since they would elect a successor at once.
    for index in [1, 2] {
        cluster.crash_node(index).await;
        cluster.configs[index].settings = initial_settings.clone();
    }
    cluster.configs[0].settings = initial_settings;
    let latest_config = roll_back_replica(&mut cluster, old_config).await;
    cluster.start_node(0).await;
    cluster.wait_for_gate(0, GateState::is_open).await;
    (cluster, latest_config)
}

async fn assert_refused(cluster: &Cluster, index: usize, expected_cause: &str) {
    let is_refused = |gate: &GateState| has_mismatch(gate, expected_cause);
    let has_passed = |gate: &GateState| gate.is_open() || *gate == GateState::WaitingForLeader;
    cluster
        .wait_for_gate(index, |gate| has_passed(gate) || is_refused(gate))
        .await;
    let gate = cluster.get_status(index).gate;
    assert!(is_refused(&gate), "replica {index}: {gate}");
}

/// Commits `count` commands that the cluster is not expected to keep.
async fn commit_forked_commands(cluster: &Cluster, count: usize, length: usize) {
    for id in (1 << 40..).take(count) {
        let command = build_command(id, length);
        while cluster
            .get_replica(0)
            .propose(command.clone())
            .await
            .is_err()
        {}
    }
}

/// Returns once the applied membership of the replica at `index` has the keys of the first machines.
async fn wait_for_member_count(cluster: &Cluster, index: usize, member_count: usize) {
    wait_until("the added members", || {
        let position = cluster
            .get_machine(index)
            .get_applied_position()
            .unwrap()
            .unwrap();
        (cluster.configs[..member_count].iter()).all(|config| {
            let key = config.signing_key.verifying_key();
            memchr::memmem::find(&position.metadata, key.as_bytes()).is_some()
        })
    })
    .await;
}

/// The cluster's last command was committed after the fork.
fn assert_histories_apart(cluster: &Cluster, fork_indexes: &[usize], other_indexes: &[usize]) {
    let last_id = cluster.history.get_acknowledged_count() as u64 - 1;
    for (indexes, foreign_id) in [(fork_indexes, last_id), (other_indexes, 1 << 40)] {
        for &index in indexes {
            let applied = (cluster.get_machine(index).state.lock()).get_sequence_numbers();
            assert!(!applied.contains_key(&foreign_id), "replica {index}");
            assert_eq!(
                cluster.get_replica(index).wait_for_failure().now_or_never(),
                None
            );
        }
    }
}

async fn discard_fork(mut cluster: Cluster, latest_config: ReplicaConfig) {
    cluster.crash_node(0).await;
    cluster.erase_disk(0);
    cluster.configs[0] = latest_config;
    cluster.start_all().await;
    cluster.assert_nothing_lost().await;
}

#[tokio::test]
async fn fork_is_not_copied_whether_or_not_it_has_purged_its_log() {
    for is_purged in [false, true] {
        let (mut cluster, latest_config) = fork_single_replica().await;
        let first_segment = cluster.list_segments(0).remove(0);
        commit_forked_commands(&cluster, 40, 100).await;
        while is_purged && first_segment.exists() {
            commit_forked_commands(&cluster, 1, 16 << 10).await;
        }
        cluster.crash_node(0).await;

        cluster.configs[0] = latest_config.clone();
        for index in 0..3 {
            cluster.start_node(index).await;
        }
        assert_refused(&cluster, 0, "different histories").await;
        // They pass only if they had an election that makes their log the higher one.
        for index in [1, 2] {
            cluster
                .wait_for_gate(index, |gate| {
                    gate.is_open() || has_mismatch(gate, "different histories")
                })
                .await;
        }
        discard_fork(cluster, latest_config).await;
    }
}

#[tokio::test]
async fn fork_whose_last_commands_equal_those_of_its_cluster_does_not_rejoin() {
    let (mut cluster, latest_config) = fork_in_the_same_term(true).await;
    // The peers' logs are higher, and hold the commands 1 to 5 at these five log ids.
    commit_forked_commands(&cluster, 1, 100).await;
    for id in 2..=5 {
        let replica = cluster.get_replica(0);
        while replica.propose(build_command(id, 100)).await.is_err() {}
    }
    cluster.crash_node(0).await;

    cluster.configs[0] = latest_config.clone();
    for index in 0..3 {
        cluster.start_node(index).await;
    }
    assert_refused(&cluster, 0, "different histories").await;
    discard_fork(cluster, latest_config).await;
}

#[tokio::test]
async fn short_fork_without_term_ids_does_not_rejoin() {
    let (mut cluster, latest_config) = fork_in_the_same_term(false).await;
    // The peers hold another command at this log id.
    commit_forked_commands(&cluster, 1, 100).await;
    cluster.crash_node(0).await;

    cluster.configs[0] = latest_config.clone();
    for index in 0..3 {
        cluster.start_node(index).await;
    }
    assert_refused(&cluster, 0, "different histories").await;
    discard_fork(cluster, latest_config).await;
}

#[tokio::test]
async fn long_fork_without_term_ids_is_not_copied() {
    for is_purged in [false, true] {
        let (mut cluster, latest_config) = fork_in_the_same_term(false).await;
        commit_forked_commands(&cluster, 40, 100).await;
        if is_purged {
            purge_forked_logs(&cluster, &[0]).await;
        }
        (cluster.get_replica(0)).set_peers(latest_config.peers_serial, latest_config.peers.clone());
        for index in [1, 2] {
            cluster.start_node(index).await;
        }
        for index in [1, 2] {
            assert_refused(&cluster, index, "different histories").await;
        }
        discard_fork(cluster, latest_config).await;
    }
}

#[tokio::test]
async fn fork_that_receives_the_later_list_does_not_overwrite_its_former_peers() {
    let (mut cluster, latest_config) = fork_single_replica().await;
    commit_forked_commands(&cluster, 40, 100).await;
    (cluster.get_replica(0)).set_peers(latest_config.peers_serial, latest_config.peers.clone());
    for index in [1, 2] {
        cluster.start_node(index).await;
    }
    for index in [1, 2] {
        assert_refused(&cluster, index, "different histories").await;
    }
    discard_fork(cluster, latest_config).await;
}

#[tokio::test]
async fn fork_that_meets_its_running_cluster_neither_follows_nor_overwrites_it() {
    let (mut cluster, old_config) = grow_single_replica(Cluster::new(3)).await;
    let latest_config = roll_back_replica(&mut cluster, old_config).await;
    cluster.commit_commands(1, 5, 100).await;
    cluster.start_node(0).await;
    cluster.wait_for_gate(0, GateState::is_open).await;
    commit_forked_commands(&cluster, 40, 100).await;
    (cluster.get_replica(0)).set_peers(latest_config.peers_serial, latest_config.peers.clone());
    wait_for_member_count(&cluster, 0, 3).await;
    commit_forked_commands(&cluster, 40, 100).await;
    cluster.commit_commands(1, 5, 100).await;
    assert_histories_apart(&cluster, &[0], &[1, 2]);
    discard_fork(cluster, latest_config).await;
}

/// Returns a term that the replicas 0 to 2 do not exceed if they are stopped now.
fn get_later_term(cluster: &Cluster) -> u64 {
    let cluster_term = (0..3).map(|index| cluster.get_status(index).term).max();
    // The replicas that stop last may hold a further election.
    cluster_term.unwrap() + (2 << 16)
}

/// Stops all replicas, rolls replica 0 back, and restarts it until it leads above `min_term`.
async fn start_fork(cluster: &mut Cluster, old_config: ReplicaConfig, min_term: Option<u64>) {
    cluster.crash_all().await;
    cluster.restore_disk(0);
    cluster.configs[0] = old_config;
    loop {
        cluster.start_node(0).await;
        cluster.wait_for_gate(0, GateState::is_open).await;
        if Some(cluster.get_status(0).term) > min_term {
            break;
        }
        cluster.crash_node(0).await;
    }
}

/// The cluster gives the node ids 1 and 2 to voters. Replica 0 is then rolled back, and gives them to
/// the learners 3 and 4. Returns while it runs beside those, with a higher log than its cluster's.
async fn fork_with_other_learners() -> Deployment {
    let mut deployment = Deployment::launch(7, &[0]).await;
    deployment.cluster.shut_down_node(0).await;
    deployment.cluster.back_up_disk(0);
    let old_config = deployment.cluster.configs[0].clone();
    deployment.start_voters(&[0]).await;
    deployment.publish_peers(&[0, 1, 2], &[0, 1, 2]);
    deployment.start_voters(&[0, 1, 2]).await;
    deployment.cluster.commit_commands(0, 5, 100).await;
    let min_fork_term = get_later_term(&deployment.cluster);
    start_fork(&mut deployment.cluster, old_config, Some(min_fork_term)).await;
    // Three of seven are no majority, so nobody is promoted.
    deployment.publish_peers(&Vec::from_iter(0..7), &[0, 3, 4]);
    let cluster = &mut deployment.cluster;
    for index in [3, 4] {
        cluster.start_node(index).await;
    }
    for index in [3, 4] {
        // Without a leader that has added it, it would wait for the rest of its list.
        cluster.wait_for_gate(index, GateState::is_open).await;
    }
    deployment
}

/// Lists replica 0 alone, and returns once it has purged the entries that its cluster holds.
async fn remove_learners_and_purge(deployment: &mut Deployment) {
    deployment.publish_peers(&[0], &[0]);
    let cluster = &mut deployment.cluster;
    for index in [3, 4] {
        while cluster.get_replica(index).read_barrier().await.is_ok() {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        cluster.crash_node(index).await;
    }
    purge_forked_logs(cluster, &[0]).await;
}

#[tokio::test]
async fn fork_whose_learners_have_the_node_ids_of_voters_is_not_copied() {
    for are_learners_removed in [true, false] {
        let mut deployment = fork_with_other_learners().await;
        if are_learners_removed {
            remove_learners_and_purge(&mut deployment).await;
        }
        deployment.cluster.crash_node(0).await;
        deployment.publish_peers(&[0, 1, 2], &[0, 1, 2]);
        for index in [3, 4] {
            deployment.publish_peers_again(&[0, 1, 2, 3, 4], &[index]);
        }
        let cluster = &mut deployment.cluster;
        for index in 0..3 {
            cluster.start_node(index).await;
        }
        for index in 0..3 {
            assert_refused(cluster, index, "different histories").await;
        }
    }
}

#[tokio::test]
async fn fork_that_has_removed_its_learners_does_not_overwrite_its_former_peers() {
    let mut deployment = fork_with_other_learners().await;
    remove_learners_and_purge(&mut deployment).await;
    deployment.publish_peers(&[0, 1, 2], &[0, 1, 2]);
    let cluster = &mut deployment.cluster;
    for index in [1, 2] {
        cluster.start_node(index).await;
    }
    for index in [1, 2] {
        assert_refused(cluster, index, "different histories").await;
    }
    cluster.crash_node(0).await;
    cluster.erase_disk(0);
    deployment.start_voters(&[0, 1, 2]).await;
    deployment.cluster.assert_nothing_lost().await;
}

/// Replica 0 promotes the replicas 1 and 2, is rolled back, and promotes 3 and 4. Returns while those
/// three run, with the configuration that replica 0 had before the rollback.
async fn start_grown_fork(has_higher_term: bool) -> (Deployment, ReplicaConfig) {
    let mut deployment = Deployment::launch(6, &[0]).await;
    deployment.cluster.shut_down_node(0).await;
    deployment.cluster.back_up_disk(0);
    let old_config = deployment.cluster.configs[0].clone();
    deployment.start_voters(&[0]).await;
    deployment.publish_peers(&[0, 1, 2], &[0, 1, 2]);
    deployment.start_voters(&[0, 1, 2]).await;
    let cluster_config = deployment.cluster.configs[0].clone();
    let min_fork_term = has_higher_term.then(|| get_later_term(&deployment.cluster));
    start_fork(&mut deployment.cluster, old_config, min_fork_term).await;
    deployment.publish_peers(&[0, 3, 4], &[0, 3, 4]);
    deployment.start_voters(&[0, 3, 4]).await;
    (deployment, cluster_config)
}

/// Returns once the replicas at `indexes` have purged all entries that they hold now.
async fn purge_forked_logs(cluster: &Cluster, indexes: &[usize]) {
    for &index in indexes {
        let last_segment = cluster.list_segments(index).pop().unwrap();
        while last_segment.exists() {
            commit_forked_commands(cluster, 1, 16 << 10).await;
        }
    }
}

/// The fork of `start_grown_fork` goes on with `fork_indexes`, and lists replica 1. Returns whether
/// that refuses the log.
async fn is_grown_fork_refused(fork_indexes: &[usize], is_purged: bool) -> bool {
    // Without a purge, a higher term would already show in the log ids.
    let (mut deployment, _) = start_grown_fork(is_purged).await;
    deployment.publish_peers(fork_indexes, &[0, 3, 4]);
    deployment.start_voters(fork_indexes).await;
    commit_forked_commands(&deployment.cluster, 40, 100).await;
    if is_purged {
        purge_forked_logs(&deployment.cluster, fork_indexes).await;
    }
    is_former_peer_refusing(&mut deployment, fork_indexes).await
}

async fn is_former_peer_refusing(deployment: &mut Deployment, fork_indexes: &[usize]) -> bool {
    let indexes = [fork_indexes, &[1]].concat();
    deployment.publish_peers(&indexes, &indexes);
    let cluster = &mut deployment.cluster;
    cluster.start_node(1).await;
    let is_refused = |gate: &GateState| has_mismatch(gate, "different histories");
    let has_passed = |gate: &GateState| gate.is_open() || *gate == GateState::WaitingForLeader;
    cluster
        .wait_for_gate(1, |gate| has_passed(gate) || is_refused(gate))
        .await;
    is_refused(&cluster.get_status(1).gate)
}

#[tokio::test]
async fn fork_that_has_promoted_other_replicas_is_not_copied_after_a_purge() {
    assert!(is_grown_fork_refused(&[0, 3, 4], true).await);
}

#[tokio::test]
async fn fork_that_has_promoted_and_removed_other_replicas_is_not_copied() {
    assert!(is_grown_fork_refused(&[0], false).await);
}

#[tokio::test]
async fn fork_that_has_promoted_and_removed_other_replicas_is_not_copied_after_a_purge() {
    assert!(is_grown_fork_refused(&[0], true).await);
}

#[tokio::test]
async fn fork_is_not_copied_from_a_replica_that_has_its_state_from_a_snapshot() {
    // Replica 5 gets a node id that the cluster has not assigned, and ends as the only voter.
    let (mut deployment, _) = start_grown_fork(true).await;
    purge_forked_logs(&deployment.cluster, &[0, 3, 4]).await;
    for indexes in [&[0, 5][..], &[5]] {
        deployment.publish_peers(indexes, &[0, 3, 4, 5]);
        deployment.start_voters(indexes).await;
    }
    // The status shows the new voters before their entry is durable. A later commit implies that it is.
    deployment.cluster.commit_commands(5, 1, 100).await;
    deployment.cluster.crash_all().await;
    deployment.start_voters(&[5]).await;
    deployment.publish_peers(&[5, 1], &[5, 1]);
    deployment.cluster.start_node(1).await;
    assert_refused(&deployment.cluster, 1, "different histories").await;
}

#[tokio::test]
async fn fork_with_several_voters_and_its_running_cluster_do_not_overwrite_each_other() {
    for has_higher_term in [true, false] {
        let (mut deployment, cluster_config) = start_grown_fork(has_higher_term).await;
        // The replicas 1 and 2 pass their gates beside an emptied replica 0, and then serve without it.
        let cluster = &mut deployment.cluster;
        cluster.crash_node(0).await;
        cluster.back_up_disk(0);
        cluster.erase_disk(0);
        let fork_config = std::mem::replace(&mut cluster.configs[0], cluster_config);
        deployment.start_voters(&[0, 1, 2]).await;
        // A new serial follows the end of the joint membership, which needs replica 0.
        deployment.commit_serial(&[0, 1, 2], &[0, 1, 2]).await;
        let cluster = &mut deployment.cluster;
        cluster.crash_node(0).await;
        cluster.commit_commands(1, 5, 100).await;
        cluster.restore_disk(0);
        cluster.configs[0] = fork_config;
        deployment.start_voters(&[0, 3, 4]).await;
        commit_forked_commands(&deployment.cluster, 40, 100).await;

        let indexes = [0, 1, 2, 3, 4];
        deployment.publish_peers(&indexes, &indexes);
        // Time for the entries that neither side must take.
        tokio::time::sleep(Duration::from_secs(3)).await;
        let cluster = &mut deployment.cluster;
        for index in indexes {
            let applied = (cluster.get_machine(index).state.lock()).get_sequence_numbers();
            let is_forked = ![1, 2].contains(&index);
            assert_eq!(applied.contains_key(&(1 << 40)), is_forked, "{index}");
            assert_eq!(applied.contains_key(&5), !is_forked, "{index}");
        }
        for index in indexes {
            let failure = cluster.get_replica(index).wait_for_failure().now_or_never();
            assert_eq!(failure, None, "replica {index}");
        }
        for index in [0, 3, 4] {
            cluster.crash_node(index).await;
        }
        cluster.commit_commands(1, 5, 100).await;
        cluster.assert_nothing_lost().await;
    }
}

/// Grows a cluster from the replicas 0 and 1 to five, and rolls those two back. Returns while they
/// have committed `forked_count` commands of their own, beside the other three.
async fn start_two_voter_fork(forked_count: usize) -> Deployment {
    let indexes = [0, 1, 2, 3, 4];
    let mut deployment = Deployment::launch(5, &[0, 1]).await;
    deployment.cluster.crash_all().await;
    let old_configs = deployment.cluster.configs[..2].to_vec();
    for index in [0, 1] {
        deployment.cluster.back_up_disk(index);
    }
    deployment.start_voters(&[0, 1]).await;
    deployment.cluster.commit_commands(0, 20, 100).await;
    deployment.publish_peers(&indexes, &indexes);
    deployment.start_voters(&indexes).await;
    deployment.commit_serial(&indexes, &indexes).await;
    let cluster = &mut deployment.cluster;
    cluster.assert_nothing_lost().await;
    for (index, config) in old_configs.into_iter().enumerate() {
        cluster.crash_node(index).await;
        cluster.restore_disk(index);
        cluster.configs[index] = config;
    }
    cluster.commit_commands(2, 5, 100).await;
    deployment.start_voters(&[0, 1]).await;
    commit_forked_commands(&deployment.cluster, forked_count, 100).await;
    deployment
}

#[tokio::test]
async fn fork_with_two_voters_neither_overwrites_nor_follows_its_former_peers() {
    // The fork's log ends before or after the index of the growth.
    for forked_count in [2, 60] {
        let mut deployment = start_two_voter_fork(forked_count).await;
        deployment.publish_peers_again(&[0, 1, 2, 3, 4], &[0, 1]);
        let cluster = &mut deployment.cluster;
        wait_for_member_count(cluster, 0, 5).await;
        commit_forked_commands(cluster, forked_count, 100).await;
        cluster.commit_commands(2, 5, 100).await;
        assert_histories_apart(cluster, &[0, 1], &[2, 3, 4]);
        for index in [0, 1] {
            cluster.crash_node(index).await;
        }
        cluster.assert_nothing_lost().await;
    }
}

#[tokio::test]
async fn fork_with_two_voters_and_a_short_log_follows_no_former_peer() {
    let mut deployment = start_two_voter_fork(2).await;
    // Without a majority, replica 0 commits no membership that would show the fork.
    deployment.cluster.crash_node(1).await;
    deployment.publish_peers_again(&[0, 1, 2, 3, 4], &[0]);
    // Time for the entries that it must not take.
    tokio::time::sleep(Duration::from_secs(3)).await;
    let cluster = &mut deployment.cluster;
    let applied = cluster.get_machine(0).state.lock().get_sequence_numbers();
    assert!(!applied.contains_key(&15));

    let snapshot = cluster.get_machine(0).clone().create_snapshot().unwrap();
    snapshot.persist().unwrap();
    cluster.crash_node(0).await;
    cluster.start_node(0).await;
    assert_refused(cluster, 0, "different histories").await;
}

#[tokio::test]
async fn fork_with_two_voters_keeps_no_unapplied_entry_under_a_reused_log_id() {
    let mut deployment = start_two_voter_fork(2).await;
    for index in [0, 1] {
        deployment.cluster.crash_node(index).await;
    }
    deployment.publish_peers_again(&[0, 1, 2, 3, 4], &[0]);
    let cluster = &mut deployment.cluster;
    cluster.start_node(0).await;
    // Under other log ids than the cluster's, the entries count as uncommitted and are replaced.
    let is_refused = |gate: &GateState| has_mismatch(gate, "different histories");
    cluster
        .wait_for_gate(0, |gate| gate.is_open() || is_refused(gate))
        .await;
    if !cluster.get_status(0).gate.is_open() {
        cluster.crash_node(0).await;
    }
    cluster.assert_nothing_lost().await;
}

#[tokio::test]
async fn first_replica_restarts_beside_a_learner_and_completes_the_growth() {
    let mut deployment = Deployment::launch(5, &[0]).await;
    // Two of five are no majority, so replica 1 stays a learner.
    deployment.publish_peers(&[0, 1, 2, 3, 4], &[0, 1, 2, 3, 4]);
    let cluster = &mut deployment.cluster;
    cluster.start_node(1).await;
    cluster.wait_for_gate(1, GateState::is_open).await;
    cluster.commit_commands(1, 5, 100).await;
    cluster.crash_node(1).await;
    cluster.commit_commands(0, 5, 100).await;
    cluster.crash_node(0).await;
    deployment.start_voters(&[0, 1, 2, 3, 4]).await;
    deployment.cluster.assert_nothing_lost().await;
}

#[tokio::test]
async fn first_replica_restarts_without_fetching_the_log_of_its_learner() {
    const COMMAND_BYTES: usize = 1 << 20;
    let mut deployment = Deployment::launch(5, &[0]).await;
    deployment.cluster.crash_all().await;
    for config in &mut deployment.cluster.configs {
        config.settings.retained_log_bytes = 64 << 20;
        config.settings.max_log_bytes = 64 << 20;
    }
    deployment.start_voters(&[0]).await;
    deployment.publish_peers(&[0, 1, 2, 3, 4], &[0, 1]);
    let cluster = &mut deployment.cluster;
    cluster.start_node(1).await;
    cluster.wait_for_gate(1, GateState::is_open).await;
    cluster.commit_commands(0, 4, COMMAND_BYTES).await;
    cluster.assert_nothing_lost().await;
    cluster.crash_node(0).await;

    deployment.publish_peers(&[0, 1], &[0, 1]);
    let cluster = &mut deployment.cluster;
    let byte_count = cluster.start_node_with_byte_count(0).await;
    cluster.wait_for_gate(0, GateState::is_open).await;
    let received_bytes = byte_count.load(Ordering::Relaxed) as usize;
    assert!(received_bytes < COMMAND_BYTES, "{received_bytes} bytes");
    cluster.assert_nothing_lost().await;
}
