//! A change of the gateway leader costs a signer no round, and the new leader no burst.

use std::{collections::BTreeSet, time::Duration};

use frostproof_protocol::{
    Hash,
    wire::{GatewayToSigner, SignerToGateway},
};

use super::*;

/// Returns the round counters of the headers that were reported since the last call.
fn take_reported_counters(harness: &mut Harness) -> Vec<u64> {
    let headers = harness
        .gateway_messages
        .drain(..)
        .flat_map(|(_, message)| match message {
            SignerToGateway::Headers(headers) => headers,
            _ => Vec::new(),
        });
    headers.map(|header| header.body.round_id.counter).collect()
}

#[test]
fn resends_each_header_once_newest_first_in_equal_reports() {
    let mut harness = start_signer();
    for index in 0..400 {
        expect_share(&request_share(&mut harness, index % 2, "a"));
    }
    harness.advance_time(Duration::from_secs(1));
    assert_eq!(take_reported_counters(&mut harness).len(), 400);
    harness.announce_leader(1, 2);
    for report_index in (0..8).rev() {
        harness.advance_time(Duration::from_secs(1));
        let mut counters = take_reported_counters(&mut harness);
        counters.sort_unstable();
        assert_eq!(
            counters,
            Vec::from_iter(50 * report_index..50 * (report_index + 1))
        );
    }
    harness.advance_time(Duration::from_secs(1));
    assert_eq!(harness.gateway_messages, []);
}

#[test]
fn first_report_to_a_new_leader_has_a_random_delay_below_a_second() {
    let mut harness = start_signer();
    expect_share(&request_share(&mut harness, 0, "a"));
    let mut delays_ms = BTreeSet::new();
    for term in 2..200 {
        harness.announce_leader(1, term);
        let delay_ms = (100..).step_by(100).take(20).find(|_| {
            harness.advance_time(Duration::from_millis(100));
            !take_reported_counters(&mut harness).is_empty()
        });
        delays_ms.insert(delay_ms.unwrap());
    }
    assert!(delays_ms.into_iter().eq((100..=1000).step_by(100)));
}

#[test]
fn follows_a_new_leader_beside_a_silent_one_and_signs_while_it_fetches() {
    let mut harness = start_signer();
    let request = harness.create_request(0, "a");
    let evidence_ids = vec![Hash([1; 32])];
    harness.send_from_gateway(
        1,
        GatewayToSigner::Leader {
            term: 2,
            evidence_ids,
        },
    );
    let case = harness.peers.create_case(&request, 3).unwrap();
    harness.send_from_gateway(1, GatewayToSigner::Case(Box::new(case)));
    let leader = harness.peers.get_gateway(1);
    assert!(matches!(
        harness.gateway_messages[..],
        [(first, SignerToGateway::FetchEvidence { .. }), (second, SignerToGateway::CaseAnswer { .. })]
            if [first, second] == [leader; 2]
    ));
    expect_share(&harness.submit_request(0, &request));
}

#[test]
fn answers_a_ping_to_the_follower_that_sent_it() {
    let mut harness = start_signer();
    harness.send_from_gateway(1, GatewayToSigner::Ping);
    let expected = (harness.peers.get_gateway(1), SignerToGateway::Pong);
    assert_eq!(harness.gateway_messages, [expected]);
}

/// Signs one round per second, and returns the round counters that were reported meanwhile.
fn sign_rounds(harness: &mut Harness, round_count: usize) -> Vec<u64> {
    for _ in 0..round_count {
        expect_share(&request_share(harness, 0, "a"));
        harness.advance_time(Duration::from_secs(1));
    }
    take_reported_counters(harness)
}

#[test]
fn resends_what_it_reported_to_a_deposed_leader_while_a_link_was_half_open() {
    let mut harness = start_signer();
    sign_rounds(&mut harness, 117);
    harness.announce_leader(1, 2);
    let counters = sign_rounds(&mut harness, 10);
    assert!(
        (0..117).all(|counter| counters.contains(&counter)),
        "{counters:?}"
    );
}

#[test]
fn series_of_short_terms_loses_no_header() {
    let mut harness = start_signer();
    for _ in 0..400 {
        expect_share(&request_share(&mut harness, 0, "a"));
    }
    sign_rounds(&mut harness, 1);
    for term in 2..70 {
        harness.announce_leader(1, term);
        sign_rounds(&mut harness, 2);
    }
    assert!(sign_rounds(&mut harness, 15).contains(&0));
}

#[test]
fn no_header_expires_without_a_leader() {
    let mut harness = start_signer();
    sign_rounds(&mut harness, 1);
    (harness.signer).handle_disconnect(harness.now, harness.peers.get_gateway(0));
    sign_rounds(&mut harness, 200);
    harness.announce_leader(1, 2);
    let counters = sign_rounds(&mut harness, 2);
    assert!(
        (0..200).all(|counter| counters.contains(&counter)),
        "{counters:?}"
    );
}

#[test]
fn reported_headers_expire_after_two_minutes() {
    let mut harness = start_signer();
    sign_rounds(&mut harness, 201);
    harness.announce_leader(1, 2);
    assert_eq!(sign_rounds(&mut harness, 10).into_iter().min(), Some(80));
}
