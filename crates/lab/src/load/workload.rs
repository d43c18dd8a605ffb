//! What the load generator sends, and when. It is a function of the settings and the seed alone.

use std::time::Duration;

use anyhow::{Result, ensure};
use frostproof_protocol::MAX_PAYLOAD_BYTES;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use rand_distr::{Exp1, Zipf};
use serde::{Deserialize, Serialize};

const MAX_REQUEST_COUNT: f64 = 100e6;
const MAX_RELEASE_SIZE: usize = 10_000;
const MAX_TIME_S: f64 = 1e6;

/// The options of `load`, and the `[load]` table of a scenario.
#[derive(Clone, Debug, PartialEq, clap::Args, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Workload {
    /// Mean rate of single requests per second; arrivals are Poisson
    #[arg(long, default_value_t = Self::default().rate)]
    pub rate: f64,
    /// Seconds during which requests are sent
    #[arg(long, visible_alias = "duration", default_value_t = Self::default().duration_s)]
    pub duration_s: f64,
    /// Exponent of the Zipf distribution over groups; 0 is uniform
    #[arg(long, default_value_t = Self::default().zipf_exponent)]
    pub zipf_exponent: f64,
    /// Send everything to this group
    #[arg(long)]
    pub group: Option<String>,
    #[arg(long, default_value_t = Self::default().min_payload_bytes)]
    pub min_payload_bytes: usize,
    #[arg(long, default_value_t = Self::default().max_payload_bytes)]
    pub max_payload_bytes: usize,
    /// Packages in each release, which is one batch call to one group; 0 sends no releases
    #[arg(long, default_value_t = Self::default().release_size)]
    pub release_size: usize,
    /// Seconds between releases; the first is sent after half of it
    #[arg(long, default_value_t = Self::default().release_interval_s)]
    pub release_interval_s: f64,
    /// Fraction of single requests that are deliberately submitted twice with one key
    #[arg(long, default_value_t = Self::default().resubmission_fraction)]
    pub resubmission_fraction: f64,
    /// Seconds after its scheduled time at which a request counts as missing
    #[arg(long, default_value_t = Self::default().timeout_s)]
    pub timeout_s: f64,
    /// Seconds beyond a long poll after which a call or a connection is abandoned
    #[arg(long, default_value_t = Self::default().gateway_timeout_s)]
    pub gateway_timeout_s: f64,
    /// Seconds after which the cluster refuses a request that it has not signed
    #[arg(long)]
    pub deadline_s: Option<u64>,
    /// Use one HTTP/1.1 connection for each call in flight instead of HTTP/2
    #[arg(long)]
    pub http1: bool,
    #[arg(long, value_enum, default_value_t)]
    pub priority: Priority,
    /// Fraction of single requests that a newly started client sends; above 0, each release too
    #[arg(long, default_value_t = Self::default().fresh_client_fraction)]
    pub fresh_client_fraction: f64,
    /// Sign a catalogue, group after group, with this many requests in flight; replaces --rate and the releases
    #[arg(long, value_name = "COUNT")]
    pub bulk_window: Option<usize>,
    /// Requests in each batch call of the catalogue
    #[arg(long, default_value_t = Self::default().bulk_batch_size)]
    pub bulk_batch_size: usize,
    /// Statements of group-0 in the catalogue; the sizes fall by a power law to 1 for the last group
    #[arg(long, default_value_t = Self::default().bulk_max_group_size)]
    pub bulk_max_group_size: usize,
    /// Most requests of the catalogue that are sent per second [default: no limit]
    #[arg(long)]
    pub bulk_rate: Option<f64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Priority {
    #[default]
    Normal,
    Backfill,
}

impl Default for Workload {
    fn default() -> Self {
        Self {
            rate: 900.0,
            duration_s: 60.0,
            zipf_exponent: 1.0,
            group: None,
            min_payload_bytes: 200,
            max_payload_bytes: 4096,
            release_size: 0,
            release_interval_s: 10.0,
            resubmission_fraction: 0.005,
            timeout_s: 60.0,
            gateway_timeout_s: frostproof_client::failover::DEFAULT_RESPONSE_TIMEOUT.as_secs_f64(),
            deadline_s: None,
            http1: false,
            priority: Priority::default(),
            fresh_client_fraction: 0.0,
            bulk_window: None,
            bulk_batch_size: 500,
            bulk_max_group_size: 100_000,
            bulk_rate: None,
        }
    }
}

/// One single request or one batch.
#[derive(Clone, Debug, PartialEq)]
pub struct Submission {
    /// The scheduled send time, from time zero.
    pub offset: Duration,
    pub items: Vec<SubmissionItem>,
    pub kind: SubmissionKind,
    /// A client without connections or knowledge of the gateways sends it.
    pub has_fresh_client: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct SubmissionItem {
    pub group_index: usize,
    pub payload_bytes: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SubmissionKind {
    Single,
    /// Submitted to two gateways at once.
    Concurrent,
    /// Submitted again after its result has arrived.
    Repeated,
    Release,
    /// A batch of a catalogue. Unlike the other kinds, it repeats a request that gets 429.
    Bulk,
}

impl SubmissionKind {
    pub fn is_batch(self) -> bool {
        matches!(self, Self::Release | Self::Bulk)
    }
}

impl Workload {
    pub fn validate(&self) -> Result<()> {
        let request_limit = MAX_REQUEST_COUNT / self.duration_s.max(1.0);
        let payload_limit = MAX_PAYLOAD_BYTES as f64;
        let (min_payload, max_payload) = (self.min_payload_bytes, self.max_payload_bytes);
        #[rustfmt::skip]
        let ranges = [
            ("duration_s", self.duration_s, 0.001, MAX_TIME_S),
            ("rate", self.rate, 0.0, request_limit),
            ("zipf_exponent", self.zipf_exponent, 0.0, 100.0),
            ("max_payload_bytes", max_payload as f64, 200.0, payload_limit),
            ("min_payload_bytes", min_payload as f64, 200.0, max_payload as f64),
            ("release_size", self.release_size as f64, 0.0, MAX_RELEASE_SIZE as f64),
            ("release_interval_s", self.release_interval_s, 0.001, MAX_TIME_S),
            ("resubmission_fraction", self.resubmission_fraction, 0.0, 1.0),
            ("timeout_s", self.timeout_s, 0.001, MAX_TIME_S),
            ("gateway_timeout_s", self.gateway_timeout_s, 0.001, MAX_TIME_S),
            ("fresh_client_fraction", self.fresh_client_fraction, 0.0, 1.0),
            ("bulk_window", self.bulk_window.unwrap_or(1) as f64, 1.0, MAX_REQUEST_COUNT),
            ("bulk_batch_size", self.bulk_batch_size as f64, 1.0, MAX_RELEASE_SIZE as f64),
            ("bulk_max_group_size", self.bulk_max_group_size as f64, 1.0, MAX_REQUEST_COUNT),
            ("bulk_rate", self.bulk_rate.unwrap_or(1.0), 1.0, MAX_REQUEST_COUNT),
        ];
        for (name, value, min, max) in ranges {
            ensure!(
                (min..=max).contains(&value),
                "{name} is {value}: expected {min} to {max}"
            );
        }
        Ok(())
    }

    pub(super) fn draw_item(&self, group_index: usize, rng: &mut StdRng) -> SubmissionItem {
        SubmissionItem {
            group_index,
            payload_bytes: rng.random_range(self.min_payload_bytes..=self.max_payload_bytes),
        }
    }

    /// Yields the submissions in time order, for a workload that passed `validate`. Group 0 is
    /// the busiest; the group of a release is drawn uniformly.
    pub fn generate_submissions(
        &self,
        group_count: usize,
        seed: u64,
    ) -> impl Iterator<Item = Submission> + '_ {
        let mut rng = StdRng::seed_from_u64(seed);
        let groups = Zipf::new(group_count as f64, self.zipf_exponent)
            .expect("there is a group, and zipf_exponent is not negative");
        let mut single_time_s = rng.sample::<f64, _>(Exp1) / self.rate;
        let mut release_time_s = match self.release_size {
            0 => f64::INFINITY,
            _ => self.release_interval_s / 2.0,
        };
        std::iter::from_fn(move || {
            let time_s = single_time_s.min(release_time_s);
            if time_s >= self.duration_s {
                return None;
            }
            let (kind, group_index, request_count) = if release_time_s <= single_time_s {
                release_time_s += self.release_interval_s;
                let group_index = rng.random_range(0..group_count);
                (SubmissionKind::Release, group_index, self.release_size)
            } else {
                single_time_s += rng.sample::<f64, _>(Exp1) / self.rate;
                let kind = match (rng.random_bool(self.resubmission_fraction), rng.random()) {
                    (false, _) => SubmissionKind::Single,
                    (true, true) => SubmissionKind::Concurrent,
                    (true, false) => SubmissionKind::Repeated,
                };
                (kind, rng.sample(groups) as usize - 1, 1)
            };
            let has_fresh_client = self.fresh_client_fraction > 0.0
                && (kind.is_batch() || rng.random_bool(self.fresh_client_fraction));
            Some(Submission {
                offset: Duration::from_secs_f64(time_s),
                items: Vec::from_iter(
                    (0..request_count).map(|_| self.draw_item(group_index, &mut rng)),
                ),
                has_fresh_client,
                kind,
            })
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn schedule_follows_the_rate_and_the_zipf_distribution() {
        let workload = Workload {
            release_size: 500,
            ..Workload::default()
        };
        let submissions: Vec<_> = workload.generate_submissions(4000, 1).collect();
        assert!(submissions.is_sorted_by_key(|submission| submission.offset));
        assert!(
            workload
                .generate_submissions(4000, 1)
                .eq(submissions.clone())
        );
        let (releases, singles): (Vec<_>, Vec<_>) = submissions
            .iter()
            .partition(|submission| submission.kind == SubmissionKind::Release);
        assert_eq!(releases.len(), 6);
        assert!(singles.len().abs_diff(54_000) < 1000);
        // The 4,000th harmonic number is 8.87.
        let busiest_count = singles
            .iter()
            .filter(|single| single.items[0].group_index == 0)
            .count();
        assert!(busiest_count.abs_diff(6088) < 300);
    }

    #[test]
    fn invalid_setting_is_named() {
        let workload = Workload {
            rate: f64::NAN,
            ..Workload::default()
        };
        let message = workload.validate().unwrap_err().to_string();
        assert!(message.starts_with("rate is NaN"), "{message}");
    }
}
