//! The event feed.

use frostproof_store::{COMMAND_VERSION, Command};
use serde_json::{Value, json};

use crate::{
    cluster::*,
    evidence::{ban_coordinator, exclude_member},
    tokens::{issue_token, revoke_token},
};

async fn read_page(client: &Client, query: &str) -> Value {
    (client.get(&format!("/v1/events?{query}")).await).expect_status(200)
}

fn list_types(page: &Value) -> Vec<&str> {
    let items = page["items"].as_array().unwrap().iter();
    items.map(|item| item["type"].as_str().unwrap()).collect()
}

fn get_next_query(page: &Value) -> String {
    format!("cursor={}", page["next_cursor"].as_str().unwrap())
}

#[tokio::test]
async fn gateways_have_the_same_events_and_a_token_sees_those_of_its_scope() {
    let (cluster, leader, follower) = Cluster::start(Default::default()).await;
    let start = get_next_query(&read_page(&leader.client, "cursor=end").await);
    let (scoped, _) = issue_token(&leader.client, json!({"groups": ["group-1"]})).await;
    exclude_member(&cluster, "group-0", 1);
    ban_coordinator(&cluster);
    let (_, issued) = issue_token(&leader.client, json!({"name": "leaked"})).await;
    (revoke_token(&leader.client, &issued).await).expect_status(204);

    let page = read_page(&follower.client, &start).await;
    assert_eq!(
        list_types(&page),
        [
            "token_issued",
            "member_excluded",
            "coordinator_banned",
            "token_issued",
            "token_revoked"
        ]
    );
    assert_eq!(read_page(&leader.client, &start).await, page);
    let (items, exclusion) = (
        &page["items"],
        &leader.client.get("/v1/exclusions").await.json["items"][0],
    );
    for field in ["group", "member", "evidence_id"] {
        assert_eq!(items[1][field], exclusion[field]);
    }
    assert_eq!(
        (&items[4]["token_id"], &items[4]["token_name"]),
        (&issued["id"], &json!("leaked"))
    );

    let mut query = start;
    for (index, client) in (0..5).zip([&leader.client, &follower.client].into_iter().cycle()) {
        let single = read_page(client, &format!("{query}&limit=1")).await;
        assert_eq!(
            single,
            json!({"items": [items[index]], "next_cursor": items[index]["cursor"], "has_more": index < 4})
        );
        query = get_next_query(&single);
    }
    assert_eq!(
        read_page(&leader.client, &query).await,
        json!({"items": [], "next_cursor": page["next_cursor"], "has_more": false})
    );
    let scoped_page = read_page(&scoped, "cursor=&wait=").await;
    assert_eq!(scoped_page["items"], json!([items[2]]));
    assert_eq!(scoped_page["next_cursor"], page["next_cursor"]);
}

#[tokio::test]
async fn wait_ends_with_the_first_visible_event_or_with_the_revocation() {
    let (cluster, leader, _follower) = Cluster::start(Default::default()).await;
    let (scoped, issued) = issue_token(&leader.client, json!({"groups": ["group-1"]})).await;
    let query = get_next_query(&read_page(&scoped, "").await) + "&wait=300";
    // A call of the admin in between lets the waiting call arrive first, on most schedules.
    let add_exclusions = async {
        for group in ["group-0", "group-1"] {
            read_page(&leader.client, "").await;
            exclude_member(&cluster, group, 1);
        }
    };
    let (page, ()) = tokio::join!(read_page(&scoped, &query), add_exclusions);
    assert_eq!(list_types(&page), ["member_excluded"]);
    assert_eq!(page["items"][0]["group"], "group-1");

    let path = format!("/v1/events?{}&wait=300", get_next_query(&page));
    let revoke = async {
        read_page(&leader.client, "").await;
        (revoke_token(&leader.client, &issued).await).expect_status(204);
        exclude_member(&cluster, "group-1", 2);
    };
    let (reply, ()) = tokio::join!(scoped.get(&path), revoke);
    reply.expect_problem(401, "unauthenticated");
}

#[tokio::test]
async fn cursor_of_another_history_is_an_error() {
    let mut queries = Vec::new();
    let mut clusters = Vec::new();
    for members in [&[1][..], &[2, 3]] {
        let (cluster, leader, follower) = Cluster::start(Default::default()).await;
        (members.iter()).for_each(|member| exclude_member(&cluster, "group-0", *member));
        queries.push(get_next_query(&read_page(&leader.client, "").await));
        clusters.push((leader, cluster, follower));
    }
    for ((leader, ..), query) in clusters.iter().zip(queries.iter().rev()) {
        let reply = leader.client.get(&format!("/v1/events?{query}")).await;
        reply.expect_problem(404, "cursor_not_found");
        (leader.client.get("/v1/events?cursor=7").await).expect_problem(400, "malformed_request");
    }
}

#[tokio::test]
async fn feed_starts_at_the_raise_with_the_earlier_evidence() {
    let (cluster, leader, _follower) =
        (Cluster::with_command_version(3).start_gateways(Default::default())).await;
    exclude_member(&cluster, "group-0", 1);
    ban_coordinator(&cluster);
    (leader.client.get("/v1/events").await).expect_problem(503, "unavailable");
    cluster.commit_command(Command::RaiseCommandVersion(COMMAND_VERSION));
    assert_eq!(
        list_types(&read_page(&leader.client, "").await),
        ["member_excluded", "coordinator_banned"]
    );
}
