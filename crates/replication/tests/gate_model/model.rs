//! A model of Raft with the boot gate, in which any restart may bring back an old or empty disk.
//!
//! It differs from the implementation in these ways, mostly by allowing more behaviors:
//!
//! - A log is identified by its last entry, because a ballot has one leader and so one log.
//! - A candidate may pick any higher ballot that no other replica has used.
//! - An append may arrive after any delay, even after its leader has crashed. A vote or an
//!   acknowledgement still counts after its sender has restarted.
//! - An old disk holds any log that existed up to the replica's ballot, with the lowest vote.
//! - The first sweep takes no time. What remains of G2 is that a sweep starts again when a peer
//!   restarts before it is probed.
//! - A copy may read from any peer, and may be abandoned at any time.
//! - G5 accepts any committed entry that was created after the start, whoever asked for it.
//! - The configured peers are the new voters. A learner may be added although it has never answered,
//!   and may be promoted with an empty log.
//! - A stolen key, a full disk, a refused link or history, and G7 only prevent steps, so they have no action.
//!
//! Replicas do not refer to each other by index, so sorting them removes all symmetric states.

use stateright::{Model, Property};

use crate::state::{
    BOTH, Ballot, EntryId, Halves, MAX_ENTRY_COUNT, NEW, OLD, OLD_WITHOUT_LEARNERS, Phase, Replica,
    State,
};

pub const NOTHING_LOST: &str = "no committed entry is lost";
pub const ONE_LEADER: &str = "no ballot is won twice";

/// The first field is the index of the acting replica in the sorted state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Campaign(usize, Ballot),
    Grant(usize, Ballot),
    Propose(usize),
    Flush(usize),
    Append {
        index: usize,
        ballot: Ballot,
        last: EntryId,
    },
    /// A leaving voter passes its log to `peer`.
    Relay {
        index: usize,
        peer: usize,
    },
    Compact(usize),
    Restart(usize),
    RestartWithOldDisk {
        index: usize,
        last: EntryId,
    },
    /// A restart that opens at once, with any disk that the marker admits.
    Resume {
        index: usize,
        vote: Ballot,
        last: EntryId,
    },
    Probe {
        index: usize,
        peer: usize,
    },
    CopyEntry {
        index: usize,
        peer: usize,
    },
    CopySnapshot {
        index: usize,
        peer: usize,
    },
    AbandonCopy(usize),
    JoinAtEntry {
        index: usize,
        entry: EntryId,
    },
    Stop(usize),
    Start(usize),
    DeclareLost(usize),
    ReceiveDeclaration(usize),
    ReturnEmpty(usize),
}

/// The committed entries through which a replica may join without a sweep.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JoinRule {
    Never,
    /// G5.
    NewEntry,
    AnyEntry,
}

/// The peer that a sweep may leave out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SkipRule {
    Never,
    StoppedPeer,
    /// G6, if `is_fenced`. The peer counts against `max_stale_count`.
    LostPeer {
        is_fenced: bool,
    },
}

/// What a disk must have reached for a start without a sweep.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MarkerRule {
    Never,
    /// G8.
    VoteAndLog,
    Vote,
    Log,
    /// The marker has gone back with the disk.
    AnyDisk,
}

/// The joining replicas that a sweep may leave out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OmitRule {
    /// They are learners from the first entry on.
    Nobody,
    /// Also nobody, but the first change adds them as learners.
    NobodyWithLateAddition,
    /// Those that the highest log has not added as learners yet.
    Unadded,
    /// Those that are learners in the highest log.
    Learners,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RelayRule {
    Never,
    /// The replica whose ballot the entries carry refuses them.
    ToOtherReplicas,
    /// That replica accepts them, and leads again.
    ToAllReplicas,
}

#[derive(Clone, Copy, Debug)]
pub struct GateModel<const N: usize> {
    /// G1: how many peers a sweep asks.
    pub probe_count: usize,
    /// G2.
    pub sweeps_twice: bool,
    /// G3.
    pub persists_vote: bool,
    /// G4.
    pub copies_log: bool,
    pub join_rule: JoinRule,
    pub skip_rule: SkipRule,
    pub marker_rule: MarkerRule,
    pub omit_rule: OmitRule,
    pub relay_rule: RelayRule,
    /// A peer with a closed gate does not answer probes.
    pub probes_only_open_peers: bool,
    /// The voter sets of each replica. If they differ, leaders change the membership.
    pub halves: [Halves; N],
    pub uses_joint_consensus: bool,
    /// Under a joint membership, a candidate must be in all of these voter sets.
    pub candidate_halves: Halves,
    pub max_stale_count: usize,
    /// No disk is stale before the new membership has committed. A sole voter needs that.
    pub is_stale_only_after_change: bool,
    pub ballot_count: u8,
    pub entries_per_ballot: u8,
    pub restart_count: u8,
    pub compaction_count: u8,
    /// Allows one campaign per ballot, after the previous ballot has committed, and restarts only
    /// between the first election and the last. This shortens the search for a counterexample, and
    /// must not be used to show that there is none.
    pub has_serial_elections: bool,
}

impl<const N: usize> GateModel<N> {
    /// Rules G1 to G4, with a minority of stale disks.
    pub fn new(ballot_count: u8, restart_count: u8) -> Self {
        Self {
            probe_count: N - 1,
            sweeps_twice: true,
            persists_vote: true,
            copies_log: true,
            join_rule: JoinRule::Never,
            skip_rule: SkipRule::Never,
            marker_rule: MarkerRule::Never,
            omit_rule: OmitRule::Nobody,
            relay_rule: RelayRule::Never,
            probes_only_open_peers: false,
            halves: [BOTH; N],
            uses_joint_consensus: true,
            candidate_halves: NEW,
            max_stale_count: N / 2,
            is_stale_only_after_change: false,
            ballot_count,
            entries_per_ballot: 1,
            restart_count,
            compaction_count: 1,
            has_serial_elections: false,
        }
    }

    fn get_ballot(&self, entry: EntryId) -> Ballot {
        entry.div_ceil(self.entries_per_ballot)
    }

    fn list_raft_actions(&self, state: &State<N>, index: usize, actions: &mut Vec<Action>) {
        let replica = &state.replicas[index];
        let may_campaign = match state.memberships[replica.last as usize] {
            BOTH => replica.halves & self.candidate_halves == self.candidate_halves,
            membership => replica.halves & membership != 0,
        };
        for ballot in replica.vote + 1..=self.ballot_count {
            let is_unused = state.count_replicas(|other| other.owned & (1 << ballot) != 0) == 0;
            let is_allowed = if self.has_serial_elections {
                is_unused && ballot == self.get_ballot(state.committed) + 1
            } else {
                is_unused || replica.owned & (1 << ballot) != 0
            };
            if is_allowed && may_campaign {
                actions.push(Action::Campaign(index, ballot));
            }
        }
        for candidate in state
            .replicas
            .iter()
            .filter(|other| other.phase == Phase::Candidate)
        {
            if candidate.vote >= replica.vote
                && replica.can_reach(candidate)
                && candidate.last >= replica.last
                && replica.granted & (1 << candidate.vote) == 0
            {
                actions.push(Action::Grant(index, candidate.vote));
            }
        }
        if let Phase::Leader { flushed } = replica.phase {
            // Until the new membership is in effect, each proposal is the next step towards it.
            let may_propose = match state.memberships[replica.last as usize] {
                NEW => true,
                OLD if replica.halves != BOTH => false,
                _ => state.has_quorum(replica.last, |other| {
                    other.acknowledged & (1 << replica.last) != 0
                }),
            };
            actions.extend((flushed != replica.last).then_some(Action::Flush(index)));
            actions.extend(
                (may_propose && !replica.last.is_multiple_of(self.entries_per_ballot))
                    .then_some(Action::Propose(index)),
            );
        }
        for entry in state.list_created_entries().skip(1) {
            let ballot = self.get_ballot(entry);
            let is_fenced = (state.replicas.iter())
                .any(|leader| leader.owned & (1 << ballot) != 0 && !replica.can_reach(leader));
            if !is_fenced && ballot >= replica.vote && replica.owned & (1 << ballot) == 0 {
                actions.extend(state.list_entries(entry).map(|last| Action::Append {
                    index,
                    ballot,
                    last,
                }));
            }
        }
        // Mirrors `relay::relay_entries`, for which a removed or joining replica is leaving too.
        if !may_campaign && replica.vote > 0 && self.get_ballot(replica.last) == replica.vote {
            let is_receiver = |other: &Replica| {
                let is_allowed = match self.relay_rule {
                    RelayRule::Never => false,
                    RelayRule::ToOtherReplicas => other.owned & (1 << replica.vote) == 0,
                    RelayRule::ToAllReplicas => true,
                };
                is_allowed
                    && other.is_open()
                    && other.can_reach(replica)
                    && other.vote <= replica.vote
                    && other.last < replica.last
            };
            let peers = (0..N).filter(|peer| is_receiver(&state.replicas[*peer]));
            actions.extend(peers.map(|peer| Action::Relay { index, peer }));
        }
        if state.compaction_count < self.compaction_count
            && state.committed != replica.purged
            && state.contains_entry(replica.last, state.committed)
        {
            actions.push(Action::Compact(index));
        }
    }

    /// Mirrors `catch_up::answer_fetch`.
    fn get_copy_action(
        state: &State<N>,
        index: usize,
        peer: usize,
        target: EntryId,
    ) -> Option<Action> {
        let source = &state.replicas[peer];
        if !state.contains_entry(state.replicas[index].purged, source.purged) {
            return Some(Action::CopySnapshot { index, peer });
        }
        state
            .contains_entry(source.last, target)
            .then_some(Action::CopyEntry { index, peer })
    }

    /// The disk may be any older one, however many others are stale.
    fn list_resumptions(&self, state: &State<N>, index: usize, actions: &mut Vec<Action>) {
        let mut stopped = *state;
        Self::stop_replica(&mut stopped, index);
        let marker = stopped.replicas[index];
        let (min_vote, min_last) = match self.marker_rule {
            MarkerRule::Never => return,
            MarkerRule::VoteAndLog => (marker.vote, marker.last),
            MarkerRule::Vote => (marker.vote, 0),
            MarkerRule::Log => (0, marker.last),
            MarkerRule::AnyDisk => (0, 0),
        };
        for last in state
            .list_created_entries()
            .filter(|last| *last >= min_last)
        {
            let votes = min_vote.max(self.get_ballot(last))..=marker.vote;
            actions.extend(votes.map(|vote| Action::Resume { index, vote, last }));
        }
    }

    fn restart_replica(&self, state: &mut State<N>, index: usize) {
        state.restart_count += 1;
        Self::stop_replica(state, index);
        self.start_replica(state, index);
    }

    fn stop_replica(state: &mut State<N>, index: usize) {
        if let Phase::Leader { flushed } = state.replicas[index].phase {
            // An applied entry outlives the log's unflushed tail.
            state.replicas[index].last = flushed.max(state.replicas[index].purged);
        }
        state.replicas[index].phase = Phase::Stopped;
        state.replicas[index].skips_lost_peer = false;
    }

    fn start_replica(&self, state: &mut State<N>, index: usize) {
        if self.join_rule == JoinRule::NewEntry {
            state.replicas[index].earlier_entries = state
                .list_created_entries()
                .fold(0, |bits, entry| bits | 1 << entry);
        }
        for other in 0..N {
            if let Phase::Probing { sweep_bit, .. } = state.replicas[other].phase
                && self.sweeps_twice
                && state.replicas[index].probed_by & sweep_bit == 0
            {
                state.start_sweep(other, sweep_bit);
            }
        }
        state.start_sweep(index, state.find_free_sweep_bit());
    }

    /// Returns the voter sets whose replicas a sweep needs, if the highest log has `membership`.
    fn get_swept_halves(&self, membership: Halves) -> Halves {
        let omits_joining_replicas = match self.omit_rule {
            OmitRule::Nobody | OmitRule::NobodyWithLateAddition => false,
            OmitRule::Unadded => membership == OLD_WITHOUT_LEARNERS,
            OmitRule::Learners => membership == OLD,
        };
        match omits_joining_replicas {
            true => OLD,
            false => membership | NEW,
        }
    }

    fn probe_peer(&self, state: &mut State<N>, index: usize, peer: usize) {
        let Phase::Probing {
            sweep_bit,
            highest_vote,
            target,
        } = state.replicas[index].phase
        else {
            unreachable!()
        };
        state.replicas[peer].probed_by |= sweep_bit;
        state.replicas[peer].has_fence |= state.replicas[index].has_fence;
        state.replicas[index].has_fence |= state.replicas[peer].has_fence;
        let (peer_vote, peer_last) = match state.replicas[peer] {
            Replica {
                phase: Phase::Stopped,
                ..
            } => (0, 0),
            Replica { vote, last, .. } => (vote, last),
        };
        let highest_vote = highest_vote.max(peer_vote).max(state.replicas[index].vote);
        let target = target.max(peer_last).max(state.replicas[index].last);
        let swept_halves = self.get_swept_halves(state.memberships[target as usize]);
        let is_missing = |(other_index, other): &(usize, &Replica)| {
            *other_index != index
                && other.probed_by & sweep_bit == 0
                && other.halves & swept_halves != 0
                && !(other.is_lost && state.replicas[index].skips_lost_peer)
        };
        let is_complete =
            state.replicas.iter().enumerate().filter(is_missing).count() < N - self.probe_count;
        let replica = &mut state.replicas[index];
        if !is_complete {
            replica.phase = Phase::Probing {
                sweep_bit,
                highest_vote,
                target,
            };
            return;
        }
        if self.persists_vote {
            replica.vote = highest_vote;
        }
        replica.phase = Phase::Copying {
            target: if self.copies_log { target } else { 0 },
        };
    }

    fn apply_action(&self, state: &mut State<N>, action: Action) {
        match action {
            Action::Campaign(index, ballot) => {
                let replica = &mut state.replicas[index];
                (replica.phase, replica.vote) = (Phase::Candidate, ballot);
                replica.owned |= 1 << ballot;
                replica.granted |= 1 << ballot;
            }
            Action::Grant(index, ballot) => {
                let replica = &mut state.replicas[index];
                (replica.phase, replica.vote) = (Phase::Follower, ballot);
                replica.granted |= 1 << ballot;
            }
            Action::Propose(index) => {
                let last = state.replicas[index].last;
                state.has_reused_ballot |= state.parents[last as usize + 1].is_some();
                state.parents[last as usize + 1] = Some(last);
                state.memberships[last as usize + 1] = match state.memberships[last as usize] {
                    OLD_WITHOUT_LEARNERS => OLD,
                    OLD if self.uses_joint_consensus => BOTH,
                    _ => NEW,
                };
                state.replicas[index].last += 1;
            }
            Action::Flush(index) => {
                let last = state.replicas[index].last;
                state.replicas[index].phase = Phase::Leader { flushed: last };
                self.acknowledge_entries(state, index, last);
            }
            Action::Append {
                index,
                ballot,
                last,
            } => {
                (state.replicas[index].phase, state.replicas[index].vote) =
                    (Phase::Follower, ballot);
                state.store_entry(index, last);
                self.acknowledge_entries(state, index, last);
            }
            Action::Relay { index, peer } => {
                let Replica { vote, last, .. } = state.replicas[index];
                state.store_entry(peer, last);
                let receiver = &mut state.replicas[peer];
                receiver.vote = vote;
                receiver.phase = match receiver.owned & (1 << vote) {
                    0 => Phase::Follower,
                    _ => Phase::Leader { flushed: last },
                };
            }
            Action::Compact(index) => {
                state.compaction_count += 1;
                state.replicas[index].purged = state.committed;
            }
            Action::Restart(index) => self.restart_replica(state, index),
            Action::RestartWithOldDisk { index, last } => {
                self.restart_replica(state, index);
                let replica = &mut state.replicas[index];
                (replica.vote, replica.last, replica.purged, replica.is_stale) =
                    (self.get_ballot(last), last, 0, true);
            }
            Action::Resume { index, vote, last } => {
                self.restart_replica(state, index);
                let replica = &mut state.replicas[index];
                (replica.vote, replica.last, replica.purged) = (vote, last, 0);
                replica.phase = Phase::Copying { target: 0 };
            }
            Action::Probe { index, peer } => self.probe_peer(state, index, peer),
            Action::CopyEntry { index, .. } => {
                let Replica {
                    phase: Phase::Copying { target },
                    last,
                    ..
                } = state.replicas[index]
                else {
                    unreachable!()
                };
                let first_missing = state
                    .list_entries(target)
                    .filter(|entry| !state.contains_entry(last, *entry))
                    .last();
                state.store_entry(index, first_missing.unwrap());
            }
            Action::CopySnapshot { index, peer } => {
                let snapshot = state.replicas[peer].purged;
                state.store_entry(index, snapshot);
                state.replicas[index].purged = snapshot;
            }
            Action::AbandonCopy(index) => state.start_sweep(index, state.find_free_sweep_bit()),
            Action::JoinAtEntry { index, entry } => {
                let replica = &mut state.replicas[index];
                replica.vote = replica.vote.max(self.get_ballot(entry));
                replica.phase = Phase::Copying { target: entry };
            }
            Action::Stop(index) => {
                state.has_removed_replica = true;
                Self::stop_replica(state, index);
                // G2 notices a peer that answered only the first sweep.
                for other in 0..N {
                    if let Phase::Probing { sweep_bit, .. } = state.replicas[other].phase {
                        state.start_sweep(other, sweep_bit);
                    }
                }
            }
            Action::Start(index) => self.start_replica(state, index),
            Action::DeclareLost(index) => {
                state.has_removed_replica = true;
                state.replicas[index].is_lost = true;
            }
            Action::ReceiveDeclaration(index) => {
                let replica = &mut state.replicas[index];
                replica.skips_lost_peer = true;
                replica.has_fence = self.skip_rule == SkipRule::LostPeer { is_fenced: true };
                replica.phase = Phase::Stopped;
                state.start_sweep(index, state.find_free_sweep_bit());
            }
            Action::ReturnEmpty(index) => {
                Self::stop_replica(state, index);
                self.start_replica(state, index);
                let replica = &mut state.replicas[index];
                (replica.vote, replica.last, replica.purged) = (0, 0, 0);
                (replica.is_lost, replica.is_stale) = (false, true);
                for replica in &mut state.replicas {
                    (replica.has_fence, replica.skips_lost_peer) = (false, false);
                }
            }
        }
    }

    /// A leader counts acknowledgements only for entries of its own ballot.
    fn acknowledge_entries(&self, state: &mut State<N>, index: usize, last: EntryId) {
        let vote = state.replicas[index].vote;
        let entries = state
            .list_entries(last)
            .filter(|entry| self.get_ballot(*entry) == vote);
        state.replicas[index].acknowledged |= entries.fold(0, |bits, entry| bits | 1 << entry);
    }

    /// Takes the steps that need no message: winning an election, committing, opening the gate.
    fn settle_replica(&self, state: &mut State<N>, index: usize) {
        let Replica {
            phase, vote, last, ..
        } = state.replicas[index];
        match phase {
            Phase::Candidate
                if state.has_quorum(last, |replica| replica.granted & (1 << vote) != 0) =>
            {
                let entry = (vote - 1) * self.entries_per_ballot + 1;
                if state.parents[entry as usize].is_some() || entry <= last {
                    state.has_reused_ballot = true;
                    return;
                }
                state.parents[entry as usize] = Some(last);
                state.memberships[entry as usize] = state.memberships[last as usize];
                (state.replicas[index].phase, state.replicas[index].last) =
                    (Phase::Leader { flushed: last }, entry);
            }
            Phase::Leader { .. } => {
                let has_majority = |entry: &EntryId| {
                    state.has_quorum(last, |replica| replica.acknowledged & (1 << entry) != 0)
                };
                let entry = state
                    .list_entries(last)
                    .filter(|entry| self.get_ballot(*entry) == vote)
                    .find(has_majority);
                match entry {
                    Some(entry) if state.contains_entry(entry, state.committed) => {
                        state.committed = entry
                    }
                    Some(entry) => {
                        state.has_lost_entry |= !state.contains_entry(state.committed, entry)
                    }
                    None => {}
                }
            }
            Phase::Copying { target } if last >= target => {
                (state.replicas[index].phase, state.replicas[index].is_stale) =
                    (Phase::Follower, false);
                state.replicas[index].earlier_entries = 0;
            }
            _ => {}
        }
    }

    /// Clears the bits that no live candidate, leader or sweep can read, and sorts the replicas.
    fn normalize_state(&self, state: &mut State<N>) {
        let (mut granted, mut acknowledged, mut probed_by) = (0, 0, 0);
        for replica in &state.replicas {
            match replica.phase {
                Phase::Candidate => granted |= 1 << replica.vote,
                Phase::Leader { .. } => {
                    let is_open = |entry: &EntryId| {
                        self.get_ballot(*entry) == replica.vote
                            && (!state.contains_entry(state.committed, *entry)
                                || *entry == replica.last
                                    && state.memberships[*entry as usize] != NEW)
                    };
                    acknowledged |= state
                        .list_entries(replica.last)
                        .filter(is_open)
                        .fold(0, |bits, entry| bits | 1 << entry);
                }
                Phase::Probing { sweep_bit, .. } => probed_by |= sweep_bit,
                Phase::Follower | Phase::Copying { .. } | Phase::Stopped => {}
            }
        }
        for replica in &mut state.replicas {
            replica.granted &= granted;
            replica.acknowledged &= acknowledged;
            replica.probed_by &= probed_by;
        }
        state.replicas.sort_unstable();
    }
}

impl<const N: usize> Model for GateModel<N> {
    type State = State<N>;
    type Action = Action;

    fn init_states(&self) -> Vec<State<N>> {
        assert!(usize::from(self.ballot_count * self.entries_per_ballot) < MAX_ENTRY_COUNT);
        let replica = Replica {
            phase: Phase::Follower,
            vote: 0,
            last: 0,
            purged: 0,
            is_stale: false,
            owned: 0,
            granted: 0,
            acknowledged: 0,
            probed_by: 0,
            earlier_entries: 0,
            halves: BOTH,
            is_lost: false,
            has_fence: false,
            skips_lost_peer: false,
        };
        let membership = match self.omit_rule {
            _ if self.halves == [BOTH; N] => NEW,
            OmitRule::NobodyWithLateAddition | OmitRule::Unadded => OLD_WITHOUT_LEARNERS,
            _ => OLD,
        };
        vec![State {
            replicas: self.halves.map(|halves| Replica { halves, ..replica }),
            memberships: [membership; MAX_ENTRY_COUNT],
            has_removed_replica: false,
            parents: [None; MAX_ENTRY_COUNT],
            committed: 0,
            restart_count: 0,
            compaction_count: 0,
            has_lost_entry: false,
            has_reused_ballot: false,
        }]
    }

    fn actions(&self, state: &State<N>, actions: &mut Vec<Action>) {
        if state.has_lost_entry || state.has_reused_ballot {
            return;
        }
        for (index, replica) in state.replicas.iter().enumerate() {
            if index > 0 && state.replicas[index - 1] == *replica {
                continue;
            }
            let peers =
                (0..N).filter(|peer| *peer != index && replica.can_reach(&state.replicas[*peer]));
            let may_become_stale = replica.is_stale
                || replica.is_lost
                || state.count_replicas(|other| other.is_stale || other.is_lost)
                    < self.max_stale_count;
            match self.skip_rule {
                _ if replica.is_lost => actions.push(Action::ReturnEmpty(index)),
                _ if state.has_removed_replica => {}
                SkipRule::StoppedPeer => actions.push(Action::Stop(index)),
                SkipRule::LostPeer { .. } if may_become_stale => {
                    actions.push(Action::DeclareLost(index))
                }
                _ => {}
            }
            match replica.phase {
                Phase::Probing { sweep_bit, .. } => {
                    let unprobed = peers.filter(|peer| {
                        let peer = &state.replicas[*peer];
                        peer.probed_by & sweep_bit == 0
                            && (peer.is_open() || !self.probes_only_open_peers)
                    });
                    actions.extend(unprobed.map(|peer| Action::Probe { index, peer }));
                    if self.join_rule != JoinRule::Never {
                        let entries = (state.list_entries(state.committed)).filter(|entry| {
                            *entry > 0 && replica.earlier_entries & (1 << entry) == 0
                        });
                        actions.extend(entries.map(|entry| Action::JoinAtEntry { index, entry }));
                    }
                    if !replica.is_lost
                        && !replica.skips_lost_peer
                        && state.replicas.iter().any(|other| other.is_lost)
                    {
                        actions.push(Action::ReceiveDeclaration(index));
                    }
                }
                Phase::Stopped => {
                    actions.push(Action::Start(index));
                }
                Phase::Copying { target } => {
                    actions.extend(
                        peers.filter_map(|peer| Self::get_copy_action(state, index, peer, target)),
                    );
                    actions.push(Action::AbandonCopy(index));
                }
                _ => self.list_raft_actions(state, index, actions),
            }
            let is_between_elections = || {
                state.parents[1].is_some()
                    && state.count_replicas(|other| other.vote == self.ballot_count) == 0
            };
            if state.restart_count < self.restart_count
                && (!self.has_serial_elections || is_between_elections())
            {
                actions.push(Action::Restart(index));
                if replica.is_open() {
                    self.list_resumptions(state, index, actions);
                }
                let has_changed = state.memberships[state.committed as usize] == NEW;
                if may_become_stale && (has_changed || !self.is_stale_only_after_change) {
                    let logs = state
                        .list_created_entries()
                        .filter(|last| self.get_ballot(*last) <= replica.vote);
                    actions.extend(logs.map(|last| Action::RestartWithOldDisk { index, last }));
                }
            }
        }
    }

    fn next_state(&self, previous: &State<N>, action: Action) -> Option<State<N>> {
        let mut state = *previous;
        self.apply_action(&mut state, action);
        (0..N).for_each(|index| self.settle_replica(&mut state, index));
        self.normalize_state(&mut state);
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::<Self>::always(NOTHING_LOST, |_, state| !state.has_lost_entry),
            Property::<Self>::always(ONE_LEADER, |_, state| !state.has_reused_ballot),
            // A new sweep finds this peer, so with all replicas up, no gate stays closed.
            Property::<Self>::always(
                "the peer with the highest log can serve a copy",
                |_, state| {
                    let peer = (0..N)
                        .max_by_key(|peer| state.replicas[*peer].last)
                        .unwrap();
                    let source = &state.replicas[peer];
                    state.contains_entry(source.last, source.purged)
                        && (0..N).all(|index| {
                            Self::get_copy_action(state, index, peer, source.last).is_some()
                        })
                },
            ),
            // So the comparison of histories before G3 never stops a replica of a safe run.
            Property::<Self>::always("a copy's target follows the applied state", |_, state| {
                state.replicas.iter().all(|replica| match replica.phase {
                    Phase::Copying { target } => state.contains_entry(target, replica.purged),
                    _ => true,
                })
            }),
            Property::<Self>::sometimes(
                "the last ballot commits after every restart",
                |model, state| {
                    state.restart_count == model.restart_count
                        && model.get_ballot(state.committed) == model.ballot_count
                        && state.memberships[state.committed as usize] == NEW
                        && state.replicas.iter().all(Replica::is_open)
                },
            ),
        ];
        if self.compaction_count > 0 {
            properties.push(Property::<Self>::sometimes(
                "a snapshot is copied from a compacted peer",
                |_, state| {
                    state.count_replicas(|replica| replica.purged > 0)
                        > usize::from(state.compaction_count)
                },
            ));
        }
        properties
    }
}
