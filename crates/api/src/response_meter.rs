//! Bounds the memory of calls in progress, and of responses that clients have not read. A short call
//! can yield a large payload, on each of thousands of streams.

use std::{sync::Arc, time::Duration};

use axum::{
    body::{Body, BodyDataStream, Bytes, HttpBody},
    extract::Request,
    http::{Version, header},
    response::Response,
};
use frostproof_protocol::Hash;
use futures::{StreamExt, stream};
use tokio::{
    sync::mpsc,
    time::{Instant, timeout},
};
use tokio_util::task::{TaskTracker, task_tracker::TaskTrackerToken};

use crate::{
    authentication::{Authenticator, Bearer},
    call_memory::{
        CallMemory, ResponseCharge, UnreadBody, create_call_memory_problem, get_body_bytes,
    },
    limits::SMALL_BODY_BYTES,
    memory_budget::MemoryPermit,
    problem::Problem,
};

/// What a waiting call holds beside its body: its task, its futures and its HTTP/2 stream.
pub(crate) const CALL_BYTES: usize = 8 << 10;
/// So much of the headers, and later of the response, is part of `CALL_BYTES`.
const INCLUDED_BYTES: usize = 2 << 10;
/// A connection takes a large response in slices of this size, and buffers about one of them.
pub(crate) const SLICE_BYTES: usize = 32 << 10;
/// What an HTTP/2 client can send before a handler reads any of it.
pub(crate) const RECEIVE_WINDOW_BYTES: u32 = 1 << 20;
const SLICE_TIMEOUT: Duration = Duration::from_secs(15);
/// The owner of all calls whose token this gateway does not know.
const UNKNOWN_TOKEN_HASH: Hash = Hash([0; 32]);

/// A response extension that the connection holds until it has written the response.
pub(crate) struct CallCharge {
    _permit: MemoryPermit,
    /// A shutdown waits for a large response.
    _call: Option<TaskTrackerToken>,
}

pub(crate) struct ResponseMeter {
    pub authenticator: Arc<Authenticator>,
    pub memory: Arc<CallMemory>,
    /// The calls that are being handled, or whose large response is being written.
    pub calls: TaskTracker,
}

fn compute_call_bytes(request: &Request) -> usize {
    let body_bytes = (request.body().size_hint().upper()).map_or(SMALL_BODY_BYTES, |size_bytes| {
        size_bytes.min(SMALL_BODY_BYTES as u64) as usize
    });
    let header_bytes: usize = (request.headers().iter())
        .map(|(name, value)| name.as_str().len() + value.len())
        .chain(
            request
                .uri()
                .path_and_query()
                .map(|path| path.as_str().len()),
        )
        .sum();
    CALL_BYTES + header_bytes.saturating_sub(INCLUDED_BYTES) + body_bytes
}

/// Returns what the connection can buffer of the body beyond `compute_call_bytes`.
fn compute_max_buffered_bytes(request: &Request) -> usize {
    if request.version() < Version::HTTP_2 {
        return 0;
    }
    let body_bytes = request.body().size_hint().upper().unwrap_or(u64::MAX);
    (body_bytes.min(RECEIVE_WINDOW_BYTES.into()) as usize).saturating_sub(SMALL_BODY_BYTES)
}

/// Also counts the call as in progress, for a shutdown.
pub(crate) async fn meter_response<F: Future<Output = Response>>(
    meter: Arc<ResponseMeter>,
    mut request: Request,
    handle: impl FnOnce(Request) -> F,
) -> Result<Response, Problem> {
    let call = meter.calls.token();
    let bearer = Bearer::find(request.headers());
    // All jobs of a publisher share the budgets of its record.
    let valid_hash = (bearer.as_ref())
        .and_then(|bearer| Some(meter.authenticator.check_bearer(bearer).ok()?.0.token_hash));
    let token_hash = valid_hash.or(bearer.map(|bearer| bearer.hash));
    // A call without a token, such as a probe, is never refused.
    let call_bytes = token_hash.map_or(0, |_| compute_call_bytes(&request));
    let owner = valid_hash.unwrap_or(UNKNOWN_TOKEN_HASH);
    let mut permit = meter.memory.charge_call(owner, call_bytes)?;
    let max_buffered_bytes = compute_max_buffered_bytes(&request);
    if max_buffered_bytes > 0 {
        let memory = meter.memory.clone();
        (request.extensions_mut()).insert(UnreadBody {
            memory,
            owner,
            max_buffered_bytes,
        });
    }
    // Such a response may hold an acknowledgement, or a token that is shown only once.
    let has_effect = !request.method().is_safe();
    let is_proxied = valid_hash.is_some() && request.headers().contains_key(header::VIA);
    let response = handle(request).await;
    let size_bytes = get_body_bytes(&response);
    if size_bytes > INCLUDED_BYTES {
        // An encoder's buffer is up to half empty. Of a large response, this covers four slices.
        if !permit.grow(
            CALL_BYTES + 2 * size_bytes.min(SMALL_BODY_BYTES),
            has_effect,
        ) {
            return Err(create_call_memory_problem());
        }
    } else if valid_hash.is_none() {
        // Unread rejections must not use up the memory of new tokens and of signers.
        return Ok(response);
    }
    // The call may have waited for a token that another gateway had just issued.
    let mut response = meter
        .memory
        .charge_response(token_hash.unwrap_or(UNKNOWN_TOKEN_HASH), response)?;
    let charge = response.extensions_mut().remove::<ResponseCharge>();
    response.extensions_mut().insert(Arc::new(CallCharge {
        _permit: permit,
        _call: charge.is_some().then_some(call),
    }));
    let Some(charge) = charge else {
        return Ok(response);
    };
    (response.headers_mut()).insert(header::CONTENT_LENGTH, size_bytes.into());
    Ok(response.map(|body| {
        let (sender, receiver) = mpsc::channel(1);
        let can_extend_stall =
            move |duration| is_proxied && meter.memory.can_extend_stall(duration);
        tokio::spawn(send_slices(
            body.into_data_stream(),
            sender,
            can_extend_stall,
            charge,
        ));
        receive_slices(receiver, size_bytes)
    }))
}

/// Frees `frames` when the client stalls. A slice is a copy, since the connection may keep it.
async fn send_slices(
    mut frames: BodyDataStream,
    sender: mpsc::Sender<Bytes>,
    can_extend_stall: impl Fn(Duration) -> bool,
    _charge: ResponseCharge,
) {
    while let Some(Ok(frame)) = frames.next().await {
        for slice in frame.chunks(SLICE_BYTES) {
            let started_at = Instant::now();
            let permit = loop {
                match timeout(SLICE_TIMEOUT, sender.reserve()).await {
                    Ok(Ok(permit)) => break permit,
                    Err(_) if can_extend_stall(started_at.elapsed()) => {}
                    _ => return,
                }
            };
            permit.send(Bytes::copy_from_slice(slice));
        }
    }
}

fn receive_slices(receiver: mpsc::Receiver<Bytes>, size_bytes: usize) -> Body {
    let slices = stream::try_unfold(
        (receiver, size_bytes),
        |(mut receiver, remaining_bytes)| async move {
            if remaining_bytes == 0 {
                return Ok(None);
            }
            let slice = receiver.recv().await.ok_or("the client stopped reading")?;
            let state = (receiver, remaining_bytes - slice.len());
            Ok::<_, &str>(Some((slice, state)))
        },
    );
    Body::from_stream(slices)
}
