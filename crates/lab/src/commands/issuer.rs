//! `frostproof-lab issuer`.

use std::{net::SocketAddr, process::ExitCode};

use anyhow::{Result, ensure};
use frostproof_oidc::fixture::{IssuerServer, create_gitlab_claims};

#[derive(clap::Args)]
pub struct Arguments {
    /// A loopback address
    #[arg(long, default_value = "127.0.0.1:0")]
    listen: SocketAddr,
    /// Act as GitLab CI, and print one token for this audience. The default is GitHub Actions
    #[arg(long, value_name = "AUDIENCE")]
    gitlab_audience: Option<String>,
    /// Set a claim of the tokens; may be repeated
    #[arg(long = "claim", value_name = "NAME=VALUE")]
    claims: Vec<String>,
    #[arg(long, default_value_t = 300)]
    lifetime_seconds: u32,
}

impl Arguments {
    pub fn run(self) -> Result<ExitCode> {
        ensure!(
            self.listen.ip().is_loopback(),
            "--listen is {}, expected a loopback address: the keys are public",
            self.listen
        );
        let server = IssuerServer::listen(self.listen)?;
        let mut issuer = server.get_issuer();
        issuer.lifetime_seconds = self.lifetime_seconds.into();
        if self.gitlab_audience.is_some() {
            issuer.claims = create_gitlab_claims();
        }
        for claim in &self.claims {
            let (name, value) = claim
                .split_once('=')
                .ok_or_else(|| anyhow::anyhow!("--claim is {claim:?}, expected NAME=VALUE"))?;
            issuer.claims[name] = value.into();
        }
        server.lock_state().issuer = issuer.clone();
        let variables = match &self.gitlab_audience {
            Some(audience) => vec![("FROSTPROOF_ID_TOKEN", issuer.create_token(audience))],
            None => server.list_github_variables().into(),
        };
        for (name, value) in [("ISSUER", issuer.url)].into_iter().chain(variables) {
            println!("export {name}='{value}'");
        }
        loop {
            std::thread::park();
        }
    }
}
