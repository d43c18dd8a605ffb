//! The files that each release wrote, in `testdata/releases/VERSION`, which every later one must open.

mod segment_move;
mod writer;

use std::{
    collections::{BTreeMap, HashMap},
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Result, ensure};
use frostproof::cluster::{Cluster, reserve_ports};
use frostproof_check::{Checker, Outcome};
use frostproof_client::{Error, SignRequest};
use frostproof_lab::{
    harness::{Harness, StartOptions, WAIT_TIMEOUT, wait_until},
    http::create_client_builder,
};
use frostproof_protocol::Hash;
use frostproof_provision::{
    LOADED_EDITION_FILE_NAME, load_manifest, load_node_manifest, load_signing_key,
};
use frostproof_signer::audit::{AUDIT_DIRECTORY, read_log};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::support::{PROGRAM, TestDirectory, create_request, get_repository_path, run_command};

const ARCHIVE_FILE_NAME: &str = "cluster.tar.gz";
const EXPECTED_FILE_NAME: &str = "expected.json";
const AUDITED_SIGNER: &str = "signer-0";
/// The `serial` of each stored manifest.
const STORED_SERIAL: u64 = 1;

/// What the release reported about its own files.
#[derive(Serialize, Deserialize)]
struct Expected {
    /// The cluster's directory, as its configuration files name it.
    directory: String,
    /// Response bodies by path. A later release may add fields.
    responses: BTreeMap<String, Value>,
    group_token: String,
    revoked_token: String,
    /// The hash of each record in the audit log of `AUDITED_SIGNER`.
    audit_hashes: Vec<Hash>,
}

fn list_releases() -> Vec<PathBuf> {
    let entries = get_repository_path("testdata/releases").read_dir().unwrap();
    let directories: Vec<_> = entries.map(|entry| entry.unwrap().path()).collect();
    assert!(!directories.is_empty());
    directories
}

/// Returns a request whose idempotency key is its payload, so that a repetition reattaches.
fn create_stored_request(payload: &str) -> SignRequest {
    SignRequest {
        idempotency_key: payload.to_owned(),
        ..create_request("group-0", payload)
    }
}

async fn fetch_json(cluster: &Cluster, token: &str, path: &str) -> Result<Value> {
    let url = format!("{}{path}", cluster.gateway_urls[0]);
    let call = create_client_builder().build()?.get(url).bearer_auth(token);
    Ok(serde_json::from_slice(&call.send().await?.bytes().await?)?)
}

fn read_audit_hashes(cluster: &Cluster) -> Result<Vec<Hash>> {
    let directory = cluster
        .get_node(AUDITED_SIGNER)?
        .data_dir
        .join(AUDIT_DIRECTORY);
    let mut hashes = Vec::new();
    read_log(&directory, |entry| hashes.push(entry.hash))?;
    Ok(hashes)
}

/// Returns whether `actual` equals `expected`, apart from further fields of objects.
fn contains_value(actual: &Value, expected: &Value) -> bool {
    match (actual, expected) {
        (Value::Object(actual), Value::Object(expected)) => expected.iter().all(|(name, field)| {
            actual
                .get(name)
                .is_some_and(|actual| contains_value(actual, field))
        }),
        (Value::Array(actual), Value::Array(expected)) => {
            actual.len() == expected.len()
                && (actual.iter().zip(expected)).all(|(left, right)| contains_value(left, right))
        }
        _ => actual == expected,
    }
}

/// Returns the `document_hash` that a node of this release records for the manifest at `path`.
fn compute_document_hash(path: &Path) -> Result<String> {
    let data_directory = tempfile::tempdir()?;
    load_node_manifest(path, &data_directory, None, anyhow::Ok)?;
    let record = fs::read(data_directory.path().join(LOADED_EDITION_FILE_NAME))?;
    let record: Value = serde_json::from_slice(&record)?;
    Ok(String::deserialize(&record["document_hash"])?)
}

/// Extracts the cluster, and changes only its directory, its ports and its manifests' `serial`.
///
/// New ports change a manifest's hash. With `STORED_SERIAL`, the nodes' records get the new hash in
/// place of the one that this release computes for the stored manifest. If the earlier release
/// recorded another, it stays, and the node refuses to start, as it would after an upgrade.
fn extract_cluster(
    release: &Path,
    expected: &Expected,
    directory: &Path,
    serial: u64,
) -> Result<Cluster> {
    const HOST: &str = "127.0.0.1:";
    let archive = release.join(ARCHIVE_FILE_NAME);
    run_command(
        "tar",
        &[&"-C", &directory, &"--no-same-owner", &"-xzf", &archive],
    )?;
    fs::create_dir(directory.join("logs"))?;
    let mut paths = vec![
        directory.join("cluster.json"),
        directory.join("manifest.json"),
    ];
    for entry in directory.join("nodes").read_dir()? {
        let node_directory = entry?.path();
        paths.extend(["config.toml", "manifest.json"].map(|name| node_directory.join(name)));
    }
    let mut ports = HashMap::new();
    let mut document_hashes = HashMap::new();
    for path in paths.iter().filter(|path| path.exists()) {
        let text = fs::read_to_string(path)?;
        let text = text.replace(&expected.directory, &directory.display().to_string());
        let text = text.replace(
            &format!(r#""serial": {STORED_SERIAL},"#),
            &format!(r#""serial": {serial},"#),
        );
        let mut parts = text.split(HOST);
        let mut relocated = parts.next().unwrap_or_default().to_owned();
        for part in parts {
            let rest = part.trim_start_matches(|character: char| character.is_ascii_digit());
            let port = (ports.entry(part[..part.len() - rest.len()].to_owned()))
                .or_insert_with(|| reserve_ports(1).unwrap()[0]);
            relocated += &format!("{HOST}{port}{rest}");
        }
        let is_same_edition = serial == STORED_SERIAL && path.ends_with("manifest.json");
        let stored_hash = is_same_edition.then(|| compute_document_hash(path));
        fs::write(path, relocated)?;
        if let Some(stored_hash) = stored_hash {
            document_hashes.insert(stored_hash?, compute_document_hash(path)?);
        }
    }
    for entry in directory.join("data").read_dir()? {
        let path = entry?.path().join(LOADED_EDITION_FILE_NAME);
        // Release 0.1.0 recorded no hash.
        if path.exists() {
            let mut text = fs::read_to_string(&path)?;
            for (stored_hash, relocated_hash) in &document_hashes {
                text = text.replace(stored_hash, relocated_hash);
            }
            fs::write(path, text)?;
        }
    }
    let manifest = load_manifest(directory.join("manifest.json"))?;
    ensure!(manifest.get_document().serial == serial);
    Cluster::load(directory)
}

async fn check_stored_cluster(release: &Path, serial: u64) -> Result<()> {
    let expected: Expected = serde_json::from_slice(&fs::read(release.join(EXPECTED_FILE_NAME))?)?;
    let directory = TestDirectory::create();
    let cluster = extract_cluster(
        release,
        &expected,
        &directory.get_path().canonicalize()?,
        serial,
    )?;
    ensure!(read_audit_hashes(&cluster)? == expected.audit_hashes);
    let options = StartOptions {
        program: Some(PROGRAM.into()),
        ..StartOptions::default()
    };
    let harness = Harness::spawn(cluster, &options)?;
    let (cluster, client) = (&harness.cluster, &harness.client);
    let is_ready = async || {
        harness.supervise(|supervisor| supervisor.check_no_exit())?;
        Ok(harness
            .is_node_ready(cluster.get_node("gateway-0")?)
            .await
            .then_some(()))
    };
    wait_until("the gateway is ready", is_ready).await?;
    // The stored responses were made with every member online, which the groups' fields now show.
    let are_members_online = async || {
        let groups = fetch_json(cluster, &cluster.token, "/v1/groups").await?;
        let is_reported = groups["items"][0]["online_member_count"].is_number();
        Ok((is_reported && !groups.to_string().contains(r#""state":"offline""#)).then_some(()))
    };
    wait_until("no member is offline", are_members_online).await?;

    for (path, expected) in &expected.responses {
        let actual = fetch_json(cluster, &cluster.token, path).await?;
        ensure!(
            contains_value(&actual, expected),
            "{path} is {actual}, expected {expected}"
        );
    }
    for (token, path, field, expected) in [
        (&expected.group_token, "/v1/groups/group-0", "id", "group-0"),
        (
            &expected.group_token,
            "/v1/groups/group-1",
            "code",
            "forbidden",
        ),
        (
            &expected.revoked_token,
            "/v1/groups/group-0",
            "code",
            "unauthenticated",
        ),
    ] {
        let body = fetch_json(cluster, token, path).await?;
        ensure!(
            body[field] == expected,
            "{path} is {body}, expected {expected}"
        );
    }

    let signed = client
        .sign(&create_stored_request("signed"), WAIT_TIMEOUT)
        .await?;
    let stored = expected
        .responses
        .get(&format!("/v1/requests/{}", signed.id));
    ensure!(stored.is_some(), "the idempotency key made a new request");
    // Its deadline may have passed, and then the gateway may refuse it.
    match client
        .sign(&create_stored_request("pending"), WAIT_TIMEOUT)
        .await
    {
        Ok(_) => {}
        Err(Error::Refused { code, .. }) if code == "deadline_exceeded" => {}
        Err(error) => return Err(error.into()),
    }
    let page = fetch_json(cluster, &cluster.token, "/v1/requests?release=unfinished").await?;
    ensure!(page["items"][0]["idempotency_key"] == "pending", "{page}");

    // Without the excluded member and this one, exactly t members remain.
    harness.kill_node("signer-1")?;
    let mut request = create_request("group-0", "new");
    let descriptor_hash = client.get_group(&request.group).await?.descriptor_hash;
    request.sign_authorization(
        descriptor_hash,
        &load_signing_key(&cluster.client_key_file)?,
    );
    client.sign(&request, WAIT_TIMEOUT).await?;
    let cluster = cluster.clone();
    harness.stop();
    let hashes = read_audit_hashes(&cluster)?;
    ensure!(hashes.starts_with(&expected.audit_hashes) && hashes != expected.audit_hashes);
    Ok(())
}

async fn check_stored_clusters(serial: u64) {
    for release in list_releases() {
        let result = check_stored_cluster(&release, serial).await;
        result.unwrap_or_else(|error| panic!("{}: {error:?}", release.display()));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn cluster_of_each_release_starts_with_its_state_and_signs() {
    check_stored_clusters(STORED_SERIAL).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn cluster_of_each_release_starts_with_a_new_edition_and_signs() {
    check_stored_clusters(STORED_SERIAL + 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn running_time_of_release_0_3_counts_towards_retention() -> Result<()> {
    let release = get_repository_path("testdata/releases/0.3.0");
    let expected: Expected = serde_json::from_slice(&fs::read(release.join(EXPECTED_FILE_NAME))?)?;
    let directory = TestDirectory::create();
    let path = directory.get_path().canonicalize()?;
    let cluster = extract_cluster(&release, &expected, &path, STORED_SERIAL)?;
    let node = cluster.get_node("gateway-0")?;
    let config = fs::read_to_string(&node.config)?;
    fs::write(&node.config, format!("retention_days = 1\n{config}"))?;
    // The file has a version byte, the running time, the marks and a checksum.
    let path = node.data_dir.join("log/running-time");
    let mut content = fs::read(&path)?;
    content.truncate(content.len() - 32);
    content[1..9].copy_from_slice(&(2 * 86_400_000_u64).to_le_bytes());
    fs::write(path, [&content[..], &Hash::digest(&content).0].concat())?;
    let options = StartOptions {
        program: Some(PROGRAM.into()),
        ..StartOptions::default()
    };
    let harness = Harness::spawn(cluster, &options)?;
    let has_deleted_requests = async || {
        let status = fetch_json(&harness.cluster, &harness.cluster.token, "/v1/status").await;
        Ok(status
            .ok()
            .filter(|status| status["has_deleted_requests"] == true))
    };
    wait_until("a request is deleted", has_deleted_requests).await?;
    Ok(())
}

#[test]
fn bundles_of_each_release_are_proven() {
    for release in list_releases() {
        let manifest = load_manifest(release.join("manifest.json")).unwrap();
        for name in ["exclusion.json", "equivocation.json"] {
            let report = Checker::new(&manifest).check_file(&release.join(name));
            assert_eq!(report.verdict, Outcome::Proven, "{report}");
        }
    }
}
