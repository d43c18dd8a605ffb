//! Ends a rolling upgrade: the leader commits the command version that all gateways have announced.

use std::time::Duration;

use frostproof_replication::{Replica, Status};
use frostproof_store::{Command, StoreReader};

const RETRY_DELAY: Duration = Duration::from_millis(100);

/// Returns once the replica has stopped.
pub(super) async fn raise_command_version(replica: Replica, reader: StoreReader) {
    let mut status = replica.watch_status();
    let can_raise = |status: &Status| {
        status.leading_term.is_some()
            && status.common_feature_version > reader.get_command_version()
    };
    while let Ok(version) =
        (status.wait_for(can_raise).await).map(|status| status.common_feature_version)
    {
        let command = Command::RaiseCommandVersion(version);
        match replica.propose(command.encode()).await {
            Ok(_) => tracing::info!(version, "raised the command version"),
            Err(error) => tracing::warn!(%error, "cannot raise the command version"),
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
}
