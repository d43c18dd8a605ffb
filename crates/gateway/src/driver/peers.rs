//! What the replica needs to find and trust its peers: the registry's signed headers, and the
//! operator's `peer_addresses`.

use std::{collections::BTreeMap, path::PathBuf};

use anyhow::ensure;
use frostproof_protocol::{
    EditionHeader, GatewayEntry, ManifestDocument, Name, Signed, wire::decode_message,
};
use frostproof_provision::{check_address, publication::RegistryKeys};
use frostproof_replication::{Header, HeaderVerifier, Peer};

use crate::Config;

pub(super) fn convert_gateways(gateways: &[GatewayEntry]) -> Vec<Peer> {
    (gateways.iter())
        .map(|entry| Peer {
            name: entry.name.to_string(),
            address: entry.replication_address.clone(),
            public_key: entry.key.0,
        })
        .collect()
}

/// A mistyped setting would otherwise leave an outage unexplained.
pub(super) fn check_peer_addresses(
    config: &Config,
    document: &ManifestDocument,
) -> anyhow::Result<BTreeMap<String, String>> {
    let former_names = (document.requesters.iter())
        .filter(|entry| entry.former_gateway.is_some())
        .map(|entry| &entry.name);
    let names = Vec::from_iter(
        document
            .gateways
            .iter()
            .map(|entry| &entry.name)
            .chain(former_names),
    );
    for (name, address) in &config.peer_addresses {
        ensure!(
            names.iter().any(|known| ***known == **name),
            "peer_addresses names {name}, which is no gateway of edition {}",
            document.serial
        );
        check_address(&format!("peer_addresses.{name}"), address).map_err(anyhow::Error::msg)?;
    }
    Ok(config.peer_addresses.clone())
}

/// Reads the pinned keys for each header, since the registry may replace its key at any time.
#[derive(Debug)]
pub(super) struct RegistryVerifier {
    keys_path: PathBuf,
    deployment_id: Name,
}

impl RegistryVerifier {
    pub fn new(config: &Config, document: &ManifestDocument) -> Self {
        Self {
            keys_path: RegistryKeys::get_path(&config.key_file),
            deployment_id: document.deployment_id.clone(),
        }
    }

    fn decode_header(&self, signed_header: &[u8]) -> anyhow::Result<EditionHeader> {
        let header: Signed<EditionHeader> = decode_message(signed_header)?;
        RegistryKeys::load(&self.keys_path)?.verify_edition_header(&header)?;
        ensure!(
            header.body.deployment_id == self.deployment_id,
            "the header's deployment_id is {}, expected {}",
            header.body.deployment_id,
            self.deployment_id
        );
        Ok(header.body)
    }
}

impl HeaderVerifier for RegistryVerifier {
    fn verify_header(&self, signed_header: &[u8]) -> Result<Header, String> {
        let header = (self.decode_header(signed_header)).map_err(|error| format!("{error:#}"))?;
        Ok(Header {
            serial: header.serial,
            peers: convert_gateways(&header.gateways),
            stolen_keys: header.stolen_keys.iter().map(|key| key.0).collect(),
        })
    }
}

#[cfg(test)]
mod tests {
    use frostproof_evidence::fixture::{Fixture, derive_node_key};
    use frostproof_protocol::{get_public_key, wire::encode_message};

    use super::*;

    fn build_config(directory: &std::path::Path, settings: &str) -> Config {
        let path = directory.join("config.toml");
        let required = "manifest = 'm'\nkey_file = 'k'\ndata_dir = 'd'\nlisten = '127.0.0.1:1'\nreplication_listen = '127.0.0.1:2'\nhttp_listen = '127.0.0.1:3'";
        std::fs::write(&path, format!("{required}\n{settings}")).unwrap();
        Config::load(path).unwrap()
    }

    #[test]
    fn header_needs_the_pinned_key_and_this_deployment() {
        let (directory, manifest) = (
            tempfile::tempdir().unwrap(),
            Fixture::new(1, 15, 10, 15).manifest,
        );
        let verifier =
            RegistryVerifier::new(&build_config(directory.path(), ""), manifest.get_document());
        let registry_key = derive_node_key("registry");
        std::fs::write(
            &verifier.keys_path,
            get_public_key(&registry_key).to_string(),
        )
        .unwrap();
        let verify =
            |header, key| verifier.verify_header(&encode_message(&Signed::sign(header, key)));

        let mut header = manifest.build_edition_header();
        header
            .stolen_keys
            .push(get_public_key(&derive_node_key("stolen")));
        assert_eq!(
            verify(header.clone(), &registry_key).unwrap().stolen_keys,
            [header.stolen_keys[0].0]
        );
        let other_key = derive_node_key("other");
        assert!(
            verify(header.clone(), &other_key)
                .unwrap_err()
                .contains("no key in")
        );
        header.deployment_id = "staging".parse().unwrap();
        assert!(
            verify(header, &registry_key)
                .unwrap_err()
                .contains("deployment_id is staging")
        );
    }

    #[test]
    fn peer_address_needs_a_known_name_and_a_port() {
        let (directory, manifest) = (
            tempfile::tempdir().unwrap(),
            Fixture::new(1, 15, 10, 15).manifest,
        );
        let document = &ManifestDocument {
            gateways: vec![frostproof_protocol::GatewayEntry {
                name: "gateway-0".parse().unwrap(),
                key: get_public_key(&derive_node_key("gateway-0")),
                address: "listed:7000".to_owned(),
                replication_address: "listed:7001".to_owned(),
            }],
            ..manifest.get_document().clone()
        };
        let check = |name: &str, address: &str| {
            let settings = format!("peer_addresses = {{ {name} = '{address}' }}");
            check_peer_addresses(&build_config(directory.path(), &settings), document)
                .map_err(|error| error.to_string())
        };
        let name = &*document.gateways[0].name;
        assert_eq!(check(name, "host:7001").unwrap()[name], "host:7001");
        assert!(
            check(name, "host")
                .unwrap_err()
                .contains("expected host:port")
        );
        assert!(
            check("mistyped", "host:7001")
                .unwrap_err()
                .contains("no gateway")
        );
    }
}
