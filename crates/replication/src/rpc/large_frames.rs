//! Copies large frames outside the thread that sends the heartbeats.
//!
//! The first write to a huge page can take 10 ms on a busy machine, so one copy of the largest command
//! can outlast the failure timeout (`journal/bugs/large-request-caused-an-election.md`).

use std::io;
use std::panic::resume_unwind;

use borsh::BorshSerialize;
use bytes::Bytes;
use tokio::task::spawn_blocking;

use super::messages::{Request, decode_frame, encode_frame, has_unordered_request};
use crate::blocking::run_blocking;

/// One huge page.
const MAX_INLINE_BYTES: usize = 2 << 20;

/// Like [`encode_frame`], for a message of any size. A small one completes at the first poll.
pub(crate) async fn encode_any_frame(
    request_id: u64,
    message: impl BorshSerialize + Send + 'static,
) -> Bytes {
    if borsh::object_length(&message).is_ok_and(|size_bytes| size_bytes <= MAX_INLINE_BYTES) {
        return encode_frame(request_id, &message);
    }
    match spawn_blocking(move || encode_frame(request_id, &message)).await {
        Ok(frame) => frame,
        Err(error) if error.is_panic() => resume_unwind(error.into_panic()),
        // The runtime is shutting down, and drops the caller.
        Err(_) => std::future::pending().await,
    }
}

/// Returns whether to pass `frame` to [`decode_large_request`], which lets later frames overtake it.
pub(crate) fn is_large_request(frame: &[u8]) -> bool {
    frame.len() > MAX_INLINE_BYTES && has_unordered_request(frame)
}

pub(crate) async fn decode_large_request(frame: Bytes) -> io::Result<(u64, Request)> {
    run_blocking(move || decode_frame(&frame)).await
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::thread::{self, ThreadId};

    use super::*;
    use crate::rpc::Append;
    use crate::types::{Ballot, CommandBatch, Entry, LogId, Payload, Vote};

    /// Ends with a byte that tells whether a thread other than `caller` has serialized it.
    struct Message {
        body: Vec<u8>,
        caller: ThreadId,
    }

    impl BorshSerialize for Message {
        fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
            (&self.body, thread::current().id() != self.caller).serialize(writer)
        }
    }

    #[tokio::test]
    async fn only_a_large_message_is_copied_on_another_thread() {
        for (size_bytes, expected) in [(1 << 20, 0), (8 << 20, 1)] {
            let (body, caller) = (vec![0; size_bytes], thread::current().id());
            let frame = encode_any_frame(1, Message { body, caller }).await;
            assert_eq!(frame.last(), Some(&expected));
        }
    }

    #[test]
    fn only_large_proposals_and_staged_batches_may_be_overtaken() {
        for (size_bytes, expected) in [(1 << 20, [false; 3]), (8 << 20, [true, true, false])] {
            let batch = CommandBatch(Arc::new(vec![vec![0; size_bytes].into()]));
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
                    log_id: LogId { ballot, index: 0 },
                    payload: Payload::Commands(batch.clone()),
                }],
            };
            let requests = [
                Request::Propose(batch.clone()),
                Request::Stage(1, batch),
                Request::Append(append),
            ];
            let frames = requests.map(|request| encode_frame(1, &request));
            assert_eq!(frames.map(|frame| is_large_request(&frame)), expected);
        }
    }
}
