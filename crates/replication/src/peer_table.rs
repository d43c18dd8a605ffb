//! The replicas that this one dials and accepts: the members in its log, and those of a list that is at least as new.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock, Weak};

use ed25519_dalek::SigningKey;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::config::{Peer, ReplicaConfig};
use crate::membership::{Membership, PublicKey};
use crate::rpc::{PeerClient, PeerDialer};

pub(crate) fn derive_notice_key(incarnation: u128) -> SigningKey {
    let mut seed = [0; 32];
    seed[..16].copy_from_slice(b"frostproof/notif");
    seed[16..].copy_from_slice(&incarnation.to_le_bytes());
    SigningKey::from_bytes(&seed)
}

#[derive(Clone, Debug, Default)]
pub(crate) struct PeerList {
    pub serial: u64,
    pub peers: Vec<Peer>,
}

impl PeerList {
    /// Returns how many of these replicas' disks may be stale or lost at once.
    pub fn get_minority_count(&self) -> usize {
        self.peers.len().saturating_sub(1) / 2
    }
}

#[derive(Default)]
struct State {
    membership: Arc<Membership>,
    /// The newest membership that a peer has reported. The leader may be among its members only.
    reported: Arc<Membership>,
    clients: BTreeMap<PublicKey, Arc<PeerClient>>,
    /// Also the clients that only Raft or a sweep holds.
    live_clients: BTreeMap<PublicKey, Weak<PeerClient>>,
}

pub(crate) struct PeerTable {
    pub dialer: PeerDialer,
    pub own_key: PublicKey,
    pub own_name: String,
    pub configured: watch::Sender<PeerList>,
    /// Supplies the keys until the log has them.
    pub initial_membership: Arc<Membership>,
    /// The public key of membership notices. Set once the replica has an incarnation.
    pub notice_key: OnceLock<PublicKey>,
    state: Mutex<State>,
}

impl PeerTable {
    pub fn new(config: &ReplicaConfig, dialer: PeerDialer) -> Self {
        (dialer.revoked_keys).send_modify(|keys| keys.configured.clone_from(&config.revoked_keys));
        Self {
            dialer,
            own_key: config.peers[config.node_index].public_key,
            own_name: config.peers[config.node_index].name.clone(),
            configured: watch::Sender::new(PeerList {
                serial: config.peers_serial,
                peers: config.peers.clone(),
            }),
            initial_membership: Arc::new(Membership::new(&config.peers, 0)),
            notice_key: OnceLock::new(),
            state: Mutex::default(),
        }
    }

    /// Dials and drops peers. `stored` is the last membership in the log.
    pub fn update(&self, stored: Option<Arc<Membership>>) {
        let membership = (stored.filter(|stored| stored.has_keys()))
            .unwrap_or_else(|| self.initial_membership.clone());
        self.state.lock().membership = membership.clone();
        let configured = self.configured.borrow().clone();
        let reported = self.state.lock().reported.clone();
        // Under one serial, members are added as they answer, and those with lower ids were removed.
        let reported_peers = reported.members.iter().filter(|(node_id, _)| {
            (reported.serial, **node_id) >= (membership.serial, membership.next_node_id)
        });
        let newer_peers = (configured.peers.iter())
            .filter(|_| configured.serial >= membership.serial)
            .chain(reported_peers.map(|(_, peer)| peer));
        let peers: BTreeMap<_, _> = (membership.members.values().chain(newer_peers))
            .map(|peer| (peer.public_key, peer))
            .collect();
        let clients = (peers.into_iter())
            .filter(|(key, _)| *key != self.own_key)
            .map(|(key, peer)| (key, self.connect(peer)))
            .collect();
        self.state.lock().clients = clients;
    }

    pub fn record_reported_members(&self, membership: &Arc<Membership>) {
        let reported = &mut self.state.lock().reported;
        if (membership.serial, membership.next_node_id) > (reported.serial, reported.next_node_id) {
            *reported = membership.clone();
        }
    }

    /// Returns the one client of `peer`. A configured address overrides that of `peer`, and the one in
    /// the log is dialed while it does not answer.
    pub fn connect(&self, peer: &Peer) -> Arc<PeerClient> {
        let configured = self.configured.borrow();
        let peer = (configured.peers.iter())
            .find(|other| other.public_key == peer.public_key)
            .unwrap_or(peer);
        let State {
            membership,
            live_clients,
            ..
        } = &mut *self.state.lock();
        let stored = (membership.members.values()).filter(|member| {
            member.public_key == peer.public_key && member.address != peer.address
        });
        let addresses = Vec::from_iter(
            [peer]
                .into_iter()
                .chain(stored)
                .map(|peer| peer.address.clone()),
        );
        if let Some(client) = live_clients.get(&peer.public_key).and_then(Weak::upgrade) {
            client.set_addresses(addresses);
            return client;
        }
        let client = Arc::new(PeerClient::connect(&self.dialer, peer, addresses));
        live_clients.retain(|_, client| client.strong_count() > 0);
        live_clients.insert(peer.public_key, Arc::downgrade(&client));
        client
    }

    pub fn get_membership(&self) -> Arc<Membership> {
        self.state.lock().membership.clone()
    }

    pub fn find_node_id(&self, key: &PublicKey) -> Option<usize> {
        Some(self.state.lock().membership.find_node_id(key)? as usize)
    }

    pub fn find_client(&self, key: &PublicKey) -> Option<Arc<PeerClient>> {
        self.state.lock().clients.get(key).cloned()
    }

    /// This replica's own key is that of its operator's commands.
    pub fn is_authorized(&self, key: &PublicKey) -> bool {
        *key == self.own_key
            || (self.state.lock().clients.contains_key(key) && !self.dialer.is_revoked(key))
    }

    pub fn is_notice_key(&self, key: &PublicKey) -> bool {
        self.notice_key.get() == Some(key)
    }

    /// Returns `None` for this replica.
    pub fn get_member(&self, node_id: usize) -> Option<Arc<PeerClient>> {
        self.find_client(
            &self
                .get_membership()
                .members
                .get(&(node_id as u64))?
                .public_key,
        )
    }

    /// Returns the other voters and learners, with their node ids.
    pub fn list_members(&self) -> Vec<(usize, Arc<PeerClient>)> {
        (self.get_membership().members.iter())
            .filter_map(|(node_id, peer)| {
                Some((*node_id as usize, self.find_client(&peer.public_key)?))
            })
            .collect()
    }

    pub fn list_clients(&self) -> Vec<Arc<PeerClient>> {
        self.state.lock().clients.values().cloned().collect()
    }
}
