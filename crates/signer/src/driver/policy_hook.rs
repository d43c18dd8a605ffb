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
    io::Errno,
    process::{Pid, Signal, kill_process_group},
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    process::{Child, ChildStdout, Command},
};

use crate::{PolicyHook, PolicyQuery, PolicyVerdict};

const MAX_OUTPUT_BYTES: usize = 1024;

pub(super) struct HookRunner {
    hook: PolicyHook,
}

impl HookRunner {
    pub fn new(hook: PolicyHook) -> Arc<Self> {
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
        let mut process = Command::new(&self.hook.program)
            .args(&self.hook.arguments)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .process_group(0)
            .spawn()
            .map(ProcessGroup)
            .context("cannot start the program")?;
        let mut stdin = process.0.stdin.take().expect("stdin is piped");
        let stdout = process.0.stdout.take().expect("stdout is piped");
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
            result = wait_for_output(&mut process.0, stdout) => result,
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
struct ProcessGroup(Child);

impl Drop for ProcessGroup {
    fn drop(&mut self) {
        // The id is known only until the process is reaped, so it cannot have been reused.
        if let Some(pid) = self.0.id().and_then(|id| Pid::from_raw(id.cast_signed()))
            && let Err(error) = kill_process_group(pid, Signal::KILL)
        {
            tracing::warn!(%error, "cannot kill the policy hook");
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
