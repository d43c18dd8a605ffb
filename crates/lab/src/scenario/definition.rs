//! The scenario file: what to start, what to inject, and which figures have targets.

use std::num::NonZeroU64;

use anyhow::{Context, Result, bail, ensure};
use frostproof::cluster::{GroupInfo, merge_tables};
use rand::{Rng, RngExt, seq::index};
use serde::{Deserialize, Serialize};

use super::Figures;
use crate::{
    adversary::BehaviorEntry,
    directory::{NodeSettings, Topology},
    faults::{Fault, RandomFaults},
    load::Workload,
    regions::Regions,
};

const SCENARIO_VERSION: u32 = 1;

/// The stages run in the order of the fields from `prefill` to `idle_s`. Time zero, for behaviors
/// and faults, is the start of `load`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    pub version: u32,
    pub description: String,
    pub seed: u64,
    pub topology: Topology,
    pub settings: NodeSettings,
    pub round_trip_ms: f64,
    pub regions: Option<Regions>,
    /// As `up --record`.
    pub record: bool,
    /// Scrapes every node each second, which costs the nodes CPU time.
    pub sample_metrics: bool,
    /// Finished requests that the gateways hold before their first start.
    pub prefill: Option<Prefill>,
    /// Seconds of unmeasured load without releases.
    pub warm_up_s: f64,
    pub capacity: Option<CapacitySearch>,
    pub load: Workload,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub bursts: Vec<Burst>,
    pub backfill: Option<Backfill>,
    /// Seconds for which the cluster is measured without load. They come last, because signers
    /// fill their nonce pools for a while after their start.
    pub idle_s: f64,
    pub behaviors: Vec<BehaviorRule>,
    pub faults: Vec<Fault>,
    pub random_faults: Vec<RandomFaults>,
    /// Times the peer libraries after the load.
    pub measure_peers: bool,
    pub targets: Vec<Target>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Prefill {
    pub request_count: NonZeroU64,
    pub payload_bytes: usize,
}

/// Finds the highest rate whose p99 stays within `p99_ms`, starting from `load.rate`. The measured
/// load then runs at `load_factor` times that rate.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CapacitySearch {
    pub p99_ms: f64,
    pub step_s: f64,
    pub load_factor: f64,
}

/// Load that further clients send to `load.group`, beside the measured load, which omits that group.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Burst {
    pub name: String,
    pub at_s: f64,
    /// Each client sends `load` over its own connections.
    pub client_count: NonZeroU64,
    pub load: Workload,
}

/// A bulk load that another client sends from `at_s` until the end of the measured load.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Backfill {
    pub at_s: f64,
    /// For its `duration_s`, it first runs alone, before the warm-up.
    pub load: Workload,
}

/// An entry of the behaviors file in which `signer_fraction` or `member_count` may replace `node`.
/// The rules with `signer_fraction` draw disjoint sets of signers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BehaviorRule {
    pub signer_fraction: Option<f64>,
    /// Selects the first members of the entry's `group`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub member_count: Option<usize>,
    /// Draws `start_ms` for each node uniformly from the duration of the load.
    #[serde(default)]
    pub random_start: bool,
    #[serde(flatten)]
    pub entry: serde_json::Map<String, serde_json::Value>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Target {
    pub id: String,
    pub figure: String,
    pub at_most: Option<Limit>,
    pub at_least: Option<Limit>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(untagged, deny_unknown_fields)]
pub enum Limit {
    Absolute(f64),
    /// `times` the figure named `of`, plus `plus`.
    Relative {
        times: f64,
        of: String,
        #[serde(default)]
        plus: f64,
    },
}

impl Limit {
    /// Returns NaN if the limit refers to a figure that was not measured.
    pub fn compute_value(&self, figures: &Figures) -> f64 {
        match self {
            Self::Absolute(value) => *value,
            Self::Relative { times, of, plus } => times * figures.get_value(of) + plus,
        }
    }
}

impl Scenario {
    /// Merges the defaults, `text`, and `overrides`, in that order.
    pub fn parse(text: &str, overrides: &[toml::Table]) -> Result<Self> {
        let mut table: toml::Table = include_str!("../../scenarios/defaults.toml").parse()?;
        merge_tables(&mut table, &text.trim_start_matches('\u{feff}').parse()?);
        for setting in overrides {
            merge_tables(&mut table, setting);
        }
        let scenario: Self = table.try_into()?;
        scenario.validate()?;
        Ok(scenario)
    }

    fn validate(&self) -> Result<()> {
        let version = self.version;
        ensure!(
            version == SCENARIO_VERSION,
            "version is {version}, but this release reads scenario version {SCENARIO_VERSION}"
        );
        self.load.validate()?;
        self.regions.as_ref().map_or(Ok(()), Regions::validate)?;
        if let Some(Backfill { at_s, load }) = &self.backfill {
            ensure!(
                (0.0..self.load.duration_s).contains(at_s),
                "backfill.at_s is {at_s}: expected a time within load.duration_s"
            );
            ensure!(
                load.bulk_window.is_some(),
                "backfill.load.bulk_window is missing"
            );
            load.validate().context("backfill")?;
        }
        for Burst { name, load, .. } in &self.bursts {
            ensure!(load.group.is_some(), "burst {name}: load.group is missing");
            load.validate().with_context(|| format!("burst {name}"))?;
        }
        for (name, value) in [
            ("round_trip_ms", self.round_trip_ms),
            ("idle_s", self.idle_s),
            ("warm_up_s", self.warm_up_s),
        ] {
            ensure!(
                (0.0..=1e6).contains(&value),
                "{name} is {value}: expected 0 to 1000000"
            );
        }
        for target in &self.targets {
            if target.at_most.is_some() == target.at_least.is_some() {
                bail!(
                    "target {}: expected one of at_most and at_least",
                    target.figure
                );
            }
        }
        Ok(())
    }

    /// Sets the duration of the load, and moves the timed events in proportion.
    pub fn scale_duration(&mut self, duration_s: f64) -> Result<()> {
        let factor = duration_s / self.load.duration_s;
        self.load.duration_s = duration_s;
        self.load.release_interval_s *= factor;
        for burst in &mut self.bursts {
            burst.at_s *= factor;
        }
        if let Some(backfill) = &mut self.backfill {
            backfill.at_s *= factor;
            backfill.load.duration_s *= factor;
        }
        for fault in &mut self.faults {
            fault.at_s *= factor;
        }
        for rule in &mut self.random_faults {
            rule.end_s = rule.end_s.map(|end_s| end_s * factor);
        }
        for rule in &mut self.behaviors {
            if let Some(value) = rule.entry.get_mut("start_ms")
                && let Some(start_ms) = value.as_f64()
            {
                *value = ((start_ms * factor) as u64).into();
            }
        }
        self.load.validate()
    }

    pub fn draw_behaviors(
        &self,
        groups: &[GroupInfo],
        rng: &mut impl Rng,
    ) -> Result<Vec<BehaviorEntry>> {
        let signer_count = self.topology.signers;
        let mut signer_indexes = index::sample(rng, signer_count, signer_count).into_iter();
        let mut entries = Vec::new();
        for (rule_index, rule) in self.behaviors.iter().enumerate() {
            let nodes = match (rule.signer_fraction, rule.member_count) {
                (None, None) => vec![None],
                (None, Some(count)) => {
                    let id = rule.entry.get("group").and_then(|id| id.as_str());
                    let group = (groups.iter().find(|group| Some(&*group.id) == id))
                        .with_context(|| format!("behaviors[{rule_index}]: member_count needs a known group, but group is {id:?}"))?;
                    group
                        .members
                        .iter()
                        .take(count)
                        .cloned()
                        .map(Some)
                        .collect()
                }
                (Some(fraction), _) => signer_indexes
                    .by_ref()
                    .take((fraction * signer_count as f64).ceil() as usize)
                    .map(|index| Some(format!("signer-{index}")))
                    .collect(),
            };
            for node in nodes {
                let mut fields = rule.entry.clone();
                fields.extend(node.map(|node| ("node".to_owned(), node.into())));
                if rule.random_start {
                    let start_ms = rng.random_range(0.0..self.load.duration_s) * 1000.0;
                    fields.insert("start_ms".to_owned(), (start_ms as u64).into());
                }
                let entry = serde_json::from_value(fields.into());
                entries.push(entry.with_context(|| format!("behaviors[{rule_index}]"))?);
            }
        }
        Ok(entries)
    }
}
