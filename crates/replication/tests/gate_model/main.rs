//! Exhaustive checks of the boot gate's rules, and of the loss that follows from removing each.

mod dead_peer;
mod marker;
mod membership;
mod model;
mod state;
mod witness;

use model::{GateModel, NOTHING_LOST};
use stateright::{Checker, HasDiscoveries, Model};

fn get_thread_count() -> usize {
    std::thread::available_parallelism().map_or(1, |count| count.get().min(8))
}

fn assert_safe<const N: usize>(model: GateModel<N>) {
    let checker = model
        .checker()
        .threads(get_thread_count())
        .spawn_dfs()
        .join();
    println!(
        "{N} replicas, {model:?}: {} states",
        checker.unique_state_count()
    );
    checker.assert_properties();
}

fn assert_entry_lost<const N: usize>(model: GateModel<N>) {
    assert_violated(model, NOTHING_LOST);
}

fn assert_violated<const N: usize>(model: GateModel<N>, property: &'static str) {
    let finish_condition = HasDiscoveries::AnyOf([property].into());
    let checker = model
        .checker()
        .threads(get_thread_count())
        .finish_when(finish_condition)
        .spawn_bfs()
        .join();
    let actions = checker.assert_any_discovery(property).into_actions();
    println!(
        "{N} replicas, {model:?}: violated in {} steps, after {} states: {actions:?}",
        actions.len(),
        checker.unique_state_count()
    );
}

#[test]
fn three_replicas_lose_nothing() {
    assert_safe(GateModel::<3>::new(2, 3));
    assert_safe(GateModel::<3>::new(3, 1));
}

#[test]
fn five_replicas_lose_nothing() {
    assert_safe(GateModel::<5>::new(2, 1));
}

#[test]
#[ignore = "needs several minutes and gigabytes"]
fn three_replicas_lose_nothing_in_longer_histories() {
    assert_safe(GateModel::<3> {
        entries_per_ballot: 2,
        ..GateModel::new(2, 2)
    });
    assert_safe(GateModel::<3>::new(3, 3));
}

#[test]
#[ignore = "needs several minutes and gigabytes"]
fn five_replicas_lose_nothing_with_two_stale_disks() {
    assert_safe(GateModel::<5> {
        compaction_count: 0,
        ..GateModel::new(2, 2)
    });
}

#[test]
fn probing_a_majority_loses_an_entry() {
    assert_entry_lost(GateModel::<3> {
        probe_count: 1,
        ..GateModel::new(2, 1)
    });
    assert_entry_lost(GateModel::<5> {
        probe_count: 3,
        compaction_count: 0,
        has_serial_elections: true,
        ..GateModel::new(2, 2)
    });
}

#[test]
fn one_sweep_loses_an_entry() {
    assert_entry_lost(GateModel::<3> {
        sweeps_twice: false,
        compaction_count: 0,
        has_serial_elections: true,
        ..GateModel::new(2, 3)
    });
    assert_entry_lost(GateModel::<5> {
        sweeps_twice: false,
        compaction_count: 0,
        has_serial_elections: true,
        ..GateModel::new(2, 2)
    });
}

#[test]
fn not_persisting_the_highest_vote_loses_an_entry() {
    assert_entry_lost(GateModel::<3> {
        persists_vote: false,
        ..GateModel::new(2, 1)
    });
    assert_entry_lost(GateModel::<5> {
        persists_vote: false,
        ..GateModel::new(2, 1)
    });
}

#[test]
fn not_copying_the_log_loses_an_entry() {
    assert_entry_lost(GateModel::<3> {
        copies_log: false,
        ..GateModel::new(2, 1)
    });
    assert_entry_lost(GateModel::<5> {
        copies_log: false,
        ..GateModel::new(2, 1)
    });
}

#[test]
fn a_majority_of_stale_disks_loses_an_entry() {
    assert_entry_lost(GateModel::<3> {
        max_stale_count: 2,
        ..GateModel::new(2, 2)
    });
}
