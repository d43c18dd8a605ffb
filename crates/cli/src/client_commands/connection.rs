//! The options that say how to reach the gateways.

use std::{ffi::OsString, path::PathBuf, time::Duration};

use anyhow::{Context, Result, ensure};
use frostproof_client::{Client, ClientOptions, Name};

#[derive(clap::Args)]
#[command(next_help_heading = "Connection")]
pub struct Connection {
    /// Gateway URLs, separated by commas
    #[arg(
        long = "url",
        env = "FROSTPROOF_URL",
        value_name = "URL",
        value_delimiter = ','
    )]
    urls: Vec<String>,
    /// Bearer token. Prefer the variable: other users can read a command line
    #[arg(long, env = "FROSTPROOF_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// The registry's deployment id, for a signer's setup calls and for a GitHub Actions job without a token
    #[arg(long, env = "FROSTPROOF_DEPLOYMENT", value_name = "ID")]
    deployment: Option<String>,
    /// PEM certificates to trust instead of the system's
    #[arg(long, env = "FROSTPROOF_CA_FILE", value_name = "FILE")]
    ca_file: Option<OsString>,
    /// Give up after this long [default: 600 for signing, 120 for setup, 15 for each look-up]
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u64).range(1..))]
    timeout_seconds: Option<u64>,
}

impl Connection {
    pub fn get_signing_timeout(&self) -> Duration {
        Duration::from_secs(self.timeout_seconds.unwrap_or(600))
    }

    pub fn get_setup_timeout(&self) -> Duration {
        Duration::from_secs(self.timeout_seconds.unwrap_or(120))
    }

    /// Lowers `call_count` to what the open-file limit allows. Each call can leave a connection to
    /// every gateway, and three quarters of the limit remain for other calls and for files.
    pub fn limit_concurrency(&self, call_count: usize) -> usize {
        let file_count =
            frostproof_node::raise_open_file_limit().map_or(usize::MAX, |limit| limit as usize);
        (file_count / 4 / self.urls.len().max(1)).clamp(1, call_count)
    }

    pub fn parse_deployment_id(&self) -> Result<Option<Name>> {
        let deployment = (self.deployment.as_deref()).filter(|id| !id.is_empty());
        (deployment.map(str::parse).transpose()).context("--deployment")
    }

    pub fn build_options(&self) -> Result<ClientOptions> {
        let mut options = self.build_public_options()?;
        if (self.token.as_ref()).is_some_and(|token| !token.trim().is_empty()) {
            return Ok(options);
        }
        ensure!(
            options.find_job_credential(self.parse_deployment_id()?.as_ref())?,
            "no token is given: set FROSTPROOF_TOKEN or pass --token. For its own identity, a GitHub Actions job needs \
             the permission `id-token: write`, and a GitLab CI job FROSTPROOF_ID_TOKEN under `id_tokens`"
        );
        Ok(options)
    }

    pub fn build_public_options(&self) -> Result<ClientOptions> {
        let urls = self.urls.iter().filter(|url| !url.trim().is_empty());
        let mut options = ClientOptions::new(urls, self.token.as_deref());
        ensure!(
            !options.gateway_urls.is_empty(),
            "no gateway is given: set FROSTPROOF_URL or pass --url"
        );
        // CI systems export a secret that is not set as an empty string.
        options.ca_file = (self.ca_file.clone())
            .filter(|path| !path.is_empty())
            .map(PathBuf::from);
        options.lookup_timeout = Duration::from_secs(self.timeout_seconds.unwrap_or(15));
        Ok(options)
    }

    pub fn create_client(&self) -> Result<Client> {
        Ok(Client::new(self.build_options()?)?)
    }

    /// Creates a client for the calls that need no token.
    pub fn create_public_client(&self) -> Result<Client> {
        Ok(Client::new(self.build_public_options()?)?)
    }
}
