//! G8, in two steps. `GateModel` shows that a start may skip the sweep if the marker is that of the
//! replica's last run, and the disk has reached it. `LineageModel` shows that no other marker is used.
//!
//! `LineageModel` has no log. A marker is saved while its process is stopped, and can come back later:
//! with the machine's memory, or because the key returns to that machine. Any exchange of reports may
//! be missing, so a stopped replica is a gated one that talks to nobody. The sweep's other checks and the witnesses only prevent steps, so they have no action.

use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::dead_peer::build_model;
use crate::model::{GateModel, MarkerRule};
use crate::{assert_entry_lost, assert_safe, get_thread_count};

const ONLY_CURRENT_MARKERS: &str = "no replica resumes from a marker that lacks its last run";
/// Only the first replicas restart.
const RESTARTING_COUNT: usize = 2;

/// A bit set of replicas, or of one replica's processes.
type BitSet = u8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Phase {
    Gated,
    Running,
}

/// What a replica has last heard from a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Sighting {
    process: u8,
    is_continuous: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Marker {
    lineage: BitSet,
    /// The last process of `lineage` that has passed the gate. It has chosen the vouchers.
    last_run: Option<u8>,
    sightings: [Option<Sighting>; RESTARTING_COUNT],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Replica {
    phase: Phase,
    process: u8,
    marker: Marker,
    saved_marker: Option<Marker>,
    /// The replicas whose saved marker has this one among its vouchers. Those are any minimal set, which is
    /// chosen when it is first used.
    voucher_of: BitSet,
    /// Not visible to the protocol, like `is_stale`.
    last_run: u8,
    is_stale: bool,
}

impl Replica {
    fn has_saved_vouchers(&self) -> bool {
        self.saved_marker
            .is_some_and(|saved| saved.last_run == self.marker.last_run)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct State<const N: usize> {
    replicas: [Replica; N],
    start_count: u8,
    has_resumed: bool,
    has_used_old_marker: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    Restart(usize),
    SaveMarkerAndRestart(usize),
    /// After a reboot, or on another machine.
    RestartWithoutMarker(usize),
    SaveMarkerAndRestartWithout(usize),
    RestartWithSavedMarker(usize),
    ExchangeReports(usize, usize),
    PassBySweep(usize),
    PassByNewEntry(usize),
    Resume(usize, BitSet),
}

/// The peers that have seen a process before it uses G5.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum NewEntryRule {
    Nobody,
    Majority,
    RunningMajority,
}

/// How a saved marker comes back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Return {
    /// The machine's clock goes back with its memory.
    MemorySnapshot,
    Move {
        outlasts_age_limit: bool,
    },
}

#[derive(Clone, Copy, Debug)]
struct LineageModel<const N: usize> {
    asks_vouchers: bool,
    has_age_limit: bool,
    /// Otherwise each start may ask any peers that form a majority with it.
    has_fixed_vouchers: bool,
    /// A peer that has refused a marker also refuses that marker's next start.
    keeps_refusals: bool,
    is_seen_before_sweep: bool,
    new_entry_rule: NewEntryRule,
    /// A voucher that is itself starting counts only once its own vouchers vouch for it.
    checks_gated_vouchers: bool,
    /// Past the gate, a replica vouches for no process that it saw before, except its vouchers'.
    forgets_sightings: bool,
    marker_return: Return,
    max_stale_count: usize,
    start_count: u8,
}

impl<const N: usize> LineageModel<N> {
    fn new(max_stale_count: usize, start_count: u8) -> Self {
        Self {
            asks_vouchers: true,
            has_age_limit: false,
            has_fixed_vouchers: true,
            keeps_refusals: true,
            is_seen_before_sweep: true,
            new_entry_rule: NewEntryRule::RunningMajority,
            checks_gated_vouchers: true,
            forgets_sightings: true,
            marker_return: Return::MemorySnapshot,
            max_stale_count,
            start_count,
        }
    }

    /// Mirrors `Lineage::receive_report`.
    fn receive_report(&self, state: &mut State<N>, receiver: usize, sender: usize) {
        let Replica {
            phase,
            process,
            marker,
            ..
        } = state.replicas[sender];
        let Some(sighting) = state.replicas[receiver].marker.sightings.get_mut(sender) else {
            return;
        };
        let follows_sighting = sighting.is_some_and(|last| match last.process == process {
            true => last.is_continuous,
            false => {
                marker.lineage & 1 << last.process != 0
                    && (last.is_continuous || !self.keeps_refusals)
            }
        });
        *sighting = Some(Sighting {
            process,
            is_continuous: phase == Phase::Running || follows_sighting,
        });
    }

    /// Returns the sighting that `peer` has of the present process of `index`.
    fn get_sighting(state: &State<N>, peer: usize, index: usize) -> Option<Sighting> {
        state.replicas[peer].marker.sightings[index]
            .filter(|sighting| sighting.process == state.replicas[index].process)
    }

    /// Returns each set of vouchers that the marker of `index` may name, and that vouches for it.
    fn list_vouching_sets(&self, state: &State<N>, index: usize) -> Vec<BitSet> {
        let replica = &state.replicas[index];
        let collect_peers = |condition: &dyn Fn(&usize) -> bool| {
            (0..N)
                .filter(|peer| *peer != index)
                .filter(condition)
                .fold(0, |peers, peer| peers | 1 << peer)
        };
        let chosen_vouchers: BitSet = collect_peers(&|peer| {
            replica.has_saved_vouchers() && state.replicas[*peer].voucher_of & 1 << index != 0
        });
        let vouching_peers = collect_peers(&|peer| {
            !self.asks_vouchers
                || Self::get_sighting(state, *peer, index)
                    .is_some_and(|sighting| sighting.is_continuous)
        });
        let is_allowed = |vouchers: &BitSet| {
            replica.marker.last_run.is_some()
                && vouchers.count_ones() as usize == N / 2
                && vouchers & !vouching_peers == 0
                && [0, *vouchers].contains(&chosen_vouchers)
        };
        (0..1 << N).filter(is_allowed).collect()
    }

    fn list_gate_actions(&self, state: &State<N>, index: usize, actions: &mut Vec<Action>) {
        let count_peers = |condition: &dyn Fn(Phase, bool) -> bool| {
            let is_match = |peer: &usize| {
                condition(
                    state.replicas[*peer].phase,
                    Self::get_sighting(state, *peer, index).is_some(),
                )
            };
            (0..N)
                .filter(|peer| *peer != index)
                .filter(is_match)
                .count()
        };
        if count_peers(&|_, has_seen| has_seen || !self.is_seen_before_sweep) == N - 1 {
            actions.push(Action::PassBySweep(index));
        }
        let informed_count = count_peers(&|phase, has_seen| match self.new_entry_rule {
            NewEntryRule::Nobody => true,
            NewEntryRule::Majority => has_seen,
            NewEntryRule::RunningMajority => has_seen && phase == Phase::Running,
        });
        if informed_count.min(count_peers(&|phase, _| phase == Phase::Running)) > N / 2 {
            actions.push(Action::PassByNewEntry(index));
        }
        // Mirrors `Lineage::check_vouchers`.
        let is_doubtful = |peer: &usize| {
            self.checks_gated_vouchers
                && state.replicas[*peer].phase == Phase::Gated
                && self.list_vouching_sets(state, *peer).is_empty()
        };
        let doubtful_peers = (0..N)
            .filter(is_doubtful)
            .fold(0, |peers, peer| peers | 1 << peer);
        let sets = (self.list_vouching_sets(state, index).into_iter())
            .filter(|vouchers| vouchers & doubtful_peers == 0);
        actions.extend(sets.map(|vouchers| Action::Resume(index, vouchers)));
    }

    fn start_process(state: &mut State<N>, index: usize, marker: Marker) {
        state.start_count += 1;
        let replica = &mut state.replicas[index];
        (replica.phase, replica.process, replica.marker) =
            (Phase::Gated, replica.process + 1, marker);
        replica.marker.lineage |= 1 << replica.process;
    }

    fn pass_gate(&self, replica: &mut Replica, vouchers: BitSet) {
        (replica.phase, replica.is_stale) = (Phase::Running, false);
        (replica.last_run, replica.marker.last_run) = (replica.process, Some(replica.process));
        for (peer, sighting) in replica.marker.sightings.iter_mut().enumerate() {
            if let Some(sighting) = sighting {
                sighting.is_continuous &= vouchers & 1 << peer != 0 || !self.forgets_sightings;
            }
        }
    }
}

impl<const N: usize> Model for LineageModel<N> {
    type State = State<N>;
    type Action = Action;

    fn init_states(&self) -> Vec<State<N>> {
        assert!(u32::from(self.start_count) < BitSet::BITS);
        let sighting = Sighting {
            process: 0,
            is_continuous: true,
        };
        let replica = Replica {
            phase: Phase::Running,
            process: 0,
            marker: Marker {
                lineage: 1,
                last_run: Some(0),
                sightings: [Some(sighting); RESTARTING_COUNT],
            },
            saved_marker: None,
            voucher_of: 0,
            last_run: 0,
            is_stale: false,
        };
        vec![State {
            replicas: [replica; N],
            start_count: 0,
            has_resumed: false,
            has_used_old_marker: false,
        }]
    }

    fn actions(&self, state: &State<N>, actions: &mut Vec<Action>) {
        let may_use_old_marker = state.start_count < self.start_count
            || state.replicas.iter().any(|replica| replica.is_stale);
        if state.has_used_old_marker || !may_use_old_marker {
            return;
        }
        let stale_count = state
            .replicas
            .iter()
            .filter(|replica| replica.is_stale)
            .count();
        for (index, replica) in state.replicas[..RESTARTING_COUNT].iter().enumerate() {
            if state.start_count < self.start_count {
                actions.extend([Action::Restart(index), Action::RestartWithoutMarker(index)]);
                if replica.saved_marker.is_none() {
                    actions.extend([
                        Action::SaveMarkerAndRestart(index),
                        Action::SaveMarkerAndRestartWithout(index),
                    ]);
                } else if replica.is_stale || stale_count < self.max_stale_count {
                    actions.push(Action::RestartWithSavedMarker(index));
                }
            }
            actions.extend((index + 1..N).map(|peer| Action::ExchangeReports(index, peer)));
            if replica.phase == Phase::Gated {
                self.list_gate_actions(state, index, actions);
            }
        }
    }

    fn next_state(&self, previous: &State<N>, action: Action) -> Option<State<N>> {
        let mut state = *previous;
        if let Action::SaveMarkerAndRestart(index) | Action::SaveMarkerAndRestartWithout(index) =
            action
        {
            state.replicas[index].saved_marker = Some(state.replicas[index].marker);
        }
        match action {
            Action::Restart(index) | Action::SaveMarkerAndRestart(index) => {
                Self::start_process(&mut state, index, previous.replicas[index].marker)
            }
            Action::RestartWithoutMarker(index) | Action::SaveMarkerAndRestartWithout(index) => {
                Self::start_process(&mut state, index, Marker::default())
            }
            Action::RestartWithSavedMarker(index) => {
                let is_expired = self.has_age_limit
                    && self.marker_return
                        == Return::Move {
                            outlasts_age_limit: true,
                        };
                let marker = state.replicas[index].saved_marker.filter(|_| !is_expired);
                state.replicas[index].is_stale = true;
                Self::start_process(&mut state, index, marker.unwrap_or_default());
            }
            Action::ExchangeReports(index, peer) => {
                self.receive_report(&mut state, index, peer);
                self.receive_report(&mut state, peer, index);
            }
            Action::PassBySweep(index) | Action::PassByNewEntry(index) => {
                self.pass_gate(&mut state.replicas[index], 0)
            }
            Action::Resume(index, vouchers) => {
                let replica = &mut state.replicas[index];
                let last_run = replica.marker.last_run?;
                state.has_resumed = true;
                state.has_used_old_marker = last_run != replica.last_run;
                let must_keep_vouchers = self.has_fixed_vouchers && replica.has_saved_vouchers();
                self.pass_gate(replica, vouchers);
                for peer in (0..N).filter(|peer| must_keep_vouchers && vouchers & 1 << peer != 0) {
                    state.replicas[peer].voucher_of |= 1 << index;
                }
            }
        }
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(ONLY_CURRENT_MARKERS, |_, state| !state.has_used_old_marker),
            Property::<Self>::sometimes("a replica resumes", |_, state| state.has_resumed),
        ]
    }
}

fn assert_only_current_markers<const N: usize>(model: LineageModel<N>) {
    let checker = model
        .checker()
        .threads(get_thread_count())
        .symmetry_fn(|state| {
            let mut state = *state;
            state.replicas[RESTARTING_COUNT..].sort_unstable();
            state
        })
        .spawn_dfs()
        .join();
    println!(
        "{N} replicas, {model:?}: {} states",
        checker.unique_state_count()
    );
    checker.assert_properties();
}

fn assert_old_marker_used<const N: usize>(model: LineageModel<N>) {
    let finish_condition = HasDiscoveries::AnyOf([ONLY_CURRENT_MARKERS].into());
    let checker = model
        .checker()
        .threads(get_thread_count())
        .finish_when(finish_condition)
        .spawn_bfs()
        .join();
    let actions = checker
        .assert_any_discovery(ONLY_CURRENT_MARKERS)
        .into_actions();
    println!(
        "{N} replicas, {model:?}: violated in {} steps: {actions:?}",
        actions.len()
    );
}

fn build_resuming_model<const N: usize>(
    marker_rule: MarkerRule,
    restart_count: u8,
) -> GateModel<N> {
    GateModel {
        marker_rule,
        ..build_model(1, restart_count)
    }
}

#[test]
fn current_marker_loses_nothing() {
    assert_safe(build_resuming_model::<3>(MarkerRule::VoteAndLog, 2));
    assert_safe(build_resuming_model::<5>(MarkerRule::VoteAndLog, 1));
}

#[test]
fn marker_without_the_vote_or_the_log_id_loses_an_entry() {
    assert_entry_lost(build_resuming_model::<3>(MarkerRule::Vote, 1));
    assert_entry_lost(build_resuming_model::<3>(MarkerRule::Log, 1));
}

#[test]
fn old_marker_loses_an_entry() {
    assert_entry_lost(build_resuming_model::<3>(MarkerRule::AnyDisk, 1));
}

#[test]
fn vouchers_refuse_every_old_marker() {
    assert_only_current_markers(LineageModel::<3>::new(1, 4));
    assert_only_current_markers(LineageModel::<5>::new(2, 3));
}

#[test]
#[ignore = "needs several minutes and gigabytes"]
fn vouchers_refuse_every_old_marker_in_longer_histories() {
    assert_only_current_markers(LineageModel::<5>::new(2, 4));
    assert_only_current_markers(LineageModel::<3>::new(1, 6));
}

#[test]
fn age_limit_refuses_only_the_marker_of_a_slow_move() {
    let build_model = |marker_return| LineageModel::<3> {
        asks_vouchers: false,
        has_age_limit: true,
        marker_return,
        ..LineageModel::new(1, 3)
    };
    assert_only_current_markers(build_model(Return::Move {
        outlasts_age_limit: true,
    }));
    assert_old_marker_used(build_model(Return::Move {
        outlasts_age_limit: false,
    }));
    assert_old_marker_used(build_model(Return::MemorySnapshot));
}

#[test]
fn each_rule_for_one_stale_machine_is_needed() {
    let model = LineageModel::<5>::new(1, 3);
    assert_old_marker_used(LineageModel {
        asks_vouchers: false,
        ..model
    });
    assert_old_marker_used(LineageModel {
        has_fixed_vouchers: false,
        ..model
    });
    assert_old_marker_used(LineageModel {
        keeps_refusals: false,
        ..model
    });
    assert_old_marker_used(LineageModel {
        is_seen_before_sweep: false,
        ..model
    });
    assert_old_marker_used(LineageModel {
        new_entry_rule: NewEntryRule::Nobody,
        ..model
    });
}

/// Returns false if the model does not allow one of the steps.
fn uses_old_marker(model: LineageModel<5>, trace: &[Action]) -> bool {
    let last_state = trace
        .iter()
        .try_fold(model.init_states()[0], |state, action| {
            let mut actions = Vec::new();
            model.actions(&state, &mut actions);
            actions
                .contains(action)
                .then(|| model.next_state(&state, *action).unwrap_or(state))
        });
    last_state.is_some_and(|state| state.has_used_old_marker)
}

/// A search takes minutes, so each case has its trace.
#[test]
fn each_rule_for_two_stale_machines_is_needed() {
    use Action::{ExchangeReports as Exchange, *};

    let model = LineageModel::<5>::new(2, 4);
    #[rustfmt::skip]
    let cases: [(_, &[_]); 3] = [
        (LineageModel { checks_gated_vouchers: false, ..model }, &[
            SaveMarkerAndRestart(0), Exchange(0, 3), Exchange(0, 4), SaveMarkerAndRestart(1), Exchange(1, 2), Exchange(0, 1),
            Resume(1, 0b101), Exchange(0, 1), PassByNewEntry(0), RestartWithSavedMarker(0), RestartWithSavedMarker(1),
            Exchange(0, 1), Exchange(0, 2), Resume(0, 0b110),
        ]),
        (LineageModel { forgets_sightings: false, ..model }, &[
            SaveMarkerAndRestart(1), Exchange(1, 2), Exchange(1, 3), Resume(1, 0b1100), SaveMarkerAndRestart(0), Exchange(0, 1),
            Exchange(0, 2), Exchange(0, 3), PassByNewEntry(0), RestartWithSavedMarker(1), RestartWithSavedMarker(0), Exchange(1, 2),
            Exchange(1, 3), Exchange(1, 4), PassByNewEntry(1), Exchange(0, 1), Exchange(0, 4), Resume(0, 0b10010),
        ]),
        (LineageModel { new_entry_rule: NewEntryRule::Majority, ..model }, &[
            SaveMarkerAndRestart(0), SaveMarkerAndRestart(1), Exchange(0, 1), Exchange(0, 3), Exchange(0, 4), PassByNewEntry(0),
            RestartWithSavedMarker(0), RestartWithSavedMarker(1), Exchange(0, 1), Exchange(0, 2), Exchange(1, 2), Resume(0, 0b110),
        ]),
    ];
    for (weaker_model, trace) in cases {
        assert!(uses_old_marker(weaker_model, trace), "{weaker_model:?}");
        assert!(!uses_old_marker(model, trace), "{trace:?}");
    }
}
