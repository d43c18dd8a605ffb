//! Rounds that a CI job has authorized.

use std::time::Duration;

use frostproof_oidc::{JobProof, KeySet, fixture::Issuer};
use frostproof_protocol::{
    Canonical, JobAuthorization, Manifest, PublicKey, RequesterEntry, RequesterSignature,
    SigningKey, format_audience, get_public_key, sign_message,
    wire::{
        GatewayToSigner, JobToken, SignRequest, SignerToCoordinator, SignerToGateway, WireMessage,
    },
};
use frostproof_provision::approvals::Approvals;
use frostproof_signer::{Keyring, PolicyVerdict, audit::Event};

use super::*;

const ISSUER_URL: &str = "https://issuer.example";
const WAIT_TIMEOUT: Duration = Duration::from_secs(1);

fn get_publisher_key() -> PublicKey {
    Issuer::new(ISSUER_URL)
        .create_rule()
        .compute_requester_key()
}

/// Lists the publisher in `group-0`, and approves its key, and its rule if `has_rule`.
fn load_publisher(harness: &mut Harness, has_rule: bool, policy: &str) {
    let deployment = &harness.peers.deployment;
    let (mut document, key) = (deployment.document.clone(), get_publisher_key());
    let entry = RequesterEntry {
        name: "left-pad-ci".parse().unwrap(),
        key,
        retired: false,
        former_gateway: None,
    };
    document.groups[0].requesters.push(entry.name.clone());
    document.requesters.push(entry.into());
    let (manifest, mut approvals) = (Manifest::new(document).unwrap(), Approvals::default());
    let rules = has_rule
        .then(|| (key, Issuer::new(ISSUER_URL).create_rule()))
        .into_iter()
        .collect();
    for mut review in approvals.review_terms(&manifest, &harness.signer.get_operator_key()) {
        review.add_rules(&rules);
        approvals.apply_review(review);
    }
    let keyring = Keyring::new(
        manifest.into(),
        deployment.signer_keys[0].clone(),
        &deployment.shares[0],
        &approvals,
    );
    (harness.signer).handle_reload(
        harness.now,
        keyring.unwrap(),
        toml::from_str(policy).unwrap(),
    );
    harness.run_until_idle();
}

/// Answers the one fetch that the signer has started, with an error if `key_index` is `None`.
fn finish_fetch(harness: &mut Harness, key_index: Option<usize>) {
    assert_eq!(std::mem::take(&mut harness.fetched_issuers), [ISSUER_URL]);
    let issuer = key_index.map(|key_index| Issuer {
        key_index,
        ..Issuer::new(ISSUER_URL)
    });
    let keys = issuer.map(|issuer| KeySet::parse(issuer.encode_key_set().as_bytes()).unwrap());
    (harness.signer).handle_issuer_keys(
        harness.now,
        ISSUER_URL,
        keys.ok_or("status 503".to_owned()),
    );
    harness.run_until_idle();
}

fn start_with_publisher(policy: &str) -> Harness {
    let mut harness = start_with_policy("");
    load_publisher(&mut harness, true, policy);
    finish_fetch(&mut harness, Some(0));
    harness
}

fn send_token(harness: &mut Harness, job_key: &SigningKey, key_index: usize) {
    let (job_key, issuer) = (
        get_public_key(job_key),
        Issuer {
            key_index,
            ..Issuer::new(ISSUER_URL)
        },
    );
    let audience = format_audience(
        &harness.peers.deployment.document.deployment_id,
        Some(&job_key),
    );
    let token = issuer.create_token_at(&audience, harness.now.unix_ms / 1000);
    let message = JobToken {
        job_key,
        publisher_key: get_publisher_key(),
        token,
    };
    harness.send_from_gateway(0, GatewayToSigner::JobToken(message.into()));
}

fn create_job_request(
    harness: &mut Harness,
    group_index: usize,
    job_key: &SigningKey,
) -> SignRequest {
    let commitment = harness.get_pool(0).pop_front().unwrap();
    let statement = frostproof_signer::fixture::create_statement("left-pad.tgz");
    let mut request = harness
        .peers
        .create_request(0, group_index, commitment, statement);
    let body = JobAuthorization::new(
        &harness.peers.get_group(group_index).descriptor,
        request.statement.compute_hash(),
    );
    let signature = sign_message(job_key, &body.to_canonical_bytes());
    request.authorization = RequesterSignature {
        requester_key: get_public_key(job_key),
        signature,
    };
    request
}

/// Returns the reply, unless the round waits.
fn send_job_request(harness: &mut Harness, job_key: &SigningKey) -> Option<Reply> {
    let request = create_job_request(harness, 0, job_key);
    harness.queue_request(0, &request);
    harness.run_until_idle();
    harness.replies.pop()
}

fn create_job_key(index: u8) -> SigningKey {
    SigningKey::from_bytes(&[index; 32])
}

fn count_token_fetches(harness: &Harness) -> usize {
    let messages = harness.gateway_messages.iter();
    messages
        .filter(|(_, message)| matches!(message, SignerToGateway::FetchJobToken { .. }))
        .count()
}

#[test]
fn hook_and_audit_record_get_the_claims_and_the_proof_covers_one_statement() {
    let mut harness =
        start_with_publisher("default.requesters = ['left-pad-ci']\nhook.program = 'review'");
    for job_key in [1, 2].map(create_job_key) {
        send_token(&mut harness, &job_key, 0);
        assert_eq!(send_job_request(&mut harness, &job_key), None);
        // One job's verdict does not cover another job's request for the same statement.
        let (query_id, query) = harness.hook_queries.pop().unwrap();
        assert_eq!(
            (&*query.requester, &*query.claims.unwrap()["repository"]),
            ("left-pad-ci", "example/left-pad")
        );
        (harness.signer).handle_policy_verdict(harness.now, query_id, PolicyVerdict::Allow);
        harness.run_until_idle();
        expect_share(&harness.replies.pop().unwrap());
    }
    assert_eq!(count_token_fetches(&harness), 0);
    harness.advance_time(Duration::from_secs(1));
    let [
        Event::Signed { statement: record },
        Event::Signed { statement: other },
    ] = &harness.audit_events[..]
    else {
        panic!("{:?}", harness.audit_events);
    };
    let job = record.job.as_ref().unwrap();
    let mut proof: JobProof = serde_json::from_str(&harness.job_proofs[&job.token_hash]).unwrap();
    let [descriptor, other_descriptor] =
        [0, 1].map(|index| &harness.peers.get_group(index).descriptor);
    assert_eq!(
        proof
            .verify(descriptor, record.statement_hash, &record.authorization)
            .unwrap(),
        job.claims
    );
    proof
        .verify(
            other_descriptor,
            record.statement_hash,
            &record.authorization,
        )
        .unwrap_err();
    proof
        .verify(descriptor, job.token_hash, &record.authorization)
        .unwrap_err();
    proof
        .verify(descriptor, record.statement_hash, &other.authorization)
        .unwrap_err();
    proof
        .rule
        .claims
        .insert("repository_id".to_owned(), "75".to_owned());
    proof
        .verify(descriptor, record.statement_hash, &record.authorization)
        .unwrap_err();
}

#[test]
fn job_counts_only_where_and_while_its_publishers_rule_is_approved() {
    let (mut harness, job_key) = (start_with_policy(""), create_job_key(1));
    load_publisher(&mut harness, false, "");
    send_token(&mut harness, &job_key, 0);
    assert_declined(
        &send_job_request(&mut harness, &job_key).unwrap(),
        DeclineReason::Unauthorized,
    );
    assert_eq!(
        (harness.fetched_issuers.len(), count_token_fetches(&harness)),
        (0, 0)
    );

    load_publisher(&mut harness, true, "");
    finish_fetch(&mut harness, Some(0));
    send_token(&mut harness, &job_key, 0);
    expect_share(&send_job_request(&mut harness, &job_key).unwrap());
    let request = create_job_request(&mut harness, 1, &job_key);
    assert_declined(
        &harness.submit_request(0, &request),
        DeclineReason::Unauthorized,
    );

    // A token for a listed key displaces nothing.
    let client_key = harness.peers.deployment.client_key.clone();
    send_token(&mut harness, &client_key, 0);
    expect_share(&request_share(&mut harness, 0, "other.tgz"));

    (harness.signer).handle_reload(
        harness.now,
        harness.peers.create_keyring(0),
        Default::default(),
    );
    assert_declined(
        &send_job_request(&mut harness, &job_key).unwrap(),
        DeclineReason::Unauthorized,
    );
}

#[test]
fn round_waits_for_a_token_that_the_signer_asks_for_and_delays_no_other() {
    let (mut harness, job_key) = (start_with_publisher(""), create_job_key(1));
    assert_eq!(
        [(); 2].map(|()| send_job_request(&mut harness, &job_key)),
        [None, None]
    );
    assert_eq!(count_token_fetches(&harness), 1);
    expect_share(&request_share(&mut harness, 0, "other.tgz"));
    send_token(&mut harness, &job_key, 0);
    for _ in 0..2 {
        expect_share(&harness.replies.pop().unwrap());
    }

    assert_eq!(send_job_request(&mut harness, &create_job_key(2)), None);
    harness.advance_time(WAIT_TIMEOUT);
    assert_declined(&harness.replies.pop().unwrap(), DeclineReason::Unauthorized);

    assert_eq!(send_job_request(&mut harness, &create_job_key(3)), None);
    harness.reconnect_coordinator(0);
    send_token(&mut harness, &create_job_key(3), 0);
    assert_eq!(harness.replies, []);
}

#[test]
fn coordinator_that_invents_job_keys_floods_neither_the_leader_nor_another_coordinator() {
    let mut harness = start_with_publisher("");
    let mut request = create_job_request(&mut harness, 0, &create_job_key(0));
    for index in 1..=200 {
        request.authorization.requester_key = PublicKey([index; 32]);
        harness.queue_request(1, &request);
    }
    harness.run_until_idle();
    assert_eq!(count_token_fetches(&harness), 128);
    harness.replies.clear();
    assert_eq!(send_job_request(&mut harness, &create_job_key(0)), None);
    assert_eq!(count_token_fetches(&harness), 129);
}

#[test]
fn authorization_outlives_its_token_by_the_rules_time_and_a_renewal_extends_it() {
    let (mut harness, job_key) = (start_with_publisher(""), create_job_key(1));
    send_token(&mut harness, &job_key, 0);
    harness.advance_time(Duration::from_secs(300 + 3600 - 1));
    finish_fetch(&mut harness, None);
    expect_share(&send_job_request(&mut harness, &job_key).unwrap());
    harness.advance_time(Duration::from_secs(1));
    assert_eq!(send_job_request(&mut harness, &job_key), None);
    send_token(&mut harness, &job_key, 0);
    expect_share(&harness.replies.pop().unwrap());
}

#[test]
fn unreachable_issuer_is_a_transient_decline_and_a_withdrawn_key_ends_its_jobs() {
    let (mut harness, [old_key, new_key]) = (start_with_publisher(""), [1, 2].map(create_job_key));
    send_token(&mut harness, &old_key, 0);
    harness.advance_time(WAIT_TIMEOUT);
    send_token(&mut harness, &new_key, 1);
    assert_eq!(send_job_request(&mut harness, &new_key), None);
    expect_share(&send_job_request(&mut harness, &old_key).unwrap());
    harness.advance_time(WAIT_TIMEOUT);
    let Reply {
        round_counter,
        outcome,
        replacement,
        ..
    } = harness.replies.pop().unwrap();
    assert_eq!(
        outcome,
        RoundOutcome::Decline(DeclineReason::IssuerUnavailable)
    );
    let create_reply = |outcome| SignerToCoordinator::Reply {
        round_counter,
        outcome,
        replacement,
    };
    let converted = create_reply(outcome).convert_to_version_3();
    assert_eq!(
        converted,
        Some(vec![create_reply(RoundOutcome::Decline(
            DeclineReason::NotReady
        ))])
    );

    finish_fetch(&mut harness, None);
    assert_eq!(send_job_request(&mut harness, &new_key), None);
    harness.advance_time(Duration::from_millis(1));
    send_token(&mut harness, &new_key, 1);
    assert_declined(
        &harness.replies.pop().unwrap(),
        DeclineReason::IssuerUnavailable,
    );

    finish_fetch(&mut harness, Some(1));
    send_token(&mut harness, &new_key, 1);
    expect_share(&send_job_request(&mut harness, &new_key).unwrap());
    assert_eq!(send_job_request(&mut harness, &old_key), None);
}

/// A 64th of the free space holds the records of 20 jobs, but not the blocks of their proofs.
#[test]
fn proofs_count_against_the_audit_quota() {
    let mut harness = start_with_publisher("");
    harness.signer.set_free_disk_bytes(64 * 20 * 2500);
    let replies = Vec::from_iter((1..=20).map(create_job_key).map(|job_key| {
        send_token(&mut harness, &job_key, 0);
        send_job_request(&mut harness, &job_key).unwrap()
    }));
    expect_share(&replies[5]);
    assert_declined(&replies[19], DeclineReason::AuditLogUnavailable);
}

#[test]
fn signer_that_lacks_a_publishers_rule_reports_its_group_until_it_is_approved() {
    let (mut harness, job_key) = (start_with_policy(""), create_job_key(1));
    load_publisher(&mut harness, false, "");
    send_token(&mut harness, &job_key, 0);
    let reply = send_job_request(&mut harness, &job_key).unwrap();
    assert_declined(&reply, DeclineReason::Unauthorized);
    harness.advance_time(Duration::from_secs(1));
    assert_eq!(harness.metrics.unapproved_groups.get(), 1);
    load_publisher(&mut harness, true, "");
    assert_eq!(harness.metrics.unapproved_groups.get(), 0);
}
