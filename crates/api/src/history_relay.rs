//! Passes a caller's query for a member's list of signed statements over this gateway's link to it.

use std::{
    collections::HashMap,
    sync::{Mutex, MutexGuard},
};

use bytes::Bytes;
use frostproof_protocol::{
    Hash, PublicKey,
    wire::{
        CLOSED_LINK_CAUSE, HISTORY_ANSWER_TIMEOUT, HistoryMessage, HistoryQuery, MISSING_LINK_CAUSE,
    },
};
use frostproof_transport::{Link, LinkEvent, LinkId, LinkVersion};
use tokio::{sync::oneshot, time::timeout};

use crate::problem::{ErrorCode, Problem};

/// Each answer can be as large as a frame.
const MAX_PENDING_COUNT: usize = 64;
const MAX_PENDING_COUNT_PER_TOKEN: usize = 16;

#[derive(Default)]
pub struct HistoryRelay(Mutex<State>);

#[derive(Default)]
struct State {
    links: HashMap<LinkId, Link>,
    /// By query id.
    pending: HashMap<u64, PendingQuery>,
    next_id: u64,
}

struct PendingQuery {
    link_id: LinkId,
    token_hash: Hash,
    sender: oneshot::Sender<Bytes>,
}

impl HistoryRelay {
    /// Observes an event of an accepted link, and returns it unless it is an answer.
    pub fn filter_event(&self, event: LinkEvent) -> Option<LinkEvent> {
        match &event {
            LinkEvent::Connected(link) => {
                drop(self.lock_state().links.insert(link.get_id(), link.clone()))
            }
            LinkEvent::Disconnected(link_id) => {
                let mut state = self.lock_state();
                state.links.remove(link_id);
                state.pending.retain(|_, query| query.link_id != *link_id);
            }
            LinkEvent::Frame(link_id, frame) => {
                if let Some(HistoryMessage::Answer { id, answer }) =
                    HistoryMessage::decode_frame(frame)
                {
                    let mut state = self.lock_state();
                    // A member cannot answer for another.
                    if state.pending.get(&id)?.link_id == *link_id {
                        let _ = state.pending.remove(&id)?.sender.send(answer);
                    }
                    return None;
                }
            }
        }
        Some(event)
    }

    /// Returns the member's encoded answer, or the cause of its absence.
    pub(crate) async fn fetch_answer(
        &self,
        token_hash: Hash,
        member_key: PublicKey,
        query: HistoryQuery,
    ) -> Result<Result<Bytes, &'static str>, Problem> {
        let (sender, receiver) = oneshot::channel();
        {
            let state = &mut *self.lock_state();
            state.pending.retain(|_, query| !query.sender.is_closed());
            let own_queries =
                (state.pending.values()).filter(|query| query.token_hash == token_hash);
            if own_queries.count() >= MAX_PENDING_COUNT_PER_TOKEN
                || state.pending.len() >= MAX_PENDING_COUNT
            {
                return Err(Problem::new(
                    ErrorCode::Overloaded,
                    format!(
                        "this gateway relays {MAX_PENDING_COUNT} queries at once, and {MAX_PENDING_COUNT_PER_TOKEN} for one token"
                    ),
                ));
            }
            let links = (state.links.values()).filter(|link| link.get_peer_key() == member_key.0);
            let Some(link) = links.max_by_key(|link| link.get_id()) else {
                return Ok(Err(MISSING_LINK_CAUSE));
            };
            if link.get_version() < LinkVersion::V4 {
                return Ok(Err("it runs release 0.3.0, which has no such lists"));
            }
            state.next_id += 1;
            let (id, link_id) = (state.next_id, link.get_id());
            if link
                .send(HistoryMessage::Query { id, query }.encode_frame())
                .is_ok()
            {
                (state.pending).insert(
                    id,
                    PendingQuery {
                        link_id,
                        token_hash,
                        sender,
                    },
                );
            } else {
                drop(sender);
            }
        }
        Ok(match timeout(HISTORY_ANSWER_TIMEOUT, receiver).await {
            Ok(answer) => answer.map_err(|_| CLOSED_LINK_CAUSE),
            Err(_) => Err("it has not answered in time"),
        })
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("no holder of the lock panics")
    }
}
