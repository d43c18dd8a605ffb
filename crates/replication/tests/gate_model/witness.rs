//! A coarser model of three replicas and one witness, in which any disk may be rolled back.
//!
//! A sweep is atomic, since the other models cover G2. A follower copies the whole log. An entry's id
//! is unique across forks, as a term id with an index is. The witness stands for an honest node that
//! has stored the checkpoints.

use stateright::{Checker, HasDiscoveries, Model, Property};

const MAX_ENTRY_COUNT: usize = 3;
/// A ballot is three times its term, plus the candidate's index.
const BALLOTS_PER_INCARNATION: u8 = 9;

const WITNESSED_ENTRY_KEPT: &str = "a leader that hears the witness has each witnessed entry";
const ACKNOWLEDGED_ENTRY_KEPT: &str =
    "with one stale disk, each leader has each acknowledged entry";
const HISTORY_KEPT: &str = "no replica's committed entry is replaced";
const LOSS_ACCEPTED: &str =
    "a leader hears the witness without a witnessed entry, after a declaration";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Log {
    length: u8,
    /// The ballot and the id of each entry.
    entries: [(u8, u8); MAX_ENTRY_COUNT],
}

impl Log {
    fn get_entries(&self) -> &[(u8, u8)] {
        &self.entries[..self.length.into()]
    }

    fn get_last_log_id(&self) -> (u8, u8) {
        let ballot = self.get_entries().last().map_or(0, |entry| entry.0);
        (ballot, self.length)
    }

    fn get_id_mask(&self) -> u8 {
        (self.get_entries().iter()).fold(0, |mask, entry| mask | 1 << entry.1)
    }

    fn get_prefix(mut self, length: u8) -> Self {
        self.length = length.min(self.length);
        self.entries[self.length.into()..].fill((0, 0));
        self
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Phase {
    Stopped,
    Gated,
    #[default]
    Follower,
    Candidate,
    Leader,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Replica {
    phase: Phase,
    vote: u8,
    log: Log,
    committed_length: u8,
    is_stale: bool,
    /// It leads, and has acted on the witness's last report.
    hears_witness: bool,
}

impl Replica {
    fn is_in_raft(&self) -> bool {
        !matches!(self.phase, Phase::Stopped | Phase::Gated)
    }

    fn get_committed_log(&self) -> Log {
        self.log.get_prefix(self.committed_length)
    }

    fn has_committed_in_term(&self) -> bool {
        self.phase == Phase::Leader && self.get_committed_log().get_last_log_id().0 == self.vote
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    replicas: [Replica; 3],
    /// The log that ends at the witness's checkpoint of each replica.
    checkpoints: [Log; 3],
    /// Bit sets of entry ids.
    acknowledged_mask: u8,
    witnessed_mask: u8,
    /// Witnessed before the declaration.
    waived_mask: u8,
    entry_count: u8,
    restart_count: u8,
    has_declaration: bool,
    has_lost_acknowledged_entry: bool,
    has_lost_witnessed_entry: bool,
    has_replaced_committed_entry: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum ColdStart {
    WaitsForWitness,
    /// Only if the recovered log is not empty, so that a checkpoint may exist by its own account.
    WaitsAfterFirstCheckpoint,
    /// The witness may be heard later.
    TimesOut,
}

#[derive(Clone, Copy, Debug)]
struct WitnessModel {
    max_entry_count: u8,
    max_stale_count: usize,
    max_restart_count: u8,
    cold_start: ColdStart,
    /// Otherwise histories are compared by log ids.
    has_term_ids: bool,
    /// A running leader compares a report with its log.
    checks_reports: bool,
    /// A leader sends no checkpoint before it has checked the report.
    checks_before_sending: bool,
    /// The gate and the links compare the committed entries of two replicas.
    compares_peers: bool,
    /// The witness replaces one stopped peer in the sweep.
    omits_stopped_peer: bool,
    /// An operator may declare replica 2 lost, and accept the loss. No fence keeps it out.
    accepts_loss: bool,
    starts_incarnation: bool,
    /// Replica 0 starts as the sole voter. Entry 0 adds the learners, and entry 1 promotes them.
    grows: bool,
    witnesses_addition: bool,
}

const ALL_RULES: WitnessModel = WitnessModel {
    max_entry_count: 2,
    max_stale_count: 3,
    max_restart_count: 2,
    cold_start: ColdStart::WaitsForWitness,
    has_term_ids: true,
    checks_reports: true,
    checks_before_sending: true,
    compares_peers: true,
    omits_stopped_peer: false,
    accepts_loss: false,
    starts_incarnation: true,
    grows: false,
    witnesses_addition: true,
};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Campaign(usize),
    Append(usize),
    /// From a candidate or leader to a peer.
    RequestVote(usize, usize),
    Replicate(usize, usize),
    SendCheckpoint(usize),
    CheckReport(usize),
    Stop(usize),
    /// With the length of the log after a rollback.
    Restart(usize, Option<u8>),
    PassGate(usize),
    AcceptLoss,
}

impl WitnessModel {
    fn contains_prefix(&self, log: &Log, prefix: &Log) -> bool {
        let own_prefix = log.get_prefix(prefix.length);
        match self.has_term_ids {
            true => own_prefix == *prefix,
            false => own_prefix.get_last_log_id() == prefix.get_last_log_id(),
        }
    }

    fn is_vetoed(&self, state: &State, log: &Log, vote: u8) -> bool {
        state.checkpoints.iter().any(|checkpoint| {
            checkpoint.get_last_log_id().0 / BALLOTS_PER_INCARNATION
                >= vote / BALLOTS_PER_INCARNATION
                && !self.contains_prefix(log, checkpoint)
        })
    }

    fn has_three_voters(&self, log: &Log) -> bool {
        !self.grows || log.get_id_mask() & 2 != 0
    }

    fn knows_peers(&self, state: &State, index: usize) -> bool {
        !self.grows || index != 0 || state.replicas[0].log.get_id_mask() & 1 != 0
    }

    /// Returns false if the replica refuses `log`.
    fn copy_log(&self, state: &mut State, index: usize, log: Log) -> bool {
        let committed = state.replicas[index].get_committed_log();
        state.has_replaced_committed_entry |= log.get_prefix(committed.length) != committed;
        state.replicas[index].log = log;
        !self.compares_peers || self.contains_prefix(&log, &committed)
    }

    fn commit_log(&self, state: &mut State, index: usize) {
        let leader = &mut state.replicas[index];
        leader.committed_length = leader.log.length;
        let mask = leader.log.get_id_mask();
        let hears_witness = leader.hears_witness || self.cold_start != ColdStart::TimesOut;
        state.has_lost_witnessed_entry |= hears_witness && state.witnessed_mask & !mask != 0;
        if self.max_stale_count == 1 && !self.accepts_loss {
            state.has_lost_acknowledged_entry |= state.acknowledged_mask & !mask != 0;
            state.acknowledged_mask |= mask;
        }
    }

    fn pass_gate(&self, state: &mut State, index: usize, lost_index: Option<usize>) -> bool {
        let knows_peers = self.knows_peers(state, index);
        let mut peers = Vec::from_iter(
            (0..3)
                .filter(|other| *other == index || knows_peers && Some(*other) != lost_index)
                .map(|other| state.replicas[other]),
        );
        let required_count = peers.len() - usize::from(self.omits_stopped_peer);
        peers.retain(|peer| peer.phase != Phase::Stopped);
        let logs = (peers.iter().chain([&state.replicas[index]])).map(|peer| peer.log);
        let log = logs.max_by_key(Log::get_last_log_id).unwrap();
        let vote = peers.iter().map(|peer| peer.vote).max().unwrap();
        let waits = match self.cold_start {
            ColdStart::WaitsForWitness => true,
            ColdStart::WaitsAfterFirstCheckpoint => log.length > 0,
            ColdStart::TimesOut => false,
        };
        let replica = &mut state.replicas[index];
        (replica.phase, replica.vote) = (Phase::Follower, vote);
        (replica.is_stale, replica.hears_witness) = (false, false);
        peers.len() >= required_count
            && !(waits && self.is_vetoed(state, &log, vote))
            && self.copy_log(state, index, log)
    }

    /// Returns false if `action` is not enabled.
    fn apply_action(&self, state: &mut State, action: Action) -> bool {
        let replicas = state.replicas;
        let can_reach = |state: &State, index: usize, peer: usize| {
            replicas[peer].is_in_raft()
                && self.knows_peers(state, index)
                && self.knows_peers(state, peer)
        };
        match action {
            Action::Campaign(index) => {
                // The replicas are symmetric until then.
                let is_first_election = *state == State::default();
                let replica = &mut state.replicas[index];
                let has_peers = self.has_three_voters(&replica.log);
                replica.vote = (replica.vote / 3 + 1) * 3 + index as u8;
                replica.phase = if has_peers {
                    Phase::Candidate
                } else {
                    Phase::Leader
                };
                replicas[index].is_in_raft()
                    && replicas[index].phase != Phase::Leader
                    && replica.vote % BALLOTS_PER_INCARNATION >= 3
                    && (index == 0 || has_peers && !is_first_election)
            }
            Action::Append(index) => {
                let awaits_witness = self.grows
                    && self.witnesses_addition
                    && state.entry_count == 1
                    && state.witnessed_mask == 0;
                let Replica {
                    phase, vote, log, ..
                } = &mut state.replicas[index];
                if *phase != Phase::Leader
                    || state.entry_count == self.max_entry_count
                    || awaits_witness
                {
                    return false;
                }
                log.entries[usize::from(log.length)] = (*vote, state.entry_count);
                log.length += 1;
                state.entry_count += 1;
                if !self.has_three_voters(log) {
                    self.commit_log(state, index);
                }
                true
            }
            Action::RequestVote(index, peer) => {
                let (candidate, voter) = (replicas[index], replicas[peer]);
                state.replicas[index].phase = Phase::Leader;
                state.replicas[peer] = Replica {
                    phase: Phase::Follower,
                    vote: candidate.vote,
                    hears_witness: false,
                    ..voter
                };
                candidate.phase == Phase::Candidate
                    && can_reach(state, index, peer)
                    && candidate.vote > voter.vote
                    && candidate.log.get_last_log_id() >= voter.log.get_last_log_id()
            }
            Action::Replicate(index, peer) => {
                let Replica {
                    phase, vote, log, ..
                } = replicas[index];
                let is_enabled = phase == Phase::Leader
                    && can_reach(state, index, peer)
                    && vote >= replicas[peer].vote
                    && log.get_last_log_id().0 == vote
                    && self.copy_log(state, peer, log);
                let follower = &mut state.replicas[peer];
                (follower.phase, follower.vote) = (Phase::Follower, vote);
                (follower.committed_length, follower.hears_witness) = (log.length, false);
                self.commit_log(state, index);
                is_enabled
            }
            Action::SendCheckpoint(index) => {
                let log = replicas[index].get_committed_log();
                let is_later = log.get_last_log_id() > state.checkpoints[index].get_last_log_id();
                state.checkpoints[index] = log;
                state.witnessed_mask |= log.get_id_mask();
                // The witness reports to the other replicas again.
                for other in (0..3).filter(|other| *other != index) {
                    state.replicas[other].hears_witness = false;
                }
                is_later
                    && replicas[index].has_committed_in_term()
                    && (replicas[index].hears_witness || !self.checks_before_sending)
            }
            // Only a leader with a majority passes the read barrier, and so a report does not stop a deposed one.
            Action::CheckReport(index) => {
                let Replica { vote, log, .. } = replicas[index];
                let follower_count = (replicas.iter())
                    .filter(|other| other.is_in_raft() && other.vote == vote)
                    .count();
                if self.checks_reports && self.is_vetoed(state, &log, vote) {
                    state.replicas[index].phase = Phase::Gated;
                } else {
                    state.replicas[index].hears_witness = true;
                    state.has_lost_witnessed_entry |=
                        state.witnessed_mask & !log.get_id_mask() != 0;
                }
                replicas[index].has_committed_in_term()
                    && !replicas[index].hears_witness
                    && (follower_count >= 2 || !self.has_three_voters(&log))
            }
            Action::Stop(index) => {
                state.replicas[index].phase = Phase::Stopped;
                replicas[index].phase == Phase::Gated
                    && (self.omits_stopped_peer || self.accepts_loss && index == 2)
            }
            Action::Restart(index, rollback_length) => {
                let replica = &mut state.replicas[index];
                (replica.phase, replica.hears_witness) = (Phase::Gated, false);
                if let Some(length) = rollback_length {
                    replica.log = replica.log.get_prefix(length);
                    replica.vote = replica.log.get_last_log_id().0;
                    replica.committed_length = replica.committed_length.min(length);
                    replica.is_stale = true;
                }
                state.restart_count += u8::from(replicas[index].is_in_raft());
                let stale_count = state.replicas.iter().filter(|other| other.is_stale).count();
                replicas[index].phase != Phase::Gated
                    && state.restart_count <= self.max_restart_count
                    && stale_count <= self.max_stale_count
                    && (!self.grows || state.acknowledged_mask & 2 != 0)
            }
            Action::PassGate(index) => {
                replicas[index].phase == Phase::Gated && self.pass_gate(state, index, None)
            }
            Action::AcceptLoss => {
                let is_enabled = self.accepts_loss
                    && !state.has_declaration
                    && (replicas[0].phase, replicas[2].phase) == (Phase::Gated, Phase::Stopped);
                state.has_declaration = true;
                state.waived_mask = std::mem::take(&mut state.witnessed_mask);
                if self.starts_incarnation {
                    state.replicas[0].vote = BALLOTS_PER_INCARNATION;
                }
                is_enabled && (0..2).all(|index| self.pass_gate(state, index, Some(2)))
            }
        }
    }
}

impl Model for WitnessModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.push(Action::AcceptLoss);
        for (index, replica) in state.replicas.iter().enumerate() {
            actions.extend(
                [
                    Action::Campaign,
                    Action::Append,
                    Action::SendCheckpoint,
                    Action::CheckReport,
                    Action::Stop,
                    Action::PassGate,
                ]
                .map(|create_action| create_action(index)),
            );
            for peer in (0..3).filter(|peer| *peer != index) {
                actions.extend([
                    Action::RequestVote(index, peer),
                    Action::Replicate(index, peer),
                ]);
            }
            let rollback_lengths = (0..=replica.log.length).map(Some).chain([None]);
            actions.extend(rollback_lengths.map(|length| Action::Restart(index, length)));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = *state;
        self.apply_action(&mut next, action).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::<Self>::always(WITNESSED_ENTRY_KEPT, |_, state| {
                !state.has_lost_witnessed_entry
            }),
            Property::<Self>::always(HISTORY_KEPT, |_, state| !state.has_replaced_committed_entry),
            Property::<Self>::always(ACKNOWLEDGED_ENTRY_KEPT, |_, state| {
                !state.has_lost_acknowledged_entry
            }),
        ];
        if self.accepts_loss {
            properties.push(Property::<Self>::sometimes(LOSS_ACCEPTED, |_, state| {
                (state.replicas.iter()).any(|replica| {
                    replica.hears_witness && state.waived_mask & !replica.log.get_id_mask() != 0
                })
            }));
        }
        properties
    }
}

fn assert_safe(model: WitnessModel) {
    let checker = model
        .checker()
        .threads(crate::get_thread_count())
        .spawn_dfs()
        .join();
    println!("{model:?}: {} states", checker.unique_state_count());
    checker.assert_properties();
}

fn assert_violated(model: WitnessModel, property: &'static str) {
    let checker = (model.checker().threads(crate::get_thread_count()))
        .finish_when(HasDiscoveries::AnyOf([property].into()))
        .spawn_bfs()
        .join();
    let actions = checker.assert_any_discovery(property).into_actions();
    println!(
        "{model:?}: violated in {} steps: {actions:?}",
        actions.len()
    );
}

const LATE_WITNESS: WitnessModel = WitnessModel {
    cold_start: ColdStart::TimesOut,
    ..ALL_RULES
};
const GROWTH: WitnessModel = WitnessModel {
    grows: true,
    max_entry_count: 3,
    max_stale_count: 1,
    ..ALL_RULES
};
const DECLARATION: WitnessModel = WitnessModel {
    accepts_loss: true,
    max_stale_count: 1,
    ..ALL_RULES
};

#[test]
fn rollback_of_a_majority_loses_no_witnessed_entry() {
    assert_safe(ALL_RULES);
}

#[test]
#[ignore = "needs a minute"]
fn rollback_of_all_disks_loses_no_witnessed_entry() {
    for model in [ALL_RULES, LATE_WITNESS, DECLARATION] {
        assert_safe(WitnessModel {
            max_restart_count: 3,
            ..model
        });
    }
}

#[test]
fn waiting_only_after_the_first_checkpoint_loses_a_witnessed_entry() {
    let model = WitnessModel {
        cold_start: ColdStart::WaitsAfterFirstCheckpoint,
        ..ALL_RULES
    };
    assert_violated(model, WITNESSED_ENTRY_KEPT);
}

#[test]
fn late_witness_stops_a_fork() {
    assert_safe(LATE_WITNESS);
}

#[test]
fn late_witness_needs_term_ids_and_a_check_before_each_checkpoint() {
    for model in [
        WitnessModel {
            has_term_ids: false,
            ..LATE_WITNESS
        },
        WitnessModel {
            checks_reports: false,
            ..LATE_WITNESS
        },
        WitnessModel {
            checks_before_sending: false,
            max_entry_count: 3,
            ..LATE_WITNESS
        },
    ] {
        assert_violated(model, WITNESSED_ENTRY_KEPT);
    }
}

#[test]
fn witness_that_replaces_a_stopped_peer_loses_an_entry() {
    let model = WitnessModel {
        omits_stopped_peer: true,
        max_stale_count: 1,
        ..ALL_RULES
    };
    assert_violated(model, ACKNOWLEDGED_ENTRY_KEPT);
}

#[test]
fn growth_from_one_replica_loses_nothing_only_if_the_addition_is_witnessed() {
    assert_safe(GROWTH);
    assert_violated(
        WitnessModel {
            witnesses_addition: false,
            ..GROWTH
        },
        ACKNOWLEDGED_ENTRY_KEPT,
    );
}

#[test]
fn reused_log_ids_replace_no_history_only_if_peers_compare_term_ids() {
    let model = WitnessModel {
        starts_incarnation: false,
        cold_start: ColdStart::TimesOut,
        ..DECLARATION
    };
    let checker = model
        .checker()
        .threads(crate::get_thread_count())
        .spawn_dfs()
        .join();
    checker.assert_no_discovery(HISTORY_KEPT);
    assert_violated(
        WitnessModel {
            compares_peers: false,
            ..model
        },
        HISTORY_KEPT,
    );
    assert_violated(
        WitnessModel {
            has_term_ids: false,
            ..model
        },
        HISTORY_KEPT,
    );
}

#[test]
fn declaration_overrides_the_witness_only_with_a_new_incarnation() {
    assert_safe(DECLARATION);
    let model = WitnessModel {
        starts_incarnation: false,
        ..DECLARATION
    };
    let checker = model
        .checker()
        .threads(crate::get_thread_count())
        .spawn_dfs()
        .join();
    checker.assert_no_discovery(LOSS_ACCEPTED);
}
