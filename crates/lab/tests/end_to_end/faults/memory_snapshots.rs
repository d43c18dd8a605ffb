//! A change of the VM generation counter, as after the restore of a memory snapshot.

use std::{collections::BTreeSet, fs};

use frostproof_lab::{
    directory::RECORDS_DIRECTORY_NAME,
    harness::wait_until,
    records::{AttemptRecord, read_records},
};
use frostproof_signer::fixture::write_vm_generation;

use super::cluster::FaultCluster;

#[tokio::test(flavor = "multi_thread")]
async fn restored_coordinator_continues_under_a_new_boot_id() {
    let cluster = FaultCluster::start().await;
    let name = "coordinator-0";
    let list_process_ids = || {
        let directory = cluster.cluster.directory.join(RECORDS_DIRECTORY_NAME);
        let attempts = read_records::<AttemptRecord>(&directory)?.remove(name);
        let process_ids = (attempts.into_iter().flatten())
            .map(|attempt| attempt.round_id.rsplit_once(':').unwrap().0.to_owned());
        anyhow::Ok(BTreeSet::from_iter(process_ids))
    };
    let wait_for_new_process_id = async |known_ids: BTreeSet<String>| {
        let has_new_id = async || {
            cluster.expect_progress().await?;
            let process_ids = list_process_ids()?;
            Ok((process_ids != known_ids).then_some(process_ids))
        };
        wait_until("the coordinator has a new boot id", has_new_id).await
    };
    let restore_snapshot = async {
        let config_path = &cluster.cluster.get_node(name)?.config;
        let device = config_path.with_file_name("vmclock");
        write_vm_generation(&device, 1);
        let config = fs::read_to_string(config_path)?;
        fs::write(config_path, format!("vmclock_device = 'vmclock'\n{config}"))?;
        cluster.kill_node(name)?;
        let process_ids = list_process_ids()?;
        cluster.restart_nodes(&[name]).await?;
        cluster.kill_node("coordinator-1")?;
        let process_ids = wait_for_new_process_id(process_ids).await?;

        write_vm_generation(&device, 2);
        wait_for_new_process_id(process_ids).await?;
        cluster.restart_nodes(&["coordinator-1"]).await
    };
    cluster.run_and_check(restore_snapshot).await;
}
