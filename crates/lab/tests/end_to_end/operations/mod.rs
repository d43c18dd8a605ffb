//! What docs/operations.md describes: procedures, monitoring and the console.

mod console;
mod monitoring;
mod procedures;

use std::{
    ffi::OsStr,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, Result, ensure};
use frostproof_client::{Error, SignRequest, Statement};
use frostproof_lab::harness::WAIT_TIMEOUT;
use serde_json::{Value, json};

use crate::support::TestCluster;

fn get_repository_path(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("../..")
        .join(path)
}

/// Returns the standard output of a command that must succeed.
fn run_command(program: &str, arguments: &[&dyn AsRef<OsStr>]) -> Result<String> {
    let output = Command::new(program).args(arguments).output();
    let output = output.with_context(|| format!("cannot run {program}"))?;
    let stdout = String::from_utf8(output.stdout)?;
    let stderr = String::from_utf8_lossy(&output.stderr);
    ensure!(
        output.status.success(),
        "{program} failed:\n{stdout}{stderr}"
    );
    Ok(stdout)
}

fn create_request(group: &str, payload: &str) -> SignRequest {
    let statement = Statement::Dsse {
        payload_type: "text/plain".to_owned(),
        payload: payload.to_owned().into(),
    };
    SignRequest::new(group.parse().unwrap(), statement)
}

/// Returns the behaviors of `cheater_count` members that send invalid shares in `group`.
fn create_cheaters(group: &str, cheater_count: usize) -> Vec<Value> {
    let names = (15 - cheater_count..15).map(|index| format!("signer-{index}"));
    Vec::from_iter(
        names.map(|node| json!({"node": node, "behavior": "invalid_share", "group": group})),
    )
}

/// `group` must have six armed cheaters. All are excluded before its request is refused.
async fn exhaust_group(cluster: &TestCluster, group: &str) {
    let request = create_request(group, "unsignable");
    let result = cluster.client.sign(&request, WAIT_TIMEOUT).await;
    assert!(
        matches!(&result, Err(Error::Refused { code, .. }) if code == "group_below_threshold"),
        "{result:?}"
    );
}
