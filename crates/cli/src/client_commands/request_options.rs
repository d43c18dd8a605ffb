//! The options of `frostproof sign` that apply to each of its requests.

use std::path::PathBuf;

use anyhow::Result;
use frostproof_client::SignRequest;
use frostproof_protocol::{Hash, Name, Priority, SigningKey, Statement};
use frostproof_provision::load_signing_key;

#[derive(Clone, clap::Args)]
pub struct RequestOptions {
    /// A label to list the requests by
    #[arg(long, value_name = "LABEL")]
    release: Option<String>,
    /// Use only the capacity that other requests leave
    #[arg(long)]
    pub backfill: bool,
    /// Let the gateway refuse a request that is unsigned after this long [default: one day]
    #[arg(long, value_name = "SECONDS")]
    deadline_seconds: Option<u64>,
    /// Use other idempotency keys, to sign files whose requests were cancelled
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub generation: u32,
    /// Authorize the requests with this key, which the manifest lists as a requester
    // Clap waives a required argument that conflicts with a given one.
    #[arg(
        long,
        value_name = "FILE",
        requires = "manifest",
        conflicts_with = "public_key"
    )]
    requester_key: Option<PathBuf>,
}

impl RequestOptions {
    pub fn load_requester_key(&self) -> Result<Option<SigningKey>> {
        Ok((self.requester_key.as_ref().map(load_signing_key)).transpose()?)
    }

    /// `requester` is the group's descriptor hash and the key, if the client signs the authorization.
    pub fn create_request(
        &self,
        group: Name,
        statement: Statement,
        requester: Option<(Hash, &SigningKey)>,
    ) -> SignRequest {
        let mut request = SignRequest {
            deadline_seconds: self.deadline_seconds,
            priority: match self.backfill {
                true => Priority::Backfill,
                false => Priority::Normal,
            },
            release: self.release.clone(),
            ..SignRequest::new(group, statement)
        };
        if let Some((descriptor_hash, requester_key)) = requester {
            request.sign_authorization(descriptor_hash, requester_key);
        }
        request
    }
}
