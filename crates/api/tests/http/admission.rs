use frostproof_api::{AdmissionLimits, HttpOptions};
use serde_json::json;

use crate::cluster::*;

async fn start_cluster(admission: AdmissionLimits) -> (Cluster, Gateway, Gateway) {
    Cluster::start(HttpOptions {
        admission,
        ..Default::default()
    })
    .await
}

#[tokio::test]
async fn full_group_rejects_new_requests_but_not_retries_or_other_groups() {
    let (cluster, leader, _) = start_cluster(AdmissionLimits {
        max_pending_requests_per_group: 1,
        ..Default::default()
    })
    .await;
    let (client, body) = (&leader.client, create_dsse_body("release"));
    let first = client
        .submit_request("group-0", "first", &body, 0)
        .await
        .expect_status(202);
    client
        .submit_request("group-0", "second", &body, 0)
        .await
        .expect_problem(429, "group_overloaded");
    client
        .submit_request("group-0", "first", &body, 0)
        .await
        .expect_status(202);
    client
        .submit_request("group-1", "first", &body, 0)
        .await
        .expect_status(202);
    cluster.sign_request(get_id(&first));
    client
        .submit_request("group-0", "second", &body, 0)
        .await
        .expect_status(202);
    let metrics = client.get("/metrics").await.text;
    assert!(
        metrics.contains("frostproof_http_rejected_requests_total{status=\"429\"} 1\n"),
        "{metrics}"
    );
}

#[tokio::test]
async fn lagging_gateway_does_not_reject_retry_when_full() {
    let (cluster, leader, follower) = start_cluster(AdmissionLimits {
        max_pending_requests: 1,
        ..Default::default()
    })
    .await;
    let body = create_dsse_body("release");
    let first = leader
        .client
        .submit_request("group-0", "first", &body, 0)
        .await
        .expect_status(202);
    cluster.replicate_log();
    cluster.sign_request(get_id(&first));
    leader
        .client
        .submit_request("group-0", "second", &body, 0)
        .await
        .expect_status(202);
    follower
        .client
        .submit_request("group-0", "second", &body, 0)
        .await
        .expect_status(202);
    follower
        .client
        .submit_request("group-1", "third", &body, 0)
        .await
        .expect_problem(429, "overloaded");
}

#[tokio::test]
async fn counts_proposals_in_flight() {
    let (cluster, leader, _) = start_cluster(AdmissionLimits {
        max_pending_requests: 10,
        ..Default::default()
    })
    .await;
    let item = merge_fields(create_dsse_body("release"), json!({"group": "group-0"}));
    let reply = leader
        .client
        .post("/v1/batches", json!({"requests": vec![item; 50]}))
        .await;
    assert_eq!(reply.headers["retry-after"], "1");
    assert_eq!(reply.json["results"][10]["status"], 429);
    assert_eq!(cluster.reader.get_totals().accepted_count, 10);
}

#[tokio::test]
async fn stops_accepting_before_disk_fills() {
    let (_cluster, leader, _) = start_cluster(AdmissionLimits {
        min_free_disk_bytes: u64::MAX,
        ..Default::default()
    })
    .await;
    let reply = leader
        .client
        .submit_request("group-0", "key", &create_dsse_body("release"), 0)
        .await;
    reply.expect_problem(503, "disk_full");
}

#[tokio::test]
async fn body_budget_rejects_large_bodies_only_and_is_released() {
    let options = HttpOptions {
        max_buffered_body_bytes: 200_000,
        ..Default::default()
    };
    let (_cluster, leader, _) = Cluster::start(options).await;
    for (payload_bytes, status) in [(300_000, 503), (10, 202), (140_000, 202), (140_000, 202)] {
        let body = create_dsse_body(vec![0; payload_bytes]);
        leader
            .client
            .post("/v1/groups/group-0/requests", body)
            .await
            .expect_status(status);
    }
}
