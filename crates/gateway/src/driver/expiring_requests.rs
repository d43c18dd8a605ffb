//! Verifies the files of the requests that are about to expire. The leader deletes no others, and a
//! follower finds its own damage while its peers still have a copy.

use std::{sync::Arc, time::Duration};

use frostproof_protocol::Manifest;
use frostproof_store::StoreReader;
use tokio::{sync::watch, time::sleep};

use super::{scrub::RETRY_INTERVAL, segments::run_on_thread};

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// Two ticks, so that the verification delays no deletion.
const LEAD_TIME_MS: u64 = 2000;

/// Never returns.
pub(super) async fn verify_expiring_requests(
    reader: StoreReader,
    manifest: watch::Receiver<Arc<Manifest>>,
) {
    let mut failure_count = 0;
    loop {
        let period = reader.get_retention_policy().get_period(&manifest.borrow());
        let end_sequence = period.map_or(0, |period| {
            let min_age_ms = period
                .get()
                .saturating_mul(1000)
                .saturating_sub(LEAD_TIME_MS);
            reader.get_finished_end_sequence(min_age_ms)
        });
        if end_sequence != reader.get_deletable_end_sequence() {
            let reader = reader.clone();
            match run_on_thread(move || reader.verify_deletable_requests(end_sequence)).await {
                Ok(()) => failure_count = 0,
                Err(error) => {
                    tracing::error!(%error, "retention cannot pass this damage until it is repaired");
                    failure_count += 1;
                }
            }
        }
        sleep(((failure_count + 1) * CHECK_INTERVAL).min(RETRY_INTERVAL)).await;
    }
}
