//! A member's extract of the published edition, as `manifest enroll --online` fetches and keeps it.

use std::{
    collections::HashSet,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use frostproof_protocol::{Hash, Manifest, SigningKey, get_public_key, json::parse_json};
use frostproof_provision::{
    CHANGES_FILE_NAME, EditionCopy, ManifestPreamble, SignedChange, check_extract_update,
    files::lock_directories,
    publication::{RegistryKeys, SignedManifest},
    read_manifest_with_base, save_manifest, validate_changes,
};

use crate::commands::online::OperatorConnection;

/// The member's files that hold an extract.
pub struct ExtractFiles<'a> {
    /// The signer starts with it. An incremental edition is written here only if the file is missing
    /// or lists other gateways, since the gateways deliver the rest.
    pub manifest_path: &'a Path,
    /// Holds the last incremental edition that was fetched and validated. It may be deleted.
    pub copy_directory: PathBuf,
}

pub struct PublishedExtract {
    pub manifest: Manifest,
    pub is_incremental: bool,
    /// The edition in [`ExtractFiles::copy_directory`].
    copied: Option<Manifest>,
}

impl ExtractFiles<'_> {
    /// Validates each group but those in the copy and in `validated_hashes`.
    pub fn fetch_extract(
        &self,
        operator: &OperatorConnection,
        registry_keys: &RegistryKeys,
        validated_hashes: &HashSet<Hash>,
    ) -> Result<PublishedExtract> {
        let copied = (EditionCopy::read(&self.copy_directory).unwrap_or_default())
            .and_then(|copy| copy.load_manifest(&self.copy_directory).ok());
        let installed = self.read_later_file(copied.as_ref())?;
        let base = installed.as_ref().or(copied.as_ref());
        let base_hash = base.map_or(Hash([0; 32]), |base| base.get_content_digest().0);
        let key = operator.key;
        let body = operator
            .call_gateways(async |client| client.get_signer_manifest_or_change(base_hash).await)?;
        let (signer_key, is_incremental) = (get_public_key(key), SignedChange::is_encoding(&body));
        let manifest = if is_incremental {
            SignedChange::decode(&body)?.verify(base, registry_keys, Some(signer_key))?
        } else {
            let extract: SignedManifest = parse_json(&body).context("the gateway's extract")?;
            extract.verify(base, registry_keys, Some(signer_key))?.0
        };
        operator.check_deployment(&manifest)?;
        validate_changes(copied.as_ref(), &manifest, |hash| {
            validated_hashes.contains(hash)
        })?;
        if let Some(base) = base {
            let path = installed
                .as_ref()
                .map_or(&*self.copy_directory, |_| self.manifest_path);
            check_replacement(path, base, &manifest, key)?;
        }
        Ok(PublishedExtract {
            manifest,
            is_incremental,
            copied,
        })
    }

    pub fn save_extract(&self, extract: &PublishedExtract, key: &SigningKey) -> Result<()> {
        let PublishedExtract {
            manifest, copied, ..
        } = extract;
        if extract.is_incremental {
            // Without the copy, the next run only takes longer.
            if let Err(error) = self.save_copy(copied.as_ref(), manifest) {
                eprintln!("Cannot keep a copy of the extract: {error:#}");
            }
            if self.manifest_path.exists()
                && ManifestPreamble::read(self.manifest_path)?.gateways
                    == manifest.get_document().gateways
            {
                return Ok(());
            }
        }
        // A current file may be on a read-only mount, where no lock file can be created.
        if self.is_file_current(manifest, key)? {
            return Ok(());
        }
        let _lock = lock_directories(&[self.manifest_path])?;
        if !self.is_file_current(manifest, key)? {
            save_manifest(self.manifest_path, manifest.get_document())?;
        }
        Ok(())
    }

    fn save_copy(&self, base: Option<&Manifest>, manifest: &Manifest) -> Result<()> {
        let directory = &*self.copy_directory;
        let _lock = lock_directories(&[&directory.join(CHANGES_FILE_NAME)])?;
        let stored = EditionCopy::read(directory).unwrap_or_default();
        Ok(EditionCopy::write(
            directory,
            stored.map(|copy| (copy, directory)),
            base,
            manifest,
            false,
        )?)
    }

    /// Returns the file's edition, unless the file is missing or `copied` is as late.
    fn read_later_file(&self, copied: Option<&Manifest>) -> Result<Option<Manifest>> {
        if !self.manifest_path.exists() {
            return Ok(None);
        }
        if let Some(copied) = copied
            && ManifestPreamble::read(self.manifest_path)?.serial <= copied.get_document().serial
        {
            return Ok(None);
        }
        Ok(Some(read_manifest_with_base(self.manifest_path, copied)?))
    }

    /// Fails if `manifest` cannot follow the file.
    fn is_file_current(&self, manifest: &Manifest, key: &SigningKey) -> Result<bool> {
        if !self.manifest_path.exists() {
            return Ok(false);
        }
        let installed = read_manifest_with_base(self.manifest_path, Some(manifest))?;
        check_replacement(self.manifest_path, &installed, manifest, key)?;
        Ok(installed.get_document().serial == manifest.get_document().serial)
    }
}

fn check_replacement(path: &Path, old: &Manifest, new: &Manifest, key: &SigningKey) -> Result<()> {
    check_extract_update(old, new, &get_public_key(key))
        .with_context(|| format!("the published extract cannot replace {}", path.display()))
}
