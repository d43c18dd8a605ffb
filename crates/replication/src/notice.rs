//! Tells a member that refuses this replica's key that the membership has changed.
//!
//! A replica that has missed an addition, or was rolled back to before it, knows none of the added
//! keys. So a notice is sent under a key that every replica derives from the incarnation. Former
//! replicas know that key too, so a notice never makes its receiver trust anyone.

use std::collections::BTreeMap;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use ed25519_dalek::SigningKey;
use frostproof_transport::LinkEvent;
use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;

use crate::Error;
use crate::fork::record_fork;
use crate::membership::PublicKey;
use crate::node::Node;
use crate::rpc::messages::{NOTIFICATION_ID, decode_frame, encode_frame};
use crate::rpc::{PeerDialer, Request, Response};

const KEY_TAG: &[u8; 16] = b"frostproof/notif";
const CHECK_INTERVAL: Duration = Duration::from_millis(100);
const REPEAT_INTERVAL: Duration = Duration::from_millis(200);
const MAX_NOTICE_BYTES: usize = 16 << 10;

/// The unverified claim of a replica whose log lists the receiver as a member.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MembershipNotice {
    pub sender_name: String,
    /// The `peers_serial` in the sender's log.
    pub serial: u64,
    /// What the sender has passed to `Replica::set_notice_payload`.
    pub payload: Bytes,
}

impl MembershipNotice {
    pub(crate) fn describe_rollback(&self) -> String {
        format!(
            "it reports that the cluster has other replicas since serial {}, so this replica's data directory and list of replicas are both out of date",
            self.serial
        )
    }
}

pub(crate) fn derive_notice_key(incarnation: u128) -> SigningKey {
    let mut seed = [0; 32];
    seed[..16].copy_from_slice(KEY_TAG);
    seed[16..].copy_from_slice(&incarnation.to_le_bytes());
    SigningKey::from_bytes(&seed)
}

pub(crate) fn build_notice(node: &Node) -> MembershipNotice {
    MembershipNotice {
        sender_name: node.config.peers[node.config.node_index].name.clone(),
        serial: node.peers.get_membership().serial,
        payload: node.notice_payload.borrow().clone(),
    }
}

pub(crate) fn receive_notice(node: &Node, frame: &[u8]) {
    if frame.len() <= MAX_NOTICE_BYTES
        && let Ok((_, notice)) = decode_frame(frame)
    {
        store_notice(node, notice);
    }
}

/// Keeps the notice with the highest serial.
fn store_notice(node: &Node, notice: MembershipNotice) {
    node.received_notice.send_if_modified(|held| {
        let is_new = notice.serial >= held.serial && notice != *held;
        if is_new {
            *held = notice;
        }
        is_new
    });
}

/// Asks the leader for its notice while the log has a later serial than the configured list, since no
/// peer sends one beside a working link. Never returns.
pub(crate) async fn fetch_notices(node: &Node) {
    loop {
        tokio::time::sleep(REPEAT_INTERVAL).await;
        let configured_serial = node.peers.configured.borrow().serial;
        let leader_index = node.status.borrow().leader_index;
        if configured_serial < node.peers.get_membership().serial
            && let Some(leader) = leader_index.and_then(|index| node.peers.get_member(index))
            && leader.get_feature_version() >= 3
            && let Ok(Response::Notice(notice)) = leader.call(Request::GetNotice).await
        {
            store_notice(node, notice);
        }
    }
}

/// Returns a notice of a serial above those of this replica's log and configuration.
pub(crate) fn find_later_notice(node: &Node) -> Option<MembershipNotice> {
    let stored_serial = (node.storage.get_membership()).map_or(0, |membership| membership.serial);
    let known_serial = stored_serial.max(node.peers.configured.borrow().serial);
    Some(node.received_notice.borrow().clone()).filter(|notice| notice.serial > known_serial)
}

/// Only a sole voter can have created a later membership, so a notice of one shows its rollback.
pub(crate) async fn wait_for_rollback_notice(node: &Node) -> Error {
    let mut notices = node.received_notice.subscribe();
    loop {
        if let Some(notice) = find_later_notice(node).filter(|_| node.is_sole_voter()) {
            return record_fork(node, notice.sender_name).await;
        }
        let _ = notices.changed().await;
    }
}

/// Sends notices to each member to which this replica has no link. Never returns.
pub(crate) async fn send_notices(node: &Node) {
    let notice = watch::Sender::new(MembershipNotice::default());
    let mut tasks = BTreeMap::new();
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        let Some(incarnation) = node.peers.dialer.get_incarnation() else {
            continue;
        };
        notice.send_replace(build_notice(node));
        let mut previous_tasks = std::mem::take(&mut tasks);
        for (_, client) in node.peers.list_members() {
            let key = client.public_key;
            if client.data.is_connected() || node.peers.dialer.is_revoked(&key) {
                continue;
            }
            let task = previous_tasks.remove(&key).unwrap_or_else(|| {
                AbortOnDropHandle::new(tokio::spawn(repeat_notice(
                    (node.peers.dialer).with_key(&derive_notice_key(incarnation)),
                    key,
                    client.watch_addresses(),
                    notice.subscribe(),
                )))
            });
            tasks.insert(key, task);
        }
    }
}

/// The receiver closes each link after its first frame.
async fn repeat_notice(
    dialer: PeerDialer,
    peer_key: PublicKey,
    addresses: watch::Receiver<Vec<String>>,
    notice: watch::Receiver<MembershipNotice>,
) {
    loop {
        let (task, mut events) = dialer.spawn_dialer(peer_key, addresses.clone());
        if let Some(LinkEvent::Connected(link)) = events.recv().await {
            let _ = link.send(encode_frame(NOTIFICATION_ID, &*notice.borrow()));
            events.recv().await;
        }
        drop(task);
        tokio::time::sleep(REPEAT_INTERVAL).await;
    }
}
