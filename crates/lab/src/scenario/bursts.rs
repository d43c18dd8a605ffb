//! Figures on how a burst in one group changes the latency of the other groups (P9).

use super::{Figures, definition::Burst};
use crate::load::{LoadReport, Outcome, Percentiles};

impl Figures {
    /// A burst lasts from its first call to its last result. The control consists of the requests
    /// before the first burst. `burst_loads` has the reports of each burst's clients.
    pub(super) fn add_bursts(
        &mut self,
        load: &LoadReport,
        bursts: &[Burst],
        burst_loads: &[Vec<LoadReport>],
    ) {
        let compute_latency = |start_s: f64, end_s: f64| -> Percentiles {
            (load.samples.iter().filter(|sample| !sample.is_release))
                .filter(|sample| (start_s..end_s).contains(&sample.offset.as_secs_f64()))
                .collect()
        };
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
                compute_latency(start_s, end_s),
            );
            self.insert(format!("{name}.duration_s"), end_s - start_s);
            let signed_counts = loads.iter().map(|load| load.get_count(Outcome::Signed));
            self.insert(
                format!("{name}.signed_count"),
                signed_counts.sum::<usize>() as f64,
            );
        }
        self.insert_percentiles("latency_before_bursts", compute_latency(0.0, first_start_s));
    }
}
