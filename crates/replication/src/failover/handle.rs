//! The inputs that other tasks and threads give to the [`ClusterMonitor`].

use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::client_delays::CallRecorder;
use super::handover::HandoverCause;
use super::monitor::{ClusterMonitor, convert_to_us};
use crate::config::ReplicaConfig;
use crate::heartbeat::Heartbeat;
use crate::types::LogId;

/// What a client needs to select a replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Route {
    pub node_id: usize,
    /// Without queueing. Zero on the leader.
    pub leader_round_trip: Duration,
}

pub(crate) struct FailoverHandle {
    /// Apart from the monitor, so that a caller's thread that is preempted delays no heartbeat.
    pub(super) calls: Mutex<CallRecorder>,
    pub(super) monitor: Mutex<ClusterMonitor>,
    /// Makes the driver poll the monitor before its next tick.
    pub(super) poll_request: Notify,
    started_at: Instant,
}

impl FailoverHandle {
    pub fn new(config: &ReplicaConfig) -> Self {
        let settings = &config.settings;
        let timeout_range = settings.min_failure_timeout..=settings.max_failure_timeout;
        let mut monitor = ClusterMonitor::new(config.node_index, timeout_range);
        monitor.placement_report.preference_us = convert_to_us(settings.leader_preference);
        Self {
            calls: Mutex::default(),
            monitor: Mutex::new(monitor),
            poll_request: Notify::new(),
            started_at: Instant::now(),
        }
    }

    pub(super) fn get_now(&self) -> Duration {
        self.started_at.elapsed()
    }

    pub fn handle_heartbeat(&self, peer_index: usize, heartbeat: Heartbeat) {
        if (self.monitor.lock()).handle_heartbeat(self.get_now(), peer_index, heartbeat) {
            self.poll_request.notify_one();
        }
    }

    /// Call it before Raft starts.
    pub fn set_node_id(&self, node_id: usize) {
        self.monitor.lock().node_index = node_id;
    }

    pub fn is_reachable(&self, node_id: usize) -> bool {
        self.monitor.lock().is_reachable(node_id)
    }

    /// False for a peer that is silent, whose disk is full or blocked, or that reaches no majority.
    pub fn can_peer_lead(&self, node_id: usize) -> bool {
        (self.monitor.lock().get_peer_state(node_id)).is_some_and(|state| state.can_lead)
    }

    pub fn get_quorum_round_trip(&self) -> Duration {
        self.monitor.lock().quorum_round_trip
    }

    pub fn get_peer_last_log_id(&self, node_id: usize) -> Option<LogId> {
        self.monitor.lock().get_peer_state(node_id)?.last_log_id
    }

    pub fn handle_succession(&self, successor_index: usize) {
        self.monitor
            .lock()
            .handle_succession(self.get_now(), successor_index);
    }

    /// Returns this replica's node id and a request's expected wait under it, or `None` if it has resigned before.
    pub fn start_resignation(&self) -> Option<(usize, Duration)> {
        let mut monitor = self.monitor.lock();
        if monitor.is_stopping() {
            return None;
        }
        let mut waits = monitor.list_expected_waits().into_iter();
        let wait = waits.find_map(|(index, wait)| (index == monitor.node_index).then_some(wait));
        monitor.request_handover(HandoverCause::Shutdown);
        self.poll_request.notify_one();
        Some((monitor.node_index, wait.unwrap_or_default()))
    }

    pub fn request_handover(&self, cause: HandoverCause) {
        self.monitor.lock().request_handover(cause);
        self.poll_request.notify_one();
    }

    pub fn record_call(&self, client_round_trips: &[(usize, Duration)]) {
        self.calls.lock().record_call(client_round_trips);
    }

    pub fn get_route(&self, leader_index: usize) -> Option<Route> {
        let calls = self.calls.lock();
        Some(Route {
            node_id: calls.node_index,
            leader_round_trip: *calls.round_trips.get(&leader_index)?,
        })
    }

    pub fn set_signing_delay(&self, delay: Option<Duration>) {
        self.monitor.lock().placement_report.signing_delay_us = delay.map(convert_to_us);
    }

    pub fn set_follower_report(&self, report: Bytes) {
        self.monitor.lock().follower_report = report;
    }

    pub fn list_follower_reports(&self) -> Vec<(usize, Bytes)> {
        self.monitor.lock().list_follower_reports()
    }
}

impl std::fmt::Debug for FailoverHandle {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("FailoverHandle")
    }
}
