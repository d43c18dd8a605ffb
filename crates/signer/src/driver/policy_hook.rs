//! Runs the organization's policy hook: one process per query, beside the signing loop.

use std::{process::Stdio, sync::Arc, time::Duration};

use anyhow::{Context, bail};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    process::Command,
};

use crate::{PolicyHook, PolicyQuery, PolicyVerdict};

const MAX_OUTPUT_BYTES: u64 = 1024;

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
        let mut child = Command::new(&self.hook.program)
            .args(&self.hook.arguments)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .kill_on_drop(true)
            .spawn()
            .context("cannot start the program")?;
        let mut stdin = child.stdin.take().expect("stdin is piped");
        let stdout = child.stdout.take().expect("stdout is piped");
        let mut input = serde_json::to_vec(query)?;
        input.push(b'\n');
        let mut output = String::new();
        let mut stdout = stdout.take(MAX_OUTPUT_BYTES);
        // A hook may decide without reading its input, so a failed write is no error.
        let (_, read_result) = tokio::join!(
            async move { stdin.write_all(&input).await },
            stdout.read_to_string(&mut output),
        );
        read_result.context("cannot read the output")?;
        drop(stdout);
        let status = child.wait().await?;
        match output.trim() {
            _ if !status.success() => bail!("the program ended with {status}"),
            "allow" => Ok(PolicyVerdict::Allow),
            "deny" => Ok(PolicyVerdict::Deny),
            other => bail!("the output is {other:?}, expected \"allow\" or \"deny\""),
        }
    }
}
