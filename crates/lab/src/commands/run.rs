//! `run` and `report`.

use std::{
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::{Result, ensure};
use frostproof::cluster::Cluster;

use super::{parse_setting, print_report, read_json_file, run_until_signal, write_json_file};
use crate::{
    check::check_directory,
    directory::Placement,
    scenario::{NAMED_SCENARIOS, Plan, REPORT_VERSION, Report, Scenario, load_scenario},
};

const REPORT_FILE_NAME: &str = "report.json";

#[derive(clap::Args)]
#[command(
    after_help = "Exit status: 1 if a promise was broken or a node crashed. A missed target is not a failure."
)]
pub struct RunArguments {
    /// A name or a TOML file. Without it, lists the names
    scenario: Option<String>,
    /// Keep the cluster, its logs and its records here [default: a temporary directory]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Write the report to this file or to `-`
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
    #[arg(long)]
    groups: Option<usize>,
    #[arg(long)]
    signers: Option<usize>,
    #[arg(long)]
    coordinators: Option<usize>,
    #[arg(long)]
    gateways: Option<usize>,
    /// Requests per second, or the start of a capacity search
    #[arg(long)]
    rate: Option<f64>,
    /// Seconds of load; the times of faults, behaviors and releases scale with it
    #[arg(long, visible_alias = "duration")]
    duration_s: Option<f64>,
    #[arg(long)]
    seed: Option<u32>,
    /// Any value of the scenario, such as round_trip_ms=20 or settings.signer.worker_threads=2
    #[arg(long = "set", value_name = "KEY=VALUE", value_parser = parse_setting)]
    settings: Vec<toml::Table>,
    /// Only write the cluster, DIR/behaviors.json and DIR/faults.json, for `up` on each machine
    #[arg(long, requires = "dir", conflicts_with_all = ["attach", "attach_at"])]
    prepare: bool,
    /// A machine that will lose power or be cut off during the run, for the history checker
    #[arg(long = "failing-host", value_name = "NAME", value_delimiter = ',')]
    failing_hosts: Vec<String>,
    /// Drive the prepared cluster in DIR, which is running, in a scenario without behaviors or faults
    #[arg(long, requires = "dir", conflicts_with = "attach_at")]
    attach: bool,
    /// Drive the prepared cluster in DIR, which is running and armed for this time
    #[arg(long, value_name = "UNIX_MS", requires = "dir")]
    attach_at: Option<u64>,
    /// Run the signers that have no behavior, delay or records from this `frostproof-signer`
    #[arg(long, value_name = "FILE")]
    signer_program: Option<PathBuf>,
    #[command(flatten)]
    placement: Placement,
}

impl RunArguments {
    pub async fn run(self) -> Result<ExitCode> {
        let Some(source) = &self.scenario else {
            for (name, _) in NAMED_SCENARIOS {
                println!("{name:<20} {}", load_scenario(name, &[])?.description);
            }
            return Ok(ExitCode::SUCCESS);
        };
        let scenario = self.load_with_overrides(source)?;
        match &self.dir {
            Some(directory) => run_until_signal(self.run_in(scenario, directory)).await,
            None => {
                let directory = tempfile::tempdir()?;
                run_until_signal(self.run_in(scenario, directory.path())).await
            }
        }
    }

    fn load_with_overrides(&self, source: &str) -> Result<Scenario> {
        let mut scenario = load_scenario(source, &self.settings)?;
        let topology = &mut scenario.topology;
        topology.groups = self.groups.unwrap_or(topology.groups);
        topology.hub_groups = topology.hub_groups.min(topology.groups);
        topology.signers = self.signers.unwrap_or(topology.signers);
        topology.coordinators = self.coordinators.unwrap_or(topology.coordinators);
        topology.gateways = self.gateways.unwrap_or(topology.gateways);
        scenario.seed = self.seed.map_or(scenario.seed, u64::from);
        scenario.load.rate = self.rate.unwrap_or(scenario.load.rate);
        scenario.scale_duration(self.duration_s.unwrap_or(scenario.load.duration_s))?;
        Ok(scenario)
    }

    async fn run_in(&self, scenario: Scenario, directory: &Path) -> Result<ExitCode> {
        let report = if self.attach || self.attach_at.is_some() {
            let plan = Plan::draw(scenario, Cluster::load(directory)?)?;
            plan.run_attached(self.attach_at).await?
        } else {
            let plan = Plan::prepare(scenario, directory, &self.placement)?;
            plan.prefill_stores().await?;
            if self.prepare {
                plan.write_conditions(&self.failing_hosts)?;
                return Ok(ExitCode::SUCCESS);
            }
            plan.run_locally(self.signer_program.clone()).await?
        };
        write_json_file(&directory.join(REPORT_FILE_NAME), &report)?;
        conclude_run(&report, self.json.as_deref())
    }
}

#[derive(clap::Args)]
pub struct ReportArguments {
    /// The directory of `run`
    #[arg(long)]
    dir: PathBuf,
    /// The output of `check --write-digest` on each other machine, to decide the promises
    digests: Vec<PathBuf>,
    /// Write the report to this file or to `-`
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
}

impl ReportArguments {
    pub fn run(self) -> Result<ExitCode> {
        let mut report: Report = read_json_file(&self.dir.join(REPORT_FILE_NAME))?;
        ensure!(
            report.version == REPORT_VERSION,
            "{REPORT_FILE_NAME}: version is {}, but this release reads version {REPORT_VERSION}",
            report.version
        );
        report.evaluate(&self.dir)?;
        if !self.digests.is_empty() {
            report.check = Some(check_directory(&Cluster::load(&self.dir)?, &self.digests)?);
        }
        conclude_run(&report, self.json.as_deref())
    }
}

fn conclude_run(report: &Report, json_path: Option<&Path>) -> Result<ExitCode> {
    print_report(report, json_path)?;
    Ok(ExitCode::from(u8::from(!report.has_result())))
}
