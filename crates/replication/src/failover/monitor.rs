//! One replica's view of all replicas. A state machine without a clock or a socket.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use frostproof_flow::{MAX_FSYNC_TIME, compute_timeout_limit};

use super::client_delays::{CallRecorder, ClientDelays};
use super::election::ElectionTimer;
use super::handover::{Handover, HandoverCause};
use super::outlier::{OutlierFilter, is_outlier};
use super::peer_monitor::PeerMonitor;
use super::placement::{Candidate, Leadership, Placement, list_best_candidates};
use super::sample_window::WINDOW_DURATION;
use super::stability::{RECONNECT_DURATION, Stability};
use super::storage_monitor::{StorageMonitor, StorageSample};
use crate::heartbeat::{HEARTBEAT_INTERVAL, Heartbeat, PlacementReport, ReplicaState};
use crate::types::{LogId, Vote};

pub(super) fn convert_to_us(duration: Duration) -> u32 {
    duration.as_micros().try_into().unwrap_or(u32::MAX)
}

fn convert_from_us(duration_us: u32) -> Duration {
    Duration::from_micros(duration_us.into())
}

fn is_quorum(local: &LocalState, is_included: impl Fn(usize) -> bool) -> bool {
    local.voter_sets.iter().all(|voters| {
        let included = voters
            .iter()
            .filter(|node_id| is_included(**node_id as usize));
        included.count() * 2 > voters.len()
    })
}

/// What Raft and the storage of this replica report.
#[derive(Clone)]
pub(super) struct LocalState<'a> {
    pub vote: Vote,
    pub is_leader: bool,
    pub last_log_id: Option<LogId>,
    pub committed_end_index: u64,
    /// A quorum is a majority of each set.
    pub voter_sets: &'a [BTreeSet<u64>],
    pub storage: StorageSample,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Action {
    Campaign,
    HandOver {
        successor: usize,
        cause: HandoverCause,
    },
}

/// The driver calls `handle_tick`, `poll_action` and `build_heartbeat` once per heartbeat interval,
/// and `poll_action` also when the vote changes or `handle_heartbeat` asks for it.
pub(super) struct ClusterMonitor {
    pub node_index: usize,
    timeout_range: RangeInclusive<Duration>,
    peers: BTreeMap<usize, PeerMonitor>,
    storage: StorageMonitor,
    election: ElectionTimer,
    handover: Handover,
    handover_request: Option<HandoverCause>,
    /// The successor of the last transfer, and the time by which it should lead.
    succession: Option<(usize, Duration)>,
    delay: Option<Duration>,
    lowest_delay: Option<Duration>,
    /// Zero while no quorum is reachable.
    pub quorum_round_trip: Duration,
    outlier: OutlierFilter,
    client_delays: ClientDelays,
    stability: Stability,
    placement: Placement,
    pub placement_report: PlacementReport,
    last_tick_at: Duration,
    /// The first tick after this process was last paused.
    resumed_at: Duration,
    last_led_at: Option<Duration>,
    /// When this replica's current leadership began.
    elected_at: Option<Duration>,
    /// Until this time, a leader that has lost only its majority still claims to lead. The replicas
    /// that hear it probably lack the same peer, so an election would only prolong the gap.
    claim_ends_at: Duration,
    /// After an outage, the commits that are known by this time must be applied before it serves.
    catch_up_horizon: Duration,
    /// When it first had a leader after its start or its last outage.
    returned_at: Duration,
    /// As of the last `poll_action`.
    state: Option<ReplicaState>,
    pub follower_report: Bytes,
}

impl ClusterMonitor {
    pub fn new(node_index: usize, timeout_range: RangeInclusive<Duration>) -> Self {
        Self {
            node_index,
            timeout_range,
            peers: BTreeMap::new(),
            storage: StorageMonitor::default(),
            election: ElectionTimer::default(),
            handover: Handover::default(),
            handover_request: None,
            succession: None,
            delay: None,
            lowest_delay: None,
            quorum_round_trip: Duration::ZERO,
            outlier: OutlierFilter::default(),
            client_delays: ClientDelays::default(),
            stability: Stability::default(),
            placement: Placement::default(),
            placement_report: PlacementReport {
                signing_delay_us: Some(0),
                ..PlacementReport::default()
            },
            last_tick_at: Duration::ZERO,
            resumed_at: Duration::ZERO,
            last_led_at: None,
            elected_at: None,
            claim_ends_at: Duration::ZERO,
            catch_up_horizon: Duration::ZERO,
            returned_at: Duration::ZERO,
            state: None,
            follower_report: Bytes::new(),
        }
    }

    /// Returns whether the heartbeat may complete a pre-vote.
    pub fn handle_heartbeat(
        &mut self,
        now: Duration,
        peer_index: usize,
        heartbeat: Heartbeat,
    ) -> bool {
        let is_pre_vote = !heartbeat.state.has_leader;
        if let Some(peer) = self.peers.get_mut(&peer_index) {
            if let Some(report) = &heartbeat.placement {
                self.client_delays.record_sample(&report.calls);
            }
            peer.handle_heartbeat(now, heartbeat);
        }
        is_pre_vote && !self.has_leader()
    }

    /// The leader has named its successor, which it tells every voter.
    pub fn handle_succession(&mut self, now: Duration, successor_index: usize) {
        self.succession = Some((successor_index, now + self.get_election_duration() * 2));
        self.handover.record_handover(now);
        self.placement
            .record_transfer(now, self.node_index, &self.list_candidates());
    }

    /// The next `poll_action` serves the request or drops it. `Shutdown` is permanent.
    pub fn request_handover(&mut self, cause: HandoverCause) {
        if !self.is_stopping() {
            self.handover_request = Some(cause);
        }
    }

    pub fn is_stopping(&self) -> bool {
        self.handover_request == Some(HandoverCause::Shutdown)
    }

    /// `links` holds each peer's node id, and whether it is connected.
    pub fn handle_tick(&mut self, now: Duration, local: &LocalState, links: &[(usize, bool)]) {
        (self.peers).retain(|index, _| links.iter().any(|(linked, _)| linked == index));
        for &(peer_index, is_connected) in links {
            (self.peers.entry(peer_index))
                .or_insert_with(|| PeerMonitor::new(now, self.timeout_range.clone()))
                .handle_tick(now, is_connected, local.is_leader);
        }
        let committed_end_index = (self.iter_peer_states())
            .map(|(_, state)| state.committed_end_index)
            .fold(local.committed_end_index, u64::max);
        (self.storage).record_sample(now, local.storage, committed_end_index);
        // The leader's region may be lost as a whole, and its replicas time out at different times.
        let has_lost_leader =
            !local.is_leader && !self.is_reachable(local.vote.ballot.node_id as usize);
        let link = (self.select_quorum_link(local, has_lost_leader))
            .or_else(|| self.select_quorum_link(local, false));
        self.delay = (link.zip(self.storage.get_delay()))
            .map(|((network_delay, _), storage_delay)| network_delay + storage_delay);
        // If the leader's load congests a link, a longer one completes its quorum. That is queueing too.
        let round_trip = match local.is_leader {
            true => self.compute_quorum_round_trip(local, PeerMonitor::get_base_round_trip),
            false => link.map(|(_, round_trip)| round_trip),
        };
        self.placement_report.quorum_round_trip_us = round_trip.map_or(0, convert_to_us);
        let increase = (round_trip.filter(|_| local.is_leader))
            .zip(self.compute_quorum_round_trip(local, PeerMonitor::get_recent_min_round_trip))
            .map(|(base, recent)| recent.saturating_sub(base));
        self.placement_report.round_trip_increase_us = increase.map_or(0, convert_to_us);
        self.lowest_delay = self.lowest_delay.into_iter().chain(self.delay).min();
        self.quorum_round_trip = self
            .compute_quorum_round_trip(local, PeerMonitor::get_min_round_trip)
            .unwrap_or_default();
        (self.outlier).record_delay(now, self.delay, &self.list_peer_delays());
        self.update_placement(now, local);
    }

    fn update_placement(&mut self, now: Duration, local: &LocalState) {
        let was_paused = now > self.last_tick_at + *self.timeout_range.end();
        self.last_tick_at = now;
        if was_paused {
            self.resumed_at = now;
        }
        let report = &mut self.placement_report;
        let can_lead = self.delay.is_some() && self.state.is_some_and(|state| state.can_lead);
        let distance = (report.signing_delay_us.filter(|_| can_lead && !was_paused))
            .map(|_| convert_from_us(report.quorum_round_trip_us) * 2);
        self.stability.record_state(now, local.is_leader, distance);
        report.is_stable = self.stability.is_stable(now);
        (self.client_delays).handle_tick(now, |index| {
            index == self.node_index || self.peers.contains_key(&index)
        });
        // The followers' disks are idle during the winner's last write, and so seem faster for a window.
        let write_duration = local.storage.last_write_duration.min(MAX_FSYNC_TIME);
        let leadership = (self.elected_at.filter(|_| local.is_leader)).map(|at| Leadership {
            comparable_at: at + write_duration + WINDOW_DURATION,
            election_duration: self.get_election_duration(),
        });
        (self.placement).handle_tick(now, self.node_index, &self.list_candidates(), leadership);
    }

    /// Takes the calls for the next heartbeats from `recorder`, and gives it the current round trips.
    pub fn collect_calls(&mut self, recorder: Option<&mut CallRecorder>) {
        self.placement_report.calls = Default::default();
        let Some(recorder) = recorder else { return };
        self.placement_report.calls = std::mem::take(&mut recorder.sample);
        (self.client_delays).record_sample(&self.placement_report.calls);
        // A queue that all of the leader's links have is its own, and no distance.
        let queueing = (self.delay.unwrap_or_default())
            .saturating_sub(convert_from_us(self.placement_report.quorum_round_trip_us));
        let round_trips = self.peers.iter().map(|(index, peer)| {
            let round_trip = peer.get_min_round_trip().saturating_sub(queueing);
            (*index, round_trip.max(peer.get_base_round_trip()))
        });
        recorder.node_index = self.node_index;
        recorder.round_trips = (round_trips.chain([(self.node_index, Duration::ZERO)])).collect();
    }

    /// Lists this replica and the reachable ones, as far as they have measured their delays.
    fn list_candidates(&self) -> Vec<Candidate> {
        let can_lead = self.state.is_some_and(|state| state.can_lead);
        let own = (
            self.node_index,
            can_lead,
            self.delay,
            Some(&self.placement_report),
        );
        let peers = self.peers.iter().filter_map(|(index, peer)| {
            let Heartbeat {
                state, placement, ..
            } = peer.get_heartbeat()?;
            Some((
                *index,
                state.can_lead,
                state.get_delay(),
                placement.as_ref(),
            ))
        });
        let replicas = Vec::from_iter(peers.chain([own]));
        let reports = replicas.iter().filter_map(|(.., report)| *report);
        let has_reports = self.has_placement_reports();
        let max_preference_us = reports.map(|report| report.preference_us).max();
        // Signing delays are comparable only with a leader's own.
        let can_sign = |report: Option<&PlacementReport>| {
            report.is_some_and(|report| report.signing_delay_us.is_some())
        };
        let is_leading = self.elected_at.is_some() && !self.is_stopping();
        let has_signing_delays = match is_leading {
            true => can_sign(own.3),
            false => replicas.iter().any(|(.., report)| can_sign(*report)),
        };
        let candidates = (replicas.iter()).filter_map(|&(index, can_lead, delay, report)| {
            let mut candidate = Candidate {
                index,
                can_lead,
                is_stable: true,
                delay: delay?,
                queueing: delay?,
                ..Candidate::default()
            };
            // Release 0.3.0 compares whole delays, and would undo a transfer that any other rule makes.
            if let Some(report) = report.filter(|_| has_reports) {
                let round_trip = convert_from_us(report.quorum_round_trip_us);
                let signing_delay_us = (report.signing_delay_us).filter(|_| has_signing_delays);
                candidate.can_lead &= signing_delay_us.is_some() == has_signing_delays;
                candidate.is_stable = report.is_stable;
                candidate.round_trip = (self.peers.get(&index))
                    .map_or(Duration::ZERO, PeerMonitor::get_min_round_trip);
                candidate.client_delay = self.client_delays.get_delay(index);
                candidate.queueing = candidate.queueing.saturating_sub(round_trip);
                candidate.round_trip_increase = convert_from_us(report.round_trip_increase_us);
                candidate.distance = round_trip * 2
                    + convert_from_us(signing_delay_us.unwrap_or(0))
                    + convert_from_us(max_preference_us? - report.preference_us);
            }
            Some(candidate)
        });
        candidates.collect()
    }

    fn has_placement_reports(&self) -> bool {
        (self.peers.values().filter_map(PeerMonitor::get_heartbeat))
            .all(|heartbeat| heartbeat.placement.is_some())
    }

    /// Returns a test of whether a replica is among the best leaders that `is_eligible` allows.
    fn create_best_filter(
        &self,
        is_eligible: impl Fn(usize) -> bool,
    ) -> impl Fn(usize, &ReplicaState) -> bool {
        let mut candidates = self.list_candidates();
        for candidate in &mut candidates {
            candidate.can_lead &= is_eligible(candidate.index);
        }
        let best = (self.has_placement_reports()).then(|| list_best_candidates(&candidates));
        move |index, state| {
            best.as_ref()
                .map_or(!state.is_slow, |best| best.contains(&index))
        }
    }

    /// Returns the delay and the base round trip of the link that completes the fastest quorum.
    fn select_quorum_link(
        &self,
        local: &LocalState,
        skips_late_peers: bool,
    ) -> Option<(Duration, Duration)> {
        // Loss on one link may be the peer's, or chance. It counts as far as a second link has it too.
        let mut loss_counts: Vec<_> = self
            .peers
            .values()
            .map(PeerMonitor::get_link_loss_count)
            .collect();
        loss_counts.sort_unstable();
        let max_loss_count = loss_counts.into_iter().nth_back(1).unwrap_or(0);
        let links = (self.peers.iter())
            .filter(|(_, peer)| !(skips_late_peers && peer.is_late()))
            .filter_map(|(index, peer)| {
                Some((
                    *index,
                    (peer.get_delay(max_loss_count)?, peer.get_base_round_trip()),
                ))
            });
        self.select_quorum_delay(local, &links.collect())
    }

    /// Returns the round trip to the nearest quorum, without queueing, loss or storage.
    fn compute_quorum_round_trip(
        &self,
        local: &LocalState,
        get_round_trip: fn(&PeerMonitor) -> Duration,
    ) -> Option<Duration> {
        let round_trips = (self.peers.iter())
            .filter(|(_, peer)| peer.is_reachable())
            .map(|(index, peer)| (*index, get_round_trip(peer)));
        self.select_quorum_delay(local, &round_trips.collect())
    }

    fn select_quorum_delay<T: Copy + Ord>(
        &self,
        local: &LocalState,
        delays: &BTreeMap<usize, T>,
    ) -> Option<T> {
        let completes_quorum = |limit: &T| {
            self.has_quorum(local, |index| {
                delays.get(&index).is_some_and(|delay| delay <= limit)
            })
        };
        delays.values().copied().filter(completes_quorum).min()
    }

    /// Returns whether this replica and the peers that `is_included` selects form a quorum.
    fn has_quorum(&self, local: &LocalState, is_included: impl Fn(usize) -> bool) -> bool {
        is_quorum(local, |index| {
            index == self.node_index || is_included(index)
        })
    }

    pub fn is_reachable(&self, peer_index: usize) -> bool {
        self.peers
            .get(&peer_index)
            .is_some_and(PeerMonitor::is_reachable)
    }

    pub fn get_peer_state(&self, peer_index: usize) -> Option<&ReplicaState> {
        Some(&self.peers.get(&peer_index)?.get_heartbeat()?.state)
    }

    fn iter_peer_states(&self) -> impl Iterator<Item = (usize, &ReplicaState)> {
        (self.peers.keys()).filter_map(|index| Some((*index, self.get_peer_state(*index)?)))
    }

    /// An election takes a round trip and three writes.
    fn get_election_duration(&self) -> Duration {
        let min_timeout = *self.timeout_range.start();
        let delay = self.list_peer_delays().into_iter().min();
        (min_timeout + delay.unwrap_or(min_timeout) * 3).min(compute_timeout_limit(
            &self.timeout_range,
            self.quorum_round_trip,
        ))
    }

    /// Returns how long this replica lets an election run. The peers' delays do not show slow disks
    /// then, since nothing else is written.
    fn get_candidate_interval(&self, local: &LocalState) -> Duration {
        let write_duration = local.storage.last_write_duration.min(MAX_FSYNC_TIME);
        self.get_election_duration().max(write_duration * 3)
    }

    fn list_peer_delays(&self) -> Vec<Duration> {
        self.iter_peer_states()
            .filter_map(|(_, state)| state.get_delay())
            .collect()
    }

    pub fn poll_action(&mut self, now: Duration, local: &LocalState) -> Option<Action> {
        // Raft reports no membership until it has loaded its state.
        local.voter_sets.first()?;
        let state = self.compute_state(now, local);
        self.state = Some(state);
        if state.has_leader {
            match self.last_led_at.replace(now) {
                None => self.returned_at = now,
                Some(at) if now > at + *self.timeout_range.end() => {
                    self.returned_at = now;
                    // The first heartbeats may be as old as the outage.
                    self.catch_up_horizon = now + *self.timeout_range.start();
                }
                Some(_) => {}
            }
        }
        let has_resigned = (self.handover.get_resignation_time(state.vote.ballot)).is_some();
        if !local.is_leader || has_resigned || self.is_superseded(state.vote) {
            self.claim_ends_at = Duration::ZERO;
        } else if state.has_leader {
            self.claim_ends_at = now + *self.timeout_range.end();
        }
        let highest_ballot = (self.iter_peer_states())
            .map(|(_, peer)| peer.vote.ballot)
            .fold(state.vote.ballot, Ord::max);
        (self.election).record_ballot(now, highest_ballot, state.has_leader);
        self.elected_at = local.is_leader.then(|| self.elected_at.unwrap_or(now));
        let request = self.handover_request;
        (self.handover_request).take_if(|cause| *cause != HandoverCause::Shutdown);

        let rank = self.compute_candidate_rank(local, &state);
        if self
            .election
            .poll(now, rank, self.get_candidate_interval(local))
        {
            return Some(Action::Campaign);
        }
        if !local.is_leader || has_resigned {
            return None;
        }
        let causes = [
            request,
            local
                .storage
                .is_blocked
                .then_some(HandoverCause::DiskBlocked),
            Some(HandoverCause::Placement),
        ];
        let (successor, cause) = (causes.into_iter().flatten())
            .filter(|cause| self.handover.is_allowed(now, *cause))
            .find_map(|cause| Some((self.select_successor(cause)?, cause)))?;
        self.handover.record_resignation(now, state.vote.ballot);
        self.handle_succession(now, successor);
        Some(Action::HandOver { successor, cause })
    }

    fn is_superseded(&self, vote: Vote) -> bool {
        (self.iter_peer_states()).any(|(_, peer)| peer.has_leader && peer.vote > vote)
    }

    fn compute_state(&self, now: Duration, local: &LocalState) -> ReplicaState {
        let vote = local.vote;
        let has_quorum = self.has_quorum(local, |index| self.is_reachable(index));
        let resigned_at = self.handover.get_resignation_time(vote.ballot);
        let is_leader_working = if local.is_leader {
            // Raft sends no handover while the disk blocks it. The followers then hold an election.
            has_quorum && resigned_at.is_none_or(|at| now < at + self.get_election_duration())
        } else {
            let leader_index = vote.ballot.node_id as usize;
            // A heartbeat with a lower vote precedes the election.
            let is_leading = |leader: &ReplicaState| {
                let may_have_quorum = leader.can_lead || has_quorum;
                leader.vote < vote || (leader.vote == vote && leader.has_leader && may_have_quorum)
            };
            self.get_peer_state(leader_index).is_some_and(is_leading)
        };
        // A leaving voter must not campaign.
        let node_id = self.node_index as u64;
        let is_voter = local
            .voter_sets
            .last()
            .is_some_and(|voters| voters.contains(&node_id));
        let is_leaving = resigned_at.is_some() || self.is_stopping();
        ReplicaState {
            vote,
            last_log_id: local.last_log_id,
            committed_end_index: local.committed_end_index,
            has_leader: vote.is_committed && is_leader_working && !self.is_superseded(vote),
            can_lead: is_voter && has_quorum && !local.storage.is_blocked && !is_leaving,
            delay_us: self.delay.map(|delay| delay.as_micros() as u64),
            is_slow: self.outlier.is_slow(now),
            has_just_returned: now < self.returned_at + RECONNECT_DURATION,
        }
    }

    /// Returns the number of better candidates, if a quorum would vote for this replica.
    fn compute_candidate_rank(&self, local: &LocalState, state: &ReplicaState) -> Option<u32> {
        // The running write may be the vote of an election that is under way.
        let is_writing = local.storage.write_age > HEARTBEAT_INTERVAL;
        if state.has_leader || !state.can_lead || local.is_leader || is_writing {
            return None;
        }
        let would_vote = |index| {
            (self.get_peer_state(index))
                .is_some_and(|peer| !peer.has_leader && peer.last_log_id <= state.last_log_id)
        };
        // A peer with an older log needs a quorum without this replica.
        let can_win = |peer: &ReplicaState| {
            let is_voter = |index| {
                (self.get_peer_state(index))
                    .is_some_and(|voter| voter.last_log_id <= peer.last_log_id)
            };
            peer.last_log_id >= state.last_log_id || is_quorum(local, is_voter)
        };
        let is_best =
            self.create_best_filter(|index| self.get_peer_state(index).is_none_or(can_win));
        // Of two ballots of one term, Raft prefers the higher node index too.
        let get_priority = |index, state: &ReplicaState| {
            (
                is_best(index, state),
                !state.has_just_returned,
                state.last_log_id,
                index,
            )
        };
        let priority = get_priority(self.node_index, state);
        let better_candidates = self.iter_peer_states().filter(|(index, peer)| {
            peer.can_lead && get_priority(*index, peer) > priority && can_win(peer)
        });
        self.has_quorum(local, would_vote)
            .then(|| better_candidates.count() as u32)
    }

    /// Lists the peers that can lead: fast and long-running ones first, and in rotation among equals.
    fn list_successors(&self) -> Vec<(usize, &Heartbeat)> {
        let mut successors: Vec<_> = (self.peers.iter())
            .filter_map(|(index, peer)| Some((*index, peer.get_heartbeat()?)))
            .filter(|(_, heartbeat)| heartbeat.state.can_lead)
            .collect();
        successors.sort_by_key(|(index, Heartbeat { state, .. })| {
            (
                state.is_slow,
                state.has_just_returned,
                state.delay_us.is_none(),
                *index < self.node_index,
            )
        });
        successors
    }

    fn select_successor(&self, cause: HandoverCause) -> Option<usize> {
        let target = match cause {
            HandoverCause::Requested(target) => target,
            HandoverCause::Placement => self.placement.get_successor()?,
            HandoverCause::Shutdown | HandoverCause::DiskBlocked => {
                let is_best = self.create_best_filter(|index| index != self.node_index);
                let successors = self.list_successors().into_iter();
                (successors.min_by_key(|(index, heartbeat)| !is_best(*index, &heartbeat.state)))?.0
            }
        };
        self.get_peer_state(target)?.can_lead.then_some(target)
    }

    pub fn list_follower_reports(&self) -> Vec<(usize, Bytes)> {
        (self.list_successors().into_iter())
            .map(|(index, heartbeat)| (index, heartbeat.follower_report.clone()))
            .filter(|(_, report)| !report.is_empty())
            .collect()
    }

    pub fn build_heartbeat(&self, now: Duration, peer_index: usize) -> Option<Heartbeat> {
        let (peer, mut state) = (self.peers.get(&peer_index)?, self.state?);
        state.has_leader |= now < self.claim_ends_at;
        let is_for_leader = state.vote.ballot.node_id == peer_index as u64;
        Some(Heartbeat {
            sent_at_us: now.as_micros() as u64,
            echo_us: peer.get_echo_us(now),
            loss_count: peer.get_loss_count(),
            state,
            follower_report: match is_for_leader {
                true => self.follower_report.clone(),
                false => Bytes::new(),
            },
            placement: Some(self.placement_report.clone()),
        })
    }

    pub fn allows_raft_timer(&self, now: Duration, local: &LocalState) -> bool {
        (self.election).allows_raft_timer(now, self.get_candidate_interval(local))
    }

    pub fn has_leader(&self) -> bool {
        self.state.is_some_and(|state| state.has_leader)
    }

    pub fn get_successor(&self, now: Duration) -> Option<usize> {
        let (index, deadline) = self.succession?;
        (now < deadline && (index == self.node_index || self.is_reachable(index))).then_some(index)
    }

    pub fn is_electing(&self, local: &LocalState) -> bool {
        let is_leaderless = |index| {
            self.get_peer_state(index)
                .is_some_and(|peer| !peer.has_leader)
        };
        let mut states = self
            .iter_peer_states()
            .map(|(_, state)| state)
            .chain(&self.state);
        !self.has_leader()
            && self.has_quorum(local, is_leaderless)
            && states.any(|state| state.can_lead)
    }

    /// Returns each replica's node id, and how long a request would wait if it led.
    pub fn list_expected_waits(&self) -> Vec<(usize, Duration)> {
        let candidates = self.list_candidates().into_iter();
        Vec::from_iter(candidates.map(|candidate| (candidate.index, candidate.get_wait())))
    }

    pub fn is_catching_up(&self, now: Duration) -> bool {
        now < self.catch_up_horizon + self.storage.get_apply_lag(now)
            || self.is_leader_heartbeat_stale()
    }

    /// Heartbeats wait in the socket during a pause, even if their sender has died since. An echo is
    /// by this replica's clock, and never later than the sending of its heartbeat.
    fn is_leader_heartbeat_stale(&self) -> bool {
        let find_echo_us = |state: ReplicaState| {
            let leader = self.peers.get(&(state.vote.ballot.node_id as usize))?;
            leader.get_heartbeat()?.echo_us
        };
        (self.state.and_then(find_echo_us))
            .is_some_and(|echo_us| u128::from(echo_us) < self.resumed_at.as_micros())
    }

    /// Returns whether every replica is farther than `round_trip` from its quorum.
    pub fn are_all_farther_than(&self, round_trip: Duration) -> bool {
        self.quorum_round_trip > round_trip
            && (self.list_peer_delays().iter()).all(|delay| *delay > round_trip)
    }

    /// A replica that was always far from the others has not turned slow.
    pub fn has_turned_slow(&self) -> bool {
        self.state.is_some_and(|state| state.is_slow)
            && is_outlier(self.delay, self.lowest_delay.as_slice())
    }
}
