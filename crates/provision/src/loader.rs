//! Loads a node's edition, and keeps a durable record of the one that it has accepted.
//!
//! An edition that release 0.3.0 could load is recorded in that release's JSON files, so that the
//! node can go back. An incremental one is recorded in the [`EditionCopy`]. The [`MinimumSerial`]
//! outlasts the loss of either.

use std::{
    collections::{BTreeMap, HashSet},
    path::Path,
    sync::Arc,
};

use frostproof_protocol::{Hash, Manifest, PublicKey};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    CHANGES_FILE_NAME, EditionCopy, Error, MAX_MANIFEST_BYTES, MinimumSerial, Result, SecretShare,
    approvals::Approvals,
    error::{ResultExt, ensure},
    files::{
        Access, FILE_VERSION, read_optional_json, replace_file_with, replace_json,
        write_compact_json,
    },
    manifest_files::{DELIVERED_MANIFEST_FILE_NAME, StoredEditions, is_worth_caching},
    update::{EditionSummary, EditionView, check_update},
    validate_changes,
};

/// The file that [`load_node_manifest`] keeps in a node's data directory.
pub const LOADED_EDITION_FILE_NAME: &str = "loaded-edition.json";
const EDITION_DETAILS_FILE_NAME: &str = "loaded-edition-details.json";
const KNOWN_GROUPS_FILE_NAME: &str = "known-groups.json";

/// Returns the serial that the node with `data_directory` loaded last, if its record is readable.
pub fn read_loaded_serial(data_directory: &Path) -> Option<u64> {
    let copy = EditionCopy::read(data_directory).unwrap_or_default();
    [LOADED_EDITION_FILE_NAME, KNOWN_GROUPS_FILE_NAME]
        .iter()
        .filter_map(|name| read_recorded_serial(&data_directory.join(name)).ok()?)
        .chain(
            copy.filter(|copy| copy.is_only_copy)
                .map(|copy| copy.serial),
        )
        .max()
}

/// Returns whether the last edition that the node with `data_directory` ran is in no JSON record.
pub fn is_last_edition_incremental(data_directory: &Path) -> bool {
    read_recorded_serial(&data_directory.join(LOADED_EDITION_FILE_NAME))
        .is_ok_and(|serial| serial.unwrap_or(0) < MinimumSerial::read(data_directory).0)
}

fn read_recorded_serial(path: &Path) -> Result<Option<u64>> {
    #[derive(Deserialize)]
    struct SerialField {
        serial: u64,
    }
    Ok(read_optional_json(path, MAX_MANIFEST_BYTES)?.map(|SerialField { serial }| serial))
}

/// What distinguishes a reload from a start.
#[derive(Clone)]
pub struct ManifestUpdate {
    pub current: Arc<Manifest>,
    /// An edition with a verified signature, to be loaded instead of the files.
    pub delivered: Option<Arc<Manifest>>,
    /// Whether only the change of `delivered` is saved.
    pub is_incremental: bool,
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
/// checks. An edition below the [`MinimumSerial`] is refused. The caller holds the data directory's lock.
///
/// `accept` makes the role's own checks. The edition is recorded only if it succeeds, so a refused
/// edition keeps the node neither from restarting with the previous one nor from loading a correction.
pub fn load_node_manifest<T, E: From<Error>>(
    path: impl AsRef<Path>,
    data_directory: impl AsRef<Path>,
    update: Option<&ManifestUpdate>,
    accept: impl FnOnce(Arc<Manifest>) -> Result<T, E>,
) -> Result<T, E> {
    let (path, data_directory) = (path.as_ref(), data_directory.as_ref());
    load_edition(path, data_directory, update, NodeRole::Gateway, accept)
}

/// Like [`load_node_manifest`], but also returns an edition below the [`MinimumSerial`], with which
/// the node must do nothing but fetch a later one.
pub fn load_coordinator_manifest<T, E: From<Error>>(
    path: &Path,
    data_directory: &Path,
    update: Option<&ManifestUpdate>,
    accept: impl FnOnce(Arc<Manifest>) -> Result<T, E>,
) -> Result<T, E> {
    load_edition(path, data_directory, update, NodeRole::Coordinator, accept)
}

/// Like [`load_coordinator_manifest`], with the rules of [`crate::check_extract_update`].
pub fn load_signer_manifest<T, E: From<Error>>(
    path: &Path,
    data_directory: &Path,
    update: Option<&ManifestUpdate>,
    signer: &SignerFiles<'_>,
    accept: impl FnOnce(Arc<Manifest>) -> Result<T, E>,
) -> Result<T, E> {
    load_edition(
        path,
        data_directory,
        update,
        NodeRole::Signer(signer),
        accept,
    )
}

/// A gateway runs only an edition that it has saved. The other roles also run one from memory.
#[derive(Clone, Copy)]
enum NodeRole<'a> {
    Gateway,
    Coordinator,
    Signer(&'a SignerFiles<'a>),
}

fn load_edition<T, E: From<Error>>(
    path: &Path,
    data_directory: &Path,
    update: Option<&ManifestUpdate>,
    role: NodeRole<'_>,
    accept: impl FnOnce(Arc<Manifest>) -> Result<T, E>,
) -> Result<T, E> {
    let is_gateway = matches!(role, NodeRole::Gateway);
    let signer = match role {
        NodeRole::Signer(signer) => Some(signer),
        NodeRole::Gateway | NodeRole::Coordinator => None,
    };
    let stored = StoredEditions::open(data_directory, update.map(|update| &update.current))?;
    let delivered = update.filter(|update| update.delivered.is_some());
    let (manifest, source, is_only_in_copy) = match update {
        Some(ManifestUpdate {
            delivered: Some(manifest),
            is_incremental,
            ..
        }) => (
            manifest.clone(),
            "the published manifest".to_owned(),
            *is_incremental,
        ),
        _ => {
            let found = stored.find_latest(path)?;
            (
                found.manifest,
                found.path.display().to_string(),
                found.is_only_in_copy,
            )
        }
    };
    let (copy, known) = (stored.copy, stored.known.as_deref());
    let serial = manifest.get_document().serial;
    let is_in_copy = (copy.as_ref()).is_some_and(|copy| {
        copy.digest == manifest.get_digest() && copy.is_only_copy == is_only_in_copy
    });
    let records = JsonRecords {
        manifest: &manifest,
        data_directory,
        signer,
    };
    // The records grow with the groups, so an incremental edition reads none.
    let recorded_serial = match delivered {
        Some(update) if update.is_incremental => Ok(None),
        _ => read_recorded_serial(&data_directory.join(LOADED_EDITION_FILE_NAME)),
    };
    let is_record_damaged = recorded_serial.is_err();
    // A reload has the current edition to check against.
    let recorded_serial = recorded_serial.or_else(|error| update.map(|_| None).ok_or(error))?;
    let is_recorded = is_in_copy && recorded_serial == Some(serial);
    let is_copy_later = (copy.as_ref())
        .is_some_and(|copy| copy.is_only_copy && Some(copy.serial) > recorded_serial);

    let mut validated_hashes = HashSet::new();
    if let Some(known) = known.filter(|_| update.is_some() || is_copy_later || is_recorded) {
        let name = if is_copy_later {
            CHANGES_FILE_NAME
        } else {
            LOADED_EDITION_FILE_NAME
        };
        check_update(known, &manifest, signer.map(|signer| &signer.operator_key))
            .with_subject(describe_refusal(&source, &data_directory.join(name)))?;
    } else {
        validated_hashes = records.check_edition(&source)?;
    }
    validate_changes(known, &manifest, |hash| validated_hashes.contains(hash))
        .with_subject(&source)?;
    if let Err(error) = stored.minimum_serial.check_edition(&manifest) {
        return match is_gateway {
            true => Err(Error::new(source, error).into()),
            false => accept(manifest),
        };
    }
    let accepted = accept(manifest.clone())?;
    if !is_gateway {
        // The node runs the edition even if a later write fails. An upgraded node must start on a
        // full disk, and a delivery repeats this write below.
        let _ = MinimumSerial::raise(data_directory, &manifest);
    }

    // Before the record, which would make a start refuse the older file.
    if delivered.is_some() && !is_only_in_copy {
        let path = data_directory.join(DELIVERED_MANIFEST_FILE_NAME);
        let document = manifest.get_document();
        replace_file_with(&path, Access::Public, |file| {
            write_compact_json(file, document)
        })
        .with_path(&path)?;
    }
    if is_record_damaged || !is_only_in_copy && !is_recorded {
        records.record_edition()?;
    }
    let has_damaged_copy = copy.is_none() && data_directory.join(CHANGES_FILE_NAME).exists();
    if !is_in_copy && (is_only_in_copy || has_damaged_copy || is_worth_caching(&manifest)) {
        let stored = copy.map(|copy| (copy, data_directory));
        let result = EditionCopy::write(data_directory, stored, known, &manifest, is_only_in_copy);
        // A node must start on a full disk, and a cache only saves time.
        if is_only_in_copy {
            result?;
        }
    }
    // A gateway's `manifest` file may be uncommitted, and the JSON records have its serial.
    if delivered.is_some() {
        MinimumSerial::raise(data_directory, &manifest)?;
    }
    Ok(accepted)
}

fn describe_refusal(source: &str, record_path: &Path) -> String {
    format!(
        "{source} cannot follow the edition in {}",
        record_path.display()
    )
}

/// The records that release 0.3.0 reads too. Each use takes time in proportion to `manifest`.
struct JsonRecords<'a> {
    manifest: &'a Manifest,
    data_directory: &'a Path,
    signer: Option<&'a SignerFiles<'a>>,
}

impl JsonRecords<'_> {
    fn read_record<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>> {
        read_optional_json(&self.data_directory.join(name), MAX_MANIFEST_BYTES)
    }

    fn create_view(&self, summary: &EditionSummary) -> EditionView {
        EditionView::new(
            self.manifest,
            summary,
            self.signer.map(|signer| &signer.operator_key),
        )
    }

    /// Checks that the manifest from `source` may follow the records, and returns their descriptor hashes.
    fn check_edition(&self, source: &str) -> Result<HashSet<Hash>> {
        let recorded_details = self.read_record::<EditionDetails>(EDITION_DETAILS_FILE_NAME)?;
        let Some(recorded) = self.read_record::<EditionSummary>(LOADED_EDITION_FILE_NAME)? else {
            return check_known_groups(self.manifest, self.data_directory, self.signer)
                .with_subject(source);
        };
        let validated_hashes = recorded.descriptor_hashes.values().copied().collect();
        let summary = EditionSummary::new(self.manifest);
        if recorded.document_hash != summary.document_hash {
            let view = self.create_view(&summary);
            let previous = match recorded_details {
                Some(details) if details.document_hash == recorded.document_hash => details.view,
                _ => {
                    let hashes = (self.signer.into_iter())
                        .flat_map(|signer| signer.approvals.list_descriptor_hashes());
                    EditionView::from_summary(recorded, &view, &hashes.collect())
                }
            };
            let record_path = self.data_directory.join(LOADED_EDITION_FILE_NAME);
            (previous.check_update(&view)).with_subject(describe_refusal(source, &record_path))?;
        }
        Ok(validated_hashes)
    }

    fn record_edition(&self) -> Result<()> {
        // The edition has passed its checks, so it replaces a damaged record.
        let recorded = (self.read_record(LOADED_EDITION_FILE_NAME)).unwrap_or_default();
        let recorded_details = (self.read_record(EDITION_DETAILS_FILE_NAME)).unwrap_or_default();
        let summary = EditionSummary::new(self.manifest);
        let details = EditionDetails {
            version: FILE_VERSION,
            document_hash: summary.document_hash,
            view: self.create_view(&summary),
        };
        let details_path = self.data_directory.join(EDITION_DETAILS_FILE_NAME);
        if recorded.as_ref() != Some(&summary) {
            replace_json(&details_path, &details)?;
            replace_json(
                &self.data_directory.join(LOADED_EDITION_FILE_NAME),
                &summary,
            )?;
        } else if recorded_details.as_ref() != Some(&details) {
            // An upgraded node must start on a full disk. The summary suffices.
            let _ = replace_json(&details_path, &details);
        }
        Ok(())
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
