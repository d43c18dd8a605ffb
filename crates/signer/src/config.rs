//! The signer's configuration file.

use std::{
    net::SocketAddr,
    num::{NonZeroU16, NonZeroU32},
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use frostproof_node::{LogConfig, deserialize_path, load_config, resolve_path};
use frostproof_protocol::wire::MAX_POOL_SIZE;
use frostproof_provision::approvals::Approvals;
use serde::{Deserialize, Serialize};

use crate::Policy;

/// At this rate, the largest request uses up a link for 8 s.
const MIN_BYTES_PER_SECOND: u32 = 1 << 20;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    #[serde(deserialize_with = "deserialize_path")]
    pub manifest: PathBuf,
    #[serde(deserialize_with = "deserialize_path")]
    pub key_file: PathBuf,
    #[serde(deserialize_with = "deserialize_path")]
    pub shares_file: PathBuf,
    /// See [`Config::get_approvals_path`].
    pub approvals_file: Option<PathBuf>,
    #[serde(deserialize_with = "deserialize_path")]
    pub data_dir: PathBuf,
    pub metrics_listen: Option<SocketAddr>,
    /// The most threads for the arithmetic of each traffic class; by default one per core. They start
    /// on demand, and 1 starts none.
    pub worker_threads: Option<NonZeroU16>,
    /// A vmclock device whose VM generation counter is required. By default `/dev/vmclock0` is used
    /// if it has one.
    pub vmclock_device: Option<PathBuf>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub log: LogConfig,
    #[serde(default, skip_serializing_if = "is_default")]
    pub limits: Limits,
    #[serde(default, skip_serializing_if = "is_default")]
    pub policy: Policy,
    /// Set by [`Config::load`]. A reload reads `policy` from this file again.
    #[serde(skip)]
    pub source_path: Option<PathBuf>,
}

/// With half of these, the members of a 10-of-15 group start 500 packages at once. So a release needs
/// no round trip for commitments while half of the coordinators are away (`journal/decisions/release-timeline.md`).
const DEFAULT_TOTAL_POOL_SIZE: usize = 768;
const MIN_DEFAULT_POOL_SIZE: usize = 128;
/// Each coordinator holds a pool of every signer, which this bounds where there are few of them.
const MAX_DEFAULT_POOL_SIZE: usize = 192;

/// The `[limits]` table. Rates and pools are per coordinator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    pub rounds_per_second: NonZeroU32,
    pub bytes_per_second: u32,
    /// The default depends on the number of coordinators.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub initial_pool_size: Option<NonZeroU16>,
    pub nonce_lifetime_seconds: NonZeroU32,
    /// Below this, a coordinator that writes too much of the audit log is declined. Release 0.3.0
    /// rejects the field.
    #[serde(skip_serializing_if = "is_default_min_free_disk_bytes")]
    pub min_free_disk_bytes: u64,
}

impl Limits {
    /// Sets `initial_pool_size`, unless the operator has.
    pub(crate) fn derive_pool_size(mut self, coordinator_count: usize) -> Self {
        let size = (DEFAULT_TOTAL_POOL_SIZE / coordinator_count.max(1))
            .clamp(MIN_DEFAULT_POOL_SIZE, MAX_DEFAULT_POOL_SIZE);
        self.initial_pool_size = self.initial_pool_size.or(NonZeroU16::new(size as u16));
        self
    }

    pub fn get_initial_pool_size(&self) -> usize {
        (self.initial_pool_size).map_or(MIN_DEFAULT_POOL_SIZE, |size| size.get().into())
    }
}

fn is_default_min_free_disk_bytes(value: &u64) -> bool {
    *value == Limits::default().min_free_disk_bytes
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            rounds_per_second: const { NonZeroU32::new(100_000).unwrap() },
            bytes_per_second: 256 << 20,
            initial_pool_size: None,
            nonce_lifetime_seconds: const { NonZeroU32::new(600).unwrap() },
            min_free_disk_bytes: 1 << 30,
        }
    }
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

impl Config {
    /// Returns a configuration with every optional setting at its default.
    pub fn new(
        manifest: PathBuf,
        key_file: PathBuf,
        shares_file: PathBuf,
        data_dir: PathBuf,
    ) -> Self {
        Self {
            manifest,
            key_file,
            shares_file,
            approvals_file: None,
            data_dir,
            metrics_listen: None,
            worker_threads: None,
            vmclock_device: None,
            log: LogConfig::default(),
            limits: Limits::default(),
            policy: Policy::default(),
            source_path: None,
        }
    }

    /// Reads a TOML file. Relative paths in it are resolved against its directory.
    pub fn load(path: impl AsRef<Path>) -> anyhow::Result<Self> {
        let path = path.as_ref();
        let mut config: Self = load_config(path)?;
        let hook_program = config.policy.hook.as_mut().map(|hook| &mut hook.program);
        let paths = [
            &mut config.manifest,
            &mut config.key_file,
            &mut config.shares_file,
            &mut config.data_dir,
        ];
        // An absolute result keeps a bare program name from being looked up in PATH.
        let absolute_path = std::path::absolute(path)?;
        for setting in paths
            .into_iter()
            .chain(hook_program)
            .chain(&mut config.approvals_file)
            .chain(&mut config.vmclock_device)
        {
            *setting = resolve_path(&absolute_path, setting);
        }
        config
            .validate()
            .with_context(|| path.display().to_string())?;
        config.source_path = Some(absolute_path);
        Ok(config)
    }

    /// Returns `approvals_file`, or else the default beside `key_file`.
    pub fn get_approvals_path(&self) -> PathBuf {
        (self.approvals_file.clone()).unwrap_or_else(|| Approvals::get_default_path(&self.key_file))
    }

    pub(crate) fn validate(&self) -> anyhow::Result<()> {
        let initial_pool_size = self.limits.get_initial_pool_size();
        let bytes_per_second = self.limits.bytes_per_second;
        ensure!(
            initial_pool_size <= MAX_POOL_SIZE,
            "limits.initial_pool_size is {initial_pool_size}, expected at most {MAX_POOL_SIZE}"
        );
        ensure!(
            bytes_per_second >= MIN_BYTES_PER_SECOND,
            "limits.bytes_per_second is {bytes_per_second}, expected at least {MIN_BYTES_PER_SECOND}"
        );
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn default_pool_is_larger_with_fewer_coordinators() {
        for (setting, coordinator_count, expected) in [
            (0, 0, 192),
            (0, 4, 192),
            (0, 5, 153),
            (0, 20, 128),
            (16, 4, 16),
        ] {
            let limits = Limits {
                initial_pool_size: NonZeroU16::new(setting),
                ..Limits::default()
            };
            let limits = limits.derive_pool_size(coordinator_count);
            assert_eq!(limits.get_initial_pool_size(), expected);
        }
    }
}
