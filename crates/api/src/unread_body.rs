//! Discards the rest of a rejected HTTP/2 request's body.
//!
//! Dropping the body resets its stream, and curl then reports the reset instead of the 401 or 413.

use std::{
    mem,
    pin::Pin,
    task::{Context, Poll},
};

use axum::body::{Body, Bytes, HttpBody};
use http_body_util::BodyExt;
use hyper::body::{Frame, SizeHint};
use tokio::{sync::oneshot, time::timeout};

use crate::{lingering_stream::LINGER_TIMEOUT, server::IDLE_TIMEOUT};

struct RecoverableBody {
    body: Body,
    sender: Option<oneshot::Sender<Body>>,
}

/// The receiver gets the rest of `body` if a handler drops it before its end.
pub(crate) fn recover_unread_body(body: &mut Body) -> oneshot::Receiver<Body> {
    let (sender, receiver) = oneshot::channel();
    *body = Body::new(RecoverableBody {
        body: mem::take(body),
        sender: Some(sender),
    });
    receiver
}

pub(crate) async fn discard_body(mut body: Body, record_progress: impl Fn()) {
    let discard = async {
        while let Ok(Some(Ok(_))) = timeout(LINGER_TIMEOUT, body.frame()).await {
            record_progress();
        }
    };
    let _ = timeout(IDLE_TIMEOUT, discard).await;
}

impl HttpBody for RecoverableBody {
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

impl Drop for RecoverableBody {
    fn drop(&mut self) {
        if let Some(sender) = self.sender.take_if(|_| !self.body.is_end_stream()) {
            drop(sender.send(mem::take(&mut self.body)));
        }
    }
}
