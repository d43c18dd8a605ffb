//! What the registry's and the members' operators do to a running cluster.

use std::fs;

use anyhow::{Context, Result};
use frostproof::cluster::{Node, NodeRole, reserve_ports};
use frostproof_client::{Client, ClientOptions};
use frostproof_dealer::{DealerOptions, Deployment};
use frostproof_lab::{
    harness::{StartOptions, WAIT_TIMEOUT, wait_until},
    node::build_node_command,
};
use frostproof_node::get_unix_ms;
use frostproof_protocol::{
    CoordinatorEntry, Manifest, ManifestDocument, PublicKey, Signed, SigningKey, get_public_key,
    json::parse_json,
};
use frostproof_provision::{
    approvals::Approvals,
    create_enrollment, create_signer_token, load_key_shares, load_signing_key,
    publication::{RegistryKeys, Signatures, SignedManifest},
    read_manifest, save_key_shares, save_manifest, save_signing_key,
};

use crate::support::{PROGRAM, TestCluster, create_request};

/// Returns the cluster's manifest with the next serial and `edit` applied, signed by the registry.
pub fn sign_edition(
    cluster: &TestCluster,
    edit: impl FnOnce(&mut ManifestDocument),
) -> Result<SignedManifest> {
    let mut manifest = read_manifest(&cluster.cluster.manifest)?
        .get_document()
        .clone();
    manifest.serial += 1;
    edit(&mut manifest);
    let registry_key = load_signing_key(cluster.cluster.get_registry_key_file())?;
    let signatures = Signatures::sign(&Manifest::new(manifest.clone())?, &registry_key);
    Ok(SignedManifest {
        manifest,
        signatures,
    })
}

/// Does what `manifest publish` does.
pub async fn publish_with_header(cluster: &TestCluster, edition: &SignedManifest) -> Result<()> {
    publish_with_reinstatements(cluster, edition, Vec::new()).await
}

pub async fn publish_with_reinstatements(
    cluster: &TestCluster,
    edition: &SignedManifest,
    reinstated_names: Vec<frostproof_protocol::Name>,
) -> Result<()> {
    let registry_key = load_signing_key(cluster.cluster.get_registry_key_file())?;
    let header = Manifest::new(edition.manifest.clone())?.build_edition_header();
    let options = frostproof_client::PublicationOptions {
        header_signature: Some(Signed::sign(header, &registry_key).signature),
        reinstated_names,
    };
    (cluster.client.publish_edition(edition, options).await)?;
    Ok(())
}

/// Also replaces the cluster's manifest file, for new nodes and the history checker.
pub async fn publish_edition(
    cluster: &TestCluster,
    edit: impl FnOnce(&mut ManifestDocument),
) -> Result<()> {
    let edition = sign_edition(cluster, edit)?;
    publish_with_header(cluster, &edition).await?;
    Ok(save_manifest(&cluster.cluster.manifest, &edition.manifest)?)
}

/// Waits until each node that the edition lists has reported `serial`.
pub async fn wait_for_serial(cluster: &TestCluster, serial: u64) -> Result<()> {
    let is_loaded = async || {
        let nodes = cluster.client.get_manifest_status().await?.nodes;
        Ok(nodes
            .iter()
            .all(|node| node.serial == Some(serial))
            .then_some(()))
    };
    wait_until("every node has loaded the edition", is_loaded).await
}

pub fn list_signers(cluster: &TestCluster) -> impl Iterator<Item = &Node> {
    cluster
        .cluster
        .nodes
        .iter()
        .filter(|node| node.role == NodeRole::Signer)
}

/// Deals a group of all 15 signers, publishes it without enrollments, and returns its id.
pub async fn publish_group(cluster: &TestCluster) -> Result<String> {
    let dealt = Deployment::generate(&DealerOptions {
        seed: rand::random(),
        ..DealerOptions::default()
    })?;
    for (node, added) in list_signers(cluster).zip(dealt.shares) {
        let path = node.config.with_file_name("shares.json");
        save_key_shares(&path, &[load_key_shares(&path)?, added].concat())?;
    }
    let mut group = dealt.document.groups[0].clone();
    let id = format!(
        "group-{}",
        read_manifest(&cluster.cluster.manifest)?.get_groups().len()
    );
    group.id = id.parse()?;
    publish_edition(cluster, |document| {
        group.requesters = document.groups[0].requesters.clone();
        document.groups.push(group);
    })
    .await?;
    Ok(id)
}

pub fn create_operator_client(
    cluster: &TestCluster,
    key: &SigningKey,
    unix_ms: u64,
) -> Result<Client> {
    let token = create_signer_token(key, unix_ms);
    let mut options = ClientOptions::new(&cluster.cluster.gateway_urls, Some(&token));
    options.operator_identity = Some(frostproof_client::OperatorIdentity {
        key: key.clone(),
        deployment_id: frostproof_provision::ManifestPreamble::read(&cluster.cluster.manifest)?
            .deployment_id,
    });
    Ok(Client::new(options)?)
}

/// Does what `manifest enroll --online --registry-gateways --yes` does. The signer gets no signal.
pub async fn enroll_signer(cluster: &TestCluster, node: &Node) -> Result<()> {
    let key = load_signing_key(&node.key_file)?;
    let operator_key = get_public_key(&key);
    let client = create_operator_client(cluster, &key, get_unix_ms())?;
    let serial = read_manifest(&cluster.cluster.manifest)?
        .get_document()
        .serial;
    let fetch_extract = async || {
        let extract: SignedManifest = parse_json(&client.get_signer_manifest().await?)?;
        Ok((extract.manifest.serial == serial).then_some(extract.manifest))
    };
    let manifest = Manifest::new(wait_until("the extract is published", fetch_extract).await?)?;
    save_manifest(
        node.config.with_file_name("manifest.json"),
        manifest.get_document(),
    )?;

    let path = Approvals::get_default_path(&node.key_file);
    let mut approvals = Approvals::load(&path)?;
    for mut review in approvals.review_terms(&manifest, &operator_key) {
        review.add_registry_gateways();
        approvals.apply_review(review);
    }
    approvals.save(&path)?;
    let shares = load_key_shares(node.config.with_file_name("shares.json"))?;
    let signer = manifest
        .get_signer(&operator_key)
        .context("the signer is not listed")?;
    let file = create_enrollment(
        &manifest,
        &signer.organization,
        &key,
        &shares,
        &[],
        Default::default(),
        &Default::default(),
    )?;
    Ok(client.upload_enrollment(&file.enrollment).await?)
}

/// Adds a group, signs in it, and returns its id. Every member approves the registry's gateways.
pub async fn add_group(cluster: &TestCluster) -> Result<String> {
    let id = publish_group(cluster).await?;
    for node in list_signers(cluster) {
        enroll_signer(cluster, node).await?;
    }
    cluster
        .client
        .sign(&create_request(&id, "first"), WAIT_TIMEOUT)
        .await?;
    Ok(id)
}

/// A node that has its files, and is neither listed nor started.
pub struct NewNode {
    pub node: Node,
    pub key: PublicKey,
    config: toml::Table,
}

impl NewNode {
    /// Copies the settings of the gateway or coordinator `model`, with a new key and new ports.
    pub fn create(cluster: &TestCluster, name: &str, model: &str) -> Result<Self> {
        let model = cluster.cluster.get_node(model)?;
        let directory = cluster.cluster.directory.join("nodes").join(name);
        let mut config: toml::Table = fs::read_to_string(&model.config)?.parse()?;
        for (_, address) in config
            .iter_mut()
            .filter(|(setting, _)| setting.ends_with("listen"))
        {
            *address = format!("{}:{}", model.host, reserve_ports(1)?[0]).into();
        }
        let data_dir = model.data_dir.with_file_name(name);
        config["data_dir"] = toml::Value::try_from(&data_dir)?;
        let node = Node {
            name: name.to_owned(),
            config: directory.join("config.toml"),
            key_file: directory.join("node.key"),
            data_dir,
            log: model.log.with_file_name(format!("{name}.log")),
            metrics_url: format!(
                "http://{}/metrics",
                config["metrics_listen"].as_str().unwrap()
            ),
            ..model.clone()
        };
        let key = SigningKey::from_bytes(&rand::random());
        save_signing_key(&node.key_file, &key)?;
        fs::write(&node.config, config.to_string())?;
        fs::copy(
            RegistryKeys::get_path(&model.key_file),
            RegistryKeys::get_path(&node.key_file),
        )?;
        Ok(Self {
            node,
            key: get_public_key(&key),
            config,
        })
    }

    /// Returns the value of a setting such as `listen`.
    pub fn get_address(&self, setting: &str) -> String {
        self.config[setting].as_str().unwrap().to_owned()
    }

    pub fn start(&self, cluster: &TestCluster) -> Result<()> {
        let options = StartOptions {
            record: true,
            ..StartOptions::default()
        };
        let command = build_node_command(
            PROGRAM.as_ref(),
            &cluster.cluster.directory,
            &self.node,
            &options,
            None,
        );
        cluster.supervise(|supervisor| supervisor.add_node(self.node.clone(), command))
    }
}

/// Retires `old_name` and lists `new_name` in one edition, and starts the new coordinator.
pub async fn replace_coordinator(
    cluster: &TestCluster,
    old_name: &str,
    new_name: &str,
) -> Result<()> {
    let new_node = NewNode::create(cluster, new_name, old_name)?;
    let entry = CoordinatorEntry {
        name: new_name.parse()?,
        key: new_node.key,
        address: new_node.get_address("listen"),
        retired: false,
    };
    publish_edition(cluster, |document| {
        for coordinator in &mut document.coordinators {
            coordinator.retired |= *coordinator.name == *old_name;
        }
        document.coordinators.push(entry);
    })
    .await?;
    new_node.start(cluster)
}
