//! A signer's or coordinator's part in detecting a rollback of the gateways: it stores their
//! checkpoints, and reports them. No state machine sees this traffic, and no signature waits for it.

use std::{
    collections::BTreeMap,
    mem,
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
/// A signer's checkpoints take at most one part in this many of its disk's time, which its shares wait for.
const SIGNER_SYNC_INTERVAL_FACTOR: u32 = 20;
/// Linux writes a file back after this long anyway.
const MAX_SYNC_INTERVAL: Duration = Duration::from_secs(30);
const CONGESTION_CHECK_INTERVAL: Duration = Duration::from_secs(1);

pub struct Witness(Arc<Mutex<State>>);

struct State {
    checkpoints: CheckpointSet,
    /// `None` during a write, and until the next may start.
    files: Option<CheckpointFiles>,
    /// Set in a signer, whose shares wait for the same disk.
    is_disk_congested: Option<Box<dyn Fn() -> bool + Send>>,
    last_sync_at: Instant,
    /// Until then, checkpoints are written but not synced.
    next_sync_at: Instant,
    has_sync_timer: bool,
    /// `checkpoints` has changed since the last write.
    needs_write: bool,
    gateway_links: BTreeMap<LinkId, Link>,
    /// What to send once `checkpoints` is durable.
    confirmations: BTreeMap<LinkId, WitnessMessage>,
}

impl State {
    /// Otherwise `next_sync_at` is later than `now`.
    fn check_sync_due(&mut self, now: Instant) -> bool {
        if now >= self.next_sync_at
            && now < self.last_sync_at + MAX_SYNC_INTERVAL
            && (self.is_disk_congested.as_ref()).is_some_and(|is_congested| is_congested())
        {
            self.next_sync_at = now + CONGESTION_CHECK_INTERVAL;
        }
        now >= self.next_sync_at
    }

    fn record_sync(&mut self, started_at: Instant) {
        self.last_sync_at = started_at;
        if self.is_disk_congested.is_some() {
            let interval = started_at.elapsed() * SIGNER_SYNC_INTERVAL_FACTOR;
            self.next_sync_at = started_at + interval.min(MAX_SYNC_INTERVAL);
        }
    }
}

impl Witness {
    /// Blocks.
    pub fn open(data_dir: &Path) -> Self {
        let (files, checkpoints) = CheckpointFiles::open(data_dir);
        Self(Arc::new(Mutex::new(State {
            checkpoints,
            files: Some(files),
            is_disk_congested: None,
            last_sync_at: Instant::now(),
            next_sync_at: Instant::now(),
            has_sync_timer: false,
            needs_write: false,
            gateway_links: BTreeMap::new(),
            confirmations: BTreeMap::new(),
        })))
    }

    /// Like [`Self::open`], but syncs rarely while its own syncs are slow, or `is_disk_congested` holds.
    pub fn open_for_signer(
        data_dir: &Path,
        is_disk_congested: impl Fn() -> bool + Send + 'static,
    ) -> Self {
        let witness = Self::open(data_dir);
        lock_state(&witness.0).is_disk_congested = Some(Box::new(is_disk_congested));
        witness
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
        start_write(&self.0, &mut state);
    }
}

fn start_write(shared: &Arc<Mutex<State>>, state: &mut State) {
    state.needs_write = true;
    if let Some(files) = state.files.take() {
        let shared = shared.clone();
        spawn_blocking(move || write_checkpoints(&shared, files));
    }
}

/// One write covers all checkpoints that have arrived since the previous one. The leader repeats a
/// checkpoint that is not confirmed.
fn write_checkpoints(shared: &Arc<Mutex<State>>, mut files: CheckpointFiles) {
    let mut state = lock_state(shared);
    while mem::take(&mut state.needs_write) && !state.confirmations.is_empty() {
        let started_at = Instant::now();
        let is_sync_due = state.check_sync_due(started_at);
        let confirmations = is_sync_due.then(|| mem::take(&mut state.confirmations));
        let checkpoints = state.checkpoints.clone();
        drop(state);
        let result = match is_sync_due {
            true => files.write_checkpoints(&checkpoints),
            false => files.write_unsynced(&checkpoints).map(drop),
        };
        if let Err(error) = &result {
            tracing::warn!(%error, "cannot store a checkpoint in data_dir");
        }
        state = lock_state(shared);
        if is_sync_due {
            state.record_sync(started_at);
        } else if !mem::replace(&mut state.has_sync_timer, true) {
            tokio::spawn(start_write_at(shared.clone(), state.next_sync_at));
        }
        for (link_id, message) in confirmations.iter().flatten().filter(|_| result.is_ok()) {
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

/// A sleeping thread would delay the end of the process.
async fn start_write_at(shared: Arc<Mutex<State>>, deadline: Instant) {
    tokio::time::sleep_until(deadline.into()).await;
    let mut state = lock_state(&shared);
    state.has_sync_timer = false;
    start_write(&shared, &mut state);
}

fn lock_state(state: &Mutex<State>) -> MutexGuard<'_, State> {
    state.lock().expect("no holder panics")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn congested_disk_defers_a_sync_for_a_limited_time() {
        let directory = tempfile::tempdir().unwrap();
        for is_congested in [false, true] {
            let witness = Witness::open_for_signer(directory.path(), move || is_congested);
            let mut state = lock_state(&witness.0);
            let opened_at = state.next_sync_at;
            state.last_sync_at = opened_at;
            assert_eq!(state.check_sync_due(opened_at), !is_congested);
            assert!(state.check_sync_due(opened_at + MAX_SYNC_INTERVAL));
        }
    }
}
