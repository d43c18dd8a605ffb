//! Commands that an operator runs beside a running gateway. Its node key authorizes them.

use frostproof_api::{create_admin_token_command, generate_token};
use frostproof_provision::load_signing_key;
use frostproof_replication::OperatorClient;

use crate::Config;

pub(super) async fn connect_to_gateway(config: &Config) -> anyhow::Result<OperatorClient> {
    let node_key = load_signing_key(&config.key_file)?;
    Ok(OperatorClient::connect(&node_key, config.replication_listen).await?)
}

/// Commits a further admin token, and returns it.
pub async fn recover_admin_token(config: &Config) -> anyhow::Result<String> {
    let token = generate_token();
    let client = connect_to_gateway(config).await?;
    client
        .propose(create_admin_token_command(&token).encode())
        .await?;
    Ok(token)
}

/// Lets the gateways that are running pass the boot gate without those in `names`.
pub async fn declare_lost(
    config: &Config,
    names: Vec<String>,
    accepts_data_loss: bool,
) -> anyhow::Result<()> {
    let client = connect_to_gateway(config).await?;
    Ok(client.declare_lost(names, accepts_data_loss).await?)
}

/// Lets the running gateway end a cold start without the reports that it waits for.
pub async fn skip_witnesses(config: &Config) -> anyhow::Result<()> {
    Ok(connect_to_gateway(config).await?.skip_witnesses().await?)
}
