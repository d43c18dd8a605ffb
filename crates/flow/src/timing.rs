//! The inputs from which timeouts are derived where nothing has been measured.

use std::time::Duration;

/// The longest round trip between two gateways at which a command commits.
pub const MAX_ROUND_TRIP: Duration = Duration::from_millis(1100);
/// A write that takes this long counts as blocked. A saturated store stalls for a tenth of it.
pub const MAX_FSYNC_TIME: Duration = Duration::from_secs(3);
