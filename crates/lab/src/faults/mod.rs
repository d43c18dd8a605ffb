//! Timed faults of processes, disks and links: their schedule.

mod injection;
pub mod preload;
mod selection;

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use frostproof::cluster::{Cluster, NodeRole};
use rand::{Rng, RngExt, seq::IndexedRandom};
use serde::{Deserialize, Serialize};

pub use injection::inject_faults;
pub use selection::CLIENTS;
use selection::{depends_on_leader, select_nodes, select_peers};

use crate::network::{Direction, LinkConditions};

const MAX_FAULT_COUNT: usize = 1_000_000;
const MAX_TIME_S: f64 = 1e6;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    /// A scenario reports figures for each fault that has a name.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub name: Option<String>,
    /// From time zero.
    pub at_s: f64,
    /// A node name, `leader`, `follower` for the first other gateway, `zone-I`, `leader-zone`,
    /// `region-I`, `leader-region`, `next-region`, or a role in the plural.
    pub node: String,
    pub action: FaultAction,
    /// The node is resumed or restarted after this time. The default is never.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub duration_s: Option<f64>,
    /// The far ends of the faulty links, named like `node` or as `clients`. The default is all others.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub peers: Vec<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub direction: Option<Direction>,
    /// Added to each direction of a link, or to each sync of a disk.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub delay_ms: Option<f64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub loss_fraction: Option<f64>,
    /// Of each direction of each connection.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub mbit_per_s: Option<f64>,
    /// The share of the time in which the node runs.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cpu_fraction: Option<f64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultAction {
    /// SIGKILL.
    Kill,
    /// SIGTERM. A node that still runs at the end of the fault is killed.
    Stop,
    /// SIGSTOP.
    Pause,
    /// SIGKILL, then an empty data directory.
    Wipe,
    /// SIGKILL, a copy of the data directory, and a restart. At the end of the fault, the node
    /// is killed again and returns with that copy.
    Rollback,
    /// Links hold all bytes, without a reset.
    Cut,
    /// Links get `delay_ms`, `loss_fraction` and `mbit_per_s`.
    SlowLinks,
    /// Each sync takes `delay_ms` longer.
    SlowDisk,
    /// The node runs for `cpu_fraction` of the time.
    StarveCpu,
    /// Marks the time of a fault that is injected from outside the lab, for the figures.
    #[default]
    External,
}

/// Keeps up to `fraction` of a role's nodes, and at least one, faulty at the same time.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RandomFaults {
    pub role: NodeRole,
    pub action: ActionChoice,
    pub fraction: f64,
    /// Each fault lasts from `min_s` to `max_s`, uniformly.
    pub min_s: f64,
    pub max_s: f64,
    /// The time between the end of a fault and the start of its successor.
    #[serde(default)]
    pub gap_s: f64,
    /// No fault starts later than this. The default is the end of the load.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub end_s: Option<f64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(untagged)]
pub enum ActionChoice {
    Fixed(FaultAction),
    /// The faults take the actions in rotation.
    Rotating(Vec<FaultAction>),
}

/// A fault that was injected.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FaultRecord {
    /// Its `node` is the name of the node that was hit.
    pub fault: Fault,
    pub unix_ms: u64,
    /// From the restart until the node was ready. Unset if that did not happen during the run.
    pub recovery_s: Option<f64>,
}

impl FaultAction {
    /// Returns whether the node loses its memory.
    pub fn is_crash(self) -> bool {
        matches!(self, Self::Kill | Self::Stop | Self::Wipe | Self::Rollback)
    }
}

impl Fault {
    pub fn get_start_unix_ms(&self, zero_unix_ms: u64) -> u64 {
        zero_unix_ms.saturating_add((self.at_s * 1000.0) as u64)
    }

    fn get_delay(&self) -> Duration {
        Duration::from_secs_f64(self.delay_ms.unwrap_or_default() / 1000.0)
    }

    pub fn get_link_conditions(&self) -> Option<LinkConditions> {
        matches!(self.action, FaultAction::Cut | FaultAction::SlowLinks).then(|| LinkConditions {
            is_cut: self.action == FaultAction::Cut,
            delay: self.get_delay(),
            loss_fraction: self.loss_fraction.unwrap_or_default(),
            seconds_per_byte: self.mbit_per_s.map_or(0.0, |mbit_per_s| 8e-6 / mbit_per_s),
        })
    }

    /// Returns each node that the fault can hit, whichever gateway leads.
    pub fn list_possible_nodes(&self, cluster: &Cluster) -> Result<Vec<String>> {
        let leader_count = match depends_on_leader(&self.node) {
            true => cluster.gateway_urls.len(),
            false => 1,
        };
        let leaders = cluster.nodes[..leader_count].iter();
        let names = leaders.map(|leader| select_nodes(cluster, &self.node, &leader.name));
        Ok(names.collect::<Result<Vec<_>>>()?.concat())
    }

    fn validate_fields(&self, cluster: &Cluster) -> Result<()> {
        use FaultAction::{Cut, SlowDisk, SlowLinks, StarveCpu};

        let action = self.action;
        for (field, value, range, is_allowed) in [
            ("at_s", Some(self.at_s), 0.0..=MAX_TIME_S, true),
            ("duration_s", self.duration_s, 0.0..=MAX_TIME_S, true),
            (
                "delay_ms",
                self.delay_ms,
                0.0..=60_000.0,
                matches!(action, SlowLinks | SlowDisk),
            ),
            (
                "loss_fraction",
                self.loss_fraction,
                0.0..=1.0,
                action == SlowLinks,
            ),
            (
                "mbit_per_s",
                self.mbit_per_s,
                0.001..=1e6,
                action == SlowLinks,
            ),
            (
                "cpu_fraction",
                self.cpu_fraction,
                0.0..=1.0,
                action == StarveCpu,
            ),
        ] {
            let Some(value) = value else { continue };
            ensure!(
                is_allowed,
                "{field} does not apply to the action {action:?}"
            );
            let (min, max) = (range.start(), range.end());
            ensure!(
                range.contains(&value),
                "{field} is {value}: expected {min} to {max}"
            );
        }
        let parameter =
            (self.delay_ms.or(self.loss_fraction)).or(self.mbit_per_s.or(self.cpu_fraction));
        ensure!(
            parameter.is_some() || !matches!(action, SlowLinks | SlowDisk | StarveCpu),
            "the action {action:?} needs one of delay_ms, loss_fraction, mbit_per_s and cpu_fraction"
        );
        ensure!(
            matches!(action, Cut | SlowLinks)
                || (self.peers.is_empty() && self.direction.is_none()),
            "peers and direction do not apply to the action {action:?}"
        );
        self.list_possible_nodes(cluster)?;
        select_peers(cluster, &self.peers, &cluster.nodes[0].name).map(drop)
    }
}

impl RandomFaults {
    /// Adds faults that start before `end_s`, on nodes that have no other fault at that time.
    pub fn extend_schedule(
        &self,
        schedule: &mut Vec<Fault>,
        cluster: &Cluster,
        end_s: f64,
        rng: &mut impl Rng,
    ) -> Result<()> {
        let Self {
            min_s,
            max_s,
            gap_s,
            fraction,
            ..
        } = *self;
        let end_s = end_s.min(self.end_s.unwrap_or(end_s));
        ensure!(
            0.01 <= min_s && min_s <= max_s && max_s <= MAX_TIME_S,
            "random_faults: min_s is {min_s} and max_s is {max_s}: expected 0.01 <= min_s <= max_s"
        );
        ensure!(
            gap_s >= 0.0,
            "random_faults: gap_s is {gap_s}: expected at least 0"
        );
        ensure!(
            (0.0..=1.0).contains(&fraction),
            "random_faults: fraction is {fraction}: expected 0 to 1"
        );
        let actions = match &self.action {
            ActionChoice::Fixed(action) => std::slice::from_ref(action),
            ActionChoice::Rotating(actions) => actions,
        };
        let mut actions = actions.iter().cycle();
        let nodes = cluster.nodes.iter().filter(|node| node.role == self.role);
        let nodes: Vec<_> = nodes.map(|node| &node.name).collect();
        for _ in 0..(fraction * nodes.len() as f64).ceil() as usize {
            let mut at_s = gap_s * rng.random::<f64>();
            while at_s < end_s {
                ensure!(
                    schedule.len() < MAX_FAULT_COUNT,
                    "more than {MAX_FAULT_COUNT} faults"
                );
                let duration_s = rng.random_range(min_s..=max_s);
                let candidates: Vec<_> = nodes.sample(rng, 16).collect();
                let is_free = |name: &&&String| {
                    !schedule.iter().any(|other| {
                        let other_end_s = other.at_s + other.duration_s.unwrap_or(f64::INFINITY);
                        other.at_s <= at_s + duration_s
                            && at_s <= other_end_s
                            && other.node == ***name
                    })
                };
                if let Some(node) = candidates.into_iter().find(is_free) {
                    schedule.push(Fault {
                        at_s,
                        node: (*node).clone(),
                        action: *actions.next().context("random_faults: action is empty")?,
                        duration_s: Some(duration_s),
                        ..Fault::default()
                    });
                }
                at_s += duration_s + gap_s;
            }
        }
        Ok(())
    }
}

pub fn validate_faults(schedule: &[Fault], cluster: &Cluster) -> Result<()> {
    for (index, fault) in schedule.iter().enumerate() {
        (fault.validate_fields(cluster)).with_context(|| format!("faults[{index}]"))?;
    }
    Ok(())
}
