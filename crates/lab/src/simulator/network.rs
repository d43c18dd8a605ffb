//! The modelled transport. Like TCP, a connection delivers a prefix of its frames in order, and
//! each end learns of a failure on its own.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bytes::Bytes;
use frostproof_protocol::{PublicKey, Role};

use super::{
    node::{NodeEvent, NodeIndex},
    plan::{draw_delay, draw_duration},
    simulation::Simulation,
};

/// One end of a connection. The two ends have adjacent indexes, and the dialer's is even.
pub(super) type SocketIndex = usize;

#[derive(Default)]
pub(super) struct Network {
    pub sockets: Vec<Socket>,
    /// By sender and receiver: nothing arrives before this time.
    pub partitions: BTreeMap<(NodeIndex, NodeIndex), Duration>,
    /// By dialer and listener: no connection succeeds.
    pub severed_routes: BTreeSet<(NodeIndex, NodeIndex)>,
    /// The start and the routes of the lasting partition, also after its end.
    pub lasting_partition: Option<(Duration, BTreeSet<(NodeIndex, NodeIndex)>)>,
}

pub(super) struct Socket {
    pub node: NodeIndex,
    pub is_closed: bool,
    /// Nothing more arrives here, not even the peer's close.
    pub is_cut_off: bool,
    delay: Duration,
    last_arrival_time: Duration,
}

pub(super) fn get_remote_socket(socket: SocketIndex) -> SocketIndex {
    socket ^ 1
}

impl Network {
    pub fn get_peer(&self, socket: SocketIndex) -> NodeIndex {
        self.sockets[get_remote_socket(socket)].node
    }

    pub fn has_half_open_socket(&self) -> bool {
        (self.sockets.iter()).any(|socket| socket.is_cut_off && !socket.is_closed)
    }

    fn get_partition_end(&self, sender: NodeIndex, receiver: NodeIndex) -> Duration {
        (self.partitions.get(&(sender, receiver)).copied()).unwrap_or_default()
    }
}

impl Simulation {
    /// Signers dial all other roles, and coordinators dial the gateways. Two gateways share one link.
    pub fn start_dialers(&mut self, node: NodeIndex) {
        for peer in 0..self.nodes.len() {
            let is_dialer = match (self.nodes[node].role, self.nodes[peer].role) {
                (Role::Signer, Role::Coordinator | Role::Gateway)
                | (Role::Coordinator, Role::Gateway) => true,
                (Role::Gateway, Role::Gateway) => node > peer,
                _ => false,
            };
            if is_dialer {
                let delay = draw_duration(&mut self.rng, 1..20);
                self.schedule_node_event(delay, node, NodeEvent::Dial(peer));
            }
        }
    }

    pub fn dial_peer(&mut self, node: NodeIndex, peer: NodeIndex) {
        let partition_end = (self.network.get_partition_end(node, peer))
            .max(self.network.get_partition_end(peer, node));
        if !self.nodes[peer].is_running()
            || self.now < partition_end
            || self.network.severed_routes.contains(&(node, peer))
        {
            return self.schedule_redial(node, peer);
        }
        let delay = draw_delay(&mut self.rng, self.plan.max_link_delay);
        for node in [node, peer] {
            self.network.sockets.push(Socket {
                node,
                is_closed: false,
                is_cut_off: false,
                delay,
                last_arrival_time: self.now,
            });
        }
        let socket_count = self.network.sockets.len();
        for socket in socket_count - 2..socket_count {
            self.schedule_arrival(socket, NodeEvent::Connected(socket));
        }
    }

    /// Does what each role's driver does: the newest link of a peer replaces the others.
    pub fn accept_link(&mut self, socket: SocketIndex) {
        let (node, peer) = (
            self.network.sockets[socket].node,
            self.network.get_peer(socket),
        );
        let key = self.nodes[peer].key;
        if let Some(&previous) = self.nodes[node].links.get(&key) {
            self.record_occurrence("link: replaced while open", node);
            self.close_socket(previous.min(socket));
            if previous > socket {
                return;
            }
        }
        self.print_trace(format_args!(
            "{} connected to {}",
            self.nodes[node].name, self.nodes[peer].name
        ));
        self.nodes[node].links.insert(key, socket);
        self.report_link(node, key, true);
    }

    pub fn send_frame(&mut self, node: NodeIndex, peer_key: &PublicKey, frame: Bytes) {
        if let Some(&socket) = self.nodes[node].links.get(peer_key) {
            self.hash_trace((socket, &frame));
            let remote = get_remote_socket(socket);
            if self.plan.has_resource_limits {
                let (delay, peer) = (
                    self.transmit_frame(remote, frame.len()),
                    self.network.get_peer(socket),
                );
                self.schedule_node_event(delay, peer, NodeEvent::Frame(remote, frame));
            } else {
                self.schedule_arrival(remote, NodeEvent::Frame(remote, frame));
            }
        }
    }

    pub fn close_link(&mut self, node: NodeIndex, peer_key: &PublicKey) {
        if let Some(&socket) = self.nodes[node].links.get(peer_key) {
            self.record_occurrence("link: closed by the protocol", node);
            self.close_socket(socket);
        }
    }

    pub fn close_socket(&mut self, socket: SocketIndex) {
        if std::mem::replace(&mut self.network.sockets[socket].is_closed, true) {
            return;
        }
        let (node, peer) = (
            self.network.sockets[socket].node,
            self.network.get_peer(socket),
        );
        let remote = get_remote_socket(socket);
        self.schedule_arrival(remote, NodeEvent::Closed(remote));
        if socket.is_multiple_of(2) {
            self.schedule_redial(node, peer);
        }
        let key = self.nodes[peer].key;
        if self.nodes[node].links.get(&key) == Some(&socket) {
            self.print_trace(format_args!(
                "{} disconnected from {}",
                self.nodes[node].name, self.nodes[peer].name
            ));
            self.nodes[node].links.remove(&key);
            self.report_link(node, key, false);
        }
    }

    /// Drops everything on its way to `socket`. Its node notices after `detection_delay`.
    pub fn cut_off_socket(&mut self, socket: SocketIndex, detection_delay: Duration) {
        self.network.sockets[socket].is_cut_off = true;
        let node = self.network.sockets[socket].node;
        self.schedule_node_event(detection_delay, node, NodeEvent::LinkFailed(socket));
    }

    pub fn list_open_sockets(&self, node: NodeIndex) -> Vec<SocketIndex> {
        let sockets = self.network.sockets.iter().enumerate();
        sockets
            .filter(|(_, socket)| socket.node == node && !socket.is_closed)
            .map(|(index, _)| index)
            .collect()
    }

    fn schedule_redial(&mut self, node: NodeIndex, peer: NodeIndex) {
        let backoff = draw_duration(&mut self.rng, 25..800);
        self.schedule_node_event(backoff, node, NodeEvent::Dial(peer));
    }

    fn schedule_arrival(&mut self, socket: SocketIndex, event: NodeEvent) {
        let (node, sender) = (
            self.network.sockets[socket].node,
            self.network.get_peer(socket),
        );
        let send_time = self.now.max(self.network.get_partition_end(sender, node));
        let state = &mut self.network.sockets[socket];
        let jitter = draw_delay(&mut self.rng, state.delay / 2);
        state.last_arrival_time = (send_time + state.delay + jitter).max(state.last_arrival_time);
        let delay = state.last_arrival_time - self.now;
        self.schedule_node_event(delay, node, event);
    }
}
