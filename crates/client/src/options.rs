//! The settings of a client.

use std::{collections::HashMap, path::PathBuf, time::Duration};

use frostproof_protocol::{Name, PublicKey};

use crate::{JobIdentity, OperatorIdentity};

/// Not `Debug`, because it holds the token.
#[derive(Clone)]
pub struct ClientOptions {
    /// Base URLs. Among gateways that are equally fast and busy, the client prefers the first.
    pub gateway_urls: Vec<String>,
    pub token: Option<String>,
    /// Replaces `token`. [`Self::find_job_credential`] sets it.
    pub job_identity: Option<JobIdentity>,
    /// Signs the setup calls of a signer's operator, whose key has made `token`.
    pub operator_identity: Option<OperatorIdentity>,
    /// PEM certificates that replace the system's trust roots.
    pub ca_file: Option<PathBuf>,
    /// Signatures of these groups must verify under these keys. For any other group, the client
    /// trusts the key that a gateway reports.
    pub pinned_keys: HashMap<Name, PublicKey>,
    /// The limit, retries included, of each call that has no timeout parameter.
    pub lookup_timeout: Duration,
    /// How long a gateway may stay silent, beyond the upload and a long poll, before the client
    /// abandons the attempt. It doubles for that gateway each time that it expires. A hedge starts
    /// much sooner.
    pub response_timeout: Duration,
}

impl ClientOptions {
    pub fn new(
        gateway_urls: impl IntoIterator<Item = impl Into<String>>,
        token: Option<&str>,
    ) -> Self {
        Self {
            gateway_urls: gateway_urls.into_iter().map(Into::into).collect(),
            token: token.map(str::to_owned),
            job_identity: None,
            operator_identity: None,
            ca_file: None,
            pinned_keys: HashMap::new(),
            lookup_timeout: Duration::from_secs(30),
            response_timeout: crate::failover::DEFAULT_RESPONSE_TIMEOUT,
        }
    }
}
