//! Ends a rolling upgrade: the leader commits the command version that all gateways have announced.

use std::time::Duration;

use frostproof_replication::{Replica, Status};
use frostproof_store::{COMMAND_VERSION, Command, StoreReader};

const RETRY_DELAY: Duration = Duration::from_millis(100);

/// Returns once the cluster is at [`COMMAND_VERSION`], or the replica has stopped.
pub(super) async fn raise_command_version(replica: Replica, reader: StoreReader) {
    let mut status = replica.watch_status();
    let can_raise = |status: &Status| {
        status.leading_term.is_some() && status.common_feature_version >= COMMAND_VERSION
    };
    while status.wait_for(can_raise).await.is_ok() && reader.get_command_version() < COMMAND_VERSION
    {
        let command = Command::RaiseCommandVersion(COMMAND_VERSION);
        match replica.propose(command.encode()).await {
            Ok(_) => tracing::info!(version = COMMAND_VERSION, "raised the command version"),
            Err(error) => tracing::warn!(%error, "cannot raise the command version"),
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
}
