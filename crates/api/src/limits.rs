//! The sizes and timeouts that several parts share.

use std::time::Duration;

/// So much of each body is exempt from the memory budgets, so that large calls cannot starve small
/// ones. Processing it takes less time than waking another thread and being woken by it.
pub(crate) const SMALL_BODY_BYTES: usize = 64 << 10;
/// How long a client may make no progress: in the TLS handshake, before its first request, in a
/// request body and in a large response. It outlasts five retransmissions of one segment.
pub(crate) const STALL_TIMEOUT: Duration = Duration::from_secs(10);
/// Longer than the pool timeouts of common clients, so that the client closes first.
pub(crate) const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// Covers an election, and is short enough that a client tries another gateway in time.
pub(crate) const LOG_TIMEOUT: Duration = Duration::from_secs(5);

/// The size of the call that carries a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CallSize {
    Small,
    Large,
}

impl CallSize {
    pub fn from_body_bytes(body_bytes: usize) -> Self {
        if body_bytes <= SMALL_BODY_BYTES {
            Self::Small
        } else {
            Self::Large
        }
    }
}
