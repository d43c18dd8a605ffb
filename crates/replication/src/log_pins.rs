//! Keeps the entries after a snapshot until its receiver has them. Otherwise a transfer that outlasts
//! `max_log_bytes` would be followed by another one, forever.
//!
//! The receiver pins the log of every peer, since any of them may lead when the transfer ends.

use std::collections::HashMap;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use crate::membership::PublicKey;
use crate::peer_table::PeerTable;
use crate::rpc::{Request, Response};
use crate::storage::Storage;
use crate::types::get_next_index;

const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
/// A pin outlasts a reconnection or an election.
const LEASE: Duration = RENEWAL_INTERVAL.saturating_mul(30);

#[derive(Default)]
pub(crate) struct LogPins {
    /// The first index that each peer needs, and the end of its lease.
    granted: Mutex<HashMap<PublicKey, (u64, Instant)>>,
    /// The index after the snapshot that this replica receives, until it has caught up.
    pub requested: watch::Sender<Option<u64>>,
}

impl LogPins {
    pub fn grant_pin(&self, peer_key: PublicKey, first_index: u64, now: Instant) {
        (self.granted.lock()).insert(peer_key, (first_index, now + LEASE));
    }

    /// Returns the lowest pinned index whose entries take no more than the space that is still spare.
    /// So a peer that never catches up cannot fill the disk.
    pub fn find_pinned_index(
        &self,
        get_size_bytes: impl Fn(u64) -> u64,
        get_spare_bytes: impl Fn() -> u64,
        now: Instant,
    ) -> Option<u64> {
        let mut granted = self.granted.lock();
        granted.retain(|_, (_, expires_at)| now < *expires_at);
        (granted.values().map(|(index, _)| *index))
            .filter(|index| get_size_bytes(*index) <= get_spare_bytes())
            .min()
    }
}

pub(crate) fn answer_pin(storage: &Storage, peer_key: PublicKey, first_index: u64) -> Response {
    (storage.log_pins).grant_pin(peer_key, first_index, Instant::now());
    Response::PinnedBytes(storage.log.lock_index().get_suffix_bytes(first_index))
}

/// Renews this replica's pins until the peers would keep the entries anyway. Never returns.
pub(crate) async fn renew_pins(storage: &Storage, peers: &PeerTable, retained_log_bytes: u64) {
    let requested = &storage.log_pins.requested;
    let mut changes = requested.subscribe();
    loop {
        let Some(snapshot_end) = *changes.borrow_and_update() else {
            let _ = changes.changed().await;
            continue;
        };
        let applied_end = get_next_index(storage.applier.get_applied_log_id());
        let first_index = snapshot_end.max(applied_end);
        let calls = (peers.list_clients().into_iter())
            .filter(|peer| peer.control.get_feature_version() >= 4)
            .map(|peer| async move {
                let call = (peer.control).call_on_current_link(Request::PinLog { first_index });
                match timeout(LEASE / 3, call).await {
                    Ok(Ok(Response::PinnedBytes(size_bytes))) => Some(size_bytes),
                    _ => None,
                }
            });
        let lag_bytes = join_all(calls).await.into_iter().flatten().max();
        let has_caught_up = applied_end >= snapshot_end
            && lag_bytes.is_some_and(|lag_bytes| lag_bytes <= retained_log_bytes);
        if has_caught_up || storage.check_free_space().is_err() {
            requested.send_if_modified(|end| end.take_if(|end| *end == snapshot_end).is_some());
        }
        let _ = timeout(RENEWAL_INTERVAL, changes.changed()).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pin_holds_within_its_lease_and_the_spare_disk() {
        let (pins, now) = (LogPins::default(), Instant::now());
        pins.grant_pin([1; 32], 10, now);
        pins.grant_pin([2; 32], 60, now + LEASE / 2);
        let find_index =
            |spare_bytes, now| pins.find_pinned_index(|index| 100 - index, || spare_bytes, now);
        assert_eq!(find_index(90, now), Some(10));
        assert_eq!(find_index(89, now), Some(60));
        assert_eq!(find_index(39, now), None);
        assert_eq!(find_index(90, now + LEASE), Some(60));
        assert_eq!(find_index(90, now + 2 * LEASE), None);
    }
}
