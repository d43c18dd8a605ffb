//! The bodies that gateways return. Fields that this release does not know are kept in `other_fields`.

use bytes::Bytes;
use frostproof_protocol::{
    Format, Hash, Name, PublicKey, RequestId, Signature, json::base64_bytes,
};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use serde_json::{Map, Value};

use crate::{Error, SignRequest};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page<T> {
    pub items: Vec<T>,
    /// `None` on the last page.
    pub next_cursor: Option<String>,
    /// A page of requests is incomplete unless this is empty.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub lost_items: Vec<LostRequest>,
}

/// A request that may match a listing, and whose segment every gateway has lost. Both fields are `None`
/// if the segment's index file is lost too.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostRequest {
    pub id: Option<RequestId>,
    pub statement_hash: Option<Hash>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestStatus {
    pub id: RequestId,
    pub group: Name,
    #[serde(flatten)]
    pub state: RequestState,
    #[serde(flatten, deserialize_with = "deserialize_request_fields")]
    pub other_fields: Map<String, Value>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "state", rename_all = "snake_case")]
pub enum RequestState {
    Pending,
    Signed {
        #[serde(
            serialize_with = "serialize_signature",
            deserialize_with = "deserialize_signature"
        )]
        signature: Signature,
        attempt_count: u32,
    },
    Refused {
        code: String,
        detail: String,
    },
}

impl RequestStatus {
    /// Returns whether the request existed before the submission that this status answers.
    pub fn is_replayed(&self) -> bool {
        self.other_fields.get("replayed") == Some(&Value::Bool(true))
    }

    pub(crate) fn require_id(self, id: &RequestId) -> Result<Self, Error> {
        if self.id != *id {
            return Err(Error::InvalidResponse(format!(
                "id is {}, expected {id}",
                self.id
            )));
        }
        Ok(self)
    }

    /// Fails if this is the status of another request than `request`.
    pub(crate) fn require_request(self, request: &SignRequest) -> Result<Self, Error> {
        let key = self.other_fields.get("idempotency_key");
        if self.group != request.group || key.is_some_and(|key| *key != request.idempotency_key) {
            return Err(Error::InvalidResponse(format!(
                "request {} does not have the group {} and the idempotency key {:?}",
                self.id, request.group, request.idempotency_key
            )));
        }
        Ok(self)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupInfo {
    pub id: Name,
    pub threshold: u8,
    pub public_key: PublicKey,
    pub key_id: String,
    pub descriptor_hash: Hash,
    pub formats: Vec<Format>,
    pub members: Vec<MemberInfo>,
    /// Members that are not excluded, offline, declining or silent, minus the threshold.
    pub spare_member_count: i32,
    #[serde(flatten)]
    pub other_fields: Map<String, Value>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberInfo {
    pub name: Name,
    pub organization: String,
    pub excluded: bool,
    #[serde(flatten)]
    pub other_fields: Map<String, Value>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Exclusion {
    pub group: Name,
    pub member: Name,
    pub evidence_id: Hash,
    pub excluded_at_unix_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Equivocation {
    pub coordinator: Name,
    pub evidence_id: Hash,
    pub banned_at_unix_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterStatus {
    pub leader: Option<Name>,
    /// The gateways that vote.
    #[serde(default)]
    pub voters: Vec<Name>,
    #[serde(flatten)]
    pub other_fields: Map<String, Value>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenInfo {
    pub id: String,
    pub name: String,
    /// `None` means all groups.
    pub groups: Option<Vec<Name>>,
    pub admin: bool,
    #[serde(flatten)]
    pub other_fields: Map<String, Value>,
}

/// Not `Debug`, because it holds the token, which no later call returns.
#[derive(Clone, Serialize, Deserialize)]
pub struct IssuedToken {
    pub id: String,
    pub token: String,
}

/// Serde leaves the fields of a flattened tagged enum for the next flattened field to see.
fn deserialize_request_fields<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Map<String, Value>, D::Error> {
    let mut fields = Map::deserialize(deserializer)?;
    for name in ["state", "signature", "attempt_count", "code", "detail"] {
        fields.remove(name);
    }
    Ok(fields)
}

fn serialize_signature<S: Serializer>(
    signature: &Signature,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    base64_bytes::serialize(&Bytes::copy_from_slice(&signature.0), serializer)
}

fn deserialize_signature<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Signature, D::Error> {
    let bytes = base64_bytes::deserialize(deserializer)?;
    (bytes[..].try_into().map(Signature))
        .map_err(|_| de::Error::invalid_length(bytes.len(), &"a signature of 64 bytes"))
}
