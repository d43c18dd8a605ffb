//! A replica beside one that announces the feature version of release 0.2.0.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use frostproof_replication::{FEATURE_VERSION, GateState, HandoverPriority, ReplicaConfig};
use frostproof_transport::{
    Identity, Link, LinkEvent, LinkOptions, ListenerGuard, TcpConnector, spawn_dialer,
    spawn_listener,
};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use crate::cluster::{Cluster, wait_until};
use crate::support::build_command;

fn build_link_options() -> LinkOptions {
    LinkOptions {
        is_replication: true,
        ..LinkOptions::default()
    }
}

/// Returns a listener that forwards to `configs[index]`, and announces `feature_version` for it.
async fn start_relay(
    configs: Vec<ReplicaConfig>,
    index: usize,
    feature_version: u32,
) -> ListenerGuard {
    let (sender, mut events) = mpsc::channel(16);
    let identity = Identity::new(&configs[index].signing_key);
    let address = ([127, 0, 0, 1], 0).into();
    let is_authorized = Arc::new(|_: &_| true);
    let listener = spawn_listener(
        identity,
        address,
        is_authorized,
        build_link_options(),
        sender,
    );
    tokio::spawn(async move {
        let mut request_senders = HashMap::new();
        while let Some(event) = events.recv().await {
            match event {
                LinkEvent::Connected(link) => {
                    let mut identities = configs
                        .iter()
                        .map(|config| Identity::new(&config.signing_key));
                    let Some(identity) = identities
                        .find(|identity| identity.get_public_key() == link.get_peer_key())
                    else {
                        continue;
                    };
                    let (sender, requests) = mpsc::unbounded_channel();
                    request_senders.insert(link.get_id(), sender);
                    let config = configs[index].clone();
                    tokio::spawn(async move {
                        forward_frames(&link, requests, identity, config, feature_version).await;
                        link.close();
                    });
                }
                LinkEvent::Frame(link_id, frame) => {
                    if let Some(sender) = request_senders.get(&link_id) {
                        let _ = sender.send(frame);
                    }
                }
                LinkEvent::Disconnected(link_id) => drop(request_senders.remove(&link_id)),
            }
        }
    });
    listener.await.unwrap()
}

/// Returns when either link ends.
async fn forward_frames(
    link: &Link,
    mut requests: mpsc::UnboundedReceiver<Bytes>,
    identity: Identity,
    config: ReplicaConfig,
    feature_version: u32,
) -> Option<()> {
    let (sender, mut events) = mpsc::channel(16);
    let _dialer = spawn_dialer(
        identity,
        config.listen.to_string(),
        config.signing_key.verifying_key().to_bytes(),
        build_link_options(),
        Arc::new(TcpConnector),
        sender,
    );
    let (LinkEvent::Connected(upstream), LinkEvent::Frame(_, announcement)) =
        (events.recv().await?, events.recv().await?)
    else {
        return None;
    };
    let [actual, announced] =
        [FEATURE_VERSION, feature_version].map(|version| u64::from(version).to_le_bytes());
    let prefix = announcement.strip_suffix(&actual).unwrap();
    link.send([prefix, &announced].concat().into()).ok()?;
    loop {
        tokio::select! {
            request = requests.recv() => upstream.send(request?).ok()?,
            event = events.recv() => match event? {
                LinkEvent::Frame(_, response) => link.send(response).ok()?,
                _ => return None,
            },
        }
    }
}

/// Starts replicas 0 to 2 of five, of which replica 2 announces `feature_version`.
async fn start_mixed_cluster(feature_version: u32) -> (Cluster, ListenerGuard) {
    let mut cluster = Cluster::new(5);
    let relay = start_relay(cluster.configs.clone(), 2, feature_version).await;
    for config in &mut cluster.configs[..3] {
        config.peers.truncate(3);
        config.peers[2].address = relay.get_local_address().to_string();
    }
    cluster.initialize_node(0).unwrap();
    for index in 0..3 {
        cluster.start_node(index).await;
    }
    for index in 0..3 {
        cluster.wait_for_gate(index, GateState::is_open).await;
    }
    (cluster, relay)
}

/// Replica 1 loads a list that revokes replica 0, the leader, and replaces replica 2.
async fn revoke_leader_beside_replaced_voter(feature_version: u32) -> (Cluster, ListenerGuard) {
    let (cluster, relay) = start_mixed_cluster(feature_version).await;
    let next_peers = Vec::from([1, 3, 4].map(|index| cluster.configs[4].peers[index].clone()));
    // Replica 1 then lacks a command, so it can win no election while replica 0 or 2 commits.
    let [stolen, staying] = [0, 1].map(|index| cluster.get_replica(index));
    loop {
        wait_until("replica 0 leads", || {
            for index in [1, 2] {
                (cluster.get_replica(index))
                    .request_leadership_transfer(0, HandoverPriority::Urgent);
            }
            stolen.get_status().leading_term.is_some()
        })
        .await;
        staying.set_revoked_keys(vec![cluster.configs[0].peers[0].public_key]);
        if stolen.propose(build_command(999, 8)).await.is_ok() {
            break;
        }
        staying.set_revoked_keys(Vec::new());
    }
    staying.set_peers(2, next_peers);
    (cluster, relay)
}

#[tokio::test]
#[should_panic(expected = "known issue: a stolen key commits with a replaced voter of 0.2.0")]
async fn known_issue_stolen_leader_keeps_committing_beside_a_replaced_voter_of_release_0_2() {
    let (current, _relay) = revoke_leader_beside_replaced_voter(FEATURE_VERSION).await;
    let has_lost_quorum = || current.get_status(0).leader_index.is_none();
    wait_until("the current release refuses the key", has_lost_quorum).await;

    let (mixed, _relay) = revoke_leader_beside_replaced_voter(2).await;
    // Time for 20 reports of the revocation.
    sleep(Duration::from_secs(2)).await;
    let commit = mixed.commit_commands(0, 5, 100);
    assert!(
        timeout(Duration::from_secs(60), commit).await.is_err(),
        "known issue: a stolen key commits with a replaced voter of 0.2.0"
    );
}

/// A gateway checks a publication against these notices, and fetches a correction by them.
#[tokio::test]
#[should_panic(expected = "known issue: a voter of 0.2.0 does not report its list")]
async fn known_issue_replaced_voter_misses_the_list_of_a_voter_of_release_0_2() {
    for feature_version in [FEATURE_VERSION, 2] {
        let (cluster, _relay) = start_mixed_cluster(feature_version).await;
        let next_peers = [2, 3, 4].map(|index| cluster.configs[4].peers[index].clone());
        cluster.get_replica(2).set_peers(2, next_peers.into());
        let query = async {
            loop {
                let notices = cluster.get_replica(0).query_notices().await;
                if (notices.iter()).any(|(_, notice)| notice.configured_serial == 2) {
                    return true;
                } else if cluster.get_status(0).common_feature_version == 2 {
                    return false;
                }
                sleep(Duration::from_millis(20)).await;
            }
        };
        let is_reported = timeout(Duration::from_secs(60), query).await.unwrap();
        assert!(is_reported || feature_version == 2);
        assert!(
            is_reported,
            "known issue: a voter of 0.2.0 does not report its list"
        );
    }
}
