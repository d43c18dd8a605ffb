//! The gateway's configuration file.

use std::{
    collections::BTreeMap,
    net::SocketAddr,
    num::{NonZeroU32, NonZeroUsize},
    path::{Path, PathBuf},
};

use frostproof_api::HttpOptions;
use frostproof_node::{LogConfig, deserialize_path, load_config, resolve_path};
use serde::{Deserialize, Serialize};

use crate::ArchiveConfig;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    #[serde(deserialize_with = "deserialize_path")]
    pub manifest: PathBuf,
    #[serde(deserialize_with = "deserialize_path")]
    pub key_file: PathBuf,
    #[serde(deserialize_with = "deserialize_path")]
    pub data_dir: PathBuf,
    /// For signers and coordinators.
    pub listen: SocketAddr,
    /// For the other gateways.
    pub replication_listen: SocketAddr,
    /// Replication addresses by gateway name, which are dialed in preference to the manifest's.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub peer_addresses: BTreeMap<String, String>,
    pub http_listen: SocketAddr,
    /// Serves `/metrics`, `/healthz` and `/readyz` without a token.
    pub metrics_listen: Option<SocketAddr>,
    /// Defaults to the number of cores, up to 8.
    pub worker_threads: Option<NonZeroUsize>,
    /// Until an admin sets a retention period, requests are deleted after the longest of the gateways'
    /// values, and never if one gateway has none.
    pub retention_days: Option<NonZeroU32>,
    /// This gateway leads unless requests would wait less under another by more than this.
    pub leader_preference_ms: Option<u16>,
    /// Without it, all segments stay in `data_dir`.
    pub archive: Option<ArchiveConfig>,
    #[serde(default)]
    pub log: LogConfig,
    #[serde(default)]
    pub http: HttpOptions,
}

impl Config {
    /// Reads a TOML file. Relative paths in it are resolved against its directory.
    pub fn load(path: impl AsRef<Path>) -> anyhow::Result<Self> {
        let path = path.as_ref();
        let mut config: Self = load_config(path)?;
        for setting in [
            &mut config.manifest,
            &mut config.key_file,
            &mut config.data_dir,
        ] {
            *setting = resolve_path(path, setting);
        }
        config.http.resolve_paths(path);
        if let Some(archive) = &mut config.archive {
            archive.resolve_paths(path);
        }
        Ok(config)
    }
}
