//! Timed process faults: their schedule, and its execution on this machine's nodes.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use frostproof::cluster::{Cluster, NodeRole};
use rand::{Rng, RngExt, seq::IndexedRandom};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::{
    clock::{get_unix_ms, sleep_until_unix_ms},
    harness::Harness,
};

/// The leader is looked up this long before a fault, so that every machine picks the same node.
const LEADER_LOOKUP_LEAD_MS: u64 = 500;
const READINESS_POLL_INTERVAL: Duration = Duration::from_millis(50);
const MAX_FAULT_COUNT: usize = 1_000_000;
const MAX_TIME_S: f64 = 1e6;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    /// A scenario reports figures for each fault that has a name.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub name: Option<String>,
    /// From time zero.
    pub at_s: f64,
    /// A node name, `leader`, or `follower` for the first other gateway.
    pub node: String,
    pub action: FaultAction,
    /// The node is resumed or restarted after this time. The default is never.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub duration_s: Option<f64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultAction {
    /// SIGKILL.
    Kill,
    /// SIGSTOP.
    Pause,
    /// SIGKILL, then an empty data directory.
    Wipe,
    /// SIGKILL, a copy of the data directory, and a restart. At the end of the fault, the node
    /// is killed again and returns with that copy.
    Rollback,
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
        self != Self::Pause
    }
}

impl Fault {
    pub fn get_start_unix_ms(&self, zero_unix_ms: u64) -> u64 {
        zero_unix_ms.saturating_add((self.at_s * 1000.0) as u64)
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
                        name: None,
                        at_s,
                        node: (*node).clone(),
                        action: *actions.next().context("random_faults: action is empty")?,
                        duration_s: Some(duration_s),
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
        for (field, value) in [
            ("at_s", fault.at_s),
            ("duration_s", fault.duration_s.unwrap_or(0.0)),
        ] {
            ensure!(
                (0.0..=MAX_TIME_S).contains(&value),
                "faults[{index}].{field} is {value}: expected 0 to {MAX_TIME_S}"
            );
        }
        if !["leader", "follower"].contains(&fault.node.as_str()) {
            cluster
                .get_node(&fault.node)
                .with_context(|| format!("faults[{index}]"))?;
        }
    }
    Ok(())
}

/// Injects the faults of the harness's own nodes, and returns when the last one is undone. It
/// waits for restarted nodes until `end_unix_ms`.
pub async fn inject_faults(
    harness: &Harness,
    schedule: &[Fault],
    zero_unix_ms: u64,
    end_unix_ms: u64,
) -> Result<Vec<FaultRecord>> {
    let inject = |fault| inject_fault(harness, fault, zero_unix_ms, end_unix_ms);
    let records = futures::future::try_join_all(schedule.iter().map(inject)).await?;
    let mut records: Vec<FaultRecord> = records.into_iter().flatten().collect();
    records.sort_by_key(|record| record.unix_ms);
    Ok(records)
}

async fn inject_fault(
    harness: &Harness,
    fault: &Fault,
    zero_unix_ms: u64,
    end_unix_ms: u64,
) -> Result<Option<FaultRecord>> {
    let start_unix_ms = fault.get_start_unix_ms(zero_unix_ms);
    sleep_until_unix_ms(start_unix_ms.saturating_sub(LEADER_LOOKUP_LEAD_MS)).await;
    let name = resolve_node(harness, &fault.node).await?;
    let node = harness.cluster.get_node(&name)?;
    if !harness.is_local(node) {
        return Ok(None);
    }
    sleep_until_unix_ms(start_unix_ms).await;
    let unix_ms = get_unix_ms();
    match fault.action {
        FaultAction::Kill => harness.kill_node(&name)?,
        FaultAction::Pause => harness.pause_node(&name)?,
        FaultAction::Wipe => harness.wipe_node(&name)?,
        FaultAction::Rollback => {
            harness.back_up_disk(&name).await?;
            harness.restart_node(&name)?;
        }
    }
    let mut recovery_s = None;
    if let Some(duration_s) = fault.duration_s {
        sleep_until_unix_ms(start_unix_ms + (duration_s * 1000.0) as u64).await;
        if fault.action == FaultAction::Pause {
            harness.resume_node(&name)?;
        } else {
            if fault.action == FaultAction::Rollback {
                harness.restore_disk(&name)?;
            }
            let restarted_at = Instant::now();
            harness.restart_node(&name)?;
            while recovery_s.is_none() && get_unix_ms() < end_unix_ms {
                sleep(READINESS_POLL_INTERVAL).await;
                let is_ready = harness.is_node_ready(node).await;
                recovery_s = is_ready.then(|| restarted_at.elapsed().as_secs_f64());
            }
        }
    }
    Ok(Some(FaultRecord {
        fault: Fault {
            node: name,
            ..fault.clone()
        },
        unix_ms,
        recovery_s,
    }))
}

async fn resolve_node(harness: &Harness, node: &str) -> Result<String> {
    match node {
        "leader" => harness.wait_for_leader().await,
        "follower" => {
            let leader = harness.wait_for_leader().await?;
            let mut gateways = harness.list_node_names(NodeRole::Gateway).into_iter();
            let follower = gateways.find(|name| *name != leader);
            Ok(follower.context("the cluster has no follower")?.to_owned())
        }
        name => Ok(name.to_owned()),
    }
}
