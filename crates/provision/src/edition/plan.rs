//! The registry's own description of an edition: everything but public shares and enrollments.

use std::net::SocketAddr;

use frostproof_protocol::{
    CoordinatorEntry, Format, GatewayEntry, Name, PayloadLimit, PublicKey, RequesterEntry,
};
use serde::Deserialize;

use crate::{Result, error::ensure};

/// The content of `registry.toml`.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Plan {
    pub deployment_id: Name,
    pub serial: u64,
    /// Each is also a requester under its own name, in the groups that list that name.
    pub gateways: Vec<GatewayEntry>,
    pub coordinators: Vec<CoordinatorEntry>,
    #[serde(default)]
    pub requesters: Vec<RequesterEntry>,
    #[serde(default)]
    pub signers: Vec<SignerPlan>,
    #[serde(default)]
    pub group_defaults: GroupDefaults,
    #[serde(default)]
    pub groups: Vec<GroupPlan>,
    /// Whether the previous edition's groups that `groups` omits stay as they are.
    #[serde(skip)]
    pub keeps_omitted_groups: bool,
}

impl Plan {
    /// Rejects an address that only a listener can have. An edition that was published with one
    /// must still load, so this is no part of a manifest's validation.
    pub(super) fn check_addresses(&self) -> Result<()> {
        let gateway_addresses = self.gateways.iter().flat_map(|entry| {
            [
                ("gateway", &entry.name, "address", &entry.address),
                (
                    "gateway",
                    &entry.name,
                    "replication_address",
                    &entry.replication_address,
                ),
            ]
        });
        let coordinator_addresses = (self.coordinators.iter().filter(|entry| !entry.retired))
            .map(|entry| ("coordinator", &entry.name, "address", &entry.address));
        for (role, name, field, address) in gateway_addresses.chain(coordinator_addresses) {
            let ip = address
                .parse()
                .map(|address: SocketAddr| address.ip().to_canonical());
            ensure!(
                !ip.is_ok_and(|ip| ip.is_unspecified() || ip.is_multicast()),
                format_args!("{role} {name}"),
                "{field} is {address:?}, expected an address at which the other nodes reach this one"
            );
        }
        Ok(())
    }
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignerPlan {
    pub name: Name,
    pub organization: String,
    pub key: PublicKey,
    /// A label for the signer's hosting provider. It is no part of the manifest.
    pub provider: Option<Name>,
    #[serde(default)]
    pub retired: bool,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct GroupDefaults {
    pub threshold: u8,
    pub formats: Vec<Format>,
    /// The default is the most that all of a group's members support.
    pub max_payload_bytes: Option<PayloadLimit>,
    pub requesters: Vec<Name>,
}

impl Default for GroupDefaults {
    fn default() -> Self {
        Self {
            threshold: 10,
            formats: vec![Format::Dsse],
            max_payload_bytes: None,
            requesters: Vec::new(),
        }
    }
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GroupPlan {
    pub id: Name,
    /// Signer names.
    pub members: Vec<Name>,
    pub threshold: Option<u8>,
    pub formats: Option<Vec<Format>>,
    pub max_payload_bytes: Option<PayloadLimit>,
    pub requesters: Option<Vec<Name>>,
    #[serde(default)]
    pub retired: bool,
}

impl GroupPlan {
    pub(super) fn get_formats<'a>(&'a self, defaults: &'a GroupDefaults) -> &'a [Format] {
        self.formats.as_ref().unwrap_or(&defaults.formats)
    }

    pub(super) fn get_requesters<'a>(&'a self, defaults: &'a GroupDefaults) -> &'a [Name] {
        self.requesters.as_ref().unwrap_or(&defaults.requesters)
    }
}
