//! The replicated command log of the gateways: Raft (openraft), its durable log, snapshots, peer
//! RPC, and the boot gate that keeps a replica with an old or empty disk from losing commands.
//!
//! Commands and responses are opaque bytes. The crate knows nothing about signing, and depends on
//! no frostproof crate but `transport` and `flow`. `docs/internals/replication.md` describes the
//! design.
//!
//! - `replica` is the public handle, and `state_machine` the interface that the store implements.
//! - `proposals`, `commit` and `read_barrier` serve writes and reads, and `log` is the log on disk.
//! - `gate` is the boot gate. `catch_up` and `snapshot_transfer` copy what a replica lacks.
//! - `fork` keeps replicas that went back to before their cluster grew apart from that cluster.
//! - `failover` decides who leads, and `membership_change` adds and removes replicas.
//! - `rpc` sends requests to peers, and `server` answers theirs.
//!
//! `node` creates the parts and `tasks` runs them. Each part owns its state, and imports neither.

mod applier;
mod batch_pacer;
mod begin_term;
mod blocking;
mod byte_window;
mod catch_up;
mod commit;
mod compaction;
mod config;
mod entry_digest;
mod error;
mod failover;
mod fork;
mod gate;
mod gate_record;
mod headers;
mod heartbeat;
mod history;
#[cfg(feature = "bulk-load")]
mod import;
mod leader_report;
mod leader_router;
mod log;
mod log_pins;
mod membership;
mod membership_change;
mod membership_history;
mod node;
mod open_snapshots;
mod operator;
mod peer_table;
mod periodic_probes;
mod probe;
mod proposal_queue;
mod proposals;
mod purged_digests;
mod raft_network;
mod read_barrier;
mod relay;
mod repair;
mod replica;
mod restore;
mod revocation;
mod revoked_keys;
mod rpc;
mod server;
mod snapshot_parts;
mod snapshot_space;
mod snapshot_transfer;
mod stall_timer;
mod state_machine;
mod status;
mod storage;
#[cfg(test)]
mod storage_contract_tests;
mod tasks;
mod types;
#[cfg(test)]
mod upgrade_tests;
mod witnesses;

pub use config::{Header, HeaderVerifier, Peer, ReplicaConfig, ReplicaSettings};
pub use entry_digest::EntryDigests;
pub use error::{Error, PrepareError, ProposeError, ReadBarrierError};
pub use failover::Route;
pub use history::{BeginTerm, History, LogPosition, compute_incarnation_term};
#[cfg(feature = "bulk-load")]
pub use import::import_commands;
pub use operator::{OperatorClient, OperatorError};
pub use proposal_queue::{Committed, LeaderScope, ProposalClass};
pub use repair::{RepairError, ValueComparison};
pub use replica::Replica;
pub use restore::{has_complete_log, restore};
pub use rpc::messages::FEATURE_VERSION;
pub use state_machine::{
    AppliedPosition, MissingPart, SnapshotSink, SnapshotSource, StateMachine, ValueStore,
};
pub use status::{GateState, Status};
pub use storage::initialize;
pub use types::{LARGE_COMMAND_BYTES, MAX_COMMAND_BYTES};
pub use witnesses::{WitnessObjection, Witnesses};
