//! Which proven shares may open a case: the payload limit and the enrollments of the group.

use std::sync::Arc;

use frostproof_evidence::fixture::FixtureRound;
use frostproof_gateway::Output;
use frostproof_protocol::{wire::*, *};

use crate::{
    blame::{get_exclusion_count, send_accusations, submit_transcript},
    harness::{Harness, NO_DEADLINE, get_node_key},
    large_cases::{REQUEST_LABEL, create_request_round},
};

const PAYLOAD_BYTES: usize = 2 << 20;

fn load_edition(harness: &mut Harness, edit: impl FnOnce(&mut ManifestDocument)) {
    let mut document = harness.manifest.get_document().clone();
    document.serial += 1;
    edit(&mut document);
    harness.manifest = Arc::new(Manifest::new(document).unwrap());
    harness.gateway.handle_manifest(harness.manifest.clone());
}

fn set_payload_limit(harness: &mut Harness, limit: PayloadLimit) {
    load_edition(harness, |document| {
        document.groups[0].max_payload_bytes = limit
    });
}

fn create_round(harness: &Harness, message_bytes: usize) -> FixtureRound {
    create_request_round(
        harness,
        "group-0",
        "coordinator-0",
        message_bytes as u64,
        message_bytes,
    )
}

#[test]
fn share_for_a_request_that_predates_a_lower_payload_limit_excludes_its_sender() {
    let mut harness = Harness::new();
    set_payload_limit(&mut harness, PayloadLimit::MAX);
    harness.padding_bytes = PAYLOAD_BYTES;
    harness.submit_request("group-0", REQUEST_LABEL, NO_DEADLINE);
    set_payload_limit(&mut harness, PayloadLimit::default());
    for (message_bytes, expected_count) in [(2 * PAYLOAD_BYTES, 0), (PAYLOAD_BYTES, 1)] {
        let round = create_round(&harness, message_bytes);
        let proof = round.create_invalid_proof(0);
        submit_transcript(&mut harness, &round, &proof);
        send_accusations(&mut harness, &round, &proof, 1..15);
        assert_eq!(get_exclusion_count(&harness), expected_count);
    }
}

#[test]
fn next_leader_decides_a_case_that_predates_a_lower_payload_limit() {
    let mut harness = Harness::new();
    set_payload_limit(&mut harness, PayloadLimit::MAX);
    let round = create_round(&harness, PAYLOAD_BYTES);
    let proof = round.create_invalid_proof(0);
    submit_transcript(&mut harness, &round, &proof);
    set_payload_limit(&mut harness, PayloadLimit::default());
    harness.change_leader();
    send_accusations(&mut harness, &round, &proof, 1..15);
    assert_eq!(get_exclusion_count(&harness), 1);
}

/// Member 0 is the accused, and member 1 an accuser.
#[test]
fn transcript_and_returned_bundle_wait_for_the_enrollments_that_the_checker_needs() {
    for (member, is_returned) in [(0, false), (1, false), (0, true), (1, true)] {
        let mut harness = Harness::new();
        let round = create_round(&harness, 1);
        let proof = round.create_invalid_proof(0);
        let name = &round.group.member_names[member];
        let signer_index = harness
            .manifest
            .get_peer(&get_node_key(name))
            .unwrap()
            .index;
        let enrollment = harness.manifest.get_document().signers[signer_index]
            .enrollment
            .clone();
        for (enrollment, expected_count) in [(None, 0), (enrollment, 1)] {
            load_edition(&mut harness, |document| {
                document.signers[signer_index].enrollment = enrollment
            });
            if is_returned {
                let bundle = Box::new(round.create_bundle(proof.clone()));
                harness
                    .send_as_signer(get_node_key("signer-2"), SignerToGateway::Exclusion(bundle));
            } else {
                submit_transcript(&mut harness, &round, &proof);
                send_accusations(&mut harness, &round, &proof, 1..15);
                assert_eq!(count_acknowledgements(&harness), expected_count);
            }
            assert_eq!(get_exclusion_count(&harness), expected_count);
        }
        assert_eq!(harness.metrics.rejected_submissions.get(), 0);
    }
}

fn count_acknowledgements(harness: &Harness) -> usize {
    let is_acknowledgement = |output: &&Output| {
        matches!(
            output,
            Output::SendToCoordinator(_, GatewayToCoordinator::TranscriptAcknowledged { .. })
        )
    };
    harness.outputs.iter().filter(is_acknowledgement).count()
}

#[test]
fn round_counter_that_a_json_number_may_not_hold_opens_no_case() {
    let mut harness = Harness::new();
    for (counter, expected_count) in [(1 << 53, 0), ((1 << 53) - 1, 1)] {
        let round = create_request_round(&harness, "group-0", "coordinator-0", counter, 1);
        submit_transcript(&mut harness, &round, &round.create_invalid_proof(0));
        assert_eq!(harness.reader.get_open_case_count(), expected_count);
    }
}

#[test]
fn message_that_leaves_no_room_for_the_accusations_in_a_frame_stores_nothing() {
    for limit in [PayloadLimit::default(), PayloadLimit::MAX] {
        let mut harness = Harness::new();
        set_payload_limit(&mut harness, limit);
        let round = create_round(&harness, limit.get_frame_bytes() - 1800);
        let proof = round.create_invalid_proof(0);
        submit_transcript(&mut harness, &round, &proof);
        if limit == PayloadLimit::MAX {
            let bundle = Box::new(round.create_bundle(proof));
            harness.send_as_signer(get_node_key("signer-2"), SignerToGateway::Exclusion(bundle));
        }
        assert_eq!(harness.reader.get_totals().evidence_bytes, 0);

        let round = create_round(&harness, limit.0 + 1024);
        submit_transcript(&mut harness, &round, &round.create_invalid_proof(0));
        assert_eq!(harness.reader.get_open_case_count(), 1);
    }
}
