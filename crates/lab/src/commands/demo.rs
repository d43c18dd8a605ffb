//! `demo`.

use std::{
    path::{Path, PathBuf},
    process::ExitCode,
    time::Instant,
};

use anyhow::{Result, ensure};
use frostproof_protocol::Hash;
use serde_json::json;

use super::run_until_signal;
use crate::{
    directory::{NodeSettings, Placement, Topology, create_cluster},
    harness::{Harness, StartOptions, wait_until},
};

const RELEASE_SIZE: usize = 100;
const CHEATER: &str = "signer-3";
const EQUIVOCATOR: &str = "coordinator-1";

#[derive(clap::Args)]
pub struct Arguments {
    /// Keep the cluster and the evidence bundles here [default: a temporary directory]
    #[arg(long)]
    dir: Option<PathBuf>,
}

impl Arguments {
    pub async fn run(self) -> Result<ExitCode> {
        let temporary_directory = tempfile::tempdir()?;
        run_until_signal(run_demo(
            self.dir.as_deref().unwrap_or(temporary_directory.path()),
        ))
        .await
    }
}

async fn run_demo(directory: &Path) -> Result<ExitCode> {
    let topology = Topology::default();
    println!(
        "1. Starting {} gateways, {} coordinators and {} signers, each in its own process.",
        topology.gateways, topology.coordinators, topology.signers
    );
    let cluster = create_cluster(
        directory,
        &topology,
        1,
        &Placement::default(),
        NodeSettings::new(),
    )?;
    let options = StartOptions {
        behaviors: serde_json::from_value(json!([
            {"node": CHEATER, "behavior": "invalid_share", "group": "group-1"},
            {"node": EQUIVOCATOR, "behavior": "equivocate", "group": "group-2"},
        ]))?,
        ..StartOptions::default()
    };
    let harness = Harness::start(cluster, &options).await?;
    harness.arm()?;

    println!(
        "\n2. Signing a release of {RELEASE_SIZE} packages with 10 of the 15 members of group-0."
    );
    let started_at = Instant::now();
    harness.sign_release("group-0", RELEASE_SIZE).await?;
    let elapsed_ms = started_at.elapsed().as_millis();
    println!("   All signatures verify as plain Ed25519 under the group key ({elapsed_ms} ms).");

    println!("\n3. {CHEATER} sends invalid shares in group-1.");
    let exclusion = wait_until("the cheater is excluded", async || {
        harness.sign_release("group-1", 5).await?;
        Ok(harness.client.list_exclusions().await?.pop())
    })
    .await?;
    println!(
        "   Every request was still signed, and {} is excluded from {}.\n",
        exclusion.member, exclusion.group
    );
    check_bundle(&harness, &exclusion.evidence_id, "exclusion.json").await?;

    println!("\n4. {EQUIVOCATOR} sends two different packages for one round in group-2.");
    // A paused coordinator-0 leaves the gateway no other choice.
    harness.pause_node("coordinator-0")?;
    let ban_equivocator = async {
        let get_ban = async || Ok(harness.client.list_equivocations().await?.pop());
        let ban = wait_until("the coordinator is banned", get_ban).await?;
        harness.resume_node("coordinator-0")?;
        Ok(ban)
    };
    let (ban, ()) = tokio::try_join!(ban_equivocator, harness.sign_release("group-2", 5))?;
    let exclusions = harness.client.list_exclusions().await?;
    ensure!(
        exclusions == [exclusion],
        "a member was blamed: {exclusions:?}"
    );
    println!(
        "   {} is banned, no member is blamed, and another coordinator finished the requests.\n",
        ban.coordinator
    );
    check_bundle(&harness, &ban.evidence_id, "equivocation.json").await?;

    harness.stop();
    println!("\nBoth bundles were verified offline, from public keys alone.");
    Ok(ExitCode::SUCCESS)
}

async fn check_bundle(harness: &Harness, evidence_id: &Hash, file_name: &str) -> Result<()> {
    let path = harness.cluster.directory.join(file_name);
    std::fs::write(&path, harness.client.get_evidence(evidence_id).await?)?;
    println!("$ frostproof-check --manifest manifest.json {file_name}");
    let arguments = [
        Path::new("frostproof-check"),
        Path::new("--manifest"),
        &harness.cluster.manifest,
        &path,
    ];
    let exit_code = frostproof_check::run_from(arguments);
    ensure!(
        exit_code == ExitCode::SUCCESS,
        "the checker rejected {file_name}"
    );
    Ok(())
}
