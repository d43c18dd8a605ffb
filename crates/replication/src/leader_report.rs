//! Passes the leader's latest report to the followers, outside the log and without a guarantee.

use futures::future::join_all;
use tokio::time::timeout;

use crate::node::Node;
use crate::rpc::Request;

/// Sends each report that is published while this replica leads. Never returns.
pub(crate) async fn broadcast_reports(node: &Node) {
    let mut reports = node.leader_report.subscribe();
    while reports.changed().await.is_ok() {
        if node.status.borrow().leading_term.is_none() {
            continue;
        }
        let report = reports.borrow_and_update().clone();
        let peers = node.network.0.values();
        let sends = peers.map(|peer| peer.send_notification(Request::LeaderReport(report.clone())));
        // A peer that misses this report gets the next one.
        let _ = timeout(node.config.settings.leader_lease, join_all(sends)).await;
    }
}
