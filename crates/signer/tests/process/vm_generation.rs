//! A memory snapshot that is restored at the last moment, or after an upgrade of the program's file.

use std::{env, fs, path::PathBuf};

use frostproof_protocol::wire::{RoundOutcome::Share, SignerToCoordinator};
use frostproof_signer::{
    Actions, Cause, Config, Hooks, Outgoing, Output, Signer, Time, fixture::write_vm_generation,
};
use tokio::process::Command;

use crate::cluster::Cluster;

const CONFIG_VARIABLE: &str = "FROSTPROOF_TEST_SIGNER_CONFIG";

/// Changes the counter in this device after a reply is computed, and before it is sent.
struct RestoreBeforeReply(PathBuf);

impl Hooks<Signer> for RestoreBeforeReply {
    fn intercept_output(
        &mut self,
        _: Time,
        output: Output,
        _: Option<Cause<'_>>,
        actions: &mut Actions<Signer>,
    ) {
        if let Output::Send {
            message: Outgoing::Coordinator(SignerToCoordinator::Reply { .. }),
            ..
        } = output
        {
            write_vm_generation(&self.0, 2);
        }
        actions.outputs.push_back(output);
    }
}

fn create_cluster() -> Cluster {
    let cluster = Cluster::create("vmclock_device = 'vmclock'");
    write_vm_generation(&cluster.get_path("vmclock"), 1);
    cluster
}

/// Runs itself as the signer's process, since only a caller of `run` can supply hooks.
#[test]
fn withholds_a_share_that_was_computed_just_before_a_restore() {
    if let Some(path) = env::var_os(CONFIG_VARIABLE) {
        let config = Config::load(path).unwrap();
        let hooks = RestoreBeforeReply(config.vmclock_device.clone().unwrap());
        return frostproof_signer::run(config, hooks).unwrap();
    }
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let mut cluster = create_cluster();
        cluster.spawn_command(
            Command::new(env::current_exe().unwrap())
                .args(["--nocapture", "computed_just_before_a_restore"])
                .env(CONFIG_VARIABLE, cluster.get_path("signer.toml")),
        );
        cluster.announce_leader().await;
        cluster.accept_pool().await;
        let request = cluster.create_request(0, "a");
        cluster.send_request(request);
        cluster.coordinator.expect_reconnect().await;
    });
}

#[tokio::test]
async fn restarts_after_a_restore_although_its_file_was_deleted() {
    let mut cluster = create_cluster();
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let program = directory.path().join("frostproof-signer");
    fs::hard_link(&cluster.program, &program).unwrap();
    cluster.program = program;
    cluster.start_signer().await;
    drop(directory);
    write_vm_generation(&cluster.get_path("vmclock"), 2);
    // The next step of the pool wakes the signer.
    cluster
        .wait_for_log("restored from a memory snapshot")
        .await;
    cluster.wait_for_log("signer started").await;
    cluster.announce_leader().await;
    cluster.accept_pool().await;
    assert!(matches!(cluster.request_share(0, "a").await, Share(_)));
}
