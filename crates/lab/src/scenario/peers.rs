//! The CPU time of other FROST libraries, as figures of a report.

use std::{num::NonZeroU32, time::Duration};

use anyhow::Result;
use frostproof_peers::{measure_crrl, measure_frost_ed25519};

use super::Figures;

const SIGNATURE_COUNT: NonZeroU32 = NonZeroU32::new(200).unwrap();

/// T4 compares with the time on an otherwise idle machine. The time with all CPUs busy shows how
/// much a loaded machine, on which the cluster is measured, slows down any code.
pub(super) fn insert_peer_figures(figures: &mut Figures) -> Result<()> {
    type Measure = fn(NonZeroU32) -> Result<Duration>;
    for (name, measure) in [
        ("frost-ed25519", measure_frost_ed25519 as Measure),
        ("crrl", measure_crrl),
    ] {
        let idle_time = measure(SIGNATURE_COUNT)?;
        let results = rayon::broadcast(|_| measure(SIGNATURE_COUNT));
        let thread_count = results.len() as u32;
        let busy_time = results.into_iter().sum::<Result<Duration>>()? / thread_count;
        for (suffix, time) in [("ms", idle_time), ("all_cpus_busy_ms", busy_time)] {
            figures.insert(
                format!("peers.{name}_{suffix}"),
                time.as_secs_f64() * 1000.0,
            );
        }
    }
    Ok(())
}
