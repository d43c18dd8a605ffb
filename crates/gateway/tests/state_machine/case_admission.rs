//! Which proven shares may open a case: the payload limit and the enrollments of the group.

use std::{ops::Range, sync::Arc};

use frostproof_evidence::{fixture::FixtureRound, verify_exclusion};
use frostproof_gateway::Output;
use frostproof_protocol::{wire::*, *};
use frostproof_store::{ClusterView, Command, Outage, OutageKind, SpareMemberCounts, Store};

use crate::{
    blame::{OBJECTION_TIMEOUT_MS, get_exclusion_count, send_accusations, submit_transcript},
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

/// Removes the members' enrollments from the manifest, and returns the commands that upload them.
fn remove_enrollments(harness: &mut Harness, members: Range<usize>) -> Vec<Command> {
    let names = harness.manifest.get_group("group-0").unwrap().member_names[members].to_vec();
    let mut commands = Vec::new();
    load_edition(harness, |document| {
        for signer in (document.signers.iter_mut()).filter(|signer| names.contains(&signer.name)) {
            commands.push(Command::SaveEnrollment(Box::new(
                signer.enrollment.take().unwrap(),
            )));
        }
    });
    commands
}

fn upload_enrollments(harness: &mut Harness, commands: Vec<Command>) {
    (commands.into_iter()).for_each(|command| harness.commit_command(command));
    harness.process_outputs();
}

/// Returns the mask of each `OmitMembers` that precedes the dispatch of a new request.
fn list_omitted_masks(harness: &mut Harness, label: &str) -> Vec<u64> {
    harness.outputs.clear();
    harness.submit_request("group-0", label, NO_DEADLINE);
    assert!(harness.dispatches.pop_back().is_some());
    let masks = harness.outputs.iter().filter_map(|output| match output {
        Output::SendToCoordinator(_, GatewayToCoordinator::OmitMembers { member_mask, .. }) => {
            Some(member_mask.to_bits())
        }
        _ => None,
    });
    masks.collect()
}

fn create_harness_with_one_coordinator() -> Harness {
    let mut harness = Harness::new();
    (harness.gateway).handle_disconnect(harness.get_now(), harness.coordinators[1]);
    harness
}

#[test]
fn transcript_waits_for_the_enrollment_of_its_accused() {
    let mut harness = Harness::new();
    let round = create_round(&harness, 1);
    let proof = round.create_invalid_proof(0);
    let uploads = remove_enrollments(&mut harness, 0..1);
    for (uploads, expected_count) in [(Vec::new(), 0), (uploads, 1)] {
        upload_enrollments(&mut harness, uploads);
        submit_transcript(&mut harness, &round, &proof);
        send_accusations(&mut harness, &round, &proof, 1..15);
        assert_eq!(count_acknowledgements(&harness), expected_count);
        assert_eq!(get_exclusion_count(&harness), expected_count);
    }
    assert_eq!(harness.metrics.rejected_submissions.get(), 0);
}

#[test]
fn only_enrolled_members_are_accused_and_count_as_accusers() {
    let mut harness = Harness::new();
    let round = create_round(&harness, 1);
    let [proof, unenrolled_proof] = [0, 1].map(|index| round.create_invalid_proof(index));
    remove_enrollments(&mut harness, 1..5);
    let transcript = Transcript {
        header: round.header,
        package: round.package.clone(),
        envelopes: vec![unenrolled_proof.envelope, proof.envelope],
    };
    let message = CoordinatorToGateway::Transcript(Box::new(transcript));
    harness.send_as_coordinator(harness.coordinators[0], message);
    assert_eq!(harness.reader.get_open_case_count(), 1);
    send_accusations(&mut harness, &round, &proof, 1..10);
    harness.advance_clock(2 * OBJECTION_TIMEOUT_MS);
    assert_eq!(get_exclusion_count(&harness), 0);
    send_accusations(&mut harness, &round, &proof, 10..15);

    let evidence_id = harness
        .reader
        .read_exclusions(|records| records[0].evidence_id);
    let Some(Evidence::Exclusion(bundle)) = harness.reader.get_evidence(&evidence_id).unwrap()
    else {
        panic!("the exclusion has no bundle");
    };
    let exclusion = verify_exclusion(&harness.manifest, &bundle).unwrap();
    assert_eq!(exclusion.get_accuser_indexes(), [5, 6, 7, 8, 9, 10]);
    assert_eq!(harness.metrics.rejected_submissions.get(), 0);
}

/// Member 0 is the accused, and member 1 one of the f + 1 accusers whose answers are stored.
#[test]
fn inherited_case_waits_for_the_enrollments_that_the_checker_needs() {
    for member in [0, 1] {
        let mut harness = Harness::new();
        let round = create_round(&harness, 1);
        let proof = round.create_invalid_proof(0);
        submit_transcript(&mut harness, &round, &proof);
        send_accusations(&mut harness, &round, &proof, 1..7);
        harness.advance_clock(200);
        let uploads = remove_enrollments(&mut harness, member..member + 1);
        harness.change_leader();
        send_accusations(&mut harness, &round, &proof, 1..7);
        harness.advance_clock(OBJECTION_TIMEOUT_MS + 1000);
        assert_eq!(get_exclusion_count(&harness), 0, "member {member}");
        upload_enrollments(&mut harness, uploads);
        harness.advance_clock(OBJECTION_TIMEOUT_MS);
        send_accusations(&mut harness, &round, &proof, 1..15);
        assert_eq!(get_exclusion_count(&harness), 1, "member {member}");
    }
}

/// Member 0 is the accused, and member 1 an accuser.
fn return_bundle(harness: &mut Harness) {
    let round = create_round(harness, 1);
    let bundle = Box::new(round.create_bundle(round.create_invalid_proof(0)));
    harness.send_as_signer(get_node_key("signer-2"), SignerToGateway::Exclusion(bundle));
}

#[test]
fn returned_bundle_waits_for_the_enrollments_of_its_accusers_and_its_accused_is_omitted() {
    let mut harness = create_harness_with_one_coordinator();
    let uploads = remove_enrollments(&mut harness, 1..2);
    return_bundle(&mut harness);
    assert_eq!(get_exclusion_count(&harness), 0);
    assert_eq!(list_omitted_masks(&mut harness, "a"), [0b11]);
    upload_enrollments(&mut harness, uploads);
    return_bundle(&mut harness);
    assert_eq!(get_exclusion_count(&harness), 1);
    assert_eq!(harness.metrics.rejected_submissions.get(), 0);
}

#[test]
fn absent_member_keeps_no_returned_bundle_out_of_the_store() {
    for (member, expected_wait_ms) in [(0, 0), (1, 20_000)] {
        let mut harness = Harness::new();
        remove_enrollments(&mut harness, member..member + 1);
        for _ in 0..expected_wait_ms / 1000 {
            return_bundle(&mut harness);
            assert_eq!(get_exclusion_count(&harness), 0);
            harness.advance_clock(1000);
        }
        return_bundle(&mut harness);
        assert_eq!(get_exclusion_count(&harness), 1);
    }
}

/// `frostproof-check` reports a bundle as `unchecked` if its extract lacks that enrollment.
#[test]
#[should_panic(expected = "known issue: a returned bundle lacks the enrollment of its accused")]
fn known_issue_k58_returned_bundle_is_served_without_the_enrollment_of_its_accused() {
    let mut harness = Harness::new();
    remove_enrollments(&mut harness, 0..1);
    return_bundle(&mut harness);
    assert_eq!(get_exclusion_count(&harness), 1);
    let group = harness.manifest.get_group("group-0").unwrap();
    let has_enrollment = |member_index: usize| {
        let key = &group.descriptor.members[member_index].operator_key;
        (harness.reader)
            .find_enrollment(&harness.manifest, key, &group.descriptor_hash)
            .unwrap()
            .is_some()
    };
    assert!(has_enrollment(1));
    assert!(
        has_enrollment(0),
        "known issue: a returned bundle lacks the enrollment of its accused"
    );
}

#[test]
fn coordinator_learns_of_the_unenrolled_members_once_for_each_link_and_change() {
    let mut harness = create_harness_with_one_coordinator();
    let uploads = remove_enrollments(&mut harness, 0..4);
    assert_eq!(list_omitted_masks(&mut harness, "a"), [0b1111]);
    assert_eq!(list_omitted_masks(&mut harness, "b"), [0; 0]);
    (harness.gateway).handle_connect(harness.get_now(), harness.coordinators[0]);
    assert_eq!(list_omitted_masks(&mut harness, "c"), [0b1111]);
    upload_enrollments(&mut harness, uploads);
    assert_eq!(list_omitted_masks(&mut harness, "d"), [0]);
}

/// Returns how many groups the count has read.
#[track_caller]
fn assert_census(harness: &Harness, view: &ClusterView) -> usize {
    let (reader, manifest) = (&harness.reader, &harness.manifest);
    let mut expected = SpareMemberCounts::new();
    for group in manifest
        .get_groups()
        .values()
        .filter(|group| !group.retired)
    {
        let mask = reader.get_unenrolled_mask_if_ready(manifest, group);
        let spare_count = view
            .get_availability(group, reader, mask)
            .count_spare_members();
        *expected.entry(spare_count).or_default() += 1;
    }
    assert_eq!(
        reader.count_groups_by_spare_members(manifest, view),
        expected
    );
    reader.get_census_visit_count()
}

#[test]
fn census_follows_each_change_and_reads_only_the_affected_groups() {
    let mut harness = Harness::with_group_count(Store::create_in_memory(), 50);
    let uploads = remove_enrollments(&mut harness, 0..5);
    let mut view = ClusterView::default();
    assert_eq!(assert_census(&harness, &view), 50);
    assert_eq!(assert_census(&harness, &view), 0);
    for upload in uploads {
        harness.commit_command(upload);
        assert_census(&harness, &view);
    }

    let outage = Outage {
        state: OutageKind::Offline,
        reason: None,
        since_unix_ms: 0,
    };
    let [first, second] =
        ["signer-1", "signer-2"].map(|name| (name.parse().unwrap(), outage.clone()));
    view.offline_signers.extend([first.clone()]);
    assert_eq!(assert_census(&harness, &view), 50);
    (view.stalled_groups).insert("group-3".parse().unwrap(), [first, second].into());
    assert_eq!(assert_census(&harness, &view), 0);

    type Change = fn(&mut ManifestDocument);
    let changes: [(Change, _); 5] = [
        (|d| d.groups[7].retired = true, Some(1)),
        (|d| d.groups[7].retired = false, Some(2)),
        (|d| drop(d.groups.pop()), Some(1)),
        (|d| d.signers[9].retired = true, None),
        (|d| d.signers.swap(1, 9), None),
    ];
    for (change, expected_count) in changes {
        let mut document = harness.manifest.get_document().clone();
        document.serial += 1;
        change(&mut document);
        harness.manifest =
            Arc::new(Manifest::with_base(document, Some(&harness.manifest)).unwrap());
        let visit_count = assert_census(&harness, &view);
        assert!(
            expected_count.is_none_or(|count| count == visit_count),
            "{visit_count}"
        );
    }
}

#[test]
fn group_is_ready_with_11_of_15_enrollments_from_command_version_4() {
    for (command_version, expected_counts) in [(3, [5, 4, 3]), (4, [1, 0, 0])] {
        let mut harness = Harness::with_store(Store::create_in_memory_at_version(command_version));
        let mut uploads = remove_enrollments(&mut harness, 0..5);
        for expected_count in expected_counts {
            let group = harness.manifest.get_group("group-0").unwrap();
            let enrollment = harness
                .reader
                .get_group_enrollment(&harness.manifest, group);
            assert_eq!(enrollment.unwrap().missing_count, expected_count);
            harness.commit_command(uploads.pop().unwrap());
        }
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
