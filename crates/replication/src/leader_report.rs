//! Passes the leader's latest report to the followers, outside the log and without a guarantee.

use std::sync::Arc;

use bytes::Bytes;
use tokio::sync::watch;

use crate::membership::PublicKey;
use crate::peer_table::PeerTable;
use crate::rpc::Request;
use crate::status::Status;

pub(crate) struct LeaderReports {
    /// The last report that this replica published or received.
    pub latest: watch::Sender<Bytes>,
    pub peers: Arc<PeerTable>,
    pub status: watch::Receiver<Status>,
}

impl LeaderReports {
    /// Ignores a sender that does not lead.
    pub fn receive_report(&self, sender_key: &PublicKey, report: Bytes) {
        let node_id = self.peers.find_node_id(sender_key);
        if node_id.is_some() && self.status.borrow().leader_index == node_id {
            self.latest.send_replace(report);
        }
    }

    /// Sends each report that is published while this replica leads. Never returns.
    pub async fn broadcast_reports(&self) {
        let mut reports = self.latest.subscribe();
        while reports.changed().await.is_ok() {
            if self.status.borrow().leading_term.is_none() {
                continue;
            }
            let report = reports.borrow_and_update().clone();
            for (_, peer) in self.peers.list_members() {
                peer.data
                    .try_send_notification(&Request::LeaderReport(report.clone()));
            }
        }
    }
}
