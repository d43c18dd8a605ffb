//! For whom a request was made. Submissions and polls omit it, since their caller knows.

use std::{
    collections::{BTreeMap, HashMap},
    io,
    net::IpAddr,
};

use frostproof_protocol::PublicKey;
use frostproof_store::{RequestStatus, StoreReader};
use serde::Serialize;
use utoipa::ToSchema;

/// Requests of release 0.3.0, and tombstones, have no claims or addresses.
#[derive(Serialize, ToSchema)]
pub(super) struct Attribution {
    /// The key that authorized the statement: the client's own, or else that of the accepting gateway.
    #[schema(value_type = String)]
    requester_key: PublicKey,
    /// Of the token or the trusted publisher. Null if the token was revoked before all gateways were upgraded from 0.3.0.
    token_name: Option<String>,
    /// The verified claims of a CI job's ID token.
    #[serde(skip_serializing_if = "Option::is_none")]
    claims: Option<BTreeMap<String, String>>,
    /// The peer of the call's connection, which may be a proxy.
    #[schema(value_type = Option<String>)]
    source_address: Option<IpAddr>,
    /// The last three addresses in the call's `X-Forwarded-For`. Trust the last only if `source_address` is your proxy.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Vec<String>>)]
    forwarded_for: Option<Vec<IpAddr>>,
}

/// Finds the token's name for the requests that do not hold it, once for each token.
pub(super) struct TokenNames<'a> {
    reader: &'a StoreReader,
    names: HashMap<String, Option<String>>,
}

impl Attribution {
    pub fn new(status: &RequestStatus, token_names: &mut TokenNames) -> io::Result<Self> {
        let caller = (status.origin.as_ref()).and_then(|origin| origin.caller.as_deref());
        Ok(Self {
            requester_key: status.header.authorization.requester_key,
            token_name: match (caller, &status.origin) {
                (Some(caller), _) => Some(caller.name.clone()),
                (None, Some(origin)) => token_names.find_name(&origin.token_id)?,
                (None, None) => None,
            },
            claims: (caller.map(|caller| caller.claims.clone()))
                .filter(|claims| !claims.is_empty()),
            source_address: caller.map(|caller| caller.source_address),
            forwarded_for: (caller.map(|caller| caller.forwarded_for.clone()))
                .filter(|addresses| !addresses.is_empty()),
        })
    }
}

impl<'a> TokenNames<'a> {
    pub fn new(reader: &'a StoreReader) -> Self {
        Self {
            reader,
            names: HashMap::new(),
        }
    }

    fn find_name(&mut self, token_id: &str) -> io::Result<Option<String>> {
        if let Some(name) = self.names.get(token_id) {
            return Ok(name.clone());
        }
        // In this order, so that a concurrent revocation hides no name.
        let name = match self.reader.find_token(token_id) {
            Some(token) => Some(token.name.clone()),
            None => (self.reader.find_revoked_token(token_id)?).map(|token| token.record.name),
        };
        self.names.insert(token_id.to_owned(), name.clone());
        Ok(name)
    }
}
