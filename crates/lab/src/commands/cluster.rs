//! `init`, `up`, `arm` and `stats`.

use std::{
    convert::Infallible,
    path::{Path, PathBuf},
    process::ExitCode,
    time::Duration,
};

use anyhow::{Context, Result};
use frostproof::cluster::{Cluster, merge_tables};
use tokio::time::sleep;

use super::{parse_setting, read_json_file, write_json_file};
use crate::{
    clock::get_unix_ms,
    directory::{Placement, Topology, create_cluster, read_time_zero, write_time_zero},
    faults::{Fault, inject_faults, validate_faults},
    harness::{Harness, StartOptions, WAIT_TIMEOUT},
    stats::Scraper,
};

const REAP_INTERVAL: Duration = Duration::from_millis(500);
const ARM_POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
pub struct InitArguments {
    #[arg(long)]
    dir: PathBuf,
    #[command(flatten)]
    topology: Topology,
    /// Determines every key
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[command(flatten)]
    placement: Placement,
    /// A setting of a role or a node, such as signer.worker_threads=2
    #[arg(long = "set", value_name = "TARGET.KEY=VALUE", value_parser = parse_setting)]
    settings: Vec<toml::Table>,
}

impl InitArguments {
    pub fn run(self) -> Result<ExitCode> {
        let mut settings = toml::Table::new();
        for setting in &self.settings {
            merge_tables(&mut settings, setting);
        }
        let settings = settings
            .try_into()
            .context("--set: expected TARGET.KEY=VALUE")?;
        let cluster = create_cluster(
            &self.dir,
            &self.topology,
            self.seed,
            &self.placement,
            settings,
        )?;
        println!(
            "wrote {} nodes and {} groups to {}",
            cluster.nodes.len(),
            cluster.groups.len(),
            cluster.directory.display()
        );
        Ok(ExitCode::SUCCESS)
    }
}

#[derive(clap::Args)]
pub struct UpArguments {
    #[arg(long)]
    dir: PathBuf,
    /// A JSON array of behaviors, which are inactive until `arm`
    #[arg(long, value_name = "FILE")]
    behaviors: Option<PathBuf>,
    /// A JSON array of timed faults, which are inactive until `arm`
    #[arg(long, value_name = "FILE")]
    faults: Option<PathBuf>,
    /// Delay the links of the signers whose index is not a multiple of 3
    #[arg(long, default_value_t = 0.0)]
    round_trip_ms: f64,
    /// Write the records for the history checker to DIR/records
    #[arg(long)]
    record: bool,
    /// Run the signers that have no behavior, delay or records from this `frostproof-signer`
    #[arg(long, value_name = "FILE")]
    signer_program: Option<PathBuf>,
    /// Start only this machine's nodes
    #[arg(long, value_name = "NAME")]
    host: Option<String>,
}

impl UpArguments {
    pub async fn run(self) -> Result<ExitCode> {
        let shutdown = frostproof_node::wait_for_shutdown();
        let cluster = Cluster::load(&self.dir)?;
        let faults: Vec<Fault> = self
            .faults
            .as_deref()
            .map_or(Ok(Vec::new()), read_json_file)?;
        validate_faults(&faults, &cluster)?;
        let options = StartOptions {
            program: None,
            signer_program: self.signer_program,
            behaviors: self
                .behaviors
                .as_deref()
                .map_or(Ok(Vec::new()), read_json_file)?,
            round_trip_ms: self.round_trip_ms,
            regions: None,
            record: self.record,
            host: self.host,
            faults: faults.clone(),
        };
        let harness = Harness::spawn(cluster, &options)?;
        let result = tokio::select! {
            () = shutdown => Ok(ExitCode::SUCCESS),
            Err(error) = supervise_nodes(&harness, &faults) => Err(error),
        };
        harness.stop();
        result
    }
}

async fn supervise_nodes(harness: &Harness, faults: &[Fault]) -> Result<Infallible> {
    harness.wait_until_ready().await?;
    println!("ready");
    let report_exits = async {
        loop {
            sleep(REAP_INTERVAL).await;
            for description in harness.reap_exited_nodes() {
                eprintln!("{description}");
            }
        }
    };
    let inject = async {
        // The nodes keep running: a fault may fail because its node has been killed from outside.
        if let Err(error) = inject_when_armed(harness, faults).await {
            eprintln!("error: the fault schedule was abandoned: {error:#}");
        }
    };
    tokio::join!(report_exits, inject).0
}

async fn inject_when_armed(harness: &Harness, faults: &[Fault]) -> Result<()> {
    let ends_s = faults
        .iter()
        .map(|fault| fault.at_s + fault.duration_s.unwrap_or(0.0));
    let Some(end_s) = ends_s.reduce(f64::max) else {
        return Ok(());
    };
    let ready_unix_ms = get_unix_ms();
    let zero_unix_ms = loop {
        match read_time_zero(&harness.cluster.directory) {
            Some(unix_ms) => break unix_ms,
            None => sleep(ARM_POLL_INTERVAL).await,
        }
    };
    let end_unix_ms =
        zero_unix_ms.saturating_add(((end_s + WAIT_TIMEOUT.as_secs_f64()) * 1000.0) as u64);
    // After a restart of this machine, the faults of the past would otherwise all start at once.
    let mut faults = faults.to_vec();
    faults.retain(|fault| fault.get_start_unix_ms(zero_unix_ms) >= ready_unix_ms);
    for record in inject_faults(harness, &faults, zero_unix_ms, end_unix_ms).await? {
        println!("{}", serde_json::to_string(&record)?);
    }
    Ok(())
}

#[derive(clap::Args)]
pub struct ArmArguments {
    #[arg(long)]
    dir: PathBuf,
    /// Time zero [default: now]
    #[arg(long, value_name = "UNIX_MS")]
    at: Option<u64>,
}

impl ArmArguments {
    pub fn run(self) -> Result<ExitCode> {
        let cluster = Cluster::load(&self.dir)?;
        write_time_zero(&cluster.directory, self.at.unwrap_or_else(get_unix_ms))?;
        Ok(ExitCode::SUCCESS)
    }
}

#[derive(clap::Args)]
pub struct StatsArguments {
    #[arg(long)]
    dir: PathBuf,
    /// Only this machine's nodes
    #[arg(long, value_name = "NAME")]
    host: Option<String>,
}

impl StatsArguments {
    pub async fn run(self) -> Result<ExitCode> {
        let mut nodes = Cluster::load(&self.dir)?.nodes;
        nodes.retain(|node| self.host.as_ref().is_none_or(|host| *host == node.host));
        write_json_file(Path::new("-"), &Scraper::new()?.collect_stats(&nodes).await)?;
        Ok(ExitCode::SUCCESS)
    }
}
