use std::collections::{HashMap, HashSet};

use base64::{Engine, engine::general_purpose::STANDARD};
use frostproof::cluster::NodeRole;
use frostproof_client::{RequestState, SignRequest, Statement};
use frostproof_lab::{
    directory::HISTORY_FILE_NAME,
    harness::{WAIT_TIMEOUT, wait_until},
    history::{HistoryEvent, read_history},
    records::{CaseRecord, EnvelopeRecord},
};
use serde_json::json;

use crate::support::TestCluster;

/// Asserts that each request that the load generator saw signed still has that signature.
pub async fn assert_history_is_stored(cluster: &TestCluster) {
    let history = read_history(&cluster.cluster.directory.join(HISTORY_FILE_NAME)).unwrap();
    let signatures: HashMap<_, _> = (history.into_iter())
        .filter_map(|event| match event {
            HistoryEvent::Received { reply, .. } => reply.id.zip(reply.signature),
            _ => None,
        })
        .collect();
    assert!(!signatures.is_empty());
    for (id, expected) in signatures {
        let status = cluster
            .client
            .get_request(&id.parse().unwrap())
            .await
            .unwrap();
        let RequestState::Signed { signature, .. } = status.state else {
            panic!("{status:?}");
        };
        assert_eq!(STANDARD.encode(signature.0), expected);
    }
}

fn assert_no_nonce_is_reused(cluster: &TestCluster) {
    let mut commitments = HashSet::new();
    for (node, record) in cluster.list_records::<EnvelopeRecord>() {
        for commitment in [record.hiding_commitment, record.binding_commitment] {
            assert!(commitments.insert(commitment), "{node} reused {commitment}");
        }
    }
    assert!(!commitments.is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn five_paused_members_are_not_excluded_and_sign_again() {
    let cluster = TestCluster::start(json!([])).await;
    // The second five can only be spared if the first five are used again.
    for paused_names in cluster.list_node_names(NodeRole::Signer).chunks(5).take(2) {
        for name in paused_names {
            cluster.pause_node(name).unwrap();
        }
        cluster.sign_release("group-0", 50).await.unwrap();
        for name in paused_names {
            cluster.resume_node(name).unwrap();
        }
    }
    assert_eq!(cluster.list_records::<CaseRecord>(), []);
    cluster.check_promises().await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn each_node_is_killed_and_restarted_under_load() {
    let cluster = TestCluster::start(json!([])).await;
    let restart_nodes = async {
        let leader = cluster.wait_for_leader().await?;
        let names = cluster.cluster.nodes.iter().map(|node| &node.name);
        for name in std::iter::once(&leader).chain(names) {
            cluster.kill_node(name)?;
            cluster.sign_release("group-0", 5).await?;
            cluster.restart_node(name)?;
            cluster.wait_until_ready().await?;
        }
        Ok(())
    };
    cluster.run_under_load(restart_nodes).await;
    cluster.check_promises().await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn pending_requests_survive_a_crash_of_the_whole_cluster() {
    let cluster = TestCluster::start(json!([])).await;
    cluster.sign_release("group-0", 20).await.unwrap();
    for name in cluster.list_node_names(NodeRole::Coordinator) {
        cluster.kill_node(name).unwrap();
    }
    let mut pending = Vec::new();
    for index in 0..20 {
        let statement = Statement::Dsse {
            payload_type: "text/plain".to_owned(),
            payload: format!("package {index}").into(),
        };
        let request = SignRequest::new("group-1".parse().unwrap(), statement);
        let id = cluster.client.submit(&request, WAIT_TIMEOUT).await.unwrap();
        pending.push((id, request));
    }
    for node in &cluster.cluster.nodes {
        cluster.kill_node(&node.name).unwrap();
    }
    for node in &cluster.cluster.nodes {
        cluster.restart_node(&node.name).unwrap();
    }
    cluster.wait_until_ready().await.unwrap();

    for (id, request) in pending {
        // A look-up, because submitting again would recreate a lost request.
        let get_signature = async || match cluster.client.get_request(&id).await?.state {
            RequestState::Signed { signature, .. } => Ok(Some(signature)),
            _ => Ok(None),
        };
        let signature = wait_until("the request is signed", get_signature)
            .await
            .unwrap();
        let verified = cluster.client.sign(&request, WAIT_TIMEOUT).await.unwrap();
        assert_eq!((verified.id, verified.signature), (id, signature));
    }
    assert_history_is_stored(&cluster).await;
    assert_no_nonce_is_reused(&cluster);
}
