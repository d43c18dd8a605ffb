//! `frostproof status`.

use anyhow::Result;

use super::{connection::Connection, output::*};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    output: OutputOptions,
    #[command(flatten)]
    connection: Connection,
}

impl Arguments {
    pub async fn run(self) -> Result<()> {
        let status = self.connection.create_client()?.get_status().await?;
        self.output.print_result(&status, || format_fields(&status))
    }
}
