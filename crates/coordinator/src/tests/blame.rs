//! Invalid shares, failure reports and the limits of P4.

use frostproof_evidence::{PackageJudge, Verdict, verify_header};
use frostproof_protocol::{
    Hash, MemberIndex, Priority, RequestId, Statement, Transcript,
    wire::{CoordinatorToGateway, GatewayToCoordinator},
};

use super::{
    network::{Cryptography, Network, create_single_set_config, ms},
    scripted_signer::Behavior,
};
use crate::{Event, Input};

/// Members 0 to 9 are the first choice.
fn start_network() -> Network {
    let mut network = Network::new(create_single_set_config());
    network.set_round_trip(0..10, ms(10));
    network.start();
    network
}

fn list_transcripts(network: &Network) -> Vec<Transcript> {
    (network.gateway_messages.iter())
        .filter_map(|message| match message {
            CoordinatorToGateway::Transcript(transcript) => Some((**transcript).clone()),
            _ => None,
        })
        .collect()
}

/// Returns the members that the reported transcripts convict.
fn list_convicted_members(network: &Network) -> Vec<MemberIndex> {
    let mut members = Vec::new();
    for transcript in list_transcripts(network) {
        verify_header(&network.manifest, &transcript.header, &transcript.package).unwrap();
        let judge = PackageJudge::new(network.get_group(0), &transcript.package).unwrap();
        for envelope in &transcript.envelopes {
            match judge.judge(envelope) {
                Verdict::Invalid(proof) => members.push(proof.get_accused_index()),
                verdict => panic!("a reported envelope has the verdict {verdict:?}"),
            }
        }
    }
    members.sort_unstable();
    members.dedup();
    members
}

#[test]
fn reports_five_cheaters_of_one_set_and_never_selects_them_again() {
    let mut network = start_network();
    network.set_behavior(0..5, Behavior::InvalidShare);
    assert_eq!(network.sign_request().attempt_count, 2);
    assert_eq!(list_convicted_members(&network), [0, 1, 2, 3, 4]);
    let observations = (network.events.iter())
        .filter(|(_, event)| matches!(event, Event::InvalidShareObserved { .. }));
    assert_eq!(observations.count(), 5);
    for _ in 0..5 {
        network.run_for(ms(30_000));
        network.sign_request();
    }
    assert!(
        network.signers[..5]
            .iter()
            .all(|signer| signer.package_count == 1)
    );
}

#[test]
fn reports_a_cheater_with_a_silent_or_declining_accomplice() {
    for behavior in [Behavior::WithholdShares, Behavior::Decline] {
        let mut network = start_network();
        network.set_behavior(0..1, behavior);
        network.set_behavior(1..2, Behavior::InvalidShare);
        network.submit_requests(0, 1);
        network.run_for(ms(1));
        // No later attempt reveals the cheater.
        let request_id = network.requests[0].dispatch.request_id;
        network.broadcast_from_gateway(GatewayToCoordinator::Cancel { request_id });
        network.run_for(ms(200));
        assert_eq!(network.list_attempts().len(), 1);
        assert_eq!(list_convicted_members(&network), [1]);
    }
}

#[test]
fn reports_an_invalid_share_that_arrives_after_the_signature() {
    let mut network = start_network();
    network.set_behavior(3..4, Behavior::InvalidShare);
    network.signers[3].busy_until = network.now + ms(3000);
    network.sign_request();
    assert_eq!(list_transcripts(&network), []);
    network.run_for(ms(3000));
    assert_eq!(list_convicted_members(&network), [3]);
}

#[test]
fn unprovable_misconduct_demotes_and_is_never_reported() {
    for behavior in [Behavior::InvalidEnvelope, Behavior::WrongPackageHash] {
        let mut network = start_network();
        network.set_behavior(0..2, behavior);
        // Each of the two members fails at most one attempt.
        assert!((2..=3).contains(&network.sign_request().attempt_count));
        for _ in 0..20 {
            assert_eq!(network.sign_request().attempt_count, 1);
        }
        assert_eq!(list_transcripts(&network), []);
    }
}

#[test]
fn resends_a_transcript_until_it_is_acknowledged() {
    let mut network = start_network();
    network.set_behavior(0..1, Behavior::InvalidShare);
    network.sign_request();
    network.broadcast_from_gateway(GatewayToCoordinator::Leader { term: 2 });
    assert_eq!(list_transcripts(&network).len(), 2);
    network.run_for(ms(1500));
    assert_eq!(list_transcripts(&network).len(), 3);
    acknowledge_first_envelope(&mut network);
    network.run_for(ms(5000));
    assert_eq!(list_transcripts(&network).len(), 3);
}

/// Returns the number of copies of one transcript after 12.8 s, which 8 MB take at 5 Mbit/s.
fn count_copies_during_transfer(
    network: &mut Network,
    size_bytes: usize,
    gateway_index: usize,
) -> usize {
    network.set_behavior(0..1, Behavior::InvalidShare);
    let request_index = network.create_request(0, Priority::Normal);
    network.requests[request_index].dispatch.statement = Statement::Dsse {
        payload_type: "text/plain".to_owned(),
        payload: vec![0; size_bytes].into(),
    };
    network.dispatch_request(0, request_index);
    while list_transcripts(network).is_empty() {
        assert!(network.now < ms(60_000), "no transcript was sent");
        network.run_for(ms(100));
    }
    for _ in 0..128 {
        let key = network.get_gateway_key(gateway_index);
        network.deliver_input(0, Input::Transferring(key));
        network.run_for(ms(100));
    }
    list_transcripts(network).len()
}

#[test]
fn large_transcript_is_resent_only_after_its_transfer_or_to_a_new_leader() {
    let mut network = start_network();
    assert_eq!(count_copies_during_transfer(&mut network, 8_000_000, 0), 1);
    network.run_for(ms(1000));
    assert_eq!(list_transcripts(&network).len(), 2);
    network.deliver_input(0, Input::Transferring(network.get_gateway_key(0)));
    network.broadcast_from_gateway(GatewayToCoordinator::Leader { term: 2 });
    assert_eq!(list_transcripts(&network).len(), 3);
}

#[test]
fn transfer_delays_no_small_transcript_and_none_for_another_gateway() {
    for (size_bytes, gateway_index) in [(1, 0), (100_000, 1)] {
        let copy_count =
            count_copies_during_transfer(&mut start_network(), size_bytes, gateway_index);
        assert!(copy_count > 10, "copy_count is {copy_count}");
    }
}

pub fn acknowledge_transcripts(network: &mut Network) {
    for transcript in list_transcripts(network) {
        let envelopes = transcript.envelopes.iter();
        network.broadcast_from_gateway(GatewayToCoordinator::TranscriptAcknowledged {
            package_hash: transcript.header.body.package_hash,
            identifiers: envelopes.map(|item| item.body.identifier).collect(),
        });
    }
}

fn acknowledge_first_envelope(network: &mut Network) {
    let transcript = list_transcripts(network).remove(0);
    network.broadcast_from_gateway(GatewayToCoordinator::TranscriptAcknowledged {
        package_hash: transcript.header.body.package_hash,
        identifiers: vec![transcript.envelopes[0].body.identifier],
    });
}

#[test]
fn resends_the_envelopes_that_an_acknowledgement_does_not_list() {
    let mut network = start_network();
    network.set_behavior(0..2, Behavior::InvalidShare);
    network.sign_request();
    assert_eq!(list_convicted_members(&network), [0, 1]);
    acknowledge_first_envelope(&mut network);
    network.gateway_messages.clear();
    network.run_for(ms(2500));
    assert_eq!(list_convicted_members(&network), [1]);
}

#[test]
fn starts_two_further_attempts_and_then_waits_one_second_for_the_case() {
    let mut network = Network::new(create_single_set_config());
    network.set_round_trip(0..9, ms(1));
    for (index, round_trip) in (9..15).zip([10, 16, 24, 36, 54, 80]) {
        network.signers[index].round_trip = ms(round_trip);
    }
    network.set_behavior(9..14, Behavior::InvalidShare);
    network.start();
    network.sign_request();
    let start_times: Vec<_> = network
        .list_attempts()
        .iter()
        .map(|attempt| attempt.0)
        .collect();
    assert_eq!(start_times.len(), 6);
    assert!(start_times[2] - start_times[0] < ms(50));
    assert_eq!(start_times[3] - start_times[1], ms(1000));
}

#[test]
fn first_report_is_of_the_retry_that_has_no_silent_member() {
    let mut network = start_network();
    network.set_round_trip(10..15, ms(40));
    network.set_behavior(0..1, Behavior::Silent);
    network.set_behavior(1..2, Behavior::InvalidShare);
    network.submit_requests(0, 1);
    network.run_for(ms(300));
    let silent_identifier = network.get_group(0).descriptor.members[0].identifier;
    let has_silent_member = Vec::from_iter(list_transcripts(&network).iter().map(|transcript| {
        (transcript.package.commitments.iter()).any(|entry| entry.identifier == silent_identifier)
    }));
    assert_eq!(has_silent_member, [false, true]);
}

#[test]
fn observer_keeps_its_further_attempts_when_its_case_opens() {
    let mut network = start_network();
    network.set_behavior(0..1, Behavior::InvalidShare);
    network.submit_requests(0, 1);
    network.run_for(ms(8));
    // The retry has this member, and the case opens before its timeout.
    network.set_behavior(1..2, Behavior::Silent);
    network.run_for(ms(5));
    let transcript = list_transcripts(&network).remove(0);
    let judge = PackageJudge::new(network.get_group(0), &transcript.package).unwrap();
    let Verdict::Invalid(proof) = judge.judge(&transcript.envelopes[0]) else {
        panic!("the reported share is valid");
    };
    network.broadcast_from_gateway(GatewayToCoordinator::CaseOpened {
        case_id: proof.get_proof_hash(),
        descriptor_hash: transcript.package.descriptor_hash,
        accused: 0,
        request_id: transcript.package.request_id,
    });
    acknowledge_transcripts(&mut network);
    network.wait_until_signed();
    assert_eq!(network.requests[0].attempt_count, 3);
    assert!(network.get_max_latency(0..1) < ms(200));
}

#[test]
fn open_case_holds_its_request_until_it_is_closed() {
    let mut network = start_network();
    let request_index = network.create_request(0, Default::default());
    let case_id = Hash([1; 32]);
    network.broadcast_from_gateway(GatewayToCoordinator::CaseOpened {
        case_id,
        descriptor_hash: network.get_group(0).descriptor_hash,
        accused: 2,
        request_id: network.requests[request_index].dispatch.request_id,
    });
    network.dispatch_request(0, request_index);
    network.run_for(ms(300));
    assert_eq!(network.list_attempts(), []);
    network.broadcast_from_gateway(GatewayToCoordinator::CaseClosed { case_id });
    network.run_for(ms(0));
    assert!(!network.list_attempts()[0].1.contains(2_u8));
}

#[test]
fn accused_joins_no_attempt_of_its_group_until_its_case_is_closed_or_overdue() {
    for is_closed in [false, true] {
        let mut network = start_network();
        network.set_behavior(1..6, Behavior::WithholdShares);
        let case_id = Hash([1; 32]);
        network.broadcast_from_gateway(GatewayToCoordinator::CaseOpened {
            case_id,
            descriptor_hash: network.get_group(0).descriptor_hash,
            accused: 0,
            request_id: RequestId([9; 16]),
        });
        network.submit_requests(0, 1);
        network.run_for(ms(if is_closed { 1000 } else { 4900 }));
        assert_eq!(network.signers[0].package_count, 0);
        if is_closed {
            network.broadcast_from_gateway(GatewayToCoordinator::CaseClosed { case_id });
        }
        network.run_for(ms(2500));
        assert_eq!(network.signed_count, 1);
    }
}

#[test]
fn proven_cheater_spoils_no_further_attempt_until_a_leader_repeats_the_dispatch() {
    let mut network = start_network();
    network.set_behavior(0..1, Behavior::InvalidShare);
    network.set_behavior(10..15, Behavior::Decline);
    network.submit_requests(0, 1);
    for expected_count in 1..=2 {
        network.run_for(ms(20_000));
        assert_eq!(network.signers[0].package_count, expected_count);
        acknowledge_transcripts(&mut network);
        network.run_for(ms(20_000));
        assert_eq!(network.signers[0].package_count, expected_count);
        network.dispatch_request(0, 0);
    }
}

#[test]
fn proven_cheater_spoils_no_further_attempt_while_its_report_is_unacknowledged() {
    for is_cancelled in [false, true] {
        let mut network = start_network();
        network.set_behavior(0..1, Behavior::InvalidShare);
        network.set_behavior(10..15, Behavior::Decline);
        // One transcript covers the shares of both requests.
        let request_indices = network.submit_requests(0, 2);
        let repeat_dispatches = |network: &mut Network| {
            network.run_for(ms(1500));
            for index in request_indices.clone() {
                let request_id = network.requests[index].dispatch.request_id;
                if is_cancelled {
                    network.broadcast_from_gateway(GatewayToCoordinator::Cancel { request_id });
                }
                network.dispatch_request(0, index);
            }
        };
        for term in 10..20 {
            repeat_dispatches(&mut network);
            network.broadcast_from_gateway(GatewayToCoordinator::Leader { term });
        }
        assert_eq!(network.signers[0].package_count, 2);

        network.set_behavior(0..1, Behavior::Honest);
        network.submit_requests(0, 1);
        network.run_for(ms(5000));
        assert_eq!(network.signers[0].package_count, 2);
        // The leader opens no case, and sends no further dispatch.
        acknowledge_transcripts(&mut network);
        network.wait_until_signed();
    }
}

/// Repeats the dispatches of requests that need a known cheater, while their checks are queued.
/// Returns the attempts beyond one for each request and one for each completed check.
fn count_excess_attempts(is_cancelled: bool) -> usize {
    const REQUEST_COUNT: usize = 1000;
    let config = create_single_set_config();
    let mut network = Network::with_groups(config, 2, 15, Cryptography::Modelled);
    network.start();
    // Unlike a proof, a malformed envelope needs no real cryptography.
    network.set_behavior(0..1, Behavior::InvalidEnvelope);
    network.broadcast_from_gateway(GatewayToCoordinator::Excluded {
        descriptor_hash: network.get_group(0).descriptor_hash,
        member: 0,
    });
    for index in 10..15 {
        network.deliver_input(0, Input::Disconnected(network.get_signer_key(index)));
    }
    let request_indices = network.submit_requests(1, REQUEST_COUNT);
    for _ in 0..8 {
        network.run_for(ms(200));
        for index in request_indices.clone() {
            if is_cancelled {
                let request_id = network.requests[index].dispatch.request_id;
                network.broadcast_from_gateway(GatewayToCoordinator::Cancel { request_id });
            }
            network.dispatch_request(0, index);
        }
    }
    let check_count = network.share_check_delays.len();
    assert!(check_count < REQUEST_COUNT, "{check_count} checks");
    // Each further attempt of a request follows the check of its last one.
    let excess_count = (network.list_attempts().len()).saturating_sub(REQUEST_COUNT + check_count);

    // The omission ends with the checks.
    network.set_behavior(0..1, Behavior::Honest);
    network.run_for(ms(30_000));
    assert_eq!(network.get_metrics().retained_attempts.get(), 0);
    for index in request_indices {
        network.dispatch_request(0, index);
    }
    network.wait_until_signed();
    excess_count
}

#[test]
fn known_cheater_spoils_no_further_attempt_while_its_share_awaits_a_check() {
    assert_eq!(count_excess_attempts(false), 0);
}

#[test]
fn cancellation_readmits_no_known_cheater_whose_share_awaits_a_check() {
    assert_eq!(count_excess_attempts(true), 0);
}

/// A late member makes the check precede the aggregation, which then has no suspect's share to explain it.
#[test]
fn share_that_is_skipped_as_already_reported_counts_as_a_failure() {
    let mut network = start_network();
    network.set_behavior(0..1, Behavior::InvalidShare);
    for index in 10..15 {
        network.deliver_input(0, Input::Disconnected(network.get_signer_key(index)));
    }
    network.submit_requests(0, 1);
    network.run_for(ms(50));
    acknowledge_transcripts(&mut network);
    network.signers[1].busy_until = network.now + ms(200);
    network.submit_requests(0, 1);
    network.run_for(ms(5000));
    assert_eq!(network.signers[0].package_count, 2);
}

#[test]
fn cheater_of_another_group_is_the_last_choice_but_still_used() {
    let mut network = Network::with_groups(create_single_set_config(), 2, 15, Cryptography::Real);
    network.set_round_trip(0..1, ms(1));
    network.start();
    network.broadcast_from_gateway(GatewayToCoordinator::Excluded {
        descriptor_hash: network.get_group(1).descriptor_hash,
        member: 0,
    });
    network.sign_request();
    assert_eq!(network.signers[0].package_count, 0);
    network.set_behavior(1..6, Behavior::WithholdShares);
    network.sign_request();
    let package_count = network.signers[0].package_count;
    assert!(package_count > 0);

    network.submit_requests(1, 1);
    network.run_for(ms(30_000));
    assert_eq!(network.signers[0].package_count, package_count);
}

#[test]
fn cheater_in_a_burst_costs_one_report_and_few_checks() {
    let mut network = start_network();
    network.set_behavior(0..1, Behavior::InvalidShare);
    network.submit_requests(0, 100);
    network.wait_until_signed();
    assert!(network.signers[0].package_count > 10);
    assert_eq!(list_transcripts(&network).len(), 1);
    assert!(network.get_metrics().share_verifications.get() < 200);
}

#[test]
fn share_checks_stay_within_the_token_bucket() {
    let mut network = Network::with_groups(
        create_single_set_config(),
        400,
        1000,
        Cryptography::Modelled,
    );
    network.start();
    network.set_behavior(0..100, Behavior::InvalidEnvelope);
    for group_index in 0..400 {
        network.submit_requests(group_index, 2);
    }
    network.run_for(ms(1000));
    let check_count = network.get_metrics().share_verifications.get();
    assert!((300..=900).contains(&check_count), "{check_count} checks");
}

/// After the longer pause the attempt never completes, so no joint signature shows the invalid share.
#[test]
fn reports_a_cheater_behind_a_backlog_of_stalled_attempts() {
    for pause in [ms(2000), ms(60_000)] {
        let mut network = start_network();
        network.submit_requests(0, 50);
        network.run_for(ms(1000));
        for signer in &mut network.signers[5..10] {
            signer.busy_until = network.now + pause;
        }
        network.submit_requests(0, 45);
        network.run_for(ms(15));
        network.set_behavior(1..2, Behavior::InvalidShare);
        network.submit_requests(0, 1);
        network.run_for(ms(8));
        network.set_behavior(1..2, Behavior::Honest);
        network.run_for(ms(1000));
        assert_eq!(list_convicted_members(&network), [1]);
    }
}

#[test]
fn requests_do_not_wait_for_checks_of_known_suspects() {
    let config = create_single_set_config();
    let mut network = Network::with_groups(config, 400, 1000, Cryptography::Modelled);
    network.start();
    network.set_behavior(0..50, Behavior::InvalidEnvelope);
    for group_index in 0..400 {
        network.submit_requests(group_index, 8);
    }
    network.wait_until_signed();
    let latency = network.get_max_latency(0..3200);
    // The budget finds 50 culprits within this time, but does not cover all failed rounds.
    assert!(latency < ms(1000), "{latency:?}");
}

#[test]
fn reports_a_cheater_without_delay_while_many_attempts_stall() {
    const GROUP_COUNT: usize = 60;
    let config = create_single_set_config();
    let mut network = Network::with_groups(config, GROUP_COUNT, 15, Cryptography::Real);
    // Signers 0 to 9 are the first choice, at a round trip of 80 ms.
    network.set_round_trip(10..15, ms(160));
    network.start();
    // Grows the commitment pools.
    network.submit_requests(0, GROUP_COUNT);
    network.wait_until_signed();

    // As after a power loss, attempts of many groups start before the signer's first timeout.
    network.set_behavior(0..1, Behavior::Silent);
    for group_index in 1..GROUP_COUNT {
        network.submit_requests(group_index, 1);
    }
    network.run_for(ms(30));
    network.submit_requests(0, 1);
    // Only this last attempt gets an invalid share, 40 ms after its start.
    network.run_for(ms(35));
    network.set_behavior(1..2, Behavior::InvalidShare);
    network.run_for(ms(10));
    network.set_behavior(1..2, Behavior::Honest);
    network.run_for(ms(5000));

    assert_eq!(list_convicted_members(&network).len(), 1);
    let delays = &network.share_check_delays;
    assert!(delays.len() >= GROUP_COUNT, "{} checks", delays.len());
    let max_delay = delays.iter().max().unwrap();
    assert!(*max_delay < ms(200), "{max_delay:?}");
}

#[test]
fn stopping_process_waits_for_the_acknowledgement_of_an_invalid_share() {
    let mut network = start_network();
    network.set_behavior(0..1, Behavior::InvalidShare);
    network.sign_request();
    network.coordinators[0].handle_shutdown(network.now);
    let has_stopped =
        |network: &Network| network.coordinators[0].get_stop_deadline() <= Some(network.now);
    network.run_for(ms(500));
    assert!(!has_stopped(&network));
    acknowledge_transcripts(&mut network);
    network.run_for(ms(100));
    assert!(has_stopped(&network));
}
