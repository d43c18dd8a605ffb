//! A memory snapshot that is restored at the last moment, or after an upgrade of the program's file.

use std::{env, fs, io, os::fd::AsRawFd, path::PathBuf};

use frostproof_protocol::wire::{RoundOutcome::Share, SignerToCoordinator};
use frostproof_signer::{
    Actions, Cause, Config, Hooks, Outgoing, Output, Signer, Time, fixture::write_vm_generation,
};
use tokio::process::Command;

use crate::cluster::Cluster;

const CONFIG_VARIABLE: &str = "FROSTPROOF_TEST_SIGNER_CONFIG";

/// Imitates a restore after a reply is computed, and before it is sent.
enum RestoreBeforeReply {
    /// Changes the counter in this device.
    VirtualMachine(PathBuf),
    Process,
}

/// As the restore of a process checkpoint does, creates each pipe again of which the process has both ends.
fn recreate_pipes() {
    let entries = fs::read_dir("/proc/self/fd").unwrap().flatten();
    let mut pipe_ends = Vec::from_iter(entries.filter_map(|entry| {
        let target = fs::read_link(entry.path()).ok()?;
        let descriptor: i32 = entry.file_name().to_str()?.parse().ok()?;
        (target.to_str()?.starts_with("pipe:")).then_some((target, descriptor))
    }));
    pipe_ends.sort();
    for pair in pipe_ends.windows(2).filter(|pair| pair[0].0 == pair[1].0) {
        let (reader, writer) = io::pipe().unwrap();
        for (source, (_, target)) in [reader.as_raw_fd(), writer.as_raw_fd()].iter().zip(pair) {
            // SAFETY: both descriptors are open, and `target` stays open.
            #[allow(unsafe_code)]
            let result = unsafe { libc::dup3(*source, *target, libc::O_CLOEXEC) };
            assert_eq!(result, *target);
        }
    }
}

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
            match self {
                Self::VirtualMachine(device) => write_vm_generation(device, 2),
                Self::Process => recreate_pipes(),
            }
        }
        actions.outputs.push_back(output);
    }
}

fn create_cluster() -> Cluster {
    let cluster = Cluster::create("vmclock_device = 'vmclock'");
    write_vm_generation(&cluster.get_path("vmclock"), 1);
    cluster
}

#[test]
fn withholds_a_share_that_was_computed_just_before_a_restore() {
    assert_share_is_withheld("computed_just_before_a_restore", create_cluster);
}

#[test]
fn restored_process_withholds_its_share_without_a_vm_generation_counter() {
    assert_share_is_withheld("restored_process_withholds", || Cluster::create(""));
}

/// Runs the test `test_name` as the signer's process, since only a caller of `run` can supply hooks.
fn assert_share_is_withheld(test_name: &str, create_cluster: fn() -> Cluster) {
    if let Some(path) = env::var_os(CONFIG_VARIABLE) {
        let config = Config::load(path).unwrap();
        let hooks = (config.vmclock_device.clone()).map_or(
            RestoreBeforeReply::Process,
            RestoreBeforeReply::VirtualMachine,
        );
        return frostproof_signer::run(config, hooks).unwrap();
    }
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let mut cluster = create_cluster();
        cluster.spawn_command(
            Command::new(env::current_exe().unwrap())
                .args(["--nocapture", test_name])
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
