//! Whether a digest was signed, when and for whom.

use base64::{Engine, engine::general_purpose::STANDARD};
use frostproof_protocol::{Hash, Manifest};
use frostproof_store::COMMAND_VERSION;
use reqwest::Method;
use serde_json::{Value, json};

use crate::{
    cluster::*,
    tokens::{issue_token, revoke_token},
};

async fn search_requests(client: &Client, query: &str) -> Vec<Value> {
    let page = client
        .get(&format!("/v1/requests?{query}"))
        .await
        .expect_status(200);
    assert_eq!(page["next_cursor"], Value::Null, "{query}");
    page["items"].as_array().unwrap().clone()
}

async fn search_ids(client: &Client, query: &str) -> Vec<Value> {
    let items = search_requests(client, query).await;
    items.iter().map(|item| item["id"].clone()).collect()
}

fn create_attestation(subjects: Value) -> Value {
    let statement = json!({"_type": "https://in-toto.io/Statement/v1", "subject": subjects});
    merge_fields(
        create_dsse_body(statement.to_string()),
        json!({"payload_type": "application/vnd.in-toto+json"}),
    )
}

#[tokio::test]
async fn request_of_every_format_is_found_by_its_digest_within_the_scope() {
    for command_version in [3, COMMAND_VERSION] {
        let cluster = Cluster::with_command_version(command_version);
        let (cluster, leader, follower) = cluster.start_gateways(Default::default()).await;
        let (other_client, _) = issue_token(&leader.client, json!({"groups": ["group-1"]})).await;
        let hash_payload = |text: &str| format!("sha256:{}", Hash::digest(text.as_bytes()));
        let create_openpgp = |signature_type, text| json!({"format": "openpgp", "signature_type": signature_type, "created_unix_seconds": 1_700_000_000, "payload": STANDARD.encode(text)});
        for (statement, digest) in [
            (create_dsse_body("dsse"), hash_payload("dsse")),
            (
                create_attestation(json!([{"digest": {"gitCommit": "AB".repeat(20)}}])),
                format!("gitCommit:{}", "aB".repeat(20)),
            ),
            (
                json!({"format": "raw", "payload": STANDARD.encode("raw")}),
                hash_payload("raw"),
            ),
            (
                create_openpgp("detached", "detached"),
                hash_payload("detached"),
            ),
            (
                create_openpgp("cleartext", "text\n"),
                hash_payload("text\n"),
            ),
            (
                json!({"format": "sshsig", "namespace": "file", "hash_algorithm": "sha512", "digest": STANDARD.encode([1; 64])}),
                format!("sha512:{}", "01".repeat(64)),
            ),
            (
                json!({"format": "minisign", "signature_type": "file", "digest": STANDARD.encode([1; 64])}),
                format!("blake2b:{}", "01".repeat(64)),
            ),
        ] {
            let mut document = cluster.manifest.borrow().get_document().clone();
            document.groups[0].formats =
                vec![serde_json::from_value(statement["format"].clone()).unwrap()];
            (cluster.manifest).send_replace(Manifest::new(document).unwrap().into());
            let query = format!("digest={digest}&name=&requester=&since=&until=");
            assert!(search_ids(&follower.client, &query).await.is_empty());
            let request = leader
                .client
                .post("/v1/groups/group-0/requests", &statement);
            let request = request.await.expect_status(202);
            cluster.sign_request(get_id(&request));
            assert_eq!(
                search_ids(&follower.client, &query).await,
                [request["id"].clone()]
            );
            assert!(search_ids(&other_client, &query).await.is_empty());
        }
    }
}

#[tokio::test]
async fn name_and_digest_select_one_subject_however_many_precede_it() {
    let (_cluster, leader, _follower) = Cluster::start(Default::default()).await;
    let format_digest = |index: u32| format!("{index:064x}");
    let subjects = (0..2000).map(
        |index| json!({"name": format!("a b/{index}"), "digest": {"sha256": format_digest(index)}}),
    );
    let body = create_attestation(subjects.collect());
    (leader
        .client
        .post("/v1/groups/group-0/requests", body)
        .await)
        .expect_status(202);
    let digest = format!("sha256:{}", format_digest(1999));
    for query in [format!("digest={digest}"), "name=a+b/1999".to_owned()] {
        assert_eq!(
            search_requests(&leader.client, &query).await[0]["subjects"],
            json!([{"name": "a b/1999", "digests": [digest]}])
        );
    }
    for query in [format!("digest={digest}&name=a+b/0"), "name=a+b".to_owned()] {
        assert!(search_ids(&leader.client, &query).await.is_empty());
    }
}

#[tokio::test]
async fn request_keeps_its_caller_and_is_found_by_it() {
    for command_version in [3, COMMAND_VERSION] {
        let cluster = Cluster::with_command_version(command_version);
        let (cluster, leader, follower) = cluster.start_gateways(Default::default()).await;
        let (client, issued) = issue_token(&leader.client, json!({"name": "pipeline"})).await;
        let other = leader
            .client
            .post("/v1/groups/group-0/requests", create_dsse_body("other"));
        let other = other.await.expect_status(202);
        let item = merge_fields(create_dsse_body("batch"), json!({"group": "group-0"}));
        for (path, body) in [
            ("/v1/groups/group-0/requests", create_dsse_body("single")),
            ("/v1/batches", json!({"requests": [item]})),
        ] {
            let call = client.build_call(Method::POST, path).body(body.to_string());
            let reply = Reply::fetch(call.header("X-Forwarded-For", "192.0.2.1, 192.0.2.2")).await;
            assert!(reply.status < 300, "{}", reply.text);
        }
        let is_upgraded = command_version == COMMAND_VERSION;
        if is_upgraded {
            (revoke_token(&leader.client, &issued).await).expect_status(204);
        }

        let items = search_requests(&follower.client, "requester=pipeline").await;
        assert_eq!(items.len(), 2);
        for item in &items {
            let path = format!("/v1/requests/{}/submission", get_id(item));
            for view in [item, &follower.client.get(&path).await.expect_status(200)] {
                assert_eq!(view["token_name"], "pipeline");
                assert_eq!(
                    view["source_address"],
                    json!(is_upgraded.then_some("127.0.0.1"))
                );
                assert_eq!(
                    view["forwarded_for"],
                    json!(is_upgraded.then_some(["192.0.2.1", "192.0.2.2"]))
                );
            }
        }
        let key = items[0]["requester_key"].as_str().unwrap();
        let manifest = cluster.manifest.borrow().clone();
        let mut requesters = manifest.get_document().requesters.iter();
        let name = &requesters
            .find(|entry| entry.key.to_string() == key)
            .unwrap()
            .name;
        for (requester, expected_count) in [(key, 3), (name, 3), ("nobody", 0)] {
            let ids = search_ids(&follower.client, &format!("requester={requester}")).await;
            assert_eq!(ids.len(), expected_count, "{requester}");
        }

        let accepted_ms = other["accepted_at_unix_ms"].as_i64().unwrap();
        let [accepted, later] = [0, 1]
            .map(|offset_ms| jiff::Timestamp::from_millisecond(accepted_ms + offset_ms).unwrap());
        for (times, expected_count) in [
            (format!("since={accepted}&until={later}"), 1),
            (format!("since={later}"), 0),
            (format!("until={accepted}"), 0),
            (
                format!("until={}", accepted.to_string().replace('Z', "-00:01")),
                1,
            ),
            (
                format!("since={}", later.to_string().replace('Z', "%2B00:01")),
                1,
            ),
            (
                "since=1900-01-01T00:00:00Z&until=9999-12-31T23:59:59Z".to_owned(),
                1,
            ),
        ] {
            let query = format!("token_id={}&{times}", other["token_id"].as_str().unwrap());
            assert_eq!(
                search_ids(&follower.client, &query).await.len(),
                expected_count,
                "{times}"
            );
        }
    }
}

#[tokio::test]
async fn malformed_search_is_an_error_and_no_empty_list() {
    let (_cluster, leader, _follower) = Cluster::start(Default::default()).await;
    let digits = "0".repeat(64);
    for (query, expected_detail) in [
        ("digest=".to_owned(), "expected ALGORITHM:HEX"),
        (format!("digest={digits}"), "expected ALGORITHM:HEX"),
        (
            format!("digest=sha256:{digits}%20"),
            "expected ALGORITHM:HEX",
        ),
        (
            format!("digest=SHA-256:{digits}"),
            "the algorithm's name sha256",
        ),
        (format!("digest=sha512:{digits}"), "expected 128 hex digits"),
        ("since=2030-01-31".to_owned(), "since is \"2030-01-31\""),
        ("until=2030-01-31T00:00:00".to_owned(), "RFC 3339"),
        (
            "since=2030-01-02T00:00:00Z&until=2030-01-01T00:00:00Z".to_owned(),
            "later than until",
        ),
    ] {
        let reply = leader.client.get(&format!("/v1/requests?{query}")).await;
        let detail = reply.expect_problem(400, "malformed_request");
        assert!(detail.contains(expected_detail), "{detail}");
    }
}

#[tokio::test]
async fn filter_that_cannot_be_meant_is_an_error() {
    let (_cluster, leader, _) = Cluster::start(Default::default()).await;
    let digits = "ab".repeat(32);
    for (query, expected_text) in [
        ("token_id=".to_owned(), "token_id is empty"),
        (format!("digest=sha3-256:{digits}"), "sha3_256"),
        (format!("digest=SHA-512/256:{digits}"), "sha512_256"),
    ] {
        let reply = leader.client.get(&format!("/v1/requests?{query}")).await;
        assert!(
            reply.status == 400 && reply.text.contains(expected_text),
            "{query}: {}",
            reply.text
        );
    }
}
