//! The coordinator's configuration file.

use std::{
    net::SocketAddr,
    num::NonZeroUsize,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, ensure};
use frostproof_node::{LogConfig, deserialize_path, load_config, resolve_path};
use frostproof_protocol::{MAX_PAYLOAD_BYTES, wire::Credit};
use serde::{Deserialize, Serialize};

use crate::signers::MAX_INITIAL_POOL_SIZE;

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
    /// The default is the core count.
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
    /// The fewest commitments to hold from each signer. Signers may offer more, and load grows a pool.
    pub pool_size: u16,
    /// The lower bound of the time that a member's timeout adds to its latency.
    pub timeout_margin_ms: u64,
    pub extra_sets: ExtraSets,
    /// Extra sets start only while all attempts together stay below this many per second. The
    /// default takes about half of one core.
    pub extra_set_rate: u32,
    /// The period of pings to a healthy signer.
    pub ping_interval_ms: u64,
    /// With `max_pending_bytes`, the credit that the gateway leader gets.
    pub max_pending_requests: usize,
    pub max_pending_bytes: usize,
}

/// When a request starts with more than one signing set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ExtraSets {
    /// A second attempt starts only after a failure or a timeout. This takes the least CPU time,
    /// but each distant straggler costs a second round trip (journal/decisions/covering-sets.md). Use it where
    /// the signers' CPU time matters more than the tail.
    Never,
    /// An extra set starts if the expected delay that it avoids exceeds the queueing that it adds.
    Adaptive,
    /// Extra sets omit every member, whatever the risk and the queueing. This hides rare stalls too, but
    /// takes three sets for 10 of 15 (journal/decisions/covering-sets.md). Use it with dedicated signer machines.
    Always,
}

impl Default for SchedulingConfig {
    fn default() -> Self {
        Self {
            pool_size: 8,
            timeout_margin_ms: 10,
            extra_sets: ExtraSets::Adaptive,
            extra_set_rate: 2500,
            ping_interval_ms: 30_000,
            max_pending_requests: 32_768,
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
        .raise_to_minimum()
    }

    pub(crate) fn get_min_timeout_margin(&self) -> Duration {
        Duration::from_millis(self.timeout_margin_ms)
    }

    pub fn validate(&self) -> anyhow::Result<()> {
        for (name, value, range) in [
            (
                "pool_size",
                self.pool_size.into(),
                1..=MAX_INITIAL_POOL_SIZE as u64,
            ),
            ("timeout_margin_ms", self.timeout_margin_ms, 1..=2000),
            ("extra_set_rate", self.extra_set_rate.into(), 1..=1_000_000),
            ("ping_interval_ms", self.ping_interval_ms, 50..=3_600_000),
            (
                "max_pending_requests",
                self.max_pending_requests as u64,
                1..=100_000_000,
            ),
            (
                "max_pending_bytes",
                self.max_pending_bytes as u64,
                2 * MAX_PAYLOAD_BYTES as u64..=1 << 40,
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
