//! A case that lacks accusations moves the leadership only where that can help, and not in a tight loop.

use std::time::Duration;

use frostproof_gateway::{Output, REACHABILITY_INTERVAL};
use frostproof_protocol::wire::{GatewayToSigner, SignerToGateway};

use crate::{
    blame::{create_round, send_accusations, submit_transcript},
    harness::Harness,
};

/// The state of the leader's link to a member.
#[derive(Clone, Copy, PartialEq)]
enum Link {
    Closed,
    Dead,
    AnswersOnlyPings,
}

#[derive(Clone, Copy, PartialEq)]
enum CaseOrigin {
    Opened,
    Inherited,
    /// With the stored accusations of members 1 to 6.
    InheritedWithAnswers,
}

/// Member 0 is accused, and the follower reaches `member`.
fn measure_handover_seconds(member: usize, link: Link, origin: CaseOrigin) -> Option<u64> {
    let (mut leader, mut follower) = (Harness::new(), Harness::new());
    follower.start_standby();
    let round = create_round(&leader, b"m", 0);
    let proof = round.create_invalid_proof(0);
    submit_transcript(&mut leader, &round, &proof);
    if origin == CaseOrigin::InheritedWithAnswers {
        send_accusations(&mut leader, &round, &proof, 1..7);
        leader.advance_clock(200);
    }
    if origin != CaseOrigin::Opened {
        leader.change_leader();
    }
    let offline_key = round.group.descriptor.members[member].operator_key;
    if link == Link::Closed {
        (leader.gateway).handle_disconnect(leader.get_now(), offline_key);
    }
    while leader.elapsed < Duration::from_secs(20) {
        leader.advance_clock(REACHABILITY_INTERVAL.as_millis() as u64);
        for output in std::mem::take(&mut leader.outputs) {
            if let Output::SendToSigner(key, GatewayToSigner::Ping) = output
                && (key != offline_key || link == Link::AnswersOnlyPings)
            {
                leader.send_as_signer(key, SignerToGateway::Pong);
            }
        }
        let view = leader.gateway.create_cluster_view(leader.get_now());
        let (now, standby) = (leader.get_now(), &mut follower.gateway);
        for key in standby.select_ping_targets(now, |signer| {
            view.offline_signers.contains_key(&signer.name)
        }) {
            standby.handle_signer_message(now, key, SignerToGateway::Pong);
        }
        let reports = vec![(1, standby.update_reachability(now).clone())];
        if leader.gateway.select_successor(now, 0, reports).is_some() {
            return Some(leader.elapsed.as_secs());
        }
    }
    None
}

#[test]
fn accused_that_only_a_follower_reaches_causes_no_handover() {
    assert_eq!(
        measure_handover_seconds(0, Link::Closed, CaseOrigin::Opened),
        None
    );
}

#[test]
fn case_that_an_earlier_leader_left_undecided_causes_a_handover_only_after_ten_seconds() {
    assert_eq!(
        measure_handover_seconds(1, Link::Closed, CaseOrigin::Opened),
        Some(1)
    );
    assert_eq!(
        measure_handover_seconds(1, Link::Closed, CaseOrigin::Inherited),
        Some(11)
    );
}

#[test]
fn dead_link_that_is_still_open_causes_a_handover_after_five_seconds() {
    assert_eq!(
        measure_handover_seconds(1, Link::Dead, CaseOrigin::Opened),
        Some(5)
    );
    assert_eq!(
        measure_handover_seconds(1, Link::AnswersOnlyPings, CaseOrigin::Opened),
        None
    );
}

#[test]
fn leader_that_hears_no_member_hands_over_for_one_that_has_answered_before() {
    let seconds = measure_handover_seconds(1, Link::Closed, CaseOrigin::InheritedWithAnswers);
    assert_eq!(seconds, Some(11));
}
