//! Signing a sequence of any length in bounded memory. It is cut into blocks, each of which is a
//! batch on a task of its own.

use std::{
    borrow::Borrow,
    collections::BTreeSet,
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicU32, Ordering},
    },
    time::Duration,
};

use frostproof_protocol::{MAX_PAYLOAD_BYTES, Name};
use futures::{FutureExt, Stream, StreamExt, stream};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    task::unconstrained,
    time::{Instant, sleep, timeout_at},
};

use crate::{
    Client, Error, SignRequest, SignedRequest,
    http::{BACKFILL_POLL_SECONDS, DEFAULT_RETRY_AFTER},
};

const MAX_BLOCK_REQUEST_COUNT: usize = 1000;
const BLOCK_BYTES: usize = 512 << 10;
/// Keeps 40,000 requests a second in flight at a wait of 0.8 s, as between regions. The gateways pace them.
const MAX_RUNNING_WEIGHT: usize = 2 * MAX_PAYLOAD_BYTES / BLOCK_BYTES * MAX_BLOCK_REQUEST_COUNT;
/// Finished blocks wait for earlier ones, so this is how far the others may pass a slow one.
const MAX_BUFFERED_WEIGHT: usize = 4 * MAX_RUNNING_WEIGHT;
/// Beside fewer unfinished blocks, a block takes only the requests that are ready.
const MAX_IMMEDIATE_BLOCK_COUNT: u32 = 32;
/// What a block waits for more requests, for each further unfinished one, since each has its own
/// calls. So a slow input has at most about 230 of them within a timeout of 600 s.
const FILL_TIME_PER_BLOCK: Duration = Duration::from_millis(30);

type RequestResult = Result<SignedRequest, Error>;

struct Window {
    /// Both have one permit for each unit of `compute_weight`.
    running_blocks: Arc<Semaphore>,
    buffered_blocks: Arc<Semaphore>,
    unfinished_block_count: AtomicU32,
    /// The groups that could not sign at the last check, and have signed nothing since.
    stalled_groups: Mutex<BTreeSet<Name>>,
}

impl Window {
    fn get_fill_time(&self) -> Duration {
        let block_count = self.unfinished_block_count.load(Ordering::Relaxed) + 1;
        FILL_TIME_PER_BLOCK * block_count.saturating_sub(MAX_IMMEDIATE_BLOCK_COUNT)
    }
}

/// Returns a block's request count, or more if its statements fill a larger part of a block.
fn compute_weight(request_count: usize, block_bytes: usize) -> u32 {
    let size_weight = block_bytes.saturating_mul(MAX_BLOCK_REQUEST_COUNT) / BLOCK_BYTES;
    request_count.max(size_weight).min(MAX_RUNNING_WEIGHT) as u32
}

pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder of the lock panics")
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
            running_blocks: Semaphore::new(MAX_RUNNING_WEIGHT).into(),
            buffered_blocks: Semaphore::new(MAX_BUFFERED_WEIGHT).into(),
            unfinished_block_count: AtomicU32::new(0),
            stalled_groups: Mutex::default(),
        });
        let blocks = split_into_blocks(requests, window.clone());
        #[expect(
            clippy::async_yields_async,
            reason = "`buffered` awaits the handles together"
        )]
        let start_block = move |(block, block_bytes): (Vec<Result<R, E>>, usize)| {
            let (client, window) = (self.clone(), window.clone());
            async move {
                let weight = compute_weight(block.len(), block_bytes);
                let buffer_permit = window.buffered_blocks.clone().acquire_many_owned(weight);
                let buffer_permit = buffer_permit.await;
                let run_permit = window.running_blocks.clone().acquire_many_owned(weight);
                let run_permit = run_permit.await.expect("the semaphore is never closed");
                (window.unfinished_block_count).fetch_add(1, Ordering::Relaxed);
                let (task, handle) = async move {
                    let requests = Vec::from_iter(block.iter().flatten().map(R::borrow));
                    let results = client
                        .sign_block(&requests, timeout, &window, run_permit)
                        .await;
                    (window.unfinished_block_count).fetch_sub(1, Ordering::Relaxed);
                    (block, results, buffer_permit)
                }
                .remote_handle();
                tokio::spawn(task);
                handle
            }
        };
        (blocks.then(start_block))
            .buffered(MAX_BUFFERED_WEIGHT)
            .flat_map(|(block, results, _buffer_permit)| {
                let mut results = results.into_iter();
                stream::iter(block.into_iter().map(move |entry| {
                    Ok((entry?, results.next().expect("each request has a result")))
                }))
            })
    }

    /// Returns how long this client's batches have got no signature. The results of
    /// [`Client::sign_in_order`] do not show that, since they wait for earlier ones.
    pub fn get_time_without_signature(&self) -> Duration {
        lock(&self.batch_signed_at).elapsed()
    }

    /// The requests of stalled groups get calls of their own, since a call returns its other results
    /// only at the end of its long poll. The block does not keep `run_permit` for them.
    async fn sign_block(
        &self,
        requests: &[&SignRequest],
        timeout: Duration,
        window: &Window,
        run_permit: OwnedSemaphorePermit,
    ) -> Vec<RequestResult> {
        let (results, run_permit) = (
            Mutex::new(vec![None; requests.len()]),
            Mutex::new(Some(run_permit)),
        );
        let (stalled_requests, other_requests): (Vec<_>, Vec<_>) = {
            let stalled_groups = lock(&window.stalled_groups);
            (requests.iter().copied().enumerate())
                .partition(|(_, request)| stalled_groups.contains(&request.group))
        };
        let store_result =
            |index: usize, _: &SignRequest, result| lock(&results)[index] = Some(result);
        let sign_others = async {
            (self.sign_stream(stream::iter(other_requests), timeout, store_result)).await;
            lock(&run_permit).take();
        };
        let sign_stalled = self.sign_stream(
            stream::iter(stalled_requests),
            timeout,
            |index, request, result| {
                if result.is_ok() {
                    lock(&window.stalled_groups).remove(&request.group);
                }
                store_result(index, request, result);
            },
        );
        let wait_until_stalled = async {
            let first_poll_end = Instant::now() + Duration::from_secs(BACKFILL_POLL_SECONDS);
            loop {
                sleep(DEFAULT_RETRY_AFTER).await;
                let is_buffer_full = window.buffered_blocks.available_permits() == 0;
                let is_blocking_input = match lock(&run_permit).is_some() {
                    true => {
                        Instant::now() > first_poll_end
                            && (is_buffer_full || window.running_blocks.available_permits() == 0)
                    }
                    false => is_buffer_full,
                };
                if !is_blocking_input {
                    continue;
                }
                let groups: BTreeSet<_> = (requests.iter().zip(lock(&results).iter()))
                    .filter_map(|(request, result)| result.is_none().then_some(&request.group))
                    .collect();
                if !self.can_any_group_sign(&groups).await && !self.lacks_coordinator().await {
                    return lock(&window.stalled_groups).extend(groups.into_iter().cloned());
                }
            }
        };
        tokio::select! {
            _ = futures::future::join(sign_others, sign_stalled) => {}
            () = wait_until_stalled => {}
        }
        let results = std::mem::take(&mut *lock(&results));
        let create_timeout = |group: &Name| Error::Timeout {
            id: None,
            cause: format!(
                "the group {group} cannot sign now, and later requests were waiting; the request may be stored"
            ),
        };
        (results.into_iter().zip(requests))
            .map(|(result, request)| result.unwrap_or_else(|| Err(create_timeout(&request.group))))
            .collect()
    }

    /// No later request could be signed either, so passing a block would only discard the input.
    async fn lacks_coordinator(&self) -> bool {
        (self.get_status().await).is_ok_and(|status| {
            status.other_fields.get("has_coordinator_report") == Some(&false.into())
        })
    }

    /// A group whose state is unknown counts as able to sign.
    async fn can_any_group_sign(&self, groups: &BTreeSet<&Name>) -> bool {
        for group in groups {
            let info = self.get_group(group).await;
            if !info.is_ok_and(|info| info.other_fields.get("can_sign") == Some(&false.into())) {
                return true;
            }
        }
        false
    }
}

/// Yields what arrives within the window's fill time together, with the size of its statements.
fn split_into_blocks<R: Borrow<SignRequest>, E>(
    requests: impl Stream<Item = Result<R, E>>,
    window: Arc<Window>,
) -> impl Stream<Item = (Vec<Result<R, E>>, usize)> {
    let state = (Box::pin(requests.fuse()), window);
    stream::unfold(state, async |(mut requests, window)| {
        let (mut block, mut block_bytes) = (Vec::new(), 0);
        let mut next_entry = Some(requests.next().await?);
        let fill_deadline = Instant::now() + window.get_fill_time();
        while let Some(entry) = next_entry.take() {
            block_bytes +=
                (entry.as_ref()).map_or(0, |request| request.borrow().statement.get_size_bytes());
            block.push(entry);
            if block.len() < MAX_BLOCK_REQUEST_COUNT && block_bytes < BLOCK_BYTES {
                // Tokio's budget would otherwise end each block after 128 reads of a channel.
                next_entry = unconstrained(requests.next()).now_or_never().flatten();
                if next_entry.is_none() && Instant::now() < fill_deadline {
                    next_entry = (timeout_at(fill_deadline, requests.next()).await).unwrap_or(None);
                }
            }
        }
        Some(((block, block_bytes), (requests, window)))
    })
}
