//! Loads a history into a new cluster without replicating it, for benchmarks of large states.

use std::sync::Arc;

use bytes::Bytes;

use crate::log::LogStore;
use crate::storage::Storage;
use crate::types::{CommandBatch, Entry, LogId, Payload, get_next_index};
use crate::{Error, ReplicaConfig, StateMachine};

/// Applies each of `batches` as one committed entry, and purges the log up to the last one, so
/// that an empty peer receives the commands in a snapshot.
///
/// Run it after [`initialize`](crate::initialize), on the same replica, before its first start.
pub async fn import_commands(
    config: &ReplicaConfig,
    machine: impl StateMachine,
    batches: impl Iterator<Item = Vec<Bytes>>,
) -> Result<(), Error> {
    config.validate()?;
    let storage = Storage::open(config, machine).await?;
    let (identity, mut log_id, initial_entries) = {
        let index = storage.log.lock_index();
        let (Some(identity), Some(vote), Some(log_id)) = (
            index.metadata.identity,
            index.metadata.vote,
            index.get_last_log_id(),
        ) else {
            return Err(Error::NotInitialized(config.data_dir.clone()));
        };
        // After an election, a peer may hold other entries at the same indexes.
        if vote.ballot.term > 0 {
            return Err(Error::AlreadyStarted(config.data_dir.clone()));
        }
        let range = get_next_index(storage.applier.get_applied_log_id())..log_id.index + 1;
        let entries = LogStore::read_entries(&index, range, u64::MAX);
        (identity, log_id, entries)
    };
    let applier = &storage.applier;
    applier
        .apply_entries(identity, initial_entries.await?)
        .await?;
    let payloads = batches.map(|commands| Payload::Commands(CommandBatch(Arc::new(commands))));
    // The blank entry moves the state past the log even if there is no batch.
    for payload in payloads.chain([Payload::Blank]) {
        log_id = LogId {
            index: log_id.index + 1,
            ..log_id
        };
        applier
            .apply_entries(identity, vec![Entry { log_id, payload }])
            .await?;
    }
    storage.align_log().await?;
    storage.log.release_directory_lock();
    Ok(())
}
