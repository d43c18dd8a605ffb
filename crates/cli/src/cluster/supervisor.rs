//! Starts, awaits and stops a cluster's processes.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, Read, Write},
    net::TcpStream,
    os::unix::process::CommandExt,
    path::Path,
    process::{Child, Command, ExitStatus, Stdio},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use frostproof_provision::map_in_parallel;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use super::{Cluster, Node, ProcessGroup};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
const STOP_TIMEOUT: Duration = Duration::from_secs(10);
const MIN_NODES_PER_THREAD: usize = 256;
const LOG_TAIL_LINE_COUNT: usize = 10;

/// Owns the node processes that it starts and restarts none by itself. They are killed when it is
/// dropped, and also when this process is killed.
pub struct Supervisor {
    cluster: Cluster,
    /// The processes not yet reaped, by index into `cluster.nodes`.
    children: BTreeMap<usize, Child>,
    process_group: ProcessGroup,
    /// Holds the gateways' restart markers. If it cannot be created, the gateways log that they have none.
    runtime_directory: Option<TempDir>,
}

impl Supervisor {
    pub fn new(cluster: Cluster) -> Result<Self> {
        cluster.create_missing_approvals()?;
        Ok(Self {
            cluster,
            children: BTreeMap::new(),
            process_group: ProcessGroup::new()?,
            runtime_directory: TempDir::with_prefix_in("frostproof-cluster-", "/dev/shm").ok(),
        })
    }

    pub fn get_cluster(&self) -> &Cluster {
        &self.cluster
    }

    /// Starts a node that the cluster did not have.
    pub fn add_node(&mut self, node: Node, command: Vec<String>) -> Result<()> {
        let name = node.name.clone();
        self.cluster.nodes.push(node);
        self.start_nodes(|node| (node.name == name).then(|| command.clone()))
    }

    /// Starts each node for which `build_command` returns a command line, and saves `cluster.json`.
    pub fn start_nodes(
        &mut self,
        mut build_command: impl FnMut(&Node) -> Option<Vec<String>>,
    ) -> Result<()> {
        let mut indexes = Vec::new();
        for (index, node) in self.cluster.nodes.iter_mut().enumerate() {
            let Some(command) = build_command(node) else {
                continue;
            };
            if let Some(child) = self.children.get_mut(&index) {
                let has_exited = child.try_wait()?.is_some();
                ensure!(has_exited, "node {} is already running", node.name);
            }
            node.command = command;
            indexes.push(index);
        }
        let runtime_directory = self.runtime_directory.as_ref().map(TempDir::path);
        let results = map_in_parallel(&indexes, MIN_NODES_PER_THREAD, |index| {
            let node = &self.cluster.nodes[*index];
            spawn_node(node, &self.process_group, runtime_directory)
                .with_context(|| format!("cannot start {}", node.name))
        });
        let mut outcome = Ok(());
        for (index, result) in indexes.into_iter().zip(results) {
            outcome = outcome.and(result.map(|child| {
                self.cluster.nodes[index].pid = Some(child.id());
                self.children.insert(index, child);
            }));
        }
        outcome.and(self.cluster.save())
    }

    /// Kills the node if it is running, and starts it with its previous command line.
    pub fn restart_node(&mut self, name: &str) -> Result<()> {
        self.kill_node(name)?;
        self.start_nodes(|node| (node.name == name).then(|| node.command.clone()))
    }

    /// Sends SIGKILL and waits for the exit. Does nothing if the node is not running.
    pub fn kill_node(&mut self, name: &str) -> Result<()> {
        if let Some(mut child) = self.children.remove(&self.get_node_index(name)?) {
            child.kill()?;
            child.wait()?;
        }
        Ok(())
    }

    pub fn send_signal(&self, name: &str, signal: Signal) -> Result<()> {
        let child = self.children.get(&self.get_node_index(name)?);
        let child = child.with_context(|| format!("node {name} is not running"))?;
        Ok(kill_process(Pid::from_child(child), signal)?)
    }

    /// Returns the name and status of each node that has exited since the last call.
    pub fn reap_exited_nodes(&mut self) -> Vec<(String, ExitStatus)> {
        let mut exits = Vec::new();
        self.children.retain(|index, child| {
            let Ok(Some(status)) = child.try_wait() else {
                return true;
            };
            exits.push((self.cluster.nodes[*index].name.clone(), status));
            false
        });
        exits
    }

    /// Waits until each running node has answered `/readyz` with 200. Fails, with the end of the
    /// node's log, at `timeout` or when a node has exited and was not reaped before this call.
    pub fn wait_until_ready(&mut self, timeout: Duration) -> Result<()> {
        let deadline = Instant::now() + timeout;
        for index in Vec::from_iter(self.children.keys().copied()) {
            while !probe_readiness(&self.cluster.nodes[index]).unwrap_or(false) {
                self.check_no_exit()?;
                let node = &self.cluster.nodes[index];
                ensure!(
                    Instant::now() < deadline,
                    "node {} is not ready after {timeout:?}; {}",
                    node.name,
                    read_log_tail(node)
                );
                thread::sleep(POLL_INTERVAL);
            }
        }
        self.check_no_exit()
    }

    /// Sends SIGTERM to every node, and SIGKILL to those that remain after 10 s.
    pub fn stop(mut self) {
        // A paused node acts on SIGTERM only once it continues.
        for signal in [Signal::TERM, Signal::CONT] {
            for child in self.children.values() {
                // An unreaped child of this process can always be signalled.
                let _ = kill_process(Pid::from_child(child), signal);
            }
        }
        let deadline = Instant::now() + STOP_TIMEOUT;
        while !self.children.is_empty() && Instant::now() < deadline {
            thread::sleep(POLL_INTERVAL);
            self.reap_exited_nodes();
        }
    }

    /// Returns whether the node has been started, and has been neither killed nor reaped.
    pub fn is_running(&self, name: &str) -> bool {
        (self.get_node_index(name)).is_ok_and(|index| self.children.contains_key(&index))
    }

    /// Fails, with the end of its log, if a node has exited since nodes were last reaped.
    pub fn check_no_exit(&mut self) -> Result<()> {
        if let Some((name, status)) = self.reap_exited_nodes().first() {
            let log_tail = read_log_tail(self.cluster.get_node(name)?);
            bail!("node {name} ended with {status}; {log_tail}");
        }
        Ok(())
    }

    fn get_node_index(&self, name: &str) -> Result<usize> {
        let index = self.cluster.nodes.iter().position(|node| node.name == name);
        index.with_context(|| format!("the cluster has no node {name}"))
    }
}

impl Drop for Supervisor {
    fn drop(&mut self) {
        for child in self.children.values_mut() {
            let _ = child.kill();
        }
        for child in self.children.values_mut() {
            let _ = child.wait();
        }
    }
}

fn spawn_node(
    node: &Node,
    process_group: &ProcessGroup,
    runtime_directory: Option<&Path>,
) -> Result<Child> {
    let (program, arguments) = node.command.split_first().context("empty command line")?;
    let log = File::options().create(true).append(true).open(&node.log);
    let log = log.with_context(|| node.log.display().to_string())?;
    Command::new(program)
        .args(arguments)
        .envs(runtime_directory.map(|path| ("RUNTIME_DIRECTORY", path)))
        .process_group(process_group.get_id())
        .stdin(Stdio::null())
        .stdout(log.try_clone()?)
        .stderr(log)
        .spawn()
        .with_context(|| program.clone())
}

fn probe_readiness(node: &Node) -> io::Result<bool> {
    let mut stream = TcpStream::connect(node.get_metrics_address())?;
    stream.set_read_timeout(Some(PROBE_TIMEOUT))?;
    stream.write_all(b"GET /readyz HTTP/1.0\r\n\r\n")?;
    let mut status_line = *b"HTTP/1.0 000";
    stream.read_exact(&mut status_line)?;
    Ok(status_line.ends_with(b" 200"))
}

fn read_log_tail(node: &Node) -> String {
    let bytes = fs::read(&node.log).unwrap_or_default();
    let text = String::from_utf8_lossy(&bytes);
    let lines: Vec<_> = text.lines().collect();
    let tail = &lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..];
    format!("{} ends with:\n{}", node.log.display(), tail.join("\n"))
}
