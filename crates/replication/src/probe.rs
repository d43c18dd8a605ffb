//! Probes, which report a replica's vote and log, and spread the fences in both directions.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use tokio::time::timeout;

use crate::Error;
use crate::applier::Raft;
use crate::blocking::run_blocking;
use crate::config::ReplicaConfig;
use crate::gate::Marker;
use crate::gate_record::Fences;
use crate::headers::HeaderExchange;
use crate::history::{HISTORY_VERSION, History};
use crate::membership::PublicKey;
use crate::membership_history::{MembershipHistory, read_membership_history};
use crate::peer_table::{PeerTable, derive_header_key};
use crate::rpc::messages::Histories;
use crate::rpc::{DetailedProbe, LinkIdentity, PeerClient, ProbeResponse, Request, Response};
use crate::storage::Storage;
use crate::types::get_next_index;

/// Covers a handshake, two round trips and an fsync.
pub(crate) const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

/// Tells the peers what this replica's disk holds, and asks them the same.
pub(crate) struct Prober {
    pub storage: Arc<Storage>,
    pub peers: Arc<PeerTable>,
    pub headers: Arc<HeaderExchange>,
    pub marker: Arc<Marker>,
    pub raft: Arc<OnceLock<Raft>>,
    cluster_id: [u8; 32],
    /// With `configured_count`, the position in the list of a cluster whose log has no keys yet.
    configured_index: u32,
    configured_count: u32,
    boot_id: u128,
}

impl Prober {
    pub fn new(
        config: &ReplicaConfig,
        storage: Arc<Storage>,
        peers: Arc<PeerTable>,
        headers: Arc<HeaderExchange>,
        raft: Arc<OnceLock<Raft>>,
    ) -> Self {
        let boot_id = rand::random();
        let prober = Self {
            marker: Marker::open(config, &storage, boot_id),
            storage,
            peers,
            headers,
            raft,
            cluster_id: config.cluster_id,
            configured_index: config.node_index as u32,
            configured_count: config.peers.len() as u32,
            boot_id,
        };
        prober.update_peers();
        prober.publish_link_identity();
        prober
    }

    /// Call it after storing the cluster's identity or a fence, and after the commit of a term id.
    pub fn publish_link_identity(&self) {
        let identity = self.storage.log.lock_index().metadata.identity;
        let mut own_fences = self.storage.gate.get_record().fences;
        own_fences.retain(|fence| fence.key == self.peers.own_key);
        let link_identity = identity.map(|identity| LinkIdentity {
            incarnation: identity.incarnation,
            own_fences,
            membership_history: MembershipHistory::default(),
            history: self.get_histories().committed,
        });
        self.peers.dialer.link_identity.send_replace(link_identity);
        if let Some(identity) = identity {
            (self.peers.header_key).get_or_init(|| {
                derive_header_key(identity.incarnation)
                    .verifying_key()
                    .to_bytes()
            });
        }
    }

    /// Returns whether the last membership in the log has no voter but this replica.
    pub fn is_sole_voter(&self) -> bool {
        self.storage.get_membership().is_some_and(|membership| {
            let node_id = match membership.has_keys() {
                true => membership.find_node_id(&self.peers.own_key),
                false => Some(self.configured_index.into()),
            };
            (membership.voter_sets.iter().flatten()).all(|voter| Some(*voter) == node_id)
        })
    }

    pub fn is_fenced(&self, key: &PublicKey) -> bool {
        (self.storage.gate).is_fenced(key, self.peers.dialer.get_incarnation())
    }

    pub fn update_peers(&self) {
        self.peers.update(self.storage.get_membership());
    }

    pub fn answer_probe(&self) -> ProbeResponse {
        let index = self.storage.log.lock_index();
        let identity = index.metadata.identity;
        ProbeResponse {
            cluster_id: self.cluster_id,
            replica_count: identity
                .map_or(self.configured_count, |identity| identity.replica_count),
            node_index: self.configured_index,
            incarnation: identity.map(|identity| identity.incarnation),
            boot_id: self.boot_id,
            vote: index.metadata.vote,
            last_log_id: index.get_last_log_id(),
        }
    }

    pub fn probe_self(&self) -> DetailedProbe {
        DetailedProbe {
            summary: self.answer_probe(),
            membership: self.storage.get_membership(),
            record: self.storage.gate.get_record(),
        }
    }

    /// The answer includes everything that this replica will ever accept from the replicas in `fences`.
    pub async fn answer_detailed_probe(&self, fences: &Fences) -> Result<DetailedProbe, Error> {
        self.store_fences(fences).await?;
        if let Some(raft) = self.raft.get().filter(|_| !fences.is_empty()) {
            // Waits for the messages that are already in Raft's queue.
            let _ = raft.with_raft_state(|_| ()).await;
        }
        Ok(self.probe_self())
    }

    pub fn get_histories(&self) -> Histories {
        let mut committed = self.storage.applier.read_history(History::clone);
        let is_sole_voter = self.is_sole_voter();
        let memberships = read_membership_history(&self.storage, is_sole_voter);
        let index = self.storage.log.lock_index();
        let end_index = get_next_index(index.find_committed_log_id(is_sole_voter));
        index.extend_history(&mut committed, end_index);
        let mut logged = committed.clone();
        index.extend_history(&mut logged, u64::MAX);
        Histories {
            committed,
            logged,
            has_passed_gate: self.raft.get().is_some(),
            memberships,
        }
    }

    /// Returns `None` if the peer does not answer. One of release 0.3.0 has no term id.
    pub async fn fetch_histories(&self, client: &PeerClient) -> Option<Histories> {
        if client.get_feature_version() < HISTORY_VERSION {
            return client.data.is_connected().then(Histories::default);
        }
        match timeout(
            PROBE_TIMEOUT,
            client.data.call_on_current_link(Request::GetHistories),
        )
        .await
        {
            Ok(Ok(Response::Histories(histories))) => Some(*histories),
            _ => None,
        }
    }

    /// Fails if a new fence applies to this replica's own state.
    pub async fn store_fences(&self, fences: &Fences) -> Result<(), Error> {
        let gate = self.storage.gate.clone();
        let mut fences = fences - &gate.get_record().fences;
        if let Some(incarnation) = self.answer_probe().incarnation {
            fences.retain(|fence| {
                fence.incarnation == incarnation || fence.key == self.peers.own_key
            });
            if (fences.iter())
                .any(|fence| fence.incarnation == incarnation && fence.key == self.peers.own_key)
            {
                return Err(Error::DeclaredLost);
            }
        }
        if !fences.is_empty() {
            run_blocking(move || gate.update_record(|record| record.fences.extend(fences))).await?;
            self.publish_link_identity();
        }
        Ok(())
    }

    /// Returns `None` if the peer does not answer.
    pub async fn probe_peer(&self, client: &PeerClient) -> Result<Option<DetailedProbe>, Error> {
        let Ok(Some(probe)) = timeout(PROBE_TIMEOUT, self.send_probe(client)).await else {
            return Ok(None);
        };
        self.store_fences(&probe.record.fences).await?;
        self.storage.gate.lift_fences(
            &client.public_key,
            probe.summary.incarnation,
            &probe.record.fences,
        );
        if let Some(membership) = &probe.membership
            && self.answer_probe().can_join(&probe.summary)
        {
            self.peers.record_reported_members(membership);
        }
        Ok(Some(probe))
    }

    async fn send_probe(&self, client: &PeerClient) -> Option<DetailedProbe> {
        let fences = self.storage.gate.get_record().fences;
        match client.call(Request::DetailedProbe(fences)).await {
            Ok(Response::DetailedProbe(probe)) => Some(*probe),
            _ => None,
        }
    }
}
