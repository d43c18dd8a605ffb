//! Loads a gateway's editions, and keeps their list of gateways outside `data_dir`.
//!
//! That list tells the boot gate whom to ask, so it must survive a rollback or loss of `data_dir`.

use std::{path::Path, sync::Arc};

use anyhow::{Context, ensure};
use frostproof_distribution::{EditionSource, InstallationFailure};
use frostproof_protocol::{Manifest, ManifestDocument, PublicKey};
use frostproof_provision::{ManifestUpdate, load_node_manifest, read_manifest, save_manifest};

use super::kept_gateways::check_gateway_remains;

/// Loads the edition of `update`, or else the newer one of the gateway's files.
/// `voter_keys` are empty while they are unknown.
pub(super) fn reload_manifest(
    manifest_path: &Path,
    data_dir: &Path,
    own_key: PublicKey,
    voter_keys: &[[u8; 32]],
    update: &ManifestUpdate,
    source: EditionSource,
) -> anyhow::Result<Arc<Manifest>> {
    let mut may_be_stored = false;
    let result = load_node_manifest(manifest_path, data_dir, Some(update), |manifest| {
        let (current, next) = (update.current.get_document(), manifest.get_document());
        if update.delivered.is_none() || current.gateways == next.gateways {
            may_be_stored = true;
            return Ok(manifest);
        }
        // An added gateway that fetches an edition may have missed those in between.
        if source == EditionSource::Operator
            || next.gateways.iter().all(|entry| entry.key != own_key)
        {
            check_gateway_remains(current, next, voter_keys)?;
        }
        let result = install_edition(manifest_path, data_dir, next);
        let is_only_gateway = matches!(&current.gateways[..], [entry] if entry.key == own_key);
        if is_only_gateway && next.gateways.len() > 1 {
            // A write can fail after its rename.
            let is_older = |installed: Manifest| installed.get_document().serial < next.serial;
            may_be_stored = (result.as_ref())
                .is_err_and(|error| error.is::<frostproof_provision::Error>())
                && !read_manifest(manifest_path).is_ok_and(is_older);
            // With an old `data_dir` and the old file, this gateway would ask nobody and lead alone.
            result.with_context(|| {
                format!(
                    "an edition that adds peers to a single gateway must be stored outside its data_dir: install it by hand as {}, and publish it again",
                    manifest_path.display()
                )
            })?;
        } else {
            log_failure(result);
        }
        may_be_stored = true;
        Ok(manifest)
    });
    match may_be_stored {
        true => result.context(InstallationFailure),
        false => result,
    }
}

/// Release 0.2.0 did not update the file, and the operator's tools may have put an old one back.
pub(super) fn update_installed_manifest(manifest_path: &Path, data_dir: &Path, loaded: &Manifest) {
    let loaded = loaded.get_document();
    let is_outdated = |installed: Manifest| installed.get_document().gateways != loaded.gateways;
    if read_manifest(manifest_path).is_ok_and(is_outdated) {
        log_failure(install_edition(manifest_path, data_dir, loaded));
    }
}

fn install_edition(
    manifest_path: &Path,
    data_dir: &Path,
    edition: &ManifestDocument,
) -> anyhow::Result<()> {
    ensure!(
        !manifest_path
            .canonicalize()?
            .starts_with(data_dir.canonicalize()?),
        "manifest {} is inside data_dir",
        manifest_path.display()
    );
    if read_manifest(manifest_path)?.get_document().serial < edition.serial {
        save_manifest(manifest_path, edition)?;
    }
    Ok(())
}

fn log_failure(result: anyhow::Result<()>) {
    if let Err(error) = result {
        let error = format!("{error:#}");
        tracing::error!(
            error,
            "the manifest file lists other gateways than the loaded edition; install that edition by hand, since an old or empty data_dir needs it"
        );
    }
}

#[cfg(test)]
mod tests {
    use std::{fs, ops::Range};

    use frostproof_evidence::fixture::{Fixture, derive_node_key};
    use frostproof_protocol::{GatewayEntry, get_public_key};
    use frostproof_provision::read_node_manifest;
    use tempfile::TempDir;

    use super::*;

    fn build_edition(serial: u64, gateway_indexes: Range<u16>) -> Arc<Manifest> {
        let build_entry = |index| {
            let name = format!("gateway-{index}");
            GatewayEntry {
                key: get_public_key(&derive_node_key(&name)),
                address: format!("{name}:7000"),
                replication_address: format!("{name}:7001"),
                name: name.parse().unwrap(),
            }
        };
        let document = ManifestDocument {
            serial,
            gateways: gateway_indexes.map(build_entry).collect(),
            signers: Vec::new(),
            groups: Vec::new(),
            ..Fixture::new(1, 15, 10, 15).manifest.get_document().clone()
        };
        Arc::new(Manifest::new(document).unwrap())
    }

    #[test]
    fn failed_write_of_an_accepted_edition_is_no_refusal() {
        let own_key = get_public_key(&derive_node_key("gateway-0"));
        for (serial, gateway_count, is_accepted) in [(3, 1, true), (3, 3, true), (1, 1, false)] {
            let directory = TempDir::new().unwrap();
            let [manifest_path, data_dir] =
                ["manifest.json", "data"].map(|name| directory.path().join(name));
            let update = ManifestUpdate {
                current: build_edition(2, 0..1),
                delivered: Some(build_edition(serial, 0..gateway_count)),
            };
            // No file can replace a directory.
            fs::create_dir_all(data_dir.join(frostproof_provision::LOADED_EDITION_FILE_NAME))
                .unwrap();
            save_manifest(&manifest_path, update.current.get_document()).unwrap();
            let source = EditionSource::Operator;
            let error = reload_manifest(&manifest_path, &data_dir, own_key, &[], &update, source)
                .unwrap_err();
            let (stored, _) = read_node_manifest(&manifest_path, &data_dir).unwrap();
            assert_eq!(stored.get_document().serial == serial, is_accepted);
            assert_eq!(error.is::<InstallationFailure>(), is_accepted, "{error:#}");
        }
    }

    fn deliver_edition(manifest_name: &str, gateway_indexes: Range<u16>) -> anyhow::Result<u64> {
        deliver_edition_to(
            "gateway-0",
            manifest_name,
            gateway_indexes,
            EditionSource::Operator,
        )
    }

    /// Delivers serial 2 after a serial 1 that lists only `gateway-0`, and returns the serial that an
    /// empty `data_dir` starts with.
    fn deliver_edition_to(
        receiver_name: &str,
        manifest_name: &str,
        gateway_indexes: Range<u16>,
        source: EditionSource,
    ) -> anyhow::Result<u64> {
        let own_key = get_public_key(&derive_node_key(receiver_name));
        let directory = TempDir::new()?;
        let [manifest_path, data_dir] =
            [manifest_name, "data"].map(|name| directory.path().join(name));
        let update = ManifestUpdate {
            current: build_edition(1, 0..1),
            delivered: Some(build_edition(2, gateway_indexes)),
        };
        fs::create_dir(&data_dir)?;
        save_manifest(&manifest_path, update.current.get_document())?;
        reload_manifest(&manifest_path, &data_dir, own_key, &[], &update, source)?;
        let (manifest, _) = read_node_manifest(&manifest_path, &directory.path().join("empty"))?;
        Ok(manifest.get_document().serial)
    }

    #[test]
    fn added_gateways_survive_the_loss_of_the_data_directory() {
        assert_eq!(deliver_edition("manifest.json", 0..3).unwrap(), 2);
        assert_eq!(deliver_edition("manifest.json", 0..1).unwrap(), 1);
    }

    #[test]
    fn single_gateway_refuses_peers_that_a_rollback_would_remove() {
        let error = deliver_edition("data/manifest.json", 0..3).unwrap_err();
        assert!(error.to_string().contains("install it by hand"), "{error}");
    }

    #[test]
    fn added_gateway_accepts_an_edition_that_it_cannot_install() {
        deliver_edition_to(
            "gateway-1",
            "data/manifest.json",
            0..2,
            EditionSource::Gateway,
        )
        .unwrap();
    }

    #[test]
    fn added_gateway_accepts_an_edition_without_the_gateways_that_it_knows() {
        assert_eq!(
            deliver_edition_to("gateway-2", "manifest.json", 1..3, EditionSource::Gateway).unwrap(),
            2
        );
    }

    #[test]
    fn publication_that_keeps_no_gateway_is_refused_by_one_that_it_lists() {
        let result =
            deliver_edition_to("gateway-2", "manifest.json", 1..3, EditionSource::Operator);
        let error = result.unwrap_err();
        assert!(error.to_string().contains("keeps no gateway"), "{error}");
    }

    #[test]
    fn edition_that_keeps_no_gateway_is_refused() {
        let error = deliver_edition("manifest.json", 1..2).unwrap_err();
        assert!(error.to_string().contains("keeps no gateway"), "{error}");
    }
}
