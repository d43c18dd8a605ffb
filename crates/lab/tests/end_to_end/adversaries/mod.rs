//! One cluster for each misbehavior. A test proves from the records that the behavior acted, asserts
//! exactly who is blamed, and has the history checker decide the promises.

mod collusion;
mod coordinators;
mod signers;
mod unlucky;

use std::{collections::BTreeSet, ops::Range};

use anyhow::Result;
use frostproof_lab::{
    check::{Promise, settle_cluster},
    directory::{NodeSettings, Topology},
    harness::{WAIT_TIMEOUT, wait_until},
    records::{EnvelopeRecord, InjectionRecord},
    stats::{Scraper, Stats},
};
use serde_json::{Value, json};

use crate::support::TestCluster;

const REJECTED_SUBMISSIONS: &str = "frostproof_rejected_submissions_total";
const MALFORMED_MESSAGES: &str = "frostproof_coordinator_malformed_messages_total";
const INVALID_HEADER: &str = r#"frostproof_signer_declines_total{reason="InvalidHeader"}"#;
const MALFORMED_PACKAGE: &str = r#"frostproof_signer_declines_total{reason="MalformedPackage"}"#;
const UNKNOWN_COMMITMENT: &str = r#"frostproof_signer_declines_total{reason="UnknownCommitment"}"#;
const UNAUTHORIZED: &str = r#"frostproof_signer_declines_total{reason="Unauthorized"}"#;

#[derive(Default)]
struct Expected {
    /// The indices of the signers that are excluded from `group-0`. No other exclusion may exist.
    excluded: Range<usize>,
    /// Whether `coordinator-1` is banned. No other ban may exist.
    is_banned: bool,
    /// A metric that shows the defence at work.
    counter: Option<&'static str>,
    /// No member sends an envelope for a round in which a behavior acted.
    is_declined: bool,
}

/// Defines one test for each `name: behaviors => expected` row.
macro_rules! define_cases {
    ($($name:ident: $behaviors:expr => $expected:expr;)*) => {$(
        #[tokio::test(flavor = "multi_thread")]
        async fn $name() {
            super::run_case($behaviors, $expected).await;
        }
    )*};
}
use define_cases;

async fn run_case(behaviors: Vec<Value>, expected: Expected) {
    let cluster = start_cluster(&behaviors).await;
    cluster.arm().unwrap();
    let wait_for_outcome = async {
        wait_for_injections(&cluster, &behaviors).await?;
        wait_for_outcome(&cluster, &expected).await
    };
    cluster.run_under_load(wait_for_outcome).await;
    assert_outcome(&cluster, &expected).await;
    if expected.excluded.is_empty() && !expected.is_banned {
        assert_eq!(get_evidence_bytes(&cluster).await, 0.0);
    }
}

/// Has one gateway, since no test here stops one.
async fn start_cluster(behaviors: &[Value]) -> TestCluster {
    let topology = Topology {
        gateways: 1,
        ..Topology::default()
    };
    TestCluster::start_with(&topology, NodeSettings::new(), behaviors.into()).await
}

fn get_signer_name(index: usize) -> String {
    format!("signer-{index}")
}

/// Returns `entry` for each of the signers.
fn assign_signers(indices: Range<usize>, entry: Value) -> Vec<Value> {
    let assign = |index| {
        let mut entry = entry.clone();
        entry["node"] = get_signer_name(index).into();
        entry
    };
    indices.map(assign).collect()
}

fn assign_coordinator(mut entry: Value) -> Vec<Value> {
    entry["node"] = "coordinator-1".into();
    vec![entry]
}

fn create_cheaters(indices: Range<usize>) -> Vec<Value> {
    assign_signers(
        indices,
        json!({"behavior": "invalid_share", "group": "group-0"}),
    )
}

fn kill_signers(cluster: &TestCluster, indices: Range<usize>) -> Result<()> {
    indices
        .map(get_signer_name)
        .try_for_each(|name| cluster.kill_node(&name))
}

fn restart_signers(cluster: &TestCluster, indices: Range<usize>) -> Result<()> {
    indices
        .map(get_signer_name)
        .try_for_each(|name| cluster.restart_node(&name))
}

async fn wait_for_condition(condition: &str, mut is_met: impl AsyncFnMut() -> bool) -> Result<()> {
    wait_until(condition, async || Ok(is_met().await.then_some(()))).await
}

/// Returns the injections of the node and the behavior of `entry`.
fn list_injections(cluster: &TestCluster, entry: &Value) -> Vec<InjectionRecord> {
    (cluster.list_records::<InjectionRecord>().into_iter())
        .filter(|(node, record)| entry["node"] == *node && entry["behavior"] == record.behavior)
        .map(|(_, record)| record)
        .collect()
}

async fn wait_for_injections(cluster: &TestCluster, behaviors: &[Value]) -> Result<()> {
    for entry in behaviors {
        let has_acted = async || !list_injections(cluster, entry).is_empty();
        wait_for_condition(&format!("{entry} has acted"), has_acted).await?;
    }
    Ok(())
}

async fn collect_stats(cluster: &TestCluster) -> Stats {
    let scraper = Scraper::new().unwrap();
    scraper.collect_stats(&cluster.cluster.nodes).await
}

async fn wait_for_counter(cluster: &TestCluster, series: &str, min_value: f64) -> Result<()> {
    let is_reached = async || {
        let metrics = collect_stats(cluster).await.metrics;
        (metrics.values()).any(|totals| totals.get(series).is_some_and(|total| *total >= min_value))
    };
    wait_for_condition(&format!("{series} is at least {min_value}"), is_reached).await
}

/// Returns each (group, member).
async fn list_exclusions(cluster: &TestCluster) -> BTreeSet<(String, String)> {
    let exclusions = cluster.client.list_exclusions().await.unwrap().into_iter();
    (exclusions.map(|item| (item.group.to_string(), item.member.to_string()))).collect()
}

async fn list_bans(cluster: &TestCluster) -> Vec<String> {
    let bans = cluster.client.list_equivocations().await.unwrap();
    bans.iter()
        .map(|item| item.coordinator.to_string())
        .collect()
}

async fn wait_for_ban(cluster: &TestCluster) -> Result<()> {
    let has_ban = async || !list_bans(cluster).await.is_empty();
    wait_for_condition("a coordinator is banned", has_ban).await
}

impl Expected {
    fn with_counter(series: &'static str) -> Self {
        Self {
            counter: Some(series),
            ..Self::default()
        }
    }

    fn list_exclusions(&self) -> BTreeSet<(String, String)> {
        let names = self.excluded.clone().map(get_signer_name);
        names.map(|name| ("group-0".to_owned(), name)).collect()
    }
}

async fn wait_for_outcome(cluster: &TestCluster, expected: &Expected) -> Result<()> {
    if let Some(series) = expected.counter {
        wait_for_counter(cluster, series, 1.0).await?;
    }
    if expected.is_banned {
        wait_for_ban(cluster).await?;
    }
    let exclusions = expected.list_exclusions();
    let is_excluded = async || list_exclusions(cluster).await.is_superset(&exclusions);
    wait_for_condition(&format!("{exclusions:?} are excluded"), is_excluded).await
}

/// Also asserts that requests are still signed, that no node has exited, and that the promises hold.
async fn assert_outcome(cluster: &TestCluster, expected: &Expected) {
    cluster.sign_release("group-0", 10).await.unwrap();
    settle_cluster(&cluster.client, WAIT_TIMEOUT).await.unwrap();
    let report = cluster.check_promises().await.unwrap();
    for promise in [Promise::P1, Promise::P2, Promise::P5] {
        assert!(report.get_checked_count(promise) > 0, "{report}");
    }
    assert_eq!(cluster.reap_exited_nodes(), Vec::<String>::new());
    assert_eq!(list_exclusions(cluster).await, expected.list_exclusions());
    let expected_bans = Vec::from_iter(expected.is_banned.then_some("coordinator-1"));
    assert_eq!(list_bans(cluster).await, expected_bans);
    if expected.is_declined {
        let injections = cluster.list_records::<InjectionRecord>().into_iter();
        let round_ids: BTreeSet<_> = injections.map(|(_, record)| record.round_id).collect();
        for (node, envelope) in cluster.list_records::<EnvelopeRecord>() {
            assert!(
                !round_ids.contains(&envelope.round_id),
                "{node}: {envelope:?}"
            );
        }
    }
}

/// Returns the size of the gateway's cases and bundles.
async fn get_evidence_bytes(cluster: &TestCluster) -> f64 {
    let get_gauge = async || {
        let metrics = collect_stats(cluster).await.metrics;
        Ok(metrics
            .get("gateway")
            .map(|totals| totals["frostproof_evidence_bytes"]))
    };
    wait_until("the gateway answers", get_gauge).await.unwrap()
}
