//! A gateway's side: keeps the newest signed edition, offers it, and tracks the nodes' serials.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    path::{Path, PathBuf},
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use anyhow::{Context, Result};
use bytes::Bytes;
use frostproof_protocol::{Enrollment, Manifest, PublicKey, Role, Signed, json::parse_json};
use frostproof_provision::publication::{
    EditionDigest, PartSignature, RegistryKeys, Signatures, SignedManifest,
};
use frostproof_transport::{Link, LinkEvent, LinkId, LinkVersion};
use tokio::{
    runtime::Handle,
    sync::{self, Notify, Semaphore},
    task::spawn_blocking,
};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    EditionSource, InstallationFailure, Installer,
    message::{Offer, ToPublisher, ToSubscriber, decode_frame, send_message},
    publication::Publication,
};

/// The link's other messages wait behind at most one chunk.
const CHUNK_BYTES: usize = 32 << 10;
/// Bounds the work that one node can cause by fetching again and again.
const MIN_TRANSFER_INTERVAL: Duration = Duration::from_secs(1);
/// More than an upload has room for.
const MAX_ENROLLED_GROUP_COUNT: usize = 1 << 16;

pub struct Publisher {
    pub(crate) installer: Installer,
    data_directory: PathBuf,
    runtime: Handle,
    state: Mutex<State>,
    /// Keeps the stored signatures in the order of the editions.
    publishing: sync::Mutex<()>,
    /// Parts are encoded in turn, so delivery takes at most one core from signing.
    encoding: Semaphore,
}

struct State {
    publication: Option<Arc<Publication>>,
    /// The gateway and its last offer, if any, for each link that this gateway has dialed.
    offers: BTreeMap<LinkId, (PublicKey, Option<Offer>)>,
    peers: BTreeMap<LinkId, Peer>,
    enrollments: HashMap<PublicKey, Signed<Enrollment>>,
}

struct Peer {
    link: Link,
    /// `None` until the peer reports it, which release 0.1 never does. Such a peer is sent nothing.
    loaded_serial: Option<u64>,
    digest: Option<EditionDigest>,
    /// It has confirmed the published signatures since they were last offered.
    has_signatures: bool,
    /// The published signature at its last fetch of a serial that it lacked, if its release sends no `Stored`.
    fetched_signature: Option<PartSignature>,
    /// Started by the first fetch, and notified of each.
    transfers: Option<(Arc<Notify>, AbortOnDropHandle<()>)>,
}

impl Peer {
    fn send_offer(&self, publication: &Publication) {
        let key = PublicKey(self.link.get_peer_key());
        if let Some(offer) = self
            .loaded_serial
            .and_then(|serial| publication.create_offer(&key, serial))
        {
            send_message(&self.link, &ToSubscriber::Offer(offer));
        }
    }
}

impl Publisher {
    /// Offers the loaded edition if `data_directory` holds its signatures.
    pub fn open(installer: Installer, data_directory: &Path) -> Arc<Self> {
        let publication = load_publication(&installer, data_directory).unwrap_or_else(|error| {
            let error = format!("{error:#}");
            tracing::warn!(
                error,
                "the loaded manifest is not offered until it is published"
            );
            None
        });
        Arc::new(Self {
            installer,
            data_directory: data_directory.to_owned(),
            runtime: Handle::current(),
            state: Mutex::new(State {
                publication: publication.map(Arc::new),
                offers: BTreeMap::new(),
                peers: BTreeMap::new(),
                enrollments: HashMap::new(),
            }),
            publishing: sync::Mutex::default(),
            encoding: Semaphore::new(1),
        })
    }

    /// Verifies, stores, loads and offers the [`SignedManifest`] in `json`, and returns its serial.
    /// It runs to its end even if the caller is cancelled. `authorization` runs after the slow
    /// verification, and its error prevents the rest. An error that lacks [`InstallationFailure`]
    /// means that nothing was stored.
    pub async fn publish_edition(
        self: &Arc<Self>,
        json: Bytes,
        authorization: impl Future<Output = Result<()>> + Send + 'static,
    ) -> Result<u64> {
        self.spawn_installation(json, EditionSource::Operator, authorization)
            .await
    }

    pub(crate) async fn spawn_installation(
        self: &Arc<Self>,
        json: Bytes,
        source: EditionSource,
        authorization: impl Future<Output = Result<()>> + Send + 'static,
    ) -> Result<u64> {
        let publisher = self.clone();
        (self
            .runtime
            .spawn(async move { publisher.install_edition(json, source, authorization).await }))
        .await
        .context(InstallationFailure)?
    }

    async fn install_edition(
        &self,
        json: Bytes,
        source: EditionSource,
        authorization: impl Future<Output = Result<()>>,
    ) -> Result<u64> {
        let _publishing = self.publishing.lock().await;
        let keys_path = self.installer.registry_keys_path.clone();
        let (manifest, signatures) = spawn_blocking(move || {
            let registry_keys = RegistryKeys::load(&keys_path)?;
            anyhow::Ok(parse_json::<SignedManifest>(&json)?.verify(&registry_keys, None)?)
        })
        .await??;
        authorization.await?;
        let manifest = Arc::new(manifest);
        self.installer
            .install_manifest(manifest.clone(), source)
            .await?;
        let directory = self.data_directory.clone();
        let publication = spawn_blocking(move || {
            signatures.save(&directory).context(InstallationFailure)?;
            anyhow::Ok(Arc::new(Publication::new(manifest, signatures)))
        })
        .await
        .context(InstallationFailure)??;

        let mut state = self.lock_state();
        let previous = state.publication.replace(publication.clone());
        for peer in state.peers.values_mut() {
            peer.has_signatures = false;
            peer.send_offer(&publication);
        }
        // Freeing a manifest takes milliseconds, and the gateway's driver needs the lock.
        drop(state);
        spawn_blocking(|| drop(previous));
        Ok(publication.get_serial())
    }

    pub fn get_published_serial(&self) -> Option<u64> {
        self.lock_state()
            .publication
            .as_deref()
            .map(Publication::get_serial)
    }

    /// Returns the signature of the published edition, if that has `serial`.
    pub(crate) fn get_published_signature(&self, serial: u64) -> Option<PartSignature> {
        (self.lock_state().publication.as_deref())
            .filter(|publication| publication.get_serial() == serial)
            .map(Publication::get_signature)
    }

    /// Returns the nodes that have loaded a later edition than `serial`, or have stored that one
    /// with the published signatures.
    pub fn list_confirmed_peers(&self, serial: u64) -> HashSet<PublicKey> {
        let state = self.lock_state();
        let signature = state.publication.as_deref().map(Publication::get_signature);
        // Release 0.2.0 confirms no signatures, but it offers those that it has stored. Without a
        // link for its offers, a fetch that has raised its serial shows them.
        let has_signatures = |peer: &Peer| {
            let mut offers = (state.offers.values())
                .filter(|(key, _)| key.0 == peer.link.get_peer_key())
                .peekable();
            let held = match offers.peek() {
                Some(_) => offers
                    .rev()
                    .find_map(|(_, offer)| Some(offer.as_ref()?.signature)),
                None => peer.fetched_signature,
            };
            peer.has_signatures || (held.is_some() && held == signature)
        };
        (state.peers.values())
            .filter(|peer| {
                peer.loaded_serial > Some(serial)
                    || (peer.loaded_serial == Some(serial) && has_signatures(peer))
            })
            .map(|peer| PublicKey(peer.link.get_peer_key()))
            .collect()
    }

    /// Returns the gateways and coordinators that have another edition under the serial of `manifest`,
    /// which this gateway has loaded. It may block to hash that.
    pub fn list_conflicting_nodes(&self, manifest: &Manifest) -> HashSet<PublicKey> {
        let own_digest = self.installer.compute_digest(manifest);
        let state = self.lock_state();
        let reported = Vec::from_iter(
            (state.peers.values())
                .filter_map(|peer| Some((PublicKey(peer.link.get_peer_key()), peer.digest?))),
        );
        let offers = state.offers.clone();
        drop(state);
        // A gateway of release 0.2.0 reports no digest.
        let offered = offers.into_values().filter_map(|(key, offer)| {
            let offer = offer?;
            let header = parse_json(&offer.header_json).ok()?;
            Some((key, EditionDigest::new(&header, offer.signature.content)))
        });
        (offered.chain(reported))
            .filter(|(_, digest)| digest.serial == own_digest.serial && *digest != own_digest)
            .map(|(key, _)| key)
            .collect()
    }

    /// `offer` is `None` when `link` starts.
    pub(crate) fn record_offer(&self, link: &Link, offer: Option<Offer>) {
        let entry = (PublicKey(link.get_peer_key()), offer);
        (self.lock_state().offers).insert(link.get_id(), entry);
    }

    pub(crate) fn record_fetch(&self, link_id: LinkId) {
        let state = &mut *self.lock_state();
        if let Some(peer) = state.peers.get_mut(&link_id)
            && let Some(publication) = &state.publication
            && peer.loaded_serial < Some(publication.get_serial())
        {
            peer.fetched_signature = Some(publication.get_signature());
        }
    }

    pub(crate) fn remove_offer(&self, link_id: LinkId) {
        self.lock_state().offers.remove(&link_id);
    }

    /// Returns the serial that each node with a link to this gateway reported last.
    pub fn list_loaded_serials(&self) -> HashMap<PublicKey, u64> {
        (self.lock_state().peers.values())
            .filter_map(|peer| Some((PublicKey(peer.link.get_peer_key()), peer.loaded_serial?)))
            .collect()
    }

    /// Returns the unverified enrollments that signers have sent since the last call, by operator key.
    pub fn take_enrollments(&self) -> HashMap<PublicKey, Signed<Enrollment>> {
        std::mem::take(&mut self.lock_state().enrollments)
    }

    /// Returns the published part of the node with `key`, as the JSON of a [`SignedManifest`].
    pub async fn encode_part(&self, key: PublicKey) -> Option<Bytes> {
        // A gateway reports an edition as loaded just before it is ready to encode it.
        drop(self.publishing.lock().await);
        let _permit = self.encoding.acquire().await;
        let publication = self.lock_state().publication.clone()?;
        spawn_blocking(move || publication.encode_part(&key))
            .await
            .ok()?
    }

    /// Observes an event of an accepted link, and returns it unless it only concerns delivery.
    pub fn filter_event(self: &Arc<Self>, event: LinkEvent) -> Option<LinkEvent> {
        match &event {
            LinkEvent::Connected(link) => {
                let peer = Peer {
                    link: link.clone(),
                    loaded_serial: None,
                    digest: None,
                    has_signatures: false,
                    fetched_signature: None,
                    transfers: None,
                };
                self.lock_state().peers.insert(link.get_id(), peer);
                let manifest = self.installer.get_manifest();
                (manifest.get_peer(&PublicKey(link.get_peer_key())))
                    .filter(|peer| peer.role != Role::Gateway)?;
            }
            LinkEvent::Disconnected(link_id) => drop(self.lock_state().peers.remove(link_id)),
            LinkEvent::Frame(link_id, frame) => {
                if let Some(message) = decode_frame(frame) {
                    self.handle_message(*link_id, message);
                    return None;
                }
            }
        }
        Some(event)
    }

    fn handle_message(self: &Arc<Self>, link_id: LinkId, message: ToPublisher) {
        let state = &mut *self.lock_state();
        let Some(peer) = state.peers.get_mut(&link_id) else {
            return;
        };
        match message {
            ToPublisher::Loaded { serial } => {
                if peer.loaded_serial.replace(serial).is_none()
                    && let Some(publication) = &state.publication
                {
                    peer.send_offer(publication);
                }
            }
            ToPublisher::Stored(signature) => {
                peer.has_signatures =
                    state.publication.as_deref().map(Publication::get_signature) == Some(signature);
            }
            ToPublisher::Digest(digest) => peer.digest = Some(digest),
            // Only the survey before a restore needs it.
            ToPublisher::Unsaved { .. } => {}
            ToPublisher::Enrollment(enrollment) => {
                let key = PublicKey(peer.link.get_peer_key());
                if enrollment.body.operator_key == key
                    && enrollment.body.descriptor_hashes.len() <= MAX_ENROLLED_GROUP_COUNT
                {
                    state.enrollments.insert(key, *enrollment);
                }
            }
            ToPublisher::Fetch => {
                let (fetches, _) = peer.transfers.get_or_insert_with(|| {
                    let fetches = Arc::new(Notify::new());
                    let transfers = self
                        .clone()
                        .serve_fetches(peer.link.clone(), fetches.clone());
                    (
                        fetches,
                        AbortOnDropHandle::new(self.runtime.spawn(transfers)),
                    )
                });
                fetches.notify_one();
            }
        }
    }

    async fn serve_fetches(self: Arc<Self>, link: Link, fetches: Arc<Notify>) {
        loop {
            fetches.notified().await;
            if link.get_version() < LinkVersion::V3 {
                self.record_fetch(link.get_id());
            }
            let json = self.encode_part(PublicKey(link.get_peer_key())).await;
            send_chunks(&link, json.unwrap_or_default()).await;
            tokio::time::sleep(MIN_TRANSFER_INTERVAL).await;
        }
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder of the lock panics")
    }
}

pub(crate) async fn send_chunks(link: &Link, json: Bytes) {
    for offset in (0..json.len()).step_by(CHUNK_BYTES) {
        let end = json.len().min(offset + CHUNK_BYTES);
        let chunk = ToSubscriber::Chunk {
            offset: offset as u64,
            bytes: json.slice(offset..end),
            is_last: end == json.len(),
        };
        send_message(link, &chunk);
        link.wait_until_drained().await;
    }
}

fn load_publication(installer: &Installer, data_directory: &Path) -> Result<Option<Publication>> {
    let Some(signatures) = Signatures::load(data_directory)? else {
        return Ok(None);
    };
    let manifest = installer.get_manifest();
    let registry_keys = RegistryKeys::load(&installer.registry_keys_path)?;
    signatures.verify(manifest.get_document(), &registry_keys, None)?;
    Ok(Some(Publication::new(manifest, signatures)))
}
