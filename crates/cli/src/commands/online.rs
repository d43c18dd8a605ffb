//! How the setup commands call the gateways.

use anyhow::Result;
use frostproof_client::Client;
use frostproof_node::get_unix_ms;
use frostproof_protocol::SigningKey;
use frostproof_provision::create_signer_token;

use crate::client_commands::{connection::Connection, runtime::run_future};

/// Runs `call` with the admin token, or with a new token of the signer that has `operator_key`.
pub fn call_gateways<T>(
    connection: &Connection,
    operator_key: Option<&SigningKey>,
    call: impl AsyncFnOnce(&Client) -> Result<T, frostproof_client::Error>,
) -> Result<T> {
    let mut options = match operator_key {
        Some(_) => connection.build_public_options()?,
        None => connection.build_options()?,
    };
    if let Some(key) = operator_key {
        options.token = Some(create_signer_token(key, get_unix_ms()));
    }
    options.lookup_timeout = connection.get_setup_timeout();
    Ok(run_future(async { call(&Client::new(options)?).await })??)
}
