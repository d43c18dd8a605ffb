//! Pending requests whose requester key is retired.

use frostproof_protocol::{
    Authorization, Canonical, FormerGateway, GatewayEntry, ManifestDocument, PublicKey, RequestId,
    RequesterEntry, verify_signature, wire::CoordinatorToGateway,
};
use frostproof_store::{RefusalCode, RequestResult};

use crate::{
    coordinator_model::report_policy_declines,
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

/// Lists `gateway-0` as a requester of the group, beside the leader.
fn list_other_gateway(document: &mut ManifestDocument) {
    document.gateways.push(GatewayEntry {
        name: "gateway-0".parse().unwrap(),
        key: get_node_key("gateway-0"),
        address: "localhost:1".parse().unwrap(),
        replication_address: "localhost:2".parse().unwrap(),
    });
    let gateway = &document.gateways[0];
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
