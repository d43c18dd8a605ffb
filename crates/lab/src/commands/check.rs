//! `check`.

use std::{path::PathBuf, process::ExitCode, time::Duration};

use anyhow::Result;
use frostproof::cluster::Cluster;
use tokio::task::block_in_place;

use super::print_report;
use crate::{
    check::{
        check_directory, digest_directory, is_final_state_outdated, settle_cluster, write_digest,
        write_final_state,
    },
    directory::create_client,
};

#[derive(clap::Args)]
#[command(
    after_help = "If DIR has client history that is newer than its saved final state, the cluster \
must be running. Exit status: 1 if a promise was broken."
)]
pub struct Arguments {
    #[arg(long)]
    dir: PathBuf,
    /// The digests of the other machines
    digests: Vec<PathBuf>,
    /// Decide nothing; reduce this machine's records and client history to a digest
    #[arg(long, value_name = "FILE", conflicts_with_all = ["digests", "json"])]
    write_digest: Option<PathBuf>,
    /// The longest wait for pending requests and open cases, in seconds
    #[arg(long, default_value_t = 60)]
    settle_s: u32,
    /// Write the report to this file or to `-`
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
}

impl Arguments {
    pub async fn run(self) -> Result<ExitCode> {
        let cluster = Cluster::load(&self.dir)?;
        if is_final_state_outdated(&cluster.directory) {
            let client = create_client(&cluster)?;
            settle_cluster(&client, Duration::from_secs(self.settle_s.into())).await?;
            write_final_state(&client, &cluster.directory).await?;
        }
        if let Some(path) = &self.write_digest {
            write_digest(path, &block_in_place(|| digest_directory(&cluster))?)?;
            return Ok(ExitCode::SUCCESS);
        }
        let report = block_in_place(|| check_directory(&cluster, &self.digests))?;
        print_report(&report, self.json.as_deref())?;
        Ok(ExitCode::from(u8::from(!report.is_passed())))
    }
}
