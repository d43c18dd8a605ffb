//! Tracing a leaked token: what its requests signed, and its name after the revocation.

use base64::{Engine, engine::general_purpose::STANDARD};
use frostproof_protocol::{Hash, Manifest};
use frostproof_store::COMMAND_VERSION;
use serde_json::{Value, json};

use crate::{
    cluster::*,
    tokens::{issue_token, revoke_token},
};

async fn get_submission(client: &Client, request: &Value) -> Reply {
    client
        .get(&format!("/v1/requests/{}/submission", get_id(request)))
        .await
}

#[tokio::test]
async fn submission_shows_the_statement_of_every_format() {
    let (cluster, leader, follower) = Cluster::start(Default::default()).await;
    let manifest = cluster.manifest.borrow().clone();
    let group_key = manifest.get_group("group-0").unwrap().descriptor.group_key;
    let (payload, digest) = (STANDARD.encode("text\n"), STANDARD.encode([1; 64]));
    let (payload_digest, file_digest) = (json!(Hash::digest(b"text\n")), json!("01".repeat(64)));
    let create_openpgp = |signature_type| json!({"format": "openpgp", "signature_type": signature_type, "created_unix_seconds": 1_700_000_000, "payload": payload});
    let (other_client, _) = issue_token(&leader.client, json!({"groups": ["group-1"]})).await;
    for (statement, expected_digest) in [
        (create_dsse_body("text\n"), &payload_digest),
        (
            json!({"format": "raw", "payload": payload}),
            &payload_digest,
        ),
        (create_openpgp("detached"), &payload_digest),
        (create_openpgp("cleartext"), &payload_digest),
        (
            json!({"format": "openpgp", "signature_type": "certification", "public_key": group_key, "user_id": "group-0"}),
            &Value::Null,
        ),
        (
            json!({"format": "sshsig", "namespace": "file", "hash_algorithm": "sha512", "digest": digest}),
            &file_digest,
        ),
        (
            json!({"format": "minisign", "signature_type": "file", "digest": digest}),
            &file_digest,
        ),
        (
            json!({"format": "minisign", "signature_type": "comment", "file_signature": digest, "trusted_comment": "a"}),
            &Value::Null,
        ),
    ] {
        let mut document = manifest.get_document().clone();
        document.groups[0].formats =
            vec![serde_json::from_value(statement["format"].clone()).unwrap()];
        cluster
            .manifest
            .send_replace(Manifest::new(document).unwrap().into());
        let request = leader
            .client
            .post("/v1/groups/group-0/requests", &statement);
        let request = request.await.expect_status(202);
        let pending = get_submission(&follower.client, &request)
            .await
            .expect_status(200);
        assert_eq!(
            (&pending["statement"], &pending["digest_hex"]),
            (&statement, expected_digest)
        );
        cluster.sign_request(get_id(&request));
        assert_eq!(
            get_submission(&follower.client, &request).await.json,
            pending
        );
        (get_submission(&other_client, &request).await).expect_problem(404, "request_not_found");
    }
}

#[tokio::test]
async fn revoked_token_keeps_its_name_once_all_gateways_can_store_it() {
    for (command_version, expected_name) in [(3, Value::Null), (COMMAND_VERSION, json!("leaked"))] {
        let cluster = Cluster::with_command_version(command_version);
        let (_cluster, leader, follower) = cluster.start_gateways(Default::default()).await;
        let (client, issued) = issue_token(&leader.client, json!({"name": "leaked"})).await;
        let request = client.post("/v1/groups/group-0/requests", create_dsse_body("release"));
        let request = request.await.expect_status(202);
        let submission = get_submission(&follower.client, &request).await.json;
        assert_eq!(submission["token_name"], "leaked");
        assert_eq!(submission["token_revoked_at_unix_ms"], Value::Null);
        (client.get("/v1/revoked-tokens").await).expect_problem(403, "forbidden");

        (revoke_token(&leader.client, &issued).await).expect_status(204);
        let submission = get_submission(&follower.client, &request).await.json;
        assert_eq!(
            (&submission["token_id"], &submission["token_name"]),
            (&issued["id"], &expected_name)
        );
        let revoked = &follower.client.get("/v1/revoked-tokens").await.json["items"][0];
        assert_eq!(revoked["name"], expected_name);
        assert_eq!(
            revoked["revoked_at_unix_ms"],
            submission["token_revoked_at_unix_ms"]
        );
        assert_eq!(
            revoked["revoked_at_unix_ms"].is_u64(),
            expected_name.is_string()
        );
    }
}

#[tokio::test]
async fn submission_shows_its_subjects_and_an_ambiguous_statement_is_rejected() {
    let (_cluster, leader, _follower) = Cluster::start(Default::default()).await;
    let submit_subject = async |subject: Value| {
        let payload = json!({"_type": "https://in-toto.io/Statement/v1", "subject": [subject, {}]});
        let body = json!({"format": "dsse", "payload_type": "application/vnd.in-toto+json", "payload": STANDARD.encode(payload.to_string())});
        (leader.client.post("/v1/groups/group-0/requests", &body)).await
    };
    let mut subject = json!({"name": "a.tgz", "digest": {"sha256": "0A", "sha512": "1b"}});
    let request = submit_subject(subject.clone()).await.expect_status(202);
    assert_eq!(
        get_submission(&leader.client, &request).await.json["subjects"],
        json!([{"name": "a.tgz", "digests": ["sha256:0a", "sha512:1b"]}])
    );
    subject["Digest"] = json!({"sha256": "2c"});
    let problem = submit_subject(subject).await.expect_status(400);
    assert!(
        problem["detail"].as_str().unwrap().contains("\"Digest\""),
        "{problem}"
    );
}
