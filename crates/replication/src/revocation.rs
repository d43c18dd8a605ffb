//! Unsigned reports of revoked keys, for lists without a signed header and for peers of release 0.3.0.
//!
//! A voter that a list removes does not receive that list. With a revoked leader, it could otherwise
//! keep a quorum that never acts on the revocation. A report is never stored.

use std::time::Duration;

use crate::membership::PublicKey;
use crate::peer_table::PeerTable;
use crate::revoked_keys::RevocationReport;
use crate::rpc::{PeerClient, ProbeResponse, Request, Response};

const REPORT_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) fn build_report(peers: &PeerTable) -> RevocationReport {
    let configured_serial = peers.configured.borrow().serial;
    let RevocationReport { serial, mut keys } = peers
        .dialer
        .revoked_keys
        .borrow()
        .build_report(configured_serial);
    keys.retain(|key| peers.find_node_id(key).is_some());
    RevocationReport { serial, keys }
}

/// A restart loses the reports, so a sweep asks for them. Returns false if the peer does not answer.
pub(crate) async fn fetch_report(
    peers: &PeerTable,
    client: &PeerClient,
    own: &ProbeResponse,
    peer: &ProbeResponse,
) -> bool {
    if !own.can_join(peer) && !peer.can_join(own) {
        return true;
    }
    let Ok(Response::Revocations(report)) = client.call(Request::GetRevocations).await else {
        return false;
    };
    if !report.keys.is_empty() {
        receive_report(peers, client.public_key, report);
    }
    true
}

pub(crate) fn receive_report(peers: &PeerTable, sender: PublicKey, report: RevocationReport) {
    if report.serial <= peers.configured.borrow().serial {
        return;
    }
    let serial = report.serial;
    let is_new = (peers.dialer.revoked_keys)
        .send_if_modified(|keys| keys.reports.insert(sender, report.clone()) != Some(report));
    if let Some(client) = peers.find_client(&sender).filter(|_| is_new) {
        let peer = &client.name;
        tracing::warn!(
            peer,
            serial,
            "refusing the keys that a peer's later list revokes"
        );
    }
}

/// Reports the revoked members to the others, and drops outdated reports. Never returns.
pub(crate) async fn exchange_reports(peers: &PeerTable) {
    let revoked_keys = &peers.dialer.revoked_keys;
    loop {
        tokio::time::sleep(REPORT_INTERVAL).await;
        let serial = peers.configured.borrow().serial;
        revoked_keys.send_if_modified(|keys| {
            let previous_count = keys.reports.len();
            keys.reports.retain(|_, report| report.serial > serial);
            keys.reports.len() != previous_count
        });
        let report = build_report(peers);
        if report.keys.is_empty() {
            continue;
        }
        let request = Request::ReportRevocations(report);
        for (_, client) in peers.list_members() {
            client.control.try_send_notification(&request);
        }
    }
}
