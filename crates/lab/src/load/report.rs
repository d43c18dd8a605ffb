//! The results of a load run. A request that is not signed has infinite latency, which JSON
//! output writes as `null`.

use std::{collections::BTreeMap, fmt, ops::Range, time::Duration};

use serde::Serialize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// With a signature that verifies.
    Signed,
    Refused,
    /// 429 before any acknowledgement.
    Throttled,
    /// Any other 4xx status.
    Rejected,
    /// No result before the timeout.
    Missing,
    /// Violates P1.
    InvalidSignature,
    /// 404 after an acknowledgement, which violates P2.
    Lost,
    /// Two replies for one key disagree, which violates P7.
    Inconsistent,
}

impl Outcome {
    pub fn is_violation(self) -> bool {
        matches!(
            self,
            Self::InvalidSignature | Self::Lost | Self::Inconsistent
        )
    }
}

/// The result of one single request or one batch.
#[derive(Clone, Debug)]
pub struct Sample {
    /// The scheduled send time, from time zero.
    pub offset: Duration,
    /// Of the first request, in [`LoadReport::group_ids`].
    pub group_index: usize,
    pub client_region: usize,
    /// A batch of a bulk load counts as a release.
    pub is_release: bool,
    pub has_fresh_client: bool,
    /// How late the load generator itself started the submission. `elapsed` includes it.
    pub send_delay: Duration,
    /// From the scheduled send time to the last verified result.
    pub elapsed: Duration,
    pub attempt_count: u64,
    /// One entry for each request.
    pub outcomes: Vec<Outcome>,
}

impl Sample {
    /// Returns whether it is a single request of a client that was already running.
    pub fn is_ordinary(&self) -> bool {
        !self.is_release && !self.has_fresh_client
    }

    pub fn is_fresh_single(&self) -> bool {
        !self.is_release && self.has_fresh_client
    }

    pub fn get_latency_ms(&self) -> f64 {
        match self.count_signed() == self.outcomes.len() {
            true => convert_to_ms(self.elapsed),
            false => f64::INFINITY,
        }
    }

    pub fn count_signed(&self) -> usize {
        let is_signed = |outcome: &&Outcome| **outcome == Outcome::Signed;
        self.outcomes.iter().filter(is_signed).count()
    }
}

fn convert_to_ms(duration: Duration) -> f64 {
    duration.as_micros() as f64 / 1000.0
}

/// Nearest-rank percentiles. They are NaN for an empty set.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Percentiles {
    pub count: usize,
    pub p50_ms: f64,
    pub p90_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
}

impl FromIterator<f64> for Percentiles {
    fn from_iter<I: IntoIterator<Item = f64>>(values_ms: I) -> Self {
        let mut values_ms: Vec<_> = values_ms.into_iter().collect();
        values_ms.sort_by(f64::total_cmp);
        let get_percentile = |permille: usize| match (values_ms.len() * permille).div_ceil(1000) {
            0 => f64::NAN,
            rank => values_ms[rank - 1],
        };
        Self {
            count: values_ms.len(),
            p50_ms: get_percentile(500),
            p90_ms: get_percentile(900),
            p99_ms: get_percentile(990),
            p999_ms: get_percentile(999),
            max_ms: get_percentile(1000),
        }
    }
}

impl<'a> FromIterator<&'a Sample> for Percentiles {
    fn from_iter<I: IntoIterator<Item = &'a Sample>>(samples: I) -> Self {
        samples.into_iter().map(Sample::get_latency_ms).collect()
    }
}

impl fmt::Display for Percentiles {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "p50 {:.1}, p90 {:.1}, p99 {:.1}, p99.9 {:.1}, max {:.1} ms (n = {})",
            self.p50_ms, self.p90_ms, self.p99_ms, self.p999_ms, self.max_ms, self.count
        )
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct LoadReport {
    pub start_unix_ms: u64,
    /// Single requests and the requests of releases.
    pub request_count: usize,
    /// The groups that got a request.
    pub group_count: usize,
    pub outcome_counts: BTreeMap<Outcome, usize>,
    /// Signatures that arrived while load was offered, per second.
    pub signed_per_s: f64,
    pub attempts_per_signature: f64,
    /// Calls that were repeated at another gateway because theirs was silent.
    pub hedge_count: u64,
    /// Of the single requests of clients that were already running.
    pub latency: Percentiles,
    /// Of the other single requests. It includes connecting.
    pub fresh_latency: Percentiles,
    /// From the scheduled send time to the last verified signature of a release.
    pub release_latency: Percentiles,
    pub send_delay: Percentiles,
    /// The latency of the single requests scheduled in each second.
    pub latency_by_second: Vec<Percentiles>,
    /// The signatures that arrived in each second.
    pub signed_count_by_second: Vec<usize>,
    #[serde(skip)]
    pub samples: Vec<Sample>,
    #[serde(skip)]
    pub group_ids: Vec<String>,
}

impl LoadReport {
    pub(super) fn new(start_unix_ms: u64, duration: Duration, samples: Vec<Sample>) -> Self {
        let mut outcome_counts = BTreeMap::new();
        let mut seconds = vec![Vec::new(); duration.as_secs_f64().ceil() as usize];
        let mut signed_count_by_second = vec![0; seconds.len()];
        let (mut timely_count, mut attempt_count) = (0, 0);
        for sample in &samples {
            for outcome in &sample.outcomes {
                *outcome_counts.entry(*outcome).or_default() += 1;
            }
            attempt_count += sample.attempt_count;
            if sample.offset + sample.elapsed <= duration {
                timely_count += sample.count_signed();
            }
            let arrival_s = (sample.offset + sample.elapsed).as_secs() as usize;
            if let Some(count) = signed_count_by_second.get_mut(arrival_s) {
                *count += sample.count_signed();
            }
            if let Some(second) = seconds.get_mut(sample.offset.as_secs() as usize)
                && sample.is_ordinary()
            {
                second.push(sample);
            }
        }
        let signed_count: usize = samples.iter().map(Sample::count_signed).sum();
        let send_delays = samples.iter().map(|sample| sample.send_delay);
        Self {
            start_unix_ms,
            request_count: outcome_counts.values().sum(),
            outcome_counts,
            signed_per_s: timely_count as f64 / duration.as_secs_f64(),
            attempts_per_signature: attempt_count as f64 / signed_count as f64,
            hedge_count: 0,
            group_count: 0,
            group_ids: Vec::new(),
            latency: samples
                .iter()
                .filter(|sample| sample.is_ordinary())
                .collect(),
            fresh_latency: samples
                .iter()
                .filter(|sample| sample.is_fresh_single())
                .collect(),
            release_latency: samples.iter().filter(|sample| sample.is_release).collect(),
            send_delay: send_delays.map(convert_to_ms).collect(),
            latency_by_second: seconds.into_iter().map(Percentiles::from_iter).collect(),
            signed_count_by_second,
            samples,
        }
    }

    /// Returns the latency of the ordinary requests that were scheduled within `offsets_s`.
    pub fn compute_latency(&self, offsets_s: Range<f64>) -> Percentiles {
        (self.samples.iter())
            .filter(|sample| {
                sample.is_ordinary() && offsets_s.contains(&sample.offset.as_secs_f64())
            })
            .collect()
    }

    pub fn get_count(&self, outcome: Outcome) -> usize {
        self.outcome_counts.get(&outcome).copied().unwrap_or(0)
    }

    pub fn is_everything_signed(&self) -> bool {
        self.get_count(Outcome::Signed) == self.request_count
    }
}

impl fmt::Display for LoadReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "requests    {}", self.request_count)?;
        for (outcome, count) in &self.outcome_counts {
            write!(formatter, ", {outcome:?} {count}")?;
        }
        writeln!(
            formatter,
            "\nthroughput  {:.0} signatures/s, {:.3} attempts per signature, {} hedges",
            self.signed_per_s, self.attempts_per_signature, self.hedge_count
        )?;
        writeln!(formatter, "latency     {}", self.latency)?;
        if self.fresh_latency.count > 0 {
            writeln!(formatter, "fresh       {}", self.fresh_latency)?;
        }
        if self.release_latency.count > 0 {
            writeln!(formatter, "releases    {}", self.release_latency)?;
        }
        write!(formatter, "send delay  {}", self.send_delay)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unsigned_requests_count_as_infinite_latency() {
        let create_sample = |index: u64| Sample {
            offset: Duration::from_millis(index),
            group_index: 0,
            client_region: 0,
            is_release: false,
            has_fresh_client: false,
            send_delay: Duration::ZERO,
            elapsed: Duration::from_millis(index),
            attempt_count: 1,
            outcomes: vec![match index {
                1 | 2 => Outcome::Throttled,
                _ => Outcome::Signed,
            }],
        };
        let samples = (1..=100).map(create_sample).collect();
        let report = LoadReport::new(0, Duration::from_secs(1), samples);
        assert_eq!(report.latency.p50_ms, 52.0);
        assert_eq!(report.latency.p99_ms, f64::INFINITY);
        assert_eq!(report.signed_per_s, 98.0);
    }
}
