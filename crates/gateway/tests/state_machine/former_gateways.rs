//! Pending requests whose requester key is retired.

use frostproof_protocol::{
    Authorization, Canonical, FormerGateway, GatewayEntry, ManifestDocument, PolicyDecline,
    PublicKey, RequestId, RequesterEntry, verify_signature, wire::CoordinatorToGateway,
};
use frostproof_store::{RefusalCode, RequestResult};

use crate::{
    coordinator_model::{create_decline, report_policy_declines},
    harness::{Harness, get_node_key},
};

fn retire_key(former_gateway: Option<FormerGateway>) -> (Harness, [RequestId; 2]) {
    retire_key_and_edit(former_gateway, |_| {})
}

/// Submits one request before the retirement of its key, and one after it.
fn retire_key_and_edit(
    former_gateway: Option<FormerGateway>,
    edit: fn(&mut ManifestDocument),
) -> (Harness, [RequestId; 2]) {
    let mut harness = Harness::new();
    harness.is_dsse = true;
    let first_id = harness.submit_request("group-1", "first", u64::MAX);
    harness.dispatches.clear();
    let mut document = harness.manifest.get_document().clone();
    document.requesters = vec![
        RequesterEntry {
            name: "old".parse().unwrap(),
            key: PublicKey([0; 32]),
            retired: true,
            former_gateway,
        }
        .into(),
        RequesterEntry {
            name: "leader".parse().unwrap(),
            key: get_node_key("leader"),
            retired: false,
            former_gateway: None,
        }
        .into(),
    ];
    document.groups[1].requesters = document
        .requesters
        .iter()
        .map(|entry| entry.name.clone())
        .collect();
    edit(&mut document);
    harness.publish_edition(document);
    let second_id = harness.submit_request("group-1", "second", u64::MAX);
    (harness, [first_id, second_id])
}

#[test]
fn requests_of_a_replaced_key_are_authorized_again() {
    let (mut harness, ids) = retire_key(Some(FormerGateway::Replaced));
    for (coordinator, dispatch) in std::mem::take(&mut harness.dispatches) {
        let authorization = Authorization {
            descriptor_hash: dispatch.descriptor_hash,
            statement_hash: dispatch.statement.compute_hash(),
        };
        verify_signature(
            &get_node_key("leader"),
            &authorization.to_canonical_bytes(),
            &dispatch.authorization.signature,
        )
        .unwrap();
        harness.return_signature(&(coordinator, dispatch));
    }
    for id in ids {
        assert!(matches!(
            harness.get_result(id),
            Some(RequestResult::Signed { .. })
        ));
    }
}

#[test]
fn requests_of_a_stolen_key_are_refused() {
    let (harness, ids) = retire_key(Some(FormerGateway::Stolen));
    assert!(harness.dispatches.is_empty());
    assert_authorizations_revoked(&harness, ids);
}

#[test]
fn requests_of_a_replaced_key_are_refused_once_it_is_declared_stolen() {
    let (mut harness, ids) = retire_key(Some(FormerGateway::Replaced));
    let mut document = harness.manifest.get_document().clone();
    document.requesters[0].former_gateway = Some(FormerGateway::Stolen);
    harness.publish_edition(document);
    harness.process_outputs();
    assert_authorizations_revoked(&harness, ids);
}

/// The manifest still lists the key. The first request is dispatched before the theft is known.
fn report_theft(harness: &mut Harness) -> [RequestId; 2] {
    let first_id = harness.submit_request("group-1", "first", u64::MAX);
    let dispatch = harness.dispatches.pop_front().unwrap();
    (harness.gateway).set_stolen_keys([harness.requester_key].into());
    harness.return_signature(&dispatch);
    let second_id = harness.submit_request("group-1", "second", u64::MAX);
    harness.advance_clock(100);
    assert!(harness.dispatches.is_empty());
    [first_id, second_id]
}

#[test]
fn requests_of_a_stolen_key_are_refused_before_its_edition_commits() {
    let mut harness = Harness::new();
    harness.list_requester();
    harness.publish_edition(harness.manifest.get_document().clone());
    let ids = report_theft(&mut harness);
    assert_authorizations_revoked(&harness, ids);
}

#[test]
fn requests_of_a_stolen_key_are_withheld_until_an_edition_is_committed() {
    let mut harness = Harness::new();
    harness.list_requester();
    let ids = report_theft(&mut harness);
    assert_eq!(ids.map(|id| harness.get_result(id)), [None, None]);
    harness.publish_edition(harness.manifest.get_document().clone());
    harness.process_outputs();
    assert!(harness.dispatches.is_empty());
    assert_authorizations_revoked(&harness, ids);
}

#[test]
fn new_leader_accepts_no_retained_signature_for_a_stolen_key() {
    let mut harness = Harness::new();
    harness.list_requester();
    harness.publish_edition(harness.manifest.get_document().clone());
    let ids = ["first", "second"].map(|key| harness.submit_request("group-1", key, u64::MAX));
    let dispatch = harness.dispatches.pop_front().unwrap();
    harness.start_standby();
    (harness.gateway).set_stolen_keys([harness.requester_key].into());
    (0..2).for_each(|index| crate::failover::send_status(&mut harness, index, 1024));
    harness.gateway.start_term(harness.get_now(), 100);
    harness.return_signature(&dispatch);
    harness.process_outputs();
    assert_authorizations_revoked(&harness, ids);
}

fn assert_authorizations_revoked(harness: &Harness, ids: [RequestId; 2]) {
    for id in ids {
        assert!(matches!(
            harness.get_result(id),
            Some(RequestResult::Refused {
                code: RefusalCode::AuthorizationRevoked,
                ..
            })
        ));
    }
}

#[test]
fn requests_of_a_retired_client_key_are_refused() {
    let (harness, ids) = retire_key(None);
    assert!(harness.dispatches.is_empty());
    assert_authorizations_revoked(&harness, ids);
}

#[test]
fn new_leader_adopts_no_request_with_a_replaced_authorization() {
    let (mut harness, ids) = retire_key(Some(FormerGateway::Replaced));
    harness.start_standby();
    (0..2).for_each(|index| crate::failover::send_status(&mut harness, index, 1024));
    harness.start_term();
    harness.dispatches.clear();
    for key in harness.coordinators {
        harness.send_as_coordinator(
            key,
            CoordinatorToGateway::Retained {
                request_ids: ids.to_vec(),
            },
        );
    }
    assert!(
        harness
            .dispatches
            .iter()
            .map(|(_, dispatch)| dispatch.request_id)
            .eq(ids)
    );
}

#[test]
fn leader_whose_manifest_changes_the_group_key_authorizes_nothing_again() {
    let (harness, _) = retire_key_and_edit(Some(FormerGateway::Replaced), |document| {
        let requesters = document.groups[1].requesters.clone();
        document.groups[0].id = document.groups.remove(1).id.clone();
        document.groups[0].requesters = requesters;
    });
    let mut requester_keys =
        (harness.dispatches.iter()).map(|(_, dispatch)| dispatch.authorization.requester_key);
    assert!(requester_keys.all(|key| key != get_node_key("leader")));
}

/// Lists one more gateway as a requester of the group, beside the leader.
fn list_other_gateway(document: &mut ManifestDocument) {
    let index = document.gateways.len();
    let name = format!("gateway-{index}");
    document.gateways.push(GatewayEntry {
        name: name.parse().unwrap(),
        key: get_node_key(&name),
        address: format!("host-{index}:1").parse().unwrap(),
        replication_address: format!("host-{index}:2").parse().unwrap(),
    });
    let gateway = &document.gateways[index];
    document.groups[1].requesters.push(gateway.name.clone());
    document.requesters.push(
        RequesterEntry {
            name: gateway.name.clone(),
            key: gateway.key,
            retired: false,
            former_gateway: None,
        }
        .into(),
    );
}

fn list_needed_gateways(harness: &mut Harness) -> Vec<String> {
    harness.advance_clock(10_000);
    let names = harness.gateway.list_needed_requesters();
    names.iter().map(ToString::to_string).collect()
}

#[test]
fn leader_that_the_group_does_not_list_asks_for_a_gateway_that_it_lists() {
    let (mut harness, _) = retire_key_and_edit(Some(FormerGateway::Replaced), |document| {
        document.groups[1].requesters.pop();
        list_other_gateway(document);
    });
    assert_eq!(list_needed_gateways(&mut harness), ["gateway-0"]);
}

#[test]
fn policy_that_omits_the_leader_refuses_no_request_of_a_replaced_key() {
    let (mut harness, ids) = retire_key_and_edit(Some(FormerGateway::Replaced), list_other_gateway);
    assert!(list_needed_gateways(&mut harness).is_empty());
    while let Some(dispatch) = harness.dispatches.pop_front() {
        report_policy_declines(&mut harness, &dispatch, 0..6);
    }
    assert_eq!(ids.map(|id| harness.get_result(id)), [None, None]);
    assert_eq!(list_needed_gateways(&mut harness), ["gateway-0"]);
}

/// Members 0 to 5 decline the leader's key. Members 9 to 14 have declined that of `gateway-0`.
fn decline_two_gateways(harness: &mut Harness) {
    while let Some(dispatch) = harness.dispatches.pop_front() {
        let earlier_decline = PolicyDecline {
            requester_key: get_node_key("gateway-0"),
            ..create_decline(&dispatch.1)
        };
        harness.set_current_declines(&earlier_decline, 9..15);
        report_policy_declines(harness, &dispatch, 0..6);
    }
}

#[test]
fn request_of_a_replaced_key_is_refused_once_every_gateway_is_declined() {
    let (mut harness, ids) = retire_key_and_edit(Some(FormerGateway::Replaced), list_other_gateway);
    decline_two_gateways(&mut harness);
    for id in ids {
        assert!(matches!(
            harness.get_result(id),
            Some(RequestResult::Refused {
                code: RefusalCode::PolicyDeclined,
                ..
            })
        ));
    }
    assert!(list_needed_gateways(&mut harness).is_empty());
}

#[test]
fn leader_asks_for_no_gateway_that_the_members_have_declined() {
    let (mut harness, ids) = retire_key_and_edit(Some(FormerGateway::Replaced), |document| {
        (0..2).for_each(|_| list_other_gateway(document))
    });
    decline_two_gateways(&mut harness);
    assert_eq!(ids.map(|id| harness.get_result(id)), [None, None]);
    assert_eq!(list_needed_gateways(&mut harness), ["gateway-1"]);
}

#[test]
fn transfers_that_finish_no_request_back_off() {
    let (mut harness, _) = retire_key_and_edit(Some(FormerGateway::Replaced), |document| {
        document.groups[1].requesters.pop();
        list_other_gateway(document);
    });
    for expected_interval_count in [1, 2, 4] {
        let interval_count = (1..10).find(|_| !list_needed_gateways(&mut harness).is_empty());
        assert_eq!(interval_count, Some(expected_interval_count));
        harness.change_leader();
    }
}
