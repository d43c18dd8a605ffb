//! Connects the [`ClusterMonitor`] to Raft, the links and the clock, and keeps the status current.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use frostproof_flow::MAX_FSYNC_TIME;
use openraft::async_runtime::WatchReceiver;
use openraft::{Instant as _, LogIdOptionExt, RaftMetrics};
use tokio::time::{Instant, sleep_until};

use super::handle::FailoverHandle;
use super::monitor::{Action, ClusterMonitor, LocalState};
use super::storage_monitor::StorageSample;
use crate::applier::Raft;
use crate::config::LEADER_TIMEOUT;
use crate::error::Error;
use crate::heartbeat::HEARTBEAT_INTERVAL;
use crate::membership::{Membership, NODE_ID_LIMIT};
use crate::peer_table::PeerTable;
use crate::rpc::messages::FEATURE_VERSION;
use crate::rpc::{PeerClient, Request};
use crate::status::{Status, StatusPublisher};
use crate::storage::Storage;
use crate::types::{TypeConfig, get_next_index};

pub(crate) struct FailoverDriver<'a> {
    pub handle: &'a FailoverHandle,
    pub raft: &'a Raft,
    pub peers: &'a PeerTable,
    pub storage: &'a Storage,
    pub status: &'a StatusPublisher,
}

impl FailoverDriver<'_> {
    /// Runs until Raft fails.
    pub async fn run(self) -> Error {
        let mut metrics = self.raft.metrics();
        let mut votes = self.raft.watch_vote_progress();
        let mut status = self.status.subscribe();
        let mut timer = pin!(sleep_until(Instant::now()));
        let mut membership_log_id = None;
        let mut committed_membership_log_id = None;
        let mut counted_term = None;
        let mut is_settled = false;
        loop {
            // Raft's metrics change several times per commit, and matter only around an election.
            let is_tick = tokio::select! {
                biased;
                () = &mut timer => true,
                result = votes.changed() => match result {
                    Ok(()) => false,
                    Err(_) => break,
                },
                Ok(()) = metrics.changed(), if !is_settled => false,
                Ok(()) = status.changed(), if !is_settled => false,
                () = self.handle.poll_request.notified() => false,
            };
            let polled_at = Instant::now();
            let action = {
                let metrics = metrics.borrow_and_update();
                if metrics.running_state.is_err() {
                    break;
                }
                if membership_log_id != *metrics.membership_config.log_id() {
                    membership_log_id = *metrics.membership_config.log_id();
                    if let Err(error) = self.handle_membership(&metrics) {
                        return error;
                    }
                }
                if committed_membership_log_id != *metrics.committed_membership_config.log_id() {
                    committed_membership_log_id = *metrics.committed_membership_config.log_id();
                    self.publish_voter_names(&metrics);
                }
                let local = self.read_local_state(&metrics);
                let mut monitor = self.handle.monitor.lock();
                let action = match is_tick {
                    true => self.handle_tick(&mut monitor, &local),
                    false => monitor.poll_action(self.handle.get_now(), &local),
                };
                let is_timer_allowed = monitor.allows_raft_timer(self.handle.get_now(), &local);
                if self.raft.runtime_config().is_elect_enabled() != is_timer_allowed {
                    self.raft.runtime_config().elect(is_timer_allowed);
                }
                self.status.update(|status| {
                    self.update_status(status, &metrics, &monitor);
                    status.is_electing = monitor.is_electing(&local);
                    status.is_disk_blocked = local.storage.is_blocked;
                    let has_leader = status.leader_index.is_some();
                    if has_leader
                        && counted_term
                            .replace(status.term)
                            .is_some_and(|term| term != status.term)
                    {
                        status.election_count += 1;
                    }
                    is_settled = has_leader && local.is_leader == status.leading_term.is_some();
                });
                if is_tick {
                    self.status.confirm_status(polled_at);
                }
                action
            };
            if let Some(action) = action {
                self.perform_action(action).await;
            }
            if is_tick {
                // The interval starts after the links have written, as `PeerMonitor` assumes.
                tokio::task::yield_now().await;
                timer.as_mut().reset(Instant::now() + HEARTBEAT_INTERVAL);
            }
        }
        let cause = metrics.borrow_watched().running_state.clone().err();
        cause.map_or_else(
            || Error::from_fatal("the Raft task ended"),
            Error::from_fatal,
        )
    }

    fn handle_membership(&self, metrics: &RaftMetrics<TypeConfig>) -> Result<(), Error> {
        self.peers.update(Some(
            Membership::from(metrics.membership_config.membership()).into(),
        ));
        let membership = self.peers.get_membership();
        if (membership.find_node_id(&self.peers.own_key))
            .is_some_and(|node_id| node_id != metrics.id)
        {
            return Err(Error::AddedAgain);
        }
        let voter_keys = (metrics.membership_config.voter_ids())
            .map(|node_id| membership.members[&node_id].public_key);
        (self.status).update(|status| status.voter_keys = Arc::new(voter_keys.collect()));
        Ok(())
    }

    /// An operator stops a removed replica on this signal. A crash could undo an uncommitted removal.
    fn publish_voter_names(&self, metrics: &RaftMetrics<TypeConfig>) {
        let committed = Membership::from(metrics.committed_membership_config.membership());
        let members = match committed.has_keys() {
            true => &committed.members,
            false => &self.peers.initial_membership.members,
        };
        let voter_names = (metrics.committed_membership_config.voter_ids())
            .filter_map(|node_id| Some((node_id as usize, members.get(&node_id)?.name.clone())));
        (self.status).update(|status| status.voter_names = Arc::new(voter_names.collect()));
    }

    fn read_local_state<'m>(&self, metrics: &'m RaftMetrics<TypeConfig>) -> LocalState<'m> {
        let Storage { log, applier, .. } = self.storage;
        let write_age = log.get_stall_time();
        LocalState {
            vote: metrics.vote.into(),
            is_leader: metrics.state.is_leader(),
            last_log_id: log.lock_index().get_last_log_id(),
            committed_end_index: metrics.cluster_committed.next_index(),
            voter_sets: metrics.membership_config.get_joint_config(),
            storage: StorageSample {
                applied_end_index: get_next_index(applier.get_applied_log_id()),
                write_age,
                last_write_duration: log.get_last_write_duration(),
                is_blocked: write_age.max(applier.get_stall_time()) >= MAX_FSYNC_TIME
                    || self.storage.check_free_space().is_err(),
            },
        }
    }

    fn handle_tick(&self, monitor: &mut ClusterMonitor, local: &LocalState) -> Option<Action> {
        let now = self.handle.get_now();
        let peers = &self.peers.list_members();
        let links: Vec<_> = (peers.iter())
            .map(|(index, peer)| (*index, is_connected(peer)))
            .collect();
        monitor.handle_tick(now, local, &links);
        monitor.collect_calls(self.handle.calls.try_lock().as_deref_mut());
        let action = monitor.poll_action(now, local);
        for (index, peer) in peers {
            if is_connected(peer)
                && let Some(mut heartbeat) = monitor.build_heartbeat(now, *index)
            {
                let request = match heartbeat.placement.take() {
                    Some(report) if peer.control.get_feature_version() >= 4 => {
                        Request::PlacementHeartbeat(heartbeat, report)
                    }
                    _ => Request::Heartbeat(heartbeat),
                };
                peer.control.try_send_notification(&request);
            }
        }
        action
    }

    /// Ignores errors: they mean that Raft has stopped, which `run` reports with the cause.
    async fn perform_action(&self, action: Action) {
        let _ = match action {
            Action::Campaign => {
                tracing::info!("a majority has no leader; starting an election");
                self.raft.trigger().elect(false).await
            }
            Action::HandOver { successor, cause } => {
                let expected_waits = self.handle.monitor.lock().list_expected_waits();
                tracing::info!(
                    successor_index = successor,
                    ?cause,
                    ?expected_waits,
                    "handing the leadership over"
                );
                self.raft.trigger().transfer_leader(successor as u64).await
            }
        };
    }

    fn update_status(
        &self,
        status: &mut Status,
        metrics: &RaftMetrics<TypeConfig>,
        monitor: &ClusterMonitor,
    ) {
        let ballot = metrics.vote.leader_id;
        let is_leader = metrics.state.is_leader();
        let last_contact = match is_leader {
            true => &metrics.last_quorum_acked,
            false => &metrics.last_leader_contact,
        };
        let is_sole_voter = metrics.membership_config.voter_ids().eq([metrics.id]);
        // An acknowledgement dates from the sending of its request, a round trip before it arrives.
        let contact_timeout = match is_leader {
            true => LEADER_TIMEOUT + monitor.quorum_round_trip,
            false => LEADER_TIMEOUT,
        };
        let has_contact = is_sole_voter
            || last_contact
                .as_ref()
                .is_some_and(|instant| instant.elapsed() < contact_timeout);
        // openraft rejects commands outside the leader's lease. That starts up to one heartbeat interval
        // before its round trip, and must last for a caller's next retry.
        let config = self.raft.config();
        let max_round_trip =
            Duration::from_millis(config.election_timeout_max - 2 * config.heartbeat_interval);
        let has_leader =
            has_contact && monitor.has_leader() && !monitor.are_all_farther_than(max_round_trip);
        let has_applied_own_entry =
            (metrics.last_applied).is_some_and(|log_id| log_id.leader_id == ballot);

        status.term = compute_term(metrics);
        status.leader_index = has_leader.then_some(ballot.node_id as usize);
        status.successor_index =
            (monitor.get_successor(self.handle.get_now())).filter(|_| !has_leader);
        status.leading_term =
            (is_leader && has_leader && has_applied_own_entry && status.gate.is_open())
                .then_some(status.term);
        // Every call passes through the leader, so avoiding it would gain nothing.
        status.is_slow = !is_leader
            && (monitor.has_turned_slow() || monitor.is_catching_up(self.handle.get_now()));
        status.common_feature_version = (self.peers.list_members().iter())
            .map(|(_, peer)| peer.get_feature_version())
            .fold(FEATURE_VERSION, u32::min);
    }
}

/// openraft orders ballots by (term, node id), and two of them may win in one term.
fn compute_term(metrics: &RaftMetrics<TypeConfig>) -> u64 {
    // Until a membership with keys is committed, a replica that lacks it may lead next.
    let committed = metrics.committed_membership_config.membership();
    let node_id_limit = match committed.nodes().any(|(_, node)| node.is_some()) {
        true => NODE_ID_LIMIT,
        false => metrics.membership_config.nodes().count() as u64,
    };
    let ballot = metrics.vote.leader_id;
    ballot.term * node_id_limit + ballot.node_id
}

fn is_connected(peer: &PeerClient) -> bool {
    peer.data.is_connected() && peer.control.is_connected()
}

#[cfg(test)]
mod tests {
    use openraft::StoredMembership;

    use super::*;
    use crate::Peer;

    #[test]
    fn term_grows_with_the_first_membership_that_has_keys_only_once_it_is_committed() {
        let store =
            |membership: Membership| Arc::new(StoredMembership::new(None, (&membership).into()));
        let peers = [0, 1, 2].map(|byte| Peer {
            name: String::new(),
            address: String::new(),
            public_key: [byte; 32],
        });
        let mut metrics = RaftMetrics::<TypeConfig>::new_initial(1);
        metrics.vote.leader_id.term = 3;
        metrics.committed_membership_config = store(Membership::from_voter_ids(&[0, 1, 2]));
        metrics.membership_config = store(Membership::new(&peers, 1));
        assert_eq!(compute_term(&metrics), 10);
        metrics.committed_membership_config = metrics.membership_config.clone();
        assert_eq!(compute_term(&metrics), 3 * NODE_ID_LIMIT + 1);
    }
}
