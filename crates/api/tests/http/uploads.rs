//! The setup calls of a signer's operator.

use std::sync::atomic::Ordering;

use frostproof_evidence::fixture::derive_node_key;
use frostproof_node::get_unix_ms;
use frostproof_protocol::{
    Name, PublicSharesUpload, Signed, SigningKey, TokenBinding, get_public_key,
};
use frostproof_provision::create_signer_token;
use frostproof_store::{Command, PublicSharesRecord};
use reqwest::{Method, RequestBuilder};
use serde_json::{Value, json};

use crate::{cluster::*, delayed_calls::overtake_call};

const UPLOAD_PATH: &str = "/v1/signer/public-shares";
const REVISION_PATH: &str = "/v1/signer/public-shares/revision";

#[derive(Clone)]
struct Operator {
    key: SigningKey,
    token: String,
    deployment_id: Name,
}

impl Operator {
    fn new(cluster: &Cluster) -> Self {
        let manifest = cluster.manifest.borrow();
        let key = derive_node_key(&manifest.get_document().signers[0].name);
        Self {
            token: create_signer_token(&key, get_unix_ms()),
            key,
            deployment_id: manifest.get_document().deployment_id.clone(),
        }
    }

    fn in_other_deployment(&self) -> Self {
        Self {
            deployment_id: "other".parse().unwrap(),
            ..self.clone()
        }
    }

    fn build_call(&self, gateway: &Gateway, method: Method, path: &str) -> RequestBuilder {
        let binding = Signed::sign(
            TokenBinding::new(&self.deployment_id, &self.token),
            &self.key,
        );
        (gateway
            .client
            .with_token(&self.token)
            .build_call(method, path))
        .header(TokenBinding::SIGNATURE_FIELD, binding.signature.to_string())
    }

    /// `threshold` distinguishes the bodies.
    fn create_body(&self, threshold: u16) -> String {
        let key = get_public_key(&self.key);
        let share = json!({"threshold": threshold, "group_key": key, "identifier": key, "verifying_share": key});
        json!({"version": 1, "operator_key": key, "shares": {"new": share}}).to_string()
    }

    fn sign_upload(&self, revision: u64, threshold: u16) -> String {
        let body = self.create_body(threshold);
        let upload = PublicSharesUpload::new(&self.deployment_id, Some(revision), body.as_bytes());
        Signed::sign(upload, &self.key).signature.to_string()
    }

    fn build_unsigned_upload(
        &self,
        gateway: &Gateway,
        revision: u64,
        threshold: u16,
    ) -> RequestBuilder {
        (self.build_call(gateway, Method::POST, UPLOAD_PATH))
            .header("If-Revision", revision)
            .body(self.create_body(threshold))
    }

    async fn upload_share(&self, gateway: &Gateway, revision: u64, threshold: u16) -> Reply {
        loop {
            let call = (self.build_unsigned_upload(gateway, revision, threshold)).header(
                PublicSharesUpload::SIGNATURE_FIELD,
                self.sign_upload(revision, threshold),
            );
            let reply = Reply::fetch(call).await;
            if reply.status != 429 {
                return reply;
            }
        }
    }

    fn get_stored_revision(&self, cluster: &Cluster) -> u64 {
        let stored = cluster.reader.get_public_shares(&get_public_key(&self.key));
        stored.unwrap().unwrap().revision
    }
}

#[tokio::test]
async fn delayed_upload_does_not_replace_a_later_public_share() {
    let (cluster, leader, follower) = Cluster::start(Default::default()).await;
    let operator = Operator::new(&cluster);
    for (revision, threshold) in [(0, 10), (1, 11)] {
        let reply = Reply::fetch(operator.build_call(&follower, Method::GET, REVISION_PATH)).await;
        assert_eq!(reply.expect_status(200)["revision"], revision);
        (operator.upload_share(&leader, revision, threshold).await).expect_status(204);
    }
    (operator.upload_share(&follower, 0, 10).await).expect_problem(412, "revision_changed");
    (operator.upload_share(&follower, 1, 11).await).expect_status(204);
    assert_eq!(operator.get_stored_revision(&cluster), 2);
}

#[tokio::test]
async fn upload_without_a_header_does_not_replace_a_share_from_after_its_arrival() {
    let (cluster, leader, follower) = Cluster::start(Default::default()).await;
    let operator = Operator::new(&cluster);
    let body = operator.create_body(10);
    let upload = PublicSharesUpload::new(&operator.deployment_id, None, body.as_bytes());
    let signature = Signed::sign(upload, &operator.key).signature.to_string();
    let call = (operator.build_call(&follower, Method::POST, UPLOAD_PATH))
        .header(PublicSharesUpload::SIGNATURE_FIELD, signature)
        .body(body);
    let repetition = call.try_clone().unwrap();
    let later_call = operator.upload_share(&leader, 0, 11);
    let reply = overtake_call(&follower, Reply::fetch(call), later_call).await;
    assert_eq!(operator.get_stored_revision(&cluster), 1);
    reply.expect_problem(503, "unavailable");
    Reply::fetch(repetition).await.expect_status(204);
}

#[tokio::test]
async fn signer_token_counts_only_in_the_deployment_that_it_names() {
    let (cluster, leader, _) = Cluster::start(Default::default()).await;
    let operator = Operator::new(&cluster);
    let (foreign, unbound) = (
        operator.in_other_deployment(),
        leader.client.with_token(&operator.token),
    );
    let reply = unbound.get("/v1/signer/deployment").await;
    assert_eq!(
        reply.expect_status(200)["deployment_id"],
        *operator.deployment_id
    );

    let document = leader.client.get("/openapi.json").await.expect_status(200);
    let mut paths = document["paths"].as_object().unwrap().clone();
    paths.retain(|path, _| path.starts_with("/v1/signer/") && path != "/v1/signer/deployment");
    assert!(paths.contains_key(UPLOAD_PATH));
    for (path, operations) in &paths {
        for method in operations.as_object().unwrap().keys() {
            let method: Method = method.to_uppercase().parse().unwrap();
            for call in [
                unbound.build_call(method.clone(), path),
                foreign.build_call(&leader, method, path),
            ] {
                let detail = Reply::fetch(call)
                    .await
                    .expect_problem(401, "unauthenticated");
                assert!(detail.contains(TokenBinding::SIGNATURE_FIELD), "{detail}");
            }
        }
    }
}

#[tokio::test]
async fn holder_of_a_signer_token_cannot_change_the_public_shares() {
    let (cluster, leader, _) = Cluster::start(Default::default()).await;
    let operator = Operator::new(&cluster);
    (operator.upload_share(&leader, 0, 10).await).expect_status(204);
    let build_upload = || operator.build_unsigned_upload(&leader, 1, 11);
    (Reply::fetch(build_upload()).await).expect_problem(401, "unauthenticated");
    for signature in [
        operator.sign_upload(1, 10),
        operator.sign_upload(0, 11),
        operator.in_other_deployment().sign_upload(1, 11),
    ] {
        let call = build_upload().header(PublicSharesUpload::SIGNATURE_FIELD, signature);
        Reply::fetch(call)
            .await
            .expect_problem(401, "unauthenticated");
    }
    assert_eq!(operator.get_stored_revision(&cluster), 1);
    (operator.upload_share(&leader, 1, 11).await).expect_status(204);
}

#[tokio::test]
async fn partitioned_gateway_serves_no_extract() {
    let (cluster, _leader, follower) = Cluster::start(Default::default()).await;
    (follower.replica.is_partitioned).store(true, Ordering::Relaxed);
    let call = Operator::new(&cluster).build_call(&follower, Method::GET, "/v1/signer/manifest");
    Reply::fetch(call).await.expect_problem(503, "unavailable");
}

#[tokio::test]
async fn page_of_uploads_ends_at_a_size_limit() {
    const SHARE_COUNT: usize = 4000;
    let (cluster, leader, _) = Cluster::start(Default::default()).await;
    let manifest = cluster.manifest.borrow().clone();
    let mut expected_keys = Vec::from_iter(
        manifest
            .get_document()
            .signers
            .iter()
            .map(|signer| signer.key),
    );
    expected_keys.sort();
    for key in &expected_keys {
        let share =
            json!({"threshold": 10, "group_key": key, "identifier": key, "verifying_share": key});
        let shares =
            Value::from_iter((0..SHARE_COUNT).map(|index| (format!("new-{index}"), share.clone())));
        cluster.commit_command(Command::SavePublicShares(PublicSharesRecord {
            operator_key: *key,
            revision: 1,
            json: json!({"version": 1, "operator_key": key, "shares": shares})
                .to_string()
                .into(),
        }));
    }
    let (mut keys, mut query) = (Vec::new(), Some(String::new()));
    while let Some(cursor) = query {
        let path = format!("/v1/uploads?limit=1000{cursor}");
        let page = leader.client.get(&path).await.expect_status(200);
        assert!(page.to_string().len() < 12 << 20);
        for item in page["items"].as_array().unwrap() {
            assert_eq!(
                item["public_shares"]["shares"].as_object().unwrap().len(),
                SHARE_COUNT
            );
            keys.push(item["operator_key"].clone());
        }
        query = page["next_cursor"]
            .as_str()
            .map(|cursor| format!("&cursor={cursor}"));
    }
    assert_eq!(json!(keys), json!(expected_keys));
}
