use base64::{Engine, engine::general_purpose::STANDARD};
use frostproof_lab::http::create_client_builder;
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
