//! Decides between the edition of a restore's source and the `manifest` file.

use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use frostproof_protocol::{Manifest, SigningKey};
use frostproof_provision::{
    ManifestUpdate, read_loaded_serial, read_node_manifest, validate_manifest_update,
};
use frostproof_store::{EditionCommands, StoreReader};

use super::{edition_files::EditionFiles, setup::load_replica_config};
use crate::{Config, Edition};

/// Adds no record to an empty `data_dir`, which would refuse another content with the same serial.
pub(super) fn read_file_manifest(
    config: &Config,
    node_key: &SigningKey,
) -> anyhow::Result<Arc<Manifest>> {
    Ok(match read_loaded_serial(&config.data_dir) {
        Some(_) => load_replica_config(config, node_key)?.0,
        None => read_node_manifest(&config.manifest, &config.data_dir)?,
    })
}

/// Returns the edition in `reader` unless `file_manifest` follows it, and records the result in `data_dir`.
pub(super) fn select_edition(
    config: &Config,
    node_key: &SigningKey,
    reader: &StoreReader,
    file_manifest: Arc<Manifest>,
) -> anyhow::Result<Arc<Manifest>> {
    let (files, serial) = (
        EditionFiles::new(config),
        file_manifest.get_document().serial,
    );
    let record_file = || load_replica_config(config, node_key).map(|_| file_manifest.clone());
    let Some(head) =
        (reader.get_edition_head()).filter(|head| head.digest != file_manifest.get_digest())
    else {
        return record_file();
    };
    let committed = Edition::from_committed(reader, &[&file_manifest], files.load_registry_keys());
    if head.serial < serial {
        // One that does not verify may be forged, and the file is then the way to replace it.
        if let Ok(committed) = committed {
            validate_manifest_update(&committed.manifest, &file_manifest).with_context(|| {
                format!(
                    "the manifest has serial {serial}, but cannot follow the cluster's serial {}: install the published manifest",
                    head.serial
                )
            })?;
        }
        frostproof_node::eprintln!(
            "Using the manifest file, whose serial {serial} is later than the source's {}. Publish that edition afterwards.",
            head.serial
        );
        return record_file();
    }
    let describe_conflict = || describe_conflict(serial, head.serial);
    let committed = committed.with_context(describe_conflict)?;
    if head.serial > serial {
        return files.record_edition(&ManifestUpdate {
            current: record_file()?,
            delivered: Some(committed.manifest),
            is_incremental: committed.signatures.records.is_some(),
        });
    }
    // The file is a build that was never published. If it lists other gateways, the operator may not want
    // the cluster's, which could still run.
    ensure!(
        committed.manifest.get_document().gateways == file_manifest.get_document().gateways,
        describe_conflict()
    );
    let update = ManifestUpdate {
        current: committed.manifest.clone(),
        delivered: Some(committed.manifest),
        is_incremental: false,
    };
    let manifest = files
        .record_edition(&update)
        .with_context(describe_conflict)?;
    // Otherwise a start would prefer the file.
    files.mark_copy_as_committed()?;
    frostproof_node::eprintln!(
        "Ignoring the manifest file, since the cluster had committed another content with serial {serial}."
    );
    Ok(manifest)
}

/// Returns the commands that commit `manifest`, unless the source has. Its log may end with an edition
/// that its state lacked.
pub(super) fn create_edition_commands(
    reader: &StoreReader,
    manifest: &Arc<Manifest>,
) -> anyhow::Result<Option<EditionCommands>> {
    let serial = manifest.get_document().serial;
    if let Some(head) = (reader.get_edition_head())
        .filter(|head| head.serial >= serial && head.digest != manifest.get_digest())
    {
        bail!(describe_conflict(serial, head.serial));
    }
    Ok(Edition::from(manifest.clone()).create_commands(reader, Some(manifest))?)
}

fn describe_conflict(serial: u64, committed_serial: u64) -> String {
    match committed_serial == serial {
        true => format!(
            "the manifest has serial {serial}, but the cluster had committed another content with that serial: \
             empty data_dir, and install the published manifest or a later edition on every gateway"
        ),
        false => format!(
            "the manifest has serial {serial}, but the cluster had reached serial {committed_serial}: install the latest manifest on every gateway"
        ),
    }
}
