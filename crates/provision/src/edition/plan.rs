//! The registry's own description of an edition: everything but public shares and enrollments.

use frostproof_protocol::{
    CoordinatorEntry, Format, GatewayEntry, Name, PayloadLimit, PublicKey, RequesterEntry,
};
use serde::Deserialize;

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
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignerPlan {
    pub name: Name,
    pub organization: String,
    pub key: PublicKey,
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
