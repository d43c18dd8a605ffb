//! A signing request and its JSON body.

use frostproof_protocol::{
    Authorization, Canonical, Hash, Name, Priority, RequesterSignature, SigningKey, Statement,
};
use serde::Serialize;

/// Serializes as an item of a batch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct SignRequest {
    pub group: Name,
    /// Random by default. Derive it from the release to reattach after a restart of the caller.
    pub idempotency_key: String,
    #[serde(flatten)]
    pub statement: Statement,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub authorization: Option<RequesterSignature>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub deadline_seconds: Option<u64>,
    pub priority: Priority,
    /// A label to list requests by.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub release: Option<String>,
}

impl SignRequest {
    pub fn new(group: Name, statement: Statement) -> Self {
        Self {
            group,
            idempotency_key: format!("{:032x}", rand::random::<u128>()),
            statement,
            authorization: None,
            deadline_seconds: None,
            priority: Priority::default(),
            release: None,
        }
    }

    /// Signs the authorization of `statement` with the caller's own requester key.
    ///
    /// Take `descriptor_hash` from a trusted manifest. A gateway that supplied it could substitute
    /// the hash of another group that lists `requester_key`.
    pub fn sign_authorization(&mut self, descriptor_hash: Hash, requester_key: &SigningKey) {
        let authorization = Authorization {
            descriptor_hash,
            statement_hash: self.statement.compute_hash(),
        };
        self.authorization = Some(RequesterSignature::sign(&authorization, requester_key));
    }

    /// Returns the body of the single call, whose path and header carry the group and the key.
    pub(crate) fn encode_single_body(&self) -> serde_json::Value {
        let mut body = serde_json::json!(self);
        if let Some(fields) = body.as_object_mut() {
            fields.remove("group");
            fields.remove("idempotency_key");
        }
        body
    }
}
