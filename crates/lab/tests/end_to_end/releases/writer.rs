//! Writes this version's directory in `testdata/releases`.

use std::{collections::BTreeMap, fs};

use anyhow::{Result, ensure};
use frostproof::cluster::{Cluster, ClusterOptions};
use frostproof_client::{Error, SignRequest, TokenScope};
use frostproof_dealer::DealerOptions;
use frostproof_lab::harness::{Harness, StartOptions, WAIT_TIMEOUT, wait_until};
use frostproof_protocol::MAX_PAYLOAD_BYTES;
use serde_json::json;

use super::{
    ARCHIVE_FILE_NAME, EXPECTED_FILE_NAME, Expected, create_stored_request, fetch_json,
    read_audit_hashes,
};
use crate::support::{PROGRAM, TestDirectory, create_request, get_repository_path, run_command};

/// More than a segment of the store's value log holds.
const LARGE_REQUEST_COUNT: usize = 66;

/// Starts two 3-of-5 groups. The one gateway has no peer that could replace a file that it cannot read.
async fn start_cluster(directory: &TestDirectory) -> Result<Harness> {
    let options = ClusterOptions {
        dealer: DealerOptions {
            group_count: 2,
            signer_count: 5,
            gateway_count: 1,
            threshold: 3,
            member_count: 5,
            ..DealerOptions::default()
        },
        settings: BTreeMap::from([(
            "signer".to_owned(),
            toml::toml! { policy.groups.group-1.formats = ["sshsig"] },
        )]),
        ..ClusterOptions::default()
    };
    let cluster = Cluster::create(directory.get_path(), &options)?;
    let options = StartOptions {
        program: Some(PROGRAM.into()),
        behaviors: serde_json::from_value(json!([
            {"node": "signer-4", "behavior": "invalid_share"},
            {"node": "coordinator-1", "behavior": "equivocate"},
        ]))?,
        ..StartOptions::default()
    };
    Harness::start(cluster, &options).await
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "writes to testdata/; run it once for each release"]
async fn write_release_files() -> Result<()> {
    let release = get_repository_path("testdata/releases").join(env!("CARGO_PKG_VERSION"));
    ensure!(
        !release.exists(),
        "{} exists, and must never change",
        release.display()
    );
    let directory = TestDirectory::create();
    let harness = start_cluster(&directory).await?;
    let (mut cluster, client) = (harness.cluster.clone(), &harness.client);

    let scope = TokenScope::Groups(vec!["group-0".parse()?]);
    let group_token = client.issue_token("pipeline", &scope).await?;
    let revoked_token = client.issue_token("revoked", &scope).await?;
    client.revoke_token(&revoked_token.id).await?;
    let signed = client
        .sign(&create_stored_request("signed"), WAIT_TIMEOUT)
        .await?;
    let refusal = client
        .sign(&create_request("group-1", "refused"), WAIT_TIMEOUT)
        .await;
    ensure!(matches!(refusal, Err(Error::Refused { .. })), "{refusal:?}");
    let large_payload = "\0".repeat(MAX_PAYLOAD_BYTES);
    for _ in 0..LARGE_REQUEST_COUNT {
        client
            .sign(&create_request("group-0", &large_payload), WAIT_TIMEOUT)
            .await?;
    }

    harness.arm()?;
    let get_evidence_ids = async || {
        let mut request = create_request("group-0", "evidence");
        request.release = Some("evidence".to_owned());
        client.sign(&request, WAIT_TIMEOUT).await?;
        let exclusion = client.list_exclusions().await?.pop();
        let ban = client.list_equivocations().await?.pop();
        Ok(exclusion
            .zip(ban)
            .map(|(exclusion, ban)| [exclusion.evidence_id, ban.evidence_id]))
    };
    let evidence_ids = wait_until("both are proven", get_evidence_ids).await?;
    harness.kill_node("coordinator-0")?;
    let pending = SignRequest {
        release: Some("unfinished".to_owned()),
        ..create_stored_request("pending")
    };
    client.submit(&pending, WAIT_TIMEOUT).await?;

    let mut paths = ["groups", "exclusions", "equivocations", "tokens"]
        .map(String::from)
        .to_vec();
    paths.extend([
        format!("requests/{}", signed.id),
        format!("requests/{}/attempts", signed.id),
        "requests?group=group-1".to_owned(),
        "requests?release=evidence".to_owned(),
    ]);
    paths.extend(evidence_ids.map(|id| format!("evidence/{id}")));
    let mut responses = BTreeMap::new();
    for path in paths.iter().map(|path| format!("/v1/{path}")) {
        let body = fetch_json(&cluster, &cluster.token, &path).await?;
        ensure!(body.get("retryable").is_none(), "{path} is {body}");
        responses.insert(path, body);
    }
    fs::create_dir_all(&release)?;
    for (name, id) in ["exclusion.json", "equivocation.json"]
        .iter()
        .zip(&evidence_ids)
    {
        fs::write(release.join(name), client.get_evidence(id).await?)?;
    }
    harness.stop();

    for node in &mut cluster.nodes {
        (node.pid, node.command) = (None, Vec::new());
    }
    cluster.save()?;
    let expected = Expected {
        directory: cluster.directory.display().to_string(),
        responses,
        group_token: group_token.token,
        revoked_token: revoked_token.token,
        audit_hashes: read_audit_hashes(&cluster)?,
    };
    fs::write(
        release.join(EXPECTED_FILE_NAME),
        serde_json::to_string_pretty(&expected)? + "\n",
    )?;
    fs::copy(&cluster.manifest, release.join("manifest.json"))?;
    // An archive keeps the modes of the key files, and compresses the preallocated files.
    let script = r#"cd "$0" && tar --sparse --owner=0 --group=0 --numeric-owner -c \
        cluster.json manifest.json client-0.key nodes data | gzip --best --no-name"#;
    let script = format!(r#"({script}) > "$1""#);
    let archive = release.join(ARCHIVE_FILE_NAME);
    run_command("sh", &[&"-c", &script, &cluster.directory, &archive]).map(drop)
}
