use frostproof_store::Command;
use reqwest::Method;
use serde_json::{Value, json};

use crate::{cluster::*, tokens::issue_token};

async fn put_retention(client: &Client, body: Value) -> Reply {
    let call = client.build_call(Method::PUT, "/v1/retention");
    Reply::fetch(call.body(body.to_string())).await
}

#[tokio::test]
async fn failed_commit_names_a_full_disk() {
    let (_cluster, leader, _follower) = Cluster::start(Default::default()).await;
    (leader.replica.is_disk_full).store(true, std::sync::atomic::Ordering::Relaxed);
    let reply = put_retention(&leader.client, json!({"period_seconds": 60})).await;
    let detail = reply.expect_status(503)["detail"].to_string();
    assert!(detail.contains("its disk is blocked or full"), "{detail}");
}

#[tokio::test]
async fn admin_sets_the_period_through_any_gateway() {
    let (_cluster, leader, follower) = Cluster::start(Default::default()).await;
    let retention = follower
        .client
        .get("/v1/retention")
        .await
        .expect_status(200);
    assert_eq!(
        (&retention["period_seconds"], &retention["set_by_admin"]),
        (&Value::Null, &json!(false))
    );
    for (setter, period) in [
        (&leader, json!(60)),
        (&follower, json!(90)),
        (&leader, Value::Null),
    ] {
        let reply = put_retention(&setter.client, json!({"period_seconds": period})).await;
        let retention = reply.expect_status(200);
        assert_eq!(
            (&retention["period_seconds"], &retention["set_by_admin"]),
            (&period, &json!(true))
        );
        assert_eq!(
            leader.client.get("/v1/retention").await.expect_status(200),
            retention
        );
    }
    for body in [
        json!({}),
        json!({"period_seconds": 0}),
        json!({"period_seconds": 1.5}),
        json!({"days": 1}),
    ] {
        put_retention(&leader.client, body).await.expect_status(400);
    }
    let (client, _) = issue_token(&leader.client, json!({})).await;
    let reply = put_retention(&client, json!({"period_seconds": 1})).await;
    reply.expect_problem(403, "forbidden");
}

#[tokio::test]
async fn period_is_unavailable_during_an_upgrade() {
    let cluster = Cluster::with_command_version(3);
    let (_cluster, leader, _) = cluster.start_gateways(Default::default()).await;
    (leader.client.get("/v1/retention").await).expect_problem(503, "unavailable");
    let reply = put_retention(&leader.client, json!({"period_seconds": 1})).await;
    assert!(
        reply
            .expect_problem(503, "unavailable")
            .contains("upgraded")
    );
}

#[tokio::test]
async fn deleted_refusal_answers_each_call_with_409() {
    let (cluster, leader, follower) = Cluster::start(Default::default()).await;
    let submit = async |payload| {
        let body = create_dsse_body(payload);
        (follower.client.submit_request("group-0", "key", &body, 0)).await
    };
    let request = submit("release").await.expect_status(202);
    let cancel_path = format!("/v1/requests/{}/cancel", get_id(&request));
    let refused = leader
        .client
        .post(&cancel_path, "")
        .await
        .expect_status(409);
    cluster.commit_command(Command::PruneExpired {
        end_sequence: u64::MAX,
        policy_revision: 0,
    });
    for reply in [
        submit("release").await,
        follower.client.get_request(&request).await,
        follower.client.post(&cancel_path, "").await,
    ] {
        let tombstone = reply.expect_status(409);
        assert_ne!(tombstone["detail"], refused["detail"]);
        for field in [
            "id",
            "code",
            "idempotency_key",
            "token_id",
            "finished_at_unix_ms",
        ] {
            assert_eq!(tombstone[field], refused[field], "{field}");
        }
    }
    let reply = submit("other content").await;
    assert!(
        reply
            .expect_problem(422, "idempotency_key_reused")
            .contains("key")
    );
    let (client, _) = issue_token(&leader.client, json!({"groups": ["group-1"]})).await;
    client.get_request(&request).await.expect_status(404);
}
