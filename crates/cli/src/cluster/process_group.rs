//! A process group that cannot outlive this process.

use std::{
    os::unix::process::CommandExt,
    process::{Child, Command, Stdio},
};

use anyhow::{Context, Result};

/// Leads a new process group, and kills that group when its standard input closes, which it does
/// however this process ends. The kernel sends SIGHUP to an orphaned group that has a stopped
/// member, hence the trap.
const WATCHDOG_SCRIPT: &str = "trap '' HUP INT TERM; read -r line; kill -s KILL 0";

/// Its members are killed when it is dropped, and also when this process is killed.
pub struct ProcessGroup {
    watchdog: Child,
}

impl ProcessGroup {
    pub fn new() -> Result<Self> {
        let watchdog = Command::new("sh")
            .args(["-c", WATCHDOG_SCRIPT])
            .process_group(0)
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .spawn()
            .context("cannot start sh as the watchdog of a process group")?;
        Ok(Self { watchdog })
    }

    /// Returns the argument for [`CommandExt::process_group`].
    pub fn get_id(&self) -> i32 {
        self.watchdog.id().cast_signed()
    }
}

impl Drop for ProcessGroup {
    fn drop(&mut self) {
        // `wait` first closes the watchdog's standard input.
        let _ = self.watchdog.wait();
    }
}
