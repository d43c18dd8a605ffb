//! Passes signed headers between replicas, outside the log. A header holds a list of replicas and the
//! stolen keys, and proves them whoever sends it.
//!
//! A stolen leader would not commit its own revocation, and a follower that has missed an addition
//! refuses the key that could send it the log. So each replica sends its members the headers that
//! prove a theft, and that of its committed list. Without a link it uses a *header key*, which every
//! replica derives from the incarnation and which can send nothing else.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use frostproof_transport::LinkEvent;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;

use crate::blocking::run_blocking;
use crate::config::{Header, HeaderVerifier};
use crate::gate_record::GateRecord;
use crate::membership::{PeerList, PublicKey};
use crate::peer_table::{PeerTable, derive_header_key};
use crate::revoked_keys::{RevokedKeys, TheftProof};
use crate::rpc::messages::{NOTIFICATION_ID, SignedHeaders, decode_frame, encode_frame};
use crate::rpc::{PeerClient, PeerDialer, Request, Response};

const SEND_INTERVAL: Duration = Duration::from_millis(100);
/// Each attempt under the header key costs a handshake.
const REDIAL_DELAY: Duration = Duration::from_millis(500);
/// Bounds the signatures that one message makes a replica verify.
const MAX_PROOF_COUNT: usize = 64;
const MAX_FRAME_BYTES: usize = 1 << 20;

#[derive(Debug, Default)]
struct State {
    theft_proofs: Vec<TheftProof>,
    /// The header of the last committed list that had one.
    committed: Option<Bytes>,
    /// The application's headers whose lists may yet be committed.
    offered: Vec<(PeerList, Bytes)>,
    /// The peers' committed headers whose serials are above that of this replica's log.
    received: BTreeMap<Bytes, PeerList>,
}

/// The verified headers of one replica. It holds no file and no link, so any thread may use it.
#[derive(Debug)]
pub(crate) struct HeaderTable {
    verifier: Option<Arc<dyn HeaderVerifier>>,
    revoked_keys: watch::Sender<RevokedKeys>,
    state: Mutex<State>,
}

impl HeaderTable {
    pub fn new(
        verifier: Option<Arc<dyn HeaderVerifier>>,
        revoked_keys: watch::Sender<RevokedKeys>,
        stored_proofs: Vec<TheftProof>,
    ) -> Self {
        let table = Self {
            verifier,
            revoked_keys,
            state: Mutex::default(),
        };
        stored_proofs
            .into_iter()
            .for_each(|proof| table.add_proof(proof));
        table
    }

    /// Blocks.
    pub fn offer_header(&self, signed_header: Bytes) -> Result<(), String> {
        let list = self.verify_header(&signed_header)?;
        let offered = &mut self.state.lock().offered;
        offered.retain(|(other, _)| *other != list);
        offered.push((list, signed_header));
        Ok(())
    }

    /// Revokes the header's stolen keys, and returns its list. Blocks.
    fn verify_header(&self, signed_header: &Bytes) -> Result<PeerList, String> {
        let verifier = self
            .verifier
            .as_ref()
            .ok_or("no header_verifier is configured")?;
        let Header {
            serial,
            peers,
            stolen_keys,
        } = verifier.verify_header(signed_header)?;
        self.add_proof(TheftProof {
            serial,
            stolen_keys,
            signed_header: signed_header.clone(),
        });
        Ok(PeerList { serial, peers })
    }

    fn add_proof(&self, proof: TheftProof) {
        let proofs = &mut self.state.lock().theft_proofs;
        if (self.revoked_keys)
            .send_if_modified(|keys| keys.add_proven_keys(proof.serial, &proof.stolen_keys))
        {
            let keys = Vec::from_iter(proof.stolen_keys.iter().map(hex::encode));
            tracing::warn!(
                serial = proof.serial,
                ?keys,
                "refusing the keys that a signed edition lists as stolen"
            );
            proofs.retain(|other| {
                other
                    .stolen_keys
                    .iter()
                    .any(|key| !proof.stolen_keys.contains(key))
            });
            proofs.push(proof);
        }
    }

    /// Removes what this replica has verified before.
    fn select_new_headers(&self, mut headers: SignedHeaders) -> SignedHeaders {
        let state = self.state.lock();
        headers.theft_proofs.truncate(MAX_PROOF_COUNT);
        (headers.theft_proofs).retain(|header| {
            state
                .theft_proofs
                .iter()
                .all(|proof| proof.signed_header != header)
        });
        (headers.committed).take_if(|header| {
            state.received.contains_key(header) || state.committed.as_ref() == Some(header)
        });
        headers
    }

    /// Blocks. The sender may trust another signing key, so an invalid header is only skipped.
    fn receive_headers(&self, headers: SignedHeaders) {
        let verify = |header: &Bytes| {
            (self.verify_header(header))
                .inspect_err(|cause| tracing::debug!(cause, "ignoring a peer's header"))
                .ok()
        };
        headers
            .theft_proofs
            .iter()
            .for_each(|header| drop(verify(header)));
        if let Some(header) = headers.committed
            && let Some(list) = verify(&header)
        {
            self.state.lock().received.insert(header, list);
        }
    }
}

pub(crate) struct HeaderExchange {
    pub table: Arc<HeaderTable>,
    pub peers: Arc<PeerTable>,
    pub gate: Arc<GateRecord>,
}

impl HeaderExchange {
    pub fn list_headers(&self) -> SignedHeaders {
        let state = self.table.state.lock();
        SignedHeaders {
            committed: state.committed.clone(),
            theft_proofs: (state.theft_proofs.iter())
                .map(|proof| proof.signed_header.clone())
                .collect(),
        }
    }

    pub async fn receive_headers(&self, headers: SignedHeaders) {
        let (table, headers) = (self.table.clone(), self.table.select_new_headers(headers));
        if headers != SignedHeaders::default() {
            let _ = run_blocking(move || {
                table.receive_headers(headers);
                Ok(())
            })
            .await;
        }
    }

    /// Handles a frame that was sent under the header key.
    pub async fn receive_frame(&self, frame: Bytes) {
        if frame.len() <= MAX_FRAME_BYTES
            && let Ok((_, headers)) = decode_frame(&frame)
        {
            self.receive_headers(headers).await;
        }
    }

    /// A sweep must know its peers' stolen keys before it copies a log. Returns false without an answer.
    pub async fn fetch_headers(&self, client: &PeerClient) -> bool {
        if client.get_feature_version() == 3 {
            return true;
        }
        let Ok(Response::Headers(headers)) =
            client.data.call_on_current_link(Request::GetHeaders).await
        else {
            return false;
        };
        self.receive_headers(headers).await;
        true
    }

    /// Never returns.
    pub async fn exchange_headers(&self) {
        let headers = watch::Sender::new(SignedHeaders::default());
        let mut tasks = BTreeMap::new();
        let mut has_write_failed = false;
        loop {
            tokio::time::sleep(SEND_INTERVAL).await;
            self.update_lists();
            headers.send_replace(self.list_headers());
            tasks = self.send_headers(&headers, tasks);
            let result = self.store_proofs().await;
            if let Err(error) = &result
                && !has_write_failed
            {
                tracing::error!(%error, "cannot store the stolen keys in the data directory; trying again");
            }
            has_write_failed = result.is_err();
        }
    }

    fn update_lists(&self) {
        let committed = self.peers.committed.borrow().clone();
        let log_serial = self.peers.get_membership().serial;
        let state = &mut *self.table.state.lock();
        if let Some(committed) = committed {
            if let Some((_, header)) = state.offered.iter().find(|(list, _)| *list == committed) {
                state.committed = Some(header.clone());
            }
            (state.offered).retain(|(list, _)| list.serial > committed.serial);
        }
        state.received.retain(|_, list| list.serial > log_serial);
        self.peers
            .set_signed_lists(state.received.values().cloned().collect());
    }

    async fn store_proofs(&self) -> std::io::Result<()> {
        let (gate, proofs) = (
            self.gate.clone(),
            self.table.state.lock().theft_proofs.clone(),
        );
        if proofs == gate.get_theft_proofs() {
            return Ok(());
        }
        run_blocking(move || gate.set_theft_proofs(proofs)).await
    }

    /// Returns the tasks that dial under the header key, of which `previous_tasks` are running.
    fn send_headers(
        &self,
        headers: &watch::Sender<SignedHeaders>,
        mut previous_tasks: DialTasks,
    ) -> DialTasks {
        let (dialer, mut tasks) = (&self.peers.dialer, DialTasks::new());
        if *headers.borrow() == SignedHeaders::default() {
            return tasks;
        }
        for (_, client) in self.peers.list_members() {
            let key = client.public_key;
            if client.data.get_feature_version() >= 4 {
                (client.data).try_send_notification(&Request::Headers(headers.borrow().clone()));
            } else if let Some(incarnation) = dialer.get_incarnation()
                && !client.data.is_connected()
                && !dialer.revoked_keys.borrow().is_known_stolen(&key)
            {
                let task = previous_tasks.remove(&key).unwrap_or_else(|| {
                    let dialer = dialer.with_key(&derive_header_key(incarnation));
                    let task = send_under_header_key(
                        dialer,
                        key,
                        client.watch_addresses(),
                        headers.subscribe(),
                    );
                    AbortOnDropHandle::new(tokio::spawn(task))
                });
                tasks.insert(key, task);
            }
        }
        tasks
    }
}

type DialTasks = BTreeMap<PublicKey, AbortOnDropHandle<()>>;

/// The receiver closes each link after its first frame.
async fn send_under_header_key(
    dialer: PeerDialer,
    peer_key: PublicKey,
    addresses: watch::Receiver<Vec<String>>,
    headers: watch::Receiver<SignedHeaders>,
) {
    loop {
        let (task, mut events) = dialer.spawn_dialer(peer_key, addresses.clone());
        if let Some(LinkEvent::Connected(link)) = events.recv().await {
            let _ = link.send(encode_frame(NOTIFICATION_ID, &*headers.borrow()));
            events.recv().await;
        }
        drop(task);
        tokio::time::sleep(REDIAL_DELAY).await;
    }
}
