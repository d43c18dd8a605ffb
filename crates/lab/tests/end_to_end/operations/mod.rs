//! What docs/operations.md describes: procedures, monitoring and the console.

mod archive;
mod backups;
mod console;
mod dead_gateway;
mod editions;
mod enrollments;
mod gateway_changes;
mod group_history;
mod lost_evidence;
mod monitoring;
mod procedures;
mod proxy;
mod proxy_rules;
pub mod registry;
mod rollbacks;
mod stalls;

use frostproof_client::Error;
use frostproof_lab::harness::WAIT_TIMEOUT;
use serde_json::{Value, json};

pub use self::procedures::is_request_stored;
use crate::support::{TestCluster, create_request, get_repository_path, run_command};

/// Returns the behaviors of `cheater_count` members that send invalid shares in `group`.
fn create_cheaters(group: &str, cheater_count: usize) -> Vec<Value> {
    let names = (15 - cheater_count..15).map(|index| format!("signer-{index}"));
    Vec::from_iter(
        names.map(|node| json!({"node": node, "behavior": "invalid_share", "group": group})),
    )
}

/// `group` must have six armed cheaters. All are excluded before its request is refused.
async fn exhaust_group(cluster: &TestCluster, group: &str) {
    let request = create_request(group, "unsignable");
    let result = cluster.client.sign(&request, WAIT_TIMEOUT).await;
    assert!(
        matches!(&result, Err(Error::Refused { code, .. }) if code == "group_below_threshold"),
        "{result:?}"
    );
}
