//! Uploads of public shares during an upgrade.

use frostproof_evidence::fixture::derive_node_key;
use frostproof_node::get_unix_ms;
use frostproof_protocol::get_public_key;
use frostproof_provision::create_signer_token;
use frostproof_store::Command;
use serde_json::json;

use crate::cluster::*;

#[tokio::test]
async fn public_shares_are_not_stored_beside_a_gateway_that_can_overwrite_them() {
    let cluster = Cluster::with_command_version(2);
    let (cluster, leader, _) = cluster.start_gateways(Default::default()).await;
    let key = derive_node_key("signer-0");
    let operator_key = get_public_key(&key);
    let client = (leader.client).with_token(&create_signer_token(&key, get_unix_ms()));
    let body = json!({"version": 1, "operator_key": operator_key, "shares": {}});
    let upload_shares = || client.post("/v1/signer/public-shares", &body);
    let is_stored = || (cluster.reader.get_public_shares(&operator_key).unwrap()).is_some();
    upload_shares().await.expect_problem(503, "unavailable");
    assert!(!is_stored());
    cluster.commit_command(Command::RaiseCommandVersion(3));
    upload_shares().await.expect_status(204);
    assert!(is_stored());
}
