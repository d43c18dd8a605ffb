//! The configuration of one replica.

use std::collections::{BTreeMap, HashSet};
use std::fmt::Debug;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use ed25519_dalek::SigningKey;
use frostproof_flow::{MAX_ROUND_TRIP, WIDE_AREA_ROUND_TRIP};
use frostproof_transport::LinkOptions;
use openraft::SnapshotPolicy;

use crate::Error;
use crate::witnesses::Witnesses;

const MIN_SEGMENT_BYTES: u64 = 16 << 10;

/// A silent link is dialed again after this long, since TCP's retransmissions back off without limit.
const LINK_TIMEOUT: Duration = Duration::from_secs(3);
/// TCP, TLS and the hello take three round trips. The fourth covers one retransmission.
const HANDSHAKE_TIMEOUT: Duration = MAX_ROUND_TRIP.saturating_mul(4);
/// After this long without a Raft message, the status names no leader, whatever the heartbeats say.
/// It covers the longest round trip and two retransmissions.
pub(crate) const LEADER_TIMEOUT: Duration =
    MAX_ROUND_TRIP.saturating_add(WIDE_AREA_ROUND_TRIP.saturating_mul(2));

/// One replica of the cluster.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Peer {
    pub name: String,
    /// `host:port` of the peer's replication listener.
    pub address: String,
    pub public_key: [u8; 32],
}

/// What a signed header proves. It need not have been committed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Header {
    pub serial: u64,
    pub peers: Vec<Peer>,
    pub stolen_keys: Vec<[u8; 32]>,
}

pub trait HeaderVerifier: Debug + Send + Sync {
    /// Fails, with the cause, unless the authority over this cluster's replicas has signed the header. May block.
    fn verify_header(&self, signed_header: &[u8]) -> Result<Header, String>;
}

#[derive(Clone, Debug)]
pub struct ReplicaConfig {
    /// A directory for this crate's files only. It is created if it is missing.
    pub data_dir: PathBuf,
    /// The index of this replica in `peers`.
    pub node_index: usize,
    /// The latest known list of replicas, including this one. The boot gate waits for all of them.
    /// It need not be committed, so only `Replica::set_peers` changes the membership.
    pub peers: Vec<Peer>,
    /// Increases with every change to `peers`.
    pub peers_serial: u64,
    /// No request or response of these keys counts, even while they are members.
    pub revoked_keys: Vec<[u8; 32]>,
    /// Addresses that are dialed in preference to the listed ones, by the peer's name.
    pub peer_addresses: BTreeMap<String, String>,
    /// Without one, signed headers are ignored.
    pub header_verifier: Option<Arc<dyn HeaderVerifier>>,
    pub listen: SocketAddr,
    pub signing_key: SigningKey,
    pub cluster_id: [u8; 32],
    /// Without them, a rollback of a majority of the disks is not detected.
    pub witnesses: Option<Arc<dyn Witnesses>>,
    /// A file that outlasts the process, and does not go back in time with `data_dir`, as one in a tmpfs.
    /// Without it, a restart waits for dead peers unless a leader lets the replica in.
    pub marker_file: Option<PathBuf>,
    /// The state cannot apply its next entry, and any peer whose [`ValueStore`](crate::ValueStore) has a
    /// value for this key is past that entry. The boot gate installs the snapshot of such a peer. If it cannot,
    /// the replica takes part with the old state.
    pub outdated_state_key: Option<Bytes>,
    pub settings: ReplicaSettings,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReplicaSettings {
    /// A peer that sends no heartbeat for this long, plus its round trip, counts as failed.
    pub min_failure_timeout: Duration,
    /// The failure timeout grows up to this value while a peer's heartbeats are irregular. Setting
    /// both alike fixes it, which suits only dedicated machines (`journal/decisions/failure-detection.md`).
    /// On a link whose round trip does not fit into this range, the limit is two round trips.
    pub max_failure_timeout: Duration,
    /// Raft's own timer starts a pre-vote after 1.42 to 2 times this long without contact from the
    /// leader. It covers a leader whose Raft task is blocked.
    /// A leader accepts no command if the round trip to its majority is longer than this.
    pub leader_lease: Duration,
    /// This replica leads unless requests would wait less under another by more than this.
    pub leader_preference: Duration,
    /// How long a proposal or read barrier is retried.
    pub request_timeout: Duration,
    /// The length of the log that is kept after it was applied.
    pub retained_log_bytes: u64,
    /// The leader keeps the log up to this length for a lagging peer, which then needs no snapshot.
    pub max_log_bytes: u64,
    /// The size of a log file.
    pub segment_bytes: u64,
    /// With less free space in `data_dir`, the replica stores no further commands.
    pub reserved_disk_bytes: u64,
}

impl Default for ReplicaSettings {
    fn default() -> Self {
        Self {
            min_failure_timeout: Duration::from_millis(50),
            max_failure_timeout: Duration::from_millis(500),
            leader_lease: Duration::from_millis(1200),
            leader_preference: Duration::ZERO,
            request_timeout: Duration::from_secs(5),
            retained_log_bytes: 128 << 20,
            max_log_bytes: 1 << 30,
            segment_bytes: 8 << 20,
            reserved_disk_bytes: 0,
        }
    }
}

impl ReplicaSettings {
    pub(crate) fn build_link_options(&self) -> LinkOptions {
        LinkOptions {
            max_frame_bytes: 16 << 20,
            idle_timeout: LINK_TIMEOUT,
            handshake_timeout: HANDSHAKE_TIMEOUT,
            is_replication: true,
            min_reconnect_backoff: Duration::from_millis(20),
            max_reconnect_backoff: Duration::from_millis(200),
            ..LinkOptions::default()
        }
    }

    pub(crate) fn build_raft_config(&self) -> Result<openraft::Config, Error> {
        let lease_ms = self.leader_lease.as_millis() as u64;
        let config = openraft::Config {
            // openraft's lease is `election_timeout_max`, and the election timeout follows it.
            election_timeout_min: lease_ms * 5 / 12,
            election_timeout_max: lease_ms,
            heartbeat_interval: lease_ms / 26,
            enable_pre_vote: Some(true),
            // The boot gate makes a reverted log safe. A restarted leader has no claim to lead.
            allow_log_reversion: Some(true),
            enable_leader_restore: Some(false),
            // `compaction` decides both, by size.
            snapshot_policy: SnapshotPolicy::Never,
            max_in_snapshot_log_to_keep: u64::MAX,
            max_payload_entries: 2048,
            backoff: Some("10ms 20ms ...200ms".to_owned()),
            ..openraft::Config::default()
        };
        config.validate().map_err(|error| {
            Error::InvalidConfig(format!("leader_lease of {lease_ms} ms: {error}"))
        })
    }
}

impl ReplicaConfig {
    pub(crate) fn validate(&self) -> Result<(), Error> {
        let Self {
            node_index,
            peers,
            settings,
            ..
        } = self;
        let reject = |message: String| Err(Error::InvalidConfig(message));
        let Some(own_peer) = peers.get(*node_index) else {
            return reject(format!(
                "node_index is {node_index}, but peers has {} entries",
                peers.len()
            ));
        };
        if own_peer.public_key != self.signing_key.verifying_key().to_bytes() {
            return reject(format!(
                "signing_key does not match the public_key of peer {}",
                own_peer.name
            ));
        }
        let mut public_keys = HashSet::new();
        if let Some(peer) = peers
            .iter()
            .find(|peer| !public_keys.insert(peer.public_key))
        {
            return reject(format!(
                "peer {} repeats the public_key of another peer",
                peer.name
            ));
        }
        if settings.segment_bytes < MIN_SEGMENT_BYTES {
            return reject(format!(
                "segment_bytes is {}, expected at least {MIN_SEGMENT_BYTES}",
                settings.segment_bytes
            ));
        }
        if settings.max_failure_timeout < settings.min_failure_timeout {
            return reject(format!(
                "max_failure_timeout is {:?}, expected at least min_failure_timeout ({:?})",
                settings.max_failure_timeout, settings.min_failure_timeout
            ));
        }
        if settings.max_log_bytes < settings.retained_log_bytes {
            return reject(format!(
                "max_log_bytes is {}, expected at least retained_log_bytes ({})",
                settings.max_log_bytes, settings.retained_log_bytes
            ));
        }
        settings.build_raft_config().map(drop)
    }
}
