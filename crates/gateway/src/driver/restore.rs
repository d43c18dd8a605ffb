//! Restores a backup, or the directory of a stopped gateway, as a new cluster.

use std::{
    fs::{self, File, TryLockError},
    io,
    os::unix::fs::{DirBuilderExt, MetadataExt},
    path::Path,
    sync::Arc,
};

use anyhow::{Context, bail, ensure};
use frostproof_api::{create_admin_token_command, generate_token};
use frostproof_node::{get_unix_ms, lock_data_directory};
use frostproof_protocol::{Manifest, SigningKey};
use frostproof_provision::{load_signing_key, read_loaded_serial};
use frostproof_replication::{ReplicaConfig, SnapshotSource, StateMachine, Witnesses};
use frostproof_store::{
    BackupFile, BackupSummary, COMMAND_VERSION, Command, EditionCommands, SegmentMaintenance, Store,
};
use tokio::sync::watch;

use super::{
    archive_stores::ArchiveStores,
    backup_directory::report_damaged_state,
    restore_edition::{create_edition_commands, read_file_manifest, select_edition},
    retention::RUNNING_TIME_FILE_NAME,
    setup::{LOG_DIRECTORY_NAME, STATE_DIRECTORY_NAME, build_replica_config, list_peers},
    staging::{StagingDirectory, list_staging_directories},
    witness_links::WitnessLinks,
};
use crate::Config;

/// The log's name in the staging directory, once the restore lacks only the renames into `data_dir`.
const RESTORED_LOG_DIRECTORY_NAME: &str = "restored-log";

/// Creates a cluster from `source`, which is a backup or a stopped gateway's data directory.
/// Refuses its pending requests, and returns its only token, an admin token. Run it on one stopped gateway without data.
pub async fn restore_backup(
    config: &Config,
    source: &Path,
) -> anyhow::Result<(String, BackupSummary)> {
    restore_source(config, source, false).await
}

/// Like [`restore_backup`]. With `accepts_data_loss`, a directory need not have a complete log, nor
/// any source the data of each segment.
pub async fn restore_source(
    config: &Config,
    source: &Path,
    accepts_data_loss: bool,
) -> anyhow::Result<(String, BackupSummary)> {
    let data_dir = &config.data_dir;
    let _lock = lock_data_directory(data_dir)?;
    // The state is first: without its log it is still of the new cluster, and has no old token.
    let names = [STATE_DIRECTORY_NAME, LOG_DIRECTORY_NAME];
    for name in names {
        ensure!(
            !data_dir.join(name).try_exists()?,
            "{} is not empty: move it aside first",
            data_dir.display()
        );
    }
    let node_key = load_signing_key(&config.key_file)?;
    let file_manifest = read_file_manifest(config, &node_key)?;
    let mut replica_config = build_replica_config(
        config,
        &file_manifest,
        list_peers(&file_manifest),
        node_key.clone(),
    )?;
    let staging = StagingDirectory::create_in(data_dir)?;
    let [caller_uid, owner_uid] =
        [staging.get_path(), data_dir].map(|path| path.metadata().map(|metadata| metadata.uid()));
    check_user(caller_uid?, owner_uid?)?;
    let (incarnation_id, archive_stores) = (rand::random(), ArchiveStores::new(config));
    if source.is_dir() {
        archive_stores.inherit_stores(source)?;
    }
    let (archive, new_prefix) = (archive_stores.open_new_prefix(incarnation_id)?).unzip();
    let [state_directory, log_directory] = names.map(|name| staging.get_path().join(name));
    replica_config.data_dir = log_directory;
    let store = if source.is_dir() {
        let _source_lock = lock_source_directory(source)?;
        for name in names {
            if name == LOG_DIRECTORY_NAME && !source.join(name).try_exists()? {
                continue;
            }
            copy_directory(&source.join(name), &staging.get_path().join(name))
                .with_context(|| format!("cannot copy its directory {name}"))?;
        }
        // If the source has lost requests, the new cluster reuses their sequences.
        let running_time_path = replica_config.data_dir.join(RUNNING_TIME_FILE_NAME);
        if running_time_path.try_exists()? {
            fs::remove_file(running_time_path)?;
        }
        ensure!(
            frostproof_replication::has_complete_log(&replica_config)? || accepts_data_loss,
            "its log is missing, damaged or was being recovered, so it may lack acknowledged requests: \
             use another gateway's directory or a backup, or pass --accept-data-loss"
        );
        let mut store = Store::open_with_archive(&state_directory, archive)?;
        // Verifies the checksum of each record, and the totals.
        store.create_snapshot()?.write_to(&mut io::sink())?;
        let losses = (store.verify_segments()).context("cannot verify its segments")?;
        check_losses(&losses, accepts_data_loss)?;
        store
    } else {
        let mut store = Store::open_with_archive(&state_directory, archive)?;
        let lost_count = (BackupFile::open(source)
            .inspect(|backup| report_damaged_state(source, backup))
            .and_then(|backup| backup.restore_into(&mut store, accepts_data_loss)))
        .context("cannot read it as a complete backup")?;
        if lost_count > 0 {
            frostproof_node::eprintln!(
                "The backup lacks the data of {lost_count} segments. Their requests keep their ids, and cannot be read."
            );
        }
        store
    };

    let (reader, admin_token) = (store.get_reader(), generate_token());
    let manifest = select_edition(config, &node_key, &reader, file_manifest)?;
    let replica_config = ReplicaConfig {
        data_dir: replica_config.data_dir,
        ..build_replica_config(config, &manifest, list_peers(&manifest), node_key.clone())?
    };
    // Only the copy reads the objects, and so finds the damaged ones.
    let mut losses = Vec::new();
    let copy_result = SegmentMaintenance::new(&store).copy_missing_objects(&mut losses);
    check_losses(&losses, accepts_data_loss)?;
    if let Err(error) = copy_result {
        frostproof_node::eprintln!(
            "The new cluster still needs objects of the old one, and will try again to copy them: {error}"
        );
    }
    let mut edition_result = Ok(());
    let create_commands = || {
        let edition_commands =
            create_edition_commands(&reader, &manifest).unwrap_or_else(|error| {
                edition_result = Err(error);
                None
            });
        [
            Command::RaiseCommandVersion(COMMAND_VERSION),
            Command::AcceptLoss {
                unix_ms: Some(get_unix_ms()),
            },
            create_admin_token_command(&admin_token),
        ]
        .into_iter()
        .chain(
            edition_commands
                .into_iter()
                .flat_map(EditionCommands::into_sequence),
        )
        .map(|command| command.encode())
        .collect()
    };
    let reported_incarnation = ask_witnesses(config, &node_key, manifest.clone()).await?;
    frostproof_replication::restore(
        &replica_config,
        store,
        incarnation_id,
        reported_incarnation,
        create_commands,
    )
    .await?;
    edition_result?;
    // Before the command version allows editions, they reach no log.
    let serial = manifest.get_document().serial;
    if let Some(loaded_serial) = read_loaded_serial(source).filter(|loaded| *loaded > serial) {
        bail!(
            "the manifest has serial {serial}, but its gateway has loaded serial {loaded_serial}: install the latest manifest on every gateway"
        );
    }
    let summary = BackupSummary::read(&reader)?;
    // Closes the store.
    drop(reader);
    // Also if the installation fails, since the next start may complete it.
    if let Some(prefix) = new_prefix {
        prefix.keep_objects();
    }
    install_restored_directories(staging, data_dir)?;
    Ok((admin_token, summary))
}

/// `losses` has the cause for each lost segment.
fn check_losses(losses: &[io::Error], accepts_data_loss: bool) -> anyhow::Result<()> {
    if let Some(error) = losses.first() {
        let summary = format!(
            "{} segments are lost, and the first is this: {error}",
            losses.len()
        );
        ensure!(
            accepts_data_loss,
            "use another gateway's directory or a backup, or pass --accept-data-loss: {summary}"
        );
        frostproof_node::eprintln!("Continuing although {summary}");
    }
    Ok(())
}

fn install_restored_directories(staging: StagingDirectory, data_dir: &Path) -> anyhow::Result<()> {
    let [state, log, restored_log] = [
        STATE_DIRECTORY_NAME,
        LOG_DIRECTORY_NAME,
        RESTORED_LOG_DIRECTORY_NAME,
    ]
    .map(|name| staging.get_path().join(name));
    rename_durably(&log, &restored_log)?;
    let result = rename_durably(&state, &data_dir.join(STATE_DIRECTORY_NAME))
        .and_then(|()| rename_durably(&restored_log, &data_dir.join(LOG_DIRECTORY_NAME)));
    if result.is_err() && !state.exists() {
        staging.keep();
        return result.context(
            "the state is installed: repair the disk, start the gateway to complete the restore, and run `frostproof gateway recover-token`",
        );
    }
    Ok(result?)
}

/// Installs the log of a restore that was killed after it had installed the state. The caller holds
/// the lock of `data_dir`.
pub(super) fn finish_interrupted_restore(data_dir: &Path) -> io::Result<()> {
    let [state, log] = [STATE_DIRECTORY_NAME, LOG_DIRECTORY_NAME].map(|name| data_dir.join(name));
    if !state.try_exists()? || log.try_exists()? {
        return Ok(());
    }
    for staging in list_staging_directories(data_dir)? {
        let restored_log = staging.join(RESTORED_LOG_DIRECTORY_NAME);
        if restored_log.exists() && !staging.join(STATE_DIRECTORY_NAME).try_exists()? {
            tracing::warn!(
                "completing an interrupted restore; `frostproof gateway recover-token` prints an admin token"
            );
            return rename_durably(&restored_log, &log);
        }
    }
    Ok(())
}

fn rename_durably(source: &Path, target: &Path) -> io::Result<()> {
    fs::rename(source, target)?;
    File::open(std::path::absolute(target)?.with_file_name(""))?.sync_all()
}

/// An earlier manifest could make a stolen key a voter again, and the restored log lacks the editions
/// that followed it. Returns the highest incarnation of the witnesses' checkpoints.
async fn ask_witnesses(
    config: &Config,
    node_key: &SigningKey,
    manifest: Arc<Manifest>,
) -> anyhow::Result<u64> {
    let witnesses = WitnessLinks::new(node_key, &config.key_file, watch::channel(manifest).1);
    // A separate cluster may be prepared beside a running gateway, or on another machine. A checkpoint
    // that is missed here stops the restored cluster once it is reported.
    if let Err(error) = witnesses.collect_reports(node_key, config.listen).await {
        frostproof_node::eprintln!(
            "Cannot ask the signers and coordinators for their checkpoints on listen {}: {error}",
            config.listen
        );
    }
    witnesses
        .get_reported_incarnation()
        .map_err(anyhow::Error::msg)
}

/// The gateway's user could not write the files that root creates in its directory.
fn check_user(caller_uid: u32, owner_uid: u32) -> anyhow::Result<()> {
    ensure!(
        caller_uid != 0 || owner_uid == 0,
        "data_dir belongs to the user with uid {owner_uid}: run this command as that user, not as root"
    );
    Ok(())
}

/// A running gateway would change the files during their copy, and go on to acknowledge requests.
fn lock_source_directory(source: &Path) -> anyhow::Result<File> {
    let directory = File::open(source)?;
    match directory.try_lock_shared() {
        Err(TryLockError::WouldBlock) => {
            bail!("its gateway is running: stop it, or use `frostproof gateway backup`")
        }
        result => Ok(result.map(|()| directory)?),
    }
}

/// The copy is durable on return.
fn copy_directory(source: &Path, target: &Path) -> io::Result<()> {
    fs::DirBuilder::new().mode(0o700).create(target)?;
    for entry in fs::read_dir(source)? {
        let entry = entry?;
        let copy_path = target.join(entry.file_name());
        if entry.path().is_dir() {
            copy_directory(&entry.path(), &copy_path)?;
        } else {
            let mut copy = File::create(copy_path)?;
            io::copy(&mut File::open(entry.path())?, &mut copy)?;
            copy.sync_all()?;
        }
    }
    File::open(target)?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn start_completes_a_restore_whose_last_rename_failed() {
        let directory = tempfile::tempdir().unwrap();
        let (data_dir, log) = (directory.path(), directory.path().join(LOG_DIRECTORY_NAME));
        let staging = StagingDirectory::create_in(data_dir).unwrap();
        for name in [STATE_DIRECTORY_NAME, LOG_DIRECTORY_NAME] {
            fs::create_dir_all(staging.get_path().join(name).join("marker")).unwrap();
        }
        // A directory cannot replace a file.
        fs::write(&log, "").unwrap();
        install_restored_directories(staging, data_dir).unwrap_err();
        fs::remove_file(&log).unwrap();
        finish_interrupted_restore(data_dir).unwrap();
        assert!(log.join("marker").exists());
    }

    #[test]
    fn root_cannot_restore_into_the_directory_of_another_user() {
        assert!(check_user(0, 1000).is_err());
        for (caller_uid, owner_uid) in [(0, 0), (1000, 1000), (1000, 0)] {
            check_user(caller_uid, owner_uid).unwrap();
        }
    }
}
