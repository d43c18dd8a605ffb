//! The named numbers of a run, and how each is derived.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{
    faults::{Fault, FaultRecord},
    load::{LoadReport, Outcome, Percentiles, Sample},
    stats::sum_metric,
    usage::Usage,
};

/// A fault can delay the requests in flight, and those sent soon after it has ended.
pub(super) const FAULT_WINDOW_LEAD_S: f64 = 1.0;
const FAULT_WINDOW_TAIL_S: f64 = 3.0;
/// The time that the cluster gets to route around a lasting fault.
const FAULT_SETTLING_S: f64 = 1.0;
const RATE_WINDOW_S: usize = 5;
const DISPATCHES_METRIC: &str = "frostproof_dispatches_total";
const REDISPATCHES_METRIC: &str = "frostproof_redispatches_total";

/// `None`, or `null` in JSON, is infinite. A figure that was not measured is absent.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Figures(pub BTreeMap<String, Option<f64>>);

impl Figures {
    /// Ignores NaN.
    pub fn insert(&mut self, name: impl Into<String>, value: f64) {
        if !value.is_nan() {
            self.0
                .insert(name.into(), value.is_finite().then_some(value));
        }
    }

    /// Returns NaN for a figure that was not measured.
    pub fn get_value(&self, name: &str) -> f64 {
        let value = self.0.get(name);
        value.map_or(f64::NAN, |value| value.unwrap_or(f64::INFINITY))
    }

    pub(super) fn insert_percentiles(&mut self, name: &str, percentiles: Percentiles) {
        if percentiles.count > 0 {
            self.insert(format!("{name}.count"), percentiles.count as f64);
            self.insert(format!("{name}.p50_ms"), percentiles.p50_ms);
            self.insert(format!("{name}.p99_ms"), percentiles.p99_ms);
            self.insert(format!("{name}.p999_ms"), percentiles.p999_ms);
            self.insert(format!("{name}.max_ms"), percentiles.max_ms);
        }
    }

    pub(super) fn add_load(&mut self, load: &LoadReport) {
        self.insert_percentiles("latency", load.latency);
        self.insert_percentiles("fresh_latency", load.fresh_latency);
        self.insert("load_group_count", load.group_count as f64);
        self.insert_percentiles("release_latency", load.release_latency);
        self.insert("send_delay.p99_ms", load.send_delay.p99_ms);
        self.insert("signed_per_s", load.signed_per_s);
        let window_rates = (load.signed_count_by_second.windows(RATE_WINDOW_S))
            .map(|counts| counts.iter().sum::<usize>() as f64 / RATE_WINDOW_S as f64);
        self.insert(
            "signed_per_s.min_5s_mean",
            window_rates.fold(f64::NAN, f64::min),
        );
        self.insert("hedge_count", load.hedge_count as f64);
        self.insert("attempts_per_signature", load.attempts_per_signature);
        let [signed_count, throttled_count] =
            [Outcome::Signed, Outcome::Throttled].map(|outcome| load.get_count(outcome) as f64);
        self.insert("signed_count", signed_count);
        self.insert("throttled_count", throttled_count);
        let other_count = load.request_count as f64 - signed_count - throttled_count;
        self.insert("neither_signed_nor_throttled_count", other_count);

        let (releases, singles): (Vec<_>, Vec<_>) =
            load.samples.iter().partition(|sample| sample.is_release);
        if releases.is_empty() {
            return;
        }
        let (mut during, mut between) = (Vec::new(), Vec::new());
        for sample in singles.into_iter().filter(|sample| sample.is_ordinary()) {
            let is_concurrent = |release: &&&Sample| {
                (release.offset..release.offset + release.elapsed).contains(&sample.offset)
            };
            match releases.iter().find(is_concurrent) {
                Some(release) if release.group_index == sample.group_index => {}
                Some(_) => during.push(sample),
                None => between.push(sample),
            }
        }
        self.insert_percentiles("latency_during_releases", during.into_iter().collect());
        self.insert_percentiles("latency_between_releases", between.into_iter().collect());
    }

    /// The control consists of the requests that no named fault can have delayed. The added wait of
    /// a fault is the longest latency around it, less the control's median.
    pub(super) fn add_faults(
        &mut self,
        load: &LoadReport,
        faults: &[Fault],
        records: &[FaultRecord],
    ) {
        let compute_latency = |is_included: &dyn Fn(&f64) -> bool| -> Percentiles {
            (load.samples.iter())
                .filter(|sample| sample.is_ordinary() && is_included(&sample.offset.as_secs_f64()))
                .collect()
        };
        let windows = Vec::from_iter(faults.iter().filter_map(|fault| {
            let end_s = fault.at_s + fault.duration_s.unwrap_or(0.0);
            let affected_s = fault.at_s - FAULT_WINDOW_LEAD_S..end_s + FAULT_WINDOW_TAIL_S;
            let settled_s = fault.at_s + FAULT_SETTLING_S..end_s;
            Some((fault.name.as_ref()?, affected_s, settled_s))
        }));
        let starts_s = windows.iter().map(|(_, affected_s, _)| affected_s.start);
        let Some(first_s) = starts_s.reduce(f64::min) else {
            return;
        };
        self.insert_percentiles(
            "latency_before_faults",
            compute_latency(&|offset_s| *offset_s < first_s),
        );
        let is_control = |offset_s: &f64| {
            !(windows.iter()).any(|(_, affected_s, _)| affected_s.contains(offset_s))
        };
        let compute_fresh_latency = |is_included: &dyn Fn(&f64) -> bool| -> Percentiles {
            (load.samples.iter())
                .filter(|sample| {
                    sample.is_fresh_single() && is_included(&sample.offset.as_secs_f64())
                })
                .collect()
        };
        let (control, fresh_control) = (
            compute_latency(&is_control),
            compute_fresh_latency(&is_control),
        );
        self.insert_percentiles("fresh_control", fresh_control);
        self.insert_percentiles("control", control);
        for (name, affected_s, settled_s) in &windows {
            let affected = compute_latency(&|offset_s| affected_s.contains(offset_s));
            let settled = compute_latency(&|offset_s| settled_s.contains(offset_s));
            self.insert(
                format!("{name}.added_wait_ms"),
                affected.max_ms - control.p50_ms,
            );
            let fresh = compute_fresh_latency(&|offset_s| affected_s.contains(offset_s));
            self.insert(
                format!("{name}.fresh_added_wait_ms"),
                fresh.max_ms - fresh_control.p50_ms,
            );
            self.insert(format!("{name}.settled_p99_ms"), settled.p99_ms);
            self.insert(format!("{name}.settled_p999_ms"), settled.p999_ms);
            let records = records
                .iter()
                .filter(|record| record.fault.name.as_ref() == Some(name));
            self.insert(format!("{name}.node_count"), records.clone().count() as f64);
            let recoveries_s = records.filter_map(|record| record.recovery_s);
            self.insert(
                format!("{name}.recovery_s"),
                recoveries_s.fold(f64::NAN, f64::max),
            );
        }
    }

    /// `nodes` is by role. Only the nodes count toward `cpu_ms_per_signature`.
    pub(super) fn add_usage(
        &mut self,
        nodes: &BTreeMap<String, Usage>,
        load_generator_cpu_s: f64,
        signed_count: usize,
    ) {
        let ms_per_cpu_s = 1000.0 / signed_count as f64;
        let mut total = Usage::default();
        for (role, usage) in nodes {
            total.add_usage(usage);
            self.insert(
                format!("{role}.cpu_ms_per_signature"),
                usage.get_cpu_s() * ms_per_cpu_s,
            );
            self.insert(format!("{role}.max_resident_mb"), usage.max_resident_mb);
            self.insert(format!("{role}.max_anonymous_mb"), usage.max_anonymous_mb);
        }
        self.insert("cpu_ms_per_signature", total.get_cpu_s() * ms_per_cpu_s);
        self.insert(
            "system_cpu_ms_per_signature",
            total.system_cpu_s * ms_per_cpu_s,
        );
        self.insert(
            "load_generator.cpu_ms_per_signature",
            load_generator_cpu_s * ms_per_cpu_s,
        );
    }

    /// Takes each gateway's metrics before and after the load. The counts of a gateway that restarted
    /// or did not answer are partly or wholly missing.
    pub(super) fn add_dispatches(&mut self, before: &[Option<String>], after: &[Option<String>]) {
        let [count, repeated_count] = [DISPATCHES_METRIC, REDISPATCHES_METRIC].map(|name| {
            let increases = before.iter().zip(after).filter_map(|(before, after)| {
                let [before, after] =
                    [before.as_ref()?, after.as_ref()?].map(|text| sum_metric(text, name));
                Some(after.checked_sub(before).unwrap_or(after))
            });
            increases.sum::<u64>() as f64
        });
        self.insert("dispatch_count", count);
        self.insert("repeated_dispatch_count", repeated_count);
        self.insert(
            "repeated_dispatches_per_request",
            repeated_count / (count - repeated_count),
        );
    }

    /// `totals` holds the time of each scrape and the cumulative count.
    pub(super) fn add_share_verifications(&mut self, totals: &[(Duration, u64)]) {
        for (name, interval_count) in [("max_per_s", 1), ("max_10s_mean_per_s", 10)] {
            let rates = totals.iter().zip(totals.iter().skip(interval_count));
            let rates = rates
                .map(|(start, end)| (end.1 - start.1) as f64 / (end.0 - start.0).as_secs_f64());
            self.insert(
                format!("share_verifications.{name}"),
                rates.fold(f64::NAN, f64::max),
            );
        }
    }
}
