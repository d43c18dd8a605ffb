//! A running cluster of real processes, for `up`, the scenarios, the demo and the tests.
//! It needs a multi-threaded tokio runtime.

use std::{
    collections::BTreeMap,
    fs,
    path::PathBuf,
    sync::Mutex,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use frostproof::cluster::{Cluster, Node, NodeRole, Signal, Supervisor};
use frostproof_client::Client;
use frostproof_provision::files::{Access, write_json};
use tokio::task::block_in_place;

use crate::{
    adversary::{BehaviorEntry, validate_behaviors},
    check::{CheckReport, Conditions, check_directory, write_conditions, write_final_state},
    clock::get_unix_ms,
    directory::{
        BEHAVIORS_FILE_NAME, HISTORY_FILE_NAME, copy_directory, create_client, create_load_target,
        write_time_zero,
    },
    faults::{Fault, FaultAction, preload::PreloadLibrary},
    http::create_client_builder,
    load::{LoadOptions, LoadReport, LoadTarget, Workload, run_load},
    network::ClientProxies,
    node::build_node_command,
    regions::{Regions, locate_nodes},
    usage::{Usage, UsageMeter},
};

/// Generous, because it only bounds failures, and machines may be heavily loaded.
pub const WAIT_TIMEOUT: Duration = Duration::from_secs(180);
const BACKUP_EXTENSION: &str = "backup";
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, Default)]
pub struct StartOptions {
    /// The `frostproof-lab` executable. The default is the current one.
    pub program: Option<PathBuf>,
    /// The `frostproof-signer` executable, for the signers that need no hooks.
    pub signer_program: Option<PathBuf>,
    pub behaviors: Vec<BehaviorEntry>,
    /// Added to the links of the signers whose index is not a multiple of 3, or with `regions`, of
    /// those outside the regions.
    pub round_trip_ms: f64,
    pub regions: Option<Regions>,
    pub record: bool,
    /// Starts only the nodes of this machine.
    pub host: Option<String>,
    /// The faults that will be injected. Those of links and disks need hooks in the nodes.
    pub faults: Vec<Fault>,
}

impl StartOptions {
    pub(crate) fn has_relayed_links(&self) -> bool {
        self.regions.is_some()
            || (self.faults.iter()).any(|fault| fault.get_link_conditions().is_some())
    }
}

/// Dropping it kills the nodes.
pub struct Harness {
    /// As it was when the nodes were first started.
    pub cluster: Cluster,
    pub client: Client,
    host: Option<String>,
    supervisor: Mutex<Supervisor>,
    meter: Mutex<UsageMeter>,
    conditions: Mutex<Conditions>,
    probe_client: reqwest::Client,
    client_proxies: Option<ClientProxies>,
}

impl Harness {
    /// Starts the nodes. They are not ready yet.
    pub fn spawn(cluster: Cluster, options: &StartOptions) -> Result<Self> {
        Self::spawn_with(cluster, options, |_, command| command)
    }

    /// As [`Harness::spawn`], with each node's command line passed through `edit_command`.
    pub fn spawn_with(
        cluster: Cluster,
        options: &StartOptions,
        edit_command: impl Fn(&Node, Vec<String>) -> Vec<String>,
    ) -> Result<Self> {
        validate_behaviors(&options.behaviors, &cluster)?;
        let round_trip_ms = options.round_trip_ms;
        ensure!(
            (0.0..=60_000.0).contains(&round_trip_ms),
            "round_trip_ms is {round_trip_ms}: expected 0 to 60000"
        );
        let host = options.host.as_ref();
        let is_local = |node: &Node| host.is_none_or(|host| *host == node.host);
        if let Some(host) = host {
            ensure!(
                cluster.nodes.iter().any(is_local),
                "host is {host:?}: no node runs there"
            );
        }
        let directory = cluster.directory.clone();
        write_json(
            &directory.join(BEHAVIORS_FILE_NAME),
            Access::Public,
            &options.behaviors,
        )?;
        let program = options
            .program
            .clone()
            .map_or_else(std::env::current_exe, Ok)?;
        let mut slow_disk_nodes = Vec::new();
        for fault in &options.faults {
            if fault.action == FaultAction::SlowDisk {
                slow_disk_nodes.extend(fault.list_possible_nodes(&cluster)?);
            }
        }
        let needs_library = |node: &Node| is_local(node) && slow_disk_nodes.contains(&node.name);
        let nodes = cluster.nodes.iter().filter(|node| needs_library(node));
        let library = (!slow_disk_nodes.is_empty())
            .then(|| PreloadLibrary::create(&directory, nodes))
            .transpose()?;
        let regions = locate_nodes(&cluster);
        let mut supervisor = Supervisor::new(cluster.clone())?;
        supervisor.start_nodes(|node| {
            let region = regions.get(node.name.as_str()).copied();
            let mut command = is_local(node)
                .then(|| build_node_command(&program, &directory, node, options, region))?;
            if let Some(library) = library.as_ref().filter(|_| needs_library(node)) {
                command = library.wrap_command(node, command);
            }
            Some(edit_command(node, command))
        })?;
        let cluster = supervisor.get_cluster().clone();
        Ok(Self {
            client: create_client(&cluster)?,
            client_proxies: (options.has_relayed_links())
                .then(|| ClientProxies::start(&cluster, options.regions.as_ref()))
                .transpose()?,
            cluster,
            host: options.host.clone(),
            supervisor: Mutex::new(supervisor),
            meter: Mutex::new(UsageMeter::start([])),
            conditions: Mutex::new(Conditions::from_behaviors(&options.behaviors)),
            probe_client: create_client_builder().timeout(PROBE_TIMEOUT).build()?,
        })
    }

    /// Starts the nodes, and returns once each is serving.
    pub async fn start(cluster: Cluster, options: &StartOptions) -> Result<Self> {
        let harness = Self::spawn(cluster, options)?;
        harness.wait_until_ready().await?;
        Ok(harness)
    }

    /// Replaces the admin token in `cluster`, `client` and `cluster.json`, until a node's start rewrites that file.
    pub fn set_admin_token(&mut self, token: String) -> Result<()> {
        let mut stored = Cluster::load(&self.cluster.directory)?;
        stored.token.clone_from(&token);
        self.cluster.token = token;
        self.client = create_client(&self.cluster)?;
        stored.save()
    }

    /// Waits for every running node, and fails if one has exited by itself.
    pub async fn wait_until_ready(&self) -> Result<()> {
        // The supervisor's wait blocks, so it only gives the verdict, with the log of a failed node.
        let deadline = Instant::now() + WAIT_TIMEOUT;
        for node in self.cluster.nodes.iter().filter(|node| self.is_local(node)) {
            while self.is_node_running(node)
                && !self.is_node_ready(node).await
                && Instant::now() < deadline
            {
                self.supervise(Supervisor::check_no_exit)?;
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        }
        let timeout = deadline.saturating_duration_since(Instant::now());
        self.supervise(|supervisor| supervisor.wait_until_ready(timeout))
    }

    fn is_node_running(&self, node: &Node) -> bool {
        self.supervise(|supervisor| supervisor.is_running(&node.name))
    }

    /// Signs `package_count` new packages in one batch, and fails unless every signature verifies.
    pub async fn sign_release(&self, group: &str, package_count: usize) -> Result<()> {
        let workload = Workload {
            group: Some(group.to_owned()),
            rate: 0.0,
            duration_s: 0.001,
            release_size: package_count,
            release_interval_s: 0.001,
            timeout_s: WAIT_TIMEOUT.as_secs_f64(),
            ..Workload::default()
        };
        let report = self.run_load(&workload).await?;
        ensure!(
            report.is_everything_signed(),
            "the release is incomplete:\n{report}"
        );
        Ok(())
    }

    /// Appends to the cluster's client history.
    pub async fn run_load(&self, workload: &Workload) -> Result<LoadReport> {
        let options = LoadOptions {
            seed: rand::random(),
            start_unix_ms: None,
            history_path: Some(&self.cluster.directory.join(HISTORY_FILE_NAME)),
        };
        run_load(&self.create_load_target()?, workload, options).await
    }

    /// Its connections are subject to link faults, unlike those of [`Harness::client`].
    pub fn create_load_target(&self) -> Result<LoadTarget> {
        let mut target = create_load_target(&self.cluster)?;
        if let Some(proxies) = &self.client_proxies {
            target.urls_by_region.clone_from(&proxies.urls_by_region);
        }
        Ok(target)
    }

    pub async fn is_node_ready(&self, node: &Node) -> bool {
        let url = format!("http://{}/readyz", node.get_metrics_address());
        let response = self
            .probe_client
            .get(url)
            .header("connection", "close")
            .send();
        response
            .await
            .is_ok_and(|response| response.status().is_success())
    }

    pub fn is_local(&self, node: &Node) -> bool {
        self.host.as_ref().is_none_or(|host| *host == node.host)
    }

    /// Activates the behaviors now.
    pub fn arm(&self) -> Result<()> {
        write_time_zero(&self.cluster.directory, get_unix_ms())
    }

    /// Sends SIGKILL and waits for the exit.
    pub fn kill_node(&self, name: &str) -> Result<()> {
        self.kill_nodes(&[name])
    }

    /// Sends SIGKILL to all nodes before it waits for the first exit.
    pub fn kill_nodes(&self, names: &[&str]) -> Result<()> {
        self.sample_usage(|node| names.contains(&&*node.name));
        self.update_conditions(|conditions| {
            for name in names {
                conditions.crashed_nodes.insert((*name).to_owned());
                conditions.stopped_nodes.insert((*name).to_owned());
            }
        });
        self.supervise(|supervisor| {
            for name in names.iter().filter(|name| supervisor.is_running(name)) {
                supervisor.send_signal(name, Signal::KILL)?;
            }
            names.iter().try_for_each(|name| supervisor.kill_node(name))
        })
    }

    /// Kills the node if it is running, and starts it again. It is not ready yet.
    pub fn restart_node(&self, name: &str) -> Result<()> {
        self.restart_nodes(&[name])
    }

    /// As [`Harness::restart_node`], but the nodes start together, and `cluster.json` is saved once.
    pub fn restart_nodes(&self, names: &[&str]) -> Result<()> {
        self.kill_nodes(names)?;
        for name in names {
            self.update_conditions(|conditions| conditions.stopped_nodes.remove(*name));
        }
        let get_command = |node: &Node| names.contains(&&*node.name).then(|| node.command.clone());
        self.supervise(|supervisor| supervisor.start_nodes(get_command))
    }

    /// Kills the node and empties its data directory.
    pub fn wipe_node(&self, name: &str) -> Result<()> {
        self.kill_node(name)?;
        self.update_conditions(|conditions| conditions.stale_disk_nodes.insert(name.to_owned()));
        let node = self.cluster.get_node(name)?;
        crate::check::preserve_audit_records(&self.cluster, node)?;
        let data_dir = &node.data_dir;
        block_in_place(|| fs::remove_dir_all(data_dir).and_then(|()| fs::create_dir(data_dir)))
            .with_context(|| format!("cannot empty {}", data_dir.display()))
    }

    /// Kills the node, and copies its data directory for [`Harness::restore_disk`].
    pub async fn back_up_disk(&self, name: &str) -> Result<()> {
        self.kill_node(name)?;
        let data_dir = &self.cluster.get_node(name)?.data_dir;
        copy_directory(data_dir, &data_dir.with_extension(BACKUP_EXTENSION)).await
    }

    /// Kills the node, and replaces its data directory by the copy.
    pub fn restore_disk(&self, name: &str) -> Result<()> {
        self.wipe_node(name)?;
        let data_dir = &self.cluster.get_node(name)?.data_dir;
        fs::rename(data_dir.with_extension(BACKUP_EXTENSION), data_dir)
            .with_context(|| format!("cannot restore {}", data_dir.display()))
    }

    /// Sends SIGTERM, and does not wait for the exit.
    pub fn terminate_node(&self, name: &str) -> Result<()> {
        self.sample_usage(|node| node.name == name);
        self.supervise(|supervisor| supervisor.send_signal(name, Signal::TERM))
    }

    pub fn pause_node(&self, name: &str) -> Result<()> {
        self.update_conditions(|conditions| conditions.stopped_nodes.insert(name.to_owned()));
        self.supervise(|supervisor| supervisor.send_signal(name, Signal::STOP))
    }

    pub fn resume_node(&self, name: &str) -> Result<()> {
        self.update_conditions(|conditions| conditions.stopped_nodes.remove(name));
        self.supervise(|supervisor| supervisor.send_signal(name, Signal::CONT))
    }

    /// Tells the history checker of a fault that no method here injected.
    pub fn update_conditions<T>(&self, update: impl FnOnce(&mut Conditions) -> T) {
        update(&mut self.conditions.lock().expect("no holder has panicked"));
    }

    /// Runs the history checker until it passes, and fails with its report on a violation that
    /// more time cannot resolve, or after [`WAIT_TIMEOUT`]. No load may be running.
    pub async fn check_promises(&self) -> Result<CheckReport> {
        self.check_promises_through(&self.client).await
    }

    /// As [`Harness::check_promises`], with the final state that `client` reads.
    pub async fn check_promises_through(&self, client: &Client) -> Result<CheckReport> {
        let directory = &self.cluster.directory;
        write_conditions(
            directory,
            &self.conditions.lock().expect("no holder has panicked"),
        )?;
        let deadline = Instant::now() + WAIT_TIMEOUT;
        loop {
            write_final_state(client, directory).await?;
            let report = block_in_place(|| check_directory(&self.cluster, &[]))?;
            if report.is_passed() {
                return Ok(report);
            }
            ensure!(
                !report.has_safety_violation() && Instant::now() < deadline,
                "a promise is broken:\n{report}"
            );
            tokio::time::sleep(10 * POLL_INTERVAL).await;
        }
    }

    pub async fn wait_for_leader(&self) -> Result<String> {
        let get_leader = async || Ok(self.client.get_status().await?.leader);
        Ok(wait_until("a gateway leads", get_leader).await?.to_string())
    }

    /// Describes the nodes that have exited since the last call without being killed here.
    pub fn reap_exited_nodes(&self) -> Vec<String> {
        let exits = self.supervise(Supervisor::reap_exited_nodes).into_iter();
        Vec::from_iter(exits.map(|(name, status)| format!("{name} ended with {status}")))
    }

    /// Starts a new interval for [`Harness::measure_usage`].
    pub fn reset_usage(&self) {
        let meter = UsageMeter::start(self.list_processes(|_| true));
        *self.meter.lock().expect("no holder has panicked") = meter;
    }

    /// Updates the peak memory of the selected nodes.
    pub fn sample_usage(&self, is_selected: impl Fn(&Node) -> bool) {
        let processes = self.list_processes(is_selected);
        let mut meter = self.meter.lock().expect("no holder has panicked");
        meter.sample_processes(processes);
    }

    /// Returns the usage by role since [`Harness::reset_usage`], killed processes included.
    pub fn measure_usage(&self) -> BTreeMap<String, Usage> {
        self.sample_usage(|_| true);
        let meter = self.meter.lock().expect("no holder has panicked");
        meter.get_usage_by_label()
    }

    /// Sends SIGTERM to the nodes and waits for them.
    pub fn stop(self) {
        let supervisor = self.supervisor.into_inner();
        block_in_place(|| supervisor.expect("no holder has panicked").stop());
    }

    pub fn list_node_names(&self, role: NodeRole) -> Vec<&str> {
        let nodes = self.cluster.nodes.iter().filter(|node| node.role == role);
        nodes.map(|node| node.name.as_str()).collect()
    }

    /// Runs `operation` on the supervisor, for anything that has no method here.
    pub fn supervise<T>(&self, operation: impl FnOnce(&mut Supervisor) -> T) -> T {
        block_in_place(|| operation(&mut self.supervisor.lock().expect("no holder has panicked")))
    }

    fn list_processes(&self, is_selected: impl Fn(&Node) -> bool) -> Vec<(String, u32)> {
        self.supervise(|supervisor| {
            let nodes = supervisor.get_cluster().nodes.iter();
            nodes
                .filter(|node| self.is_local(node) && is_selected(node))
                .filter_map(|node| Some((node.role.as_str().to_owned(), node.pid?)))
                .collect()
        })
    }
}

/// Repeats `probe` until it returns a value or an error, for at most [`WAIT_TIMEOUT`].
pub async fn wait_until<T>(
    condition: &str,
    mut probe: impl AsyncFnMut() -> Result<Option<T>>,
) -> Result<T> {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    while Instant::now() < deadline {
        let result = probe().await;
        if let Some(value) = result.with_context(|| format!("while waiting until {condition}"))? {
            return Ok(value);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    bail!("timed out after {WAIT_TIMEOUT:?} while waiting until {condition}")
}
