//! Tells every replica that one of them streams a snapshot. That snapshot keeps whatever later
//! commands delete on its replica's disk, so the leader postpones the commands that rewrite the state.

use std::sync::Weak;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::peer_table::PeerTable;
use crate::rpc::Request;
use crate::storage::Storage;

const ANNOUNCEMENT_VERSION: u32 = 5;
const RENEWAL_INTERVAL: Duration = Duration::from_millis(250);
/// Outlasts a reconnection.
const LEASE: Duration = RENEWAL_INTERVAL.saturating_mul(12);

/// The end of the latest lease.
#[derive(Default)]
pub(crate) struct OpenSnapshots(Mutex<Option<Instant>>);

impl OpenSnapshots {
    pub fn renew_lease(&self) {
        *self.0.lock() = Some(Instant::now() + LEASE);
    }

    pub fn is_any_open(&self) -> bool {
        *self.0.lock() > Some(Instant::now())
    }
}

/// Never returns while the replica runs. It keeps neither the files nor the links of a stopped one.
pub(crate) async fn announce_snapshot(storage: Weak<Storage>, peers: Weak<PeerTable>) {
    let renew_leases = || {
        storage.upgrade()?.open_snapshots.renew_lease();
        for (_, peer) in peers.upgrade()?.list_members() {
            if peer.control.get_feature_version() >= ANNOUNCEMENT_VERSION {
                (peer.control).try_send_notification(&Request::AnnounceSnapshot);
            }
        }
        Some(())
    };
    while renew_leases().is_some() {
        sleep(RENEWAL_INTERVAL).await;
    }
}
