//! A gateway's side: offers its signed edition, and tracks the editions that the nodes report.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    fs,
    path::{Path, PathBuf},
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use anyhow::Result;
use bytes::Bytes;
use frostproof_protocol::{Enrollment, Manifest, PublicKey, Role, Signed, json::parse_json};
use frostproof_provision::publication::{
    EditionDigest, PartSignature, RegistryKeys, SIGNATURES_FILE_NAME, Signatures, SignedManifest,
};
use frostproof_transport::{Link, LinkEvent, LinkId};
use tokio::{
    runtime::Handle,
    sync::{self, Notify, Semaphore},
    task::spawn_blocking,
};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    Installer,
    message::{GatewayFiles, ToPublisher, ToSubscriber, decode_frame, send_message},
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
    /// Held while an offered edition is installed.
    installation: sync::Mutex<()>,
    /// Parts are encoded in turn, so delivery takes at most one core from signing.
    encoding: Semaphore,
}

struct State {
    publication: Option<Arc<Publication>>,
    /// Whether this gateway takes its editions from the log, and so ignores offers.
    ignores_offers: bool,
    peers: BTreeMap<LinkId, Peer>,
    enrollments: HashMap<PublicKey, Signed<Enrollment>>,
}

struct Peer {
    link: Link,
    /// `None` until the peer reports it.
    loaded_serial: Option<u64>,
    digest: Option<EditionDigest>,
    files: Option<GatewayFiles>,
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
    /// Offers the loaded edition if `data_directory` holds its signatures, as before the first commit.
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
                ignores_offers: false,
                peers: BTreeMap::new(),
                enrollments: HashMap::new(),
            }),
            installation: sync::Mutex::default(),
            encoding: Semaphore::new(1),
        })
    }

    /// Offers the committed `manifest` if it has `signatures`, which the caller has verified. Blocks.
    pub fn set_committed_edition(&self, manifest: &Arc<Manifest>, signatures: Option<Signatures>) {
        self.ignore_offers();
        // The store holds them now. A file that remains only causes a warning at the next start.
        let _ = fs::remove_file(self.data_directory.join(SIGNATURES_FILE_NAME));
        if let Some(signatures) = signatures {
            self.offer_publication(Publication::new(manifest.clone(), signatures));
        }
    }

    /// Call it once editions come from the log.
    pub fn ignore_offers(&self) {
        self.lock_state().ignores_offers = true;
    }

    pub(crate) fn ignores_offers(&self) -> bool {
        self.lock_state().ignores_offers
    }

    /// Verifies, stores, loads and offers the [`SignedManifest`] in `json`, and returns its signature.
    pub(crate) async fn install_offered_edition(
        self: &Arc<Self>,
        json: Vec<u8>,
        registry_keys: RegistryKeys,
    ) -> Result<PartSignature> {
        let _installation = self.installation.lock().await;
        let (manifest, signatures) = spawn_blocking(move || {
            anyhow::Ok(parse_json::<SignedManifest>(&json)?.verify(&registry_keys, None)?)
        })
        .await??;
        let (manifest, publisher) = (Arc::new(manifest), self.clone());
        self.installer.install_manifest(manifest.clone()).await?;
        spawn_blocking(move || {
            signatures.save(&publisher.data_directory)?;
            let signature = signatures.document;
            publisher.offer_publication(Publication::new(manifest, signatures));
            Ok(signature)
        })
        .await?
    }

    fn offer_publication(&self, publication: Publication) {
        let (publication, mut state) = (Arc::new(publication), self.lock_state());
        let previous = state.publication.replace(publication.clone());
        (state.peers.values()).for_each(|peer| peer.send_offer(&publication));
        // Freeing a manifest takes milliseconds, and the gateway's driver needs the lock.
        drop(state);
        drop(previous);
    }

    pub fn get_published_serial(&self) -> Option<u64> {
        self.lock_state()
            .publication
            .as_deref()
            .map(Publication::get_serial)
    }

    /// Returns the signatures of the published edition, if that has `serial`.
    pub fn get_signatures(&self, serial: u64) -> Option<Signatures> {
        let publication = self.lock_state().publication.clone()?;
        (publication.get_serial() == serial).then(|| publication.signatures.clone())
    }

    /// Returns the signature of the published edition, if that has `serial`.
    pub(crate) fn get_published_signature(&self, serial: u64) -> Option<PartSignature> {
        (self.lock_state().publication.as_deref())
            .filter(|publication| publication.get_serial() == serial)
            .map(Publication::get_signature)
    }

    /// Returns the nodes that have another edition under the serial of `manifest`, which this gateway
    /// has loaded. It may block to hash that. Signers count only if the registry has signed their extracts.
    pub fn list_conflicting_nodes(&self, manifest: &Arc<Manifest>) -> HashSet<PublicKey> {
        let own_digest = self.installer.compute_digest(manifest);
        let state = self.lock_state();
        let mut reports = Vec::from_iter(
            (state.peers.values())
                .filter_map(|peer| Some((PublicKey(peer.link.get_peer_key()), peer.digest?))),
        );
        let publication = state.publication.clone();
        drop(state);
        let publication = publication.filter(|offered| offered.get_serial() == own_digest.serial);
        reports.retain(|(key, digest)| {
            let is_other_extract = || match manifest.get_peer(key) {
                Some(peer) if peer.role == Role::Signer => (publication.as_ref())
                    .is_some_and(|offered| offered.get_extract_digest(peer.index) != *digest),
                _ => true,
            };
            digest.serial == own_digest.serial && *digest != own_digest && is_other_extract()
        });
        reports.into_iter().map(|(key, _)| key).collect()
    }

    /// Returns each node with a link to this gateway, and its files if it has reported them.
    pub fn list_reported_files(&self) -> HashMap<PublicKey, Option<GatewayFiles>> {
        (self.lock_state().peers.values())
            .map(|peer| (PublicKey(peer.link.get_peer_key()), peer.files.clone()))
            .collect()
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
        drop(self.installation.lock().await);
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
                    files: None,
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
            ToPublisher::Files(files) => {
                let manifest = self.installer.get_manifest();
                let sender = manifest.get_peer(&PublicKey(peer.link.get_peer_key()));
                if sender.is_some_and(|sender| sender.role == Role::Gateway) {
                    peer.files = Some(files);
                }
            }
            ToPublisher::Digest(digest) => peer.digest = Some(digest),
            ToPublisher::Stored(_) | ToPublisher::Unsaved { .. } => {}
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
