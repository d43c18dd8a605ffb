//! Repeated calls on gateways whose state or manifest differs from the others'.

use std::sync::atomic::Ordering;

use frostproof_protocol::{Manifest, ManifestDocument};
use frostproof_store::Command;
use serde_json::json;
use tokio::sync::watch;

use crate::cluster::*;

/// Starts the follower again, with a manifest that the leader does not have.
async fn restart_follower(
    cluster: &mut Cluster,
    edit: impl FnOnce(&mut ManifestDocument),
) -> Gateway {
    let mut document = cluster.manifest.borrow().get_document().clone();
    edit(&mut document);
    cluster.manifest = watch::Sender::new(Manifest::new(document).unwrap().into());
    let config = frostproof_api::HttpConfig {
        listen: ([127, 0, 0, 1], 0).into(),
        options: Default::default(),
    };
    let follower = cluster.start_gateway(1, config).await.unwrap();
    // It now holds a lease, so it serves the next call from its lagging state.
    follower.client.get("/v1/tokens").await.expect_status(200);
    follower
}

#[tokio::test]
async fn lagging_gateway_never_answers_pending_after_another_answered_signed() {
    let (cluster, leader, follower) = Cluster::start(Default::default()).await;
    let body = create_dsse_body("release");
    let sign_on_leader_only = async |key| {
        let submit = || leader.client.submit_request("group-0", key, &body, 0);
        let request = submit().await.expect_status(202);
        cluster.replicate_log();
        cluster.sign_request(get_id(&request));
        submit().await.expect_status(200)
    };
    let expected = sign_on_leader_only("single").await;
    let reply = follower
        .client
        .submit_request("group-0", "single", &body, 0)
        .await;
    assert_eq!(reply.expect_status(200), expected);

    let expected = sign_on_leader_only("item").await;
    let item = merge_fields(
        body.clone(),
        json!({"group": "group-0", "idempotency_key": "item"}),
    );
    let reply = follower
        .client
        .post("/v1/batches", json!({"requests": [item]}))
        .await;
    assert_eq!(reply.json["results"][0], expected);

    sign_on_leader_only("partition").await;
    follower
        .replica
        .is_partitioned
        .store(true, Ordering::Relaxed);
    let reply = follower
        .client
        .submit_request("group-0", "partition", &body, 0)
        .await;
    reply.expect_problem(503, "unavailable");
}

#[tokio::test]
async fn second_of_two_calls_with_equal_content_and_time_is_replayed() {
    let (_cluster, leader, _) = Cluster::start(Default::default()).await;
    leader.replica.is_racing.store(true, Ordering::Relaxed);
    let token = leader.client.issue_token(json!(["group-0"])).await;
    let client = leader.client.with_token(token["token"].as_str().unwrap());
    let reply = client
        .submit_request("group-0", "key", &create_dsse_body("release"), 0)
        .await;
    let request = reply.expect_status(202);
    assert_eq!(
        (&request["replayed"], &request["token_id"]),
        (&json!(true), &token["id"])
    );
}

#[tokio::test]
async fn call_that_loses_a_race_at_a_lagging_gateway_is_replayed() {
    let (_cluster, _leader, follower) = Cluster::start(Default::default()).await;
    follower.replica.is_racing.store(true, Ordering::Relaxed);
    let body = create_dsse_body("release");
    let reply = follower.client.submit_request("group-0", "key", &body, 0);
    assert_eq!(reply.await.expect_status(202)["replayed"], json!(true));
}

#[tokio::test]
async fn gateway_with_older_manifest_gives_no_final_answer_for_a_stored_key() {
    let (mut cluster, leader, _) = Cluster::start(Default::default()).await;
    let follower = restart_follower(&mut cluster, |document| drop(document.groups.remove(0))).await;
    let body = create_dsse_body("release");
    let reply = follower
        .client
        .submit_request("group-0", "key", &body, 0)
        .await;
    reply.expect_problem(404, "group_not_found");
    leader
        .client
        .submit_request("group-0", "key", &body, 0)
        .await
        .expect_status(202);
    for reply in [
        follower
            .client
            .submit_request("group-0", "key", &body, 0)
            .await,
        follower
            .client
            .submit_request("group-0", "new", &body, 0)
            .await,
        follower.client.get("/v1/requests?group=group-0").await,
        follower.client.get("/v1/groups/group-0/public-key").await,
    ] {
        reply.expect_problem(503, "manifest_mismatch");
    }
}

#[tokio::test]
async fn gateway_whose_manifest_changes_a_group_key_serves_nothing_of_that_group() {
    for has_origin in [false, true] {
        let (mut cluster, leader, _) = Cluster::start(Default::default()).await;
        let follower = restart_follower(&mut cluster, |document| {
            document.groups[0].id = document.groups.remove(0).id.clone();
            frostproof_evidence::fixture::enroll_signers(document);
        })
        .await;
        let body = create_dsse_body("release");
        leader
            .replica
            .omits_origin
            .store(!has_origin, Ordering::Relaxed);
        let request = leader
            .client
            .submit_request("group-0", "key", &body, 0)
            .await
            .expect_status(202);
        cluster.sign_request(get_id(&request));
        // With an origin, the store itself refuses the request of a gateway that lags.
        if !has_origin {
            cluster.replicate_log();
        }
        for reply in [
            follower
                .client
                .submit_request("group-0", "new", &body, 0)
                .await,
            follower
                .client
                .submit_request("group-0", "key", &body, 0)
                .await,
            follower.client.get_request(&request).await,
            follower.client.get("/v1/requests").await,
            follower.client.get("/v1/groups/group-0/public-key").await,
        ] {
            let detail = reply.expect_problem(503, "manifest_mismatch");
            assert!(detail.contains("another key"), "{detail}");
        }
        assert_eq!(cluster.reader.get_totals().accepted_count, 1);
        leader.client.get_request(&request).await.expect_status(200);
    }
}

#[tokio::test]
async fn lagging_gateway_with_another_manifest_neither_denies_nor_misreports_a_used_group() {
    let body = create_dsse_body("release");
    let calls = [
        ("/v1/groups", None),
        ("/v1/groups/group-0", None),
        ("/v1/groups/group-0/public-key", None),
        ("/v1/groups/group-0/requests", Some(body.clone())),
        (
            "/v1/tokens",
            Some(json!({"name": "ci", "groups": ["group-0"]})),
        ),
    ];
    for is_redefined in [false, true] {
        for (path, call_body) in &calls {
            let (mut cluster, leader, _) = Cluster::start(Default::default()).await;
            let follower = restart_follower(&mut cluster, |document| {
                let removed = document.groups.remove(0);
                if is_redefined {
                    document.groups[0].id = removed.id.clone();
                    frostproof_evidence::fixture::enroll_signers(document);
                }
            })
            .await;
            let reply = leader.client.submit_request("group-0", "key", &body, 0);
            reply.await.expect_status(202);
            let reply = match call_body {
                Some(body) => follower.client.post(path, body).await,
                None => follower.client.get(path).await,
            };
            assert_eq!(
                reply.json["code"], "manifest_mismatch",
                "{path}, {is_redefined}"
            );
        }
    }
}

#[tokio::test]
async fn gateway_without_a_leader_serves_only_keys_that_its_store_has_bound() {
    let (cluster, leader, follower) = Cluster::start(Default::default()).await;
    let body = create_dsse_body("release");
    let reply = leader.client.submit_request("group-0", "key", &body, 0);
    reply.await.expect_status(202);
    cluster.replicate_log();
    (follower.replica.is_partitioned).store(true, Ordering::Relaxed);
    for (group, status) in [("group-0", 200), ("group-1", 503), ("added", 503)] {
        let path = format!("/v1/groups/{group}/public-key");
        follower.client.get(&path).await.expect_status(status);
    }
    // An empty store knows no token.
    let reply = follower
        .client
        .with_token("unknown")
        .get("/v1/status")
        .await;
    let detail = reply.expect_problem(503, "unavailable");
    assert!(detail.contains("waiting for peer gateway-0"), "{detail}");
}

#[tokio::test]
async fn wait_on_a_gateway_that_cannot_read_its_store_is_not_reported_as_pending() {
    let (cluster, _leader, follower) = Cluster::start(Default::default()).await;
    cluster.fail_follower_reads();
    let path = "/v1/groups/group-0/requests?wait=300";
    let reply = follower
        .client
        .post(path, create_dsse_body("release"))
        .await;
    reply.expect_problem(503, "unavailable");
}

#[tokio::test]
async fn status_reports_whether_retention_has_deleted_a_request() {
    let (cluster, leader, _follower) = Cluster::start(Default::default()).await;
    let body = create_dsse_body("release");
    let reply = (leader.client.submit_request("group-0", "key", &body, 0)).await;
    cluster.sign_request(get_id(&reply.expect_status(202)));
    let fetch_status = async || leader.client.get("/v1/status").await.expect_status(200);
    assert_eq!(fetch_status().await["has_deleted_requests"], false);
    cluster.commit_command(Command::PruneExpired {
        end_sequence: u64::MAX,
        policy_revision: 0,
    });
    assert_eq!(fetch_status().await["has_deleted_requests"], true);
}

#[tokio::test]
async fn lagging_gateway_never_answers_from_a_deleted_request_whose_key_was_reused() {
    for call in ["get", "submit", "cancel"] {
        let (cluster, leader, follower) = Cluster::start(Default::default()).await;
        let submit = async |gateway: &Gateway, payload| {
            let body = create_dsse_body(payload);
            (gateway.client.submit_request("group-0", "key", &body, 0)).await
        };
        let deleted = submit(&leader, "old").await.expect_status(202);
        cluster.sign_request(get_id(&deleted));
        // The follower applies the outcome, and renews its lease.
        follower.client.get("/v1/tokens").await.expect_status(200);
        cluster.commit_command(Command::PruneExpired {
            end_sequence: u64::MAX,
            policy_revision: 0,
        });
        let request = submit(&leader, "new").await.expect_status(202);
        let cancel_path = format!("/v1/requests/{}/cancel", get_id(&request));
        let (reply, expected_status) = match call {
            "get" => (follower.client.get_request(&request).await, 202),
            "submit" => (submit(&follower, "new").await, 202),
            _ => (follower.client.post(&cancel_path, "").await, 409),
        };
        reply.expect_status(expected_status);
    }
}
