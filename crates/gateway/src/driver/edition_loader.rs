//! Keeps a gateway's running manifest equal to the committed edition. Until the command version
//! allows one, the manifest follows the gateway's files and its peers' offers instead.

use std::{sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use frostproof_distribution::{GatewayFiles, Publisher, Reload, Reloads, Subscriber};
use frostproof_protocol::{
    EditionHeader, Manifest, ManifestDocument, PublicKey, Signed, wire::encode_message,
};
use frostproof_provision::publication::RegistryKeys;
use frostproof_replication::Replica;
use frostproof_store::{EDITION_COMMAND_VERSION, EditionHead, StoreReader};
use tokio::{sync::watch, time::Interval};

use super::{
    edition_files::{EditionFiles, ManifestSource},
    setup::{list_peers, list_stolen_keys},
};
use crate::{Edition, editions::is_listed};

/// The operator adds a registry key, or the file that a load lacks, without a signal.
pub(super) const FILE_CHECK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Default)]
pub(super) struct LoadState {
    /// Of the last load that has ended.
    pub head: Option<EditionHead>,
    /// Why that load failed. The gateway then keeps its previous manifest, and is not ready.
    pub failure: Option<String>,
    /// The `manifest` file, while it is later than the running edition.
    pub candidate: Option<Arc<Manifest>>,
    /// Of the last committed edition that was verified.
    pub header: Option<Signed<EditionHeader>>,
}

/// Its methods block, so it runs on the main thread, which serves no traffic.
pub(super) struct EditionLoader {
    pub own_key: PublicKey,
    pub files: EditionFiles,
    pub reader: StoreReader,
    pub replica: Replica,
    pub publisher: Arc<Publisher>,
    pub subscriber: Arc<Subscriber>,
    pub reloads: Reloads,
    pub manifest: watch::Sender<Arc<Manifest>>,
    pub state: watch::Sender<LoadState>,
    pub source: ManifestSource,
    /// That of the replica's first list of peers, which may not be committed.
    pub initial_serial: u64,
    /// The running manifest, until the replica has its gateways as the voters to be.
    pub pending_peers: Option<Arc<Manifest>>,
    pub ticker: Interval,
}

pub(super) enum LoaderEvent {
    Reload(Reload),
    Load,
    Tick,
}

impl EditionLoader {
    pub fn start(&mut self, candidate: Option<Arc<Manifest>>) {
        self.state.send_modify(|state| state.candidate = candidate);
        self.offer_installed_header();
        self.handle_event(LoaderEvent::Load);
    }

    /// Cancel-safe.
    pub async fn wait_for_event(&mut self) -> LoaderEvent {
        let head = self.state.borrow().head;
        tokio::select! {
            reload = self.reloads.wait_for_reload() => LoaderEvent::Reload(reload),
            () = self.reader.wait_for_edition_change(head) => LoaderEvent::Load,
            _ = self.ticker.tick() => LoaderEvent::Tick,
        }
    }

    pub fn handle_event(&mut self, event: LoaderEvent) {
        let is_load_due =
            matches!(event, LoaderEvent::Load) || self.state.borrow().failure.is_some();
        if let LoaderEvent::Reload(reload) = event {
            self.offer_installed_header();
            self.handle_reload(reload);
        }
        if is_load_due {
            self.load_committed_edition();
            self.ticker.reset();
        }
        let latest = self.get_latest();
        self.subscriber.report_files(GatewayFiles {
            digest: latest.get_digest(),
            registry_keys: (self.files.load_registry_keys())
                .map_or(Vec::new(), RegistryKeys::into_keys),
        });
        // A stolen leader does not commit its own revocation.
        let stolen_keys = [&latest, &self.get_running()].map(|manifest| list_stolen_keys(manifest));
        self.replica.set_revoked_keys(stolen_keys.concat());
        let is_open = self.replica.get_status().gate.is_open();
        if is_open && self.is_before_editions() {
            self.pending_peers = Some(self.get_running());
        }
        // After a rollback, an earlier list would hide peers from the boot gate.
        if let Some(manifest) = (self.pending_peers)
            .take_if(|manifest| is_open || manifest.get_document().serial >= self.initial_serial)
        {
            (self.replica).set_peers(manifest.get_document().serial, list_peers(&manifest));
        }
    }

    /// An empty store also has an early command version, until the boot gate opens.
    fn is_before_editions(&self) -> bool {
        self.source != ManifestSource::Copy
            && self.reader.get_command_version() < EDITION_COMMAND_VERSION
    }

    fn get_running(&self) -> Arc<Manifest> {
        self.manifest.borrow().clone()
    }

    fn get_latest(&self) -> Arc<Manifest> {
        (self.state.borrow().candidate.clone()).unwrap_or_else(|| self.get_running())
    }

    /// Revokes stolen keys even while the boot gate is closed, when no publication arrives.
    fn offer_installed_header(&self) {
        match self.files.load_header() {
            Ok(header) => offer_header(&self.replica, header),
            Err(error) => tracing::error!(%error, "ignoring the edition's header"),
        }
    }

    fn handle_reload(&mut self, reload: Reload) {
        let may_be_uncommitted = self.source == ManifestSource::Seed
            && reload.update.delivered.is_none()
            && !self.replica.get_status().gate.is_open();
        if self.is_before_editions() && !may_be_uncommitted {
            let result = self.files.record_edition(&reload.update);
            if let Ok(manifest) = &result {
                (self.source, self.pending_peers) = (ManifestSource::Files, Some(manifest.clone()));
            }
            return reload.finish(result);
        }
        if reload.update.delivered.is_some() {
            // A peer has loaded the first committed edition before this gateway.
            return self.publisher.ignore_offers();
        }
        match self.read_candidate() {
            Ok(serial) => tracing::info!(serial, "manifest file reloaded"),
            Err(error) => reload.finish(Err(error)),
        }
    }

    /// Returns the latest serial in the files.
    fn read_candidate(&self) -> Result<u64> {
        let running = self.get_running();
        let candidate = self.files.read_candidate(&running)?;
        let serial = candidate.as_ref().unwrap_or(&running).get_document().serial;
        self.state.send_modify(|state| state.candidate = candidate);
        Ok(serial)
    }

    fn load_committed_edition(&mut self) {
        // The records may be of a later head, which then is loaded again.
        let Some(head) = self.reader.get_edition_head() else {
            return;
        };
        // After a crash, the store is behind the copy until it has applied the log again.
        if self.source == ManifestSource::Copy
            && head.serial < self.get_running().get_document().serial
            && !self.replica.get_status().gate.is_open()
        {
            let failure = Some("this gateway's store is behind its edition".to_owned());
            return self
                .state
                .send_modify(|state| (state.head, state.failure) = (Some(head), failure));
        }
        let result = self.run_edition();
        let failure = result.err().map(|error| {
            format!(
                "this gateway does not run the committed serial {}: {error:#}",
                head.serial
            )
        });
        if let Some(failure) = &failure
            && self.state.borrow().failure.as_ref() != Some(failure)
        {
            tracing::error!("{failure}");
        }
        let serial = self.get_running().get_document().serial;
        self.state.send_modify(|state| {
            (state.head, state.failure) = (Some(head), failure);
            (state.candidate).take_if(|candidate| candidate.get_document().serial <= serial);
        });
    }

    fn run_edition(&mut self) -> Result<()> {
        let running = self.get_running();
        let edition = self.verify_edition(&running)?;
        let header = edition.build_signed_header();
        offer_header(&self.replica, header.clone());
        self.state.send_modify(|state| state.header = header);
        let manifest = edition.manifest;
        let latest = self.get_latest();
        let latest_serial = latest.get_document().serial;
        let is_earlier_than_files = manifest.get_document().serial < latest_serial;
        ensure!(
            !is_earlier_than_files
                || is_listed(&manifest, self.own_key)
                || !is_listed(&latest, self.own_key),
            "it waits for the publication of serial {latest_serial}, which adds it"
        );

        let mut reload = self.reloads.start_reload();
        reload.update.delivered = Some(manifest.clone());
        reload.update.is_incremental = edition.signatures.records.is_some();
        if self.source == ManifestSource::Seed {
            reload.update.current = manifest.clone();
            check_deployment(running.get_document(), manifest.get_document())?;
            self.files.update_gateway_list(manifest.get_document());
        }
        // A restart with the same edition must not need free disk space.
        if self.source != ManifestSource::Copy || !Arc::ptr_eq(&manifest, &running) {
            // It refuses an earlier serial, which a stolen key could commit with its old signatures.
            self.files.record_edition(&reload.update)?;
        }
        if self.source != ManifestSource::Copy {
            self.files.mark_copy_as_committed()?;
            self.source = ManifestSource::Copy;
        }
        self.pending_peers = Some(manifest.clone());
        if is_earlier_than_files {
            self.state
                .send_modify(|state| state.candidate = Some(latest));
        }
        // Otherwise the first request or status call would index the enrollments.
        let (reader, indexed) = (self.reader.clone(), manifest.clone());
        tokio::task::spawn_blocking(move || reader.list_unenrolled_masks(&indexed));
        self.publisher.set_committed_edition(
            &manifest,
            edition.signatures.json,
            edition.signatures.records,
        );
        match Arc::ptr_eq(&manifest, &running) {
            // The leader's refusals by this edition have waited for its commit.
            true => self.manifest.send_modify(|_| ()),
            false => reload.finish(Ok(manifest)),
        }
        Ok(())
    }

    /// Reads the `manifest` file only if no other proof suffices.
    fn verify_edition(&self, running: &Arc<Manifest>) -> Result<Edition> {
        let verify = || {
            let candidate = self.state.borrow().candidate.clone();
            let local_manifests = Vec::from_iter([running].into_iter().chain(&candidate));
            Edition::from_committed(
                &self.reader,
                &local_manifests,
                self.files.load_registry_keys(),
            )
        };
        verify().or_else(|error| self.read_candidate().map_or(Err(error), |_| verify()))
    }
}

pub(super) fn offer_header(replica: &Replica, header: Option<Signed<EditionHeader>>) {
    if let Some(Err(error)) = header.map(|header| replica.offer_header(encode_message(&header))) {
        tracing::error!(error, "ignoring the edition's header");
    }
}

fn check_deployment(seed: &ManifestDocument, committed: &ManifestDocument) -> Result<()> {
    let [expected, actual] = [seed, committed].map(|document| &document.deployment_id);
    ensure!(
        actual == expected,
        "its deployment_id is {actual}, expected {expected}"
    );
    Ok(())
}
