//! Three regions: the round trips between them, and the nodes and clients in each.

use std::{collections::HashMap, time::Duration};

use anyhow::{Result, bail, ensure};
use frostproof::cluster::{Cluster, NodeRole};
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};

use crate::harness::{Harness, wait_until};

pub const REGION_COUNT: usize = 3;
/// A group of 10 of 15 that loses a region can still spare a cheater and a paused member.
const MAX_MEMBERS_PER_REGION: usize = 3;
const MAX_ELECTION_COUNT: usize = 100;

/// The `[regions]` table of a scenario.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Regions {
    /// Between the regions 0 and 1, 0 and 2, and 1 and 2.
    pub round_trips_ms: [f64; REGION_COUNT],
    /// The regions among which the load is divided evenly.
    pub clients: Vec<usize>,
    /// The region that leads at the start of the warm-up.
    pub first_leader: usize,
}

impl Regions {
    pub fn validate(&self) -> Result<()> {
        let Self {
            round_trips_ms,
            clients,
            first_leader,
        } = self;
        ensure!(
            *first_leader < REGION_COUNT,
            "regions.first_leader is {first_leader}: expected 0, 1 or 2"
        );
        ensure!(
            (round_trips_ms.iter()).all(|value| (0.0..=60_000.0).contains(value)),
            "regions.round_trips_ms is {round_trips_ms:?}: expected 0 to 60000"
        );
        ensure!(
            !clients.is_empty() && clients.iter().all(|region| *region < REGION_COUNT),
            "regions.clients is {clients:?}: expected one or more of 0, 1 and 2"
        );
        Ok(())
    }

    /// Returns the round trip from `region` to each region.
    pub fn list_round_trips(&self, region: usize) -> [Duration; REGION_COUNT] {
        std::array::from_fn(|other| match other == region {
            true => Duration::ZERO,
            false => Duration::from_secs_f64(self.round_trips_ms[region + other - 1] / 1000.0),
        })
    }
}

/// Returns the index of a node within its role.
pub fn parse_node_index(name: &str) -> Option<usize> {
    name.rsplit_once('-')?.1.parse().ok()
}

/// Returns the region of a gateway or a coordinator.
pub fn get_registry_region(name: &str) -> Option<usize> {
    Some(parse_node_index(name)? % REGION_COUNT)
}

/// Returns whether `round_trip_ms` leaves the links of this signer undelayed, as it does for a third.
pub fn is_near_signer(name: &str) -> bool {
    parse_node_index(name).is_none_or(|index| index.is_multiple_of(3))
}

/// Returns the region of each node that is in one. The near signers are dealt to the regions, except
/// for those that would exceed [`MAX_MEMBERS_PER_REGION`] in every region.
pub fn locate_nodes(cluster: &Cluster) -> HashMap<&str, usize> {
    let mut group_indexes = HashMap::<&str, Vec<usize>>::new();
    for (index, group) in cluster.groups.iter().enumerate() {
        for member in &group.members {
            group_indexes.entry(member).or_default().push(index);
        }
    }
    let mut member_counts = vec![[0; REGION_COUNT]; cluster.groups.len()];
    let mut regions = HashMap::new();
    let mut next_region = 0;
    for node in &cluster.nodes {
        let name = node.name.as_str();
        if node.role != NodeRole::Signer {
            regions.extend(get_registry_region(name).map(|region| (name, region)));
        } else if is_near_signer(name) {
            let groups = group_indexes.remove(name).unwrap_or_default();
            let has_capacity = |region: &usize| {
                (groups.iter()).all(|group| member_counts[*group][*region] < MAX_MEMBERS_PER_REGION)
            };
            let mut candidates = (0..REGION_COUNT).map(|step| (next_region + step) % REGION_COUNT);
            if let Some(region) = candidates.find(has_capacity) {
                for group in groups {
                    member_counts[group][region] += 1;
                }
                regions.insert(name, region);
                next_region = region + 1;
            }
        }
    }
    regions
}

/// Forces elections until a gateway of `region` leads. Each pauses the leader and as many other
/// gateways outside `region` as a majority can spare.
pub async fn move_leader(harness: &Harness, region: usize) -> Result<()> {
    let gateways = harness.list_node_names(NodeRole::Gateway);
    let is_outside = |name: &str| get_registry_region(name) != Some(region);
    for _ in 0..MAX_ELECTION_COUNT {
        let leader = harness.wait_for_leader().await?;
        if !is_outside(&leader) {
            return Ok(());
        }
        let count = gateways.len();
        ensure!(
            count >= REGION_COUNT,
            "regions.first_leader is {region}, which needs 3 gateways, not {count}"
        );
        let others = (gateways.iter().copied()).filter(|name| is_outside(name) && *name != leader);
        let mut paused = others.sample(&mut rand::rng(), (count - 1) / 2 - 1);
        paused.push(&leader);
        paused
            .iter()
            .try_for_each(|name| harness.pause_node(name))?;
        let has_successor = async || Ok((harness.wait_for_leader().await? != leader).then_some(()));
        wait_until("another gateway leads", has_successor).await?;
        paused
            .iter()
            .try_for_each(|name| harness.resume_node(name))?;
        harness.wait_until_ready().await?;
    }
    bail!("no gateway of region {region} leads after {MAX_ELECTION_COUNT} elections")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::directory::{Placement, Topology, create_cluster};

    #[test]
    fn region_has_signers_but_at_most_three_members_of_a_group() {
        let topology = Topology {
            groups: 100,
            signers: 60,
            ..Topology::default()
        };
        let directory = tempfile::tempdir().unwrap();
        let (placement, settings) = (Placement::default(), Default::default());
        let cluster = create_cluster(directory.path(), &topology, 1, &placement, settings).unwrap();
        let regions = locate_nodes(&cluster);
        assert_eq!([regions["gateway-2"], regions["coordinator-1"]], [2, 1]);
        for region in 0..REGION_COUNT {
            let counts = cluster.groups.iter().map(|group| {
                let is_inside = |name: &&String| regions.get(name.as_str()) == Some(&region);
                group.members.iter().filter(is_inside).count()
            });
            assert_eq!(counts.max(), Some(3));
        }
    }
}
