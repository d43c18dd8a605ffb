//! The options that pin a group key.

use std::{
    collections::HashMap,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result};
use frostproof_formats::parse_public_key;
use frostproof_protocol::{Group, Manifest, Name, PublicKey};
use frostproof_provision::{
    files::{Access, read_file},
    read_manifest, validate_group,
};

/// An OpenPGP keyring can hold other keys.
const MAX_KEY_FILE_BYTES: u64 = 1 << 20;

#[derive(clap::Args)]
pub struct KeyPin {
    /// Verify under the key in this PEM, OpenSSH, hex, minisign or OpenPGP file, not the one that a gateway reports
    #[arg(long, value_name = "FILE", conflicts_with = "manifest")]
    public_key: Option<PathBuf>,
    /// Verify under the group's key in this manifest, not the one that a gateway reports
    #[arg(long, value_name = "FILE")]
    manifest: Option<PathBuf>,
}

#[derive(Default)]
pub struct Pinned {
    pub key: Option<PublicKey>,
    /// Set if the key is from a manifest.
    pub group: Option<Arc<Group>>,
}

impl KeyPin {
    /// Adds each pinned key to `keys`, and returns the manifest. Its groups are not validated yet.
    pub fn load_all_keys(
        &self,
        group_id: Option<&Name>,
        keys: &mut HashMap<Name, PublicKey>,
    ) -> Result<Option<Manifest>> {
        let Some(path) = &self.manifest else {
            keys.extend(group_id.cloned().zip(self.load_key(group_id)?.key));
            return Ok(None);
        };
        let manifest = read_manifest(path)?;
        let groups = manifest.get_groups().iter();
        keys.extend(groups.map(|(id, group)| (id.clone(), group.descriptor.group_key)));
        Ok(Some(manifest))
    }

    pub fn load_key(&self, group_id: Option<&Name>) -> Result<Pinned> {
        if let Some(path) = &self.public_key {
            return Ok(Pinned {
                key: Some(read_public_key(path)?),
                group: None,
            });
        }
        let Some((path, group_id)) = self.manifest.as_ref().zip(group_id) else {
            return Ok(Pinned::default());
        };
        let group = (read_manifest(path)?.get_group(group_id).cloned())
            .with_context(|| format!("{}: the manifest has no group {group_id}", path.display()))?;
        validate_group(&group).with_context(|| path.display().to_string())?;
        Ok(Pinned {
            key: Some(group.descriptor.group_key),
            group: Some(group),
        })
    }
}

pub fn read_public_key(path: &Path) -> Result<PublicKey> {
    let bytes = read_file(path, Access::Public, MAX_KEY_FILE_BYTES)?;
    parse_public_key(bytes).with_context(|| path.display().to_string())
}
