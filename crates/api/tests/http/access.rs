use std::sync::atomic::Ordering;

use frostproof_evidence::fixture::derive_node_key;
use frostproof_formats::parse_public_key;
use frostproof_protocol::{
    Authorization, Canonical, Signed, Statement, get_public_key, verify_signature,
};
use reqwest::Method;
use serde_json::{Value, json};

use crate::cluster::*;

#[tokio::test]
async fn every_operation_needs_a_token_except_keys_and_health() {
    let (_cluster, leader, _) = Cluster::start(Default::default()).await;
    let document = leader.client.get("/openapi.json").await.expect_status(200);
    let mut public_paths = Vec::new();
    for (template, operations) in document["paths"].as_object().unwrap() {
        let path = template.replace("{group}", "group-0");
        for method in operations.as_object().unwrap().keys() {
            let method: Method = method.to_uppercase().parse().unwrap();
            let reply = Reply::fetch(leader.client.build_anonymous(method.clone(), &path)).await;
            if reply.status == 200 {
                public_paths.push(template.as_str());
                continue;
            }
            reply.expect_problem(401, "unauthenticated");
            let call = leader
                .client
                .with_token("unknown")
                .build_call(method, &path);
            Reply::fetch(call)
                .await
                .expect_problem(401, "unauthenticated");
        }
    }
    public_paths.sort();
    assert_eq!(
        public_paths,
        ["/healthz", "/readyz", "/v1/groups/{group}/public-key"]
    );
}

#[tokio::test]
async fn scoped_token_reaches_only_its_groups() {
    let (_cluster, leader, follower) = Cluster::start(Default::default()).await;
    let issued = leader.client.issue_token(json!(["group-1"])).await;
    let scoped = follower
        .client
        .with_token(issued["token"].as_str().unwrap());
    let body = create_dsse_body("release");
    let own = scoped
        .submit_request("group-1", "key", &body, 0)
        .await
        .expect_status(202);
    let foreign = leader
        .client
        .submit_request("group-0", "key", &body, 0)
        .await
        .expect_status(202);

    scoped
        .submit_request("group-0", "key", &body, 0)
        .await
        .expect_problem(403, "forbidden");
    scoped
        .get_request(&foreign)
        .await
        .expect_problem(404, "request_not_found");
    scoped
        .post("/v1/tokens", json!({"name": "wider", "groups": null}))
        .await
        .expect_problem(403, "forbidden");
    for path in [
        "/v1/groups/group-0",
        "/v1/requests?group=group-0",
        "/v1/tokens",
    ] {
        scoped.get(path).await.expect_problem(403, "forbidden");
    }
    let mut page = scoped.get("/v1/requests").await.json;
    for list_field in [
        "requester_key",
        "source_address",
        "statement_hash",
        "token_name",
    ] {
        let item = page["items"][0].as_object_mut().unwrap();
        assert!(item.remove(list_field).unwrap().is_string());
    }
    assert_eq!(page, json!({"items": [own], "next_cursor": null}));
    let groups = scoped.get("/v1/groups?limit=1").await.json;
    assert_eq!(
        (get_id(&groups["items"][0]), &groups["next_cursor"]),
        ("group-1", &Value::Null)
    );
}

#[tokio::test]
async fn revoked_token_stops_working_on_partitioned_gateway() {
    let (_cluster, leader, follower) = Cluster::start(Default::default()).await;
    let issued = leader.client.issue_token(Value::Null).await;
    let token = issued["token"].as_str().unwrap();
    let listed = leader.client.get("/v1/tokens").await;
    assert!(listed.text.contains(get_id(&issued)) && !listed.text.contains(token));
    let client = follower.client.with_token(token);
    let request = client
        .submit_request("group-0", "key", &create_dsse_body("release"), 0)
        .await
        .expect_status(202);
    client.get_request(&request).await.expect_status(202);

    follower
        .replica
        .is_partitioned
        .store(true, Ordering::Relaxed);
    let revoke = |id: &str| {
        Reply::fetch(
            leader
                .client
                .build_call(Method::DELETE, &format!("/v1/tokens/{id}")),
        )
    };
    revoke(get_id(&issued)).await.expect_status(204);
    // This retry needs no commit, so only its read barrier can stop it.
    client
        .submit_request("group-0", "key", &create_dsse_body("release"), 0)
        .await
        .expect_problem(503, "unavailable");
    follower
        .replica
        .is_partitioned
        .store(false, Ordering::Relaxed);
    client
        .get_request(&request)
        .await
        .expect_problem(401, "unauthenticated");

    revoke(get_id(&issued))
        .await
        .expect_problem(404, "token_not_found");
    let remaining = leader.client.get("/v1/tokens").await.json;
    revoke(get_id(&remaining["items"][0]))
        .await
        .expect_problem(403, "forbidden");
}

#[tokio::test]
async fn token_scope_must_be_explicit() {
    let (_cluster, leader, _) = Cluster::start(Default::default()).await;
    for body in [
        json!({"name": "a"}),
        json!({"name": "a", "groups": []}),
        json!({"name": "a", "groups": ["group-0"], "admin": true}),
    ] {
        let detail = leader
            .client
            .post("/v1/tokens", body)
            .await
            .expect_problem(400, "malformed_request");
        assert!(detail.contains("groups"), "{detail}");
    }
    let admin = leader
        .client
        .post(
            "/v1/tokens",
            json!({"name": "a", "groups": null, "admin": true}),
        )
        .await;
    leader
        .client
        .with_token(admin.json["token"].as_str().unwrap())
        .get("/v1/tokens")
        .await
        .expect_status(200);
}

#[tokio::test]
async fn stores_only_valid_authorizations() {
    let (cluster, leader, _) = Cluster::start(Default::default()).await;
    let body = create_dsse_body("release");
    let statement: Statement = serde_json::from_value(body.clone()).unwrap();
    let create_authorization = |group| Authorization {
        descriptor_hash: cluster
            .fixture
            .manifest
            .get_group(group)
            .unwrap()
            .descriptor_hash,
        statement_hash: statement.compute_hash(),
    };
    let authorize = |requester, group| {
        let key = derive_node_key(requester);
        let signature = Signed::sign(create_authorization(group), &key).signature;
        merge_fields(
            body.clone(),
            json!({"authorization": {"requester_key": get_public_key(&key), "signature": signature}}),
        )
    };
    let other_payload = merge_fields(authorize("client", "group-2"), json!({"payload": "AAAA"}));
    for (body, code) in [
        (body.clone(), "authorization_required"),
        (authorize("gateway-0", "group-2"), "invalid_authorization"),
        (authorize("client", "group-1"), "invalid_authorization"),
        (other_payload, "invalid_authorization"),
    ] {
        leader
            .client
            .submit_request("group-2", "key", &body, 0)
            .await
            .expect_problem(403, code);
    }
    for (group, body, requester) in [
        ("group-2", authorize("client", "group-2"), "client"),
        ("group-0", body.clone(), "gateway-0"),
    ] {
        let request = leader
            .client
            .submit_request(group, "key", &body, 0)
            .await
            .expect_status(202);
        let stored = cluster
            .reader
            .get_request(&get_id(&request).parse().unwrap())
            .unwrap()
            .unwrap()
            .header
            .authorization;
        assert_eq!(
            stored.requester_key,
            get_public_key(&derive_node_key(requester))
        );
        let message = create_authorization(group).to_canonical_bytes();
        assert!(verify_signature(&stored.requester_key, &message, &stored.signature).is_ok());
    }
}

#[tokio::test]
async fn serves_group_key_in_each_format() {
    let (cluster, leader, _) = Cluster::start(Default::default()).await;
    let expected = cluster
        .fixture
        .manifest
        .get_group("group-1")
        .unwrap()
        .descriptor
        .group_key;
    for (format, prefix) in [
        ("", "-----BEGIN"),
        ("pem", "-----BEGIN"),
        ("ssh", "ssh-ed25519"),
        ("hex", &expected.to_string()),
    ] {
        let text = leader
            .client
            .get(&format!("/v1/groups/group-1/public-key?format={format}"))
            .await
            .text;
        assert!(text.starts_with(prefix), "{text}");
        assert_eq!(parse_public_key(&text).unwrap(), expected);
    }
}

#[tokio::test]
async fn every_versioned_operation_rejects_an_unknown_query_parameter() {
    let (_cluster, leader, _) = Cluster::start(Default::default()).await;
    let document = leader.client.get("/openapi.json").await.expect_status(200);
    let paths = document["paths"].as_object().unwrap().iter();
    for (template, operations) in paths.filter(|(template, _)| template.starts_with("/v1/")) {
        for method in operations.as_object().unwrap().keys() {
            let method = method.to_uppercase().parse().unwrap();
            let call = leader
                .client
                .build_call(method, &format!("{template}?dry_run=true"));
            let reply = Reply::fetch(call).await;
            assert!(
                reply.status == 400 && reply.text.contains("dry_run"),
                "{template}: {}",
                reply.text
            );
        }
    }
}
