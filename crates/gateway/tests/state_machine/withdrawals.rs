//! Pending requests whose requester or format an edition removes from their group.

use std::sync::Arc;

use frostproof_gateway::Reachability;
use frostproof_protocol::*;
use frostproof_store::{RefusalCode, RequestResult};

use crate::harness::{Harness, NO_DEADLINE, get_node_key};

/// Loads the next edition, which has three gateways, and returns a follower's report of it.
fn load_edition(harness: &mut Harness, format: Format, requesters: &[&str]) -> Reachability {
    let mut document = harness.manifest.get_document().clone();
    document.serial += 1;
    let gateway_names = ["leader", "gateway-1", "gateway-2"];
    document.gateways = Vec::from(gateway_names.map(|name| GatewayEntry {
        name: name.parse().unwrap(),
        key: get_node_key(name),
        address: format!("{name}:1"),
        replication_address: format!("{name}:2"),
    }));
    document.requesters = Vec::from(["client", "other"].map(|name| RequesterEntry {
        name: name.parse().unwrap(),
        key: get_node_key(name),
        retired: false,
        former_gateway: None,
    }));
    for group in &mut document.groups {
        group.formats = vec![format];
        group.requesters = Vec::from_iter(requesters.iter().map(|name| name.parse().unwrap()));
    }
    harness.manifest = Arc::new(Manifest::new(document).unwrap());
    harness.gateway.handle_manifest(harness.manifest.clone());
    harness.requester_key = get_node_key("client");
    (harness.gateway.update_reachability(harness.get_now())).clone()
}

fn deliver_reports(harness: &mut Harness, reports: &[&Reachability]) {
    let reports = (1..).zip(reports.iter().copied().cloned()).collect();
    (harness.gateway).select_successor(harness.get_now(), 0, reports);
    harness.process_outputs();
}

#[test]
fn requests_of_a_removed_requester_or_format_are_refused() {
    for (format, requester, expected) in [
        (Format::Raw, "client", None),
        (Format::Raw, "other", Some("the requester key")),
        (Format::Dsse, "client", Some("the format raw")),
    ] {
        let mut harness = Harness::new();
        load_edition(&mut harness, Format::Raw, &["client", "other"]);
        let first_id = harness.submit_request("group-1", "first", NO_DEADLINE);
        let report = load_edition(&mut harness, format, &[requester]);
        harness.change_leader();
        let second_id = harness.submit_request("group-1", "second", NO_DEADLINE);
        harness.advance_clock(5000);
        deliver_reports(&mut harness, &[&report, &report]);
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

#[test]
fn request_that_a_later_edition_may_allow_is_not_refused() {
    let (mut leader, mut follower) = (Harness::new(), Harness::new());
    let report = load_edition(&mut leader, Format::Raw, &["other"]);
    let [_, later_report] = [(); 2].map(|()| load_edition(&mut follower, Format::Raw, &["client"]));
    let id = leader.submit_request("group-1", "a", NO_DEADLINE);
    deliver_reports(&mut leader, &[&report, &report]);
    leader.advance_clock(5000);
    deliver_reports(&mut leader, &[&report]);
    deliver_reports(&mut leader, &[&report, &Reachability::default()]);
    deliver_reports(&mut leader, &[&report, &later_report]);
    load_edition(&mut leader, Format::Raw, &["client"]);
    deliver_reports(&mut leader, &[&report, &later_report]);
    assert_eq!(leader.get_result(id), None);
}

#[test]
#[should_panic(expected = "known issue: a removed requester's request stays pending")]
fn known_issue_request_of_a_removed_requester_stays_pending_while_a_gateway_is_down() {
    let [is_refused_with_all, is_refused_without_one] = [2, 1].map(|follower_count| {
        let mut harness = Harness::new();
        load_edition(&mut harness, Format::Raw, &["client", "other"]);
        let id = harness.submit_request("group-1", "a", NO_DEADLINE);
        let report = load_edition(&mut harness, Format::Raw, &["other"]);
        for _ in 0..12 {
            harness.advance_clock(5000);
            deliver_reports(&mut harness, &vec![&report; follower_count]);
        }
        harness.get_result(id).is_some()
    });
    assert!(is_refused_with_all);
    assert!(
        is_refused_without_one,
        "known issue: a removed requester's request stays pending"
    );
}
