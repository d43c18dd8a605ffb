//! A membership change, while replicas restart with old disks.

use crate::model::GateModel;
use crate::state::{BOTH, Halves, NEW, OLD};
use crate::{assert_entry_lost, assert_safe, dead_peer};

/// A ballot has room for its blank entry, the joint membership and the new one.
fn build_model<const N: usize>(halves: [Halves; N], restart_count: u8) -> GateModel<N> {
    GateModel {
        halves,
        max_stale_count: 1,
        ..dead_peer::build_model(3, restart_count)
    }
}

#[test]
fn adding_or_removing_a_third_voter_loses_nothing() {
    assert_safe(build_model([BOTH, BOTH, NEW], 1));
    assert_safe(build_model([BOTH, BOTH, OLD], 1));
}

#[test]
#[ignore = "needs several minutes and gigabytes"]
fn changes_among_four_replicas_lose_nothing() {
    assert_safe(build_model([BOTH, BOTH, BOTH, NEW], 1));
    assert_safe(build_model([BOTH, BOTH, BOTH, OLD], 1));
    assert_safe(build_model([BOTH, BOTH, OLD, NEW], 1));
}

#[test]
fn replacing_a_voter_in_one_entry_loses_an_entry() {
    assert_entry_lost(GateModel {
        uses_joint_consensus: false,
        ..build_model([BOTH, BOTH, OLD, NEW], 0)
    });
}

#[test]
#[ignore = "needs several minutes and gigabytes"]
fn campaign_of_a_leaving_voter_loses_an_entry() {
    assert_entry_lost(GateModel {
        candidate_halves: 0,
        ..build_model([BOTH, BOTH, OLD, NEW], 1)
    });
}
