//! The checker's inputs as files in a cluster's directory.

use std::{
    collections::BTreeSet,
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use frostproof::cluster::{Cluster, Node};
use frostproof_protocol::{Manifest, json::parse_json};
use frostproof_provision::{
    files::{Access, replace_file},
    read_manifest,
};
use rayon::prelude::*;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::{CheckReport, Conditions, Digest, NodeRecords, audit, clients, evidence, nodes};
use crate::{
    adversary::BehaviorEntry,
    directory::{BEHAVIORS_FILE_NAME, HISTORY_FILE_NAME, RECORDS_DIRECTORY_NAME},
    history::{HistoryEvent, read_history},
    json_lines::read_json_lines,
    records::RecordKind,
};

/// Without this file, the conditions are those of the behaviors file, with no faults.
const CONDITIONS_FILE_NAME: &str = "conditions.json";
pub(super) const FINAL_STATE_FILE_NAME: &str = "final-state.json";
const FILE_VERSION: u32 = 1;
const DIGEST_TAG: &[u8] = b"frostproof/v1/history-digest\n";

#[derive(Serialize, Deserialize)]
struct Versioned<T> {
    version: u32,
    content: T,
}

/// Decides the promises from the files in the cluster's directory and from other machines' digests.
pub fn check_directory(cluster: &Cluster, digest_paths: &[PathBuf]) -> Result<CheckReport> {
    let (manifest, conditions) = (read_manifest(&cluster.manifest)?, read_conditions(cluster)?);
    let mut digest = Digest::default();
    for path in digest_paths {
        digest = digest.merge(read_digest(path)?);
    }
    let covered_nodes = digest.nodes.iter().map(String::as_str).collect();
    let digest = digest_files(cluster, &manifest, &conditions, &covered_nodes)?.merge(digest);
    let (directory, count) = (cluster.directory.display(), digest.history_count);
    ensure!(
        count == 1,
        "{directory} and the digests hold {count} copies of {FINAL_STATE_FILE_NAME}: expected 1"
    );
    let mut nodes = BTreeSet::new();
    if let Some(node) = digest.nodes.iter().find(|node| !nodes.insert(*node)) {
        bail!("{directory} and the digests hold the records of {node} twice");
    }
    Ok(digest.decide_promises(&manifest, &conditions))
}

/// Reduces the files that this machine has, for [`check_directory`] on another.
pub fn digest_directory(cluster: &Cluster) -> Result<Digest> {
    let (manifest, conditions) = (read_manifest(&cluster.manifest)?, read_conditions(cluster)?);
    let mut digest = digest_files(cluster, &manifest, &conditions, &BTreeSet::new())?;
    digest.drop_honest_rounds(&manifest, &conditions);
    Ok(digest)
}

fn digest_files(
    cluster: &Cluster,
    manifest: &Manifest,
    conditions: &Conditions,
    covered_nodes: &BTreeSet<&str>,
) -> Result<Digest> {
    let records_directory = cluster.directory.join(RECORDS_DIRECTORY_NAME);
    let digest_node = |Node {
                           name: node,
                           data_dir,
                           ..
                       }: &Node| {
        // A report's figures need copies of the injections and cases that other digests cover.
        let is_copy = |records: &NodeRecords| {
            covered_nodes.contains(node.as_str())
                && records.envelopes.is_empty()
                && records.attempts.is_empty()
        };
        let records = read_node_records(&records_directory, node, data_dir)?
            .filter(|records| !is_copy(records));
        Ok(records.map_or_else(Digest::default, |records| {
            nodes::digest_records(conditions, node, &records)
        }))
    };
    let digest_nodes = || {
        (cluster.nodes.par_iter())
            .map(digest_node)
            .try_reduce(Digest::default, |first, second| {
                anyhow::Ok(first.merge(second))
            })
    };
    let digest_clients = || {
        let mut digest = Digest::default();
        let state_path = cluster.directory.join(FINAL_STATE_FILE_NAME);
        if state_path.exists() {
            let (state, events) = rayon::join(
                || read_versioned_json(&state_path),
                || read_client_events(&cluster.directory),
            );
            let state = state?;
            clients::check_requests(&mut digest, manifest, conditions, &events?, &state);
            evidence::check_bundles(&mut digest, manifest, &state);
        }
        anyhow::Ok(digest)
    };
    let (client_digest, node_digest) = rayon::join(digest_clients, digest_nodes);
    Ok(node_digest?.merge(client_digest?))
}

/// Returns `None` if the node has no record file here.
fn read_node_records(directory: &Path, node: &str, data_dir: &Path) -> Result<Option<NodeRecords>> {
    fn read_kind<T: RecordKind>(
        directory: &Path,
        node: &str,
        has_file: &mut bool,
    ) -> Result<Vec<T>> {
        let path = directory
            .join(T::SUBDIRECTORY)
            .join(format!("{node}.jsonl"));
        if !path.exists() {
            return Ok(Vec::new());
        }
        *has_file = true;
        read_json_lines(&path)
    }
    let mut has_file = false;
    let records = NodeRecords {
        envelopes: read_kind(directory, node, &mut has_file)?,
        // Read after the envelopes, because the node may be running.
        audit_records: (audit::read_audit_records(data_dir)?.into_iter())
            .chain(read_kind(directory, node, &mut false)?)
            .map(|record| (record, 0))
            .collect(),
        attempts: read_kind(directory, node, &mut has_file)?,
        invalid_shares: read_kind(directory, node, &mut has_file)?,
        announcements: read_kind(directory, node, &mut has_file)?,
        cases: read_kind(directory, node, &mut has_file)?,
        injections: read_kind(directory, node, &mut has_file)?,
    };
    Ok(has_file.then_some(records))
}

/// Returns whether `directory` has client history that is newer than its saved final state.
pub fn is_final_state_outdated(directory: &Path) -> bool {
    let get_time = |name| {
        fs::metadata(directory.join(name))
            .and_then(|file| file.modified())
            .ok()
    };
    get_time(HISTORY_FILE_NAME) > get_time(FINAL_STATE_FILE_NAME)
}

pub(super) fn read_client_events(directory: &Path) -> Result<Vec<HistoryEvent>> {
    read_history(&directory.join(HISTORY_FILE_NAME))
}

pub fn write_conditions(directory: &Path, conditions: &Conditions) -> Result<()> {
    write_versioned_json(&directory.join(CONDITIONS_FILE_NAME), conditions)
}

fn read_conditions(cluster: &Cluster) -> Result<Conditions> {
    let path = cluster.directory.join(CONDITIONS_FILE_NAME);
    if path.exists() {
        return read_versioned_json(&path);
    }
    let behaviors: Vec<BehaviorEntry> = read_json(&cluster.directory.join(BEHAVIORS_FILE_NAME))?;
    Ok(Conditions::from_behaviors(&behaviors))
}

fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let read = || anyhow::Ok(parse_json(&fs::read(path)?)?);
    read().with_context(|| path.display().to_string())
}

fn read_versioned_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let Versioned { version, content } = read_json(path)?;
    ensure!(
        version == FILE_VERSION,
        "{}: version is {version}, but this release reads version {FILE_VERSION}",
        path.display()
    );
    Ok(content)
}

pub(super) fn write_versioned_json(path: &Path, content: &impl Serialize) -> Result<()> {
    let bytes = serde_json::to_vec(&Versioned {
        version: FILE_VERSION,
        content,
    })?;
    Ok(replace_file(path, Access::Public, &bytes)?)
}

pub fn write_digest(path: &Path, digest: &Digest) -> Result<()> {
    let mut bytes = DIGEST_TAG.to_vec();
    borsh::to_writer(&mut bytes, digest)?;
    Ok(replace_file(path, Access::Public, &bytes)?)
}

fn read_digest(path: &Path) -> Result<Digest> {
    let read = || {
        let bytes = fs::read(path)?;
        let body = bytes
            .strip_prefix(DIGEST_TAG)
            .context("not a history digest of version 1")?;
        anyhow::Ok(borsh::from_slice(body)?)
    };
    read().with_context(|| path.display().to_string())
}
