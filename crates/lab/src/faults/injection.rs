//! Executes a fault schedule on this machine's nodes.

use std::time::{Duration, Instant};

use anyhow::Result;
use frostproof::cluster::Node;
use futures::future::try_join_all;
use tokio::time::sleep;

use super::{
    Fault, FaultAction, FaultRecord,
    preload::set_sync_delay,
    selection::{depends_on_leader, select_nodes, select_peers},
};
use crate::{
    clock::{get_unix_ms, sleep_until_unix_ms},
    harness::Harness,
    network::{LinkRule, append_link_rule},
};

/// A fault's nodes are resolved this long before it starts, so that every machine picks the same
/// ones, and every node has read a link rule in time.
const RESOLUTION_LEAD_MS: u64 = 500;
const READINESS_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The default period of Linux's CPU bandwidth control, which `starve_cpu` imitates.
const CPU_QUOTA_PERIOD: Duration = Duration::from_millis(100);

/// Injects the faults of the harness's own nodes, and returns when the last one is undone. It
/// waits for restarted nodes until `end_unix_ms`.
pub async fn inject_faults(
    harness: &Harness,
    schedule: &[Fault],
    zero_unix_ms: u64,
    end_unix_ms: u64,
) -> Result<Vec<FaultRecord>> {
    let inject = async |fault: &Fault| {
        let start_unix_ms = fault.get_start_unix_ms(zero_unix_ms);
        let injection = Injection {
            harness,
            fault,
            start_unix_ms,
            undo_unix_ms: (fault.duration_s)
                .map(|duration_s| start_unix_ms + (duration_s * 1000.0) as u64),
            end_unix_ms,
        };
        injection.inject_fault().await
    };
    let mut records = try_join_all(schedule.iter().map(inject)).await?.concat();
    records.sort_by_key(|record| record.unix_ms);
    Ok(records)
}

struct Injection<'a> {
    harness: &'a Harness,
    fault: &'a Fault,
    start_unix_ms: u64,
    undo_unix_ms: Option<u64>,
    /// The end of the run.
    end_unix_ms: u64,
}

impl Injection<'_> {
    async fn inject_fault(&self) -> Result<Vec<FaultRecord>> {
        let Self { harness, fault, .. } = *self;
        let cluster = &harness.cluster;
        sleep_until_unix_ms(self.start_unix_ms.saturating_sub(RESOLUTION_LEAD_MS)).await;
        let mut selectors = fault.peers.iter().chain([&fault.node]);
        let leader = match selectors.any(|selector| depends_on_leader(selector)) {
            true => harness.wait_for_leader().await?,
            false => cluster.nodes[0].name.clone(),
        };
        let names = select_nodes(cluster, &fault.node, &leader)?;
        if let Some(conditions) = fault.get_link_conditions() {
            let rule = LinkRule {
                unix_ms: self.start_unix_ms..self.undo_unix_ms.unwrap_or(u64::MAX),
                nodes: names.iter().cloned().collect(),
                peers: (select_peers(cluster, &fault.peers, &leader)?.into_iter()).collect(),
                direction: fault.direction.unwrap_or_default(),
                conditions,
            };
            append_link_rule(&cluster.directory, rule)?;
        }
        let nodes = cluster.nodes.iter();
        let nodes = nodes.filter(|node| names.contains(&node.name) && harness.is_local(node));
        let nodes = Vec::from_iter(nodes);
        if nodes.is_empty() {
            return Ok(Vec::new());
        }
        sleep_until_unix_ms(self.start_unix_ms).await;
        let unix_ms = get_unix_ms();
        let create_record = |node: &&Node| FaultRecord {
            fault: Fault {
                node: node.name.clone(),
                ..fault.clone()
            },
            unix_ms,
            recovery_s: None,
        };
        let mut records = Vec::from_iter(nodes.iter().map(create_record));
        if fault.action.is_crash() && fault.action != FaultAction::Stop {
            harness.kill_nodes(&list_names(&nodes))?;
        }
        try_join_all(nodes.iter().map(|node| self.inject_into_node(node))).await?;
        if fault.action.is_crash() && self.undo_unix_ms.is_some() {
            self.restart_nodes(&nodes, &mut records).await?;
        }
        Ok(records)
    }

    /// Returns at the end of the fault, and leaves a crashed node stopped.
    async fn inject_into_node(&self, node: &Node) -> Result<()> {
        let Self { harness, fault, .. } = *self;
        match fault.action {
            FaultAction::Stop => {
                harness.terminate_node(&node.name)?;
                sleep_until_unix_ms(self.undo_unix_ms.unwrap_or(self.end_unix_ms)).await;
                harness.kill_node(&node.name)?;
            }
            FaultAction::Pause => harness.pause_node(&node.name)?,
            FaultAction::Wipe => harness.wipe_node(&node.name)?,
            FaultAction::Rollback => {
                harness.back_up_disk(&node.name).await?;
                harness.restart_node(&node.name)?;
            }
            FaultAction::SlowDisk => set_sync_delay(node, fault.get_delay())?,
            FaultAction::StarveCpu => self.throttle_node(node).await?,
            FaultAction::Kill
            | FaultAction::Cut
            | FaultAction::SlowLinks
            | FaultAction::External => {}
        }
        if let Some(undo_unix_ms) = self.undo_unix_ms {
            sleep_until_unix_ms(undo_unix_ms).await;
            match fault.action {
                FaultAction::Pause => harness.resume_node(&node.name)?,
                FaultAction::SlowDisk => set_sync_delay(node, Duration::ZERO)?,
                FaultAction::Rollback => harness.restore_disk(&node.name)?,
                _ => {}
            }
        }
        Ok(())
    }

    async fn throttle_node(&self, node: &Node) -> Result<()> {
        let quota = CPU_QUOTA_PERIOD.mul_f64(self.fault.cpu_fraction.unwrap_or_default());
        while get_unix_ms() < self.undo_unix_ms.unwrap_or(self.end_unix_ms) {
            self.harness.pause_node(&node.name)?;
            sleep(CPU_QUOTA_PERIOD - quota).await;
            self.harness.resume_node(&node.name)?;
            sleep(quota).await;
        }
        Ok(())
    }

    /// Starts `nodes` together, and sets `recovery_s` in the record of each that becomes ready during the run.
    async fn restart_nodes(&self, nodes: &[&Node], records: &mut [FaultRecord]) -> Result<()> {
        let restarted_at = Instant::now();
        self.harness.restart_nodes(&list_names(nodes))?;
        while get_unix_ms() < self.end_unix_ms
            && records.iter().any(|record| record.recovery_s.is_none())
        {
            sleep(READINESS_POLL_INTERVAL).await;
            // Concurrent probes of hundreds of nodes would take CPU time from their start.
            for (node, record) in nodes.iter().zip(&mut *records) {
                if record.recovery_s.is_none() && self.harness.is_node_ready(node).await {
                    record.recovery_s = Some(restarted_at.elapsed().as_secs_f64());
                }
            }
        }
        Ok(())
    }
}

fn list_names<'a>(nodes: &[&'a Node]) -> Vec<&'a str> {
    nodes.iter().map(|node| node.name.as_str()).collect()
}
