use std::{collections::BTreeSet, sync::Arc};

use frostproof_protocol::{Hash, Manifest};
use frostproof_store::Command;
use serde_json::{Value, json};

use crate::cluster::*;

#[tokio::test]
async fn revoking_page_by_page_visits_every_token() {
    let (cluster, leader, follower) = Cluster::start(Default::default()).await;
    let mut issued_tokens = Vec::new();
    for _ in 0..10 {
        issued_tokens.push(leader.client.issue_token(Value::Null).await);
    }
    let mut cursor = Some(String::new());
    while let Some(current) = cursor {
        let path = format!("/v1/tokens?limit=3&cursor={current}");
        let page = follower.client.get(&path).await.expect_status(200);
        let ids = BTreeSet::from_iter(page["items"].as_array().unwrap().iter().map(get_id));
        for issued in issued_tokens.extract_if(.., |issued| ids.contains(get_id(issued))) {
            let token_hash = Hash::digest(issued["token"].as_str().unwrap().as_bytes());
            cluster.commit_command(Command::RevokeToken { token_hash });
        }
        cursor = page["next_cursor"].as_str().map(str::to_owned);
    }
    assert!(issued_tokens.is_empty(), "skipped {issued_tokens:?}");
}

#[tokio::test]
async fn manifest_edition_between_pages_neither_skips_nor_repeats_a_group() {
    let (cluster, leader, _) = Cluster::start(Default::default()).await;
    let first_page = leader.client.get("/v1/groups?limit=1").await.json;
    let mut document = cluster.manifest.borrow().get_document().clone();
    document.groups.reverse();
    (cluster.manifest).send_replace(Arc::new(Manifest::new(document).unwrap()));
    let cursor = first_page["next_cursor"].as_str().unwrap();
    let path = format!("/v1/groups?cursor={cursor}");
    let last_page = leader.client.get(&path).await.json;
    let pages = [&first_page, &last_page].map(|page| page["items"].as_array().unwrap());
    let ids = Vec::from_iter(pages.into_iter().flatten().map(get_id));
    assert_eq!(ids, ["group-0", "group-1", "group-2"]);
}

#[tokio::test]
async fn first_page_has_the_tokens_requests_behind_many_of_other_groups() {
    let (_cluster, leader, _) = Cluster::start(Default::default()).await;
    let issued = leader
        .client
        .issue_token(json!(["group-1", "group-2", "group-1"]))
        .await;
    let scoped = leader.client.with_token(issued["token"].as_str().unwrap());
    let body = create_dsse_body("release");
    let own = scoped
        .submit_request("group-1", "key", &body, 0)
        .await
        .expect_status(202);
    let item = merge_fields(body, json!({"group": "group-0"}));
    for _ in 0..2 {
        let batch = json!({"requests": vec![&item; 5001]});
        let reply = leader
            .client
            .post("/v1/batches", batch)
            .await
            .expect_status(200);
        assert!(
            reply["results"]
                .as_array()
                .unwrap()
                .iter()
                .all(|result| result["status"] == 202)
        );
    }
    let id_query = format!("id_prefix={}", &get_id(&own)[..9]);
    for query in ["", "state=pending", &id_query] {
        let page = scoped.get(&format!("/v1/requests?{query}")).await.json;
        assert_eq!(page["items"][0]["id"], own["id"], "{query}");
        assert_eq!([&page["items"][1], &page["next_cursor"]], [&Value::Null; 2]);
    }
    for prefix in ["1234567", "1234567g"] {
        let reply = scoped
            .get(&format!("/v1/requests?id_prefix={prefix}"))
            .await;
        reply.expect_problem(400, "malformed_request");
    }
}

#[tokio::test]
async fn cursor_does_not_reveal_the_release_of_another_group() {
    let (_cluster, leader, _) = Cluster::start(Default::default()).await;
    let issued = leader.client.issue_token(json!(["group-1"])).await;
    let scoped = leader.client.with_token(issued["token"].as_str().unwrap());
    let submit_batch = async |group, item_count| {
        let item = merge_fields(
            create_dsse_body(""),
            json!({"group": group, "release": "v1"}),
        );
        let batch = json!({"requests": vec![item; item_count]});
        leader
            .client
            .post("/v1/batches", batch)
            .await
            .expect_status(200);
    };
    for (group, item_count) in [("group-0", 5001), ("group-0", 5001), ("group-1", 1)] {
        submit_batch(group, item_count).await;
    }
    for limit in [1, 2] {
        let page = scoped
            .get(&format!("/v1/requests?release=v1&limit={limit}"))
            .await
            .json;
        assert_eq!(page["items"][0]["group"], "group-1");
        assert_eq!(page["next_cursor"], Value::Null);
    }
}
