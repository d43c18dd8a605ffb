//! Runs the organization's policy hook: one process per query, beside the signing loop.

use std::{
    io,
    process::{ExitStatus, Stdio},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, bail};
use rustix::{
    buffer::spare_capacity,
    fs::{Access, access},
    io::Errno,
    process::{Pid, Signal, WaitOptions, kill_process_group, waitpgid},
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    process::{Child, ChildStdout, Command},
    signal::unix::{SignalKind, signal},
};

use crate::{PolicyHook, PolicyQuery, PolicyVerdict};

const MAX_OUTPUT_BYTES: usize = 1024;

pub(super) struct HookRunner {
    hook: PolicyHook,
}

impl HookRunner {
    pub fn new(hook: PolicyHook) -> Arc<Self> {
        if let Err(error) = access(&hook.program, Access::EXEC_OK) {
            let program = hook.program.display();
            tracing::error!(%program, %error, "policy.hook.program cannot be executed; rounds are declined until it can");
        }
        Arc::new(Self { hook })
    }

    pub async fn get_verdict(&self, query: &PolicyQuery) -> PolicyVerdict {
        let timeout_ms = self.hook.timeout_ms.get();
        let timeout = Duration::from_millis(timeout_ms.into());
        let result = (tokio::time::timeout(timeout, self.run_process(query)).await)
            .with_context(|| format!("no verdict within timeout_ms ({timeout_ms})"))
            .flatten();
        result.unwrap_or_else(|error| {
            let (program, error) = (self.hook.program.display(), format!("{error:#}"));
            tracing::warn!(%program, error, "the policy hook failed; declining the round");
            PolicyVerdict::Unavailable
        })
    }

    /// A denial is permanent, so it needs the word `deny`: a crash also has a non-zero status.
    async fn run_process(&self, query: &PolicyQuery) -> anyhow::Result<PolicyVerdict> {
        let child = Command::new(&self.hook.program)
            .args(&self.hook.arguments)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .process_group(0)
            .spawn()
            .context("cannot start the program")?;
        let mut process = ProcessGroup::new(child);
        let child = process.get_leader();
        let mut stdin = child.stdin.take().expect("stdin is piped");
        let stdout = child.stdout.take().expect("stdout is piped");
        let mut input = serde_json::to_vec(query)?;
        input.push(b'\n');
        let write_input = async move {
            // A hook may decide without reading its input, so a failed write is no error.
            let _ = stdin.write_all(&input).await;
            drop(stdin);
            std::future::pending().await
        };
        let (status, output) = tokio::select! {
            result = write_input => result,
            result = wait_for_output(child, stdout) => result,
        }
        .context("cannot read the output")?;
        match String::from_utf8_lossy(&output).trim() {
            _ if !status.success() => bail!("the program ended with {status}"),
            "allow" => Ok(PolicyVerdict::Allow),
            "deny" => Ok(PolicyVerdict::Deny),
            other => bail!("the output is {other:?}, expected \"allow\" or \"deny\""),
        }
    }
}

/// Kills the process and its descendants when it is dropped before the process has exited.
struct ProcessGroup {
    /// `None` only during the drop.
    leader: Option<Child>,
    id: Pid,
}

impl ProcessGroup {
    fn new(leader: Child) -> Self {
        let id = leader.id().and_then(|id| Pid::from_raw(id.cast_signed()));
        Self {
            leader: Some(leader),
            id: id.expect("a new process has an id"),
        }
    }

    fn get_leader(&mut self) -> &mut Child {
        self.leader.as_mut().expect("the group is not dropped")
    }
}

impl Drop for ProcessGroup {
    fn drop(&mut self) {
        let leader = self.leader.take().expect("the group is dropped once");
        // The leader's id is known only until it is reaped, so the group's cannot have been reused.
        if leader.id().is_some()
            && let Err(error) = kill_process_group(self.id, Signal::KILL)
        {
            tracing::warn!(%error, "cannot kill the policy hook");
        }
        tokio::spawn(reap_process_group(leader, self.id));
    }
}

/// A signer that is process 1 of a container inherits the descendants of the leader.
async fn reap_process_group(mut leader: Child, group_id: Pid) -> io::Result<()> {
    leader.wait().await?;
    let mut child_exits = signal(SignalKind::child())?;
    // Ends with `ECHILD` once no child is in the group.
    loop {
        if waitpgid(group_id, WaitOptions::NOHANG)?.is_none() {
            child_exits.recv().await;
        }
    }
}

/// Does not wait for the end of the output, which a background command may hold open.
async fn wait_for_output(
    child: &mut Child,
    mut stdout: ChildStdout,
) -> io::Result<(ExitStatus, Vec<u8>)> {
    let mut output = Vec::with_capacity(MAX_OUTPUT_BYTES);
    while output.len() < MAX_OUTPUT_BYTES {
        // A child such as `tee` may relay the first output after the exit.
        let has_output = !output.is_empty();
        tokio::select! {
            byte_count = stdout.read_buf(&mut output) => {
                if byte_count? == 0 {
                    break;
                }
            }
            _ = child.wait(), if has_output => {
                // All that the process wrote is in the pipe, even if the runtime has not noticed it.
                match rustix::io::read(&stdout, spare_capacity(&mut output)) {
                    Ok(_) | Err(Errno::AGAIN) => break,
                    Err(error) => return Err(error.into()),
                }
            }
        }
    }
    drop(stdout);
    Ok((child.wait().await?, output))
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use rustix::process::{getpid, set_child_subreaper, test_kill_process_group};

    use super::*;

    #[tokio::test]
    async fn inherited_descendants_of_a_killed_hook_are_reaped() {
        set_child_subreaper(Some(getpid())).unwrap();
        let child = Command::new("/bin/sh")
            .args(["-c", "(echo started; sleep 600) | cat"])
            .stdout(Stdio::piped())
            .process_group(0)
            .spawn();
        let mut process = ProcessGroup::new(child.unwrap());
        let (id, stdout) = (process.id, process.get_leader().stdout.take());
        stdout.unwrap().read_u8().await.unwrap();
        drop(process);
        // A zombie keeps its group in existence.
        let wait_until_reaped = async {
            while test_kill_process_group(id).is_ok() {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        (tokio::time::timeout(Duration::from_secs(60), wait_until_reaped).await).unwrap();
    }
}
