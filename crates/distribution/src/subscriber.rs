//! A node's side: reports its serial to each gateway, and installs what they offer.
//!
//! No gateway is trusted. Offers are tried in turn, so one that lies or stalls costs only time.

use std::{
    collections::BTreeMap,
    path::PathBuf,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use frostproof_protocol::{Manifest, ManifestDocument, PublicKey, json::parse_json};
use frostproof_provision::{
    EnrollmentFile, SignedChange,
    publication::{ContentDigest, DigestScheme, EditionDigest, RegistryKeys, SignedManifest},
};
use frostproof_transport::{Link, LinkEvent, LinkId, LinkVersion};
use tokio::{
    sync::{Notify, oneshot},
    task::spawn_blocking,
    time::{Instant, sleep_until, timeout},
};

use crate::{
    Installer, Publisher,
    message::{GatewayFiles, Offer, ToPublisher, ToSubscriber, decode_frame, send_message},
};

/// An offer fails for a cause that an operator corrects, or that another gateway does not share.
const RETRY_DELAY: Duration = Duration::from_secs(30);
/// Covers the wait for the parts of all other nodes.
const TRANSFER_START_TIMEOUT: Duration = Duration::from_secs(10);
const MIN_TRANSFER_BYTES_PER_SECOND: u64 = 256 << 10;

pub struct Subscriber {
    installer: Installer,
    recipient: Recipient,
    state: Mutex<State>,
    offer_received: Notify,
    /// Notified of each new link that needs [`Digests::json`].
    digest_needed: Notify,
}

enum Recipient {
    Signer {
        operator_key: PublicKey,
        enrollment_path: PathBuf,
    },
    Coordinator,
    Gateway(Arc<Publisher>),
}

#[derive(Default)]
struct State {
    /// The links to gateways.
    links: BTreeMap<LinkId, Link>,
    /// The last offer of each link, and the time from which it is tried.
    offers: BTreeMap<LinkId, ((DigestScheme, Offer), Instant)>,
    transfer: Option<Transfer>,
    digests: Digests,
    /// Only a gateway reports them.
    files: Option<GatewayFiles>,
}

/// Of the last edition that was hashed.
#[derive(Clone, Copy, Default)]
struct Digests {
    records: Option<EditionDigest>,
    /// Computed only for a gateway of release 0.3.0.
    json: Option<EditionDigest>,
}

impl Digests {
    fn compute(manifest: &Manifest, needs_json: bool) -> Self {
        let compute_digest = |scheme: DigestScheme| {
            EditionDigest::new(manifest.get_document(), scheme.hash_manifest(manifest))
        };
        Self {
            records: Some(compute_digest(DigestScheme::Records)),
            json: needs_json.then(|| compute_digest(DigestScheme::Json)),
        }
    }
}

struct Transfer {
    link_id: LinkId,
    bytes: Vec<u8>,
    max_bytes: u64,
    result_sender: oneshot::Sender<Vec<u8>>,
}

impl Subscriber {
    pub fn start_for_signer(
        installer: Installer,
        operator_key: PublicKey,
        enrollment_path: PathBuf,
    ) -> Arc<Self> {
        Self::start(
            installer,
            Recipient::Signer {
                operator_key,
                enrollment_path,
            },
        )
    }

    pub fn start_for_coordinator(installer: Installer) -> Arc<Self> {
        Self::start(installer, Recipient::Coordinator)
    }

    pub fn start_for_gateway(publisher: Arc<Publisher>) -> Arc<Self> {
        Self::start(publisher.installer.clone(), Recipient::Gateway(publisher))
    }

    fn start(installer: Installer, recipient: Recipient) -> Arc<Self> {
        let mut manifests = installer.watch_manifest();
        let mut restart_serials = installer.watch_restart_serial();
        let subscriber = Arc::new(Self {
            installer,
            recipient,
            state: Mutex::default(),
            offer_received: Notify::new(),
            digest_needed: Notify::new(),
        });
        tokio::spawn(subscriber.clone().process_offers());
        manifests.mark_changed();
        let reporter = subscriber.clone();
        tokio::spawn(async move {
            while let Ok(()) = tokio::select! {
                result = manifests.changed() => result,
                result = restart_serials.changed() => result,
                () = reporter.digest_needed.notified() => Ok(()),
            } {
                let manifest = reporter.installer.get_manifest();
                let needs_json = (reporter.lock_state().links.values())
                    .any(|link| link.get_version() < LinkVersion::V4);
                let hashing = move || Digests::compute(&manifest, needs_json);
                let digests = spawn_blocking(hashing).await.unwrap_or_default();
                let mut state = reporter.lock_state();
                state.digests = digests;
                (state.links.values()).for_each(|link| reporter.report_serial(link, digests));
            }
        });
        subscriber
    }

    /// Observes an event of a dialed link, and returns it unless it is a publisher's message.
    pub fn filter_event(&self, event: LinkEvent) -> Option<LinkEvent> {
        match &event {
            LinkEvent::Connected(link) => {
                let manifest = self.installer.get_manifest();
                if manifest
                    .get_coordinator(&PublicKey(link.get_peer_key()))
                    .is_none()
                {
                    let mut state = self.lock_state();
                    state.links.insert(link.get_id(), link.clone());
                    self.report_serial(link, state.digests);
                    if link.get_version() < LinkVersion::V4 {
                        self.digest_needed.notify_one();
                    }
                    send_files(link, &state.files);
                    self.send_enrollment(link.clone());
                }
            }
            LinkEvent::Disconnected(link_id) => {
                let mut state = self.lock_state();
                state.links.remove(link_id);
                state.offers.remove(link_id);
                state
                    .transfer
                    .take_if(|transfer| transfer.link_id == *link_id);
            }
            LinkEvent::Frame(link_id, frame) => {
                if let Some(message) = decode_frame(frame) {
                    self.handle_message(*link_id, message);
                    return None;
                }
            }
        }
        Some(event)
    }

    /// Tells the other gateways, if `files` have changed.
    pub fn report_files(&self, files: GatewayFiles) {
        let mut state = self.lock_state();
        if state.files.replace(files) != state.files {
            (state.links.values()).for_each(|link| send_files(link, &state.files));
        }
    }

    /// No serial precedes its digest, or a gateway would count another edition as its own meanwhile.
    /// An outdated `digest` sends nothing, since the task that replaces it reports on every link.
    fn report_serial(&self, link: &Link, digests: Digests) {
        let serial = self.installer.get_saved_serial();
        let running_serial = self.installer.get_serial();
        let (digest, create_message): (_, fn(_) -> _) = match link.get_version() {
            LinkVersion::V3 => (digests.json, ToPublisher::Digest),
            LinkVersion::V4 | LinkVersion::V5 => (digests.records, ToPublisher::RecordDigest),
        };
        let Some(digest) = digest.filter(|digest| digest.serial == running_serial) else {
            return;
        };
        send_message(link, &create_message(digest));
        if running_serial > serial {
            send_message(
                link,
                &ToPublisher::Unsaved {
                    serial: running_serial,
                },
            );
        }
        send_message(link, &ToPublisher::Loaded { serial });
    }

    fn send_enrollment(&self, link: Link) {
        let path = match &self.recipient {
            Recipient::Signer {
                enrollment_path, ..
            } => enrollment_path.clone(),
            _ => return,
        };
        spawn_blocking(move || match EnrollmentFile::load(&path) {
            Ok(Some(file)) => send_message(&link, &ToPublisher::Enrollment(file.enrollment.into())),
            Ok(None) => {}
            Err(error) => tracing::warn!(%error, "cannot read the uploaded enrollment"),
        });
    }

    fn handle_message(&self, link_id: LinkId, message: ToSubscriber) {
        let mut state = self.lock_state();
        let mut add_offer = |scheme, offer| {
            if state.links.contains_key(&link_id) {
                (state.offers).insert(link_id, ((scheme, offer), Instant::now()));
                self.offer_received.notify_one();
            }
        };
        match message {
            ToSubscriber::Offer(offer) => add_offer(DigestScheme::Json, offer),
            ToSubscriber::RecordOffer(offer) => add_offer(DigestScheme::Records, offer),
            ToSubscriber::Chunk {
                offset,
                bytes,
                is_last,
            } => {
                // Another offset belongs to the rest of a transfer that has timed out.
                let Some(mut transfer) = state.transfer.take_if(|transfer| {
                    transfer.link_id == link_id && transfer.bytes.len() as u64 == offset
                }) else {
                    return;
                };
                transfer.bytes.extend_from_slice(&bytes);
                if is_last {
                    let _ = transfer.result_sender.send(transfer.bytes);
                } else if transfer.bytes.len() as u64 <= transfer.max_bytes {
                    state.transfer = Some(transfer);
                }
            }
        }
    }

    async fn process_offers(self: Arc<Self>) {
        loop {
            let (link, (scheme, offer)) = self.wait_for_offer().await;
            // Boxed, so that thousands of idle signers do not each hold this future's state.
            if let Err(error) = Box::pin(self.accept_offer(&link, scheme, &offer)).await
                && !matches!(&self.recipient, Recipient::Gateway(publisher) if publisher.ignores_offers())
            {
                let (gateway_key, error) = (PublicKey(link.get_peer_key()), format!("{error:#}"));
                tracing::warn!(%gateway_key, error, "cannot install the offered manifest");
                let mut state = self.lock_state();
                if state.links.contains_key(&link.get_id()) {
                    let retry = ((scheme, offer), Instant::now() + RETRY_DELAY);
                    state.offers.entry(link.get_id()).or_insert(retry);
                }
            }
        }
    }

    /// Takes the offer that has been due for the longest time.
    async fn wait_for_offer(&self) -> (Link, (DigestScheme, Offer)) {
        loop {
            let next_due_at = {
                let mut state = self.lock_state();
                let next = state
                    .offers
                    .iter()
                    .map(|(link_id, (_, due_at))| (*due_at, *link_id))
                    .min();
                if let Some((due_at, link_id)) = next
                    && due_at <= Instant::now()
                    && let Some((offer, _)) = state.offers.remove(&link_id)
                {
                    return (state.links[&link_id].clone(), offer);
                }
                next.map(|(due_at, _)| due_at)
            };
            tokio::select! {
                () = self.offer_received.notified() => {}
                () = sleep_until(next_due_at.unwrap_or_else(Instant::now)), if next_due_at.is_some() => {}
            }
        }
    }

    pub(crate) async fn accept_offer(
        &self,
        link: &Link,
        scheme: DigestScheme,
        offer: &Offer,
    ) -> Result<()> {
        let header: ManifestDocument = parse_json(&offer.header_json)?;
        let current = self.installer.get_manifest();
        let loaded_serial = current.get_document().serial;
        let (signer_key, held_signature) = match &self.recipient {
            Recipient::Gateway(publisher)
                if publisher.ignores_offers() || scheme != DigestScheme::Json =>
            {
                return Ok(());
            }
            Recipient::Gateway(publisher) => {
                (None, publisher.get_published_signature(header.serial))
            }
            _ if header.serial == loaded_serial => return Ok(()),
            Recipient::Signer { operator_key, .. } => (Some(*operator_key), None),
            Recipient::Coordinator => (None, None),
        };
        if header.serial < loaded_serial {
            return Ok(());
        }
        if held_signature == Some(offer.signature) {
            send_message(link, &ToPublisher::Stored(offer.signature));
            return Ok(());
        }
        let (keys_path, signature) = (self.installer.registry_keys_path.clone(), offer.signature);
        let registry_keys = spawn_blocking(move || RegistryKeys::load(&keys_path)).await??;
        registry_keys.verify_header(&header, signer_key, &signature)?;

        if let Recipient::Gateway(publisher) = &self.recipient {
            // Of two signatures of one edition, that of the later pinned key wins, so that gateways converge.
            let find_key_index = |part| registry_keys.find_key_index(&header, None, &part);
            if held_signature.and_then(find_key_index) >= find_key_index(signature) {
                return Ok(());
            }
            let json = self.fetch_part(link, offer, ToPublisher::Fetch).await?;
            let signature = publisher
                .install_offered_edition(json, registry_keys)
                .await?;
            send_message(link, &ToPublisher::Stored(signature));
            return Ok(());
        }
        let base = current.clone();
        let reuse = move || reuse_content(header, &base, scheme, signature.content);
        let manifest = match spawn_blocking(reuse).await?? {
            Some(manifest) => manifest,
            None => {
                let request = match scheme {
                    DigestScheme::Json => ToPublisher::Fetch,
                    DigestScheme::Records => ToPublisher::FetchChange {
                        base_hash: current.get_content_digest().0,
                    },
                };
                let bytes = self.fetch_part(link, offer, request).await?;
                let verify = move || {
                    let (base, keys) = (Some(&*current), &registry_keys);
                    anyhow::Ok(match scheme {
                        DigestScheme::Json => {
                            (parse_json::<SignedManifest>(&bytes)?
                                .verify(base, keys, signer_key)?)
                            .0
                        }
                        DigestScheme::Records => {
                            SignedChange::decode(&bytes)?.verify(base, keys, signer_key)?
                        }
                    })
                };
                spawn_blocking(verify).await??
            }
        };
        self.installer
            .install_manifest(Arc::new(manifest), scheme)
            .await
    }

    async fn fetch_part(
        &self,
        link: &Link,
        offer: &Offer,
        request: ToPublisher,
    ) -> Result<Vec<u8>> {
        let content_bytes = offer.signature.content.size_bytes;
        let (result_sender, result) = oneshot::channel();
        self.lock_state().transfer = Some(Transfer {
            link_id: link.get_id(),
            bytes: Vec::new(),
            // An extract's signature is less than three times as long as its signer's entry,
            // and a change's splices are shorter than its entries.
            max_bytes: content_bytes
                .saturating_mul(4)
                .saturating_add(2 * offer.header_json.len() as u64),
            result_sender,
        });
        send_message(link, &request);
        let duration = TRANSFER_START_TIMEOUT
            + Duration::from_secs(content_bytes / MIN_TRANSFER_BYTES_PER_SECOND);
        let result = timeout(duration, result).await;
        self.lock_state().transfer = None;
        let bytes = (result.with_context(|| format!("the transfer took over {duration:?}"))?)
            .context("the link ended, or the part exceeds its signed size")?;
        ensure!(!bytes.is_empty(), "the gateway no longer offers it");
        Ok(bytes)
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder of the lock panics")
    }
}

fn send_files(link: &Link, files: &Option<GatewayFiles>) {
    if let Some(files) = files
        .clone()
        .filter(|_| link.get_version() >= LinkVersion::V4)
    {
        send_message(link, &ToPublisher::Files(files));
    }
}

/// Joins `header` with the content of `current`, if that has the `expected` digest.
fn reuse_content(
    header: ManifestDocument,
    current: &Manifest,
    scheme: DigestScheme,
    expected: ContentDigest,
) -> Result<Option<Manifest>> {
    if scheme.hash_manifest(current) != expected {
        return Ok(None);
    }
    let document = current.get_document().get_content().to_document(&header);
    Ok(Some(Manifest::with_base(document, Some(current))?))
}
