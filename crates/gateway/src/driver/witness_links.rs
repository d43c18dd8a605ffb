//! Connects the [`WitnessMonitor`] to the links of signers and coordinators, and to the replica.

use std::{
    collections::HashMap,
    fmt, io,
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use frostproof_protocol::{
    Manifest, PublicKey, SigningKey,
    wire::{MAX_FRAME_BYTES, WitnessMessage},
};
use frostproof_provision::publication::RegistryKeys;
use frostproof_replication::{History, WitnessObjection, Witnesses};
use frostproof_transport::{
    Identity, Link, LinkEvent, LinkId, LinkOptions, LinkVersion, spawn_listener,
};
use tokio::{
    sync::{Notify, mpsc, watch},
    time::{Instant, timeout_at},
};

use super::{create_authorizer, edition_log::EditionLog, leadership::create_ticker};
use crate::{CHECKPOINT_INTERVAL, WITNESS_TIMEOUT, WitnessEdition, WitnessMonitor};

const EVENT_CHANNEL_CAPACITY: usize = 256;
/// From it on, a checkpoint has a digest of its entries.
const DIGEST_COMMAND_VERSION: u32 = 5;
/// Between two checkpoints that changes of the log cause. The coordinators miss no more of a rollback.
const MIN_CHECKPOINT_INTERVAL: Duration = Duration::from_millis(10);

pub(super) struct WitnessLinks {
    state: Mutex<State>,
    manifest: watch::Receiver<Arc<Manifest>>,
    registry_keys_path: PathBuf,
    claim_received: Notify,
}

struct State {
    monitor: WitnessMonitor,
    /// The newest link of each peer.
    links: HashMap<PublicKey, Link>,
    peers: HashMap<LinkId, PublicKey>,
    listening_since: Option<Instant>,
}

impl State {
    fn get_time(&self) -> Duration {
        (self.listening_since).map_or(Duration::ZERO, |since| since.elapsed())
    }

    /// Returns the index of the last entry that needs a witness, unless the replica has stopped.
    fn update_monitor(&mut self, log: &EditionLog) -> Option<u64> {
        let replica = &log.replica;
        let (history, last_change_index) = replica.get_history()?;
        self.monitor
            .update_stolen_keys(|key| replica.is_key_stolen(&key.0));
        self.monitor.set_committed_serial(get_committed_serial(log));
        self.monitor.update_history(history);
        if log.reader.get_command_version() >= DIGEST_COMMAND_VERSION {
            self.monitor.enable_digests();
        }
        Some(last_change_index)
    }
}

/// Without a pinned registry key, only the keys of `manifest` count.
fn load_edition(manifest: Arc<Manifest>, registry_keys_path: &Path) -> WitnessEdition {
    WitnessEdition {
        header: None,
        registry_keys: RegistryKeys::load(registry_keys_path).ok(),
        manifest,
    }
}

fn get_committed_serial(log: &EditionLog) -> u64 {
    log.reader.get_edition_head().map_or(0, |head| head.serial)
}

impl WitnessLinks {
    pub fn new(
        node_key: &SigningKey,
        key_file: &Path,
        manifest: watch::Receiver<Arc<Manifest>>,
    ) -> Self {
        let registry_keys_path = RegistryKeys::get_path(key_file);
        let edition = load_edition(manifest.borrow().clone(), &registry_keys_path);
        Self {
            state: Mutex::new(State {
                monitor: WitnessMonitor::new(node_key.clone(), edition),
                links: HashMap::new(),
                peers: HashMap::new(),
                listening_since: None,
            }),
            manifest,
            registry_keys_path,
            claim_received: Notify::new(),
        }
    }

    /// Observes an event of an accepted link, and returns it unless it is a witness's message.
    pub fn filter_event(&self, event: LinkEvent) -> Option<LinkEvent> {
        match &event {
            LinkEvent::Connected(link) => {
                let (peer, mut state) = (PublicKey(link.get_peer_key()), self.lock_state());
                if (state.links.get(&peer)).is_none_or(|other| other.get_id() < link.get_id()) {
                    if let Some(previous) = state.links.insert(peer, link.clone()) {
                        state.peers.remove(&previous.get_id());
                    }
                    state.peers.insert(link.get_id(), peer);
                    (state.monitor).handle_connect(peer, link.get_version() >= LinkVersion::V4);
                }
            }
            LinkEvent::Disconnected(link_id) => {
                let mut state = self.lock_state();
                if let Some(peer) = state.peers.remove(link_id) {
                    state.links.remove(&peer);
                    state.monitor.handle_disconnect(&peer);
                }
            }
            LinkEvent::Frame(link_id, frame) => {
                if let Some(message) = WitnessMessage::decode_frame(frame) {
                    let mut state = self.lock_current_state();
                    let peer = *state.peers.get(link_id)?;
                    state.monitor.handle_message(peer, message);
                    if state.monitor.has_claims() {
                        self.claim_received.notify_one();
                    }
                    return None;
                }
            }
        }
        Some(event)
    }

    /// Call it once the listener accepts links. Returns the cause for which the gateway has to stop.
    pub async fn run(self: Arc<Self>, log: Arc<EditionLog>) -> String {
        {
            let (mut state, digests) = (self.lock_state(), log.replica.get_entry_digests());
            (state.monitor).set_digest_source(Box::new(move |history, index| {
                digests.find_digest(history, index)
            }));
            state.listening_since = Some(Instant::now());
        }
        let send_checkpoints = async {
            let mut ticker = create_ticker(CHECKPOINT_INTERVAL);
            loop {
                let Some(last_change_index) = self.send_checkpoint(&log) else {
                    ticker.tick().await;
                    continue;
                };
                let wait_for_change = async {
                    tokio::time::sleep(MIN_CHECKPOINT_INTERVAL).await;
                    log.replica.wait_for_change(last_change_index).await;
                };
                tokio::select! {
                    _ = ticker.tick() => {}
                    () = wait_for_change => {}
                }
            }
        };
        tokio::select! {
            never = send_checkpoints => never,
            cause = self.check_claims(&log) => cause,
        }
    }

    /// If this gateway leads, returns the index of the last entry that needs a witness.
    fn send_checkpoint(&self, log: &EditionLog) -> Option<u64> {
        let replica = &log.replica;
        let is_leading = replica.watch_status().borrow().leading_term.is_some();
        let mut state = self.lock_current_state();
        let last_change_index = state.update_monitor(log)?;
        state
            .monitor
            .get_edition_mut()
            .header
            .clone_from(&log.load_state.borrow().header);
        let serial = get_committed_serial(log);
        let now = state.get_time();
        if !is_leading {
            return None;
        }
        if let Some((recipients, message)) =
            state
                .monitor
                .poll_checkpoint(now, last_change_index, serial)
        {
            let frame = message.encode_frame();
            for link in recipients.iter().filter_map(|key| state.links.get(key)) {
                // A failure ends the link, and the next one gets a checkpoint too.
                let _ = link.send(frame.clone());
            }
        }
        Some(last_change_index)
    }

    async fn check_claims(&self, log: &EditionLog) -> String {
        let replica = &log.replica;
        let mut status = replica.watch_status();
        loop {
            if !self.lock_state().monitor.has_claims() {
                self.claim_received.notified().await;
            }
            // Without a leader, this gateway serves nothing.
            let _ = status
                .wait_for(|status| status.leader_index.is_some())
                .await;
            let claims = self.lock_state().monitor.list_claims();
            if log.read_barrier().await.is_err() {
                tokio::time::sleep(CHECKPOINT_INTERVAL).await;
                continue;
            }
            let mut state = self.lock_current_state();
            if state.update_monitor(log).is_some()
                && let Err(cause) = state.monitor.check_claims(&claims)
            {
                return cause;
            }
        }
    }

    /// For a restore: accepts links on `listen` until all witnesses have reported, or [`WITNESS_TIMEOUT`].
    pub async fn collect_reports(
        &self,
        node_key: &SigningKey,
        listen: SocketAddr,
    ) -> io::Result<()> {
        frostproof_node::raise_open_file_limit()?;
        let (sender, mut events) = mpsc::channel(EVENT_CHANNEL_CAPACITY);
        let options = LinkOptions {
            max_frame_bytes: MAX_FRAME_BYTES,
            ..LinkOptions::default()
        };
        let authorizer = create_authorizer(self.manifest.clone());
        let listener =
            spawn_listener(Identity::new(node_key), listen, authorizer, options, sender).await?;
        let deadline = Instant::now() + WITNESS_TIMEOUT;
        while !self.lock_state().monitor.have_all_reported()
            && Instant::now() < deadline
            && let Ok(Some(event)) = timeout_at(deadline, events.recv()).await
        {
            self.filter_event(event);
        }
        drop(events);
        listener.stop_and_wait().await;
        Ok(())
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }

    /// Like `lock_state`, with the edition in force.
    fn lock_current_state(&self) -> MutexGuard<'_, State> {
        let mut state = self.lock_state();
        let (edition, manifest) = (
            state.monitor.get_edition_mut(),
            self.manifest.borrow().clone(),
        );
        if !Arc::ptr_eq(&edition.manifest, &manifest) {
            *edition = load_edition(manifest, &self.registry_keys_path);
        }
        state
    }
}

impl fmt::Debug for WitnessLinks {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("WitnessLinks")
    }
}

impl Witnesses for WitnessLinks {
    fn check_cold_start(&self, history: &History, serial: u64) -> Result<(), WitnessObjection> {
        let state = self.lock_state();
        state
            .monitor
            .check_cold_start(state.get_time(), history, serial)
    }

    fn check_edition_reports(&self) -> Result<(), String> {
        self.lock_state().monitor.check_edition_reports()
    }

    fn get_reported_incarnation(&self) -> Result<u64, String> {
        self.lock_state().monitor.get_reported_incarnation()
    }

    fn has_member_checkpoints(&self) -> bool {
        self.lock_state().monitor.has_member_checkpoints()
    }

    fn is_witnessed(&self, history: &History, index: u64) -> bool {
        self.lock_state().monitor.is_witnessed(history, index)
    }
}
