//! Discards the part of an HTTP/2 request's body that its handler does not read.
//!
//! Dropping the body resets its stream, and curl then reports the reset instead of the 401 or 413.

use std::{
    mem,
    pin::Pin,
    sync::{Arc, OnceLock},
    task::{Context, Poll},
};

use axum::body::{Body, Bytes, HttpBody};
use http_body_util::BodyExt;
use hyper::body::{Frame, SizeHint};
use tokio::{runtime::Handle, time::timeout};

use crate::{limits::IDLE_TIMEOUT, lingering_stream::LINGER_TIMEOUT};

/// Set once the call has a response, and then called for each discarded frame.
pub(crate) type ProgressCallback = Arc<OnceLock<Box<dyn Fn() + Send + Sync>>>;

struct DiscardingBody {
    body: Body,
    runtime: Handle,
    record_progress: ProgressCallback,
}

/// Discards the rest of `body` as soon as a handler drops it: no budget covers what h2 buffers.
pub(crate) fn discard_body_on_drop(body: &mut Body) -> ProgressCallback {
    let record_progress = ProgressCallback::default();
    *body = Body::new(DiscardingBody {
        body: mem::take(body),
        runtime: Handle::current(),
        record_progress: record_progress.clone(),
    });
    record_progress
}

async fn discard_body(mut body: Body, record_progress: ProgressCallback) {
    let discard = async {
        while let Ok(Some(Ok(_))) = timeout(LINGER_TIMEOUT, body.frame()).await {
            if let Some(record_progress) = record_progress.get() {
                record_progress();
            }
        }
    };
    let _ = timeout(IDLE_TIMEOUT, discard).await;
}

impl HttpBody for DiscardingBody {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        Pin::new(&mut self.body).poll_frame(context)
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

impl Drop for DiscardingBody {
    fn drop(&mut self) {
        if !self.body.is_end_stream() {
            let body = mem::take(&mut self.body);
            (self.runtime).spawn(discard_body(body, self.record_progress.clone()));
        }
    }
}
