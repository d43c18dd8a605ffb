//! Manifest files, and a node's durable record of the edition that it has accepted.

use std::{
    collections::{BTreeMap, HashSet},
    path::Path,
    sync::Arc,
};

use frostproof_protocol::{Hash, Manifest, ManifestDocument, PublicKey};
use serde::Deserialize;

use crate::{
    Error, Result,
    error::{ResultExt, ensure},
    files::{Access, read_file, read_optional_json, write_json},
    update::EditionSummary,
    validate_manifest,
    validation::validate_entries,
};

/// Room for about 100,000 groups of 15.
pub const MAX_MANIFEST_BYTES: u64 = 512 << 20;

/// The file that [`load_node_manifest`] keeps in a node's data directory.
pub const LOADED_EDITION_FILE_NAME: &str = "loaded-edition.json";
const KNOWN_GROUPS_FILE_NAME: &str = "known-groups.json";

pub fn load_manifest(path: impl AsRef<Path>) -> Result<Manifest> {
    let path = path.as_ref();
    let manifest = read_manifest(path)?;
    validate_manifest(&manifest).with_path(path)?;
    Ok(manifest)
}

pub fn save_manifest(path: impl AsRef<Path>, document: &ManifestDocument) -> Result<()> {
    write_json(path.as_ref(), Access::Public, document)
}

/// Checks only size and structure. The caller validates the entries that it relies on.
pub fn read_manifest(path: &Path) -> Result<Manifest> {
    Manifest::from_json(&read_file(path, Access::Public, MAX_MANIFEST_BYTES)?).with_path(path)
}

/// Loads a node's manifest, at its start or, with the `current` one, on a reload.
///
/// The manifest must pass [`crate::check_manifest_update`] against `current`, or else against the
/// edition that was last loaded with `data_directory`. Only new descriptors pay for the curve
/// checks. The caller holds the data directory's lock.
///
/// `accept` makes the role's own checks. The edition is recorded only if it succeeds, so a refused
/// edition keeps the node neither from restarting with the previous one nor from loading a correction.
pub fn load_node_manifest<T, E: From<Error>>(
    path: impl AsRef<Path>,
    data_directory: impl AsRef<Path>,
    current: Option<&Manifest>,
    accept: impl FnOnce(Arc<Manifest>) -> Result<T, E>,
) -> Result<T, E> {
    let (path, data_directory) = (path.as_ref(), data_directory.as_ref());
    let manifest = read_manifest(path)?;
    let summary = EditionSummary::new(&manifest);

    let record_path = data_directory.join(LOADED_EDITION_FILE_NAME);
    let recorded: Option<EditionSummary> = read_optional_json(&record_path, MAX_MANIFEST_BYTES)?;
    let current = current.map(EditionSummary::new);
    let validated_hashes = match current.as_ref().or(recorded.as_ref()) {
        Some(previous) => {
            previous.check_update(&summary).with_subject(format_args!(
                "{} cannot follow the edition in {}",
                path.display(),
                record_path.display()
            ))?;
            previous.descriptor_hashes.values().copied().collect()
        }
        None => check_known_groups(&manifest, data_directory).with_path(path)?,
    };
    validate_entries(&manifest, |group| {
        validated_hashes.contains(&group.descriptor_hash)
    })
    .with_path(path)?;
    let accepted = accept(Arc::new(manifest))?;
    if recorded.as_ref() != Some(&summary) {
        write_json(&record_path, Access::Public, &summary)?;
    }
    Ok(accepted)
}

/// Checks `manifest` against the record of release 0.1, if there is one, and returns its
/// descriptor hashes. The record has no group ids, so a replaced key shows as a deleted group.
fn check_known_groups(manifest: &Manifest, data_directory: &Path) -> Result<HashSet<Hash>> {
    #[derive(Default, Deserialize)]
    struct KnownGroups {
        serial: u64,
        /// By group key.
        descriptor_hashes: BTreeMap<PublicKey, Hash>,
    }
    let record_path = data_directory.join(KNOWN_GROUPS_FILE_NAME);
    let known: KnownGroups =
        read_optional_json(&record_path, MAX_MANIFEST_BYTES)?.unwrap_or_default();
    let serial = manifest.get_document().serial;
    ensure!(
        serial >= known.serial,
        "serial",
        "is {serial}, but {} records that this node has loaded serial {}",
        record_path.display(),
        known.serial
    );
    for (group_key, hash) in &known.descriptor_hashes {
        ensure!(
            manifest.get_group_by_hash(hash).is_some(),
            format_args!("the group with the key {group_key}"),
            "{} records it with the descriptor hash {hash}, which no group has now; a descriptor is immutable",
            record_path.display()
        );
    }
    Ok(known.descriptor_hashes.into_values().collect())
}
