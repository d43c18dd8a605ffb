//! What the leader reports about groups and coordinators.

use std::sync::Arc;

use frostproof_protocol::Manifest;

use crate::{
    coordinator_model::{CoordinatorModel, Reply, SIGN},
    harness::{Harness, NO_DEADLINE},
};

/// Until it has passed, a coordinator may lack members only because it has just started.
const RECONNECT_PERIOD_MS: u64 = 5000;

fn find_obstacle(harness: &mut Harness) -> Option<&'static str> {
    let view = harness.gateway.create_cluster_view(harness.get_now());
    let group = harness.manifest.get_group("group-1").unwrap();
    Some(
        view.get_availability(group, &harness.reader, Default::default())
            .find_obstacle()?
            .0,
    )
}

#[test]
fn retired_members_are_not_spare() {
    let mut harness = Harness::new();
    let mut document = harness.manifest.get_document().clone();
    (document.signers[..7].iter_mut()).for_each(|signer| signer.retired = true);
    harness.manifest = Arc::new(Manifest::new(document).unwrap());
    harness.change_leader();
    assert_eq!(find_obstacle(&mut harness), Some("members_unavailable"));
}

#[test]
fn stall_shows_after_five_seconds_whatever_clock_accepted_its_request() {
    for accepted_at_unix_ms in [0, 3_600_000] {
        let (mut harness, mut model) = (Harness::new(), CoordinatorModel::default());
        harness.accepted_at_unix_ms = accepted_at_unix_ms;
        harness.submit_request("group-1", "a", NO_DEADLINE);
        for (duration_ms, expected) in [(4000, None), (2000, Some("members_unavailable"))] {
            model.run(&mut harness, duration_ms, |_, _| Reply::SixMembersDecline);
            assert_eq!(find_obstacle(&mut harness), expected);
        }
    }
}

#[test]
fn group_that_signs_beside_a_failing_request_can_sign() {
    let (mut harness, mut model) = (Harness::new(), CoordinatorModel::default());
    let id = harness.submit_request("group-1", "a", NO_DEADLINE);
    for index in 0..10 {
        harness.submit_request("group-1", &index.to_string(), NO_DEADLINE);
        model.run(&mut harness, 1000, |_, dispatch| {
            match dispatch.request_id == id {
                true => Reply::SixMembersDecline,
                false => SIGN,
            }
        });
        assert_eq!(find_obstacle(&mut harness), None);
    }
}

#[test]
fn stopped_coordinators_are_not_connected_and_blame_no_member() {
    let (mut harness, mut model) = (Harness::new(), CoordinatorModel::default());
    harness.submit_request("group-1", "a", NO_DEADLINE);
    model.run(&mut harness, 1000, |_, _| Reply::SixMembersAreSilent);
    harness.elapsed *= 7;
    harness.process_outputs();
    assert_eq!(find_obstacle(&mut harness), Some("no_coordinator"));
}

#[test]
fn returning_coordinator_blames_no_member_before_its_signers_can_reconnect() {
    for (reply, expected) in [
        (Reply::SixMembersAreOffline, "members_unavailable"),
        (Reply::SixMembersAreSilent, "members_unavailable"),
        (Reply::Unable, "no_coordinator"),
    ] {
        let (mut harness, mut model) = (Harness::new(), CoordinatorModel::default());
        harness.submit_request("group-1", "a", NO_DEADLINE);
        model.run(&mut harness, 1000, |_, _| Reply::Sign {
            latency_ms: 3_600_000,
        });
        harness.elapsed *= 60;
        harness.process_outputs();
        assert_eq!(find_obstacle(&mut harness), Some("no_coordinator"));
        for _ in 0..9 {
            model.run(&mut harness, 500, |_, _| reply);
            assert_eq!(find_obstacle(&mut harness), None);
        }
        model.run(&mut harness, 20_000, |_, _| reply);
        assert_eq!(find_obstacle(&mut harness), Some(expected));
    }
}

#[test]
fn banned_coordinator_does_not_count_as_connected() {
    let mut harness = Harness::new();
    harness.advance_clock(100);
    let mut view = harness.gateway.create_cluster_view(harness.get_now());
    assert!(view.has_coordinator());
    (view.coordinators.iter_mut()).for_each(|entry| entry.is_banned = true);
    assert!(!view.has_coordinator());
}

#[test]
fn group_that_every_coordinator_rejects_cannot_sign() {
    let (mut harness, mut model) = (Harness::new(), CoordinatorModel::default());
    model.run(&mut harness, RECONNECT_PERIOD_MS, |_, _| SIGN);
    harness.accepted_at_unix_ms = harness.get_now().unix_ms;
    harness.submit_request("group-1", "a", NO_DEADLINE);
    for (reply, duration_ms, expected) in [
        (Reply::Unable, 4000, None),
        (Reply::Unable, 2000, Some("no_coordinator")),
        (Reply::SixMembersDecline, 3000, Some("members_unavailable")),
        (Reply::Unable, 5000, Some("no_coordinator")),
        (SIGN, 3000, None),
    ] {
        model.run(&mut harness, duration_ms, |_, _| reply);
        assert_eq!(find_obstacle(&mut harness), expected);
    }
}

#[test]
fn policy_refusal_shows_that_a_coordinator_has_learned_the_group() {
    let (mut harness, mut model) = (Harness::new(), CoordinatorModel::default());
    model.run(&mut harness, RECONNECT_PERIOD_MS, |_, _| SIGN);
    harness.accepted_at_unix_ms = harness.get_now().unix_ms;
    for key in ["a", "b"] {
        harness.submit_request("group-1", key, NO_DEADLINE);
    }
    model.run(&mut harness, 6000, |_, _| Reply::Unable);
    assert_eq!(find_obstacle(&mut harness), Some("no_coordinator"));
    // The other request stays pending, so the stall does not end.
    let mut refusal = Some(Reply::SixMembersDeclineByPolicy);
    model.run(&mut harness, 5000, |_, _| {
        refusal.take().unwrap_or(Reply::Sign { latency_ms: 60_000 })
    });
    assert_eq!(find_obstacle(&mut harness), None);
}
