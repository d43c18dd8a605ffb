//! `cluster.json`, which tells scripts and tests what a cluster consists of.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use frostproof_protocol::{PublicKey, json::parse_json};
use frostproof_provision::files::{Access, write_json};
use serde::{Deserialize, Serialize};

pub(super) const CLUSTER_FILE_NAME: &str = "cluster.json";
pub(super) const CLUSTER_FILE_VERSION: u32 = 1;

/// Every path is absolute.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cluster {
    pub version: u32,
    pub directory: PathBuf,
    pub gateway_urls: Vec<String>,
    /// The admin token.
    pub token: String,
    pub manifest: PathBuf,
    /// The key of `client-0`, a requester of every group.
    pub client_key_file: PathBuf,
    pub groups: Vec<GroupInfo>,
    /// Gateways, then coordinators, then signers, each in index order.
    pub nodes: Vec<Node>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupInfo {
    pub id: String,
    pub public_key: PublicKey,
    pub members: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeRole {
    Gateway,
    Coordinator,
    Signer,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Node {
    pub name: String,
    pub role: NodeRole,
    pub host: String,
    pub config: PathBuf,
    pub key_file: PathBuf,
    pub data_dir: PathBuf,
    /// Receives the standard output and standard error of each start.
    pub log: PathBuf,
    /// `http://HOST:PORT/metrics`. The same port serves `/readyz`.
    pub metrics_url: String,
    /// The id of the process that a supervisor started last. It may have exited.
    pub pid: Option<u32>,
    /// Empty until the node is first started.
    pub command: Vec<String>,
}

impl NodeRole {
    /// Returns the name of the role's subcommand, which is also the prefix of its nodes' names.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Gateway => "gateway",
            Self::Coordinator => "coordinator",
            Self::Signer => "signer",
        }
    }
}

impl Node {
    /// Returns `PROGRAM ROLE --config FILE`.
    pub fn build_command(&self, program: &Path) -> Vec<String> {
        vec![
            program.display().to_string(),
            self.role.as_str().to_owned(),
            "--config".to_owned(),
            self.config.display().to_string(),
        ]
    }

    /// Returns the `HOST:PORT` of `metrics_url`.
    pub fn get_metrics_address(&self) -> &str {
        let url = &self.metrics_url;
        url.trim_start_matches("http://")
            .trim_end_matches("/metrics")
    }
}

impl Cluster {
    pub fn exists(directory: &Path) -> bool {
        directory.join(CLUSTER_FILE_NAME).exists()
    }

    pub fn load(directory: impl AsRef<Path>) -> Result<Self> {
        let directory = directory.as_ref();
        let path = directory.join(CLUSTER_FILE_NAME);
        let load = || {
            let cluster: Self = parse_json(&fs::read(&path)?)?;
            ensure!(
                cluster.version == CLUSTER_FILE_VERSION,
                "version is {}, but this release reads version {CLUSTER_FILE_VERSION}",
                cluster.version
            );
            ensure!(
                cluster.directory == directory.canonicalize()?,
                "the cluster was created in {} and cannot be moved, since its paths are absolute",
                cluster.directory.display()
            );
            Ok(cluster)
        };
        load().with_context(|| path.display().to_string())
    }

    /// Replaces `cluster.json` atomically.
    pub fn save(&self) -> Result<()> {
        let path = self.directory.join(CLUSTER_FILE_NAME);
        Ok(write_json(&path, Access::Secret, self)?)
    }

    /// Returns the path of the key that signs editions. Every node pins it.
    pub fn get_registry_key_file(&self) -> PathBuf {
        self.directory.join("registry.key")
    }

    pub fn get_node(&self, name: &str) -> Result<&Node> {
        let node = self.nodes.iter().find(|node| node.name == name);
        node.with_context(|| format!("the cluster has no node {name}"))
    }
}
