//! `load`.

use std::{collections::BTreeMap, fmt, path::PathBuf, process::ExitCode};

use anyhow::Result;
use frostproof::cluster::Cluster;
use serde::Serialize;

use super::print_report;
use crate::{
    directory::{HISTORY_FILE_NAME, create_load_target},
    load::{LoadOptions, LoadReport, Outcome, Workload, run_load},
    usage::UsageMeter,
};

#[derive(clap::Args)]
#[command(after_help = "Exit status: 0 if every request was signed and verified, otherwise 1.")]
pub struct Arguments {
    #[arg(long)]
    dir: PathBuf,
    #[command(flatten)]
    workload: Workload,
    /// Determines the arrival times, groups and sizes; keys and payloads are always new
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Time zero of the schedule [default: now]
    #[arg(long, value_name = "UNIX_MS")]
    start_at: Option<u64>,
    /// Append the client history here [default: DIR/history.jsonl]
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    /// Write the report, with the latency of each second, to this file or to `-`
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
}

#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    load: LoadReport,
    /// By role, for the processes on this machine that still run at the end.
    cpu_ms_per_signature: BTreeMap<String, f64>,
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}\nCPU ms per signature:", self.load)?;
        (self.cpu_ms_per_signature.iter())
            .try_for_each(|(label, cpu_ms)| write!(formatter, " {label} {cpu_ms:.3}"))
    }
}

impl Arguments {
    pub async fn run(self) -> Result<ExitCode> {
        let cluster = Cluster::load(&self.dir)?;
        let history_path = self.history.unwrap_or(self.dir.join(HISTORY_FILE_NAME));
        let options = LoadOptions {
            seed: self.seed,
            start_unix_ms: self.start_at,
            history_path: Some(&history_path),
        };
        let processes = (cluster.nodes.iter())
            .filter_map(|node| Some((node.role.as_str().to_owned(), node.pid?)))
            .chain([("load_generator".to_owned(), std::process::id())]);
        let mut meter = UsageMeter::start(processes.clone());
        let load = run_load(&create_load_target(&cluster)?, &self.workload, options).await?;
        meter.sample_processes(processes);
        let signed_count = load.get_count(Outcome::Signed) as f64;
        let cpu_ms_per_signature = (meter.get_usage_by_label().into_iter())
            .map(|(label, usage)| (label, usage.get_cpu_s() * 1000.0 / signed_count))
            .collect();
        let report = Report {
            load,
            cpu_ms_per_signature,
        };
        print_report(&report, self.json.as_deref())?;
        Ok(ExitCode::from(u8::from(
            !report.load.is_everything_signed(),
        )))
    }
}
