use frostproof_oidc::fixture::{Issuer, IssuerServer, KeyService};
use frostproof_protocol::{
    Canonical, JobAuthorization, Manifest, RequesterEntry, SigningKey, Statement, format_audience,
    format_bound_bearer, get_public_key, sign_message,
};
use frostproof_store::{COMMAND_VERSION, Command, LocalRunningTime, StoreEvent};
use reqwest::Method;
use serde_json::{Value, json};

use crate::cluster::*;

const SUBMISSION_PATH: &str = "/v1/groups/group-0/requests";

fn create_publisher_body(issuer: &Issuer) -> Value {
    merge_fields(
        json!(issuer.create_rule()),
        json!({"name": "left-pad", "groups": ["group-0"]}),
    )
}

async fn add_publisher(admin: &Client, body: Value) -> Value {
    admin.post("/v1/publishers", body).await.expect_status(201)
}

fn get_audience(cluster: &Cluster, job_key: Option<&SigningKey>) -> String {
    let manifest = cluster.manifest.borrow();
    format_audience(
        &manifest.get_document().deployment_id,
        job_key.map(get_public_key).as_ref(),
    )
}

/// Repeats the call while a fetch of the issuer's keys outlasts it, as on a stalled machine.
async fn submit_with(client: &Client, bearer: &str) -> Reply {
    loop {
        let reply = client
            .with_token(bearer)
            .post(SUBMISSION_PATH, create_dsse_body("release"))
            .await;
        if !reply.text.contains("no answer within") {
            return reply;
        }
    }
}

#[tokio::test]
async fn id_token_has_the_scope_of_its_publisher_until_that_is_removed() {
    let (cluster, leader, follower) = Cluster::start(Default::default()).await;
    let server = IssuerServer::start();
    let publisher =
        add_publisher(&leader.client, create_publisher_body(&server.get_issuer())).await;
    assert_eq!(
        follower.client.get("/v1/publishers").await.json["items"],
        json!([publisher])
    );
    assert!(
        !follower
            .client
            .get("/v1/tokens")
            .await
            .text
            .contains("left-pad")
    );

    let token = server
        .get_issuer()
        .create_token(&get_audience(&cluster, None));
    let request = submit_with(&follower.client, &token)
        .await
        .expect_status(202);
    assert_eq!(request["token_id"], publisher["id"]);
    let stored = cluster
        .reader
        .get_request(&get_id(&request).parse().unwrap())
        .unwrap()
        .unwrap();
    let caller = stored.origin.unwrap().caller.unwrap();
    assert_eq!(
        (&*caller.name, &*caller.claims["run_id"]),
        ("left-pad", "4001")
    );
    let job = follower.client.with_token(&token);
    job.get_request(&request).await.expect_status(202);
    (job.post("/v1/groups/group-1/requests", create_dsse_body("release"))
        .await)
        .expect_problem(403, "forbidden");
    job.get("/v1/publishers")
        .await
        .expect_problem(403, "forbidden");

    let path = format!("/v1/publishers/{}", get_id(&publisher));
    Reply::fetch(leader.client.build_call(Method::DELETE, &path))
        .await
        .expect_status(204);
    job.get_request(&request)
        .await
        .expect_problem(401, "untrusted_issuer");
    let requester_key = publisher["requester_key"].as_str().unwrap();
    for (key, expected_count) in [(requester_key, 1), (&"ab".repeat(32), 0)] {
        let page = leader
            .client
            .get(&format!("/v1/requests?requester={key}"))
            .await;
        assert_eq!(page.json["items"].as_array().unwrap().len(), expected_count);
    }
    (Reply::fetch(leader.client.build_call(Method::DELETE, &path)).await)
        .expect_problem(404, "publisher_not_found");
}

#[tokio::test]
async fn removal_of_a_publisher_overtakes_its_jobs_call() {
    let (cluster, leader, follower) = Cluster::start(Default::default()).await;
    let server = IssuerServer::start();
    let publisher =
        add_publisher(&leader.client, create_publisher_body(&server.get_issuer())).await;
    let token_hash = cluster
        .reader
        .find_token(get_id(&publisher))
        .unwrap()
        .token_hash;
    *follower.replica.overtaking_command.lock().unwrap() =
        Some(Command::RevokeToken { token_hash });
    let token = server
        .get_issuer()
        .create_token(&get_audience(&cluster, None));
    submit_with(&follower.client, &token)
        .await
        .expect_problem(401, "unauthenticated");
    assert_eq!(cluster.reader.get_totals().accepted_count, 0);
}

#[tokio::test]
async fn each_defect_of_an_id_token_has_its_own_code() {
    let (cluster, leader, _follower) = Cluster::start(Default::default()).await;
    let (server, stranger) = (IssuerServer::start(), IssuerServer::start());
    add_publisher(&leader.client, create_publisher_body(&server.get_issuer())).await;
    let create_token = |name: &str, value: Value| {
        let mut issuer = server.get_issuer();
        issuer.claims[name] = value;
        issuer.create_token(&get_audience(&cluster, None))
    };
    let [key, other_key] = [1, 2].map(|byte| SigningKey::from_bytes(&[byte; 32]));
    let bound_token = create_token("aud", json!(get_audience(&cluster, Some(&key))));
    let bearer = format_bound_bearer(&bound_token, &key);
    submit_with(&leader.client, &bearer)
        .await
        .expect_status(202);

    let other_bearer = format_bound_bearer(&bound_token, &other_key);
    let splice = |left: &str, right: &str, separator| {
        format!(
            "{}{separator}{}",
            left.rsplit_once(separator).unwrap().0,
            right.rsplit_once(separator).unwrap().1
        )
    };
    for (bearer, code, cause) in [
        (create_token("exp", json!(1)), "id_token_expired", "s ago"),
        (
            create_token("iss", json!(stranger.get_issuer().url)),
            "untrusted_issuer",
            "127.0.0.1",
        ),
        (
            create_token("aud", json!("frostproof:other")),
            "wrong_audience",
            "frostproof:other",
        ),
        (
            create_token("repository_id", json!("75")),
            "claim_mismatch",
            r#"repository_id "75""#,
        ),
        (
            create_token("ref", json!("refs/heads/main")),
            "claim_mismatch",
            r#"requires "refs/tags/v*""#,
        ),
        (
            create_token("environment", Value::Null),
            "claim_mismatch",
            "environment is absent",
        ),
        (
            splice(&create_token("actor", json!("other")), &bound_token, '.'),
            "invalid_id_token",
            "has not signed it",
        ),
        ("a.b.c".to_owned(), "invalid_id_token", "invalid"),
        // A member has seen the bound token, and lacks its key.
        (bound_token.clone(), "wrong_audience", "expected"),
        (
            splice(&bearer, &other_bearer, '~'),
            "invalid_id_token",
            "proof of possession",
        ),
        (other_bearer, "wrong_audience", "expected"),
    ] {
        let detail = submit_with(&leader.client, &bearer)
            .await
            .expect_problem(401, code);
        assert!(detail.contains(cause), "{detail}");
    }
    assert_eq!(cluster.reader.get_totals().accepted_count, 1);
    assert_eq!(stranger.lock_state().paths, [""; 0]);
}

#[tokio::test]
async fn cached_key_bridges_an_outage_and_ends_with_its_rotation() {
    let (cluster, leader, _follower) = Cluster::start(Default::default()).await;
    let (server, hanging_server) = (IssuerServer::start(), IssuerServer::start());
    hanging_server.lock_state().key_service = KeyService::Hanging;
    for server in [&hanging_server, &server] {
        add_publisher(&leader.client, create_publisher_body(&server.get_issuer())).await;
    }
    let audience = get_audience(&cluster, None);
    let job = leader
        .client
        .with_token(&hanging_server.get_issuer().create_token(&audience));
    let hanging_call = tokio::spawn(async move { job.get("/v1/status").await });
    let old_token = server.get_issuer().create_token(&audience);
    submit_with(&leader.client, &old_token)
        .await
        .expect_status(202);

    server.lock_state().key_service = KeyService::Failing;
    server.lock_state().issuer.claims["run_id"] = json!("4002");
    submit_with(&leader.client, &server.get_issuer().create_token(&audience))
        .await
        .expect_status(202);
    server.lock_state().issuer.key_index = 1;
    let new_token = server.get_issuer().create_token(&audience);
    let detail = submit_with(&leader.client, &new_token)
        .await
        .expect_problem(503, "issuer_unavailable");
    assert!(detail.contains("status 503"), "{detail}");
    submit_with(&leader.client, &old_token)
        .await
        .expect_status(202);

    server.lock_state().key_service = KeyService::Available;
    submit_with(&leader.client, &new_token)
        .await
        .expect_status(202);
    let detail = submit_with(&leader.client, &old_token)
        .await
        .expect_problem(401, "invalid_id_token");
    assert!(detail.contains(r#"has no key "key-0""#), "{detail}");
    hanging_call
        .await
        .unwrap()
        .expect_problem(503, "issuer_unavailable");
}

#[tokio::test]
async fn most_specific_publisher_counts_and_an_equal_one_loses_no_group() {
    let (cluster, leader, _follower) = Cluster::start(Default::default()).await;
    let (server, admin) = (IssuerServer::start(), &leader.client);
    let create_body = |fields| merge_fields(create_publisher_body(&server.get_issuer()), fields);
    add_publisher(admin, create_body(json!({}))).await;
    for fields in [
        json!({"groups": ["group-1"]}),
        json!({"claims": {"repository": "example/left-pad"}}),
    ] {
        admin
            .post("/v1/publishers", create_body(fields))
            .await
            .expect_problem(400, "malformed_request");
    }
    let expected = add_publisher(admin, create_body(json!({"groups": null}))).await;
    add_publisher(
        admin,
        create_body(json!({"claims": {"repository_owner_id": "65"}})),
    )
    .await;
    let token = server
        .get_issuer()
        .create_token(&get_audience(&cluster, None));
    assert_eq!(
        submit_with(admin, &token).await.expect_status(202)["token_id"],
        expected["id"]
    );
}

#[tokio::test]
async fn publisher_is_not_stored_during_an_upgrade() {
    let (_cluster, leader, _follower) = Cluster::with_command_version(3)
        .start_gateways(Default::default())
        .await;
    let body = create_publisher_body(&IssuerServer::start().get_issuer());
    leader
        .client
        .post("/v1/publishers", body)
        .await
        .expect_problem(503, "unavailable");
}

/// Returns a cluster with a started running time, in which the members of `group-0` verify the jobs of
/// `issuer`, and the body of a request that `job_key` has authorized.
async fn start_with_listed_publisher(
    issuer: &Issuer,
    job_key: &SigningKey,
    command_version: u32,
) -> (Cluster, Gateway, Value) {
    let cluster = Cluster::with_command_version(command_version);
    let mut document = cluster.manifest.borrow().get_document().clone();
    let requester = RequesterEntry {
        name: "left-pad".parse().unwrap(),
        key: issuer.create_rule().compute_requester_key(),
        retired: false,
        former_gateway: None,
    };
    document.groups[0].requesters.push(requester.name.clone());
    document.requesters.push(requester.into());
    let manifest = Manifest::new(document).unwrap();
    let statement = Statement::Dsse {
        payload_type: "text/plain".to_owned(),
        payload: "release".into(),
    };
    let descriptor = &manifest.get_group("group-0").unwrap().descriptor;
    let message = JobAuthorization::new(descriptor, statement.compute_hash()).to_canonical_bytes();
    let authorization = json!({"requester_key": get_public_key(job_key), "signature": sign_message(job_key, &message)});
    let body = merge_fields(
        create_dsse_body("release"),
        json!({"authorization": authorization}),
    );
    cluster.commit_edition(manifest);
    cluster.commit_command(Command::StartRunningTime {
        local: LocalRunningTime::default(),
        unix_ms: 0,
    });
    let (cluster, leader, _) = cluster.start_gateways(Default::default()).await;
    add_publisher(&leader.client, create_publisher_body(issuer)).await;
    (cluster, leader, body)
}

/// Returns `client` with a bound ID token, once its gateway has the issuer's keys.
async fn authenticate_job(
    cluster: &Cluster,
    client: &Client,
    issuer: &Issuer,
    job_key: &SigningKey,
) -> Client {
    let token = issuer.create_token(&get_audience(cluster, Some(job_key)));
    let job = client.with_token(&format_bound_bearer(&token, job_key));
    while (job.get("/v1/groups").await.text).contains("no answer within") {}
    job
}

fn advance_running_time(cluster: &Cluster, seconds: u64) {
    for _ in 0..seconds / 10 {
        cluster.commit_command(Command::Tick {
            expected_running_ms: cluster.reader.get_running_ms(),
            elapsed_ms: 10_000,
            unix_ms: 0,
        });
    }
}

#[tokio::test]
async fn repeated_submission_with_a_renewed_token_extends_the_authorization() {
    let (server, job_key) = (IssuerServer::start(), SigningKey::from_bytes(&[1; 32]));
    let mut issuer = server.get_issuer();
    let (cluster, leader, body) =
        start_with_listed_publisher(&issuer, &job_key, COMMAND_VERSION).await;
    let mut request = Value::Null;
    for lifetime_seconds in [300, 900] {
        issuer.lifetime_seconds = lifetime_seconds;
        let job = authenticate_job(&cluster, &leader.client, &issuer, &job_key).await;
        request = (job.submit_request("group-0", "key", &body, 0).await).expect_status(202);
    }
    let authorization_seconds = u64::from(issuer.create_rule().authorization_seconds);
    advance_running_time(&cluster, authorization_seconds + 400);
    leader.client.get_request(&request).await.expect_status(202);
    advance_running_time(&cluster, 600);
    (leader.client.get_request(&request).await).expect_problem(409, "authorization_expired");
}

#[tokio::test]
async fn command_that_is_delayed_beyond_its_jobs_lifetime_stores_nothing() {
    let (server, job_key) = (IssuerServer::start(), SigningKey::from_bytes(&[1; 32]));
    let issuer = server.get_issuer();
    let (cluster, leader, body) =
        start_with_listed_publisher(&issuer, &job_key, COMMAND_VERSION).await;
    let job = authenticate_job(&cluster, &leader.client, &issuer, &job_key).await;
    let barrier = std::sync::Arc::new(tokio::sync::Barrier::new(2));
    *leader.replica.proposal_barrier.lock().unwrap() = Some(barrier.clone());
    let end_job = async {
        barrier.wait().await;
        let authorization_seconds = u64::from(issuer.create_rule().authorization_seconds);
        let lifetime_seconds = issuer.lifetime_seconds as u64 + authorization_seconds;
        advance_running_time(&cluster, lifetime_seconds + 10);
        barrier.wait().await;
    };
    let (reply, ()) = tokio::join!(job.submit_request("group-0", "key", &body, 0), end_job);
    reply.expect_problem(503, "unavailable");
    assert_eq!(cluster.reader.get_totals().accepted_count, 0);
}

/// Submits with the key `late`, whose command is committed after `delay` has ended.
async fn submit_late(gateway: &Gateway, job: &Client, body: &Value, delay: impl Future) -> Reply {
    let barrier = std::sync::Arc::new(tokio::sync::Barrier::new(2));
    *gateway.replica.proposal_barrier.lock().unwrap() = Some(barrier.clone());
    let hold_proposal = async {
        barrier.wait().await;
        delay.await;
        barrier.wait().await;
    };
    tokio::join!(
        job.submit_request("group-0", "late", body, 0),
        hold_proposal
    )
    .0
}

fn list_rule_keys_of_jobs(cluster: &Cluster) -> Vec<frostproof_protocol::PublicKey> {
    let events = cluster.reader.subscribe().initial_events.into_iter();
    Vec::from_iter(events.filter_map(|event| match event {
        StoreEvent::JobSaved(job) => Some(job.record.token.publisher_key),
        _ => None,
    }))
}

#[tokio::test]
async fn job_that_ends_before_a_commit_leaves_no_request_without_a_job() {
    for command_version in [4, COMMAND_VERSION] {
        let (server, job_key) = (IssuerServer::start(), SigningKey::from_bytes(&[1; 32]));
        let issuer = server.get_issuer();
        let (cluster, leader, body) =
            start_with_listed_publisher(&issuer, &job_key, command_version).await;
        let job = authenticate_job(&cluster, &leader.client, &issuer, &job_key).await;
        (job.submit_request("group-0", "first", &body, 0).await).expect_status(202);
        // The running time is now ahead of the gateway's clock.
        advance_running_time(&cluster, 600);
        let end_job = async {
            while !list_rule_keys_of_jobs(&cluster).is_empty() {
                advance_running_time(&cluster, 10);
            }
        };
        let request = (submit_late(&leader, &job, &body, end_job).await).expect_status(202);
        assert_eq!(list_rule_keys_of_jobs(&cluster).len(), 1);
        let authorization_seconds = u64::from(issuer.create_rule().authorization_seconds);
        advance_running_time(&cluster, authorization_seconds + 400);
        (leader.client.get_request(&request).await).expect_problem(409, "authorization_expired");
    }
}

#[tokio::test]
async fn late_command_does_not_return_a_job_to_its_replaced_rule() {
    for command_version in [4, COMMAND_VERSION] {
        let (server, job_key) = (IssuerServer::start(), SigningKey::from_bytes(&[1; 32]));
        let issuer = server.get_issuer();
        let (cluster, leader, body) =
            start_with_listed_publisher(&issuer, &job_key, command_version).await;
        let job = authenticate_job(&cluster, &leader.client, &issuer, &job_key).await;
        let mut rule = issuer.create_rule();
        rule.authorization_seconds += 1;
        let replace_rule = async {
            let publisher = merge_fields(create_publisher_body(&issuer), json!(rule));
            add_publisher(&leader.client, publisher).await;
            let mut document = cluster.manifest.borrow().get_document().clone();
            document.serial += 1;
            document.requesters.last_mut().unwrap().key = rule.compute_requester_key();
            cluster.commit_edition(Manifest::new(document).unwrap());
            (job.submit_request("group-0", "later", &body, 0).await).expect_status(202);
        };
        let reply = submit_late(&leader, &job, &body, replace_rule).await;
        let expected_keys = [rule.compute_requester_key()];
        assert_eq!(list_rule_keys_of_jobs(&cluster), expected_keys);
        reply.expect_problem(503, "unavailable");
        (job.submit_request("group-0", "late", &body, 0).await).expect_status(202);
    }
}

#[tokio::test]
async fn edition_that_keeps_a_jobs_rule_fails_none_of_its_submissions() {
    let (server, job_key) = (IssuerServer::start(), SigningKey::from_bytes(&[1; 32]));
    let issuer = server.get_issuer();
    let (cluster, leader, body) =
        start_with_listed_publisher(&issuer, &job_key, COMMAND_VERSION).await;
    let job = authenticate_job(&cluster, &leader.client, &issuer, &job_key).await;
    let commit_edition = async {
        let mut document = cluster.manifest.borrow().get_document().clone();
        document.serial += 1;
        cluster.commit_edition(Manifest::new(document).unwrap());
    };
    (submit_late(&leader, &job, &body, commit_edition).await).expect_status(202);
}

#[tokio::test]
async fn id_token_that_starts_later_gets_a_retryable_answer() {
    let (cluster, leader, _) = Cluster::start(Default::default()).await;
    let server = IssuerServer::start();
    add_publisher(&leader.client, create_publisher_body(&server.get_issuer())).await;
    let unix_seconds = frostproof_node::get_unix_ms() / 1000 + 3600;
    let token = (server.get_issuer()).create_token_at(&get_audience(&cluster, None), unix_seconds);
    let detail = (submit_with(&leader.client, &token).await).expect_problem(503, "unavailable");
    assert!(detail.contains("becomes valid"), "{detail}");
}

#[tokio::test]
async fn id_token_that_expires_during_the_upload_stores_nothing() {
    let (cluster, leader, _) = Cluster::start(Default::default()).await;
    let server = IssuerServer::start();
    let mut issuer = server.get_issuer();
    add_publisher(&leader.client, create_publisher_body(&issuer)).await;
    let audience = get_audience(&cluster, None);
    (submit_with(&leader.client, &issuer.create_token(&audience)).await).expect_status(202);
    issuer.lifetime_seconds = 2;
    let client = leader.client.with_token(&issuer.create_token(&audience));
    let probe_client = client.clone();
    let send_after_expiry = async move {
        while probe_client.get("/v1/requests").await.status != 401 {
            tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        }
        std::io::Result::Ok(create_dsse_body("late").to_string())
    };
    let body = reqwest::Body::wrap_stream(futures::stream::once(send_after_expiry));
    let reply = Reply::fetch(client.build_call(Method::POST, SUBMISSION_PATH).body(body)).await;
    reply.expect_problem(401, "id_token_expired");
    assert_eq!(cluster.reader.get_totals().accepted_count, 1);
}

#[tokio::test]
async fn token_with_200_groups_signs_over_both_http_versions_unless_it_is_bound() {
    let (cluster, leader, _follower) = Cluster::start(Default::default()).await;
    let server = IssuerServer::start();
    let mut issuer = server.get_issuer();
    add_publisher(&leader.client, create_publisher_body(&issuer)).await;
    issuer.claims["groups_direct"] = (0..200).map(|index| format!("{index:080}")).collect();
    let token = issuer.create_token(&get_audience(&cluster, None));
    submit_with(&leader.client, &token).await.expect_status(202);

    let call = (leader.client.with_token(&token)).build_call(Method::GET, "/v1/groups/group-0");
    let http2 = create_client_builder().http2_prior_knowledge();
    let response = http2.build().unwrap().execute(call.build().unwrap()).await;
    assert_eq!(response.unwrap().status(), 200);

    let key = SigningKey::from_bytes(&[1; 32]);
    let token = issuer.create_token(&get_audience(&cluster, Some(&key)));
    let reply = submit_with(&leader.client, &format_bound_bearer(&token, &key)).await;
    assert!(reply.text.contains("at most 8192"), "{}", reply.text);
    reply.expect_problem(401, "invalid_id_token");
}

#[tokio::test]
async fn element_of_a_list_satisfies_a_claim_and_is_stored() {
    let (cluster, leader, _follower) = Cluster::start(Default::default()).await;
    let server = IssuerServer::start();
    let mut issuer = server.get_issuer();
    let mut body = create_publisher_body(&issuer);
    body["claims"]["groups_direct"] = json!("example/*/releasers");
    add_publisher(&leader.client, body).await;
    let audience = get_audience(&cluster, None);
    // A wildcard does not span elements.
    issuer.claims["groups_direct"] = json!(["example/developers", "other/releasers"]);
    let reply = submit_with(&leader.client, &issuer.create_token(&audience)).await;
    assert!(reply.text.contains("a list without"), "{}", reply.text);
    reply.expect_problem(401, "claim_mismatch");

    issuer.claims["groups_direct"] = json!(["example/developers", "example/web/releasers"]);
    let reply = submit_with(&leader.client, &issuer.create_token(&audience)).await;
    let id = get_id(&reply.expect_status(202)).parse().unwrap();
    let stored = cluster.reader.get_request(&id).unwrap().unwrap();
    let claims = stored.origin.unwrap().caller.unwrap().claims.clone();
    assert_eq!(claims["groups_direct"], "example/web/releasers");
}
