//! Turns a copy of a replica's state into the first replica of a new cluster.

use std::sync::Arc;

use bytes::Bytes;

use crate::applier::Applier;
use crate::gate_record::GateRecord;
use crate::history::compute_incarnation_term;
use crate::log::{ENTRY_BATCH_BYTES, LogStore, Record};
use crate::membership::Membership;
use crate::storage::{LOG_DIRECTORY_NAME, check_cluster_id};
use crate::types::{
    Ballot, ClusterIdentity, CommandBatch, Entry, LogId, Payload, Vote, get_next_index,
};
use crate::{Error, ReplicaConfig, StateMachine};

/// Returns false if the log in `config.data_dir` is missing, or was found empty or damaged and has
/// not been copied from the peers since. A log that cannot be replayed is removed, so pass a copy.
pub fn has_complete_log(config: &ReplicaConfig) -> Result<bool, Error> {
    let log = match open_log(config) {
        Err(error) if error.kind() == std::io::ErrorKind::InvalidData => {
            std::fs::remove_dir_all(config.data_dir.join(LOG_DIRECTORY_NAME))?;
            return Ok(false);
        }
        result => result?,
    };
    Ok(GateRecord::is_disk_complete(
        &config.data_dir,
        &log.lock_index(),
    ))
}

fn open_log(config: &ReplicaConfig) -> std::io::Result<LogStore> {
    LogStore::open(
        &config.data_dir.join(LOG_DIRECTORY_NAME),
        config.settings.segment_bytes,
    )
}

/// Gives the state in `machine` a new incarnation and the members `config.peers`, so that no disk
/// of the old cluster can join it. Blocks.
///
/// It first applies the rest of the log in `config.data_dir`, if there is one, and then the result
/// of `create_commands`. An interrupted run leaves files that must be discarded. The new
/// incarnation's number exceeds `reported_incarnation`, the highest of the witnesses' checkpoints.
/// `incarnation_id` must be random.
pub async fn restore(
    config: &ReplicaConfig,
    machine: impl StateMachine,
    incarnation_id: u128,
    reported_incarnation: u64,
    create_commands: impl FnOnce() -> Vec<Bytes>,
) -> Result<(), Error> {
    config.validate()?;
    let log = open_log(config)?;
    let applier = Applier::open(machine)?;
    let log_identity = log.lock_index().metadata.identity;
    let no_cluster = || Error::IdentityMismatch("it holds no cluster".to_owned());
    let old_identity = (applier.get_applied_state().map(|state| state.identity))
        .or(log_identity)
        .ok_or_else(no_cluster)?;
    check_cluster_id(config, old_identity)?;
    if log_identity == Some(old_identity) {
        apply_remaining_entries(&log, &applier, old_identity).await?;
    } else if log_identity.is_some() {
        return Err(Error::IdentityMismatch(
            "its log and its state are of different incarnations, so the state lacks the log's \
             requests: use another gateway's directory or a backup"
                .to_owned(),
        ));
    }

    // An earlier manifest could make a stolen key a voter again.
    let membership = (applier.get_applied_state()).and_then(|state| state.get_membership());
    if let Some((_, membership)) = &membership
        && config.peers_serial < membership.serial
    {
        return Err(Error::InvalidConfig(format!(
            "the manifest has serial {}, but the cluster had reached serial {}: install the latest manifest on every gateway",
            config.peers_serial, membership.serial
        )));
    }

    let mut log_id = applier.get_applied_log_id().ok_or_else(no_cluster)?;
    let identity = ClusterIdentity {
        cluster_id: config.cluster_id,
        replica_count: config.peers.len() as u32,
        incarnation: incarnation_id,
    };
    let ballot = Ballot {
        // Signers and coordinators follow the highest term.
        term: compute_incarnation_term(log_id.ballot.term, reported_incarnation)
            .map_err(Error::InvalidConfig)?,
        node_id: config.node_index as u64,
    };
    let payloads = [
        Payload::Membership(Arc::new(Membership::new(
            &config.peers,
            config.peers_serial,
        ))),
        Payload::Commands(CommandBatch(Arc::new(create_commands()))),
    ];
    for payload in payloads {
        log_id = LogId {
            ballot,
            index: log_id.index + 1,
        };
        applier
            .apply_entries(identity, vec![Entry { log_id, payload }])
            .await?;
    }
    applier.persist_state()?;
    let gate = GateRecord::reset(&config.data_dir)?;
    let own_key = config.peers[config.node_index].public_key;
    gate.set_disk_key(own_key)?;
    // Even keys that the source lacks may have joined after the backup, and been stolen since.
    if config.peers.len() > 1 {
        gate.set_unconfirmed_peers(true)?;
    }
    Ok(log.write_records_blocking(&[
        Record::Reset {
            purged: Some(log_id),
        },
        Record::Vote(Vote {
            ballot,
            is_committed: false,
        }),
        Record::Identity(identity),
    ])?)
}

/// Any of them may have been acknowledged, and none was reported as not accepted.
async fn apply_remaining_entries(
    log: &LogStore,
    applier: &Applier,
    identity: ClusterIdentity,
) -> Result<(), Error> {
    loop {
        let applied = applier.get_applied_log_id();
        let next_index = get_next_index(applied);
        let entries = {
            let index = log.lock_index();
            if next_index < index.get_first_index() {
                return Err(Error::Damaged(format!(
                    "the state needs entry {next_index} next, but the log starts at entry {}",
                    index.get_first_index()
                )));
            }
            let is_continued =
                applied.is_none_or(|applied| index.get_log_id(applied.index) == Some(applied));
            if !is_continued || index.get_last_log_id() == applied {
                return Ok(());
            }
            LogStore::read_entries(&index, next_index..u64::MAX, ENTRY_BATCH_BYTES)
        };
        applier.apply_entries(identity, entries.await?).await?;
    }
}
