//! How the setup commands call the gateways.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use frostproof_client::{Client, ClientOptions, OperatorIdentity};
use frostproof_node::get_unix_ms;
use frostproof_protocol::{Manifest, Name, SigningKey};
use frostproof_provision::{ManifestPreamble, create_signer_token};

use crate::client_commands::{connection::Connection, runtime::run_future};

/// Runs `call` with the admin token.
pub fn call_gateways<T>(
    connection: &Connection,
    call: impl AsyncFnOnce(&Client) -> Result<T, frostproof_client::Error>,
) -> Result<T> {
    run_call(connection, connection.build_options()?, call)
}

fn run_call<T>(
    connection: &Connection,
    mut options: ClientOptions,
    call: impl AsyncFnOnce(&Client) -> Result<T, frostproof_client::Error>,
) -> Result<T> {
    options.lookup_timeout = connection.get_setup_timeout();
    Ok(run_future(async { call(&Client::new(options)?).await })??)
}

/// The calls of a signer's operator to one deployment.
pub struct OperatorConnection<'a> {
    connection: &'a Connection,
    pub key: &'a SigningKey,
    /// `None` at the first contact with a gateway of release 0.4.0, which verifies no binding.
    deployment_id: Option<Name>,
}

impl<'a> OperatorConnection<'a> {
    /// Takes the deployment from `--deployment`, or else from the extract at `manifest_path`. A gateway
    /// could name another deployment that the key serves, so it is asked only if both are missing.
    pub fn open(
        connection: &'a Connection,
        key: &'a SigningKey,
        manifest_path: &Path,
    ) -> Result<Self> {
        let mut operator = Self {
            connection,
            key,
            deployment_id: connection.parse_deployment_id()?,
        };
        if operator.deployment_id.is_some() {
            return Ok(operator);
        }
        if manifest_path.exists() {
            let preamble =
                ManifestPreamble::read(manifest_path).context("no --deployment is given")?;
            operator.deployment_id = Some(preamble.deployment_id);
        } else if let Some(id) =
            operator.call_gateways(async |client| client.get_claimed_deployment().await)?
        {
            eprintln!(
                "Signing for deployment {id}, as the gateways name it. --deployment sets it."
            );
            operator.deployment_id = Some(id);
        }
        Ok(operator)
    }

    /// Runs `call` with a new token.
    pub fn call_gateways<T>(
        &self,
        call: impl AsyncFnOnce(&Client) -> Result<T, frostproof_client::Error>,
    ) -> Result<T> {
        let mut options = self.connection.build_public_options()?;
        options.token = Some(create_signer_token(self.key, get_unix_ms()));
        options.operator_identity =
            (self.deployment_id.clone()).map(|deployment_id| OperatorIdentity {
                key: self.key.clone(),
                deployment_id,
            });
        run_call(self.connection, options, call)
    }

    pub fn check_deployment(&self, extract: &Manifest) -> Result<()> {
        let actual = &extract.get_document().deployment_id;
        let expected = self.deployment_id.as_ref().unwrap_or(actual);
        ensure!(
            actual == expected,
            "the deployment_id of the gateway's extract is {actual}, expected {expected}"
        );
        Ok(())
    }
}
