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
