//! Rules G1 to G3 against scripted peers, whose timing real replicas cannot be made to reproduce.

use std::collections::HashMap;
use std::sync::Arc;

use ed25519_dalek::SigningKey;
use frostproof_transport::{Identity, LinkEvent, LinkOptions, spawn_listener};
use tempfile::TempDir;
use tokio::sync::mpsc;

use crate::log::LogStore;
use crate::rpc::messages::{decode_frame, encode_frame};
use crate::rpc::{ProbeResponse, Request, Response};
use crate::storage_contract_tests::PositionMachine;
use crate::types::{Ballot, Vote};
use crate::{GateState, Peer, Replica, ReplicaConfig, ReplicaSettings};

fn build_key(node_index: u32) -> SigningKey {
    SigningKey::from_bytes(&[node_index as u8; 32])
}

fn build_peer(node_index: u32, address: String) -> Peer {
    Peer {
        name: node_index.to_string(),
        address,
        public_key: build_key(node_index).verifying_key().to_bytes(),
    }
}

/// Answers probes with the `(boot_id, term)` pairs of `script`, repeating the last one. Each vote
/// is a committed one for replica 0.
async fn spawn_scripted_peer(node_index: u32, script: &'static [(u128, u64)]) -> Peer {
    let (event_sender, mut events) = mpsc::channel(16);
    let (identity, listen) = (
        Identity::new(&build_key(node_index)),
        ([127, 0, 0, 1], 0).into(),
    );
    let listener = spawn_listener(
        identity,
        listen,
        Arc::new(|_| true),
        LinkOptions::default(),
        event_sender,
    )
    .await
    .unwrap();
    let peer = build_peer(node_index, listener.get_local_address().to_string());
    tokio::spawn(async move {
        let _listener = listener;
        let mut steps = script.iter().chain(script.last().into_iter().cycle());
        let mut links = HashMap::new();
        while let Some(event) = events.recv().await {
            match event {
                LinkEvent::Connected(link) => drop(links.insert(link.get_id(), link)),
                LinkEvent::Frame(link_id, frame) => {
                    let Ok((request_id, Request::Probe)) = decode_frame(&frame) else {
                        continue;
                    };
                    let &(boot_id, term) = steps.next().unwrap();
                    let response = Response::Probe(ProbeResponse {
                        cluster_id: [0; 32],
                        replica_count: 3,
                        node_index,
                        incarnation: Some(1),
                        boot_id,
                        vote: Some(Vote {
                            ballot: Ballot { term, node_id: 0 },
                            is_committed: true,
                        }),
                        last_log_id: None,
                    });
                    let _ = links[&link_id].send(encode_frame(request_id, &response));
                }
                LinkEvent::Disconnected(_) => {}
            }
        }
    });
    peer
}

#[tokio::test]
async fn gate_persists_the_highest_ballot_of_a_sweep_without_restarts() {
    let directory = TempDir::new().unwrap();
    let config = ReplicaConfig {
        data_dir: directory.path().to_owned(),
        node_index: 0,
        peers: vec![
            build_peer(0, "127.0.0.1:0".to_owned()),
            spawn_scripted_peer(1, &[(1, 1)]).await,
            spawn_scripted_peer(2, &[(1, 2), (2, 3), (2, 7)]).await,
        ],
        peers_serial: 1,
        listen: ([127, 0, 0, 1], 0).into(),
        signing_key: build_key(0),
        cluster_id: [0; 32],
        settings: ReplicaSettings {
            segment_bytes: 16 << 10,
            ..ReplicaSettings::default()
        },
    };
    let replica = Replica::start(config, PositionMachine::default())
        .await
        .unwrap();
    replica
        .watch_status()
        .wait_for(|status| status.gate == GateState::WaitingForLeader)
        .await
        .unwrap();
    replica.abort().await;

    // Probing a majority yields term 1, one sweep term 2, and ignoring the boot id term 3.
    let log = LogStore::open(&directory.path().join("log"), 16 << 10).unwrap();
    let expected_vote = Vote {
        ballot: Ballot {
            term: 7,
            node_id: 0,
        },
        is_committed: false,
    };
    assert_eq!(log.lock_index().metadata.vote, Some(expected_vote));
}
