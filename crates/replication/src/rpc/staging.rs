//! Sends a large batch to a follower before it enters the log (`journal/decisions/large-commands.md`).
//!
//! Entries travel in log order, so every later entry would wait for the batch's transfer. The
//! append instead names the staged copy. The follower restores the entry before Raft sees it, and a
//! batch that was not staged, or is no longer there, is sent in the append.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use tokio_util::task::AbortOnDropHandle;

use super::connection::{EncodedRequest, PeerConnection};
use super::messages::{Append, Request, StagedEntry};
use crate::error::CallError;
use crate::types::{CommandBatch, MAX_COMMAND_BYTES, Payload};

/// What a leader stages at one follower and has not appended yet, before one further batch.
const MAX_OUTGOING_BYTES: usize = 2 * MAX_COMMAND_BYTES;
const MAX_INCOMING_BYTES: usize = MAX_OUTGOING_BYTES + MAX_COMMAND_BYTES;

/// Resolves to whether the follower holds the batch.
pub(crate) type Transfer = Shared<BoxFuture<'static, bool>>;

/// Encoded once for all followers.
pub(crate) struct StageRequest<'a> {
    id: u128,
    batch: &'a CommandBatch,
    request: EncodedRequest,
}

impl<'a> StageRequest<'a> {
    pub async fn new(batch: &'a CommandBatch) -> Self {
        let id = rand::random();
        Self {
            id,
            batch,
            request: EncodedRequest::encode_any_request(Request::Stage(id, batch.clone())).await,
        }
    }
}

struct OutgoingBatch {
    id: u128,
    /// Identifies the batch among the log's cached entries.
    commands: Weak<Vec<Bytes>>,
    size_bytes: usize,
    transfer: Transfer,
}

/// The leader's record of what it has staged at one follower.
#[derive(Default)]
pub(crate) struct OutgoingBatches(Mutex<Vec<OutgoingBatch>>);

impl OutgoingBatches {
    /// Returns `None` if the follower cannot take the batch. The transfer runs in the background.
    pub fn start_transfer(
        &self,
        connection: &Arc<PeerConnection>,
        StageRequest { id, batch, request }: &StageRequest,
    ) -> Option<Transfer> {
        let mut batches = self.0.lock();
        batches.retain(|outgoing| outgoing.commands.strong_count() > 0);
        if let Some(index) = find_batch(&batches, batch) {
            return Some(batches[index].transfer.clone());
        }
        let staged_bytes: usize = batches.iter().map(|outgoing| outgoing.size_bytes).sum();
        if !connection.is_connected() || staged_bytes > MAX_OUTGOING_BYTES {
            return None;
        }
        let (connection, request) = (connection.clone(), request.clone());
        let task = tokio::spawn(async move { connection.call(request).await.is_ok() });
        let transfer = (AbortOnDropHandle::new(task).map(Result::unwrap_or_default))
            .boxed()
            .shared();
        batches.push(OutgoingBatch {
            id: *id,
            commands: Arc::downgrade(&batch.0),
            size_bytes: batch.get_size_bytes(),
            transfer: transfer.clone(),
        });
        Some(transfer)
    }

    /// Replaces each staged batch by its id, once: a repeated append holds the batch itself.
    pub async fn build_request(&self, mut append: Append) -> Request {
        let mut staged_entries = Vec::new();
        for entry in &mut append.entries {
            if let Payload::Commands(batch) = &entry.payload
                && let Some(outgoing) = self.take_batch(batch)
                && outgoing.transfer.await
            {
                entry.payload = Payload::Blank;
                staged_entries.push(StagedEntry {
                    index: entry.log_id.index,
                    batch_id: outgoing.id,
                });
            }
        }
        match staged_entries.is_empty() {
            true => Request::Append(append),
            false => Request::AppendStaged(append, staged_entries),
        }
    }

    fn take_batch(&self, batch: &CommandBatch) -> Option<OutgoingBatch> {
        let mut batches = self.0.lock();
        find_batch(&batches, batch).map(|index| batches.swap_remove(index))
    }
}

fn find_batch(batches: &[OutgoingBatch], batch: &CommandBatch) -> Option<usize> {
    (batches.iter()).position(|outgoing| outgoing.commands.as_ptr() == Arc::as_ptr(&batch.0))
}

/// A follower's staged batches, oldest first. Those that no append names are evicted by later ones.
#[derive(Default)]
pub(crate) struct IncomingBatches(Mutex<VecDeque<(u128, CommandBatch)>>);

impl IncomingBatches {
    pub fn insert(&self, id: u128, batch: CommandBatch) {
        let mut batches = self.0.lock();
        batches.push_back((id, batch));
        while (batches.iter().map(|(_, batch)| batch.get_size_bytes())).sum::<usize>()
            > MAX_INCOMING_BYTES
        {
            batches.pop_front();
        }
    }

    pub fn restore_entries(
        &self,
        mut append: Append,
        staged_entries: &[StagedEntry],
    ) -> Result<Append, CallError> {
        let mut batches = self.0.lock();
        for &StagedEntry { index, batch_id } in staged_entries {
            let position = batches.iter().position(|(id, _)| *id == batch_id);
            let entry = append
                .entries
                .iter_mut()
                .find(|entry| entry.log_id.index == index);
            let (entry, (_, batch)) =
                (entry.zip(position.and_then(|position| batches.remove(position)))).ok_or_else(
                    || CallError::Rejected(format!("the batch of entry {index} is not staged")),
                )?;
            entry.payload = Payload::Commands(batch);
        }
        Ok(append)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::{Ballot, Entry, LogId, Vote};

    #[test]
    fn append_is_rejected_once_its_batch_was_evicted_or_used() {
        let batch = CommandBatch(Arc::new(vec![vec![0; MAX_COMMAND_BYTES].into()]));
        let batches = IncomingBatches::default();
        (0..4).for_each(|id| batches.insert(id, batch.clone()));
        let is_restored = |batch_id| {
            let ballot = Ballot {
                term: 1,
                node_id: 0,
            };
            let append = Append {
                vote: Vote {
                    ballot,
                    is_committed: true,
                },
                previous: None,
                committed: None,
                entries: vec![Entry {
                    log_id: LogId { ballot, index: 7 },
                    payload: Payload::Blank,
                }],
            };
            let result = batches.restore_entries(append, &[StagedEntry { index: 7, batch_id }]);
            result
                .ok()
                .map(|append| append.entries[0].payload == Payload::Commands(batch.clone()))
        };
        assert_eq!(
            [0, 1, 1, 3].map(is_restored),
            [None, Some(true), None, Some(true)]
        );
    }
}
