//! Tells a member that refuses this replica's key that the membership has changed.
//!
//! A replica that has missed an addition, or was rolled back to before it, knows none of the added
//! keys. So a notice is sent under a key that every replica derives from the incarnation. Former
//! replicas know that key too, so a notice never makes its receiver trust anyone.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use ed25519_dalek::SigningKey;
use frostproof_transport::LinkEvent;
use futures::future::join_all;
use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;

use crate::Error;
use crate::fork::{get_removed_learner_ids, record_fork};
use crate::membership::{Membership, PublicKey};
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
    /// The voters of the same log entry, which may be uncommitted.
    pub voter_sets: Vec<BTreeSet<u64>>,
    /// The `peers_serial` that the sender was configured with last.
    pub configured_serial: u64,
    /// What the sender has passed to `Replica::set_notice_payload`.
    pub payload: Bytes,
}

impl MembershipNotice {
    /// Returns the highest `peers_serial` that the sender knows of.
    pub fn get_latest_serial(&self) -> u64 {
        self.serial.max(self.configured_serial)
    }

    /// Returns whether the sole voter of `own` has removed the voters of this notice. A later serial
    /// of theirs was then never committed.
    fn is_superseded(&self, own: &Membership, removed_learner_ids: &BTreeSet<u64>) -> bool {
        let other = Membership {
            voter_sets: self.voter_sets.clone(),
            ..Membership::default()
        };
        own.has_one_voter()
            && own.supersedes_voters(&other)
            && !own.is_sole_voter_without_promotion(removed_learner_ids, &other)
    }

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
    let membership = node.peers.get_membership();
    MembershipNotice {
        sender_name: node.config.peers[node.config.node_index].name.clone(),
        serial: membership.serial,
        voter_sets: membership.voter_sets.clone(),
        configured_serial: node.peers.configured.borrow().serial,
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

/// Keeps the notices with the highest serials. A superseded one hides no evidence of a rollback.
fn store_notice(node: &Node, notice: MembershipNotice) {
    let replace_if = |channel: &watch::Sender<MembershipNotice>, is_preferred: bool| {
        if is_preferred && notice != *channel.borrow() {
            channel.send_replace(notice.clone());
        }
    };
    let held_serial = node.received_notice.borrow().get_latest_serial();
    replace_if(
        &node.received_notice,
        notice.get_latest_serial() >= held_serial,
    );
    let held_serial = find_later_notice(node).map_or(0, |held| held.serial);
    replace_if(
        &node.rollback_notice,
        notice.serial >= held_serial && !is_superseded(node, &notice),
    );
}

fn is_superseded(node: &Node, notice: &MembershipNotice) -> bool {
    (node.storage.get_membership())
        .is_some_and(|own| notice.is_superseded(&own, &get_removed_learner_ids(node)))
}

/// Asks for notices, since no peer sends one beside a working link: the leader while the log has a later
/// serial than the configured list, and each member that this list removes, since a later one may
/// have been published there. Never returns.
pub(crate) async fn fetch_notices(node: &Node) {
    loop {
        tokio::time::sleep(REPEAT_INTERVAL).await;
        let configured = node.peers.configured.borrow().clone();
        let is_outdated = configured.serial < node.peers.get_membership().serial;
        let leader_index = node.status.borrow().leader_index;
        let mut members = node.peers.list_members();
        members.retain(|(index, client)| {
            let key = client.public_key;
            let is_removed = configured.peers.iter().all(|peer| peer.public_key != key);
            (is_removed || (is_outdated && leader_index == Some(*index)))
                && client.get_feature_version() >= 3
                && !node.peers.dialer.is_revoked(&key)
        });
        join_all(members.iter().map(|(_, client)| async {
            if let Ok(Response::Notice(notice)) = client.call(Request::GetNotice).await {
                store_notice(node, notice);
            }
        }))
        .await;
    }
}

/// Returns a notice of a serial above those of this replica's log and configuration, unless it is superseded.
pub(crate) fn find_later_notice(node: &Node) -> Option<MembershipNotice> {
    let stored_serial = (node.storage.get_membership()).map_or(0, |membership| membership.serial);
    let known_serial = stored_serial.max(node.peers.configured.borrow().serial);
    let notice = node.rollback_notice.borrow().clone();
    (notice.serial > known_serial && !is_superseded(node, &notice)).then_some(notice)
}

/// Only a sole voter can have created a later membership, so a notice of one shows its rollback.
pub(crate) async fn wait_for_rollback_notice(node: &Node) -> Error {
    let mut notices = node.rollback_notice.subscribe();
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Peer;

    #[test]
    fn only_a_notice_of_removed_voters_is_superseded() {
        let peer = Peer {
            name: String::new(),
            address: String::new(),
            public_key: [0; 32],
        };
        let shrunk = Membership {
            next_node_id: 4,
            ..Membership::new(&[peer], 2)
        };
        let is_superseded = |voter_ids: &[u64]| {
            let notice = MembershipNotice {
                voter_sets: Membership::from_voter_ids(voter_ids).voter_sets,
                ..MembershipNotice::default()
            };
            notice.is_superseded(&shrunk, &[3].into())
        };
        assert!(is_superseded(&[0, 1, 2]));
        assert!(!is_superseded(&[0]));
        assert!(!is_superseded(&[0, 1, 3]));
        assert!(!is_superseded(&[0, 1, 4]));
    }
}
