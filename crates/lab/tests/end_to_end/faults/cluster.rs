//! A recording cluster with crash points, proxied links, and controllable disks and clocks.

use std::{
    cell::Cell,
    fs,
    ops::{Deref, DerefMut},
    process::ExitStatus,
};

use anyhow::{Result, ensure};
use frostproof::cluster::{Node, NodeRole, Supervisor};
use frostproof_client::{Client, ClientOptions};
use frostproof_lab::{
    check::{CheckReport, Promise},
    directory::{NodeSettings, Placement, RECORDS_DIRECTORY_NAME, Topology, create_cluster},
    faults::preload::{self, PreloadLibrary},
    harness::{Harness, StartOptions, WAIT_TIMEOUT, wait_until},
    load::Workload,
    records::{EnvelopeRecord, read_records},
};

pub use preload::DiskState;

use super::network::Network;
use crate::support::{PROGRAM, TestDirectory};

#[derive(Default)]
pub struct FaultOptions {
    pub topology: Topology,
    pub behaviors: Vec<serde_json::Value>,
    /// By signer index.
    pub round_trips_ms: Vec<u32>,
}

/// All 15 signers are members of every group. The background load goes to `group-0`.
pub struct FaultCluster {
    harness: Harness,
    pub network: Network,
    _directory: TestDirectory,
}

impl Deref for FaultCluster {
    type Target = Harness;

    fn deref(&self) -> &Harness {
        &self.harness
    }
}

impl DerefMut for FaultCluster {
    fn deref_mut(&mut self) -> &mut Harness {
        &mut self.harness
    }
}

impl FaultCluster {
    pub async fn start() -> Self {
        Self::start_with(FaultOptions::default()).await
    }

    pub async fn start_with(options: FaultOptions) -> Self {
        let directory = TestDirectory::create();
        let path = directory.get_path();
        let (placement, settings) = (Placement::default(), NodeSettings::new());
        let cluster = create_cluster(
            &path,
            &options.topology,
            rand::random(),
            &placement,
            settings,
        )
        .unwrap();
        let network = Network::create(&cluster).await.unwrap();
        let library = PreloadLibrary::create(&path, cluster.nodes.iter()).unwrap();
        let edit_command = |node: &Node, command: Vec<String>| {
            let mut edited = library.wrap_command(node, command);
            edited.push(format!("--crash-points={}", path.display()));
            edited.extend(network.node_arguments[&node.name].iter().cloned());
            let index = node.name.strip_prefix("signer-");
            let round_trip =
                index.and_then(|index| options.round_trips_ms.get(index.parse::<usize>().unwrap()));
            edited
                .extend(round_trip.map(|round_trip_ms| format!("--round-trip-ms={round_trip_ms}")));
            edited
        };
        let start_options = StartOptions {
            program: Some(PROGRAM.into()),
            behaviors: serde_json::from_value(options.behaviors.clone().into()).unwrap(),
            record: true,
            ..StartOptions::default()
        };
        let harness = Harness::spawn_with(cluster, &start_options, edit_command).unwrap();
        let cluster = Self {
            harness,
            network,
            _directory: directory,
        };
        cluster.wait_until_ready().await.unwrap();
        cluster
    }

    pub fn set_disk_state(&self, name: &str, state: DiskState) -> Result<()> {
        preload::set_disk_state(self.cluster.get_node(name)?, state)
    }

    pub fn set_clock_offset(&self, name: &str, offset_s: i64) -> Result<()> {
        preload::set_clock_offset(self.cluster.get_node(name)?, offset_s)
    }

    /// Returns the leader, and then the other gateways.
    pub async fn list_gateways(&self) -> Result<Vec<String>> {
        let leader = self.wait_for_leader().await?;
        let names = self.list_node_names(NodeRole::Gateway).into_iter();
        let mut names: Vec<_> = names.map(str::to_owned).collect();
        names.sort_by_key(|name| *name != leader);
        Ok(names)
    }

    /// Returns a client that calls only the gateway `name`.
    pub fn connect_to_gateway(&self, name: &str) -> Result<Client> {
        let index: usize = name.trim_start_matches("gateway-").parse()?;
        let url = &self.cluster.gateway_urls[index];
        Ok(Client::new(ClientOptions::new(
            [url],
            Some(&self.cluster.token),
        ))?)
    }

    /// Returns a node that has exited by itself since the last call.
    pub fn poll_exit(&self) -> Result<Option<(String, ExitStatus)>> {
        let mut exits = self.supervise(Supervisor::reap_exited_nodes);
        ensure!(exits.len() <= 1, "more than one node has exited: {exits:?}");
        Ok(exits.pop())
    }

    pub async fn wait_for_exit(&self, name: &str) -> Result<ExitStatus> {
        let (exited, status) =
            wait_until(&format!("{name} exits"), async || self.poll_exit()).await?;
        ensure!(
            exited == name,
            "{exited} ended with {status}: expected {name}"
        );
        Ok(status)
    }

    pub fn read_log(&self, name: &str) -> Result<String> {
        Ok(fs::read_to_string(&self.cluster.get_node(name)?.log)?)
    }

    /// Fails unless the cluster signs new requests in its present state.
    pub async fn expect_progress(&self) -> Result<()> {
        self.sign_release("group-0", 20).await
    }

    /// Restarts the nodes, and waits until all running nodes are ready.
    pub async fn restart_nodes(&self, names: &[impl AsRef<str>]) -> Result<()> {
        for name in names {
            self.restart_node(name.as_ref())?;
        }
        self.wait_until_ready().await
    }

    pub fn count_envelopes(&self, names: &[&str]) -> Result<usize> {
        let records =
            read_records::<EnvelopeRecord>(&self.cluster.directory.join(RECORDS_DIRECTORY_NAME))?;
        Ok(names
            .iter()
            .filter_map(|name| records.get(*name))
            .map(Vec::len)
            .sum())
    }

    /// Fails unless the cluster signs while only the first ten signers and `coordinator-0` run.
    pub async fn expect_progress_without_spare_nodes(&self) -> Result<()> {
        let mut spare_names = self.list_node_names(NodeRole::Signer).split_off(10);
        spare_names.push("coordinator-1");
        spare_names
            .iter()
            .try_for_each(|name| self.pause_node(name))?;
        self.expect_progress().await?;
        spare_names
            .iter()
            .try_for_each(|name| self.resume_node(name))
    }

    /// Sends load while `inject_faults` runs, and expects every request to be signed. Then runs
    /// the history checker against the state of each gateway.
    pub async fn run_and_check(
        &self,
        inject_faults: impl Future<Output = Result<()>>,
    ) -> CheckReport {
        let workload = Workload {
            group: Some("group-0".to_owned()),
            rate: 40.0,
            duration_s: 1.0,
            resubmission_fraction: 0.2,
            timeout_s: WAIT_TIMEOUT.as_secs_f64(),
            ..Workload::default()
        };
        let is_finished = Cell::new(false);
        let send_load = async || {
            while !is_finished.get() {
                let report = self.run_load(&workload).await?;
                ensure!(report.is_everything_signed(), "{report}");
            }
            Ok(())
        };
        let run_faults = async {
            self.expect_progress().await?;
            inject_faults.await?;
            self.wait_until_ready().await?;
            is_finished.set(true);
            self.expect_progress().await
        };
        tokio::try_join!(send_load(), run_faults).unwrap();
        self.check_each_gateway().await
    }

    pub async fn check_each_gateway(&self) -> CheckReport {
        let mut report = CheckReport::default();
        for name in self.list_node_names(NodeRole::Gateway) {
            let client = self.connect_to_gateway(name).unwrap();
            let result = self.check_promises_through(&client).await;
            report = result.unwrap_or_else(|error| panic!("{name}: {error:#}"));
            for promise in [
                Promise::P1,
                Promise::P2,
                Promise::P5,
                Promise::P7,
                Promise::P8,
                Promise::P10,
            ] {
                assert!(report.get_checked_count(promise) > 0, "{report}");
            }
        }
        assert_eq!(self.reap_exited_nodes(), [""; 0]);
        report
    }
}
