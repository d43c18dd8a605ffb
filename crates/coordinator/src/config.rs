//! The coordinator's configuration file.

use std::{
    net::SocketAddr,
    num::NonZeroUsize,
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use frostproof_node::{LogConfig, deserialize_path, load_config, resolve_path};
use frostproof_protocol::wire::Credit;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    #[serde(deserialize_with = "deserialize_path")]
    pub manifest: PathBuf,
    #[serde(deserialize_with = "deserialize_path")]
    pub key_file: PathBuf,
    /// Holds only the record of the groups that earlier manifests listed.
    #[serde(deserialize_with = "deserialize_path")]
    pub data_dir: PathBuf,
    /// The address on which signers connect.
    pub listen: SocketAddr,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub metrics_listen: Option<SocketAddr>,
    /// The default is the core count, up to 8.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub worker_threads: Option<NonZeroUsize>,
    /// A vmclock device whose VM generation counter is required. By default `/dev/vmclock0` is used
    /// if it has one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub vmclock_device: Option<PathBuf>,
    #[serde(default)]
    pub log: LogConfig,
    #[serde(default)]
    pub scheduling: SchedulingConfig,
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
        ]
        .into_iter()
        .chain(&mut config.vmclock_device)
        {
            *setting = resolve_path(path, setting);
        }
        (config.scheduling.validate()).with_context(|| path.display().to_string())?;
        Ok(config)
    }
}

/// The `[scheduling]` table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SchedulingConfig {
    /// The commitments prefetched from each signer before load grows its pool. 0 selects the plain
    /// two-round protocol.
    pub pool_size: u16,
    /// The lower bound of the time that a member's timeout adds to its round trip.
    pub timeout_margin_ms: u64,
    /// The retries that each started request adds to the retry budget, in percent.
    pub retry_budget_percent: u32,
    pub extra_sets: ExtraSets,
    /// The most extra signing sets per second.
    pub extra_set_rate: u32,
    /// With [`ExtraSets::Doubtful`], an extra set is started if the members that it omits have
    /// not been heard from for this long in total.
    pub doubt_threshold_ms: u64,
    /// The period of pings to a healthy signer.
    pub ping_interval_ms: u64,
    /// The most attempts in flight that have not failed or timed out.
    pub max_live_attempts: usize,
    /// With `max_pending_bytes`, the credit that the gateway leader gets.
    pub max_pending_requests: usize,
    pub max_pending_bytes: usize,
}

/// When a request starts with more than one signing set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ExtraSets {
    /// A second attempt starts only after a failure or a timeout.
    Never,
    /// Extra sets omit the distant members that have not been heard from recently. They stop
    /// while no attempt stalls.
    Doubtful,
    /// Extra sets omit every member of the first set: three sets for 10 of 15.
    Always,
}

impl Default for SchedulingConfig {
    fn default() -> Self {
        Self {
            pool_size: 8,
            timeout_margin_ms: 15,
            retry_budget_percent: 30,
            extra_sets: ExtraSets::Doubtful,
            extra_set_rate: 500,
            doubt_threshold_ms: 2000,
            ping_interval_ms: 30_000,
            max_live_attempts: 1536,
            max_pending_requests: 2048,
            max_pending_bytes: 64 << 20,
        }
    }
}

impl SchedulingConfig {
    pub(crate) fn get_credit(&self) -> Credit {
        Credit {
            request_count: self.max_pending_requests as u32,
            size_bytes: self.max_pending_bytes as u64,
        }
    }

    pub fn validate(&self) -> anyhow::Result<()> {
        for (name, value, range) in [
            ("pool_size", self.pool_size.into(), 0..=64),
            ("timeout_margin_ms", self.timeout_margin_ms, 1..=2000),
            (
                "retry_budget_percent",
                self.retry_budget_percent.into(),
                0..=1000,
            ),
            ("extra_set_rate", self.extra_set_rate.into(), 1..=1_000_000),
            ("doubt_threshold_ms", self.doubt_threshold_ms, 0..=60_000),
            ("ping_interval_ms", self.ping_interval_ms, 50..=3_600_000),
            (
                "max_live_attempts",
                self.max_live_attempts as u64,
                1..=1_000_000,
            ),
            (
                "max_pending_requests",
                self.max_pending_requests as u64,
                1..=100_000_000,
            ),
            (
                "max_pending_bytes",
                self.max_pending_bytes as u64,
                2 << 20..=1 << 40,
            ),
        ] {
            ensure!(
                range.contains(&value),
                "setting `scheduling.{name}` is {value}, expected {} to {}",
                range.start(),
                range.end()
            );
        }
        Ok(())
    }
}
