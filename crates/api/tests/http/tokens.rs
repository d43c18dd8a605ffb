use std::{sync::atomic::Ordering, time::Duration};

use frostproof_evidence::fixture::derive_node_key;
use frostproof_node::get_unix_ms;
use frostproof_protocol::{Hash, Manifest};
use frostproof_provision::{
    create_signer_token,
    publication::{Signatures, SignedManifest},
};
use frostproof_store::Command;
use reqwest::Method;
use serde_json::{Value, json};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

use crate::cluster::*;

/// Returns `client` with the new token, and the response that issued it.
pub async fn issue_token(client: &Client, fields: Value) -> (Client, Value) {
    let body = merge_fields(json!({"name": "test", "groups": null}), fields);
    let issued = client.post("/v1/tokens", body).await.expect_status(201);
    (client.with_token(issued["token"].as_str().unwrap()), issued)
}

pub async fn revoke_token(client: &Client, issued: &Value) -> Reply {
    let path = format!("/v1/tokens/{}", get_id(issued));
    Reply::fetch(client.build_call(Method::DELETE, &path)).await
}

pub fn create_revocation(issued: &Value) -> Command {
    let token_hash = Hash::digest(issued["token"].as_str().unwrap().as_bytes());
    Command::RevokeToken { token_hash }
}

#[tokio::test]
async fn command_after_the_revocation_of_its_token_has_no_effect() {
    let (cluster, leader, follower) = Cluster::start(Default::default()).await;
    let (_, other_admin) = issue_token(&leader.client, json!({"admin": true})).await;
    let body = create_dsse_body("release");
    let request = leader
        .client
        .submit_request("group-0", "key", &body, 0)
        .await
        .json;
    for (method, path, body) in [
        (
            Method::DELETE,
            format!("/v1/tokens/{}", get_id(&other_admin)),
            Value::Null,
        ),
        (
            Method::POST,
            "/v1/tokens".to_owned(),
            json!({"name": "late", "groups": null, "admin": true}),
        ),
        (Method::POST, "/v1/groups/group-0/requests".to_owned(), body),
        (
            Method::POST,
            format!("/v1/requests/{}/cancel", get_id(&request)),
            Value::Null,
        ),
    ] {
        let (client, issued) = issue_token(&follower.client, json!({"admin": true})).await;
        *follower.replica.overtaking_command.lock().unwrap() = Some(create_revocation(&issued));
        let call = client.build_call(method, &path).body(body.to_string());
        Reply::fetch(call)
            .await
            .expect_problem(401, "unauthenticated");
        assert_eq!(cluster.reader.list_tokens().len(), 2, "{path}");
        assert_eq!(cluster.reader.get_total_pending_load().request_count, 1);
    }
}

#[tokio::test]
async fn body_that_arrives_after_the_revocation_gets_no_stored_request() {
    let (_cluster, leader, _) = Cluster::start(Default::default()).await;
    let (client, issued) = issue_token(&leader.client, json!({})).await;
    let body = create_dsse_body("release");
    client
        .submit_request("group-0", "key", &body, 0)
        .await
        .expect_status(202);
    let body = body.to_string();
    let head = format!(
        "POST /v1/groups/group-0/requests HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer {}\r\n\
         Idempotency-Key: key\r\nExpect: 100-continue\r\nContent-Length: {}\r\n\r\n",
        issued["token"].as_str().unwrap(),
        body.len()
    );
    let mut stream = TcpStream::connect(leader.server.get_local_address())
        .await
        .unwrap();
    let mut exchange = async |sent: &str, expected: &str| {
        stream.write_all(sent.as_bytes()).await.unwrap();
        let mut received = vec![0; expected.len()];
        stream.read_exact(&mut received).await.unwrap();
        assert_eq!(String::from_utf8_lossy(&received), expected);
    };
    exchange(&head, "HTTP/1.1 100 Continue\r\n\r\n").await;
    revoke_token(&leader.client, &issued)
        .await
        .expect_status(204);
    exchange(&body, "HTTP/1.1 401").await;
}

#[tokio::test]
async fn read_only_token_is_refused_by_every_operation_that_writes() {
    let (_cluster, _leader, follower) = Cluster::start(Default::default()).await;
    let (client, _) =
        issue_token(&follower.client, json!({"admin": true, "read_only": true})).await;
    let document = client.get("/openapi.json").await.json;
    let mut refusal_count = 0;
    for (path, operations) in document["paths"].as_object().unwrap() {
        for (method, operation) in operations.as_object().unwrap() {
            if method != "get" && operation.get("security").is_none() {
                let call = client.build_call(method.to_uppercase().parse().unwrap(), path);
                let detail = Reply::fetch(call).await.expect_problem(403, "forbidden");
                assert!(detail.contains("read-only"), "{detail}");
                refusal_count += 1;
            }
        }
    }
    assert!(refusal_count >= 5);
    for path in ["/v1/status", "/v1/requests", "/v1/tokens", "/metrics"] {
        client.get(path).await.expect_status(200);
    }
}

#[tokio::test]
async fn token_expires_and_stays_listed() {
    let (_cluster, leader, follower) = Cluster::start(Default::default()).await;
    let (valid, _) = issue_token(&follower.client, json!({"expires_in_seconds": 3600})).await;
    let (expired, issued) = issue_token(&follower.client, json!({"expires_in_seconds": 1})).await;
    while get_unix_ms() < issued["expires_at_unix_ms"].as_u64().unwrap() {
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    for path in ["/v1/groups", "/v1/status"] {
        valid.get(path).await.expect_status(200);
        let detail = expired
            .get(path)
            .await
            .expect_problem(401, "unauthenticated");
        assert!(detail.contains("expired"), "{detail}");
    }
    assert!(
        leader
            .client
            .get("/v1/tokens")
            .await
            .text
            .contains(get_id(&issued))
    );
}

#[tokio::test]
async fn requests_of_a_revoked_token_are_listed_by_its_id() {
    let (_cluster, leader, _) = Cluster::start(Default::default()).await;
    let (leaked, issued) = issue_token(&leader.client, json!({})).await;
    let body = create_dsse_body("release");
    for (client, key) in [
        (&leaked, "first"),
        (&leader.client, "other"),
        (&leaked, "second"),
    ] {
        client
            .submit_request("group-0", key, &body, 0)
            .await
            .expect_status(202);
    }
    revoke_token(&leader.client, &issued)
        .await
        .expect_status(204);
    let page = leader
        .client
        .get(&format!("/v1/requests?token_id={}", get_id(&issued)))
        .await
        .json;
    let keys = page["items"]
        .as_array()
        .unwrap()
        .iter()
        .map(|item| &item["idempotency_key"]);
    assert_eq!(Vec::from_iter(keys), ["second", "first"]);
}

fn sign_next_edition(cluster: &Cluster) -> String {
    let mut manifest = cluster.manifest.borrow().get_document().clone();
    manifest.serial += 1;
    let registry_key = derive_node_key("registry");
    let signatures = Signatures::sign(&Manifest::new(manifest.clone()).unwrap(), &registry_key);
    json!(SignedManifest {
        manifest,
        signatures
    })
    .to_string()
}

#[tokio::test]
async fn edition_whose_signatures_cannot_be_saved_gets_no_final_answer() {
    let (cluster, _leader, follower) = Cluster::start(Default::default()).await;
    // No file can replace a directory.
    std::fs::create_dir(follower.data_dir.join("manifest-signatures.json")).unwrap();
    let publish_edition = |body: String| {
        Reply::fetch((follower.client.build_call(Method::PUT, "/v1/manifest")).body(body))
    };
    let reply = publish_edition(sign_next_edition(&cluster)).await;
    let detail = reply.expect_problem(503, "unavailable");
    assert!(detail.contains("manifest-signatures.json"), "{detail}");
    (publish_edition("{}".to_owned()).await).expect_problem(400, "manifest_refused");
}

#[tokio::test]
async fn edition_is_not_installed_after_the_revocation_of_its_token() {
    let (cluster, _leader, follower) = Cluster::start(Default::default()).await;
    let get_serial = || cluster.manifest.borrow().get_document().serial;
    let (serial, body) = (get_serial(), sign_next_edition(&cluster));
    let publish_edition = |client: &Client| {
        Reply::fetch(
            client
                .build_call(Method::PUT, "/v1/manifest")
                .body(body.clone()),
        )
    };
    let (client, issued) = issue_token(&follower.client, json!({"admin": true})).await;
    client.get("/v1/tokens").await.expect_status(200);
    cluster.commit_command(create_revocation(&issued));
    let reply = publish_edition(&client).await;
    assert_eq!(get_serial(), serial);
    reply.expect_problem(401, "unauthenticated");
    publish_edition(&follower.client).await;
    assert_eq!(get_serial(), serial + 1);
}

#[tokio::test]
async fn waiting_call_gets_no_signature_after_the_revocation_of_its_token() {
    let (cluster, leader, _) = Cluster::start(Default::default()).await;
    let (client, issued) = issue_token(&leader.client, json!({})).await;
    let body = create_dsse_body("release");
    let (reply, ()) = tokio::join!(client.submit_request("group-0", "key", &body, 300), async {
        cluster.wait_until_pending(1).await;
        let page = leader.client.get("/v1/requests").await.json;
        cluster.commit_command(create_revocation(&issued));
        cluster.sign_request(get_id(&page["items"][0]));
    });
    assert_eq!(reply.json.get("signature"), None);
}

#[tokio::test]
async fn revoked_token_reads_no_status_on_a_lagging_gateway_that_has_a_leader() {
    let (_cluster, leader, follower) = Cluster::start(Default::default()).await;
    let (client, issued) = issue_token(&follower.client, json!({})).await;
    client.get("/v1/status").await.expect_status(200);
    let _barrier_guard = follower.replica.barrier_lock.lock().await;
    revoke_token(&leader.client, &issued)
        .await
        .expect_status(204);
    client
        .get("/v1/status")
        .await
        .expect_problem(503, "unavailable");
}

/// The token check needs a leader, even if the edition has the address that would end the outage.
#[tokio::test]
#[should_panic(expected = "known issue: no edition is published without a leader")]
async fn known_issue_publication_needs_a_leader() {
    let (cluster, _leader, follower) = Cluster::start(Default::default()).await;
    let get_serial = || cluster.manifest.borrow().get_document().serial;
    let (serial, body) = (get_serial(), sign_next_edition(&cluster));
    (follower.replica.is_partitioned).store(true, Ordering::Relaxed);
    let call = follower.client.build_call(Method::PUT, "/v1/manifest");
    let reply = Reply::fetch(call.body(body)).await;
    if get_serial() == serial {
        let detail = reply.expect_problem(503, "unavailable");
        assert!(detail.contains("no leader is known"), "{detail}");
        panic!("known issue: no edition is published without a leader");
    }
}

const DAY_MS: i64 = 86_400_000;

/// Gives `gateway` two peers, whose clocks are ahead of its own by `offsets_ms`, or unknown.
fn set_peer_clocks(gateway: &Gateway, offsets_ms: [Option<i64>; 2]) {
    let peer_keys = [1, 2].map(|byte| frostproof_protocol::PublicKey([byte; 32]));
    gateway.clock.set_peers(peer_keys.into_iter());
    gateway.replica.voter_count.store(3, Ordering::Relaxed);
    for (key, offset_ms) in peer_keys.iter().zip(offsets_ms) {
        if let Some(offset_ms) = offset_ms {
            let unix_ms = get_unix_ms().saturating_add_signed(offset_ms);
            (gateway.clock).record_answer(key, gateway.clock.get_monotonic_ms(), unix_ms);
        }
    }
}

#[tokio::test]
async fn lifetime_starts_at_the_time_of_the_majority() {
    let (_cluster, leader, _) = Cluster::start(Default::default()).await;
    for offset_ms in [-DAY_MS, -50_000] {
        set_peer_clocks(&leader, [Some(offset_ms); 2]);
        let (_, issued) = issue_token(&leader.client, json!({"expires_in_seconds": 5})).await;
        let created_at_unix_ms = issued["created_at_unix_ms"].as_u64().unwrap();
        assert_eq!(issued["expires_at_unix_ms"], created_at_unix_ms + 5000);
        assert!(created_at_unix_ms < get_unix_ms().saturating_add_signed(offset_ms / 2));
    }
}

#[tokio::test]
async fn no_lifetime_starts_without_an_agreeing_majority_of_clocks() {
    let (_cluster, leader, follower) = Cluster::start(Default::default()).await;
    let check_refusal = async |gateway: &Gateway, offset_ms| {
        set_peer_clocks(gateway, [offset_ms, None]);
        assert_no_lifetime_starts(gateway).await;
        issue_token(&gateway.client, json!({})).await;
    };
    tokio::join!(
        check_refusal(&leader, None),
        check_refusal(&follower, Some(-DAY_MS))
    );
}

#[tokio::test]
async fn gateway_whose_clock_is_behind_accepts_no_expired_token() {
    let (_cluster, leader, _) = Cluster::start(Default::default()).await;
    let (client, _) = issue_token(&leader.client, json!({"expires_in_seconds": 3600})).await;
    let signer_token = create_signer_token(&derive_node_key("signer-0"), get_unix_ms());
    set_peer_clocks(&leader, [Some(DAY_MS), None]);
    (client.get("/v1/groups").await).expect_problem(503, "unavailable");
    set_peer_clocks(&leader, [Some(DAY_MS); 2]);
    (client.get("/v1/groups").await).expect_problem(401, "unauthenticated");
    let signer = client.with_token(&signer_token);
    let detail = (signer.get("/v1/signer/manifest").await).expect_problem(401, "unauthenticated");
    assert!(detail.contains("check the clock"), "{detail}");
}

#[tokio::test]
async fn token_that_has_expired_by_one_clock_gets_no_final_rejection() {
    let (_cluster, leader, _) = Cluster::start(Default::default()).await;
    set_peer_clocks(&leader, [Some(-59_000); 2]);
    let (client, issued) = issue_token(&leader.client, json!({"expires_in_seconds": 58})).await;
    let reply = client.get("/v1/groups").await;
    assert!(issued["expires_at_unix_ms"].as_u64().unwrap() < get_unix_ms());
    assert!(reply.expect_problem(503, "unavailable").contains("clocks"));
}

#[tokio::test]
async fn lifetime_needs_no_clock_of_a_gateway_that_has_not_joined() {
    let (_cluster, leader, _) = Cluster::start(Default::default()).await;
    set_peer_clocks(&leader, [None; 2]);
    leader.replica.voter_count.store(1, Ordering::Relaxed);
    let (client, _) = issue_token(&leader.client, json!({"expires_in_seconds": 3600})).await;
    client.get("/v1/groups").await.expect_status(200);
}

async fn assert_no_lifetime_starts(gateway: &Gateway) {
    let body = json!({"name": "test", "groups": null, "expires_in_seconds": 5});
    let reply = gateway.client.post("/v1/tokens", body).await;
    assert!(reply.expect_problem(503, "unavailable").contains("clocks"));
}

#[tokio::test]
async fn learner_beside_a_sole_voter_starts_no_lifetime_by_its_own_clock() {
    let (_cluster, _, learner) = Cluster::start(Default::default()).await;
    set_peer_clocks(&learner, [None; 2]);
    learner.replica.voter_count.store(1, Ordering::Relaxed);
    assert_no_lifetime_starts(&learner).await;
}

#[tokio::test]
async fn lifetime_during_an_upgrade_needs_only_the_known_clocks_to_agree() {
    let cluster = Cluster::with_command_version(2);
    let (_cluster, leader, _) = cluster.start_gateways(Default::default()).await;
    set_peer_clocks(&leader, [None; 2]);
    let (client, _) = issue_token(&leader.client, json!({"expires_in_seconds": 3600})).await;
    client.get("/v1/groups").await.expect_status(200);
    set_peer_clocks(&leader, [Some(-DAY_MS), None]);
    assert_no_lifetime_starts(&leader).await;
}

/// Returns a follower that has read no other clock, and its client with an expired token.
async fn start_with_expired_token(command_version: u32) -> (Cluster, Gateway, Client) {
    let cluster = Cluster::with_command_version(command_version);
    let (cluster, leader, follower) = cluster.start_gateways(Default::default()).await;
    let (client, issued) = issue_token(&leader.client, json!({"expires_in_seconds": 3600})).await;
    // The clocks of the majority are a day ahead, and only the leader has read them.
    set_peer_clocks(&leader, [Some(DAY_MS); 2]);
    set_peer_clocks(&follower, [None; 2]);
    (client.get("/v1/groups").await).expect_problem(401, "unauthenticated");
    let client = (follower.client).with_token(issued["token"].as_str().unwrap());
    (cluster, follower, client)
}

#[tokio::test]
async fn gateway_without_clock_readings_accepts_no_expired_token() {
    let (cluster, follower, client) = start_with_expired_token(3).await;
    cluster.replicate_log();
    let replies = tokio::join!(client.get("/v1/groups"), client.get("/v1/status"));
    for reply in [replies.0, replies.1] {
        assert!(reply.expect_problem(503, "unavailable").contains("clock"));
    }
    follower.client.get("/v1/groups").await.expect_status(200);
    set_peer_clocks(&follower, [Some(DAY_MS); 2]);
    (client.get("/v1/groups").await).expect_problem(401, "unauthenticated");
}

#[tokio::test]
async fn resumed_gateway_accepts_no_expired_token() {
    let (_cluster, leader, _) = Cluster::start(Default::default()).await;
    set_peer_clocks(&leader, [Some(0); 2]);
    let (client, _) = issue_token(&leader.client, json!({"expires_in_seconds": 3600})).await;
    let unix_ms = frostproof_node::get_unix_ms() + DAY_MS as u64;
    (leader.clock).record_announced_time(&frostproof_protocol::PublicKey([0; 32]), unix_ms);
    (client.get("/v1/groups").await).expect_problem(503, "unavailable");
}

#[tokio::test]
async fn token_stays_valid_when_an_edition_replaces_all_other_gateways() {
    let (_cluster, leader, _) = Cluster::start(Default::default()).await;
    set_peer_clocks(&leader, [Some(0); 2]);
    let (client, _) = issue_token(&leader.client, json!({"expires_in_seconds": 3600})).await;
    let added_keys = [3, 4].map(|byte| frostproof_protocol::PublicKey([byte; 32]));
    leader.clock.set_peers(added_keys.into_iter());
    client.get("/v1/groups").await.expect_status(200);
}

/// Returns the status that a valid token gets once an edition lists only a new peer.
async fn get_status_after_replacement(
    offsets_ms: [Option<i64>; 2],
    prepare: impl FnOnce(&Gateway),
) -> u16 {
    let (_cluster, leader, _) = Cluster::start(Default::default()).await;
    let (client, _) = issue_token(&leader.client, json!({"expires_in_seconds": 3600})).await;
    set_peer_clocks(&leader, offsets_ms);
    prepare(&leader);
    let added_key = frostproof_protocol::PublicKey([3; 32]);
    leader.clock.set_peers([added_key].into_iter());
    client.get("/v1/groups").await.status
}

#[tokio::test]
async fn wrong_clock_of_a_removed_gateway_rejects_no_token() {
    let remove_peers = |leader: &Gateway| {
        leader.clock.set_peers(std::iter::empty());
        leader.replica.voter_count.store(1, Ordering::Relaxed);
    };
    let status = get_status_after_replacement([None, Some(DAY_MS)], remove_peers).await;
    assert_eq!(status, 200);
}

#[tokio::test]
async fn outvoted_clock_of_a_replaced_gateway_rejects_no_token() {
    let status = get_status_after_replacement([Some(0), Some(DAY_MS)], |_| ()).await;
    assert_eq!(status, 200);
}

/// After a restart, the gateway has no `address` of the voters that the edition has replaced.
#[tokio::test]
async fn restarted_gateway_checks_an_expiry_by_the_clock_of_a_replaced_voter() {
    let announce_time = |leader: &Gateway| {
        let replaced_key = frostproof_protocol::PublicKey([9; 32]);
        (leader.clock).record_announced_time(&replaced_key, frostproof_node::get_unix_ms());
    };
    let status = get_status_after_replacement([None; 2], announce_time).await;
    assert_eq!(status, 200);
}

#[tokio::test]
#[should_panic(expected = "known issue: an expired token was accepted")]
async fn known_issue_gateway_among_gateways_of_release_0_2_accepts_an_expired_token() {
    let (_cluster, _follower, client) = start_with_expired_token(2).await;
    let status = client.get("/v1/groups").await.status;
    assert_ne!(status, 200, "known issue: an expired token was accepted");
}

#[tokio::test]
#[should_panic(expected = "known issue: an expired token was accepted")]
async fn known_issue_sole_voter_without_clock_readings_accepts_an_expired_token() {
    let (_cluster, leader, _) = Cluster::start(Default::default()).await;
    let (client, _) = issue_token(&leader.client, json!({"expires_in_seconds": 3600})).await;
    set_peer_clocks(&leader, [Some(DAY_MS); 2]);
    (client.get("/v1/groups").await).expect_problem(401, "unauthenticated");
    // As after a restart while the learners are down.
    leader.clock.set_peers(std::iter::empty());
    set_peer_clocks(&leader, [None; 2]);
    leader.replica.voter_count.store(1, Ordering::Relaxed);
    let status = client.get("/v1/groups").await.status;
    assert_ne!(status, 200, "known issue: an expired token was accepted");
}
