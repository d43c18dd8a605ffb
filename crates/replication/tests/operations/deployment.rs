//! A cluster whose list of replicas changes.

use std::collections::BTreeSet;

use frostproof_replication::{GateState, Peer, StateMachine};

use crate::cluster::{Cluster, wait_until};
use crate::support::get_node_name;

/// More machines than the cluster has members.
pub struct Deployment {
    pub cluster: Cluster,
    pub machines: Vec<Peer>,
    pub serial: u64,
}

impl Deployment {
    pub async fn launch(machine_count: usize, indexes: &[usize]) -> Self {
        let cluster = Cluster::new(machine_count);
        let machines = cluster.configs[0].peers.clone();
        let mut deployment = Self {
            cluster,
            machines,
            serial: 1,
        };
        deployment.publish_peers(indexes, indexes);
        deployment.cluster.initialize_node(indexes[0]).unwrap();
        deployment.start_voters(indexes).await;
        deployment
    }

    /// Gives the list `indexes` to the machines at `receiver_indexes`.
    pub fn publish_peers(&mut self, indexes: &[usize], receiver_indexes: &[usize]) {
        self.serial += 1;
        self.publish_peers_again(indexes, receiver_indexes);
    }

    /// Like `publish_peers`, and waits until replica 0 has applied a membership with the new serial.
    pub async fn commit_serial(&mut self, indexes: &[usize], receiver_indexes: &[usize]) {
        // No index, term or key in the applied position has the encoding of this serial.
        self.serial = u64::from_le_bytes(*b"a serial");
        self.publish_peers_again(indexes, receiver_indexes);
        let (machine, serial) = (self.cluster.get_machine(0), self.serial.to_le_bytes());
        wait_until("the entry with the new serial", || {
            let position = machine.get_applied_position().unwrap().unwrap();
            memchr::memmem::find(&position.metadata, &serial).is_some()
        })
        .await;
    }

    /// Like `publish_peers`, under the last serial.
    pub fn publish_peers_again(&mut self, indexes: &[usize], receiver_indexes: &[usize]) {
        let peers = Vec::from_iter(indexes.iter().map(|index| self.machines[*index].clone()));
        for &receiver in receiver_indexes {
            if let Some(node_index) = indexes.iter().position(|index| *index == receiver) {
                let config = &mut self.cluster.configs[receiver];
                (config.node_index, config.peers, config.peers_serial) =
                    (node_index, peers.clone(), self.serial);
            }
            if self.cluster.is_running(receiver) {
                self.cluster
                    .get_replica(receiver)
                    .set_peers(self.serial, peers.clone());
            }
        }
    }

    pub async fn start_voters(&mut self, indexes: &[usize]) {
        for &index in indexes {
            if !self.cluster.is_running(index) {
                self.cluster.start_node(index).await;
            }
        }
        let expected: BTreeSet<_> = indexes.iter().copied().map(get_node_name).collect();
        let has_voters = |index: &usize| {
            let status = self.cluster.get_status(*index);
            status.gate.is_open()
                && BTreeSet::from_iter(status.voter_names.values().cloned()) == expected
        };
        wait_until("voters", || indexes.iter().all(has_voters)).await;
    }
}

pub fn has_mismatch(gate: &GateState, text: &str) -> bool {
    matches!(gate, GateState::PeerMismatch { cause, .. } if cause.contains(text))
}
