//! `frostproof dev`.

use std::{
    path::{Path, PathBuf},
    pin::pin,
    process::ExitCode,
    time::Duration,
};

use anyhow::{Context, Result};
use frostproof_dealer::DealerOptions;
use frostproof_node::wait_for_shutdown;
use frostproof_protocol::Format;
use tokio::time::timeout;

use crate::cluster::{Cluster, ClusterOptions, Supervisor};

const READY_TIMEOUT: Duration = Duration::from_secs(120);
const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct Command {
    /// Keep the cluster in this directory, and resume it if it exists [default: a temporary one]
    #[arg(long = "dir", value_name = "DIR")]
    directory: Option<PathBuf>,
    /// The number of 10-of-15 groups
    #[arg(long = "groups", value_name = "COUNT", default_value_t = 3)]
    group_count: usize,
    /// The number of signer processes
    #[arg(long = "signers", value_name = "COUNT", default_value_t = 15)]
    signer_count: usize,
    /// The formats that the groups allow. raw and minisign each exclude all others
    #[arg(long, value_delimiter = ',', default_value = "dsse,sshsig,openpgp")]
    formats: Vec<Format>,
    /// Short for --formats raw
    #[arg(long, conflicts_with = "formats")]
    raw: bool,
    /// The first of consecutive ports, and the port of the first gateway URL [default: free ports]
    #[arg(long, value_name = "PORT", value_parser = clap::value_parser!(u16).range(1..))]
    base_port: Option<u16>,
    /// Fixes the keys and the token [default: random]
    #[arg(long)]
    seed: Option<u64>,
}

impl Command {
    pub fn run(self) -> Result<ExitCode> {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        let _runtime_context = runtime.enter();
        let mut shutdown = pin!(wait_for_shutdown());

        let temporary_directory;
        let directory = match &self.directory {
            Some(directory) => directory,
            None => {
                temporary_directory = tempfile::TempDir::with_prefix("frostproof-dev-")?;
                temporary_directory.path()
            }
        };
        let program = std::env::current_exe().context("cannot locate this executable")?;
        let mut supervisor = Supervisor::new(self.open_cluster(directory)?)?;
        supervisor.start_nodes(|node| Some(node.build_command(&program)))?;
        supervisor.wait_until_ready(READY_TIMEOUT)?;
        print_usage(supervisor.get_cluster());

        while runtime
            .block_on(timeout(EXIT_POLL_INTERVAL, &mut shutdown))
            .is_err()
        {
            for (name, status) in supervisor.reap_exited_nodes() {
                eprintln!("{name} ended with {status}");
            }
        }
        supervisor.stop();
        Ok(ExitCode::SUCCESS)
    }

    fn open_cluster(&self, directory: &Path) -> Result<Cluster> {
        if Cluster::exists(directory) {
            eprintln!("Resuming the existing cluster; options other than --dir have no effect.");
            return Cluster::load(directory);
        }
        let mut dealer = DealerOptions {
            group_count: self.group_count,
            signer_count: self.signer_count,
            seed: self.seed.unwrap_or_else(rand::random),
            formats: self.formats.clone(),
            ..DealerOptions::default()
        };
        if self.raw {
            dealer.formats = vec![Format::Raw];
        }
        let options = ClusterOptions {
            dealer,
            base_port: self.base_port,
            ..ClusterOptions::default()
        };
        Cluster::create(directory, &options)
    }
}

fn print_usage(cluster: &Cluster) {
    println!(
        "A development cluster of {node_count} processes and {group_count} group(s) is running.
One dealer made all its keys, so do not sign real releases with it.
Configuration, logs and cluster.json are in {directory}

In another terminal:

  export FROSTPROOF_URL={urls}
  export FROSTPROOF_TOKEN={token}
  frostproof sign --group group-0 FILE
  frostproof verify --group group-0 FILE

Press Ctrl-C to stop.
ready",
        node_count = cluster.nodes.len(),
        group_count = cluster.groups.len(),
        directory = cluster.directory.display(),
        urls = cluster.gateway_urls.join(","),
        token = cluster.token,
    );
}
