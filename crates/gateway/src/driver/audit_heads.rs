//! Keeps the last head of each signer's audit log, and returns it when that signer connects.
//!
//! Each gateway has its own copy, outside the replicated log. Only the signer verifies a head.

use std::{
    collections::{BTreeMap, HashMap},
    io,
    path::{Path, PathBuf},
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use borsh::{BorshDeserialize, BorshSerialize};
use frostproof_protocol::{
    Canonical, Manifest, PublicKey, Signed,
    wire::{AuditHead, AuditHeadMessage},
};
use frostproof_provision::files::{Access, replace_file};
use frostproof_transport::{LinkEvent, LinkId, LinkVersion};
use tokio::{
    sync::{Notify, watch},
    task::spawn_blocking,
    time::sleep,
};

const FILE_NAME: &str = "audit-heads";
/// The file matters only if all gateways restart while a signer is away. For 2,500 signers it has 450 kB.
const MIN_SAVE_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct StoredHeads(BTreeMap<PublicKey, Signed<AuditHead>>);

impl Canonical for StoredHeads {
    const DOMAIN_TAG: &'static str = "frostproof/v1/audit-heads";
}

pub(super) struct AuditHeads {
    path: PathBuf,
    manifest: watch::Receiver<Arc<Manifest>>,
    state: Mutex<State>,
    changed: Notify,
}

struct State {
    heads: StoredHeads,
    signer_keys: HashMap<LinkId, PublicKey>,
    is_saved: bool,
}

impl AuditHeads {
    /// Starts without a damaged file, since each signer that connects sends its head again.
    pub fn open(data_dir: &Path, manifest: watch::Receiver<Arc<Manifest>>) -> Arc<Self> {
        let path = data_dir.join(FILE_NAME);
        let decode =
            |bytes: Vec<u8>| StoredHeads::from_canonical_bytes(&bytes).map_err(io::Error::other);
        let heads = std::fs::read(&path).and_then(decode).unwrap_or_else(|error| {
            if error.kind() != io::ErrorKind::NotFound {
                tracing::warn!(path = %path.display(), %error, "cannot read the heads of the signers' audit logs");
            }
            StoredHeads::default()
        });
        Arc::new(Self {
            path,
            manifest,
            state: Mutex::new(State {
                heads,
                signer_keys: HashMap::new(),
                is_saved: true,
            }),
            changed: Notify::new(),
        })
    }

    /// Observes an event of an accepted link, and returns it unless it is a head.
    pub fn filter_event(&self, event: LinkEvent) -> Option<LinkEvent> {
        match &event {
            LinkEvent::Connected(link) => {
                let key = PublicKey(link.get_peer_key());
                if link.get_version() >= LinkVersion::V5
                    && self.manifest.borrow().get_signer(&key).is_some()
                {
                    let mut state = self.lock_state();
                    state.signer_keys.insert(link.get_id(), key);
                    let message = AuditHeadMessage::Stored(state.heads.0.get(&key).cloned());
                    // A failure ends the link, and the next one gets the head too.
                    let _ = link.send(message.encode_frame());
                }
            }
            LinkEvent::Disconnected(link_id) => drop(self.lock_state().signer_keys.remove(link_id)),
            LinkEvent::Frame(link_id, frame) => {
                if let Some(AuditHeadMessage::Replace(head)) = AuditHeadMessage::decode_frame(frame)
                {
                    let mut state = self.lock_state();
                    let key = *state.signer_keys.get(link_id)?;
                    state.heads.0.insert(key, head);
                    state.is_saved = false;
                    self.changed.notify_one();
                    return None;
                }
            }
        }
        Some(event)
    }

    pub async fn save_periodically(self: Arc<Self>) {
        loop {
            self.changed.notified().await;
            self.save_heads().await;
            sleep(MIN_SAVE_INTERVAL).await;
        }
    }

    pub async fn save_heads(self: &Arc<Self>) {
        let heads = self.clone();
        let save = move || {
            let mut state = heads.lock_state();
            if std::mem::replace(&mut state.is_saved, true) {
                return;
            }
            let bytes = state.heads.to_canonical_bytes();
            drop(state);
            if let Err(error) = replace_file(&heads.path, Access::Public, &bytes) {
                tracing::warn!(%error, "cannot save the heads of the signers' audit logs");
            }
        };
        let _ = spawn_blocking(save).await;
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }
}
