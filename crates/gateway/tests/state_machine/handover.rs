//! Transfers of the leadership to a follower that has the committed edition.

use std::sync::Arc;

use frostproof_gateway::{FollowerReport, REACHABILITY_INTERVAL};
use frostproof_protocol::Manifest;

use crate::harness::{Harness, get_node_key};

/// Gives `leader` the report of `follower`, as node 2, for up to 10 s.
fn find_successor(leader: &mut Harness, follower: &mut Harness) -> Option<usize> {
    let reports = [FollowerReport {
        node_index: 2,
        key: get_node_key("gateway-2"),
        reachability: (follower.gateway.update_reachability(leader.get_now())).clone(),
    }];
    (0..400).find_map(|_| {
        leader.advance_clock(REACHABILITY_INTERVAL.as_millis() as u64);
        leader.gateway.update_routes(leader.get_now(), &reports);
        leader.gateway.select_successor(0, &reports)
    })
}

#[test]
fn leader_with_an_earlier_edition_hands_over_once_a_publication_would_have_arrived() {
    let (mut leader, mut follower) = (Harness::new(), Harness::new());
    follower.start_standby();
    let mut document = follower.manifest.get_document().clone();
    document.serial += 1;
    follower.publish_edition(document);
    let successor = find_successor(&mut leader, &mut follower);
    assert_eq!((successor, leader.elapsed.as_secs()), (Some(2), 5));
}

/// The file of an empty gateway can have any serial.
#[test]
fn uncommitted_edition_of_a_higher_serial_loses_the_leadership_and_never_gets_it() {
    for (is_leader_committed, expected) in [(true, None), (false, Some(2))] {
        let (mut leader, mut follower) = (Harness::new(), Harness::new());
        follower.start_standby();
        let mut document = leader.manifest.get_document().clone();
        document.serial += 1;
        leader.publish_edition(document.clone());
        follower.publish_edition(document.clone());
        document.serial += 1;
        let uncommitted = match is_leader_committed {
            true => &mut follower,
            false => &mut leader,
        };
        (uncommitted.gateway).handle_manifest(Arc::new(Manifest::new(document).unwrap()));
        assert_eq!(find_successor(&mut leader, &mut follower), expected);
    }
}
