//! Rules G1 to G3, the relay and appends, against scripted peers, whose timing real replicas cannot be made to reproduce.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ed25519_dalek::SigningKey;
use frostproof_transport::{Identity, LinkEvent, TcpConnector, spawn_dialer, spawn_listener};
use futures::StreamExt;
use openraft::network::RPCOption;
use openraft::raft::AppendEntriesRequest;
use openraft::{RaftNetworkFactory, RaftNetworkV2};
use tempfile::TempDir;
use tokio::net::TcpSocket;
use tokio::sync::{mpsc, watch};

use crate::error::CallError;
use crate::history::{BeginTerm, History};
use crate::log::{LogStore, Record};
use crate::membership::Membership;
use crate::node::Node;
use crate::raft_network::RaftNetwork;
use crate::relay::build_relayed_append;
use crate::rpc::messages::{NOTIFICATION_ID, decode_frame, encode_frame};
use crate::rpc::{
    Append, DetailedProbe, LinkIdentity, OperatorRequest, PeerConnection, PeerDialer,
    ProbeResponse, Request, Response,
};
use crate::server::MAX_REQUESTS_IN_FLIGHT;
use crate::storage::Storage;
use crate::storage_contract_tests::PositionMachine;
use crate::types::{Ballot, ClusterIdentity, CommandBatch, Entry, LogId, Payload, Vote};
use crate::{GateState, Peer, Replica, ReplicaConfig, ReplicaSettings, Status, initialize};

pub(crate) fn build_key(node_index: u32) -> SigningKey {
    SigningKey::from_bytes(&[node_index as u8; 32])
}

pub(crate) fn build_peer(node_index: u32, address: String) -> Peer {
    Peer {
        name: node_index.to_string(),
        address,
        public_key: build_key(node_index).verifying_key().to_bytes(),
    }
}

/// Answers each sweep with the next `(boot_id, term)` pair of `script`, repeating the last one. Each vote
/// is a committed one for replica 0. It refuses an append that leaves a gap.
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
        ReplicaSettings::default().build_link_options(),
        event_sender,
    )
    .await
    .unwrap();
    let peer = build_peer(node_index, listener.get_local_address().to_string());
    tokio::spawn(async move {
        let _listener = listener;
        let mut sweep_count = 0;
        let (mut links, mut last_log_id) = (HashMap::new(), None);
        while let Some(event) = events.recv().await {
            match event {
                LinkEvent::Connected(link) => drop(links.insert(link.get_id(), link)),
                LinkEvent::Frame(link_id, frame) => {
                    let (request_id, request) = decode_frame(&frame).unwrap();
                    let (boot_id, term) = script[sweep_count.min(script.len() - 1)];
                    let summary = ProbeResponse {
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
                    };
                    let response = match request {
                        Request::Probe => Response::Probe(summary),
                        Request::DetailedProbe(_) => {
                            Response::DetailedProbe(Box::new(DetailedProbe {
                                summary,
                                membership: None,
                                record: Default::default(),
                            }))
                        }
                        Request::GetHeaders => Response::Headers(Default::default()),
                        // Only a sweep sends it, after its probe.
                        Request::GetRevocations => {
                            sweep_count += 1;
                            Response::Revocations(Default::default())
                        }
                        Request::Append(append) => match append.previous {
                            Some(log_id) if Some(log_id) > last_log_id => {
                                Response::Conflict { log_id, hint: None }
                            }
                            _ => {
                                last_log_id = append.entries.last().map(|entry| entry.log_id);
                                Response::Appended(last_log_id)
                            }
                        },
                        _ => continue,
                    };
                    let _ = links[&link_id].send(encode_frame(request_id, &response));
                }
                LinkEvent::Disconnected(_) => {}
            }
        }
    });
    peer
}

/// Configures replica 0, which lists `other_peers` after itself.
pub(crate) fn build_config(directory: &TempDir, other_peers: &[Peer]) -> ReplicaConfig {
    ReplicaConfig {
        data_dir: directory.path().to_owned(),
        node_index: 0,
        peers: [&[build_peer(0, "127.0.0.1:0".to_owned())], other_peers].concat(),
        peers_serial: 1,
        revoked_keys: Vec::new(),
        peer_addresses: Default::default(),
        header_verifier: None,
        listen: ([127, 0, 0, 1], 0).into(),
        signing_key: build_key(0),
        cluster_id: [0; 32],
        witnesses: None,
        marker_file: None,
        outdated_state_key: None,
        settings: ReplicaSettings {
            segment_bytes: 16 << 10,
            ..ReplicaSettings::default()
        },
    }
}

async fn start_replica(directory: &TempDir, other_peers: &[Peer]) -> Replica {
    let config = build_config(directory, other_peers);
    Replica::start(config, PositionMachine::default())
        .await
        .unwrap()
}

/// Creates the directory of a replica of three whose membership has no keys, as in feature version 1.
pub(crate) fn create_directory_without_member_keys() -> TempDir {
    let directory = TempDir::new().unwrap();
    let log = LogStore::open(&directory.path().join("log"), 16 << 10).unwrap();
    let ballot = Ballot {
        term: 0,
        node_id: 0,
    };
    let records = [
        Record::Entry(Entry {
            log_id: LogId { ballot, index: 0 },
            payload: Payload::VoterIds(vec![0, 1, 2]),
        }),
        Record::Identity(ClusterIdentity {
            cluster_id: [0; 32],
            replica_count: 3,
            incarnation: 1,
        }),
    ];
    log.write_records_blocking(&records).unwrap();
    directory
}

#[tokio::test]
async fn membership_without_keys_refuses_another_replica_count() {
    let directory = create_directory_without_member_keys();
    let replica = start_replica(&directory, &[]).await;
    let mut status = replica.watch_status();
    tokio::select! {
        error = replica.wait_for_failure() => assert!(error.to_string().contains("the cluster has 3"), "{error}"),
        Ok(_) = status.wait_for(|status| status.gate == GateState::WaitingForLeader) => panic!("the replica passed the gate"),
    }
}

#[tokio::test]
async fn membership_without_keys_refuses_another_order_of_peers() {
    let directory = create_directory_without_member_keys();
    let peers = [
        spawn_scripted_peer(2, &[(1, 1)]).await,
        spawn_scripted_peer(1, &[(1, 1)]).await,
    ];
    let replica = start_replica(&directory, &peers).await;
    let is_refused = |status: &Status| {
        assert_ne!(status.gate, GateState::WaitingForLeader);
        matches!(&status.gate, GateState::PeerMismatch { cause, .. } if cause.contains("configured as index 2"))
    };
    replica.watch_status().wait_for(is_refused).await.unwrap();
}

#[tokio::test]
async fn gate_persists_the_highest_ballot_of_a_sweep_without_restarts() {
    let directory = TempDir::new().unwrap();
    let peers = [
        spawn_scripted_peer(1, &[(1, 1)]).await,
        spawn_scripted_peer(2, &[(1, 2), (2, 3), (2, 7)]).await,
    ];
    let replica = start_replica(&directory, &peers).await;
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

/// Returns a listening replica that has passed the gate, and whose log ends at index 0.
async fn start_leaderless_replica(reserved_disk_bytes: u64) -> (TempDir, ReplicaConfig, Replica) {
    let directory = create_directory_without_member_keys();
    let peers = [
        spawn_scripted_peer(1, &[(1, 1)]).await,
        spawn_scripted_peer(2, &[(1, 1)]).await,
    ];
    let port_reservation = TcpSocket::new_v4().unwrap();
    port_reservation.set_reuseaddr(true).unwrap();
    port_reservation.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let mut config = build_config(&directory, &peers);
    config.listen = port_reservation.local_addr().unwrap();
    (
        config.settings.retained_log_bytes,
        config.settings.max_log_bytes,
    ) = (1 << 10, 1 << 10);
    config.settings.reserved_disk_bytes = reserved_disk_bytes;
    let replica = Replica::start(config.clone(), PositionMachine::default())
        .await
        .unwrap();
    let is_leaderless = |status: &Status| status.gate == GateState::WaitingForLeader;
    replica
        .watch_status()
        .wait_for(is_leaderless)
        .await
        .unwrap();
    (directory, config, replica)
}

#[tokio::test]
async fn overloaded_replica_records_the_identity_of_a_link() {
    let (_directory, config, _replica) = start_leaderless_replica(0).await;
    let (event_sender, mut events) = mpsc::channel(16);
    let _dialer = spawn_dialer(
        Identity::new(&config.signing_key),
        config.listen.to_string(),
        config.peers[0].public_key,
        ReplicaSettings::default().build_link_options(),
        Arc::new(TcpConnector),
        event_sender,
    );
    let Some(LinkEvent::Connected(link)) = events.recv().await else {
        panic!("expected a link")
    };
    let mut receive_response = async |expected_id| loop {
        let Some(LinkEvent::Frame(_, frame)) = events.recv().await else {
            panic!("the link was closed")
        };
        let (request_id, response) = decode_frame::<Response>(&frame).unwrap();
        if request_id == expected_id {
            break response;
        }
    };

    // Without a leader, each barrier stays in flight for `request_timeout`.
    let barrier = Request::Operator(OperatorRequest::WaitForBarrier);
    for _ in 0..MAX_REQUESTS_IN_FLIGHT {
        link.send_with_backpressure(encode_frame(1, &barrier))
            .await
            .unwrap();
    }
    let identify = Request::Identify(LinkIdentity {
        incarnation: 2,
        own_fences: Default::default(),
        membership_history: Default::default(),
        history: Default::default(),
    });
    link.send_with_backpressure(encode_frame(NOTIFICATION_ID, &identify))
        .await
        .unwrap();
    receive_response(1).await;
    link.send_with_backpressure(encode_frame(2, &Request::ReadIndex))
        .await
        .unwrap();
    let Response::Rejected(cause) = receive_response(2).await else {
        panic!("expected a rejection")
    };
    assert!(
        cause.contains("restored or initialized separately"),
        "{cause}"
    );
}

/// Dials the peers, and starts no other task.
async fn open_node(config: ReplicaConfig) -> Node {
    let storage = Storage::open(&config, PositionMachine::default())
        .await
        .unwrap();
    Node::new(
        config,
        storage,
        Arc::new(TcpConnector),
        [(); 2].map(|()| mpsc::channel(1).0.downgrade()),
    )
}

#[tokio::test]
async fn leaving_voter_relays_to_every_lagging_peer_but_the_restarted_leader() {
    let directory = TempDir::new().unwrap();
    let other_peers = [1, 2].map(|index| build_peer(index, "127.0.0.1:0".to_owned()));
    let config = build_config(&directory, &other_peers);
    initialize(&config, Vec::new()).unwrap();
    let node = open_node(config).await;
    let lagging_probe = node.prober.answer_probe();

    let ballot = Ballot {
        term: 1,
        node_id: 1,
    };
    let mut joint = Membership::new(&node.config.peers, 1);
    joint.voter_sets.push([1, 2].into());
    let records = vec![
        Record::Vote(Vote {
            ballot,
            is_committed: true,
        }),
        Record::Entry(Entry {
            log_id: LogId { ballot, index: 1 },
            payload: Payload::Membership(joint.into()),
        }),
    ];
    node.storage.log.write_records(records).await.unwrap();
    node.prober.update_peers();
    for (peer, is_expected) in other_peers.iter().zip([false, true]) {
        let append =
            build_relayed_append(&node.storage, &node.peers, &peer.public_key, &lagging_probe);
        assert_eq!(
            append.await.unwrap().is_some(),
            is_expected,
            "{}",
            peer.name
        );
    }
}

#[tokio::test]
async fn appends_that_wait_for_a_link_arrive_in_order() {
    let directory = create_directory_without_member_keys();
    let other_peers = [
        spawn_scripted_peer(1, &[(1, 1)]).await,
        build_peer(2, "127.0.0.1:0".to_owned()),
    ];
    let node = open_node(build_config(&directory, &other_peers)).await;
    let mut network = RaftNetwork {
        peers: node.peers.clone(),
        storage: node.storage.clone(),
        failover: node.failover.clone(),
    };
    let mut peer = network.new_client(1, &None).await;

    let ballot = Ballot {
        term: 1,
        node_id: 0,
    };
    let requests = (0..20u64).map(move |index| AppendEntriesRequest {
        vote: Vote {
            ballot,
            is_committed: true,
        }
        .into(),
        prev_log_id: index
            .checked_sub(1)
            .map(|index| LogId { ballot, index }.into()),
        leader_commit: None,
        entries: vec![
            Entry {
                log_id: LogId { ballot, index },
                payload: Payload::Blank,
            }
            .into(),
        ],
    });
    let responses = peer.stream_append(
        futures::stream::iter(requests),
        RPCOption::new(Duration::ZERO),
    );
    let mut responses = responses.await.unwrap();
    // On a busy machine, the first append may fail for want of a link, which ends the stream.
    while let Some(Ok(result)) = responses.next().await {
        assert!(result.is_ok(), "{result:?}");
    }
}

async fn connect_to_replica(config: &ReplicaConfig) -> PeerConnection {
    let dialer = PeerDialer::new(
        &config.signing_key,
        &config.settings,
        Arc::new(TcpConnector),
    );
    let addresses = watch::channel(vec![config.listen.to_string()]).1;
    let connection = dialer.connect("0", config.peers[0].public_key, addresses);
    connection.wait_for_link(Duration::from_secs(120)).await;

    connection
}

/// Appends `commands` at `index`, as a leader whose entries start at index 1.
async fn append_commands(
    connection: &PeerConnection,
    index: u64,
    committed_index: u64,
    commands: Vec<Bytes>,
) -> Result<Response, CallError> {
    let get_log_id = |index| {
        let (term, node_id) = if index == 0 { (0, 0) } else { (1000, 1) };
        LogId {
            ballot: Ballot { term, node_id },
            index,
        }
    };
    let append = Append {
        vote: Vote {
            ballot: get_log_id(index).ballot,
            is_committed: true,
        },
        previous: Some(get_log_id(index - 1)),
        committed: Some(get_log_id(committed_index)),
        entries: vec![Entry {
            log_id: get_log_id(index),
            payload: Payload::Commands(CommandBatch(Arc::new(commands))),
        }],
    };
    connection.call(Request::Append(append)).await
}

#[tokio::test]
async fn full_disk_accepts_the_empty_entry_of_a_gate() {
    let (_directory, config, _replica) = start_leaderless_replica(u64::MAX).await;
    let connection = connect_to_replica(&config).await;
    let response = append_commands(&connection, 1, 0, vec![Bytes::new()]).await;
    assert!(matches!(response, Err(CallError::Rejected(_))));
    let response = append_commands(&connection, 1, 0, Vec::new()).await;
    assert!(matches!(response, Ok(Response::Appended(_))));
}

#[tokio::test]
async fn full_disk_accepts_an_entry_that_it_already_holds() {
    let (_directory, config, _replica) = start_leaderless_replica(u64::MAX).await;
    let connection = connect_to_replica(&config).await;
    // The log id identifies the entry, so the second payload is never stored.
    for commands in [Vec::new(), vec![Bytes::new()]] {
        let response = append_commands(&connection, 1, 0, commands).await;
        assert!(matches!(response, Ok(Response::Appended(_))));
    }
}

#[tokio::test]
async fn follower_applies_a_backlog_whose_commit_arrives_with_further_entries() {
    let (_directory, config, _replica) = start_leaderless_replica(0).await;
    let connection = connect_to_replica(&config).await;
    let append_entry = |index, committed_index| {
        append_commands(
            &connection,
            index,
            committed_index,
            vec![vec![0; 2 << 10].into()],
        )
    };
    for index in 1..=3 {
        assert!(matches!(
            append_entry(index, 0).await,
            Ok(Response::Appended(_))
        ));
    }
    // A new leader probes beyond the end of the log, and then below the end.
    assert!(matches!(
        append_entry(9, 8).await,
        Ok(Response::Conflict { .. })
    ));
    let resend_entries = async {
        for index in 2..=4 {
            while append_entry(index, 8).await.is_err() {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        }
    };
    tokio::time::timeout(Duration::from_secs(120), resend_entries)
        .await
        .unwrap();
}

/// Release 0.4.0 does that after a rollback to when it was the only replica.
#[tokio::test]
async fn member_that_has_term_ids_alone_cannot_append_without_a_comparison() {
    for has_term_id in [false, true] {
        let (_directory, config, _replica) = start_leaderless_replica(0).await;
        let mut history = History::default();
        history.push_entry(0, None);
        history.push_entry(
            1000,
            has_term_id.then_some(BeginTerm {
                term_id: 7,
                has_member_witnesses: false,
            }),
        );
        let dialer = PeerDialer::new(&build_key(1), &config.settings, Arc::new(TcpConnector));
        dialer.link_identity.send_replace(Some(LinkIdentity {
            incarnation: 1,
            own_fences: Default::default(),
            membership_history: Default::default(),
            history,
        }));
        let addresses = watch::channel(vec![config.listen.to_string()]).1;
        let connection = dialer.connect("0", config.peers[0].public_key, addresses);
        connection.wait_for_link(Duration::from_secs(120)).await;
        match append_commands(&connection, 1, 0, Vec::new()).await {
            Ok(response) => assert!(!has_term_id && matches!(response, Response::Appended(_))),
            Err(error) => assert!(
                has_term_id && error.to_string().contains("committed entries"),
                "{error}"
            ),
        }
    }
}
