//! Bounds the memory of calls in progress, and the memory and the time of responses that clients have
//! not read. A short call can yield a large payload, on each of thousands of streams.

use std::{
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use axum::{
    Extension,
    body::{Body, Bytes, HttpBody},
    extract::{Request, State},
    http::header,
    middleware::Next,
    response::Response,
};
use frostproof_protocol::Hash;
use futures::{TryStreamExt, stream};
use tokio::{sync::oneshot, time::timeout};
use tokio_util::sync::CancellationToken;

use crate::{
    authentication::hash_bearer_token,
    body::SMALL_BODY_BYTES,
    context::Api,
    memory_budget::MemoryPermit,
    problem::{ErrorCode, Problem},
    server::STALL_TIMEOUT,
};

/// What a waiting call holds beside its body: its task, its futures and its HTTP/2 stream.
const CALL_BYTES: usize = 8 << 10;
/// The owner of all calls whose token this gateway does not know.
const UNKNOWN_TOKEN_HASH: Hash = Hash([0; 32]);

/// A request extension. Cancelling the token closes the request's connection.
#[derive(Clone)]
pub(crate) struct ConnectionCloser(pub CancellationToken);

/// Lives until the connection has written the response's last byte, or has ended.
struct Transfer {
    _permit: MemoryPermit,
    _end_sender: oneshot::Sender<Infallible>,
}

struct MeteredBytes {
    bytes: Bytes,
    _transfer: Arc<Transfer>,
}

impl AsRef<[u8]> for MeteredBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// Also counts the call as in progress, for a shutdown.
pub(crate) async fn meter_response(
    State(api): State<Arc<Api>>,
    Extension(closer): Extension<ConnectionCloser>,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    let _call = api.calls.token();
    let token_hash = (request.headers().get(header::AUTHORIZATION)).and_then(hash_bearer_token);
    let owner = (token_hash.filter(|hash| api.context.reader.get_token(hash).is_some()))
        .unwrap_or(UNKNOWN_TOKEN_HASH);
    let body_bytes = (request.body().size_hint().upper()).map_or(SMALL_BODY_BYTES, |size_bytes| {
        size_bytes.min(SMALL_BODY_BYTES as u64) as usize
    });
    let mut call_permit = api.call_budget.create_permit(owner);
    // A call without a token, such as a probe, waits for nothing.
    if token_hash.is_some() && !call_permit.try_grow(CALL_BYTES + body_bytes) {
        // Not 429: the request has not been read, so it may be a retry of a stored one.
        let detail = "other calls fill this token's part of http.max_call_memory_bytes";
        return Err(Problem::new(ErrorCode::Unavailable, detail));
    }
    let response = next.run(request).await;
    let size_bytes = (response.headers().get(header::CONTENT_LENGTH))
        .and_then(|value| value.to_str().ok()?.parse().ok())
        .unwrap_or(response.body().size_hint().lower() as usize);
    if size_bytes <= SMALL_BODY_BYTES {
        return Ok(response);
    }

    let budget = &api.response_budget;
    // The call may have waited for a token that another gateway had just issued.
    let mut permit = budget.create_permit(token_hash.unwrap_or(UNKNOWN_TOKEN_HASH));
    // A response that exceeds the whole budget is sent alone.
    if !permit.try_grow((size_bytes - SMALL_BODY_BYTES).min(budget.compute_token_limit(0))) {
        let detail = "unread responses fill this token's part of http.max_buffered_body_bytes";
        return Err(Problem::new(ErrorCode::Unavailable, detail));
    }
    let (end_sender, end) = oneshot::channel();
    let transfer = Arc::new(Transfer {
        _permit: permit,
        _end_sender: end_sender,
    });
    let has_progress = Arc::new(AtomicBool::new(false));
    api.calls
        .spawn(close_on_stall(closer, has_progress.clone(), end));

    let (mut parts, body) = response.into_parts();
    parts
        .headers
        .insert(header::CONTENT_LENGTH, size_bytes.into());
    let slices = (body.into_data_stream())
        .map_ok(|frame| stream::iter(split_frame(frame).map(Ok::<_, axum::Error>)))
        .try_flatten()
        .map_ok(move |bytes| {
            has_progress.store(true, Ordering::Relaxed);
            Bytes::from_owner(MeteredBytes {
                bytes,
                _transfer: transfer.clone(),
            })
        });
    Ok(Response::from_parts(parts, Body::from_stream(slices)))
}

/// The connection takes the next slice only as the client reads, which reveals its progress.
fn split_frame(mut frame: Bytes) -> impl Iterator<Item = Bytes> {
    std::iter::from_fn(move || {
        (!frame.is_empty()).then(|| frame.split_to(frame.len().min(SMALL_BODY_BYTES)))
    })
}

async fn close_on_stall(
    closer: ConnectionCloser,
    has_progress: Arc<AtomicBool>,
    mut end: oneshot::Receiver<Infallible>,
) {
    while timeout(STALL_TIMEOUT, &mut end).await.is_err() {
        if !has_progress.swap(false, Ordering::Relaxed) {
            return closer.0.cancel();
        }
    }
}
