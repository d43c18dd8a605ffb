//! A case that lacks accusations moves the leadership only where that can help, and not in a tight loop.

use std::time::Duration;

use frostproof_gateway::REACHABILITY_INTERVAL;
use frostproof_protocol::wire::SignerToGateway;

use crate::{
    blame::{create_round, submit_transcript},
    harness::Harness,
};

/// Member 0 is accused, and only the follower reaches `member`.
fn measure_handover_seconds(member: usize, is_inherited: bool) -> Option<u64> {
    let (mut leader, mut follower) = (Harness::new(), Harness::new());
    follower.start_standby();
    let round = create_round(&leader, b"m", 0);
    submit_transcript(&mut leader, &round, &round.create_invalid_proof(0));
    if is_inherited {
        leader.change_leader();
    }
    let offline_key = round.group.descriptor.members[member].operator_key;
    leader
        .gateway
        .handle_disconnect(leader.get_now(), offline_key);
    while leader.elapsed < Duration::from_secs(20) {
        leader.advance_clock(REACHABILITY_INTERVAL.as_millis() as u64);
        let (now, standby) = (leader.get_now(), &mut follower.gateway);
        for key in standby.select_ping_targets(now, |signer| signer.key == offline_key) {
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
    assert_eq!(measure_handover_seconds(0, false), None);
}

#[test]
fn case_that_an_earlier_leader_left_undecided_causes_a_handover_only_after_ten_seconds() {
    assert_eq!(measure_handover_seconds(1, false), Some(1));
    assert_eq!(measure_handover_seconds(1, true), Some(11));
}
