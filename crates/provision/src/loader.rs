//! Manifest files, and a node's durable record of the descriptors that it has accepted.

use std::{collections::BTreeMap, path::Path, sync::Arc};

use frostproof_protocol::{Hash, Manifest, ManifestDocument, PublicKey};
use serde::{Deserialize, Serialize};

use crate::{
    Error, Result, check_manifest_update,
    error::{ResultExt, ensure},
    files::{Access, FILE_VERSION, read_file, read_versioned_json, write_json},
    validate_manifest,
    validation::validate_entries,
};

/// Room for about 100,000 groups of 15.
pub const MAX_MANIFEST_BYTES: u64 = 512 << 20;

/// The file that [`load_node_manifest`] keeps in a node's data directory.
pub const KNOWN_GROUPS_FILE_NAME: &str = "known-groups.json";

#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct KnownGroups {
    version: u32,
    serial: u64,
    /// By group key. An entry is never removed.
    descriptor_hashes: BTreeMap<PublicKey, Hash>,
}

pub fn load_manifest(path: impl AsRef<Path>) -> Result<Manifest> {
    let path = path.as_ref();
    let manifest = read_manifest(path)?;
    validate_manifest(&manifest).with_path(path)?;
    Ok(manifest)
}

pub fn save_manifest(path: impl AsRef<Path>, document: &ManifestDocument) -> Result<()> {
    write_json(path.as_ref(), Access::Public, document)
}

/// Loads a node's manifest, at its start or, with the `current` one, on a reload.
///
/// Beyond [`load_manifest`] and [`check_manifest_update`], this refuses a lower serial than any
/// that was loaded with `data_directory`, and a changed descriptor for any group key that was.
/// Only new descriptors pay for the curve checks. The caller holds the data directory's lock.
///
/// `accept` makes the role's own checks. The edition is recorded only if it succeeds, so a refused
/// edition keeps the node neither from restarting with the previous one nor from loading a correction.
pub fn load_node_manifest<T, E: From<Error>>(
    path: impl AsRef<Path>,
    data_directory: impl AsRef<Path>,
    current: Option<&Manifest>,
    accept: impl FnOnce(Arc<Manifest>) -> Result<T, E>,
) -> Result<T, E> {
    let path = path.as_ref();
    let manifest = read_manifest(path)?;
    if let Some(current) = current {
        check_manifest_update(current, &manifest).with_path(path)?;
    }

    let record_path = data_directory.as_ref().join(KNOWN_GROUPS_FILE_NAME);
    let known = if record_path.try_exists().with_path(&record_path)? {
        read_versioned_json(&record_path, Access::Public, MAX_MANIFEST_BYTES)?
    } else {
        KnownGroups {
            version: FILE_VERSION,
            serial: 0,
            descriptor_hashes: BTreeMap::new(),
        }
    };
    let updated = known.merge(&manifest, &record_path).with_path(path)?;
    validate_entries(&manifest, |group| {
        let group_key = &group.descriptor.group_key;
        known.descriptor_hashes.contains_key(group_key)
    })
    .with_path(path)?;
    let accepted = accept(Arc::new(manifest))?;
    if updated != known {
        write_json(&record_path, Access::Public, &updated)?;
    }
    Ok(accepted)
}

/// Checks only size and structure. The caller validates the entries that it relies on.
pub fn read_manifest(path: &Path) -> Result<Manifest> {
    Manifest::from_json(&read_file(path, Access::Public, MAX_MANIFEST_BYTES)?).with_path(path)
}

impl KnownGroups {
    fn merge(&self, manifest: &Manifest, record_path: &Path) -> Result<Self> {
        let mut merged = self.clone();
        merged.serial = manifest.get_document().serial;
        ensure!(
            merged.serial >= self.serial,
            "serial",
            "is {}, but {} records that this node has loaded serial {}",
            merged.serial,
            record_path.display(),
            self.serial
        );
        for (id, group) in manifest.get_groups() {
            let (group_key, hash) = (group.descriptor.group_key, group.descriptor_hash);
            let known_hash = *merged.descriptor_hashes.entry(group_key).or_insert(hash);
            ensure!(
                known_hash == hash,
                format_args!("group {id}"),
                "the descriptor hash is {hash}, but {} records {known_hash} for this group key; a descriptor is immutable",
                record_path.display()
            );
        }
        Ok(merged)
    }
}
