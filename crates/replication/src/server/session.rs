//! One accepted link, and what its sender has said about itself.

use std::io;

use frostproof_transport::Link;
use parking_lot::Mutex;

use crate::error::{CallError, DIFFERENT_HISTORIES_CAUSE};
use crate::history::History;
use crate::probe::Prober;
use crate::rpc::{LinkIdentity, Request};
use crate::snapshot_transfer::SnapshotExport;

pub(super) struct Session {
    pub link: Link,
    pub snapshot: SnapshotExport,
    sender_identity: Mutex<Option<LinkIdentity>>,
    sender_history: Mutex<History>,
}

impl Session {
    pub fn new(link: Link) -> Self {
        Self {
            link,
            snapshot: SnapshotExport::default(),
            sender_identity: Mutex::default(),
            sender_history: Mutex::default(),
        }
    }

    pub fn set_sender_identity(&self, identity: LinkIdentity) {
        *self.sender_identity.lock() = Some(identity);
    }

    pub fn set_sender_history(&self, prober: &Prober, history: History) {
        *self.sender_history.lock() = history;
        if self.has_other_history(prober)
            && let Some(peer) = prober.peers.find_client(&self.link.get_peer_key())
        {
            tracing::error!("refusing peer {}: {DIFFERENT_HISTORIES_CAUSE}", peer.name);
        }
    }

    pub fn read_sender_history<T>(&self, read: impl FnOnce(&History) -> T) -> T {
        read(&self.sender_history.lock())
    }

    fn has_other_history(&self, prober: &Prober) -> bool {
        (prober.storage.applier).read_history(|own| own.conflicts_with(&self.sender_history.lock()))
    }

    pub fn reject_invalid_request(&self, error: &io::Error) {
        let peer = hex::encode(self.link.get_peer_key());
        tracing::warn!(peer, %error, "closing a replication link after an invalid request");
        self.link.close();
    }

    /// Fails unless the sender shares this replica's incarnation and history, and was not declared lost.
    pub fn check_sender(&self, prober: &Prober, request: &Request) -> Result<(), CallError> {
        let reject = |cause: &str| Err(CallError::Rejected(cause.to_owned()));
        let key = self.link.get_peer_key();
        let own_incarnation = prober.peers.dialer.get_incarnation();
        let identity = self.sender_identity.lock();
        let is_fenced = match &*identity {
            Some(identity) if own_incarnation.is_some_and(|own| own != identity.incarnation) => {
                return reject("the sender was restored or initialized separately");
            }
            Some(_) if self.has_other_history(prober) => {
                return reject(DIFFERENT_HISTORIES_CAUSE);
            }
            Some(LinkIdentity {
                incarnation,
                own_fences,
                ..
            }) => (prober.storage.gate).has_other_fence(&key, Some(*incarnation), own_fences),
            None if key == prober.peers.own_key => false,
            None => {
                // The sender is empty.
                let is_for_gate = matches!(
                    request,
                    Request::AcceptDeclaration(_)
                        | Request::StartIncarnation(_)
                        | Request::CommitEmptyEntry
                        | Request::Fetch { .. }
                        | Request::HashEntries { .. }
                        | Request::OpenSnapshot
                        | Request::ReadSnapshot
                );
                if !is_for_gate {
                    return reject("the sender is not known to have this replica's incarnation");
                }
                prober.is_fenced(&key)
            }
        };
        match is_fenced {
            true => reject("the sender was declared lost"),
            false => Ok(()),
        }
    }
}
