//! Writes a cluster's directory.

use std::{
    collections::BTreeMap,
    fs,
    net::Ipv4Addr,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use frostproof_dealer::{Addresses, DealerOptions, Deployment};
use frostproof_protocol::{Hash, Manifest, get_public_key};
use frostproof_provision::{
    Extractor, LOADED_EDITION_FILE_NAME,
    approvals::Approvals,
    files::{Access, replace_file},
    load_signing_key, map_in_parallel,
    publication::RegistryKeys,
    read_manifest, save_key_shares, save_manifest, save_signing_key,
};
use toml::{Table, Value};

use super::{Cluster, GroupInfo, Node, NodeRole, description::CLUSTER_FILE_VERSION, reserve_ports};

const DEFAULT_BASE_PORT: u16 = 7000;
const MIN_NODES_PER_THREAD: usize = 8;

#[derive(Clone, Debug, Default)]
pub struct ClusterOptions {
    /// Its `addresses` are ignored.
    pub dealer: DealerOptions,
    /// The host name or IPv4 address of every node, by node name. Empty for one machine. Unless
    /// its host is a loopback address, a node listens on 0.0.0.0, with plain HTTP.
    pub hosts: BTreeMap<String, String>,
    /// The first of consecutive ports. The default is 7000 with `hosts`, so that each machine
    /// computes the same files, and otherwise any free ports.
    pub base_port: Option<u16>,
    /// Writes the files of this host's nodes only.
    pub only_host: Option<String>,
    /// The parent of each `data_dir`. The default is `data` in the cluster's directory.
    pub data_root: Option<PathBuf>,
    /// Replaces `data_root` for the signers.
    pub signer_data_root: Option<PathBuf>,
    /// Settings to merge into the configuration, by role (`signer`) or by node name (`signer-3`).
    pub settings: BTreeMap<String, Table>,
}

/// A node before its files are written.
struct NodePlan {
    node: Node,
    index: usize,
    /// By the name of the setting.
    ports: BTreeMap<&'static str, u16>,
}

impl Cluster {
    /// Writes a new cluster into `directory`, and initializes `gateway-0`. The keys and the token
    /// follow from the seed.
    pub fn create(directory: impl AsRef<Path>, options: &ClusterOptions) -> Result<Self> {
        let directory = directory.as_ref();
        ensure!(
            !Self::exists(directory),
            "{} already holds a cluster",
            directory.display()
        );
        let directory = fs::create_dir_all(directory.join("logs"))
            .and_then(|()| directory.canonicalize())
            .with_context(|| format!("cannot create {}", directory.display()))?;
        let plans = plan_nodes(&directory, options)?;
        let list_addresses = |role, setting| -> Vec<_> {
            let plans = plans.iter().filter(|plan| plan.node.role == role);
            plans.map(|plan| plan.get_address(setting)).collect()
        };
        let deployment = Deployment::generate(&DealerOptions {
            addresses: Addresses {
                gateways: list_addresses(NodeRole::Gateway, "listen"),
                gateway_replication: list_addresses(NodeRole::Gateway, "replication_listen"),
                coordinators: list_addresses(NodeRole::Coordinator, "listen"),
            },
            ..options.dealer.clone()
        })?;

        let token_seed = format!("frostproof/v1/development-token/{}", options.dealer.seed);
        let http_addresses = list_addresses(NodeRole::Gateway, "http_listen").into_iter();
        let cluster = Self {
            version: CLUSTER_FILE_VERSION,
            gateway_urls: http_addresses
                .map(|address| format!("http://{address}"))
                .collect(),
            token: Hash::digest(token_seed.as_bytes()).to_string(),
            manifest: directory.join("manifest.json"),
            client_key_file: directory.join("client-0.key"),
            groups: describe_groups(&deployment),
            nodes: plans.iter().map(|plan| plan.node.clone()).collect(),
            directory,
        };
        save_signing_key(&cluster.client_key_file, &deployment.client_key)?;
        save_signing_key(cluster.get_registry_key_file(), &deployment.registry_key)?;
        save_manifest(&cluster.manifest, &deployment.document)?;

        let manifest: Manifest = deployment.to_manifest();
        let extractor = Extractor::new(&manifest);
        let only_host = options.only_host.as_ref();
        let local_plans: Vec<_> = plans
            .iter()
            .filter(|plan| only_host.is_none_or(|host| *host == plan.node.host))
            .collect();
        map_in_parallel(&local_plans, MIN_NODES_PER_THREAD, |plan| {
            plan.write_files(&deployment, &extractor, options)
        })
        .into_iter()
        .collect::<Result<()>>()?;
        if let Some(plan) = local_plans
            .first()
            .filter(|plan| plan.node == cluster.nodes[0])
        {
            let config = frostproof_gateway::Config::load(&plan.node.config)?;
            frostproof_gateway::initialize_with_token(config, &cluster.token)?;
            // Until its first start, a test may edit this node's manifest like any other node's.
            fs::remove_file(plan.node.data_dir.join(LOADED_EDITION_FILE_NAME))?;
        }
        cluster.save()?;
        Ok(cluster)
    }

    /// Performs the upgrade step of each signer on this machine that release 0.1 created.
    pub(super) fn create_missing_approvals(&self) -> Result<()> {
        for node in &self.nodes {
            let path = Approvals::get_default_path(&node.key_file);
            if node.role == NodeRole::Signer && !path.exists() && node.key_file.exists() {
                let manifest = read_manifest(&node.config.with_file_name("manifest.json"))?;
                let operator_key = get_public_key(&load_signing_key(&node.key_file)?);
                Approvals::approve_all(&manifest, &operator_key).save(&path)?;
            }
        }
        Ok(())
    }
}

fn get_port_settings(role: NodeRole) -> &'static [&'static str] {
    match role {
        NodeRole::Gateway => &[
            "http_listen",
            "listen",
            "replication_listen",
            "metrics_listen",
        ],
        NodeRole::Coordinator => &["listen", "metrics_listen"],
        NodeRole::Signer => &["metrics_listen"],
    }
}

fn choose_ports(options: &ClusterOptions, count: usize) -> Result<Vec<u16>> {
    let default_base_port = (!options.hosts.is_empty()).then_some(DEFAULT_BASE_PORT);
    let Some(base_port) = options.base_port.or(default_base_port) else {
        return reserve_ports(count);
    };
    let ports: Vec<_> = (base_port..=u16::MAX).take(count).collect();
    ensure!(
        ports.len() == count,
        "base_port {base_port} leaves fewer than the {count} ports that the cluster needs"
    );
    Ok(ports)
}

fn plan_nodes(directory: &Path, options: &ClusterOptions) -> Result<Vec<NodePlan>> {
    let node_counts = [
        (NodeRole::Gateway, options.dealer.gateway_count),
        (NodeRole::Coordinator, options.dealer.coordinator_count),
        (NodeRole::Signer, options.dealer.signer_count),
    ];
    let port_count = node_counts
        .iter()
        .map(|(role, count)| count.saturating_mul(get_port_settings(*role).len()))
        .fold(0, usize::saturating_add);
    let mut free_ports = choose_ports(options, port_count)?.into_iter();
    let data_root = match &options.data_root {
        Some(path) => std::path::absolute(path)?,
        None => directory.join("data"),
    };

    let mut plans = Vec::new();
    for (role, count) in node_counts {
        let data_root = match &options.signer_data_root {
            Some(path) if role == NodeRole::Signer => std::path::absolute(path)?,
            _ => data_root.clone(),
        };
        for index in 0..count {
            let name = format!("{}-{index}", role.as_str());
            let host = match options.hosts.get(&name) {
                Some(host) => host.clone(),
                None if options.hosts.is_empty() => Ipv4Addr::LOCALHOST.to_string(),
                None => anyhow::bail!("hosts has no entry for the node {name}"),
            };
            let settings = get_port_settings(role).iter().copied();
            let ports: BTreeMap<_, _> = settings.zip(&mut free_ports).collect();
            let node_directory = directory.join("nodes").join(&name);
            let node = Node {
                role,
                config: node_directory.join("config.toml"),
                key_file: node_directory.join("node.key"),
                data_dir: data_root.join(&name),
                log: directory.join("logs").join(format!("{name}.log")),
                metrics_url: format!("http://{host}:{}/metrics", ports["metrics_listen"]),
                pid: None,
                command: Vec::new(),
                host,
                name,
            };
            plans.push(NodePlan { node, index, ports });
        }
    }
    for target in options.settings.keys() {
        ensure!(
            node_counts.iter().any(|(role, _)| role.as_str() == target)
                || plans.iter().any(|plan| plan.node.name == *target),
            "settings name {target:?}, which is neither a role nor a node"
        );
    }
    Ok(plans)
}

fn describe_groups(deployment: &Deployment) -> Vec<GroupInfo> {
    let groups = deployment.document.groups.iter();
    groups
        .map(|group| GroupInfo {
            id: group.id.to_string(),
            public_key: group.group_key,
            members: Vec::from_iter(group.members.iter().map(|member| member.signer.to_string())),
        })
        .collect()
}

impl NodePlan {
    fn get_address(&self, setting: &str) -> String {
        format!("{}:{}", self.node.host, self.ports[setting])
    }

    fn write_files(
        &self,
        deployment: &Deployment,
        extractor: &Extractor<&Manifest>,
        options: &ClusterOptions,
    ) -> Result<()> {
        let Self { node, index, .. } = self;
        let mut config = toml::toml! {
            manifest = "../../manifest.json"
            key_file = "node.key"
        };
        config.insert("data_dir".into(), Value::try_from(&node.data_dir)?);
        let loopback_address = node.host.parse().ok().filter(Ipv4Addr::is_loopback);
        let listen_address = loopback_address.unwrap_or(Ipv4Addr::UNSPECIFIED);
        for (setting, port) in &self.ports {
            config.insert((*setting).into(), format!("{listen_address}:{port}").into());
        }

        let keys = match node.role {
            NodeRole::Gateway => {
                if loopback_address.is_none() {
                    config.extend(toml::toml! { http.tls_terminated_by_proxy = true });
                }
                &deployment.gateway_keys
            }
            NodeRole::Coordinator => &deployment.coordinator_keys,
            NodeRole::Signer => {
                config.extend(toml::toml! {
                    manifest = "manifest.json"
                    shares_file = "shares.json"
                });
                let extract = extractor.extract_for_signer(*index);
                save_manifest(node.config.with_file_name("manifest.json"), &extract)?;
                let operator_key = deployment.document.signers[*index].key;
                Approvals::approve_all(&Manifest::new(extract)?, &operator_key)
                    .save(&Approvals::get_default_path(&node.key_file))?;
                let shares = &deployment.shares[*index];
                save_key_shares(node.config.with_file_name("shares.json"), shares)?;
                &deployment.signer_keys
            }
        };
        save_signing_key(&node.key_file, &keys[*index])?;
        let registry_key = format!("{}\n", get_public_key(&deployment.registry_key));
        replace_file(
            &RegistryKeys::get_path(&node.key_file),
            Access::Public,
            registry_key.as_bytes(),
        )?;

        for target in [node.role.as_str(), &node.name] {
            if let Some(settings) = options.settings.get(target) {
                merge_tables(&mut config, settings);
            }
        }
        replace_file(&node.config, Access::Public, config.to_string().as_bytes())?;
        fs::create_dir_all(&node.data_dir)
            .with_context(|| format!("cannot create {}", node.data_dir.display()))
    }
}

/// Merges tables recursively. Any other value of `source`, an array too, replaces that of `target`.
pub fn merge_tables(target: &mut Table, source: &Table) {
    for (key, value) in source {
        match (target.get_mut(key), value) {
            (Some(Value::Table(target)), Value::Table(source)) => merge_tables(target, source),
            _ => drop(target.insert(key.clone(), value.clone())),
        }
    }
}
