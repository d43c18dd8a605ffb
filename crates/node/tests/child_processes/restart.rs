//! A process that executes itself again.

use std::{env, fs, path::Path, process::Command};

use frostproof_node::{ReloadSignal, restart_process, wait_for_shutdown};
use rustix::process::{Signal, getpid, kill_process};

/// Names a file that the child creates before its restart.
const MARKER_VARIABLE: &str = "FROSTPROOF_TEST_RESTART_MARKER";

/// In the parent, asserts that the test `name` succeeds in a child. In the child, returns whether
/// it has restarted.
fn run_in_child(name: &str) -> Option<bool> {
    let Some(marker_path) = env::var_os(MARKER_VARIABLE) else {
        let directory = tempfile::tempdir().unwrap();
        let marker_path = directory.path().join("marker");
        let output = Command::new(env::current_exe().unwrap())
            .args(["--exact", &format!("restart::{name}")])
            .env(MARKER_VARIABLE, &marker_path)
            .output()
            .unwrap();
        assert!(
            output.status.success() && marker_path.exists(),
            "{output:?}"
        );
        return None;
    };
    let has_restarted = Path::new(&marker_path).exists();
    fs::write(marker_path, "").unwrap();
    Some(has_restarted)
}

#[tokio::test]
async fn sighup_during_a_restart_causes_a_reload() {
    let Some(has_restarted) = run_in_child("sighup_during_a_restart_causes_a_reload") else {
        return;
    };
    if !has_restarted {
        let _shutdown = wait_for_shutdown();
        restart_process();
    }
    kill_process(getpid(), Signal::HUP).unwrap();
    ReloadSignal::install().wait_for_reload().await;
}

#[tokio::test]
async fn sigterm_before_a_restart_ends_the_process() {
    let Some(has_restarted) = run_in_child("sigterm_before_a_restart_ends_the_process") else {
        return;
    };
    assert!(!has_restarted);
    let _shutdown = wait_for_shutdown();
    nix::sys::signal::raise(nix::sys::signal::SIGTERM).unwrap();
    restart_process();
}
