//! A running cluster with two 3-of-5 groups, and a working directory for the commands.

use std::{
    fs,
    path::PathBuf,
    process::{Command, Stdio},
};

use frostproof::cluster::{Cluster, ClusterOptions, NodeRole, Supervisor};
use frostproof_client::ClientOptions;
use frostproof_protocol::Format;
use serde_json::Value;
use tempfile::TempDir;

use crate::support::PROGRAM;
pub use crate::support::{TIMEOUT, wait_until};

pub struct Harness {
    pub supervisor: Supervisor,
    pub cluster: Cluster,
    pub token: String,
    directory: TempDir,
}

#[derive(Debug)]
pub struct CommandOutput {
    pub exit_status: i32,
    pub stdout: String,
    pub stderr: String,
}

impl Harness {
    pub fn start_default() -> Self {
        Self::start_with(|_| {})
    }

    pub fn start_with_formats(formats: &[Format]) -> Self {
        Self::start_with(|options| options.dealer.formats = formats.to_vec())
    }

    pub fn start_with(configure: impl FnOnce(&mut ClusterOptions)) -> Self {
        let mut options = ClusterOptions::default();
        let dealer = &mut options.dealer;
        (dealer.group_count, dealer.signer_count) = (2, 5);
        (dealer.threshold, dealer.member_count) = (3, 5);
        configure(&mut options);
        let directory = tempfile::tempdir().unwrap();
        let cluster = Cluster::create(directory.path().join("cluster"), &options).unwrap();
        let mut supervisor = Supervisor::new(cluster.clone()).unwrap();
        supervisor
            .start_nodes(|node| Some(node.build_command(PROGRAM.as_ref())))
            .unwrap();
        supervisor.wait_until_ready(TIMEOUT).unwrap();
        Self {
            supervisor,
            token: cluster.token.clone(),
            cluster,
            directory,
        }
    }

    pub fn kill_signers(&mut self) {
        for node in self
            .cluster
            .nodes
            .iter()
            .filter(|node| node.role == NodeRole::Signer)
        {
            self.supervisor.kill_node(&node.name).unwrap();
        }
    }

    pub fn restart_signers(&mut self) {
        self.kill_signers();
        (self.supervisor)
            .start_nodes(|node| (node.role == NodeRole::Signer).then(|| node.command.clone()))
            .unwrap();
        self.supervisor.wait_until_ready(TIMEOUT).unwrap();
    }

    pub fn create_client_options(&self) -> ClientOptions {
        let mut options = ClientOptions::new(&self.cluster.gateway_urls, Some(&self.token));
        options.lookup_timeout = TIMEOUT;
        options
    }

    pub fn get_path(&self, file_name: &str) -> PathBuf {
        self.directory.path().join(file_name)
    }

    /// Writes files whose content is their name, and returns the names as command arguments.
    pub fn write_files(&self, prefix: &str, file_count: usize) -> String {
        let names: Vec<_> = (0..file_count)
            .map(|index| format!("{prefix}-{index}"))
            .collect();
        for name in &names {
            fs::write(self.get_path(name), name).unwrap();
        }
        names.join(" ")
    }

    /// `arguments` are separated by spaces.
    pub fn create_command(&self, arguments: &str) -> Command {
        let mut command = self.create_command_without_timeout(arguments);
        if !arguments.contains("--timeout-seconds") {
            command.arg(format!("--timeout-seconds={}", TIMEOUT.as_secs()));
        }
        command
    }

    pub fn create_command_without_timeout(&self, arguments: &str) -> Command {
        let mut command = Command::new(PROGRAM);
        command
            .args(arguments.split(' '))
            .current_dir(&self.directory)
            .env("FROSTPROOF_URL", self.cluster.gateway_urls.join(","))
            .env("FROSTPROOF_TOKEN", &self.token)
            .env_remove("FROSTPROOF_CA_FILE")
            .stdin(Stdio::null());
        command
    }

    #[track_caller]
    pub fn run_command(&self, arguments: &str, expected_status: i32) -> CommandOutput {
        let output = self.create_command(arguments).output().unwrap();
        let output = CommandOutput {
            exit_status: output.status.code().unwrap(),
            stdout: String::from_utf8(output.stdout).unwrap(),
            stderr: String::from_utf8(output.stderr).unwrap(),
        };
        assert_eq!(
            output.exit_status, expected_status,
            "{arguments}: {output:?}"
        );
        output
    }

    #[track_caller]
    pub fn run_json_command(&self, arguments: &str, expected_status: i32) -> Value {
        let output = self.run_command(&format!("{arguments} --json"), expected_status);
        serde_json::from_str(&output.stdout).unwrap()
    }

    /// Returns the ids of the stored requests that match the `filter` options, sorted.
    #[track_caller]
    pub fn list_request_ids(&self, filter: &str) -> Vec<String> {
        let listing =
            self.run_json_command(format!("requests --limit=10000 {filter}").trim_end(), 0);
        collect_sorted(&listing["items"], "id")
    }
}

/// Returns the string `field` of each element of `array`, sorted.
pub fn collect_sorted(array: &Value, field: &str) -> Vec<String> {
    let mut values: Vec<_> = (array.as_array().unwrap().iter())
        .map(|element| element[field].as_str().unwrap().to_owned())
        .collect();
    values.sort();
    values
}

#[track_caller]
pub fn assert_contains(text: &str, expected: &str) {
    assert!(
        text.contains(expected),
        "{expected:?} is missing from:\n{text}"
    );
}
