//! A random partial partition that lasts until every request is finished (P2).
//!
//! It spares only the links between one gateway, one honest coordinator and t honest members of
//! each group. The links among the gateways belong to the modelled log.

use std::{collections::BTreeSet, time::Duration};

use frostproof_protocol::Role;
use frostproof_transport::LinkOptions;
use rand::{RngExt, seq::SliceRandom};

use super::{
    network::get_remote_socket,
    node::NodeIndex,
    plan::{choose_item, draw_duration},
    simulation::{Simulation, to_unix_ms},
};
use crate::check::DeliveryException;

/// The time to notice a silent peer, and to confirm that a follower reaches it.
const ROUTE_SETUP_TIME: Duration = Duration::from_secs(3);

impl Simulation {
    pub fn start_lasting_partition(&mut self) {
        let spared_nodes = self.choose_spared_nodes();
        let probability = choose_item(&mut self.rng, &[0.3, 0.6, 0.9]);
        let max_detection_ms = LinkOptions::default().idle_timeout.as_millis() as u64;
        // A node dials only nodes with lower indexes.
        for dialer in 0..self.nodes.len() {
            for listener in 0..dialer {
                let is_spared = spared_nodes.contains(&dialer) && spared_nodes.contains(&listener);
                if !is_spared && self.rng.random_bool(probability) {
                    self.network.severed_routes.insert((dialer, listener));
                }
            }
            for socket in self.list_open_sockets(dialer) {
                if self
                    .network
                    .severed_routes
                    .contains(&(dialer, self.network.get_peer(socket)))
                {
                    let ends = choose_item(&mut self.rng, &[0..1, 1..2, 0..2, 0..2]);
                    for end in &[socket, get_remote_socket(socket)][ends] {
                        let delay = draw_duration(&mut self.rng, 100..max_detection_ms);
                        self.cut_off_socket(*end, delay);
                    }
                }
            }
        }
        self.network.lasting_partition = Some((self.now, self.network.severed_routes.clone()));
        self.record_occurrence("fault: lasting partition", 0);
        self.print_trace(format_args!("severed {:?}", self.network.severed_routes));
    }

    /// Returns each term's nodes whose route to the leader is severed. Their links can stay half-open
    /// after the partition's end.
    pub fn list_delivery_exceptions(&self) -> Vec<DeliveryException> {
        let Some((partition_start, routes)) = &self.network.lasting_partition else {
            return Vec::new();
        };
        let is_severed = |a: NodeIndex, b: NodeIndex| routes.contains(&(a.max(b), a.min(b)));
        let mut exceptions = Vec::new();
        for (index, &(term_start, leader)) in self.log.term_starts.iter().enumerate() {
            let start = term_start.max(*partition_start);
            let end = (self.log.term_starts.get(index + 1)).map_or(self.now, |next| next.0);
            for node in (0..self.nodes.len()).filter(|node| is_severed(*node, leader)) {
                let has_follower = (0..self.nodes.len()).any(|other| {
                    self.nodes[other].role == Role::Gateway
                        && !is_severed(node, other)
                        && !is_severed(other, leader)
                });
                let routed_at = match has_follower {
                    true => end.min(start + ROUTE_SETUP_TIME),
                    false => end,
                };
                let spans = [(start..routed_at, false), (routed_at..end, true)];
                let spans = spans.into_iter().filter(|(span, _)| !span.is_empty());
                exceptions.extend(spans.map(|(span, is_forwarded)| DeliveryException {
                    node_key: self.nodes[node].key,
                    unix_ms: to_unix_ms(span.start)..to_unix_ms(span.end) + 1,
                    is_forwarded,
                }));
            }
        }
        exceptions
    }

    fn choose_spared_nodes(&mut self) -> BTreeSet<NodeIndex> {
        let is_honest = |node: &NodeIndex| {
            (self.behaviors.iter()).all(|entry| {
                entry.node != self.nodes[*node].name || entry.behavior.get_name() == "slow"
            })
        };
        let mut honest_nodes = Vec::from_iter((0..self.nodes.len()).filter(is_honest));
        honest_nodes.shuffle(&mut self.rng);
        let find_node = |role| {
            honest_nodes
                .iter()
                .find(|node| self.nodes[**node].role == role)
        };
        let members = self.manifest.get_groups().values().flat_map(|group| {
            (honest_nodes.iter())
                .filter(|node| {
                    group
                        .descriptor
                        .find_operator(&self.nodes[**node].key)
                        .is_some()
                })
                .take(group.descriptor.threshold.into())
        });
        let registry_nodes = [Role::Gateway, Role::Coordinator]
            .into_iter()
            .filter_map(find_node);
        registry_nodes.chain(members).copied().collect()
    }
}
