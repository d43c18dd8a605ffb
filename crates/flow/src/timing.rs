//! The inputs from which timeouts are derived where nothing has been measured: round trips, the
//! time of an election and that of an fsync. It also has the intervals on which two roles must agree.

use std::time::Duration;

/// Distance alone rarely makes a round trip longer. It is also TCP's least retransmission timeout.
pub const WIDE_AREA_ROUND_TRIP: Duration = Duration::from_millis(200);
/// The longest round trip between two gateways at which a command commits.
pub const MAX_ROUND_TRIP: Duration = Duration::from_millis(1100);
/// The longest round trip at which a signer or a coordinator works.
const MAX_MEMBER_ROUND_TRIP: Duration = Duration::from_secs(3);
/// A write that takes this long counts as blocked. A saturated store stalls for a tenth of it.
pub const MAX_FSYNC_TIME: Duration = Duration::from_secs(3);
/// Pre-votes, votes and the first commit take a round trip each, at most.
pub const MAX_ELECTION_TIME: Duration = MAX_ROUND_TRIP.saturating_mul(3);

/// For the answer of a signer or a coordinator, with a third to spare.
pub const PING_TIMEOUT: Duration =
    Duration::from_millis(MAX_MEMBER_ROUND_TRIP.as_millis() as u64 * 4 / 3);
/// A gateway pings each coordinator again this long after its last ping, or at the pong if that is later.
pub const COORDINATOR_PING_INTERVAL: Duration = Duration::from_millis(50);
/// How often a coordinator sends its status to each gateway.
pub const COORDINATOR_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(20);
/// A gap in the messages of a coordinator or a signer that scheduling delays rarely cause.
pub const SILENCE_TIMEOUT: Duration = COORDINATOR_HEARTBEAT_INTERVAL.saturating_mul(3);
/// A signer's longest backoff between two dials of a peer that it needs.
pub const MAX_RECONNECT_BACKOFF: Duration = Duration::from_secs(2);

/// Returns the time within which a signer at `round_trip` has a link to a peer that has returned.
/// TCP, TLS and the hello take three round trips, and two more allow for a retransmission and a queue.
pub const fn compute_reconnect_time(round_trip: Duration) -> Duration {
    MAX_RECONNECT_BACKOFF.saturating_add(round_trip.saturating_mul(5))
}
