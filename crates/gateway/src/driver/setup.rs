//! Loads a gateway's files, and creates the cluster.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use anyhow::{Context, bail};
use frostproof_api::{create_admin_token_command, generate_token};
use frostproof_node::lock_data_directory;
use frostproof_protocol::{FormerGateway, Hash, Manifest, PublicKey, SigningKey, get_public_key};
use frostproof_provision::{load_node_manifest, load_signing_key};
use frostproof_replication::{Peer, ReplicaConfig, ReplicaSettings};
use frostproof_store::{COMMAND_VERSION, Command, Store};

use super::peers::{RegistryVerifier, check_peer_addresses, convert_gateways};
use crate::Config;

pub(super) const STATE_DIRECTORY_NAME: &str = "state";
pub(super) const LOG_DIRECTORY_NAME: &str = "log";

/// Creates the gateway cluster and returns its admin token. Run it once, on one stopped gateway.
pub fn initialize(config: Config) -> anyhow::Result<String> {
    let token = generate_token();
    initialize_with_token(config, &token)?;
    Ok(token)
}

pub fn initialize_with_token(config: Config, admin_token: &str) -> anyhow::Result<()> {
    let _lock = lock_data_directory(&config.data_dir)?;
    let state_directory = config.data_dir.join(STATE_DIRECTORY_NAME);
    if Store::has_data(&state_directory)? {
        bail!(
            "{} is not empty: it holds the data of a cluster",
            state_directory.display()
        );
    }
    let node_key = load_signing_key(&config.key_file)?;
    let (_, replica_config) = load_replica_config(&config, &node_key)?;
    frostproof_replication::initialize(
        &replica_config,
        vec![
            Command::RaiseCommandVersion(COMMAND_VERSION).encode(),
            create_admin_token_command(admin_token).encode(),
        ],
    )
    .with_context(|| format!("cannot create the cluster in {}", config.data_dir.display()))
}

/// Applies encoded store commands to a cluster that was created here and never started.
#[cfg(feature = "bulk-load")]
pub async fn import_commands(
    config: Config,
    batches: impl Iterator<Item = Vec<bytes::Bytes>>,
) -> anyhow::Result<()> {
    let _lock = lock_data_directory(&config.data_dir)?;
    let node_key = load_signing_key(&config.key_file)?;
    let (_, replica_config) = load_replica_config(&config, &node_key)?;
    let store = Store::open(&config.data_dir.join(STATE_DIRECTORY_NAME))?;
    Ok(frostproof_replication::import_commands(&replica_config, store, batches).await?)
}

/// The other half lets pending requests finish after admission has stopped.
pub(super) fn get_reserved_disk_bytes(config: &Config) -> u64 {
    config.http.admission.min_free_disk_bytes / 2
}

/// Fails unless the manifest on disk lists this gateway.
pub(super) fn load_replica_config(
    config: &Config,
    node_key: &SigningKey,
) -> anyhow::Result<(Arc<Manifest>, ReplicaConfig)> {
    load_node_manifest(&config.manifest, &config.data_dir, None, |manifest| {
        let replica_config =
            build_replica_config(config, &manifest, list_peers(&manifest), node_key.clone())?;
        Ok((manifest, replica_config))
    })
}

pub(super) fn list_stolen_keys(manifest: &Manifest) -> Vec<[u8; 32]> {
    Vec::from_iter(manifest.iter_stolen_keys().map(|key| key.0))
}

pub(super) fn list_peers(manifest: &Manifest) -> Vec<Peer> {
    convert_gateways(&manifest.get_document().gateways)
}

/// A replaced gateway starts too, since a quorum may need it until it has left the voters.
/// The loader then takes it off the list, as in a gateway that has kept running.
pub(super) fn build_running_config(
    config: &Config,
    manifest: &Manifest,
    signing_key: SigningKey,
) -> anyhow::Result<ReplicaConfig> {
    let key = get_public_key(&signing_key);
    let mut peers = list_peers(manifest);
    peers.extend(find_replaced_peer(manifest, key, config.replication_listen));
    build_replica_config(config, manifest, peers, signing_key)
}

fn find_replaced_peer(manifest: &Manifest, key: PublicKey, address: SocketAddr) -> Option<Peer> {
    let entry = (manifest.get_document().requesters.iter())
        .find(|entry| entry.key == key && entry.former_gateway == Some(FormerGateway::Replaced))?;
    Some(Peer {
        name: entry.name.to_string(),
        address: address.to_string(),
        public_key: key.0,
    })
}

pub(super) fn build_replica_config(
    config: &Config,
    manifest: &Manifest,
    peers: Vec<Peer>,
    signing_key: SigningKey,
) -> anyhow::Result<ReplicaConfig> {
    let key = get_public_key(&signing_key);
    let Some(node_index) = peers.iter().position(|peer| peer.public_key == key.0) else {
        bail!(
            "{} lists no gateway with the key {key} of {}: check key_file, or install an edition that lists that key",
            config.manifest.display(),
            config.key_file.display()
        );
    };
    let document = manifest.get_document();
    Ok(ReplicaConfig {
        data_dir: config.data_dir.join(LOG_DIRECTORY_NAME),
        node_index,
        peers,
        peers_serial: document.serial,
        revoked_keys: list_stolen_keys(manifest),
        peer_addresses: check_peer_addresses(config, document)?,
        header_verifier: Some(Arc::new(RegistryVerifier::new(config, document))),
        listen: config.replication_listen,
        signing_key,
        cluster_id: Hash::digest(document.deployment_id.as_bytes()).0,
        witnesses: None,
        marker_file: None,
        outdated_state_key: None,
        settings: ReplicaSettings {
            reserved_disk_bytes: get_reserved_disk_bytes(config),
            leader_preference: Duration::from_millis(
                config.leader_preference_ms.unwrap_or(0).into(),
            ),
            ..ReplicaSettings::default()
        },
    })
}

#[cfg(test)]
mod tests {
    use frostproof_evidence::fixture::{Fixture, derive_node_key};
    use frostproof_protocol::RequesterEntry;

    use super::*;

    #[test]
    fn replaced_key_starts_a_replica_and_a_stolen_one_does_not() {
        let key = get_public_key(&derive_node_key("former"));
        let fixture = Fixture::new(1, 15, 10, 15);
        for cause in [FormerGateway::Replaced, FormerGateway::Stolen] {
            let mut document = fixture.manifest.get_document().clone();
            document.requesters.push(
                RequesterEntry {
                    name: "former".parse().unwrap(),
                    key,
                    retired: true,
                    former_gateway: Some(cause),
                }
                .into(),
            );
            let manifest = Manifest::new(document).unwrap();
            let peer = find_replaced_peer(&manifest, key, ([127, 0, 0, 1], 7001).into());
            assert_eq!(peer.is_some(), cause == FormerGateway::Replaced);
        }
    }
}
