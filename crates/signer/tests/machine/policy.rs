//! The organization's policy, and the records of the audit log.

use std::{collections::BTreeMap, time::Duration};

use frostproof_protocol::{
    Authorization, Canonical, Hash, PolicyReason, Statement, verify_signature,
    wire::{
        CoordinatorToSigner, CurrentDecline, DeclineQuery, DeclineReason::*, DeclineStatus,
        GatewayToSigner, SignRequest, SignerToGateway,
    },
};
use frostproof_signer::{Policy, PolicyVerdict, audit::Event, fixture::create_statement};

use super::*;

const HOOK_POLICY: &str = "hook.program = 'unused'";
const NONCE: Hash = Hash([7; 32]);

fn request_statement(harness: &mut Harness, group_index: usize, statement: Statement) -> Reply {
    let commitment = harness.get_pool(0).pop_front().unwrap();
    let request = (harness.peers).create_request(0, group_index, commitment, statement);
    harness.submit_request(0, &request)
}

#[track_caller]
fn assert_policy_decline(reply: &Reply, reason: PolicyReason) {
    assert!(
        matches!(&reply.outcome, RoundOutcome::PolicyDecline(decline) if decline.body.reason == reason),
        "{reply:?}"
    );
    assert!(reply.replacement.is_some());
}

/// Returns the request and the id of its query.
fn start_hook_query(harness: &mut Harness, file_name: &str) -> (SignRequest, u64) {
    let request = harness.create_request(0, file_name);
    harness.queue_request(0, &request);
    harness.run_until_idle();
    let (query_id, query) = harness.hook_queries.pop().unwrap();
    assert_eq!(query.names, [file_name]);
    (request, query_id)
}

fn finish_hook_query(
    harness: &mut Harness,
    query_id: u64,
    verdict: PolicyVerdict,
) -> Option<Reply> {
    (harness.signer).handle_policy_verdict(harness.now, query_id, verdict);
    harness.run_until_idle();
    harness.replies.pop()
}

#[test]
fn declines_ambiguous_statement_without_a_policy() {
    let mut harness = start_with_policy("");
    let payload = r#"{"_type":"https://in-toto.io/Statement/v1","subject":[{"name":"a","digest":{"sha256":"00"},"Digest":{"sha256":"11"}}]}"#;
    let mut request_payload = |payload: String| {
        let statement = Statement::Dsse {
            payload_type: frostproof_formats::IN_TOTO_PAYLOAD_TYPE.to_owned(),
            payload: payload.into(),
        };
        request_statement(&mut harness, 0, statement)
    };
    assert_policy_decline(
        &request_payload(payload.to_owned()),
        PolicyReason::NameNotAllowed,
    );
    let reply = request_payload(payload.replace("Digest", "annotations"));
    assert!(matches!(reply.outcome, RoundOutcome::Share(_)), "{reply:?}");
}

#[test]
fn signs_and_logs_policy_decline() {
    let mut harness = start_with_policy("default.requesters = ['gateway-0']");
    let mut request = harness.create_request(0, "a");
    let RoundOutcome::PolicyDecline(decline) = harness.submit_request(0, &request).outcome else {
        panic!("expected a policy decline");
    };
    decline.verify(&harness.signer.get_operator_key()).unwrap();
    assert_eq!(decline.body.descriptor_hash, request.descriptor_hash);
    assert_eq!(
        decline.body.statement_hash,
        request.statement.compute_hash()
    );
    assert_eq!(decline.body.request_id, request.request_id);
    assert_eq!(
        decline.body.requester_key,
        request.authorization.requester_key
    );
    assert_eq!(decline.body.reason, PolicyReason::RequesterNotAllowed);

    request = harness.create_request(0, "a");
    Peers::authorize_request(&mut request, &harness.peers.deployment.gateway_keys[0]);
    expect_share(&harness.submit_request(0, &request));
    harness.advance_time(Duration::from_secs(1));
    assert!(matches!(
        harness.audit_events[..],
        [Event::Declined { .. }, Event::Signed { .. }]
    ));
}

/// Checks that a relayed query gets the same answer, with a signature.
fn query_decline(harness: &mut Harness, reply: &Reply) -> Option<CurrentDecline> {
    let RoundOutcome::PolicyDecline(decline) = &reply.outcome else {
        panic!("expected a policy decline, got {reply:?}");
    };
    let query = DeclineQuery::from(&decline.body);
    let sent_at_us = 7;
    harness.send_from_gateway(0, GatewayToSigner::QueryDecline { query, sent_at_us });
    let decline = match harness.gateway_messages.pop() {
        Some((
            _,
            SignerToGateway::DeclineStatus {
                decline,
                sent_at_us: 7,
                ..
            },
        )) => decline,
        message => panic!("expected a decline status, got {message:?}"),
    };
    relay_query(harness, 0, query);
    let status = harness.decline_statuses.pop().unwrap();
    status.verify(&harness.signer.get_operator_key()).unwrap();
    assert_eq!(
        status.body,
        DeclineStatus {
            query,
            nonce: NONCE,
            decline
        }
    );
    decline
}

fn relay_query(harness: &mut Harness, coordinator_index: usize, query: DeclineQuery) {
    let message = CoordinatorToSigner::QueryDecline {
        query: Box::new(query),
        nonce: NONCE,
    };
    harness.queue_from_coordinator(coordinator_index, message);
    harness.run_until_idle();
}

#[test]
fn relayed_queries_are_rate_limited_and_cause_no_hook_run_or_audit_record() {
    let mut options = SignerOptions {
        policy: toml::from_str(HOOK_POLICY).unwrap(),
        ..SignerOptions::default()
    };
    options.limits.rounds_per_second = 2.try_into().unwrap();
    let mut harness = Harness::start(create_peers(2), options);
    let request = harness.create_request(0, "a");
    let query = DeclineQuery {
        descriptor_hash: request.descriptor_hash,
        statement_hash: request.statement.compute_hash(),
        requester_key: request.authorization.requester_key,
        request_id: request.request_id,
    };
    for (coordinator_index, expected_count) in [(0, 1), (0, 2), (0, 2), (1, 3)] {
        relay_query(&mut harness, coordinator_index, query);
        assert_eq!(harness.decline_statuses.len(), expected_count);
    }
    harness.advance_time(Duration::from_secs(2));
    assert!(harness.hook_queries.is_empty() && harness.audit_events.is_empty());
}

#[test]
fn confirms_a_decline_until_the_policy_is_reloaded() {
    let mut harness = start_with_policy("default.formats = []");
    let reply = request_statement(&mut harness, 0, create_statement("a"));
    let decline = query_decline(&mut harness, &reply).unwrap();
    assert_eq!(decline.reason, PolicyReason::FormatNotAllowed);
    let keyring = harness.peers.create_keyring(0);
    (harness.signer).handle_reload(harness.now, keyring, Policy::default());
    assert_eq!(query_decline(&mut harness, &reply), None);
}

#[test]
fn confirms_the_latest_denial_until_the_hook_allows_the_statement() {
    let mut harness = start_with_policy(HOOK_POLICY);
    let run_hook = |harness: &mut Harness, verdict| {
        let request = harness.create_request(0, "a");
        harness.queue_request(0, &request);
        harness.run_until_idle();
        let (query_id, _) = harness.hook_queries.pop().unwrap();
        finish_hook_query(harness, query_id, verdict).unwrap()
    };
    let [_, reply] = [(); 2].map(|()| {
        let reply = run_hook(&mut harness, PolicyVerdict::Deny);
        harness.advance_time(Duration::from_secs(3));
        assert_eq!(query_decline(&mut harness, &reply).unwrap().age_ms, 3000);
        reply
    });
    expect_share(&run_hook(&mut harness, PolicyVerdict::Allow));
    assert_eq!(query_decline(&mut harness, &reply), None);
}

#[test]
fn notifies_the_leader_only_of_a_slow_denial() {
    let mut harness = start_with_policy("hook = { program = 'unused', timeout_ms = 60000 }");
    for (duration_ms, is_notified) in [(4999, false), (5000, true)] {
        let (request, query_id) = start_hook_query(&mut harness, "a");
        harness.advance_time(Duration::from_millis(duration_ms));
        let reply = finish_hook_query(&mut harness, query_id, PolicyVerdict::Deny).unwrap();
        let expected = SignerToGateway::SlowDenial(request.request_id);
        let mut messages = harness.gateway_messages.iter();
        assert_eq!(
            messages.any(|(_, message)| *message == expected),
            is_notified
        );
        let decline = query_decline(&mut harness, &reply).unwrap();
        assert_eq!((decline.age_ms, decline.hook_duration_ms), (0, duration_ms));
    }
}

#[test]
fn signs_no_policy_decline_for_an_unauthorized_statement() {
    let mut harness = start_with_policy("default.formats = []");
    let mut request = harness.create_request(0, "a");
    request.authorization.signature.0[0] ^= 1;
    assert_declined(&harness.submit_request(0, &request), Unauthorized);
}

#[test]
fn group_rule_replaces_only_the_same_default_rule() {
    let mut harness = start_with_policy(
        "default = { formats = ['sshsig'], name_patterns = ['a*'] }
         groups.group-1.formats = ['dsse']",
    );
    let reply = request_statement(&mut harness, 0, create_statement("a"));
    assert_policy_decline(&reply, PolicyReason::FormatNotAllowed);
    expect_share(&request_statement(&mut harness, 1, create_statement("a")));
    let reply = request_statement(&mut harness, 1, create_statement("b"));
    assert_policy_decline(&reply, PolicyReason::NameNotAllowed);
}

#[test]
fn requires_every_name_to_match_and_at_least_one_name() {
    let mut harness = start_with_policy(
        "default.name_patterns = ['left-pad-*.tgz', 'is-od?', '*.jar', 'pkg:npm/a@1.*', '?', 'http*://host/*.tgz']",
    );
    let mut request_subjects = |subjects: &str| {
        let statement = Statement::Dsse {
            payload_type: "application/vnd.in-toto+json".to_owned(),
            payload: format!(
                r#"{{"_type":"https://in-toto.io/Statement/v1","subject":[{subjects}]}}"#
            )
            .into(),
        };
        request_statement(&mut harness, 0, statement)
    };
    expect_share(&request_subjects(
        r#"{"name":"left-pad-1.3.0.tgz"},{"name":"is-odd"},{"name":"a/b.jar"},{"name":"pkg:npm/a@1.2"}"#,
    ));
    expect_share(&request_subjects(r#"{"name":"https://host/a.tgz"}"#));
    for subjects in [
        r#"{"name":"https://other/a.tgz"}"#,
        r#"{"name":"is-odd"},{"name":"other"}"#,
        r#"{"name":"left-pad-1.tgz.exe"}"#,
        r#"{"name":"left-pad-1/other.tgz"}"#,
        // A verifier accepts these for a file of any name.
        r#"{"name":"left-pad-://left-pad-1.tgz"}"#,
        r#"{"name":"urn:b.jar"}"#,
        r#"{"name":"_"}"#,
        r#"{"name":"is-odd"},{}"#,
        "",
        "not JSON",
    ] {
        assert_policy_decline(&request_subjects(subjects), PolicyReason::NameNotAllowed);
    }
}

#[test]
fn rate_limit_is_transient_and_ignores_replays() {
    let mut harness = start_with_policy("rate_limit = { statements_per_minute = 60, burst = 2 }");
    for file_name in ["a", "a", "a", "b"] {
        expect_share(&request_share(&mut harness, 0, file_name));
    }
    assert_declined(&request_share(&mut harness, 1, "c"), RateLimited);
    harness.advance_time(Duration::from_secs(1));
    expect_share(&request_share(&mut harness, 1, "c"));
}

#[test]
fn pending_hook_query_blocks_no_other_round() {
    let mut harness = start_with_policy(HOOK_POLICY);
    let [slow, allowed, failed] =
        ["a", "b", "c"].map(|name| start_hook_query(&mut harness, name).1);
    expect_share(&finish_hook_query(&mut harness, allowed, PolicyVerdict::Allow).unwrap());
    let reply = finish_hook_query(&mut harness, failed, PolicyVerdict::Unavailable).unwrap();
    assert_declined(&reply, HookUnavailable);
    // A second attempt of an allowed statement needs no query.
    expect_share(&request_share(&mut harness, 1, "b"));
    let reply = finish_hook_query(&mut harness, slow, PolicyVerdict::Deny).unwrap();
    assert_policy_decline(&reply, PolicyReason::DeniedByHook);
    assert_eq!(
        finish_hook_query(&mut harness, slow, PolicyVerdict::Allow),
        None
    );
}

#[test]
fn hook_verdict_does_not_apply_to_another_requester() {
    let mut harness = start_with_policy(HOOK_POLICY);
    let (_, query_id) = start_hook_query(&mut harness, "a");
    expect_share(&finish_hook_query(&mut harness, query_id, PolicyVerdict::Allow).unwrap());
    let mut request = harness.create_request(0, "a");
    Peers::authorize_request(&mut request, &harness.peers.deployment.gateway_keys[0]);
    harness.queue_request(0, &request);
    harness.run_until_idle();
    assert_eq!((harness.replies.len(), harness.hook_queries.len()), (0, 1));
}

#[test]
fn logs_the_digest_of_an_sshsig_statement() {
    let mut harness = start_signer();
    let statement = Statement::Sshsig {
        namespace: "file".to_owned(),
        hash_algorithm: frostproof_protocol::DigestAlgorithm::Sha256,
        digest: vec![0xab; 32].into(),
    };
    expect_share(&request_statement(&mut harness, 0, statement));
    let record = serde_json::to_value(&harness.audit_events[0]).unwrap();
    assert_eq!(record["digest"], format!("sha256:{}", "ab".repeat(32)));
}

#[test]
fn hook_verdict_cannot_revive_a_nonce() {
    let mut harness = start_with_policy(HOOK_POLICY);
    let (request, first_id) = start_hook_query(&mut harness, "a");
    harness.get_pool(0).push_front(request.commitments[0].1);
    let [second_id, third_id] = ["b", "c"].map(|name| start_hook_query(&mut harness, name).1);
    expect_share(&finish_hook_query(&mut harness, second_id, PolicyVerdict::Allow).unwrap());
    let reply = finish_hook_query(&mut harness, first_id, PolicyVerdict::Allow).unwrap();
    assert_declined(&reply, UnknownCommitment);
    harness.reconnect_coordinator(0);
    assert_eq!(
        finish_hook_query(&mut harness, third_id, PolicyVerdict::Allow),
        None
    );
}

#[test]
fn reload_applies_new_policy_to_waiting_and_approved_statements() {
    let mut harness = start_with_policy(HOOK_POLICY);
    let [approved, waiting] = ["a", "b"].map(|name| start_hook_query(&mut harness, name).1);
    expect_share(&finish_hook_query(&mut harness, approved, PolicyVerdict::Allow).unwrap());
    let policy = toml::from_str(&format!("{HOOK_POLICY}\ndefault.name_patterns = ['a']")).unwrap();
    (harness.signer).handle_reload(harness.now, harness.peers.create_keyring(0), policy);
    let reply = finish_hook_query(&mut harness, waiting, PolicyVerdict::Allow).unwrap();
    assert_policy_decline(&reply, PolicyReason::NameNotAllowed);
    start_hook_query(&mut harness, "a");
}

#[test]
fn hook_query_and_verdict_outlast_an_edition_but_not_a_withdrawn_approval() {
    let mut harness = start_with_policy(HOOK_POLICY);
    let load_edition = |harness: &mut Harness| {
        (harness.signer).handle_keyring(harness.now, harness.peers.create_keyring(0));
        harness.run_until_idle();
        assert_eq!(harness.hook_queries.len(), 0);
    };
    let [allowed, withdrawn] = ["a", "b"].map(|name| start_hook_query(&mut harness, name).1);
    load_edition(&mut harness);
    expect_share(&finish_hook_query(&mut harness, allowed, PolicyVerdict::Allow).unwrap());
    load_edition(&mut harness);
    expect_share(&request_share(&mut harness, 0, "a"));

    let deployment = &harness.peers.deployment;
    let keyring = frostproof_signer::Keyring::new(
        harness.peers.manifest.clone(),
        deployment.signer_keys[0].clone(),
        &deployment.shares[0],
        &Default::default(),
    );
    (harness.signer).handle_keyring(harness.now, keyring.unwrap());
    let reply = finish_hook_query(&mut harness, withdrawn, PolicyVerdict::Allow).unwrap();
    assert_declined(&reply, Unauthorized);
    assert_declined(&request_share(&mut harness, 0, "a"), Unauthorized);
}

#[test]
fn declines_while_the_audit_log_is_unavailable() {
    let mut harness = start_signer();
    harness.signer.set_audit_log_available(false);
    assert_declined(&request_share(&mut harness, 0, "a"), AuditLogUnavailable);
    harness.signer.set_audit_log_available(true);
    expect_share(&request_share(&mut harness, 0, "a"));
}

#[test]
fn sends_nothing_and_starts_no_hook_after_the_last_flush() {
    for policy in ["", "default.formats = []", HOOK_POLICY] {
        let mut harness = start_with_policy(policy);
        let [queued, late] = ["a", "b"].map(|name| harness.create_request(0, name));
        harness.queue_request(0, &queued);
        harness.signer.handle_shutdown(harness.now);
        harness.queue_request(0, &late);
        harness.run_until_idle();
        assert_eq!((harness.replies.len(), harness.hook_queries.len()), (0, 0));
    }
}

#[test]
fn logs_a_repeated_statement_once_with_a_count() {
    let mut harness = start_signer();
    for _ in 0..50 {
        expect_share(&request_share(&mut harness, 0, "a"));
        harness.advance_time(Duration::from_millis(100));
    }
    let [Event::Signed { statement }, attempts @ ..] = &harness.audit_events[..] else {
        panic!("{:?}", harness.audit_events);
    };
    // Only the first further rounds are logged one by one, each with its header.
    assert_eq!(attempts.len(), 16);
    assert!(attempts.iter().all(|event| {
        matches!(event, Event::Repeated { count: 1, headers, .. } if headers.len() == 1)
    }));
    let authorization = Authorization {
        descriptor_hash: harness.peers.get_group(0).descriptor_hash,
        statement_hash: statement.statement_hash,
    };
    let (requester_key, signature) = (
        statement.authorization.requester_key,
        statement.authorization.signature,
    );
    verify_signature(
        &requester_key,
        &authorization.to_canonical_bytes(),
        &signature,
    )
    .unwrap();
    assert_eq!(statement.names, ["a"]);

    harness.advance_time(Duration::from_secs(60));
    assert!(matches!(
        &harness.audit_events[17..],
        [Event::Repeated { count: 33, headers, .. }] if headers.is_empty()
    ));
}

#[test]
fn logs_each_requester_of_a_statement_before_its_first_share() {
    let mut harness = start_signer();
    for gateway_index in [0, 1, 0, 1] {
        let mut request = harness.create_request(0, "a");
        let key = &harness.peers.deployment.gateway_keys[gateway_index];
        Peers::authorize_request(&mut request, key);
        expect_share(&harness.submit_request(0, &request));
    }
    let statements = harness.audit_events.iter().filter_map(Event::get_statement);
    let requesters = Vec::from_iter(statements.map(|item| item.requester.to_string()));
    assert_eq!(requesters, ["gateway-0", "gateway-1"]);
}

#[test]
fn shutdown_emits_buffered_records() {
    let mut harness = start_signer();
    for _ in 0..17 {
        request_share(&mut harness, 0, "a");
    }
    request_share(&mut harness, 1, "a");
    assert_eq!(harness.audit_events.len(), 17);
    harness.signer.handle_shutdown(harness.now);
    harness.run_until_idle();
    assert!(matches!(
        harness.audit_events[17..],
        [Event::Repeated { count: 1, .. }]
    ));
}

#[test]
fn documented_policy_parses() {
    let page = include_str!("../../../../docs/signer.md");
    let example = page.split("```toml").nth(1).unwrap().split("```").next();
    let mut tables: BTreeMap<String, Policy> = toml::from_str(example.unwrap()).unwrap();
    let hook = tables.remove("policy").unwrap().hook.unwrap();
    assert_eq!(
        (hook.timeout_ms.get(), hook.max_processes.get()),
        (5000, 16)
    );
}
