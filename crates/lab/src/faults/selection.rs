//! The nodes that a fault names.

use anyhow::{Context, Result, ensure};
use frostproof::cluster::{Cluster, Node, NodeRole};

use crate::regions::{REGION_COUNT, is_near_signer, locate_nodes, parse_node_index};

/// Gateways and coordinators are dealt to the zones in index order.
const ZONE_COUNT: usize = 3;
/// The name of the far end of every HTTP connection.
pub const CLIENTS: &str = "clients";

pub fn depends_on_leader(selector: &str) -> bool {
    [
        "leader",
        "follower",
        "leader-zone",
        "leader-region",
        "next-region",
    ]
    .contains(&selector)
}

/// Returns the names of the nodes that `selector` stands for while `leader` leads.
pub fn select_nodes(cluster: &Cluster, selector: &str, leader: &str) -> Result<Vec<String>> {
    let gateway_count = cluster.gateway_urls.len();
    let leader_index = get_registry_index(cluster.get_node(leader)?).unwrap_or_default();
    let follower = (cluster.nodes.iter())
        .find(|node| node.role == NodeRole::Gateway && node.name != leader)
        .map(|node| &node.name);
    let region = match selector {
        "leader-region" => Some(leader_index % REGION_COUNT),
        "next-region" => Some((leader_index + 1) % REGION_COUNT),
        _ => (selector.strip_prefix("region-")).and_then(|index| index.parse().ok()),
    };
    let regions = region.map(|_| locate_nodes(cluster));
    let is_selected = |node: &&Node| match selector {
        _ if let Some(regions) = &regions => regions.get(node.name.as_str()) == region.as_ref(),
        "leader" => node.name == leader,
        "follower" => Some(&node.name) == follower,
        "near-signers" => node.role == NodeRole::Signer && is_near_signer(&node.name),
        // Gateways are counted from the leader, so that its zone is always one of the largest.
        "leader-zone" => get_registry_index(node).is_some_and(|index| {
            match node.role {
                NodeRole::Gateway => (index + gateway_count - leader_index) % gateway_count,
                _ => index,
            }
            .is_multiple_of(ZONE_COUNT)
        }),
        _ => {
            node.name == selector
                || get_zone(node).as_deref() == Some(selector)
                || selector.strip_suffix('s') == Some(node.role.as_str())
        }
    };
    let nodes = cluster.nodes.iter().filter(is_selected);
    let names = Vec::from_iter(nodes.map(|node| node.name.clone()));
    ensure!(!names.is_empty(), "the cluster has no node {selector}");
    Ok(names)
}

/// As [`select_nodes`] for several selectors, among which [`CLIENTS`] may be.
pub fn select_peers(cluster: &Cluster, selectors: &[String], leader: &str) -> Result<Vec<String>> {
    let mut names = Vec::new();
    for selector in selectors {
        match selector.as_str() {
            CLIENTS => names.push(selector.clone()),
            _ => names.extend(select_nodes(cluster, selector, leader).context("peers")?),
        }
    }
    Ok(names)
}

fn get_zone(node: &Node) -> Option<String> {
    Some(format!("zone-{}", get_registry_index(node)? % ZONE_COUNT))
}

/// Returns the index of a gateway or coordinator within its role.
fn get_registry_index(node: &Node) -> Option<usize> {
    parse_node_index(&node.name).filter(|_| node.role != NodeRole::Signer)
}
