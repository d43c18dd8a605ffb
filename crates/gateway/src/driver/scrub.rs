//! Reads the value log in the background, and replaces a damaged one with a peer's copy or its own.

use std::{io, iter, time::Duration};

use bytes::Bytes;
use frostproof_replication::{RepairError, Replica};
use frostproof_store::Scrubber;
use prometheus_client::{
    metrics::{counter::Counter, gauge::Gauge},
    registry::Registry,
};
use tokio::{task::spawn_blocking, time::sleep};

use super::segments::run_on_thread;

const READ_BYTES_PER_SECOND: f64 = (4 << 20) as f64;
pub(super) const PASS_INTERVAL: Duration = Duration::from_hours(24);
/// Between passes, while a value is damaged or after an error.
pub(super) const RETRY_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Clone)]
pub(super) struct ScrubTask {
    pub(super) scrubber: Scrubber,
    pub(super) replica: Replica,
    pub(super) damaged_values: Gauge,
    pub(super) repaired_values: Counter,
}

impl ScrubTask {
    pub(super) fn new(scrubber: Scrubber, replica: Replica, registry: &mut Registry) -> Self {
        let (damaged_values, repaired_values) = (Gauge::default(), Counter::default());
        registry.register(
            "frostproof_gateway_damaged_values",
            "Stored values that fail their checksum, and that no peer has supplied",
            damaged_values.clone(),
        );
        registry.register(
            "frostproof_gateway_repaired_values",
            "Damaged values that were replaced with an intact copy",
            repaired_values.clone(),
        );
        Self {
            scrubber,
            replica,
            damaged_values,
            repaired_values,
        }
    }

    /// The first pass starts at a random sequence below `end_sequence`, so that a gateway that
    /// restarts more often than a pass lasts still verifies every value.
    pub(super) async fn run(self, end_sequence: u64) {
        let _ = (self
            .replica
            .watch_status()
            .wait_for(|status| status.is_ready()))
        .await;
        let random_sequence = rand::random_range(0..end_sequence.max(1));
        for first_sequence in iter::once(random_sequence).chain(iter::repeat(0)) {
            let result = self.run_pass(first_sequence).await;
            match result.inspect_err(|error| tracing::error!(%error, "cannot scrub the store")) {
                Ok(_) if first_sequence > 0 => {}
                Ok(0) => sleep(PASS_INTERVAL).await,
                _ => sleep(RETRY_INTERVAL).await,
            }
        }
    }

    /// Returns the number of values that stay damaged.
    async fn run_pass(&self, mut sequence: u64) -> io::Result<i64> {
        let mut damaged_count = 0;
        loop {
            let scrubber = self.scrubber.clone();
            let Some(step) = spawn_blocking(move || scrubber.verify_values(sequence)).await??
            else {
                self.damaged_values.set(damaged_count);
                return Ok(damaged_count);
            };
            let mut last_error = None;
            for key in step.damaged_keys {
                if let Err(error) = self.repair_value(key).await {
                    damaged_count += 1;
                    last_error = Some(error);
                }
            }
            if let Some(error) = last_error {
                tracing::error!(%error, step.end_sequence, "cannot repair a damaged value");
                (self.damaged_values).set(damaged_count.max(self.damaged_values.get()));
            }
            sequence = step.end_sequence;
            pace_read(step.size_bytes).await;
        }
    }

    pub(super) async fn repair_value(&self, key: Bytes) -> Result<(), RepairError> {
        let (scrubber, local_key) = (self.scrubber.clone(), key.clone());
        let local_result = run_on_thread(move || scrubber.repair_locally(&local_key)).await;
        let source = match local_result {
            Ok(true) => "this gateway's own copy",
            Ok(false) => self
                .replica
                .repair_value(key)
                .await
                .map(|()| "a peer's copy")?,
            Err(error) => return Err(RepairError::Unavailable(error.to_string())),
        };
        self.repaired_values.inc();
        tracing::warn!("replaced a damaged value with {source}; check this disk");
        Ok(())
    }
}

/// Waits for the time that the scrub may spend on `size_bytes`.
pub(super) async fn pace_read(size_bytes: u64) {
    sleep(Duration::from_secs_f64(
        size_bytes as f64 / READ_BYTES_PER_SECOND,
    ))
    .await;
}
