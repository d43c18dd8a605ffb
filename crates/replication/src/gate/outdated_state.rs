//! Replaces a state that cannot apply its next entry with a peer's snapshot.
//!
//! The old state stays until the new one is durable, and the log keeps its entries after the snapshot.
//! So the replica forgets neither a vote nor an entry that it has acknowledged.

use bytes::Bytes;
use tokio::time::timeout;

use super::history::compare_histories;
use crate::error::CopyError;
use crate::probe::{PROBE_TIMEOUT, Prober};
use crate::repair::read_peer_value;
use crate::rpc::PeerClient;
use crate::snapshot_transfer::download_snapshot;

/// Returns whether `peer` has a value for `key`, and continues this replica's history.
pub(super) async fn can_supply_state(prober: &Prober, peer: &PeerClient, key: Bytes) -> bool {
    if !peer.data.is_connected() {
        return false;
    }
    peer.bulk.wait_for_link(PROBE_TIMEOUT).await;
    if let Ok(Ok(Some(_))) = timeout(PROBE_TIMEOUT, read_peer_value(peer, key)).await
        && let Ok(Some(probe)) = prober.probe_peer(peer).await
    {
        return compare_histories(prober, peer, &probe).await.is_ok();
    }
    false
}

pub(super) async fn replace_state(prober: &Prober, source: &PeerClient) -> Result<(), CopyError> {
    let storage = &prober.storage;
    let (state, sink) = download_snapshot(storage, &prober.peers.dialer, source).await?;
    // A repair may have arrived just before the restart.
    if Some(state.log_id) > storage.applier.get_applied_log_id() {
        (storage.applier.install_snapshot(sink, Some(state.log_id))).await?;
        storage.align_log().await?;
    }
    Ok(())
}
