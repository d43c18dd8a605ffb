//! The bounds on a client's own work (`journal/decisions/client-limits.md`). A call beyond them
//! waits in the client, where it costs nothing and no gateway's timeout runs.

use std::sync::atomic::{AtomicUsize, Ordering};

use crate::call_limiter::CallLimiter;

/// The owner of the calls that belong to no single group. No group has this name.
pub(crate) const SHARED_OWNER: &str = "";

/// What a gateway's HTTP/2 connection takes before the gateway has read any of it.
const RECEIVE_WINDOW_BYTES: usize = 1 << 20;

/// The owner of a call is its group.
pub(crate) struct CallLimits {
    /// Single submissions, until their first response.
    pub submissions: CallLimiter,
    /// Single submissions that got 429, until they are admitted.
    pub throttled_submissions: CallLimiter,
    /// The long polls of acknowledged requests.
    pub polls: CallLimiter,
    pub key_lookups: CallLimiter,
    /// Large bodies, until the socket has taken them. So uploads follow the uplink's rate.
    pub uploads: CallLimiter,
    /// Of the large bodies whose attempts have not ended.
    unanswered_bytes: AtomicUsize,
    gateway_count: usize,
}

impl CallLimits {
    pub fn new(gateway_count: usize) -> Self {
        Self {
            // One core handles this many calls well within the response timeout.
            submissions: CallLimiter::new(4096, 4),
            polls: CallLimiter::new(4096, 4),
            // Each is repeated at most once for each `Retry-After`, which is a second.
            throttled_submissions: CallLimiter::new(1024, 1),
            key_lookups: CallLimiter::new(64, 1),
            uploads: CallLimiter::new(8, 1),
            unanswered_bytes: AtomicUsize::new(0),
            gateway_count,
        }
    }

    /// Counts an attempt's large body until the guard is dropped. Also returns how many bytes of
    /// other bodies may still be in the sockets, and so share the uplink with it.
    pub fn count_upload(&self, body_bytes: usize) -> (usize, impl Drop) {
        let other_bytes = (self.unanswered_bytes).fetch_add(body_bytes, Ordering::Relaxed);
        let guard = scopeguard::guard((), move |()| {
            (self.unanswered_bytes).fetch_sub(body_bytes, Ordering::Relaxed);
        });
        let max_bytes = self.gateway_count * RECEIVE_WINDOW_BYTES;
        (other_bytes.min(max_bytes), guard)
    }
}
