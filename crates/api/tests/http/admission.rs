use std::sync::atomic::Ordering;

use std::{ops::Range, sync::Arc, time::Duration};

use frostproof_api::{AdmissionLimits, HttpOptions};
use frostproof_store::{ClusterView, Outage, OutageKind, StoreEvent};
use reqwest::Method;
use serde_json::{Value, json};
use tokio::time::timeout;

use crate::cluster::*;

const LARGE_PAYLOAD_BYTES: usize = 500_000;
const TEST_TIMEOUT: Duration = Duration::from_secs(120);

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
async fn rejections_without_a_leader_are_counted() {
    let (_cluster, _leader, follower) = Cluster::start(Default::default()).await;
    let (client, body) = (&follower.client, create_dsse_body("release"));
    (follower.replica.is_partitioned).store(true, Ordering::Relaxed);
    for index in 0..20 {
        let reply = client
            .submit_request("group-0", &index.to_string(), &body, 0)
            .await;
        reply.expect_problem(503, "unavailable");
    }
    (follower.replica.is_partitioned).store(false, Ordering::Relaxed);
    let metrics = client.get("/metrics").await.text;
    let expected_line = "frostproof_http_rejected_requests_total{status=\"503\"} 20\n";
    assert!(metrics.contains(expected_line), "{metrics}");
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
    assert_eq!(reply.json["results"][8]["status"], 429);
    // One request is reserved for each of the two other groups.
    assert_eq!(cluster.reader.get_totals().accepted_count, 8);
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

/// The budget holds one payload of `LARGE_PAYLOAD_BYTES`, and not two.
async fn start_with_small_body_budget() -> (Cluster, Gateway, Gateway) {
    Cluster::start(HttpOptions {
        max_buffered_body_bytes: 2 * LARGE_PAYLOAD_BYTES as u32,
        ..Default::default()
    })
    .await
}

#[tokio::test]
async fn waiting_retries_count_against_the_body_budget() {
    let (cluster, leader, _) = start_with_small_body_budget().await;
    let body = create_dsse_body(vec![0; LARGE_PAYLOAD_BYTES]);
    let submit =
        |wait_seconds| (leader.client).submit_request("group-0", "key", &body, wait_seconds);
    let request = submit(0).await.expect_status(202);

    // Either call may be the one that the budget rejects.
    let wait_for_signature = async {
        loop {
            let reply = submit(300).await;
            if reply.status != 503 {
                return reply.expect_status(200);
            }
        }
    };
    let sign_after_rejection = async {
        // An upload alone fills the budget too, but not for 20 calls in a row.
        let mut rejection_count = 0;
        while rejection_count < 20 {
            let is_rejected = submit(0).await.status == 503;
            rejection_count = if is_rejected { rejection_count + 1 } else { 0 };
        }
        cluster.sign_request(get_id(&request));
    };
    let both = async { tokio::join!(wait_for_signature, sign_after_rejection) };
    (timeout(TEST_TIMEOUT, both).await).expect("a waiting retry holds its part of the budget");
}

#[tokio::test]
async fn unread_responses_count_against_a_budget_until_they_are_dropped() {
    let (cluster, leader, _) = start_with_small_body_budget().await;
    let client = &leader.client;
    let body = create_dsse_body(vec![0; LARGE_PAYLOAD_BYTES]);
    let request = (client.submit_request("group-0", "key", &body, 0).await).expect_status(202);
    cluster.sign_request(get_id(&request));

    let slow_client = create_client_builder()
        .http2_prior_knowledge()
        .http2_initial_stream_window_size(1024);
    let path = format!("/v1/requests/{}", get_id(&request));
    let call = client.build_call(Method::GET, &path).build().unwrap();
    let unread_response = slow_client.build().unwrap().execute(call).await.unwrap();
    assert_eq!(unread_response.status(), 200);
    client.get(&path).await.expect_problem(503, "unavailable");
    client.get("/v1/groups").await.expect_status(200);
    (client.submit_request("group-0", "other", &body, 0).await).expect_status(202);

    drop(unread_response);
    let wait_for_release = async { while client.get(&path).await.status != 200 {} };
    (timeout(TEST_TIMEOUT, wait_for_release).await).expect("the budget is released");
}

#[tokio::test]
async fn repeated_small_batch_completes_although_its_replays_would_fill_the_group() {
    let (cluster, leader, _) = start_cluster(AdmissionLimits {
        max_pending_requests_per_group: 1,
        ..Default::default()
    })
    .await;
    let items = ["a", "b", "c"].map(|key| {
        merge_fields(
            create_dsse_body(key),
            json!({"group": "group-0", "idempotency_key": key}),
        )
    });
    for index in 0..items.len() {
        let reply = leader
            .client
            .post("/v1/batches", json!({"requests": items}))
            .await;
        let result = &reply.json["results"][index];
        assert_eq!(result["status"], 202);
        cluster.sign_request(get_id(result));
    }
}

#[tokio::test]
async fn groups_that_cannot_sign_leave_half_of_the_bytes_to_other_groups() {
    let (cluster, leader, _) = start_cluster(AdmissionLimits {
        max_pending_bytes: 1_000_000,
        ..Default::default()
    })
    .await;
    let outage = Outage {
        state: OutageKind::Silent,
        reason: None,
        since_unix_ms: 1,
    };
    let group = cluster.fixture.manifest.get_group("group-0").unwrap();
    let outages = (group.member_names.iter()).map(|name| (name.clone(), outage.clone()));
    cluster.cluster_view.send_replace(Arc::new(ClusterView {
        stalled_groups: [(group.get_id().clone(), outages.collect())].into(),
        ..Default::default()
    }));
    let body = create_dsse_body(vec![0; 100_000]);
    let submit_request = async |group| {
        leader
            .client
            .post(&format!("/v1/groups/{group}/requests"), &body)
            .await
    };
    while submit_request("group-0").await.status == 202 {}
    submit_request("group-1").await.expect_status(202);
}

fn create_batch(priority: &str, keys: Range<usize>, payload_bytes: usize) -> Value {
    let items = keys.map(|key| {
        merge_fields(
            create_dsse_body(vec![0; payload_bytes]),
            json!({"group": "group-0", "idempotency_key": key.to_string(), "priority": priority}),
        )
    });
    json!({"requests": Vec::from_iter(items)})
}

fn list_statuses(reply: &Reply) -> Vec<u64> {
    let results = reply.json["results"].as_array().unwrap().iter();
    Vec::from_iter(results.map(|result| result["status"].as_u64().unwrap()))
}

#[tokio::test]
async fn backfill_beyond_its_limit_is_admitted_as_earlier_requests_finish() {
    let (cluster, leader, _) = start_cluster(AdmissionLimits {
        max_pending_backfill_requests_per_group: 2,
        max_pending_requests_per_group: 1,
        ..Default::default()
    })
    .await;
    let client = &leader.client;
    let mut events = cluster.reader.subscribe().events;
    let sign_requests = async {
        for index in 0..11 {
            let id = loop {
                if let StoreEvent::Accepted { request, .. } = events.recv().await.unwrap() {
                    break request.header.id;
                }
            };
            if index == 0 {
                let body = create_dsse_body("release");
                (client.submit_request("group-0", "live", &body, 0).await).expect_status(202);
            }
            assert!(cluster.reader.get_total_pending_load().request_count <= 3);
            cluster.sign_request(&id.to_string());
        }
    };
    let call = client.post("/v1/batches?wait=300", create_batch("backfill", 0..10, 10));
    let (reply, ()) = tokio::join!(call, sign_requests);
    assert_eq!(list_statuses(&reply), [200; 10]);

    let reply = client.post("/v1/batches", create_batch("backfill", 9..13, 10));
    assert_eq!(list_statuses(&reply.await), [200, 202, 202, 429]);
}

#[tokio::test]
async fn backfill_leaves_memory_for_live_calls_of_its_token() {
    let (cluster, leader, _) = start_with_small_body_budget().await;
    let client = &leader.client;
    let mut events = cluster.reader.subscribe().events;
    let waiting_call = client.post(
        "/v1/batches?wait=300",
        create_batch("backfill", 0..100, 2000),
    );
    let other_calls = async {
        while !matches!(events.recv().await.unwrap(), StoreEvent::Accepted { .. }) {}
        let reply = client.post("/v1/batches", create_batch("backfill", 100..200, 2000));
        reply.await.expect_problem(503, "unavailable");
        let reply = client.post("/v1/batches", create_batch("normal", 200..400, 2000));
        assert_eq!(list_statuses(&reply.await), [202; 200]);
    };
    tokio::select! {
        reply = waiting_call => panic!("no request was signed: {}", reply.text),
        () = other_calls => {}
    }
}
