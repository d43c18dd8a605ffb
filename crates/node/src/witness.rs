//! A signer's or coordinator's part in detecting a rollback of the gateways: it stores their
//! checkpoints, and reports them. No state machine sees this traffic, and no signature waits for it.

use std::{
    collections::BTreeMap,
    path::Path,
    sync::{Arc, Mutex, MutexGuard},
    time::{Duration, Instant},
};

use frostproof_protocol::{
    PublicKey,
    wire::{CheckpointRecord, CheckpointSet, WitnessMessage},
};
use frostproof_transport::{Link, LinkEvent, LinkId, LinkVersion};
use tokio::task::spawn_blocking;

use crate::checkpoint_files::CheckpointFiles;

/// A coordinator gets a checkpoint for each change, and reports the latest from memory.
const MIN_WRITE_INTERVAL: Duration = Duration::from_millis(100);

pub struct Witness(Arc<Mutex<State>>);

struct State {
    checkpoints: CheckpointSet,
    /// `None` during a write, and until the next may start.
    files: Option<CheckpointFiles>,
    gateway_links: BTreeMap<LinkId, Link>,
    /// What to send once `checkpoints` is durable.
    confirmations: BTreeMap<LinkId, WitnessMessage>,
}

impl Witness {
    /// Blocks.
    pub fn open(data_dir: &Path) -> Self {
        let (files, checkpoints) = CheckpointFiles::open(data_dir);
        Self(Arc::new(Mutex::new(State {
            checkpoints,
            files: Some(files),
            gateway_links: BTreeMap::new(),
            confirmations: BTreeMap::new(),
        })))
    }

    /// Observes an event of a dialed link, and returns it unless it is a checkpoint.
    pub fn filter_event(
        &self,
        event: LinkEvent,
        is_gateway: impl FnOnce(&PublicKey) -> bool,
    ) -> Option<LinkEvent> {
        match &event {
            LinkEvent::Connected(link) => {
                if link.get_version() >= LinkVersion::V4
                    && is_gateway(&PublicKey(link.get_peer_key()))
                {
                    let mut state = lock_state(&self.0);
                    // A failure ends the link, and the next one starts with a report too.
                    let _ = link.send(state.checkpoints.build_report().encode_frame());
                    state.gateway_links.insert(link.get_id(), link.clone());
                }
            }
            LinkEvent::Disconnected(link_id) => {
                let mut state = lock_state(&self.0);
                state.gateway_links.remove(link_id);
                state.confirmations.remove(link_id);
            }
            LinkEvent::Frame(link_id, frame) => {
                if let Some(WitnessMessage::Store(record)) = WitnessMessage::decode_frame(frame) {
                    self.store_record(*link_id, *record);
                    return None;
                }
            }
        }
        Some(event)
    }

    fn store_record(&self, link_id: LinkId, record: CheckpointRecord) {
        let mut state = lock_state(&self.0);
        if (state.gateway_links.get(&link_id)).map(Link::get_peer_key) != Some(record.gateway_key.0)
        {
            return;
        }
        (state.confirmations).insert(link_id, record.build_confirmation());
        if state.checkpoints.insert_record(record) {
            let report = state.checkpoints.build_report().encode_frame();
            for link in state.gateway_links.values() {
                let _ = link.send(report.clone());
            }
        }
        if let Some(files) = state.files.take() {
            let shared = self.0.clone();
            spawn_blocking(move || write_checkpoints(&shared, files));
        }
    }
}

/// One write covers all checkpoints that have arrived since the previous one. The leader repeats a
/// checkpoint that is not confirmed.
fn write_checkpoints(shared: &Mutex<State>, mut files: CheckpointFiles) {
    let mut state = lock_state(shared);
    while !state.confirmations.is_empty() {
        let confirmations = std::mem::take(&mut state.confirmations);
        let checkpoints = state.checkpoints.clone();
        drop(state);
        let started_at = Instant::now();
        let result = files.write_checkpoints(&checkpoints);
        if let Err(error) = &result {
            tracing::warn!(%error, "cannot store a checkpoint in data_dir");
        }
        state = lock_state(shared);
        for (link_id, message) in confirmations.iter().filter(|_| result.is_ok()) {
            if let Some(link) = state.gateway_links.get(link_id) {
                let _ = link.send(message.encode_frame());
            }
        }
        drop(state);
        std::thread::sleep(MIN_WRITE_INTERVAL.saturating_sub(started_at.elapsed()));
        state = lock_state(shared);
    }
    state.files = Some(files);
}

fn lock_state(state: &Mutex<State>) -> MutexGuard<'_, State> {
    state.lock().expect("no holder panics")
}
