//! Figures on how a burst in one group changes the latency of the other groups (P9), and a backfill
//! that of all.

use super::{Figures, definition::Burst};
use crate::load::{LoadReport, Outcome};

impl Figures {
    /// The spare capacity is the backfill's rate alone, less the rate of the measured load.
    pub(super) fn add_backfill(&mut self, load: &LoadReport, backfill: &LoadReport, at_s: f64) {
        self.insert_percentiles("latency_before_backfill", load.compute_latency(0.0..at_s));
        self.insert_percentiles(
            "latency_during_backfill",
            load.compute_latency(at_s..f64::INFINITY),
        );
        self.insert("backfill.signed_per_s", backfill.signed_per_s);
        self.insert("backfill.group_count", backfill.group_count as f64);
        let unsigned_count = backfill.request_count - backfill.get_count(Outcome::Signed);
        self.insert("backfill.unsigned_count", unsigned_count as f64);
        let spare_per_s = self.get_value("backfill.alone_signed_per_s") - load.signed_per_s;
        self.insert(
            "backfill.spare_capacity_fraction",
            backfill.signed_per_s / spare_per_s,
        );
    }

    /// A burst lasts from its first call to its last result. The control consists of the requests
    /// before the first burst. `burst_loads` has the reports of each burst's clients.
    pub(super) fn add_bursts(
        &mut self,
        load: &LoadReport,
        bursts: &[Burst],
        burst_loads: &[Vec<LoadReport>],
    ) {
        let mut first_start_s = f64::NAN;
        for (Burst { name, at_s, .. }, loads) in bursts.iter().zip(burst_loads) {
            let samples = loads.iter().flat_map(|load| &load.samples);
            let start = samples.clone().map(|sample| sample.offset).min();
            let end = samples.map(|sample| sample.offset + sample.elapsed).max();
            let [start_s, end_s] =
                [start, end].map(|time| at_s + time.unwrap_or_default().as_secs_f64());
            first_start_s = first_start_s.min(start_s);
            self.insert_percentiles(
                &format!("{name}.other_groups"),
                load.compute_latency(start_s..end_s),
            );
            self.insert(format!("{name}.duration_s"), end_s - start_s);
            let signed_counts = loads.iter().map(|load| load.get_count(Outcome::Signed));
            self.insert(
                format!("{name}.signed_count"),
                signed_counts.sum::<usize>() as f64,
            );
        }
        self.insert_percentiles(
            "latency_before_bursts",
            load.compute_latency(0.0..first_start_s),
        );
    }
}
