//! The editions in a gateway's files: its `manifest`, and the copy of the last one that it has loaded.
//!
//! The list of gateways tells the boot gate whom to ask, so `manifest` keeps it outside `data_dir`,
//! where it survives a rollback or loss of that directory.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use frostproof_protocol::{EditionHeader, Manifest, ManifestDocument, Signed};
use frostproof_provision::{
    ManifestPreamble, ManifestUpdate, MinimumSerial,
    files::{Access, replace_file},
    is_last_edition_incremental, load_node_manifest,
    publication::{RegistryKeys, load_edition_header},
    read_delivered_manifest, read_installed_manifest, read_loaded_serial, save_manifest,
    validate_manifest, validate_manifest_update,
};

use crate::Config;

/// Empty. It shows that the copy is of a committed edition, even if a crash has lost the store's last writes.
const COMMIT_MARKER_FILE_NAME: &str = "edition-committed";

#[derive(Clone)]
pub(super) struct EditionFiles {
    manifest_path: PathBuf,
    data_dir: PathBuf,
    registry_keys_path: PathBuf,
}

/// Where a restart would find the running manifest.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ManifestSource {
    /// The `manifest` file beside a `data_dir` that is empty or has lost its copy. An earlier committed
    /// edition may replace it.
    Seed,
    /// One of the files. `data_dir` records its serial.
    Files,
    /// The copy of a committed edition in `data_dir`.
    Copy,
}

pub(super) struct InitialEditions {
    pub running: Arc<Manifest>,
    pub source: ManifestSource,
    /// The `manifest` file, if it is later than `running`.
    pub candidate: Option<Arc<Manifest>>,
}

impl EditionFiles {
    pub fn new(config: &Config) -> Self {
        Self {
            manifest_path: config.manifest.clone(),
            data_dir: config.data_dir.clone(),
            registry_keys_path: RegistryKeys::get_path(&config.key_file),
        }
    }

    pub fn get_manifest_path(&self) -> &Path {
        &self.manifest_path
    }

    pub fn load_registry_keys(&self) -> frostproof_provision::Result<RegistryKeys> {
        RegistryKeys::load(&self.registry_keys_path)
    }

    /// Reads the registry's signed header beside the `manifest` file, if there is one.
    pub fn load_header(&self) -> Result<Option<Signed<EditionHeader>>> {
        Ok(load_edition_header(&self.manifest_path.with_file_name(""))?)
    }

    /// `check` prevents the record of a file that the gateway cannot start with.
    pub fn load_initial_editions(
        &self,
        check: impl FnOnce(&Manifest) -> Result<()>,
    ) -> Result<InitialEditions> {
        let has_commit_marker = self.data_dir.join(COMMIT_MARKER_FILE_NAME).try_exists()?;
        let delivered = match has_commit_marker {
            true => read_delivered_manifest(&self.data_dir)?,
            false => None,
        };
        let has_lost_copy =
            has_commit_marker && delivered.is_none() && is_last_edition_incremental(&self.data_dir);
        let (running, source, candidate) = if let Some(delivered) = delivered {
            // Release 0.4.0 recorded no minimum. A start must not need free disk space.
            if let Err(error) = MinimumSerial::raise(&self.data_dir, &delivered) {
                tracing::warn!(%error, "cannot record the edition's serial");
            }
            let file = self.read_later_file(&delivered)?;
            let candidate = self
                .check_candidate(&delivered, file)
                .unwrap_or_else(|error| {
                    tracing::error!(%error, "ignoring the manifest file");
                    None
                });
            (delivered, ManifestSource::Copy, candidate)
        } else if !has_lost_copy && read_loaded_serial(&self.data_dir).is_some() {
            let accept = |manifest: Arc<Manifest>| check(&manifest).map(|()| manifest);
            let running = load_node_manifest(&self.manifest_path, &self.data_dir, None, accept)?;
            (running, ManifestSource::Files, None)
        } else {
            if has_lost_copy {
                tracing::warn!(
                    "the copy of the edition in data_dir is damaged or missing; waiting for the committed edition"
                );
            }
            let seed = read_installed_manifest(&self.manifest_path, &self.data_dir, None)?;
            validate_manifest(&seed).with_context(|| self.manifest_path.display().to_string())?;
            (seed, ManifestSource::Seed, None)
        };
        if source != ManifestSource::Seed {
            self.update_gateway_list(running.get_document());
        }
        Ok(InitialEditions {
            running,
            source,
            candidate,
        })
    }

    /// Returns the `manifest` file unless it is `running` or an earlier edition.
    pub fn read_candidate(&self, running: &Arc<Manifest>) -> Result<Option<Arc<Manifest>>> {
        self.check_candidate(running, self.read_later_file(running)?)
    }

    fn read_later_file(&self, running: &Arc<Manifest>) -> Result<Option<Arc<Manifest>>> {
        if ManifestPreamble::read(&self.manifest_path)?.serial < running.get_document().serial {
            return Ok(None);
        }
        let file = read_installed_manifest(&self.manifest_path, &self.data_dir, Some(running))?;
        Ok(Some(file).filter(|file| file.get_digest() != running.get_digest()))
    }

    fn check_candidate(
        &self,
        running: &Manifest,
        file: Option<Arc<Manifest>>,
    ) -> Result<Option<Arc<Manifest>>> {
        let Some(file) = file else {
            return Ok(None);
        };
        validate_manifest_update(running, &file).map_err(|error| {
            let (path, serial) = (self.manifest_path.display(), running.get_document().serial);
            anyhow::anyhow!("{path} cannot follow the loaded serial {serial}: {error}")
        })?;
        Ok(Some(file))
    }

    pub fn mark_copy_as_committed(&self) -> Result<()> {
        Ok(replace_file(
            &self.data_dir.join(COMMIT_MARKER_FILE_NAME),
            Access::Public,
            &[],
        )?)
    }

    /// Checks and records the edition of `update`, or else the later one of the files.
    pub fn record_edition(&self, update: &ManifestUpdate) -> Result<Arc<Manifest>> {
        load_node_manifest(
            &self.manifest_path,
            &self.data_dir,
            Some(update),
            |manifest| {
                // Its first call would otherwise block a thread that serves requests.
                manifest.get_digest();
                if manifest.get_document().gateways != update.current.get_document().gateways {
                    self.update_gateway_list(manifest.get_document());
                }
                Ok(manifest)
            },
        )
    }

    /// Writes `edition` to the `manifest` file, unless that is later or lists the same gateways.
    pub fn install_gateway_list(&self, edition: &ManifestDocument) -> Result<()> {
        let file = ManifestPreamble::read(&self.manifest_path)?;
        if file.serial <= edition.serial && file.gateways != edition.gateways {
            save_manifest(&self.manifest_path, edition)?;
        }
        Ok(())
    }

    pub fn check_manifest_outside_data_dir(&self) -> Result<()> {
        ensure!(
            !(self.manifest_path.canonicalize()?).starts_with(self.data_dir.canonicalize()?),
            "manifest {} is inside data_dir",
            self.manifest_path.display()
        );
        Ok(())
    }

    pub fn update_gateway_list(&self, edition: &ManifestDocument) {
        if let Err(error) = self.install_gateway_list(edition) {
            let error = format!("{error:#}");
            tracing::error!(
                error,
                "the manifest file lists other gateways than the loaded edition; install that edition by hand, since an old or empty data_dir needs it"
            );
        }
    }
}
