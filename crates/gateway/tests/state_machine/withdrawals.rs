//! Refusals that follow from an edition: a removed requester or format, or a retired group or key.

use std::time::Duration;

use frostproof_protocol::*;
use frostproof_store::{RefusalCode, RequestResult};

use crate::harness::{Harness, NO_DEADLINE, get_node_key};

fn build_edition(harness: &Harness, format: Format, requesters: &[&str]) -> ManifestDocument {
    let mut document = harness.manifest.get_document().clone();
    document.serial += 1;
    document.requesters = Vec::from(["client", "other"].map(|name| {
        RequesterEntry {
            name: name.parse().unwrap(),
            key: get_node_key(name),
            retired: false,
            former_gateway: None,
        }
        .into()
    }));
    for group in &mut document.groups {
        group.formats = vec![format];
        group.requesters = Vec::from_iter(requesters.iter().map(|name| name.parse().unwrap()));
    }
    document
}

fn publish_edition(harness: &mut Harness, format: Format, requesters: &[&str]) {
    harness.publish_edition(build_edition(harness, format, requesters));
    harness.requester_key = get_node_key("client");
}

#[test]
fn requests_of_a_removed_requester_or_format_are_refused() {
    for (format, requester, expected) in [
        (Format::Raw, "client", None),
        (Format::Raw, "other", Some("the requester key")),
        (Format::Dsse, "client", Some("the format raw")),
    ] {
        let mut harness = Harness::new();
        publish_edition(&mut harness, Format::Raw, &["client", "other"]);
        let first_id = harness.submit_request("group-1", "first", NO_DEADLINE);
        publish_edition(&mut harness, format, &[requester]);
        harness.change_leader();
        let second_id = harness.submit_request("group-1", "second", NO_DEADLINE);
        for id in [first_id, second_id] {
            match (harness.get_result(id), expected) {
                (None, None) => {}
                (Some(RequestResult::Refused { code, detail }), Some(text)) => {
                    assert_eq!(code, RefusalCode::AuthorizationRevoked);
                    assert!(detail.contains(text), "{detail}");
                }
                (result, _) => panic!("expected {expected:?}, got {result:?}"),
            }
        }
    }
}

const REVOCATIONS: [fn(&mut ManifestDocument); 4] = [
    |document| document.groups[1].retired = true,
    |document| document.groups[1].formats = vec![Format::Dsse],
    |document| document.groups[1].requesters.clear(),
    |document| document.requesters[0].retired = true,
];

/// Returns a leader that runs an edition with `revoke` applied, and a later edition that undoes it.
fn start_with_revocation(revoke: fn(&mut ManifestDocument)) -> (Harness, ManifestDocument) {
    let mut harness = Harness::new();
    let mut document = build_edition(&harness, Format::Raw, &["client"]);
    revoke(&mut document);
    harness.publish_edition(document);
    harness.requester_key = get_node_key("client");
    let mut correction = build_edition(&harness, Format::Raw, &["client"]);
    correction.groups[1].retired = false;
    (harness, correction)
}

#[track_caller]
fn assert_signed_after_load(
    harness: &mut Harness,
    manifest: std::sync::Arc<Manifest>,
    id: RequestId,
) {
    assert_eq!(harness.get_result(id), None);
    harness.commit_delay = Duration::ZERO;
    harness.gateway.handle_manifest(manifest);
    harness.process_outputs();
    let dispatch = harness.dispatches.pop_back().unwrap();
    harness.return_signature(&dispatch);
    assert!(matches!(
        harness.get_result(id),
        Some(RequestResult::Signed { .. })
    ));
}

#[test]
fn leader_that_has_not_loaded_the_committed_edition_refuses_nothing_by_its_own() {
    for revoke in REVOCATIONS {
        let (mut harness, correction) = start_with_revocation(revoke);
        let refused_id = harness.submit_request("group-1", "earlier", NO_DEADLINE);
        assert!(matches!(
            harness.get_result(refused_id),
            Some(RequestResult::Refused { .. })
        ));
        let manifest = harness.commit_edition(correction);
        let id = harness.submit_request("group-1", "later", NO_DEADLINE);
        assert_signed_after_load(&mut harness, manifest, id);
    }
}

#[test]
fn refusal_that_a_later_edition_overtakes_in_the_log_has_no_effect() {
    for revoke in REVOCATIONS {
        let (mut harness, correction) = start_with_revocation(revoke);
        harness.commit_delay = Duration::from_millis(5);
        let id = harness.submit_request("group-1", "a", NO_DEADLINE);
        assert!(!harness.uncommitted_commands.is_empty());
        let manifest = harness.commit_edition(correction);
        harness.advance_clock(10);
        assert_signed_after_load(&mut harness, manifest, id);
    }
}
