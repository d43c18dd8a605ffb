//! Limits and timers of a link.

use std::{path::PathBuf, time::Duration};

/// The name of [`LinkOptions::address_directory`] in a data directory.
pub const ADDRESS_DIRECTORY_NAME: &str = "addresses";

/// The defaults suit a cluster with tens of thousands of mostly idle links.
///
/// The two ends may differ: each learns the other's `max_frame_bytes` and `idle_timeout` from the
/// hello frame.
#[derive(Clone, Debug)]
pub struct LinkOptions {
    /// The largest frame that this end accepts.
    pub max_frame_bytes: usize,
    /// The size of the send queue. An empty queue accepts one frame of any permitted size.
    pub max_queued_bytes: usize,
    /// The period of heartbeats on an idle link. A quarter of either end's `idle_timeout` is used
    /// if that is shorter.
    pub heartbeat_interval: Duration,
    /// A link that receives nothing for this long is closed. TCP keepalive detects an unreachable
    /// host sooner; this timeout also detects a stopped process or a broken proxy.
    pub idle_timeout: Duration,
    /// The timeout for connecting, the TLS handshake and the hello frames together, without the lookup.
    pub handshake_timeout: Duration,
    /// A gateway has two listeners with one key. A dialer refuses the one whose value differs from
    /// its own.
    pub is_replication: bool,
    /// Listener only: a further connection replaces an unfinished handshake. A low open-file limit
    /// lowers it.
    pub max_pending_handshakes: usize,
    /// Listener only: a further link from the same key closes that key's oldest link.
    pub max_links_per_peer: usize,
    /// Dialer only: the backoff after the first failure. It doubles with each further failure.
    pub min_reconnect_backoff: Duration,
    /// Dialer only: the upper bound of the backoff.
    pub max_reconnect_backoff: Duration,
    /// Dialer only: holds the socket address of each peer's last link, if the peer is listed by name.
    /// A node can then restart while its name servers are down.
    pub address_directory: Option<PathBuf>,
}

impl Default for LinkOptions {
    fn default() -> Self {
        Self {
            max_frame_bytes: 4 << 20,
            max_queued_bytes: 32 << 20,
            heartbeat_interval: Duration::from_secs(20),
            idle_timeout: Duration::from_secs(80),
            // Three round trips are needed, and a member may be a round trip of 3 s away.
            handshake_timeout: Duration::from_secs(15),
            is_replication: false,
            max_pending_handshakes: 2048,
            max_links_per_peer: 16,
            min_reconnect_backoff: Duration::from_millis(50),
            max_reconnect_backoff: frostproof_flow::MAX_RECONNECT_BACKOFF,
            address_directory: None,
        }
    }
}
