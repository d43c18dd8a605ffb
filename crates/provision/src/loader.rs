//! Manifest files, and a node's durable record of the edition that it has accepted.

use std::{
    collections::{BTreeMap, HashSet},
    path::{Path, PathBuf},
    sync::Arc,
};

use frostproof_protocol::{Hash, Manifest, ManifestDocument, PublicKey};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    Error, Result, SecretShare,
    approvals::Approvals,
    error::{ResultExt, ensure},
    files::{
        Access, FILE_VERSION, read_file, read_optional_json, replace_file, replace_json, write_json,
    },
    update::{EditionSummary, EditionView},
    validate_manifest,
    validation::validate_entries,
};

/// Room for about 100,000 groups of 15.
pub const MAX_MANIFEST_BYTES: u64 = 512 << 20;

/// The file that [`load_node_manifest`] keeps in a node's data directory.
pub const LOADED_EDITION_FILE_NAME: &str = "loaded-edition.json";
const EDITION_DETAILS_FILE_NAME: &str = "loaded-edition-details.json";
const DELIVERED_MANIFEST_FILE_NAME: &str = "delivered-manifest.json";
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

/// Returns the newer of the file at `path` and the edition that was last delivered to the node
/// with `data_directory`, and that edition's path.
pub fn read_node_manifest(path: &Path, data_directory: &Path) -> Result<(Manifest, PathBuf)> {
    let installed = read_manifest(path)?;
    Ok(match read_delivered_manifest(data_directory)? {
        Some(delivered) if delivered.get_document().serial > installed.get_document().serial => {
            (delivered, data_directory.join(DELIVERED_MANIFEST_FILE_NAME))
        }
        _ => (installed, path.to_owned()),
    })
}

/// Returns the edition that was last delivered to the node with `data_directory`, if any.
pub fn read_delivered_manifest(data_directory: &Path) -> Result<Option<Manifest>> {
    let path = data_directory.join(DELIVERED_MANIFEST_FILE_NAME);
    (path.try_exists().with_path(&path)?)
        .then(|| read_manifest(&path))
        .transpose()
}

/// Returns whether [`read_node_manifest`] yields `edition` or a later one.
pub fn is_edition_in_files(path: &Path, data_directory: &Path, edition: &Manifest) -> bool {
    read_node_manifest(path, data_directory)
        .is_ok_and(|(saved, _)| saved.get_document().serial >= edition.get_document().serial)
}

/// Returns the serial that the node with `data_directory` loaded last, if its record is readable.
pub fn read_loaded_serial(data_directory: &Path) -> Option<u64> {
    #[derive(Deserialize)]
    struct SerialField {
        serial: u64,
    }
    [LOADED_EDITION_FILE_NAME, KNOWN_GROUPS_FILE_NAME]
        .iter()
        .filter_map(|name| {
            read_optional_json(&data_directory.join(name), MAX_MANIFEST_BYTES).ok()?
        })
        .map(|SerialField { serial }| serial)
        .max()
}

/// What distinguishes a reload from a start.
#[derive(Clone)]
pub struct ManifestUpdate {
    pub current: Arc<Manifest>,
    /// An edition with a verified signature, to be loaded instead of the files.
    pub delivered: Option<Arc<Manifest>>,
}

/// Tells a signer's own groups from the others, in the records of earlier releases too.
pub struct SignerFiles<'a> {
    pub operator_key: PublicKey,
    pub shares: &'a [SecretShare],
    pub approvals: &'a Approvals,
}

/// Kept beside the summary, which an earlier release can still read and replace.
#[derive(PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct EditionDetails {
    version: u32,
    /// `view` applies only while the recorded summary has this hash too.
    document_hash: Hash,
    view: EditionView,
}

/// Loads a node's manifest, at its start or, with `update`, on a reload.
///
/// The manifest must pass [`crate::check_manifest_update`] against the current one, or else against the
/// edition that was last loaded with `data_directory`. Only new descriptors pay for the curve
/// checks. The caller holds the data directory's lock.
///
/// `accept` makes the role's own checks. The edition is recorded only if it succeeds, so a refused
/// edition keeps the node neither from restarting with the previous one nor from loading a correction.
pub fn load_node_manifest<T, E: From<Error>>(
    path: impl AsRef<Path>,
    data_directory: impl AsRef<Path>,
    update: Option<&ManifestUpdate>,
    accept: impl FnOnce(Arc<Manifest>) -> Result<T, E>,
) -> Result<T, E> {
    load_edition(path.as_ref(), data_directory.as_ref(), update, None, accept)
}

/// Like [`load_node_manifest`], with the rules of [`crate::check_extract_update`].
pub fn load_signer_manifest<T, E: From<Error>>(
    path: &Path,
    data_directory: &Path,
    update: Option<&ManifestUpdate>,
    signer: &SignerFiles<'_>,
    accept: impl FnOnce(Arc<Manifest>) -> Result<T, E>,
) -> Result<T, E> {
    load_edition(path, data_directory, update, Some(signer), accept)
}

fn load_edition<T, E: From<Error>>(
    path: &Path,
    data_directory: &Path,
    update: Option<&ManifestUpdate>,
    signer: Option<&SignerFiles<'_>>,
    accept: impl FnOnce(Arc<Manifest>) -> Result<T, E>,
) -> Result<T, E> {
    let delivered = update.and_then(|update| update.delivered.as_ref());
    let (manifest, source) = match delivered {
        Some(manifest) => (manifest.clone(), "the published manifest".to_owned()),
        None => {
            let (manifest, path) = read_node_manifest(path, data_directory)?;
            (Arc::new(manifest), path.display().to_string())
        }
    };
    let summary = EditionSummary::new(&manifest);
    let operator_key = signer.map(|signer| &signer.operator_key);
    let view = EditionView::new(&manifest, operator_key);

    let record_path = data_directory.join(LOADED_EDITION_FILE_NAME);
    let details_path = data_directory.join(EDITION_DETAILS_FILE_NAME);
    let recorded: Option<EditionSummary> = read_record(&record_path, update)?;
    let recorded_details: Option<EditionDetails> = read_record(&details_path, update)?;
    let check_against = |previous: &EditionView| {
        previous.check_update(&view).with_subject(format_args!(
            "{source} cannot follow the edition in {}",
            record_path.display()
        ))
    };
    let validated_hashes = if let Some(ManifestUpdate { current, .. }) = update {
        check_against(&EditionView::new(current, operator_key))?;
        current
            .get_groups()
            .values()
            .map(|group| group.descriptor_hash)
            .collect()
    } else if let Some(recorded) = &recorded {
        match &recorded_details {
            _ if recorded.document_hash == summary.document_hash => {}
            Some(details) if details.document_hash == recorded.document_hash => {
                check_against(&details.view)?
            }
            _ => {
                let hashes = signer
                    .into_iter()
                    .flat_map(|signer| signer.approvals.list_descriptor_hashes());
                check_against(&EditionView::from_summary(
                    recorded.clone(),
                    &view,
                    &hashes.collect(),
                ))?;
            }
        }
        recorded.descriptor_hashes.values().copied().collect()
    } else {
        check_known_groups(&manifest, data_directory, signer).with_subject(&source)?
    };
    validate_entries(&manifest, |group| {
        validated_hashes.contains(&group.descriptor_hash)
    })
    .with_subject(&source)?;
    let accepted = accept(manifest)?;
    // Before the record, which would make a start refuse the older file.
    if let Some(manifest) = delivered {
        let json = serde_json::to_vec(manifest.get_document()).expect("a manifest has no map");
        replace_file(
            &data_directory.join(DELIVERED_MANIFEST_FILE_NAME),
            Access::Public,
            &json,
        )?;
    }
    let details = EditionDetails {
        version: FILE_VERSION,
        document_hash: summary.document_hash,
        view,
    };
    if recorded.as_ref() != Some(&summary) {
        replace_json(&details_path, &details)?;
        replace_json(&record_path, &summary)?;
    } else if recorded_details.as_ref() != Some(&details) {
        // An upgraded node must start on a full disk. The summary suffices, and each load tries again.
        let _ = replace_json(&details_path, &details);
    }
    Ok(accepted)
}

/// A reload has the current edition to check against, so it replaces a damaged record.
fn read_record<T: DeserializeOwned>(
    path: &Path,
    update: Option<&ManifestUpdate>,
) -> Result<Option<T>> {
    match read_optional_json(path, MAX_MANIFEST_BYTES) {
        Err(_) if update.is_some() => Ok(None),
        result => result,
    }
}

/// Checks `manifest` against the record of release 0.1, if there is one, and returns its
/// descriptor hashes. The record has no group ids, so a replaced key shows as a deleted group.
///
/// It holds the groups of all editions that were ever loaded. So a group may be absent from the
/// recorded serial itself, and from the extract of a signer that has no share of it.
fn check_known_groups(
    manifest: &Manifest,
    data_directory: &Path,
    signer: Option<&SignerFiles<'_>>,
) -> Result<HashSet<Hash>> {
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
    let listed_keys = HashSet::<_>::from_iter(
        manifest
            .get_document()
            .groups
            .iter()
            .map(|group| group.group_key),
    );
    let own_keys = signer
        .map(|signer| HashSet::<_>::from_iter(signer.shares.iter().map(|share| share.group_key)));
    for (group_key, hash) in &known.descriptor_hashes {
        let may_be_absent = serial == known.serial
            || own_keys
                .as_ref()
                .is_some_and(|keys| !keys.contains(group_key));
        ensure!(
            manifest.get_group_by_hash(hash).is_some()
                || may_be_absent && !listed_keys.contains(group_key),
            format_args!("the group with the key {group_key}"),
            "{} records it with the descriptor hash {hash}, which no group has now; a descriptor is immutable",
            record_path.display()
        );
    }
    Ok(known.descriptor_hashes.into_values().collect())
}
