//! Stops a gateway whose state differs from that of the majority, although their logs are the same.
//!
//! Release 0.4.0 could lose the ids of a segment and store one of them a second time. All later requests
//! then have other sequences than at its peers, so comparing one recent header shows it.

use std::{iter::successors, time::Duration};

use frostproof_replication::{Replica, ValueComparison};
use frostproof_store::{Scrubber, StoreReader};
use tokio::time::{sleep, timeout};

const SEGMENTS_COMMAND_VERSION: u32 = 4;
const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(100);
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(5);

/// Returns a sequence under which the majority stores another request. Never returns once they have
/// confirmed this gateway's newest one.
pub(super) async fn wait_for_divergence(replica: Replica, reader: StoreReader) -> u64 {
    let mut interval = MIN_RETRY_INTERVAL;
    let accepted_count = reader.get_totals().accepted_count;
    'rounds: while accepted_count > 0 && reader.get_command_version() >= SEGMENTS_COMMAND_VERSION {
        let totals = reader.get_totals();
        // A gateway with extra requests is ahead of its peers, so they may have only its earlier sequences.
        let distances = successors(Some(1_u64), |distance| distance.checked_mul(2));
        let sequences = distances.map_while(|distance| totals.accepted_count.checked_sub(distance));
        for sequence in sequences.take_while(|sequence| *sequence >= totals.pruned_count) {
            let comparison = replica.compare_value(Scrubber::build_header_key(sequence));
            match timeout(MAX_RETRY_INTERVAL, comparison).await {
                Ok(ValueComparison::Different) => return sequence,
                Ok(ValueComparison::Equal) if sequence + 1 >= accepted_count => break 'rounds,
                Ok(ValueComparison::Absent) => {}
                _ => break,
            }
        }
        sleep(interval).await;
        interval = MAX_RETRY_INTERVAL.min(interval * 5 / 4);
    }
    std::future::pending().await
}
