//! Replicas that are rolled back to before their cluster grew.

use std::fs;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use frostproof_replication::{
    GateState, OperatorClient, ReplicaConfig, SnapshotSource, StateMachine, restore,
};
use futures::FutureExt;

use crate::cluster::{Cluster, limit_duration, wait_until};
use crate::deployment::{Deployment, has_mismatch};
use crate::support::{TestMachine, build_command, get_node_directory};
use crate::witness::TestWitness;

const FIRST_FORKED_ID: u64 = 1 << 40;
const FORK_TEXT: &str = "has led beside its cluster";

/// Which histories have term ids. A cluster gets them once it is upgraded from release 0.3.0, and a fork
/// can get there alone.
#[derive(Clone, Copy, PartialEq)]
enum TermIds {
    Both,
    Neither,
    ForkOnly,
}

impl TermIds {
    async fn launch_deployment(self, machine_count: usize, indexes: &[usize]) -> Deployment {
        Deployment::launch_cluster(self.create_cluster(machine_count), indexes).await
    }

    fn create_cluster(self, machine_count: usize) -> Cluster {
        let mut cluster = Cluster::new(machine_count);
        cluster.has_term_ids.fill(self == Self::Both);
        cluster
    }

    fn configure_fork(self, cluster: &mut Cluster, indexes: &[usize]) {
        for &index in indexes {
            cluster.has_term_ids[index] = self != Self::Neither;
        }
    }
}

/// Defines a test of each function for each value of [`TermIds`].
macro_rules! define_fork_tests {
    ($($name:ident,)*) => {$(
        mod $name {
            #[tokio::test]
            async fn with_term_ids() {
                super::$name(super::TermIds::Both).await;
            }

            #[tokio::test]
            async fn without_term_ids() {
                super::$name(super::TermIds::Neither).await;
            }

            #[tokio::test]
            async fn with_term_ids_only_in_the_fork() {
                super::$name(super::TermIds::ForkOnly).await;
            }
        }
    )*};
}

define_fork_tests! {
    fork_is_not_copied_whether_or_not_it_has_purged_its_log,
    fork_whose_last_commands_equal_those_of_its_cluster_does_not_rejoin,
    short_fork_does_not_rejoin,
    fork_that_receives_the_later_list_stops_and_is_not_copied,
    fork_that_meets_its_running_cluster_stops_and_neither_follows_nor_overwrites_it,
    fork_whose_learners_have_the_node_ids_of_voters_is_not_copied,
    fork_that_has_removed_its_learners_stops_instead_of_adding_its_former_peers,
    fork_that_has_promoted_other_replicas_is_not_copied_after_a_purge,
    fork_that_has_promoted_and_removed_other_replicas_is_not_copied,
    fork_that_has_promoted_and_removed_other_replicas_is_not_copied_after_a_purge,
    fork_is_not_copied_from_a_replica_that_has_its_state_from_a_snapshot,
    fork_with_several_voters_and_its_running_cluster_do_not_overwrite_each_other,
    fork_with_two_voters_stops_instead_of_adding_or_following_its_former_peers,
    fork_with_two_voters_and_a_short_log_follows_no_former_peer,
    fork_with_two_voters_keeps_no_unapplied_entry_under_a_reused_log_id,
}

/// The term in which a fork commits, compared with that of its cluster's last entries.
#[derive(Clone, Copy, PartialEq)]
enum ForkTerm {
    Lower,
    /// The fork reuses its cluster's log ids.
    Equal,
    Higher,
}

const FORK_TERMS: [ForkTerm; 3] = [ForkTerm::Lower, ForkTerm::Equal, ForkTerm::Higher];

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
    *witness.checkpoint.lock() = history.get_last_position();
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
    assert_refused(&cluster, 0, FORK_TEXT).await;

    cluster.crash_node(0).await;
    let config = &cluster.configs[0];
    let machine = TestMachine::open(get_node_directory(config));
    restore(config, machine, rand::random(), 0, Vec::new)
        .await
        .unwrap();
    cluster.start_node(0).await;
    cluster.wait_for_gate(0, GateState::is_open).await;
}

/// Returns once the rolled-back replica 0 leads alone, without a witness, and its latest configuration.
/// Its peers are down unless `is_cluster_running`, in which case they have elected another leader.
async fn fork_single_replica(
    term_ids: TermIds,
    fork_term: ForkTerm,
    is_cluster_running: bool,
) -> (Cluster, ReplicaConfig) {
    const LONG_DURATION: Duration = Duration::from_secs(10);
    let mut cluster = term_ids.create_cluster(3);
    let initial_settings = cluster.configs[0].settings.clone();
    if fork_term == ForkTerm::Equal {
        // A repeated election or a handover would raise the cluster's term.
        for config in &mut cluster.configs {
            config.settings.min_failure_timeout = LONG_DURATION;
            config.settings.max_failure_timeout = LONG_DURATION;
        }
        cluster.configs[0].settings.leader_preference = LONG_DURATION;
    }
    let (mut cluster, old_config) = grow_single_replica(cluster).await;
    for config in &mut cluster.configs {
        config.settings = initial_settings.clone();
    }
    if fork_term == ForkTerm::Lower {
        for _ in 0..2 {
            cluster.crash_all().await;
            cluster.start_all().await;
        }
        cluster.commit_commands(0, 1, 100).await;
    }
    let mut cluster_term = get_later_term(&cluster);
    if !is_cluster_running {
        // The followers stop first, since they would elect a successor at once.
        cluster.crash_node(1).await;
        cluster.crash_node(2).await;
    }
    let latest_config = roll_back_replica(&mut cluster, old_config).await;
    if is_cluster_running {
        cluster.commit_commands(1, 5, 100).await;
        cluster_term = cluster.get_status(1).term;
    }
    term_ids.configure_fork(&mut cluster, &[0]);
    let min_term = (fork_term == ForkTerm::Higher).then_some(cluster_term);
    start_above_term(&mut cluster, min_term).await;
    (cluster, latest_config)
}

/// Restarts the sole voter 0 until it leads above `min_term`.
async fn start_above_term(cluster: &mut Cluster, min_term: Option<u64>) {
    loop {
        cluster.start_node(0).await;
        cluster.wait_for_gate(0, GateState::is_open).await;
        if Some(cluster.get_status(0).term) > min_term {
            break;
        }
        cluster.crash_node(0).await;
    }
}

/// Fails if the replica at `index` adds a voter instead. It must stay out after a restart too.
async fn assert_fork_stops(cluster: &mut Cluster, index: usize) {
    let voter_count = cluster.get_status(index).voter_names.len();
    let has_added_voter = || cluster.get_status(index).voter_names.len() > voter_count;
    tokio::select! {
        error = cluster.get_replica(index).wait_for_failure() => {
            assert!(error.to_string().contains(FORK_TEXT), "{error}");
        }
        () = wait_until("the stop of the fork", has_added_voter) => panic!("the fork has joined its cluster"),
    }
    assert!(!cluster.get_status(index).is_ready());
    cluster.crash_node(index).await;
    cluster.start_node(index).await;
    assert_refused(cluster, index, FORK_TEXT).await;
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
    for id in (FIRST_FORKED_ID..).take(count) {
        let command = build_command(id, length);
        while cluster
            .get_replica(0)
            .propose(command.clone())
            .await
            .is_err()
        {}
    }
}

/// Fails if a replica has applied a command that the other side has committed since the rollback. The
/// cluster's are those from `first_cluster_id` on.
fn assert_histories_apart(
    cluster: &Cluster,
    first_cluster_id: u64,
    fork_indexes: &[usize],
    other_indexes: &[usize],
) {
    let sides = [
        (fork_indexes, first_cluster_id..FIRST_FORKED_ID),
        (other_indexes, FIRST_FORKED_ID..u64::MAX),
    ];
    for (indexes, foreign_ids) in sides {
        for &index in indexes {
            let applied = (cluster.get_machine(index).state.lock()).get_sequence_numbers();
            let foreign = applied.range(foreign_ids.clone()).next();
            assert_eq!(foreign, None, "replica {index}");
        }
    }
    for &index in other_indexes {
        let failure = cluster.get_replica(index).wait_for_failure().now_or_never();
        assert_eq!(failure, None, "replica {index}");
    }
}

async fn discard_fork(mut cluster: Cluster, latest_config: ReplicaConfig) {
    cluster.crash_node(0).await;
    cluster.erase_disk(0);
    cluster.configs[0] = latest_config;
    cluster.has_term_ids[0] = cluster.has_term_ids[1];
    cluster.start_all().await;
    cluster.assert_nothing_lost().await;
    assert_histories_apart(&cluster, 1, &[], &[0, 1, 2]);
}

/// Restarts the fork with `latest_config`, beside its peers, and then discards it.
async fn assert_restarted_fork_is_refused(mut cluster: Cluster, latest_config: ReplicaConfig) {
    cluster.crash_node(0).await;
    cluster.configs[0] = latest_config.clone();
    for index in 0..3 {
        cluster.start_node(index).await;
    }
    assert_refused(&cluster, 0, "different histories").await;
    // They pass only if their log is the higher one.
    for index in [1, 2] {
        cluster
            .wait_for_gate(index, |gate| {
                gate.is_open() || has_mismatch(gate, "different histories")
            })
            .await;
    }
    discard_fork(cluster, latest_config).await;
}

async fn fork_is_not_copied_whether_or_not_it_has_purged_its_log(term_ids: TermIds) {
    for fork_term in FORK_TERMS {
        for is_purged in [false, true] {
            let (cluster, latest_config) = fork_single_replica(term_ids, fork_term, false).await;
            commit_forked_commands(&cluster, 40, 100).await;
            if is_purged {
                purge_forked_logs(&cluster, &[0]).await;
            }
            assert_restarted_fork_is_refused(cluster, latest_config).await;
        }
    }
}

async fn fork_whose_last_commands_equal_those_of_its_cluster_does_not_rejoin(term_ids: TermIds) {
    let (cluster, latest_config) = fork_single_replica(term_ids, ForkTerm::Equal, false).await;
    // The peers' logs are higher, and hold the commands 1 to 5 at these five log ids.
    commit_forked_commands(&cluster, 1, 100).await;
    for id in 2..=5 {
        let replica = cluster.get_replica(0);
        while replica.propose(build_command(id, 100)).await.is_err() {}
    }
    assert_restarted_fork_is_refused(cluster, latest_config).await;
}

/// Its log ends before the index of the growth.
async fn short_fork_does_not_rejoin(term_ids: TermIds) {
    for fork_term in FORK_TERMS {
        let (cluster, latest_config) = fork_single_replica(term_ids, fork_term, false).await;
        commit_forked_commands(&cluster, 1, 100).await;
        assert_restarted_fork_is_refused(cluster, latest_config).await;
    }
}

async fn fork_that_receives_the_later_list_stops_and_is_not_copied(term_ids: TermIds) {
    for fork_term in FORK_TERMS {
        for is_purged in [false, true] {
            let (mut cluster, latest_config) =
                fork_single_replica(term_ids, fork_term, false).await;
            commit_forked_commands(&cluster, 40, 100).await;
            if is_purged {
                purge_forked_logs(&cluster, &[0]).await;
            }
            (cluster.get_replica(0))
                .set_peers(latest_config.peers_serial, latest_config.peers.clone());
            for index in [1, 2] {
                cluster.start_node(index).await;
            }
            // With its old list, only its record keeps it out.
            assert_fork_stops(&mut cluster, 0).await;
            (cluster.get_replica(0))
                .set_peers(latest_config.peers_serial, latest_config.peers.clone());
            for index in [1, 2] {
                assert_refused(&cluster, index, "different histories").await;
            }
            discard_fork(cluster, latest_config).await;
        }
    }
}

async fn fork_that_meets_its_running_cluster_stops_and_neither_follows_nor_overwrites_it(
    term_ids: TermIds,
) {
    for fork_term in [ForkTerm::Lower, ForkTerm::Higher] {
        // The fork's log ends before the index of the growth, or after the cluster's end.
        for forked_count in [1, 60] {
            let (mut cluster, latest_config) = fork_single_replica(term_ids, fork_term, true).await;
            commit_forked_commands(&cluster, forked_count, 100).await;
            let machine = cluster.get_machine(0).clone();
            let applied = machine.state.lock().get_sequence_numbers();
            (cluster.get_replica(0))
                .set_peers(latest_config.peers_serial, latest_config.peers.clone());
            assert_fork_stops(&mut cluster, 0).await;
            assert_eq!(machine.state.lock().get_sequence_numbers(), applied);
            cluster.commit_commands(1, 5, 100).await;
            assert_histories_apart(&cluster, 1, &[0], &[1, 2]);
            discard_fork(cluster, latest_config).await;
        }
    }
}

/// Returns a term that the replicas 0 to 2 do not exceed if they are stopped now.
fn get_later_term(cluster: &Cluster) -> u64 {
    let cluster_term = (0..3).map(|index| cluster.get_status(index).term).max();
    // The replicas that stop last may hold a further election.
    cluster_term.unwrap() + (2 << 16)
}

/// Stops all replicas, rolls replica 0 back, and restarts it until it leads above `min_term`.
async fn start_fork(
    cluster: &mut Cluster,
    term_ids: TermIds,
    old_config: ReplicaConfig,
    min_term: Option<u64>,
) {
    cluster.crash_all().await;
    cluster.restore_disk(0);
    cluster.configs[0] = old_config;
    let fork_indexes = Vec::from_iter([0].into_iter().chain(3..cluster.configs.len()));
    term_ids.configure_fork(cluster, &fork_indexes);
    start_above_term(cluster, min_term).await;
}

/// The cluster gives the node ids 1 and 2 to voters. Replica 0 is then rolled back, and gives them to
/// the learners 3 and 4. Returns while it runs beside those, with a higher log than its cluster's.
async fn fork_with_other_learners(term_ids: TermIds) -> Deployment {
    let mut deployment = term_ids.launch_deployment(7, &[0]).await;
    deployment.cluster.shut_down_node(0).await;
    deployment.cluster.back_up_disk(0);
    let old_config = deployment.cluster.configs[0].clone();
    deployment.start_voters(&[0]).await;
    deployment.publish_peers(&[0, 1, 2], &[0, 1, 2]);
    deployment.start_voters(&[0, 1, 2]).await;
    deployment.cluster.commit_commands(0, 5, 100).await;
    let min_fork_term = get_later_term(&deployment.cluster);
    start_fork(
        &mut deployment.cluster,
        term_ids,
        old_config,
        Some(min_fork_term),
    )
    .await;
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

async fn fork_whose_learners_have_the_node_ids_of_voters_is_not_copied(term_ids: TermIds) {
    for are_learners_removed in [true, false] {
        let mut deployment = fork_with_other_learners(term_ids).await;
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

async fn fork_that_has_removed_its_learners_stops_instead_of_adding_its_former_peers(
    term_ids: TermIds,
) {
    let mut deployment = fork_with_other_learners(term_ids).await;
    remove_learners_and_purge(&mut deployment).await;
    deployment.publish_peers(&[0, 1, 2], &[0, 1, 2]);
    let cluster = &mut deployment.cluster;
    for index in [1, 2] {
        cluster.start_node(index).await;
    }
    assert_fork_stops(cluster, 0).await;
    for index in [1, 2] {
        assert_refused(cluster, index, "different histories").await;
    }
    cluster.crash_node(0).await;
    cluster.erase_disk(0);
    cluster.has_term_ids[0] = cluster.has_term_ids[1];
    deployment.start_voters(&[0, 1, 2]).await;
    deployment.cluster.assert_nothing_lost().await;
}

/// Replica 0 promotes the replicas 1 and 2, is rolled back, and promotes 3 and 4. Returns while those
/// three run, with the configuration that replica 0 had before the rollback.
async fn start_grown_fork(term_ids: TermIds, has_higher_term: bool) -> (Deployment, ReplicaConfig) {
    let mut deployment = term_ids.launch_deployment(6, &[0]).await;
    deployment.cluster.shut_down_node(0).await;
    deployment.cluster.back_up_disk(0);
    let old_config = deployment.cluster.configs[0].clone();
    deployment.start_voters(&[0]).await;
    deployment.publish_peers(&[0, 1, 2], &[0, 1, 2]);
    deployment.start_voters(&[0, 1, 2]).await;
    let cluster_config = deployment.cluster.configs[0].clone();
    let min_fork_term = has_higher_term.then(|| get_later_term(&deployment.cluster));
    start_fork(&mut deployment.cluster, term_ids, old_config, min_fork_term).await;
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
async fn is_grown_fork_refused(term_ids: TermIds, fork_indexes: &[usize], is_purged: bool) -> bool {
    // Without a purge, a higher term would already show in the log ids.
    let (mut deployment, _) = start_grown_fork(term_ids, is_purged).await;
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
    // Unless it has voters that its cluster never had, the fork knows that it is one.
    if fork_indexes == [0] {
        assert_fork_stops(cluster, 0).await;
    }
    let is_refused = |gate: &GateState| has_mismatch(gate, "different histories");
    let has_passed = |gate: &GateState| gate.is_open() || *gate == GateState::WaitingForLeader;
    cluster
        .wait_for_gate(1, |gate| has_passed(gate) || is_refused(gate))
        .await;
    is_refused(&cluster.get_status(1).gate)
}

async fn fork_that_has_promoted_other_replicas_is_not_copied_after_a_purge(term_ids: TermIds) {
    assert!(is_grown_fork_refused(term_ids, &[0, 3, 4], true).await);
}

async fn fork_that_has_promoted_and_removed_other_replicas_is_not_copied(term_ids: TermIds) {
    assert!(is_grown_fork_refused(term_ids, &[0], false).await);
}

async fn fork_that_has_promoted_and_removed_other_replicas_is_not_copied_after_a_purge(
    term_ids: TermIds,
) {
    assert!(is_grown_fork_refused(term_ids, &[0], true).await);
}

async fn fork_is_not_copied_from_a_replica_that_has_its_state_from_a_snapshot(term_ids: TermIds) {
    // Replica 5 gets a node id that the cluster has not assigned, and ends as the only voter.
    let (mut deployment, _) = start_grown_fork(term_ids, true).await;
    purge_forked_logs(&deployment.cluster, &[0, 3, 4]).await;
    for indexes in [&[0, 5][..], &[5]] {
        deployment.publish_peers(indexes, &[0, 3, 4, 5]);
        deployment.start_voters(indexes).await;
    }
    deployment.cluster.crash_all().await;
    deployment.start_voters(&[5]).await;
    deployment.publish_peers(&[5, 1], &[5, 1]);
    deployment.cluster.start_node(1).await;
    assert_refused(&deployment.cluster, 1, "different histories").await;
}

async fn fork_with_several_voters_and_its_running_cluster_do_not_overwrite_each_other(
    term_ids: TermIds,
) {
    for has_higher_term in [true, false] {
        let (mut deployment, cluster_config) = start_grown_fork(term_ids, has_higher_term).await;
        // The replicas 1 and 2 pass their gates beside an emptied replica 0, and then serve without it.
        let cluster = &mut deployment.cluster;
        cluster.crash_node(0).await;
        cluster.back_up_disk(0);
        cluster.erase_disk(0);
        cluster.has_term_ids[0] = cluster.has_term_ids[1];
        let fork_config = std::mem::replace(&mut cluster.configs[0], cluster_config);
        deployment.start_voters(&[0, 1, 2]).await;
        // A new serial follows the end of the joint membership, which needs replica 0.
        deployment.commit_serial(&[0, 1, 2], &[0, 1, 2]).await;
        let cluster = &mut deployment.cluster;
        cluster.crash_node(0).await;
        cluster.commit_commands(1, 5, 100).await;
        cluster.restore_disk(0);
        cluster.configs[0] = fork_config;
        term_ids.configure_fork(cluster, &[0]);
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
            assert_eq!(applied.contains_key(&FIRST_FORKED_ID), is_forked, "{index}");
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
async fn start_two_voter_fork(term_ids: TermIds, forked_count: usize) -> Deployment {
    let indexes = [0, 1, 2, 3, 4];
    let mut deployment = term_ids.launch_deployment(5, &[0, 1]).await;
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
    term_ids.configure_fork(cluster, &[0, 1]);
    deployment.start_voters(&[0, 1]).await;
    commit_forked_commands(&deployment.cluster, forked_count, 100).await;
    deployment
}

async fn fork_with_two_voters_stops_instead_of_adding_or_following_its_former_peers(
    term_ids: TermIds,
) {
    // The fork's log ends before or after the index of the growth.
    for forked_count in [2, 60] {
        let mut deployment = start_two_voter_fork(term_ids, forked_count).await;
        deployment.publish_peers_again(&[0, 1, 2, 3, 4], &[0, 1]);
        let cluster = &mut deployment.cluster;
        for index in [0, 1] {
            let error =
                limit_duration("failure", cluster.get_replica(index).wait_for_failure()).await;
            assert!(error.to_string().contains(FORK_TEXT), "{error}");
        }
        cluster.commit_commands(2, 5, 100).await;
        assert_histories_apart(cluster, 1, &[0, 1], &[2, 3, 4]);
        for index in [0, 1] {
            cluster.crash_node(index).await;
        }
        cluster.assert_nothing_lost().await;
    }
}

async fn fork_with_two_voters_and_a_short_log_follows_no_former_peer(term_ids: TermIds) {
    let mut deployment = start_two_voter_fork(term_ids, 2).await;
    // Without a majority, replica 0 commits no membership that would show the fork.
    deployment.cluster.crash_node(1).await;
    deployment.publish_peers_again(&[0, 1, 2, 3, 4], &[0]);
    let cluster = &mut deployment.cluster;
    let error = limit_duration("failure", cluster.get_replica(0).wait_for_failure()).await;
    assert!(error.to_string().contains(FORK_TEXT), "{error}");
    assert_histories_apart(cluster, 1, &[0], &[2, 3, 4]);

    let snapshot = cluster.get_machine(0).clone().create_snapshot().unwrap();
    snapshot.persist().unwrap();
    cluster.crash_node(0).await;
    // The boot gate must refuse the log without the record too.
    fs::remove_file(cluster.configs[0].data_dir.join("fork")).unwrap();
    cluster.start_node(0).await;
    assert_refused(cluster, 0, "different histories").await;
}

async fn fork_with_two_voters_keeps_no_unapplied_entry_under_a_reused_log_id(term_ids: TermIds) {
    let mut deployment = start_two_voter_fork(term_ids, 2).await;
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

/// Its log lists it as a voter and its cluster's does not, as with a fork's former peer.
#[tokio::test]
async fn removed_voter_returns_with_its_disk_and_stops_nobody() {
    for term_ids in [TermIds::Both, TermIds::Neither] {
        let mut deployment = term_ids.launch_deployment(2, &[0, 1]).await;
        deployment.cluster.commit_commands(0, 5, 100).await;
        deployment.publish_peers(&[0], &[0, 1]);
        deployment.start_voters(&[0]).await;
        deployment.cluster.crash_node(1).await;
        deployment.cluster.commit_commands(0, 5, 100).await;
        deployment.publish_peers(&[0, 1], &[0, 1]);
        deployment.start_voters(&[0, 1]).await;
        deployment.cluster.assert_nothing_lost().await;
    }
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
