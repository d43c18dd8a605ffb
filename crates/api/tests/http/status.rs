use std::collections::BTreeMap;

use frostproof_node::get_unix_ms;
use frostproof_store::{
    ClusterView, Command, CoordinatorView, MAXIMUM_WINDOW_MS, Outage, OutageKind, Outcome,
    RATE_WINDOW_MS, RequestResult, SlowSignerView, TokenScope, derive_request_id,
};
use serde_json::{Value, json};

use crate::{cluster::*, evidence::exclude_member};

async fn submit_request(client: &Client, group: &str, key: &str) -> Value {
    let body = create_dsse_body(key);
    client
        .submit_request(group, key, &body, 0)
        .await
        .expect_status(202)
}

/// Returns the time of the signature.
fn sign_after(cluster: &Cluster, request: &Value, wait_ms: u64) -> u64 {
    let finished_at_unix_ms = request["accepted_at_unix_ms"].as_u64().unwrap() + wait_ms;
    let result = RequestResult::Signed {
        signature: SIGNATURE,
        coordinator: "coordinator-0".parse().unwrap(),
        attempt_count: 1,
        attempts: Vec::new(),
    };
    cluster.commit_command(Command::Finish {
        request_id: get_id(request).parse().unwrap(),
        outcome: Outcome {
            finished_at_unix_ms,
            result,
        },
    });
    finished_at_unix_ms
}

#[tokio::test]
async fn longest_wait_is_not_displaced_by_newer_requests_and_figures_expire() {
    let (cluster, leader, _) = Cluster::start(Default::default()).await;
    let summarize = |unix_ms| {
        cluster
            .reader
            .summarize_activity(&TokenScope::AllGroups, unix_ms)
    };
    let stalled = submit_request(&leader.client, "group-0", "stalled").await;
    for index in 0..250 {
        let request = submit_request(&leader.client, "group-0", &index.to_string()).await;
        sign_after(&cluster, &request, 10);
    }
    assert!(summarize(get_unix_ms() + 30_000).max_wait_ms >= Some(30_000));

    let wait_ms = 3_600_000;
    let signed_at_unix_ms = sign_after(&cluster, &stalled, wait_ms);
    assert_eq!(summarize(signed_at_unix_ms).recent_waits_ms, [wait_ms]);
    let idle = summarize(signed_at_unix_ms + RATE_WINDOW_MS);
    assert_eq!(
        (idle.recent_waits_ms, idle.max_wait_ms),
        (vec![], Some(wait_ms))
    );
    assert_eq!(
        summarize(signed_at_unix_ms + MAXIMUM_WINDOW_MS).max_wait_ms,
        None
    );
}

#[tokio::test]
async fn responses_to_a_scoped_token_do_not_depend_on_other_groups() {
    let (cluster, leader, _) = Cluster::start(Default::default()).await;
    let issued = leader.client.issue_token(json!(["group-1"])).await;
    let scoped = leader.client.with_token(issued["token"].as_str().unwrap());
    cluster.sign_request(get_id(&submit_request(&scoped, "group-1", "own").await));
    let publish_view = |load: u32, slow_names: &[&str]| {
        let coordinator = CoordinatorView {
            name: "coordinator-0".parse().unwrap(),
            is_connected: true,
            is_banned: false,
            ready_signer_count: load,
            outstanding_request_count: load,
            latency_ms: load,
        };
        let slow_signers = slow_names.iter().map(|name| SlowSignerView {
            name: name.parse().unwrap(),
            reported_by: coordinator.name.clone(),
            round_trip_ms: 900,
            failure_count: 1,
        });
        let outage = Outage {
            state: OutageKind::Offline,
            reason: None,
            since_unix_ms: 1,
        };
        let outages = BTreeMap::from_iter(
            slow_signers
                .clone()
                .map(|signer| (signer.name, outage.clone())),
        );
        cluster.cluster_view.send_replace(
            ClusterView {
                connected_signer_count: load,
                slow_signers: slow_signers.collect(),
                coordinators: vec![coordinator],
                stalled_groups: BTreeMap::from_iter(
                    (load > 1).then(|| ("group-0".parse().unwrap(), outages.clone())),
                ),
                offline_signers: outages,
                ..ClusterView::default()
            }
            .into(),
        );
    };
    let foreign_id = derive_request_id(&"group-0".parse().unwrap(), "unreleased-2.0");
    let fetch_responses = async || {
        let mut responses = Vec::new();
        for path in [
            "/v1/status",
            "/v1/requests",
            "/v1/exclusions",
            &format!("/v1/requests/{foreign_id}"),
            &format!("/v1/requests/{foreign_id}/attempts"),
            &format!("/v1/requests?id_prefix={foreign_id}"),
        ] {
            let mut body = scoped.get(path).await.json;
            body["now_unix_ms"].take();
            body["earliest_now_unix_ms"].take();
            responses.push(body);
        }
        responses
    };
    publish_view(1, &["signer-3"]);
    let expected = fetch_responses().await;
    assert_eq!(expected[0]["signed_request_count"], 1);
    assert_eq!(expected[0]["group_count"], 1);
    assert_eq!(
        expected[0]["cluster"]["slow_signers"][0]["name"],
        "signer-3"
    );

    let foreign = submit_request(&leader.client, "group-0", "unreleased-2.0").await;
    sign_after(&cluster, &foreign, 0);
    submit_request(&leader.client, "group-0", "pending").await;
    exclude_member(&cluster, "group-0", 0);
    publish_view(2, &["signer-3", "signer-of-another-group"]);
    assert_eq!(fetch_responses().await, expected);
    scoped
        .get("/metrics")
        .await
        .expect_problem(403, "forbidden");
    let status = leader.client.get("/v1/status").await.json;
    assert_eq!(
        [
            &status["accepted_request_count"],
            &status["exclusion_count"]
        ],
        [3, 1]
    );
}

#[tokio::test]
async fn status_reports_backfill_apart_from_live_requests() {
    let (cluster, leader, _) = Cluster::start(Default::default()).await;
    let submit_backfill = async |key| {
        let body = merge_fields(create_dsse_body(key), json!({"priority": "backfill"}));
        let reply = leader.client.submit_request("group-0", key, &body, 0);
        reply.await.expect_status(202)
    };
    submit_backfill("pending").await;
    let signed_at_unix_ms = sign_after(&cluster, &submit_backfill("signed").await, 357);
    let summary = (cluster.reader).summarize_activity(&TokenScope::AllGroups, signed_at_unix_ms);
    assert_eq!(summary.recent_backfill_waits_ms, [357]);
    assert_eq!(
        (summary.recent_waits_ms, summary.max_wait_ms),
        (vec![], None)
    );
    let status = leader.client.get("/v1/status").await.json;
    assert!(status["oldest_live_pending_unix_ms"].is_null() && status["max_wait_ms"].is_null());

    let live = submit_request(&leader.client, "group-0", "live").await;
    let status = leader.client.get("/v1/status").await.json;
    assert_eq!(
        status["oldest_live_pending_unix_ms"],
        live["accepted_at_unix_ms"]
    );
    assert_eq!(
        [
            &status["pending_request_count"],
            &status["pending_backfill_count"]
        ],
        [2, 1]
    );
}
