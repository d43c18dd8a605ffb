//! Replaces a state that cannot apply its next entry with a peer's snapshot.
//!
//! The old state stays until the new one is durable, and the log keeps its entries after the snapshot.
//! So the replica forgets neither a vote nor an entry that it has acknowledged.
//!
//! Only the boot gate can install it, and the replica does not vote there. So a running replica first
//! downloads the snapshot as a trial, and a gate whose download fails opens with the old state.

use std::io;

use bytes::Bytes;
use tokio::time::timeout;

use super::history::compare_histories;
use crate::applier::AppliedState;
use crate::blocking::run_blocking;
use crate::probe::{PROBE_TIMEOUT, Prober};
use crate::repair::read_peer_value;
use crate::rpc::PeerClient;
use crate::snapshot_space::DownloadPurpose;
use crate::snapshot_transfer::download_snapshot;
use crate::state_machine::SnapshotSink;
use crate::storage::Storage;

/// Returns whether `peer` has a value for `key`, and continues this replica's history.
async fn can_supply_state(prober: &Prober, peer: &PeerClient, key: Bytes) -> bool {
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

/// Tries each member that can supply the state. A failure leaves the old state intact, so not even one
/// of the disk stops the replica. Returns the causes.
pub(super) async fn download_state(
    prober: &Prober,
    key: Bytes,
    purpose: DownloadPurpose,
    report_source: impl Fn(&PeerClient),
) -> Result<(AppliedState, Box<dyn SnapshotSink>), String> {
    let mut causes = Vec::new();
    for (_, peer) in prober.peers.list_members() {
        if can_supply_state(prober, &peer, key.clone()).await {
            report_source(&peer);
            match download_snapshot(&prober.storage, &prober.peers.dialer, &peer, purpose).await {
                Ok(snapshot) => return Ok(snapshot),
                Err(error) => causes.push(format!("copying from {}: {error}", peer.name)),
            }
        }
    }
    Err(match causes.is_empty() {
        true => "no peer with a later state answers".to_owned(),
        false => causes.join("; "),
    })
}

pub(super) async fn install_state(
    storage: &Storage,
    state: AppliedState,
    sink: Box<dyn SnapshotSink>,
) -> io::Result<()> {
    // A repair may have arrived just before the restart.
    if Some(state.log_id) > storage.applier.get_applied_log_id() {
        (storage.applier.install_snapshot(sink, Some(state.log_id))).await?;
        storage.align_log().await?;
    }
    Ok(())
}

/// See [`Replica::prepare_state_replacement`](crate::Replica::prepare_state_replacement).
pub(crate) async fn prepare_replacement(prober: &Prober, key: Bytes) -> Result<(), String> {
    // The boot gate itself waits in `apply`. It will not after the restart, even if the download fails.
    if prober.raft.get().is_none() {
        return Ok(());
    }
    let snapshot = download_state(prober, key, DownloadPurpose::Trial, |_| ()).await?;
    let remove_snapshot = move || {
        drop(snapshot);
        Ok(())
    };
    (run_blocking(remove_snapshot).await).map_err(|error| error.to_string())
}
