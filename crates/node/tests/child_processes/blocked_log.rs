//! Logging to a standard error that nobody reads.

use std::{
    env,
    process::{Command, Stdio},
    thread,
    time::{Duration, Instant},
};

use frostproof_node::{LogConfig, init_logging};

const CHILD_VARIABLE: &str = "FROSTPROOF_TEST_LOGGING_CHILD";
/// Ends a test that hangs.
const TIMEOUT: Duration = Duration::from_secs(120);

#[test]
fn full_log_pipe_does_not_block_the_logging_thread() {
    if env::var_os(CHILD_VARIABLE).is_some() {
        init_logging(&LogConfig::default());
        let text = "x".repeat(1000);
        return (0..10_000).for_each(|_| tracing::error!(text));
    }
    let mut child = Command::new(env::current_exe().unwrap())
        .arg("full_log_pipe_does_not_block_the_logging_thread")
        .env(CHILD_VARIABLE, "1")
        .env_remove("RUST_LOG")
        .stdout(Stdio::null())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    let deadline = Instant::now() + TIMEOUT;
    while child.try_wait().unwrap().is_none() && Instant::now() < deadline {
        thread::sleep(Duration::from_millis(10));
    }
    child.kill().unwrap();
    assert!(child.wait().unwrap().success(), "the child was blocked");
}
