use std::{sync::atomic::Ordering, time::Duration};

use base64::{Engine, engine::general_purpose::STANDARD};
use frostproof_formats::SignatureFile;
use frostproof_protocol::{MAX_PAYLOAD_BYTES, Manifest};
use frostproof_store::{RefusalCode, RequestResult, derive_request_id};
use serde_json::{Value, json};

use crate::cluster::*;

const SUBMIT_PATH: &str = "/v1/groups/group-0/requests";

fn derive_id(key: &str) -> String {
    derive_request_id(&"group-0".parse().unwrap(), key).to_string()
}

#[tokio::test]
async fn waits_for_signature_on_follower() {
    let (cluster, leader, follower) = Cluster::start(Default::default()).await;
    let body = create_dsse_body("release");
    let (reply, ()) = tokio::join!(
        follower.client.submit_request("group-0", "key", &body, 300),
        async {
            cluster.wait_until_pending(1).await;
            cluster.sign_request(&derive_id("key"));
            cluster.replicate_log();
        }
    );
    let signed = reply.expect_status(200);
    let signature = STANDARD.encode(SIGNATURE.0);
    assert_eq!(
        (&signed["state"], &signed["signature"]),
        (&json!("signed"), &json!(signature))
    );
    let expected = json!({"payloadType": "text/plain", "payload": body["payload"], "signatures": [{"keyid": signed["key_id"], "sig": signature}]});
    assert_eq!(signed["envelope"], expected);
    assert_eq!(
        leader.client.get_request(&signed).await.expect_status(200),
        signed
    );

    let attempts = leader
        .client
        .get(&format!("/v1/requests/{}/attempts", get_id(&signed)))
        .await
        .expect_status(200);
    let expected_member = &cluster
        .fixture
        .manifest
        .get_group("group-0")
        .unwrap()
        .member_names[2];
    assert_eq!(attempts["items"][0]["silent"], json!([expected_member]));
}

#[tokio::test]
async fn retry_returns_same_request_and_signature_on_any_gateway() {
    let (cluster, leader, follower) = Cluster::start(Default::default()).await;
    leader.replica.is_duplicating.store(true, Ordering::Relaxed);
    let body = create_dsse_body("release");
    let first = leader
        .client
        .submit_request("group-0", "key", &body, 0)
        .await
        .expect_status(202);
    assert_eq!(first.get("replayed"), None);
    cluster.sign_request(get_id(&first));
    for gateway in [&follower, &leader] {
        let retry = gateway
            .client
            .submit_request("group-0", "key", &body, 0)
            .await
            .expect_status(200);
        assert_eq!(
            (get_id(&retry), &retry["replayed"]),
            (get_id(&first), &json!(true))
        );
        assert_eq!(retry["signature"], STANDARD.encode(SIGNATURE.0));
    }
    let other_group = leader
        .client
        .submit_request("group-1", "key", &body, 0)
        .await
        .expect_status(202);
    assert_ne!(get_id(&other_group), get_id(&first));
    for gateway in [&follower, &leader] {
        let reply = gateway
            .client
            .submit_request("group-1", "key", &create_dsse_body("other"), 0)
            .await;
        reply.expect_problem(422, "idempotency_key_reused");
    }
    for _ in 0..2 {
        leader
            .client
            .post(SUBMIT_PATH, &body)
            .await
            .expect_status(202);
    }
    assert_eq!(cluster.reader.get_totals().accepted_count, 4);
}

#[tokio::test]
async fn retry_succeeds_after_group_is_retired() {
    let (cluster, leader, follower) = Cluster::start(Default::default()).await;
    let body = create_dsse_body("release");
    leader
        .client
        .submit_request("group-0", "key", &body, 0)
        .await
        .expect_status(202);
    let mut document = cluster.manifest.borrow().get_document().clone();
    document.groups[0].retired = true;
    cluster
        .manifest
        .send_replace(Manifest::new(document).unwrap().into());
    follower
        .client
        .submit_request("group-0", "key", &body, 0)
        .await
        .expect_status(202);
    follower
        .client
        .submit_request("group-0", "new", &body, 0)
        .await
        .expect_problem(403, "group_retired");
}

#[tokio::test]
async fn isolated_gateway_ends_calls_before_their_timeouts() {
    let (_cluster, leader, _) = Cluster::start(Default::default()).await;
    let (client, replica) = (&leader.client, &leader.replica);
    let body = create_dsse_body("release");
    replica.is_blocking.store(true, Ordering::Relaxed);
    let isolate_after_commit = async {
        let path = format!("/v1/requests/{}", derive_id("first"));
        while client.get(&path).await.status != 202 {}
        replica.is_partitioned.store(true, Ordering::Relaxed);
        client.submit_request("group-0", "second", &body, 0).await
    };
    let calls = async {
        tokio::join!(
            client.submit_request("group-0", "first", &body, 300),
            isolate_after_commit
        )
    };
    let (long_poll, submission) = (tokio::time::timeout(Duration::from_secs(120), calls).await)
        .expect("the long poll outlasted the isolation");
    long_poll.expect_status(202);
    let look_up = client
        .get(&format!("/v1/requests/{}", derive_id("second")))
        .await;
    for reply in [submission, look_up] {
        let detail = reply.expect_problem(503, "unavailable");
        assert!(detail.contains("no leader is known"), "{detail}");
    }
}

#[tokio::test]
async fn lagging_gateway_never_answers_404_for_acknowledged_request() {
    let (cluster, leader, follower) = Cluster::start(Default::default()).await;
    let body = create_dsse_body("release");
    let request = leader
        .client
        .post(SUBMIT_PATH, &body)
        .await
        .expect_status(202);
    follower
        .replica
        .is_partitioned
        .store(true, Ordering::Relaxed);
    follower
        .client
        .get_request(&request)
        .await
        .expect_problem(503, "unavailable");
    follower
        .client
        .post(SUBMIT_PATH, &body)
        .await
        .expect_problem(503, "unavailable");
    follower
        .replica
        .is_partitioned
        .store(false, Ordering::Relaxed);
    follower
        .client
        .get_request(&request)
        .await
        .expect_status(202);

    let refusal = RequestResult::Refused {
        code: RefusalCode::GroupBelowThreshold,
        detail: "9 members remain".into(),
    };
    cluster.finish_request(get_id(&request), refusal);
    let detail = follower
        .client
        .get_request(&request)
        .await
        .expect_problem(409, "group_below_threshold");
    assert_eq!(detail, "9 members remain");
    for id in [derive_id("unused"), "not-an-id".into()] {
        follower
            .client
            .get_request(&json!({"id": id}))
            .await
            .expect_problem(404, "request_not_found");
    }
}

#[tokio::test]
async fn returns_armored_signature_for_sshsig() {
    let (cluster, leader, _) = Cluster::start(Default::default()).await;
    let body = json!({"format": "sshsig", "namespace": "file", "hash_algorithm": "sha512", "digest": STANDARD.encode([1; 64])});
    // A byte order mark and CRLF, as a Windows editor saves them.
    let text = format!("\u{feff}{body:#}").replace('\n', "\r\n");
    let request = leader
        .client
        .post(SUBMIT_PATH, text)
        .await
        .expect_status(202);
    cluster.sign_request(get_id(&request));
    let signed = leader.client.get_request(&request).await.expect_status(200);
    assert!(SignatureFile::parse(signed["signature_file"].as_str().unwrap().as_bytes()).is_ok());
}

#[tokio::test]
async fn malformed_input_names_field_and_cause() {
    let (cluster, leader, _) = Cluster::start(Default::default()).await;
    let client = &leader.client;
    for (fields, expected) in [
        (json!({"payload": "@@@@"}), "payload: invalid base64"),
        (json!({"payload": null}), "missing field `payload`"),
        (
            json!({"payload_type": 5}),
            "payload_type: invalid type: integer `5`",
        ),
        (json!({"payload_type": ""}), "payload_type has 0 bytes"),
        (json!({"format": "pgp"}), "format: unknown variant `pgp`"),
        (json!({"priorty": "backfill"}), "unknown field `priorty`"),
        (
            json!({"namespace": "file"}),
            "`namespace` does not belong to format dsse",
        ),
        (json!({"deadline_seconds": 0}), "deadline_seconds is 0"),
        (
            json!({"deadline_seconds": u64::MAX}),
            "deadline_seconds is 18446744073709",
        ),
        (json!({"release": "a\nb"}), "contains a control character"),
        (json!({"idempotency_key": "key"}), "Idempotency-Key header"),
        (
            json!({"authorization": {"requester_key": "00"}}),
            "authorization.requester_key: expected 64 hex digits",
        ),
    ] {
        let reply = client
            .post(SUBMIT_PATH, merge_fields(create_dsse_body("x"), fields))
            .await;
        let detail = reply.expect_problem(400, "malformed_request");
        assert!(
            detail.contains(expected),
            "expected {expected:?} in {detail:?}"
        );
    }
    for text in ["", "{", "null", &"[".repeat(100_000)] {
        client
            .post(SUBMIT_PATH, text)
            .await
            .expect_problem(400, "malformed_request");
    }
    let body = create_dsse_body("x");
    for query in ["wait=soon", "wait=-1", "wait=NaN", "waitt=1"] {
        let detail = client
            .post(&format!("{SUBMIT_PATH}?{query}"), &body)
            .await
            .expect_problem(400, "malformed_request");
        assert!(detail.contains("parameter wait"), "{detail}");
    }
    client
        .submit_request("group-0", &"k".repeat(513), &body, 0)
        .await
        .expect_problem(400, "malformed_request");
    client
        .submit_request("group-9", "key", &body, 0)
        .await
        .expect_problem(404, "group_not_found");
    client
        .post(SUBMIT_PATH, json!({"format": "raw", "payload": ""}))
        .await
        .expect_problem(403, "format_not_allowed");
    client
        .get("/v1/unknown")
        .await
        .expect_problem(404, "path_not_found");
    client
        .get(SUBMIT_PATH)
        .await
        .expect_problem(405, "method_not_allowed");
    assert_eq!(cluster.reader.get_totals().accepted_count, 0);
}

#[tokio::test]
async fn enforces_size_limits() {
    let (_cluster, leader, _) = Cluster::start(Default::default()).await;
    let client = &leader.client;
    client
        .post(SUBMIT_PATH, create_dsse_body(vec![0; MAX_PAYLOAD_BYTES]))
        .await
        .expect_status(202);
    for (path, text) in [
        (
            SUBMIT_PATH,
            create_dsse_body(vec![0; MAX_PAYLOAD_BYTES + 1]).to_string(),
        ),
        (
            "/v1/batches",
            json!({"requests": vec![0; 10_001]}).to_string(),
        ),
        ("/v1/batches", " ".repeat((64 << 20) + 1)),
    ] {
        client
            .post(path, text)
            .await
            .expect_problem(413, "payload_too_large");
    }
}

#[tokio::test]
async fn batch_items_succeed_or_fail_independently() {
    let (cluster, leader, _) = Cluster::start(Default::default()).await;
    let create_item = |group, key, payload| {
        merge_fields(
            create_dsse_body(payload),
            json!({"group": group, "idempotency_key": key}),
        )
    };
    leader
        .client
        .submit_request("group-0", "used", &create_dsse_body("a"), 0)
        .await
        .expect_status(202);
    let batch = json!({"requests": [
        create_item("group-0", "used", "a"), create_item("group-0", "used", "b"), create_item("group-9", "new", "a"),
        create_dsse_body("no group"), 7, create_item("group-0", "new", "a"),
    ]});
    // Shutdown ends the wait at the first item, which stays pending.
    let (reply, ()) = tokio::join!(leader.client.post("/v1/batches?wait=300", batch), async {
        cluster.wait_until_pending(2).await;
        cluster.sign_request(&derive_id("new"));
        leader.server.stop().await;
    });
    let results = reply.expect_status(200);
    let statuses: Vec<_> = results["results"]
        .as_array()
        .unwrap()
        .iter()
        .map(|result| &result["status"])
        .collect();
    assert_eq!(json!(statuses), json!([202, 422, 404, 400, 400, 200]));
}

#[tokio::test(flavor = "multi_thread")]
async fn accepts_largest_batch_into_one_group_and_lists_it() {
    let (cluster, leader, follower) = Cluster::start(Default::default()).await;
    let keys: Vec<_> = (0..10_000)
        .map(|index| format!("package-{index}"))
        .collect();
    let create_item = |key| {
        merge_fields(
            create_dsse_body(key),
            json!({"group": "group-0", "idempotency_key": key, "release": "v1 & more"}),
        )
    };
    let batch = json!({"requests": keys.iter().map(create_item).collect::<Vec<_>>()});
    let results = leader
        .client
        .post("/v1/batches", batch)
        .await
        .expect_status(200);
    let mut expected_ids: Vec<_> = keys.iter().map(|key| derive_id(key)).collect();
    assert!(
        results["results"]
            .as_array()
            .unwrap()
            .iter()
            .map(get_id)
            .eq(&expected_ids)
    );
    leader
        .client
        .post(SUBMIT_PATH, create_dsse_body("other release"))
        .await
        .expect_status(202);
    cluster.sign_request(&expected_ids.pop().unwrap());

    let (mut listed_ids, mut cursor) = (Vec::new(), json!(""));
    while let Value::String(text) = cursor {
        let path = format!(
            "/v1/requests?group=&release=v1+%26+more&state=pending&limit=1000&cursor={text}"
        );
        let mut page = follower.client.get(&path).await.expect_status(200);
        listed_ids.extend(
            page["items"]
                .as_array()
                .unwrap()
                .iter()
                .map(|item| get_id(item).to_owned()),
        );
        cursor = page["next_cursor"].take();
    }
    listed_ids.sort();
    expected_ids.sort();
    assert!(listed_ids == expected_ids);
}

#[tokio::test]
async fn omits_the_envelope_on_request() {
    let (cluster, leader, _) = Cluster::start(Default::default()).await;
    let (client, body) = (&leader.client, create_dsse_body(vec![0; 100_000]));
    let request = client.submit_request("group-0", "key", &body, 0).await.json;
    cluster.sign_request(get_id(&request));
    let mut expected = client.get_request(&request).await.json;
    expected
        .as_object_mut()
        .unwrap()
        .remove("envelope")
        .unwrap();
    let path = format!("/v1/requests/{}?envelope=false", get_id(&request));
    assert_eq!(client.get(&path).await.json, expected);

    expected["replayed"] = true.into();
    let call = client.build_call(
        reqwest::Method::POST,
        &format!("{SUBMIT_PATH}?envelope=false"),
    );
    let reply = Reply::fetch(call.header("Idempotency-Key", "key").body(body.to_string())).await;
    assert_eq!(reply.json, expected);
    let item = merge_fields(body, json!({"group": "group-0", "idempotency_key": "key"}));
    let reply = client
        .post("/v1/batches?envelope=false", json!({"requests": [item]}))
        .await;
    assert_eq!(reply.json["results"], json!([expected]));
}

#[tokio::test]
async fn envelope_false_keeps_the_fields_of_a_digest() {
    let (cluster, leader, _) = Cluster::start(Default::default()).await;
    let client = &leader.client;
    let digest = format!("{}=", "A".repeat(43));
    let body = json!({"format": "sshsig", "namespace": "file", "hash_algorithm": "sha256", "digest": digest});
    let signed = client.submit_request("group-0", "key", &body, 0).await.json;
    cluster.sign_request(get_id(&signed));
    let item = merge_fields(
        body.clone(),
        json!({"group": "group-0", "idempotency_key": "key"}),
    );
    let batch = json!({"requests": [item]});
    for request in [
        client
            .post("/v1/groups/group-0/requests?envelope=false", body)
            .await
            .json,
        client
            .get(&format!("/v1/requests/{}?envelope=false", get_id(&signed)))
            .await
            .json,
        client.post("/v1/batches?envelope=false", batch).await.json["results"][0].take(),
    ] {
        assert_eq!(request["digest_hex"], "0".repeat(64));
        assert_eq!(request["namespace"], "file");
        assert_eq!(request.get("signature_file"), None);
    }
}
