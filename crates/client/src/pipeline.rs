//! Signing a sequence of any length in bounded memory. It is cut into blocks, each of which is a
//! batch on a task of its own.

use std::{
    borrow::Borrow,
    collections::BTreeSet,
    sync::{Arc, Mutex},
    time::Duration,
};

use frostproof_protocol::{MAX_PAYLOAD_BYTES, Name};
use futures::{FutureExt, Stream, StreamExt, stream};
use tokio::{sync::Semaphore, task::unconstrained, time::sleep};

use crate::{
    Client, Error, SignRequest, SignedRequest,
    http::{BACKFILL_POLL_SECONDS, DEFAULT_RETRY_AFTER},
};

const MAX_BLOCK_REQUEST_COUNT: usize = 1000;
/// A block counts once for each of these in its statements.
const BLOCK_BYTES: usize = 512 << 10;
/// Keeps 40,000 requests a second in flight at a wait of 0.4 s. The gateways pace them.
const MAX_RUNNING_BLOCK_COUNT: usize = MAX_PAYLOAD_BYTES / BLOCK_BYTES;
/// Finished blocks wait for earlier ones, so this is how far the others may pass a slow one.
const MAX_BUFFERED_BLOCK_COUNT: usize = 8 * MAX_RUNNING_BLOCK_COUNT;

type RequestResult = Result<SignedRequest, Error>;

struct Window {
    running_blocks: Arc<Semaphore>,
    buffered_blocks: Arc<Semaphore>,
}

impl Window {
    fn is_full(&self) -> bool {
        self.running_blocks.available_permits() == 0
            || self.buffered_blocks.available_permits() == 0
    }
}

impl Client {
    /// Yields each of `requests` with its result, in the same order. An error in `requests` passes
    /// through in its position. It reads ahead by a bounded amount, so `requests` may be endless.
    ///
    /// `timeout` applies to each request from its submission. The requests of a group that cannot
    /// sign end earlier, with [`Error::Timeout`], if they keep later ones from being read.
    pub fn sign_in_order<R, E>(
        self: Arc<Self>,
        requests: impl Stream<Item = Result<R, E>>,
        timeout: Duration,
    ) -> impl Stream<Item = Result<(R, RequestResult), E>>
    where
        R: Borrow<SignRequest> + Send + Sync + 'static,
        E: Send + Sync + 'static,
    {
        let window = Arc::new(Window {
            running_blocks: Semaphore::new(MAX_RUNNING_BLOCK_COUNT).into(),
            buffered_blocks: Semaphore::new(MAX_BUFFERED_BLOCK_COUNT).into(),
        });
        #[expect(
            clippy::async_yields_async,
            reason = "`buffered` awaits the handles together"
        )]
        let start_block = move |(block, block_bytes): (Vec<Result<R, E>>, usize)| {
            let (client, window) = (self.clone(), window.clone());
            async move {
                let weight = (block_bytes / BLOCK_BYTES).clamp(1, MAX_RUNNING_BLOCK_COUNT) as u32;
                let buffer_permit = window.buffered_blocks.clone().acquire_many_owned(weight);
                let buffer_permit = buffer_permit.await;
                let run_permit = window.running_blocks.clone().acquire_many_owned(weight);
                let run_permit = run_permit.await;
                let (task, handle) = async move {
                    let requests = Vec::from_iter(block.iter().flatten().map(R::borrow));
                    let results = client.sign_block(&requests, timeout, &window).await;
                    drop(run_permit);
                    (block, results, buffer_permit)
                }
                .remote_handle();
                tokio::spawn(task);
                handle
            }
        };
        (split_into_blocks(requests).then(start_block))
            .buffered(MAX_BUFFERED_BLOCK_COUNT)
            .flat_map(|(block, results, _buffer_permit)| {
                let mut results = results.into_iter();
                stream::iter(block.into_iter().map(move |entry| {
                    Ok((entry?, results.next().expect("each request has a result")))
                }))
            })
    }

    async fn sign_block(
        &self,
        requests: &[&SignRequest],
        timeout: Duration,
        window: &Window,
    ) -> Vec<RequestResult> {
        let results = Mutex::new(vec![None; requests.len()]);
        let lock_results = || results.lock().expect("no holder of the lock panics");
        let store_result = |index: usize, _: &SignRequest, result| {
            lock_results()[index] = Some(result);
        };
        let indexed_requests = stream::iter(requests.iter().copied().enumerate());
        let wait_until_stalled = async {
            sleep(Duration::from_secs(BACKFILL_POLL_SECONDS)).await;
            loop {
                sleep(DEFAULT_RETRY_AFTER).await;
                let groups: BTreeSet<_> = (requests.iter().zip(lock_results().iter()))
                    .filter_map(|(request, result)| result.is_none().then_some(&request.group))
                    .collect();
                if window.is_full() && !self.can_any_group_sign(groups).await {
                    return;
                }
            }
        };
        tokio::select! {
            () = self.sign_stream(indexed_requests, timeout, store_result) => {}
            () = wait_until_stalled => {}
        }
        let results = std::mem::take(&mut *lock_results());
        let create_timeout = |group: &Name| Error::Timeout {
            id: None,
            cause: format!("the group {group} cannot sign now, and later requests were waiting"),
        };
        (results.into_iter().zip(requests))
            .map(|(result, request)| result.unwrap_or_else(|| Err(create_timeout(&request.group))))
            .collect()
    }

    /// A group whose state is unknown counts as able to sign.
    async fn can_any_group_sign(&self, groups: BTreeSet<&Name>) -> bool {
        for group in groups {
            let info = self.get_group(group).await;
            if !info.is_ok_and(|info| info.other_fields.get("can_sign") == Some(&false.into())) {
                return true;
            }
        }
        false
    }
}

/// Yields what is ready together, with the size of its statements. No request waits for the next.
fn split_into_blocks<R: Borrow<SignRequest>, E>(
    requests: impl Stream<Item = Result<R, E>>,
) -> impl Stream<Item = (Vec<Result<R, E>>, usize)> {
    stream::unfold(Box::pin(requests.fuse()), async |mut requests| {
        let (mut block, mut block_bytes) = (Vec::new(), 0);
        let mut next_entry = Some(requests.next().await?);
        while let Some(entry) = next_entry.take() {
            block_bytes +=
                (entry.as_ref()).map_or(0, |request| request.borrow().statement.get_size_bytes());
            block.push(entry);
            if block.len() < MAX_BLOCK_REQUEST_COUNT && block_bytes < BLOCK_BYTES {
                // Tokio's budget would otherwise end each block after 128 reads of a channel.
                next_entry = unconstrained(requests.next()).now_or_never().flatten();
            }
        }
        Some(((block, block_bytes), requests))
    })
}
