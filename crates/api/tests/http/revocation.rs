//! Calls that follow or overlap a revocation, at a gateway that has not applied it.

use std::{
    sync::atomic::Ordering,
    time::{Duration, Instant},
};

use frostproof_api::{AdmissionLimits, HttpOptions};
use reqwest::Method;
use serde_json::json;

use crate::{
    cluster::*,
    tokens::{create_revocation, issue_token, revoke_token},
};

#[tokio::test]
async fn no_operation_serves_a_token_after_its_revocation() {
    let (cluster, leader, follower) = Cluster::start(Default::default()).await;
    let body = create_dsse_body("release");
    let request = leader.client.submit_request("group-0", "key", &body, 0);
    let request = request.await.expect_status(202);
    cluster.sign_request(get_id(&request));
    let document = leader.client.get("/openapi.json").await.json;
    let mut operation_count = 0;
    for (path, operations) in document["paths"].as_object().unwrap() {
        let path = (path.replace("{id}", get_id(&request))).replace("{group}", "group-0");
        for (method, operation) in operations.as_object().unwrap() {
            if operation.get("security").is_some() {
                continue;
            }
            let (client, issued) = issue_token(&follower.client, json!({"admin": true})).await;
            cluster.replicate_log();
            cluster.commit_command(create_revocation(&issued));
            let call = client.build_call(method.to_uppercase().parse().unwrap(), &path);
            let reply = Reply::fetch(call).await;
            assert_eq!(reply.status, 401, "{method} {path}: {}", reply.text);
            operation_count += 1;
        }
    }
    assert!(operation_count >= 20, "{operation_count}");
}

#[tokio::test]
async fn no_replay_or_rejection_reaches_a_token_after_its_revocation() {
    let options = HttpOptions {
        admission: AdmissionLimits {
            max_pending_requests_per_group: 1,
            ..Default::default()
        },
        ..Default::default()
    };
    let (cluster, leader, follower) = Cluster::start(options).await;
    let body = create_dsse_body("release");
    for key in ["signed", "pending"] {
        let request = leader.client.submit_request("group-0", key, &body, 0);
        let request = request.await.expect_status(202);
        if key == "signed" {
            cluster.sign_request(get_id(&request));
        }
    }
    let create_batch = |keys: &[(&str, &str)]| {
        let items = keys.iter().map(|(group, key)| {
            merge_fields(
                body.clone(),
                json!({"group": group, "idempotency_key": key}),
            )
        });
        json!({"requests": Vec::from_iter(items)})
    };
    let mixed_batch = create_batch(&[
        ("group-0", "signed"),
        ("group-1", "new"),
        ("unknown", "new"),
    ]);
    let (single, batches) = ("/v1/groups/group-0/requests", "/v1/batches");
    for (path, key, body, valid_status) in [
        (single, Some("signed"), &body, 200),
        (single, Some("pending"), &body, 202),
        (single, Some("signed"), &create_dsse_body("other"), 422),
        (single, Some("new"), &body, 429),
        (single, None, &body, 429),
        (single, None, &json!({}), 400),
        ("/v1/groups/group-0/requests?wait=x", None, &body, 400),
        ("/v1/groups/group-1/requests", None, &body, 403),
        ("/v1/groups/unknown/requests", None, &body, 404),
        (batches, None, &mixed_batch, 200),
        (batches, None, &create_batch(&[]), 200),
        (batches, None, &json!({"requests": [{}]}), 200),
        (batches, None, &json!({}), 400),
    ] {
        let (client, issued) = issue_token(&follower.client, json!({"groups": ["group-0"]})).await;
        let send_call = async || {
            let call = client.build_call(Method::POST, path).body(body.to_string());
            let call = key
                .iter()
                .fold(call, |call, key| call.header("Idempotency-Key", *key));
            let reply = Reply::fetch(call).await;
            (reply.status, reply.text)
        };
        let (status, text) = send_call().await;
        assert_eq!(status, valid_status, "{path} {key:?} {body}: {text}");
        cluster.commit_command(create_revocation(&issued));
        let (status, text) = send_call().await;
        assert_eq!(status, 401, "{path} {key:?} {body}: {text}");
    }
}

#[tokio::test]
async fn new_submission_waits_for_no_barrier() {
    let (_cluster, _leader, follower) = Cluster::start(Default::default()).await;
    let _barrier_guard = follower.replica.barrier_lock.lock().await;
    let body = create_dsse_body("release");
    let reply = follower.client.submit_request("group-0", "key", &body, 0);
    reply.await.expect_status(202);
}

#[tokio::test]
async fn repeated_submission_waits_for_no_earlier_barrier() {
    let (_cluster, leader, _) = Cluster::start(Default::default()).await;
    let body = create_dsse_body("release");
    let submit = || leader.client.submit_request("group-0", "key", &body, 0);
    submit().await.expect_status(202);
    let barrier_guard = leader.replica.barrier_lock.lock().await;
    let mut counts = leader.replica.started_barrier_count.subscribe();
    let initial_count = *counts.borrow();
    let mut wait_for_barriers = async |count| {
        drop(
            counts
                .wait_for(|total| *total >= initial_count + count)
                .await,
        );
    };
    let repeat_beside_the_first = async {
        wait_for_barriers(1).await;
        let release_barriers = async {
            wait_for_barriers(2).await;
            drop(barrier_guard);
        };
        tokio::join!(submit(), release_barriers).0
    };
    let (first, second) = tokio::join!(submit(), repeat_beside_the_first);
    assert_eq!([first.status, second.status], [202; 2]);
}

#[tokio::test]
async fn gateway_that_applies_nothing_stops_accepting_requests() {
    let (_cluster, _leader, follower) = Cluster::start(Default::default()).await;
    let _barrier_guard = follower.replica.barrier_lock.lock().await;
    let (path, body) = ("/v1/groups/group-0/requests", create_dsse_body("release"));
    let submit_until_rejected = async {
        loop {
            let reply = follower.client.post(path, &body).await;
            if reply.status != 202 {
                return reply;
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    let reply = tokio::time::timeout(Duration::from_secs(60), submit_until_rejected).await;
    reply.unwrap().expect_problem(503, "unavailable");
}

#[tokio::test]
async fn command_that_is_repeated_after_the_revocation_gets_the_result_of_its_first_copy() {
    let (_cluster, leader, follower) = Cluster::start(Default::default()).await;
    let (_, other_token) = issue_token(&leader.client, json!({})).await;
    let body = create_dsse_body("release");
    let request = leader.client.submit_request("group-0", "key", &body, 0);
    let cancel_path = format!("/v1/requests/{}/cancel", get_id(&request.await.json));
    let revoke_path = format!("/v1/tokens/{}", get_id(&other_token));
    for (method, path, body, expected_status) in [
        (
            Method::POST,
            "/v1/groups/group-0/requests",
            body.clone(),
            202,
        ),
        (Method::POST, &cancel_path, json!(null), 409),
        (
            Method::POST,
            "/v1/tokens",
            json!({"name": "new", "groups": null}),
            201,
        ),
        (Method::DELETE, &revoke_path, json!(null), 204),
    ] {
        let (client, issued) = issue_token(&follower.client, json!({"admin": true})).await;
        *follower.replica.intervening_command.lock().unwrap() = Some(create_revocation(&issued));
        let reply = Reply::fetch(client.build_call(method, path).body(body.to_string())).await;
        assert_eq!(reply.expect_status(expected_status).get("replayed"), None);
        (client.get("/v1/status").await).expect_problem(401, "unauthenticated");
    }
}

#[tokio::test]
async fn revoked_token_reads_nothing_from_a_gateway_without_a_leader() {
    let (_cluster, leader, follower) = Cluster::start(Default::default()).await;
    let (client, issued) = issue_token(&follower.client, json!({})).await;
    client.get("/v1/status").await.expect_status(200);
    (follower.replica.is_partitioned).store(true, Ordering::Relaxed);
    (revoke_token(&leader.client, &issued).await).expect_status(204);
    for path in ["/v1/status", "/metrics"] {
        client.get(path).await.expect_problem(503, "unavailable");
    }
}

#[tokio::test]
async fn revocation_outlasts_the_leases_of_release_0_3() {
    let cluster = Cluster::with_command_version(3);
    let (_cluster, leader, _) = cluster.start_gateways(Default::default()).await;
    let (_, issued) = issue_token(&leader.client, json!({})).await;
    let started_at = Instant::now();
    (revoke_token(&leader.client, &issued).await).expect_status(204);
    assert!(started_at.elapsed() > Duration::from_secs(1));
}

#[tokio::test(flavor = "multi_thread")]
async fn queued_list_shows_no_request_that_follows_the_revocation_of_its_token() {
    let (cluster, leader, _) = Cluster::start(Default::default()).await;
    let item = merge_fields(create_dsse_body("earlier"), json!({"group": "group-0"}));
    let batch = json!({"requests": vec![item; 500]});
    (leader.client.post("/v1/batches", batch).await).expect_status(200);
    let (client, issued) = issue_token(&leader.client, json!({})).await;
    let mut calls = tokio::task::JoinSet::new();
    for client in std::iter::repeat_n(client, 200) {
        calls.spawn(async move {
            let reply = client
                .build_call(Method::GET, "/v1/requests?limit=1000")
                .send();
            reply.await?.text().await
        });
    }
    assert!((calls.join_next().await.unwrap().unwrap().unwrap()).contains("items"));
    cluster.commit_command(create_revocation(&issued));
    let body = create_dsse_body("later");
    let reply = leader
        .client
        .submit_request("group-1", "later-key", &body, 0);
    reply.await.expect_status(202);
    // The gateway may close a connection whose token is revoked.
    let texts = calls.join_all().await.into_iter().flatten();
    assert_eq!(texts.filter(|text| text.contains("later-key")).count(), 0);
}

#[tokio::test]
async fn waiting_read_gets_its_result_after_the_expiry_of_its_token() {
    let (cluster, leader, _) = Cluster::start(Default::default()).await;
    let body = create_dsse_body("release");
    // A call that arrives after the expiry gets 401 before the signature, and is repeated with a longer lifetime.
    for lifetime_seconds in [2, 4, 8, 16, 32] {
        let key = lifetime_seconds.to_string();
        let request = leader.client.submit_request("group-0", &key, &body, 0);
        let request = request.await.expect_status(202);
        let limits = json!({"expires_in_seconds": lifetime_seconds});
        let (client, _) = issue_token(&leader.client, limits).await;
        let path = format!("/v1/requests/{}?wait=300", get_id(&request));
        let mut call = std::pin::pin!(client.get(&path));
        let wait_for_expiry = async {
            while client.get("/v1/requests").await.status != 401 {
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
            tokio::time::sleep(Duration::from_millis(250 * lifetime_seconds)).await;
        };
        tokio::select! {
            _ = &mut call => continue,
            () = wait_for_expiry => {}
        }
        cluster.sign_request(get_id(&request));
        call.await.expect_status(200);
        return;
    }
    panic!("no call arrived before the expiry of its token");
}
