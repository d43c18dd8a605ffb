use std::time::Duration;

use frostproof_node::get_unix_ms;
use frostproof_protocol::Hash;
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

#[tokio::test]
async fn publication_does_not_start_after_the_revocation_of_its_token() {
    let (cluster, _leader, follower) = Cluster::start(Default::default()).await;
    let get_serial = || cluster.manifest.borrow().get_document().serial;
    let (serial, mut document) = (
        get_serial(),
        cluster.manifest.borrow().get_document().clone(),
    );
    document.serial += 1;
    let publish_edition = |client: &Client| {
        let call = client.build_call(Method::PUT, "/v1/manifest");
        Reply::fetch(call.body(json!(document).to_string()))
    };
    let (client, issued) = issue_token(&follower.client, json!({"admin": true})).await;
    client.get("/v1/tokens").await.expect_status(200);
    cluster.commit_command(create_revocation(&issued));
    let reply = publish_edition(&client).await;
    assert_eq!(get_serial(), serial);
    reply.expect_problem(401, "unauthenticated");
    publish_edition(&follower.client).await.expect_status(200);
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

/// The follower has applied no tick, and its clock says that the token is valid, as after a suspension.
#[tokio::test]
async fn running_time_ends_a_token_at_a_lagging_gateway() {
    for is_submission in [false, true] {
        let (cluster, leader, follower) = Cluster::start(Default::default()).await;
        let (_, issued) = issue_token(&leader.client, json!({"expires_in_seconds": 600})).await;
        let client = follower
            .client
            .with_token(issued["token"].as_str().unwrap());
        client.get("/v1/groups").await.expect_status(200);
        cluster.commit_command(Command::StartRunningTime {
            local: Default::default(),
            unix_ms: 0,
        });
        for index in 0..60 {
            cluster.commit_command(Command::Tick {
                expected_running_ms: 1 + 10_000 * index,
                elapsed_ms: 10_000,
                unix_ms: 0,
            });
        }
        let body = create_dsse_body("release");
        let reply = match is_submission {
            true => client.submit_request("group-0", "key", &body, 0).await,
            false => client.get("/v1/groups").await,
        };
        reply.expect_problem(401, "unauthenticated");
        let page = leader.client.get("/v1/requests").await.expect_status(200);
        assert_eq!(page["items"], json!([]));
    }
}
