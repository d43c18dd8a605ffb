//! A gateway's side: offers its signed edition, and tracks the editions that the nodes report.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    fs,
    path::{Path, PathBuf},
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use anyhow::Result;
use bytes::Bytes;
use frostproof_protocol::{
    Enrollment, Hash, Manifest, Name, PublicKey, Role, Signed, json::parse_json,
};
use frostproof_provision::SignedChange;
use frostproof_provision::publication::{
    DigestScheme, EditionDigest, PartSignature, RegistryKeys, SIGNATURES_FILE_NAME, Signatures,
    SignedManifest,
};
use frostproof_transport::{Link, LinkEvent, LinkId, LinkVersion};
use tokio::{
    runtime::Handle,
    sync::{self, Semaphore, watch},
    task::spawn_blocking,
};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    Installer,
    message::{
        EMPTY_TRANSFER, GatewayFiles, ToPublisher, ToSubscriber, decode_frame, send_message,
    },
    publication::Publication,
};

/// The link's other messages wait behind at most one chunk.
const CHUNK_BYTES: usize = 32 << 10;
/// Bounds the work that one node can cause by fetching again and again.
const MIN_TRANSFER_INTERVAL: Duration = Duration::from_secs(1);
/// More than an upload has room for.
const MAX_ENROLLED_GROUP_COUNT: usize = 1 << 18;
/// A node whose content is in none of the last editions fetches all of its part. Each edition takes
/// about 300 bytes a group, since it shares the records.
const RETAINED_EDITION_COUNT: usize = 3;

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
    /// The last signed edition.
    publication: Option<Arc<Publication>>,
    /// The last editions, signed or not, with the newest last.
    editions: Vec<Arc<Publication>>,
    /// Whether this gateway takes its editions from the log, and so ignores offers.
    ignores_offers: bool,
    peers: BTreeMap<LinkId, Peer>,
    enrollments: HashMap<PublicKey, Signed<Enrollment>>,
}

struct Peer {
    link: Link,
    /// `None` until the peer reports it.
    loaded_serial: Option<u64>,
    digest: Option<(DigestScheme, EditionDigest)>,
    files: Option<GatewayFiles>,
    /// Started by the first fetch, and told of each: `None` is a `Fetch`, and a hash a `FetchChange`.
    transfers: Option<(watch::Sender<Option<Hash>>, AbortOnDropHandle<()>)>,
}

impl Peer {
    fn send_offer(&self, publication: &Publication) {
        let key = PublicKey(self.link.get_peer_key());
        if let Some(offer) = self
            .loaded_serial
            .and_then(|serial| publication.create_offer(&key, serial, self.link.get_version()))
        {
            send_message(&self.link, &offer);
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
                editions: Vec::new(),
                ignores_offers: false,
                peers: BTreeMap::new(),
                enrollments: HashMap::new(),
            }),
            installation: sync::Mutex::default(),
            encoding: Semaphore::new(1),
        })
    }

    /// Offers the committed `manifest` if it has signatures, which the caller has verified. Blocks.
    pub fn set_committed_edition(
        &self,
        manifest: &Arc<Manifest>,
        json_signatures: Option<Signatures>,
        record_signatures: Option<Signatures>,
    ) {
        self.ignore_offers();
        // The store holds them now. A file that remains only causes a warning at the next start.
        let _ = fs::remove_file(self.data_directory.join(SIGNATURES_FILE_NAME));
        self.offer_publication(Publication::new(
            manifest.clone(),
            json_signatures,
            record_signatures,
        ));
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
            anyhow::Ok(parse_json::<SignedManifest>(&json)?.verify(None, &registry_keys, None)?)
        })
        .await??;
        let (manifest, publisher) = (Arc::new(manifest), self.clone());
        self.installer
            .install_manifest(manifest.clone(), DigestScheme::Json)
            .await?;
        spawn_blocking(move || {
            signatures.save(DigestScheme::Json, &publisher.data_directory)?;
            let signature = signatures.document;
            publisher.offer_publication(Publication::new(manifest, Some(signatures), None));
            Ok(signature)
        })
        .await?
    }

    fn offer_publication(&self, publication: Publication) {
        let (publication, mut state) = (Arc::new(publication), self.lock_state());
        let previous = (state.editions.clone(), state.publication.clone());
        (state.editions).retain(|edition| edition.get_serial() != publication.get_serial());
        state.editions.push(publication.clone());
        if state.editions.len() > RETAINED_EDITION_COUNT {
            state.editions.remove(0);
        }
        if publication.is_signed() {
            (state.peers.values()).for_each(|peer| peer.send_offer(&publication));
            state.publication = Some(publication);
        }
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
        (publication.json_signatures.clone()).filter(|_| publication.get_serial() == serial)
    }

    /// Returns the signature of the published edition, if that has `serial`.
    pub(crate) fn get_published_signature(&self, serial: u64) -> Option<PartSignature> {
        (self.lock_state().publication.as_deref())
            .filter(|publication| publication.get_serial() == serial)
            .and_then(|publication| Some(publication.json_signatures.as_ref()?.document))
    }

    /// Returns the nodes that have another edition under the serial of `manifest`, which this gateway
    /// has loaded. It may block to hash that. Signers count only if the registry has signed their extracts.
    pub fn list_conflicting_nodes(&self, manifest: &Arc<Manifest>) -> HashSet<PublicKey> {
        let state = self.lock_state();
        let reports = Vec::from_iter(
            (state.peers.values())
                .filter_map(|peer| Some((PublicKey(peer.link.get_peer_key()), peer.digest?))),
        );
        let serial = manifest.get_document().serial;
        let edition = (state.publication.iter().chain(&state.editions))
            .find(|edition| edition.get_serial() == serial)
            .cloned();
        drop(state);
        let edition =
            edition.unwrap_or_else(|| Arc::new(Publication::new(manifest.clone(), None, None)));
        (reports.into_iter())
            .filter(|(key, (scheme, digest))| edition.is_conflict(key, *scheme, *digest))
            .map(|(key, _)| key)
            .collect()
    }

    /// Returns the connected nodes of release 0.3.0 that `manifest` lists and does not retire.
    pub fn list_nodes_of_earlier_release(&self, manifest: &Manifest) -> BTreeSet<Name> {
        (self.lock_state().peers.values())
            .filter(|peer| peer.link.get_version() < LinkVersion::V4)
            .filter_map(|peer| manifest.get_peer(&PublicKey(peer.link.get_peer_key())))
            .filter(|peer| !peer.retired)
            .map(|peer| peer.name.clone())
            .collect()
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

    /// Returns the published part of the node with `key`, if the edition is incremental. The node's
    /// content has `base_hash`.
    pub async fn create_change(&self, key: PublicKey, base_hash: Hash) -> Option<SignedChange> {
        let _permit = self.encoding.acquire().await;
        let (publication, bases) = {
            let state = self.lock_state();
            (state.publication.clone()?, state.editions.clone())
        };
        spawn_blocking(move || publication.create_change(&key, base_hash, &bases))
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
                    if serial < publication.get_serial()
                        && peer.link.get_version() < LinkVersion::V4
                        && publication.json_signatures.is_none()
                    {
                        let key = PublicKey(peer.link.get_peer_key());
                        tracing::warn!(%key, "a node of release 0.3.0 cannot load this edition; sign it without --upgraded-nodes-only, and publish it again");
                    }
                }
            }
            ToPublisher::Files(files) => {
                let manifest = self.installer.get_manifest();
                let sender = manifest.get_peer(&PublicKey(peer.link.get_peer_key()));
                if sender.is_some_and(|sender| sender.role == Role::Gateway) {
                    peer.files = Some(files);
                }
            }
            ToPublisher::Digest(digest) => peer.digest = Some((DigestScheme::Json, digest)),
            ToPublisher::RecordDigest(digest) => {
                peer.digest = Some((DigestScheme::Records, digest))
            }
            ToPublisher::Stored(_) | ToPublisher::Unsaved { .. } => {}
            ToPublisher::Enrollment(enrollment) => {
                let key = PublicKey(peer.link.get_peer_key());
                if enrollment.body.operator_key == key
                    && enrollment.body.descriptor_hashes.len() <= MAX_ENROLLED_GROUP_COUNT
                {
                    state.enrollments.insert(key, *enrollment);
                }
            }
            ToPublisher::Fetch => self.start_transfer(peer, None),
            ToPublisher::FetchChange { base_hash } => self.start_transfer(peer, Some(base_hash)),
        }
    }

    fn start_transfer(self: &Arc<Self>, peer: &mut Peer, base_hash: Option<Hash>) {
        let (fetches, _) = peer.transfers.get_or_insert_with(|| {
            let (sender, fetches) = watch::channel(None);
            let transfers = self.clone().serve_fetches(peer.link.clone(), fetches);
            (
                sender,
                AbortOnDropHandle::new(self.runtime.spawn(transfers)),
            )
        });
        fetches.send_replace(base_hash);
    }

    async fn serve_fetches(
        self: Arc<Self>,
        link: Link,
        mut fetches: watch::Receiver<Option<Hash>>,
    ) {
        let key = PublicKey(link.get_peer_key());
        while fetches.changed().await.is_ok() {
            let base_hash = *fetches.borrow_and_update();
            let pieces: Option<Box<dyn Iterator<Item = Bytes> + Send>> = match base_hash {
                None => (self.encode_part(key).await).map(|json| Box::new([json].into_iter()) as _),
                Some(base_hash) => (self.create_change(key, base_hash).await)
                    .map(|change| Box::new(change.into_chunks(CHUNK_BYTES)) as _),
            };
            match pieces {
                Some(pieces) => send_chunks(&link, pieces).await,
                // An edition with the other digest scheme has followed the offer. The node tries no
                // later offer until this transfer ends.
                None => send_message(&link, &EMPTY_TRANSFER),
            }
            tokio::time::sleep(MIN_TRANSFER_INTERVAL).await;
        }
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder of the lock panics")
    }
}

/// Sends the concatenation of `pieces`.
pub(crate) async fn send_chunks(link: &Link, pieces: impl IntoIterator<Item = Bytes>) {
    let (mut pieces, mut offset) = (pieces.into_iter().peekable(), 0);
    while let Some(mut piece) = pieces.next() {
        while !piece.is_empty() {
            let bytes = piece.split_to(piece.len().min(CHUNK_BYTES));
            let length = bytes.len() as u64;
            let is_last = piece.is_empty() && pieces.peek().is_none();
            send_message(
                link,
                &ToSubscriber::Chunk {
                    offset,
                    bytes,
                    is_last,
                },
            );
            offset += length;
            link.wait_until_drained().await;
        }
    }
}

fn load_publication(installer: &Installer, data_directory: &Path) -> Result<Option<Publication>> {
    let Some(signatures) = Signatures::load(DigestScheme::Json, data_directory)? else {
        return Ok(None);
    };
    let manifest = installer.get_manifest();
    let registry_keys = RegistryKeys::load(&installer.registry_keys_path)?;
    signatures.verify(DigestScheme::Json, &manifest, &registry_keys, None)?;
    Ok(Some(Publication::new(manifest, Some(signatures), None)))
}
