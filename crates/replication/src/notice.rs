//! Tells a member that refuses this replica's key that the membership has changed.
//!
//! A replica that has missed an addition, or was rolled back to before it, knows none of the added
//! keys. So a notice is sent under a key that every replica derives from the incarnation. Former
//! replicas know that key too, so a notice never makes its receiver trust anyone.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use frostproof_transport::LinkEvent;
use futures::future::join_all;
use tokio::sync::watch;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use crate::Error;
use crate::fork::{get_removed_learner_ids, record_fork};
use crate::membership::{Membership, PublicKey};
use crate::peer_table::{PeerTable, derive_notice_key};
use crate::probe::Prober;
use crate::rpc::messages::{NOTIFICATION_ID, decode_frame, encode_frame};
use crate::rpc::{PeerClient, PeerDialer, Request, Response};
use crate::status::Status;

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
const REPEAT_INTERVAL: Duration = Duration::from_millis(200);
const MAX_NOTICE_BYTES: usize = 16 << 10;
const MAX_UNAUTHENTICATED_NOTICE_COUNT: usize = 8;
/// Covers the longest supported round trip, and a peer that hangs delays the caller by no more.
const QUERY_TIMEOUT: Duration = Duration::from_secs(2);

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

/// The last notice of each sender, so that a forged serial hides no other sender's notice.
#[derive(Clone, Debug, Default)]
pub struct ReceivedNotices {
    /// The responses to `GetNotice`, by the member's key. No other key can replace one.
    authenticated: BTreeMap<PublicKey, MembershipNotice>,
    /// Those sent under the notice key, one for each `sender_name`, oldest first.
    unauthenticated: VecDeque<MembershipNotice>,
}

impl ReceivedNotices {
    /// Yields the authenticated notices first.
    pub fn iter(&self) -> impl Iterator<Item = &MembershipNotice> {
        self.authenticated.values().chain(&self.unauthenticated)
    }

    /// Returns whether `notice` is new.
    fn insert(&mut self, sender_key: Option<PublicKey>, notice: &MembershipNotice) -> bool {
        if let Some(key) = sender_key {
            return self.authenticated.insert(key, notice.clone()).as_ref() != Some(notice);
        }
        if self.unauthenticated.contains(notice) {
            return false;
        }
        (self.unauthenticated).retain(|held| held.sender_name != notice.sender_name);
        if self.unauthenticated.len() == MAX_UNAUTHENTICATED_NOTICE_COUNT {
            self.unauthenticated.pop_front();
        }
        self.unauthenticated.push_back(notice.clone());
        true
    }
}

pub(crate) struct Notices {
    prober: Arc<Prober>,
    status: watch::Receiver<Status>,
    /// Sent with this replica's notices.
    pub payload: watch::Sender<Bytes>,
    pub received: watch::Sender<ReceivedNotices>,
    /// Of the notices that can show a rollback of this replica, that with the highest serial, or serial 0.
    rollback_notice: watch::Sender<MembershipNotice>,
}

impl Notices {
    pub fn new(prober: Arc<Prober>, status: watch::Receiver<Status>) -> Self {
        Self {
            prober,
            status,
            payload: watch::Sender::default(),
            received: watch::Sender::default(),
            rollback_notice: watch::Sender::default(),
        }
    }

    pub fn build_notice(&self) -> MembershipNotice {
        let membership = self.prober.peers.get_membership();
        MembershipNotice {
            sender_name: self.prober.peers.own_name.clone(),
            serial: membership.serial,
            voter_sets: membership.voter_sets.clone(),
            configured_serial: self.prober.peers.configured.borrow().serial,
            payload: self.payload.borrow().clone(),
        }
    }

    pub fn receive_notice(&self, frame: &[u8]) {
        if frame.len() <= MAX_NOTICE_BYTES
            && let Ok((_, notice)) = decode_frame(frame)
        {
            self.store_notice(None, notice);
        }
    }

    /// `sender_key` is `None` for the notice key. A superseded notice hides no evidence of a rollback.
    fn store_notice(&self, sender_key: Option<PublicKey>, notice: MembershipNotice) {
        (self.received).send_if_modified(|notices| notices.insert(sender_key, &notice));
        let held_serial = self.find_later_notice().map_or(0, |held| held.serial);
        if notice.serial >= held_serial
            && !self.is_superseded(&notice)
            && notice != *self.rollback_notice.borrow()
        {
            self.rollback_notice.send_replace(notice);
        }
    }

    fn is_superseded(&self, notice: &MembershipNotice) -> bool {
        (self.prober.storage.get_membership())
            .is_some_and(|own| notice.is_superseded(&own, &get_removed_learner_ids(&self.prober)))
    }

    /// Asks for notices, since no peer sends one beside a working link: the leader while the log has a later
    /// serial than the configured list, and each member that this list removes, since a later one may
    /// have been published there. Never returns.
    pub async fn fetch_notices(&self) {
        loop {
            tokio::time::sleep(REPEAT_INTERVAL).await;
            let configured = self.prober.peers.configured.borrow().clone();
            let is_outdated = configured.serial < self.prober.peers.get_membership().serial;
            let leader_index = self.status.borrow().leader_index;
            let mut members = self.prober.peers.list_members();
            members.retain(|(index, client)| {
                let key = client.public_key;
                let is_removed = configured.peers.iter().all(|peer| peer.public_key != key);
                is_removed || (is_outdated && leader_index == Some(*index))
            });
            join_all(members.iter().map(|(_, client)| async {
                if let Some(notice) = request_notice(&self.prober.peers, client).await {
                    self.store_notice(Some(client.public_key), notice);
                }
            }))
            .await;
        }
    }

    /// Returns a notice of a serial above those of this replica's log and configuration, unless it is superseded.
    pub fn find_later_notice(&self) -> Option<MembershipNotice> {
        let stored_serial =
            (self.prober.storage.get_membership()).map_or(0, |membership| membership.serial);
        let known_serial = stored_serial.max(self.prober.peers.configured.borrow().serial);
        let notice = self.rollback_notice.borrow().clone();
        (notice.serial > known_serial && !self.is_superseded(&notice)).then_some(notice)
    }

    /// Only a sole voter can have created a later membership, so a notice of one shows its rollback.
    pub async fn wait_for_rollback_notice(&self) -> Error {
        let mut notices = self.rollback_notice.subscribe();
        loop {
            if let Some(notice) = self
                .find_later_notice()
                .filter(|_| self.prober.is_sole_voter())
            {
                return record_fork(&self.prober, notice.sender_name).await;
            }
            let _ = notices.changed().await;
        }
    }

    /// Sends notices to each member to which this replica has no link. Never returns.
    pub async fn send_notices(&self) {
        let notice = watch::Sender::new(MembershipNotice::default());
        let mut tasks = BTreeMap::new();
        loop {
            tokio::time::sleep(CHECK_INTERVAL).await;
            let Some(incarnation) = self.prober.peers.dialer.get_incarnation() else {
                continue;
            };
            notice.send_replace(self.build_notice());
            let mut previous_tasks = std::mem::take(&mut tasks);
            for (_, client) in self.prober.peers.list_members() {
                let key = client.public_key;
                if client.data.is_connected() || self.prober.peers.dialer.is_revoked(&key) {
                    continue;
                }
                let task = previous_tasks.remove(&key).unwrap_or_else(|| {
                    AbortOnDropHandle::new(tokio::spawn(repeat_notice(
                        (self.prober.peers.dialer).with_key(&derive_notice_key(incarnation)),
                        key,
                        client.watch_addresses(),
                        notice.subscribe(),
                    )))
                });
                tasks.insert(key, task);
            }
        }
    }
}

/// Returns the key and the notice of each member that responds within [`QUERY_TIMEOUT`].
pub(crate) async fn query_notices(peers: &PeerTable) -> Vec<(PublicKey, MembershipNotice)> {
    let queries = (peers.list_members().into_iter()).map(async |(_, client)| {
        let response = timeout(QUERY_TIMEOUT, request_notice(peers, &client)).await;
        Some((client.public_key, response.ok()??))
    });
    join_all(queries).await.into_iter().flatten().collect()
}

async fn request_notice(peers: &PeerTable, client: &PeerClient) -> Option<MembershipNotice> {
    if !client.data.is_connected() || peers.dialer.is_revoked(&client.public_key) {
        return None;
    }
    match client.call(Request::GetNotice).await {
        Ok(Response::Notice(notice)) => Some(notice),
        _ => None,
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
    fn forged_notices_are_bounded_and_hide_no_other_sender() {
        let create_notice = |sender_name: &str, serial| MembershipNotice {
            sender_name: sender_name.to_owned(),
            serial,
            ..MembershipNotice::default()
        };
        let mut notices = ReceivedNotices::default();
        let [response, repeated] = [2, 3].map(|serial| create_notice("honest", serial));
        assert!(notices.insert(Some([1; 32]), &response));
        for name in (0..100)
            .map(|index| index.to_string())
            .chain(["honest".into()])
        {
            notices.insert(None, &create_notice(&name, 1000));
        }
        assert!(notices.insert(None, &repeated));
        notices.insert(Some([2; 32]), &create_notice("honest", 1000));
        notices.insert(None, &create_notice("stolen", 1001));
        assert!(!notices.insert(Some([1; 32]), &response) && !notices.insert(None, &repeated));
        assert_eq!(notices.iter().count(), 2 + MAX_UNAUTHENTICATED_NOTICE_COUNT);
    }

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
