//! A membership change, while replicas restart with old disks.

use crate::model::{GateModel, ONE_LEADER, OmitRule, RelayRule, SkipRule};
use crate::state::{BOTH, Halves, NEW, OLD};
use crate::{assert_entry_lost, assert_safe, assert_violated, dead_peer};

/// A ballot has room for its blank entry, the joint membership and the new one.
fn build_model<const N: usize>(halves: [Halves; N], restart_count: u8) -> GateModel<N> {
    GateModel {
        halves,
        max_stale_count: 1,
        relay_rule: RelayRule::ToOtherReplicas,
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

/// A ballot also has room for the entry that adds the learners.
fn build_addition_model<const N: usize>(halves: [Halves; N], omit_rule: OmitRule) -> GateModel<N> {
    GateModel {
        omit_rule,
        entries_per_ballot: 4,
        ..build_model(halves, 1)
    }
}

#[test]
fn adding_a_learner_in_a_separate_entry_loses_nothing() {
    let omit_rule = OmitRule::NobodyWithLateAddition;
    assert_safe(build_addition_model([BOTH, BOTH, NEW], omit_rule));
}

#[test]
#[ignore = "needs several minutes and gigabytes"]
fn adding_a_learner_in_a_separate_entry_loses_nothing_in_longer_histories() {
    let omit_rule = OmitRule::NobodyWithLateAddition;
    assert_safe(GateModel {
        ballot_count: 3,
        entries_per_ballot: 3,
        ..build_addition_model([BOTH, BOTH, NEW], omit_rule)
    });
    for halves in [[BOTH, BOTH, BOTH, NEW], [BOTH, BOTH, OLD, NEW]] {
        assert_safe(GateModel {
            entries_per_ballot: 3,
            ..build_addition_model(halves, omit_rule)
        });
    }
}

/// It is also the run of a first replica whose list is rolled back, and that has no witness.
#[test]
fn sole_voter_that_omits_unadded_replicas_loses_an_entry() {
    let build_sole_voter_model = |omit_rule| GateModel {
        is_stale_only_after_change: true,
        ..build_addition_model([BOTH, NEW, NEW], omit_rule)
    };
    assert_safe(build_sole_voter_model(OmitRule::NobodyWithLateAddition));
    assert_entry_lost(build_sole_voter_model(OmitRule::Unadded));
}

#[test]
#[ignore = "needs several minutes and gigabytes"]
fn omitting_a_learner_loses_an_entry() {
    assert_entry_lost(GateModel {
        omit_rule: OmitRule::Learners,
        ballot_count: 3,
        entries_per_ballot: 2,
        ..build_model([BOTH, BOTH, BOTH, NEW], 1)
    });
}

#[test]
#[ignore = "needs a minute"]
fn relay_to_the_restarted_leader_reuses_its_ballot() {
    let model = GateModel {
        relay_rule: RelayRule::ToAllReplicas,
        ..build_model([BOTH, BOTH, BOTH, OLD], 1)
    };
    assert_violated(model, ONE_LEADER);
}

#[test]
#[ignore = "needs several minutes and gigabytes"]
fn removal_beside_a_declaration_loses_nothing() {
    assert_safe(GateModel {
        skip_rule: SkipRule::LostPeer { is_fenced: true },
        ..build_model([BOTH, BOTH, OLD], 1)
    });
}

const FIVE_REPLICA_CHANGES: [[Halves; 5]; 5] = [
    [BOTH, BOTH, BOTH, NEW, NEW],
    [BOTH, BOTH, BOTH, OLD, OLD],
    [BOTH, BOTH, BOTH, BOTH, NEW],
    [BOTH, BOTH, BOTH, BOTH, OLD],
    [BOTH, BOTH, BOTH, OLD, NEW],
];

#[test]
#[ignore = "needs several minutes and gigabytes"]
fn changes_among_five_replicas_lose_nothing_without_a_restart() {
    for halves in FIVE_REPLICA_CHANGES {
        assert_safe(build_model(halves, 0));
    }
}

/// The first ballot appends the joint membership, and the second one the new membership.
#[test]
#[ignore = "needs several minutes and gigabytes"]
fn changes_among_five_replicas_lose_nothing_with_a_stale_disk() {
    for halves in FIVE_REPLICA_CHANGES {
        assert_safe(GateModel {
            entries_per_ballot: 2,
            ..build_model(halves, 1)
        });
    }
}
