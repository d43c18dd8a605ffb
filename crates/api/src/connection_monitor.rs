//! Ends connections whose clients make no progress, or whose token is no longer valid.

use std::{
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use axum::{
    body::{Body, Bytes},
    http::{HeaderMap, header},
    response::Response,
};
use frostproof_protocol::Hash;
use http_body_util::BodyExt;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::{
    authentication::{Authenticator, Bearer},
    call_memory::CallMemory,
    limits::STALL_TIMEOUT,
    response_meter::CallCharge,
};

/// No budget can refuse a rejection or a probe's answer. While so many of them are unread, of a few
/// kilobytes each, a connection that holds more than `MAX_UNREAD_COUNT_UNDER_PRESSURE` is closed.
const MAX_UNCHARGED_COUNT: usize = 32_768;
const MAX_UNREAD_COUNT_UNDER_PRESSURE: usize = 8;

pub(crate) struct ConnectionMonitor {
    closing: CancellationToken,
    /// The unread responses of all connections that no budget covers.
    uncharged_count: Arc<AtomicUsize>,
    state: Mutex<ConnectionState>,
}

#[derive(Default)]
struct ConnectionState {
    has_request: bool,
    /// Whether the last call had a `Via` header.
    is_proxied: bool,
    /// Whether anything was written in this period.
    has_progress: bool,
    /// Calls that have no response yet.
    running_count: usize,
    unread_count: usize,
    /// The token that protects the connection from eviction.
    token_hash: Option<Hash>,
}

/// Lives from a request until its response.
pub(crate) struct RunningCall(Arc<ConnectionMonitor>);

/// Lives until the connection has written the response's last byte, or has ended.
struct UnreadResponse {
    monitor: Arc<ConnectionMonitor>,
    charge: Option<Arc<CallCharge>>,
}

struct UnwrittenBytes {
    bytes: Bytes,
    response: Arc<UnreadResponse>,
}

impl ConnectionMonitor {
    pub fn new(closing: CancellationToken, uncharged_count: Arc<AtomicUsize>) -> Arc<Self> {
        Arc::new(Self {
            closing,
            uncharged_count,
            state: Mutex::default(),
        })
    }

    pub fn start_call(self: &Arc<Self>, headers: &HeaderMap) -> RunningCall {
        let mut state = self.lock_state();
        state.has_request = true;
        state.is_proxied = headers.contains_key(header::VIA);
        state.running_count += 1;
        RunningCall(self.clone())
    }

    /// Returns whether `headers` hold a valid token, and the connection had none.
    pub fn record_token(&self, authenticator: &Authenticator, headers: &HeaderMap) -> bool {
        let token_hash = &mut self.lock_state().token_hash;
        if token_hash.is_some() {
            return false;
        }
        *token_hash = Bearer::find(headers)
            .filter(|bearer| authenticator.check_bearer(bearer).is_ok())
            .map(|bearer| bearer.hash);
        token_hash.is_some()
    }

    /// Fails when the connection must be dropped. Succeeds when it should close after its calls,
    /// because its token is no longer valid and it has shown no other for a whole period.
    pub async fn watch_connection(
        &self,
        authenticator: &Authenticator,
        memory: &CallMemory,
    ) -> Result<(), &'static str> {
        let (mut had_unread_response, mut has_lost_token) = (false, false);
        let mut stall_duration = Duration::ZERO;
        loop {
            sleep(STALL_TIMEOUT).await;
            let mut state = self.lock_state();
            if !state.has_request {
                return Err("no request received");
            }
            let has_progress = std::mem::take(&mut state.has_progress);
            if had_unread_response && !has_progress && state.running_count == 0 {
                stall_duration += STALL_TIMEOUT;
                let is_proxied = state.is_proxied && state.token_hash.is_some();
                if !(is_proxied && memory.can_extend_stall(stall_duration)) {
                    return Err("the client reads no response");
                }
            } else {
                stall_duration = Duration::ZERO;
            }
            had_unread_response = state.unread_count > 0;
            if has_lost_token && state.token_hash.is_none() {
                return Ok(());
            }
            has_lost_token = (state
                .token_hash
                .take_if(|hash| !authenticator.is_bearer_valid(hash)))
            .is_some();
        }
    }

    fn lock_state(&self) -> MutexGuard<'_, ConnectionState> {
        self.state.lock().expect("connection lock is poisoned")
    }
}

impl RunningCall {
    /// Also returns a function that records progress. The response counts as unread until that is dropped too.
    pub fn track_response(
        self,
        mut response: Response,
    ) -> (Response, impl Fn() + Send + Sync + 'static) {
        let monitor = self.0.clone();
        let charge = response.extensions_mut().remove::<Arc<CallCharge>>();
        let unread_count = {
            let mut state = monitor.lock_state();
            state.unread_count += 1;
            state.unread_count
        };
        if charge.is_none()
            && monitor.uncharged_count.fetch_add(1, Ordering::Relaxed) >= MAX_UNCHARGED_COUNT
            && unread_count > MAX_UNREAD_COUNT_UNDER_PRESSURE
        {
            monitor.closing.cancel();
        }
        let unread = Arc::new(UnreadResponse { monitor, charge });
        let response = response.map(|body| {
            let unread = unread.clone();
            Body::new(body.map_frame(move |frame| {
                let response = unread.clone();
                frame.map_data(|bytes| Bytes::from_owner(UnwrittenBytes { bytes, response }))
            }))
        });
        (response, move || unread.record_progress())
    }
}

impl UnreadResponse {
    fn record_progress(&self) {
        self.monitor.lock_state().has_progress = true;
    }
}

impl Drop for RunningCall {
    fn drop(&mut self) {
        self.0.lock_state().running_count -= 1;
    }
}

impl Drop for UnreadResponse {
    fn drop(&mut self) {
        self.record_progress();
        self.monitor.lock_state().unread_count -= 1;
        if self.charge.is_none() {
            self.monitor.uncharged_count.fetch_sub(1, Ordering::Relaxed);
        }
    }
}

impl Drop for UnwrittenBytes {
    fn drop(&mut self) {
        self.response.record_progress();
    }
}

impl AsRef<[u8]> for UnwrittenBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn too_many_unread_rejections_close_only_the_connection_that_holds_them() {
        let uncharged_count = Arc::new(AtomicUsize::new(0));
        let [flooding, other] = [(); 2]
            .map(|()| ConnectionMonitor::new(CancellationToken::new(), uncharged_count.clone()));
        let create_response = |monitor: &Arc<ConnectionMonitor>| {
            monitor
                .start_call(&HeaderMap::new())
                .track_response(Response::default())
                .0
        };
        let responses =
            Vec::from_iter((0..=MAX_UNCHARGED_COUNT).map(|_| create_response(&flooding)));
        drop((create_response(&other), responses));
        assert!(flooding.closing.is_cancelled() && !other.closing.is_cancelled());
        assert_eq!(uncharged_count.load(Ordering::Relaxed), 0);
    }
}
