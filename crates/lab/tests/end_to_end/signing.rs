use base64::{Engine, engine::general_purpose::STANDARD};
use frostproof_lab::{harness::wait_until, http::create_client_builder};
use ring::signature::{ED25519, UnparsedPublicKey};
use serde_json::{Value, json};

use crate::support::TestCluster;

/// `ring` shares no code with the curve library that frostproof signs with.
#[tokio::test(flavor = "multi_thread")]
async fn every_gateway_returns_the_same_signature_and_ring_accepts_it() {
    let cluster = TestCluster::start(json!([])).await;
    let client = create_client_builder().build().unwrap();
    let body = json!({"format": "dsse", "payload_type": "text/plain", "payload": STANDARD.encode("left-pad")});
    let mut responses = Vec::new();
    for url in &cluster.cluster.gateway_urls {
        let submit = async || {
            let request = client
                .post(format!("{url}/v1/groups/group-1/requests?wait=30"))
                .bearer_auth(&cluster.cluster.token)
                .header("idempotency-key", "left-pad-1.3.0")
                .header("content-type", "application/json")
                .body(body.to_string());
            let response: Value = serde_json::from_slice(&request.send().await?.bytes().await?)?;
            Ok((response["state"] == "signed").then_some(response))
        };
        let response = frostproof_lab::harness::wait_until("the request is signed", submit)
            .await
            .unwrap();
        responses.push((response["id"].clone(), response["signature"].clone()));
    }
    assert!(
        responses.iter().all(|response| *response == responses[0]),
        "{responses:?}"
    );

    let signature = STANDARD.decode(responses[0].1.as_str().unwrap()).unwrap();
    let verify = |group_index: usize, message: &str| {
        let key = cluster.cluster.groups[group_index].public_key.0;
        UnparsedPublicKey::new(&ED25519, key).verify(message.as_bytes(), &signature)
    };
    assert!(verify(1, "DSSEv1 10 text/plain 8 left-pad").is_ok());
    assert!(verify(1, "DSSEv1 10 text/plain 8 left-pod").is_err());
    assert!(verify(0, "DSSEv1 10 text/plain 8 left-pad").is_err());
}

/// Both are queued while the coordinators are paused. In arrival order, the small request is last.
#[tokio::test(flavor = "multi_thread")]
async fn small_request_overtakes_a_release_of_6000_packages() {
    const RELEASE_SIZE: u64 = 6000;
    let cluster = TestCluster::start(json!([])).await;
    let coordinators = ["coordinator-0", "coordinator-1"];
    for name in coordinators {
        cluster.pause_node(name).unwrap();
    }
    let get_count = async |field: &str| {
        let status = cluster.client.get_status().await?;
        anyhow::Ok(status.other_fields[field].as_u64().unwrap())
    };
    let wait_until_accepted = async |count| {
        let is_accepted =
            async || Ok((get_count("accepted_request_count").await? == count).then_some(()));
        wait_until(&format!("{count} requests are accepted"), is_accepted).await
    };
    let resume_coordinators = async {
        wait_until_accepted(RELEASE_SIZE + 1).await?;
        (coordinators.iter()).try_for_each(|name| cluster.resume_node(name))
    };
    let sign_small_request = async {
        wait_until_accepted(RELEASE_SIZE).await?;
        tokio::try_join!(cluster.sign_release("group-1", 1), resume_coordinators)?;
        get_count("signed_request_count").await
    };
    let signed_count = tokio::select! {
        result = cluster.sign_release("group-0", RELEASE_SIZE as usize) => {
            panic!("the release ended before the small request: {result:?}")
        }
        result = sign_small_request => result.unwrap(),
    };
    assert!(signed_count < RELEASE_SIZE / 2, "{signed_count}");
}
