//! A cluster's directory: its creation, and the files that the lab adds to it.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use ed25519_dalek::VerifyingKey;
use frostproof::cluster::{Cluster, ClusterOptions};
use frostproof_client::{Client, ClientOptions};
use frostproof_dealer::DealerOptions;
use frostproof_protocol::PayloadLimit;
use frostproof_provision::files::{Access, replace_file};
use serde::{Deserialize, Serialize};

use crate::load::{LoadTarget, TargetGroup};

pub const RECORDS_DIRECTORY_NAME: &str = "records";
pub const HISTORY_FILE_NAME: &str = "history.jsonl";
/// The behaviors that `up` or `run` last started the cluster with.
pub const BEHAVIORS_FILE_NAME: &str = "behaviors.json";
const TIME_ZERO_FILE_NAME: &str = "time-zero";

/// The options of `init`, and the `[topology]` table of a scenario.
#[derive(Clone, Debug, clap::Args, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Topology {
    #[arg(long, default_value_t = Self::default().groups)]
    pub groups: usize,
    #[arg(long, default_value_t = Self::default().signers)]
    pub signers: usize,
    #[arg(long, default_value_t = Self::default().coordinators)]
    pub coordinators: usize,
    #[arg(long, default_value_t = Self::default().gateways)]
    pub gateways: usize,
    /// Of each group. With 2 of 3, signers cost little, and one machine can saturate the gateways
    #[arg(long, default_value_t = Self::default().threshold)]
    pub threshold: u8,
    #[arg(long, default_value_t = Self::default().members)]
    pub members: usize,
    /// Put signer-0 in this many groups
    #[arg(long, default_value_t = Self::default().hub_groups)]
    pub hub_groups: usize,
    /// The payload limit of each group
    #[arg(long, default_value_t = Self::default().payload_limit)]
    pub payload_limit: usize,
}

impl Default for Topology {
    fn default() -> Self {
        Self {
            groups: 4,
            signers: 15,
            coordinators: 2,
            gateways: 3,
            threshold: 10,
            members: 15,
            hub_groups: 0,
            payload_limit: PayloadLimit::MAX.0,
        }
    }
}

/// Where the nodes run.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct Placement {
    /// Spread the nodes over machines. Each line is `HOST [ROLE...]`
    #[arg(long, value_name = "FILE")]
    pub hosts: Option<PathBuf>,
    /// Write the files of this machine's nodes only
    #[arg(long, value_name = "NAME", requires = "hosts")]
    pub host: Option<String>,
    /// First of consecutive ports [default: 7000 with --hosts, otherwise free ports]
    #[arg(long)]
    pub base_port: Option<u16>,
    /// Parent of the nodes' data directories [default: DIR/data]
    #[arg(long, value_name = "DIR")]
    pub data_root: Option<PathBuf>,
    /// The same for the signers only, such as a RAM disk that stands in for their own disks
    #[arg(long, value_name = "DIR")]
    pub signer_data_root: Option<PathBuf>,
}

/// Configuration tables by role or by node name.
pub type NodeSettings = BTreeMap<String, toml::Table>;

pub fn create_cluster(
    directory: &Path,
    topology: &Topology,
    seed: u64,
    placement: &Placement,
    settings: NodeSettings,
) -> Result<Cluster> {
    let hosts = match &placement.hosts {
        None => BTreeMap::new(),
        Some(path) => fs::read_to_string(path)
            .map_err(anyhow::Error::from)
            .and_then(|text| assign_hosts(&text, topology))
            .with_context(|| format!("hosts file {}", path.display()))?,
    };
    let options = ClusterOptions {
        dealer: DealerOptions {
            group_count: topology.groups,
            signer_count: topology.signers,
            coordinator_count: topology.coordinators,
            gateway_count: topology.gateways,
            threshold: topology.threshold,
            member_count: topology.members,
            hub_group_count: topology.hub_groups,
            max_payload_bytes: PayloadLimit(topology.payload_limit),
            seed,
            ..DealerOptions::default()
        },
        hosts,
        base_port: placement.base_port,
        only_host: placement.host.clone(),
        signer_data_root: placement.signer_data_root.clone(),
        data_root: placement.data_root.clone(),
        settings,
    };
    Cluster::create(directory, &options)
}

/// Deals the nodes of each role, in index order, to the hosts that list that role or no role.
fn assign_hosts(text: &str, topology: &Topology) -> Result<BTreeMap<String, String>> {
    let mut roles = [
        ("gateway", topology.gateways, Vec::new()),
        ("coordinator", topology.coordinators, Vec::new()),
        ("signer", topology.signers, Vec::new()),
    ];
    for (line_number, line) in (1..).zip(text.trim_start_matches('\u{feff}').lines()) {
        let line = line.split('#').next().unwrap_or_default();
        let words: Vec<_> = line.split_whitespace().collect();
        let Some((host, host_roles)) = words.split_first() else {
            continue;
        };
        let is_unknown = |word: &&&str| roles.iter().all(|(role, ..)| role != *word);
        if let Some(word) = host_roles.iter().find(is_unknown) {
            bail!("line {line_number}: role is {word:?}: expected gateway, coordinator or signer");
        }
        for (role, _, hosts) in &mut roles {
            if host_roles.is_empty() || host_roles.contains(role) {
                hosts.push((*host).to_owned());
            }
        }
    }
    let mut assignments = BTreeMap::new();
    for (role, node_count, hosts) in roles {
        ensure!(!hosts.is_empty(), "no host has the role {role}");
        let names = (0..node_count).map(|index| format!("{role}-{index}"));
        assignments.extend(names.zip(hosts.into_iter().cycle()));
    }
    Ok(assignments)
}

/// Copies the content of `source` into `destination`, with its permissions.
pub async fn copy_directory(source: &Path, destination: &Path) -> Result<()> {
    let mut copy = tokio::process::Command::new("cp");
    copy.arg("-RpT").arg(source).arg(destination);
    let status = copy.status().await.context("cannot run cp")?;
    ensure!(
        status.success(),
        "cannot copy {}: cp ended with {status}",
        source.display()
    );
    Ok(())
}

pub fn write_time_zero(directory: &Path, unix_ms: u64) -> Result<()> {
    let path = directory.join(TIME_ZERO_FILE_NAME);
    Ok(replace_file(
        &path,
        Access::Public,
        unix_ms.to_string().as_bytes(),
    )?)
}

/// Returns `None` until the cluster is armed.
pub fn read_time_zero(directory: &Path) -> Option<u64> {
    let text = fs::read_to_string(directory.join(TIME_ZERO_FILE_NAME)).ok()?;
    text.parse().ok()
}

pub fn create_client(cluster: &Cluster) -> Result<Client> {
    let mut options = ClientOptions::new(&cluster.gateway_urls, Some(&cluster.token));
    for group in &cluster.groups {
        options
            .pinned_keys
            .insert(group.id.parse()?, group.public_key);
    }
    Ok(Client::new(options)?)
}

pub fn create_load_target(cluster: &Cluster) -> Result<LoadTarget> {
    let groups = cluster.groups.iter().map(|group| {
        let key = VerifyingKey::from_bytes(&group.public_key.0);
        Ok(TargetGroup {
            id: group.id.clone(),
            key: key.with_context(|| format!("public_key of {}", group.id))?,
        })
    });
    Ok(LoadTarget {
        urls_by_region: [(0, cluster.gateway_urls.clone())].into(),
        token: cluster.token.clone(),
        groups: groups.collect::<Result<_>>()?,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hosts_file_deals_each_role_to_its_hosts() {
        let text = "\u{feff}a gateway coordinator\r\n\r\nb # any role\r\nc signer\r\n";
        let hosts = assign_hosts(text, &Topology::default()).unwrap();
        let names = [
            "gateway-0",
            "gateway-1",
            "gateway-2",
            "signer-0",
            "signer-13",
        ];
        assert_eq!(names.map(|name| &hosts[name]), ["a", "b", "a", "b", "c"]);
        let error = assign_hosts("a\nb singer", &Topology::default()).unwrap_err();
        assert!(error.to_string().starts_with("line 2: role is \"singer\""));
    }
}
