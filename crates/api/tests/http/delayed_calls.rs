//! Calls and commands that arrive again after later ones have taken effect.

use std::sync::Arc;

use frostproof_oidc::fixture::Issuer;
use frostproof_protocol::Hash;
use frostproof_store::{Command, RetentionPolicy};
use reqwest::Method;
use serde_json::{Value, json};
use tokio::sync::Barrier;

use crate::{cluster::*, tokens::revoke_token};

const PRUNE_ALL: Command = Command::PruneExpired {
    end_sequence: u64::MAX,
    policy_revision: 0,
};

async fn send_call(
    client: &Client,
    (method, path): (Method, &str),
    (header_name, header_value): (&str, impl ToString),
    body: &Value,
) -> Reply {
    let call = (client.build_call(method, path)).header(header_name, header_value.to_string());
    Reply::fetch(call.body(body.to_string())).await
}

#[tokio::test]
async fn delayed_retention_call_does_not_replace_a_later_period() {
    let (_cluster, leader, follower) = Cluster::start(Default::default()).await;
    let set_period = async |client, revision: &Value, period: Value| {
        let (call, body) = (
            (Method::PUT, "/v1/retention"),
            json!({"period_seconds": period}),
        );
        send_call(client, call, ("If-Revision", revision), &body).await
    };
    let initial = leader.client.get("/v1/retention").await.expect_status(200);
    let short = set_period(&leader.client, &initial["revision"], json!(1)).await;
    let forever = set_period(&leader.client, &short.json["revision"], Value::Null).await;
    let delayed = set_period(&follower.client, &initial["revision"], json!(1)).await;
    delayed.expect_problem(412, "revision_changed");
    let stored = leader.client.get("/v1/retention").await.expect_status(200);
    assert_eq!(stored, forever.expect_status(200));
}

#[tokio::test]
async fn overtaken_retention_command_is_not_proposed_again() {
    let (cluster, _leader, follower) = Cluster::start(Default::default()).await;
    let forever = RetentionPolicy::default().with_admin_period(None);
    *follower.replica.overtaking_command.lock().unwrap() =
        Some(Command::SetRetention(forever.clone()));
    let call = follower.client.build_call(Method::PUT, "/v1/retention");
    let reply = Reply::fetch(call.body(r#"{"period_seconds": 1}"#)).await;
    reply.expect_problem(503, "unavailable");
    assert_eq!(*cluster.reader.get_retention_policy(), forever);
}

#[tokio::test]
async fn repeated_call_adds_no_publisher_before_or_after_its_removal() {
    let cluster = Cluster::with_command_version(4);
    let (_cluster, leader, follower) = cluster.start_gateways(Default::default()).await;
    let rule = json!(Issuer::new("http://127.0.0.1:1").create_rule());
    let add_publisher = async |client, key, name| {
        let body = merge_fields(rule.clone(), json!({"name": name, "groups": null}));
        let call = (Method::POST, "/v1/publishers");
        send_call(client, call, ("Idempotency-Key", key), &body).await
    };
    let list_publishers = async || leader.client.get("/v1/publishers").await.json["items"].take();
    let publisher = add_publisher(&leader.client, "a", "ci").await.json;
    let repetition = add_publisher(&follower.client, "a", "ci").await;
    assert_eq!(repetition.expect_status(201), publisher);
    let reply = add_publisher(&follower.client, "a", "other").await;
    reply.expect_problem(422, "idempotency_key_reused");
    assert_eq!(list_publishers().await, json!([publisher]));

    let path = format!("/v1/publishers/{}", get_id(&publisher));
    let removal = leader.client.build_call(Method::DELETE, &path);
    Reply::fetch(removal).await.expect_status(204);
    let delayed = add_publisher(&follower.client, "a", "ci").await;
    delayed.expect_problem(404, "publisher_not_found");
    assert_eq!(list_publishers().await, json!([]));
    (add_publisher(&leader.client, "b", "ci").await).expect_status(201);
}

#[tokio::test]
async fn repeated_call_issues_no_token_before_or_after_its_revocation() {
    let (cluster, leader, follower) = Cluster::start(Default::default()).await;
    let issue_token = async |client, is_admin| {
        let body =
            json!({"name": "ci", "groups": null, "admin": is_admin, "expires_in_seconds": 3600});
        let header = ("Token-Hash", Hash::digest(b"secret"));
        send_call(client, (Method::POST, "/v1/tokens"), header, &body).await
    };
    let issued = issue_token(&leader.client, false).await.expect_status(201);
    let repetition = issue_token(&follower.client, false).await;
    assert_eq!(repetition.expect_status(201), issued);
    let reply = issue_token(&follower.client, true).await;
    reply.expect_problem(422, "idempotency_key_reused");
    let holder = leader.client.with_token("secret");
    holder.get("/v1/groups").await.expect_status(200);

    (revoke_token(&leader.client, &issued).await).expect_status(204);
    let delayed = issue_token(&follower.client, false).await;
    delayed.expect_problem(404, "token_not_found");
    assert_eq!(cluster.reader.list_tokens().len(), 1);
}

/// Returns the follower's reply to a submission that it proposes only after the leader's copy was deleted.
async fn submit_across_deletion(cluster: &Cluster, leader: &Gateway, follower: &Gateway) -> Reply {
    let body = create_dsse_body("release");
    let submit = async |client: &Client| client.submit_request("group-0", "key", &body, 0).await;
    let barrier = Arc::new(Barrier::new(2));
    *follower.replica.proposal_barrier.lock().unwrap() = Some(barrier.clone());
    let sign_and_delete = async {
        barrier.wait().await;
        cluster.sign_request(get_id(&submit(&leader.client).await.json));
        cluster.commit_command(PRUNE_ALL);
        barrier.wait().await;
    };
    tokio::join!(submit(&follower.client), sign_and_delete).0
}

#[tokio::test]
async fn delayed_command_does_not_store_a_deleted_request_again() {
    let (cluster, leader, follower) = Cluster::start(Default::default()).await;
    let delayed = submit_across_deletion(&cluster, &leader, &follower).await;
    delayed.expect_problem(503, "unavailable");
    assert_eq!(cluster.reader.get_totals().accepted_count, 1);
    let body = create_dsse_body("release");
    (follower
        .client
        .submit_request("group-0", "key", &body, 0)
        .await)
        .expect_status(202);
}

#[tokio::test]
#[should_panic(expected = "known issue: a deleted request is stored again")]
async fn known_issue_k33_delayed_command_of_version_4_stores_a_deleted_request_again() {
    let cluster = Cluster::with_command_version(4);
    let (cluster, leader, follower) = cluster.start_gateways(Default::default()).await;
    submit_across_deletion(&cluster, &leader, &follower).await;
    let accepted_count = cluster.reader.get_totals().accepted_count;
    assert!(
        accepted_count < 2,
        "known issue: a deleted request is stored again"
    );
}

#[tokio::test]
async fn conflict_with_a_request_that_is_then_deleted_is_no_manifest_mismatch() {
    let (cluster, leader, follower) = Cluster::start(Default::default()).await;
    let submit = async |client: &Client, payload| {
        (client.submit_request("group-0", "key", &create_dsse_body(payload), 0)).await
    };
    let first = submit(&leader.client, "first").await.expect_status(202);
    let barrier_guard = follower.replica.barrier_lock.lock().await;
    let mut barrier_counts = follower.replica.started_barrier_count.subscribe();
    // The follower has proposed its command when its look-up starts the barrier.
    let sign_and_delete = async {
        barrier_counts.changed().await.unwrap();
        cluster.sign_request(get_id(&first));
        cluster.commit_command(PRUNE_ALL);
        drop(barrier_guard);
    };
    let (reply, ()) = tokio::join!(submit(&follower.client, "second"), sign_and_delete);
    reply.expect_problem(503, "unavailable");
}

/// Runs `later_calls` after `call` has arrived at `gateway`, and before its read barrier ends.
pub async fn overtake_call(
    gateway: &Gateway,
    call: impl Future<Output = Reply>,
    later_calls: impl Future,
) -> Reply {
    let barrier_guard = gateway.replica.barrier_lock.lock().await;
    let mut barrier_counts = gateway.replica.started_barrier_count.subscribe();
    let overtake = async {
        barrier_counts.changed().await.unwrap();
        later_calls.await;
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        drop(barrier_guard);
    };
    tokio::join!(call, overtake).0
}

#[tokio::test]
async fn retention_call_without_a_header_does_not_replace_a_period_from_after_its_arrival() {
    let (cluster, leader, follower) = Cluster::start(Default::default()).await;
    let set_period = async |client: &Client, period: Value| {
        let call = client.build_call(Method::PUT, "/v1/retention");
        Reply::fetch(call.body(json!({"period_seconds": period}).to_string())).await
    };
    let later_call = set_period(&leader.client, Value::Null);
    let reply = overtake_call(
        &follower,
        set_period(&follower.client, json!(1)),
        later_call,
    )
    .await;
    assert_eq!(
        cluster.reader.get_retention_policy().admin_period,
        Some(None)
    );
    reply.expect_problem(503, "unavailable");
    (set_period(&follower.client, json!(1)).await).expect_status(200);
}

/// The follower applies nothing while it is idle, like a suspended one.
#[tokio::test]
async fn resumed_gateway_does_not_replace_a_period_that_it_had_missed() {
    let (cluster, _leader, follower) = Cluster::start(Default::default()).await;
    let forever = RetentionPolicy::default().with_admin_period(None);
    cluster.commit_command(Command::SetRetention(forever.clone()));
    cluster.commit_command(Command::StartRunningTime {
        local: Default::default(),
        unix_ms: 0,
    });
    cluster.commit_command(Command::Tick {
        expected_running_ms: 1,
        elapsed_ms: 5000,
        unix_ms: 0,
    });
    let call = follower.client.build_call(Method::PUT, "/v1/retention");
    let reply = Reply::fetch(call.body(r#"{"period_seconds": 1}"#)).await;
    assert_eq!(*cluster.reader.get_retention_policy(), forever);
    reply.expect_problem(503, "unavailable");
}

#[tokio::test]
async fn call_without_a_key_does_not_repeat_a_publisher_from_after_its_arrival() {
    for (later_name, is_removed, expected_status) in
        [("ci", false, 503), ("ci", true, 503), ("other", true, 201)]
    {
        let (cluster, leader, follower) = Cluster::start(Default::default()).await;
        let add_publisher = async |client: &Client, name| {
            let rule = json!(Issuer::new("http://127.0.0.1:1").create_rule());
            let body = merge_fields(rule, json!({"name": name, "groups": null}));
            client.post("/v1/publishers", body).await
        };
        let later_calls = async {
            let publisher = (add_publisher(&leader.client, later_name).await).expect_status(201);
            if is_removed {
                let path = format!("/v1/publishers/{}", get_id(&publisher));
                let removal = leader.client.build_call(Method::DELETE, &path);
                Reply::fetch(removal).await.expect_status(204);
            }
        };
        let call = add_publisher(&follower.client, "ci");
        (overtake_call(&follower, call, later_calls).await).expect_status(expected_status);
        cluster.replicate_log();
        (add_publisher(&follower.client, "ci").await).expect_status(201);
    }
}

/// The follower applies nothing while it is idle, like a suspended one.
#[tokio::test]
async fn resumed_gateway_of_version_4_does_not_store_a_deleted_request_again() {
    let cluster = Cluster::with_command_version(4);
    let (cluster, leader, follower) = cluster.start_gateways(Default::default()).await;
    let body = create_dsse_body("release");
    let submit = async |client: &Client| client.submit_request("group-0", "key", &body, 0).await;
    cluster.sign_request(get_id(&submit(&leader.client).await.json));
    cluster.commit_command(PRUNE_ALL);
    tokio::time::sleep(std::time::Duration::from_millis(2100)).await;

    // The first barrier is a probe, for which the call does not wait.
    let barrier_guard = follower.replica.barrier_lock.lock().await;
    let mut barrier_counts = follower.replica.started_barrier_count.subscribe();
    let expected_count = *barrier_counts.borrow() + 2;
    let end_barriers = async {
        let _ = (barrier_counts.wait_for(|count| *count >= expected_count)).await;
        drop(barrier_guard);
        std::future::pending().await
    };
    let reply = tokio::select! {
        reply = submit(&follower.client) => reply,
        reply = end_barriers => reply,
    };
    assert_eq!(cluster.reader.get_totals().accepted_count, 1);
    reply.expect_problem(503, "unavailable");
    submit(&follower.client).await.expect_status(202);
}
