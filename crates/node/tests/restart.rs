//! A process that executes itself again.

use std::{env, fs, path::Path, process::Command};

use frostproof_node::{ReloadSignal, restart_process};
use rustix::process::{Signal, getpid, kill_process};

/// Names a file that the child creates before its restart.
const MARKER_VARIABLE: &str = "FROSTPROOF_TEST_RESTART_MARKER";

#[tokio::test]
async fn sighup_during_a_restart_causes_a_reload() {
    let Some(marker_path) = env::var_os(MARKER_VARIABLE) else {
        let directory = tempfile::tempdir().unwrap();
        let output = Command::new(env::current_exe().unwrap())
            .env(MARKER_VARIABLE, directory.path().join("marker"))
            .output()
            .unwrap();
        return assert!(output.status.success(), "{output:?}");
    };
    if !Path::new(&marker_path).exists() {
        fs::write(marker_path, "").unwrap();
        restart_process();
    }
    kill_process(getpid(), Signal::HUP).unwrap();
    ReloadSignal::install().wait_for_reload().await;
}
