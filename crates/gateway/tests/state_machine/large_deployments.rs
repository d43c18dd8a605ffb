//! Messages and steps that must not grow with the number of groups or exclusions.

use frostproof_gateway::Output;
use frostproof_protocol::{Hash, wire::*};
use frostproof_store::{ExclusionRecord, MemberKey, StoreEvent};

use crate::harness::{Harness, NO_DEADLINE};

/// All records name one group, which spares the test 90,000 others.
#[test]
fn announcement_with_264200_exclusions_is_complete_and_fits_in_frames() {
    let mut harness = Harness::new();
    harness.start_standby();
    let group = harness.manifest.get_group("group-1").unwrap().clone();
    for index in 0..264_200u32 {
        let event = StoreEvent::Excluded(ExclusionRecord {
            key: MemberKey {
                descriptor_hash: group.descriptor_hash,
                member: 0,
            },
            group: group.get_id().clone(),
            member: group.member_names[0].clone(),
            evidence_id: Hash::digest(&index.to_le_bytes()),
            excluded_at_unix_ms: 0,
        });
        harness.gateway.handle_store_event(harness.get_now(), event);
        while harness.gateway.poll_output().is_some() {}
    }
    harness.outputs.clear();
    harness.start_term();
    let sizes = harness.outputs.iter().filter_map(|output| match output {
        Output::SendToSigner(_, message) => Some(encode_message(message).len()),
        _ => None,
    });
    assert!(sizes.max().unwrap() <= MAX_FRAME_BYTES);
    let member_key = group.descriptor.members[1].operator_key;
    harness.advance_clock(10);
    let mut listed_ids = Vec::new();
    for output in &harness.outputs {
        if let Output::SendToSigner(key, message @ GatewayToSigner::LeaderPart(part)) = output
            && *key == member_key
        {
            assert!(message.needs_version_5());
            assert_eq!(
                (part.start_index, part.total_count),
                (listed_ids.len() as u64, 264_200)
            );
            listed_ids.extend_from_slice(&part.evidence_ids);
        }
    }
    let expected_ids = (0..264_200u32).map(|index| Hash::digest(&index.to_le_bytes()));
    assert!(listed_ids.into_iter().eq(expected_ids));
}

/// That step scans all pending requests once for each group.
#[test]
#[should_panic(expected = "known issue: one step refuses the requests of all retired groups")]
fn known_issue_k45_leader_refuses_the_requests_of_all_retired_groups_in_one_step() {
    const GROUP_COUNT: usize = 300;
    let mut harness = Harness::new();
    for group in harness.add_groups(GROUP_COUNT) {
        harness.submit_request(&group, "a", NO_DEADLINE);
    }
    harness.advance_clock(10);
    assert!(harness.dispatches.len() >= GROUP_COUNT);
    let mut document = harness.manifest.get_document().clone();
    document.serial += 1;
    (document.groups[3..].iter_mut()).for_each(|group| group.retired = true);
    let manifest = harness.commit_edition(document);
    harness.gateway.handle_manifest(manifest);
    let cancelled_count = std::iter::from_fn(|| harness.gateway.poll_output())
        .filter(|output| {
            matches!(
                output,
                Output::SendToCoordinator(_, GatewayToCoordinator::Cancel { .. })
            )
        })
        .count();
    assert!(
        cancelled_count < GROUP_COUNT,
        "known issue: one step refuses the requests of all retired groups"
    );
}
