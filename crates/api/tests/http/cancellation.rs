use std::sync::Arc;

use frostproof_node::get_unix_ms;
use frostproof_store::Command;
use reqwest::Method;
use serde_json::json;
use tokio::sync::Barrier;

use crate::{cluster::*, delayed_calls::overtake_call};

/// Returns the path that cancels the new request, and its id.
async fn submit_request(client: &Client, key: &str) -> (String, String) {
    let reply = client
        .submit_request("group-0", key, &create_dsse_body("release"), 0)
        .await;
    let id = get_id(&reply.expect_status(202)).to_owned();
    (format!("/v1/requests/{id}/cancel"), id)
}

#[tokio::test]
async fn cancellation_refuses_a_pending_request_for_good_and_leaves_a_signed_one() {
    let (cluster, leader, follower) = Cluster::start(Default::default()).await;
    let (path, id) = submit_request(&leader.client, "pending").await;
    let token = leader.client.issue_token(json!(["group-1"])).await;
    let outsider = leader.client.with_token(token["token"].as_str().unwrap());
    outsider
        .post(&path, "")
        .await
        .expect_problem(404, "request_not_found");

    let wait_path = format!("/v1/requests/{id}?wait=300");
    let (long_poll, first) = tokio::join!(
        leader.client.get(&wait_path),
        follower.client.post(&path, "")
    );
    let replay = leader
        .client
        .submit_request("group-0", "pending", &create_dsse_body("release"), 0)
        .await;
    let second = leader.client.post(&path, "").await;
    assert_eq!(first.json, second.json);
    for reply in [long_poll, first, replay] {
        reply.expect_problem(409, "cancelled");
    }

    let (path, id) = submit_request(&leader.client, "signed").await;
    cluster.sign_request(&id);
    let signed = follower.client.post(&path, "").await.expect_status(200);
    assert_eq!(leader.client.get_request(&signed).await.json, signed);
}

#[tokio::test]
async fn delayed_cancellation_neither_refuses_nor_returns_a_later_request_with_the_same_id() {
    let (cluster, leader, follower) = Cluster::start(Default::default()).await;
    let (path, id) = submit_request(&leader.client, "key").await;
    let barrier = Arc::new(Barrier::new(2));
    *follower.replica.proposal_barrier.lock().unwrap() = Some(barrier.clone());
    let reuse_key = async {
        barrier.wait().await;
        cluster.sign_request(&id);
        cluster.commit_command(Command::PruneExpired {
            end_sequence: u64::MAX,
            policy_revision: 0,
        });
        submit_request(&leader.client, "key").await;
        barrier.wait().await;
    };
    let (reply, ()) = tokio::join!(follower.client.post(&path, ""), reuse_key);
    reply.expect_problem(404, "request_not_found");
    assert!(cluster.reader.is_pending(&id.parse().unwrap()));
}

/// Signs and deletes the request `id`, and submits its key again, while `call` waits at `follower`.
/// The call's read barrier stands in for a pause of its gateway.
async fn reuse_key_during_call(
    cluster: &Cluster,
    leader: &Gateway,
    follower: &Gateway,
    id: &str,
    call: impl Future<Output = Reply>,
) -> Reply {
    let barrier_guard = follower.replica.barrier_lock.lock().await;
    let mut barrier_counts = follower.replica.started_barrier_count.subscribe();
    let reuse_key = async {
        barrier_counts.changed().await.unwrap();
        cluster.sign_request(id);
        cluster.commit_command(Command::PruneExpired {
            end_sequence: u64::MAX,
            policy_revision: 0,
        });
        assert_eq!(submit_request(&leader.client, "key").await.1, id);
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        drop(barrier_guard);
    };
    tokio::join!(call, reuse_key).0
}

#[tokio::test]
async fn cancellation_without_a_header_spares_a_request_that_reuses_the_id_after_its_arrival() {
    for is_replicated in [false, true] {
        let (cluster, leader, follower) = Cluster::start(Default::default()).await;
        let (path, id) = submit_request(&leader.client, "key").await;
        if is_replicated {
            cluster.replicate_log();
        }
        let call = follower.client.post(&path, "");
        let reply = reuse_key_during_call(&cluster, &leader, &follower, &id, call).await;
        assert!(cluster.reader.is_pending(&id.parse().unwrap()));
        reply.expect_problem(503, "unavailable");
        (follower.client.post(&path, "").await).expect_problem(409, "cancelled");
    }
}

#[tokio::test]
async fn deletion_of_another_request_fails_no_cancellation() {
    let (cluster, leader, follower) = Cluster::start(Default::default()).await;
    let (_, earlier_id) = submit_request(&leader.client, "earlier").await;
    cluster.replicate_log();
    let (path, _) = submit_request(&leader.client, "other").await;
    let call = follower.client.post(&path, "");
    cluster.sign_request(&earlier_id);
    cluster.commit_command(Command::PruneExpired {
        end_sequence: u64::MAX,
        policy_revision: 0,
    });
    (overtake_call(&follower, call, async {}).await).expect_problem(409, "cancelled");
}

/// The call waits outside the gateway, as in a proxy.
#[tokio::test]
#[should_panic(expected = "known issue: a delayed call cancels a later request")]
async fn known_issue_k17_cancellation_that_arrives_late_refuses_a_later_request_with_the_same_id() {
    let (cluster, leader, _) = Cluster::start(Default::default()).await;
    let (path, id) = submit_request(&leader.client, "key").await;
    let call = leader.client.post(&path, "");
    cluster.sign_request(&id);
    cluster.commit_command(Command::PruneExpired {
        end_sequence: u64::MAX,
        policy_revision: 0,
    });
    submit_request(&leader.client, "key").await;
    call.await;
    assert!(
        cluster.reader.is_pending(&id.parse().unwrap()),
        "known issue: a delayed call cancels a later request"
    );
}

#[tokio::test]
async fn cancellation_that_is_read_late_spares_a_later_request_with_the_same_id() {
    let (cluster, leader, follower) = Cluster::start(Default::default()).await;
    let (path, id) = submit_request(&leader.client, "key").await;
    let get_acceptance_unix_ms = || {
        let request = cluster.reader.get_pending_request(&id.parse().unwrap());
        request.unwrap().header.accepted_at_unix_ms
    };
    let cancel_request = |unix_ms: u64| {
        let call = follower.client.build_call(Method::POST, &path);
        Reply::fetch(call.header("If-Accepted-At", unix_ms))
    };
    let first_unix_ms = get_acceptance_unix_ms();
    // The shortest retention period is a second.
    while get_unix_ms() <= first_unix_ms {
        tokio::task::yield_now().await;
    }
    let call = cancel_request(first_unix_ms);
    let reply = reuse_key_during_call(&cluster, &leader, &follower, &id, call).await;
    assert!(cluster.reader.is_pending(&id.parse().unwrap()));
    reply.expect_problem(404, "request_not_found");
    (cancel_request(get_acceptance_unix_ms()).await).expect_problem(409, "cancelled");
}
