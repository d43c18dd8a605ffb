//! Settings of the HTTP API.

use std::{
    net::SocketAddr,
    num::NonZeroU32,
    path::{Path, PathBuf},
};

use frostproof_node::{deserialize_path, resolve_path};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug)]
pub struct HttpConfig {
    pub listen: SocketAddr,
    pub options: HttpOptions,
}

/// The `[http]` table of a gateway's configuration.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct HttpOptions {
    /// Allows plain HTTP on an address other than loopback.
    pub tls_terminated_by_proxy: bool,
    /// Further connections are closed at once.
    pub max_connections: NonZeroU32,
    /// The memory for request bodies that are in use, and as much again for unread responses.
    pub max_buffered_body_bytes: u32,
    /// The memory for calls until their responses are written, with the part of their bodies that is exempt from the above.
    pub max_call_memory_bytes: u32,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tls: Option<TlsFiles>,
    pub admission: AdmissionLimits,
}

impl Default for HttpOptions {
    fn default() -> Self {
        Self {
            tls_terminated_by_proxy: false,
            max_connections: NonZeroU32::new(12_000).expect("the value is not zero"),
            max_buffered_body_bytes: 256 << 20,
            // Every request that admission allows can have a waiting call.
            max_call_memory_bytes: 512 << 20,
            tls: None,
            admission: AdmissionLimits::default(),
        }
    }
}

impl HttpOptions {
    /// Resolves relative paths against the directory of the file `config_path`.
    pub fn resolve_paths(&mut self, config_path: &Path) {
        if let Some(tls) = &mut self.tls {
            tls.certificate_file = resolve_path(config_path, &tls.certificate_file);
            tls.key_file = resolve_path(config_path, &tls.key_file);
        }
    }
}

/// PEM files.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsFiles {
    /// The certificate chain, leaf first.
    #[serde(deserialize_with = "deserialize_path")]
    pub certificate_file: PathBuf,
    #[serde(deserialize_with = "deserialize_path")]
    pub key_file: PathBuf,
}

/// Limits on requests that are acknowledged and not finished, over the whole cluster. Backfill is
/// counted apart, and has half of the limits on bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct AdmissionLimits {
    pub max_pending_requests: usize,
    pub max_pending_bytes: usize,
    pub max_pending_requests_per_group: usize,
    pub max_pending_bytes_per_group: usize,
    pub max_pending_backfill_requests: usize,
    pub max_pending_backfill_requests_per_group: usize,
    /// New requests get 503 while the data directory's file system has less space than this.
    pub min_free_disk_bytes: u64,
}

impl Default for AdmissionLimits {
    fn default() -> Self {
        Self {
            max_pending_requests: 32_000,
            max_pending_bytes: 512 << 20,
            // One batch of the largest size fits.
            max_pending_requests_per_group: 12_000,
            max_pending_bytes_per_group: 128 << 20,
            // Busy groups may use half: a second of work at the rate that one log carries.
            max_pending_backfill_requests: 96_000,
            max_pending_backfill_requests_per_group: 36_000,
            // The log can grow by 1 GiB for a lagging peer, and compaction needs space too.
            min_free_disk_bytes: 2 << 30,
        }
    }
}
