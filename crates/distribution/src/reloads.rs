//! One queue of reloads for a node's driver, whether an operator or a gateway causes them.

use std::{
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
};

use anyhow::{Result, anyhow};
use frostproof_node::ReloadSignal;
use frostproof_protocol::Manifest;
use frostproof_provision::{
    ManifestUpdate,
    publication::{DigestScheme, RegistryKeys},
};
use tokio::sync::{mpsc, oneshot, watch};

/// Kept until the next reload, so that no thread that serves requests drops its last reference.
type ReplacedManifest = Arc<Mutex<Option<Arc<Manifest>>>>;
type Delivery = (Arc<Manifest>, DigestScheme, oneshot::Sender<Result<()>>);

/// The driver finishes one reload before it waits for the next.
pub struct Reloads {
    signal: ReloadSignal,
    deliveries: mpsc::Receiver<Delivery>,
    installer: Installer,
    replaced: ReplacedManifest,
}

/// The node's manifest, and the way to replace it.
#[derive(Clone)]
pub struct Installer {
    pub(crate) registry_keys_path: PathBuf,
    manifest: watch::Sender<Arc<Manifest>>,
    /// The last serial that reached the node's files, while the loaded edition is in none of them.
    restart_serial: watch::Sender<Option<u64>>,
    deliveries: mpsc::Sender<Delivery>,
}

pub struct Reload {
    pub update: ManifestUpdate,
    manifest: watch::Sender<Arc<Manifest>>,
    replaced: ReplacedManifest,
    result_sender: Option<oneshot::Sender<Result<()>>>,
}

impl Reloads {
    /// `manifest` holds the loaded edition, and receives each later one.
    pub fn new(
        signal: ReloadSignal,
        key_file: &Path,
        manifest: watch::Sender<Arc<Manifest>>,
    ) -> Self {
        let (sender, deliveries) = mpsc::channel(1);
        let installer = Installer {
            registry_keys_path: RegistryKeys::get_path(key_file),
            manifest,
            restart_serial: watch::Sender::new(None),
            deliveries: sender,
        };
        Self {
            signal,
            deliveries,
            installer,
            replaced: Arc::default(),
        }
    }

    pub fn get_installer(&self) -> Installer {
        self.installer.clone()
    }

    /// Waits for SIGHUP or a delivered edition. Cancel-safe.
    pub async fn wait_for_reload(&mut self) -> Reload {
        let delivery = tokio::select! {
            () = self.signal.wait_for_reload() => None,
            delivery = self.deliveries.recv() => delivery,
        };
        let mut reload = self.start_reload();
        if let Some((manifest, scheme, result_sender)) = delivery {
            reload.update.is_incremental = scheme == DigestScheme::Records;
            reload.update.delivered = Some(manifest);
            reload.result_sender = Some(result_sender);
        }
        reload
    }

    /// States whether a restart would lose the edition that is in force after the current reload.
    /// Call it before [`Reload::finish`], so that no gateway counts such an edition as loaded.
    pub fn set_memory_only(&self, is_memory_only: bool) {
        let serial = is_memory_only.then(|| self.installer.get_saved_serial());
        (self.installer.restart_serial)
            .send_if_modified(|current| std::mem::replace(current, serial) != serial);
    }

    /// Returns a reload of the node's files, as SIGHUP does.
    pub fn start_reload(&self) -> Reload {
        Reload {
            update: ManifestUpdate {
                current: self.installer.get_manifest(),
                delivered: None,
                is_incremental: false,
            },
            manifest: self.installer.manifest.clone(),
            replaced: self.replaced.clone(),
            result_sender: None,
        }
    }
}

impl Reload {
    pub fn finish(self, result: Result<Arc<Manifest>>) {
        let result = result.map(|manifest| {
            let serial = manifest.get_document().serial;
            let replaced = self.manifest.send_replace(manifest);
            *self.replaced.lock().expect("dropping does not panic") = Some(replaced);
            tracing::info!(serial, "reloaded");
        });
        if let Err(error) = &result {
            let error = format!("{error:#}");
            tracing::error!(error, "reload refused; keeping the previous manifest");
        }
        if let Some(sender) = self.result_sender {
            // The subscriber may have stopped.
            let _ = sender.send(result);
        }
    }
}

impl Installer {
    pub(crate) fn get_manifest(&self) -> Arc<Manifest> {
        self.manifest.borrow().clone()
    }

    pub(crate) fn get_serial(&self) -> u64 {
        self.manifest.borrow().get_document().serial
    }

    /// Returns the serial of the last loaded edition that survives a restart.
    pub(crate) fn get_saved_serial(&self) -> u64 {
        // Read first, since `restart_serial` is set before the manifest changes.
        let loaded_serial = self.get_serial();
        self.restart_serial.borrow().unwrap_or(loaded_serial)
    }

    pub(crate) fn watch_restart_serial(&self) -> watch::Receiver<Option<u64>> {
        self.restart_serial.subscribe()
    }

    pub(crate) fn watch_manifest(&self) -> watch::Receiver<Arc<Manifest>> {
        self.manifest.subscribe()
    }

    /// Returns once the driver has stored and loaded `manifest`, whose signature is verified.
    pub(crate) async fn install_manifest(
        &self,
        manifest: Arc<Manifest>,
        scheme: DigestScheme,
    ) -> Result<()> {
        let create_error = || anyhow!("the node is stopping");
        let (sender, result) = oneshot::channel();
        (self.deliveries.send((manifest, scheme, sender)).await).map_err(|_| create_error())?;
        result.await.map_err(|_| create_error())?
    }
}
