//! A random partial partition that lasts until every request is finished (P2).
//!
//! It spares only the links between one gateway, one honest coordinator and t honest members of
//! each group. The links among the gateways belong to the modelled log.

use std::collections::BTreeSet;

use frostproof_protocol::Role;
use frostproof_transport::LinkOptions;
use rand::{RngExt, seq::SliceRandom};

use super::{
    network::get_remote_socket,
    node::NodeIndex,
    plan::{choose_item, draw_duration},
    simulation::Simulation,
};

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
        self.record_occurrence("fault: lasting partition", 0);
        self.print_trace(format_args!("severed {:?}", self.network.severed_routes));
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
