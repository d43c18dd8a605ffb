//! `frostproof public-key`.

use anyhow::Result;
use frostproof_formats::{KeyFormat, encode_public_key};
use frostproof_protocol::Name;

use super::{connection::Connection, output::print_text};

#[derive(clap::Args)]
pub struct Arguments {
    /// The group id
    #[arg(long)]
    group: Name,
    /// pem, ssh or hex
    #[arg(long, default_value = "pem")]
    format: KeyFormat,
    #[command(flatten)]
    connection: Connection,
}

impl Arguments {
    pub async fn run(self) -> Result<()> {
        let key = self
            .connection
            .create_public_client()?
            .get_group_key(&self.group)
            .await?;
        print_text(&encode_public_key(&key, self.format))
    }
}
