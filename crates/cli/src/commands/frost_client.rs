//! Reads key packages from the `credentials.toml` of `frost-client`, a part of `frost-tools`.

use std::{collections::BTreeMap, path::Path};

use anyhow::{Context, Result, anyhow, ensure};
use frostproof_protocol::{Name, PublicKey};
use frostproof_provision::{
    ImportedPackage,
    files::{Access, read_file},
};
use serde::Deserialize;
use zeroize::Zeroizing;

const CIPHERSUITE: &str = "FROST-ED25519-SHA512-v1";
const MAX_FILE_BYTES: u64 = 64 << 20;

/// Its other fields are not needed.
#[derive(Deserialize)]
struct Credentials {
    /// By group key, in hex.
    #[serde(default)]
    group: BTreeMap<String, Group>,
}

#[derive(Deserialize)]
struct Group {
    description: String,
    ciphersuite: String,
    /// Postcard bytes, in hex.
    key_package: Zeroizing<String>,
}

/// Parses `ID=GROUP_KEY`.
pub fn parse_group_selection(text: &str) -> Result<(Name, PublicKey)> {
    let (id, key) = text.split_once('=').context("expected ID=GROUP_KEY")?;
    Ok((
        id.parse()?,
        key.parse().map_err(|error: String| anyhow!(error))?,
    ))
}

/// Returns the packages in `selections`, or else every Ed25519 one, with its description as the id.
pub fn read_credentials(
    path: &Path,
    selections: &[(Name, PublicKey)],
) -> Result<Vec<ImportedPackage>> {
    let bytes = Zeroizing::new(read_file(path, Access::Secret, MAX_FILE_BYTES)?);
    let path = path.display();
    let Credentials { group: mut groups } = toml::from_slice(&bytes).map_err(|error| {
        // The error's own text quotes the line, which may hold a secret.
        let offset = error.span().map_or(0, |span| span.start);
        let line = 1 + bytes.iter().take(offset).filter(|byte| **byte == b'\n').count();
        anyhow!(
            "{path}, line {line}: {}; expected the TOML of frost-client, or a directory of JSON key packages",
            error.message()
        )
    })?;
    groups.retain(|_, group| group.ciphersuite == CIPHERSUITE);
    ensure!(
        !groups.is_empty(),
        "{path} has no group with the ciphersuite {CIPHERSUITE}"
    );

    let decode_package = |id: Name, key: &String| {
        let group = groups
            .get(key)
            .with_context(|| format!("{path} has no Ed25519 group with the key {key}"))?;
        let origin = format!("{path}, group {key}");
        let bytes = hex::decode(&*group.key_package)
            .map_err(|_| anyhow!("{origin}: key_package is not hex"))?;
        Ok(ImportedPackage::from_postcard(
            origin,
            id,
            &Zeroizing::new(bytes),
        )?)
    };
    if !selections.is_empty() {
        return selections
            .iter()
            .map(|(id, key)| decode_package(id.clone(), &key.to_string()))
            .collect();
    }
    (groups.iter())
        .map(|(key, group)| {
            let id = group.description.parse().with_context(|| {
                format!("{path}: a description is not a group id, so pass --group ID={key}")
            })?;
            decode_package(id, key)
        })
        .collect()
}
