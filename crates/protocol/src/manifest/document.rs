//! The manifest as it is written in JSON. An extract has the same form with fewer entries.
//!
//! Digests and stored editions hold the entries' Borsh encodings, so their fields cannot change.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::Record;
use crate::{
    Enrollment, Format, Identifier, Name, PayloadLimit, Point, PublicKey, Signed, names::interned,
};

pub const MANIFEST_VERSION: u32 = 1;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ManifestDocument {
    pub version: u32,
    pub deployment_id: Name,
    /// Grows with each edition.
    pub serial: u64,
    /// The leader changes the Raft membership to match.
    pub gateways: Vec<GatewayEntry>,
    pub coordinators: Vec<CoordinatorEntry>,
    pub requesters: Vec<Record<RequesterEntry>>,
    pub signers: Vec<Record<SignerEntry>>,
    pub groups: Vec<Record<GroupEntry>>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GatewayEntry {
    pub name: Name,
    pub key: PublicKey,
    /// The `host:port` that signers and coordinators dial.
    pub address: String,
    /// The `host:port` that the other gateways dial.
    pub replication_address: String,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CoordinatorEntry {
    pub name: Name,
    pub key: PublicKey,
    /// The `host:port` that signers dial.
    pub address: String,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub retired: bool,
}

/// A key that may authorize statements. A gateway's node key is listed here to serve token clients.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RequesterEntry {
    pub name: Name,
    pub key: PublicKey,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub retired: bool,
    /// Set if the key was a gateway's. Extracts omit it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub former_gateway: Option<FormerGateway>,
}

/// Decides what becomes of the pending requests that a former gateway's key authorized.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum FormerGateway {
    /// The leader authorizes them again.
    Replaced,
    /// The leader refuses them.
    Stolen,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignerEntry {
    pub name: Name,
    pub organization: String,
    pub key: PublicKey,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub enrollment: Option<Signed<Enrollment>>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub retired: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GroupEntry {
    pub id: Name,
    pub threshold: u8,
    pub group_key: PublicKey,
    pub formats: Vec<Format>,
    #[serde(default, skip_serializing_if = "PayloadLimit::is_default")]
    pub max_payload_bytes: PayloadLimit,
    /// Names of the requesters that may authorize statements in this group.
    pub requesters: Vec<Name>,
    /// In any order.
    pub members: Vec<MemberEntry>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub retired: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MemberEntry {
    #[borsh(deserialize_with = "interned::deserialize_reader")]
    #[serde(deserialize_with = "interned::deserialize")]
    pub signer: Name,
    pub identifier: Identifier,
    pub verifying_share: Point,
}
