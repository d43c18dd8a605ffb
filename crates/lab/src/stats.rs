//! Totals of the nodes' metrics.

use std::{collections::BTreeMap, time::Duration};

use anyhow::Result;
use frostproof::cluster::Node;
use futures::{StreamExt, stream};
use serde::Serialize;

use crate::{http::create_client_builder, usage::Usage};

const SCRAPE_TIMEOUT: Duration = Duration::from_secs(3);
const SCRAPE_CONCURRENCY: usize = 64;
pub const SHARE_VERIFICATIONS_METRIC: &str = "frostproof_share_verifications_total";
const SELF_CHECKS_METRIC: &str = "frostproof_self_checks_total";
const EVIDENCE_BYTES_METRIC: &str = "frostproof_evidence_bytes";

/// Totals over the nodes that answered.
#[derive(Debug, Default, Serialize)]
pub struct Stats {
    pub node_count: usize,
    pub unreachable_node_count: usize,
    pub share_verifications: u64,
    pub self_checks: u64,
    /// The sum over all replicas.
    pub evidence_bytes: u64,
    pub max_evidence_bytes_per_gateway: u64,
    /// By role, for the processes of `cluster.json` that run on this machine.
    pub usage: BTreeMap<&'static str, Usage>,
    /// By role, then by series. Histogram buckets are left out.
    pub metrics: BTreeMap<&'static str, BTreeMap<String, f64>>,
}

/// Keeps its connections between scrapes.
pub struct Scraper(reqwest::Client);

impl Scraper {
    pub fn new() -> Result<Self> {
        Ok(Self(
            create_client_builder().timeout(SCRAPE_TIMEOUT).build()?,
        ))
    }

    /// Returns the metrics text of each node, or `None` for one that did not answer.
    pub async fn scrape_nodes(&self, nodes: &[Node]) -> Vec<Option<String>> {
        let scrape_node = async |node: &Node| {
            let response = self.0.get(&node.metrics_url).send().await.ok()?;
            response.error_for_status().ok()?.text().await.ok()
        };
        let scrapes = stream::iter(Vec::from_iter(nodes.iter().map(scrape_node)));
        scrapes.buffered(SCRAPE_CONCURRENCY).collect().await
    }

    pub async fn collect_stats(&self, nodes: &[Node]) -> Stats {
        let mut stats = Stats::default();
        for (node, text) in nodes.iter().zip(self.scrape_nodes(nodes).await) {
            let Some(text) = text else {
                stats.unreachable_node_count += 1;
                continue;
            };
            let evidence_bytes = sum_metric(&text, EVIDENCE_BYTES_METRIC);
            stats.node_count += 1;
            stats.share_verifications += sum_metric(&text, SHARE_VERIFICATIONS_METRIC);
            stats.self_checks += sum_metric(&text, SELF_CHECKS_METRIC);
            stats.evidence_bytes += evidence_bytes;
            stats.max_evidence_bytes_per_gateway =
                evidence_bytes.max(stats.max_evidence_bytes_per_gateway);
            let role = node.role.as_str();
            if let Some(usage) = node.pid.and_then(Usage::read_process) {
                stats.usage.entry(role).or_default().add_usage(&usage);
            }
            let totals = stats.metrics.entry(role).or_default();
            for (series, value) in parse_series(&text) {
                if !series.contains("_bucket{") {
                    *totals.entry(series.to_owned()).or_default() += value;
                }
            }
        }
        stats
    }
}

/// Sums the series of one metric over its labels.
pub fn sum_metric(text: &str, name: &str) -> u64 {
    let series = parse_series(text).filter(|(series, _)| series.split('{').next() == Some(name));
    series.map(|(_, value)| value as u64).sum()
}

fn parse_series(text: &str) -> impl Iterator<Item = (&str, f64)> {
    let lines = text.lines().filter(|line| !line.starts_with('#'));
    lines.filter_map(|line| {
        let (series, value) = line.rsplit_once(' ')?;
        Some((series, value.parse().ok()?))
    })
}
