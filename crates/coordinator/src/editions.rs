//! Loads a coordinator's editions. One that cannot be written to `data_dir` takes effect anyway.

use std::{sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use frostproof_distribution::Reloads;
use frostproof_protocol::{Manifest, PublicKey};
use frostproof_provision::{
    ManifestUpdate, is_edition_in_files, load_coordinator_manifest, read_loaded_serial,
};
use tokio::task::block_in_place;

use crate::Config;

const SAVE_RETRY_DELAY: Duration = Duration::from_secs(5);

pub(crate) struct Edition {
    pub manifest: Arc<Manifest>,
    pub is_saved: bool,
}

pub(crate) fn load_initial_edition(config: &Config, public_key: &PublicKey) -> Result<Edition> {
    load_edition(config, None, |manifest| {
        ensure!(
            (manifest.get_coordinator(public_key)).is_some_and(|entry| !entry.retired),
            "manifest {} lists no active coordinator with the key {public_key} of key_file {}",
            config.manifest.display(),
            config.key_file.display()
        );
        Ok(())
    })
}

/// `is_saved` applies to the edition in force.
pub(crate) async fn reload_editions(config: Config, mut reloads: Reloads, mut is_saved: bool) {
    let is_in_files =
        |edition: &Arc<Manifest>| is_edition_in_files(&config.manifest, &config.data_dir, edition);
    loop {
        tokio::select! {
            reload = reloads.wait_for_reload() => block_in_place(|| {
                let result = load_edition(&config, Some(&reload.update), |_| Ok(()));
                is_saved = result.as_ref().map_or(is_saved, |edition| edition.is_saved);
                if let Ok(edition) = &result {
                    reloads.set_memory_only(!is_saved && !is_in_files(&edition.manifest));
                }
                reload.finish(result.map(|edition| edition.manifest));
            }),
            () = tokio::time::sleep(SAVE_RETRY_DELAY), if !is_saved => {
                let mut update = reloads.start_reload().update;
                update.delivered = Some(update.current.clone());
                let result = block_in_place(|| load_edition(&config, Some(&update), |_| Ok(())));
                is_saved = result.is_ok_and(|edition| edition.is_saved);
                reloads.set_memory_only(!is_saved && !block_in_place(|| is_in_files(&update.current)));
            }
        }
    }
}

fn load_edition(
    config: &Config,
    update: Option<&ManifestUpdate>,
    check_manifest: impl FnOnce(&Manifest) -> Result<()>,
) -> Result<Edition> {
    let mut accepted = None;
    let result =
        load_coordinator_manifest(&config.manifest, &config.data_dir, update, |manifest| {
            check_manifest(&manifest)?;
            Ok(accepted.insert(manifest).clone())
        });
    let (manifest, is_saved) = match (result, accepted) {
        (Ok(manifest), _) => (manifest, true),
        // A `data_dir` that has never taken a record is misconfigured rather than full.
        (Err(error), Some(manifest))
            if update.is_some() || read_loaded_serial(&config.data_dir).is_some() =>
        {
            let error = format!("{error:#}");
            tracing::error!(error, "cannot save the edition; running it from memory");
            (manifest, false)
        }
        (Err(error), _) => return Err(error),
    };
    Ok(Edition { manifest, is_saved })
}
