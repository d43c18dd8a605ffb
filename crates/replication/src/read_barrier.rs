//! Linearizable reads with Raft's ReadIndex, which relies on no clock.

use std::mem;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use openraft::{LinearizerOption, ReadPolicy};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::ReadBarrierError;
use crate::applier::{Applier, Raft};
use crate::config::LEADER_TIMEOUT;
use crate::error::CallError;
use crate::leader_router::LeaderRouter;
use crate::peer_table::PeerTable;
use crate::rpc::{Request, Response};

pub(crate) const MAX_QUEUED_BARRIERS: usize = 65_536;
/// A barrier starts when the earlier ones have ended, or this long after the last. Each costs a message
/// to every follower, and on a long link a caller must not wait for an earlier barrier's round trips.
const BARRIER_INTERVAL: Duration = Duration::from_millis(4);
/// Reached only if a barrier takes over half a second.
const MAX_BARRIERS_IN_FLIGHT: usize = 128;

pub(crate) type BarrierSender = oneshot::Sender<Result<(), ReadBarrierError>>;

pub(crate) struct ReadBarriers {
    pub router: LeaderRouter,
    pub peers: Arc<PeerTable>,
    pub applier: Applier,
    pub request_timeout: Duration,
}

impl ReadBarriers {
    /// Serves all queued callers with one barrier, which starts after the last of them arrived.
    pub async fn serve_barriers(&self, mut queue: mpsc::Receiver<BarrierSender>) {
        let (mut barriers, mut senders) = (FuturesUnordered::new(), Vec::new());
        let mut timer = pin!(sleep_until(Instant::now()));
        loop {
            let may_start = barriers.is_empty()
                || timer.is_elapsed() && barriers.len() < MAX_BARRIERS_IN_FLIGHT;
            tokio::select! {
                biased;
                Some(()) = barriers.next() => {}
                () = &mut timer, if !may_start && !timer.is_elapsed() => {}
                count = queue.recv_many(&mut senders, MAX_QUEUED_BARRIERS), if may_start => {
                    if count == 0 {
                        return barriers.collect().await;
                    }
                    timer.as_mut().reset(Instant::now() + BARRIER_INTERVAL);
                    barriers.push(self.serve_barrier(mem::take(&mut senders)));
                }
            }
        }
    }

    async fn serve_barrier(&self, senders: Vec<BarrierSender>) {
        let result = self.wait_for_barrier().await;
        for sender in senders {
            let _ = sender.send(result.clone());
        }
    }

    pub async fn wait_for_barrier(&self) -> Result<(), ReadBarrierError> {
        let deadline = Instant::now() + self.request_timeout;
        let index = self
            .router
            .call_leader(deadline, |raft, leader_index| {
                self.get_read_index(raft, leader_index)
            })
            .await
            .map_err(|error| ReadBarrierError(error.to_string()))?;
        timeout_at(deadline, self.applier.wait_for_index(index))
            .await
            .map_err(|_| {
                ReadBarrierError(format!(
                    "entry {index} was not applied within request_timeout"
                ))
            })
    }

    async fn get_read_index(&self, raft: &Raft, leader_index: usize) -> Result<u64, CallError> {
        let Some(leader) = self.peers.get_member(leader_index) else {
            return get_local_read_index(raft).await;
        };
        match leader.control.send_request(Request::ReadIndex).await? {
            Response::ReadIndex(index) => Ok(index),
            _ => Err(CallError::from_unexpected_response()),
        }
    }
}

/// Confirms with a majority that this replica leads, and returns its commit index.
pub(crate) async fn get_local_read_index(raft: &Raft) -> Result<u64, CallError> {
    // The confirmation needs up to two round trips, each of which may exceed the default timeout.
    let option =
        LinearizerOption::from(ReadPolicy::ReadIndex).with_wait_timeout(2 * LEADER_TIMEOUT);
    let result = raft.get_read_linearizer(option).await;
    result
        .map(|linearizer| linearizer.read_log_id().index())
        .map_err(|error| CallError::Rejected(error.to_string()))
}
