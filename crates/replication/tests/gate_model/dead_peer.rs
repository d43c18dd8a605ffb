//! The rules for a start while a peer is dead: G5, G6, and the simpler ones that lose an entry.

use crate::model::{GateModel, JoinRule, SkipRule};
use crate::{assert_entry_lost, assert_safe};

/// G1 to G5 over two ballots.
pub fn build_model<const N: usize>(entries_per_ballot: u8, restart_count: u8) -> GateModel<N> {
    GateModel {
        join_rule: JoinRule::NewEntry,
        entries_per_ballot,
        compaction_count: 0,
        ..GateModel::new(2, restart_count)
    }
}

fn build_skipping_model<const N: usize>(skip_rule: SkipRule, restart_count: u8) -> GateModel<N> {
    GateModel {
        skip_rule,
        ..build_model(1, restart_count)
    }
}

const DECLARATION: SkipRule = SkipRule::LostPeer { is_fenced: true };

#[test]
fn new_entry_loses_nothing() {
    assert_safe(GateModel::<3> {
        compaction_count: 1,
        ..build_model(2, 1)
    });
    assert_safe(build_model::<5>(1, 1));
}

#[test]
#[ignore = "needs several minutes and gigabytes"]
fn new_entry_loses_nothing_in_longer_histories() {
    assert_safe(build_model::<3>(2, 2));
    assert_safe(build_model::<5>(2, 1));
}

#[test]
#[ignore = "needs half an hour and gigabytes"]
fn new_entry_loses_nothing_with_two_stale_disks() {
    assert_safe(build_model::<5>(1, 2));
}

#[test]
fn entry_from_before_the_start_loses_an_entry() {
    assert_entry_lost(GateModel::<3> {
        join_rule: JoinRule::AnyEntry,
        ..build_model(2, 1)
    });
}

#[test]
fn probing_three_open_peers_loses_an_entry() {
    assert_entry_lost(GateModel::<5> {
        probe_count: 3,
        probes_only_open_peers: true,
        ..build_model(1, 1)
    });
}

#[test]
fn skipping_a_stopped_peer_loses_an_entry() {
    assert_entry_lost(build_skipping_model::<3>(SkipRule::StoppedPeer, 1));
}

#[test]
#[ignore = "needs several minutes and gigabytes"]
fn skipping_one_stopped_peer_of_five_tolerates_only_one_stale_disk() {
    let build_model = |restart_count| GateModel::<5> {
        join_rule: JoinRule::Never,
        ..build_skipping_model(SkipRule::StoppedPeer, restart_count)
    };
    assert_entry_lost(GateModel {
        has_serial_elections: true,
        ..build_model(2)
    });
    assert_safe(build_model(1));
}

#[test]
fn declaration_and_return_lose_nothing() {
    assert_safe(build_skipping_model::<3>(DECLARATION, 1));
}

#[test]
#[ignore = "needs several minutes and gigabytes"]
fn declaration_and_return_lose_nothing_in_longer_histories() {
    assert_safe(build_skipping_model::<3>(DECLARATION, 2));
    assert_safe(build_skipping_model::<5>(DECLARATION, 1));
}

#[test]
#[ignore = "needs several minutes and gigabytes"]
fn declaration_without_a_fence_loses_an_entry() {
    assert_entry_lost(build_skipping_model::<5>(
        SkipRule::LostPeer { is_fenced: false },
        1,
    ));
}

#[test]
fn declaration_beside_a_stale_disk_of_three_loses_an_entry() {
    assert_entry_lost(GateModel::<3> {
        max_stale_count: 2,
        ..build_skipping_model(DECLARATION, 1)
    });
}
