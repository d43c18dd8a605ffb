//! The one verdict behind both `/readyz` paths, the status and the gauge.

use frostproof_replication::Status;
use frostproof_store::StoreReader;

use crate::{EditionService, barrier::describe_unreadiness};

/// Returns why this gateway is not ready.
pub fn find_unreadiness(
    mut status: Status,
    reader: &StoreReader,
    editions: &dyn EditionService,
) -> Option<String> {
    // Clients that left during a transfer would only add the round trip to another gateway.
    status.leader_index = status.leader_index.or(status.successor_index);
    (reader.describe_awaited_repair())
        .or_else(|| describe_unreadiness(&status))
        .or_else(|| editions.get_load_failure())
}
