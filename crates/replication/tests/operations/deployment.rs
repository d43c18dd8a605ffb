//! A cluster whose list of replicas changes.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use frostproof_replication::{GateState, Header, HeaderVerifier, Peer, PrepareError, StateMachine};

use crate::cluster::{Cluster, limit_duration, wait_until};
use crate::support::get_node_name;

const SIGNATURE: &[u8] = b"signed";

/// Accepts what [`Deployment::sign_header`] returns.
#[derive(Debug)]
struct PrefixVerifier;

impl HeaderVerifier for PrefixVerifier {
    fn verify_header(&self, signed_header: &[u8]) -> Result<Header, String> {
        let fields = (signed_header.strip_prefix(SIGNATURE)).ok_or("invalid signature")?;
        let (serial, peers, stolen_keys) = borsh::from_slice(fields).unwrap();
        Ok(Header {
            serial,
            peers,
            stolen_keys,
        })
    }
}

/// More machines than the cluster has members.
pub struct Deployment {
    pub cluster: Cluster,
    pub machines: Vec<Peer>,
    pub serial: u64,
}

impl Deployment {
    pub async fn launch(machine_count: usize, indexes: &[usize]) -> Self {
        Self::launch_cluster(Cluster::new(machine_count), indexes).await
    }

    pub async fn launch_cluster(mut cluster: Cluster, indexes: &[usize]) -> Self {
        for config in &mut cluster.configs {
            config.header_verifier = Some(Arc::new(PrefixVerifier));
        }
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

    pub fn list_peers(&self, indexes: &[usize]) -> Vec<Peer> {
        Vec::from_iter(indexes.iter().map(|index| self.machines[*index].clone()))
    }

    /// Returns a header with the next serial.
    pub fn sign_header(&self, indexes: &[usize], stolen_indexes: &[usize]) -> Bytes {
        let stolen_keys = Vec::from_iter(
            stolen_indexes
                .iter()
                .map(|index| self.machines[*index].public_key),
        );
        let fields = borsh::to_vec(&(self.serial + 1, self.list_peers(indexes), stolen_keys));
        [SIGNATURE, &fields.unwrap()].concat().into()
    }

    /// Starts the machine at `index` with the list `indexes` under the next serial, which is not committed.
    pub async fn start_with_next_list(&mut self, index: usize, indexes: &[usize]) {
        let peers = self.list_peers(indexes);
        let config = &mut self.cluster.configs[index];
        config.node_index = indexes.iter().position(|other| *other == index).unwrap();
        (config.peers, config.peers_serial) = (peers, self.serial + 1);
        self.cluster.is_config_committed = false;
        self.cluster.start_node(index).await;
        self.cluster.is_config_committed = true;
    }

    /// Repeats the preparation of the next list at replica `index` while it is unavailable.
    pub async fn prepare_peers(&self, index: usize, indexes: &[usize]) -> Result<(), String> {
        let replica = self.cluster.get_replica(index);
        limit_duration("the preparation", async {
            loop {
                match replica
                    .prepare_members(self.serial + 1, self.list_peers(indexes))
                    .await
                {
                    Ok(()) => return Ok(()),
                    Err(PrepareError::NotReady(cause)) => return Err(cause),
                    Err(PrepareError::Unavailable(_)) => tokio::task::yield_now().await,
                }
            }
        })
        .await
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
        let peers = self.list_peers(indexes);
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
