//! Passes the leader's latest report to the followers, outside the log and without a guarantee.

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
        for (_, peer) in node.peers.list_members() {
            peer.data
                .try_send_notification(&Request::LeaderReport(report.clone()));
        }
    }
}
