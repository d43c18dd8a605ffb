//! The faults of the fault phase. Each ends by itself.

use std::time::Duration;

use frostproof_protocol::Role;
use frostproof_store::Command;
use frostproof_transport::LinkOptions;
use rand::RngExt;

use super::{
    network::{SocketIndex, get_remote_socket},
    node::{NodeEvent, NodeIndex, Process},
    plan::{choose_item, draw_delay, draw_duration},
    simulation::{Event, Simulation},
};

/// Exceeds the long deadline of a request.
const MAX_CLOCK_OFFSET_MS: u64 = 400 * 86_400_000;

impl Simulation {
    pub fn schedule_faults(&mut self) {
        for _ in 0..self.plan.fault_count {
            let delay = draw_delay(&mut self.rng, self.plan.heal_time);
            self.schedule_event(delay, Event::InjectFault);
        }
        if self.plan.has_lasting_partition {
            let delay = draw_delay(&mut self.rng, self.plan.heal_time / 2);
            self.schedule_event(delay, Event::StartLastingPartition);
        }
    }

    /// Random times would rarely fall between the steps of a case, which take milliseconds.
    pub fn trigger_fault(&mut self, proposed_command: &Command) {
        let probability = match proposed_command {
            Command::Authorized { .. }
            | Command::Finish { .. }
            | Command::FinishAt { .. }
            | Command::Tick { .. } => 0.15,
            _ => 0.8,
        };
        if self.plan.has_triggered_faults && self.rng.random_bool(probability) {
            let max_delay = self.plan.max_commit_delay + 2 * self.plan.max_link_delay;
            let delay = draw_delay(&mut self.rng, max_delay);
            self.schedule_event(delay, Event::InjectFault);
        }
    }

    pub fn inject_fault(&mut self) {
        let node = self.choose_node();
        if self.now > self.plan.heal_time || !self.nodes[node].is_running() {
            return;
        }
        let duration = self.draw_fault_duration();
        let name = match self.rng.random_range(0..11) {
            0 | 1 => {
                self.crash_node(node, duration);
                "crash"
            }
            2 => {
                for socket in self.list_open_sockets(node) {
                    let delay = self.draw_detection_delay();
                    self.cut_off_socket(get_remote_socket(socket), delay);
                }
                self.crash_node(node, duration);
                "power loss"
            }
            3 | 4 => {
                self.nodes[node].deferred_events = Some(Vec::new());
                self.schedule_event(duration, Event::Resume(node));
                let is_suspension = self.nodes[node].role == Role::Gateway && self.rng.random();
                self.nodes[node].suspended_at = is_suspension.then_some(self.now);
                if is_suspension { "suspension" } else { "pause" }
            }
            5 => {
                self.partition_node(node, duration);
                "partition"
            }
            6 => {
                for socket in self.choose_sockets(node) {
                    for socket in [socket, get_remote_socket(socket)] {
                        let delay = draw_delay(&mut self.rng, self.plan.max_link_delay);
                        self.cut_off_socket(socket, delay);
                    }
                }
                "link reset"
            }
            7 => {
                for socket in self.choose_sockets(node) {
                    let delay = self.draw_detection_delay();
                    let socket = choose_item(&mut self.rng, &[socket, get_remote_socket(socket)]);
                    self.cut_off_socket(socket, delay);
                    if self.rng.random() {
                        self.cut_off_socket(get_remote_socket(socket), duration);
                    }
                }
                "half-open link"
            }
            // A coordinator reads no wall clock.
            8 if self.nodes[node].role != Role::Coordinator => {
                // A member judges a job's token by its clock, so a larger error would make it faulty.
                let max_offset_ms = if self.job.is_some() && self.nodes[node].role == Role::Signer {
                    86_400_000
                } else {
                    MAX_CLOCK_OFFSET_MS
                };
                let offset = draw_duration(&mut self.rng, 100..max_offset_ms);
                self.nodes[node].clock_offset_ms =
                    offset.as_millis() as i64 * choose_item(&mut self.rng, &[-1, 1]);
                "clock jump"
            }
            9 if self.nodes[node].role == Role::Signer => {
                self.handle_node_event(node, NodeEvent::SetAuditLogAvailable(false));
                self.schedule_node_event(duration, node, NodeEvent::SetAuditLogAvailable(true));
                "blocked audit log"
            }
            _ => {
                let Some(leader) = self.log.leader else {
                    return;
                };
                self.depose_leader();
                self.schedule_election();
                return self.record_occurrence("fault: leader deposed", leader);
            }
        };
        if self.log.leader == Some(node) && !self.nodes[node].is_running() {
            self.schedule_election();
        }
        (self.conditions.disturbed_nodes).insert(self.nodes[node].name.to_string());
        let role = self.nodes[node].role;
        self.record_occurrence(&format!("fault: {name}, {role:?}"), node);
    }

    /// Each role is equally likely, and among the gateways the leader is preferred.
    fn choose_node(&mut self) -> NodeIndex {
        let gateway_count = self.plan.dealer.gateway_count;
        let first_signer = gateway_count + self.plan.dealer.coordinator_count;
        match (self.rng.random_range(0..9), self.log.leader) {
            (0 | 1, Some(leader)) => leader,
            (0..3, _) => self.rng.random_range(0..gateway_count),
            (3..6, _) => self.rng.random_range(gateway_count..first_signer),
            _ => self.rng.random_range(first_signer..self.nodes.len()),
        }
    }

    fn choose_sockets(&mut self, node: NodeIndex) -> Vec<SocketIndex> {
        let probability = choose_item(&mut self.rng, &[0.3, 1.0]);
        let mut sockets = self.list_open_sockets(node);
        sockets.retain(|_| self.rng.random_bool(probability));
        sockets
    }

    fn draw_fault_duration(&mut self) -> Duration {
        let max_ms = self.plan.max_fault_duration_ms;
        draw_duration(&mut self.rng, max_ms / 200..max_ms)
    }

    /// A write usually provokes a reset. Otherwise only the idle timeout ends the link.
    fn draw_detection_delay(&mut self) -> Duration {
        match self.rng.random_bool(0.01) {
            true => LinkOptions::default().idle_timeout,
            false => self.draw_fault_duration(),
        }
    }

    fn crash_node(&mut self, node: NodeIndex, duration: Duration) {
        if !matches!(self.nodes[node].process, Process::Gateway(_)) {
            let name = self.nodes[node].name.to_string();
            self.conditions.crashed_nodes.insert(name);
        }
        self.stop_node(node);
        if self.log.leader == Some(node) {
            self.depose_leader();
            self.schedule_election();
        }
        self.schedule_event(duration, Event::Restart(node));
    }

    /// Delays what the node sends, what it receives, or both, for some or all of its peers.
    fn partition_node(&mut self, node: NodeIndex, duration: Duration) {
        let directions = choose_item(&mut self.rng, &[0..1, 1..2, 0..2]);
        let probability = choose_item(&mut self.rng, &[0.5, 1.0]);
        for peer in 0..self.nodes.len() {
            if self.rng.random_bool(probability) {
                for route in &[(node, peer), (peer, node)][directions.clone()] {
                    self.network.partitions.insert(*route, self.now + duration);
                }
            }
        }
    }
}
