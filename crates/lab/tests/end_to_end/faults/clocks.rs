//! Jumps of the wall clock.

use frostproof::cluster::NodeRole;
use frostproof_lab::load::Workload;

use super::cluster::FaultCluster;

const HOUR_S: i64 = 3600;

/// No two clocks differ by the default deadline of a request, so every request is signed.
#[tokio::test(flavor = "multi_thread")]
async fn clock_of_each_node_jumps_by_hours() {
    let cluster = FaultCluster::start().await;
    let move_clocks = async {
        for role in [NodeRole::Signer, NodeRole::Coordinator, NodeRole::Gateway] {
            for offset_s in [11 * HOUR_S, -11 * HOUR_S] {
                for name in cluster.list_node_names(role) {
                    cluster.set_clock_offset(name, offset_s)?;
                    cluster.sign_release("group-1", 3).await?;
                }
            }
        }
        let pools_were_dropped = cluster.read_log("signer-0")?.contains("clock");
        anyhow::ensure!(pools_were_dropped, "signer-0 did not notice the jump");
        Ok(())
    };
    cluster.run_and_check(move_clocks).await;
}

/// S3: the leader sees every request as expired. It may refuse one only after a full timeout.
#[tokio::test(flavor = "multi_thread")]
async fn clock_of_the_leader_jumps_past_every_deadline() {
    let cluster = FaultCluster::start().await;
    let leader = cluster.wait_for_leader().await.unwrap();
    let workload = Workload {
        rate: 40.0,
        duration_s: 2.0,
        ..Workload::default()
    };
    for offset_s in [400 * 24 * HOUR_S, 0] {
        cluster.set_clock_offset(&leader, offset_s).unwrap();
        cluster.run_load(&workload).await.unwrap();
    }
    cluster.expect_progress().await.unwrap();
    cluster.check_each_gateway().await;
}
