//! The replicas that this one dials and accepts: the members in its log, and those of each list that is at least as new.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock, Weak};

use ed25519_dalek::SigningKey;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::config::{Peer, ReplicaConfig};
use crate::gate_record::GateRecord;
use crate::membership::{Membership, PeerList, PublicKey};
use crate::rpc::{PeerClient, PeerDialer};

/// Former replicas and backups yield this key too, so it grants no trust.
pub(crate) fn derive_header_key(incarnation: u128) -> SigningKey {
    let mut seed = [0; 32];
    seed[..16].copy_from_slice(b"frostproof/headr");
    seed[16..].copy_from_slice(&incarnation.to_le_bytes());
    SigningKey::from_bytes(&seed)
}

#[derive(Default)]
struct State {
    membership: Arc<Membership>,
    /// The newest membership that a peer has reported. The leader may be among its members only.
    reported: Arc<Membership>,
    /// On the leader, those of a list that is about to be committed.
    prepared_peers: Vec<Peer>,
    /// From the signed headers of peers, whose logs are ahead.
    signed_lists: Vec<PeerList>,
    clients: BTreeMap<PublicKey, Arc<PeerClient>>,
    /// Also the clients that only Raft or a sweep holds.
    live_clients: BTreeMap<PublicKey, Weak<PeerClient>>,
}

pub(crate) struct PeerTable {
    pub dialer: PeerDialer,
    pub own_key: PublicKey,
    pub own_name: String,
    /// The latest list that the application knows, committed or not. A sweep needs all its replicas.
    pub configured: watch::Sender<PeerList>,
    /// The list that the voters follow. `None` until the application has passed one.
    pub committed: watch::Sender<Option<PeerList>>,
    address_overrides: BTreeMap<String, String>,
    /// Set once the replica has an incarnation.
    pub header_key: OnceLock<PublicKey>,
    /// Supplies the keys until the log has them.
    pub initial_membership: Arc<Membership>,
    gate: Arc<GateRecord>,
    state: Mutex<State>,
}

impl PeerTable {
    pub fn new(config: &ReplicaConfig, dialer: PeerDialer, gate: Arc<GateRecord>) -> Self {
        (dialer.revoked_keys).send_modify(|keys| keys.configured.clone_from(&config.revoked_keys));
        Self {
            dialer,
            own_key: config.peers[config.node_index].public_key,
            own_name: config.peers[config.node_index].name.clone(),
            configured: watch::Sender::new(PeerList {
                serial: config.peers_serial,
                peers: config.peers.clone(),
            }),
            committed: watch::Sender::default(),
            address_overrides: config.peer_addresses.clone(),
            header_key: OnceLock::new(),
            initial_membership: Arc::new(Membership::new(&config.peers, 0)),
            gate,
            state: Mutex::default(),
        }
    }

    /// Dials and drops peers. `stored` is the last membership in the log.
    pub fn update(&self, stored: Option<Arc<Membership>>) {
        let membership = (stored.filter(|stored| stored.has_keys()))
            .unwrap_or_else(|| self.initial_membership.clone());
        self.state.lock().membership = membership.clone();
        let lists = self.list_known_lists();
        let (reported, prepared_peers) = {
            let state = self.state.lock();
            (state.reported.clone(), state.prepared_peers.clone())
        };
        // Under one serial, members are added as they answer, and those with lower ids were removed.
        let reported_peers = reported.members.iter().filter(|(node_id, _)| {
            (reported.serial, **node_id) >= (membership.serial, membership.next_node_id)
        });
        let newer_peers = (lists.iter())
            .filter(|list| list.serial >= membership.serial)
            .flat_map(|list| &list.peers)
            .chain(reported_peers.map(|(_, peer)| peer));
        // Of the entries with one key, the last counts.
        let peers: BTreeMap<_, _> = (prepared_peers
            .iter()
            .chain(newer_peers)
            .chain(membership.members.values()))
        .map(|peer| (peer.public_key, peer))
        .collect();
        let clients = (peers.into_iter())
            .filter(|(key, _)| *key != self.own_key)
            .map(|(key, peer)| (key, self.connect(peer)))
            .collect();
        self.state.lock().clients = clients;
    }

    /// Takes effect with the next `update`.
    pub fn set_prepared_peers(&self, peers: Vec<Peer>) {
        self.state.lock().prepared_peers = peers;
    }

    /// Takes effect with the next `update`.
    pub fn set_signed_lists(&self, lists: Vec<PeerList>) {
        self.state.lock().signed_lists = lists;
    }

    /// Returns the highest serial first.
    fn list_known_lists(&self) -> Vec<PeerList> {
        let mut lists = Vec::from_iter(self.committed.borrow().clone());
        lists.push(self.configured.borrow().clone());
        lists.extend(self.state.lock().signed_lists.clone());
        lists.sort_by_key(|list| Reverse(list.serial));
        lists
    }

    pub fn record_reported_members(&self, membership: &Arc<Membership>) {
        let reported = &mut self.state.lock().reported;
        if (membership.serial, membership.next_node_id) > (reported.serial, reported.next_node_id) {
            *reported = membership.clone();
        }
    }

    /// Returns the one client of `peer`. It prefers the operator's address, then those of the lists and
    /// the log. That of `peer` counts only for a key that none of them has.
    pub fn connect(&self, peer: &Peer) -> Arc<PeerClient> {
        let lists = self.list_known_lists();
        let State {
            membership,
            prepared_peers,
            live_clients,
            ..
        } = &mut *self.state.lock();
        let is_member = membership.find_node_id(&peer.public_key).is_some();
        let mut entries = Vec::from_iter(
            (prepared_peers.iter().filter(|_| !is_member))
                .chain(lists.iter().flat_map(|list| &list.peers))
                .chain(membership.members.values())
                .filter(|entry| entry.public_key == peer.public_key),
        );
        if entries.is_empty() {
            entries.push(peer);
        }
        let peer = entries[0];
        let mut addresses = Vec::from_iter(self.address_overrides.get(&peer.name).cloned());
        for entry in entries {
            if !addresses.contains(&entry.address) {
                addresses.push(entry.address.clone());
            }
        }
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
            || (self.state.lock().clients.contains_key(key)
                && !self.dialer.is_revoked(key)
                && !self.gate.has_unconfirmed_peers())
    }

    pub fn is_header_key(&self, key: &PublicKey) -> bool {
        self.header_key.get() == Some(key)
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
