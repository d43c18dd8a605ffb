//! Records in `data_dir` which object stores may hold the only copy of a segment, so that a change of
//! `[archive]` loses none.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use frostproof_provision::files::{Access, read_file, replace_file};
use frostproof_store::{Archive, SegmentMaintenance};
use serde::{Deserialize, Serialize};

use crate::{ArchiveConfig, Config};

const FILE_NAME: &str = "archive-stores.json";
const VERSION: u32 = 1;
const MAX_FILE_BYTES: u64 = 1 << 20;

pub(super) struct ArchiveStores {
    path: PathBuf,
    configured: Option<ArchiveConfig>,
}

/// It holds the paths of secrets, and no secret.
#[derive(Serialize, Deserialize)]
struct StoreList {
    version: u32,
    stores: Vec<ArchiveConfig>,
}

/// The prefix of a cluster that a restore is creating. A drop deletes its objects.
pub(super) struct NewPrefix(Option<Archive>);

impl ArchiveStores {
    /// The caller holds the lock of `data_dir`.
    pub(super) fn new(config: &Config) -> Self {
        let mut configured = config.archive.clone();
        // A later start may have another working directory.
        if let Some(path) =
            (configured.as_mut()).and_then(|store| store.secret_access_key_file.as_mut())
            && let Ok(absolute_path) = std::path::absolute(&path)
        {
            *path = absolute_path;
        }
        Self {
            path: config.data_dir.join(FILE_NAME),
            configured,
        }
    }

    /// Records the stores of the data directory `source`, whose objects a restore may need.
    pub(super) fn inherit_stores(&self, source: &Path) -> anyhow::Result<()> {
        let source_stores = Self {
            path: source.join(FILE_NAME),
            configured: None,
        };
        match source_stores.read_stores()? {
            stores if stores.is_empty() || self.configured.is_none() => Ok(()),
            stores => self.write_stores(stores),
        }
    }

    /// Records the configured store, and returns it with the previous ones.
    pub(super) fn open_archive(&self) -> anyhow::Result<Option<Archive>> {
        let Some(configured) = &self.configured else {
            return Ok(None);
        };
        let archive = configured.create_archive().context("invalid [archive]")?;
        let recorded_stores = self.read_stores()?;
        let mut stores = recorded_stores.clone();
        stores.retain(|store| !store.is_same_store(configured));
        for store in &stores {
            tracing::info!(url = store.url, "keep the previous object store for now");
            let description = format!(
                "the previous object store {} may have it (if that store is gone, delete {} and restart)",
                store.url,
                self.path.display()
            );
            let previous = (store.create_archive()).map_err(|error| format!("{error:#}"));
            archive.add_previous_store(description, previous);
        }
        stores.push(configured.clone());
        // A gateway with a full disk must start, since archiving frees space.
        if stores != recorded_stores
            && let Err(error) = self.write_stores(stores)
        {
            tracing::error!("cannot record the object store: {error:#}");
        }
        Ok(Some(archive))
    }

    /// Like [`Self::open_archive`], for a restore that has drawn `incarnation_id`.
    pub(super) fn open_new_prefix(
        &self,
        incarnation_id: u128,
    ) -> anyhow::Result<Option<(Archive, NewPrefix)>> {
        let Some((archive, configured)) = self.open_archive()?.zip(self.configured.as_ref()) else {
            return Ok(None);
        };
        let cleanup_archive = configured.create_archive()?;
        archive.set_owner(incarnation_id);
        cleanup_archive.set_owner(incarnation_id);
        frostproof_node::eprintln!(
            "The new cluster's prefix in the object store is {incarnation_id:032x}."
        );
        Ok(Some((archive, NewPrefix(Some(cleanup_archive)))))
    }

    /// Without `[archive]`, the gateway would report its archived segments as lost.
    pub(super) fn check_segments_are_reachable(
        &self,
        maintenance: &SegmentMaintenance,
    ) -> anyhow::Result<()> {
        if self.configured.is_some() {
            return Ok(());
        }
        let Some(store) = self.read_stores()?.pop() else {
            return Ok(());
        };
        let archived_count = maintenance.count_archived_segments()?;
        ensure!(
            archived_count == 0,
            "{archived_count} segments are only in the object store {}, and the configuration has no [archive]: \
             add it again, or replace this gateway with an empty one. If that store is gone, delete {}",
            store.url,
            self.path.display()
        );
        Ok(std::fs::remove_file(&self.path)?)
    }

    pub(super) fn remove_previous_stores(&self) -> anyhow::Result<()> {
        self.write_stores(self.configured.iter().cloned().collect())
    }

    fn read_stores(&self) -> anyhow::Result<Vec<ArchiveConfig>> {
        if !self.path.try_exists()? {
            return Ok(Vec::new());
        }
        let read_list = || {
            let bytes = read_file(&self.path, Access::Public, MAX_FILE_BYTES)?;
            let StoreList { version, stores } = serde_json::from_slice(&bytes)?;
            ensure!(
                version == VERSION,
                "version is {version}, expected {VERSION}"
            );
            Ok(stores)
        };
        read_list().with_context(|| {
            format!(
                "cannot read {}; delete it if [archive] names the store that has all segments",
                self.path.display()
            )
        })
    }

    fn write_stores(&self, stores: Vec<ArchiveConfig>) -> anyhow::Result<()> {
        let list = StoreList {
            version: VERSION,
            stores,
        };
        let bytes = serde_json::to_vec_pretty(&list)?;
        Ok(replace_file(&self.path, Access::Public, &bytes)?)
    }
}

impl NewPrefix {
    pub(super) fn keep_objects(mut self) {
        self.0 = None;
    }
}

impl Drop for NewPrefix {
    fn drop(&mut self) {
        if let Some(Err(error)) = self.0.as_ref().map(Archive::delete_own_objects) {
            frostproof_node::eprintln!(
                "Cannot delete the objects below the new prefix, which no cluster uses: {error}"
            );
        }
    }
}
